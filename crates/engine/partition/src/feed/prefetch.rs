//! What queuing a change or answering a consumer will access, level by level.

use stampede_base::prefetch::Depth;
use stampede_protocol::mutation::Space;
use stampede_state::PartitionState;
use stampede_store::prefetch::prefetch_value;

use crate::feed::FeedSlot;
use crate::feed::cursor::CURSOR_GROUP;

impl FeedSlot {
    /// Makes the pass `depth` for a write, or for the request of a consumer. Returns whether another one is due.
    #[inline]
    pub fn prefetch_feeds(&self, state: &PartitionState, is_consumer: bool, depth: Depth) -> bool {
        let Some(feeds) = self.get_feeds() else { return false };
        match depth {
            0 => {
                prefetch_value(feeds);
                state.prefetch_change_buffers(false);
            }
            1 if is_consumer => state.prefetch_first_changes(),
            1 => state.prefetch_change_buffers(true),
            _ => {}
        }
        if is_consumer { prefetch_cursor_record(state, depth) } else { depth == 0 }
    }
}

/// Makes the pass `depth` toward the record that a receipt replaces. Returns whether another one is due.
fn prefetch_cursor_record(state: &PartitionState, depth: Depth) -> bool {
    let store = state.get_store(Space::Metadata);
    let hash = state.get_store(Space::Rows).hash_group(CURSOR_GROUP);
    match depth {
        0 => prefetch_value(store),
        1 => store.prefetch_directory(hash),
        2 => store.prefetch_bucket(hash),
        3 => store.prefetch_record(hash),
        _ => return store.prefetch_group_end(hash, depth - 4),
    }
    true
}
