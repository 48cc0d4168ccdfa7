//! A read whose answers are late takes no locks, and one that gets no answer still ends.

use stampede_protocol::commit::{CommitBody, ReadMessage};
use stampede_protocol::{Consistency, Transaction};
use stampede_sim::{Message, Options, Simulation, Ticket, Verdict};

use super::{create_read, decode_balances, start_read};
use crate::support::*;

/// Returns a cluster in which one deposit to `HOME` and `PARTICIPANT` has committed, and a read of both.
fn create_accounts() -> (Simulation, Transaction) {
    let mut simulation = create_cluster(Options::new(9, 3));
    simulation.execute(1, &create_deposit(&simulation, &[HOME, PARTICIPANT])).unwrap();
    simulation.run_for(to_millis(500));
    let read = create_read(&simulation, &[HOME, PARTICIPANT]);
    (simulation, read)
}

fn is_commit(message: &Message) -> bool {
    matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
}

fn is_read_request(message: &Message) -> bool {
    matches!(get_commit_body(message), Some(CommitBody::Read(ReadMessage::Request { .. })))
}

#[track_caller]
fn assert_balances(simulation: &mut Simulation, ticket: Ticket, read: &Transaction, expected: i64) {
    let commit = simulation.wait_for_transaction(ticket).unwrap();
    assert_eq!(decode_balances(read, &commit), [expected; 2]);
}

#[test]
fn reads_that_wait_for_a_late_commit_take_no_locks() {
    for consistency in [Consistency::Strict, Consistency::Snapshot] {
        let (mut simulation, read) = create_accounts();
        let held_count = intercept(&mut simulation, Verdict::Hold, is_commit);
        simulation.execute(1, &create_deposit(&simulation, &[HOME, PARTICIPANT])).unwrap();
        let ticket = start_read(&mut simulation, 0, &read, consistency);
        simulation.run_for(to_millis(700));
        assert!(held_count.get() > 0 && !simulation.has_reply(ticket));
        simulation.clear_filter();
        simulation.release_held_messages();
        assert_balances(&mut simulation, ticket, &read, 2);
        assert_eq!(simulation.count_marks("read resorted to locks"), 0, "{consistency:?}");
    }
}

#[test]
fn lost_request_of_a_read_is_resent_without_locks() {
    for consistency in [Consistency::Strict, Consistency::Snapshot, Consistency::Stale] {
        let (mut simulation, read) = create_accounts();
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
fn read_takes_locks_once_a_partition_has_been_silent_for_a_second() {
    let (mut simulation, read) = create_accounts();
    intercept(&mut simulation, Verdict::Drop, is_read_request);
    let start_time = simulation.get_time();
    let ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
    assert_balances(&mut simulation, ticket, &read, 1);
    let latency = simulation.get_reply_time(ticket) - start_time;
    assert!(latency < to_millis(1200), "{latency:?}");
    assert_eq!(simulation.count_marks("read resorted to locks"), 1);
}

#[test]
fn read_behind_an_intent_that_is_never_resolved_takes_locks_and_fails() {
    let (mut simulation, read) = create_accounts();
    intercept(&mut simulation, Verdict::Drop, |message| {
        is_commit(message) || matches!(get_commit_body(message), Some(CommitBody::Inquire(_)))
    });
    simulation.execute(1, &create_deposit(&simulation, &[HOME, PARTICIPANT])).unwrap();
    let ticket = start_read(&mut simulation, 0, &read, Consistency::Strict);
    assert!(simulation.run_until_marked(to_millis(1200), "read resorted to locks", 0));
    simulation.wait_for_transaction(ticket).unwrap_err();
}
