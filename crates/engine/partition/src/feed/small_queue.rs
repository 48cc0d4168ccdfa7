//! A list that needs no allocation for a few items, and removes items near its start in constant time.

use smallvec::SmallVec;

pub(super) struct SmallQueue<T> {
    items: SmallVec<[T; 2]>,
    /// The number of removed items at the start of `items`.
    removed_count: usize,
}

impl<T> Default for SmallQueue<T> {
    fn default() -> Self {
        Self { items: SmallVec::new(), removed_count: 0 }
    }
}

impl<T: Copy> SmallQueue<T> {
    /// Shifts the items from `index` on.
    #[inline]
    pub fn insert_item(&mut self, index: usize, item: T) {
        if index == self.len() {
            self.items.push(item);
        } else {
            self.items.insert(self.removed_count + index, item);
        }
    }

    /// Shifts the items before `index`.
    pub fn remove_item(&mut self, index: usize) {
        self.items[self.removed_count..].copy_within(..index, 1);
        self.removed_count += 1;
        if 2 * self.removed_count >= self.items.len() {
            self.items.drain(..std::mem::take(&mut self.removed_count));
        }
    }
}

impl<T> std::ops::Deref for SmallQueue<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.items[self.removed_count..]
    }
}
