//! Each cut of a capture respects real time (R79), and cuts continue while primaries move and beside faults.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::operator::CaptureDriver;
use stampede_sim::{Options, Simulation};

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
        assert_eq!(cut.timestamp.0 % 1000, 999, "no commit time names {cut:?}");
        let [first_count, second_count] = get_balances(&capture.load_backup(cut.timestamp));
        assert!(
            (second_count..=second_count + 1).contains(&first_count),
            "a cut has {first_count} and {second_count} commits"
        );
    }
}

fn find_follower(simulation: &Simulation, partition: PartitionId) -> ServerId {
    let primary = simulation.find_primary(partition);
    simulation.get_members(partition).into_iter().find(|&id| Some(id) != primary).unwrap()
}

#[test]
fn capture_keeps_its_cuts_while_primaries_move() {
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
fn capture_gets_cuts_beside_three_failed_links() {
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
fn capture_gets_cuts_beside_a_slow_link() {
    let (mut simulation, fast_server) = create_skewed_cluster(2, 6);
    let mut capture = start_capture(&mut simulation);
    let other_server = simulation.find_primary(PARTICIPANT).unwrap();
    simulation.delay_link(fast_server, other_server, to_millis(100));
    alternate_commits(&mut simulation, &mut capture, to_millis(300));
    assert!(alternate_commits(&mut simulation, &mut capture, to_millis(3000)) > 0);
    assert_real_time_order(&capture);
}

#[test]
fn capture_gets_cuts_beside_a_link_with_a_delay_of_hundreds_of_milliseconds() {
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

/// Delays all links or one by `delay_ms`, beside a capture with `poll_interval_ms`. Its age must never exceed 2 s.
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
    let peaks = list_age_peaks(&mut simulation, &mut capture, to_millis(10_000));
    assert!(peaks.is_empty(), "delay_ms={delay_ms}, peaks={peaks:?}");
    for &(source, target) in &links {
        simulation.delay_link(source, target, Duration::ZERO);
    }
    assert_eq!(list_age_peaks(&mut simulation, &mut capture, to_millis(3000)).len(), 0);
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
fn capture_gets_cuts_beside_slow_links_between_two_of_three_zones() {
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

#[test]
fn capture_gets_cuts_while_every_route_between_two_zones_is_slow() {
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
    assert!(cut_count > 0, "the capture has no cut after 9 s");
}
