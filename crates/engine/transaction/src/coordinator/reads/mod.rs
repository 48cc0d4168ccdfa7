//! The home's side of read-only transactions that take no locks (R77, R83).
//!
//! A strict or snapshot read starts after a fresh fetch, and reads all of its rows at that result. If they are in the
//! home, it waits here for the earlier intents. Otherwise it sends each partition its [part](parts). Equal reads that
//! have awaited the same fetch share one read, so a hot row is evaluated once for each fetch.
//!
//! Locks on a hot row block its writers, whose intents then delay further reads. So a read that is merely slow takes
//! none, whatever the load. It waits within the [budget](crate::read_budget) until its timeout.

mod parts;

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;
use stampede_base::{FetchTicket, Trace};
use stampede_mutation::is_mutated;
use stampede_partition::execution::MAX_SMALL_WORK_BYTES;
use stampede_protocol::Consistency;
use stampede_protocol::admin::latency::{Stage, TransactionKind};
use stampede_protocol::commit::{AttemptId, ReadMessage};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::is_key_group;
use stampede_protocol::operation::{Condition, OperationKind, iterate_operations};
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_protocol::transaction::{DirectPrepare, Execute, TransactionResponse};

use self::parts::Parts;
use super::conclusion::{finish_trace, pace_callers, start_trace};
use super::plan::{Plan, Runs, SpareBuffers};
use crate::admission::create_overload_error;
use crate::caller::Caller;
use crate::concurrency::{LockManager, WaiterId};
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::fetching::create_sequencer_error;
use crate::job::{Job, JobKind};
use crate::messenger::{Address, ImmediateResponse};
use crate::participant::{Obstacle, has_stalled_writer, list_accesses, read_rows};
use crate::read_budget::{CALLER_BYTES, ReadBudget, compute_read_bytes};
use crate::slots::{Slot, Slots};
use crate::{Departure, Messenger};

/// The low bits of the number of a read's attempt are its slot. The budget admits far fewer reads.
const SLOT_BITS: u32 = 20;
/// A stale read of several partitions uses the worker's last fetch if that is at most this old.
const MAX_STALE_FETCH_AGE: Duration = Duration::from_millis(100);
/// A read takes locks once it has met an overdue row this often, because only they make that row expire first.
const MAX_OVERDUE_COUNT: u8 = 4;
/// A stale read is refused once its timestamp has been below a floor this often. An old vote stays there.
const MAX_STALE_OUTDATED_COUNT: u8 = 3;
/// The callers that share one read. It bounds the work of one answer.
const MAX_SHARING_CALLER_COUNT: usize = 256;
/// The length of [`Reads::recent_slots`].
const RECENT_SLOT_COUNT: usize = 256;

type Callers = SmallVec<[Caller; 1]>;

/// Returns whether `execute`, whose operations are valid, can run without locks.
///
/// A stale read may lack the change whose version it checks, and a strict check is the commit of an interactive
/// transaction, which keeps its turn on a contended row. Idempotency keys have no history. Only the window of
/// `Prepare`s bounds the work of large requests.
pub(crate) fn can_read_without_locks(execute: &Execute) -> bool {
    execute.id.is_none()
        && execute.reservation.is_none()
        && execute.attempt.is_none()
        && execute.operations.len() <= DirectPrepare::MAX_OPERATION_BYTES
        && iterate_operations(execute.operations).all(|operation| {
            operation.kind != OperationKind::CheckRange
                && !is_key_group(operation.group)
                && (operation.kind == OperationKind::Scan
                    || execute.consistency == Consistency::Snapshot
                    || !operation
                        .iterate_conditions()
                        .any(|test| matches!(test, Condition::Version(_))))
        })
}

struct Read {
    callers: Callers,
    /// The request without its operations, which are in `plan`.
    request: Execute<'static>,
    plan: Plan,
    /// Empty if all rows are in the home.
    parts: Parts,
    /// Without parts: its position behind the earlier intents.
    waiter: Option<WaiterId>,
    /// The fetch that it awaits before its next pass.
    fetch: Option<FetchTicket>,
    /// The timestamp that the current pass reads at.
    timestamp: CommitTimestamp,
    start_time: Timestamp,
    /// When its timeouts are next tested.
    check_time: Timestamp,
    overdue_count: u8,
    outdated_count: u8,
    trace: Trace,
}

/// A read that has to take locks.
pub(super) struct LockingRead {
    pub callers: Callers,
    request: Execute<'static>,
    plan: Plan,
}

