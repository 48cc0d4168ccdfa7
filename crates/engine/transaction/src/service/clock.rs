//! The clock on which rows expire.
//!
//! Each partition has a clock that advances with the monotonic time of its primary. Replication
//! carries it over to the next primary. It is also logged from time to time, for one that has no
//! estimate of it. No wall clock can hasten an expiry.

use stampede_partition::metadata::{CLOCK_GROUP, read_metadata};
use stampede_protocol::time::Timestamp;
use stampede_replication::PrimaryHandle;

use crate::concurrency::WaiterId;

pub(crate) struct Expiry {
    /// The clock showed `origin_ms` at `origin`.
    origin: Timestamp,
    origin_ms: u64,
    pub logged_ms: u64,
    /// The sample of the packed keys that the next sweep visits.
    pub key_sample_index: usize,
    /// The key of the expiry index at which the next sweep of rows starts. It is empty at the start of a pass
    /// over the overdue rows.
    pub row_cursor: Vec<u8>,
    /// The clock at the start of that pass.
    pass_start_ms: u64,
    /// The positions of the sweep in the queues of the rows that block an `on_expire`.
    pub waiter: Option<WaiterId>,
    /// The last fetch that a sweep of rows has waited for, and that of a sweep of keys.
    pub fetches: [stampede_base::FetchTicket; 2],
}

impl Expiry {
    pub fn new(primary: &mut PrimaryHandle, now: Timestamp) -> Self {
        let logged_ms = read_metadata(primary.get_state(), CLOCK_GROUP).unwrap_or_default();
        Self {
            origin: now,
            origin_ms: primary.start_clock(logged_ms, now),
            logged_ms,
            key_sample_index: 0,
            row_cursor: Vec::new(),
            pass_start_ms: 0,
            waiter: None,
            fetches: Default::default(),
        }
    }

    /// Has the next sweep start at `next_row`, an expiry time with its index key. A pass ends at the rows that
    /// have expired since its start, so that those behind the cursor are visited again under any load.
    pub fn move_cursor(&mut self, next_row: Option<(u64, Vec<u8>)>, clock_ms: u64) {
        if self.row_cursor.is_empty() {
            self.pass_start_ms = clock_ms;
        }
        let next_row = next_row.filter(|&(expiry_ms, _)| expiry_ms <= self.pass_start_ms);
        self.row_cursor = next_row.map(|(_, key)| key).unwrap_or_default();
    }

    #[inline]
    pub fn get_clock_ms(&self, now: Timestamp) -> u64 {
        self.origin_ms + now.0.saturating_sub(self.origin.0) / 1000
    }
}
