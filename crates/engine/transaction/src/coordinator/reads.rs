//! The home's side of read-only transactions that take no locks (R29, R30).
//!
//! | Read | Passes over its partitions |
//! |---|---|
//! | Strict, while no row is known to be busy | A probe, and then a read of the unchanged rows |
//! | Strict, otherwise | One read at the next certified cut |
//! | Snapshot | A probe, and then a read at the highest clock |
//! | Stale, of several partitions | One read at the clock of the home |
//!
//! Equal strict reads that await the same cut share one read, so a hot row is evaluated once for each cut.
//!
//! A read takes locks once its passes or the cuts keep failing, because locks guarantee progress. But on a hot row
//! they block the writers, whose intents then delay further reads. So a read that is merely slow takes none,
//! whatever the load. It waits within the [budget](crate::read_budget) until its timeout.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;
use stampede_base::{Trace, Turn};
use stampede_mutation::is_mutated;
use stampede_partition::execution::MAX_SMALL_WORK_BYTES;
use stampede_protocol::Consistency;
use stampede_protocol::admin::latency::{Stage, TransactionKind};
use stampede_protocol::commit::{AttemptId, ReadMessage, ReadStep};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{Epoch, PartitionId, ServerId};
use stampede_protocol::idempotency::is_key_group;
use stampede_protocol::operation::{Condition, OperationKind, iterate_operations};
use stampede_protocol::result::is_failure_result;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_protocol::transaction::{DirectPrepare, Execute, TransactionResponse};

use super::conclusion::{finish_trace, pace_callers, start_trace};
use super::plan::{Plan, Runs, Share, SpareBuffers};
use super::votes::compute_result_share;
use crate::caller::Caller;
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::job::{Job, JobKind};
use crate::messenger::{Address, ImmediateMessage, ImmediateResponse};
use crate::participant::{AnsweredRead, ReadShares};
use crate::read_budget::{CALLER_BYTES, ReadBudget, compute_read_bytes};
use crate::retry::ISOLATION_DELAY;
use crate::slots::{Slot, Slots};
use crate::{Departure, Messenger};

/// The low bits of the number of a read's attempt are its slot.
const SLOT_BITS: u32 = 20;
/// Each cut takes two notices between each pair of servers, so a larger cluster runs none.
const MAX_CUT_SERVER_COUNT: usize = 128;
/// How often a worker renews the demand for cuts.
const DEMAND_INTERVAL: Duration = stampede_base::MIN_CUT_PERIOD;

/// A read repeats this many failed passes without locks, however long they take.
const MIN_REPETITION_COUNT: u8 = 3;
/// The callers that share one read. It bounds the work of one answer.
const MAX_SHARING_CALLER_COUNT: usize = 256;
/// The length of [`Reads::recent_slots`].
const RECENT_SLOT_COUNT: usize = 256;

type Callers = SmallVec<[Caller; 1]>;

/// Returns whether `execute`, whose operations are valid, can run without locks.
///
/// A check of a version needs every change that was applied before the request, which only a snapshot is sure
/// to include (R26, R29). Idempotency keys have no history. Only the window of `Prepare`s bounds the work of large
/// requests.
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

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    Probing,
    /// Waits for a certified cut above this timestamp.
    AwaitingCut(CommitTimestamp),
    Reading,
}

/// The unanswered request of a [`Part`].
#[derive(Clone, Copy)]
struct PendingRequest {
    step: ReadStep,
    /// The receiver of the last copy.
    server: Option<ServerId>,
    /// When the first copy left.
    start_time: Timestamp,
    /// When the last copy left.
    send_time: Timestamp,
}

impl PendingRequest {
    #[inline]
    fn new(step: ReadStep, server: Option<ServerId>, now: Timestamp) -> Self {
        Self { step, server, start_time: now, send_time: now }
    }
}

/// One partition of a read.
struct Part {
    share: Share,
    /// The request of the current pass, until its answer arrives.
    pending: Option<PendingRequest>,
    /// The epoch and the clock of the primary that has answered the probe.
    probe: (Epoch, CommitTimestamp),
    /// Within [`Read::results`].
    result_range: std::ops::Range<usize>,
}