impl LockingRead {
    pub fn get_request(&self) -> Execute<'_> {
        Execute { operations: self.plan.get_request(), ..self.request }
    }
}

/// The reads of all homes of one worker.
#[derive(Default)]
pub(super) struct Reads {
    slots: Slots<Read>,
    budget: ReadBudget,
    /// For each hash of the operations, the slot of the last read that began.
    recent_slots: Vec<Slot>,
    spare_buffers: SpareBuffers,
    /// For the results of the parts.
    result_buffers: SpareBuffers,
    /// For the results of a whole read.
    results: Vec<u8>,
}

impl Reads {
    #[inline]
    pub fn get_read_count(&self) -> usize {
        self.slots.get_item_count()
    }

    /// Starts `execute`, whose operations have `runs`. Unless it is stale, the worker's last fetch must be fresh for
    /// it. It `is_stalled` if an intent on its rows in the home is. An error is a refusal.
    pub fn start_read(
        &mut self,
        context: &mut Context,
        caller: Caller,
        execute: &Execute,
        runs: &mut Runs,
        is_stalled: bool,
    ) -> Result<Option<LockingRead>, Error> {
        let (home, slot) = (context.service.partition, self.slots.get_next_slot());
        let unresponsive = &context.policies.unresponsive_partitions;
        let awaits_outage = is_stalled
            || !unresponsive.is_empty()
                && runs.iterate_partitions().any(|partition| unresponsive.contains_key(&partition));
        let is_stale = execute.consistency == Consistency::Stale;
        if !is_stale {
            self.recent_slots.resize(RECENT_SLOT_COUNT, slot);
            let index = FxBuildHasher.hash_one(execute.operations) as usize % RECENT_SLOT_COUNT;
            let recent_slot = self.recent_slots[index];
            if self.can_join_read(context, recent_slot, execute) {
                self.budget.charge_bytes(context, CALLER_BYTES, awaits_outage)?;
                context.record_mark(Mark::ReadJoinedEqualRead);
                self.slots[recent_slot].callers.push(caller);
                return Ok(None);
            }
            self.recent_slots[index] = slot;
        }
        let (mut parts, is_local) = (Parts::default(), runs.is_local(home));
        let operations = self.spare_buffers.copy_operations(execute.operations);
        let local_partition = if is_local { home } else { PartitionId::NONE };
        let plan =
            Plan::new(operations, runs, local_partition, context.get_partition_count(), |share| {
                parts.add_share(share)
            });
        let mut read = Read {
            callers: Callers::from_buf([caller]),
            request: execute.replace_operations(&[]),
            plan,
            parts,
            waiter: None,
            fetch: None,
            timestamp: CommitTimestamp::ZERO,
            start_time: context.now,
            check_time: context.now,
            overdue_count: 0,
            outdated_count: 0,
            trace: start_trace(context, execute.operations),
        };
        self.budget.charge_bytes(context, read.count_bytes(), awaits_outage)?;
        read.trace.enter_stage(Stage::Votes, context.now);
        read.schedule_check(context);
        self.slots.insert_item(home, read);
        let fetch_time = context.messenger.turn.fetches.get_result_start_time();
        if is_stale
            && fetch_time.is_none_or(|time| time + MAX_STALE_FETCH_AGE < context.now)
            && !is_mutated("stale-read-uses-an-old-fetch")
        {
            self.await_fetch(context, slot);
            return Ok(None);
        }
        Ok(self.start_pass(context, slot))
    }

    /// Answers the stale read `operations` of the home at the lowest vote of the intents that write its rows (R83).
    /// Returns false if it needs locks. An error is a refusal.
    pub fn try_read_resolved_rows(
        &mut self,
        context: &mut Context,
        caller: Caller,
        operations: &[u8],
    ) -> Result<bool, Error> {
        let accesses = list_accesses(context.primary.get_state(), operations);
        let lowest_vote =
            context.locks.find_lowest_vote_among(context.service.partition, &accesses);
        let timestamp = lowest_vote.unwrap_or(context.messenger.turn.commit_clock.get_latest());
        // A pushed vote is not in the log.
        context.close_through(timestamp);
        let (max_bytes, results) = (MAX_SMALL_WORK_BYTES as u32, &mut self.results);
        match read_rows(context, operations, &accesses, timestamp, max_bytes, results) {
            Ok(failure) => {
                let result = failure.map_or(Ok(&results[..]), |failure| Err(failure.error));
                hold_responses(context, &[caller], result, timestamp);
                Ok(true)
            }
            Err(Obstacle::ShortHistory) => Err(create_history_error(context)),
            Err(_) => Ok(false),
        }
    }

