//! Memory that the threads of one process count together.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// One holder's part of a shared total. Dropping it subtracts that part.
#[derive(Default)]
pub struct MemoryShare {
    total_bytes: Arc<AtomicU64>,
    own_bytes: u64,
}

impl MemoryShare {
    /// Creates an empty part of `total_bytes`.
    pub fn new(total_bytes: Arc<AtomicU64>) -> Self {
        Self { total_bytes, own_bytes: 0 }
    }

    /// Creates another part of the same total, with `byte_count` bytes.
    pub fn create_sibling(&self, byte_count: u64) -> Self {
        let mut sibling = Self::new(Arc::clone(&self.total_bytes));
        sibling.set_bytes(byte_count);
        sibling
    }

    /// Returns this holder's part.
    #[inline]
    pub fn get_own_bytes(&self) -> u64 {
        self.own_bytes
    }

    /// Returns the sum of all parts.
    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes.load(Ordering::Relaxed)
    }

    /// Sets this holder's part to `byte_count`, and returns that of the others. Both are one atomic step, so
    /// of two holders at least one sees the other's part.
    pub fn replace_bytes(&mut self, byte_count: u64) -> u64 {
        let old_bytes = std::mem::replace(&mut self.own_bytes, byte_count);
        self.total_bytes.fetch_add(byte_count.wrapping_sub(old_bytes), Ordering::Relaxed)
            - old_bytes
    }

    /// Sets this holder's part to `byte_count`. It writes the total only if that changes it.
    #[inline]
    pub fn set_bytes(&mut self, byte_count: u64) {
        if byte_count != self.own_bytes {
            self.replace_bytes(byte_count);
        }
    }
}

impl Drop for MemoryShare {
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}
