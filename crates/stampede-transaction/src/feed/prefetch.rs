//! What queuing a change or answering a consumer will access, level by level.

use stampede_base::prefetch::Depth;
use stampede_state::PartitionState;
use stampede_store::prefetch::prefetch_value;

use crate::PartitionService;

impl PartitionService {
    /// Makes the pass `depth`, 0 or 1. Returns whether another one is due.
    #[inline]
    pub fn prefetch_feeds(&self, state: &PartitionState, depth: Depth) -> bool {
        let Some(feeds) = self.feeds.get_feeds() else { return false };
        if depth == 0 {
            prefetch_value(feeds);
        }
        state.prefetch_change_buffers(depth > 0);
        depth == 0
    }
}
