//! A wall clock that its peers contradict is reported and not adopted (R70), and commit times lie between a request
//! and its acknowledgement (R69).

use std::time::Duration;

use stampede_backup::recovery::Remedy;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::ServerId;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::Execute;
use stampede_protocol::{Consistency, Transaction};
use stampede_sim::operator::{Recovery, recover_partition};
use stampede_sim::{Direction, DiskDamage, Options, Simulation};

use super::SECOND;
use crate::outcomes::owners::send_execute;
use crate::support::*;

const HOUR_US: i64 = 3_600_000_000;
const YEAR_US: i64 = 365 * 24 * HOUR_US;
/// The highest rate at which the kernel corrects the frequency of a wall clock.
const KERNEL_SLEW_PPM: i64 = 500;
/// Accumulates a drift of 100 ms in 20 s.
const FAST_SLEW_PPM: i64 = 5000;
const SERVERS: [ServerId; 3] = [ServerId(1), ServerId(2), ServerId(3)];

/// Returns the distance of a new commit's time from the interval between its request and its response.
fn measure_commit_error_us(simulation: &mut Simulation) -> i64 {
    let start_us = simulation.get_wall_clock_us() as i64;
    let commit = simulation.execute(1, &create_transfer(simulation)).unwrap();
    let commit_us = commit.timestamp.to_unix_us() as i64;
    commit_us - commit_us.clamp(start_us, simulation.get_wall_clock_us() as i64)
}

fn list_problems(simulation: &mut Simulation) -> Vec<String> {
    simulation.run_for(3 * SECOND);
    simulation.fetch_cluster_status().problems.into_iter().map(|problem| problem.summary).collect()
}

fn close_timestamp(simulation: &mut Simulation) {
    let mut read = Transaction::new();
    [HOME, PARTICIPANT]
        .into_iter()
        .for_each(|partition| read.get((TABLE, &simulation.find_key(partition))));
    read.set_consistency(Consistency::Snapshot);
    simulation.execute(0, &read).unwrap();
}

#[test]
fn step_of_one_clock_changes_no_commit_time() {
    for offset_us in [50_000, -50_000, YEAR_US, -YEAR_US, 300 * YEAR_US] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let server = simulation.find_primary(HOME).unwrap();
        simulation.step_wall_clock(server, offset_us);
        assert_eq!(measure_commit_error_us(&mut simulation), 0, "offset_us={offset_us}");
        let problems = list_problems(&mut simulation);
        assert!(
            matches!(&problems[..], [text] if text.starts_with("a wall clock is")),
            "{problems:?}"
        );
        assert_eq!(measure_commit_error_us(&mut simulation), 0, "offset_us={offset_us}");
        simulation.step_wall_clock(server, 0);
        assert_eq!(list_problems(&mut simulation), [""; 0]);
        assert_eq!(measure_commit_error_us(&mut simulation), 0, "offset_us={offset_us}");
    }
}

#[test]
fn status_names_the_direction_of_each_wrong_clock() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.step_wall_clock(ServerId(2), YEAR_US);
    simulation.step_wall_clock(ServerId(3), -YEAR_US);
    simulation.run_for(3 * SECOND);
    let problems = simulation.fetch_cluster_status().problems;
    assert_eq!(problems.len(), 2, "{problems:?}");
    for (problem, (direction, server)) in problems.iter().zip([("ahead", 2), ("behind", 3)]) {
        assert!(problem.summary.ends_with(direction), "{problem:?}");
        assert!(problem.advice.contains(&format!("of server {server} (")), "{problem:?}");
    }
}

#[test]
fn server_that_starts_with_a_wrong_clock_changes_no_commit_time() {
    for (server, offset_us) in SERVERS.into_iter().flat_map(|id| [(id, YEAR_US), (id, -YEAR_US)]) {
        let mut simulation = create_cluster(Options::new(2, 3));
        close_timestamp(&mut simulation);
        SERVERS.into_iter().for_each(|server| simulation.kill_server(server));
        simulation.step_wall_clock(server, offset_us);
        SERVERS.into_iter().for_each(|server| simulation.start_server(server));
        assert_eq!(measure_commit_error_us(&mut simulation), 0, "server {server}");
        simulation.assert_commit_clock_lead(Duration::ZERO);
    }
}

