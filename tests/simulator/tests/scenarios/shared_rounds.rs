//! An acknowledgement counts only for the parts of a batch that a follower holds durably (R18).

use std::time::Duration;

use stampede_protocol::Transaction;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::ReplicationMessage;
use stampede_sim::{Body, DiskCondition, Options, Simulation, Verdict};

use crate::support::*;

/// Longer than the interval of retransmissions, and shorter than the failure timeout.
const WAIT_TIME: Duration = Duration::from_millis(140);

fn create_idle_cluster(worker_counts: [u16; 3]) -> Simulation {
    let worker_counts = worker_counts.into();
    let mut simulation =
        create_cluster(Options { worker_counts, partition_count: 12, ..Options::new(1, 3) });
    simulation.execute(0, &create_deposit(&simulation, &simulation.list_partitions())).unwrap();
    simulation.run_for(WAIT_TIME);
    simulation
}

/// Asserts that `transaction` gets no answer under the present faults, and commits without them.
#[track_caller]
fn assert_waits_for_repair(simulation: &mut Simulation, transaction: &Transaction) {
    let ticket = simulation.start_transaction(0, transaction);
    simulation.run_for(WAIT_TIME);
    assert!(!simulation.has_reply(ticket), "the answer did not wait for a follower");
    simulation.repair_all_faults();
    simulation.wait_for_transaction(ticket).unwrap();
}

#[test]
fn unsynced_part_does_not_count_and_delays_no_read_of_another_partition() {
    let mut simulation = create_idle_cluster([1; 3]);
    let [primary, followers @ ..] = simulation.get_members(HOME);
    for follower in followers {
        simulation.set_disk_condition(follower, DiskCondition::Stalled);
    }
    let mut read = Transaction::new();
    read.get((TABLE, &simulation.find_key(list_primaries(&simulation, primary)[1])));
    let write_ticket = simulation.start_transaction(0, &create_deposit(&simulation, &[HOME]));
    let read_ticket = simulation.start_transaction(0, &read);
    simulation.run_for(WAIT_TIME);
    assert!(simulation.has_reply(read_ticket) && !simulation.has_reply(write_ticket));
}

#[test]
fn unsynced_entry_of_the_primary_does_not_count() {
    let mut simulation = create_idle_cluster([1; 3]);
    for &server in &simulation.get_members(HOME)[..2] {
        simulation.set_disk_condition(server, DiskCondition::Stalled);
    }
    let deposit = create_deposit(&simulation, &[HOME]);
    assert_waits_for_repair(&mut simulation, &deposit);
}

#[test]
fn part_that_is_queued_for_another_worker_does_not_count() {
    let mut simulation = create_idle_cluster([1, 3, 3]);
    let primary = simulation.list_servers()[0];
    for partition in simulation.list_partitions() {
        simulation.migrate(partition, primary);
        simulation.wait_until_healthy();
        let deposit = create_deposit(&simulation, &[partition]);
        simulation.execute(0, &deposit).unwrap();
        for &follower in &simulation.get_members(partition)[1..] {
            let owner = simulation
                .iterate_workers(follower)
                .position(|worker| worker.get_replica(partition).is_some());
            simulation.stall_worker(follower, owner.unwrap(), WAIT_TIME);
        }
        assert_waits_for_repair(&mut simulation, &deposit);
        simulation.run_for(WAIT_TIME);
    }
}

#[test]
fn rejected_part_does_not_count_although_its_rejection_is_lost() {
    let mut simulation = create_idle_cluster([1; 3]);
    let count = intercept(&mut simulation, Verdict::Drop, |message| {
        get_append(message, HOME).is_some_and(|append| !append.entries.is_empty())
            || matches!(
                message.body,
                Body::Peer(PeerMessage::Replication(ReplicationMessage::Reject(_)))
            )
    });
    let deposit = create_deposit(&simulation, &[HOME]);
    assert_waits_for_repair(&mut simulation, &deposit);
    assert_eq!(count.get(), 4, "each follower misses the entry and rejects the next round");
}

#[test]
fn rounds_of_other_partitions_release_neither_a_write_nor_a_read() {
    for is_read in [false, true] {
        let mut simulation = create_idle_cluster([1; 3]);
        let neighbor = list_primaries(&simulation, simulation.get_members(HOME)[0])[1];
        intercept(&mut simulation, Verdict::Drop, |message| get_append(message, HOME).is_some());
        let mut transaction = create_deposit(&simulation, if is_read { &[] } else { &[HOME] });
        transaction.get((TABLE, &simulation.find_key(HOME)));
        let ticket = simulation.start_transaction(0, &transaction);
        for _ in 0..5 {
            simulation.execute(0, &create_deposit(&simulation, &[neighbor])).unwrap();
        }
        assert!(!simulation.has_reply(ticket));
    }
}

#[test]
fn acknowledgement_from_an_earlier_epoch_of_the_same_primary_does_not_count() {
    let mut simulation = create_idle_cluster([1; 3]);
    let [primary, follower, _] = simulation.get_members(HOME);
    let deposit = create_deposit(&simulation, &[HOME]);
    intercept(&mut simulation, Verdict::Hold, move |message| {
        message.source == follower.into() && matches!(message.body, Body::Acknowledge(_))
    });
    for _ in 0..30 {
        simulation.execute(0, &deposit).unwrap();
    }
    simulation.clear_filter();
    for server in [follower, primary] {
        simulation.migrate(HOME, server);
        simulation.execute(0, &deposit).unwrap();
    }
    intercept(&mut simulation, Verdict::Drop, |message| get_append(message, HOME).is_some());
    simulation.release_held_messages();
    let mut read = Transaction::new();
    read.get((TABLE, &simulation.find_key(HOME)));
    assert_waits_for_repair(&mut simulation, &read);
}
