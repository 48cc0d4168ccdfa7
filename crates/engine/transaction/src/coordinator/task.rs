//! A request that its home could not answer at once: prepare, collect votes, execute and decide (R8).

use std::time::Duration;

use smallvec::SmallVec;
use stampede_base::{FetchTicket, OverloadDetector, Trace};
use stampede_mutation::is_mutated;
use stampede_partition::execution::Execution;
use stampede_protocol::admin::latency::{Stage, TransactionKind};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::result::{check_results_length, is_failure_result};
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{DeclineReason, Priority};
use stampede_state::{BindingTable, Decision};

use super::bindings::bind_transaction;
use super::conclusion::{
    Identity, check_deadline, conclude_transaction, finish_trace, name_first_row, pace_callers,
};
use super::decision::PendingDecision;
use super::plan::Plan;
use super::voter::Vote;
use super::votes::Votes;
use crate::admission::create_overload_error;
use crate::caller::Caller;
use crate::concurrency::{
    Rank, Requester, WaiterId, compute_deferred_order, compute_holder_order, compute_order,
};
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::evaluation::{Evaluation, evaluate_operations};
use crate::fetching::create_sequencer_error;
use crate::interactive::{Freshness, grant_reservation, send_reserved_rows};
use crate::job::{Job, JobKind};
use crate::messenger::{Address, ImmediateMessage};
use crate::outcomes::admit_reply;
use crate::retry::{ISOLATION_DELAY, MIN_VOTE_TIMEOUT};
use crate::slots::Slot;

/// The vote timeout doubles with each attempt that it ends, so that a slow participant still commits.
const MAX_TIMEOUT_DOUBLING_COUNT: u32 = 6;
/// The age from which a task that waits for a lock no longer counts as in flight.
const BLOCKED_AGE: Duration = Duration::from_millis(40);
/// How long a home tests its operations before it sends `Prepare`s, after some have failed or waited.
const EARLY_TEST_PERIOD: Duration = Duration::from_millis(500);

pub(super) const CONTENTION_MESSAGE: &str = "too many transactions wait for the same rows";

/// What a task does when it next runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// Waits for room in the [window](super::window), or in the [budget for results](super::result_budget).
    Deferred,
    /// Tests the home's operations, so that a transaction that will fail takes no intents.
    Testing,
    /// Waits for votes.
    Voting,
    /// Executes the home's operations and decides.
    Deciding,
    /// Reserves and reads rows.
    Reserving(Freshness),
}

impl Phase {
    #[inline]
    pub fn is_reserving(self) -> bool {
        matches!(self, Self::Reserving(_))
    }

    /// Returns the position in wait queues of a request in this phase that names `reservation`.
    #[inline]
    pub fn compute_order(
        self,
        priority: Priority,
        reservation: Option<u64>,
        can_write: bool,
    ) -> u64 {
        if reservation.is_some() && !self.is_reserving() {
            return compute_holder_order(priority, can_write);
        }
        compute_order(priority, can_write || self.is_reserving())
    }
}

/// What has become of a task in one step.
#[must_use]
pub(super) enum Progress {
    Running,
    Ended,
    /// It has committed, and its participants are yet to acknowledge that.
    Decided(PendingDecision),
}

