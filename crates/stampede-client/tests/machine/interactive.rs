//! Read-your-writes, validation and reservations.

use std::collections::BTreeMap;
use std::time::Duration;

use proptest::prelude::*;
use stampede_client::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use stampede_client::{
    ClusterName, ErrorCode, OperationResult, Row, Scan, Transaction, TransactionOptions,
};
use stampede_protocol::VersionedRow;
use stampede_protocol::id::{ClusterId, PartitionId};
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::result::{write_get_result, write_scan_result};
use stampede_protocol::transaction::TransactionRequest;

use crate::harness::{Harness, Received, create_write};
use crate::idempotency::answer_key_read;

/// The rows of one group, by sort key.
type Rows = BTreeMap<Vec<u8>, Row>;

fn create_row(value: i64) -> Row {
    Row::new().with("value", value)
}

/// Executes `get` and `scan` operations on `rows`, which all have version 5.
fn execute_reads(rows: &Rows, operations: &[u8]) -> Vec<u8> {
    let mut results = Vec::new();
    for operation in iterate_operations(operations) {
        if let Some(scan) = operation.get_scan() {
            let mut range: Vec<_> = rows.range::<[u8], _>(scan.get_bounds()).collect();
            if scan.reverse {
                range.reverse();
            }
            let range = range.into_iter().map(|(key, row)| (&key[..], add_version(row)));
            write_scan_result(&mut results, scan.limit, range);
        } else {
            write_get_result(&mut results, rows.get(operation.sort_key).map(add_version));
        }
    }
    results
}

fn add_version(row: &Row) -> VersionedRow<'_> {
    VersionedRow { row: row.to_ref(), version: 5 }
}

fn take_event(harness: &mut Harness) -> (InteractiveTransaction, InteractiveEvent) {
    match harness.take_reply() {
        Reply::Interactive(transaction, event) => (transaction, event),
        other => panic!("expected an interactive event, got {other:?}"),
    }
}

/// Runs one read, and serves its fetches from `rows`.
fn run_read(
    harness: &mut Harness,
    transaction: InteractiveTransaction,
    rows: &Rows,
    build: impl FnOnce(&mut Transaction),
) -> (InteractiveTransaction, OperationResult) {
    let mut reads = Transaction::new();
    build(&mut reads);
    harness.machine.read(transaction, &reads, ());
    while !harness.machine.has_completions() {
        let fetch = harness.take_request();
        harness.commit(&fetch, &execute_reads(rows, fetch.get_execute().operations));
        harness.machine.finish_turn();
    }
    match take_event(harness) {
        (transaction, InteractiveEvent::Read(Ok(mut results))) => (transaction, results.remove(0)),
        (_, other) => panic!("expected results, got {other:?}"),
    }
}

/// Starts a transaction that has read a row and a range, in two requests.
fn begin_with_reads(harness: &mut Harness, options: TransactionOptions) -> InteractiveTransaction {
    let (transaction, rows) = (InteractiveTransaction::new(options), Rows::new());
    let (transaction, _) = run_read(harness, transaction, &rows, |reads| reads.get(("t", "k")));
    run_read(harness, transaction, &rows, |reads| reads.scan("t", "k", &Scan::new())).0
}

#[test]
fn failed_validation_reserves_the_rows_and_restarts_with_their_values() {
    let mut harness = Harness::new();
    let mut transaction = begin_with_reads(&mut harness, TransactionOptions::default());
    transaction.write(&create_write()).unwrap();
    harness.machine.commit(transaction, ());
    let commit = harness.take_request();
    assert_eq!(commit.list_operations(), "check check_range update");
    harness.fail_condition(&commit, 1);

    let request = harness.take_request();
    let TransactionRequest::Reserve(reserve) = request.get_body() else {
        panic!("expected Reserve")
    };
    assert_eq!(reserve.priority, commit.get_execute().priority);
    let rows = Rows::from([(vec![], create_row(9))]);
    harness.commit(&request, &execute_reads(&rows, reserve.operations));
    let (transaction, InteractiveEvent::Restart) = take_event(&mut harness) else {
        panic!("expected Restart")
    };

    let (mut transaction, result) =
        run_read(&mut harness, transaction, &Rows::new(), |reads| reads.get(("t", "k")));
    assert_eq!(result.get_row(), Some(&create_row(9)));
    transaction.write(&create_write()).unwrap();
    harness.machine.commit(transaction, ());
    let commit = harness.take_request();
    assert_eq!(commit.list_operations(), "check update");
    assert_eq!(commit.get_execute().reservation, Some(reserve.reservation));
    harness.commit(&commit, &[]);
    let (_, event) = take_event(&mut harness);
    assert!(matches!(event, InteractiveEvent::Finished(Ok(commit)) if commit.attempt_count == 2));
}

