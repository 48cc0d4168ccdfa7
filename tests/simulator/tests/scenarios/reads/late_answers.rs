//! A read whose answers are late takes no locks, and one that gets no answer still ends.

use std::cell::Cell;
use std::rc::Rc;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::PartitionId;
use stampede_protocol::{Consistency, Transaction};
use stampede_sim::{Message, Node, Options, Simulation, Ticket, Verdict};

use super::{create_read, decode_balances, is_read_request, start_read};
use crate::support::*;

/// Returns a cluster in which one deposit to `HOME` and `PARTICIPANT` has committed, and a read of both.
fn create_accounts(server_count: usize) -> (Simulation, Transaction) {
    let mut simulation = create_cluster(Options::new(9, server_count));
    simulation.execute(1, &create_deposit(&simulation, &[HOME, PARTICIPANT])).unwrap();
    simulation.run_for(to_millis(500));
    let read = create_read(&simulation, &[HOME, PARTICIPANT]);
    (simulation, read)
}

fn is_commit(message: &Message) -> bool {
    matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
}

#[track_caller]
fn assert_balances(simulation: &mut Simulation, ticket: Ticket, read: &Transaction, expected: i64) {
    let commit = simulation.wait_for_transaction(ticket).unwrap();
    assert_eq!(decode_balances(read, &commit), [expected; 2]);
}

fn assert_late_commit_causes_no_locks(server_count: usize) {
    for consistency in [Consistency::Strict, Consistency::Snapshot] {
        let (mut simulation, read) = create_accounts(server_count);
        let held_count = intercept(&mut simulation, Verdict::Hold, is_commit);
        simulation.execute(1, &create_deposit(&simulation, &[HOME, PARTICIPANT])).unwrap();
        let ticket = start_read(&mut simulation, 0, &read, consistency);
        simulation.run_for(to_millis(700));
        assert!(held_count.get() > 0 && !simulation.has_reply(ticket));
        simulation.clear_filter();
        simulation.release_held_messages();
        assert_balances(&mut simulation, ticket, &read, 2);
        let locking_count = simulation.count_marks("read resorted to locks");
        assert_eq!(locking_count, 0, "reads took locks at {consistency:?}");
    }
}

#[test]
fn reads_that_wait_for_a_late_commit_take_no_locks() {
    assert_late_commit_causes_no_locks(9);
}

#[test]
fn reads_among_three_servers_that_wait_for_a_late_commit_take_no_locks() {
    assert_late_commit_causes_no_locks(3);
}

#[test]
fn reads_pass_an_intent_whose_attempt_awaits_a_slow_participant() {
    for consistency in [Consistency::Strict, Consistency::Snapshot] {
        let (mut simulation, read) = create_accounts(5);
        let slow = PartitionId(2);
        let deposit = create_deposit(&simulation, &[HOME, HOME, PARTICIPANT, slow]);
        let held_count = intercept(&mut simulation, Verdict::Hold, move |message| {
            let is_from_client = matches!(message.source, Node::Client(_));
            message.partition == slow && (is_from_client || get_commit_body(message).is_some())
        });
        let deposit_ticket = simulation.start_transaction(1, &deposit);
        simulation.run_for(to_millis(10));
        let ticket = start_read(&mut simulation, 0, &read, consistency);
        simulation.run_for(to_millis(90));
        assert!(held_count.get() > 0 && !simulation.has_reply(deposit_ticket));
        assert!(simulation.has_reply(ticket), "the {consistency:?} read waits for the intent");
        assert_balances(&mut simulation, ticket, &read, 1);
        simulation.clear_filter();
        simulation.release_held_messages();
        simulation.wait_for_transaction(deposit_ticket).unwrap();
        let commit = simulation.execute(0, &read).unwrap();
        assert_eq!(decode_balances(&read, &commit), [3, 2]);
    }
}

#[test]
fn lost_request_of_a_read_is_resent_without_locks() {
    for consistency in [Consistency::Strict, Consistency::Snapshot, Consistency::Stale] {
        let (mut simulation, read) = create_accounts(9);
        let dropped_count = intercept(&mut simulation, Verdict::Drop, is_read_request);
        let start_time = simulation.get_time();
        let ticket = start_read(&mut simulation, 0, &read, consistency);
        wait_for_count(&mut simulation, &dropped_count, 1);
        simulation.clear_filter();
        assert_balances(&mut simulation, ticket, &read, 1);
        let latency = simulation.get_reply_time(ticket) - start_time;
        assert!(latency < to_millis(200), "{latency:?} at {consistency:?}");
        assert_eq!(simulation.count_marks("read resorted to locks"), 0, "{consistency:?}");
    }
}

