//! A write that ended with `outcome_unknown` cannot execute after a later write of its rows.

use std::time::Duration;

use stampede_client::{ErrorCode, Row, Transaction, TransactionId, TransactionOptions};
use stampede_protocol::id::PartitionId;
use stampede_protocol::transaction::TransactionRequest;

use crate::harness::{Harness, Received, create_error, create_write};

fn create_put(table: &str, key: &str) -> Transaction {
    let mut transaction = Transaction::new();
    transaction.put((table, key), &Row::new());
    transaction
}

/// Sends `transaction`, and lets it time out without a response.
fn abandon_write(harness: &mut Harness, transaction: &Transaction) -> TransactionId {
    let id = harness.execute(transaction).get_id();
    assert_eq!(harness.take_error_code(), ErrorCode::OutcomeUnknown);
    id
}

fn get_queried_id(request: &Received) -> TransactionId {
    match request.get_body() {
        TransactionRequest::QueryStatus(query) => query.id,
        other => panic!("expected QueryStatus, got {other:?}"),
    }
}

#[test]
fn later_writes_of_a_row_wait_until_its_abandoned_writes_are_settled() {
    let mut harness = Harness::new();
    let ids = [(); 2].map(|()| abandon_write(&mut harness, &create_write()));
    for _ in 0..2 {
        harness.machine.execute(&create_put("stock", "sku"), &Default::default(), ());
    }
    let queries = [(); 2].map(|()| harness.take_request());
    assert_eq!(queries.each_ref().map(get_queried_id), ids);
    for query in queries.iter().rev() {
        harness.run_for(Duration::from_millis(100));
        assert!(harness.requests.is_empty());
        harness.abort(query, create_error(ErrorCode::Cancelled));
    }
    for _ in 0..2 {
        assert_eq!(harness.take_request().list_operations(), "put");
    }
    assert_eq!(harness.execute(&create_put("stock", "sku")).list_operations(), "put");
}

#[test]
fn write_fails_unsent_while_the_abandoned_write_cannot_be_settled() {
    let mut harness = Harness::new();
    let id = abandon_write(&mut harness, &create_put("stock", "sku"));
    for _ in 0..2 {
        assert_eq!(get_queried_id(&harness.execute(&create_write())), id);
        let failure = harness.take_outcome().unwrap_err();
        assert!(failure.is_retryable(), "{failure}");
        assert!(harness.requests.is_empty());
    }
}

#[test]
fn other_rows_and_reads_do_not_wait_for_an_abandoned_write() {
    let mut harness = Harness::new();
    abandon_write(&mut harness, &create_put("carts", "ada"));
    let mut transaction = create_put("carts", "bob");
    transaction.get(("carts", "ada"));
    assert_eq!(harness.execute(&transaction).list_operations(), "put get");
}

#[test]
fn old_abandoned_write_is_settled_beside_any_write_and_forgotten() {
    let mut harness = Harness::new();
    let id = abandon_write(&mut harness, &create_put("carts", "ada"));
    harness.run_for(Duration::from_secs(61));
    assert!(harness.requests.is_empty());
    let query = harness.execute(&create_put("carts", "bob"));
    assert_eq!(get_queried_id(&query), id);
    assert_eq!(harness.take_request().list_operations(), "put");
    harness.commit(&query, &[]);
    assert_eq!(harness.execute(&create_put("carts", "ada")).list_operations(), "put");
}

#[test]
fn only_additions_without_a_lifetime_pass_each_other() {
    let mut harness = Harness::new();
    let id = abandon_write(&mut harness, &create_write());
    assert_eq!(harness.execute(&create_write()).list_operations(), "update");
    let mut renewal = Transaction::new();
    renewal.update(("stock", "sku")).set_ttl(Duration::from_secs(3));
    assert_eq!(get_queried_id(&harness.execute(&renewal)), id);
}

#[test]
fn abandoned_large_writes_are_bounded_and_do_not_block_small_ones() {
    let mut harness = Harness::new();
    let options = TransactionOptions::default().with_timeout(Duration::from_millis(20));
    let mut unknown_count = 0;
    for batch_index in 0..20 {
        let mut batch = Transaction::new();
        for index in 0..4000 {
            batch.delete(("rows", &format!("{batch_index}-{index}")));
        }
        harness.machine.execute(&batch, &options, ());
        unknown_count += u32::from(harness.take_error_code() == ErrorCode::OutcomeUnknown);
    }
    assert_eq!(unknown_count, 9);
    let requests = std::mem::take(&mut harness.requests);
    assert_eq!(get_queried_id(&requests[2]), requests[0].get_id());
    assert_eq!(harness.execute(&create_put("carts", "ada")).list_operations(), "put");
}

#[test]
fn limit_on_abandoned_writes_does_not_block_other_partitions() {
    let mut harness = Harness::new();
    harness.partition_count = 2;
    let create_batch = |partition, batch_index| {
        let mut keys = (0..).map(|number: u32| number.to_string());
        let key = keys.find(|key| PartitionId::from_key(key.as_bytes(), 2) == partition).unwrap();
        let mut batch = Transaction::new();
        for index in 0..4000 {
            batch.delete(("rows", &key, &format!("{batch_index}-{index}")));
        }
        batch
    };
    let options = TransactionOptions::default().with_timeout(Duration::from_millis(20));
    let mut is_sent = |batch| {
        harness.machine.execute(&batch, &options, ());
        harness.take_error_code() == ErrorCode::OutcomeUnknown
    };
    assert_eq!((0..12).filter(|&index| is_sent(create_batch(PartitionId(0), index))).count(), 9);
    assert!(is_sent(create_batch(PartitionId(1), 0)));
}
