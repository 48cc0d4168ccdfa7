//! Decides when a queue of a server refuses work. See `journal/decisions/one-scheduler.md`.
//!
//! A queue absorbs a burst, a stall and a short surge, which drain by themselves. It refuses only the excess of a
//! lasting overload, which it recognizes from two rates: that of arrivals, and that of completions.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

use crate::thresholds::overload::{CAPACITY_DECAY_TIME, LOAD_INTERVAL, MIN_BACKLOG_DELAY};
use crate::thresholds::{OVERLOAD_QUEUE_DELAY, compute_max_queue_delay};

/// The state of one queue. Its owner chooses the unit of cost.
#[derive(Debug, Default)]
pub struct OverloadDetector {
    interval: LoadInterval,
    /// The highest recent cost per second that an interval has completed, so that a stall does not count as a load.
    capacity: f32,
    /// The arrived cost per second in each of the last two intervals.
    arrival_rates: [f32; 2],
    /// The moving average of the arrived less the started cost per second.
    excess_rate: f32,
    /// Whether both that average and the last interval have an excess.
    is_growing: bool,
    /// The longest timeout of the recent requests.
    timeout: Duration,
    queue_delay: Duration,
    /// When the queue last had no backlog.
    backlog_start: Timestamp,
    is_overloaded: bool,
}

#[derive(Debug, Default)]
struct LoadInterval {
    start: Timestamp,
    arrived_cost: usize,
    started_cost: usize,
    /// What had started and not completed at `start`.
    initial_running_cost: usize,
    max_timeout: Duration,
    has_refusal: bool,
}

impl OverloadDetector {
    /// Counts work that arrives, whether it starts, queues or is refused.
    #[inline]
    pub fn count_arrival(&mut self, cost: usize) {
        self.interval.arrived_cost += cost;
    }

    /// Counts work that starts.
    #[inline]
    pub fn count_start(&mut self, cost: usize) {
        self.interval.started_cost += cost;
    }

    /// Records a refusal. An overload ends with the first interval that has none.
    pub fn record_refusal(&mut self) {
        self.interval.has_refusal = true;
    }

    /// Records the `timeout` of a request.
    #[inline]
    pub fn record_timeout(&mut self, timeout: Duration) {
        self.interval.max_timeout = self.interval.max_timeout.max(timeout);
        self.timeout = self.timeout.max(timeout);
    }

    /// Returns the longest timeout of the recent requests.
    #[inline]
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns whether the queue is refusing the excess of an overload.
    #[inline]
    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    /// Updates the rates, given that `running_cost` has started and not completed, and that the oldest queued request
    /// has waited for `queue_delay`.
    ///
    /// An overload starts when that delay reaches what the timeout permits, or when a backlog has lasted that long
    /// and still grows. If the resource `is_saturated`, its rate shows its capacity. A load above that then lowers
    /// the threshold, to [`OVERLOAD_QUEUE_DELAY`] at twice the capacity.
    #[inline]
    pub fn update_state(
        &mut self,
        running_cost: usize,
        queue_delay: Duration,
        is_saturated: bool,
        now: Timestamp,
    ) {
        // Work behind slow rounds or locks starts in batches, and an interval without one shows no rate.
        if now >= self.interval.start + LOAD_INTERVAL && self.interval.started_cost > 0 {
            self.finish_interval(running_cost, now);
        }
        self.queue_delay = queue_delay;
        if queue_delay <= MIN_BACKLOG_DELAY {
            self.backlog_start = now;
        }
        if queue_delay > OVERLOAD_QUEUE_DELAY && !self.is_overloaded {
            let load = self.arrival_rates[0].min(self.arrival_rates[1]) / self.capacity.max(1.0);
            let headroom = if is_saturated { (2.0 - load).clamp(0.0, 1.0) } else { 1.0 };
            let max_delay = compute_max_queue_delay(self.timeout);
            self.is_overloaded = queue_delay >= max_delay.mul_f32(headroom)
                || self.is_growing
                    && self.interval.start - self.backlog_start >= max_delay + LOAD_INTERVAL;
        }
    }

