//! When a transaction gets a new id, and when its failure is safe to retry (R11, R12).

use std::time::Duration;

use stampede_client::machine::Reply;
use stampede_client::{ErrorCode, Transaction, TransactionOptions};
use stampede_protocol::client::ResponseBody;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};

use crate::harness::{Harness, Received, create_error, create_write};

/// Loses the first copy, refuses the second, and returns the first copy and the status query.
fn refuse_resend(harness: &mut Harness, transaction: &Transaction) -> (Received, Received) {
    let first = harness.execute(transaction);
    harness.reset_connections(1);
    let resend = harness.take_request();
    harness.refuse(&resend, ErrorCode::Overloaded);
    let query = harness.take_request();
    assert!(
        matches!(query.get_body(), TransactionRequest::QueryStatus(query) if query.id == first.get_id() && query.is_own)
    );
    (first, query)
}

#[test]
fn refused_resend_of_a_committed_id_is_reported_as_committed() {
    let mut harness = Harness::new();
    let (first, query) = refuse_resend(&mut harness, &create_write());
    harness.commit(&query, &[]);
    assert_eq!(harness.take_outcome().unwrap().transaction_id, Some(first.get_id()));
}

#[test]
fn settled_commit_fetches_its_recorded_results() {
    let mut harness = Harness::new();
    let mut transaction = create_write();
    transaction.get(("stock", "sku"));
    let (first, query) = refuse_resend(&mut harness, &transaction);
    harness.commit(&query, &[]);
    let fetch = harness.take_request();
    assert_eq!(fetch.get_id(), first.get_id());
    harness.commit(&fetch, b"recorded");
    assert_eq!(harness.take_outcome().unwrap().results, b"recorded");
}

#[test]
fn new_id_is_issued_only_after_the_old_one_is_cancelled() {
    let mut harness = Harness::new();
    let (first, query) = refuse_resend(&mut harness, &create_write());
    harness.abort(&query, create_error(ErrorCode::Cancelled));
    let retry = harness.take_request();
    assert_eq!(retry.get_id().sequence, first.get_id().sequence + 1);
    assert_eq!(retry.get_execute().priority, first.get_execute().priority);
    assert!(!retry.get_execute().is_resend);
}

#[test]
fn id_in_doubt_is_never_reported_as_safe_to_retry() {
    let mut harness = Harness::new();
    let (first, query) = refuse_resend(&mut harness, &create_write());
    harness.requests.push_back(query);
    while !harness.machine.has_completions() {
        if let Some(request) = harness.requests.pop_front() {
            harness.refuse(&request, ErrorCode::Overloaded);
        }
        harness.run_for(Duration::from_millis(1));
    }
    let failure = harness.take_outcome().unwrap_err();
    assert!(failure.is_outcome_unknown());
    assert_eq!(failure.transaction_id, Some(first.get_id()));
}

#[test]
fn unanswered_write_is_unknown_and_unanswered_read_is_retryable() {
    let mut harness = Harness::new();
    harness.execute(&create_write());
    assert_eq!(harness.take_error_code(), ErrorCode::OutcomeUnknown);
    let mut read = Transaction::new();
    read.get(("stock", "sku"));
    assert_eq!(harness.execute(&read).get_execute().id, None);
    assert_eq!(harness.take_error_code(), ErrorCode::Timeout);
}

#[test]
fn expired_id_is_unknown() {
    let mut harness = Harness::new();
    let request = harness.execute(&create_write());
    harness.respond(&request, ResponseBody::Transaction(TransactionResponse::Expired));
    assert_eq!(harness.take_error_code(), ErrorCode::OutcomeUnknown);
}

#[test]
fn refusal_keeps_the_id_and_a_logged_abort_replaces_it() {
    let mut harness = Harness::new();
    let first = harness.execute(&create_write());
    harness.refuse(&first, ErrorCode::Overloaded);
    let second = harness.take_request();
    assert_eq!(second.get_id(), first.get_id());
    harness.abort(&second, create_error(ErrorCode::Conflict));
    let third = harness.take_request();
    let sequences = [third.get_id().sequence, third.get_execute().confirmed_sequence];
    assert_eq!(sequences, [first.get_id().sequence + 1; 2]);
    harness.commit(&third, &[]);
    assert_eq!(harness.take_outcome().unwrap().attempt_count, 3);
}

#[test]
fn prepared_transaction_never_gets_another_id() {
    let mut harness = Harness::new();
    harness.machine.await_readiness(None, ());
    assert!(matches!(harness.take_reply(), Reply::Readiness(Ok(()))));
    let prepared = harness.machine.prepare(&create_write()).unwrap();
    let id = prepared.get_id();
    harness.machine.execute_prepared(prepared, &create_write(), None, ());
    let request = harness.take_request();
    assert_eq!(request.get_id(), id);
    harness.abort(&request, create_error(ErrorCode::Conflict));
    assert_eq!(harness.take_error_code(), ErrorCode::Conflict);
}

#[test]
fn retries_do_not_amplify_an_overload() {
    const TRANSACTION_COUNT: usize = 10_000;
    let mut harness = Harness::new();
    for _ in 0..TRANSACTION_COUNT {
        harness.machine.execute(&create_write(), &Default::default(), ());
    }
    let mut request_count = 0;
    while harness.machine.get_pending_count() > 0 {
        harness.run_for(Duration::from_millis(1));
        while let Some(request) = harness.requests.pop_front() {
            harness.refuse(&request, ErrorCode::Overloaded);
            request_count += 1;
        }
    }
    assert!(request_count <= TRANSACTION_COUNT * 105 / 100, "{request_count} requests");
    assert_eq!(harness.take_error_code(), ErrorCode::Overloaded);
}

#[test]
fn invalid_transactions_are_rejected_without_a_request() {
    let mut harness = Harness::new();
    let mut reserved = create_write();
    reserved.get(("$keys", "checkout"));
    let long_key = TransactionOptions::default().with_idempotency_key([0; 1025]);
    for (transaction, options, expected_code) in [
        (Transaction::new(), TransactionOptions::default(), ErrorCode::InvalidRequest),
        (reserved, TransactionOptions::default(), ErrorCode::InvalidRequest),
        (create_write(), long_key, ErrorCode::LimitExceeded),
    ] {
        harness.machine.execute(&transaction, &options, ());
        assert_eq!(harness.take_error_code(), expected_code);
    }
    assert!(harness.requests.is_empty());
}
