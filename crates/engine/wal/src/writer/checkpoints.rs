//! Tracks the checkpoint cycles, and which segments they have made obsolete.

use stampede_protocol::id::PartitionId;

use crate::format::manifest::Manifest;

/// Segments are numbered from 0 at each start.
#[derive(Debug)]
pub(super) struct CheckpointScheduler {
    is_durable: bool,
    /// For each [`PartitionId::to_index`], the segment
    /// from which the log must be replayed. It is `None` before the partition's first checkpoint.
    start_segments: Vec<Option<u64>>,
    /// The oldest segment that any partition needs.
    first_segment: u64,
    cycle_start_segment: u64,
    /// Whether `first_segment` may lag behind `start_segments`. After a start it does so until a batch
    /// tells the number of partitions.
    is_first_segment_stale: bool,
}

impl CheckpointScheduler {
    pub(super) fn new(is_durable: bool, manifest: &Manifest) -> Self {
        let find_segment = |group| {
            manifest.sealed_segments.partition_point(|sealed| sealed.end_group <= group) as u64
        };
        let bases = manifest.bases.iter();
        Self {
            is_durable,
            start_segments: bases
                .map(|base| base.as_ref().map(|base| find_segment(base.start.group)))
                .collect(),
            first_segment: 0,
            cycle_start_segment: 0,

            is_first_segment_stale: true,
        }
    }

    /// Counts a durable batch in `segment_number`, which has switched the images of `partitions`.
    pub(super) fn record_batch(
        &mut self,
        partition_total: usize,
        partitions: &[PartitionId],
        segment_number: u64,
    ) {
        if partition_total > self.start_segments.len() {
            self.start_segments.resize(partition_total, None);
        }
        for partition in partitions {
            if let Some(start_segment) = self.start_segments.get_mut(partition.to_index()) {
                *start_segment = Some(segment_number);
            }
        }
        let is_due = self.is_first_segment_stale && partition_total > 0;
        // The final checkpoint is the only one of a log with memory durability.
        if self.is_durable && (is_due || !partitions.is_empty()) {
            self.advance_first_segment();
        }
    }

    /// Starts a cycle at `segment_number`, the active segment.
    pub(super) fn start_cycle(&mut self, segment_number: u64) {
        self.cycle_start_segment = segment_number;
    }

    pub(super) fn count_partitions(&self) -> usize {
        self.start_segments.len()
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
