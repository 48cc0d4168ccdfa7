//! The time, settings, randomness and buffers that all state machines of a worker use.
//!
//! This is the lowest layer of a worker. Nothing here opens a socket or a file, starts a thread,
//! reads a clock or draws ambient randomness.

mod agreed_clock;
mod byte_queue;
mod coverage_marks;
mod disk_batch;
mod fetch;
mod hash_index;
mod lifetime_clock;
mod memory_share;
pub mod output_budget;
pub mod prefetch;
mod pressure;
mod settings;
mod transaction_metrics;
mod turn;

pub use agreed_clock::{AgreedClock, TimeReference, select_panel};
pub use byte_queue::ByteQueue;
pub use coverage_marks::CoverageMarks;
pub use disk_batch::{DiskBatch, ImageChunk, ImageEvent, ImageSwitch, Record, SyncReport};
pub use fetch::{FetchQueue, FetchTicket, Fetches, TimestampSource};
pub use hash_index::{HashIndex, KeyHash};
pub use lifetime_clock::{LifetimeClock, RateSample};
pub use memory_share::MemoryShare;
pub use pressure::{LogPressure, Pressure, Resources};
pub use settings::{SendSettings, Settings, SettingsError, TurnBudgets};
pub use stampede_pacing::{OverloadDetector, thresholds};
pub use transaction_metrics::{KindLatencies, Trace, TransactionMetrics, TransactionTotals};
pub use turn::Turn;

/// Frees the capacity that a large result has left in `buffer`.
#[inline]
pub fn shrink_buffer(buffer: &mut Vec<u8>) {
    const MAX_IDLE_BYTES: usize = 256 << 10;
    buffer.clear();
    buffer.shrink_to(MAX_IDLE_BYTES);
}
