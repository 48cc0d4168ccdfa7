use super::*;

const ORIGIN_US: i64 = 1_800_000_000_000_000;
const HOUR_MS: i64 = 3_600_000;
const ROUND_TRIP: Duration = Duration::from_micros(200);

/// One worker, whose monotonic clock is correct.
#[derive(Default)]
struct Fixture {
    clock: AgreedClock,
    now: Timestamp,
    host_error_ms: i64,
    /// The servers of the cluster beyond three.
    extra_server_count: usize,
}

impl Fixture {
    fn with_agreement() -> Self {
        let mut fixture = Self::default();
        fixture.receive_pongs(&[(1, 0), (2, 0)]);
        // A worker calls this in every turn.
        fixture.clock.take_sample_request(fixture.now, &Settings::default());
        fixture
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        let host_us = ORIGIN_US + self.now.0 as i64 + self.host_error_ms * 1000;
        self.clock.set_host_time(Duration::from_micros(host_us as u64));
    }

    /// Each of `pongs` is a server without an agreed time, and the error of its clock in ms.
    fn receive_pongs(&mut self, pongs: &[(u32, i64)]) {
        let sent_at = self.now;
        self.advance_time(ROUND_TRIP);
        for &(server, error_ms) in pongs {
            let host_us = ORIGIN_US + sent_at.0 as i64 + 100 + error_ms * 1000;
            let reading = (
                ServerId(server),
                WallClockReading { host_us, correction_us: None, process_time: sent_at },
            );
            self.record_sample(reading, sent_at);
        }
    }

    /// Receives a pong of `server`, whose clock is correct and was read `age_ms` before the pong arrives.
    fn receive_late_pong(&mut self, server: u32, round_trip: Duration, age_ms: i64) {
        let sent_at = self.now;
        self.advance_time(round_trip);
        let host_us = ORIGIN_US + self.now.0 as i64 - age_ms * 1000;
        let reading = WallClockReading { host_us, correction_us: Some(0), process_time: self.now };
        self.record_sample((ServerId(server), reading), sent_at);
    }

    fn record_sample(&mut self, reading: (ServerId, WallClockReading), sent_at: Timestamp) {
        let server_count = 3 + self.extra_server_count;
        self.clock.record_sample(reading, sent_at, self.now, server_count, &Settings::default());
    }

    /// Returns the error of the agreed time, rounded to ms.
    fn measure_error_ms(&mut self) -> i64 {
        self.advance_time(Duration::ZERO);
        let unix_us = self.clock.get_unix_time(self.now, &Settings::default()).as_micros() as i64;
        (unix_us - ORIGIN_US - self.now.0 as i64 + 500).div_euclid(1000)
    }
}

#[test]
fn step_of_the_host_is_reported_and_not_adopted() {
    for error_ms in [11, -11, HOUR_MS, -HOUR_MS, 300 * 365 * 24 * HOUR_MS] {
        let mut fixture = Fixture { host_error_ms: error_ms, ..Fixture::with_agreement() };
        assert_eq!(fixture.measure_error_ms(), 0, "error_ms={error_ms}");
        assert!(fixture.clock.take_sample_request(fixture.now, &Settings::default()));
        fixture.receive_pongs(&[(1, 0), (2, 0)]);
        assert_eq!(fixture.measure_error_ms(), 0, "error_ms={error_ms}");
        let errors = fixture.clock.measure_errors(fixture.now, &Settings::default());
        assert!(errors.host_offset_ms.abs() >= 11, "error_ms={error_ms}: {errors:?}");
    }
}

#[test]
fn step_of_a_majority_is_adopted_after_two_rounds_of_pings() {
    for host_error_ms in [0, HOUR_MS] {
        let mut fixture = Fixture { host_error_ms, ..Fixture::with_agreement() };
        fixture.receive_pongs(&[(1, HOUR_MS), (2, HOUR_MS)]);
        assert_eq!(fixture.measure_error_ms(), 0);
        assert!(fixture.clock.take_sample_request(fixture.now, &Settings::default()));
        fixture.receive_pongs(&[(1, HOUR_MS), (2, HOUR_MS)]);
        assert_eq!(fixture.measure_error_ms(), HOUR_MS);
    }
}

