//! Measures how long a request may have waited in a socket while the process was paused.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// The ticks after a stall in which the gateway empties its sockets.
const DRAIN_TICK_COUNT: usize = 4;

/// Detects a stall as a gap between the ticks of a timer.
pub(crate) struct StallDetector {
    start: Instant,
    /// The times of the last ticks, oldest first.
    ticks_ms: [AtomicU64; DRAIN_TICK_COUNT + 1],
}

impl StallDetector {
    pub fn new(start: Instant) -> Self {
        Self { start, ticks_ms: Default::default() }
    }

    pub fn record_tick(&self, now: Instant) {
        let mut time_ms = (now - self.start).as_millis() as u64;
        for tick_ms in self.ticks_ms.iter().rev() {
            time_ms = tick_ms.swap(time_ms, SeqCst);
        }
    }

    /// Returns the length of the stalls whose requests may be unread at `now`, plus up to one tick.
    pub fn get_recent_stall(&self, now: Instant) -> Duration {
        let oldest_tick = self.start + Duration::from_millis(self.ticks_ms[0].load(SeqCst));
        (now - oldest_tick).saturating_sub(DRAIN_TICK_COUNT as u32 * TICK_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_is_reported_until_the_sockets_are_drained() {
        let (mut now, stall) = (Instant::now(), Duration::from_secs(70));
        let detector = StallDetector::new(now);
        for _ in 0..10 {
            now += TICK_INTERVAL;
            detector.record_tick(now);
        }
        now += stall;
        for _ in 0..=DRAIN_TICK_COUNT {
            assert!(detector.get_recent_stall(now) >= stall);
            detector.record_tick(now);
            now += TICK_INTERVAL;
        }
        assert_eq!(detector.get_recent_stall(now), TICK_INTERVAL);
    }
}
