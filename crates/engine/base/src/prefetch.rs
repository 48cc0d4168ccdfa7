//! Staged prefetching for a window of messages.
//!
//! A worker has hundreds of partitions and touches each about once per turn, so nearly every access
//! to a partition's state misses the cache. A miss costs some 200 ns, but misses that overlap cost
//! 7 ns each. So before a worker handles a window of messages, it makes one pass over them for each
//! level of pointers: pass `depth` reads what pass `depth - 1` asked for, and asks for what that
//! points to. See `journal/decisions/prefetching.md`.
//!
//! Prefetch methods take `&self`. They can waste time, but cannot change a result.

use arrayvec::ArrayVec;
use stampede_store::{GroupHash, PrefetchPath, Store};

/// The number of lookups that one window prefetches. More would evict the first ones.
const MAX_LOOKUP_COUNT: usize = 256;
/// The passes in which a lookup asks for its directory entry, its hash slot and its record.
const LOOKUP_PASS_COUNT: u8 = 3;

/// The number of passes that have been made over a window.
pub type Depth = u8;

/// The store lookups of a window. Each advances by one memory access per pass.
pub struct Lookups<'a> {
    lookups: ArrayVec<(&'a Store, GroupHash), MAX_LOOKUP_COUNT>,
    /// The lookups before these indexes have asked for their record, their hash slot and their
    /// directory entry.
    record_count: usize,
    bucket_count: usize,
    directory_count: usize,
    /// The lookups that go on below the root of their group, each with the passes that it has taken.
    descents: ArrayVec<(&'a Store, GroupHash, PrefetchPath<'a>, u8), MAX_LOOKUP_COUNT>,
}

impl Default for Lookups<'_> {
    #[inline(always)]
    fn default() -> Self {
        Self::new()
    }
}

impl<'a> Lookups<'a> {
    /// Creates an empty set of lookups.
    #[inline(always)]
    pub fn new() -> Self {
        let (lookups, descents) = (ArrayVec::new(), ArrayVec::new());
        Self { lookups, record_count: 0, bucket_count: 0, directory_count: 0, descents }
    }

    /// Starts to load `path` in the group with `hash`. Returns false if there are enough lookups.
    #[inline(always)]
    pub fn add_hash(&mut self, store: &'a Store, hash: GroupHash, path: PrefetchPath<'a>) -> bool {
        let has_capacity = !self.lookups.is_full();
        if has_capacity {
            store.prefetch_directory(hash);
            self.lookups.push((store, hash));
            if !matches!(path, PrefetchPath::Root) {
                self.descents.push((store, hash, path, 0));
            }
        }
        has_capacity
    }

    /// Calls [`Self::add_hash`] for a group with one record.
    #[inline]
    pub fn add(&mut self, store: &'a Store, group: &[u8]) -> bool {
        self.add_hash(store, store.hash_group(group), PrefetchPath::Root)
    }

    /// Ends a pass: takes the next step of the lookups of earlier passes. Returns whether any
    /// lookup has a step left.
    #[inline]
    pub fn advance_lookups(&mut self) -> bool {
        for &(store, hash) in &self.lookups[self.record_count..self.bucket_count] {
            store.prefetch_record(hash);
        }
        for &(store, hash) in &self.lookups[self.bucket_count..self.directory_count] {
            store.prefetch_bucket(hash);
        }
        (self.record_count, self.bucket_count) = (self.bucket_count, self.directory_count);
        self.directory_count = self.lookups.len();
        self.descents.retain(|(store, hash, path, pass_count)| {
            *pass_count += 1;
            let step = pass_count.checked_sub(LOOKUP_PASS_COUNT + 1);
            step.is_none_or(|step| store.prefetch_path(*hash, *path, step))
        });
        self.record_count < self.lookups.len() || !self.descents.is_empty()
    }
}