struct Read {
    callers: Callers,
    /// The request without its operations, which are in `plan`.
    request: Execute<'static>,
    plan: Plan,
    /// Sorted by partition. The home sends itself messages too, so that R2 holds the results of each part.
    parts: SmallVec<[Part; 4]>,
    awaited_count: usize,
    /// The first failure of an ordered operation in the current pass (R44).
    failure: Option<Box<Error>>,
    results: Vec<u8>,
    pass: Pass,
    /// The timestamp that the current pass reads at.
    timestamp: CommitTimestamp,
    /// Identifies the current pass.
    attempt: AttemptId,
    start_time: Timestamp,
    /// When [`Read::check_progress`] is due.
    check_time: Timestamp,
    /// The number of passes that have failed.
    repetition_count: u8,
    /// Whether the read has no other way past busy rows, and so keeps the cuts running.
    needs_cuts: bool,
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
    /// The reads that wait for a cut above each timestamp, which ascend.
    cut_waiters: VecDeque<(CommitTimestamp, Job)>,
    /// For each hash of the operations, the slot of the last read that began by awaiting a cut.
    recent_slots: Vec<Slot>,
    /// The newest certified cut at the start of the turn.
    certified: CommitTimestamp,
    next_demand_time: Timestamp,
    next_request_time: Timestamp,
    /// For the results of a read that is answered at once.
    pub local_results: Vec<u8>,
    spare_buffers: SpareBuffers,
    /// For [`Read::results`], and for merging them.
    result_buffers: SpareBuffers,
}

impl Reads {
    #[inline]
    pub fn get_read_count(&self) -> usize {
        self.slots.get_item_count()
    }

    #[inline]
    pub fn has_jobs(&self) -> bool {
        self.cut_waiters.front().is_some_and(|&(floor, _)| floor < self.certified)
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        self.cut_waiters.pop_front_if(|&mut (floor, _)| floor < self.certified).map(|(_, job)| job)
    }

    /// Lets the reads use the newest certified cut, and asks for another if any needs it.
    #[inline]
    pub fn follow_cuts(&mut self, turn: &Turn) {
        self.certified = turn.cut_status.certified.timestamp;
        if self.cut_waiters.back().is_some_and(|&(floor, _)| floor >= self.certified) {
            self.request_cut(turn);
        }
    }

    /// Starts `execute`, whose operations have `runs`. Returns false if it has to take locks. An error
    /// is a refusal.
    pub fn start_read(
        &mut self,
        context: &mut Context,
        caller: Caller,
        execute: &Execute,
        runs: &mut Runs,
        needs_cuts: bool,
    ) -> Result<bool, Error> {
        let (slot, status) = (self.slots.get_next_slot(), context.messenger.turn.cut_status);
        let uses_cut =
            execute.consistency == Consistency::Strict && context.now < status.demand_end;
        if slot.0 >> SLOT_BITS > 0 || uses_cut && !can_await_cut(context) {
            // If the cuts ended, later reads would wait for their long timeout again.
            if uses_cut && needs_cuts {
                self.record_demand(context.messenger.turn);
            }
            return Ok(false);
        }
        let unresponsive = &context.policies.unresponsive_partitions;
        let is_stalled = !unresponsive.is_empty()
            && runs.iterate_partitions().any(|partition| unresponsive.contains_key(&partition));
        if uses_cut {
            self.recent_slots.resize(RECENT_SLOT_COUNT, slot);
            let index = FxBuildHasher.hash_one(execute.operations) as usize % RECENT_SLOT_COUNT;
            if self.can_join_read(context, self.recent_slots[index], execute) {
                self.budget.charge_bytes(context, CALLER_BYTES, is_stalled)?;
                context.record_mark(Mark::ReadJoinedEqualRead);
                let read = &mut self.slots[self.recent_slots[index]];
                read.callers.push(caller);
                read.needs_cuts |= needs_cuts;
                return Ok(true);
            }
            self.recent_slots[index] = slot;
        }
        let mut parts = SmallVec::<[_; 4]>::new();
        let operations = self.spare_buffers.copy_operations(execute.operations);
        let plan = Plan::new(
            operations,
            runs,
            PartitionId::NONE,
            context.get_partition_count(),
            |share| {
                parts.push(Part {
                    share,
                    pending: None,
                    probe: Default::default(),
                    result_range: 0..0,
                });
            },
        );
        let timeout = Duration::from_millis(execute.timeout_ms.into());
        let byte_count = compute_read_bytes(parts.len(), execute.operations.len()) + CALLER_BYTES;
        self.budget.charge_bytes(context, byte_count, is_stalled)?;
        let check_delay = context.policies.timeouts.get_retry_interval();
        let mut trace = start_trace(context, execute.operations);
        trace.enter_stage(Stage::Votes, context.now);
        let read = Read {
            callers: Callers::from_buf([caller]),
            request: execute.replace_operations(&[]),
            plan,
            parts,
            awaited_count: 0,
            failure: None,
            results: Vec::new(),
            pass: Pass::Probing,
            timestamp: CommitTimestamp::ZERO,
            attempt: AttemptId { issuer: 0, number: 0 },
            start_time: context.now,
            check_time: context.now + check_delay.min(timeout / 2),
            repetition_count: 0,
            needs_cuts,
            trace,
        };
        self.slots.insert_item(context.service.partition, read);
        if uses_cut {
            self.await_cut(context, slot);
        } else {
            self.start_first_pass(context, slot);
        }
        Ok(true)
    }

