//! What a reader of a table learns about a partition.

use stampede_client::Target;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::frame::{decode, decode_next, encode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::MAX_CONDITION_COUNT;
use stampede_protocol::log_read::LogRead;
use stampede_protocol::mutation::Space;
use stampede_protocol::placeholder::Placeholder;
use stampede_protocol::table_scan::{PageRow, PartitionPage, TableScanRequest};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use stampede_protocol::{Comparison, Row, RowRef, Transaction};
use stampede_sim::{Options, Simulation, Verdict};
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

fn contains_text(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

#[test]
fn cursor_holds_no_key_of_another_table() {
    let mut simulation = create_cluster(Options { partition_count: 1, ..Options::new(1, 3) });
    // Some of these tables share the hash class of `TABLE`, so their groups use up the budget of a page.
    for batch_index in 0..40 {
        let mut puts = Transaction::new();
        for index in 0..4000 {
            let (table, key) =
                (format!("other-{}", index % 64), format!("secret-{batch_index}-{index}"));
            puts.put((&*table, &key, "secret"), &Row::new());
        }
        simulation.execute(1, &puts).unwrap();
    }
    for row_count in [0, 100] {
        for index in 0..row_count {
            let (mut put, name) = (Transaction::new(), format!("{index:03}"));
            put.put((TABLE, &name, &name), &Row::new());
            simulation.execute(1, &put).unwrap();
        }
        let (mut check, mut cursor, mut rows, mut page_count) =
            (Transaction::new(), vec![], vec![], 0);
        check.check((TABLE, ""));
        while page_count == 0 || !cursor.is_empty() {
            rows.extend(try_read_page(&mut simulation, HOME, &check, &mut cursor).unwrap());
            assert!(!contains_text(&cursor, "secret"), "{}", cursor.escape_ascii());
            page_count += 1;
        }
        rows.sort_by(|first, second| first.0.cmp(&second.0));
        let expected = (0..row_count).map(|index| (format!("{index:03}").into_bytes(), Row::new()));
        assert_eq!(rows, Vec::from_iter(expected));
        assert!((2..20).contains(&page_count), "{page_count} pages");
    }
}

#[test]
fn edited_cursor_reveals_no_sort_key_of_another_table() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (key, other_table) = (simulation.find_key(PARTICIPANT), TABLE.to_uppercase());
    let put_row = |simulation: &mut Simulation, sort_key| {
        let mut put = Transaction::new();
        put.put((&*other_table, &key, sort_key), &Row::new());
        simulation.execute(1, &put).unwrap();
    };
    ["b-secret", "d-secret"].into_iter().for_each(|sort_key| put_row(&mut simulation, sort_key));
    simulation.execute(1, &create_large_puts(&simulation, &["a", "b"], 60_000)).unwrap();
    let mut cursor = Vec::new();
    read_page(&mut simulation, PARTICIPANT, &mut cursor);
    put_row(&mut simulation, "c");
    // Some of these rows follow the other table in the pass, and end the next page.
    for number in 0..20 {
        let (mut put, key) = (Transaction::new(), format!("filler-{number}"));
        put.put((TABLE, &key), &Row::new().with("text", &*"x".repeat(300_000)));
        simulation.execute(1, &put).unwrap();
    }
    let offset = cursor.windows(TABLE.len()).position(|window| window == TABLE.as_bytes()).unwrap();
    cursor[offset..][..TABLE.len()].make_ascii_uppercase();
    read_page(&mut simulation, PARTICIPANT, &mut cursor);
    assert!(!cursor.is_empty() && !contains_text(&cursor, "secret"), "{}", cursor.escape_ascii());
}

#[test]
fn log_of_one_table_holds_nothing_of_another() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let keys = [HOME, PARTICIPANT].map(|partition| simulation.find_key(partition));
    let mut transactions = [Transaction::new(), Transaction::new()];
    for key in &keys {
        transactions[0].put((TABLE, key), &Row::new().with("name", "public"));
        transactions[0].put(("cards", key, "secret-a"), &Row::new().with("number", "secret"));
        // The placeholder makes the intent hold operations, and the decision the chosen sort key.
        transactions[1].update_first_of("cards", key, ["secret-a"]).set("used", 1).if_exists(true);
        transactions[1].update(("cards", key, "secret-b")).set("card", Placeholder::Chosen(0));
    }
    let mut after_indexes = [0; 2];
    for (key, after_index) in keys.iter().zip(&mut after_indexes) {
        let mut put = Transaction::new();
        put.put((TABLE, key), &Row::new());
        put.get((TABLE, key));
        let commit = simulation.execute(1, &put).unwrap();
        *after_index = commit.decode_results(&put).unwrap()[1].get_version().unwrap();
    }
    let read_log = |simulation: &mut Simulation, partition, after_index| {
        let (mut request, tables) = (Vec::new(), vec![TABLE.to_owned()]);
        let read = LogRead {
            is_resumable: false,
            reader_id: 1,
            after_index,
            retained_index: after_index,
            max_bytes: 1 << 20,
            min_timestamp: CommitTimestamp::ZERO,
            tables,
            ..LogRead::default()
        };
        encode(&mut request, &read);
        let body = RequestBody::Transaction(TransactionRequest::ReadLog(&request));
        let response = simulation.call(Target::Primary(partition), &body).unwrap();
        let ResponseBody::Transaction(TransactionResponse::Committed { results }) =
            response.decode()
        else {
            panic!("the read failed: {:?}", response.decode());
        };
        results.to_vec()
    };
    let positions = [(HOME, after_indexes[0]), (PARTICIPANT, after_indexes[1])];
    // The first read takes a lease on the log.
    positions
        .iter()
        .for_each(|&(partition, index)| _ = read_log(&mut simulation, partition, index));
    transactions.iter().for_each(|item| drop(simulation.execute(1, item).unwrap()));
    simulation.run_for(to_millis(10));
    for (partition, index) in positions {
        let page = read_log(&mut simulation, partition, index);
        let is_filtered = contains_text(&page, "public") && !contains_text(&page, "secret");
        assert!(is_filtered, "{}", page.escape_ascii());
    }
}