#[test]
fn abort_is_final_only_if_the_reads_validate() {
    let mut harness = Harness::new();
    let transaction = begin_with_reads(&mut harness, TransactionOptions::default());
    harness.machine.abort(transaction, ());
    let validation = harness.take_request();
    assert_eq!(validation.list_operations(), "check check_range");
    harness.commit(&validation, &[]);
    assert!(matches!(take_event(&mut harness).1, InteractiveEvent::Aborted));

    let transaction = begin_with_reads(&mut harness, TransactionOptions::default());
    harness.machine.abort(transaction, ());
    let validation = harness.take_request();
    harness.fail_condition(&validation, 0);
    let reserve = harness.take_request();
    harness.refuse(&reserve, ErrorCode::InvalidRequest);
    assert!(matches!(take_event(&mut harness).1, InteractiveEvent::Restart));
}

/// Commits an insert after reads that found nothing, and fails the insert. Then validates the reads
/// at an instant at which the inserted row is `row`.
fn fail_insert(row: Option<&Row>) -> Harness {
    let mut harness = Harness::new();
    let mut transaction = begin_with_reads(&mut harness, TransactionOptions::default());
    let mut insert = Transaction::new();
    insert.insert(("owners", "k"), &Row::new());
    transaction.write(&insert).unwrap();
    harness.machine.commit(transaction, ());
    let commit = harness.take_request();
    harness.fail_condition(&commit, 2);
    let (confirmation, mut results) = (harness.take_request(), Vec::new());
    assert_eq!(confirmation.list_operations(), "check check_range get");
    write_get_result(&mut results, row.map(add_version));
    harness.commit(&confirmation, &results);
    harness
}

#[test]
fn failed_condition_is_reported_after_validation_with_the_index_of_the_write() {
    let mut harness = fail_insert(Some(&Row::new()));
    let (_, InteractiveEvent::Finished(Err(failure))) = take_event(&mut harness) else {
        panic!("expected a failure")
    };
    assert_eq!(failure.error.code, ErrorCode::ConditionFailed);
    assert_eq!(failure.error.operation_index, Some(0));
}

#[test]
fn condition_that_holds_whenever_the_reads_do_restarts_the_transaction() {
    let mut harness = fail_insert(None);
    let reserve = harness.take_request();
    harness.refuse(&reserve, ErrorCode::InvalidRequest);
    assert!(matches!(take_event(&mut harness).1, InteractiveEvent::Restart));
}

#[test]
fn failed_insert_into_an_unreadable_table_is_confirmed_by_an_ordered_commit() {
    let mut harness = Harness::new();
    let mut transaction = begin_with_reads(&mut harness, TransactionOptions::default());
    let mut insert = Transaction::new();
    insert.insert(("owners", "k"), &Row::new());
    transaction.write(&insert).unwrap();
    harness.machine.commit(transaction, ());
    let commit = harness.take_request();
    harness.fail_condition(&commit, 2);
    let confirmation = harness.take_request();
    harness.refuse(&confirmation, ErrorCode::PermissionDenied);
    let commit = harness.take_request();
    let operations = iterate_operations(commit.get_execute().operations);
    assert_eq!(Vec::from_iter(operations.map(|item| item.is_ordered())), [false, false, true]);
    harness.fail_condition(&commit, 2);
    let (_, InteractiveEvent::Finished(Err(failure))) = take_event(&mut harness) else {
        panic!("expected a failure")
    };
    assert_eq!(failure.error.code, ErrorCode::ConditionFailed);
}

#[test]
fn reader_that_may_not_reserve_reads_its_rows_in_one_request() {
    let mut harness = Harness::new();
    let transaction = begin_with_reads(&mut harness, TransactionOptions::default());
    harness.machine.commit(transaction, ());
    let validation = harness.take_request();
    harness.fail_condition(&validation, 0);
    let reserve = harness.take_request();
    harness.refuse(&reserve, ErrorCode::PermissionDenied);
    let read = harness.take_request();
    assert_eq!((&*read.list_operations(), read.get_execute().reservation), ("get scan", None));
    harness.commit(&read, &execute_reads(&Rows::new(), read.get_execute().operations));
    let (transaction, InteractiveEvent::Restart) = take_event(&mut harness) else {
        panic!("expected Restart")
    };
    let (transaction, _) =
        run_read(&mut harness, transaction, &Rows::new(), |reads| reads.get(("t", "k")));
    harness.machine.commit(transaction, ());
    assert!(matches!(take_event(&mut harness).1, InteractiveEvent::Finished(Ok(_))));
}

