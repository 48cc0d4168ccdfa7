//! A capture names only certified cuts (R32), also while primaries move and beside faults.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_sim::operator::CaptureDriver;
use stampede_sim::{Body, Message, Node, Options, Simulation, Verdict};

use super::continuous::get_balances;
use crate::support::*;

/// Returns a cluster in which [`HOME`] and [`PARTICIPANT`] share no server, and the primary of the first, whose
/// clock is ahead.
fn create_skewed_cluster(partition_count: u16, server_count: usize) -> (Simulation, ServerId) {
    let mut simulation =
        create_cluster(Options { partition_count, ..Options::new(1, server_count) });
    let servers = simulation.list_servers();
    simulation.move_copies(HOME, &servers[server_count - 3..]);
    simulation.move_copies(PARTICIPANT, &servers[..3]);
    let fast_server = simulation.find_primary(HOME).unwrap();
    simulation.set_wall_clock_offset(fast_server, 8000);
    (simulation, fast_server)
}

/// For `duration`, commits to [`HOME`] and [`PARTICIPANT`] in turn. Returns the number of new cuts.
fn alternate_commits(
    simulation: &mut Simulation,
    capture: &mut CaptureDriver,
    duration: Duration,
) -> usize {
    let (end, old_count) = (simulation.get_time() + duration, capture.iterate_cuts().count());
    while simulation.get_time() < end {
        for (client_index, partition) in [(1, HOME), (2, PARTICIPANT)] {
            simulation.execute(client_index, &create_deposit(simulation, &[partition])).unwrap();
            capture.exchange_messages(simulation);
        }
    }
    capture.iterate_cuts().count() - old_count
}

#[track_caller]
fn assert_real_time_order(capture: &CaptureDriver) {
    for cut in capture.iterate_cuts() {
        assert!(cut.timestamp.0.is_multiple_of(1 << 22), "{cut:?} is no cut of the servers");
        let [first_count, second_count] = get_balances(&capture.load_backup(cut.timestamp));
        assert!(
            (second_count..=second_count + 1).contains(&first_count),
            "a cut has {first_count} and {second_count} commits"
        );
    }
}

fn is_cut_notice(message: &Message) -> bool {
    matches!(message.body, Body::Peer(PeerMessage::Cut(_) | PeerMessage::RelayedCut(..)))
}

fn find_follower(simulation: &Simulation, partition: PartitionId) -> ServerId {
    let primary = simulation.find_primary(partition);
    simulation.get_members(partition).into_iter().find(|&id| Some(id) != primary).unwrap()
}

#[test]
fn capture_keeps_its_certified_cuts_while_primaries_move() {
    let (mut simulation, _) = create_skewed_cluster(32, 6);
    let mut capture = start_capture(&mut simulation);
    let (old_election_count, mut cut_count) = (simulation.count_marks("primary elected"), 0);
    for partition in (2..32).cycle().take(150).map(PartitionId) {
        let target = find_follower(&simulation, partition);
        simulation.start_planner_request(0, PlannerRequest::Migrate { partition, target });
        cut_count += alternate_commits(&mut simulation, &mut capture, to_millis(6));
    }
    let election_count = simulation.count_marks("primary elected") - old_election_count;
    assert!(election_count >= 100, "election_count={election_count}");
    assert_real_time_order(&capture);
    assert!(cut_count >= 10, "cut_count={cut_count}");
}

#[test]
fn successor_lists_no_cut_of_which_its_predecessor_was_no_member() {
    let (mut simulation, fast_server) = create_skewed_cluster(2, 6);
    let mut capture = start_capture(&mut simulation);
    intercept(&mut simulation, Verdict::Drop, move |message| {
        is_cut_notice(message)
            && [message.source, message.destination].contains(&Node::Server(fast_server))
    });
    // The demand of the capture may reach only that server.
    let other_server = simulation.find_primary(PARTICIPANT).unwrap();
    let turn = &simulation.iterate_workers(other_server).next().unwrap().get_environment().turn;
    turn.cuts.update(|barrier| barrier.record_demand(turn.now + to_millis(1000)));
    alternate_commits(&mut simulation, &mut capture, to_millis(200));
    assert_eq!(alternate_commits(&mut simulation, &mut capture, to_millis(100)), 0);
    let (old_count, election_time_us) =
        (capture.iterate_cuts().count(), simulation.get_wall_clock_us());
    simulation.migrate(HOME, find_follower(&simulation, HOME));
    assert!(alternate_commits(&mut simulation, &mut capture, to_millis(1500)) > 0);
    for cut in capture.iterate_cuts().skip(old_count) {
        assert!(cut.timestamp.0 / 1000 > election_time_us, "{cut:?} precedes the election");
    }
    assert_real_time_order(&capture);
}

