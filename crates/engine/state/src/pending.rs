//! The intents or the decisions of one partition, in the order of the log.

use std::ops::Range;

use stampede_protocol::id::LogIndex;
use stampede_store::prefetch::{prefetch_elements, prefetch_value};

/// The payloads of a smaller table stay where they are.
const MIN_COMPACTION_BYTES: usize = 1 << 10;
const UNRESOLVED: LogIndex = LogIndex::MAX;

struct Item {
    /// The entry that added the item, and the one that removed it.
    index: LogIndex,
    resolved_index: LogIndex,
    /// Within [`PendingTable::payloads`].
    payload: Range<usize>,
}

/// Short-lived items, each identified by the entry that added it.
///
/// A removed item stays until its removal is committed. So the table needs no undo records, and can
/// list its items as of any uncommitted index.
#[derive(Default)]
pub struct PendingTable {
    items: Vec<Item>,
    payloads: Vec<u8>,
    /// The highest `resolved_index` of a removed item.
    last_resolved_index: LogIndex,
    unresolved_count: u32,
    /// The size of `payloads` after the last compaction, in units of [`MIN_COMPACTION_BYTES`].
    compacted_size: u32,
}

const _: () = assert!(size_of::<PendingTable>() == 64, "a table is prefetched as one cache line");

impl PendingTable {
    /// Returns the number of items.
    #[inline]
    pub fn get_item_count(&self) -> usize {
        self.unresolved_count as usize
    }

