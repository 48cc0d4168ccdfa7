//! [`Store`] and its resumable [`Cursor`].

use std::fmt;
use std::ops::{Bound, ControlFlow, Range};

use crate::block::Block;
use crate::bytes::Hasher;
use crate::compaction::{Compaction, VISIT_WORK_BYTES};
use crate::group::{self, Scan, SortKeyRange};
use crate::heap::flush_cache;
use crate::node::Node;
use crate::record::{Key, Record};
use crate::table::Table;

const FULL_RANGE: SortKeyRange = (Bound::Unbounded, Bound::Unbounded);
/// In a store whose records are smaller than this on average, only their start is prefetched.
const SMALL_RECORD_BYTES: usize = 80;

/// The hash of a group in the stores with one seed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GroupHash(u64);

impl GroupHash {
    /// Returns the hash as a number.
    #[inline]
    pub fn to_bits(self) -> u64 {
        self.0
    }
}

/// The part of a group that a prefetch loads.
#[derive(Clone, Copy, Debug)]
pub enum PrefetchPath<'a> {
    /// Its only record, or its root.
    Root,
    /// The nodes at its end, where ascending sort keys are inserted.
    End,
    /// The record with this sort key, and the nodes above it.
    Record(&'a [u8]),
}

impl<'a> PrefetchPath<'a> {
    /// Returns the path to `sort_key`. With `is_insert`, its record is probably absent.
    #[inline(always)]
    pub fn new(sort_key: &'a [u8], is_insert: bool) -> Self {
        match sort_key {
            [] => Self::Root,
            _ if is_insert => Self::End,
            _ => Self::Record(sort_key),
        }
    }
}

/// A record of a store that can be changed in place.
pub struct RecordMut<'a> {
    key: Key<'a>,
    block: &'a mut Block,
    totals: &'a mut Totals,
}

impl RecordMut<'_> {
    /// Returns the record as it is now.
    #[inline(always)]
    pub fn get_record(&self) -> Record<'_> {
        Record { key: self.key, ..self.block.get_record() }
    }

    /// Sets the version, and replaces `range` of the value by `bytes`.
    #[inline(always)]
    pub fn splice_value(&mut self, version: u64, range: Range<usize>, bytes: &[u8]) {
        self.totals.byte_count = self.totals.byte_count + bytes.len() - range.len();
        self.block.splice_value(version, range, bytes);
    }

    /// Sets the flag that [`Store::has_mark`] returns, until the next [`Store::put`] of the key.
    #[inline(always)]
    pub fn set_mark(&mut self) {
        self.block.set_mark();
    }
}

/// A position in a pass over a store. It stays valid across any change to the store.
#[derive(Clone, Debug, Default)]
pub struct Cursor(Progress);

impl Cursor {
    /// Returns the cursor of a pass whose last visited key is `key`.
    pub fn from_last_key(key: Key) -> Self {
        let (group, sort_key) = (key.group.to_vec(), key.sort_key.to_vec());
        Self(Progress::After { group, sort_key, group_end: None })
    }

    /// Makes the pass leave its current group after `sort_key`, if there is one.
    pub fn with_group_end(mut self, sort_key: Option<&[u8]>) -> Self {
        if let Progress::After { group_end, .. } = &mut self.0 {
            *group_end = sort_key.map(<[u8]>::to_vec);
        }
        self
    }

    /// Returns the sort key after which the pass leaves its current group, if one is set.
    pub fn get_group_end(&self) -> Option<&[u8]> {
        let Progress::After { group_end, .. } = &self.0 else { return None };
        group_end.as_deref()
    }
}

/// The order in which the passes over one store visit its keys. The number is the store's hash key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PassOrder(pub u64);

impl PassOrder {
    /// Returns a value by which `key` sorts as it does in a pass.
    pub fn compute_rank(self, key: Key<'_>) -> impl Ord {
        (Hasher { secret: self.0 }.hash_bytes(key.group), key.group, key.sort_key)
    }
}

