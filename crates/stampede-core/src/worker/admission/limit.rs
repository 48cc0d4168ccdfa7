//! Chooses how many requests a worker has in flight. See `journal/overload.md`.

use std::time::Duration;

use stampede_base::Turn;
use stampede_protocol::admin::latency::{LatencyHistogram, Stage};
use stampede_protocol::time::Timestamp;

/// The limit of a worker whose CPU is overloaded is the number of requests that it admits in this time.
/// By Little's law, that is the mean time that an admitted request takes while the limit binds.
const TARGET_LATENCY: Duration = Duration::from_millis(20);
/// The limit is this much higher while nothing is shed. A copy or a checkpoint also makes a worker
/// busy and slow, and a lower limit would not make it faster.
const SLACK_FACTOR: usize = 4;
const BUSY_FRACTION: f32 = 0.8;
/// A request waits for this many round trips at most. A lower limit would not shorten them, so the
/// target latency grows by their delay, each counted up to [`TARGET_LATENCY`].
const ROUND_TRIP_COUNT: u32 = 3;
pub(super) const MIN_LIMIT: usize = 32;
/// A worker with CPU time to spare waits for disks or peers, and raises its limit up to this.
const IDLE_LIMIT: usize = 4096;
/// A replication round may take the requests' timeout divided by this, and at least the minimum. A
/// longer one is taken for a queue in front of a saturated disk.
const TIMEOUT_DIVISOR: u32 = 8;
const MIN_ROUND_TARGET: Duration = Duration::from_millis(60);
/// How much longer than the previous round one may be at the start of an overload.
const ROUND_GROWTH_FACTOR: u32 = 4;

/// How long all responses up to `time` have waited for replication.
#[derive(Clone, Copy, Default)]
struct RoundTotals {
    time: Timestamp,
    count: u64,
    sum: Duration,
}

impl RoundTotals {
    fn from_turn(turn: &Turn) -> Self {
        let kinds = turn.metrics.get_totals().latencies.iter();
        let waits = kinds.map(|kind| &kind.stages[Stage::Replication as usize]);
        Self {
            time: turn.now,
            count: waits.clone().map(LatencyHistogram::count_durations).sum(),
            sum: waits.map(LatencyHistogram::get_sum).sum(),
        }
    }
}

/// Limits the requests in flight by the worker's CPU time and by the latency of its replication rounds.
pub(super) struct InFlightLimit {
    cpu_limit: usize,
    /// Infinite while rounds are fast.
    round_limit: f32,
    /// The most requests in flight since `round_limit` was updated.
    peak_count: usize,
    /// The same for the update before, which is when the rounds of the next sample began.
    previous_peak_count: usize,
    rounds: RoundTotals,
    /// The moving average of the latency of rounds.
    round_latency: Duration,
    /// The requests admitted in the current period of [`TARGET_LATENCY`], and the mean of earlier ones.
    pub admitted_count: usize,
    mean_admitted_count: usize,
    period_end: Timestamp,
    /// The last turn that read a request which had waited long for the driver to read it.
    pub last_backlog: Option<Timestamp>,
    /// The longest timeout among the requests that have queued, decaying with each further period in
    /// which some do.
    timeout: Duration,
    period_timeout: Duration,
}

impl Default for InFlightLimit {
    fn default() -> Self {
        Self {
            cpu_limit: IDLE_LIMIT,
            round_limit: f32::INFINITY,
            peak_count: 0,
            previous_peak_count: 0,
            admitted_count: 0,
            mean_admitted_count: 0,
            rounds: RoundTotals::default(),
            round_latency: Duration::ZERO,
            period_end: Timestamp::default(),
            last_backlog: None,
            timeout: Duration::ZERO,
            period_timeout: Duration::ZERO,
        }
    }
}

impl InFlightLimit {
    #[inline]
    pub fn get_count(&self) -> usize {
        self.cpu_limit.min(self.round_limit as usize)
    }

    /// Returns how many more requests may start in this period of an overload. A slow round frees
    /// the whole limit at once. Refilling it at once would make the disks take turns being idle.
    pub fn get_paced_count(&self) -> usize {
        if self.round_latency < MIN_ROUND_TARGET {
            return usize::MAX;
        }
        let share = TARGET_LATENCY.div_duration_f32(self.round_latency);
        ((self.get_count() as f32 * share) as usize)
            .max(MIN_LIMIT)
            .saturating_sub(self.admitted_count)
    }

