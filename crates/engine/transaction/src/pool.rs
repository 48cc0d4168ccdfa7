//! A vector of reusable items.

use std::ops::{Index, IndexMut};

use stampede_store::prefetch::prefetch_value;

/// A pool of this length is never shrunk.
const MIN_SHRUNK_LENGTH: usize = 4096;

/// Unlike a slab, it leaves a freed item in place and keeps its free list apart. So the next user
/// overwrites only the fields that it needs, and a prefetch of an item reads nothing of it.
pub(crate) struct Pool<T> {
    items: Vec<T>,
    /// The most recently freed last.
    free_indexes: Vec<u32>,
}

impl<T> Default for Pool<T> {
    fn default() -> Self {
        Self { items: Vec::new(), free_indexes: Vec::new() }
    }
}

impl<T> Index<u32> for Pool<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        &self.items[index as usize]
    }
}

impl<T> IndexMut<u32> for Pool<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.items[index as usize]
    }
}

impl<T: Default> Pool<T> {
    #[inline]
    pub fn count_used_items(&self) -> usize {
        self.items.len() - self.free_indexes.len()
    }

    /// Returns all items, used or free.
    #[inline]
    pub fn get_items(&self) -> &[T] {
        &self.items
    }

    /// Returns what the next [`Self::allocate_item`] will.
    #[inline]
    pub fn get_next_index(&self) -> u32 {
        self.free_indexes.last().copied().unwrap_or(self.items.len() as u32)
    }

    /// Starts to load the item that follows `skipped_count` other allocations.
    #[inline(always)]
    pub fn prefetch_free_item(&self, skipped_count: usize) {
        if let Some(&index) = self.free_indexes.iter().nth_back(skipped_count) {
            prefetch_value(&self[index]);
        }
    }

    /// Returns the index of a new item, or of one as its last user has left it.
    #[inline(always)]
    pub fn allocate_item(&mut self) -> u32 {
        self.free_indexes.pop().unwrap_or_else(|| self.append_item())
    }

    #[inline(always)]
    pub fn free_item(&mut self, index: u32) {
        self.free_indexes.push(index);
    }

    /// Drops the free items at the end of a pool that is mostly free, and has the lowest ones used
    /// first.
    pub fn release_memory(&mut self) {
        let is_sparse = self.items.len() > MIN_SHRUNK_LENGTH.max(16 * self.count_used_items());
        if is_sparse {
            self.free_indexes.sort_unstable();
            while self
                .free_indexes
                .pop_if(|index| *index as usize + 1 == self.items.len())
                .is_some()
            {
                self.items.pop();
            }
            self.free_indexes.reverse();
            self.free_indexes.shrink_to_fit();
            self.items.shrink_to_fit();
        }
    }

    #[cold]
    fn append_item(&mut self) -> u32 {
        self.items.push(T::default());
        self.items.len() as u32 - 1
    }
}
