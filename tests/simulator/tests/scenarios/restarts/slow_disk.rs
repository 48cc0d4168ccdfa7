//! An election succeeds however long a voter that it needs takes to sync its vote.

use std::time::Duration;

use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::operator::Recovery;
use stampede_sim::{DiskCondition, FAILOVER_LIMIT, Options, Simulation};

use crate::support::*;

/// The pre-vote, the vote and the barrier may each wait for a running sync and for their own.
const MAX_SYNC_COUNT: usize = 6;

/// Makes each sync of `server` take `sync_ms`, and calls `poll_condition` every 100 ms until it holds.
#[track_caller]
fn wait_with_slow_disk(
    simulation: &mut Simulation,
    server: ServerId,
    sync_ms: u64,
    poll_condition: impl Fn(&mut Simulation) -> bool,
) {
    let count_syncs =
        |simulation: &Simulation| simulation.get_log_metrics(server).unwrap().sync_count;
    for _ in 0..=MAX_SYNC_COUNT {
        simulation.set_disk_condition(server, DiskCondition::Stalled);
        for _ in 0..sync_ms / 100 {
            simulation.run_for(to_millis(100));
            if poll_condition(simulation) {
                return;
            }
        }
        let sync_count = count_syncs(simulation);
        simulation.set_disk_condition(server, DiskCondition::Healthy);
        simulation.run_until(FAILOVER_LIMIT, |simulation| count_syncs(simulation) > sync_count);
    }
    panic!("syncs of {sync_ms} ms on server {server}\n{}", simulation.describe_cluster());
}

fn has_all_primaries(simulation: &mut Simulation) -> bool {
    PartitionId::iterate_all(simulation.get_options().partition_count).all(|partition| {
        let primary = simulation.find_primary(partition);
        let status = primary.and_then(|server| simulation.get_replica_status(server, partition));
        status.is_some_and(|status| status.committed.epoch == status.epoch)
    })
}

/// Calls `test` with the slow server, the two others and the duration of a sync.
fn test_each_slow_server(test: impl Fn(&mut Simulation, [ServerId; 3], u64)) {
    for sync_ms in [700, 3000] {
        for rotation in 0..3 {
            let mut simulation = create_cluster(Options::new(1, 3));
            let mut servers = simulation.get_members(HOME);
            servers.rotate_left(rotation);
            test(&mut simulation, servers, sync_ms);
            simulation.audit();
        }
    }
}

#[test]
fn cluster_with_a_slow_disk_resumes_after_a_power_cut() {
    test_each_slow_server(|simulation, servers, sync_ms| {
        servers.into_iter().for_each(|server| simulation.cut_power(server));
        simulation.repair_all_faults();
        wait_with_slow_disk(simulation, servers[0], sync_ms, has_all_primaries);
    });
}

#[test]
fn failover_that_needs_a_slow_disk_succeeds() {
    test_each_slow_server(|simulation, [slow, killed, _], sync_ms| {
        simulation.kill_server(killed);
        wait_with_slow_disk(simulation, slow, sync_ms, has_all_primaries);
    });
}

#[test]
fn forced_election_that_needs_a_slow_disk_succeeds() {
    test_each_slow_server(|simulation, [slow, killed, restarted], sync_ms| {
        simulation.kill_server(killed);
        simulation.restart_server(restarted);
        simulation.run_for(FAILOVER_LIMIT);
        let recovery = Recovery::plan(simulation, HOME, &[slow, restarted]).unwrap();
        wait_with_slow_disk(simulation, slow, sync_ms, |simulation| {
            recovery.start_request(simulation);
            recovery.is_complete(simulation)
        });
    });
}

const SYNC_DELAY: Duration = to_millis(150);
const SLOW_SERVER: ServerId = ServerId(1);
const FAILED_SERVER: ServerId = ServerId(3);

/// Calls `inject_fault` while [`SLOW_SERVER`] has unsynced entries of every partition, and asserts that
/// all commit again within [`FAILOVER_LIMIT`]. That leaves no time for a second election.
fn assert_one_election_suffices(inject_fault: impl Fn(&mut Simulation)) {
    for seed in 0..4 {
        let mut options = Options { partition_count: 24, ..Options::new(seed, 3) };
        options.network.latency = to_millis(2);
        let mut simulation = create_cluster(options);
        let mut deposits = Vec::new();
        for partition in simulation.list_partitions() {
            simulation.migrate(partition, FAILED_SERVER);
            deposits.push(create_deposit(&simulation, &[partition]));
        }
        simulation.set_sync_delay(SLOW_SERVER, SYNC_DELAY);
        for deposit in deposits.iter().cycle().take(310 + 35 * seed as usize) {
            simulation.start_transaction(0, deposit);
            simulation.run_for(to_millis(1));
        }
        let fault_time = simulation.get_time();
        let tickets: Vec<_> =
            deposits.iter().map(|deposit| simulation.start_transaction(0, deposit)).collect();
        inject_fault(&mut simulation);
        for ticket in tickets {
            simulation.wait_for_transaction(ticket).unwrap();
        }
        let gap = simulation.get_time() - fault_time;
        assert!(gap <= FAILOVER_LIMIT, "seed {seed}: commits paused for {gap:?}");
        simulation.audit();
    }
}

#[test]
fn commits_resume_in_time_after_a_restart_beside_slow_syncs() {
    assert_one_election_suffices(|simulation| {
        simulation.kill_server(FAILED_SERVER);
        simulation.run_for(to_millis(100));
        simulation.start_server(FAILED_SERVER);
    });
}

#[test]
fn commits_resume_in_time_after_a_pause_beside_slow_syncs() {
    assert_one_election_suffices(|simulation| simulation.pause_server(FAILED_SERVER));
}

#[test]
fn candidates_that_wait_for_a_slow_voter_do_not_cancel_each_other() {
    for seed in 0..4 {
        let options = Options { partition_count: 24, ..Options::new(seed, 3) };
        let mut simulation = create_cluster(options);
        // Its log is then the shortest, so the two others campaign.
        simulation.set_disk_condition(SLOW_SERVER, DiskCondition::Stalled);
        let partitions = simulation.list_partitions();
        simulation.execute(0, &create_deposit(&simulation, &partitions)).unwrap();
        simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
        simulation.repair_all_faults();
        let sync_delay = to_millis(1000);
        simulation.set_sync_delay(SLOW_SERVER, sync_delay);
        // The votes may split twice. Each election waits for a running sync and for its own.
        simulation.run_for(7 * sync_delay);
        assert!(has_all_primaries(&mut simulation), "seed {seed}");
        simulation.audit();
    }
}
