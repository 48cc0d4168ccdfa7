//! `backup` and `restore`, which are abandoned and repeated.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use stampede_backup::capture::Cut;
use stampede_client::machine::Reply;
use stampede_protocol::mutation::{Space, VersionedMutation};

use super::orders::{OrderRows, parse_order_number};
use super::race::Race;
use crate::Ticket;
use crate::operator::{Backup, CaptureDriver, PartitionImage, RestoreStream};

/// The number of cuts that are compared with the orders, each at two timestamps.
const CHECKED_CUT_COUNT: usize = 12;
/// The attempts after which the faults end, and those after which a command counts as stuck.
const FAULTY_ATTEMPT_COUNT: u64 = 4;
const MAX_ATTEMPT_COUNT: u64 = 12;
/// The steps after which an attempt is abandoned: at least 3 seconds.
const MAX_STEP_COUNT: usize = 100;

/// Runs a continuous backup, which is killed and resumed. Asserts that each cut holds exactly the orders up to
/// its timestamp (R32), and all that were acknowledged before the capture began. Returns one of the cuts.
pub fn capture_backup(race: &mut Race) -> Backup {
    let mut capture = CaptureDriver::start(race.simulation);
    race.run_steps(10);
    let earlier_numbers = race.orders.list_committed();
    for _ in 0..race.rng.random_range(0..MAX_STEP_COUNT) {
        for _ in 0..4 {
            race.orders.start_order(race.simulation, &mut race.rng);
            capture.run_for(race.simulation, Duration::from_millis(race.rng.random_range(0..5)));
        }
        race.run_step();
        match race.rng.random_range(0..16) {
            0 => capture.restart_command(race.simulation),
            1..8 => capture.save_position(),
            _ => {}
        }
    }
    race.end_faults();
    capture.save_position();
    capture.restart_command(race.simulation);
    race.audit_orders();
    capture
        .wait_for_cut(race.simulation, race.orders.iterate_timestamps().max().unwrap_or_default());
    race.interrupt_command();
    let cuts = capture.iterate_cuts().choose_multiple(&mut race.rng, CHECKED_CUT_COUNT);
    let mut backups = Vec::new();
    for Cut { min_timestamp, timestamp, .. } in cuts {
        let included = race
            .orders
            .iterate_timestamps()
            .filter(|order| (min_timestamp..=timestamp).contains(order));
        for timestamp in [included.choose(&mut race.rng).unwrap_or(min_timestamp), timestamp] {
            let backup = capture.load_backup(timestamp);
            let rows = collect_order_rows(&backup);
            race.orders.check_rows(&rows, &earlier_numbers);
            race.orders.check_prefix(&rows, timestamp);
            backups.push(backup);
        }
    }
    backups.into_iter().choose(&mut race.rng).expect("the capture has a cut")
}

fn collect_order_rows(backup: &Backup) -> OrderRows {
    let mut rows = OrderRows::new();
    for image in &backup.images {
        let keys = image.snapshot.iterate_rows().map(|row| row.expect("the row is valid").key);
        let numbers = keys.filter_map(|key| parse_order_number(key.group, key.sort_key));
        rows.extend(numbers.map(|number| (image.partition, number)));
    }
    rows
}

/// Restores `backup`, and asserts that a partition keeps the image once that is acknowledged.
pub fn restore_backup(race: &mut Race, backup: &Backup) {
    race.has_clients = false;
    let mut remaining_images: Vec<_> = backup.images.iter().collect();
    for stream_id in 1..=MAX_ATTEMPT_COUNT {
        if stream_id > FAULTY_ATTEMPT_COUNT {
            race.end_faults();
            race.simulation.wait_until_healthy();
        }
        remaining_images.retain(|image| !try_restore(race, RestoreStream { image, stream_id }));
    }
    assert!(
        remaining_images.is_empty(),
        "the restore failed\n{}",
        race.simulation.describe_cluster()
    );
    race.simulation.audit();
    backup.images.iter().for_each(|image| compare_rows(race, image));
}

/// Returns whether the partition has acknowledged the image, of this stream or of an earlier one.
fn try_restore(race: &mut Race, stream: RestoreStream) -> bool {
    let (simulation, partition) = (&*race.simulation, stream.image.partition);
    let primary = simulation.find_primary(partition);
    let status = primary.and_then(|server| simulation.get_replica_status(server, partition));
    let ticket = if let Some(stream_id) = status.and_then(|status| status.restore_stream_id) {
        RestoreStream { stream_id, ..stream }.send_end(race.simulation)
    } else {
        let ticket = stream.send_records(race.simulation);
        if !wait_for_success(race, ticket) {
            return false;
        }
        stream.send_end(race.simulation)
    };
    race.inject_fault_at_mark("backup restored");
    race.inject_fault_at_mark("primary elected");
    wait_for_success(race, ticket)
}

/// Returns whether the request succeeds before the operator interrupts the command.
fn wait_for_success(race: &mut Race, ticket: Ticket) -> bool {
    let max_step_count =
        if race.draw_fault() { race.rng.random_range(0..5) } else { MAX_STEP_COUNT };
    if race.run_steps_until(max_step_count, |simulation| simulation.has_reply(ticket)) {
        return matches!(race.simulation.wait_for_reply(ticket), Reply::Call(Ok(_)));
    }
    race.interrupt_command();
    false
}

fn compare_rows(race: &mut Race, PartitionImage { partition, snapshot, .. }: &PartitionImage) {
    fn describe_row(record: VersionedMutation<'_>) -> Option<(&[u8], &[u8], u64)> {
        let VersionedMutation { version, mutation } = record;
        (mutation.space == Space::Rows).then_some((mutation.group, mutation.sort_key, version))
    }
    let expected: BTreeSet<_> = snapshot.iterate_records().filter_map(describe_row).collect();
    let records = race.wait_for_primary(*partition).get_state().iterate_records();
    let actual = records.filter_map(describe_row).collect();
    assert!(expected == actual, "partition {partition} does not hold the rows of the backup");
}
