//! What a worker hands to the log, and what it gets back.

use std::sync::Arc;

use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::id::PartitionId;

/// The writes of one loop turn of one worker. After a crash a batch is whole or absent.
///
/// The log makes the batches of all workers durable in the order in which it receives them.
#[derive(Debug, Default)]
pub struct DiskBatch {
    /// Increases with each batch of the worker.
    pub sequence: u64,
    /// Frames, each addressed to its partition. The log does not interpret their bodies.
    pub records: Vec<u8>,
    /// The changes to the worker's images, in order.
    pub image_events: Vec<ImageEvent>,
    /// The size of the worker's uncommitted or unapplied entries, which a checkpoint writes again.
    pub unstable_bytes: u64,
    /// The number of partitions, the system partition included.
    pub partition_total: usize,
    /// New content for the server's cluster file, to make durable before `records`. It is written
    /// with either durability.
    pub cluster_record: Option<Vec<u8>>,
    /// The version in `cluster_record`. The record replaces none of a higher version (R37).
    pub cluster_version: ClusterVersion,
}

/// One frame of [`DiskBatch::records`], as a replay yields it.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// The partition that the frame was addressed to.
    pub partition: PartitionId,
    /// The body of the frame.
    pub body: &'a [u8],
}

/// A step of an image: a sequence of records of one partition that is stored outside the log.
///
/// An `image_id` is the `sequence` of the image's first chunk.
#[derive(Debug)]
pub enum ImageEvent {
    /// Appends to an image. No batch waits for that write.
    Chunk(ImageChunk),
    /// Frees the image with this id, which no switch will name.
    Cancel(u64),
    /// Takes effect atomically with its batch.
    Switch(ImageSwitch),
}

/// Consecutive records of an image.
#[derive(Clone, Debug)]
pub struct ImageChunk {
    /// The partition of the image.
    pub partition: PartitionId,
    /// The image that the chunk continues or begins.
    pub image_id: u64,
    /// Increases with each chunk of the worker, from 1.
    pub sequence: u64,
    /// Frames, as in [`DiskBatch::records`].
    pub records: Arc<Vec<u8>>,
}

/// Replaces a partition's image, and all of its earlier records in the log, by a new image (R45).
#[derive(Clone, Copy, Debug)]
pub struct ImageSwitch {
    /// The partition of the image.
    pub partition: PartitionId,
    /// 0 for an image without chunks.
    pub image_id: u64,
    /// How many chunks the image keeps. The batch waits for any of them that are not yet durable.
    pub chunk_count: usize,
    /// The offset in [`DiskBatch::records`] from which the partition's records follow the image.
    pub record_offset: usize,
}

/// Tells a worker which of its batches are durable. Reports may arrive in any order: each field
/// is a lower bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncReport {
    /// Every batch of the worker up to this sequence number is durable.
    pub sequence: u64,
    /// Every [`ImageChunk`] of the worker up to this sequence number is durable, unless its image has ended.
    pub chunk_sequence: u64,
    /// Later batches go to this segment or a later one. The numbers begin anew at each start.
    pub segment_number: u64,
    /// The first segment of the newest checkpoint cycle, 0 before any. Every partition owes a
    /// switch there or later.
    pub cycle_start_segment: u64,
}

impl SyncReport {
    /// Raises each field to that of `other`.
    pub fn merge_report(&mut self, other: Self) {
        self.sequence = self.sequence.max(other.sequence);
        self.chunk_sequence = self.chunk_sequence.max(other.chunk_sequence);
        self.segment_number = self.segment_number.max(other.segment_number);
        self.cycle_start_segment = self.cycle_start_segment.max(other.cycle_start_segment);
    }
}
