//! The work in progress of all partitions of one worker, addressed by slot.

use std::ops::{Index, IndexMut};

use stampede_protocol::id::PartitionId;
use stampede_store::prefetch::prefetch_prefix;

use crate::pool::Pool;

/// The address of an item in [`Slots`]. A slot is reused, so whoever keeps one verifies its item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slot(pub u32);

/// A pool whose items belong to partitions, and share one periodic timer. An item that ends before
/// the next tick costs the timer nothing.
pub(crate) struct Slots<T> {
    items: Pool<Option<T>>,
    /// Indexed by slot. [`PartitionId::NONE`] for a free one.
    partitions: Vec<PartitionId>,
    /// Indexed by slot: whether the slot is in `timed_slots`.
    is_timed: Vec<bool>,
    /// The slots that have been in use since the last tick.
    timed_slots: Vec<Slot>,
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self {
            items: Pool::default(),
            partitions: Vec::new(),
            is_timed: Vec::new(),
            timed_slots: Vec::new(),
        }
    }
}

impl<T> Index<Slot> for Slots<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: Slot) -> &T {
        self.items[slot.0].as_ref().expect("the slot is in use")
    }
}

impl<T> IndexMut<Slot> for Slots<T> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        self.items[slot.0].as_mut().expect("the slot is in use")
    }
}

impl<T> Slots<T> {
    #[inline]
    pub fn get_item_count(&self) -> usize {
        self.items.count_used_items()
    }

    /// Returns the slot that the next item gets.
    #[inline]
    pub fn get_next_slot(&self) -> Slot {
        Slot(self.items.get_next_index())
    }

    #[inline(always)]
    pub fn insert_item(&mut self, partition: PartitionId, item: T) -> Slot {
        let slot = Slot(self.items.allocate_item());
        self.items[slot.0] = Some(item);
        let index = slot.0 as usize;
        if index == self.partitions.len() {
            self.partitions.push(partition);
            self.is_timed.push(false);
        }
        self.partitions[index] = partition;
        if !std::mem::replace(&mut self.is_timed[index], true) {
            self.timed_slots.push(slot);
        }
        slot
    }

    #[inline(always)]
    pub fn remove_item(&mut self, slot: Slot) {
        self.partitions[slot.0 as usize] = PartitionId::NONE;
        self.items[slot.0] = None;
        self.items.free_item(slot.0);
    }

    /// Like [`Self::remove_item`], but returns the item.
    pub fn take_item(&mut self, slot: Slot) -> T {
        let item = self.items[slot.0].take().expect("the slot is in use");
        self.remove_item(slot);
        item
    }

    /// Returns the item in `slot`, if there is one and it belongs to `partition`.
    #[inline]
    pub fn get_item(&self, partition: PartitionId, slot: Slot) -> Option<&T> {
        (self.partitions.get(slot.0 as usize) == Some(&partition)).then(|| &self[slot])
    }

    /// Returns the slots of the items of `partition`.
    pub fn list_slots(&self, partition: PartitionId) -> Vec<Slot> {
        let slots = (0..).map(Slot).zip(&self.partitions).take(self.items.get_items().len());
        slots.filter(|(_, other)| **other == partition).map(|(slot, _)| slot).collect()
    }

    /// Passes each item to `visit`, with its partition and its slot.
    pub fn visit_items(&mut self, mut visit: impl FnMut(PartitionId, Slot, &T)) {
        self.timed_slots.retain(|&slot| {
            let index = slot.0 as usize;
            self.is_timed[index] = self.partitions[index] != PartitionId::NONE;
            if self.is_timed[index]
                && let Some(item) = &self.items[slot.0]
            {
                visit(self.partitions[index], slot, item);
            }
            self.is_timed[index]
        });
        self.items.release_memory();
    }

    /// Starts to load the slot that follows `skipped_count` other inserts.
    #[inline(always)]
    pub fn prefetch_free_slot(&self, skipped_count: usize) {
        self.items.prefetch_free_item(skipped_count);
    }

    /// Starts to load the first `byte_count` bytes of `slot`, without reading it.
    #[inline(always)]
    pub fn prefetch_slot(&self, slot: Slot, byte_count: usize) {
        if let Some(item) = self.items.get_items().get(slot.0 as usize) {
            prefetch_prefix(item, byte_count);
        }
    }
}
