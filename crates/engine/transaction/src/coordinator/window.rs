//! Bounds the `Prepare`s that one worker has outstanding for contended partitions.
//!
//! A waiting attempt is not free: each of its participants reports to the home at the retry interval,
//! and each intent that it holds blocks others. With a long backlog, that work leaves no time for the
//! commits that would end it. So the backlog waits at its home, where it holds and sends nothing.
//!
//! Only its plan shows whether a request is contended, so this queue follows that of the worker's
//! scheduler. It refuses work by the same rule, and the cost of a task is its participant count.
//!
//! The window has a fixed size. A partition counts as contended only while many of its `Prepare`s wait, because a
//! hot worker with distant participants has far more outstanding, and meets occasional conflicts everywhere.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_base::OverloadDetector;
use stampede_base::thresholds::contention::{
    CONTENTION_PERIOD, MAX_PREPARE_COUNT, MIN_WAIT_COUNT, VOTES_PER_WAIT,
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

/// The recent answers of one participant.
#[derive(Default)]
struct Contention {
    /// [`VOTES_PER_WAIT`] for each `Prepare` that has waited, less 1 for each vote.
    score: u32,
    contended_until: Timestamp,
}

#[derive(Default)]
pub(super) struct PrepareWindow {
    pub detector: OverloadDetector,
    /// The participants that the running [contended tasks](super::task::Task::is_contended) have sent a `Prepare`.
    pub prepare_count: usize,
    /// Holds only the partitions that have recently queued a `Prepare`.
    contentions: FxHashMap<PartitionId, Contention>,
    pub deferred_jobs: DeferredQueue,
}

impl PrepareWindow {
    /// Counts the message `body` of the participant `partition` of a running attempt.
    #[inline]
    pub fn record_message(&mut self, partition: PartitionId, body: &CommitBody, now: Timestamp) {
        match body {
            CommitBody::Prepared { .. } => {
                if let Some(contention) = self.contentions.get_mut(&partition) {
                    contention.score = contention.score.saturating_sub(1);
                    if contention.score == 0 && contention.contended_until <= now {
                        self.contentions.remove(&partition);
                    }
                }
            }
            CommitBody::Queued { is_stalled: false } => {
                let min_score = MIN_WAIT_COUNT * VOTES_PER_WAIT;
                let contention = self.contentions.entry(partition).or_default();
                contention.score = (contention.score + VOTES_PER_WAIT).min(2 * min_score);
                if contention.score >= min_score {
                    contention.contended_until = now + CONTENTION_PERIOD;
                }
            }
            _ => {}
        }
    }

    /// Updates the detector, once in each tick.
    pub fn measure_backlog(&mut self, now: Timestamp) {
        let queue_delay = now - self.deferred_jobs.get_oldest_arrival().unwrap_or(now);
        self.detector.update_state(self.prepare_count, queue_delay, true, now);
    }

    /// Returns whether one of the participants of `votes` is a contended partition.
    #[inline]
    pub fn has_contended_participant(&self, votes: &Votes, now: Timestamp) -> bool {
        let mut partitions = votes.get_voters().iter().map(|voter| voter.share.partition);
        partitions.any(|partition| {
            self.contentions
                .get(&partition)
                .is_some_and(|contention| contention.contended_until > now)
        })
    }

    /// Returns whether the new contended task in `slot` has been deferred. An error is a refusal.
    pub fn try_defer(
        &mut self,
        context: &mut Context,
        slot: Slot,
        execute: &Execute,
        votes: &Votes,
    ) -> Result<bool, Error> {
        let (cost, job_count) = (votes.get_voters().len(), self.deferred_jobs.get_job_count());
        self.detector.count_arrival(cost);
        self.detector.record_timeout(Duration::from_millis(execute.timeout_ms.into()));
        if job_count == 0 && !self.is_full() {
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
        self.prepare_count >= MAX_PREPARE_COUNT
    }
}
