//! What a worker hands to the log, and what it gets back.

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
    /// How many bytes of `records` belong to checkpoints.
    pub checkpoint_bytes: usize,
    /// The size of the worker's uncommitted or unapplied entries, which a checkpoint writes again.
    pub unstable_bytes: u64,
    /// The partitions whose checkpoint ends in this batch, each with a
    /// [`SyncReport::segment_number`] from before it began. The partition needs no earlier segment.
    pub checkpoints: Vec<(PartitionId, u64)>,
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

/// What an image in the log is for. A partition writes one of each kind at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ImageKind {
    /// It replaces the replica's copy.
    Fetched,
    /// It repeats the replica's copy.
    Checkpoint,
}

/// The role of a [`Record`] in its image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImageRecordKind {
    /// The first record.
    Begin,
    /// It has no effect unless an `End` follows before the next `Begin`.
    Content,
    /// The last record.
    End,
}

/// Tells a worker which of its batches are durable. Reports may arrive in any order: each field
/// is a lower bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncReport {
    /// Every batch of the worker up to this sequence number is durable.
    pub sequence: u64,
    /// Later batches go to this segment or a later one. The numbers begin anew at each start.
    pub segment_number: u64,
    /// The first segment of the newest checkpoint cycle, 0 before any. Every partition owes a
    /// checkpoint that begins there or later.
    pub cycle_start_segment: u64,
}

impl SyncReport {
    /// Raises each field to that of `other`.
    pub fn merge_report(&mut self, other: Self) {
        self.sequence = self.sequence.max(other.sequence);
        self.segment_number = self.segment_number.max(other.segment_number);
        self.cycle_start_segment = self.cycle_start_segment.max(other.cycle_start_segment);
    }
}
