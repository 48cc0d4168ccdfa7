//! A capture whose source returns to disk snapshots, in each state of the capture (R59).

use stampede_backup::capture::CaptureEvent;
use stampede_client::Target;
use stampede_protocol::client::RequestBody;
use stampede_protocol::frame::encode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::log_read::LogRead;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::CaptureDriver;
use stampede_sim::{Body, DiskDamage, DiskSnapshot, Message, Options, Simulation, Verdict};

use crate::support::*;

const LATER_ROW_COUNT: usize = 30;

/// Commits `count` transactions, each with one row in all of `partitions`. Returns the last timestamp.
fn put_rows(
    simulation: &mut Simulation,
    partitions: &[PartitionId],
    prefix: &str,
    count: usize,
) -> CommitTimestamp {
    let put_row = |number| {
        let (mut put, sort_key) = (Transaction::new(), format!("{prefix}-{number}"));
        for &partition in partitions {
            put.put((TABLE, &simulation.find_key(partition), &*sort_key), &Row::new());
        }
        simulation.execute(1, &put).unwrap().timestamp
    };
    (0..count).map(put_row).last().unwrap()
}

fn snapshot_disks(simulation: &mut Simulation) -> Vec<DiskSnapshot> {
    simulation.run_for(to_millis(500));
    simulation.list_servers().into_iter().map(|server| simulation.snapshot_disk(server)).collect()
}

fn roll_back_disks(simulation: &mut Simulation, snapshots: Vec<DiskSnapshot>) {
    let servers = simulation.list_servers();
    servers.iter().for_each(|&server| simulation.cut_power(server));
    simulation.record_cluster_rollback();
    for (&server, snapshot) in servers.iter().zip(snapshots) {
        simulation.damage_disk(server, DiskDamage::RollBack(snapshot));
        simulation.start_server(server);
    }
    simulation.wait_until_healthy();
    simulation.restart_client(1, 0);
}

fn is_log_read(message: &Message, partition: PartitionId) -> bool {
    message.partition == partition
        && matches!(&message.body, Body::Request(request)
            if matches!(request.body, RequestBody::Transaction(TransactionRequest::ReadLog(_))))
}

/// Runs `capture` until it has emitted a record that contains `text`.
fn wait_for_record(capture: &mut CaptureDriver, simulation: &mut Simulation, text: &[u8]) {
    let has_text = |event: &CaptureEvent| {
        matches!(event, CaptureEvent::Image(_, records) | CaptureEvent::Log(_, records)
            if records.windows(text.len()).any(|window| window == text))
    };
    for _ in 0..50_000 {
        if capture.events.iter().any(has_text) {
            return;
        }
        capture.run_for(simulation, to_millis(1));
    }
    panic!("the capture has not emitted the record");
}

/// Counts the rows of each partition at `timestamp` whose sort key starts with `prefix`.
fn count_rows(capture: &CaptureDriver, timestamp: CommitTimestamp, prefix: &[u8]) -> Vec<usize> {
    let images = capture.load_backup(timestamp).images;
    let rows = images.iter().map(|image| image.snapshot.iterate_rows());
    rows.map(|rows| {
        rows.filter(|row| row.as_ref().unwrap().key.sort_key.starts_with(prefix)).count()
    })
    .collect()
}

/// Writes a history that is longer than the undone one, and asserts that the next cut holds only that.
#[track_caller]
fn assert_only_later_rows(capture: &mut CaptureDriver, simulation: &mut Simulation) {
    let timestamp = put_rows(simulation, &[HOME], "later", LATER_ROW_COUNT);
    simulation.clear_filter();
    let cut = capture.wait_for_cut(simulation, timestamp);
    let row_counts =
        [&b"undone"[..], b"later"].map(|prefix| count_rows(capture, cut.timestamp, prefix)[0]);
    assert_eq!(row_counts, [0, LATER_ROW_COUNT]);
}

