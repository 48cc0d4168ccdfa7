//! What a worker hands to the log, and what it gets back.

pub use stampede_base::{
    DiskBatch, ImageChunk, ImageEvent, ImageSwitch, LogPressure, Record, SyncReport,
};
