//! Compacts a replica's state together with its incoming image, whose records share its chunks.

use stampede_state::CompactionCursor;
use stampede_store::Compaction;

use crate::local_copy::LocalCopy;

impl LocalCopy {
    /// Continues the passes of `compaction` over the state and over the image that is being fetched,
    /// within `byte_budget`. Returns whether both are complete.
    pub fn compact_records(
        &mut self,
        compaction: &Compaction,
        [state_cursor, image_cursor]: &mut [CompactionCursor; 2],
        byte_budget: &mut usize,
    ) -> bool {
        self.state.compact_records(compaction, state_cursor, byte_budget)
            && (self.receiver.get_state_mut())
                .is_none_or(|image| image.compact_records(compaction, image_cursor, byte_budget))
    }
}
