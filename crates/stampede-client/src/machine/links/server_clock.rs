//! Converts a client's deadlines to the monotonic clock of one server process (R35).
//!
//! No wall clock takes part. A reading is older than its arrival, so a deadline errs on the early side.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// How often a reading is renewed while the connection carries writes.
pub(super) const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// The same while the server refuses their deadlines.
pub(super) const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(10);
/// The rates of two machines' clocks differ by less than one part in this many.
const CLOCK_RATE_DIVISOR: u64 = 1000;

/// What one connection has shown of its server's clock.
#[derive(Default)]
pub(super) struct ServerClock {
    /// A lower bound of the server's clock minus the client's, at `measured_at`.
    offset_us: Option<i64>,
    measured_at: Timestamp,
    requested_at: Timestamp,
}

impl ServerClock {
    /// Returns whether the caller must request a reading now.
    #[inline]
    pub fn poll_refresh(&mut self, now: Timestamp, interval: Duration) -> bool {
        let is_due = now >= self.measured_at.max(self.requested_at) + interval;
        if is_due {
            self.requested_at = now;
        }
        is_due
    }

    /// Takes `server_time`, unless an earlier reading shows that this one was delayed.
    pub fn record_reading(&mut self, server_time: Timestamp, now: Timestamp) {
        let drift_us = now.count_us_since(self.measured_at) / CLOCK_RATE_DIVISOR;
        let earlier_us =
            self.offset_us.map(|offset_us| offset_us.saturating_sub_unsigned(drift_us));
        self.offset_us = earlier_us.max(Some(server_time.0.wrapping_sub(now.0) as i64));
        self.measured_at = now;
    }

    /// Returns the client's `time` on the server's clock, or `None` before the first reading.
    #[inline]
    pub fn convert_time(&self, time: Timestamp) -> Option<Timestamp> {
        Some(Timestamp(time.0.saturating_add_signed(self.offset_us?)))
    }
}
