use stampede_protocol::id::Incarnation;

use super::*;

const START: Timestamp = Timestamp(10_000_000);

fn create_member(id: u32) -> Member {
    Member { server: ServerId(id), incarnation: Incarnation(1) }
}

/// Returns the writes per second of a worker to which `peer_count` servers answer every message
/// late, and every ping at once.
fn measure_ping_rate(peer_count: u32) -> u32 {
    let (member, settings, mut now) = (create_member(0), Settings::default(), START);
    let mut detector = FailureDetector::new(member, 0, now);
    let mut outbox = Outbox::new(member, 0, 1);
    let mut write_count = 0;
    while now < START + Duration::from_secs(20) {
        (1..=peer_count).for_each(|id| detector.probe_peer(ServerId(id), now));
        detector.check_peers(now, &settings, &mut outbox);
        outbox.drain_servers(now, |server, _| {
            write_count += 1;
            detector.handle_pong(create_member(server.0), now, now);
        });
        assert!((1..=peer_count).all(|id| !detector.is_suspected(ServerId(id))));
        now = detector.get_deadline();
    }
    write_count / 20
}

#[test]
fn pings_do_not_grow_with_the_number_of_late_servers() {
    let rates = [4, 30, 150, 1000].map(measure_ping_rate);
    assert!(rates[0] == 40 && rates[1] < 100 && rates[2] < 100 && rates[3] < 600, "{rates:?}");
}

/// What the peers of a worker do for five seconds. Server 1 answers no ping.
#[derive(Clone, Copy, Default)]
struct Scenario {
    /// How long server 1 sends heartbeats.
    heartbeat_ms: u64,
    /// How long server 1 acknowledges appends.
    acknowledgement_ms: u64,
    /// When server 2 starts to answer pings.
    other_pong_start_ms: u64,
    /// How long the worker does not run after its first check.
    stall_ms: u64,
}

impl Scenario {
    /// Returns the milliseconds until server 1 `has_state`.
    fn find_time_ms(self, has_state: fn(&FailureDetector, ServerId) -> bool) -> Option<u64> {
        let [member, late, other] = [0, 1, 2].map(create_member);
        let mut detector = FailureDetector::new(member, 0, START);
        let (mut outbox, settings) = (Outbox::new(member, 0, 1), Settings::default());
        [0].into_iter().chain(self.stall_ms..5000).find(|&elapsed_ms| {
            let now = START + Duration::from_millis(elapsed_ms);
            [late, other].iter().for_each(|peer| detector.watch_peer(peer.server, now));
            detector.record_frame(if elapsed_ms == 0 { late } else { other }, now);
            detector.record_acknowledgement(other.server, now);
            if elapsed_ms <= self.heartbeat_ms {
                let is_late = elapsed_ms == self.heartbeat_ms;
                detector.heartbeats.lock_state().arrival_times = vec![(late, now, is_late)];
            }
            if elapsed_ms <= self.acknowledgement_ms {
                detector.record_acknowledgement(late.server, now);
            }
            if elapsed_ms >= self.other_pong_start_ms {
                detector.handle_pong(other, now, now);
            }
            detector.check_peers(now, &settings, &mut outbox);
            has_state(&detector, late.server)
        })
    }
}

#[test]
fn peer_is_suspected_only_if_it_is_silent_or_answers_nothing() {
    for (heartbeat_ms, acknowledgement_ms, expected_ms) in
        [(100, 0, Some(300)), (5000, 0, Some(600)), (5000, 1000, Some(1600)), (5000, 5000, None)]
    {
        let scenario = Scenario { heartbeat_ms, acknowledgement_ms, ..Scenario::default() };
        assert_eq!(scenario.find_time_ms(FailureDetector::is_suspected), expected_ms);
    }
}

#[test]
fn stall_of_the_worker_counts_for_less_than_the_failure_timeout() {
    let scenario = Scenario { stall_ms: 1000, ..Scenario::default() };
    assert_eq!(scenario.find_time_ms(FailureDetector::is_suspected), Some(1075));
}

#[test]
fn peer_lags_only_beside_one_that_has_been_prompt_for_the_primary_timeout() {
    let late = Scenario { heartbeat_ms: 5000, acknowledgement_ms: 5000, ..Scenario::default() };
    assert_eq!(late.find_time_ms(FailureDetector::is_lagging), Some(600));
    let shared_delay = Scenario { other_pong_start_ms: 501, ..late };
    assert_eq!(shared_delay.find_time_ms(FailureDetector::is_lagging), Some(2500));
}

/// Returns when server 1 starts to lag, if a ping that leaves at a time in milliseconds takes
/// `compute_delay_ms` of it. Server 2 answers no ping in the first second.
fn find_lag_start_ms(compute_delay_ms: fn(u64) -> u64) -> Option<u64> {
    let [member, late, other] = [0, 1, 2].map(create_member);
    let mut detector = FailureDetector::new(member, 0, START);
    let (mut outbox, settings) = (Outbox::new(member, 0, 1), Settings::default());
    let mut pending_pongs = Vec::new();
    (0..10_000).find(|&elapsed_ms| {
        let now = START + Duration::from_millis(elapsed_ms);
        for peer in [late, other] {
            detector.watch_peer(peer.server, now);
            detector.record_frame(peer, now);
            detector.record_acknowledgement(peer.server, now);
        }
        detector.check_peers(now, &settings, &mut outbox);
        if detector.peers[&late.server].last_ping == now {
            let delay_ms = if elapsed_ms == 0 { 0 } else { compute_delay_ms(elapsed_ms) };
            pending_pongs.push((now, elapsed_ms + delay_ms));
        }
        for (sent_at, _) in pending_pongs.extract_if(.., |pong| pong.1 <= elapsed_ms) {
            detector.handle_pong(late, sent_at, now);
        }
        if elapsed_ms >= 1000 {
            detector.handle_pong(other, now, now);
        }
        detector.is_lagging(late.server)
    })
}

#[test]
fn last_queue_of_an_overload_is_lagging_only_if_it_does_not_drain() {
    assert_eq!(find_lag_start_ms(|time_ms| 1600_u64.saturating_sub(time_ms / 3)), None);
    let steady_start_ms = find_lag_start_ms(|_| 1200).unwrap();
    assert!(steady_start_ms <= 3000, "a steady queue lags at {steady_start_ms} ms");
    let start_ms = find_lag_start_ms(|time_ms| 1600_u64.saturating_sub(time_ms / 3).max(800));
    assert!(start_ms.is_some_and(|time_ms| time_ms < 6000), "{start_ms:?}");
}