/// Reads the page of `TABLE` after `cursor`, which it advances. Returns the sort keys of the rows,
/// which satisfy the highest legal number of conditions.
fn read_page(
    simulation: &mut Simulation,
    partition: PartitionId,
    cursor: &mut Vec<u8>,
) -> Vec<Vec<u8>> {
    let mut check = Transaction::new();
    let mut builder = check.check((TABLE, ""));
    for operand in 0..MAX_CONDITION_COUNT as i64 {
        builder.if_field("text", Comparison::Ne, operand);
    }
    let rows =
        try_read_page(simulation, partition, &check, cursor).expect("the page does not wait");
    rows.into_iter().map(|(sort_key, _)| sort_key).collect()
}

/// Returns the sort keys and rows of the page after `cursor`, which it advances, unless that waits.
pub(super) fn try_read_page(
    simulation: &mut Simulation,
    partition: PartitionId,
    check: &Transaction,
    cursor: &mut Vec<u8>,
) -> Option<Vec<(Vec<u8>, Row)>> {
    let scan = TransactionRequest::ScanTable(TableScanRequest { check: check.as_bytes(), cursor });
    let response =
        simulation.call(Target::Primary(partition), &RequestBody::Transaction(scan)).unwrap();
    let ResponseBody::Transaction(TransactionResponse::Committed { results }) = response.decode()
    else {
        panic!("the scan failed: {:?}", response.decode());
    };
    let mut page: PartitionPage = decode(results).unwrap();
    page.cursor.clone_into(cursor);
    let rows = std::iter::from_fn(|| decode_next(&mut page.rows).ok())
        .map(|row: PageRow| (row.sort_key.to_vec(), RowRef::from_trusted_bytes(row.row).to_row()));
    (!page.is_waiting).then(|| rows.collect())
}

