//! Bounds the `Prepare`s that one worker has outstanding for contended partitions.
//!
//! A waiting attempt is not free: each of its participants reports to the home at the retry interval,
//! and each intent that it holds blocks others. With a long backlog, that work leaves no time for the
//! commits that would end it. So the backlog waits at its home, where it holds and sends nothing.
//!
//! The home of a hot row on a slow network has thousands of `Prepare`s in flight without any backlog.
//! So the limit is low only while waiting causes more messages than voting does.
//!
//! The transactions of one period do not wait for each other, so that limit grows while a backlog
//! drains, and admission does not count deferred tasks. A second limit therefore keeps the backlog out
//! of the queues of busy workers, where its votes would time out. It counts only contended tasks, so
//! that other load cannot starve them.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use super::deferred::DeferredQueue;
use super::task::Task;
use super::votes::Votes;
use crate::context::Policies;
use crate::job::Job;

/// The outstanding `Prepare`s below which no task is deferred.
const MIN_LIMIT: usize = 512;
/// The deferred tasks beyond which requests for contended partitions are refused.
const MAX_DEFERRED_COUNT: usize = 8192;
/// The same during the [`CONTENTION_PERIOD`] after a refusal. A lasting overload needs no long queue.
const SHEDDING_DEFERRED_COUNT: usize = 1024;
/// A wound counts as this many messages, because it can repeat a `Prepare` and its replication.
const WOUND_WEIGHT: isize = 8;
/// How long a partition counts as contended after it has queued a `Prepare`.
const CONTENTION_PERIOD: Duration = Duration::from_secs(1);
/// A worker is saturated while its busy fraction and the mean delay of its unqueued votes exceed these.
const SATURATED_BUSY_FRACTION: f32 = 0.8;
const SATURATED_VOTE_DELAY: Duration = Duration::from_millis(10);
/// The part of a vote's latency that is no delay: the round trips of its `Prepare` and of its
/// replication, and one for jitter.
pub(super) const VOTE_ROUND_TRIP_COUNT: u32 = 3;

pub(super) struct PrepareWindow {
    /// The participants that the running attempts have sent a `Prepare`.
    prepare_count: usize,
    /// The `prepare_count` from which tasks for contended partitions are deferred.
    limit: usize,
    /// The part of `prepare_count` that belongs to [contended tasks](Task::is_contended).
    contended_prepare_count: usize,
    /// The `contended_prepare_count` from which those tasks are deferred.
    contended_limit: usize,
    /// The yes votes since the limit was last adapted, less the messages that waiting has caused.
    vote_surplus: isize,
    /// When each contended partition stops counting as such.
    contention_deadlines: FxHashMap<PartitionId, Timestamp>,
    pub deferred_jobs: DeferredQueue,
    shedding_deadline: Timestamp,
}

impl Default for PrepareWindow {
    fn default() -> Self {
        Self {
            prepare_count: 0,
            limit: MIN_LIMIT,
            contended_prepare_count: 0,
            contended_limit: usize::MAX,
            vote_surplus: 0,
            contention_deadlines: FxHashMap::default(),
            deferred_jobs: DeferredQueue::default(),
            shedding_deadline: Timestamp::default(),
        }
    }
}

impl PrepareWindow {
    /// Adds the `Prepare`s of `task` to the counts.
    #[inline]
    pub fn add_prepares(&mut self, task: &Task) {
        let prepare_count = task.count_window_prepares();
        self.prepare_count += prepare_count;
        self.contended_prepare_count += usize::from(task.is_contended) * prepare_count;
    }

    /// Subtracts the `Prepare`s of `task` from the counts.
    #[inline]
    pub fn remove_prepares(&mut self, task: &Task) {
        let prepare_count = task.count_window_prepares();
        self.prepare_count -= prepare_count;
        self.contended_prepare_count -= usize::from(task.is_contended) * prepare_count;
    }

