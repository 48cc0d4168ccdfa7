//! Bounds the `Prepare`s that one worker has outstanding for contended partitions.
//!
//! A waiting attempt is not free: each of its participants reports to the home at the retry interval,
//! and each intent that it holds blocks others. With a long backlog, that work leaves no time for the
//! commits that would end it. So the backlog waits at its home, where it holds and sends nothing.
//!
//! The home of a hot row on a slow network has thousands of `Prepare`s in flight without any backlog.
//! So the limit is low only while waiting causes more messages than voting does.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use super::deferred::DeferredQueue;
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

pub(super) struct PrepareWindow {
    /// The participants that the running attempts have sent a `Prepare`.
    pub prepare_count: usize,
    /// The `prepare_count` from which tasks for contended partitions are deferred.
    limit: usize,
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
            vote_surplus: 0,
            contention_deadlines: FxHashMap::default(),
            deferred_jobs: DeferredQueue::default(),
            shedding_deadline: Timestamp::default(),
        }
    }
}

impl PrepareWindow {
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

    /// Returns whether a new task with the participants of `votes` has to wait for its turn.
    #[inline]
    pub fn must_defer(&self, votes: &Votes, now: Timestamp) -> bool {
        (self.is_full() || self.deferred_jobs.get_job_count() > 0)
            && votes
                .get_voters()
                .iter()
                .any(|voter| self.contention_deadlines.get(&voter.share.partition) > Some(&now))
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
        self.prepare_count >= self.limit
    }
}