#[test]
fn capture_names_no_cut_while_none_is_certified() {
    let (mut simulation, _) = create_skewed_cluster(2, 6);
    let mut capture = start_capture(&mut simulation);
    intercept(&mut simulation, Verdict::Drop, is_cut_notice);
    alternate_commits(&mut simulation, &mut capture, to_millis(1500));
    assert_real_time_order(&capture);
    simulation.clear_filter();
    assert!(alternate_commits(&mut simulation, &mut capture, to_millis(1500)) > 0);
    assert_real_time_order(&capture);
}

#[test]
fn capture_gets_certified_cuts_beside_failed_links_to_the_first_relays() {
    let (mut simulation, fast_server) = create_skewed_cluster(2, 7);
    let mut capture = start_capture(&mut simulation);
    for server in simulation.list_servers().into_iter().take(3) {
        simulation.set_link_blocked(server, fast_server, true);
        simulation.set_link_blocked(fast_server, server, true);
    }
    alternate_commits(&mut simulation, &mut capture, to_millis(300));
    assert!(alternate_commits(&mut simulation, &mut capture, to_millis(3000)) > 0);
    assert_real_time_order(&capture);
}

#[test]
fn capture_gets_certified_cuts_beside_a_slow_link_that_no_server_measures() {
    let (mut simulation, fast_server) = create_skewed_cluster(2, 6);
    let mut capture = start_capture(&mut simulation);
    let other_server = simulation.find_primary(PARTICIPANT).unwrap();
    simulation.delay_link(fast_server, other_server, to_millis(100));
    alternate_commits(&mut simulation, &mut capture, to_millis(300));
    assert!(alternate_commits(&mut simulation, &mut capture, to_millis(3000)) > 0);
    assert_real_time_order(&capture);
}

#[test]
fn capture_gets_certified_cuts_beside_a_link_that_is_slower_than_any_wait() {
    for (delay_ms, is_one_way) in
        [(150, true), (200, true), (300, true), (160, false), (230, false)]
    {
        let (mut simulation, fast_server) = create_skewed_cluster(2, 6);
        let mut capture = start_capture(&mut simulation);
        let other_server = simulation.find_primary(PARTICIPANT).unwrap();
        simulation.delay_link(fast_server, other_server, to_millis(delay_ms));
        simulation.delay_link(
            other_server,
            fast_server,
            to_millis(delay_ms * u64::from(!is_one_way)),
        );
        alternate_commits(&mut simulation, &mut capture, to_millis(1000));
        for _ in 0..2 {
            let cut_count = alternate_commits(&mut simulation, &mut capture, to_millis(3000));
            assert!(cut_count > 0, "delay_ms={delay_ms}, is_one_way={is_one_way}");
        }
        assert_real_time_order(&capture);
    }
}

/// Commits for `duration`. Returns the peak of each interval in which the age of the newest cut exceeds 2 s.
fn list_age_peaks(
    simulation: &mut Simulation,
    capture: &mut CaptureDriver,
    duration: Duration,
) -> Vec<Duration> {
    let (end, mut ages) = (simulation.get_time() + duration, Vec::new());
    while simulation.get_time() < end {
        for (client_index, partition) in [(1, HOME), (2, PARTICIPANT)] {
            simulation.execute(client_index, &create_deposit(simulation, &[partition])).unwrap();
            capture.run_for(simulation, to_millis(20));
            let cut_us = capture.iterate_cuts().last().unwrap().timestamp.0 / 1000;
            ages.push(Duration::from_micros(simulation.get_wall_clock_us().saturating_sub(cut_us)));
        }
    }
    let intervals = ages.split(|&age| age <= to_millis(2000));
    intervals.filter_map(|ages| ages.iter().copied().max()).collect()
}

fn get_cut_period(simulation: &Simulation, server: ServerId) -> Duration {
    simulation.iterate_workers(server).next().unwrap().get_environment().turn.cut_status.period
}

/// Returns a capture with `poll_interval_ms` that has run for a second.
fn start_polling_capture(simulation: &mut Simulation, poll_interval_ms: u64) -> CaptureDriver {
    let mut capture = start_capture(simulation);
    capture.save_position();
    capture.set_poll_interval(simulation, to_millis(poll_interval_ms));
    capture.run_for(simulation, to_millis(1000));
    capture
}

fn list_links(simulation: &Simulation) -> Vec<(ServerId, ServerId)> {
    let servers = simulation.list_servers();
    let pairs =
        servers.iter().flat_map(|&source| servers.iter().map(move |&target| (source, target)));
    pairs.filter(|(source, target)| source != target).collect()
}