#[test]
fn read_that_fails_with_unauthenticated_leaves_the_key_open() {
    let mut harness = Harness::new();
    let options = TransactionOptions::default().with_idempotency_key("checkout");
    let mut read = Transaction::new();
    read.get(("t", "k"));
    harness.handshake_errors.extend([1, 2, 3].map(|server| (server, ErrorCode::Unauthenticated)));
    harness.machine.read(InteractiveTransaction::new(options), &read, ());
    let (transaction, event) = take_event(&mut harness);
    let InteractiveEvent::Read(Err(failure)) = event else { panic!("{event:?}") };
    assert_eq!(failure.error.code, ErrorCode::Unauthenticated);

    // The servers accept the token again before the function has returned that error.
    harness.handshake_errors.clear();
    harness.run_for(Duration::from_secs(2));
    harness.machine.abort(transaction, ());
    let (_, event) = take_event(&mut harness);
    let InteractiveEvent::Finished(Err(failure)) = event else { panic!("{event:?}") };
    assert_eq!((failure.error.code, failure.is_key_closed), (ErrorCode::Unauthenticated, false));
    assert!(harness.requests.is_empty(), "the abort was recorded under the key");
}

#[test]
fn read_that_fails_with_cluster_changed_leaves_the_key_open() {
    let mut harness = Harness::with_seeds(&[1, 2, 3], Default::default());
    harness
        .clusters
        .extend((1..=3).map(|server| (server, ClusterId::from_name(ClusterName(0), 0))));
    let options = TransactionOptions::default().with_idempotency_key("checkout");
    let mut read = Transaction::new();
    read.get(("t", "k"));
    harness.machine.set_cluster_name(Some(ClusterName(1)));
    harness.machine.read(InteractiveTransaction::new(options), &read, ());
    let (transaction, event) = take_event(&mut harness);
    let InteractiveEvent::Read(Err(failure)) = event else { panic!("{event:?}") };
    assert_eq!(failure.error.code, ErrorCode::ClusterChanged);

    // The client accepts the cluster before the function has returned that error.
    harness.machine.set_cluster_name(None);
    harness.run_for(Duration::from_secs(2));
    harness.machine.abort(transaction, ());
    let (_, event) = take_event(&mut harness);
    let InteractiveEvent::Finished(Err(failure)) = event else { panic!("{event:?}") };
    assert_eq!((failure.error.code, failure.is_key_closed), (ErrorCode::ClusterChanged, false));
    assert!(harness.requests.is_empty(), "the abort was recorded under the key");
}

#[test]
fn abort_under_a_key_that_committed_is_a_replay() {
    let mut harness = Harness::new();
    let options = TransactionOptions::default().with_idempotency_key("checkout");
    harness.machine.commit(InteractiveTransaction::new(options.clone()), ());
    let original = harness.take_request();
    harness.commit(&original, &[]);
    take_event(&mut harness);

    harness.machine.abort(InteractiveTransaction::new(options), ());
    let settlement = harness.take_request();
    harness.fail_condition(&settlement, 0);
    answer_key_read(&mut harness, Some(&original));
    let (_, event) = take_event(&mut harness);
    assert!(matches!(event, InteractiveEvent::Finished(Ok(commit)) if commit.is_replay));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn paged_scan_equals_the_rows_after_the_buffered_writes(
        stored_keys in prop::collection::btree_set(0..12_u8, 0..12),
        writes in prop::collection::vec((0..12_u8, 0..3_u8), 1..12),
        (start, limit, reverse) in (0..4_u8, 1..5_u32, any::<bool>()),
    ) {
        let rows: Rows = stored_keys.into_iter().map(|key| (vec![key], create_row(1))).collect();
        let (mut expected, mut operations) = (rows.clone(), Transaction::new());
        for (sort_key, kind) in writes {
            let sort_key = vec![sort_key];
            let (key, previous) = (("t", "k", &sort_key), expected.remove(&sort_key));
            let value = match kind {
                0 => {
                    operations.delete(key);
                    continue;
                }
                1 => {
                    operations.put(key, &create_row(100));
                    100
                }
                _ => {
                    operations.update(key).add("value", 10);
                    previous.and_then(|row| row.get_integer("value")).unwrap_or(0) + 10
                }
            };
            expected.insert(sort_key, create_row(value));
        }
        let mut expected: Vec<_> = expected.split_off(&vec![start]).into_iter().collect();
        if reverse {
            expected.reverse();
        }

        let mut harness = Harness::new();
        let mut transaction = InteractiveTransaction::new(TransactionOptions::default());
        transaction.write(&operations).unwrap();
        let mut scan = Scan::new().with_start([start]).with_limit(limit).with_reverse(reverse);
        let mut actual = Vec::new();
        loop {
            let result;
            (transaction, result) = run_read(&mut harness, transaction, &rows, |reads| reads.scan("t", "k", &scan));
            let page = result.get_page().unwrap();
            prop_assert_eq!(page.rows.len(), (expected.len() - actual.len()).min(limit as usize));
            actual.extend(page.rows.iter().map(|row| (row.sort_key.clone(), row.row.clone())));
            let Some(cursor) = page.get_cursor() else { break };
            scan = scan.with_cursor(cursor);
        }
        prop_assert_eq!(actual, expected);
    }
}

