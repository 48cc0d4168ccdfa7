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
    /// The replicas with a comparison in progress, in the order in which they are hashed.
    active: Vec<PartitionId>,
    requested: BTreeSet<PartitionId>,
    next_step_time: Timestamp,
    /// The partitions whose awaited comparisons have requested the next step, at `next_step_time`.
    awaited: Vec<PartitionId>,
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
    /// remain active. The first takes the step's budget until it has finished, and awaited ones come first.
    pub fn take_due(&mut self, now: Timestamp) -> Vec<PartitionId> {
        if now < self.next_step_time {
            return Vec::new();
        }
        self.next_step_time = now + STEP_INTERVAL;
        self.active.sort_by_key(|partition| !self.awaited.contains(partition));
        self.awaited.clear();
        std::mem::take(&mut self.active)
    }

    /// Makes the next turn take a step for `partition`, without waiting for [`STEP_INTERVAL`].
    pub fn request_step(&mut self, partition: PartitionId, now: Timestamp) {
        self.next_step_time = now;
        self.awaited.push(partition);
    }

    /// Returns the chunks for a step at `now`. With one in each turn, a comparison would be slowest on a
    /// saturated worker, which needs its move most.
    pub fn count_due_chunks(&self, now: Timestamp) -> u64 {
        let chunk_count = (now - self.next_step_time).div_duration_f64(AWAITED_CHUNK_INTERVAL);
        if self.awaited.is_empty() { 1 } else { (chunk_count as u64).max(1) }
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
    fn awaited_comparisons_precede_the_others_and_keep_their_order() {
        let (mut queue, mut now) = (ComparisonQueue::new(0), Timestamp(0));
        (0..4).for_each(|index| queue.add_active(PartitionId(index)));
        let awaited_lists: [&[u16]; 4] = [&[], &[2], &[1, 2], &[1, 2]];
        let orders = awaited_lists.map(|awaited| {
            now = now + STEP_INTERVAL;
            awaited.iter().for_each(|&index| queue.request_step(PartitionId(index), now));
            let due = queue.take_due(now);
            due.iter().for_each(|&partition| queue.add_active(partition));
            Vec::from_iter(due.iter().map(|partition| partition.0))
        });
        assert_eq!(orders, [[0, 1, 2, 3], [2, 0, 1, 3], [2, 1, 0, 3], [2, 1, 0, 3]]);
    }
}