/// Delays all links or one by `delay_ms`, beside a capture with `poll_interval_ms`. Its age may exceed 2 s only while
/// it detects that, and the usual period must return after the delay.
fn check_age_beside_risen_delay(poll_interval_ms: u64, delay_ms: u64, is_one_link: bool) {
    let (mut simulation, fast_server) = create_skewed_cluster(2, 6);
    let mut capture = start_polling_capture(&mut simulation, poll_interval_ms);
    let links = if is_one_link {
        vec![(fast_server, simulation.find_primary(PARTICIPANT).unwrap())]
    } else {
        list_links(&simulation)
    };
    for &(source, target) in &links {
        simulation.delay_link(source, target, to_millis(delay_ms));
    }
    let peaks = list_age_peaks(&mut simulation, &mut capture, to_millis(30_000));
    // One link with that delay counts as failed at times, and its relays then pass the probes.
    let max_peak_count = if is_one_link { 2 } else { 1 };
    assert!(
        peaks.len() <= max_peak_count && peaks.iter().all(|&age| age < to_millis(5000)),
        "delay_ms={delay_ms}, peaks={peaks:?}"
    );
    if !is_one_link {
        // The servers measure this delay, so they make no probe.
        for _ in 0..50 {
            capture.run_for(&mut simulation, to_millis(100));
            let period = get_cut_period(&simulation, fast_server);
            assert!(period > to_millis(250), "period={period:?}");
        }
    }
    for &(source, target) in &links {
        simulation.delay_link(source, target, Duration::ZERO);
    }
    assert_eq!(list_age_peaks(&mut simulation, &mut capture, to_millis(21_000)).len(), 0);
    let period = get_cut_period(&simulation, fast_server);
    assert!(period < to_millis(50), "period={period:?}");
    assert_real_time_order(&capture);
}

#[test]
fn backup_stays_current_beside_a_risen_delay() {
    check_age_beside_risen_delay(500, 15, false);
    check_age_beside_risen_delay(500, 45, false);
    check_age_beside_risen_delay(500, 200, true);
}

#[test]
fn standby_stays_current_beside_a_risen_delay() {
    check_age_beside_risen_delay(200, 45, false);
    check_age_beside_risen_delay(200, 200, true);
}

#[test]
fn capture_gets_certified_cuts_beside_slow_links_between_two_of_three_zones() {
    let (mut simulation, _) = create_skewed_cluster(2, 6);
    let (mut capture, servers) = (start_capture(&mut simulation), simulation.list_servers());
    for (source, destination) in [(2, 0), (2, 1), (3, 0), (3, 1)] {
        simulation.delay_link(servers[source], servers[destination], to_millis(200));
    }
    alternate_commits(&mut simulation, &mut capture, to_millis(3000));
    let cut_count = alternate_commits(&mut simulation, &mut capture, to_millis(5000));
    assert!(cut_count >= 15, "cut_count={cut_count}");
    assert_real_time_order(&capture);
}

/// Delays all links by 45 ms, beside a capture with `poll_interval_ms`, whose age must never exceed 2 s.
fn check_age_from_start_of_delay(poll_interval_ms: u64) {
    let (mut simulation, _) = create_skewed_cluster(2, 6);
    let mut capture = start_polling_capture(&mut simulation, poll_interval_ms);
    for (source, target) in list_links(&simulation) {
        simulation.delay_link(source, target, to_millis(45));
    }
    let peaks = list_age_peaks(&mut simulation, &mut capture, to_millis(6000));
    assert_real_time_order(&capture);
    assert!(peaks.is_empty(), "the age of the newest cut has peaked at {peaks:?}");
}

/// An expected failure: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the age of the newest cut has peaked")]
fn backup_stays_current_from_the_start_of_a_risen_delay() {
    check_age_from_start_of_delay(500);
}

/// An expected failure: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the age of the newest cut has peaked")]
fn standby_stays_current_from_the_start_of_a_risen_delay() {
    check_age_from_start_of_delay(200);
}

/// An expected failure: see docs/known-issues.md.
#[test]
#[should_panic(expected = "no cut was certified")]
fn capture_gets_certified_cuts_while_every_route_between_two_zones_is_slow() {
    let (mut simulation, _) = create_skewed_cluster(2, 6);
    let (mut capture, servers) = (start_capture(&mut simulation), simulation.list_servers());
    for &source in &servers[..3] {
        for &target in &servers[3..] {
            simulation.delay_link(source, target, to_millis(160));
        }
    }
    alternate_commits(&mut simulation, &mut capture, to_millis(1000));
    let cut_count = alternate_commits(&mut simulation, &mut capture, to_millis(9000));
    assert_real_time_order(&capture);
    assert!(cut_count > 0, "no cut was certified in 9 s");
}
