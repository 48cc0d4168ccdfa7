//! Bounds the `Prepare`s that one worker has outstanding for contended partitions.
//!
//! A waiting attempt is not free: each of its participants reports to the home at the retry interval,
//! and each intent that it holds blocks others. With a long backlog, that work leaves no time for the
//! commits that would end it. So the backlog waits at its home, where it holds and sends nothing.
//!
//! Only its plan shows whether a request is contended, so this queue follows that of the worker's
//! scheduler. It refuses work by the same rule, and the cost of a task is its participant count.
//!
//! The window has a fixed size while `Prepare`s often wait. It grows while they rarely do and the worker has
//! CPU time to spare, because tasks that
//! only await distant votes delay nobody.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_base::OverloadDetector;
use stampede_base::thresholds::contention::{
    CONTENTION_PERIOD, MIN_PREPARE_COUNT, VOTES_PER_CONFLICT,
};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::Error;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::Execute;

use super::deferred::DeferredQueue;
use super::task::CONTENTION_MESSAGE;
use super::votes::Votes;
use crate::admission::create_overload_error;
use crate::context::{Context, Policies};
use crate::job::{Job, JobKind};
use crate::slots::Slot;

#[derive(Default)]
pub(super) struct PrepareWindow {
    pub detector: OverloadDetector,
    /// The participants that the running [contended tasks](super::task::Task::is_contended) have sent a `Prepare`.
    pub prepare_count: usize,
    /// The `prepare_count` from which those tasks are deferred.
    limit: usize,
    /// The yes votes since the limit was last adapted, less [`VOTES_PER_CONFLICT`] for each wait and wound.
    vote_surplus: isize,
    /// When each contended partition stops counting as such.
    contention_deadlines: FxHashMap<PartitionId, Timestamp>,
    pub deferred_jobs: DeferredQueue,
}

impl PrepareWindow {
    /// Counts the message `body` of the participant `partition` of a running attempt.
    #[inline]
    pub fn record_message(&mut self, partition: PartitionId, body: &CommitBody, now: Timestamp) {
        match body {
            CommitBody::Prepared { .. } => self.vote_surplus += 1,
            CommitBody::Wound(_) => self.vote_surplus -= VOTES_PER_CONFLICT,
            CommitBody::Queued { is_stalled: false } => {
                self.vote_surplus -= VOTES_PER_CONFLICT;
                self.contention_deadlines.insert(partition, now + CONTENTION_PERIOD);
            }
            _ => {}
        }
    }

    /// Adapts the limit, once in each tick.
    pub fn update_limit(&mut self, is_saturated: bool, now: Timestamp) {
        let queue_delay = now - self.deferred_jobs.get_oldest_arrival().unwrap_or(now);
        self.detector.update_state(self.prepare_count, queue_delay, true, now);
        self.limit = match std::mem::take(&mut self.vote_surplus) {
            _ if is_saturated => 0,
            ..0 => self.limit / 2,
            0 => self.limit,
            1.. => self.prepare_count * 5 / 4,
        };
    }

    /// Returns whether one of the participants of `votes` is a contended partition.
    #[inline]
    pub fn has_contended_participant(&self, votes: &Votes, now: Timestamp) -> bool {
        let mut partitions = votes.get_voters().iter().map(|voter| voter.share.partition);
        partitions.any(|partition| self.contention_deadlines.get(&partition) > Some(&now))
    }

    /// Returns whether the new task in `slot` has been deferred. An error is a refusal.
    ///
    /// A task that is not contended never is, but it counts in the rates. So a slow server that makes the usual tasks
    /// contended is not taken for a rise of the load.
    #[inline]
    pub fn try_defer(
        &mut self,
        context: &mut Context,
        slot: Slot,
        execute: &Execute,
        votes: &Votes,
        is_contended: bool,
    ) -> Result<bool, Error> {
        let (cost, job_count) = (votes.get_voters().len(), self.deferred_jobs.get_job_count());
        self.detector.count_arrival(cost);
        self.detector.record_timeout(Duration::from_millis(execute.timeout_ms.into()));
        if !is_contended || job_count == 0 && !self.is_full() {
            self.detector.count_start(cost);
            Ok(false)
        } else if self.detector.is_excess(job_count * cost) {
            self.detector.record_refusal();
            Err(create_overload_error(context, CONTENTION_MESSAGE))
        } else {
            let job =
                Job { partition: context.service.partition, slot, kind: JobKind::StartAttempt };
            self.deferred_jobs.insert_job(job, context.now, execute.id.is_some());
            Ok(true)
        }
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
        self.prepare_count >= self.limit.max(MIN_PREPARE_COUNT)
    }
}