    fn finish_interval(&mut self, running_cost: usize, now: Timestamp) {
        let next_interval = LoadInterval {
            start: now,
            initial_running_cost: running_cost,
            ..LoadInterval::default()
        };
        let interval = std::mem::replace(&mut self.interval, next_interval);
        let elapsed = now - interval.start;
        let completed_cost =
            (interval.initial_running_cost + interval.started_cost).saturating_sub(running_cost);
        let [arrival_rate, start_rate, completion_rate] =
            [interval.arrived_cost, interval.started_cost, completed_cost]
                .map(|cost| cost as f32 / elapsed.as_secs_f32());
        let decay = (-elapsed.div_duration_f32(CAPACITY_DECAY_TIME)).exp();
        self.capacity = completion_rate.max(self.capacity * decay);
        self.arrival_rates = [self.arrival_rates[1], arrival_rate];
        self.excess_rate += (arrival_rate - start_rate - self.excess_rate) / 4.0;
        self.is_growing = self.excess_rate > 0.0 && arrival_rate > start_rate;
        self.is_overloaded &= interval.has_refusal;
        if !interval.max_timeout.is_zero() {
            self.timeout = interval.max_timeout;
        }
    }

    /// Returns whether a request with `timeout` is refused after `queue_delay`. An overload refuses it early
    /// if it `is_sheddable`.
    #[inline]
    pub fn is_overdue(&self, queue_delay: Duration, timeout: Duration, is_sheddable: bool) -> bool {
        queue_delay > OVERLOAD_QUEUE_DELAY
            && (self.is_overloaded && is_sheddable
                || queue_delay > compute_max_queue_delay(timeout))
    }

    /// Returns whether a request that would queue behind `preceding_cost` is refused on arrival. That
    /// keeps the queue of an overload at half of its longest delay.
    pub fn is_excess(&self, preceding_cost: usize) -> bool {
        // A burst that meets no standing queue would otherwise extend an overload that has ended.
        self.is_overloaded
            && self.queue_delay > MIN_BACKLOG_DELAY
            && preceding_cost as f32 > self.capacity * (OVERLOAD_QUEUE_DELAY / 2).as_secs_f32()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(3);

    /// Runs `phases` of a duration in milliseconds, and of the arrivals and completions in each of those.
    /// Returns the times of the first and of the last refusal, in milliseconds.
    fn find_refusal_period(phases: &[(usize, usize, usize)]) -> Option<(u64, u64)> {
        let (mut detector, mut queue) = (OverloadDetector::default(), VecDeque::new());
        let mut refusal_times_ms = Vec::new();
        let steps = phases.iter().flat_map(|phase| std::iter::repeat_n(phase, phase.0));
        for (&(_, arrival_count, completion_count), time_ms) in steps.zip(0..) {
            let now = Timestamp(1000 * time_ms);
            detector.record_timeout(TIMEOUT);
            detector.count_arrival(arrival_count);
            queue.extend(std::iter::repeat_n(now, arrival_count));
            detector.update_state(0, now - queue[0], true, now);
            while queue
                .pop_front_if(|time| detector.is_overdue(now - *time, TIMEOUT, true))
                .is_some()
            {
                detector.record_refusal();
                refusal_times_ms.push(time_ms);
            }
            detector.count_start(queue.drain(..completion_count.min(queue.len())).count());
        }
        Some((*refusal_times_ms.first()?, *refusal_times_ms.last()?))
    }

    #[test]
    fn backlog_that_drains_is_not_refused() {
        for (name, phase) in
            [("burst", (1, 15_000, 10)), ("stall", (1500, 8, 0)), ("surge", (2000, 15, 10))]
        {
            assert_eq!(find_refusal_period(&[(1000, 8, 10), phase, (9000, 8, 10)]), None, "{name}");
        }
    }

    #[test]
    fn triple_load_is_refused_within_half_a_second_and_until_it_ends() {
        for start_ms in (1000..1200).step_by(10) {
            let phases = [
                (start_ms as usize, 5, 10),
                (2000, 30, 10),
                (400, 5, 10),
                (1, 5000, 10),
                (2000, 5, 10),
            ];
            let (first_ms, last_ms) = find_refusal_period(&phases).unwrap();
            assert!(
                first_ms - start_ms < 500 && last_ms - start_ms < 2200,
                "{first_ms} to {last_ms} ms"
            );
        }
    }

    #[test]
    fn slight_overload_is_refused_before_the_timeout() {
        let (first_ms, last_ms) = find_refusal_period(&[(20_000, 12, 10)]).unwrap();
        assert!(first_ms < 2500 && last_ms > 19_900, "{first_ms} to {last_ms} ms");
    }
}
