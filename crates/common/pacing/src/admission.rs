//! Decides how much work a queue starts, and when it refuses work. See
//! `journal/decisions/one-scheduler.md`.
//!
//! Both follow from two measured rates: that of arrivals, and that of completions.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// The shortest sample of the completion rate. A shorter queue delay is no backlog.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The longest sample of a backlog behind locks. An overload takes two, so one pause of a server starts none.
const MAX_BACKLOG_SAMPLE_INTERVAL: Duration = Duration::from_millis(300);
/// The latency of the work that a busy worker has started. Replication and the transactions of other homes
/// also make a worker busy and slow, and a lower limit would not make it faster.
const BUSY_LATENCY: Duration = Duration::from_millis(80);
/// The round trips of a transaction. A lower limit would not shorten them.
const ROUND_TRIP_COUNT: u32 = 3;
/// Work that waits for disks, peers or locks may take the rest of its timeout divided by this.
const TIMEOUT_DIVISOR: u32 = 8;
/// The longest queue delay during an overload. A shorter one never causes a refusal.
const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The shortest interval over which the load is measured. A load is lasting once two in a row have it.
const LOAD_INTERVAL: Duration = Duration::from_millis(150);
/// The time constant with which the capacity decays to the completion rate.
const CAPACITY_DECAY_TIME: Duration = Duration::from_secs(10);

/// The admission state of one queue. Its owner chooses the unit of cost.
#[derive(Debug, Default)]
pub struct AdmissionController {
    sample_start: Timestamp,
    /// The cost that was in flight at `sample_start`, or has started since.
    started_cost: usize,
    /// The completed cost per second.
    completion_rate: f32,
    interval: LoadInterval,
    /// The highest recent completion rate of an interval, so that a stall does not count as a load.
    capacity: f32,
    /// The arrived cost per second in each of the last two intervals.
    arrival_rates: [f32; 2],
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
    completed_cost: usize,
    max_timeout: Duration,
    has_refusal: bool,
}

impl AdmissionController {
    /// Counts work that arrives, whether it starts, queues or is refused.
    #[inline]
    pub fn count_arrival(&mut self, cost: usize) {
        self.interval.arrived_cost += cost;
    }

