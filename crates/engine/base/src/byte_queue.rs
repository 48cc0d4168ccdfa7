//! A FIFO queue of tagged byte strings in one reusable buffer.

use stampede_store::prefetch::{prefetch_all, prefetch_elements, prefetch_prefix, prefetch_value};

/// The capacity that an empty queue keeps, so that one large item does not hold memory for good.
const MAX_IDLE_CAPACITY_BYTES: usize = 1 << 20;
/// The size of the tags that are prefetched for [`ByteQueue::drain_while`]. Their bytes are larger.
const FRONT_BYTES: usize = 128;

/// A queue of `(tag, bytes)` items that allocates only when it grows.
#[derive(Debug)]
pub struct ByteQueue<T> {
    /// Each tag with the end offset of its bytes.
    items: Vec<(T, usize)>,
    bytes: Vec<u8>,
    /// The number of removed items that are still at the front of the buffers.
    removed_count: usize,
}

impl<T> Default for ByteQueue<T> {
    fn default() -> Self {
        Self { items: Vec::new(), bytes: Vec::new(), removed_count: 0 }
    }
}

impl<T: Copy> ByteQueue<T> {
    /// Appends an item whose bytes `write` appends to the buffer.
    #[inline]
    pub fn push(&mut self, tag: T, write: impl FnOnce(&mut Vec<u8>)) {
        write(&mut self.bytes);
        self.items.push((tag, self.bytes.len()));
    }

    /// Returns whether the queue has no item.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns the number of items.
    #[inline]
    pub fn get_length(&self) -> usize {
        self.items.len() - self.removed_count
    }

    /// Returns the total size of the items.
    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len() - self.get_start_offset(self.removed_count)
    }

    /// Iterates over the items, the oldest first.
    #[inline]
    pub fn iterate(&self) -> impl DoubleEndedIterator<Item = (T, &[u8])> + Clone {
        (self.removed_count..self.items.len()).map(|index| {
            let (tag, end) = self.items[index];
            (tag, &self.bytes[self.get_start_offset(index)..end])
        })
    }

    /// Passes the newest `count` items to `update`, the oldest of them first.
    pub fn update_newest(&mut self, count: usize, mut update: impl FnMut(&mut T, &[u8])) {
        let first_index = self.items.len() - count;
        let mut start = self.get_start_offset(first_index);
        for (tag, end) in &mut self.items[first_index..] {
            update(tag, &self.bytes[std::mem::replace(&mut start, *end)..*end]);
        }
    }

    /// Removes the longest prefix whose tags satisfy `predicate`, and passes each item to `consume`.
    #[inline]
    pub fn drain_while(
        &mut self,
        predicate: impl Fn(&T) -> bool,
        mut consume: impl FnMut(T, &[u8]),
    ) {
        let mut start = self.get_start_offset(self.removed_count);
        while let Some(&(tag, end)) = self.items.get(self.removed_count)
            && predicate(&tag)
        {
            consume(tag, &self.bytes[start..end]);
            (start, self.removed_count) = (end, self.removed_count + 1);
        }
        if self.removed_count == self.items.len() {
            self.clear();
        } else if self.removed_count * 2 >= self.items.len() {
            self.bytes.drain(..start);
            self.items.drain(..std::mem::take(&mut self.removed_count));
            self.items.iter_mut().for_each(|(_, end)| *end -= start);
        }
    }

    /// Starts to load the oldest tags, and their bytes unless removed items precede them.
    #[inline]
    pub fn prefetch_front(&self) {
        self.prefetch_tags();
        prefetch_value(&self.bytes[..self.bytes.len().min(4 * FRONT_BYTES)]);
    }

    /// Starts to load the oldest tags.
    #[inline]
    pub fn prefetch_tags(&self) {
        let previous = self.items.get(self.removed_count.saturating_sub(1));
        previous.inspect(|item| prefetch_prefix(*item, FRONT_BYTES));
    }

    /// Starts to load all items and their bytes.
    #[inline]
    pub fn prefetch_items(&self) {
        prefetch_value(&self.items[..]);
        prefetch_all(&self.bytes);
    }

    /// Starts to load the room for one more item of `byte_count` bytes.
    #[inline]
    pub fn prefetch_back(&self, byte_count: usize) {
        prefetch_elements(&self.items, self.items.len(), 1);
        prefetch_elements(&self.bytes, self.bytes.len(), byte_count);
    }

    /// Returns the memory of the queue, used or not.
    #[inline]
    pub fn get_capacity_bytes(&self) -> usize {
        self.bytes.capacity() + self.items.capacity() * size_of::<(T, usize)>()
    }

    /// Removes all items.
    #[inline]
    pub fn clear(&mut self) {
        self.items.clear();
        self.bytes.clear();
        self.bytes.shrink_to(MAX_IDLE_CAPACITY_BYTES);
        self.removed_count = 0;
    }

    #[inline]
    fn get_start_offset(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.items[previous].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drains_prefixes_in_order_across_compactions() {
        let mut queue = ByteQueue::default();
        let mut drained = Vec::new();
        for tag in 0..40_u8 {
            queue.push(tag, |buffer| buffer.extend(std::iter::repeat_n(tag, tag.into())));
            queue.drain_while(|&t| t < tag / 7 * 5, |t, bytes| drained.push((t, bytes.to_vec())));
        }
        let expected: Vec<_> = (0..25).map(|tag| (tag, vec![tag; tag.into()])).collect();
        assert_eq!(drained, expected);
        assert_eq!(queue.get_byte_count(), (25..40).sum::<usize>());
    }
}
