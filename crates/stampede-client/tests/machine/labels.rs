//! The search for the first failing operation, when its read fails.

use stampede_client::{ErrorCode, Transaction};
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::result::write_get_result;

use crate::harness::{Harness, Received, create_error};

/// Runs 20 conditional deletions of absent rows, of which those from index 10 fail. The server names the
/// last one. Returns the read that follows.
fn start_diagnosis(harness: &mut Harness) -> Received {
    let mut transaction = Transaction::new();
    for index in 0..20 {
        let key = index.to_string();
        transaction.delete(("rows", &key)).if_exists(index >= 10).set_label(&key);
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