pub(super) struct Task {
    pub slot: Slot,
    pub identity: Identity,
    /// The senders of the latest copies of the request.
    pub callers: SmallVec<[Caller; 1]>,
    pub priority: Priority,
    pub start_time: Timestamp,
    pub deadline: Timestamp,
    pub phase: Phase,
    /// The task has waited long for a lock or for an unavailable partition. It uses no CPU time, and
    /// must not keep other requests from being admitted.
    pub is_blocked: bool,
    /// The [window](super::window) counted a participant as contended when the task arrived.
    pub is_contended: bool,
    /// A participant that is unresponsive or waits for a stalled intent. Until that ends, the task takes
    /// no room in the [window](super::window).
    pub stalled_participant: Option<PartitionId>,
    /// An attempt of the client or of another primary came first. Its intents may have stalled, but are
    /// about to abort.
    pub follows_foreign_attempt: bool,
    /// Whether it is a snapshot read, whose timestamp no entry holds.
    pub is_snapshot: bool,
    /// The number of attempts that ended because a participant did not answer.
    pub timeout_count: u32,
    /// The fetch that precedes its decision and its failure (R75, R76).
    pub fetch: FetchTicket,
    /// Whether its last step has ended in a wait for `fetch`.
    pub is_awaiting_fetch: bool,
    /// The task's positions in the queues of the home's rows. A contended task keeps them while it
    /// collects votes, or younger transactions would lock those rows and then have to yield them.
    pub waiter: Option<WaiterId>,
    pub trace: Trace,
    pub plan: Plan,
    pub votes: Votes,
}

impl Task {
    /// Takes the first step of a task with participants. Usually the home's operations succeed, so
    /// they run only once, after the votes.
    #[inline]
    pub fn start_attempt(&mut self, context: &mut Context, results: &mut Vec<u8>) -> Progress {
        let needs_test = context.now < context.service.early_test_deadline;
        if self.votes.attempt.is_direct() {
            if needs_test {
                context.decline_direct_attempts(self.callers[0], DeclineReason::Contention);
            }
            self.phase = Phase::Voting;
            self.votes.await_direct_votes(context.now);
            return Progress::Running;
        }
        if needs_test || self.votes.has_suspects() {
            return self.run_phase(context, results);
        }
        self.send_prepares(context)
    }

    /// Returns the number of the task's `Prepare`s that the [window](super::window) counts.
    #[inline]
    pub fn count_window_prepares(&self) -> usize {
        let is_counted = self.is_contended && self.stalled_participant.is_none();
        if is_counted { self.votes.count_prepares() } else { 0 }
    }

    /// Returns the room that the task takes in the [budget for results](super::result_budget).
    #[inline]
    pub fn count_granted_bytes(&self) -> usize {
        if self.phase == Phase::Deferred { 0 } else { self.votes.get_granted_bytes() }
    }

    /// Aborts the attempt. The next one starts once there is room for results of `expected_bytes`.
    pub fn defer_attempt(&mut self, context: &mut Context, expected_bytes: usize) {
        self.abort_attempt(context);
        self.votes.expected_bytes = expected_bytes as u32;
        (self.phase, self.is_blocked, self.stalled_participant) = (Phase::Deferred, true, None);
    }

    /// Returns whether the task has been deferred for longer than `detector` permits.
    pub fn has_outlasted_deferral(&self, detector: &OverloadDetector, now: Timestamp) -> bool {
        self.phase == Phase::Deferred
            && detector.is_overdue(now - self.start_time, self.deadline - self.start_time, true)
    }

    /// Ends a deferred task as `overloaded`.
    pub fn refuse_transaction(&mut self, context: &mut Context) -> Progress {
        let message = match self.votes.expected_bytes {
            0 => CONTENTION_MESSAGE,
            _ => "too many transactions with large results are in progress",
        };
        let error = create_overload_error(context, message);
        self.abort_transaction(context, error)
    }

    /// Starts a deferred task.
    pub fn end_deferral(&mut self, context: &mut Context, results: &mut Vec<u8>) -> Progress {
        let clock = &context.policies.client_clock;
        self.priority = clock.get_present(self.start_time);
        let present = clock.get_present(context.now);
        self.votes.order =
            compute_deferred_order(self.priority, self.identity.id.is_some(), present);
        self.phase = Phase::Testing;
        self.start_attempt(context, results)
    }