    /// Handles the `answer` of `sender`.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        sender: Address,
        answer: &ReadMessage,
    ) -> Option<LockingRead> {
        let slot = to_slot(sender.attempt);
        self.slots.get_item(context.service.partition, slot)?;
        let read = &mut self.slots[slot];
        let index = read.parts.take_pending_part(sender)?;
        match *answer {
            ReadMessage::Results { timestamp, results } => {
                if read.parts.record_results(index, timestamp, results, &mut self.result_buffers) {
                    self.finish_pass(context, slot);
                }
                None
            }
            ReadMessage::Failed(ref error) => {
                let error = read.plan.translate_error(sender.partition, error.clone());
                self.finish_read(context, slot, Err(error));
                None
            }
            ReadMessage::Outdated => self.handle_obstacle(context, slot, Obstacle::ShortHistory),
            ReadMessage::Overdue => self.handle_obstacle(context, slot, Obstacle::OverdueRow),
            _ => Some(self.restart_with_locks(context, slot)),
        }
    }

    /// Continues the read in `job.slot` after a fetch or an intent, and enforces its timeouts.
    pub fn run_job(&mut self, context: &mut Context, job: Job) -> Option<LockingRead> {
        self.slots.get_item(job.partition, job.slot)?;
        let read = &mut self.slots[job.slot];
        if read.get_deadline() <= context.now {
            let error = read.create_timeout_error(context);
            self.finish_read(context, job.slot, Err(error));
            return None;
        }
        if read.check_time <= context.now {
            read.schedule_check(context);
            read.parts.resend_late_requests(context, &read.plan);
        }
        if read.fetch.take_if(|ticket| context.is_fetched(*ticket)).is_some() {
            return self.start_pass(context, job.slot);
        }
        read.waiter?;
        self.read_home_rows(context, job.slot)
    }

    #[inline]
    pub fn prefetch_read(&self, attempt: AttemptId) {
        self.slots.prefetch_slot(to_slot(attempt), size_of::<Read>());
    }

    /// Passes a job for each read whose check is due to `schedule`.
    pub fn schedule_checks(&mut self, now: Timestamp, mut schedule: impl FnMut(Job)) {
        self.slots.visit_items(|partition, slot, read| {
            if read.check_time <= now {
                schedule(Job { partition, slot, kind: JobKind::ResumeRead });
            }
        });
        stampede_base::shrink_buffer(&mut self.results);
    }

    /// Redirects the clients of the reads of `partition`.
    pub fn abandon_work(
        &mut self,
        messenger: &mut Messenger,
        locks: &mut LockManager,
        partition: PartitionId,
        departure: &Departure,
    ) {
        for slot in self.slots.list_slots(partition) {
            for caller in self.remove_read(locks, slot).callers {
                let response = ImmediateResponse::Redirect(departure.route.clone());
                messenger.send_response(partition, caller, response);
            }
        }
    }

    /// Returns whether the read in `slot` equals `execute`, and its timestamp is the result of the fetch that was
    /// fresh for `execute`. The callers share one timeout, so theirs must be similar.
    #[inline]
    fn can_join_read(&self, context: &Context, slot: Slot, execute: &Execute) -> bool {
        self.slots.get_item(context.service.partition, slot).is_some_and(|read| {
            (read.timestamp == context.messenger.turn.fetches.get_result()
                || is_mutated("shared-read-precedes-arrival"))
                && read.plan.get_request() == execute.operations
                && read.request.consistency == execute.consistency
                && read.request.timeout_ms.abs_diff(execute.timeout_ms) <= execute.timeout_ms / 16
                && read.callers.len() < MAX_SHARING_CALLER_COUNT
        })
    }

    fn await_fetch(&mut self, context: &mut Context, slot: Slot) {
        let job = Job { partition: context.service.partition, slot, kind: JobKind::ResumeRead };
        let read = &mut self.slots[slot];
        read.parts.cancel_requests();
        read.fetch = Some(context.resume_after_fetch(job));
    }

    /// Reads at the result of the worker's last fetch.
    fn start_pass(&mut self, context: &mut Context, slot: Slot) -> Option<LockingRead> {
        let read = &mut self.slots[slot];
        read.timestamp = context.messenger.turn.fetches.get_result();
        if read.parts.is_empty() {
            return self.read_home_rows(context, slot);
        }
        read.parts.forget_results();
        read.send_requests(context, slot);
        None
    }

    /// Answers the read in `slot`, which has no parts, or lets it wait for the earlier intents.
    fn read_home_rows(&mut self, context: &mut Context, slot: Slot) -> Option<LockingRead> {
        let Read { plan, waiter, timestamp, .. } = &mut self.slots[slot];
        context.locks.remove_waiter(waiter);
        let (operations, max_bytes) = (plan.get_request(), MAX_SMALL_WORK_BYTES as u32);
        let accesses = list_accesses(context.primary.get_state(), operations);
        let result =
            read_rows(context, operations, &accesses, *timestamp, max_bytes, &mut self.results);
        if matches!(result, Err(Obstacle::PendingWrite)) {
            let job = Job { partition: context.service.partition, slot, kind: JobKind::ResumeRead };
            *waiter = Some(context.locks.await_resolutions(&accesses, *timestamp, job));
            return None;
        }
        drop(accesses);
        let failure = match result {
            Ok(failure) => failure,
            Err(obstacle) => return self.handle_obstacle(context, slot, obstacle),
        };
        let Read { callers, mut plan, trace, timestamp, .. } =
            self.remove_read(context.locks, slot);
        self.spare_buffers.recycle_plan(&mut plan);
        let result = failure.map_or(Ok(&self.results[..]), |failure| Err(failure.error));
        hold_responses(context, &callers, result, timestamp);
        finish_trace(context, trace, TransactionKind::Read);
        None
    }

    /// Answers the read in `slot`, all of whose parts have results, unless their timestamps differ (R83).
    fn finish_pass(&mut self, context: &mut Context, slot: Slot) {
        let read = &mut self.slots[slot];
        let (lowest, highest) = read.parts.find_timestamp_range();
        read.timestamp = lowest;
        if lowest < highest && !is_mutated("stale-read-mixes-timestamps") {
            context.record_mark(Mark::StaleReadLowered);
            return read.send_requests(context, slot);
        }
        let mut merged = std::mem::take(&mut self.results);
        let result = read.parts.merge_results(&read.plan, &mut merged);
        self.finish_read(context, slot, result.map(|()| &merged[..]));
        self.results = merged;
    }

    /// Repeats the read in `slot` after a fetch, if that can remove `obstacle`.
    #[cold]
    fn handle_obstacle(
        &mut self,
        context: &mut Context,
        slot: Slot,
        obstacle: Obstacle,
    ) -> Option<LockingRead> {
        let read = &mut self.slots[slot];
        match obstacle {
            Obstacle::ShortHistory => read.outdated_count = read.outdated_count.saturating_add(1),
            Obstacle::OverdueRow if read.overdue_count + 1 < MAX_OVERDUE_COUNT => {
                read.overdue_count += 1
            }
            _ => return Some(self.restart_with_locks(context, slot)),
        }
        if read.request.consistency == Consistency::Stale
            && read.outdated_count >= MAX_STALE_OUTDATED_COUNT
        {
            let error = create_history_error(context);
            self.finish_read(context, slot, Err(error));
            return None;
        }
        context.record_mark(Mark::ReadRepeated);
        context.statistics.counters.repeated_read_count += 1;
        self.await_fetch(context, slot);
        None
    }

    /// Ends the read in `slot` with an error, or with results that have left their partitions under R2.
    fn finish_read(&mut self, context: &mut Context, slot: Slot, result: Result<&[u8], Error>) {
        let Read { callers, mut plan, trace, parts, timestamp, .. } =
            self.remove_read(context.locks, slot);
        self.spare_buffers.recycle_plan(&mut plan);
        if parts.count_parts() > 1 && result.is_ok() {
            context.statistics.counters.multi_partition_count += callers.len() as u64;
        }
        let response = count_responses(context, &callers, result);
        if trace.is_sampled() {
            let (turn, home) = (&mut *context.messenger.turn, context.service.partition);
            turn.metrics.finish_trace(trace, TransactionKind::Read, home, turn.now);
        }
        for caller in callers {
            context.send_response(caller, ImmediateResponse::Read(response.clone(), timestamp));
        }
    }

    #[cold]
    fn restart_with_locks(&mut self, context: &mut Context, slot: Slot) -> LockingRead {
        context.record_mark(Mark::ReadResortedToLocks);
        let Read { callers, mut request, plan, start_time, .. } =
            self.remove_read(context.locks, slot);
        let elapsed_ms = (context.now - start_time).as_millis().try_into().unwrap_or(u32::MAX);
        request.timeout_ms = request.timeout_ms.saturating_sub(elapsed_ms);
        context.statistics.counters.locking_read_count += callers.len() as u64;
        LockingRead { callers, request, plan }
    }

    fn remove_read(&mut self, locks: &mut LockManager, slot: Slot) -> Read {
        let mut read = self.slots.take_item(slot);
        locks.remove_waiter(&mut read.waiter);
        read.parts.recycle_buffer(&mut self.result_buffers);
        self.budget.release_bytes(read.count_bytes());
        read
    }
}

