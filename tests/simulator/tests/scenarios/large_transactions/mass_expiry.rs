//! Scans of a partition key whose rows have expired together.

use std::time::Duration;

use stampede_protocol::mutation::Space;
use stampede_protocol::operation::OnExpire;
use stampede_protocol::result::read_scan_result;
use stampede_protocol::time::Timestamp;

use super::*;

const BATCH_ROW_COUNT: usize = 4000;
const ROW_COUNT: usize = 50 * BATCH_ROW_COUNT;

/// Returns a cluster, a partition key of `PARTICIPANT`, and the time at which all of its rows expire.
fn create_expiring_rows() -> (Simulation, String, Timestamp) {
    create_expiring_rows_with(ROW_COUNT, to_millis(5000))
}

/// Like [`create_expiring_rows`], for `row_count` rows that expire after `lifetime`.
fn create_expiring_rows_with(
    row_count: usize,
    lifetime: Duration,
) -> (Simulation, String, Timestamp) {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (key, end) = (simulation.find_key(PARTICIPANT), simulation.get_time() + lifetime);
    for first_index in (0..row_count).step_by(BATCH_ROW_COUNT) {
        let (mut puts, ttl) = (Transaction::new(), end - simulation.get_time());
        for index in first_index..first_index + BATCH_ROW_COUNT {
            puts.put(("holds", &key, &format!("{index:06}")), &Row::new()).set_ttl(ttl);
        }
        simulation.execute(0, &puts).unwrap();
    }
    (simulation, key, end)
}

fn count_scanned_rows(simulation: &mut Simulation, key: &str, scan: &Scan) -> usize {
    let mut transaction = Transaction::new();
    transaction.scan("holds", key, scan);
    let commit = simulation.execute(0, &transaction).unwrap();
    read_scan_result(&mut &commit.results[..]).unwrap().rows.len()
}

#[test]
fn scan_skips_a_mass_of_overdue_rows_and_finds_the_rows_written_among_them() {
    let (mut simulation, key, end) = create_expiring_rows();
    simulation.run_for(end + to_millis(20) - simulation.get_time());
    let start = simulation.get_time();
    assert_eq!(count_scanned_rows(&mut simulation, &key, &Scan::new()), 0);
    let latency = simulation.get_time() - start;
    assert!(latency < to_millis(100), "the scan took {latency:?}");

    let mut puts = Transaction::new();
    for sort_key in ["150000", "170000x", "199999"] {
        puts.put(("holds", &key, sort_key), &Row::new());
    }
    simulation.execute(0, &puts).unwrap();
    for is_reverse in [false, true] {
        let scan = Scan::new().with_reverse(is_reverse);
        assert_eq!(count_scanned_rows(&mut simulation, &key, &scan), 3);
        let scan = scan.with_start("160000").with_end("180000");
        assert_eq!(count_scanned_rows(&mut simulation, &key, &scan), 1);
    }
}

/// An expected failure: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the scan took")]
fn scan_behind_a_million_overdue_rows_is_as_fast_as_behind_fewer() {
    let (mut simulation, key, end) = create_expiring_rows_with(1_000_000, to_millis(25_000));
    simulation.run_for(end + to_millis(20) - simulation.get_time());
    let start = simulation.get_time();
    assert_eq!(count_scanned_rows(&mut simulation, &key, &Scan::new()), 0);
    let latency = simulation.get_time() - start;
    assert!(latency < to_millis(100), "the scan took {latency:?}");
}

#[test]
fn scan_skips_no_overdue_row_that_a_prepared_transaction_has_read() {
    let (mut simulation, key, end) = create_expiring_rows();
    simulation.run_for(end - simulation.get_time() - to_millis(20));
    intercept(&mut simulation, Verdict::Hold, |message| {
        get_commit_body(message).is_some_and(|body| !matches!(body, CommitBody::Prepare(_)))
    });
    let (mut guarded, mut scan) = (create_deposit(&simulation, &[HOME]), Transaction::new());
    guarded.check(("holds", &key, "020000")).if_exists(true);
    simulation.start_transaction(1, &guarded);
    simulation.run_for(to_millis(40));
    scan.scan("holds", &key, &Scan::new());
    let ticket = simulation.start_transaction(0, &scan);
    simulation.run_for(to_millis(150));
    assert!(!simulation.has_reply(ticket));
    simulation.clear_filter();
    simulation.release_held_messages();
    simulation.wait_for_transaction(ticket).unwrap();
}

