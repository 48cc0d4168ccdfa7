//! Keeps the entries that a worker retains for followers and image streams within one budget.

use std::collections::BinaryHeap;

use super::{PartitionTable, Worker};
use crate::Environment;

impl Worker {
    /// Returns the size of the entries that this worker holds in memory.
    #[inline]
    pub fn get_log_bytes(&self) -> u64 {
        self.environment.replication.get_log_bytes()
    }

    /// Reports the sum of [`Self::get_log_bytes`] over the other workers of the server.
    #[inline]
    pub fn set_other_log_bytes(&mut self, byte_count: u64) {
        self.environment.replication.other_log_bytes = byte_count;
    }
}

/// Halves the longest logs while all together exceed the budget. So the slowest readers lose their
/// entries first.
#[inline]
pub(super) fn enforce_log_budget(partitions: &mut PartitionTable, environment: &mut Environment) {
    if !is_over_budget(environment) {
        return;
    }
    let mut sizes: BinaryHeap<_> = (partitions.iterate().map(|partition| &partition.replica))
        .map(|replica| (replica.get_local_copy().count_evictable_bytes(), replica.get_partition()))
        .filter(|&(byte_count, _)| byte_count > 0)
        .collect();
    while is_over_budget(environment)
        && let Some((byte_count, id)) = sizes.pop()
        && let Some(partition) = partitions.get_without_flush(id)
    {
        // A follower that loses entries has no use for the later ones.
        if partition.replica.is_primary() {
            partition.replica.get_primary_handle().retain_log_after(None);
        }
        let copy = partition.replica.get_local_copy_mut();
        copy.evict_entries(&mut environment.borrow_context());
        if (1..byte_count).contains(&copy.count_evictable_bytes()) {
            sizes.push((copy.count_evictable_bytes(), id));
        }
    }
}

#[inline]
fn is_over_budget(environment: &mut Environment) -> bool {
    let shared = &environment.replication;
    let byte_count = shared.get_log_bytes() - shared.get_unstable_bytes();
    byte_count > 0 && byte_count > environment.borrow_context().compute_log_budget(1)
}
