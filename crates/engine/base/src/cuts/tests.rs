use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::cut::{CutNotice, CutStep};
use stampede_protocol::id::{Incarnation, PartitionId, ServerId};
use stampede_protocol::membership::{Configuration, Member};
use stampede_protocol::time::{CommitTimestamp, Timestamp};

use super::{CutBarrier, CutInput, MIN_CUT_PERIOD};

const SERVER_COUNT: usize = 3;
const FIRST_CUT: CommitTimestamp = CommitTimestamp(MIN_CUT_PERIOD.as_nanos() as u64);
const AFTER_FIRST_CUT: CommitTimestamp = CommitTimestamp(FIRST_CUT.0 + 1);

fn to_member(index: usize) -> Member {
    Member { server: ServerId(index as u32), incarnation: Incarnation(1 << index) }
}

/// Servers whose notices a test delivers.
#[derive(Default)]
struct Cluster {
    barriers: [CutBarrier; SERVER_COUNT],
    clocks: [CommitTimestamp; SERVER_COUNT],
    now: Timestamp,
    /// The period that each server needs, as a power of two times [`MIN_CUT_PERIOD`].
    period_exponents: [u32; SERVER_COUNT],
    /// Further peers of each server, which never answer.
    silent_peers: Vec<ServerId>,
    /// The sender, the receiver and the content of each notice in flight.
    notices: Vec<(usize, usize, CutNotice)>,
    /// The highest timestamp that each server has exposed.
    exposed: [CommitTimestamp; SERVER_COUNT],
    /// `exposed` at the instant at which a server closed a cut.
    exposed_at_close: BTreeMap<(CommitTimestamp, ServerId), [CommitTimestamp; SERVER_COUNT]>,
}

impl Cluster {
    /// Creates a cluster whose server 0 has closed the first cut.
    fn with_open_cut() -> Self {
        let mut cluster = Self { clocks: [AFTER_FIRST_CUT; _], ..Self::default() };
        cluster.barriers[0].record_demand(cluster.now);
        cluster.advance_server(0);
        cluster
    }

    fn advance_server(&mut self, index: usize) {
        let others = (0..SERVER_COUNT).filter(|&other| other != index);
        let servers = others.clone().map(|other| to_member(other).server);
        let peers = &Vec::from_iter(servers.chain(self.silent_peers.iter().copied()));
        let (member, clock, mut notices) = (to_member(index), self.clocks[index], Vec::new());
        let input = CutInput {
            has_risen_delay: false,
            member,
            peers,
            period: MIN_CUT_PERIOD * (1 << self.period_exponents[index]),
            notice_delay: Default::default(),
            clock,
            now: self.now,
            wall_clock: (CommitTimestamp::ZERO, self.now),
        };
        self.barriers[index].advance(input, &mut notices);
        for notice in notices {
            if matches!(notice.step, CutStep::Closed { .. }) {
                self.exposed_at_close.insert((notice.timestamp, member.server), self.exposed);
            }
            self.notices.extend(others.clone().map(|other| (index, other, notice)));
        }
    }

    fn deliver_notice(&mut self, position: usize) {
        let (sender, receiver, notice) = self.notices.remove(position);
        self.barriers[receiver].handle_notice(to_member(sender), notice, self.now);
        self.advance_server(receiver);
    }

    /// Delivers the notices among the first `server_count` servers until none is left, and loses the others.
    fn deliver_among(&mut self, server_count: usize) {
        while let Some(&(sender, receiver, _)) = self.notices.first() {
            if sender.max(receiver) < server_count {
                self.deliver_notice(0);
            } else {
                self.notices.remove(0);
            }
        }
    }

    fn list_certified(&self) -> [CommitTimestamp; SERVER_COUNT] {
        self.barriers.each_ref().map(|barrier| barrier.get_status().certified.timestamp)
    }
}

#[test]
fn outputs_above_a_cut_wait_until_every_server_has_closed_it() {
    let mut cluster = Cluster::with_open_cut();
    assert!(cluster.barriers[0].try_expose(FIRST_CUT, cluster.now));
    assert!(!cluster.barriers[0].try_expose(AFTER_FIRST_CUT, cluster.now));
    cluster.deliver_among(SERVER_COUNT);
    assert!(cluster.barriers[0].try_expose(AFTER_FIRST_CUT, cluster.now));
    assert_eq!(cluster.list_certified(), [FIRST_CUT; SERVER_COUNT]);
}

