//! Spaces the writes to each connection while packets queue in the network.
//!
//! Where packets are costly, many small writes delay each other more than batching them would. The
//! kernel's round-trip times show that delay, and it shrinks as the batches grow, so the interval
//! settles by itself. See `journal/flush-policy.md`.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

use crate::system::RoundTrip;

/// On a faster path the delay is mostly the peer's turn, which fewer packets would not shorten.
const MIN_PACED_ROUND_TRIP: Duration = Duration::from_micros(150);
/// On average, writes to peers must be closer than this. Sparse traffic has nothing to batch, and
/// its round trips measure the peer's delayed acknowledgements.
const MAX_WRITE_GAP: Duration = Duration::from_millis(1);
/// Sparser traffic is still measured, up to this gap and on a path at least this slow. Its delay
/// counts up to [`TOLERATED_DELAY`], so that the core saves packets but no write is held.
const MAX_SPARSE_WRITE_GAP: Duration = Duration::from_millis(5);
const MIN_SPARSE_ROUND_TRIP: Duration = Duration::from_micros(500);
/// Batching gains nothing while the delay is below this.
const TOLERATED_DELAY: Duration = Duration::from_millis(2);
/// The interval is this share of the excess. Held output delays acknowledgements too, so an interval
/// as long as the delay would sustain itself.
const INTERVAL_SHARE: f32 = 2.0 / 3.0;
const MAX_INTERVAL: Duration = Duration::from_millis(20);
/// One write to a peer in this many is followed by a sample.
const SAMPLE_PERIOD: u32 = 16;
/// A sample moves the estimate by this part of its value, and at least by [`MIN_STEP`].
const STEP_DIVISOR: u32 = 16;
const MIN_STEP: Duration = Duration::from_micros(10);

/// The pacing of one worker's connections.
#[derive(Default)]
pub(super) struct WritePacer {
    /// The running median of the samples' queueing delay. A mean would follow the connections to a
    /// single slow peer.
    network_delay: Duration,
    interval: Duration,
    write_count: u32,
    last_sample_time: Timestamp,
    /// The mean time between samples. A single one would take a stall of the machine for sparse traffic.
    sample_gap: Duration,
}

impl WritePacer {
    /// Returns the time that a round trip currently spends in queues.
    pub fn get_network_delay(&self) -> Duration {
        self.network_delay
    }

    /// Returns the shortest time between two small writes to one connection.
    pub fn get_interval(&self) -> Duration {
        self.interval
    }

    /// Counts a write to a peer, and now and then samples its connection with `read_round_trip`.
    pub fn record_write(
        &mut self,
        now: Timestamp,
        read_round_trip: impl FnOnce() -> Option<RoundTrip>,
    ) {
        self.write_count = self.write_count.wrapping_add(1);
        if !self.write_count.is_multiple_of(SAMPLE_PERIOD) {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.last_sample_time, now);
        self.sample_gap = (self.sample_gap * (STEP_DIVISOR - 1) + elapsed) / STEP_DIVISOR;
        let write_gap = self.sample_gap / SAMPLE_PERIOD;
        let is_sparse = write_gap > MAX_WRITE_GAP;
        let min_round_trip = if is_sparse { MIN_SPARSE_ROUND_TRIP } else { MIN_PACED_ROUND_TRIP };
        let (delay, step) = (self.network_delay, (self.network_delay / STEP_DIVISOR).max(MIN_STEP));
        let is_longer = |RoundTrip { smoothed, minimum }| {
            minimum >= min_round_trip && smoothed > minimum + delay
        };
        self.network_delay = if write_gap > MAX_SPARSE_WRITE_GAP {
            delay.div_f32(write_gap.div_duration_f32(MAX_WRITE_GAP))
        } else if is_sparse && delay > TOLERATED_DELAY {
            delay.div_f32(write_gap.div_duration_f32(MAX_WRITE_GAP)).max(TOLERATED_DELAY)
        } else if !read_round_trip().is_some_and(is_longer) {
            delay.saturating_sub(step)
        } else if is_sparse {
            (delay + step).min(TOLERATED_DELAY)
        } else {
            delay + step
        };
        let excess = self.network_delay.saturating_sub(TOLERATED_DELAY);
        self.interval = excess.mul_f32(INTERVAL_SHARE).min(MAX_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the interval after 20,000 writes that are `gap_us` apart. The samples cycle through
    /// `smoothed_us`.
    fn settle_interval_us(
        pacer: &mut WritePacer,
        gap_us: u64,
        minimum_us: u64,
        smoothed_us: &[u64],
    ) -> u128 {
        let (start, mut samples) = (pacer.last_sample_time, smoothed_us.iter().cycle());
        for index in 0..20_000 {
            pacer.record_write(Timestamp(start.0 + index * gap_us), || {
                let smoothed = Duration::from_micros(*samples.next()?);
                Some(RoundTrip { smoothed, minimum: Duration::from_micros(minimum_us) })
            });
        }
        pacer.get_interval().as_micros()
    }

    #[test]
    fn interval_follows_the_median_queueing_delay_up_to_its_limit() {
        let pacer = &mut WritePacer::default();
        let interval_us = settle_interval_us(pacer, 100, 1000, &[9000, 9000, 400_000]);
        assert!((3300..4700).contains(&interval_us), "{interval_us}");
        assert_eq!(settle_interval_us(pacer, 100, 1000, &[400_000]), MAX_INTERVAL.as_micros());
    }

    #[test]
    fn sparse_traffic_has_a_delay_only_on_a_slow_path_that_is_not_idle() {
        for (gap_us, minimum_us, expected) in [
            (2000, 1000, TOLERATED_DELAY),
            (2000, 300, Duration::ZERO),
            (10_000, 1000, Duration::ZERO),
        ] {
            let pacer = &mut WritePacer::default();
            settle_interval_us(pacer, gap_us, minimum_us, &[9000]);
            assert_eq!(pacer.get_network_delay(), expected);
        }
    }

    #[test]
    fn loopback_distant_and_sparse_traffic_are_not_paced() {
        for (gap_us, minimum_us, smoothed_us) in
            [(100, 20, 9000), (100, 80_000, 81_000), (2000, 1000, 40_000)]
        {
            let pacer = &mut WritePacer::default();
            assert!(settle_interval_us(pacer, 100, 1000, &[9000]) > 0);
            assert_eq!(settle_interval_us(pacer, gap_us, minimum_us, &[smoothed_us]), 0);
        }
    }
}
