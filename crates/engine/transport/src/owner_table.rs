//! Which worker of a server owns each partition.

use stampede_protocol::admin::layout::compute_default_owner;
use stampede_protocol::id::PartitionId;

/// One worker's view of the owners. A stale view only costs a frame one more hop, because each
/// former owner knows a later one.
#[derive(Default)]
pub struct OwnerTable {
    /// Indexed by [`PartitionId::to_index`].
    owners: Vec<u16>,
    /// How often each partition had moved when `owners` was last changed.
    move_counts: Vec<u32>,
    partition_count: u16,
    worker_count: u16,
}

impl OwnerTable {
    /// Gives each worker one block of partitions. Servers with equal worker counts so agree on the
    /// owner, and replication traffic arrives at the right worker directly.
    pub fn new(partition_count: u16, worker_count: u16) -> Self {
        let mut table = Self { partition_count, worker_count, ..Self::default() };
        let partitions = PartitionId::iterate_all(partition_count);
        table.owners = partitions.map(|id| table.get_default_owner(id)).collect();
        table.move_counts = vec![0; table.owners.len()];
        table
    }

    /// Returns the worker whose block contains `partition`.
    pub fn get_default_owner(&self, partition: PartitionId) -> u16 {
        compute_default_owner(partition, self.partition_count, self.worker_count)
    }

    /// Returns the owner of `partition`, or `None` if the cluster has no such partition.
    #[inline]
    pub fn get_owner(&self, partition: PartitionId) -> Option<u16> {
        self.owners.get(partition.to_index()).copied()
    }

    /// Returns how often `partition` has moved between workers.
    pub fn get_move_count(&self, partition: PartitionId) -> u32 {
        self.move_counts[partition.to_index()]
    }

    /// Records the owner after `move_count` moves, unless a later move is known.
    pub fn set_owner(&mut self, partition: PartitionId, worker_index: u16, move_count: u32) {
        let index = partition.to_index();
        if move_count > self.move_counts[index] {
            (self.owners[index], self.move_counts[index]) = (worker_index, move_count);
        }
    }
}