    #[inline(always)]
    fn create_requester(&self, context: &Context) -> Requester {
        let partition = context.service.partition;
        Requester {
            partition,
            rank: match self.identity.reservation.filter(|_| self.phase.is_reserving()) {
                Some(reservation) => Rank::from_reservation(self.votes.order, reservation),
                None => Rank::new(self.votes.order, partition, self.votes.attempt),
            },
            keeps_locks: self.phase.is_reserving(),
            reservation: context.service.find_held_reservation(self.identity.reservation),
            waiter: self.waiter,
        }
    }

    /// Evaluates the home's operations, and takes the step of the task's phase if they are ready.
    pub fn run_phase(&mut self, context: &mut Context, results: &mut Vec<u8>) -> Progress {
        self.is_awaiting_fetch = false;
        if matches!(self.phase, Phase::Deciding | Phase::Reserving(Freshness::Current))
            && !is_mutated("home-decides-before-its-fetch")
            && self.await_fetch(context)
        {
            return Progress::Running;
        }
        let partition = context.service.partition;
        let requester = self.create_requester(context);
        let mut execution = Execution::new(results);
        let operations = self.plan.get_home_operations();
        let evaluation = evaluate_operations(
            context,
            &mut execution,
            operations,
            &requester,
            requester.keeps_locks,
        );
        if !matches!(evaluation, Evaluation::Ready) && !self.votes.get_voters().is_empty() {
            context.service.early_test_deadline = context.now + EARLY_TEST_PERIOD;
        }
        let job = Job { partition, slot: self.slot, kind: JobKind::ResumeAttempt };
        let is_stalled = match (evaluation, self.phase) {
            (Evaluation::Ready, Phase::Deciding) if self.votes.failure_index.is_some() => {
                drop(execution);
                return self.report_first_failure(context, results, None);
            }
            (Evaluation::Ready, Phase::Deciding) => {
                let result = self.commit_attempt(context, &mut execution);
                drop(execution);
                return result.unwrap_or_else(|error| self.abort_transaction(context, error));
            }
            (Evaluation::Ready, Phase::Reserving(freshness)) => {
                let mut trace = std::mem::take(&mut self.trace);
                let grant = (&execution, &requester, freshness);
                let result = self.grant_reservation(context, grant, &mut trace);
                drop(execution);
                self.trace = trace;
                return result.unwrap_or_else(|error| self.abort_transaction(context, error));
            }
            (Evaluation::Ready, Phase::Testing) => {
                drop(execution);
                return self.send_prepares(context);
            }
            // A failure is a read. A restock that arrives later must not sort before an earlier write (R76).
            (Evaluation::Failed(_), _)
                if !context.is_fetched(self.fetch)
                    && !is_mutated("home-fails-before-its-fetch") =>
            {
                drop(execution);
                self.await_fetch(context);
                return Progress::Running;
            }
            (Evaluation::Failed(error), _) => {
                context.sample_execution(&execution);
                pace_callers(context, &self.callers, execution.get_examined_bytes());
                let (error, is_ordered) =
                    (self.plan.translate_error(partition, error), execution.has_ordered_failure());
                drop(execution);
                if is_ordered {
                    return self.report_first_failure(context, results, Some(error));
                }
                return self.abort_transaction(context, error);
            }
            (Evaluation::Deferred, _) => {
                context.policies.budget.defer_job(job);
                return Progress::Running;
            }
            (Evaluation::Ready, Phase::Voting | Phase::Deferred) => false,
            (Evaluation::Blocked { is_stalled }, _) => is_stalled,
        };
        if !is_stalled
            && self.can_read_passively()
            && let Some(waiter) = context.locks.enqueue_passive_read(&execution, requester, job)
        {
            (self.waiter, self.is_blocked) = (Some(waiter), true);
            return Progress::Running;
        }
        let waiter =
            context.locks.enqueue_waiter(&mut self.waiter, &execution, requester, job, is_stalled);
        let may_succeed = !execution.has_failed() && !is_stalled;
        drop(execution);
        match self.phase {
            Phase::Voting => return Progress::Running,
            // Queueing for all rows at once keeps the transaction's turn on each.
            Phase::Testing if may_succeed && context.locks.awaits_shared_locks(waiter) => {
                return self.send_prepares(context);
            }
            Phase::Deciding if is_stalled && self.holds_intents() => {
                context.record_mark(Mark::AttemptYieldedAtItsDecision);
                return self.restart_attempt(context, results);
            }
            Phase::Deciding if self.is_direct_read() => {
                return self.restart_direct_read(context, results);
            }
            _ => {}
        }
        self.is_blocked |= is_stalled || self.phase.is_reserving();
        context.locks.block_waiter(waiter);
        self.yield_intents(context)
    }

