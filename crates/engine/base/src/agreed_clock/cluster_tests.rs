//! Seeded runs of the clocks of a whole cluster, with unequal links, steps, drift and restarts.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::*;

const ORIGIN_US: i64 = 1_800_000_000_000_000;
const SEED_COUNT: u64 = 1000;
/// The longest delay of a link in one direction, unless a test slows it.
const MAX_DELAY_MS: u64 = 40;
/// Errors that a round trip of such a link cannot hide.
const ERRORS_MS: [i64; 6] = [150, -150, 500, -500, 3_600_000, -3_600_000];

enum Event {
    Timer,
    Ping { source: usize, sent_at: Timestamp },
    Pong { source: usize, sent_at: Timestamp, reading: WallClockReading },
}

#[derive(Default)]
struct Server {
    /// `None` while the server is down.
    clock: Option<AgreedClock>,
    start_time: Timestamp,
    error_ms: i64,
    /// The delay of its messages to each server.
    delays_ms: Vec<u64>,
}

struct Cluster {
    servers: Vec<Server>,
    /// Each event with its server, by its time and a sequence number.
    events: BTreeMap<(Timestamp, u64), (usize, Event)>,
    event_count: u64,
    now: Timestamp,
    /// The rate at which all wall clocks gain on the monotonic ones.
    drift_ppm: i64,
    /// The largest lead of any agreed time so far.
    max_lead_us: i64,
    random: SmallRng,
    settings: Settings,
}

impl Cluster {
    /// Creates stopped servers. Each shares partitions only with the two before and the two after it.
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let server_count = *[3, 3, 4, 5, 7, 9].choose(&mut random).unwrap();
        let mut create_server = |_| {
            let delays_ms = (0..server_count)
                .map(|_| *[0, 0, 5, 30, MAX_DELAY_MS].choose(&mut random).unwrap())
                .collect();
            Server { delays_ms, ..Server::default() }
        };
        let servers = (0..server_count).map(&mut create_server).collect();
        let mut cluster = Self {
            servers,
            events: BTreeMap::new(),
            event_count: 0,
            now: Timestamp::default(),
            drift_ppm: random.random_range(-500..=500),
            max_lead_us: 0,
            random,
            settings: Settings::default(),
        };
        for index in 0..server_count {
            let delay_ms = cluster.random.random_range(0..500);
            cluster.schedule_event(delay_ms, index, Event::Timer);
        }
        cluster
    }

    fn list_shuffled_servers(&mut self) -> Vec<usize> {
        let mut indexes = Vec::from_iter(0..self.servers.len());
        indexes.shuffle(&mut self.random);
        indexes
    }

    fn choose_error_ms(&mut self) -> i64 {
        *ERRORS_MS.choose(&mut self.random).unwrap()
    }

    fn schedule_event(&mut self, delay_ms: u64, index: usize, event: Event) {
        let delay = Duration::from_micros(1000 * delay_ms + self.random.random_range(50..500));
        self.event_count += 1;
        self.events.insert((self.now + delay, self.event_count), (index, event));
    }

    fn start_server(&mut self, index: usize) {
        let server = &mut self.servers[index];
        (server.clock, server.start_time) = (Some(AgreedClock::default()), self.now);
        self.send_pings(index, 2);
    }

    /// Pings the servers whose index differs from `source` by up to `max_distance`, on a ring.
    fn send_pings(&mut self, source: usize, max_distance: usize) {
        let server_count = self.servers.len();
        for target in (0..server_count).filter(|&target| target != source) {
            let distance = source.abs_diff(target);
            if distance.min(server_count - distance) <= max_distance {
                let ping = Event::Ping { source, sent_at: self.now };
                self.schedule_event(self.servers[source].delays_ms[target], target, ping);
            }
        }
    }

    /// Lets server `index` read its host's clock. Returns the error of its agreed time, if it has one.
    fn measure_error_us(&mut self, index: usize) -> Option<i64> {
        let now_us = self.now.0 as i64;
        let correct_us = ORIGIN_US + now_us + now_us * self.drift_ppm / 1_000_000;
        let Server { clock, error_ms, .. } = &mut self.servers[index];
        let clock = clock.as_mut()?;
        clock.set_host_time(Duration::from_micros((correct_us + *error_ms * 1000) as u64));
        clock.follow_host_drift(self.now, &self.settings);
        let unix_us = clock.get_unix_time(self.now, &self.settings).as_micros() as i64;
        clock.has_agreement().then_some(unix_us - correct_us)
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        if let Event::Timer = event {
            self.schedule_event(
                self.settings.keepalive_interval.as_millis() as u64,
                index,
                Event::Timer,
            );
        }
        self.max_lead_us = self.max_lead_us.max(self.measure_error_us(index).unwrap_or(0));
        let (server_count, now, settings) = (self.servers.len(), self.now, &self.settings);
        let Server { clock: Some(clock), start_time, delays_ms, .. } = &mut self.servers[index]
        else {
            return;
        };
        if let Event::Pong { source, sent_at, reading } = event
            && sent_at >= *start_time
        {
            let sample = (ServerId(source as u32), reading);
            clock.record_sample(sample, sent_at, now, server_count, settings);
        }
        let needs_samples = clock.take_sample_request(now, settings);
        match event {
            Event::Timer => self.send_pings(index, 2),
            Event::Ping { source, sent_at } => {
                let (reading, delay_ms) = (clock.create_reading(now, settings), delays_ms[source]);
                self.schedule_event(
                    delay_ms,
                    source,
                    Event::Pong { source: index, sent_at, reading },
                );
            }
            Event::Pong { .. } => {}
        }
        if needs_samples {
            self.send_pings(index, server_count);
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        let deadline = self.now + Duration::from_millis(duration_ms);
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= deadline)
        {
            let ((time, _), (index, event)) = entry.remove_entry();
            self.now = time;
            self.handle_event(index, event);
        }
        self.now = deadline;
    }

    fn run_for_random_time(&mut self) {
        let duration_ms = *[0, 50, 700, 4000].choose(&mut self.random).unwrap();
        self.run_for(duration_ms);
    }

    #[track_caller]
    fn assert_correct_clocks_are_used(&mut self, seed: u64) {
        self.run_for(5000);
        for index in 0..self.servers.len() {
            if self.servers[index].clock.is_some() && self.servers[index].error_ms == 0 {
                assert_eq!(self.measure_error_us(index), Some(0), "seed={seed} index={index}");
            }
        }
    }
}