/// Returns a transaction that puts rows into `PARTICIPANT`, each of which fills a page.
fn create_large_puts(simulation: &Simulation, sort_keys: &[&str], ttl_ms: u64) -> Transaction {
    let (key, mut puts) = (simulation.find_key(PARTICIPANT), Transaction::new());
    for &sort_key in sort_keys {
        let row = Row::new().with("text", &*"x".repeat(300_000));
        puts.put((TABLE, &key, sort_key), &row).set_ttl_ms(ttl_ms);
    }
    puts
}

#[test]
fn scan_ends_although_appends_outpace_it() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.execute(1, &create_large_puts(&simulation, &["a", "b", "c"], 60_000)).unwrap();
    let (mut cursor, mut sort_keys) = (Vec::new(), Vec::new());
    let is_complete = ["d", "e", "f", "g", "h", "i"].into_iter().any(|sort_key| {
        sort_keys.extend(read_page(&mut simulation, PARTICIPANT, &mut cursor));
        simulation.execute(1, &create_large_puts(&simulation, &[sort_key], 60_000)).unwrap();
        cursor.is_empty()
    });
    assert!(is_complete, "the scan has not ended");
    assert_eq!(sort_keys, [b"a", b"b", b"c"]);
}

#[test]
fn cursor_without_a_group_end_continues_its_scan() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.execute(1, &create_large_puts(&simulation, &["a", "b"], 60_000)).unwrap();
    let (mut cursor, mut group_end) = (Vec::new(), Vec::new());
    read_page(&mut simulation, PARTICIPANT, &mut cursor);
    encode(&mut group_end, &Some(&b"b"[..]));
    cursor.truncate(cursor.windows(group_end.len()).rposition(|bytes| bytes == group_end).unwrap());
    assert_eq!(read_page(&mut simulation, PARTICIPANT, &mut cursor), [b"b"]);
}

#[test]
fn scan_and_export_have_a_row_whose_renewal_is_prepared_at_its_expiry_time() {
    [false, true].into_iter().for_each(check_prepared_renewal);
}

fn check_prepared_renewal(is_decided: bool) {
    let mut simulation = create_cluster(Options::new(1, 5));
    simulation.execute(1, &create_large_puts(&simulation, &["a", "b", "c"], 1000)).unwrap();
    let mut cursor = Vec::new();
    let mut sort_keys = read_page(&mut simulation, PARTICIPANT, &mut cursor);
    intercept(&mut simulation, Verdict::Drop, move |message| match get_commit_body(message) {
        Some(CommitBody::Commit(_)) => true,
        Some(CommitBody::Prepare(_)) | None => false,
        Some(_) => !is_decided,
    });
    let mut renewal = create_deposit(&simulation, &[HOME]);
    renewal
        .put((TABLE, &simulation.find_key(PARTICIPANT), "b"), &Row::new())
        .if_exists(true)
        .set_ttl_ms(60_000);
    simulation.start_transaction(1, &renewal);
    simulation.run_for(to_millis(1500));
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 1);
    while !cursor.is_empty() {
        sort_keys.extend(read_page(&mut simulation, PARTICIPANT, &mut cursor));
    }

    let backup = capture_before_clearing_filter(&mut simulation);
    let rows = backup.images[1].snapshot.iterate_rows();
    let exported_keys = Vec::from_iter(rows.map(|row| row.unwrap().key.sort_key));
    assert_eq!((sort_keys.concat(), exported_keys.concat()), (b"ab".into(), b"b".into()));
}

#[test]
fn conditions_do_not_multiply_the_work_of_a_row() {
    let (mut simulation, mut puts) = (create_cluster(Options::new(1, 3)), Transaction::new());
    for sort_key in ["a", "b", "c"] {
        let row = Row::new().with("text", &*"x".repeat(50_000));
        puts.put((TABLE, &simulation.find_key(HOME), sort_key), &row);
    }
    simulation.execute(1, &puts).unwrap();
    assert_eq!(read_page(&mut simulation, HOME, &mut Vec::new()).concat(), b"abc");
}

