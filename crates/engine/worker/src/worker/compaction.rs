//! A worker's share of a compaction: one pass over the records of its replicas.

use std::sync::Arc;

use stampede_protocol::id::PartitionId;
use stampede_state::CompactionCursor;
use stampede_store::Compaction;

use super::{PartitionTable, Worker};
use crate::Environment;

/// The work of one turn: about 4,000 visited records, or 500 moved ones of 256 bytes.
const TURN_BYTES: usize = 256 << 10;
/// At the memory limit, writes are refused until the pass ends.
const OUT_OF_MEMORY_TURN_BYTES: usize = 2 << 20;

/// The progress of one worker.
pub(super) struct CompactionPass {
    compaction: Arc<Compaction>,
    /// The pass is in the last one.
    remaining_ids: Vec<PartitionId>,
    cursors: [CompactionCursor; 2],
}

impl CompactionPass {
    /// Does one turn's share of the pass. Returns whether it is complete.
    pub fn run_step(&mut self, partitions: &mut PartitionTable, environment: &Environment) -> bool {
        let is_urgent = environment.turn.pressure.is_out_of_memory;
        let mut byte_budget = if is_urgent { OUT_OF_MEMORY_TURN_BYTES } else { TURN_BYTES };
        while let Some(&id) = self.remaining_ids.last() {
            // A partition that moves to another worker meanwhile waits for the next compaction.
            if let Some(partition) = partitions.get_without_flush(id)
                && let copy = partition.replica.get_local_copy_mut()
                && !copy.compact_records(&self.compaction, &mut self.cursors, &mut byte_budget)
            {
                return false;
            }
            self.remaining_ids.pop();
            self.cursors = Default::default();
        }
        true
    }
}

impl Worker {
    /// Moves this worker's records out of the chunks of `compaction` in the next turns, and then
    /// drops the reference.
    pub fn start_compaction(&mut self, compaction: Arc<Compaction>) {
        let remaining_ids = self.partitions.iterate_ids().collect();
        self.background.compaction_pass =
            Some(CompactionPass { compaction, remaining_ids, cursors: Default::default() });
    }

    /// Does the whole pass of `compaction` at once, for a worker that runs no turns yet.
    pub fn complete_compaction(&mut self, compaction: Arc<Compaction>) {
        self.start_compaction(compaction);
        if let Some(mut pass) = self.background.compaction_pass.take() {
            while !pass.run_step(&mut self.partitions, &self.environment) {}
        }
    }
}