impl Read {
    /// Returns its charge to the budget.
    fn count_bytes(&self) -> usize {
        compute_read_bytes(self.parts.count_parts().max(1), self.plan.get_request_length())
            + self.callers.len() * CALLER_BYTES
    }

    fn get_deadline(&self) -> Timestamp {
        self.start_time + Duration::from_millis(self.request.timeout_ms.into())
    }

    fn schedule_check(&mut self, context: &Context) {
        let next_time = context.now + context.policies.timeouts.get_retry_interval();
        self.check_time = self.get_deadline().min(next_time);
    }

    /// Asks the parts that lack the results at its timestamp, under a new attempt id.
    fn send_requests(&mut self, context: &mut Context, slot: Slot) {
        let AttemptId { issuer, number } = context.service.issue_attempt_id();
        let attempt = AttemptId { issuer, number: number << SLOT_BITS | u64::from(slot.0) };
        let is_stale = self.request.consistency == Consistency::Stale;
        self.parts.send_requests(context, &self.plan, attempt, self.timestamp, is_stale);
    }

    #[cold]
    fn create_timeout_error(&self, context: &Context) -> Error {
        if self.fetch.is_some() {
            return create_sequencer_error(context.messenger.turn);
        }
        let is_stalled = self.waiter.is_some() && {
            let accesses = list_accesses(context.primary.get_state(), self.plan.get_request());
            has_stalled_writer(context, &accesses)
        };
        let (code, cause) = match self.parts.find_unresponsive_partition(context) {
            Some(partition) => (
                ErrorCode::Unavailable,
                format!(
                    "partition {partition} did not answer, or an undecided transaction had locked its rows"
                ),
            ),
            None if is_stalled => (
                ErrorCode::Unavailable,
                "a row was locked by a transaction whose home is unavailable".to_owned(),
            ),
            None => (
                ErrorCode::Timeout,
                "the read waited for earlier writes or for other servers".to_owned(),
            ),
        };
        Error::new(code, format!("timeout_ms passed while {cause}"))
    }
}

