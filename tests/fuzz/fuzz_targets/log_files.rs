//! However the files of a write-ahead log are damaged, replay yields only intact records, in order.

#![no_main]

use stampede_protocol::frame::{decode, write_frame};
use stampede_protocol::id::PartitionId;
use stampede_wal::{
    DiskBatch, EncodedBatch, FileSystem, LogOptions, MemoryFileSystem, Recovery, WalError,
};

const BATCH_COUNT: u64 = 12;
const PARTITION_COUNT: u16 = 3;

fn create_options(seed: u64) -> LogOptions {
    LogOptions { segment_bytes: 2048, ..LogOptions::new(true, seed) }
}

fn create_text(sequence: u64) -> String {
    format!("{sequence:08}").repeat(30)
}

fn write_log() -> MemoryFileSystem {
    let disk = MemoryFileSystem::new(1);
    let mut recovery = Recovery::open(disk.clone(), create_options(1)).unwrap();
    recovery.replay(|_| ()).unwrap();
    let mut log = recovery.finish().unwrap();
    for sequence in 1..=BATCH_COUNT {
        let mut batch =
            DiskBatch { sequence, partition_total: PARTITION_COUNT.into(), ..DiskBatch::default() };
        let partition = PartitionId(sequence as u16 % PARTITION_COUNT);
        batch.cluster_record = (sequence == 1).then(|| b"cluster".to_vec());
        write_frame(&mut batch.records, partition, &(sequence, create_text(sequence)));
        let encode_batch =
            if sequence % 4 == 0 { EncodedBatch::with_compression } else { EncodedBatch::new };
        log.append_batch(0, encode_batch(batch));
        log.flush_blocking().unwrap();
    }
    disk
}

/// Applies the damage that `edit` encodes: a kind, two offsets and an argument.
fn damage_content(content: &mut Vec<u8>, edit: [u8; 6]) {
    let [offset, source] = [1, 3].map(|index| {
        usize::from(u16::from_le_bytes([edit[index], edit[index + 1]])).min(content.len())
    });
    let length = usize::from(edit[5]).min(content.len() - offset.max(source));
    match edit[0] % 4 {
        0 => content.iter_mut().skip(offset).take(1).for_each(|byte| *byte ^= edit[5]),
        1 => content[offset..offset + length].fill(0),
        2 => content.copy_within(source..source + length, offset),
        _ => content.truncate(offset),
    }
}

/// Checks each replayed record, and returns the sequence number of the last.
fn replay_records(recovery: &mut Recovery<MemoryFileSystem>) -> Result<u64, WalError> {
    let mut last_sequence = 0;
    recovery.replay(|segment| {
        for record in segment.iterate_records() {
            let (sequence, text): (u64, &str) = decode(record.body).unwrap();
            assert_eq!(text, create_text(sequence));
            assert!(std::mem::replace(&mut last_sequence, sequence) < sequence);
        }
    })?;
    Ok(last_sequence)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let disk = write_log();
    let names = disk.list_files().unwrap();
    for &[file_index, ref edit @ ..] in bytes.as_chunks::<7>().0 {
        let name = &names[usize::from(file_index) % names.len()];
        disk.edit_file(name, |content| damage_content(content, *edit)).unwrap();
    }
    let Ok(mut recovery) = Recovery::open(disk, create_options(2)) else { return };
    match replay_records(&mut recovery) {
        result if bytes.len() < 7 => assert_eq!(result.unwrap(), BATCH_COUNT),
        Err(WalError::Damaged { .. }) => _ = replay_records(&mut recovery).unwrap(),
        result => _ = result.unwrap(),
    }
});