    /// Counts the message `body` of the participant `partition` of a running attempt.
    #[inline]
    pub fn record_message(&mut self, partition: PartitionId, body: &CommitBody, now: Timestamp) {
        match body {
            CommitBody::Prepared { .. } => self.vote_surplus += 1,
            CommitBody::Inquire(_) => self.vote_surplus -= 1,
            CommitBody::Wound(_) => self.vote_surplus -= WOUND_WEIGHT,
            CommitBody::Queued { is_stalled: false } => {
                self.vote_surplus -= 1;
                self.contention_deadlines.insert(partition, now + CONTENTION_PERIOD);
            }
            _ => {}
        }
    }

    /// Adapts the limit to the messages since the last tick.
    pub fn adapt_limit(&mut self) {
        let limit = if std::mem::take(&mut self.vote_surplus) >= 0 {
            self.prepare_count * 5 / 4
        } else {
            self.limit / 2
        };
        self.limit = limit.max(MIN_LIMIT);
    }

    /// Lowers the limit of contended tasks in each tick in which the worker is saturated, and else raises it.
    pub fn adapt_contended_limit(&mut self, busy_fraction: f32, vote_delay: Duration) {
        let is_saturated =
            busy_fraction > SATURATED_BUSY_FRACTION && vote_delay > SATURATED_VOTE_DELAY;
        self.contended_limit = if is_saturated {
            (self.contended_limit.min(self.contended_prepare_count) * 3 / 4).max(MIN_LIMIT)
        } else {
            self.contended_limit.saturating_add(self.contended_limit / 4)
        };
    }

    /// Returns whether one of the participants of `votes` is a contended partition.
    #[inline]
    pub fn has_contended_participant(&self, votes: &Votes, now: Timestamp) -> bool {
        let mut partitions = votes.get_voters().iter().map(|voter| voter.share.partition);
        partitions.any(|partition| self.contention_deadlines.get(&partition) > Some(&now))
    }

    /// Returns whether a new contended task has to wait for its turn.
    #[inline]
    pub fn must_defer(&self) -> bool {
        self.is_full() || self.deferred_jobs.get_job_count() > 0
    }

    /// Returns whether a saturated worker may add a read without locks to those with `part_count` parts.
    /// More would time out in the queues and repeat their work.
    #[inline]
    pub fn has_read_capacity(&self, part_count: usize) -> bool {
        part_count < self.contended_limit
    }

    /// Records that the backlog is an overload.
    pub fn record_refusal(&mut self, now: Timestamp) {
        self.shedding_deadline = now + CONTENTION_PERIOD;
    }

    /// Queues `job`, which starts a task. Returns false if too many wait already.
    pub fn try_defer(&mut self, job: Job, can_write: bool, now: Timestamp) -> bool {
        let is_shedding = now < self.shedding_deadline;
        let max_count = if is_shedding { SHEDDING_DEFERRED_COUNT } else { MAX_DEFERRED_COUNT };
        if self.deferred_jobs.get_job_count() >= max_count {
            self.record_refusal(now);
            return false;
        }
        self.deferred_jobs.insert_job(job, now, can_write);
        true
    }

    #[inline]
    pub fn has_jobs(&self) -> bool {
        self.deferred_jobs.get_job_count() > 0 && !self.is_full()
    }

    pub fn poll_job(&mut self, policies: &Policies, now: Timestamp) -> Option<Job> {
        if self.is_full() { None } else { self.deferred_jobs.pop_job(policies, now) }
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.prepare_count >= self.limit || self.contended_prepare_count >= self.contended_limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saturation_limits_only_the_prepares_of_contended_tasks() {
        let cases = [
            (1.0, 50, 5000, true),
            (0.3, 50, 5000, false),
            (1.0, 1, 5000, false),
            (1.0, 50, 100, false),
        ];
        for case @ (busy_fraction, delay_ms, contended_prepare_count, expected) in cases {
            let mut window = PrepareWindow {
                prepare_count: 5000,
                contended_prepare_count,
                ..Default::default()
            };
            window.adapt_limit();
            window.adapt_contended_limit(busy_fraction, Duration::from_millis(delay_ms));
            assert_eq!(window.must_defer(), expected, "{case:?}");
            (0..2).for_each(|_| window.adapt_contended_limit(0.0, Duration::ZERO));
            assert!(!window.must_defer(), "the limit has outlasted the saturation: {case:?}");
        }
    }
}
