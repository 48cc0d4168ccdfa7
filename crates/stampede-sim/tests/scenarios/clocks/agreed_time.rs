//! A wall clock that its peers contradict is reported and not adopted (R70), and commit times lie between a request
//! and its acknowledgement (R69).

use std::time::Duration;

use stampede_protocol::id::ServerId;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::Execute;
use stampede_protocol::{Consistency, Transaction};
use stampede_sim::operator::Recovery;
use stampede_sim::{DiskDamage, Options, Simulation};

use super::SECOND;
use crate::outcomes::owners::send_execute;
use crate::support::*;

const HOUR_US: i64 = 3_600_000_000;
const YEAR_US: i64 = 365 * 24 * HOUR_US;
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
