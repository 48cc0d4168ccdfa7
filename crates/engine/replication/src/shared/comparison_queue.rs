//! Paces the comparisons of one worker's replicas.

use std::collections::BTreeSet;
use std::time::Duration;

use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

/// A worker hashes one image chunk of records in this time: 32 MB/s with the default settings.
const STEP_INTERVAL: Duration = Duration::from_millis(2);
/// The same for a comparison that a move or an operator awaits: 256 MB/s, or more if turns are shorter.
const AWAITED_CHUNK_INTERVAL: Duration = Duration::from_micros(250);
/// The number of comparisons in progress at which a worker starts no other.
const MAX_ACTIVE_COUNT: usize = 16;

/// The comparisons that a worker runs or is to start.
#[derive(Default)]
pub struct ComparisonQueue {
    /// The replicas with a comparison in progress, oldest first.
    active: Vec<PartitionId>,
    requested: BTreeSet<PartitionId>,
    next_step_time: Timestamp,
    /// Whether an awaited comparison has requested the next step, at `next_step_time`.
    is_step_requested: bool,
    /// The index of the partition that the periodic cycle requests next, and when.
    cycle_index: usize,
    next_cycle_time: Option<Timestamp>,
}

impl ComparisonQueue {
    /// Creates a queue whose cycle begins at `cycle_index`. A random one covers all partitions even
    /// if no process lasts for a whole cycle.
    pub fn new(cycle_index: usize) -> Self {
        Self { cycle_index, ..Self::default() }
    }

    pub fn add_active(&mut self, partition: PartitionId) {
        if !self.active.contains(&partition) {
            self.active.push(partition);
        }
    }

    pub fn request_comparison(&mut self, partition: PartitionId) {
        self.requested.insert(partition);
    }

    /// Requests the next of `partition_total` partitions when it is due, so that a cycle over all
    /// of them takes `period`.
    pub fn advance_cycle(&mut self, now: Timestamp, period: Duration, partition_total: usize) {
        if self.next_cycle_time.take_if(|time| *time <= now).is_some() {
            self.cycle_index = (self.cycle_index + 1) % partition_total;
            self.request_comparison(PartitionId::from_index(self.cycle_index));
        }
        self.next_cycle_time.get_or_insert_with(|| now + period / partition_total as u32);
    }

    /// Removes and returns a partition whose comparison may start now.
    pub fn pop_requested(&mut self) -> Option<PartitionId> {
        (self.active.len() < MAX_ACTIVE_COUNT).then(|| self.requested.pop_first())?
    }

    /// Removes and returns the active partitions if a step is due. The caller adds those again that
    /// remain active.
    pub fn take_due(&mut self, now: Timestamp) -> Vec<PartitionId> {
        if now < self.next_step_time {
            return Vec::new();
        }
        (self.next_step_time, self.is_step_requested) = (now + STEP_INTERVAL, false);
        // The first takes the step's budget. A move waits for its comparison, so none may stay last.
        let rotation_count = self.active.len().min(1);
        self.active.rotate_left(rotation_count);
        std::mem::take(&mut self.active)
    }

    /// Makes the next turn take a step, without waiting for [`STEP_INTERVAL`].
    pub fn request_step(&mut self, now: Timestamp) {
        (self.next_step_time, self.is_step_requested) = (now, true);
    }

    /// Returns the chunks for a step at `now`. With one in each turn, a comparison would be slowest on a
    /// saturated worker, which needs its move most.
    pub fn count_due_chunks(&self, now: Timestamp) -> u64 {
        let chunk_count = (now - self.next_step_time).div_duration_f64(AWAITED_CHUNK_INTERVAL);
        if self.is_step_requested { (chunk_count as u64).max(1) } else { 1 }
    }

    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        if self.active.is_empty() && self.requested.is_empty() {
            self.next_cycle_time.unwrap_or_default()
        } else {
            self.next_step_time
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_active_comparison_is_first_in_turn() {
        let (mut queue, mut now) = (ComparisonQueue::new(0), Timestamp(0));
        (0..3).for_each(|index| queue.add_active(PartitionId(index)));
        let first_partitions = [(); 3].map(|()| {
            now = now + STEP_INTERVAL;
            let due = queue.take_due(now);
            due.iter().for_each(|&partition| queue.add_active(partition));
            due[0]
        });
        assert_eq!(BTreeSet::from(first_partitions).len(), 3);
    }
}
