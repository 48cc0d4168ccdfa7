//! Detects that a worker is repeatedly kept from running, each time for less than the failure timeout.
//!
//! The delay of pings misses that: it is a median, and a stalled worker sends none.

use std::time::Duration;

use stampede_base::Turn;
use stampede_placement::{DEMOTED_SHARE_DIVISOR, STALL_REPORT_INTERVAL};
use stampede_protocol::time::Timestamp;

/// A shorter stall is a time slice of another process.
const MIN_STALL_DURATION: Duration = Duration::from_millis(15);
/// A stall counts for at most this, so that a single one is never reported.
const MAX_COUNTED_DURATION: Duration = Duration::from_millis(100);
/// The worker reports stalls that take this share of the short window, and so cause a backlog.
const MAX_SHORT_FRACTION: f32 = 0.5;
const SHORT_WINDOW: Duration = Duration::from_millis(300);
/// It also reports those that take this share of the long window, and so set the tail latency.
const MAX_LONG_FRACTION: f32 = 0.02;
const LONG_WINDOW: Duration = Duration::from_secs(8);
/// Only stalls of this duration count in the long window.
const MIN_LONG_STALL_DURATION: Duration = Duration::from_millis(50);

/// The exponential averages of the share of time in stalls.
#[derive(Default)]
pub(crate) struct StallMeter {
    short_fraction: f32,
    long_fraction: f32,
    last_stall_end: Timestamp,
    /// The stall before the current turn.
    pending_duration: Option<Duration>,
    next_report_at: Timestamp,
}

impl StallMeter {
    #[inline]
    pub fn record_stall(&mut self, duration: Duration) {
        self.pending_duration = (duration >= MIN_STALL_DURATION).then_some(duration);
    }

    /// Returns whether to tell the planner in `turn` that the worker stalls.
    #[inline]
    pub fn poll_report(&mut self, turn: &Turn, server_count: usize) -> bool {
        let Some(duration) = self.pending_duration.take() else { return false };
        let elapsed = turn.now - std::mem::replace(&mut self.last_stall_end, turn.now);
        let long_duration =
            if duration >= MIN_LONG_STALL_DURATION { duration } else { Duration::ZERO };
        for (fraction, window, duration) in [
            (&mut self.short_fraction, SHORT_WINDOW, duration),
            (&mut self.long_fraction, LONG_WINDOW, long_duration),
        ] {
            let compute_decay = |time: Duration| (-time.div_duration_f32(window)).exp();
            let weight = 1.0 - compute_decay(duration.min(MAX_COUNTED_DURATION));
            *fraction = *fraction * compute_decay(elapsed) + weight;
        }
        // Servers without a network delay usually share one machine, whose rare stalls hit any of them.
        // For a small cluster, such stalls cost less than a demotion.
        let is_due = turn.now >= self.next_report_at
            && (self.short_fraction > MAX_SHORT_FRACTION
                || self.long_fraction > MAX_LONG_FRACTION
                    && server_count >= DEMOTED_SHARE_DIVISOR
                    && !turn.pressure.network_delay.is_zero());
        if is_due {
            self.next_report_at = turn.now + STALL_REPORT_INTERVAL;
        }
        is_due
    }
}