#[test]
fn clock_that_is_ahead_does_not_shorten_the_wait_for_a_ceiling() {
    let mut simulation = create_cluster(Options::new(7, 3));
    // Only the second server restarts with a ceiling.
    simulation.kill_server(SERVERS[0]);
    close_timestamp(&mut simulation);
    simulation.run_for(to_millis(20));
    simulation.kill_server(SERVERS[1]);
    simulation.step_wall_clock(SERVERS[1], HOUR_US);
    SERVERS[..2].iter().for_each(|&server| simulation.start_server(server));
    assert_eq!(measure_commit_error_us(&mut simulation), 0);
    simulation.assert_commit_clock_lead(Duration::ZERO);
}

#[test]
fn step_of_all_clocks_is_followed_and_its_lead_is_reported() {
    let mut simulation = create_cluster(Options::new(3, 3));
    SERVERS.into_iter().for_each(|server| simulation.step_wall_clock(server, HOUR_US));
    assert_eq!(list_problems(&mut simulation), [""; 0]);
    let error_us = measure_commit_error_us(&mut simulation);
    assert!((HOUR_US - 100_000..=HOUR_US).contains(&error_us), "error_us={error_us}");
    SERVERS.into_iter().for_each(|server| simulation.step_wall_clock(server, 0));
    let problems = list_problems(&mut simulation);
    assert!(
        matches!(&problems[..], [text] if text.starts_with("commit times are 359")),
        "{problems:?}"
    );
}

#[test]
fn primary_that_paused_inside_a_turn_does_not_backdate_a_commit() {
    // A request that another worker passes on arrives in a later turn.
    let mut simulation =
        create_cluster(Options { worker_counts: vec![1; 3], ..Options::new(4, 3) });
    let deposit = create_deposit(&simulation, &[HOME]);
    simulation.execute(0, &deposit).unwrap();
    // No message of a peer is under way then, which could carry the time.
    simulation.run_for(to_millis(200));
    let primary = simulation.find_primary(HOME).unwrap();
    simulation.pause_server_inside_turn(primary);
    simulation.run_for(to_millis(40));
    let (start_us, ticket) =
        (simulation.get_wall_clock_us(), simulation.start_transaction(0, &deposit));
    simulation.run_for(to_millis(5));
    simulation.resume_server(primary);
    let commit_us = simulation.wait_for_transaction(ticket).unwrap().timestamp.to_unix_us();
    assert!(
        commit_us >= start_us,
        "the commit precedes its request by {} us",
        start_us - commit_us
    );
}

#[test]
fn forced_election_after_a_quick_restart_does_not_move_commit_times_ahead() {
    let mut simulation = create_cluster(Options::new(5, 3));
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    close_timestamp(&mut simulation);
    simulation.run_for(to_millis(20));
    SERVERS.into_iter().for_each(|server| simulation.kill_server(server));
    simulation.damage_disk(SERVERS[2], DiskDamage::Erase);
    SERVERS.into_iter().for_each(|server| simulation.start_server(server));
    simulation.run_for(to_millis(100));
    let recovery = Recovery::plan(&simulation, HOME, &SERVERS).unwrap();
    let deadline = simulation.get_time() + 3 * SECOND;
    while !recovery.is_complete(&simulation) {
        assert!(simulation.get_time() < deadline, "the recovery has not completed");
        recovery.start_request(&mut simulation);
        simulation.run_for(to_millis(20));
        simulation.assert_commit_clock_lead(Duration::ZERO);
    }
}

#[test]
fn principal_with_all_actions_does_not_move_commit_times_ahead() {
    let mut simulation = create_cluster(Options::new(6, 3));
    let mut read = Transaction::new();
    read.get((TABLE, &simulation.find_key(HOME)));
    let min_timestamp = CommitTimestamp(1000 * (simulation.get_wall_clock_us() + 4_900_000));
    let execute =
        Execute { min_timestamp, consistency: Consistency::Snapshot, ..Execute::default() };
    _ = send_execute(&mut simulation, 2, &read, execute);
    for _ in 0..60 {
        simulation.assert_commit_clock_lead(to_millis(100));
        simulation.run_for(to_millis(100));
    }
}

