//! The one description of a worker's load, which every policy reads.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

use crate::thresholds::load::{
    BUSY_FRACTION, DELAY_PER_SLOWDOWN, MAX_SLOWDOWN, SMOOTHING_DIVISOR, TOLERATED_DELAY,
    TOLERATED_SLOWDOWN, UPDATE_INTERVAL,
};

/// The turns of one worker that a round trip takes, which fewer packets would not shorten.
const TURNS_PER_ROUND_TRIP: u32 = 3;
/// A longer turn counts as this many microseconds.
const MAX_TURN_US: u64 = 1_000_000;

/// What the driver of a worker measures.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoadSample {
    /// The recent share of the time in turns, from 0 to 1.
    pub busy_fraction: f32,
    /// The share of the busy time in which other processes or the hypervisor had the worker's core.
    pub descheduled_fraction: f32,
    /// The time for which the worker has been idle since its start.
    pub idle_time: Duration,
    /// A lower bound on [`LoadState::network_delay`]. Only simulations set it.
    pub min_network_delay: Duration,
}

/// The load of a worker at the start of a turn.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LoadState {
    /// The recent share of the time in turns, from 0 to 1.
    pub busy_fraction: f32,
    /// The time for which the worker has been idle since its start.
    pub idle_time: Duration,
    /// How long new requests wait before the worker handles them.
    pub queue_delay: Duration,
    /// The delay that other users of the worker's core cause, or zero while it gets half of that core.
    pub cpu_delay: Duration,
    /// The time that a round trip to a peer spends in queues outside the worker, or zero while that is
    /// tolerated. It does not depend on what the worker sends.
    pub network_delay: Duration,
}

impl LoadState {
    /// Returns whether the worker has no CPU time to spare.
    #[inline]
    pub fn is_busy(&self) -> bool {
        self.busy_fraction >= BUSY_FRACTION
    }
}

/// Returns the weight of a sample that covers `elapsed`, in parts of [`SMOOTHING_DIVISOR`]. A thread has no
/// turns while it is idle.
pub(crate) fn compute_sample_weight(elapsed: Duration) -> u32 {
    (elapsed.div_duration_f32(UPDATE_INTERVAL) as u32).clamp(1, SMOOTHING_DIVISOR)
}

/// Derives the [`LoadState`] of each turn.
#[derive(Default)]
pub struct LoadEstimator {
    period_start: Timestamp,
    /// The start of the last turn, and the idle time until then.
    last_turn: (Timestamp, Duration),
    /// The durations of the period's turns in microseconds, and their squares.
    turn_sums: [u64; 2],
    /// Exponential averages.
    cpu_delay: Duration,
    network_delay: Duration,
}

impl LoadEstimator {
    /// Returns the load of the turn that starts at `now`. Requests wait for `queue_delay`, and pings spend
    /// `ping_delay` in queues, the worker's own turns included.
    #[inline]
    pub fn begin_turn(
        &mut self,
        now: Timestamp,
        sample: LoadSample,
        queue_delay: Duration,
        ping_delay: Duration,
    ) -> LoadState {
        let (start, idle_time) = std::mem::replace(&mut self.last_turn, (now, sample.idle_time));
        let idle_us = sample.idle_time.saturating_sub(idle_time).as_micros() as u64;
        let turn_us = now.count_us_since(start).saturating_sub(idle_us).min(MAX_TURN_US);
        self.turn_sums = [self.turn_sums[0] + turn_us, self.turn_sums[1] + turn_us * turn_us];
        if now >= self.period_start + UPDATE_INTERVAL {
            self.finish_period(now, sample, ping_delay);
        }
        let [cpu_delay, network_delay] = [self.cpu_delay, self.network_delay]
            .map(|delay| if delay > TOLERATED_DELAY { delay } else { Duration::ZERO });
        LoadState {
            busy_fraction: sample.busy_fraction,
            idle_time: sample.idle_time,
            queue_delay,
            cpu_delay,
            network_delay: network_delay.max(sample.min_network_delay),
        }
    }

    fn finish_period(&mut self, now: Timestamp, sample: LoadSample, ping_delay: Duration) {
        let elapsed = now - std::mem::replace(&mut self.period_start, now);
        // A message arrives more often in a long turn than in a short one, so each is weighted by its length.
        let [sum_us, square_sum] = std::mem::take(&mut self.turn_sums);
        let turn_duration = Duration::from_micros(square_sum / sum_us.max(1));
        let slowdown = 1.0 / (1.0 - sample.descheduled_fraction).max(1.0 / MAX_SLOWDOWN);
        let weight = compute_sample_weight(elapsed);
        for (average, delay) in [
            (
                &mut self.cpu_delay,
                DELAY_PER_SLOWDOWN.mul_f32((slowdown - TOLERATED_SLOWDOWN).max(0.0)),
            ),
            (
                &mut self.network_delay,
                ping_delay.saturating_sub(TURNS_PER_ROUND_TRIP * turn_duration),
            ),
        ] {
            *average =
                (*average * (SMOOTHING_DIVISOR - weight) + delay * weight) / SMOOTHING_DIVISOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the CPU delay and the network delay after two seconds of turns, in tenths of a millisecond.
    fn measure_delays(
        turn_us: u64,
        [busy_fraction, descheduled_fraction]: [f32; 2],
        ping_delay_us: u64,
    ) -> [u128; 2] {
        let mut estimator = LoadEstimator::default();
        let ping_delay = Duration::from_micros(ping_delay_us);
        let mut load = LoadState::default();
        for now_us in (turn_us..=2_000_000).step_by(turn_us as usize) {
            let idle_time = Duration::from_micros(now_us).mul_f32(1.0 - busy_fraction);
            let sample =
                LoadSample { busy_fraction, descheduled_fraction, idle_time, ..Default::default() };
            load = estimator.begin_turn(Timestamp(now_us), sample, Duration::ZERO, ping_delay);
        }
        [load.cpu_delay, load.network_delay].map(|delay| (delay.as_micros() + 50) / 100)
    }

    #[test]
    fn fast_network_and_long_turns_are_no_network_delay() {
        assert_eq!(measure_delays(100, [0.1, 0.0], 200), [0, 0]);
        assert_eq!(measure_delays(800, [1.0, 0.0], 2500), [0, 0]);
    }

    #[test]
    fn long_turns_among_many_short_ones_are_no_network_delay() {
        let (mut estimator, mut now) = (LoadEstimator::default(), Timestamp(0));
        for turn_us in [10_000, 20, 20, 20, 20, 20, 20, 20].repeat(200) {
            now = now + Duration::from_micros(turn_us);
            let ping_delay = Duration::from_millis(15);
            let load = estimator.begin_turn(now, LoadSample::default(), Duration::ZERO, ping_delay);
            assert_eq!(load.network_delay, Duration::ZERO);
        }
    }

    #[test]
    fn idle_worker_measures_the_network_delay() {
        assert_eq!(measure_delays(100_000, [0.0, 0.0], 9000), [0, 90]);
    }

    #[test]
    fn contended_core_is_a_cpu_delay_and_no_network_delay() {
        let delays = [0.45, 0.6, 1.0].map(|fraction| measure_delays(1500, [0.5, fraction], 0));
        assert_eq!(delays, [[0, 0], [50, 0], [200, 0]]);
    }
}
