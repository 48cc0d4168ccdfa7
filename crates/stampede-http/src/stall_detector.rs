//! Refuses the requests that may have waited in a socket while the process was paused.
//!
//! An HTTP request has no time of sending. After a delay beyond [`MAX_REQUEST_DELAY`], a write could
//! outlast its idempotency key, and the `age_ms` of a status query could hide an expired commit.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use stampede_client::{Error, ErrorCode};
use stampede_protocol::idempotency::MAX_REQUEST_DELAY;

/// Leaves most of the allowed delay to the network.
const MAX_STALL: Duration = Duration::from_secs(MAX_REQUEST_DELAY.as_secs() / 6);
/// The ticks after a stall in which the gateway empties its sockets.
const DRAIN_TICK_COUNT: u32 = 4;

/// Detects a stall as a gap between the ticks of a timer.
pub(crate) struct StallDetector {
    start: Instant,
    last_tick_ms: AtomicU64,
    remaining_drain_tick_count: AtomicU32,
}

impl StallDetector {
    pub fn new(start: Instant) -> Self {
        Self { start, last_tick_ms: 0.into(), remaining_drain_tick_count: 0.into() }
    }

    pub fn record_tick(&self, now: Instant) {
        let remaining_count = self.remaining_drain_tick_count.load(SeqCst).saturating_sub(1);
        let count = if self.is_tick_overdue(now) { DRAIN_TICK_COUNT } else { remaining_count };
        self.remaining_drain_tick_count.store(count, SeqCst);
        self.last_tick_ms.store((now - self.start).as_millis() as u64, SeqCst);
    }

    /// Refuses a request that was read until `now`, if it may have been sent before a stall.
    pub fn check_request(&self, now: Instant) -> Result<(), Error> {
        if self.is_tick_overdue(now) || self.remaining_drain_tick_count.load(SeqCst) > 0 {
            let message = format!(
                "the server was paused for over {MAX_STALL:?}, so the request may be outdated"
            );
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        Ok(())
    }

    fn is_tick_overdue(&self, now: Instant) -> bool {
        now - self.start > Duration::from_millis(self.last_tick_ms.load(SeqCst)) + MAX_STALL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_are_refused_from_a_long_stall_until_the_sockets_are_drained() {
        let mut now = Instant::now();
        let detector = StallDetector::new(now);
        now += MAX_STALL;
        assert!(detector.check_request(now).is_ok());
        detector.record_tick(now);
        now += MAX_REQUEST_DELAY;
        for _ in 0..=DRAIN_TICK_COUNT {
            assert_eq!(detector.check_request(now).unwrap_err().code, ErrorCode::Unavailable);
            detector.record_tick(now);
            now += MAX_STALL;
        }
        assert!(detector.check_request(now).is_ok());
    }
}