    /// Returns whether the read in `slot` equals `execute` and awaits a cut that this server has not
    /// closed yet (R30). The callers share one timeout, so theirs must be similar.
    #[inline]
    fn can_join_read(&self, context: &Context, slot: Slot, execute: &Execute) -> bool {
        self.slots.get_item(context.service.partition, slot).is_some_and(|read| {
            read.plan.get_request() == execute.operations
                && read.request.timeout_ms.abs_diff(execute.timeout_ms) <= execute.timeout_ms / 16
                && read.callers.len() < MAX_SHARING_CALLER_COUNT
                && (read.pass == Pass::AwaitingCut(context.messenger.turn.cuts.get_last_closed())
                    || is_mutated("shared-read-precedes-arrival")
                        && matches!(read.pass, Pass::AwaitingCut(_)))
        })
    }

    /// Handles the `answer` of `sender`, whose clock was `clock`.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        sender: Address,
        clock: CommitTimestamp,
        answer: &ReadMessage,
    ) -> Option<LockingRead> {
        let slot = to_slot(sender.attempt);
        self.slots.get_item(context.service.partition, slot)?;
        let read = Some(&mut self.slots[slot]).filter(|read| read.attempt == sender.attempt)?;
        let index = read.parts.binary_search_by_key(&sender.partition, |part| part.share.partition);
        let part = &mut read.parts[index.ok()?];
        part.pending.take()?;
        read.awaited_count -= 1;
        let (is_complete, is_strict) =
            (read.awaited_count == 0, read.request.consistency == Consistency::Strict);
        match *answer {
            ReadMessage::Probed { epoch, is_quiet } if is_quiet || !is_strict => {
                part.probe = (epoch, clock);
                // Each answer has raised the clock.
                let mut highest = context.messenger.turn.commit_clock.get_latest();
                if is_mutated("snapshot-at-lowest-clock") {
                    highest = read.parts.iter().map(|part| part.probe.1).min()?;
                }
                let select_step = |&Part { probe: (epoch, clock), .. }: &Part| match is_strict {
                    true => ReadStep::ReadUnchanged(epoch, clock),
                    false if is_mutated("snapshot-at-each-clock") => {
                        ReadStep::ReadSnapshot(epoch, clock)
                    }
                    false => ReadStep::ReadSnapshot(epoch, highest),
                };
                if is_complete {
                    read.timestamp = highest;
                    self.start_pass(context, slot, Pass::Reading, select_step);
                }
            }
            ReadMessage::Results { was_busy, results } => {
                part.result_range = read.results.len()..read.results.len() + results.len();
                if read.parts.len() > 1 {
                    if read.results.capacity() == 0 {
                        read.results = self.result_buffers.take_buffer();
                    }
                    read.results.extend_from_slice(results);
                }
                if was_busy && is_strict && read.needs_cuts {
                    self.record_demand(context.messenger.turn);
                }
                if is_failure_result(results) {
                    let read = &mut self.slots[slot];
                    let error = read
                        .plan
                        .find_first_failure([(sender.partition, results)].into_iter())
                        .map(Box::new);
                    read.failure = error
                        .into_iter()
                        .chain(read.failure.take())
                        .min_by_key(|error| error.operation_index);
                }
                if is_complete && let Some(error) = self.slots[slot].failure.take() {
                    self.finish_read(context, slot, Err(*error));
                } else if is_complete && self.slots[slot].parts.len() > 1 {
                    let mut merged = self.result_buffers.take_buffer();
                    self.slots[slot].merge_results(&mut merged);
                    self.finish_read(context, slot, Ok(&merged));
                    self.result_buffers.recycle_buffer(merged);
                } else if is_complete {
                    self.finish_read(context, slot, Ok(results));
                }
            }
            ReadMessage::Failed(ref error) => {
                let error = read.plan.translate_error(sender.partition, error.clone());
                self.finish_read(context, slot, Err(error));
            }
            ReadMessage::Probed { .. } | ReadMessage::Outdated => {
                return self.repeat_read(context, slot);
            }
            ReadMessage::NeedsLocks => return Some(self.resort_to_locks(context, slot)),
            ReadMessage::Request { .. } | ReadMessage::Push | ReadMessage::Pushed => {}
        }
        None
    }

    /// Reads at the certified cut if the read in `job.slot` waits for it, or checks its progress.
    pub fn run_job(
        &mut self,
        context: &mut Context,
        shares: &mut ReadShares,
        job: Job,
    ) -> Option<LockingRead> {
        self.slots.get_item(job.partition, job.slot)?;
        let (read, cut) = (&mut self.slots[job.slot], context.messenger.turn.cut_status.certified);
        let is_check_due = read.check_time <= context.now;
        if is_check_due && read.get_deadline() <= context.now {
            let error = read.create_timeout_error(context);
            self.finish_read(context, job.slot, Err(error));
            return None;
        }
        if is_check_due {
            read.check_progress(context);
        }
        let Pass::AwaitingCut(floor) = read.pass else { return None };
        if is_check_due && floor >= cut.timestamp && !can_await_cut(context) {
            return Some(self.resort_to_locks(context, job.slot));
        }
        if is_check_due && read.needs_cuts {
            self.record_demand(context.messenger.turn);
        }
        if floor < cut.timestamp {
            let read = &self.slots[job.slot];
            context.statistics.counters.cut_read_count += read.callers.len() as u64;
            let (read, step) = (&mut self.slots[job.slot], ReadStep::ReadCut(cut));
            read.timestamp = cut.timestamp;
            if let [part] = &mut read.parts[..]
                && part.share.partition == job.partition
                && let [caller] = read.callers[..]
            {
                let server = Some(context.messenger.turn.member.server);
                part.pending = Some(PendingRequest::new(step, server, context.now));
                read.awaited_count = 1;
                read.enter_pass(context, job.slot, Pass::Reading);
                let home = Address { partition: job.partition, server, attempt: read.attempt };
                let (max_bytes, operations) =
                    (MAX_SMALL_WORK_BYTES as u32, read.plan.get_request());
                shares.handle_request(context, home, step, max_bytes, operations, Some(caller));
            } else {
                self.start_pass(context, job.slot, Pass::Reading, |_| step);
            }
        }
        None
    }

    /// Ends a read whose response is held, unless it has moved on to another pass.
    pub fn finish_answered_read(&mut self, context: &mut Context, answered: AnsweredRead) {
        let slot = to_slot(answered.attempt);
        let read = self.slots.get_item(context.service.partition, slot);
        if read.is_none_or(|read| read.attempt != answered.attempt) {
            return;
        }
        let Read { callers, mut plan, trace, needs_cuts, .. } = self.remove_read(slot);
        self.spare_buffers.recycle_plan(&mut plan);
        if answered.was_busy && needs_cuts {
            self.record_demand(context.messenger.turn);
        }
        pace_callers(context, &callers, answered.result_bytes);
        context
            .statistics
            .counters
            .count_response(&TransactionResponse::Committed { results: &[] }, true);
        finish_trace(context, trace, TransactionKind::Read);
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
        self.cut_waiters.retain(|(_, job)| self.slots.get_item(job.partition, job.slot).is_some());
    }

    /// Redirects the clients of the partition's reads.
    pub fn abandon_work(
        &mut self,
        messenger: &mut Messenger,
        partition: PartitionId,
        departure: &Departure,
    ) {
        for slot in self.slots.list_slots(partition) {
            for caller in self.remove_read(slot).callers {
                let response = ImmediateResponse::Redirect(departure.route.clone());
                messenger.send_response(partition, caller, response);
            }
        }
    }

    fn start_pass(
        &mut self,
        context: &mut Context,
        slot: Slot,
        pass: Pass,
        select_step: impl Fn(&Part) -> ReadStep,
    ) {
        let read = &mut self.slots[slot];
        read.enter_pass(context, slot, pass);
        read.awaited_count = read.parts.len();
        read.results.clear();
        read.failure = None;
        let max_result_bytes = read.get_max_part_bytes();
        for part in &mut read.parts {
            let (step, operations) = (select_step(part), read.plan.get_operations(&part.share));
            let address = context.messenger.locate_primary(part.share.partition, read.attempt);
            part.pending = Some(PendingRequest::new(step, address.server, context.now));
            let request = ReadMessage::Request { step, max_result_bytes, operations };
            context.send_message(address, ImmediateMessage::Read(request));
        }
    }

    /// Has the read wait for a cut that this server has not closed yet. Nothing above that cut was exposed
    /// before the read arrived.
    fn await_cut(&mut self, context: &mut Context, slot: Slot) {
        let mut floor = context.messenger.turn.cuts.get_last_closed();
        if is_mutated("cut-precedes-read") {
            floor.0 = floor.0.saturating_sub(1);
        }
        self.slots[slot].enter_pass(context, slot, Pass::AwaitingCut(floor));
        let job = Job { partition: context.service.partition, slot, kind: JobKind::ResumeRead };
        self.cut_waiters.push_back((floor, job));
        self.request_cut(context.messenger.turn);
    }

    fn repeat_read(&mut self, context: &mut Context, slot: Slot) -> Option<LockingRead> {
        context.record_mark(Mark::ReadRepeated);
        let read = &mut self.slots[slot];
        let is_strict = read.request.consistency == Consistency::Strict;
        read.repetition_count = read.repetition_count.saturating_add(1);
        let has_starved = read.repetition_count > MIN_REPETITION_COUNT
            && read.start_time + context.get_read_timeout() <= context.now;
        if has_starved || is_strict && !can_await_cut(context) {
            return Some(self.resort_to_locks(context, slot));
        }
        context.statistics.counters.repeated_read_count += 1;
        if is_strict {
            if read.needs_cuts {
                self.record_demand(context.messenger.turn);
            }
            self.await_cut(context, slot);
        } else {
            self.start_first_pass(context, slot);
        }
        None
    }

    fn start_first_pass(&mut self, context: &mut Context, slot: Slot) {
        if self.slots[slot].request.consistency != Consistency::Stale {
            return self.start_pass(context, slot, Pass::Probing, |_| ReadStep::Probe);
        }
        let timestamp = context.issue_timestamp();
        self.slots[slot].timestamp = timestamp;
        self.start_pass(context, slot, Pass::Reading, |_| ReadStep::ReadStale(timestamp));
    }

    fn record_demand(&mut self, turn: &Turn) {
        if self.next_demand_time <= turn.now {
            self.next_demand_time = turn.now + DEMAND_INTERVAL;
            turn.cuts.update(|barrier| barrier.record_demand(turn.now));
        }
    }

    fn request_cut(&mut self, turn: &Turn) {
        if self.next_request_time <= turn.now {
            self.next_request_time = turn.now + DEMAND_INTERVAL / 2;
            turn.cuts.update(|barrier| barrier.request_cut(turn.now));
        }
    }

    fn finish_read(&mut self, context: &mut Context, slot: Slot, result: Result<&[u8], Error>) {
        let Read { callers, mut plan, trace, parts, timestamp, .. } = self.remove_read(slot);
        self.spare_buffers.recycle_plan(&mut plan);
        pace_callers(context, &callers, result.as_ref().map_or(0, |results| results.len()));
        let (turn, counters) = (&mut *context.messenger.turn, &mut context.statistics.counters);
        let error_code = result.as_ref().err().map(|error| error.code);
        let response = match result {
            Ok(results) => TransactionResponse::Committed { results },
            Err(error) => TransactionResponse::Aborted(error),
        };
        for _ in &callers {
            counters.multi_partition_count += u64::from(parts.len() > 1 && error_code.is_none());
            counters.count_response(&response, true);
            error_code.inspect(|&code| turn.metrics.record_failure(code));
        }
        if trace.is_sampled() {
            turn.metrics.finish_trace(
                trace,
                TransactionKind::Read,
                context.service.partition,
                turn.now,
            );
        }
        for caller in callers {
            context.send_response(caller, ImmediateResponse::Read(response.clone(), timestamp));
        }
    }

    #[cold]
    fn resort_to_locks(&mut self, context: &mut Context, slot: Slot) -> LockingRead {
        context.record_mark(Mark::ReadResortedToLocks);
        let Read { callers, mut request, plan, start_time, .. } = self.remove_read(slot);
        let elapsed_ms = (context.now - start_time).as_millis().try_into().unwrap_or(u32::MAX);
        request.timeout_ms = request.timeout_ms.saturating_sub(elapsed_ms);
        context.statistics.counters.locking_read_count += callers.len() as u64;
        LockingRead { callers, request, plan }
    }

    fn remove_read(&mut self, slot: Slot) -> Read {
        let mut read = self.slots.take_item(slot);
        self.result_buffers.recycle_buffer(std::mem::take(&mut read.results));
        let byte_count = compute_read_bytes(read.parts.len(), read.plan.get_request_length());
        self.budget.release_bytes(byte_count + read.callers.len() * CALLER_BYTES);
        read
    }
}