#[test]
fn consecutive_errors_of_two_clocks_are_no_majority() {
    let mut fixture = Fixture::with_agreement();
    fixture.receive_pongs(&[(1, HOUR_MS)]);
    fixture.host_error_ms = HOUR_MS;
    for pongs in [(2, 0), (2, 0), (1, 0)] {
        fixture.receive_pongs(&[pongs]);
        assert_eq!(fixture.measure_error_ms(), 0);
    }
}

#[test]
fn tie_keeps_the_agreed_time() {
    for (host_error_ms, peer_error_ms) in [(HOUR_MS, 0), (-HOUR_MS, 0), (0, HOUR_MS), (0, -HOUR_MS)]
    {
        let mut fixture = Fixture { host_error_ms, ..Fixture::with_agreement() };
        for _ in 0..10 {
            fixture.advance_time(Duration::from_secs(1));
            fixture.receive_pongs(&[(1, peer_error_ms)]);
            assert_eq!(fixture.measure_error_ms(), 0);
        }
    }
}

#[test]
fn first_agreement_awaits_a_third_clock_or_a_timeout() {
    let mut fixture = Fixture { host_error_ms: -HOUR_MS, ..Fixture::default() };
    fixture.receive_pongs(&[(1, 0)]);
    assert!(!fixture.clock.has_agreement());
    fixture.receive_pongs(&[(2, 0)]);
    assert_eq!((fixture.clock.has_agreement(), fixture.measure_error_ms()), (true, 0));

    let mut fixture = Fixture { host_error_ms: HOUR_MS, ..Fixture::default() };
    fixture.receive_pongs(&[(1, 0)]);
    fixture.advance_time(Settings::default().failure_timeout);
    fixture.receive_pongs(&[(1, 0)]);
    assert_eq!((fixture.clock.has_agreement(), fixture.measure_error_ms()), (true, 0));
}

#[test]
fn late_pongs_contradict_no_clock() {
    let mut fixture = Fixture::default();
    fixture.advance_time(Duration::from_secs(3));
    for server in [1, 2, 1, 2].map(ServerId) {
        let reading = WallClockReading {
            host_us: ORIGIN_US + 100,
            correction_us: Some(0),
            process_time: Timestamp(100),
        };
        let settings = &Settings::default();
        fixture.record_sample((server, reading), Timestamp(0));
        assert_eq!(fixture.measure_error_ms(), 0);
        assert_eq!(fixture.clock.measure_errors(fixture.now, settings), ClockErrors::default());
    }
}

#[test]
fn worker_without_samples_follows_no_fast_slew() {
    let mut fixture = Fixture::with_agreement();
    fixture.advance_time(Duration::from_secs(5));
    for _ in 0..1500 {
        fixture.host_error_ms += 1;
        fixture.advance_time(Duration::from_millis(10));
        fixture.clock.follow_host_drift(fixture.now, &Settings::default());
        // The tolerance applies twice, beside a drift of 20 ms in these 20 s.
        assert!(fixture.measure_error_ms() <= 40, "at {:?}", fixture.now);
    }
}

#[test]
fn ping_that_has_waited_for_its_link_confirms_no_fast_host() {
    let mut fixture = Fixture { host_error_ms: 500, ..Fixture::default() };
    for server in [1, 2] {
        fixture.receive_late_pong(server, Duration::from_secs(1), 0);
        assert!(!fixture.clock.has_agreement());
    }
    assert!(fixture.clock.take_sample_request(fixture.now, &Settings::default()));
    fixture.receive_pongs(&[(1, 0), (2, 0)]);
    assert_eq!((fixture.clock.has_agreement(), fixture.measure_error_ms()), (true, 0));
}

#[test]
fn first_agreement_on_a_slow_link_takes_two_round_trips() {
    let mut fixture = Fixture::default();
    for has_agreement in [false, true] {
        fixture.receive_late_pong(1, Duration::from_millis(60), 0);
        assert_eq!((fixture.clock.has_agreement(), fixture.measure_error_ms()), (has_agreement, 0));
    }
}

#[test]
fn slow_links_do_not_restore_a_contradicted_host() {
    for (host_error_ms, has_prompt_peer) in [(500, true), (500, false), (-500, false)] {
        let mut fixture = Fixture { host_error_ms, ..Fixture::with_agreement() };
        fixture.receive_pongs(&[(1, 0), (2, 0)]);
        for _ in 0..10 {
            // The delay of the pongs permits a slow host, and that of the pings a fast one.
            let age_ms = if host_error_ms < 0 { 600 } else { 0 };
            fixture.receive_late_pong(1, Duration::from_millis(600), age_ms);
            if has_prompt_peer {
                fixture.receive_pongs(&[(2, 0)]);
            }
            assert_eq!(fixture.measure_error_ms(), 0, "host_error_ms={host_error_ms}");
        }
    }
}