#[test]
fn discarded_transaction_releases_its_reservation() {
    let mut harness = Harness::new();
    let transaction = begin_with_reads(&mut harness, TransactionOptions::default());
    harness.machine.commit(transaction, ());
    let commit = harness.take_request();
    harness.fail_condition(&commit, 0);
    let reserve = harness.take_request();
    harness.commit(&reserve, &[]);
    let (transaction, _) = take_event(&mut harness);
    assert!(transaction.has_reservation());
    harness.machine.discard_transaction(transaction);
    let release = harness.take_request();
    assert!(
        matches!(release.get_body(), TransactionRequest::Reserve(reserve) if reserve.operations.is_empty())
    );
}

#[test]
fn commit_neither_awaits_nor_validates_an_abandoned_read() {
    let mut harness = Harness::new();
    let transaction = begin_with_reads(&mut harness, TransactionOptions::default());
    let (handle, mut reads) = (transaction.get_read_handle(), Transaction::new());
    reads.get(("recommendations", "k"));
    harness.machine.read(transaction, &reads, ());
    let fetch = harness.take_request();
    harness.machine.abandon_read(&handle);
    let (mut transaction, event) = take_event(&mut harness);
    assert!(matches!(event, InteractiveEvent::Read(Err(_))));
    transaction.write(&create_write()).unwrap();
    harness.machine.commit(transaction, ());
    let commit = harness.take_request();
    assert_eq!(commit.list_operations(), "check check_range update");
    // Neither a late answer nor a late abandonment ends the commit.
    harness.commit(&fetch, &execute_reads(&Rows::new(), reads.as_bytes()));
    harness.machine.abandon_read(&handle);
    harness.machine.finish_turn();
    assert!(!harness.machine.has_completions());
    harness.commit(&commit, &[]);
    assert!(matches!(take_event(&mut harness).1, InteractiveEvent::Finished(Ok(_))));
}

#[test]
fn read_is_abandoned_while_it_waits_for_a_reservation() {
    let (mut harness, mut reads, mut write) =
        (Harness::new(), Transaction::new(), Transaction::new());
    reads.get(("t", "k"));
    write.put(("t", "k"), &create_row(1));
    let create_transaction = || InteractiveTransaction::new(TransactionOptions::default());
    let send_commit = |harness: &mut Harness, transaction| {
        let (mut transaction, _) =
            run_read(harness, transaction, &Rows::new(), |reads| reads.get(("t", "k")));
        transaction.write(&write).unwrap();
        harness.machine.commit(transaction, ());
        harness.take_request()
    };
    // A conflict makes the next transaction reserve the row at its first read.
    let commit = send_commit(&mut harness, create_transaction());
    harness.fail_condition(&commit, 0);
    let reserve = harness.take_request();
    harness.run_for(Duration::from_millis(10));
    harness.commit(&reserve, &execute_reads(&Rows::new(), reads.as_bytes()));
    let (transaction, _) = take_event(&mut harness);
    let commit = send_commit(&mut harness, transaction);
    harness.commit(&commit, &[]);
    take_event(&mut harness);

    let transaction = create_transaction();
    let handle = transaction.get_read_handle();
    harness.machine.read(transaction, &reads, ());
    let reserve = harness.take_request();
    let TransactionRequest::Reserve(abandoned) = reserve.get_body() else {
        panic!("expected Reserve")
    };
    harness.machine.abandon_read(&handle);
    let (transaction, _) = take_event(&mut harness);
    assert_eq!(send_commit(&mut harness, transaction).list_operations(), "check put");

    harness.commit(&reserve, &execute_reads(&Rows::new(), reads.as_bytes()));
    let request = harness.take_request();
    let TransactionRequest::Reserve(release) = request.get_body() else {
        panic!("expected Reserve")
    };
    assert_eq!((release.reservation, release.operations), (abandoned.reservation, &[][..]));
}