#[test]
fn server_that_has_exposed_a_later_commit_is_no_member_and_delays_nobody() {
    let mut cluster = Cluster::with_open_cut();
    assert!(cluster.barriers[2].try_expose(AFTER_FIRST_CUT, cluster.now));
    cluster.deliver_among(SERVER_COUNT);
    assert_eq!(cluster.list_certified(), [FIRST_CUT, FIRST_CUT, CommitTimestamp::ZERO]);
    let cut = cluster.barriers[0].get_status().certified;
    assert_eq!(cluster.barriers[0].find_members(cut), Some(&[0, 1].map(to_member)[..]));
    assert_eq!(cluster.barriers[2].find_members(cut), None);
}

#[test]
fn silent_server_delays_outputs_by_half_a_period_and_only_for_three_cuts() {
    let mut cluster = Cluster::with_open_cut();
    let hold_times = [(); 5].map(|()| {
        cluster.deliver_among(2);
        let start = cluster.now;
        while !cluster.barriers[0].try_expose(cluster.clocks[0], cluster.now) {
            cluster.barriers[..2].iter_mut().for_each(|barrier| barrier.record_hold(start));
            cluster.now = cluster.barriers[0].get_deadline();
            (0..2).for_each(|index| cluster.advance_server(index));
        }
        cluster.deliver_among(2);
        assert_eq!(cluster.list_certified()[0].0 + 1, cluster.clocks[0].0);
        cluster.clocks[0] = cluster.clocks[0] + MIN_CUT_PERIOD;
        cluster.advance_server(0);
        (cluster.now - start).as_millis()
    });
    assert_eq!(hold_times, [2, 2, 2, 0, 0]);
}

#[test]
fn late_notice_of_a_forgotten_cut_gets_one_answer_and_the_answer_none() {
    let mut cluster = Cluster::with_open_cut();
    let late_notice = cluster.notices[0];
    for _ in 0..100 {
        cluster.deliver_among(SERVER_COUNT);
        cluster.clocks[0] = cluster.clocks[0] + MIN_CUT_PERIOD;
        cluster.advance_server(0);
    }
    cluster.deliver_among(SERVER_COUNT);
    cluster.notices.push(late_notice);
    let notice_counts = [(); 3].map(|()| {
        cluster.deliver_notice(0);
        cluster.notices.len()
    });
    assert_eq!(notice_counts, [2, 1, 0]);
}

#[test]
fn cut_is_not_certified_without_a_quorum_of_each_primary() {
    let mut cluster = Cluster::with_open_cut();
    let configuration = Configuration::new([1, 2, 3].map(to_member));
    cluster.barriers[1].set_configurations(PartitionId(0), vec![configuration]);
    cluster.barriers[2].record_exposure(AFTER_FIRST_CUT, cluster.now);
    cluster.deliver_among(SERVER_COUNT);
    assert_eq!(cluster.list_certified(), [CommitTimestamp::ZERO; SERVER_COUNT]);
}

#[test]
fn no_member_exposes_a_later_commit_before_all_have_closed_a_certified_cut() {
    let mut certified_count = 0;
    for seed in 0..100 {
        let (mut rng, mut cluster) = (SmallRng::seed_from_u64(seed), Cluster::default());
        for _ in 0..3000 {
            let (index, previous) = (rng.random_range(0..SERVER_COUNT), cluster.list_certified());
            let (barrier, clock) = (&mut cluster.barriers[index], cluster.clocks[index]);
            match rng.random_range(0..100) {
                0 => barrier.record_demand(cluster.now),
                1 => {
                    barrier.record_exposure(clock, cluster.now);
                    cluster.exposed[index] = clock;
                }
                2..8 => {
                    cluster.clocks[index] = clock + Duration::from_micros(rng.random_range(0..5000))
                }
                8..16 => {
                    cluster.now = cluster.now + Duration::from_micros(rng.random_range(0..2000))
                }
                16..30 if barrier.try_expose(clock, cluster.now) => cluster.exposed[index] = clock,
                16..30 => barrier.record_hold(cluster.now),
                45.. if !cluster.notices.is_empty() => {
                    cluster.deliver_notice(rng.random_range(0..cluster.notices.len()))
                }
                _ => cluster.advance_server(index),
            }
            certified_count += usize::from(cluster.list_certified() != previous);
            for barrier in &cluster.barriers {
                let cut = barrier.get_status().certified;
                let members = barrier.find_members(cut).unwrap_or_default();
                for closer in members {
                    let exposed = cluster.exposed_at_close[&(cut.timestamp, closer.server)];
                    let is_hidden =
                        |member: &Member| exposed[member.server.0 as usize] <= cut.timestamp;
                    assert!(members.iter().all(is_hidden), "seed={seed}: {cut:?}, {exposed:?}");
                }
            }
        }
    }
    assert!(certified_count > 1000, "only {certified_count} cuts were certified");
}

