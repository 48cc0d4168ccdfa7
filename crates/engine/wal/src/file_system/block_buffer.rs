//! A byte buffer that is aligned for direct I/O.

use std::ops::{Deref, DerefMut};

use super::MAX_BLOCK_BYTES;

/// A growable buffer whose address is a multiple of every block size.
#[derive(Default)]
pub struct BlockBuffer {
    storage: Vec<u8>,
    /// The index of the first aligned byte of `storage`.
    start: usize,
    length: usize,
}

impl BlockBuffer {
    /// Truncates or extends the content. Added bytes are zeros, or earlier content of the buffer.
    #[inline]
    pub fn set_length(&mut self, length: usize) {
        if self.start + length > self.storage.len() {
            self.grow_storage(length.next_power_of_two());
        }
        self.length = length;
    }

    /// Appends `bytes` to the content.
    #[inline]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        let offset = self.length;
        self.set_length(offset + bytes.len());
        self[offset..].copy_from_slice(bytes);
    }

    #[cold]
    fn grow_storage(&mut self, capacity: usize) {
        let mut storage = vec![0; capacity + MAX_BLOCK_BYTES];
        let start = storage.as_ptr().addr().wrapping_neg() % MAX_BLOCK_BYTES;
        storage[start..][..self.length].copy_from_slice(self);
        self.storage = storage;
        self.start = start;
    }
}

impl Deref for BlockBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.storage[self.start..][..self.length]
    }
}

impl DerefMut for BlockBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..][..self.length]
    }
}
