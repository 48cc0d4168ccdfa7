//! What a reader of a table learns about a partition.

use stampede_client::Target;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::mutation::Space;
use stampede_protocol::table_scan::{PartitionPage, TableScanRequest};
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use stampede_protocol::{Row, Transaction};
use stampede_sim::Options;
use stampede_state::select_table_records;

use crate::support::*;

#[test]
fn neither_a_cursor_nor_a_table_snapshot_contains_the_hash_key() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [mut put, mut check] = [Transaction::new(), Transaction::new()];
    put.put((TABLE, &simulation.find_key(HOME)), &Row::new().with("text", &*"x".repeat(300_000)));
    simulation.execute(1, &put).unwrap();
    check.check((TABLE, ""));
    let scan =
        TransactionRequest::ScanTable(TableScanRequest { check: check.as_bytes(), cursor: &[] });
    let response = simulation.call(Target::Primary(HOME), &RequestBody::Transaction(scan)).unwrap();
    let ResponseBody::Transaction(TransactionResponse::Committed { results }) = response.decode()
    else {
        panic!("the scan failed");
    };
    let cursor = decode::<PartitionPage>(results).unwrap().cursor;
    assert!(!cursor.is_empty(), "the row exceeds the budget of a page");
    for (replica, _) in simulation.iterate_replicas(HOME) {
        let (state, mut hash_key, mut image) = (replica.get_state(), Vec::new(), Vec::new());
        encode(&mut hash_key, &state.get_store(Space::Rows).get_pass_order().0);
        state.iterate_records().for_each(|record| record.write(&mut image));
        for bytes in [cursor, &select_table_records(&image, &[TABLE.to_owned()])] {
            assert!(bytes.windows(hash_key.len()).all(|window| window != hash_key));
        }
    }
}
