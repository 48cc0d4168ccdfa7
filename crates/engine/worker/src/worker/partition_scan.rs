//! Spreads a pass over all partitions of a busy worker over its turns.
//!
//! A pass over thousands of partitions takes milliseconds. In one turn it would delay every transaction
//! in flight, and the resulting queue would delay the next ones. See
//! `journal/decisions/periodic-stalls.md`.

use std::ops::Range;
use std::time::Duration;

use stampede_base::Turn;
use stampede_protocol::time::Timestamp;

use super::PartitionTable;

/// The number of partitions that a turn visits, unless the scan would exceed [`MAX_SCAN_DURATION`].
const STEP_PARTITION_COUNT: usize = 24;
const MAX_SCAN_DURATION: Duration = Duration::from_millis(50);
/// A worker that is less busy builds no queue during a whole pass, so it saves the turns.
const MIN_BUSY_FRACTION: f32 = 0.5;
/// A pass over a smaller table takes no longer than a usual turn.
const MIN_SLOT_COUNT: usize = 512;

/// The position of a pass over a [`PartitionTable`].
pub(crate) struct PartitionScan {
    pub start_time: Timestamp,
    next_index: usize,
}

impl PartitionScan {
    pub fn new(start_time: Timestamp) -> Self {
        Self { start_time, next_index: 0 }
    }

    /// Returns the partition indexes to visit in `turn`.
    pub fn take_step(&mut self, partitions: &PartitionTable, turn: &Turn) -> Range<usize> {
        if turn.load.busy_fraction < MIN_BUSY_FRACTION || partitions.count_slots() < MIN_SLOT_COUNT
        {
            return self.take_remainder(partitions);
        }
        let step_end = partitions.skip_owned_partitions(self.next_index, STEP_PARTITION_COUNT);
        let due_fraction = (turn.now - self.start_time).div_duration_f32(MAX_SCAN_DURATION);
        let due_end = (partitions.count_slots() as f32 * due_fraction.min(1.0)) as usize;
        self.advance_to(step_end.max(due_end))
    }

    /// Returns all partition indexes that are not visited yet.
    pub fn take_remainder(&mut self, partitions: &PartitionTable) -> Range<usize> {
        self.advance_to(partitions.count_slots())
    }

    pub fn is_complete(&self, partitions: &PartitionTable) -> bool {
        self.next_index == partitions.count_slots()
    }

    fn advance_to(&mut self, end_index: usize) -> Range<usize> {
        std::mem::replace(&mut self.next_index, end_index)..end_index
    }
}
