//! Bounds the rows that one turn examines, however many partitions and transactions share it.
//!
//! One execution stays well below the failure timeout, but several in a row would not. Once a turn
//! has spent its budget, large executions wait for a later turn, and small ones go on.

use std::collections::VecDeque;
use std::time::Duration;

use stampede_protocol::time::Timestamp;

use crate::job::Job;

/// A turn starts no large execution once the earlier ones have examined this much.
const TURN_BYTES: usize = 8 << 20;
/// A small transaction needs several turns. So a turn that has spent its budget is followed by as much
/// time without large executions, up to this.
const MAX_YIELD_TIME: Duration = Duration::from_millis(50);

/// The large executions of the current turn.
#[derive(Default)]
pub(crate) struct WorkBudget {
    work_bytes: usize,
    /// The approximate size of the rows that the turn has logged, in executions of any size.
    pub logged_bytes: u64,
    turn_start: Timestamp,
    paused_until: Timestamp,
    deferred_jobs: VecDeque<Job>,
    /// How many of the first deferred jobs may run. Only a tick releases them, so that turns without
    /// large executions lie in between.
    released_count: usize,
}

impl WorkBudget {
    pub fn begin_turn(&mut self, now: Timestamp) {
        let previous_start = std::mem::replace(&mut self.turn_start, now);
        if self.is_exhausted() && previous_start >= self.paused_until {
            self.paused_until = now + (now - previous_start).min(MAX_YIELD_TIME);
        }
        self.work_bytes = if now < self.paused_until { TURN_BYTES } else { 0 };
        self.logged_bytes = 0;
    }

    /// Returns whether large executions must wait for a later turn.
    #[inline]
    pub fn is_exhausted(&self) -> bool {
        self.work_bytes >= TURN_BYTES
    }

    /// Counts the work of a large execution.
    #[inline]
    pub fn charge_work(&mut self, work_bytes: usize) {
        self.work_bytes += work_bytes;
    }

    /// Has `job` run in a later turn that has budget left.
    pub fn defer_job(&mut self, job: Job) {
        self.deferred_jobs.push_back(job);
    }

    /// Lets the deferred jobs run until the budget of this turn is exhausted.
    pub fn release_jobs(&mut self) {
        self.released_count = self.deferred_jobs.len();
    }

    #[inline]
    pub fn has_jobs(&self) -> bool {
        self.released_count > 0
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        if self.is_exhausted() {
            self.released_count = 0;
        }
        self.released_count = self.released_count.checked_sub(1)?;
        self.deferred_jobs.pop_front()
    }
}
