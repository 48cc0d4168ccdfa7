//! The read that follows a labelled failure whose row the server could not return.

use stampede_client::{ErrorCode, Failure, Transaction};
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::result::write_get_result;
use stampede_protocol::{Comparison, Row, VersionedRow};

use crate::harness::{Harness, Received, create_error};

/// Runs 20 conditional deletions of absent rows, of which those from index 10 fail. The server names the
/// last one. Returns the read that follows.
fn start_diagnosis(harness: &mut Harness) -> Received {
    let mut transaction = Transaction::new();
    for index in 0..20 {
        let key = index.to_string();
        transaction
            .delete(("rows", &key))
            .if_exists(index >= 10)
            .return_on_failure()
            .set_label(&key);
    }
    let request = harness.execute(&transaction);
    harness.fail_condition(&request, 19);
    harness.take_request()
}

#[test]
fn failure_is_retryable_if_the_earlier_rows_cannot_be_read() {
    let mut harness = Harness::new();
    start_diagnosis(&mut harness);
    let failure = harness.take_outcome().unwrap_err();
    assert!(failure.is_retryable() && failure.label.is_none(), "{failure:?}");
}

#[test]
fn earlier_rows_that_exceed_one_response_are_read_in_batches() {
    let mut harness = Harness::new();
    let read = start_diagnosis(&mut harness);
    harness.abort(&read, create_error(ErrorCode::LimitExceeded));
    while !harness.machine.has_completions() {
        let (read, mut results) = (harness.take_request(), Vec::new());
        let row_count = iterate_operations(read.get_execute().operations).count();
        assert!(row_count < 8, "{row_count} rows of 1 MiB exceed a response");
        (0..row_count).for_each(|_| write_get_result(&mut results, None));
        harness.commit(&read, &results);
        harness.machine.finish_turn();
    }
    assert_eq!(harness.take_outcome().unwrap_err().label.as_deref(), Some("10"));
}

/// Tests `condition_count` true conditions on each of `row_count` rows of 512 KiB, and then a false one.
/// Returns the failure, and the number of rows in the last read.
fn diagnose_large_rows(row_count: u32, condition_count: usize) -> (Failure, usize) {
    let (mut harness, mut transaction) = (Harness::new(), Transaction::new());
    let row = Row::new().with("count", 1).with("padding", "x".repeat(512 << 10).as_str());
    for key in (0..row_count).map(|index| index.to_string()) {
        let mut deletion = transaction.delete(("rows", &key));
        (0..condition_count).for_each(|_| _ = deletion.if_field("count", Comparison::Eq, 1));
    }
    transaction.delete(("rows", "last")).if_exists(false).return_on_failure().set_label("last");
    let request = harness.execute(&transaction);
    harness.fail_condition(&request, row_count);
    let mut read_count = 0;
    while !harness.machine.has_completions() {
        let (read, mut results) = (harness.take_request(), Vec::new());
        read_count = iterate_operations(read.get_execute().operations).count();
        let result = Some(VersionedRow { row: row.to_ref(), version: 1 });
        (0..read_count).for_each(|_| write_get_result(&mut results, result));
        harness.commit(&read, &results);
        harness.machine.finish_turn();
    }
    (harness.take_outcome().unwrap_err(), read_count)
}

#[test]
fn diagnosis_stops_at_the_limit_on_examined_rows() {
    let (Failure { error, .. }, _) = diagnose_large_rows(1, 100);
    assert_eq!((error.code, error.operation_index), (ErrorCode::LimitExceeded, Some(0)));
}

#[test]
fn rows_that_exceed_the_limit_only_together_are_examined_in_separate_turns() {
    let (failure, read_count) = diagnose_large_rows(5, 50);
    assert_eq!((failure.label.as_deref(), read_count), (Some("last"), 1));
}

#[test]
fn operation_after_the_failed_one_is_not_named_because_those_between_were_not_read() {
    let (mut harness, mut transaction) = (Harness::new(), Transaction::new());
    for (key, exists) in [("a", false), ("b", false), ("c", true), ("b", true)] {
        transaction.delete(("rows", key)).if_exists(exists).return_on_failure().set_label(key);
    }
    let request = harness.execute(&transaction);
    harness.fail_condition(&request, 1);
    let (read, mut results) = (harness.take_request(), Vec::new());
    (0..2).for_each(|_| write_get_result(&mut results, None));
    harness.commit(&read, &results);
    harness.machine.finish_turn();
    assert!(!harness.machine.has_completions());
    assert_eq!(harness.take_request().list_operations(), "delete delete delete delete");
}

#[test]
fn earlier_row_with_the_same_partition_key_is_read() {
    let (mut harness, mut transaction) = (Harness::new(), Transaction::new());
    transaction
        .insert(("orders", "ada"), &Row::new())
        .return_on_failure()
        .set_label("duplicate_order");
    transaction
        .check(("carts", "ada"))
        .if_exists(true)
        .return_on_failure()
        .set_label("cart_expired");
    let request = harness.execute(&transaction);
    harness.fail_condition(&request, 1);
    let (read, mut results) = (harness.take_request(), Vec::new());
    write_get_result(&mut results, Some(VersionedRow { row: Row::new().to_ref(), version: 1 }));
    write_get_result(&mut results, None);
    harness.commit(&read, &results);
    assert_eq!(harness.take_outcome().unwrap_err().label.as_deref(), Some("duplicate_order"));
}

#[test]
fn alternatives_of_an_earlier_first_of_are_read_with_the_failed_row() {
    let (mut harness, mut transaction) = (Harness::new(), Transaction::new());
    transaction.update_first_of("rows", "k", ["a", "b"]).set("value", 1).if_exists(true);
    transaction.check(("rows", "k", "b")).if_field("value", Comparison::Eq, 0).return_on_failure();
    let request = harness.execute(&transaction);
    harness.fail_condition(&request, 1);
    let (read, mut results) = (harness.take_request(), Vec::new());
    let row = Row::new().with("value", 0);
    for get in iterate_operations(read.get_execute().operations) {
        let result = VersionedRow { row: row.to_ref(), version: 1 };
        write_get_result(&mut results, (get.sort_key == b"b").then_some(result));
    }
    harness.commit(&read, &results);
    let error = harness.take_outcome().unwrap_err().error;
    assert_eq!((error.code, error.operation_index), (ErrorCode::ConditionFailed, Some(1)));
}

#[test]
fn labelled_failure_takes_one_request_whose_later_rows_are_ordered() {
    let (mut harness, mut transaction) = (Harness::new(), Transaction::new());
    transaction.put(("carts", "ada"), &Row::new());
    for key in ["a", "a", "b", "a"] {
        transaction.check(("rows", key)).if_exists(true).set_label(key);
    }
    let request = harness.execute(&transaction);
    let flags = iterate_operations(request.get_execute().operations)
        .map(|operation| operation.is_ordered());
    assert_eq!(Vec::from_iter(flags), [false, false, false, true, true]);
    harness.fail_condition(&request, 3);
    assert_eq!(harness.take_outcome().unwrap_err().error.operation_index, Some(3));
}