/// Asserts that all workers use the correct time, and that `status` lists no problem.
#[track_caller]
fn assert_clocks_accepted(simulation: &mut Simulation) {
    simulation.assert_commit_clock_lead(Duration::ZERO);
    assert_eq!(measure_commit_error_us(simulation), 0);
    assert_eq!(list_problems(simulation), [""; 0]);
    simulation.assert_commit_clock_lead(Duration::ZERO);
}

#[test]
fn slewed_clocks_are_accepted_on_slow_links() {
    for slew_ppm in [FAST_SLEW_PPM, -FAST_SLEW_PPM] {
        let mut simulation = create_cluster(Options::new(8, 3));
        for source in SERVERS {
            for destination in SERVERS.into_iter().filter(|&server| server != source) {
                simulation.delay_link(source, destination, to_millis(30));
            }
        }
        simulation.slew_wall_clocks(slew_ppm);
        for _ in 0..20 {
            simulation.run_for(SECOND);
            simulation.assert_commit_clock_lead(Duration::ZERO);
            assert_eq!(measure_commit_error_us(&mut simulation), 0, "slew_ppm={slew_ppm}");
        }
        let problems = list_problems(&mut simulation);
        assert!(problems.iter().all(|text| !text.contains("clock")), "{problems:?}");
    }
}

#[test]
fn drained_server_follows_a_slew_and_a_correction_and_can_serve_again() {
    let (mut simulation, server) = (create_cluster(Options::new(9, 4)), ServerId(4));
    simulation.call_planner(PlannerRequest::SetDraining(server, true)).unwrap();
    simulation.run_for(20 * SECOND);
    let holds_copy = |partition| simulation.get_members(partition).contains(&server);
    assert!(!simulation.list_partitions().into_iter().any(holds_copy));
    simulation.slew_wall_clocks(-FAST_SLEW_PPM);
    simulation.run_for(20 * SECOND);
    simulation.assert_commit_clock_lead(Duration::ZERO);

    // A step of all clocks. The commit clocks need twice its size to return to the wall clock.
    simulation.slew_wall_clocks(-1_000_000);
    simulation.run_for(to_millis(100));
    simulation.slew_wall_clocks(0);
    simulation.run_for(3 * SECOND);
    assert_clocks_accepted(&mut simulation);

    simulation.call_planner(PlannerRequest::SetDraining(server, false)).unwrap();
    simulation.migrate(HOME, server);
    assert_eq!(simulation.find_primary(HOME), Some(server));
    assert_clocks_accepted(&mut simulation);
}

#[test]
fn isolated_or_paused_server_follows_a_slew() {
    for is_paused in [false, true] {
        let mut simulation = create_cluster(Options::new(10, 3));
        simulation.slew_wall_clocks(-KERNEL_SLEW_PPM);
        if is_paused {
            simulation.pause_server(SERVERS[2]);
        } else {
            simulation.isolate_server(SERVERS[2]);
        }
        simulation.run_for(60 * SECOND);
        simulation.resume_server(SERVERS[2]);
        simulation.heal_network();
        for _ in 0..100 {
            simulation.run_for(to_millis(5));
            simulation.assert_commit_clock_lead(Duration::ZERO);
        }
        simulation.wait_until_healthy();
        assert_clocks_accepted(&mut simulation);
    }
}

#[test]
fn isolated_or_drained_server_adopts_no_step_of_its_clock() {
    let (mut simulation, drained_server) = (create_cluster(Options::new(11, 4)), ServerId(4));
    simulation.call_planner(PlannerRequest::SetDraining(drained_server, true)).unwrap();
    simulation.run_for(20 * SECOND);
    simulation.isolate_server(SERVERS[2]);
    simulation.run_for(15 * SECOND);
    simulation.step_wall_clock(SERVERS[2], HOUR_US);
    simulation.step_wall_clock(drained_server, 2 * HOUR_US);
    simulation.run_for(15 * SECOND);
    close_timestamp(&mut simulation);
    simulation.assert_commit_clock_lead(Duration::ZERO);
}

