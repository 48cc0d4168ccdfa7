//! Whatever bytes the row of an idempotency key holds as its error or results, their readers return valid rows.

#![no_main]

use stampede_json::{JsonResult, TransactionResponse};
use stampede_protocol::idempotency::{
    DIGEST_FIELD, ERROR_FIELD, RESULTS_FIELD, compute_digests, read_recorded_error,
    read_retained_results,
};
use stampede_protocol::result::{decode_results, split_result};
use stampede_protocol::{Row, Scan, Transaction};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let commit = Row::new().with(DIGEST_FIELD, compute_digests(bytes)[0].as_slice());
    let error = read_recorded_error(commit.clone().with(ERROR_FIELD, bytes).to_ref()).unwrap();
    serde_json::to_vec(&TransactionResponse::from_error(&error)).unwrap();
    for row in error.rows.iter().flat_map(|rows| rows.0.iter().flatten()) {
        assert_canonical(row);
    }
    let (mut get, mut scan) = (Transaction::new(), Transaction::new());
    get.get(("table", "key"));
    scan.scan("table", "key", &Scan::new());
    let commit = commit.with(RESULTS_FIELD, bytes);
    let mut results = read_retained_results(commit.to_ref());
    while let Some(result) = split_result(&mut results) {
        let decoded = [&get, &scan].map(|read| decode_results(read.as_bytes(), result));
        for result in decoded.iter().flatten().flatten() {
            serde_json::to_vec(&JsonResult::from(result)).unwrap();
            result.get_row().inspect(|row| assert_canonical(row));
        }
    }
});

fn assert_canonical(row: &Row) {
    assert_eq!(Row::from_iter(row.to_ref().to_map()).to_ref(), row.to_ref());
}
