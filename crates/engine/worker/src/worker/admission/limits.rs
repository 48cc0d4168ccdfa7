//! The two limits on the requests that a worker starts: one for its CPU time, and one for what awaits other servers.
//!
//! Reads that wait, and transactions that have long waited for a lock or an unavailable partition, count in neither.
//! They load no server, and have fixed bounds on their memory.

use std::time::Duration;

use stampede_base::thresholds::scheduler::{
    EXEMPT_TASK_COUNT, MIN_TURN_COST, MIN_WAIT_TIME, MIN_WAITING_COUNT, START_RATE_DECAY_TIME,
    TARGET_TURN_TIME, WAIT_TIMEOUT_DIVISOR,
};
use stampede_protocol::time::Timestamp;

/// The cost that one turn may start.
///
/// A turn first finishes the work that has started, so the turns of a saturated worker grow longer. Its budget holds
/// at most what it has recently started in [`TARGET_TURN_TIME`], which makes them converge to that length.
/// The turns of a worker with time to spare are shorter, and do not use their budgets.
#[derive(Default)]
pub(super) struct TurnBudget {
    turn_start: Timestamp,
    /// The cost that has started, with exponential decay over [`START_RATE_DECAY_TIME`].
    started_cost: f32,
    /// The last requests of a turn may make it negative.
    remaining_cost: f32,
}

impl TurnBudget {
    #[inline]
    pub fn begin_turn(&mut self, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.turn_start, now);
        self.started_cost /= 1.0 + elapsed.div_duration_f32(START_RATE_DECAY_TIME);
        let turn_cost =
            self.started_cost * TARGET_TURN_TIME.div_duration_f32(START_RATE_DECAY_TIME);
        self.remaining_cost = turn_cost.max(MIN_TURN_COST as f32);
    }

    /// Lets the rest of the turn start at most [`MIN_TURN_COST`].
    pub fn shorten_turn(&mut self) {
        self.remaining_cost = self.remaining_cost.min(MIN_TURN_COST as f32);
    }

    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.remaining_cost <= 0.0
    }

    #[inline]
    pub fn charge_cost(&mut self, cost: usize) {
        self.started_cost += cost as f32;
        self.remaining_cost -= cost as f32;
    }
}

/// The requests that have started, and that await other servers.
#[derive(Clone, Copy, Default)]
pub(in crate::worker) struct WaitingWork {
    /// The outputs that await a quorum of their own partition.
    pub output_count: usize,
    /// The transactions that await other partitions.
    pub task_count: usize,
}

impl WaitingWork {
    #[inline]
    pub(super) fn count_requests(self) -> usize {
        self.output_count + self.task_count
    }
}

/// Bounds the [`WaitingWork`], so that saturated disks, links or participants cause refusals and no timeouts.
///
/// By Little's law, the limit is what completes in a fraction of the requests' remaining timeout. It is therefore
/// reached only while the mean request waits that long.
pub(super) struct WaitLimit {
    sample_start: Timestamp,
    /// The requests that waited at `sample_start`, or have started since.
    started_count: usize,
    /// Per second.
    completion_rate: f32,
    /// How many more requests may start before the next [`Self::update_limit`].
    free_count: usize,
}

impl Default for WaitLimit {
    fn default() -> Self {
        Self {
            sample_start: Timestamp(0),
            started_count: 0,
            completion_rate: 0.0,
            free_count: MIN_WAITING_COUNT,
        }
    }
}

impl WaitLimit {
    /// Sets how many requests with `remaining_timeout` may join `work`.
    #[inline]
    pub fn update_limit(
        &mut self,
        work: WaitingWork,
        remaining_timeout: Duration,
        is_saturated: bool,
        now: Timestamp,
    ) {
        let waiting_count = work.count_requests();
        let completed_count = self.started_count.saturating_sub(waiting_count);
        // Slow rounds complete in batches, so a sample lasts for at least their latency.
        if now >= self.sample_start + TARGET_TURN_TIME && completed_count >= waiting_count {
            let elapsed = now - std::mem::replace(&mut self.sample_start, now);
            self.completion_rate =
                self.completion_rate.midpoint(completed_count as f32 / elapsed.as_secs_f32());
            self.started_count = waiting_count;
        }
        let target_time = (remaining_timeout / WAIT_TIMEOUT_DIVISOR).max(MIN_WAIT_TIME);
        let limit =
            MIN_WAITING_COUNT.max((self.completion_rate * target_time.as_secs_f32()) as usize);
        let exempt_count = if is_saturated { 0 } else { work.task_count.min(EXEMPT_TASK_COUNT) };
        self.free_count = (limit + exempt_count).saturating_sub(waiting_count);
    }

    #[inline]
    pub fn get_free_count(&self) -> usize {
        self.free_count
    }

    #[inline]
    pub fn count_starts(&mut self, request_count: usize) {
        self.started_count += request_count;
        self.free_count -= request_count;
    }
}