    /// Counts work that starts.
    #[inline]
    pub fn count_start(&mut self, cost: usize) {
        self.started_cost += cost;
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

    /// Returns whether the queue is refusing the excess of an overload.
    #[inline]
    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    /// Updates the rates, given that `in_flight_cost` is unfinished and that the oldest queued request has
    /// waited for `queue_delay`.
    ///
    /// An overload starts when that delay reaches what the timeout permits. A lasting load above the
    /// capacity lowers that threshold, to [`OVERLOAD_QUEUE_DELAY`] at twice the capacity. It also
    /// starts when a backlog has lasted that long, and has grown for another interval.
    #[inline]
    pub fn update_state(&mut self, in_flight_cost: usize, queue_delay: Duration, now: Timestamp) {
        let completed_cost = self.started_cost.saturating_sub(in_flight_cost);
        // Slow rounds complete in batches, so a sample lasts for at least the latency of the work.
        if now >= self.sample_start + SAMPLE_INTERVAL && completed_cost >= in_flight_cost {
            self.finish_sample(in_flight_cost, now);
        }
        self.queue_delay = queue_delay;
        if queue_delay <= SAMPLE_INTERVAL {
            self.backlog_start = now;
        }
        if queue_delay > OVERLOAD_QUEUE_DELAY && !self.is_overloaded {
            let load = self.arrival_rates[0].min(self.arrival_rates[1]) / self.capacity.max(1.0);
            let headroom = (2.0 - load).clamp(0.0, 1.0);
            let max_delay = compute_max_queue_delay(self.timeout);
            self.is_overloaded = queue_delay >= max_delay.mul_f32(headroom)
                || load > 1.0
                    && self.interval.start - self.backlog_start >= max_delay + LOAD_INTERVAL;
        }
    }

    /// Ends a long sample during a backlog, although less has completed than `in_flight_cost`. Work that waits
    /// for locks can take seconds, and only samples show an overload.
    pub fn limit_sample_duration(&mut self, in_flight_cost: usize, now: Timestamp) {
        if self.queue_delay > OVERLOAD_QUEUE_DELAY
            && self.started_cost > in_flight_cost
            && now >= self.sample_start + MAX_BACKLOG_SAMPLE_INTERVAL
        {
            self.finish_sample(in_flight_cost, now);
        }
    }

    fn finish_sample(&mut self, in_flight_cost: usize, now: Timestamp) {
        let started_cost = std::mem::replace(&mut self.started_cost, in_flight_cost);
        let completed_cost = started_cost.saturating_sub(in_flight_cost);
        let elapsed = now - std::mem::replace(&mut self.sample_start, now);
        self.completion_rate =
            self.completion_rate.midpoint(completed_cost as f32 / elapsed.as_secs_f32());
        self.interval.completed_cost += completed_cost;
        let elapsed = now - self.interval.start;
        if elapsed < LOAD_INTERVAL {
            return;
        }
        let next_interval = LoadInterval { start: now, ..LoadInterval::default() };
        let interval = std::mem::replace(&mut self.interval, next_interval);
        let [arrival_rate, completion_rate] = [interval.arrived_cost, interval.completed_cost]
            .map(|cost| cost as f32 / elapsed.as_secs_f32());
        let decay = (-elapsed.div_duration_f32(CAPACITY_DECAY_TIME)).exp();
        self.capacity = completion_rate.max(self.capacity * decay);
        self.arrival_rates = [self.arrival_rates[1], arrival_rate];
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
            && self.queue_delay > SAMPLE_INTERVAL
            && preceding_cost > self.compute_completed_cost(OVERLOAD_QUEUE_DELAY / 2)
    }

    /// Returns the cost that completes in `duration`.
    #[inline]
    pub fn compute_completed_cost(&self, duration: Duration) -> usize {
        (self.completion_rate * duration.as_secs_f32()) as usize
    }

    /// Returns the cost that may be in flight. By Little's law, it is what completes within the target
    /// latency. That grows with the worker's `idle_share`, from 0 to 1, because a worker with time to spare
    /// waits for disks or peers. `network_delay` is that of one round trip.
    #[inline]
    pub fn compute_limit(&self, idle_share: f32, network_delay: Duration) -> usize {
        let busy_latency = BUSY_LATENCY + ROUND_TRIP_COUNT * network_delay.min(BUSY_LATENCY);
        let idle_latency =
            (self.timeout.saturating_sub(self.queue_delay) / TIMEOUT_DIVISOR).mul_f32(idle_share);
        // By the current rate alone, a latency above the target would lower the limit without end.
        let min_cost = (self.capacity * BUSY_LATENCY.as_secs_f32()) as usize;
        self.compute_completed_cost(busy_latency.max(idle_latency)).max(min_cost)
    }
}

/// Leaves a third of `timeout` for running the request.
fn compute_max_queue_delay(timeout: Duration) -> Duration {
    timeout * 2 / 3
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(3);

    /// Runs `phases` of a duration in milliseconds, and of the arrivals and completions in each of those.
    /// Returns the times of the first and of the last refusal, in milliseconds.
    fn find_refusal_period(phases: &[(usize, usize, usize)]) -> Option<(u64, u64)> {
        let (mut controller, mut queue) = (AdmissionController::default(), VecDeque::new());
        let mut refusal_times_ms = Vec::new();
        let steps = phases.iter().flat_map(|phase| std::iter::repeat_n(phase, phase.0));
        for (&(_, arrival_count, completion_count), time_ms) in steps.zip(0..) {
            let now = Timestamp(1000 * time_ms);
            controller.record_timeout(TIMEOUT);
            controller.count_arrival(arrival_count);
            queue.extend(std::iter::repeat_n(now, arrival_count));
            controller.update_state(0, now - queue[0], now);
            while queue
                .pop_front_if(|time| controller.is_overdue(now - *time, TIMEOUT, true))
                .is_some()
            {
                controller.record_refusal();
                refusal_times_ms.push(time_ms);
            }
            controller.count_start(queue.drain(..completion_count.min(queue.len())).count());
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