#[test]
fn no_cut_is_ahead_of_correct_clocks_while_periods_and_primaries_change() {
    let mut cut_count = 0;
    for seed in 0..100 {
        let (mut rng, mut cluster) = (SmallRng::seed_from_u64(seed), Cluster::default());
        for _ in 0..3000 {
            cluster.now = cluster.now + Duration::from_micros(rng.random_range(0..400));
            let (index, clock) =
                (rng.random_range(0..SERVER_COUNT), CommitTimestamp(cluster.now.0 * 1000));
            cluster.clocks = [clock; _];
            match rng.random_range(0..100) {
                0 => cluster.barriers[index].record_demand(cluster.now),
                1 => cluster.barriers[index].record_exposure(clock, cluster.now),
                2 => cluster.period_exponents[index] = rng.random_range(0..12u32).saturating_sub(6),
                40.. if !cluster.notices.is_empty() => cluster.deliver_notice(0),
                _ => cluster.advance_server(index),
            }
            let cuts = cluster.barriers.each_ref().map(|barrier| barrier.last_closed);
            assert!(cuts.iter().all(|&cut| cut <= clock), "seed={seed}: {cuts:?}, clock={clock:?}");
        }
        cut_count += cluster.exposed_at_close.len();
    }
    assert!(cut_count > 1000, "only {cut_count} cuts were closed");
}

/// Runs the next cut to its end. Server 0 misses the notices of `late_server`, if there is one.
fn run_cut(cluster: &mut Cluster, late_server: Option<usize>) {
    let period = cluster.barriers[0].get_status().period.max(MIN_CUT_PERIOD);
    // The clocks pass a multiple of each period, so all servers choose the same cut.
    cluster.clocks =
        [CommitTimestamp(cluster.clocks[0].0.next_multiple_of(8 * FIRST_CUT.0) + 1); _];
    for index in 0..SERVER_COUNT {
        cluster.barriers[index].record_demand(cluster.now);
        cluster.advance_server(index);
    }
    // The second pass is at the deadline of the seal.
    for delay in [Duration::ZERO, 2 * period] {
        cluster.now = cluster.now + delay;
        if late_server.is_some() {
            cluster.advance_server(0);
        }
        while let Some(&(sender, receiver, _)) = cluster.notices.first() {
            if (Some(sender), receiver) == (late_server, 0) {
                cluster.notices.remove(0);
            } else {
                cluster.deliver_notice(0);
            }
        }
    }
}

#[test]
fn period_grows_while_late_notices_fail_the_cuts_and_falls_afterward() {
    let mut cluster =
        Cluster { silent_peers: (3..9).map(ServerId).collect(), ..Cluster::default() };
    (0..20).for_each(|index| run_cut(&mut cluster, Some(1 + index % 2)));
    assert_eq!(cluster.barriers[0].get_status().period, 4 * MIN_CUT_PERIOD);
    (0..80).for_each(|_| run_cut(&mut cluster, None));
    assert_eq!(cluster.barriers[0].get_status().period, MIN_CUT_PERIOD);
}

#[test]
fn timer_after_a_stall_closes_no_cut_ahead_of_the_wall_clock() {
    let (mut barrier, mut notices) = (CutBarrier::default(), Vec::new());
    let cut = CommitTimestamp(10 * FIRST_CUT.0);
    let to_time = |timestamp: CommitTimestamp| Timestamp(timestamp.0.div_ceil(1000));
    let create_input = |now, clock| CutInput {
        has_risen_delay: false,
        member: to_member(0),
        peers: &[],
        period: MIN_CUT_PERIOD,
        notice_delay: Duration::ZERO,
        clock,
        now,
        wall_clock: (clock, to_time(clock)),
    };
    // The turn began at time 0, and reads the notice of a cut that a peer closed during the stall.
    let step = CutStep::Closed { period_ns: 0, notice_delay_us: 0, has_demand: false };
    barrier.record_demand(Timestamp(0));
    barrier.handle_notice(to_member(1), CutNotice { timestamp: cut, step }, Timestamp(0));
    barrier.advance(create_input(Timestamp(0), cut), &mut notices);
    barrier.advance(create_input(to_time(cut), cut), &mut notices);
    assert_eq!(barrier.last_closed, cut);
    assert!(barrier.get_deadline() >= to_time(cut) + MIN_CUT_PERIOD);
}
