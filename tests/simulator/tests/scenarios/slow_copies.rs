//! Any two copies commit, so one that stalls delays nothing, long before it is suspected.

mod disks;
mod graceful_stop;
mod rebuild;

use std::time::Duration;

use stampede_sim::{DiskCondition, Options, Simulation};

use crate::support::*;

#[track_caller]
fn assert_commits_are_fast(mut simulation: Simulation) {
    let deposit = create_deposit(&simulation, &[HOME]);
    for _ in 0..100 {
        let start = simulation.get_time();
        simulation.execute(0, &deposit).unwrap();
        let latency = simulation.get_time() - start;
        assert!(latency < Duration::from_millis(10), "a commit took {latency:?}");
    }
    simulation.audit();
}

#[test]
fn paused_follower_delays_no_commit() {
    for member_index in [1, 2] {
        let mut simulation = create_cluster(Options::new(1, 3));
        read_balances(&mut simulation);
        simulation.pause_server(simulation.get_members(HOME)[member_index]);
        assert_commits_are_fast(simulation);
    }
}

#[test]
fn stalled_disk_of_any_member_delays_no_commit() {
    for member_index in 0..3 {
        let mut simulation = create_cluster(Options::new(1, 3));
        let server = simulation.get_members(HOME)[member_index];
        simulation.set_disk_condition(server, DiskCondition::Stalled);
        assert_commits_are_fast(simulation);
    }
}
