//! Scans of a partition key whose rows have expired together.

use stampede_protocol::result::read_scan_result;
use stampede_protocol::time::Timestamp;

use super::*;

const BATCH_ROW_COUNT: usize = 4000;
const ROW_COUNT: usize = 50 * BATCH_ROW_COUNT;

/// Returns a cluster, a partition key of `PARTICIPANT`, and the time at which all of its rows expire.
fn create_expiring_rows() -> (Simulation, String, Timestamp) {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (key, end) = (simulation.find_key(PARTICIPANT), simulation.get_time() + to_millis(5000));
    for first_index in (0..ROW_COUNT).step_by(BATCH_ROW_COUNT) {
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

/// Expected to fail: a participant deletes the overdue rows before it votes.
#[test]
#[should_panic(expected = "the scan took")]
fn scan_in_a_participant_skips_a_mass_of_overdue_rows() {
    let (mut simulation, key, end) = create_expiring_rows();
    simulation.run_for(end + to_millis(20) - simulation.get_time());
    let (mut transaction, start) = (create_deposit(&simulation, &[HOME]), simulation.get_time());
    transaction.scan("holds", &key, &Scan::new());
    simulation.execute(0, &transaction).unwrap();
    let latency = simulation.get_time() - start;
    assert!(latency < to_millis(100), "the scan took {latency:?}");
}