#[test]
fn read_of_a_partition_that_is_silent_for_two_seconds_takes_no_locks() {
    let (mut simulation, read) = create_accounts(9);
    intercept(&mut simulation, Verdict::Drop, is_read_request);
    let ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
    simulation.run_for(to_millis(2000));
    simulation.clear_filter();
    simulation.run_for(to_millis(200));
    assert!(simulation.has_reply(ticket));
    assert_balances(&mut simulation, ticket, &read, 1);
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
}

#[test]
fn read_behind_an_intent_that_is_never_resolved_fails_without_locks() {
    let (mut simulation, read) = create_accounts(9);
    intercept(&mut simulation, Verdict::Drop, |message| {
        is_commit(message) || matches!(get_commit_body(message), Some(CommitBody::Inquire(_)))
    });
    simulation.execute(1, &create_deposit(&simulation, &[HOME, PARTICIPANT])).unwrap();
    let ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
    let failure = simulation.wait_for_transaction(ticket).unwrap_err();
    assert!(failure.is_retryable(), "{failure:?}");
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
}

#[test]
fn reads_that_wait_for_a_stalled_intent_neither_delay_writes_nor_cause_a_retry_storm() {
    let (mut simulation, _) = create_accounts(3);
    let request_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&request_count);
    simulation.set_filter(move |message| {
        counter.update(|count| count + usize::from(is_execute_request(message)));
        match get_commit_body(message) {
            Some(CommitBody::Commit(_) | CommitBody::Inquire(_)) => Verdict::Drop,
            _ => Verdict::Deliver,
        }
    });
    simulation.execute(1, &create_deposit(&simulation, &[HOME, HOME, PARTICIPANT])).unwrap();
    simulation.run_for(to_millis(500));
    let read = create_read(&simulation, &[PARTICIPANT]);
    let deposit = create_deposit(&simulation, &[PARTICIPANT]);
    let mut tickets = Vec::new();
    for _ in 0..100 {
        for consistency in [Consistency::Strict, Consistency::Snapshot].repeat(20) {
            tickets.push(start_read(&mut simulation, 0, &read, consistency));
        }
        let ticket = simulation.start_transaction(1, &deposit);
        simulation.run_for(to_millis(10));
        assert!(simulation.has_reply(ticket), "a write waits behind {} reads", tickets.len());
        simulation.wait_for_transaction(ticket).unwrap();
    }
    assert!(request_count.get() < tickets.len() + 200, "{request_count:?} requests");
    simulation.clear_filter();
    tickets.into_iter().for_each(|ticket| drop(simulation.wait_for_transaction(ticket).unwrap()));
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
}

#[test]
fn read_among_many_servers_ends_promptly_beside_failed_links_and_moving_primaries() {
    let mut options = Options { worker_counts: vec![1; 12], ..Options::new(9, 12) };
    options.network.latency = to_millis(10);
    let mut simulation = create_cluster(options);
    let deposit = create_deposit(&simulation, &[HOME, PARTICIPANT]);
    simulation.execute(1, &deposit).unwrap();
    let read = create_read(&simulation, &[HOME, PARTICIPANT]);
    simulation.execute(0, &read).unwrap();
    let holders = [HOME, PARTICIPANT].map(|partition| simulation.get_members(partition)).concat();
    let mut others = simulation.list_servers();
    others.retain(|server| !holders.contains(server));
    for pair in others.chunks_exact(2) {
        simulation.set_link_blocked(pair[0], pair[1], true);
    }
    let partitions = simulation.list_partitions().into_iter().skip(2);
    let moves = Vec::from_iter(partitions.map(|id| (id, simulation.get_members(id))));
    let mut reads = Vec::new();
    for (index, &(partition, members)) in moves.iter().cycle().take(200).enumerate() {
        simulation.start_transaction(1, &deposit);
        reads.push((
            simulation.get_time(),
            start_read(&mut simulation, 0, &read, Consistency::Strict),
        ));
        let target = members[index / moves.len() % 3];
        simulation.start_planner_request(2, PlannerRequest::Migrate { partition, target });
        simulation.run_for(to_millis(5));
    }
    for (start_time, ticket) in reads {
        let balances = decode_balances(&read, &simulation.wait_for_transaction(ticket).unwrap());
        let latency = simulation.get_reply_time(ticket) - start_time;
        assert!(
            balances[0] == balances[1] && latency < to_millis(250),
            "{balances:?}, {latency:?}"
        );
    }
    assert_eq!(simulation.count_marks("read resorted to locks"), 0);
}