impl Read {
    fn get_deadline(&self) -> Timestamp {
        self.start_time + Duration::from_millis(self.request.timeout_ms.into())
    }

    #[cold]
    fn create_timeout_error(&self, context: &Context) -> Error {
        let unresponsive = &context.policies.unresponsive_partitions;
        let mut awaited = self.parts.iter().filter(|part| part.pending.is_some());
        let Some(part) = awaited.find(|part| unresponsive.contains_key(&part.share.partition))
        else {
            let message =
                "timeout_ms passed while the read waited for earlier writes or for other servers";
            return Error::new(ErrorCode::Timeout, message);
        };
        let message = format!(
            "partition {} did not answer, or an undecided transaction has locked its rows",
            part.share.partition
        );
        Error::new(ErrorCode::Unavailable, message)
    }

    #[inline]
    fn get_max_part_bytes(&self) -> u32 {
        compute_result_share(self.parts.len()).min(MAX_SMALL_WORK_BYTES as u32)
    }

    /// Resends the requests that may be lost, and schedules the next check.
    #[cold]
    fn check_progress(&mut self, context: &mut Context) {
        let (now, timeouts) = (context.now, &context.policies.timeouts);
        self.check_time = self.get_deadline().min(now + timeouts.get_retry_interval());
        // The parts may still hold the requests of a failed pass.
        if matches!(self.pass, Pass::AwaitingCut(_)) {
            return;
        }
        let (silence_timeout, max_result_bytes) =
            (timeouts.get_vote_timeout(), self.get_max_part_bytes());
        for Part { share, pending, .. } in &mut self.parts {
            let Some(pending) = pending else { continue };
            if pending.start_time + ISOLATION_DELAY <= now {
                // Later reads of that partition then leave room for others, and writes prepare it first.
                let outage_starts = &mut context.policies.unresponsive_partitions;
                let outage_start = outage_starts.entry(share.partition).or_insert(now);
                *outage_start = pending.start_time.min(*outage_start);
            }
            let is_silent = pending.send_time + silence_timeout <= now;
            if is_silent {
                let (partition, server) = (share.partition, pending.server);
                context.messenger.report_timeout(Address {
                    partition,
                    server,
                    attempt: self.attempt,
                });
            }
            let address = context.messenger.locate_primary(share.partition, self.attempt);
            if is_silent || address.server != pending.server {
                context.record_mark(Mark::ReadPartResent);
                (pending.server, pending.send_time) = (address.server, now);
                let (step, operations) = (pending.step, self.plan.get_operations(share));
                let request = ReadMessage::Request { step, max_result_bytes, operations };
                context.send_message(address, ImmediateMessage::Read(request));
            }
        }
    }

