//! The memory that the workers of one process have reserved for the images that they fetch.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// One worker's part of the reserved memory.
pub(super) struct FetchReservation {
    total_bytes: Arc<AtomicU64>,
    own_bytes: u64,
}

impl FetchReservation {
    pub fn new(total_bytes: Arc<AtomicU64>) -> Self {
        Self { total_bytes, own_bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.own_bytes == 0
    }

    /// Sets this worker's part to `byte_count`, and returns that of the others. Both are one atomic step, so
    /// of two workers at least one sees the other's part.
    pub fn replace_bytes(&mut self, byte_count: u64) -> u64 {
        let old_bytes = std::mem::replace(&mut self.own_bytes, byte_count);
        self.total_bytes.fetch_add(byte_count.wrapping_sub(old_bytes), Ordering::Relaxed)
            - old_bytes
    }
}
