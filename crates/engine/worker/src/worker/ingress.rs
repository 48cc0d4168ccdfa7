//! The input that a worker has received and not yet executed.

use std::collections::VecDeque;
use std::time::Duration;

use stampede_base::ByteQueue;
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;
use stampede_transport::{LocalFrames, Origin};

/// The period over which the longest queue delay is taken.
const DELAY_PERIOD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Ingress {
    /// The admitted requests and the commit messages. A turn has many small inputs, and only
    /// together do they fill the windows in which cache misses overlap.
    pub inbox: ByteQueue<Origin>,
    pub forwarded: ForwardedRequests,
    pub queue_delay: QueueDelayMeter,
    /// The number of frames received, those for other workers included.
    pub frame_count: u64,
    /// The peers that have asked to be dialed, each with the id of its request.
    pub callback_requests: Vec<(ServerId, u64)>,
}

/// The client requests that other workers have read for this one.
///
/// They wait here, like requests in a socket, and each turn takes a bounded share. Handling them on
/// arrival lets the turns of a hot worker grow without limit.
#[derive(Default)]
pub(super) struct ForwardedRequests {
    batches: VecDeque<LocalFrames>,
    byte_count: usize,
}

impl ForwardedRequests {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn push_batch(&mut self, batch: LocalFrames) {
        self.byte_count += batch.get_request_bytes();
        self.batches.push_back(batch);
    }

    /// Removes the oldest batch, unless at most `remaining_bytes` are queued.
    pub fn pop_batch_above(&mut self, remaining_bytes: usize) -> Option<LocalFrames> {
        let batch = self.batches.pop_front_if(|_| self.byte_count > remaining_bytes)?;
        self.byte_count -= batch.get_request_bytes();
        Some(batch)
    }
}

/// Measures how long requests wait before the worker sees them.
#[derive(Default)]
pub(super) struct QueueDelayMeter {
    period_end: Timestamp,
    longest_delay: Duration,
    previous_longest_delay: Duration,
}

impl QueueDelayMeter {
    pub fn record_delay(&mut self, delay: Duration) {
        self.longest_delay = self.longest_delay.max(delay);
    }

    /// Returns the delay that both the current and the previous period have reached, so that one
    /// stall does not count as a standing queue.
    pub fn get_standing_delay(&self) -> Duration {
        self.longest_delay.min(self.previous_longest_delay)
    }

    pub fn advance_period(&mut self, now: Timestamp) {
        if now >= self.period_end {
            self.period_end = now + DELAY_PERIOD;
            self.previous_longest_delay = std::mem::take(&mut self.longest_delay);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_standing_only_in_its_second_period() {
        let (mut meter, mut now) = (QueueDelayMeter::default(), Timestamp(0));
        let standing_ms = [0, 90, 5, 7, 0].map(|delay_ms| {
            meter.advance_period(now);
            meter.record_delay(Duration::from_millis(delay_ms));
            now = now + DELAY_PERIOD;
            meter.get_standing_delay().as_millis()
        });
        assert_eq!(standing_ms, [0, 0, 5, 5, 0]);
    }
}