    /// A passive read wounds nobody, so nobody may be waiting for its transaction.
    fn can_read_passively(&self) -> bool {
        self.waiter.is_none()
            && self.votes.get_voters().is_empty()
            && self.identity.reservation.is_none()
    }

    /// Reserves the rows of the ready `execution`, and sends them.
    fn grant_reservation(
        &self,
        context: &mut Context,
        (execution, requester, freshness): (&Execution, &Requester, Freshness),
        trace: &mut Trace,
    ) -> Result<Progress, Error> {
        let (reservation, caller) = (self.identity.reservation, self.callers[0]);
        if context.policies.lease_expiries.has_expiry_after(caller.client, self.start_time) {
            // A live client sends the request again, and keeps its priority.
            return Err(Error::new(
                ErrorCode::Conflict,
                "another reservation of this connection expired unused",
            ));
        }
        grant_reservation(context, execution, requester, reservation, (caller, self.fetch));
        send_reserved_rows(context, execution.results, freshness, &self.callers, trace);
        Ok(Progress::Ended)
    }

    /// Has the task resumed after its fetch, unless that has ended and the tick has room for a commit (R74). Returns
    /// whether it waits.
    #[inline]
    fn await_fetch(&mut self, context: &mut Context) -> bool {
        if context.is_fetched(self.fetch) {
            if context.messenger.turn.can_issue_timestamp() {
                return false;
            }
            context.record_mark(Mark::TickExhausted);
            self.fetch = context.request_fetch();
        }
        let (partition, slot) = (context.service.partition, self.slot);
        context.resume_after(self.fetch, Job { partition, slot, kind: JobKind::ResumeAttempt });
        self.is_awaiting_fetch = true;
        true
    }

