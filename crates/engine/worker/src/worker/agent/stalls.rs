//! Measures how long a worker is kept from running, in stalls that are shorter than the failure timeout.
//!
//! The delay of pings misses that: it is a median, and a stalled worker sends none.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// The share of a window that counts as running time in any case.
const MIN_RUNNING_FRACTION: f32 = 0.01;

/// A *burst* of stalls lasts while the worker runs for at most their duration divided by this.
const BURST_RUNNING_DIVISOR: u32 = 2;
/// A burst of this length is as bad as a failure, although no peer notices a silence.
const MAX_BURST_DURATION: Duration = Duration::from_millis(250);
/// A stall counts for at most this in a burst, so that one or two are never reported.
const MAX_COUNTED_DURATION: Duration = Duration::from_millis(75);
/// A machine that has lost this share of the time before a burst is noisy. It has such bursts by chance.
const NOISY_FRACTION: f32 = 0.03;
const NOISE_TIME_CONSTANT: Duration = Duration::from_secs(10);

/// Stalls with little running time between them.
struct Burst {
    running_time: Duration,
    counted_duration: Duration,
    /// Whether the machine was not noisy before it, and it has not been reported.
    is_reportable: bool,
}

/// The stalls of one worker.
#[derive(Default)]
pub(super) struct StallMeter {
    /// The sum of all stalls since the start of the worker.
    pub total_duration: Duration,
    /// The sums of the stalls in the current window, and of their squares, in seconds.
    window_sums: (f32, f32),
    /// The stall before the current turn.
    pending_duration: Option<Duration>,
    last_stall_end: Timestamp,
    /// The exponential average of the share of time in stalls, at `last_stall_end`.
    recent_fraction: f32,
    burst: Option<Burst>,
}

impl StallMeter {
    pub fn record_stall(&mut self, duration: Duration) {
        self.total_duration += duration;
        self.window_sums.0 += duration.as_secs_f32();
        self.window_sums.1 += duration.as_secs_f32().powi(2);
        self.pending_duration = Some(duration);
    }

    /// Returns whether to tell the planner at `now` that the worker has almost stopped running.
    #[inline]
    pub fn poll_report(&mut self, now: Timestamp) -> bool {
        let Some(duration) = self.pending_duration.take() else { return false };
        let gap = (now - std::mem::replace(&mut self.last_stall_end, now)).saturating_sub(duration);
        let compute_decay = |time: Duration| (-time.div_duration_f32(NOISE_TIME_CONSTANT)).exp();
        let previous_fraction = self.recent_fraction * compute_decay(gap);
        self.recent_fraction = 1.0 - (1.0 - previous_fraction) * compute_decay(duration);
        self.burst.take_if(|burst| {
            burst.running_time += gap;
            burst.running_time > (burst.counted_duration + duration) / BURST_RUNNING_DIVISOR
        });
        let burst = self.burst.get_or_insert(Burst {
            running_time: Duration::ZERO,
            counted_duration: Duration::ZERO,
            is_reportable: previous_fraction < NOISY_FRACTION,
        });
        burst.counted_duration += duration.min(MAX_COUNTED_DURATION);
        burst.counted_duration >= MAX_BURST_DURATION && std::mem::take(&mut burst.is_reportable)
    }

    /// Ends a window of length `window`. Returns the share of it in stalls, and the mean time by which they
    /// delay a message: the rest of the stall that it arrives in, stretched by the lost capacity.
    pub fn finish_window(&mut self, window: Duration) -> (f32, Duration) {
        let (sum, square_sum) = std::mem::take(&mut self.window_sums);
        let stalled_fraction = (sum / window.as_secs_f32()).min(1.0 - MIN_RUNNING_FRACTION);
        let running_time = window.as_secs_f32() * (1.0 - stalled_fraction);
        (stalled_fraction, Duration::from_secs_f32(square_sum / 2.0 / running_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_grows_with_the_length_and_the_share_of_the_stalls() {
        for (count, stall_ms, expected_ms) in [(0, 0, 0), (1, 80, 3), (10, 50, 25), (23, 40, 230)] {
            let mut meter = StallMeter::default();
            (0..count).for_each(|_| meter.record_stall(Duration::from_millis(stall_ms)));
            let (_, delay) = meter.finish_window(Duration::from_secs(1));
            assert_eq!((delay.as_secs_f32() * 1000.0).round() as u32, expected_ms);
        }
    }
}