    /// Makes the answers to earlier passes obsolete.
    fn enter_pass(&mut self, context: &mut Context, slot: Slot, pass: Pass) {
        let AttemptId { issuer, number } = context.service.issue_attempt_id();
        self.attempt = AttemptId { issuer, number: number << SLOT_BITS | u64::from(slot.0) };
        self.pass = pass;
    }

    /// Appends the results of all parts to `merged`, in the client's order.
    fn merge_results(&self, merged: &mut Vec<u8>) {
        let get_results =
            |part: &Part| (part.share.partition, &self.results[part.result_range.clone()]);
        let mut results: SmallVec<[_; 16]> = self.parts.iter().map(get_results).collect();
        self.plan.merge_results(&mut results, merged);
    }
}

#[inline]
fn to_slot(attempt: AttemptId) -> Slot {
    Slot((attempt.number % (1 << SLOT_BITS)) as u32)
}

/// Returns whether a cut is likely to be certified soon.
fn can_await_cut(context: &Context) -> bool {
    let Messenger { turn, view, .. } = &context.messenger;
    let timeout = context.get_read_timeout();
    view.routing.servers.len() <= MAX_CUT_SERVER_COUNT
        && turn.cut_status.uncertified_since.is_none_or(|since| context.now < since + timeout)
}
