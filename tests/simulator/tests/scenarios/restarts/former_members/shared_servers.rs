//! Two groups have run on the same three servers, and one server returns with its disk of the first (R36).

use stampede_backup::recovery::Remedy;
use stampede_protocol::Transaction;
use stampede_protocol::id::PartitionId;
use stampede_sim::operator::recover_partition;
use stampede_sim::{DiskDamage, FAILOVER_LIMIT, Options, Simulation};

use crate::support::*;

const LONG_DEPOSIT_COUNT: i64 = 40;
const SHORT_DEPOSIT_COUNT: i64 = 5;

fn restart_servers(simulation: &mut Simulation) {
    let servers = simulation.list_servers();
    servers.iter().for_each(|&server| simulation.kill_server(server));
    servers.iter().for_each(|&server| simulation.start_server(server));
    simulation.run_for(3 * FAILOVER_LIMIT);
}

/// Deposits `amount` in each of `count` transactions, so that the sum identifies the group of each.
fn commit_deposits(simulation: &mut Simulation, count: i64, amount: i64) {
    let client_index = simulation.add_client(&simulation.list_servers());
    let mut transaction = Transaction::new();
    transaction.update((TABLE, &simulation.find_key(HOME))).add(FIELD, amount);
    for _ in 0..count {
        simulation.execute(client_index, &transaction).unwrap();
    }
    simulation.run_for(FAILOVER_LIMIT);
}

/// Runs two groups from one snapshot, and leaves the first server stopped, with its disk of the first group.
/// Also returns whether the logs of both groups end in the same epoch.
fn create_groups(
    seed: u64,
    restart_count: usize,
    has_absent_member: bool,
    deposits: [(i64, i64); 2],
) -> (Simulation, bool) {
    let mut simulation = create_cluster(Options { partition_count: 1, ..Options::new(seed, 3) });
    simulation.allow_rival_groups();
    simulation.run_for(FAILOVER_LIMIT);
    let servers = simulation.list_servers();
    let old_disks = Vec::from_iter(servers.iter().map(|&server| simulation.snapshot_disk(server)));
    (0..restart_count).for_each(|_| restart_servers(&mut simulation));
    if has_absent_member {
        // The log retains its entries for the absent member, so the other group needs no image to follow it.
        let primary = simulation.find_primary(HOME);
        simulation.kill_server(servers[if primary == Some(servers[2]) { 1 } else { 2 }]);
    }
    commit_deposits(&mut simulation, deposits[0].0, deposits[0].1);
    let get_epoch = |simulation: &Simulation| {
        simulation.get_replica_status(servers[0], HOME).unwrap().last.epoch
    };
    let first_group_epoch = get_epoch(&simulation);
    let first_group_disk = simulation.snapshot_disk(servers[0]);
    for (&server, disk) in servers.iter().zip(old_disks) {
        simulation.damage_disk(server, DiskDamage::RollBack(disk));
    }
    restart_servers(&mut simulation);
    commit_deposits(&mut simulation, deposits[1].0, deposits[1].1);
    let is_epoch_equal = get_epoch(&simulation) == first_group_epoch;
    simulation.damage_disk(servers[0], DiskDamage::RollBack(first_group_disk));
    (simulation, is_epoch_equal)
}

/// Returns the groups of the first seed that gives them equal epochs. Split votes make those vary.
fn create_groups_of_equal_epochs(has_absent_member: bool, deposits: [(i64, i64); 2]) -> Simulation {
    let mut candidates = (1..100).map(|seed| create_groups(seed, 1, has_absent_member, deposits));
    candidates.find(|(_, is_epoch_equal)| *is_epoch_equal).expect("no seed gives equal epochs").0
}

/// Asserts that the partition has stopped, and that a recovery gives every server the longer log.
#[track_caller]
fn assert_longer_log_is_recovered(mut simulation: Simulation) {
    assert_eq!(simulation.find_primary(HOME), None, "the partition serves");
    let servers = simulation.list_servers();
    for partition in [PartitionId::SYSTEM, HOME] {
        if simulation.find_primary(partition).is_none() {
            recover_partition(&mut simulation, partition, &servers, Remedy::AcceptDataLoss);
        }
    }
    simulation.wait_until_healthy();
    for _ in 0..2 {
        let row = simulation.read_row((TABLE, &simulation.find_key(HOME))).unwrap();
        assert_eq!(row.get_integer(FIELD), Some(LONG_DEPOSIT_COUNT));
        simulation.kill_server(simulation.find_primary(HOME).unwrap());
    }
}

const LONG_LOG: (i64, i64) = (LONG_DEPOSIT_COUNT, 1);
const SHORT_LOG: (i64, i64) = (SHORT_DEPOSIT_COUNT, 1000);

fn iterate_cases() -> impl Iterator<Item = (bool, [(i64, i64); 2])> {
    let orders = [[LONG_LOG, SHORT_LOG], [SHORT_LOG, LONG_LOG]];
    orders.into_iter().flat_map(|deposits| [(false, deposits), (true, deposits)])
}

#[test]
fn recovery_replaces_both_copies_of_a_group_with_a_lower_epoch() {
    let (mut simulation, _) = create_groups(1, 4, false, [LONG_LOG, SHORT_LOG]);
    restart_servers(&mut simulation);
    assert_longer_log_is_recovered(simulation);
}

#[test]
fn groups_of_equal_epochs_stop_after_a_restart_election() {
    for (has_absent_member, deposits) in iterate_cases() {
        let mut simulation = create_groups_of_equal_epochs(has_absent_member, deposits);
        restart_servers(&mut simulation);
        assert_longer_log_is_recovered(simulation);
    }
}

#[test]
fn groups_of_equal_epochs_stop_when_a_follower_returns() {
    for (has_absent_member, deposits) in iterate_cases() {
        let mut simulation = create_groups_of_equal_epochs(has_absent_member, deposits);
        simulation.start_server(simulation.list_servers()[0]);
        simulation.run_for(3 * FAILOVER_LIMIT);
        assert_longer_log_is_recovered(simulation);
    }
}
