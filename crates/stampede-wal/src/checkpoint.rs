//! Tracks where the newest checkpoint of each partition began, and so which segments are obsolete.

use crate::batch::DiskBatch;

/// The checkpoints that became durable since the start.
#[derive(Debug, Default)]
pub(crate) struct Checkpoints {
    /// For each [`PartitionId::to_index`](stampede_protocol::id::PartitionId::to_index), the segment
    /// from which the log must be replayed. It is `None` before the partition's first checkpoint.
    start_segments: Vec<Option<u64>>,
    /// The size of the checkpoints of the current cycle.
    pub(crate) cycle_bytes: u64,
}

impl Checkpoints {
    /// Counts the checkpoints that end in `batch`, which is durable.
    pub(crate) fn record_batch(&mut self, batch: &DiskBatch) {
        self.cycle_bytes += batch.checkpoint_bytes as u64;
        if batch.partition_total > self.start_segments.len() {
            self.start_segments.resize(batch.partition_total, None);
        }
        for &(partition, segment_number) in &batch.checkpoints {
            if let Some(start_segment) = self.start_segments.get_mut(partition.to_index()) {
                *start_segment = (*start_segment).max(Some(segment_number));
            }
        }
    }

    /// Returns the number of partitions without a checkpoint.
    pub(crate) fn count_missing(&self) -> usize {
        self.start_segments.iter().filter(|segment| segment.is_none()).count()
    }

    /// Returns the oldest segment that any partition needs, once all have a checkpoint.
    pub(crate) fn find_oldest_segment(&self) -> Option<u64> {
        self.start_segments.iter().copied().min().flatten()
    }
}
