//! What queuing a change or answering a consumer will access, level by level.

use stampede_base::prefetch::Depth;
use stampede_protocol::mutation::Space;
use stampede_state::PartitionState;
use stampede_store::prefetch::prefetch_value;

use super::record::encode_group;
use crate::PartitionService;

impl PartitionService {
    /// Makes the pass `depth`, from 0 to 2. Returns whether the partition of `state` has a feed.
    #[inline]
    pub fn prefetch_feeds(&self, state: &PartitionState, depth: Depth) -> bool {
        let Some(feeds) = self.feeds.get_feeds() else { return false };
        let store = state.get_store(Space::Metadata);
        let hashes = || {
            (feeds.queues.iter())
                .map(|queue| store.hash_group(&encode_group(queue.end.sequence.wrapping_add(1))))
        };
        match depth {
            0 => {
                prefetch_value(feeds);
                prefetch_value(store);
            }
            1 => hashes().for_each(|hash| store.prefetch_directory(hash)),
            _ => hashes().for_each(|hash| store.prefetch_bucket(hash)),
        }
        true
    }
}
