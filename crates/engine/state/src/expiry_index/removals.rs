//! The removals from stored runs that an index has deferred.
//!
//! Each renewal of a lifetime removes a key from an arbitrary run. A sorted batch of them finds the tree in the
//! cache, and rebuilds each run once (`journal/decisions/expiry-cost.md`).

use std::ops::Bound;

use stampede_store::{Key, Record, Store};

use super::{
    IndexKey, RUN_BYTES, RUN_GROUP, append_index_key, decode_time, find_run, read_index_key,
};

/// Bounds the time for one batch.
const MAX_BATCH_BYTES: usize = 32 << 10;
/// Below that, a batch is due at this fraction of the stored runs, which bounds its memory.
const BATCH_SIZE_DIVISOR: usize = 4;

/// An index key after its time, which decides most comparisons.
type SortableKey<'a> = (u64, &'a [u8]);

/// Index keys that the stored runs still hold, although they count as removed.
#[derive(Default)]
pub(super) struct DeferredRemovals {
    /// Encoded as a run, but unsorted.
    keys: Vec<u8>,
    /// The lowest time in `keys`, if there are any.
    min_expiry_ms: u64,
}

impl DeferredRemovals {
    pub fn get_byte_count(&self) -> usize {
        self.keys.len()
    }

    /// Removes `key`, which one of `runs` holds.
    #[inline]
    pub fn remove_key(&mut self, runs: &mut Store, key: &[u8]) {
        if !self.may_contain_key(key) {
            self.min_expiry_ms = decode_time(key);
        }
        append_index_key(&mut self.keys, key);
        if self.keys.len() >= MAX_BATCH_BYTES.min(runs.get_byte_count() / BATCH_SIZE_DIVISOR) {
            self.apply_removals(runs);
        }
    }

    /// Returns false only if neither `key` nor a lower one is removed.
    #[inline]
    pub fn may_contain_key(&self, key: &[u8]) -> bool {
        !self.keys.is_empty() && self.min_expiry_ms <= decode_time(key)
    }

    /// Returns a test of whether a key is removed.
    #[inline]
    pub fn create_filter(&self) -> impl FnMut(&[u8]) -> bool {
        let mut sorted_keys = None;
        move |key| {
            self.may_contain_key(key)
                && (sorted_keys.get_or_insert_with(|| self.sort_keys()))
                    .binary_search(&(decode_time(key), key))
                    .is_ok()
        }
    }

    /// Deletes the keys from `runs`, and merges each changed run with the following ones that fit.
    #[inline(never)]
    pub fn apply_removals(&mut self, runs: &mut Store) {
        let batch = std::mem::take(self);
        let mut removed_keys = batch.sort_keys().into_iter().peekable();
        let (mut value, mut sort_keys) = (Vec::with_capacity(2 * RUN_BYTES), Vec::new());
        while let Some(&(_, first_key)) = removed_keys.peek() {
            let start = find_run(runs, first_key).expect("a stored run holds the key").key.sort_key;
            for run in runs.scan(RUN_GROUP, (Bound::Included(start), Bound::Unbounded), false) {
                if !sort_keys.is_empty() && value.len() + run.value.len() > RUN_BYTES {
                    break;
                }
                stampede_store::prefetch::prefetch_all(run.value);
                sort_keys.push(IndexKey::from_slice(run.key.sort_key));
                for key in iterate_keys(run.value) {
                    if removed_keys.next_if(|&removed_key| removed_key == key).is_none() {
                        append_index_key(&mut value, key.1);
                    }
                }
            }
            assert!(
                removed_keys.peek().is_none_or(|next| next.1 != first_key),
                "no run has the key"
            );
            for (index, sort_key) in sort_keys.drain(..).enumerate() {
                let key = Key { group: RUN_GROUP, sort_key: &sort_key };
                if index > 0 || value.is_empty() {
                    runs.delete(key, |_| {});
                } else {
                    runs.put(Record { key, version: 0, value: &value }, |_| {});
                }
            }
            value.clear();
        }
    }

    /// Starts to load the room for index keys of `byte_count` bytes.
    #[inline]
    pub fn prefetch_end(&self, byte_count: usize) {
        stampede_store::prefetch::prefetch_elements(&self.keys, self.keys.len(), byte_count);
    }

    fn sort_keys(&self) -> Vec<SortableKey<'_>> {
        stampede_store::prefetch::prefetch_all(&self.keys);
        let mut keys = Vec::from_iter(iterate_keys(&self.keys));
        keys.sort_unstable();
        keys
    }
}

#[inline]
pub(super) fn iterate_keys(mut run: &[u8]) -> impl Iterator<Item = SortableKey<'_>> {
    std::iter::from_fn(move || read_index_key(&mut run).map(|key| (decode_time(key), key)))
}
