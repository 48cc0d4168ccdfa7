//! The settings of the log.

/// The settings of a [`WalWriter`](crate::WalWriter). They may differ from those with which the directory was written.
#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// `true` for disk durability. With `false`, the records count only once the log is closed, and
    /// the next start invalidates them once it has read them.
    pub is_durable: bool,
    /// A random number, from which the markers of the segments are derived.
    pub seed: u64,
    /// The size of each file of the pool. A segment is larger if one batch is.
    pub segment_bytes: u64,
    /// A checkpoint cycle starts when the log has the size of the data, and at least this size if space allows.
    pub min_checkpoint_interval_bytes: u64,
    /// A log up to this size costs little space and replay time, so it may have several times the size of the data.
    pub max_small_log_bytes: u64,
    /// The size of the unsynced batches at which primaries stop writing. Followers stop at half of it.
    pub max_backlog_bytes: u32,
    /// The threads that read and verify segments ahead of a replay. With 0, the caller does that.
    pub reader_thread_count: usize,
}

impl LogOptions {
    /// Returns the default settings.
    pub fn new(is_durable: bool, seed: u64) -> Self {
        Self {
            is_durable,
            seed,
            segment_bytes: 32 << 20,
            min_checkpoint_interval_bytes: 256 << 20,
            max_small_log_bytes: 3 << 30,
            max_backlog_bytes: 128 << 20,
            reader_thread_count: 0,
        }
    }
}
