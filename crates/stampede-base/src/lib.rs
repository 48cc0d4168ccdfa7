//! The time, settings, randomness and buffers that all state machines of a worker use.
//!
//! This is the lowest layer of a worker. Nothing here opens a socket or a file, starts a thread,
//! reads a clock or draws ambient randomness.

mod byte_queue;
mod coverage_marks;
mod cuts;
mod disk_batch;
pub mod prefetch;
mod pressure;
mod settings;
mod transaction_metrics;
mod turn;

pub use byte_queue::ByteQueue;
pub use coverage_marks::CoverageMarks;
pub use cuts::{CutBarrier, CutInput, CutStatus, MIN_CUT_PERIOD, SharedCuts};
pub use disk_batch::{DiskBatch, ImageChunk, ImageEvent, ImageSwitch, Record, SyncReport};
pub use pressure::{LogPressure, Pressure, Resources};
pub use settings::{SendSettings, Settings, SettingsError, TurnBudgets};
pub use stampede_pacing::AdmissionController;
pub use transaction_metrics::{KindLatencies, Trace, TransactionMetrics, TransactionTotals};
pub use turn::Turn;
