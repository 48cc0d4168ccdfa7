//! Damage is detected, and costs only the partitions whose records it may have destroyed.

use std::os::unix::fs::FileExt;

use stampede_protocol::id::PartitionId;
use stampede_wal::{
    DiskBatch, EncodedBatch, FileSystem, LogOptions, MemoryFileSystem, OsFileSystem, Recovery,
    WalError, WalWriter,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::support::*;

const FIRST_SEGMENT: &str = "wal-000001.log";
const BLOCK_BYTES: usize = OsFileSystem::BLOCK_BYTES;

struct Replay<F: FileSystem> {
    log: WalWriter<F>,
    numbers: Vec<u64>,
    damaged_file: Option<String>,
}

impl<F: FileSystem> Replay<F> {
    fn new(file_system: F) -> Self {
        let options = LogOptions {
            segment_bytes: 1024 * F::BLOCK_BYTES as u64,
            reader_thread_count: 2,
            ..LogOptions::new(true, 2)
        };
        let mut recovery = Recovery::open(file_system, options).unwrap();
        let (numbers, damaged_file) = match replay_numbers(&mut recovery) {
            Err(WalError::Damaged { file_name, .. }) => {
                (replay_numbers(&mut recovery), Some(file_name))
            }
            result => (result, None),
        };
        Self { numbers: numbers.unwrap(), log: recovery.finish().unwrap(), damaged_file }
    }

    /// Returns which of the batches 1 to `count` are missing. Any loss must have been reported.
    fn list_lost_numbers(&self, count: u64) -> Vec<u64> {
        let lost_numbers =
            Vec::from_iter((1..=count).filter(|number| !self.numbers.contains(number)));
        assert_eq!(self.damaged_file.is_some(), !lost_numbers.is_empty(), "lost {lost_numbers:?}");
        lost_numbers
    }
}

/// A real directory in which batch `n` of 40 fills block `n - 1` of the first segment.
struct RealLog(tempfile::TempDir);

impl RealLog {
    const BATCH_COUNT: u64 = 40;

    fn new() -> Self {
        let real_log = Self(tempfile::tempdir().unwrap());
        let mut log = real_log.replay_log().log;
        for number in 1..=Self::BATCH_COUNT {
            sync_batch(&mut log, create_batch(number));
        }
        real_log
    }

    fn replay_log(&self) -> Replay<OsFileSystem> {
        Replay::new(OsFileSystem::open(self.0.path()).unwrap())
    }

    fn overwrite_batches(&self, numbers: &[u64], byte: u8) {
        let file =
            std::fs::File::options().write(true).open(self.0.path().join(FIRST_SEGMENT)).unwrap();
        for number in numbers {
            file.write_all_at(&[byte; BLOCK_BYTES], (number - 1) * BLOCK_BYTES as u64).unwrap();
        }
    }
}

fn flip_record_bit(disk: &MemoryFileSystem, number: u64) {
    let flip_bit = |content: &mut Vec<u8>| {
        let offset = memchr::memmem::find(content, format!("{number:08}").as_bytes());
        content[offset.unwrap()] ^= 1;
    };
    disk.edit_file(FIRST_SEGMENT, flip_bit).unwrap();
}

#[test]
fn any_flipped_bit_costs_at_most_one_partition_and_is_then_reported() {
    for is_closed in [true, false] {
        let original = MemoryFileSystem::new(0);
        let mut log = write_batches(original.clone(), true, 30);
        if is_closed {
            log.close().unwrap();
        }
        let mut damage_count = 0;
        for name in original.list_files().unwrap() {
            for offset in (0..SEGMENT_BYTES as usize).step_by(3) {
                let disk = original.duplicate();
                let flip_bit = |content: &mut Vec<u8>| {
                    content.iter_mut().skip(offset).take(1).for_each(|byte| *byte ^= 4);
                };
                disk.edit_file(&name, flip_bit).unwrap();
                let lost_numbers = Replay::new(disk).list_lost_numbers(30);
                assert!(lost_numbers.len() <= 1, "{name} at {offset} loses {lost_numbers:?}");
                damage_count += lost_numbers.len();
            }
        }
        assert!(damage_count > 1000);
    }
}

#[test]
fn damaged_record_costs_the_earlier_records_of_its_partition_and_no_other_of_its_batch() {
    let disk = MemoryFileSystem::new(0);
    let mut log = write_batches(disk.clone(), true, 4);
    let create_frame = |number, partition: PartitionId| {
        let mut frame = create_batch(number).records;
        frame[4..6].copy_from_slice(&partition.0.to_le_bytes());
        frame
    };
    let records =
        [5, 6, 7].map(|number| create_frame(number, PartitionId(number as u16 - 3))).concat();
    sync_batch(&mut log, DiskBatch { records, ..create_batch(5) });
    sync_batch(&mut log, DiskBatch { records: create_frame(8, PartitionId(3)), ..create_batch(6) });
    flip_record_bit(&disk, 6);
    assert_eq!(Replay::new(disk).list_lost_numbers(8), [3, 6]);
}

#[test]
fn destroyed_blocks_cost_only_their_partitions() {
    for numbers in [vec![1], vec![20], Vec::from_iter(5..=36), vec![3, 4, 30]] {
        let real_log = RealLog::new();
        real_log.overwrite_batches(&numbers, 0xa5);
        assert_eq!(real_log.replay_log().list_lost_numbers(RealLog::BATCH_COUNT), numbers);
    }
}

#[test]
fn first_write_after_a_restart_names_the_partitions_of_the_last_one_before() {
    let real_log = RealLog::new();
    sync_batch(&mut real_log.replay_log().log, create_batch(41));
    real_log.overwrite_batches(&[39, 40], 0);
    assert_eq!(real_log.replay_log().list_lost_numbers(41), [39, 40]);
}

#[test]
fn damage_up_to_the_end_of_the_log_is_not_taken_for_a_torn_write() {
    for (first_number, byte) in [(1, 0xa5), (1, 0), (30, 0), (40, 0xa5)] {
        let real_log = RealLog::new();
        let numbers = Vec::from_iter(first_number..=RealLog::BATCH_COUNT);
        real_log.overwrite_batches(&numbers, byte);
        let mut replay = real_log.replay_log();
        assert_eq!(replay.list_lost_numbers(RealLog::BATCH_COUNT), numbers);
        // The loss stays known, and the log continues after it.
        sync_batch(&mut replay.log, create_batch(41));
        drop(replay);
        assert_eq!(real_log.replay_log().list_lost_numbers(41), numbers);
    }
}

#[test]
fn no_write_touches_a_block_of_an_earlier_one() {
    let directory = tempfile::tempdir().unwrap();
    let mut log = Replay::new(OsFileSystem::open(directory.path()).unwrap()).log;
    sync_batch(&mut log, create_batch(1));
    let mut end_offset = BLOCK_BYTES;
    for number in 2..=60 {
        append_batch(&mut log, create_batch(number));
        let mut request = log.poll_write().unwrap();
        assert_eq!(request.get_range().start, end_offset as u64);
        end_offset += request.assemble_blocks().len();
        assert!(end_offset.is_multiple_of(BLOCK_BYTES));
        let result = request.write_blocking();
        log.handle_completion(request, result).unwrap();
    }
}

#[test]
fn damage_after_the_watermark_is_detected_unless_it_is_in_the_last_write() {
    let original = MemoryFileSystem::new(0);
    let mut log = write_batches(original.clone(), true, 4);
    // The next segment is prepared by now, and these writes change no other file.
    for number in 5..=13 {
        log.append_batch(0, EncodedBatch::new(create_batch(number)));
        let mut request = log.poll_write().unwrap();
        let is_first_of_segment = request.get_range().start == 0;
        let result = request.write_blocking();
        log.handle_completion(request, result).unwrap();
        let disk = original.duplicate();
        flip_record_bit(&disk, number - 1);
        assert_eq!(Replay::new(disk).list_lost_numbers(number), [number - 1]);
        if is_first_of_segment {
            return;
        }
        let disk = original.duplicate();
        flip_record_bit(&disk, number);
        assert_eq!(read_numbers(&disk, true).unwrap(), Vec::from_iter(1..number));
    }
    panic!("the log has not reached its second segment");
}

#[test]
fn missing_or_truncated_file_is_reported_if_it_loses_records() {
    let original = MemoryFileSystem::new(0);
    write_batches(original.clone(), true, 30).close().unwrap();
    for name in original.list_files().unwrap() {
        let mut is_spare = false;
        original
            .edit_file(&name, |content| is_spare = content.iter().all(|&byte| byte == 0))
            .unwrap();
        let has_records = name.starts_with("wal-") && !is_spare;
        for length in [None, Some(10), Some(150)] {
            let disk = original.duplicate();
            match length {
                Some(length) => disk.edit_file(&name, |content| content.truncate(length)).unwrap(),
                None => disk.remove_file(&name).unwrap(),
            }
            let replay = Replay::new(disk.clone());
            let lost_numbers = replay.list_lost_numbers(30);
            assert_eq!(replay.damaged_file.as_ref(), has_records.then_some(&name));
            assert_eq!(Replay::new(disk).list_lost_numbers(30), lost_numbers);
        }
    }
}

#[test]
fn loss_of_both_copies_of_a_file_sets_the_segments_aside() {
    for name in ["manifest", "cluster"] {
        let disk = MemoryFileSystem::new(0);
        write_batches(disk.clone(), true, 30);
        disk.remove_file(name).unwrap();
        disk.edit_file(&format!("{name}.copy"), |content| content[9] ^= 1).unwrap();
        let replay = Replay::new(disk.clone());
        assert_eq!((replay.damaged_file.as_deref(), replay.numbers), (Some(name), Vec::new()));
        assert!(disk.list_files().unwrap().contains(&format!("damaged-{FIRST_SEGMENT}")));
        assert_eq!(read_numbers(&disk, true).unwrap(), NO_BATCHES);
    }
}

#[test]
fn unsupported_version_is_not_mistaken_for_damage() {
    for expected in [2, 255] {
        let disk = MemoryFileSystem::new(0);
        write_batches(disk.clone(), true, 1);
        let set_version = |content: &mut Vec<u8>| {
            content[16] = expected as u8;
            let checksum = xxh3_64(&content[16..24 + usize::from(content[20])]);
            content[8..16].copy_from_slice(&checksum.to_le_bytes());
        };
        disk.edit_file("manifest", set_version).unwrap();
        let result = read_numbers(&disk, true);
        assert!(
            matches!(result, Err(WalError::UnsupportedVersion { version, .. }) if version == expected)
        );
    }
}

#[test]
fn misdirected_write_costs_only_the_block_that_it_replaces() {
    for (source_number, target_number) in [(30, 5), (5, 30)] {
        let real_log = RealLog::new();
        let path = real_log.0.path().join(FIRST_SEGMENT);
        let mut content = std::fs::read(&path).unwrap();
        let source = (source_number - 1) * BLOCK_BYTES..source_number * BLOCK_BYTES;
        content.copy_within(source, (target_number - 1) * BLOCK_BYTES);
        std::fs::write(path, content).unwrap();
        let erased_log = RealLog::new();
        erased_log.overwrite_batches(&[target_number as u64], 0);
        let replay = real_log.replay_log();
        assert!(replay.damaged_file.is_some());
        assert_eq!(replay.numbers, erased_log.replay_log().numbers);
    }
}

#[test]
fn missing_or_truncated_open_segment_is_reported_without_the_watermark() {
    for length in [None, Some(0), Some(10 * BLOCK_BYTES as u64)] {
        let real_log = RealLog::new();
        let path = real_log.0.path().join(FIRST_SEGMENT);
        match length {
            Some(length) => {
                std::fs::File::options().write(true).open(path).unwrap().set_len(length)
            }
            None => std::fs::remove_file(path),
        }
        .unwrap();
        std::fs::remove_file(real_log.0.path().join("watermark")).unwrap();
        let expected = Vec::from_iter(1..=RealLog::BATCH_COUNT);
        let mut replay = real_log.replay_log();
        assert_eq!(replay.list_lost_numbers(RealLog::BATCH_COUNT), expected);
        sync_batch(&mut replay.log, create_batch(41));
        drop(replay);
        assert_eq!(real_log.replay_log().list_lost_numbers(41), expected);
    }
}

#[test]
fn one_unreadable_copy_loses_nothing_and_two_prevent_the_start() {
    let real_log = RealLog::new();
    let replay_without_copy = |name| {
        // Reading a directory fails for any user.
        let path = real_log.0.path().join(name);
        std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path)).unwrap();
        let file_system = OsFileSystem::open(real_log.0.path()).unwrap();
        replay_numbers(&mut Recovery::open(file_system, create_options(true, 2))?)
    };
    assert_eq!(replay_without_copy("manifest").unwrap(), Vec::from_iter(1..=RealLog::BATCH_COUNT));
    assert!(matches!(replay_without_copy("manifest.copy"), Err(WalError::Io { .. })));
}