#[derive(Clone, Debug, Default)]
enum Progress {
    #[default]
    NotStarted,
    After {
        group: Vec<u8>,
        sort_key: Vec<u8>,
        /// The last sort key of `group` that the pass may visit.
        group_end: Option<Vec<u8>>,
    },
    Complete,
}

/// A map from keys to versioned values, hashed by group and ordered within each group.
///
/// No method takes time in proportion to the number of records, but dropping the store does: empty
/// a large one with [`Self::release_records`] first.
#[repr(align(64))]
pub struct Store {
    table: Table,
    totals: Totals,
}

const _: () = assert!(size_of::<Store>() == 64, "every lookup loads the store, as one cache line");

#[derive(Debug, Default)]
struct Totals {
    record_count: usize,
    byte_count: usize,
}

impl Totals {
    #[inline]
    fn subtract_record(&mut self, record: Option<Record>) {
        if let Some(record) = record {
            self.record_count -= 1;
            self.byte_count -= record.get_byte_count();
        }
    }
}

impl Store {
    /// Creates an empty store, without allocating.
    ///
    /// `hash_seed` should be unpredictable, and differ from the seed of any store that is copied
    /// into this one: records that arrive in hash order lengthen the probe sequences.
    pub fn new(hash_seed: u64) -> Self {
        Self { table: Table::new(Hasher::new(hash_seed)), totals: Totals::default() }
    }