#[test]
fn rollback_before_the_first_page_replaces_the_image() {
    let mut simulation = create_cluster(Options::new(1, 3));
    // Its lease keeps the log of the later history.
    start_capture(&mut simulation);
    let snapshots = snapshot_disks(&mut simulation);
    put_rows(&mut simulation, &[HOME], "undone", 10);
    simulation.restart_client(0, 0);
    intercept(&mut simulation, Verdict::Drop, |message| is_log_read(message, HOME));
    let mut capture = CaptureDriver::start(&mut simulation);
    // The first page arrives before the capture notices the failure of the stream.
    capture.source_timeout = to_millis(10_000);
    wait_for_record(&mut capture, &mut simulation, b"undone-9");
    capture.run_for(&mut simulation, to_millis(600));
    roll_back_disks(&mut simulation, snapshots);
    assert_only_later_rows(&mut capture, &mut simulation);
}

#[test]
fn rollback_replaces_an_image_from_before_any_lease() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let snapshots = snapshot_disks(&mut simulation);
    put_rows(&mut simulation, &[HOME], "undone", 10);
    intercept(&mut simulation, Verdict::Drop, |message| is_log_read(message, HOME));
    let mut capture = CaptureDriver::start(&mut simulation);
    // The first page arrives before the capture notices the failure of the stream.
    capture.source_timeout = to_millis(10_000);
    wait_for_record(&mut capture, &mut simulation, b"undone-9");
    capture.run_for(&mut simulation, to_millis(600));
    roll_back_disks(&mut simulation, snapshots);
    // The lease of another reader keeps the log of the later history.
    simulation.clear_filter();
    let mut bytes = Vec::new();
    encode(&mut bytes, &LogRead::default());
    let body = RequestBody::Transaction(TransactionRequest::ReadLog(&bytes));
    simulation.call(Target::Primary(HOME), &body).unwrap();
    intercept(&mut simulation, Verdict::Drop, |message| is_log_read(message, HOME));
    assert_only_later_rows(&mut capture, &mut simulation);
}

#[test]
fn rollback_discards_the_entries_from_a_follower() {
    for restarts_command in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let mut capture = start_capture(&mut simulation);
        capture.save_position();
        let snapshots = snapshot_disks(&mut simulation);
        put_rows(&mut simulation, &[HOME], "undone", 10);
        // The new primary has only the entries after its image.
        let follower = simulation.get_members(HOME)[1];
        simulation.cut_power(follower);
        simulation.damage_disk(follower, DiskDamage::Erase);
        simulation.start_server(follower);
        simulation.wait_until_healthy();
        simulation.migrate(HOME, follower);
        capture.restart_command(&mut simulation);
        wait_for_record(&mut capture, &mut simulation, b"undone-9");
        assert_eq!(capture.count_images(), simulation.list_partitions().len());
        intercept(&mut simulation, Verdict::Drop, |message| is_log_read(message, HOME));
        capture.save_position();
        roll_back_disks(&mut simulation, snapshots);
        if restarts_command {
            capture.restart_command(&mut simulation);
        }
        assert_only_later_rows(&mut capture, &mut simulation);
    }
}

#[test]
fn no_cut_joins_partitions_from_before_and_after_a_rollback() {
    let mut simulation = create_cluster(Options { partition_count: 2, ..Options::new(1, 3) });
    let mut capture = start_capture(&mut simulation);
    let snapshots = snapshot_disks(&mut simulation);
    // The position of PARTICIPANT stays valid in both histories.
    intercept(&mut simulation, Verdict::Drop, |message| is_log_read(message, PARTICIPANT));
    put_rows(&mut simulation, &[HOME, PARTICIPANT], "undone", 1);
    wait_for_record(&mut capture, &mut simulation, b"undone-0");
    capture.run_for(&mut simulation, to_millis(200));
    intercept(&mut simulation, Verdict::Drop, |message| is_log_read(message, HOME));
    roll_back_disks(&mut simulation, snapshots);
    capture.run_for(&mut simulation, to_millis(4000));
    assert_only_later_rows(&mut capture, &mut simulation);
    for cut in capture.iterate_cuts() {
        let row_counts = count_rows(&capture, cut.timestamp, b"undone");
        assert_eq!(row_counts[0], row_counts[1], "{cut:?}");
    }
}
