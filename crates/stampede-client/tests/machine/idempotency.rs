//! Transactions and status queries under an idempotency key.

use std::time::Duration;

use stampede_client::machine::Reply;
use stampede_client::{ErrorCode, Status, StatusQuery, Transaction, TransactionOptions};
use stampede_protocol::VersionedRow;
use stampede_protocol::frame::encode;
use stampede_protocol::idempotency::{KeyStatus, create_cancellation};
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::result::write_get_result;
use stampede_protocol::transaction::TransactionRequest;

use crate::harness::{Harness, Received, create_write};

fn execute_keyed(harness: &mut Harness, transaction: &Transaction) -> Received {
    let options = TransactionOptions::default().with_idempotency_key("checkout");
    harness.machine.execute(transaction, &options, ());
    harness.take_request()
}

/// Answers the next request, a read of the key, with the row that `writer` inserted.
pub fn answer_key_read(harness: &mut Harness, writer: Option<&Received>) {
    let read = harness.take_request();
    assert_eq!(read.list_operations(), "get");
    let row = writer
        .and_then(|writer| iterate_operations(writer.get_execute().operations).last()?.get_row());
    let mut results = Vec::new();
    write_get_result(&mut results, row.map(|row| VersionedRow { row, version: 1 }));
    harness.commit(&read, &results);
}

fn query_key(harness: &mut Harness, age: Option<Duration>) {
    harness.machine.query_status(&StatusQuery::Key { key: "checkout".into(), age }, None, ());
}

#[test]
fn resend_is_a_replay_only_with_the_same_operations() {
    let mut harness = Harness::new();
    let original = execute_keyed(&mut harness, &create_write());
    assert_eq!(original.list_operations(), "update insert");
    harness.commit(&original, &[]);
    assert!(!harness.take_outcome().unwrap().is_replay);

    let resend = execute_keyed(&mut harness, &create_write());
    harness.fail_condition(&resend, 1);
    answer_key_read(&mut harness, Some(&original));
    assert!(harness.take_outcome().unwrap().is_replay);

    let mut other = Transaction::new();
    other.delete(("stock", "sku"));
    let reuse = execute_keyed(&mut harness, &other);
    harness.fail_condition(&reuse, 1);
    answer_key_read(&mut harness, Some(&original));
    assert_eq!(harness.take_error_code(), ErrorCode::AlreadyCommitted);
}

#[test]
fn failed_condition_is_not_reported_if_an_earlier_request_committed() {
    let mut harness = Harness::new();
    let request = execute_keyed(&mut harness, &create_write());
    harness.fail_condition(&request, 0);
    let settlement = harness.take_request();
    assert_eq!(settlement.list_operations(), "insert");
    harness.fail_condition(&settlement, 0);
    answer_key_read(&mut harness, Some(&request));
    assert!(harness.take_outcome().unwrap().is_replay);
}

#[test]
fn failed_condition_is_unknown_until_it_is_recorded_under_the_key() {
    let mut harness = Harness::new();
    let request = execute_keyed(&mut harness, &create_write());
    harness.fail_condition(&request, 0);
    assert_eq!(harness.take_error_code(), ErrorCode::OutcomeUnknown);
}

#[test]
fn undated_key_is_aborted_only_if_its_age_at_the_answer_is_covered() {
    for (delay_ms, is_aborted) in [(100, true), (1100, false)] {
        let (mut harness, covered_period) = (Harness::new(), Some(Duration::from_secs(61)));
        query_key(&mut harness, Some(Duration::from_secs(60)));
        let (request, mut results) = (harness.take_request(), Vec::new());
        assert!(matches!(request.get_body(), TransactionRequest::SettleKey(_)));
        harness.run_for(Duration::from_millis(delay_ms));
        let error = create_cancellation();
        encode(&mut results, &KeyStatus::Aborted { error: error.clone(), covered_period });
        harness.commit(&request, &results);
        let Reply::Status(Ok(status)) = harness.take_reply() else { panic!("expected a status") };
        let expected = if is_aborted {
            Status::Aborted { error, covered_period }
        } else {
            Status::Expired { covered_period }
        };
        assert_eq!(status, expected);
    }
}

#[test]
fn resend_under_a_used_key_is_unknown_while_its_row_cannot_be_read() {
    let mut harness = Harness::new();
    let resend = execute_keyed(&mut harness, &create_write());
    harness.fail_condition(&resend, 1);
    assert_eq!(harness.take_error_code(), ErrorCode::OutcomeUnknown);
}