#[test]
fn segments_that_were_set_aside_are_removed_only_if_a_new_log_needs_their_space() {
    let disk = MemoryFileSystem::new(0);
    write_batches(disk.clone(), true, 30);
    ["manifest", "manifest.copy"].into_iter().for_each(|name| disk.remove_file(name).unwrap());
    let mut recovery = Recovery::open(disk.clone(), create_options(true, 2)).unwrap();
    replay_numbers(&mut recovery).unwrap_err();
    for (free_bytes, is_removal_expected) in [(1 << 20, false), (SEGMENT_BYTES, true)] {
        assert_eq!(recovery.reclaim_damaged_segments(free_bytes).unwrap(), is_removal_expected);
        let names = disk.list_files().unwrap();
        assert_eq!(names.iter().any(|name| name.starts_with("damaged-")), !is_removal_expected);
    }
}

#[test]
fn unreadable_watermark_loses_nothing_and_hides_no_damaged_record() {
    for is_damaged in [false, true] {
        let disk = MemoryFileSystem::new(0);
        write_batches(disk.clone(), true, 4);
        if is_damaged {
            flip_record_bit(&disk, 4);
        }
        disk.set_unreadable("watermark");
        let recovery = Recovery::open(disk.clone(), create_options(true, 2)).unwrap();
        assert!(recovery.get_watermark_error().is_some());
        assert_eq!(Replay::new(disk).list_lost_numbers(4), Vec::from_iter(is_damaged.then_some(4)));
    }
}