#[test]
fn cursor_of_a_copy_that_served_an_early_scan_survives_a_move() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let puts = create_large_puts(&simulation, &["a", "b", "c"], 3_600_000);
    simulation.execute(1, &puts).unwrap();
    let [first, second, third] = simulation.get_members(PARTICIPANT);
    read_page(&mut simulation, PARTICIPANT, &mut Vec::new());
    for _ in 0..31 {
        simulation.migrate(PARTICIPANT, second);
        read_page(&mut simulation, PARTICIPANT, &mut Vec::new());
        simulation.kill_server(second);
        simulation.start_server(second);
        simulation.wait_until_healthy();
    }
    let mut cursor = Vec::new();
    simulation.migrate(PARTICIPANT, first);
    let mut sort_keys = read_page(&mut simulation, PARTICIPANT, &mut cursor);
    simulation.migrate(PARTICIPANT, third);
    while !cursor.is_empty() {
        sort_keys.extend(read_page(&mut simulation, PARTICIPANT, &mut cursor));
    }
    assert_eq!(sort_keys.concat(), b"abc");
}

#[test]
fn scan_ends_although_inserts_below_a_higher_sort_key_outpace_it() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.execute(1, &create_large_puts(&simulation, &["a", "b", "z"], 60_000)).unwrap();
    let mut cursor = Vec::new();
    let is_complete = ["c", "d", "e", "f", "g", "h", "i"].into_iter().any(|sort_key| {
        read_page(&mut simulation, PARTICIPANT, &mut cursor);
        simulation.execute(1, &create_large_puts(&simulation, &[sort_key], 60_000)).unwrap();
        cursor.is_empty()
    });
    assert!(is_complete, "the scan has not ended");
}

#[test]
fn scan_ends_although_ascending_inserts_below_descending_ones_outpace_it() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.execute(1, &create_large_puts(&simulation, &["a", "m", "z"], 60_000)).unwrap();
    let mut cursor = Vec::new();
    let is_complete = (0..30).any(|page_index| {
        read_page(&mut simulation, PARTICIPANT, &mut cursor);
        let [low, high] = [format!("c{page_index:02}"), format!("x{:02}", 99 - page_index)];
        simulation.execute(1, &create_large_puts(&simulation, &[&low, &high], 60_000)).unwrap();
        cursor.is_empty()
    });
    assert!(is_complete, "the scan has not ended");
}

#[test]
fn outpaced_scan_returns_each_overwritten_row_once_across_changes_of_primary() {
    const INITIAL_KEYS: [&str; 8] = ["a", "b", "c", "m", "n", "x", "y", "z"];
    for handover_interval in [1, 2, 3, usize::MAX] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let overwrites = create_large_puts(&simulation, &INITIAL_KEYS, 600_000);
        simulation.execute(1, &overwrites).unwrap();
        let (mut cursor, mut sort_keys) = (Vec::new(), Vec::new());
        let is_complete = (1..60).any(|page_count: usize| {
            sort_keys.extend(read_page(&mut simulation, PARTICIPANT, &mut cursor));
            if page_count == 1 {
                simulation.execute(1, &overwrites).unwrap();
            }
            let [low, high] = ["c", "n"].map(|prefix| format!("{prefix}{page_count:02}"));
            let inserts = create_large_puts(&simulation, &[&low, &high], 600_000);
            simulation.execute(1, &inserts).unwrap();
            if page_count.is_multiple_of(handover_interval) && page_count / handover_interval < 5 {
                let target = simulation.list_servers()[page_count / handover_interval % 3];
                simulation.migrate(PARTICIPANT, target);
            }
            cursor.is_empty()
        });
        assert!(is_complete, "the scan has not ended");
        sort_keys.sort();
        assert!(sort_keys.windows(2).all(|pair| pair[0] != pair[1]), "{sort_keys:?}");
        sort_keys.retain(|sort_key| sort_key.len() == 1);
        assert_eq!(sort_keys, INITIAL_KEYS.map(str::as_bytes));
    }
}
