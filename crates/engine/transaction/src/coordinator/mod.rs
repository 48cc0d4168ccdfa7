//! The home's role in two-phase commit: it takes the requests of clients, and decides them.
//!
//! A request that needs no other partition and meets no lock is answered at once. Any other becomes
//! a [read without locks](reads) or a [task](task::Task).

mod bindings;
mod conclusion;
mod decision;
mod deferred;
mod early;
mod ordered_failure;
mod oversized_rows;
mod plan;
mod reads;
mod result_budget;
mod table;
mod task;
mod tokens;
mod voter;
mod votes;
mod window;

use std::time::Duration;

use smallvec::SmallVec;
use stampede_base::{FetchTicket, TimestampSource};
use stampede_mutation::is_mutated;
use stampede_partition::execution::Execution;
use stampede_protocol::Consistency;
use stampede_protocol::admin::latency::TransactionKind;
use stampede_protocol::commit::{AttemptId, CommitBody, CommitMessage, HomeToken, ReadMessage};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{PartitionId, TransactionId};
use stampede_protocol::idempotency::is_key_read;
use stampede_protocol::operation::is_key_settlement;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{
    DeclineReason, DirectPrepare, Execute, Priority, QueriedId, Reserve, TransactionResponse,
};
use stampede_state::Decision;

use self::bindings::bind_transaction;
pub(crate) use self::conclusion::adopt_min_timestamp;
pub use self::conclusion::must_await_timestamp;
use self::conclusion::{
    Identity, check_deadline, conclude_transaction, finish_trace, pace_callers, start_trace,
};
use self::decision::PendingDecision;
use self::early::EarlyMessages;
use self::plan::{Plan, Runs};
pub(crate) use self::reads::can_read_without_locks;
use self::reads::{LockingRead, Reads};
pub(crate) use self::table::hash_attempt;
use self::table::{Attempt, AttemptTable};
use self::task::{Phase, Progress, Task};
use self::tokens::TokenTable;
use self::votes::Votes;
use crate::admission::{check_congestion, check_queue, check_reserves, create_overload_error};
use crate::caller::Caller;
use crate::concurrency::{LockManager, Requester, Verdict, compute_deferred_order};
use crate::context::{Context, Policies};
use crate::coverage_marks::Mark;
use crate::evaluation::{Evaluation, evaluate_operations};
use crate::fetching::{Handling, check_sequencer};
use crate::interactive::Freshness;
use crate::job::{Job, JobKind};
use crate::messenger::{Address, GatedMessage, ImmediateMessage, ImmediateResponse};
use crate::outcomes::{
    admit_reply, check_generation, check_id, check_outcome_growth, create_cancelled_error,
    create_used_id_error, is_foreign_commit, respond_if_decided, respond_if_executed,
    respond_if_secret_is_wrong, respond_to_resend,
};
use crate::retry::{ISOLATION_DELAY, TimeoutEstimator};
use crate::{Departure, Messenger, PartitionService};

/// The number of copies of one request that get its response.
const MAX_CALLER_COUNT: usize = 4;

/// Runs the transactions whose home is a primary of one worker.
#[derive(Default)]
pub(crate) struct Coordinator {
    pub attempts: AttemptTable,
    pub tokens: TokenTable,
    reads: Reads,
    results: Vec<u8>,
}

