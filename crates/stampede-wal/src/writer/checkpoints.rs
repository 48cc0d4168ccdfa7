//! Tracks the checkpoint cycles, and which segments they have made obsolete.

use crate::batch::DiskBatch;
use crate::format::manifest::Manifest;

/// Segments are numbered from 0 at each start.
#[derive(Debug)]
pub(super) struct CheckpointScheduler {
    is_durable: bool,
    /// For each [`PartitionId::to_index`](stampede_protocol::id::PartitionId::to_index), the segment
    /// from which the log must be replayed. It is `None` before the partition's first checkpoint.
    start_segments: Vec<Option<u64>>,
    /// The oldest segment that any partition needs.
    first_segment: u64,
    cycle_start_segment: u64,
    /// No cycle starts before this segment, so that a log without space writes more than checkpoints.
    min_start_segment: u64,
    /// The size of the checkpoints of the current cycle.
    cycle_bytes: u64,
    /// Whether `first_segment` may lag behind `start_segments`. After a start it does so until a batch
    /// tells the number of partitions.
    is_first_segment_stale: bool,
}

impl CheckpointScheduler {
    pub(super) fn new(is_durable: bool, manifest: &Manifest) -> Self {
        Self {
            is_durable,
            start_segments: manifest
                .obsolete_segment_counts
                .iter()
                .map(|&count| (count > 0).then_some(count as u64))
                .collect(),
            first_segment: 0,
            cycle_start_segment: 0,
            min_start_segment: 0,
            cycle_bytes: 0,
            is_first_segment_stale: true,
        }
    }

    /// Counts the checkpoints that end in `batch`, which is durable.
    pub(super) fn record_batch(&mut self, batch: &DiskBatch) {
        self.cycle_bytes += batch.checkpoint_bytes as u64;
        if batch.partition_total > self.start_segments.len() {
            self.start_segments.resize(batch.partition_total, None);
        }
        for &(partition, segment_number) in &batch.checkpoints {
            if let Some(start_segment) = self.start_segments.get_mut(partition.to_index()) {
                *start_segment = (*start_segment).max(Some(segment_number));
            }
        }
        let is_due = self.is_first_segment_stale && batch.partition_total > 0;
        // The final checkpoint is the only one of a log with memory durability.
        if self.is_durable && (is_due || !batch.checkpoints.is_empty()) {
            self.advance_first_segment();
        }
    }

    /// Starts a cycle at `segment_number`, the active segment, if `threshold` segments precede it.
    pub(super) fn start_cycle_if_due(&mut self, segment_number: u64, threshold: u64) {
        let is_due = segment_number - self.first_segment >= threshold
            && segment_number >= self.min_start_segment;
        if is_due && self.is_durable && !self.is_checkpointing() {
            self.cycle_start_segment = segment_number;
        }
    }

    pub(super) fn is_checkpointing(&self) -> bool {
        self.first_segment < self.cycle_start_segment
    }

    pub(super) fn get_first_segment(&self) -> u64 {
        self.first_segment
    }

    pub(super) fn get_cycle_start_segment(&self) -> u64 {
        self.cycle_start_segment
    }

    /// Lets the next cycle start in the segment in which the last one has ended.
    pub(super) fn allow_next_cycle(&mut self) {
        self.min_start_segment = 0;
    }

    pub(super) fn get_cycle_bytes(&self) -> u64 {
        self.cycle_bytes
    }

    /// Records that a cycle has ended in `segment_number`. Returns the size of its checkpoints.
    pub(super) fn finish_cycle(&mut self, segment_number: u64) -> u64 {
        self.min_start_segment = segment_number + 1;
        std::mem::take(&mut self.cycle_bytes)
    }

    /// Returns the value of [`Manifest::obsolete_segment_counts`].
    pub(super) fn count_obsolete_segments(&self) -> Vec<usize> {
        // The segment numbers of a final checkpoint are arbitrary.
        let start_segments = self.start_segments.iter().filter(|_| self.is_durable);
        start_segments
            .map(|start| start.map_or(0, |start| (start - self.first_segment) as usize))
            .collect()
    }

    /// Returns the number of partitions without a checkpoint.
    pub(super) fn count_missing(&self) -> usize {
        self.start_segments.iter().filter(|segment| segment.is_none()).count()
    }

    /// The oldest checkpoints are renewed first, so a cycle frees about as much as it logs.
    fn advance_first_segment(&mut self) {
        self.is_first_segment_stale = false;
        self.first_segment =
            self.start_segments.iter().copied().min().flatten().unwrap_or_default();
    }
}
