//! The pass of a compaction over the stores of a state.

use stampede_store::{Compaction, Cursor};

use crate::PartitionState;

/// A position in a pass over all stores, including the expiry index.
#[derive(Default)]
pub struct CompactionCursor {
    store_index: usize,
    cursor: Cursor,
}

impl PartitionState {
    /// Moves records out of the chunks of `compaction`, until `byte_budget` is zero. That changes no
    /// record and no order, so images and digests may be in progress. Returns whether the pass is complete.
    pub fn compact_records(
        &mut self,
        compaction: &Compaction,
        CompactionCursor { store_index, cursor }: &mut CompactionCursor,
        byte_budget: &mut usize,
    ) -> bool {
        while let Some(store) = self.stores.stores.get_mut(*store_index) {
            if *byte_budget == 0 || !store.compact_records(compaction, cursor, byte_budget) {
                return false;
            }
            (*store_index, *cursor) = (*store_index + 1, Cursor::default());
        }
        true
    }
}
