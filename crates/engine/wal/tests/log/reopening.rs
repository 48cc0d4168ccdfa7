//! On a full file system, a start continues the last segment.

use stampede_protocol::id::PartitionId;
use stampede_wal::{DiskBatch, LogOptions, MemoryFileSystem, WalError, WalWriter};

use crate::support::*;

const FIRST_SEGMENT: &str = "wal-000001.log";

fn reopen_log(disk: &MemoryFileSystem) -> (WalWriter<MemoryFileSystem>, Vec<u64>) {
    let options = LogOptions { segment_bytes: 16 * SEGMENT_BYTES, ..create_options(true, 1) };
    let (mut log, numbers) = open_log(disk.clone(), options).unwrap();
    log.reopen_last_segment(0).unwrap();
    (log, numbers)
}

/// Writes the batches 1 to `batch_count`, and erases the watermark.
fn create_disk(batch_count: u64) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(0);
    let (mut log, _) = reopen_log(&disk);
    (1..=batch_count).for_each(|number| _ = sync_batch(&mut log, create_batch(number)));
    disk.edit_file("watermark", |content| content.fill(0)).unwrap();
    disk
}

/// Returns the offset of the group `group_index` in the segment `content`.
fn find_group(content: &[u8], group_index: usize) -> usize {
    let has_marker = |&offset: &usize| content[offset..].starts_with(&content[..8]);
    (0..content.len()).filter(has_marker).nth(group_index).unwrap()
}

#[test]
fn restarts_leave_no_space_to_a_growing_file() {
    let disk = create_disk(1);
    disk.set_out_of_space(true);
    for number in 2..45 {
        let (mut log, numbers) = reopen_log(&disk);
        assert_eq!(numbers, Vec::from_iter(1..number));
        append_batch(&mut log, create_batch(number));
        assert!(flush_beside_growing_file(&mut log, &disk), "no space for batch {number}");
        disk.lose_power();
    }
}

#[test]
fn dropped_groups_do_not_return_in_a_reopened_segment() {
    let (disk, mut original) = (create_disk(4), Vec::new());
    // The blocks of the last two groups are unreadable during one replay.
    let hide_groups = |content: &mut Vec<u8>| {
        original = content.clone();
        content[find_group(&original, 2)..].fill(0);
    };
    disk.edit_file(FIRST_SEGMENT, hide_groups).unwrap();
    let (mut log, numbers) = open_log(disk.clone(), create_options(true, 1)).unwrap();
    assert_eq!(numbers, [1, 2]);
    disk.edit_file(FIRST_SEGMENT, |content| *content = original).unwrap();
    log.reopen_last_segment(0).unwrap();
    assert_eq!(reopen_log(&disk).1, [1, 2]);
}

#[test]
fn damage_to_the_last_group_of_a_reopened_segment_is_reported() {
    let disk = create_disk(3);
    reopen_log(&disk);
    let destroy_group = |content: &mut Vec<u8>| {
        let offset = find_group(content, 2);
        content[offset..].fill(0);
    };
    disk.edit_file(FIRST_SEGMENT, destroy_group).unwrap();
    assert!(matches!(read_numbers(&disk, true), Err(WalError::Damaged { .. })));
}

#[test]
fn records_after_a_switch_in_a_reopened_segment_are_replayed() {
    let disk = create_disk(2);
    let batch = DiskBatch { partition_total: 4, ..DiskBatch::default() };
    sync_batch(&mut reopen_log(&disk).0, add_switch(batch, PartitionId(2)));
    assert_eq!(reopen_log(&disk).1, [1]);
    sync_batch(&mut reopen_log(&disk).0, create_batch(2));
    assert_eq!(reopen_log(&disk).1, [1, 2]);
}