    /// Returns whether the table has no item.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.unresolved_count == 0
    }

    /// Returns the payload of the item that the entry `index` added, unless it is removed.
    #[inline]
    pub fn get_payload(&self, index: LogIndex) -> Option<&[u8]> {
        Some(&self.payloads[self.items[self.find_unresolved(index)?].payload.clone()])
    }

    /// Iterates over the indexes and payloads of the items.
    pub fn iterate(&self) -> impl Iterator<Item = (LogIndex, &[u8])> {
        self.iterate_at(UNRESOLVED - 1)
    }

    /// Iterates over the items as they were after the entry `index`, which is not below any
    /// `commit_index` that the table was given.
    pub(crate) fn iterate_at(&self, index: LogIndex) -> impl Iterator<Item = (LogIndex, &[u8])> {
        let items = self.items.iter();
        items
            .filter(move |item| (item.index..item.resolved_index).contains(&index))
            .map(|item| (item.index, &self.payloads[item.payload.clone()]))
    }

    /// Returns the memory that the table occupies.
    pub(crate) fn get_byte_count(&self) -> usize {
        if self.is_empty() { 0 } else { self.payloads.len() + size_of_val(&self.items[..]) }
    }

    /// Adds the item of the entry `index`.
    #[inline]
    pub(crate) fn insert_item(&mut self, index: LogIndex, payload: &[u8]) {
        let start = self.payloads.len();
        self.payloads.extend_from_slice(payload);
        let item = Item { index, resolved_index: UNRESOLVED, payload: start..self.payloads.len() };
        if self.items.last().is_none_or(|last| last.index < index) {
            self.items.push(item);
        } else {
            self.insert_out_of_order(item);
        }
        self.unresolved_count += 1;
    }

    /// An image of format 3 lists its items in any order, and may repeat them.
    #[cold]
    fn insert_out_of_order(&mut self, item: Item) {
        self.resolve_item(item.index, 0);
        match self.items.binary_search_by_key(&item.index, |other| other.index) {
            Ok(position) => self.items[position] = item,
            Err(position) => self.items.insert(position, item),
        }
    }

    /// Removes the item of the entry `index` with the entry `resolved_index`. Returns its payload.
    #[inline]
    pub(crate) fn resolve_item(
        &mut self,
        index: LogIndex,
        resolved_index: LogIndex,
    ) -> Option<&[u8]> {
        let position = self.find_unresolved(index)?;
        let item = &mut self.items[position];
        item.resolved_index = resolved_index.min(UNRESOLVED - 1);
        self.last_resolved_index = self.last_resolved_index.max(resolved_index);
        self.unresolved_count -= 1;
        Some(&self.payloads[item.payload.clone()])
    }

    /// Reuses the memory of the items whose removal is committed, in amortized constant time.
    #[inline]
    pub(crate) fn reclaim_items(&mut self, commit_index: LogIndex) {
        if self.is_empty() && self.last_resolved_index <= commit_index {
            self.items.clear();
            self.payloads.clear();
            self.compacted_size = 0;
        } else if self.payloads.len() / MIN_COMPACTION_BYTES > 2 * self.compacted_size as usize {
            self.compact_items(commit_index);
        }
    }

    /// Frees the memory that past bursts and large items have left.
    pub(crate) fn release_memory(&mut self, commit_index: LogIndex) {
        if self.payloads.capacity() > 4 * MIN_COMPACTION_BYTES {
            self.compact_items(commit_index);
            self.payloads.shrink_to(4 * self.payloads.len().max(MIN_COMPACTION_BYTES));
            self.items.shrink_to(4 * self.items.len());
        }
    }

    /// Undoes the entries after `commit_index`. Returns whether any of them changed the table.
    pub(crate) fn undo_entries(&mut self, commit_index: LogIndex) -> bool {
        let has_changed = self.last_resolved_index > commit_index
            || self.items.last().is_some_and(|item| item.index > commit_index);
        self.items.retain(|item| (item.index..item.resolved_index).contains(&commit_index));
        self.items.iter_mut().for_each(|item| item.resolved_index = UNRESOLVED);
        self.unresolved_count = self.items.len() as u32;
        self.last_resolved_index = 0;
        has_changed
    }

    /// Starts to load the room for an item of `payload_bytes`.
    #[inline]
    pub fn prefetch_end(&self, payload_bytes: usize) {
        let (item_count, byte_count) =
            if self.is_empty() { (0, 0) } else { (self.items.len(), self.payloads.len()) };
        prefetch_elements(&self.items, item_count.saturating_sub(1), 2);
        prefetch_elements(&self.payloads, byte_count, payload_bytes);
    }

    /// Starts to load what the lookup of a recent item reads.
    #[inline]
    pub fn prefetch_items(&self) {
        if !self.is_empty() {
            prefetch_elements(&self.items, self.get_recent_start(), 3);
        }
    }

    /// Starts to load the payload of the item `index`. It reads what [`Self::prefetch_items`] loads.
    #[inline]
    pub fn prefetch_payload(&self, index: LogIndex) {
        if let Some(payload) = self.get_payload(index) {
            prefetch_value(payload);
        }
    }

    /// Returns where the unresolved items start if they were resolved in their order, as most are.
    #[inline]
    fn get_recent_start(&self) -> usize {
        self.items.len() - self.get_item_count()
    }

    /// Gallops from the oldest pending items. A search of the whole table would miss the cache in each step.
    #[inline]
    fn find_unresolved(&self, index: LogIndex) -> Option<usize> {
        let (mut start, mut step) = (self.get_recent_start(), 1);
        while self.items.get(start)?.index > index && start > 0 {
            (start, step) = (start.saturating_sub(step), 2 * step);
        }
        let mut position = start;
        if self.items[start].index != index {
            while self.items.get(start + step).is_some_and(|item| item.index <= index) {
                step *= 2;
            }
            let end = self.items.len().min(start + step);
            position +=
                self.items[start..end].binary_search_by_key(&index, |item| item.index).ok()?;
        }
        (self.items[position].resolved_index == UNRESOLVED).then_some(position)
    }

    #[inline(never)]
    fn compact_items(&mut self, commit_index: LogIndex) {
        let item_count = self.items.len();
        self.items.retain(|item| item.resolved_index > commit_index);
        if self.items.len() < item_count {
            let mut payloads = Vec::with_capacity(self.payloads.len());
            for item in &mut self.items {
                let start = payloads.len();
                payloads.extend_from_slice(&self.payloads[item.payload.clone()]);
                item.payload = start..payloads.len();
            }
            self.payloads = payloads;
        }
        self.compacted_size = (self.payloads.len() / MIN_COMPACTION_BYTES) as u32;
    }
}
