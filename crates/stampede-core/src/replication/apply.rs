//! When and how a follower applies committed entries.
//!
//! Nobody waits for a follower's stores, so it lets entries accumulate. The lookups of one batch
//! share the partition's hash tables, and a write that a later one overwrites is skipped, as most
//! intents, decisions and hot rows are. See `journal/prefetching.md`.

use std::time::Duration;

use arrayvec::ArrayVec;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Mutation;
use stampede_protocol::time::Timestamp;
use stampede_store::prefetch::prefetch_all;

use super::Replica;
use super::entry::Entry;
use super::state::State;
use crate::Environment;
use crate::prefetch::Lookups;

/// The entries that one replica applies in one turn while it catches up.
const APPLY_BYTES_PER_TURN: usize = 256 << 10;
/// A smaller batch is applied by the first flush after this time. Even an idle primary causes one
/// with each keepalive.
const MAX_APPLY_DELAY: Duration = Duration::from_millis(400);
/// The number of mutations whose cache misses overlap.
pub const GROUP_LENGTH: usize = 96;

impl Replica {
    #[inline]
    pub(super) fn is_apply_due(&self, environment: &Environment) -> bool {
        let batch_bytes = environment.settings.apply_batch_bytes;
        self.applied_index < self.commit_index
            && (environment.now >= self.apply_deadline
                || self.copies.has_streams()
                || self.log.has_bytes_after(self.applied_index, batch_bytes))
    }

    /// Applies committed entries if a batch is due. Returns whether more remain for the next turn.
    #[inline]
    pub(super) fn apply_if_due(&mut self, environment: &Environment) -> bool {
        self.is_apply_due(environment) && {
            self.apply_deadline = environment.now + MAX_APPLY_DELAY;
            let has_more = self.apply_committed(APPLY_BYTES_PER_TURN);
            if has_more {
                self.request_apply();
            }
            has_more
        }
    }

    /// Makes the next flush apply all that is committed.
    pub(super) fn request_apply(&mut self) {
        self.apply_deadline = Timestamp::default();
    }

    /// Applies committed entries, about `max_bytes` of them. Returns whether more remain.
    #[inline(never)]
    pub(super) fn apply_committed(&mut self, max_bytes: usize) -> bool {
        let mut byte_count = 0;
        self.state.prefetch_stores();
        while self.applied_index < self.commit_index && byte_count < max_bytes {
            let run = self.log.get_run(self.applied_index, self.commit_index);
            prefetch_all(run.bytes);
            byte_count += run.bytes.len();
            let mut group = ArrayVec::<_, GROUP_LENGTH>::new();
            for entry in Entry::iterate(run.bytes) {
                self.applied_index += 1;
                for mutation in entry.iterate_mutations() {
                    if group.is_full() {
                        apply_group(&mut self.state, &group);
                        group.clear();
                    }
                    group.push((mutation, self.applied_index));
                }
            }
            apply_group(&mut self.state, &group);
        }
        self.applied_index < self.commit_index
    }
}

/// Applies the last of the mutations of each key. Each is an after-image, so the earlier ones have
/// no effect on the result (R1).
pub fn apply_group(state: &mut State, group: &[(Mutation<'_>, LogIndex)]) {
    let mut kept = ArrayVec::<u8, GROUP_LENGTH>::new();
    // The latest kept mutation for each byte of hash. A collision only keeps a needless mutation.
    let mut later_indexes = [u8::MAX; 256];
    let mut lookups = Lookups::new();
    for (index, (mutation, _)) in group.iter().enumerate().rev() {
        let store = state.get_store(mutation.space);
        let hash = store.hash_group(mutation.group);
        let later_index = &mut later_indexes[usize::from(hash.get_low_byte())];
        let later = group.get(usize::from(*later_index));
        if later.is_some_and(|(later, _)| later.has_same_key(mutation)) {
            continue;
        }
        *later_index = index as u8;
        kept.push(index as u8);
        if !store.is_empty() {
            lookups.add_hash(store, hash, !mutation.sort_key.is_empty());
        }
    }
    while lookups.advance_lookups() {}
    drop(lookups);
    for &index in kept.iter().rev() {
        let (mutation, version) = group[usize::from(index)];
        state.apply(mutation, version);
    }
}
