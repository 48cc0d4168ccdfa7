//! A log that has filled its file system frees the records that its first checkpoints replace.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::frame::{decode, write_frame};
use stampede_protocol::id::PartitionId;
use stampede_wal::{
    DiskBatch, FileSystem, ImageKind, ImageRecordKind, LogOptions, MemoryFileSystem, Recovery,
    SpaceSample, WalError, WalWriter,
};

use crate::support::*;

const PARTITION_COUNT: u64 = 40;
/// The records of the full log have the numbers below this, and the checkpoints the next ones.
const RECORD_COUNT: u64 = 5 * PARTITION_COUNT;
const END_NUMBER: u64 = RECORD_COUNT + PARTITION_COUNT;

type Log = WalWriter<MemoryFileSystem>;

/// Returns bytes that do not compress.
fn create_content(number: u64) -> Vec<u8> {
    SmallRng::seed_from_u64(number).random_iter().take(700).collect()
}

/// Returns whether the record `number` has become durable.
fn write_record(log: &mut Log, number: u64, start_segment: Option<u64>) -> bool {
    let partition = PartitionId::from_index((number % PARTITION_COUNT) as usize);
    let mut batch = DiskBatch {
        cluster_record: (number == 0).then(Vec::new),
        checkpoints: Vec::from_iter(start_segment.map(|segment| (partition, segment))),
        partition_total: PARTITION_COUNT as usize,
        ..DiskBatch::default()
    };
    write_frame(&mut batch.records, partition, &(number, create_content(number)));
    append_batch(log, batch);
    (0..12).any(|_| log.flush_blocking().is_ok())
}

/// Returns the log, the numbers of its records and whether it has reported damage.
fn replay_log(disk: &MemoryFileSystem) -> (Log, Vec<u64>, bool) {
    let options = LogOptions { segment_bytes: 8 * SEGMENT_BYTES, ..create_options(true, 1) };
    let (mut recovery, mut is_damaged) = (Recovery::open(disk.clone(), options).unwrap(), false);
    loop {
        let mut numbers = Vec::new();
        let result = recovery.replay(|segment| {
            for record in segment.iterate_records() {
                let (number, content): (u64, &[u8]) = decode(record.body).unwrap();
                assert_eq!(content.len(), 700);
                numbers.push(number);
            }
        });
        assert!(numbers.is_sorted_by(|first, second| first < second));
        match result {
            Ok(()) => return (recovery.finish().unwrap(), numbers, is_damaged),
            Err(WalError::Damaged { .. }) => is_damaged = true,
            Err(error) => panic!("{error}"),
        }
    }
}

fn create_full_disk(seed: u64) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(seed);
    let (mut log, ..) = replay_log(&disk);
    assert!((0..RECORD_COUNT).all(|number| write_record(&mut log, number, None)));
    log.close().unwrap();
    for name in disk.list_files().unwrap() {
        let mut is_spare = false;
        disk.edit_file(&name, |content| {
            is_spare = name.starts_with("wal-") && content.iter().all(|&byte| byte == 0);
            // A real manifest has space for thousands of files.
            if name.starts_with("manifest") {
                content.resize(16 << 10, 0);
            }
        })
        .unwrap();
        if is_spare {
            disk.remove_file(&name).unwrap();
        }
    }
    disk.sync_directory().unwrap();
    disk.set_out_of_space(true);
    disk
}

/// Writes checkpoints up to `end_number`, and returns the number of the first one that is not durable.
fn write_checkpoints(log: &mut Log, end_number: u64) -> u64 {
    let metrics = log.get_metrics();
    let segment = (metrics.disk_bytes - metrics.spare_bytes) / (8 * SEGMENT_BYTES);
    (RECORD_COUNT..end_number)
        .find(|&number| !write_record(log, number, Some(segment)))
        .unwrap_or(end_number)
}

/// Returns the partitions that have neither their checkpoint nor all earlier records in `numbers`.
fn list_incomplete_partitions(numbers: &[u64]) -> Vec<u64> {
    let has_record = |number| numbers.binary_search(&number).is_ok();
    let is_complete = |partition| {
        has_record(RECORD_COUNT + partition)
            || (partition..RECORD_COUNT).step_by(PARTITION_COUNT as usize).all(has_record)
    };
    (0..PARTITION_COUNT).filter(|&partition| !is_complete(partition)).collect()
}