    /// Returns the record with `key`.
    #[inline]
    pub fn get(&self, key: Key) -> Option<Record<'_>> {
        self.get_with_hash(key, self.hash_group(key.group))
    }

    /// Like [`Self::get`], for a caller that has the `hash` of the group.
    #[inline(always)]
    pub fn get_with_hash(&self, key: Key, hash: GroupHash) -> Option<Record<'_>> {
        let location = self.table.find_group(hash.0, key.group).ok()?;
        group::get_record(self.table.get_block(location), key.sort_key)
    }

    /// Returns the record with `key`, whose group has `hash`, for a change in place.
    #[inline(always)]
    pub fn get_mut<'a>(&'a mut self, key: Key<'a>, hash: GroupHash) -> Option<RecordMut<'a>> {
        let location = self.table.find_group(hash.0, key.group).ok()?;
        let block = group::find_block_mut(self.table.get_block_mut(location), key.sort_key)?;
        Some(RecordMut { key, block, totals: &mut self.totals })
    }

    /// Returns whether the record with `key` is present and [marked](RecordMut::set_mark).
    pub fn has_mark(&self, key: Key) -> bool {
        let location = self.table.find_group(self.table.hash_group(key.group), key.group);
        location.is_ok_and(|location| group::has_mark(self.table.get_block(location), key.sort_key))
    }

    /// Inserts or overwrites `record`. `on_replace` is called first, with the before-image.
    #[inline]
    pub fn put(&mut self, record: Record, on_replace: impl FnOnce(Option<Record>)) {
        self.put_with_hash(record, self.hash_group(record.key.group), on_replace);
    }

    /// Like [`Self::put`], for a caller that has the `hash` of the group.
    #[inline]
    pub fn put_with_hash(
        &mut self,
        record: Record,
        GroupHash(hash): GroupHash,
        on_replace: impl FnOnce(Option<Record>),
    ) {
        self.totals.record_count += 1;
        self.totals.byte_count += record.get_byte_count();
        match self.table.find_group(hash, record.key.group) {
            Ok(location) => group::put_record(self.table.get_block_mut(location), record, |old| {
                self.totals.subtract_record(old);
                on_replace(old);
            }),
            Err(location) => {
                on_replace(None);
                self.table.insert_group(location, hash, Block::from_record(record));
            }
        }
    }

    /// Deletes the record with `key`, if any. `on_delete` is called first, with the before-image.
    #[inline]
    pub fn delete(&mut self, key: Key, on_delete: impl FnOnce(Option<Record>)) {
        self.delete_with_hash(key, self.hash_group(key.group), on_delete);
    }

    /// Like [`Self::delete`], for a caller that has the `hash` of the group.
    #[inline]
    pub fn delete_with_hash(
        &mut self,
        key: Key,
        hash: GroupHash,
        on_delete: impl FnOnce(Option<Record>),
    ) {
        let Ok(location) = self.table.find_group(hash.0, key.group) else {
            return on_delete(None);
        };
        let root = self.table.get_block_mut(location);
        let is_group_empty = group::delete_record(root, key.sort_key, |old| {
            self.totals.subtract_record(old);
            on_delete(old);
        });
        if is_group_empty {
            self.table.remove_group(location);
        }
    }

    /// Iterates over the records of `group` whose sort keys are in `range`, in ascending or, with
    /// `reverse`, descending order. An inverted range is empty.
    pub fn scan<'a, 'range>(
        &'a self,
        group: &[u8],
        range: SortKeyRange<'range>,
        reverse: bool,
    ) -> impl Iterator<Item = Record<'a>> + use<'a, 'range> {
        let location = self.table.find_group(self.table.hash_group(group), group).ok();
        Scan::new(location.map(|location| self.table.get_block(location)), range, reverse)
    }

    /// Iterates over all records, group by group. The order of the groups depends on the seed.
    pub fn iterate(&self) -> impl Iterator<Item = Record<'_>> {
        self.table.iterate_from(0, &[]).flat_map(|root| Scan::new(Some(root), FULL_RANGE, false))
    }

    /// Continues the pass of `cursor` until `visitor` breaks, and returns whether it is complete.
    ///
    /// A pass visits no key twice, and visits every key that is present from its start to its end.
    /// The record at which `visitor` breaks counts as visited.
    pub fn visit(
        &self,
        cursor: &mut Cursor,
        visitor: impl FnMut(Record) -> ControlFlow<()>,
    ) -> bool {
        self.visit_groups(
            cursor,
            |hash, group| self.table.iterate_from(hash, group),
            |_| true,
            visitor,
        )
    }

    /// Like [`Self::visit`], for the groups that start with one of `tables`. Each is a table name after
    /// its length.
    ///
    /// Most other groups are skipped in their hash slots. For each that is loaded, `visitor` gets one
    /// record without a sort key and a value, so that it can bound the work of the call.
    pub fn visit_tables(
        &self,
        tables: &[impl AsRef<[u8]>],
        cursor: &mut Cursor,
        visitor: impl FnMut(Record) -> ControlFlow<()>,
    ) -> bool {
        let classes = tables.iter().map(|table| self.table.compute_class(table.as_ref()));
        let class_mask = classes.fold(0, |mask, class| mask | 1 << class);
        self.visit_groups(
            cursor,
            |hash, group| self.table.iterate_classes(hash, group, class_mask),
            |group| tables.iter().any(|table| group.starts_with(table.as_ref())),
            visitor,
        )
    }

    fn visit_groups<'a, Roots: Iterator<Item = &'a Block>>(
        &self,
        cursor: &mut Cursor,
        iterate_roots: impl FnOnce(u64, &[u8]) -> Roots,
        is_selected: impl Fn(&[u8]) -> bool,
        mut visitor: impl FnMut(Record) -> ControlFlow<()>,
    ) -> bool {
        let group_end = cursor.get_group_end();
        let end = group_end.map_or(Bound::Unbounded, Bound::Included);
        let (hash, group, start) = match &cursor.0 {
            Progress::NotStarted => (0, &[][..], Bound::Unbounded),
            Progress::After { group, sort_key, .. } => {
                (self.table.hash_group(group), &group[..], Bound::Excluded(&sort_key[..]))
            }
            Progress::Complete => return true,
        };
        let mut roots = iterate_roots(hash, group).enumerate();
        let last_record = roots.find_map(|(index, root)| {
            let is_resumed = index == 0 && root.get_group() == group;
            if !is_selected(root.get_group()) {
                let key = Key { group: root.get_group(), sort_key: &[] };
                let record = Record { key, version: 0, value: &[] };
                return (!is_resumed && visitor(record).is_break()).then_some(record);
            }
            let range = if is_resumed { (start, end) } else { FULL_RANGE };
            Scan::new(Some(root), range, false).find(|record| visitor(*record).is_break())
        });
        *cursor = last_record.map_or(Cursor(Progress::Complete), |Record { key, .. }| {
            Cursor::from_last_key(key).with_group_end(group_end.filter(|_| key.group == group))
        });
        last_record.is_none()
    }

    /// Makes the pass of `cursor` skip the keys that are appended to its current group from now on.
    /// Otherwise it never ends if the appends are faster.
    pub fn skip_later_appends(&self, cursor: &mut Cursor) {
        if let Progress::After { group, group_end: group_end @ None, .. } = &mut cursor.0 {
            let last_record = self.scan(group, FULL_RANGE, true).next();
            *group_end = last_record.map(|record| record.key.sort_key.to_vec());
        }
    }

    /// Returns whether the pass of `cursor` is beyond `key`, and so will not visit it any more.
    pub fn has_passed(&self, cursor: &Cursor, key: Key) -> bool {
        match &cursor.0 {
            Progress::NotStarted => false,
            Progress::After { group, sort_key, .. } => {
                let order = self.get_pass_order();
                order.compute_rank(key) <= order.compute_rank(Key { group, sort_key })
            }
            Progress::Complete => true,
        }
    }

    /// Returns the order of every pass over this store, until it is released.
    pub fn get_pass_order(&self) -> PassOrder {
        PassOrder(self.table.get_hasher().secret)
    }

    /// Returns the number of records.
    #[inline]
    pub fn get_record_count(&self) -> usize {
        self.totals.record_count
    }

    /// Returns the approximate memory that the records occupy. Equal stores give equal results.
    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.totals.byte_count
    }

    /// Returns whether the store has no record.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.totals.record_count == 0
    }

    /// Hashes `group` for the prefetch methods of this store.
    #[inline]
    pub fn hash_group(&self, group: &[u8]) -> GroupHash {
        GroupHash(self.table.hash_group(group))
    }

    /// Starts to load the directory entry that [`Self::prefetch_bucket`] reads in a large store.
    #[inline]
    pub fn prefetch_directory(&self, hash: GroupHash) {
        self.table.prefetch_directory(hash.0);
    }

    /// Starts the first of the two memory accesses of a lookup: the hash slot.
    #[inline]
    pub fn prefetch_bucket(&self, hash: GroupHash) {
        self.table.prefetch_slots(hash.0);
    }

    /// Starts the second access: the group's only record, or the sort keys of a larger group. It
    /// reads the hash slot, so call it some time after [`Self::prefetch_bucket`].
    #[inline]
    pub fn prefetch_record(&self, hash: GroupHash) {
        if let Some(block) = self.table.find_probable_block(hash.0) {
            self.prefetch_stored_record(block);
        }
    }

    #[inline(always)]
    fn prefetch_stored_record(&self, block: &Block) {
        let Totals { record_count, byte_count } = self.totals;
        if byte_count < record_count * SMALL_RECORD_BYTES {
            block.prefetch_header();
        } else {
            block.prefetch();
        }
    }

    /// Like [`Self::prefetch_record`], for a caller that needs only the key and the first fields.
    #[inline]
    pub fn prefetch_record_start(&self, hash: GroupHash) {
        if let Some(block) = self.table.find_probable_block(hash.0) {
            block.prefetch_header();
        }
    }

    /// Takes the step `step`, from 0, along `path`. It follows [`Self::prefetch_record`]. Returns whether a
    /// step remains.
    #[inline]
    pub fn prefetch_path(&self, hash: GroupHash, path: PrefetchPath, step: u8) -> bool {
        match path {
            PrefetchPath::Root => false,
            PrefetchPath::End => self.prefetch_group_end(hash, step),
            PrefetchPath::Record(sort_key) => {
                self.prefetch_sorted_record(hash, sort_key, step) == Some(true)
            }
        }
    }

    /// Starts to load the block that is `step + 1` levels below the root. Returns whether that is a node.
    #[inline(never)]
    fn prefetch_sorted_record(&self, hash: GroupHash, sort_key: &[u8], step: u8) -> Option<bool> {
        let (mut block, mut is_node) = (self.table.find_probable_block(hash.0)?, true);
        for _ in 0..=step {
            let node = (!block.is_record()).then(|| Node::decode(block))?;
            is_node = node.height > 0;
            let index =
                if is_node { node.find_child(sort_key) } else { node.find_key(sort_key).ok()? };
            block = node.get_child(index);
        }
        if is_node {
            block.prefetch()
        } else {
            self.prefetch_stored_record(block)
        }
        Some(is_node)
    }

    /// Takes the step `step`, from 0, toward the end of a group of several records, where ascending
    /// sort keys are inserted. It follows [`Self::prefetch_record`]. Returns whether a step remains.
    #[inline]
    pub fn prefetch_group_end(&self, hash: GroupHash, step: u8) -> bool {
        let mut block = self.table.find_probable_block(hash.0);
        for _ in 0..step.div_ceil(2) {
            block = block.and_then(|node| node.get_children().last()?.as_ref());
        }
        let Some(block) = block else { return false };
        if step % 2 == 1 {
            block.prefetch_header();
            return true;
        }
        block.prefetch_node();
        // The version of a node is its height.
        !block.get_children().is_empty() && block.get_record().version > 0
    }

    /// Continues the pass of `cursor`, which moves the records out of the chunks of `compaction` and
    /// changes none. Subtracts its work from `byte_budget`, and stops at zero after at least one
    /// record. Returns whether the pass is complete.
    pub fn compact_records(
        &mut self,
        compaction: &Compaction,
        cursor: &mut Cursor,
        byte_budget: &mut usize,
    ) -> bool {
        let (hash, group, mut last_sort_key) = match &cursor.0 {
            Progress::NotStarted => (0, &[][..], None),
            Progress::After { group, sort_key, .. } => {
                (self.table.hash_group(group), &group[..], Some(&sort_key[..]))
            }
            Progress::Complete => return true,
        };
        flush_cache();
        *byte_budget = byte_budget.saturating_sub(VISIT_WORK_BYTES);
        let progress = self.table.visit_groups_mut(hash, group, |root| {
            let last_sort_key = last_sort_key.take().filter(|_| root.get_group() == group);
            let sort_key = group::compact_subtree(root, last_sort_key, compaction, byte_budget)?;
            Some(Progress::After { group: root.get_group().to_vec(), sort_key, group_end: None })
        });
        let is_complete = progress.is_none();
        cursor.0 = progress.unwrap_or(Progress::Complete);
        is_complete
    }

    /// Deletes up to `record_budget` records, and returns whether the store is empty.
    pub fn release_records(&mut self, record_budget: usize) -> bool {
        let final_count = self.totals.record_count.saturating_sub(record_budget);
        let mut sort_key = Vec::new();
        self.table.release_groups(|root| {
            while self.totals.record_count > final_count {
                let first = Scan::new(Some(root), FULL_RANGE, false).next();
                first.expect("a group has a record").key.sort_key.clone_into(&mut sort_key);
                if group::delete_record(root, &sort_key, |old| self.totals.subtract_record(old)) {
                    return true;
                }
            }
            false
        });
        if self.is_empty() {
            self.table = Table::new(self.table.get_hasher());
        }
        flush_cache();
        self.is_empty()
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Store").field(&self.totals).finish()
    }
}
