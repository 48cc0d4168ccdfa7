//! The flow control of one image stream.

use std::time::Duration;

use stampede_base::Turn;
use stampede_protocol::time::Timestamp;
use stampede_transport::Destination;

/// The window shrinks while a part takes longer than this to be acknowledged. A longer queue on the
/// link would delay replication and pings, which share the connection, into false suspicions.
const TARGET_DELAY: Duration = Duration::from_millis(50);
/// On a longer path, the target is this multiple of the round trip without a queue.
const ROUND_TRIP_FACTOR: f64 = 1.5;
/// The failure timeout is at least this many round trips. A longer delay therefore includes a queue.
const MIN_TIMEOUT_ROUND_TRIP_COUNT: u32 = 4;
/// From this round trip on, the largest window grows in proportion, up to [`MAX_WINDOW_SCALE`]. It must
/// exceed the replication window, because the stream also carries every entry.
const LONG_PATH_DELAY: Duration = Duration::from_millis(1);
const MAX_WINDOW_SCALE: f64 = 4.0;
/// The window is at most this size plus what the expected rate sends in the shortest round trip. The
/// receiver applies all that has arrived in one turn, so any excess only delays its other work.
const BASE_BYTES: f64 = 96e3;
/// The expected rate is this multiple of the measured one, so that the window finds spare bandwidth.
const RATE_GAIN: f64 = 1.5;
/// It is at least this, because the queues of other traffic lower the measured rate.
const MIN_RATE: f64 = 100e6;
/// The first window, as a fraction of the largest.
const INITIAL_DIVISOR: u64 = 16;

/// Limits the unacknowledged parts to what the link and the receiver's disk take in a short time.
pub struct StreamWindow {
    sent_offset: u64,
    acknowledged_offset: u64,
    limit_bytes: u64,
    min_bytes: u64,
    max_bytes: u64,
    min_delay: Duration,
    /// The end of the part whose round trip is being measured, and when it was sent.
    sample: Option<(u64, Timestamp)>,
}

impl StreamWindow {
    /// The window of a client is fixed: it has its own connection, and acknowledges in large steps.
    pub fn new(receiver: Destination, max_bytes: u64) -> Self {
        let min_bytes = if matches!(receiver, Destination::Client(_)) { max_bytes } else { 1 };
        let limit_bytes = min_bytes.max(max_bytes / INITIAL_DIVISOR);
        Self {
            sent_offset: 0,
            acknowledged_offset: 0,
            limit_bytes,
            min_bytes,
            max_bytes,
            min_delay: Duration::MAX,
            sample: None,
        }
    }

    pub fn has_capacity(&self) -> bool {
        self.sent_offset - self.acknowledged_offset < self.limit_bytes
    }

    /// Records that a part of `size` is sent, and returns its offset.
    pub fn record_part(&mut self, size: u64, now: Timestamp) -> u64 {
        self.sent_offset += size;
        if !self.has_capacity() && self.min_bytes < self.max_bytes {
            self.sample.get_or_insert((self.sent_offset, now));
        }
        self.sent_offset - size
    }

    /// Records that the receiver has applied everything before `offset`.
    pub fn record_acknowledgement(&mut self, offset: u64, turn: &Turn) {
        self.acknowledged_offset = offset.clamp(self.acknowledged_offset, self.sent_offset);
        if let Some((_, sent_at)) = self.sample.take_if(|(end, _)| *end <= offset) {
            let delay = (turn.now - sent_at).max(Duration::from_micros(1));
            self.min_delay = self.min_delay.min(delay);
            let path_delay =
                self.min_delay.min(turn.settings.failure_timeout / MIN_TIMEOUT_ROUND_TRIP_COUNT);
            let target_delay = TARGET_DELAY.max(path_delay.mul_f64(ROUND_TRIP_FACTOR));
            let factor = target_delay.div_duration_f64(delay).min(2.0);
            // A backlogged source refills the window only once in each of its long turns.
            let round_trip = self.min_delay.max(turn.load.queue_delay.min(delay));
            let rate = RATE_GAIN * self.limit_bytes as f64 / delay.as_secs_f64();
            let useful_bytes = BASE_BYTES + rate.max(MIN_RATE) * round_trip.as_secs_f64();
            let limit_bytes = useful_bytes.min(self.limit_bytes as f64 * factor) as u64;
            let scale = path_delay.div_duration_f64(LONG_PATH_DELAY).clamp(1.0, MAX_WINDOW_SCALE);
            let max_bytes = (self.max_bytes as f64 * scale) as u64;
            self.limit_bytes = limit_bytes.clamp(self.min_bytes, max_bytes);
        }
    }
}
