//! A crash between the end of an image and the save of the manifest.

use stampede_protocol::frame::write_frame;
use stampede_protocol::id::PartitionId;
use stampede_wal::{
    DiskBatch, ImageKind, ImageRecordKind, LogOptions, MemoryFileSystem, Recovery, WalWriter,
};

use crate::support::*;

type Log = WalWriter<MemoryFileSystem>;

/// `<` and `>` enclose a checkpoint, and `[` and `]` a fetched image.
fn decode_image_record(body: &[u8]) -> Option<(ImageKind, ImageRecordKind)> {
    match body[0] {
        b'<' => Some((ImageKind::Checkpoint, ImageRecordKind::Begin)),
        b'>' => Some((ImageKind::Checkpoint, ImageRecordKind::End)),
        b'[' => Some((ImageKind::Fetched, ImageRecordKind::Begin)),
        b']' => Some((ImageKind::Fetched, ImageRecordKind::End)),
        _ => None,
    }
}

/// Returns the log, and the first byte of each record of the two partitions.
fn replay_log(disk: &MemoryFileSystem) -> (Log, [String; 2]) {
    let options = LogOptions { decode_image_record, ..create_options(true, 1) };
    let mut recovery = Recovery::open(disk.clone(), options).unwrap();
    let mut records = <[String; 2]>::default();
    let result = recovery.replay(|segment| {
        for record in segment.iterate_records() {
            records[record.partition.to_index()].push(record.body[0].into());
        }
    });
    result.unwrap();
    (recovery.finish().unwrap(), records)
}

/// Writes one segment for each byte of `records`. The manifest lists no checkpoint.
fn create_disk(records: [&str; 2]) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(0);
    for segment_index in 0..records[0].len() {
        let mut batch = DiskBatch { cluster_record: Some(Vec::new()), ..DiskBatch::default() };
        for (index, records) in records.iter().enumerate() {
            let partition = PartitionId::from_index(index);
            write_frame(&mut batch.records, partition, &records.as_bytes()[segment_index]);
        }
        sync_batch(&mut replay_log(&disk).0, batch);
        disk.lose_power();
    }
    disk
}

#[test]
fn start_drops_the_segments_that_unlisted_images_replace() {
    for (records, partition_total, expected_count, expected_records) in [
        (["ab<c>", "abc<>"], 2, 3, ["<c>", "<>"]),
        (["a<[>]", "abc<>"], 2, 3, ["[>]", "<>"]),
        (["a<><b", "<a<b>"], 2, 4, ["<><b", "<b>"]),
        (["ab<c>", "a<bc]"], 2, 5, ["<c>", "a<bc]"]),
        (["ab<c>", "a>bcd"], 0, 5, ["<c>", "a>bcd"]),
    ] {
        let disk = create_disk(records);
        let (mut log, _) = replay_log(&disk);
        sync_batch(&mut log, DiskBatch { partition_total, ..DiskBatch::default() });
        let metrics = log.get_metrics();
        let segment_count = (metrics.disk_bytes - metrics.spare_bytes) / SEGMENT_BYTES;
        assert_eq!(segment_count, expected_count, "{records:?}");
        log.close().unwrap();
        assert_eq!(replay_log(&disk).1, expected_records);
    }
}