    /// Returns how long a request may currently wait for replication.
    pub fn get_replication_time(&self) -> Duration {
        ROUND_TRIP_COUNT * self.round_latency
    }

    /// Records the timeout of a request that has to queue.
    pub fn record_timeout(&mut self, timeout: Duration) {
        self.period_timeout = self.period_timeout.max(timeout);
    }

    /// Adapts the limit once in each period, given that `in_flight_count` requests are unanswered.
    #[inline]
    pub fn update_count(&mut self, in_flight_count: usize, is_shedding: bool, turn: &Turn) {
        self.peak_count = self.peak_count.max(in_flight_count);
        if turn.now >= self.period_end {
            // A long turn stretches the period.
            let elapsed = turn.now - self.period_end + TARGET_LATENCY;
            self.period_end = turn.now + TARGET_LATENCY;
            self.update_cpu_limit(elapsed, is_shedding, turn);
            let rounds = RoundTotals::from_turn(turn);
            if rounds.count > self.rounds.count {
                let last = std::mem::replace(&mut self.rounds, rounds);
                let latency = (rounds.sum - last.sum) / (rounds.count - last.count) as u32;
                self.update_round_limit(latency, turn.now - last.time);
            }
        }
    }

    fn update_cpu_limit(&mut self, elapsed: Duration, is_shedding: bool, turn: &Turn) {
        let count = std::mem::take(&mut self.admitted_count) as f32;
        let count = (count * TARGET_LATENCY.div_duration_f32(elapsed)) as usize;
        // The mean rises quickly and falls slowly, so that it outlasts a stall.
        let weight = if count > self.mean_admitted_count { 2 } else { 16 };
        self.mean_admitted_count = ((weight - 1) * self.mean_admitted_count + count) / weight;
        let is_busy = turn.pressure.busy_fraction > BUSY_FRACTION
            || self.last_backlog.is_some_and(|time| turn.now - time <= elapsed);
        let network_delay = turn.pressure.network_delay.min(TARGET_LATENCY);
        let latency = TARGET_LATENCY + ROUND_TRIP_COUNT * network_delay;
        let target =
            (self.mean_admitted_count as f32 * latency.div_duration_f32(TARGET_LATENCY)) as usize;
        self.cpu_limit = if !is_busy {
            IDLE_LIMIT.min(self.cpu_limit * 2).max(SLACK_FACTOR * target)
        } else if is_shedding {
            target.max(MIN_LIMIT)
        } else {
            (SLACK_FACTOR * target).max(MIN_LIMIT)
        };
    }

    /// Follows the mean `latency` of the rounds that have ended in the last `sampled_time`.
    fn update_round_limit(&mut self, latency: Duration, sampled_time: Duration) {
        if !self.period_timeout.is_zero() {
            self.timeout = std::mem::take(&mut self.period_timeout).max(self.timeout * 7 / 8);
        }
        let target = MIN_ROUND_TARGET.max(self.timeout / TIMEOUT_DIVISOR);
        self.round_latency = (self.round_latency * 7 + latency.min(target)) / 8;
        let peak_count = std::mem::take(&mut self.peak_count);
        let previous_count = std::mem::replace(&mut self.previous_peak_count, peak_count);
        // A change shows only one `latency` later, so half of the correction takes that long.
        let latency = latency.max(target / ROUND_GROWTH_FACTOR);
        let gain = sampled_time.div_duration_f32(latency).min(1.0) / 2.0;
        let headroom = target.div_duration_f32(latency);
        let factor = headroom.powf(gain);
        self.round_limit *= factor;
        // The next sample may come too late, so the limit applies before the target is reached, and
        // does not exceed the count that would reach it.
        if latency > target / ROUND_GROWTH_FACTOR {
            let target_count = previous_count.min(peak_count) as f32 * headroom;
            self.round_limit = self.round_limit.min(target_count.max(peak_count as f32 * factor));
        }
        self.round_limit = self.round_limit.max(MIN_LIMIT as f32);
    }
}
