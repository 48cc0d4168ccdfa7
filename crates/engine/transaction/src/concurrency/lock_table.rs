//! Finds the locks of one worker by what they cover.

use std::collections::BTreeMap;
use std::ops::{Bound, Index, IndexMut};

use stampede_base::{HashIndex, KeyHash};
use stampede_partition::execution::KeyRange;
use stampede_store::GroupHash;

use super::lock::{Lock, SortKey};
use super::target::{Extent, GroupId};
use crate::pool::Pool;

/// Further ranges of a group share one lock on the whole group, so a lookup compares few ranges.
const MAX_GROUP_RANGE_COUNT: usize = 32;
static FULL_RANGE: KeyRange = KeyRange { start: Vec::new(), end: None };

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LockId(u32);

/// The locks of one group.
#[derive(Clone, Copy, PartialEq)]
enum GroupLocks {
    SingleRow(LockId),
    /// An element of [`LockTable::indexes`].
    Several(u32),
}

#[derive(Default)]
struct GroupIndex {
    group: GroupId,
    rows: BTreeMap<SortKey, LockId>,
    ranges: Vec<LockId>,
}

#[derive(Default)]
pub(super) struct LockTable {
    locks: Pool<Lock>,
    indexes: Pool<GroupIndex>,
    groups: HashIndex<GroupLocks>,
    range_count: usize,
}

impl Index<LockId> for LockTable {
    type Output = Lock;

    #[inline]
    fn index(&self, id: LockId) -> &Lock {
        &self.locks[id.0]
    }
}

impl IndexMut<LockId> for LockTable {
    #[inline]
    fn index_mut(&mut self, id: LockId) -> &mut Lock {
        &mut self.locks[id.0]
    }
}

impl LockTable {
    /// Returns the lock `id`, or a later one with that id.
    pub fn get_lock_mut(&mut self, id: LockId) -> Option<&mut Lock> {
        ((id.0 as usize) < self.locks.get_items().len()).then(|| &mut self[id])
    }

    pub fn iterate_locks(&self) -> impl Iterator<Item = &Lock> {
        self.locks.get_items().iter()
    }

    /// Returns whether any row or range of `group` is locked or awaited.
    #[inline(always)]
    pub fn has_group(&self, group: GroupId) -> bool {
        self.find_group(group).is_some()
    }

    /// Returns false only if nobody waits for a lock that overlaps the lock `id`.
    #[inline(always)]
    pub fn may_have_waiters(&self, id: LockId) -> bool {
        self.range_count > 0 || self[id].queue.is_some()
    }

    /// Passes each lock that overlaps `extent` of `group` to `visit`.
    #[inline(always)]
    pub fn visit_extent(&self, group: GroupId, extent: Extent, mut visit: impl FnMut(LockId)) {
        match self.find_group(group) {
            Some(GroupLocks::SingleRow(id)) if self[id].get_extent().overlaps_extent(extent) => {
                visit(id)
            }
            None | Some(GroupLocks::SingleRow(_)) => {}
            Some(GroupLocks::Several(index)) => {
                self.visit_index(&self.indexes[index], extent, &mut visit)
            }
        }
    }

    /// Passes each lock that overlaps the lock `id` to `visit`. Unless it is an empty range, that
    /// includes the lock itself.
    #[inline(always)]
    pub fn visit_overlapping(&self, id: LockId, mut visit: impl FnMut(LockId)) {
        if self.range_count == 0 {
            visit(id);
        } else {
            self.visit_extent(self[id].group, self[id].get_extent(), visit);
        }
    }

    fn visit_index(&self, index: &GroupIndex, extent: Extent, visit: &mut dyn FnMut(LockId)) {
        let bounds = match extent {
            Extent::Row(sort_key) => (Bound::Included(sort_key), Bound::Included(sort_key)),
            Extent::Range(KeyRange { start, end }) => {
                let end = end.as_ref().map(|end| &end.max(start)[..]);
                (Bound::Included(&start[..]), end.map_or(Bound::Unbounded, Bound::Excluded))
            }
        };
        let rows = index.rows.range::<[u8], _>(bounds).map(|(_, id)| id);
        let ranges =
            index.ranges.iter().filter(|&&id| self[id].get_extent().overlaps_extent(extent));
        rows.chain(ranges).copied().for_each(visit);
    }

    /// Counts a holder or a waiter of the lock that covers `extent` of `group`, and returns that lock.
    #[inline]
    pub fn add_user(&mut self, group: GroupId, extent: Extent) -> LockId {
        let id = match (self.find_group(group), extent) {
            (None, Extent::Row(_)) => {
                let id = insert_lock(&mut self.locks, group, extent);
                self.groups.insert_value(to_key_hash(group.hash), GroupLocks::SingleRow(id));
                id
            }
            (Some(GroupLocks::SingleRow(id)), Extent::Row(_))
                if self[id].get_extent().overlaps_extent(extent) =>
            {
                id
            }
            (locks, _) => self.add_indexed_lock(locks, group, extent),
        };
        self[id].user_count += 1;
        id
    }

