//! Bounds the large results of a server near its memory limit, whatever its number of workers and clients.
//!
//! A result counts from its execution until a socket accepts it: in the output gate of its partition, in a batch
//! for another worker, and in the buffer of its connection. See
//! `journal/bugs/release-0.3.0/large-reads-exceeded-the-memory-limit.md`.

use stampede_protocol::limits::{MAX_MEMORY_EXCESS_BYTES, MAX_TRANSACTION_BYTES};

use crate::MemoryShare;

/// Near its memory limit, a server starts no large execution while it holds this much output.
pub const MAX_SERVER_OUTPUT_BYTES: u64 = MAX_MEMORY_EXCESS_BYTES / 8;
/// The memory that one worker's large results can take before it learns that the server has reached its limit.
const WORKER_BURST_BYTES: u64 = 64 << 20;
/// Smaller buffers do not count, so that ordinary traffic never writes the shared total.
const MIN_COUNTED_BYTES: usize = 16 << 10;

/// Returns whether the budget applies to a server with `worker_count` workers and `free_bytes` below its limit.
pub fn is_memory_scarce(free_bytes: u64, worker_count: u16) -> bool {
    free_bytes < u64::from(worker_count) * WORKER_BURST_BYTES
}

/// Returns how much a buffer of `byte_count` bytes counts against [`MAX_SERVER_OUTPUT_BYTES`].
#[inline]
pub fn count_output_bytes(byte_count: usize) -> u64 {
    if byte_count < MIN_COUNTED_BYTES { 0 } else { byte_count as u64 }
}

/// Adds the size of the largest result to `share`, unless the server holds too much output. Returns whether it
/// did, in which case [`settle_result`] must follow.
pub fn try_reserve_result(share: &mut MemoryShare) -> bool {
    let own_bytes = share.get_own_bytes();
    let has_room = share.get_total_bytes() < MAX_SERVER_OUTPUT_BYTES
        && share.replace_bytes(own_bytes + MAX_TRANSACTION_BYTES as u64) + own_bytes
            < MAX_SERVER_OUTPUT_BYTES;
    if !has_room {
        share.set_bytes(own_bytes);
    }
    has_room
}

/// Replaces the reservation of [`try_reserve_result`] with the actual `result_bytes`.
pub fn settle_result(share: &mut MemoryShare, result_bytes: usize) {
    share.set_bytes(share.get_own_bytes() + result_bytes as u64 - MAX_TRANSACTION_BYTES as u64);
}
