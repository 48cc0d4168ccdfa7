//! A log of numbered batches, each with one record.

use stampede_protocol::frame::{decode, write_frame};
use stampede_protocol::id::PartitionId;
use stampede_wal::{
    DiskBatch, EncodedBatch, FileSystem, ImageEvent, ImageSwitch, LogOptions, MemoryFileSystem,
    Recovery, SyncReport, WalError, WalWriter,
};

pub const PARTITION_TOTAL: usize = 3;
pub const SEGMENT_BYTES: u64 = 2048;
pub const NO_BATCHES: [u64; 0] = [];

pub fn create_options(is_durable: bool, seed: u64) -> LogOptions {
    LogOptions {
        segment_bytes: SEGMENT_BYTES,
        min_checkpoint_interval_bytes: 3 * SEGMENT_BYTES,
        ..LogOptions::new(is_durable, seed)
    }
}

/// Returns `number`, repeated. Every 50th batch is larger than a segment.
fn create_text(number: u64) -> String {
    format!("{number:08}").repeat(if number % 50 == 49 {
        400
    } else {
        1 + number as usize * 7 % 40
    })
}

/// The record belongs to the partition `number`.
pub fn create_batch(number: u64) -> DiskBatch {
    let mut batch = DiskBatch {
        sequence: number,
        partition_total: PARTITION_TOTAL,
        cluster_record: (number % 64 == 1).then(|| number.to_le_bytes().to_vec()),
        ..DiskBatch::default()
    };
    write_frame(&mut batch.records, PartitionId(number as u16), &create_text(number));
    batch
}

/// Lets `batch` replace the earlier records of `partition` by an empty image.
pub fn add_switch(mut batch: DiskBatch, partition: PartitionId) -> DiskBatch {
    let switch = ImageSwitch { partition, image_id: 0, chunk_count: 0, record_offset: 0 };
    batch.image_events.push(ImageEvent::Switch(switch));
    batch
}

pub fn append_batch(log: &mut WalWriter<impl FileSystem>, batch: DiskBatch) {
    let must_compress = batch.sequence % 5 == 2;
    let encode_batch =
        if must_compress { EncodedBatch::with_compression } else { EncodedBatch::new };
    log.append_batch(0, encode_batch(batch));
}

/// Makes `batch` durable, and returns its report.
pub fn sync_batch(log: &mut WalWriter<impl FileSystem>, batch: DiskBatch) -> SyncReport {
    let sequence = batch.sequence;
    append_batch(log, batch);
    log.flush_blocking().unwrap();
    let mut last_report = SyncReport::default();
    log.drain_reports(1, |_, report| last_report = report);
    assert_eq!(last_report.sequence, sequence);
    last_report
}

/// Returns the numbers of the replayed records, each of which must be intact.
pub fn replay_numbers(recovery: &mut Recovery<impl FileSystem>) -> Result<Vec<u64>, WalError> {
    let mut numbers = Vec::new();
    recovery.replay(|segment| {
        for record in segment.iterate_records() {
            let text: &str = decode(record.body).unwrap();
            let number = text[..8].parse().unwrap();
            assert_eq!(text, create_text(number));
            numbers.push(number);
        }
    })?;
    Ok(numbers)
}

/// Returns the log and the numbers of its batches.
pub fn open_log<F: FileSystem>(
    file_system: F,
    options: LogOptions,
) -> Result<(WalWriter<F>, Vec<u64>), WalError> {
    let mut recovery = Recovery::open(file_system, options)?;
    let numbers = replay_numbers(&mut recovery)?;
    Ok((recovery.finish()?, numbers))
}

/// Writes batches 1 to `count` with one sync each, and returns the log without closing it.
pub fn write_batches<F: FileSystem>(file_system: F, is_durable: bool, count: u64) -> WalWriter<F> {
    let (mut log, _) = open_log(file_system, create_options(is_durable, 1)).unwrap();
    for number in 1..=count {
        let mut batch = create_batch(number);
        if !is_durable && let Some(index) = PARTITION_TOTAL.checked_sub(number as usize) {
            batch = add_switch(batch, PartitionId::from_index(index));
        }
        sync_batch(&mut log, batch);
    }
    log
}

pub fn read_numbers(disk: &MemoryFileSystem, is_durable: bool) -> Result<Vec<u64>, WalError> {
    open_log(disk.clone(), create_options(is_durable, 2)).map(|(_, numbers)| numbers)
}

/// Returns whether the batches of `log` become durable, while another program takes the free space of
/// `disk` after each maintenance.
pub fn flush_beside_growing_file(
    log: &mut WalWriter<MemoryFileSystem>,
    disk: &MemoryFileSystem,
) -> bool {
    for _ in 0..40 {
        while let Some(mut request) = log.poll_write() {
            let result = request.write_blocking();
            log.handle_completion(request, result).unwrap();
        }
        if let Some(maintenance) = log.poll_maintenance() {
            log.handle_maintenance(maintenance.change_files()).ok();
        }
        while disk.open_file("filler", disk.get_file_length("filler").unwrap_or(0) + 64).is_ok() {}
    }
    log.get_metrics().pending_bytes == 0
}