#[test]
fn host_that_was_corrected_before_its_peers_is_accepted_on_slow_links() {
    let (mut fixture, round_trip) = (Fixture::default(), Duration::from_millis(60));
    // The peers' clocks are first 500 ms behind, and are read in the middle of each round trip.
    for (host_error_ms, age_ms, expected_ms) in [(-500, 530, -500), (0, 530, -500), (0, 30, 0)] {
        fixture.host_error_ms = host_error_ms;
        for server in [1, 2].repeat(5) {
            fixture.receive_late_pong(server, round_trip, age_ms);
        }
        assert_eq!(fixture.measure_error_ms(), expected_ms);
    }
}

#[test]
fn peer_with_the_same_fast_clock_revokes_no_exclusion() {
    let mut fixture = Fixture { host_error_ms: 120, ..Fixture::with_agreement() };
    fixture.receive_pongs(&[(1, 0), (2, 0), (3, 0)]);
    for _ in 0..3 {
        for server in 1..=3 {
            fixture.receive_pongs(&[(4, 120)]);
            fixture.receive_late_pong(server, Duration::from_millis(140), 0);
            assert_eq!(fixture.measure_error_ms(), 0);
        }
    }
}

#[test]
fn exclusion_outlasts_the_silence_of_its_peer() {
    let mut fixture = Fixture { host_error_ms: 500, ..Fixture::with_agreement() };
    for index in 0..20 {
        if !(2..15).contains(&index) {
            fixture.receive_pongs(&[(2, 0)]);
        }
        fixture.receive_late_pong(1, Duration::from_millis(600), 0);
        assert_eq!(fixture.measure_error_ms(), 0, "index={index}");
    }
}

#[test]
fn contradicted_host_follows_the_drift_of_its_only_peer() {
    for drift_ms in [1, -1] {
        let mut fixture = Fixture { host_error_ms: HOUR_MS, ..Fixture::with_agreement() };
        for index in 0..100 {
            fixture.advance_time(Duration::from_secs(3));
            fixture.receive_late_pong(1, ROUND_TRIP, -index * drift_ms);
            assert!(fixture.measure_error_ms().abs_diff(index * drift_ms) <= 10, "index={index}");
        }
    }
}

#[test]
fn isolated_minority_follows_no_step() {
    let mut fixture =
        Fixture { host_error_ms: HOUR_MS, extra_server_count: 2, ..Fixture::with_agreement() };
    for _ in 0..20 {
        fixture.receive_pongs(&[(1, HOUR_MS)]);
        assert_eq!(fixture.measure_error_ms(), 0);
        fixture.advance_time(Duration::from_secs(1));
    }
}

#[test]
fn first_agreement_awaits_most_servers_for_the_lifetime_of_a_sample() {
    for pongs in [&[(1, HOUR_MS)][..], &[(1, HOUR_MS), (2, 0)]] {
        let mut fixture =
            Fixture { host_error_ms: HOUR_MS, extra_server_count: 2, ..Fixture::default() };
        for has_agreement in [false, false, false, false, true] {
            fixture.receive_pongs(pongs);
            assert_eq!(fixture.clock.has_agreement(), has_agreement, "pongs={pongs:?}");
            fixture.advance_time(Settings::default().keepalive_interval);
        }
    }
}

#[test]
fn nearest_peer_does_not_break_a_tie() {
    for has_agreement in [false, true] {
        let mut fixture = Fixture { extra_server_count: 1, ..Fixture::with_agreement() };
        for error_ms in [0, HOUR_MS, HOUR_MS, HOUR_MS] {
            fixture.host_error_ms = error_ms;
            if has_agreement {
                fixture.receive_late_pong(3, ROUND_TRIP, -error_ms);
            } else {
                fixture.receive_pongs(&[(3, error_ms)]);
            }
            for server in [1, 2] {
                fixture.receive_late_pong(server, 10 * ROUND_TRIP, 0);
            }
            assert_eq!(fixture.measure_error_ms(), 0, "has_agreement={has_agreement}");
        }
    }
}