/// Answers `callers` under R2 with the `result` of rows of the home at `timestamp`.
fn hold_responses(
    context: &mut Context,
    callers: &[Caller],
    result: Result<&[u8], Error>,
    timestamp: CommitTimestamp,
) {
    let response = count_responses(context, callers, result);
    for caller in callers {
        match response {
            TransactionResponse::Committed { results } => {
                caller.hold_commit(&mut context.primary, results, timestamp)
            }
            _ => caller.hold_response(&mut context.primary, response.clone()),
        }
    }
}

/// Counts `result` in the metrics and the output budgets of `callers`, and returns their response.
fn count_responses<'a>(
    context: &mut Context,
    callers: &[Caller],
    result: Result<&'a [u8], Error>,
) -> TransactionResponse<'a> {
    pace_callers(context, callers, result.as_ref().map_or(0, |results| results.len()));
    let error_code = result.as_ref().err().map(|error| error.code);
    let response = result.map_or_else(TransactionResponse::Aborted, |results| {
        TransactionResponse::Committed { results }
    });
    for _ in callers {
        context.statistics.counters.count_response(&response, true);
        error_code.inspect(|&code| context.messenger.turn.metrics.record_failure(code));
    }
    response
}

#[cold]
fn create_history_error(context: &mut Context) -> Error {
    let message = "an undecided write of the rows is older than their partition's row history";
    create_overload_error(context, message)
}

#[inline]
fn to_slot(attempt: AttemptId) -> Slot {
    Slot((attempt.number % (1 << SLOT_BITS)) as u32)
}