#[test]
fn full_log_completes_a_cycle_that_exceeds_its_free_space() {
    let disk = create_full_disk(0);
    let full_bytes = disk.get_byte_count();
    let (mut log, ..) = replay_log(&disk);
    assert_eq!(write_checkpoints(&mut log, END_NUMBER), END_NUMBER);
    log.close().unwrap();
    assert_eq!(replay_log(&disk).1, Vec::from_iter(RECORD_COUNT..END_NUMBER));
    assert!(disk.get_byte_count() < full_bytes * 2 / 3);
}

#[test]
fn failed_allocation_leaves_the_free_space_to_the_compaction() {
    let disk = create_full_disk(0);
    // The directory of an earlier release has no scratch file.
    disk.remove_file("scratch").unwrap();
    disk.enable_partial_allocation();
    let (mut log, ..) = replay_log(&disk);
    assert_eq!(write_checkpoints(&mut log, END_NUMBER), END_NUMBER);
    log.close().unwrap();
    assert_eq!(replay_log(&disk).1, Vec::from_iter(RECORD_COUNT..END_NUMBER));
}

#[test]
#[should_panic = "no checkpoint fits"]
fn full_log_without_a_scratch_file_or_unused_ends_completes_a_cycle() {
    let disk = create_full_disk(0);
    disk.remove_file("scratch").unwrap();
    for name in disk.list_files().unwrap().iter().filter(|name| name.starts_with("wal-")) {
        let remove_unused_end = |content: &mut Vec<u8>| {
            let length = content.iter().rposition(|&byte| byte != 0).unwrap() + 1;
            content.truncate(length.next_multiple_of(MemoryFileSystem::BLOCK_BYTES));
        };
        disk.edit_file(name, remove_unused_end).unwrap();
    }
    let (mut log, _, is_damaged) = replay_log(&disk);
    assert!(!is_damaged);
    assert_eq!(write_checkpoints(&mut log, END_NUMBER), END_NUMBER, "no checkpoint fits");
}

#[test]
fn scratch_file_is_allocated_when_space_returns() {
    let disk = create_full_disk(0);
    disk.remove_file("scratch").unwrap();
    let (mut log, ..) = replay_log(&disk);
    assert!(disk.get_file_length("scratch").is_err());
    disk.set_out_of_space(false);
    assert_eq!(write_checkpoints(&mut log, END_NUMBER), END_NUMBER);
    assert_eq!(disk.get_file_length("scratch").unwrap(), 2 * SEGMENT_BYTES);
}

#[test]
fn failure_at_any_point_of_a_compaction_loses_no_record() {
    for operation_count in (0..150).chain((150..2500).step_by(37)) {
        for inject_failure in [MemoryFileSystem::fail_after, MemoryFileSystem::fail_once_after] {
            let disk = create_full_disk(operation_count);
            let (mut log, ..) = replay_log(&disk);
            inject_failure(&disk, operation_count);
            let end_number = write_checkpoints(&mut log, END_NUMBER - 1);
            drop(log);
            disk.lose_power();
            let (_, numbers, is_damaged) = replay_log(&disk);
            assert!(!is_damaged, "operation {operation_count}");
            assert_eq!(list_incomplete_partitions(&numbers), [0; 0], "operation {operation_count}");
            assert!((RECORD_COUNT..end_number).all(|number| numbers.contains(&number)));
        }
    }
}

#[test]
fn damage_before_or_after_a_compaction_is_reported() {
    for is_compacted_first in [false, true] {
        let original = create_full_disk(0);
        let compact_log = |disk| write_checkpoints(&mut replay_log(&disk).0, END_NUMBER - 10);
        if is_compacted_first {
            compact_log(original.clone());
        }
        for name in original.list_files().unwrap().iter().filter(|name| name.starts_with("wal-")) {
            for offset in [0, 100] {
                let (disk, mut has_content) = (original.duplicate(), false);
                let flip_bit = |content: &mut Vec<u8>| {
                    has_content = content.len() > 700 && content.iter().any(|&byte| byte != 0);
                    content.iter_mut().skip(offset).take(1).for_each(|byte| *byte ^= 1);
                };
                disk.edit_file(name, flip_bit).unwrap();
                if !is_compacted_first {
                    compact_log(disk.clone());
                }
                let (_, numbers, is_damaged) = replay_log(&disk);
                assert!(is_damaged || !has_content, "{name} at {offset}");
                // The next group may not name the partitions of all groups in a destroyed fragment.
                let is_bounded = list_incomplete_partitions(&numbers).len() <= 4;
                assert!(is_bounded || is_compacted_first && offset == 0, "{name} at {offset}");
            }
        }
    }
}