impl Coordinator {
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.attempts.slots.get_item_count() == 0 && self.reads.get_read_count() == 0
    }

    #[inline]
    pub fn get_active_task_count(&self) -> usize {
        self.attempts.get_active_task_count()
    }

    #[inline]
    pub fn has_jobs(&self) -> bool {
        self.attempts.window.has_jobs() || self.attempts.result_budget.has_jobs()
    }

    /// Returns the job of the next deferred task that may start.
    pub fn poll_job(&mut self, policies: &Policies, now: Timestamp) -> Option<Job> {
        self.attempts
            .result_budget
            .poll_job()
            .or_else(|| self.attempts.window.poll_job(policies, now))
    }

    pub fn list_tokens(&self) -> Vec<(PartitionId, HomeToken)> {
        self.tokens.list_tokens()
    }

    /// An error is a refusal, which is not logged.
    #[inline]
    pub fn handle_execute(
        &mut self,
        context: &mut Context,
        caller: Caller,
        execute: &Execute,
        is_fetched: bool,
    ) -> Result<Handling, Error> {
        let Some(attempt) = execute.attempt else {
            return self.run_request(context, caller, execute, None, is_fetched);
        };
        // The home may yet issue such an id itself, and then must not have aborted it.
        if !attempt.is_direct() {
            return Err(Error::new(
                ErrorCode::InvalidRequest,
                "the attempt of the Execute has no token",
            ));
        }
        let home = context.service.partition;
        if !self.tokens.has_current_token(home, attempt) {
            context.decline_direct_attempts(caller, DeclineReason::StaleToken);
        } else if context.has_backlog() {
            context.decline_direct_attempts(caller, DeclineReason::Overload);
        }
        // R16. Whatever becomes of this request, no other one can start its attempt.
        let was_open = self.tokens.close_attempt(home, attempt, context.messenger.turn)
            || is_mutated("attempt-of-another-primary-runs")
                && !self.tokens.has_current_token(home, attempt)
            || is_mutated("attempt-open-after-commit")
                && execute.id.is_some()
                && self.tokens.has_current_token(home, attempt)
            || is_mutated("attempt-open-after-read")
                && execute.id.is_none()
                && self.tokens.has_current_token(home, attempt);
        let early = self.attempts.take_early_messages(home, attempt);
        let result =
            self.run_request(context, caller, execute, was_open.then_some(attempt), is_fetched);
        if let Some(early) = early {
            self.replay_early_messages(context, &early);
        }
        if is_mutated("attempt-open-after-refusal") && result.is_err() {
            self.tokens.closed_sequences.clear();
        }
        result
    }

    /// Runs `execute`, as `direct_attempt` if that suits it.
    #[inline]
    fn run_request(
        &mut self,
        context: &mut Context,
        caller: Caller,
        execute: &Execute,
        direct_attempt: Option<AttemptId>,
        is_fetched: bool,
    ) -> Result<Handling, Error> {
        let Execute { id, reservation, operations, .. } = *execute;
        if let Some(id) = id {
            check_id(context, id)?;
            // A first copy almost never has a cancelled id, so that is tested only when it concludes.
            if respond_if_secret_is_wrong(context, caller, id, execute)
                || !execute.is_resend && respond_if_executed(context, caller, id)
                || self.join_task(context, caller, id, operations)?
                || execute.is_resend && respond_to_resend(context, caller, id)?
            {
                return Ok(Handling::Started);
            }
            check_generation(context, id)?;
            check_deadline(context, execute.deadline.filter(|_| !is_mutated("late-write-starts")))?;
        }
        if context.service.find_held_reservation(reservation).is_none()
            && let Err(error) = check_congestion(context)
            && !is_key_settlement(operations)
        {
            return Err(error);
        }
        // The participants of a direct attempt validate their own operations.
        let is_split =
            direct_attempt.is_some() && operations.len() <= DirectPrepare::MAX_OPERATION_BYTES;
        let mut runs = Runs::new(is_split.then_some(context.service.partition));
        let can_write = if execute.allows_oversized_rows {
            oversized_rows::check_request(context, caller, operations)?;
            runs = Runs::from_local_writes(context.service.partition, operations.len());
            true
        } else {
            let can_write = runs.read_operations(operations, context.get_partition_count());
            if is_mutated("unvalidated-operations") { can_write == Ok(true) } else { can_write? }
        };
        match (can_write, id) {
            (true, None) => {
                let message = "a transaction that can write needs a transaction id";
                return Err(Error::new(ErrorCode::InvalidRequest, message));
            }
            (true, Some(_)) => execute.consistency.validate(true)?,
            (false, Some(id)) => check_outcome_growth(context, id)?,
            (false, None) => {}
        }
        if id.is_some() || execute.consistency == Consistency::Snapshot {
            adopt_min_timestamp(context, execute.min_timestamp)?;
        }
        check_reserves(context, operations)?;
        if id.is_none() && !caller.client.principal.can_read_all() && is_key_read(operations) {
            // A commit that is under way could be dated before this answer (R76).
            if context.needs_fetch(is_fetched || is_mutated("key-read-without-fetch")) {
                return Ok(Handling::NeedsFetch);
            }
            return crate::keys::read_key(context, caller, operations).map(|()| Handling::Started);
        }
        // A transaction with participants fetches beside its `Prepare`s. Any other waits first (R75, R77).
        let is_first_step =
            runs.is_local(context.service.partition) || can_read_without_locks(execute);
        let is_fetched =
            is_fetched || is_first_step && is_mutated("local-transaction-without-fetch");
        let fetch = if is_fetched {
            Some(FetchTicket::default())
        } else {
            context.service.find_reservation_fetch(reservation)
        };
        if is_first_step
            && execute.consistency != Consistency::Stale
            && context.needs_fetch(fetch.is_some_and(|ticket| context.is_fetched(ticket)))
        {
            // The rows stay reserved meanwhile, so it awaits the fetch of its reservation instead of a later one.
            if fetch.is_none() || reservation.is_none() {
                return Ok(Handling::NeedsFetch);
            }
            return self
                .start_task(context, caller, execute, &mut runs, Phase::Deciding, (None, fetch))
                .map(|()| Handling::Started);
        }
        self.start_request(context, caller, execute, &mut runs, (direct_attempt, fetch))
            .map(|()| Handling::Started)
    }

    /// Starts the valid `execute`, as `direct_attempt` if that suits it. It needs a fresh fetch unless it has `fetch`.
    #[inline]
    fn start_request(
        &mut self,
        context: &mut Context,
        caller: Caller,
        execute: &Execute,
        runs: &mut Runs,
        (direct_attempt, fetch): (Option<AttemptId>, Option<FetchTicket>),
    ) -> Result<(), Error> {
        let is_local = runs.is_local(context.service.partition);
        let mut is_stalled = false;
        if is_local {
            match self.execute_at_once(context, caller, execute)? {
                Some(verdict) => is_stalled = verdict == Verdict::Stalled,
                None => return Ok(()),
            }
        } else if direct_attempt.is_none() {
            runs.iterate_partitions()
                .for_each(|partition| context.messenger.view.prefetch_route(partition));
        }
        if can_read_without_locks(execute) {
            if is_local && execute.consistency == Consistency::Stale {
                if self.reads.try_read_resolved_rows(context, caller, execute.operations)? {
                    return Ok(());
                }
            // During an upgrade, some timestamps may still be above a fetch (R81).
            } else if context.messenger.turn.timestamp_source == TimestampSource::Sequencer {
                let read = self.reads.start_read(context, caller, execute, runs, is_stalled)?;
                read.inspect(|read| self.start_locking_read(context, read));
                return Ok(());
            }
        }
        if is_stalled {
            check_queue(context, true)?;
        }
        let (phase, direct_attempt) =
            if is_local { (Phase::Deciding, None) } else { (Phase::Testing, direct_attempt) };
        self.start_task(context, caller, execute, runs, phase, (direct_attempt, fetch))
    }

    /// Handles the `answer` of `sender` to a read without locks.
    pub fn handle_read_answer(
        &mut self,
        context: &mut Context,
        sender: Address,
        answer: &ReadMessage,
    ) {
        if let Some(read) = self.reads.handle_answer(context, sender, answer) {
            self.start_locking_read(context, &read);
        }
    }

    #[cold]
    fn start_locking_read(&mut self, context: &mut Context, read: &LockingRead) {
        for &caller in &read.callers {
            let (execute, mut runs) = (read.get_request(), Runs::new(None));
            let result = runs
                .read_operations(execute.operations, context.get_partition_count())
                .and_then(|_| {
                    let phase = if runs.is_local(context.service.partition) {
                        Phase::Deciding
                    } else {
                        Phase::Testing
                    };
                    self.start_task(context, caller, &execute, &mut runs, phase, (None, None))
                });
            if let Err(error) = result {
                context.send_response(caller, ImmediateResponse::Refused(error));
            }
        }
    }

    pub fn handle_reserve(
        &mut self,
        context: &mut Context,
        caller: Caller,
        reserve: Reserve,
        freshness: Freshness,
    ) -> Result<(), Error> {
        let Reserve { reservation, priority, timeout_ms, operations, age_ms } = reserve;
        let reservation = Some(reservation);
        context.service.release_reservation(context.locks, reservation);
        if operations.is_empty() {
            caller.hold_response(
                &mut context.primary,
                TransactionResponse::Committed { results: &[] },
            );
            return Ok(());
        }
        check_congestion(context)?;
        let (partition, mut runs) = (context.service.partition, Runs::new(None));
        if runs.read_operations(operations, context.get_partition_count())?
            || !runs.is_local(partition)
        {
            let message = format!("a reservation may only read rows of partition {partition}");
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        let execute = Execute {
            id: None,
            priority,
            timeout_ms,
            confirmed_sequence: 0,
            is_resend: false,
            reservation,
            operations,
            age_ms,
            ..Execute::default()
        };
        self.start_task(
            context,
            caller,
            &execute,
            &mut runs,
            Phase::Reserving(freshness),
            (None, None),
        )
    }

    pub fn handle_status_query(
        &mut self,
        context: &mut Context,
        caller: Caller,
        QueriedId { id, is_own }: QueriedId,
    ) -> Result<(), Error> {
        check_id(context, id)?;
        // Either another principal has taken the id, or the caller's token has moved to another one (R11).
        if is_own && is_foreign_commit(context, id, caller.client.principal) {
            caller.hold_response(&mut context.primary, TransactionResponse::Expired);
            return Ok(());
        }
        if let Some(slot) = self.attempts.find_task(id) {
            context.record_mark(Mark::StatusQueryAbortedAttempt);
            self.attempts.advance_task(context, slot, |task, context| {
                task.abort_transaction(context, create_cancelled_error(id))
            });
        }
        check_outcome_growth(context, id)?;
        if !respond_if_decided(context, caller, id, false) {
            context.record_mark(Mark::StatusQuerySettledUnknownId);
            let identity = Identity {
                id: Some(id).filter(|_| !is_mutated("status-query-logs-nothing")),
                ..Identity::default()
            };
            conclude_transaction(context, &identity, &[caller], Err(create_cancelled_error(id)));
            context.finish_entry();
        }
        Ok(())
    }

    /// Handles the `message` of the participant `sender`.
    #[inline]
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        sender: Address,
        message: &CommitMessage,
    ) {
        let (body, mut sender) = (&message.body, sender);
        if is_mutated("vote-without-token") && sender.attempt.is_direct() {
            let (issuer, sequence) = (sender.attempt.issuer, sender.attempt.get_sequence());
            for (home, token) in self.tokens.list_tokens() {
                let attempt = AttemptId::from_token(issuer, token, sequence);
                if self.attempts.find_attempt(home, attempt).is_some() {
                    sender.attempt = attempt;
                }
            }
        }
        let slot = self.attempts.find_attempt(context.service.partition, sender.attempt);
        let commit = match slot.map(|slot| (slot, &mut self.attempts.slots[slot])) {
            Some((slot, Attempt::Running(task))) => {
                let Some(index) = task.votes.find_voter(sender.partition) else { return };
                if task.stalled_participant.is_none() {
                    self.attempts.window.record_message(sender.partition, body, context.now);
                }
                return self.attempts.advance_task_with_budget(
                    context,
                    slot,
                    |task, context, budget| {
                        if let CommitBody::Oversized { result_bytes } = *body
                            && task.votes.get_voters()[index].is_awaited()
                            && task.stalled_participant.is_none_or(|id| id == sender.partition)
                            && budget.try_defer(context, task, result_bytes as usize)
                        {
                            return Progress::Running;
                        }
                        task.handle_message(context, &mut self.results, sender, index, body)
                    },
                );
            }
            Some((slot, Attempt::Decided(pending))) if matches!(body, CommitBody::Acknowledge) => {
                let (is_complete, index) =
                    (pending.record_acknowledgement(sender.partition), pending.index);
                if is_complete {
                    context.service.complete_decision(index, context.now);
                    self.attempts.remove_attempt(context.locks, context.service, slot);
                }
                return;
            }
            // The `Commit` leaves with the decision, and a slow round is no outage.
            Some((_, Attempt::Decided(pending)))
                if matches!(body, CommitBody::Inquire(_))
                    && pending.index > context.primary.get_commit_index()
                    && pending.timer.get_age(context.now) < ISOLATION_DELAY =>
            {
                return context.send_message(sender, ImmediateMessage::Running);
            }
            Some((_, Attempt::Decided(pending))) => pending
                .find_commit(sender.partition)
                .filter(|_| !is_mutated("inquiry-ignores-decision")),
            Some((_, Attempt::Early(_))) => {
                return self.keep_early_message(context, sender, message);
            }
            None if self.tokens.is_open(context.service.partition, sender.attempt) => {
                return self.keep_early_message(context, sender, message);
            }
            None => None,
        };
        // R10. A participant that has acknowledged has resolved the listed intent. Any intent that it
        // holds after that stems from a duplicate `Prepare`, and aborts.
        if matches!(
            body,
            CommitBody::Prepared { .. } | CommitBody::Queued { .. } | CommitBody::Inquire(_)
        ) {
            match commit {
                Some(_) => context.record_mark(Mark::InquiryAnsweredCommit),
                None if is_mutated("foreign-attempt-aborted-at-once")
                    && sender.attempt.is_direct() =>
                {
                    return context.send_message(sender, ImmediateMessage::Abort);
                }
                None => context.record_mark(Mark::InquiryAnsweredAbort),
            }
            context.hold_message(sender, commit.unwrap_or(GatedMessage::Aborted));
        }
    }

    /// Answers the push of `sender`, which has raised the clock, if its attempt is undecided here (R82).
    pub fn handle_push(&mut self, context: &mut Context, sender: Address) {
        let home = context.service.partition;
        let is_undecided = match self.attempts.find_attempt(home, sender.attempt) {
            Some(slot) => {
                !matches!(self.attempts.slots[slot], Attempt::Decided(_))
                    || is_mutated("push-passes-a-decision")
            }
            None => self.tokens.is_open(home, sender.attempt),
        };
        if is_undecided {
            context.send_message(sender, ImmediateMessage::Read(ReadMessage::Pushed));
        }
    }

    /// Starts to load the read whose current pass is `attempt`.
    #[inline]
    pub fn prefetch_read(&self, attempt: AttemptId) {
        self.reads.prefetch_read(attempt);
    }

    pub fn run_job(&mut self, context: &mut Context, job: Job) {
        if matches!(job.kind, JobKind::ResumeRead) {
            if let Some(read) = self.reads.run_job(context, job) {
                self.start_locking_read(context, &read);
            }
            return;
        }
        match self.attempts.slots.get_item(job.partition, job.slot) {
            None => return,
            Some(Attempt::Early(early)) if early.deadline <= context.now => {
                if is_mutated("attempt-open-after-timeout") {
                    let early = self.attempts.take_early_messages(job.partition, early.attempt);
                    return (early.iter().flat_map(EarlyMessages::iterate_messages)).for_each(
                        |(sender, _)| context.hold_message(sender, GatedMessage::Aborted),
                    );
                }
                return self.abort_unstarted_attempt(context, early.attempt);
            }
            Some(_) => {}
        }
        let Self { attempts, results, .. } = self;
        if let Attempt::Decided(pending) = &mut attempts.slots[job.slot]
            && pending.timer.poll_due(context.now, context.policies.timeouts.get_retry_interval())
            // Until the decision is committed, its first `Commit`s have not left.
            && pending.index <= context.primary.get_commit_index()
        {
            pending.resend_commits(context, true);
        }
        if let Attempt::Running(task) = &attempts.slots[job.slot]
            && task.has_outlasted_deferral(&attempts.window.detector, context.now)
        {
            attempts.window.detector.record_refusal();
            return attempts.advance_task(context, job.slot, Task::refuse_transaction);
        }
        if let Attempt::Running(task) = &attempts.slots[job.slot]
            && matches!(job.kind, JobKind::StartAttempt)
        {
            attempts.window.detector.count_start(task.votes.get_voters().len());
        }
        attempts.advance_task(context, job.slot, |task, context| match job.kind {
            JobKind::CheckAttempt => task.check_timeouts(context, results),
            JobKind::StartAttempt if task.phase == Phase::Deferred => {
                task.end_deferral(context, results)
            }
            JobKind::StartAttempt => Progress::Running,
            _ if matches!(task.phase, Phase::Voting | Phase::Deferred) => Progress::Running,
            _ => task.run_phase(context, results),
        });
    }

    /// Passes a job for each attempt whose timeouts may be due to `schedule`.
    pub fn schedule_checks(
        &mut self,
        now: Timestamp,
        timeouts: &TimeoutEstimator,
        mut schedule: impl FnMut(Job),
    ) {
        let (retry_interval, checked_age) =
            (timeouts.get_retry_interval(), timeouts.get_checked_age());
        self.attempts.slots.visit_items(|partition, slot, attempt| {
            let is_due = match attempt {
                Attempt::Early(early) => early.deadline <= now,
                Attempt::Running(task) => {
                    task.phase != Phase::Deferred && now - task.start_time >= checked_age
                        || now >= task.deadline
                        || task.has_outlasted_deferral(&self.attempts.window.detector, now)
                }
                Attempt::Decided(pending) => pending.timer.is_due(now, retry_interval),
            };
            if is_due {
                schedule(Job { partition, slot, kind: JobKind::CheckAttempt });
            }
        });
        self.reads.schedule_checks(now, schedule);
        self.attempts.window.measure_backlog(now);
        self.attempts.release_memory();
        self.release_memory();
    }

    /// Frees the capacity that a large result has left.
    pub fn release_memory(&mut self) {
        stampede_base::shrink_buffer(&mut self.results);
    }

    /// Draws the home's token, reads the decisions of earlier primaries, and sends them again.
    pub fn attach_home(&mut self, context: &mut Context) {
        if is_mutated("token-is-the-epoch") {
            context.messenger.turn.rng = rand::SeedableRng::seed_from_u64(context.service.epoch.0);
        }
        self.tokens.draw_token(context.service.partition, context.messenger.turn);
        let decode_decision = |(index, payload)| {
            let decision = Decision::decode(payload).expect("a primary logs valid decisions");
            PendingDecision::new(index, decision, context.now)
        };
        let decisions = context.primary.get_state().get_decisions().iterate();
        for mut pending in decisions.map(decode_decision).collect::<Vec<_>>() {
            context.record_mark(Mark::DecisionRecovered);
            pending.resend_commits(context, false);
            self.attempts.insert_recovered_decision(context.service.partition, pending);
        }
    }

    /// Aborts the partition's attempts that have no outcome, and redirects their clients.
    pub fn abandon_work(
        &mut self,
        messenger: &mut Messenger,
        locks: &mut LockManager,
        service: &mut PartitionService,
        departure: &Departure,
    ) {
        let home = service.partition;
        if !departure.is_provisional {
            self.tokens.remove_token(home);
        }
        self.reads.abandon_work(messenger, locks, home, departure);
        for slot in self.attempts.slots.list_slots(home) {
            match &self.attempts.slots[slot] {
                &Attempt::Early(EarlyMessages { attempt, .. }) => {
                    self.tokens.close_attempt(home, attempt, messenger.turn);
                    let early = self.attempts.take_early_messages(home, attempt);
                    for (sender, _) in early.iter().flat_map(EarlyMessages::iterate_messages) {
                        messenger.send_message(service, sender, ImmediateMessage::Abort);
                    }
                    continue;
                }
                Attempt::Decided(_) if departure.is_provisional => continue,
                Attempt::Decided(_) => {}
                Attempt::Running(task) => {
                    messenger.turn.record_mark(Mark::TaskRedirected);
                    task.votes.send_aborts(messenger, service);
                    for &caller in &task.callers {
                        let response = ImmediateResponse::Redirect(departure.route.clone());
                        messenger.send_response(service.partition, caller, response);
                    }
                }
            }
            self.attempts.remove_attempt(locks, service, slot);
        }
    }

    /// Keeps a message of a direct attempt for its `Execute`, unless that is overdue.
    #[cold]
    fn keep_early_message(
        &mut self,
        context: &mut Context,
        sender: Address,
        message: &CommitMessage,
    ) {
        context.record_mark(Mark::MessagePrecededExecute);
        if is_mutated("attempt-open-after-inquiry")
            && matches!(message.body, CommitBody::Inquire(_))
            || is_mutated("attempt-open-after-wound")
                && matches!(message.body, CommitBody::Wound(_))
        {
            return context.hold_message(sender, GatedMessage::Aborted);
        }
        if !self.attempts.insert_early_message(context, sender, message)
            || matches!(message.body, CommitBody::Inquire(_))
        {
            self.abort_unstarted_attempt(context, sender.attempt);
        }
    }

    /// Gives up a direct attempt whose `Execute` is missing. If that arrives, it starts another attempt.
    fn abort_unstarted_attempt(&mut self, context: &mut Context, attempt: AttemptId) {
        if is_mutated("execute-without-timeout") {
            return;
        }
        context.record_mark(Mark::ExecuteTimedOut);
        self.tokens.close_attempt(context.service.partition, attempt, context.messenger.turn);
        if let Some(early) = self.attempts.take_early_messages(context.service.partition, attempt) {
            self.replay_early_messages(context, &early);
        }
    }

    /// Handles the kept messages of an attempt that is now closed. Unless it is running, R10 answers them.
    #[cold]
    fn replay_early_messages(&mut self, context: &mut Context, early: &EarlyMessages) {
        for (sender, message) in early.iterate_messages() {
            self.handle_message(context, sender, &message);
        }
    }

    /// Adds `caller` to the running attempt of `id`, if there is one (R11). Fails if that has other
    /// `operations` or another principal.
    #[inline]
    fn join_task(
        &mut self,
        context: &mut Context,
        caller: Caller,
        id: TransactionId,
        operations: &[u8],
    ) -> Result<bool, Error> {
        if context.service.load.request_count == 0 {
            return Ok(false);
        }
        let Some(slot) = self.attempts.find_task(id) else { return Ok(false) };
        if let Attempt::Running(task) = &self.attempts.slots[slot]
            && (task.plan.get_request() != operations
                || task
                    .identity
                    .principal
                    .is_none_or(|owner| owner.name != caller.client.principal.name))
        {
            return Err(create_used_id_error(id));
        }
        context.record_mark(Mark::ResendJoinedAttempt);
        if let Attempt::Running(task) = &mut self.attempts.slots[slot]
            && !task.callers.contains(&caller)
        {
            if task.callers.len() == MAX_CALLER_COUNT {
                task.callers.remove(0);
            }
            task.callers.push(caller);
        }
        Ok(true)
    }

    /// Runs and concludes a transaction without participants. If it has to wait, returns whether
    /// a stalled intent blocks it.
    #[inline]
    fn execute_at_once(
        &mut self,
        context: &mut Context,
        caller: Caller,
        execute: &Execute,
    ) -> Result<Option<Verdict>, Error> {
        let Execute { id, confirmed_sequence, reservation, operations, deadline, .. } = *execute;
        let requester = Requester {
            partition: context.service.partition,
            reservation: context.service.find_held_reservation(reservation),
            ..Requester::default()
        };
        let mut execution = Execution::new(&mut self.results);
        let result =
            match evaluate_operations(context, &mut execution, operations, &requester, false) {
                Evaluation::Ready
                    if execution.has_placeholders()
                        && let Err(error) =
                            bind_transaction(context, operations, &mut execution) =>
                {
                    Err(error)
                }
                Evaluation::Ready => {
                    let timeout = context.now + Duration::from_millis(execute.timeout_ms.into());
                    admit_reply(context, id, &execution, timeout)?;
                    Ok(&execution)
                }
                Evaluation::Failed(error) if error.code == ErrorCode::OutOfMemory => {
                    return Err(error);
                }
                Evaluation::Failed(error) => {
                    pace_callers(context, &[caller], execution.get_examined_bytes());
                    Err(error)
                }
                Evaluation::Blocked { is_stalled: true } => return Ok(Some(Verdict::Stalled)),
                Evaluation::Blocked { .. } | Evaluation::Deferred => {
                    return Ok(Some(Verdict::Blocked));
                }
            };
        context.sample_execution(&execution);
        conclude_transaction(
            context,
            &Identity {
                id,
                principal: Some(caller.client.principal),
                confirmed_sequence,
                reservation,
                deadline,
            },
            &[caller],
            result,
        );
        if id.is_some() {
            context.finish_entry();
        }
        let trace = start_trace(context, operations);
        finish_trace(context, trace, id.map_or(TransactionKind::Read, |_| TransactionKind::Write));
        Ok(None)
    }

    /// Gives a task that is not deferred the age of the oldest one that is. It would otherwise fill the
    /// window while it waits for the backlogs of other homes.
    #[inline]
    fn rank_before_backlog(
        &self,
        context: &Context,
        priority: &mut Priority,
        votes: &mut Votes,
        can_write: bool,
    ) {
        if let Some(arrival_time) = self.attempts.window.deferred_jobs.get_oldest_arrival() {
            let client_clock = &context.policies.client_clock;
            *priority = client_clock.get_present(arrival_time).min(*priority);
            let present = client_clock.get_present(context.now);
            votes.order = compute_deferred_order(*priority, can_write, present);
        }
    }

    /// Aborts the client's closed `attempt`, for whose intents the new one would wait (R10).
    #[cold]
    fn abort_replaced_attempt(&self, context: &mut Context, votes: &Votes, attempt: AttemptId) {
        if self.attempts.find_attempt(context.service.partition, attempt).is_none()
            || is_mutated("repeated-execute-aborts-decision")
        {
            for voter in votes.get_voters() {
                let address = context.messenger.locate_primary(voter.share.partition, attempt);
                context.hold_message(address, GatedMessage::Aborted);
            }
        }
    }

    fn start_task(
        &mut self,
        context: &mut Context,
        caller: Caller,
        execute: &Execute,
        runs: &mut Runs,
        mut phase: Phase,
        (direct_attempt, fetch): (Option<AttemptId>, Option<FetchTicket>),
    ) -> Result<(), Error> {
        check_sequencer(context.messenger.turn)?;
        let Execute { id, confirmed_sequence, reservation, operations, deadline, .. } = *execute;
        let Some(slot) = self.attempts.get_next_slot() else {
            return Err(create_overload_error(context, "too many transactions are in progress"));
        };
        let mut priority = context.policies.client_clock.admit_priority(
            caller.client,
            (execute.priority, execute.age_ms),
            operations,
            context.now,
        );
        let order = phase.compute_order(priority, reservation, runs.has_writes());
        let mut votes = Votes::new(context.service.issue_attempt_id(), order, reservation);
        votes.transaction_id = execute.id.filter(|_| context.service.feeds.is_some());
        let (home, partition_count) = (context.service.partition, context.get_partition_count());
        let operations = self.attempts.spare_buffers.copy_operations(operations);
        let plan =
            Plan::new(operations, runs, home, partition_count, |share| votes.add_voter(share));
        let unresponsive = &context.policies.unresponsive_partitions;
        let mut participants = votes.get_voters().iter().map(|voter| voter.share.partition);
        let stalled_participant =
            participants.find(|partition| unresponsive.contains_key(partition));
        let is_stalled = stalled_participant.is_some();
        if is_stalled {
            votes.select_suspects(|partition| {
                unresponsive
                    .get(&partition)
                    .is_some_and(|&since| context.now - since >= ISOLATION_DELAY)
            });
        }
        check_queue(context, is_stalled)?;
        let is_contended = reservation.is_none()
            && !is_stalled
            && self.attempts.window.has_contended_participant(&votes, context.now);
        if is_contended && self.attempts.window.try_defer(context, slot, execute, &votes)? {
            context.record_mark(Mark::TaskDeferred);
            phase = Phase::Deferred;
        } else if reservation.is_none() && !votes.get_voters().is_empty() {
            self.rank_before_backlog(context, &mut priority, &mut votes, id.is_some());
        }
        match direct_attempt {
            None => {}
            Some(_) if phase == Phase::Deferred => {
                context.decline_direct_attempts(caller, DeclineReason::Overload);
            }
            // The participants have computed the order from the client's priority and id.
            Some(_)
                if is_stalled
                    || reservation.is_some()
                    || priority != execute.priority
                    || votes.order != order
                    || runs.has_writes() != id.is_some() =>
            {
                context.decline_direct_attempts(caller, DeclineReason::Contention);
            }
            Some(attempt) => votes.attempt = attempt,
        }
        let replaced_attempt = execute.attempt.filter(|&attempt| attempt != votes.attempt);
        replaced_attempt.inspect(|&attempt| self.abort_replaced_attempt(context, &votes, attempt));
        let task = Task {
            slot,
            identity: Identity {
                id,
                principal: Some(caller.client.principal),
                confirmed_sequence,
                reservation,
                deadline,
            },
            callers: SmallVec::from_buf([caller]),
            priority,
            start_time: context.now,
            deadline: context.now + Duration::from_millis(execute.timeout_ms.into()),
            phase,
            is_blocked: false,
            is_contended,
            stalled_participant,
            follows_foreign_attempt: replaced_attempt.is_some() || execute.is_resend,
            is_snapshot: execute.consistency != Consistency::Strict,
            timeout_count: 0,
            fetch: fetch.unwrap_or_else(|| context.request_fetch()),
            is_awaiting_fetch: false,
            waiter: None,
            trace: start_trace(context, plan.get_home_operations()),
            plan,
            votes,
        };
        self.attempts.insert_task(context.service, task);
        self.attempts.advance_task(context, slot, |task, context| match phase {
            Phase::Deferred => {
                task.is_blocked = true;
                Progress::Running
            }
            Phase::Testing => task.start_attempt(context, &mut self.results),
            _ => task.run_phase(context, &mut self.results),
        });
        Ok(())
    }
}