    /// Handles a message about the current attempt from the participant `sender`, whose voter is `index`.
    #[inline]
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        results: &mut Vec<u8>,
        sender: Address,
        index: usize,
        body: &CommitBody,
    ) -> Progress {
        if matches!(body, CommitBody::Queued { is_stalled: true }) {
            self.stalled_participant = Some(sender.partition);
        } else {
            self.stalled_participant.take_if(|partition| *partition == sender.partition);
        }
        let voter = &self.votes.get_voters()[index];
        match *body {
            CommitBody::Prepared { intent_index, digest, results: vote_results }
                if voter.is_awaited()
                    && (intent_index > voter.revoked_index
                        || is_mutated("revoked-vote-counts")) =>
            {
                if digest != sender.attempt.compute_digest(self.plan.get_operations(&voter.share)) {
                    return self.abort_transaction(context, create_mismatch_error(sender));
                }
                self.record_vote(context, sender, index, intent_index, vote_results);
                if is_failure_result(vote_results) {
                    self.record_failed_vote(index);
                }
                self.count_votes(context, results)
            }
            CommitBody::Rejected { ref error, digest } if voter.is_awaited() => {
                let operations = self.plan.get_operations(&voter.share);
                if digest.is_some_and(|digest| digest != sender.attempt.compute_digest(operations))
                {
                    return self.abort_transaction(context, create_mismatch_error(sender));
                }
                let error = self.plan.translate_error(sender.partition, error.clone());
                self.abort_transaction(context, error)
            }
            CommitBody::Queued { is_stalled } if voter.is_awaited() => {
                self.handle_queued(context, results, index, is_stalled)
            }
            // An inquiry leaves after the vote, so the vote was lost.
            CommitBody::Inquire(intent_index)
                if voter.is_awaited()
                    && (intent_index != voter.revoked_index
                        || context.now - voter.last_contact
                            >= context.policies.timeouts.get_retry_interval()) =>
            {
                context.record_mark(Mark::VoteLost);
                self.restart_attempt(context, results)
            }
            CommitBody::Oversized { result_bytes } if voter.is_awaited() => {
                if let Err(error) =
                    check_results_length(self.votes.record_oversized(index, result_bytes))
                {
                    return self.abort_transaction(context, error);
                }
                if let Some(stalled) = self.stalled_participant {
                    self.votes.select_suspects(|partition| partition == stalled);
                    return self.restart_attempt(context, results);
                }
                self.votes.send_prepare(context, &self.plan, index);
                Progress::Running
            }
            CommitBody::Replicating => {
                self.votes.record_replicating(index);
                Progress::Running
            }
            CommitBody::Dropped if voter.is_awaited() => self.restart_attempt(context, results),
            CommitBody::Inquire(_) => {
                context.send_message(sender, ImmediateMessage::Running);
                Progress::Running
            }
            CommitBody::Wound(intent_index) => {
                self.votes.record_wound(index, intent_index);
                self.yield_intents(context)
            }
            _ => Progress::Running,
        }
    }

    /// Ends the task with `error` as its outcome.
    pub fn abort_transaction(&mut self, context: &mut Context, error: Error) -> Progress {
        self.votes.send_aborts(&mut context.messenger, context.service);
        if let Some(reservation) = self.identity.reservation {
            for voter in self.votes.get_voters() {
                let address =
                    context.messenger.locate_primary(voter.share.partition, self.votes.attempt);
                context.send_message(address, ImmediateMessage::Release(reservation));
            }
        }
        let error = self.plan.find_invalid_operation().unwrap_or(error);
        conclude_transaction(context, &self.identity, &self.callers, Err(error));
        context.finish_entry();
        Progress::Ended
    }

    /// Enforces the deadline, and frees the intents of an attempt that cannot proceed.
    pub fn check_timeouts(&mut self, context: &mut Context, results: &mut Vec<u8>) -> Progress {
        self.is_blocked |= self.votes.has_suspects()
            || context.now - self.start_time >= BLOCKED_AGE && self.is_waiting()
            || context.messenger.turn.fetches.measure_wait(context.now) >= 5 * BLOCKED_AGE;
        let is_stalled = self.waiter.is_some_and(|waiter| context.locks.refresh_waiter(waiter));
        if self.deadline <= context.now {
            context.record_mark(Mark::TaskTimedOut);
            return self
                .abort_transaction(context, self.create_deadline_error(context, is_stalled));
        }
        let clock = &context.policies.client_clock;
        if self.phase != Phase::Deferred
            && let Some(priority) = clock.correct_future_priority(self.priority, context.now)
        {
            let Identity { id, reservation, .. } = self.identity;
            self.priority = priority;
            self.votes.order = self.phase.compute_order(priority, reservation, id.is_some());
            // An attempt has one rank in all queues.
            if !self.votes.get_voters().is_empty() {
                return self.restart_attempt(context, results);
            }
            context.locks.remove_waiter(&mut self.waiter);
            return self.run_phase(context, results);
        }
        self.votes.locate_voters(&context.messenger);
        let attempt = self.votes.attempt;
        for index in 0..self.votes.get_voters().len() {
            let voter = &self.votes.get_voters()[index];
            let byte_count = self.plan.get_operations(&voter.share).len();
            if voter.check_timeout(context, self.timeout_count, byte_count)
                && !(is_mutated("direct-vote-without-timeout") && attempt.is_direct())
            {
                let progress = self.handle_vote_timeout(context, results, index);
                if self.votes.attempt != attempt {
                    return progress;
                }
            }
        }
        if is_stalled && self.holds_intents() {
            return self.restart_attempt(context, results);
        }
        Progress::Running
    }

    /// Attributes the time from now on to what the sampled task waits for after `progress`.
    #[cold]
    pub fn update_trace(&mut self, context: &mut Context, progress: &Progress) {
        let kind = match self.identity.id {
            _ if self.phase.is_reserving() => TransactionKind::Reservation,
            None => TransactionKind::Read,
            Some(_) if !self.plan.has_rows_in_several_partitions(context.get_partition_count()) => {
                TransactionKind::Write
            }
            Some(_) => TransactionKind::MultiPartition,
        };
        match progress {
            Progress::Running if self.is_waiting() => {
                self.trace.enter_stage(Stage::LockWait, context.now)
            }
            Progress::Running => self.trace.enter_stage(Stage::Votes, context.now),
            _ => finish_trace(context, std::mem::take(&mut self.trace), kind),
        }
    }

    #[inline]
    fn send_prepares(&mut self, context: &mut Context) -> Progress {
        if self.waiter.is_some() && self.votes.has_suspects() {
            context.locks.remove_waiter(&mut self.waiter);
        }
        self.phase = Phase::Voting;
        self.votes.send_prepares(context, &self.plan);
        Progress::Running
    }

    #[inline]
    fn record_vote(
        &mut self,
        context: &mut Context,
        sender: Address,
        index: usize,
        intent_index: LogIndex,
        vote_results: &[u8],
    ) {
        let voter = self.votes.record_prepared(index, intent_index, vote_results);
        voter.server = sender.server;
        let latency_us = context.now.count_us_since(voter.last_contact);
        context.policies.timeouts.record_vote_latency(latency_us);
    }

    /// Takes the next step once no vote is outstanding.
    #[inline]
    pub(super) fn count_votes(&mut self, context: &mut Context, results: &mut Vec<u8>) -> Progress {
        if let Err(error) = check_results_length(self.votes.get_result_bytes()) {
            self.abort_transaction(context, error)
        } else if self.votes.failure_index.is_some() {
            self.count_earlier_votes(context, results)
        } else if self.votes.has_vote(Vote::Awaited) || self.votes.has_vote(Vote::Queued) {
            Progress::Running
        } else if self.votes.has_vote(Vote::Unsent) {
            self.send_prepares(context)
        } else if context.messenger.turn.is_fault_injected(Mark::AttemptAbortedBeforeItsDecision) {
            self.restart_attempt(context, results)
        } else {
            self.phase = Phase::Deciding;
            self.run_phase(context, results)
        }
    }

    /// Logs the home's writes, the outcome and the decision in one entry. The transaction serializes
    /// here. After an error nothing is logged.
    #[inline]
    fn commit_attempt(
        &self,
        context: &mut Context,
        execution: &mut Execution,
    ) -> Result<Progress, Error> {
        context.sample_execution(execution);
        if self.votes.get_result_bytes() > 0 {
            self.merge_results(context, execution.results)?;
        }
        check_deadline(
            context,
            self.identity.deadline.filter(|_| !is_mutated("late-write-commits")),
        )?;
        let mut bindings = BindingTable::default();
        if self.plan.has_placeholders {
            bindings = bind_transaction(context, self.plan.get_request(), execution)?;
        }
        admit_reply(context, self.identity.id, execution, self.deadline)?;
        if !conclude_transaction(context, &self.identity, &self.callers, Ok(execution))
            && (!self.votes.attempt.is_direct() || !is_mutated("direct-attempt-ignores-outcome"))
        {
            self.votes.send_aborts(&mut context.messenger, context.service);
            return Ok(Progress::Ended);
        }
        let has_participants = !self.votes.get_voters().is_empty();
        context.statistics.counters.multi_partition_count += u64::from(has_participants);
        // The conclusion has issued the commit timestamp last.
        let timestamp = context.messenger.turn.commit_clock.get_latest();
        let (attempt, intents) = (self.votes.attempt, self.votes.list_intents());
        let decision = Decision { attempt, timestamp, intents, bindings };
        let index = context.primary.get_next_index();
        if !decision.intents.is_empty() {
            context.primary.open_entry().write_decision(&decision);
        }
        if self.identity.id.is_some() {
            context.finish_entry();
        }
        if self.is_snapshot {
            context.close_through(timestamp);
        }
        self.votes.send_commits(context, &decision);
        if decision.intents.is_empty() {
            return Ok(Progress::Ended);
        }
        Ok(Progress::Decided(PendingDecision::new(index, decision, context.now)))
    }

    /// Interleaves the participants' results with the home's `results`, in the client's order.
    fn merge_results(&self, context: &Context, results: &mut Vec<u8>) -> Result<(), Error> {
        check_results_length(results.len() + self.votes.get_result_bytes())?;
        let voters = self.votes.get_voters().iter();
        let mut parts: SmallVec<[_; 32]> =
            voters.map(|voter| (voter.share.partition, &voter.results[..])).collect();
        let home = context.service.partition;
        parts.insert(parts.partition_point(|(other, _)| *other < home), (home, results));
        let mut merged = Vec::new();
        self.plan.merge_results(&mut parts, &mut merged);
        drop(parts);
        *results = merged;
        Ok(())
    }

    fn handle_queued(
        &mut self,
        context: &mut Context,
        results: &mut Vec<u8>,
        index: usize,
        is_stalled: bool,
    ) -> Progress {
        if self.is_direct_read() {
            return self.restart_direct_read(context, results);
        }
        self.votes.record_queued(context, index);
        self.trace.set_row(|| {
            name_first_row(self.plan.get_operations(&self.votes.get_voters()[index].share))
        });
        let may_await_itself =
            self.follows_foreign_attempt && context.now - self.start_time < ISOLATION_DELAY;
        if is_stalled
            && !may_await_itself
            && (self.isolate_participant(context, index) || self.count_granted_bytes() > 0)
        {
            return self.restart_attempt(context, results);
        }
        let progress = self.yield_intents(context);
        if self.waiter.is_none() && !self.votes.has_suspects() {
            return self.run_phase(context, results);
        }
        progress
    }

    /// Revokes the wounded intents if the attempt waits. One that waits for nobody is part of no
    /// deadlock, and ends soon by itself.
    fn yield_intents(&mut self, context: &mut Context) -> Progress {
        if self.is_waiting() && self.votes.revoke_wounded_intents(context, &self.plan) {
            self.phase = Phase::Voting;
        }
        Progress::Running
    }

    fn abort_attempt(&mut self, context: &mut Context) {
        context.statistics.counters.restart_count += 1;
        context.locks.remove_waiter(&mut self.waiter);
        self.votes.send_aborts(&mut context.messenger, context.service);
        self.votes.replace_attempt(context.service.issue_attempt_id());
    }

    fn restart_attempt(&mut self, context: &mut Context, results: &mut Vec<u8>) -> Progress {
        self.abort_attempt(context);
        self.phase = Phase::Testing;
        self.run_phase(context, results)
    }

    /// A participant of version 0.3.0 computes a direct read's order from a period of its own, so wound-wait
    /// could miss a deadlock. Such an attempt therefore never waits.
    fn restart_direct_read(&mut self, context: &mut Context, results: &mut Vec<u8>) -> Progress {
        context.decline_direct_attempts(self.callers[0], DeclineReason::Contention);
        self.restart_attempt(context, results)
    }

    fn is_direct_read(&self) -> bool {
        self.votes.attempt.is_direct() && self.identity.id.is_none()
    }

    fn handle_vote_timeout(
        &mut self,
        context: &mut Context,
        results: &mut Vec<u8>,
        index: usize,
    ) -> Progress {
        context.record_mark(Mark::ParticipantSilent);
        let address = self.votes.get_voters()[index].get_address(self.votes.attempt);
        let unresponsive = context.policies.unresponsive_partitions.entry(address.partition);
        // A partition that is merely overloaded sends other messages meanwhile.
        let outage = context.now - *unresponsive.or_insert(context.now);
        if outage >= MIN_VOTE_TIMEOUT {
            self.stalled_participant = Some(address.partition);
        }
        context.messenger.report_timeout(address);
        // A voter that has announced large results may only be slow to send them.
        let holds_other_results = self.votes.get_announced_bytes() > 0
            && self.votes.get_voters()[index].announced_bytes == 0;
        let max_outage = if holds_other_results { MIN_VOTE_TIMEOUT } else { ISOLATION_DELAY };
        let must_free_budget = self.count_granted_bytes() > 0 && outage >= max_outage;
        let must_isolate =
            self.votes.record_timeout(context, index) >= ISOLATION_DELAY || must_free_budget;
        let holds_other_intents = must_isolate && self.isolate_participant(context, index);
        if holds_other_intents || must_free_budget {
            self.timeout_count = (self.timeout_count + 1).min(MAX_TIMEOUT_DOUBLING_COUNT);
            return self.restart_attempt(context, results);
        }
        self.votes.send_prepare(context, &self.plan, index);
        Progress::Running
    }

    /// Makes the voter `index` the only suspect one, and stops holding others back. Returns whether
    /// the attempt has prepared another, and so must restart to free that intent.
    fn isolate_participant(&mut self, context: &mut Context, index: usize) -> bool {
        let suspect = self.votes.get_voters()[index].share.partition;
        self.votes.select_suspects(|partition| partition == suspect);
        context.locks.remove_waiter(&mut self.waiter);
        self.votes.count_prepares() > 1
    }

    /// Returns whether the attempt waits for another transaction.
    fn is_waiting(&self) -> bool {
        self.phase != Phase::Voting && !self.is_awaiting_fetch || self.votes.has_vote(Vote::Queued)
    }

    /// Returns whether the task waits at its home with the votes of participants.
    fn holds_intents(&self) -> bool {
        self.phase == Phase::Deciding && !self.votes.get_voters().is_empty()
    }

    fn create_deadline_error(&self, context: &Context, is_stalled: bool) -> Error {
        if self.is_awaiting_fetch {
            return create_sequencer_error(context.messenger.turn);
        }
        let awaited = self.votes.get_voters().iter().find(|voter| voter.vote == Vote::Awaited);
        let (code, cause) = match awaited.map(|voter| voter.share.partition) {
            Some(partition)
                if context.policies.unresponsive_partitions.contains_key(&partition) =>
            {
                (ErrorCode::Unavailable, format!("partition {partition} did not answer"))
            }
            Some(partition) => (ErrorCode::Timeout, format!("partition {partition} had not voted")),
            None if is_stalled => {
                let cause = "a row was locked by a transaction whose home is unavailable";
                (ErrorCode::Unavailable, cause.to_owned())
            }
            None if self.waiter.is_none() => {
                (ErrorCode::Overloaded, "it waited for the server's log or CPU".to_owned())
            }
            None => (ErrorCode::Conflict, "a row was locked by another transaction".to_owned()),
        };
        Error::new(code, format!("timeout_ms passed while {cause}"))
    }
}

#[cold]
fn create_mismatch_error(Address { partition, .. }: Address) -> Error {
    let message = format!(
        "the operations of the Prepare for partition {partition} differ from those of the Execute"
    );
    Error::new(ErrorCode::InvalidRequest, message)
}