#[test]
fn crashes_during_one_checkpoint_do_not_fill_the_file_system() {
    check_crashes_during_one_checkpoint(false);
}

#[test]
#[should_panic = "no space after"]
fn crashes_during_one_checkpoint_leave_no_space_to_a_growing_file() {
    check_crashes_during_one_checkpoint(true);
}

fn check_crashes_during_one_checkpoint(has_growing_file: bool) {
    const PART_COUNT: u8 = 30;
    let decode_image_record = |body: &[u8]| {
        let kind = match body[0] {
            0 => ImageRecordKind::Begin,
            PART_COUNT => ImageRecordKind::End,
            _ => ImageRecordKind::Content,
        };
        Some((ImageKind::Checkpoint, kind))
    };
    let options = LogOptions {
        segment_bytes: 8 * SEGMENT_BYTES,
        decode_image_record,
        ..create_options(true, 1)
    };
    let (disk, mut complete_count) = (MemoryFileSystem::new(0), 0);
    for name in ["manifest", "manifest.copy"] {
        disk.open_file(name, 16 << 10).unwrap();
    }
    for start_index in 0..40 {
        let (mut recovery, mut parts) =
            (Recovery::open(disk.clone(), options).unwrap(), Vec::new());
        recovery
            .replay(|segment| parts.extend(segment.iterate_records().map(|record| record.body[0])))
            .unwrap();
        let images = parts.chunk_by(|_, &next| next > 0);
        assert_eq!(
            images.filter(|image| image.iter().copied().eq(0..=PART_COUNT)).count(),
            complete_count
        );
        let (mut log, is_complete) = (recovery.finish().unwrap(), start_index % 38 == 0);
        let is_growing = has_growing_file && start_index >= 4;
        if is_growing {
            log.reopen_last_segment(0).unwrap();
        }
        disk.set_out_of_space(start_index >= 4);
        for part in 0..=PART_COUNT - u8::from(!is_complete) {
            let mut batch = DiskBatch { cluster_record: Some(Vec::new()), ..DiskBatch::default() };
            write_frame(
                &mut batch.records,
                PartitionId(0),
                &(part, (part > 0).then(|| create_content(part.into()))),
            );
            append_batch(&mut log, batch);
            let is_durable = if is_growing {
                flush_beside_growing_file(&mut log, &disk)
            } else {
                (0..12).any(|_| log.flush_blocking().is_ok())
            };
            assert!(is_durable, "no space after {start_index} crashes");
        }
        complete_count += usize::from(is_complete);
        disk.lose_power();
    }
}

#[test]
fn dropped_short_segments_do_not_count_as_free_space() {
    const SEGMENT_COUNT: u64 = 20;
    let options = LogOptions { segment_bytes: 16 * SEGMENT_BYTES, ..create_options(true, 1) };
    let sample_space = |log: &mut Log| {
        let available_bytes = log.get_metrics().disk_bytes;
        log.update_space(SpaceSample {
            data_bytes: 0,
            capacity_bytes: available_bytes,
            available_bytes,
        });
    };
    for is_restarted in [false, true] {
        let disk = MemoryFileSystem::new(0);
        let write_segment = |number| {
            disk.set_out_of_space(number > 2);
            let (mut log, _) = open_log(disk.clone(), options).unwrap();
            append_batch(&mut log, create_batch(number));
            assert!((0..9).any(|_| log.flush_blocking().is_ok()), "no space for batch {number}");
            log
        };
        (1..SEGMENT_COUNT).map(write_segment).for_each(drop);
        let mut log = write_segment(SEGMENT_COUNT);
        if is_restarted {
            log = open_log(disk.clone(), options).unwrap().0;
        }
        sample_space(&mut log);
        let partitions = (0..PARTITION_TOTAL).map(PartitionId::from_index);
        let checkpoints = partitions.map(|partition| (partition, SEGMENT_COUNT - 1)).collect();
        append_batch(
            &mut log,
            DiskBatch { checkpoints, partition_total: PARTITION_TOTAL, ..DiskBatch::default() },
        );
        for sample_count in 1..=2 {
            let metrics = log.get_metrics();
            assert_eq!(metrics.disk_bytes - metrics.spare_bytes, options.segment_bytes);
            let credit_bytes = log.compute_pressure(0).credit_bytes as usize;
            assert!(
                credit_bytes < disk.get_byte_count(),
                "credit_bytes={credit_bytes}, sample_count={sample_count}, is_restarted={is_restarted}"
            );
            sample_space(&mut log);
        }
    }
}
