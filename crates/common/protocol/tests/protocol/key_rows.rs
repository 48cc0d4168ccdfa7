//! The rows of idempotency keys, as a client may send them and as release 0.2 may have stored them.

use std::sync::Arc;

use stampede_protocol::encoding::write_slice;
use stampede_protocol::error::{Error, ErrorCode, ReturnedRows};
use stampede_protocol::frame::encode;
use stampede_protocol::idempotency::*;
use stampede_protocol::limits::MAX_NESTING_DEPTH;
use stampede_protocol::result::{write_get_result, write_scan_result};
use stampede_protocol::{Placeholder, Row, RowRef, Transaction, VersionedRow};

/// Returns a row whose only field nests `depth` lists.
fn create_nested_row(depth: usize) -> Row {
    let (mut value, mut row) = (vec![0], Vec::new());
    for _ in 0..depth {
        let items = std::mem::replace(&mut value, vec![7]);
        write_slice(&mut value, &items);
    }
    write_slice(&mut row, b"a");
    RowRef::from_trusted_bytes(&[row, value].concat()).to_row()
}

fn create_commit_row() -> Row {
    Row::new().with(DIGEST_FIELD, vec![0_u8; 16])
}

fn create_failure_row(depth: usize) -> Row {
    create_row_with_error(vec![None, Some(create_nested_row(depth))])
}

fn create_row_with_error(rows: Vec<Option<Row>>) -> Row {
    let rows = Some(Arc::new(ReturnedRows(rows)));
    let error = Error::new(ErrorCode::ConditionFailed, "failed").with_operation_index(0);
    let mut encoded_error = Vec::new();
    encode(&mut encoded_error, &Error { rows, ..error });
    create_commit_row().with(ERROR_FIELD, encoded_error)
}

#[test]
fn insert_of_a_key_holds_only_a_well_formed_outcome() {
    for (index, (row, is_valid)) in [
        (create_commit_row(), true),
        (create_commit_row().with(RESULTS_FIELD, Placeholder::Results), true),
        (create_failure_row(MAX_NESTING_DEPTH).with(LABEL_FIELD, "sold out"), true),
        (create_failure_row(MAX_NESTING_DEPTH + 1), false),
        (create_row_with_error(vec![None; 64]), true),
        (create_row_with_error(vec![None; 65]), false),
        (create_row_with_error(vec![Some(Row::new().with("a", vec![0_u8; 200_000]))]), false),
        (Row::new(), false),
        (Row::new().with(DIGEST_FIELD, vec![0_u8; 17]), false),
        (create_commit_row().with(ERROR_FIELD, 1), false),
        (create_commit_row().with(RESULTS_FIELD, vec![0_u8; 4]), false),
        (create_commit_row().with(TABLES_FIELD, "orders"), false),
        (create_failure_row(0).with(PERIOD_START_FIELD, 0), false),
    ]
    .into_iter()
    .enumerate()
    {
        let mut transaction = Transaction::new();
        transaction.insert((KEY_TABLE, "payment"), &row).set_ttl_ms(1000);
        assert_eq!(transaction.validate().is_ok(), is_valid, "{index}");
    }
}

#[test]
fn stored_row_without_a_well_formed_outcome_is_a_cancellation() {
    let read_code = |row: Row| read_recorded_error(row.to_ref()).map(|error| error.code);
    assert_eq!(read_code(create_commit_row()), None);
    assert_eq!(read_code(create_failure_row(MAX_NESTING_DEPTH)), Some(ErrorCode::ConditionFailed));
    for row in [
        create_failure_row(5000),
        create_row_with_error(vec![None; 65]),
        Row::new(),
        create_commit_row().with(ERROR_FIELD, 1),
    ] {
        assert_eq!(read_code(row), Some(ErrorCode::Cancelled));
    }
}

#[test]
fn stored_results_with_a_malformed_row_are_not_retained() {
    for (depth, is_scan) in
        [MAX_NESTING_DEPTH, 5000].into_iter().flat_map(|depth| [(depth, false), (depth, true)])
    {
        let (row, mut results) = (create_nested_row(depth), Vec::new());
        let current = VersionedRow { row: row.to_ref(), version: 1 };
        if is_scan {
            write_scan_result(&mut results, 1, [(&b""[..], current)].into_iter());
        } else {
            write_get_result(&mut results, Some(current));
        }
        let key_row = create_commit_row().with(RESULTS_FIELD, results.as_slice());
        assert_eq!(read_retained_results(key_row.to_ref()) == results, depth == MAX_NESTING_DEPTH);
    }
}
