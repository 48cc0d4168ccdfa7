//! Bounds the `Prepare`s that one worker has outstanding for contended partitions.
//!
//! A waiting attempt is not free: each of its participants reports to the home at the retry interval,
//! and each intent that it holds blocks others. With a long backlog, that work leaves no time for the
//! commits that would end it. So the backlog waits at its home, where it holds and sends nothing.
//!
//! Only its plan shows whether a request is contended, so this queue follows that of the worker's
//! scheduler. It has the same controller, and the cost of a task is its participant count. The window
//! also halves while waiting causes more messages than voting does.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_base::{AdmissionController, Pressure};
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

/// The outstanding `Prepare`s below which no task is deferred.
const MIN_LIMIT: usize = 512;
/// On a saturated worker, the window is the controller's limit divided by this. That limit suits whole requests.
/// A `Prepare` holds locks, and one that waits for as long causes inquiries and wounds.
const SATURATED_LIMIT_DIVISOR: usize = 4;
/// A wound counts as this many messages, because it can repeat a `Prepare` and its replication.
const WOUND_WEIGHT: isize = 8;
/// How long a partition counts as contended after it has queued a `Prepare`.
const CONTENTION_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct PrepareWindow {
    pub controller: AdmissionController,
    /// The participants that the running [contended tasks](super::task::Task::is_contended) have sent a `Prepare`.
    pub prepare_count: usize,
    /// The `prepare_count` from which those tasks are deferred.
    limit: usize,
    /// The yes votes since the limit was last adapted, less the messages that waiting has caused.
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
            CommitBody::Inquire(_) => self.vote_surplus -= 1,
            CommitBody::Wound(_) => self.vote_surplus -= WOUND_WEIGHT,
            CommitBody::Queued { is_stalled: false } => {
                self.vote_surplus -= 1;
                self.contention_deadlines.insert(partition, now + CONTENTION_PERIOD);
            }
            _ => {}
        }
    }

    /// Adapts the limit, once in each tick.
    pub fn update_limit(&mut self, pressure: &Pressure, now: Timestamp) {
        let queue_delay = now - self.deferred_jobs.get_oldest_arrival().unwrap_or(now);
        self.controller.limit_sample_duration(self.prepare_count, now);
        self.controller.update_state(self.prepare_count, queue_delay, now);
        let limit = if std::mem::take(&mut self.vote_surplus) >= 0 {
            self.prepare_count * 5 / 4
        } else {
            self.limit / 2
        };
        // Additions and reads share their locks in groups, so with time to spare more of them commit faster.
        self.limit = if pressure.compute_idle_share() == 0.0 {
            limit.min(
                self.controller.compute_limit(0.0, pressure.network_delay)
                    / SATURATED_LIMIT_DIVISOR,
            )
        } else {
            limit
        };
    }

    /// Returns whether one of the participants of `votes` is a contended partition.
    #[inline]
    pub fn has_contended_participant(&self, votes: &Votes, now: Timestamp) -> bool {
        let mut partitions = votes.get_voters().iter().map(|voter| voter.share.partition);
        partitions.any(|partition| self.contention_deadlines.get(&partition) > Some(&now))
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
        self.controller.count_arrival(cost);
        self.controller.record_timeout(Duration::from_millis(execute.timeout_ms.into()));
        if job_count == 0 && !self.is_full() {
            self.controller.count_start(cost);
            Ok(false)
        } else if self.controller.is_excess(job_count * cost) {
            self.controller.record_refusal();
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
        self.prepare_count >= self.limit.max(MIN_LIMIT)
    }
}