#[test]
fn two_fast_clocks_among_five_are_no_majority_while_a_server_restarts() {
    let mut simulation = create_cluster(Options::new(12, 5));
    // A worker compares its clock with the members of its partitions, most of which are then wrong.
    let members = simulation.get_members(HOME);
    members[1..].iter().for_each(|&server| simulation.step_wall_clock(server, HOUR_US));
    for server in (1..=5).map(ServerId) {
        simulation.run_for(3 * SECOND);
        simulation.kill_server(server);
        simulation.run_for(4 * SECOND);
        simulation.start_server(server);
        simulation.wait_until_healthy();
        assert_eq!(measure_commit_error_us(&mut simulation), 0, "server {server}");
        simulation.assert_commit_clock_lead(Duration::ZERO);
    }
}

/// Restarts five servers. Two have fast clocks, and start `interval` before the others.
fn start_fast_clocks_first(interval: Duration) {
    let servers = Vec::from_iter((1..=5).map(ServerId));
    for fast_servers in servers.windows(2) {
        let mut simulation = create_cluster(Options::new(13, 5));
        servers.iter().for_each(|&server| simulation.kill_server(server));
        for &server in fast_servers {
            simulation.step_wall_clock(server, HOUR_US);
            simulation.start_server(server);
        }
        simulation.run_for(interval);
        for &server in servers.iter().filter(|server| !fast_servers.contains(server)) {
            simulation.start_server(server);
        }
        simulation.run_for(3 * SECOND);
        let error_us = measure_commit_error_us(&mut simulation);
        assert_eq!(error_us, 0, "commit times follow the servers {fast_servers:?}");
        simulation.assert_commit_clock_lead(Duration::ZERO);
    }
}

#[test]
fn two_fast_clocks_among_five_are_no_majority_when_all_servers_start() {
    [Duration::ZERO, SECOND].into_iter().for_each(start_fast_clocks_first);
}

#[test]
#[should_panic(expected = "commit times follow the servers")]
fn two_fast_clocks_that_run_alone_after_a_restart_of_all_are_not_followed() {
    start_fast_clocks_first(10 * SECOND);
}

#[test]
fn two_fast_clocks_among_five_are_no_majority_while_they_are_cut_off() {
    let (mut simulation, servers) =
        (create_cluster(Options::new(14, 5)), [1, 2, 3, 4, 5].map(ServerId));
    let members = simulation.get_members(HOME);
    let (fast_servers, others): (Vec<_>, Vec<_>) =
        servers.into_iter().partition(|server| members[1..].contains(server));
    fast_servers.iter().for_each(|&server| simulation.step_wall_clock(server, HOUR_US));
    simulation.run_for(2 * SECOND);
    for &server in &fast_servers {
        for &other in &others {
            simulation.block_links(server, other, Direction::Both);
        }
    }
    simulation.run_for(10 * SECOND);
    simulation.heal_network();
    simulation.wait_until_healthy();
    assert_eq!(measure_commit_error_us(&mut simulation), 0);
    simulation.assert_commit_clock_lead(Duration::ZERO);
}

#[test]
fn survivors_that_have_chosen_a_slow_clock_follow_its_correction() {
    for server_count in [4, 5] {
        let mut simulation = create_cluster(Options::new(15, server_count));
        let survivors = &simulation.get_members(HOME)[..2];
        simulation.list_servers().into_iter().for_each(|server| simulation.kill_server(server));
        simulation.step_wall_clock(survivors[0], -HOUR_US);
        survivors.iter().for_each(|&server| simulation.start_server(server));
        simulation.run_for(5 * SECOND);
        simulation.step_wall_clock(survivors[0], 0);
        simulation.run_for(5 * SECOND);
        recover_partition(&mut simulation, HOME, survivors, Remedy::TrustDisks);
        let start_us = simulation.get_wall_clock_us();
        let commit = simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
        assert!(commit.timestamp.to_unix_us() >= start_us, "server_count={server_count}");
    }
}
