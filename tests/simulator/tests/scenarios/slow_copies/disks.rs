//! Disks that stall or fall behind while their servers stay responsive.

use std::time::Duration;

use stampede_protocol::admin::status::PartitionState;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::{DiskCondition, Options, Simulation, Verdict};

use crate::support::*;

fn fetch_partition_state(simulation: &mut Simulation) -> PartitionState {
    let partitions = simulation.fetch_cluster_status().partitions;
    partitions.iter().find(|partition| partition.id == HOME).unwrap().state
}

#[test]
fn partition_that_cannot_commit_is_unavailable_and_blocks_no_other() {
    for stalled_servers in [[2, 3], [1, 2]] {
        let options = Options { worker_counts: vec![1; 5], ..Options::new(1, 5) };
        let mut simulation = create_cluster(options);
        simulation.move_copies(HOME, &[2, 3, 1].map(ServerId));
        simulation.move_copies(PARTICIPANT, &[4, 5, 1].map(ServerId));
        simulation.move_copies(PartitionId::SYSTEM, &[3, 4, 5].map(ServerId));
        for server in stalled_servers {
            simulation.set_disk_condition(ServerId(server), DiskCondition::Stalled);
        }
        let deposits = [HOME, PARTICIPANT].map(|id| create_deposit(&simulation, &[id]));
        let sent_count = intercept(&mut simulation, Verdict::Deliver, is_execute_request);
        for _ in 0..7500 {
            simulation.start_transaction(1, &deposits[0]);
            simulation.run_for(Duration::from_micros(200));
        }
        let start_time = simulation.get_time();
        (0..10).for_each(|_| drop(simulation.execute(0, &deposits[1]).unwrap()));
        assert!(simulation.get_time() - start_time < to_millis(100));
        let failure = simulation.execute(0, &deposits[0]).unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::Overloaded);
        assert!(failure.error.message.contains("no quorum"), "{}", failure.error);
        assert_eq!(fetch_partition_state(&mut simulation), PartitionState::Unavailable);
        assert!(sent_count.get() < 3 * 7500, "the clients sent {} requests", sent_count.get());

        simulation.repair_all_faults();
        simulation.run_for(to_millis(2000));
        simulation.execute(0, &deposits[0]).unwrap();
        assert_eq!(fetch_partition_state(&mut simulation), PartitionState::Healthy);
        simulation.audit();
    }
}

#[test]
fn primary_hands_over_before_the_backlog_of_its_disk_delays_writes() {
    let mut options = Options::new(1, 3);
    options.log.max_backlog_bytes = 4 << 20;
    let mut simulation = create_cluster(options);
    let primary = simulation.get_members(HOME)[0];
    // The simulator limits the backlog of a stalled disk as a server limits that of a slow one.
    simulation.set_disk_condition(primary, DiskCondition::Stalled);
    for _ in 0..600 {
        let start_time = simulation.get_time();
        simulation.load_rows(HOME, 1, 10_000);
        assert!(simulation.get_time() - start_time < to_millis(50));
        simulation.run_for(to_millis(5));
    }
    simulation.audit();
}

#[test]
fn commits_continue_while_one_log_is_blocked() {
    for server in (1..=3).map(ServerId) {
        let mut simulation = create_cluster(Options::new(1, 3));
        // The disk has every entry, so its lag causes no handover.
        simulation.run_for(to_millis(1000));
        simulation.set_log_blocked(server, true);
        let gap = simulation.measure_commit_gap(0, to_millis(5000));
        assert!(gap < to_millis(200), "commits paused for {gap:?} beside server {server}");
        simulation.audit();
    }
}

#[test]
fn blocked_logs_of_a_quorum_serve_reads_and_commit_a_waiting_write_once() {
    for blocked_count in [2, 3] {
        let mut simulation = create_cluster(Options::new(1, 3));
        simulation.execute(0, &create_transfer(&simulation)).unwrap();
        simulation.run_for(to_millis(1000));
        let servers = simulation.get_members(HOME)[..blocked_count].to_vec();
        servers.iter().for_each(|&server| simulation.set_log_blocked(server, true));
        assert_eq!(read_balances(&mut simulation), [1, 1]);
        let ticket = simulation.start_transaction(0, &create_deposit(&simulation, &[HOME]));
        simulation.run_for(to_millis(800));
        assert!(!simulation.has_reply(ticket));
        assert!(simulation.read_row((TABLE, &simulation.find_key(PARTICIPANT))).is_some());
        servers.iter().for_each(|&server| simulation.set_log_blocked(server, false));
        simulation.wait_for_transaction(ticket).unwrap();
        assert_eq!(read_balances(&mut simulation), [2, 1]);
        simulation.audit();
    }
}

#[test]
fn crashes_during_the_handovers_of_blocked_logs_lose_no_commit() {
    for seed in 0..18 {
        let mut simulation = create_loaded_cluster(Options::new(seed, 3));
        let servers = simulation.list_servers();
        for &server in &servers[..=seed as usize % 3] {
            simulation.set_log_blocked(server, true);
        }
        simulation.run_for(to_millis(seed * seed));
        servers.iter().for_each(|&server| simulation.cut_power(server));
        simulation.audit();
    }
}