#[test]
fn scan_in_a_participant_skips_a_mass_of_overdue_rows() {
    let (mut simulation, key, end) = create_expiring_rows();
    simulation.run_for(end + to_millis(20) - simulation.get_time());
    let (mut transaction, start) = (create_deposit(&simulation, &[HOME]), simulation.get_time());
    transaction.scan("holds", &key, &Scan::new());
    simulation.execute(0, &transaction).unwrap();
    let latency = simulation.get_time() - start;
    assert!(latency < to_millis(100), "the scan took {latency:?}");
}

#[test]
fn scan_skips_runs_of_overdue_rows_that_alternate_with_live_ones() {
    for is_reverse in [false, true] {
        let ((mut simulation, key, end), mut puts) = (create_expiring_rows(), Transaction::new());
        for index in (0..ROW_COUNT).step_by(100) {
            puts.put(("holds", &key, &format!("{index:06}")), &Row::new());
        }
        simulation.execute(0, &puts).unwrap();
        simulation.run_for(end + to_millis(20) - simulation.get_time());
        let (scan, start) = (Scan::new().with_reverse(is_reverse), simulation.get_time());
        assert_eq!(count_scanned_rows(&mut simulation, &key, &scan), ROW_COUNT / 100);
        let latency = simulation.get_time() - start;
        assert!(latency < to_millis(100), "the scan took {latency:?}");
    }
}

/// Commits a transaction whose scan skips the overdue rows and returns the row `x`, and drops its
/// `Commit`s. It puts a row with a lifetime, so its intent holds the operations.
fn create_intent_with_skipped_rows() -> (Simulation, String) {
    let ((mut simulation, key, end), mut puts) = (create_expiring_rows(), Transaction::new());
    for sort_key in ["x", "y"] {
        puts.put(("holds", &key, sort_key), &Row::new());
    }
    simulation.execute(0, &puts).unwrap();
    simulation.run_for(end + to_millis(20) - simulation.get_time());
    intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    let mut transaction = create_deposit(&simulation, &[HOME]);
    transaction.scan("holds", &key, &Scan::new().with_limit(1));
    transaction.put(("receipts", &key), &Row::new()).set_ttl(to_millis(60_000));
    let commit = simulation.execute(0, &transaction).unwrap();
    assert_eq!(read_scan_result(&mut &commit.results[..]).unwrap().rows[0].sort_key, b"x");
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 1);
    assert!(simulation.count_records(PARTICIPANT, Space::Rows) > ROW_COUNT / 2);
    (simulation, key)
}

#[test]
fn intent_keeps_no_skipped_row_from_being_read_as_absent_or_deleted() {
    let (mut simulation, key) = create_intent_with_skipped_rows();
    assert_eq!(simulation.read_row(("holds", &key, "199990")), None);
    assert_eq!(count_scanned_rows(&mut simulation, &key, &Scan::new()), 2);
    assert!(simulation.count_records(PARTICIPANT, Space::Rows) > ROW_COUNT / 2);
    simulation.run_for(to_millis(1000));
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Rows), 2);
}

#[test]
fn new_primary_locks_exactly_the_range_of_a_scan_that_has_skipped_rows() {
    let (mut simulation, key) = create_intent_with_skipped_rows();
    // No filter applies to a `Commit` within one server.
    let primaries = [HOME, PARTICIPANT].map(|id| simulation.find_primary(id).unwrap());
    let target = simulation.list_servers().into_iter().find(|id| !primaries.contains(id));
    simulation.migrate(PARTICIPANT, target.unwrap());
    let tickets = ["w", "z"].map(|sort_key| {
        let mut put = Transaction::new();
        put.put(("holds", &key, sort_key), &Row::new());
        simulation.start_transaction(1, &put)
    });
    simulation.run_for(to_millis(1000));
    assert_eq!(tickets.map(|ticket| simulation.has_reply(ticket)), [false, true]);
    simulation.clear_filter();
    tickets.into_iter().for_each(|ticket| _ = simulation.wait_for_transaction(ticket).unwrap());
    assert_eq!(count_scanned_rows(&mut simulation, &key, &Scan::new()), 4);
    assert!(simulation.read_row(("receipts", &key)).is_some());
}