/// Makes all servers restart as members of the cluster `name`.
fn replace_cluster(harness: &mut Harness, number: u32) {
    for server in 1..=3 {
        harness.clusters.insert(server, ClusterId::from_name(ClusterName(0), number));
        harness.reset_connections(server);
    }
}

/// Makes the client refuse another cluster, which clears its routing table, and restarts the original one.
fn clear_routing_table(harness: &mut Harness) {
    replace_cluster(harness, 1);
    let restore_check = harness.take_request();
    harness.commit(&restore_check, &[]);
    harness.machine.finish_turn();
    assert!(harness.machine.get_routing().routes.is_empty());
    replace_cluster(harness, 0);
}

/// Fails the validation of one read in each of two partitions. Returns the reads and the retry's `Schedule`.
fn start_scheduled_retry() -> (Harness, Transaction, Received) {
    let (mut harness, mut reads) = (Harness::new(), Transaction::new());
    harness.partition_count = 2;
    replace_cluster(&mut harness, 0);
    for partition in [0, 1].map(PartitionId) {
        let mut keys = (0..100).map(|index| index.to_string());
        let key = keys.find(|key| PartitionId::from_key(key.as_bytes(), 2) == partition).unwrap();
        reads.get(("t", &key));
    }
    harness.machine.read(InteractiveTransaction::new(Default::default()), &reads, ());
    let fetch = harness.take_request();
    harness.commit(&fetch, &execute_reads(&Rows::new(), reads.as_bytes()));
    let (transaction, _) = take_event(&mut harness);
    // A second fetch makes the commit validate the reads.
    let (transaction, _) =
        run_read(&mut harness, transaction, &Rows::new(), |reads| reads.get(("t", "k")));
    harness.machine.commit(transaction, ());
    let validation = harness.take_request();
    harness.fail_condition(&validation, 0);
    let schedule = harness.take_request();
    assert!(matches!(schedule.get_body(), TransactionRequest::Schedule(_)));
    (harness, reads, schedule)
}

#[test]
fn retry_continues_if_the_routing_table_is_cleared_during_its_schedule() {
    let (mut harness, reads, _) = start_scheduled_retry();
    clear_routing_table(&mut harness);
    let (transaction, InteractiveEvent::Restart) = take_event(&mut harness) else {
        panic!("expected Restart")
    };
    harness.machine.read(transaction, &reads, ());
    assert_eq!(harness.take_request().list_operations(), "get get");
}

#[test]
fn contended_rows_are_not_reserved_without_a_routing_table() {
    let (mut harness, reads, schedule) = start_scheduled_retry();
    harness.commit(&schedule, &[]);
    for _ in 0..2 {
        let request = harness.take_request();
        let TransactionRequest::ReserveUnconfirmed(reserve) = request.get_body() else {
            panic!("expected ReserveUnconfirmed")
        };
        harness.run_for(Duration::from_millis(50));
        harness.commit(&request, &execute_reads(&Rows::new(), reserve.operations));
    }
    let (transaction, _) = take_event(&mut harness);
    harness.machine.read(transaction, &reads, ());
    // A row that is reserved and written counts as contended.
    let (mut transaction, _) = take_event(&mut harness);
    let mut write = Transaction::new();
    let key = str::from_utf8(reads.iterate().next().unwrap().key).unwrap();
    write.put(("t", key), &create_row(1));
    transaction.write(&write).unwrap();
    harness.machine.discard_transaction(transaction);
    // The unanswered releases make the client reconnect.
    harness.run_for(Duration::from_millis(5));
    harness.requests.clear();
    clear_routing_table(&mut harness);

    harness.machine.read(InteractiveTransaction::new(Default::default()), &reads, ());
    assert_eq!(harness.take_request().list_operations(), "get get");
}
