//! A worker whose partitions are lists of incompressible records, with images as a replica writes them.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::frame::{decode, write_frame};
use stampede_protocol::id::PartitionId;
use stampede_wal::{
    DiskBatch, ImageChunk, ImageEvent, ImageSwitch, LogOptions, MemoryFileSystem, Record, Recovery,
    SpaceSample, SyncReport, WalError, WalWriter,
};

use crate::support::append_batch;

pub const PARTITION_COUNT: usize = 8;
pub const FILE_BYTES: u64 = 16 << 10;
/// An upper bound of what a record takes in an image.
pub const RECORD_BYTES: u64 = 256;
const RECORDS_PER_CHUNK: usize = 3;

/// The numbers of the records of each partition.
pub type Contents = [Vec<u64>; PARTITION_COUNT];

pub struct Model {
    pub log: WalWriter<MemoryFileSystem>,
    pub report: SyncReport,
    /// What a replay would yield after each batch. The index is its sequence number.
    pub history: Vec<Contents>,
    pub rng: SmallRng,
    pub next_checkpoint_index: usize,
    chunk_sequence: u64,
}

/// An image whose chunks were appended.
pub struct Image {
    pub index: usize,
    numbers: Vec<u64>,
    first_sequence: u64,
}

fn create_content(number: u64) -> [u64; 22] {
    SmallRng::seed_from_u64(number).random()
}

fn encode_records(index: usize, numbers: &[u64]) -> Vec<u8> {
    let mut records = Vec::new();
    for &number in numbers {
        write_frame(
            &mut records,
            PartitionId::from_index(index),
            &(number, create_content(number)),
        );
    }
    records
}

pub fn open_recovery(
    disk: &MemoryFileSystem,
    seed: u64,
) -> Result<Recovery<MemoryFileSystem>, WalError> {
    let options = LogOptions {
        segment_bytes: FILE_BYTES,
        min_checkpoint_interval_bytes: 2 * FILE_BYTES,
        max_small_log_bytes: 12 * FILE_BYTES,
        ..LogOptions::new(true, seed)
    };
    Recovery::open(disk.clone(), options)
}

/// Returns the records of the images and the log, each of which must be intact.
pub fn read_contents(recovery: &mut Recovery<MemoryFileSystem>) -> Result<Contents, WalError> {
    let mut contents = Contents::default();
    let mut add_record = |record: Record| {
        let (number, content): (u64, [u64; 22]) = decode(record.body).unwrap();
        assert_eq!(content, create_content(number));
        contents[record.partition.to_index()].push(number);
    };
    for partition in recovery.list_images() {
        recovery
            .read_image(partition, |chunk| chunk.iterate_records().for_each(&mut add_record))?;
    }
    recovery.replay(|segment| segment.iterate_records().for_each(&mut add_record))?;
    Ok(contents)
}

impl Model {
    /// Starts as on a full file system.
    pub fn open(disk: &MemoryFileSystem, seed: u64) -> Result<Self, WalError> {
        let mut recovery = open_recovery(disk, seed)?;
        let history = vec![read_contents(&mut recovery)?];
        let mut log = recovery.finish()?;
        log.reopen_last_segment(0)?;
        let (report, rng) = (SyncReport::default(), SmallRng::seed_from_u64(seed));
        Ok(Self { log, report, history, rng, next_checkpoint_index: 0, chunk_sequence: 0 })
    }

    pub fn get_contents(&self) -> &Contents {
        self.history.last().unwrap()
    }

    /// Appends one batch with `record_count` records of the partition `index`.
    pub fn append_records(&mut self, index: usize, record_count: usize) {
        let numbers = self.draw_numbers(record_count);
        self.append_changes(encode_records(index, &numbers), Vec::new())[index].extend(numbers);
    }

    pub fn append_image(&mut self, index: usize, record_count: usize) -> Image {
        let (numbers, image_id) = (self.draw_numbers(record_count), self.chunk_sequence + 1);
        let events = Vec::from_iter(numbers.chunks(RECORDS_PER_CHUNK).zip(image_id..).map(
            |(numbers, sequence)| {
                let (partition, records) =
                    (PartitionId::from_index(index), Arc::new(encode_records(index, numbers)));
                ImageEvent::Chunk(ImageChunk { partition, image_id, sequence, records })
            },
        ));
        self.chunk_sequence += events.len().max(1) as u64;
        self.append_changes(Vec::new(), events);
        Image { index, numbers, first_sequence: image_id }
    }

    /// Logs the switch between an obsolete record and the chunks that were not reported durable.
    pub fn switch_to_image(&mut self, Image { index, numbers, first_sequence }: Image) {
        let durable_count =
            (self.report.chunk_sequence + 1).saturating_sub(first_sequence) as usize;
        let chunk_count = durable_count.min(numbers.len().div_ceil(RECORDS_PER_CHUNK));
        let mut records = encode_records(index, &[0]);
        let partition = PartitionId::from_index(index);
        let switch = ImageSwitch {
            partition,
            image_id: first_sequence,
            chunk_count,
            record_offset: records.len(),
        };
        records.extend(encode_records(
            index,
            numbers.get(chunk_count * RECORDS_PER_CHUNK..).unwrap_or_default(),
        ));
        self.append_changes(records, vec![ImageEvent::Switch(switch)])[index] = numbers;
    }

    pub fn cancel_image(&mut self, image: Image) {
        self.append_changes(Vec::new(), vec![ImageEvent::Cancel(image.first_sequence)]);
    }

    /// Replaces the partition `index` by an image that is wholly outside the log.
    pub fn write_checkpoint(&mut self, index: usize, record_count: usize) {
        let image = self.append_image(index, record_count);
        self.flush_log();
        assert_eq!(self.log.get_metrics().pending_image_bytes, 0, "no space for the image");
        self.switch_to_image(image);
        self.flush_log();
    }

    pub fn flush_log(&mut self) {
        self.log.flush_blocking().expect("no space for the log");
        self.receive_reports();
    }

    pub fn receive_reports(&mut self) {
        self.log.drain_reports(1, |_, report| self.report.merge_report(report));
    }

    /// Passes a sample for equal partitions of `record_count` records.
    pub fn sample_space(&mut self, record_count: usize, free_bytes: u64) {
        let capacity_bytes = self.log.get_metrics().disk_bytes + free_bytes;
        let concurrent_bytes = record_count as u64 * RECORD_BYTES;
        let data_bytes = PARTITION_COUNT as u64 * concurrent_bytes;
        self.log.update_space(SpaceSample {
            data_bytes,
            concurrent_bytes,
            capacity_bytes,
            available_bytes: capacity_bytes,
        });
    }

    fn draw_numbers(&mut self, count: usize) -> Vec<u64> {
        (0..count).map(|_| self.rng.random()).collect()
    }

    /// Appends a batch, and returns the contents after it for the caller to update.
    fn append_changes(&mut self, records: Vec<u8>, image_events: Vec<ImageEvent>) -> &mut Contents {
        let sequence = self.history.len() as u64;
        let cluster_record = (sequence == 1).then(Vec::new);
        let batch = DiskBatch {
            sequence,
            records,
            image_events,
            cluster_record,
            partition_total: PARTITION_COUNT,
            ..DiskBatch::default()
        };
        append_batch(&mut self.log, batch);
        self.history.push(self.get_contents().clone());
        self.history.last_mut().unwrap()
    }
}