    /// Undoes [`Self::add_user`].
    #[inline]
    pub fn remove_user(&mut self, id: LockId) {
        let lock = &mut self.locks[id.0];
        lock.user_count -= 1;
        if lock.user_count > 0 {
            return;
        }
        let group = lock.group;
        match lock.index_id.take() {
            Some(index_id) => self.remove_indexed_lock(index_id, id),
            None => self.groups.remove_value(to_key_hash(group.hash), GroupLocks::SingleRow(id)),
        }
        self.locks.free_item(id.0);
    }

    /// Starts to load what a lookup of the group with `hash` reads first.
    #[inline(always)]
    pub fn prefetch_group(&self, hash: GroupHash) {
        self.groups.prefetch_bucket(to_key_hash(hash));
    }

    /// Frees the memory that a burst has left.
    pub fn release_memory(&mut self) {
        self.locks.release_memory();
        self.indexes.release_memory();
        self.groups.release_memory();
    }

    #[inline(always)]
    fn find_group(&self, group: GroupId) -> Option<GroupLocks> {
        self.groups.find_value(to_key_hash(group.hash), |locks| match locks {
            GroupLocks::SingleRow(id) => self[id].group == group,
            GroupLocks::Several(index_id) => self.indexes[index_id].group == group,
        })
    }

    /// Returns the lock that covers `extent` of `group`, after giving the group's `locks` an index.
    #[inline(never)]
    fn add_indexed_lock(
        &mut self,
        locks: Option<GroupLocks>,
        group: GroupId,
        extent: Extent,
    ) -> LockId {
        let index_id = match locks {
            Some(GroupLocks::Several(index_id)) => index_id,
            _ => {
                let index_id = self.indexes.allocate_item();
                self.indexes[index_id].group = group;
                self.groups.insert_value(to_key_hash(group.hash), GroupLocks::Several(index_id));
                index_id
            }
        };
        let index = &mut self.indexes[index_id];
        if let Some(single @ GroupLocks::SingleRow(id)) = locks {
            self.groups.remove_value(to_key_hash(group.hash), single);
            index.rows.insert(self.locks[id.0].sort_key.clone(), id);
            self.locks[id.0].index_id = Some(index_id);
        }
        self.range_count -= index.ranges.len();
        let id = index.find_or_insert_lock(&mut self.locks, group, extent);
        self.range_count += index.ranges.len();
        self.locks[id.0].index_id = Some(index_id);
        id
    }

    #[inline(never)]
    fn remove_indexed_lock(&mut self, index_id: u32, id: LockId) {
        let (index, lock) = (&mut self.indexes[index_id], &mut self.locks[id.0]);
        if lock.range.take().is_some() {
            index.ranges.retain(|&other| other != id);
            self.range_count -= 1;
        } else {
            index.rows.remove(&lock.sort_key);
        }
        if index.rows.is_empty() && index.ranges.is_empty() {
            *index = GroupIndex::default();
            self.groups.remove_value(to_key_hash(lock.group.hash), GroupLocks::Several(index_id));
            self.indexes.free_item(index_id);
        }
    }
}

#[inline(always)]
fn to_key_hash(hash: GroupHash) -> KeyHash {
    KeyHash::from_bits(hash.to_bits())
}

#[inline]
fn insert_lock(locks: &mut Pool<Lock>, group: GroupId, extent: Extent) -> LockId {
    let index = locks.allocate_item();
    locks.prefetch_free_item(1);
    locks[index].assign_extent(group, extent);
    LockId(index)
}

impl GroupIndex {
    fn find_or_insert_lock(
        &mut self,
        locks: &mut Pool<Lock>,
        group: GroupId,
        extent: Extent,
    ) -> LockId {
        let range = match extent {
            Extent::Row(sort_key) => {
                let entry = self.rows.entry(SortKey::from_slice(sort_key));
                return *entry.or_insert_with(|| insert_lock(locks, group, extent));
            }
            Extent::Range(_) if self.ranges.len() >= MAX_GROUP_RANGE_COUNT => &FULL_RANGE,
            Extent::Range(range) => range,
        };
        let is_match = |id: &LockId| locks[id.0].range.as_deref() == Some(range);
        self.ranges.iter().copied().find(is_match).unwrap_or_else(|| {
            let id = insert_lock(locks, group, Extent::Range(range));
            self.ranges.push(id);
            id
        })
    }
}
