//! Damage to the records of single partitions (R5, R6).

use stampede_protocol::Transaction;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_sim::{DiskDamage, FAILOVER_LIMIT, Options, Simulation};

use crate::support::*;

/// Returns a text that occurs once in a log, and that compression leaves as it is.
fn create_text(partition: PartitionId) -> String {
    ["quartz-jinx", "bowl+fudge", "nymph*gecko"][usize::from(partition.0)].to_owned()
}

/// Adds 1 to the account of `partition`, in a record that [`corrupt_record`] finds.
fn write_record(simulation: &mut Simulation, partition: PartitionId) {
    let mut transaction = Transaction::new();
    let key = simulation.find_key(partition);
    transaction.update((TABLE, &key)).add(FIELD, 1);
    transaction.update((create_text(partition).as_str(), &key)).add(FIELD, 1);
    simulation.execute(0, &transaction).unwrap();
}

fn corrupt_record(simulation: &mut Simulation, server: ServerId, partition: PartitionId) {
    simulation.damage_disk(server, DiskDamage::CorruptText(create_text(partition)));
    simulation.start_server(server);
}

fn list_lost_partitions(simulation: &Simulation, server: ServerId) -> Vec<PartitionId> {
    let mut partitions = simulation.list_partitions();
    partitions
        .retain(|&partition| simulation.get_replica_status(server, partition).unwrap().is_no_state);
    partitions
}

/// Restarts all servers, whose elections log later records for every partition.
fn restart_all_servers(simulation: &mut Simulation) {
    simulation.run_for(to_millis(100));
    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    simulation.repair_all_faults();
    simulation.wait_until_healthy();
    simulation.run_for(to_millis(100));
}

#[test]
fn one_bit_on_each_server_in_different_partitions_loses_nothing() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let partitions = [0, 1, 2].map(PartitionId);
    partitions.into_iter().for_each(|partition| write_record(&mut simulation, partition));
    restart_all_servers(&mut simulation);
    simulation.list_servers().into_iter().for_each(|server| simulation.cut_power(server));
    for (server, partition) in simulation.list_servers().into_iter().zip(partitions) {
        corrupt_record(&mut simulation, server, partition);
        assert_eq!(list_lost_partitions(&simulation, server), [partition]);
    }
    for server in simulation.list_servers() {
        simulation.trust_remaining_disks(server);
    }
    simulation.wait_until_healthy();
    assert_eq!(read_balances(&mut simulation), [1, 1]);

    // The damaged records are still in the logs, but new images follow them.
    let image_count = simulation.count_marks("image installed");
    restart_all_servers(&mut simulation);
    assert_eq!(simulation.count_marks("image installed"), image_count);
    assert_eq!(read_balances(&mut simulation), [1, 1]);
    simulation.audit();
}

#[test]
fn two_damaged_copies_do_not_elect_a_lagging_third() {
    let mut simulation = create_cluster(Options::new(1, 3));
    write_record(&mut simulation, HOME);
    restart_all_servers(&mut simulation);
    let [first, second, lagging] = simulation.get_members(HOME);
    simulation.kill_server(lagging);
    simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
    corrupt_record(&mut simulation, first, HOME);
    corrupt_record(&mut simulation, second, HOME);
    simulation.start_server(lagging);
    let has_primary = |simulation: &Simulation| simulation.find_primary(HOME).is_some();
    assert!(!simulation.run_until(5 * FAILOVER_LIMIT, has_primary));
    simulation.execute(0, &create_deposit(&simulation, &[PARTICIPANT])).unwrap();
}

#[test]
fn damage_that_is_taken_for_a_torn_write_loses_no_commit() {
    for damaged_index in 0..2 {
        let mut simulation = create_cluster(Options::new(1, 3));
        let members = simulation.get_members(HOME);
        simulation.run_for(FAILOVER_LIMIT);
        simulation.cut_power(members[2]);
        write_record(&mut simulation, HOME);
        members[..2].iter().for_each(|&server| simulation.cut_power(server));
        let (damaged, intact) = (members[damaged_index], members[1 - damaged_index]);
        corrupt_record(&mut simulation, damaged, HOME);
        assert_eq!(list_lost_partitions(&simulation, damaged), [], "the damage was detected");

        // The two copies without the commit are a majority.
        simulation.start_server(members[2]);
        assert!(
            !simulation.run_until(5 * FAILOVER_LIMIT, |simulation| simulation
                .find_primary(HOME)
                .is_some())
        );
        simulation.start_server(intact);
        simulation.audit();
        assert_eq!(read_balances(&mut simulation)[0], 1);
    }
}