/// A lead makes a restore to a time omit commits. The tolerance applies to the median and to the drift.
const MAX_LEAD_US: i64 = 20_000;

#[test]
fn minority_of_wrong_clocks_is_never_followed() {
    for seed in 0..SEED_COUNT {
        let mut cluster = Cluster::new(seed);
        let indexes = cluster.list_shuffled_servers();
        let (wrong, error_ms) = (&indexes[..(indexes.len() - 1) / 2], cluster.choose_error_ms());
        let initial_error_ms = if cluster.random.random() { error_ms } else { 0 };
        wrong.iter().for_each(|&index| cluster.servers[index].error_ms = initial_error_ms);
        indexes.iter().for_each(|&index| cluster.start_server(index));
        cluster.run_for(2000);
        for _ in 0..8 {
            if cluster.random.random() {
                let index = *wrong.choose(&mut cluster.random).unwrap();
                cluster.servers[index].error_ms ^= error_ms;
            } else {
                let index = *indexes.choose(&mut cluster.random).unwrap();
                cluster.servers[index].clock = None;
                cluster.run_for_random_time();
                cluster.start_server(index);
                cluster.run_for(500);
            }
            cluster.run_for_random_time();
        }
        cluster.assert_correct_clocks_are_used(seed);
        assert!(cluster.max_lead_us <= MAX_LEAD_US, "seed={seed} lead_us={}", cluster.max_lead_us);
    }
}

#[test]
fn contradicted_clocks_stay_contradicted_when_their_links_slow_down() {
    for seed in 0..SEED_COUNT {
        let mut cluster = Cluster::new(seed);
        let indexes = cluster.list_shuffled_servers();
        let wrong = &indexes[..(indexes.len() - 1) / 2];
        indexes.iter().for_each(|&index| cluster.start_server(index));
        cluster.run_for(2000);
        wrong.iter().for_each(|&index| cluster.servers[index].error_ms = 150);
        cluster.run_for(1000);
        for _ in 0..8 {
            let [source, target] =
                [wrong, &indexes].map(|indexes| *indexes.choose(&mut cluster.random).unwrap());
            cluster.servers[source].delays_ms[target] = 300;
            cluster.run_for_random_time();
        }
        cluster.assert_correct_clocks_are_used(seed);
        assert!(cluster.max_lead_us <= MAX_LEAD_US, "seed={seed} lead_us={}", cluster.max_lead_us);
    }
}

#[test]
fn corrected_majority_is_followed_beside_dead_and_wrong_servers() {
    for seed in 0..SEED_COUNT {
        let mut cluster = Cluster::new(seed);
        let (indexes, error_ms) = (cluster.list_shuffled_servers(), cluster.choose_error_ms());
        cluster.servers.iter_mut().for_each(|server| server.error_ms = error_ms);
        indexes.iter().for_each(|&index| cluster.start_server(index));
        cluster.run_for(2000);
        let minority = &indexes[..(indexes.len() - 1) / 2];
        for index in cluster.list_shuffled_servers() {
            match (minority.contains(&index), cluster.random.random_range(0..3)) {
                (true, 0) => cluster.servers[index].clock = None,
                (true, 1) => {}
                (_, variant) => {
                    cluster.servers[index].error_ms = 0;
                    if variant == 0 {
                        cluster.start_server(index);
                    }
                }
            }
            cluster.run_for_random_time();
        }
        cluster.assert_correct_clocks_are_used(seed);
    }
}
