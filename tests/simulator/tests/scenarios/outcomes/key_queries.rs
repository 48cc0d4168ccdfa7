//! A status query cancels an attempt that holds its key, and waits in another partition (R34).

use std::cell::Cell;
use std::rc::Rc;

use stampede_client::{IdempotencyKey, Status, StatusQuery, TransactionOptions};
use stampede_protocol::Row;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::principal::Action;
use stampede_sim::{Options, Simulation, Ticket, Verdict};

use super::dated_keys::{create_uuid_key, generate_scoped_key};
use super::owners::create_principal;
use crate::support::*;

const KEY_PARTITION: PartitionId = PartitionId(2);

/// Starts a transfer under `key` that queues behind an intent in [`PARTICIPANT`] until the filter is cleared.
fn start_queued_attempt(simulation: &mut Simulation, key: &IdempotencyKey) -> Ticket {
    let mut transfer = create_transfer(simulation);
    transfer.get((TABLE, &simulation.find_key(PARTICIPANT)));
    // The largest write selects the home.
    transfer.put(("notes", &simulation.find_key(HOME)), &Row::new().with("text", "x".repeat(1000)));
    intercept(simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    simulation.execute(0, &transfer).unwrap();
    let options = TransactionOptions::default().with_idempotency_key(key.clone());
    let ticket =
        simulation.start_request(1, |machine, token| machine.execute(&transfer, &options, token));
    simulation.run_for(to_millis(50));
    assert!(!simulation.has_reply(ticket));
    ticket
}

#[test]
fn status_query_cancels_an_attempt_that_waits_in_another_partition() {
    for kind in ["generated", "uuid", "undated"] {
        let mut simulation = create_cluster(Options::new(1, 3));
        simulation.run_for(to_millis(2000));
        let scope = simulation.find_key(KEY_PARTITION);
        let key = match kind {
            "generated" => generate_scoped_key(&mut simulation, scope.as_ref()),
            "uuid" => create_uuid_key(&mut simulation).with_scope(scope),
            _ => IdempotencyKey::new("order").with_scope(scope),
        };
        let ticket = start_queued_attempt(&mut simulation, &key);
        let start_time = simulation.get_time();
        let status =
            simulation.query_status(2, &StatusQuery::Key { key, age: Some(to_millis(200)) });
        assert!(matches!(status, Ok(Status::Aborted { .. })), "{kind}: {status:?}");
        assert!(simulation.get_time() - start_time < to_millis(100), "{kind}");
        simulation.clear_filter();
        let failure = simulation.wait_for_transaction(ticket).unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::Cancelled, "{kind}");
        assert_eq!(read_balances(&mut simulation), [1; 2], "{kind}");
    }
}

#[test]
fn query_that_cannot_cancel_a_key_does_not_affect_its_attempt() {
    for is_writer in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        // The row of a key without a scope is in the partition of its name.
        let key = IdempotencyKey::new(simulation.find_key(KEY_PARTITION));
        let ticket = start_queued_attempt(&mut simulation, &key);
        let action = if is_writer { Action::Write } else { Action::Read };
        simulation.set_client_principal(2, create_principal("a", TABLE, &[action]));
        // The writer omits the scope, and the reader states it.
        let key = if is_writer { key } else { key.with_scope("") };
        let query = StatusQuery::Key { key, age: None };
        simulation.start_request(2, |machine, token| machine.query_status(&query, None, token));
        let wound_count = Rc::new(Cell::new(0));
        let counter = Rc::clone(&wound_count);
        intercept(&mut simulation, Verdict::Drop, move |message| {
            let body = get_commit_body(message);
            counter.set(counter.get() + usize::from(matches!(body, Some(CommitBody::Wound(_)))));
            matches!(body, Some(CommitBody::Commit(_)))
        });
        simulation.run_for(to_millis(100));
        assert_eq!(wound_count.get(), 0);
        simulation.clear_filter();
        simulation.wait_for_transaction(ticket).unwrap();
    }
}