#[test]
fn mass_of_locked_overdue_rows_does_not_block_the_deletion_of_later_ones() {
    let (mut simulation, key) = create_intent_with_skipped_rows();
    // A new primary does not know the skipped ranges, so the intent locks their rows.
    let primaries = [HOME, PARTICIPANT].map(|id| simulation.find_primary(id).unwrap());
    let target = simulation.list_servers().into_iter().find(|id| !primaries.contains(id));
    simulation.migrate(PARTICIPANT, target.unwrap());
    let row_count = simulation.count_records(PARTICIPANT, Space::Rows);
    assert!(row_count > ROW_COUNT / 2);
    let mut puts = Transaction::new();
    for index in 0..1000 {
        puts.put(("carts", &key, &index.to_string()), &Row::new()).set_ttl(to_millis(100));
    }
    simulation.execute(1, &puts).unwrap();
    simulation.run_for(to_millis(1500));
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Rows), row_count);

    simulation.clear_filter();
    simulation.run_for(to_millis(3000));
    // The receipt, `x` and `y`.
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Rows), 3);
}

#[test]
fn backup_settles_an_intent_that_has_skipped_rows() {
    let (mut simulation, _) = create_intent_with_skipped_rows();
    let backup = capture_before_clearing_filter(&mut simulation);
    let rows = backup.images.iter().flat_map(|image| image.snapshot.iterate_rows());
    // The deposit, the receipt, `x` and `y`.
    assert_eq!(rows.map(Result::unwrap).count(), 4);
}

#[test]
fn on_expire_creates_a_row_that_a_scan_has_skipped() {
    check_skipped_target(&[(150, false), (5, false), (150, true)]);
}

/// A new primary lacks the skipped ranges.
#[test]
fn earlier_on_expire_creates_a_row_that_a_scan_of_the_former_primary_has_skipped() {
    check_skipped_target(&[(5, true)]);
}

#[test]
fn target_that_outlives_its_hold_is_not_created_again_beside_a_backlog() {
    for changes_primary in [false, true] {
        let ((mut simulation, key, end), mut puts) = (create_expiring_rows(), Transaction::new());
        let (target, ttl) = (("limits", &key), end - simulation.get_time());
        puts.put(target, &Row::new().with("count", 2)).set_ttl(ttl + to_millis(10));
        puts.put(("carts", &key), &Row::new())
            .set_ttl(ttl + to_millis(5))
            .set_on_expire(&OnExpire::new().with_update("limits", "", [("count", -2)]));
        simulation.execute(0, &puts).unwrap();
        simulation.run_for(end + to_millis(20) - simulation.get_time());
        assert_eq!(count_scanned_rows(&mut simulation, &key, &Scan::new()), 0);
        if changes_primary {
            move_primary(&mut simulation);
        }
        simulation.run_for(to_millis(1500));
        assert_eq!(simulation.read_row(target), None, "changes_primary={changes_primary}");
    }
}

fn move_primary(simulation: &mut Simulation) {
    let primary = simulation.find_primary(PARTICIPANT).unwrap();
    let successor = simulation.list_servers().into_iter().find(|&id| id != primary);
    simulation.migrate(PARTICIPANT, successor.unwrap());
}

/// In each of `cases`, a hold expires that many ms after the mass of rows, and its target 10 ms after them.
fn check_skipped_target(cases: &[(u64, bool)]) {
    for &(hold_delay_ms, changes_primary) in cases {
        let ((mut simulation, key, end), mut puts) = (create_expiring_rows(), Transaction::new());
        let (target, hold) = (("holds", &key, "190000x"), ("carts", &key));
        let ttl = end - simulation.get_time();
        puts.put(target, &Row::new().with("count", 5)).set_ttl(ttl + to_millis(10));
        puts.put(hold, &Row::new())
            .set_ttl(ttl + to_millis(hold_delay_ms))
            .set_on_expire(&OnExpire::new().with_update("holds", "190000x", [("count", 2)]));
        simulation.execute(0, &puts).unwrap();
        simulation.run_for(end + to_millis(20) - simulation.get_time());
        assert_eq!(count_scanned_rows(&mut simulation, &key, &Scan::new()), 0);
        if changes_primary {
            move_primary(&mut simulation);
        }
        // A request applies the later `on_expire`, and one sweep meets both the earlier one and its row.
        if hold_delay_ms > 10 {
            simulation.run_for(end + to_millis(160) - simulation.get_time());
            assert_eq!(simulation.read_row(hold), None);
        }
        assert!(simulation.count_records(PARTICIPANT, Space::Rows) > ROW_COUNT / 4);
        simulation.run_for(to_millis(1500));
        assert_eq!(
            simulation.read_row(target),
            Some(Row::new().with("count", 2)),
            "hold_delay_ms={hold_delay_ms}, changes_primary={changes_primary}"
        );
    }
}
