//! The participant's role in two-phase commit: log an intent, vote, and resolve it as the home says.

mod direct;
mod intent;
mod push;
mod reads;
mod staged_writes;
mod table;

use std::time::Duration;

use stampede_base::FetchTicket;
use stampede_mutation::is_mutated;
use stampede_partition::execution::{Execution, to_row_name};
use stampede_partition::history::CommitStamp;
use stampede_protocol::admin::status::InDoubtRow;
use stampede_protocol::commit::{DecidedIntent, Prepare, ReadMessage};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::operation::{iterate_operations, validate_operations};
use stampede_protocol::result::write_failure_result;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_protocol::transaction::{DeclineReason, DirectPrepare};
use stampede_state::{AccessRecord, Intent, IntentBody, IntentHeader, PartitionState};
use stampede_store::Key;

pub(crate) use self::direct::validate_prepare;
use self::intent::{InstalledIntent, log_intent};
pub use self::reads::FollowerCopy;
use self::reads::ReadShares;
pub(crate) use self::reads::{Obstacle, has_stalled_writer, list_accesses, read_rows};
pub(crate) use self::staged_writes::StagedWrites;
pub(crate) use self::table::hash_entry;
use self::table::{Entry, EntryTable, QueuedPrepare, Stage};
use crate::admission::{
    Deferral, check_congestion, check_intent_work, check_queue, find_write_deferral,
};
use crate::bulk_requests::check_restored;
use crate::caller::Caller;
use crate::concurrency::{LockManager, Rank, Requester, WaiterId};
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::evaluation::{Evaluation, evaluate_operations};
use crate::fetching::check_sequencer;
use crate::job::{Job, JobKind};
use crate::messenger::{Address, GatedMessage, ImmediateMessage};
use crate::retry::{MIN_RETRY_INTERVAL, TimeoutEstimator};
use crate::slots::Slot;
use crate::{Messenger, PartitionService};

/// The age from which `status` reports an intent.
const IN_DOUBT_AGE: Duration = Duration::from_secs(1);
const MAX_IN_DOUBT_ROW_COUNT: usize = 10;
/// The intents and queued `Prepare`s from which a worker takes no `Prepare` from a client. No home's
/// admission has counted those.
const MAX_DIRECT_ENTRY_COUNT: usize = 8192;

/// What has become of a `Prepare` in one evaluation.
enum Preparation {
    Installed(InstalledIntent),
    Rejected,
    Queued {
        is_stalled: bool,
    },
    /// A condition is false, and is tested again after a fresh fetch (R76).
    AwaitingFetch,
}

/// The intents and the queued `Prepare`s of all primaries of one worker.
#[derive(Default)]
pub(crate) struct Participant {
    pub entries: EntryTable,
    pub reads: ReadShares,
    results: Vec<u8>,
}

impl Participant {
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.entries.slots.get_item_count() == 0 && self.reads.is_idle()
    }

    #[inline]
    pub fn handle_prepare(&mut self, context: &mut Context, home: Address, prepare: &Prepare) {
        if let Some(slot) = self.entries.find_slot(context.service.partition, home) {
            match self.entries.slots[slot].stage {
                Stage::Installed(ref intent) if intent.index == prepare.revoked_index => {
                    self.discard_entry(context, slot);
                }
                _ => return context.record_mark(Mark::DuplicatePrepareIgnored),
            }
        }
        // Another replica has relayed a client's `Prepare`.
        if home.attempt.is_direct() && self.is_overloaded(context) {
            context.send_message(home, ImmediateMessage::Dropped);
        } else if let Err(error) = self.admit_prepare(context, home, prepare) {
            context.send_message(home, ImmediateMessage::Refused(error));
        }
    }

    /// Handles a client's `Prepare`. An error means that `request` is invalid.
    #[inline]
    pub fn handle_direct_prepare(
        &mut self,
        context: &mut Context,
        caller: Caller,
        request: &DirectPrepare,
    ) -> Result<(), Error> {
        let (partition, partition_count) =
            (context.service.partition, context.get_partition_count());
        let home = context.messenger.locate_primary(request.home, request.attempt);
        let mut prepare =
            validate_prepare(request, partition, partition_count).inspect_err(|error| {
                if home.attempt.is_direct() {
                    context.send_message(home, ImmediateMessage::Refused(error.clone()));
                }
            })?;
        prepare.transaction_id.take_if(|_| context.service.feeds.is_none());
        if self.is_overloaded(context) {
            context.decline_direct_attempts(caller, DeclineReason::Overload);
            context.send_message(home, ImmediateMessage::Dropped);
        } else if !caller
            .client
            .principal
            .can_prepare_directly(request, context.messenger.turn.unix_time)
        {
            context.send_message(home, ImmediateMessage::Dropped);
        } else if is_home_unavailable(context, request.home) {
            // Nobody could resolve the intent. A home that is available after all prepares again.
            context.send_message(home, ImmediateMessage::Dropped);
        } else {
            self.handle_prepare(context, home, &prepare);
        }
        Ok(())
    }

    /// Applies the intent at `intent_index` and acknowledges. Any other intent of the attempt stays (R9).
    #[inline]
    pub fn handle_commit(
        &mut self,
        context: &mut Context,
        home: Address,
        DecidedIntent { index: intent_index, bindings }: DecidedIntent,
        timestamp: CommitTimestamp,
    ) {
        if let Some(slot) = self.entries.find_slot(context.service.partition, home)
            && let Stage::Installed(intent) = &self.entries.slots[slot].stage
            && (intent.index == intent_index
                || is_mutated("commit-by-attempt") && intent.index > intent_index)
        {
            if intent.deferred_commit.is_none() {
                self.commit_intent(context, home, slot, timestamp, bindings);
            }
        } else {
            context.record_mark(Mark::DuplicateCommitIgnored);
            context.hold_message(home, GatedMessage::Acknowledge);
        }
    }

    pub fn handle_abort(&mut self, context: &mut Context, home: Address) {
        if let Some(slot) = self.entries.find_slot(context.service.partition, home) {
            self.discard_entry(context, slot);
        }
    }

    pub fn handle_running(&mut self, context: &mut Context, home: Address) {
        if let Some(slot) = self.entries.find_slot(context.service.partition, home)
            && let Stage::Installed(intent) = &mut self.entries.slots[slot].stage
        {
            intent.record_running(context);
        }
    }

    pub fn run_job(&mut self, context: &mut Context, job: Job) {
        if matches!(job.kind, JobKind::ResumeShare) {
            return self.reads.run_job(context, job);
        }
        if self.entries.slots.get_item(job.partition, job.slot).is_none() {
            return;
        }
        let Entry { header, stage } = &mut self.entries.slots[job.slot];
        let home = context.messenger.locate_primary(header.home, header.attempt);
        match (job.kind, stage) {
            (JobKind::CheckIntent, Stage::Installed(_))
                if is_mutated("participant-aborts-alone") =>
            {
                self.discard_entry(context, job.slot)
            }
            (JobKind::WoundIntent, Stage::Installed(intent)) => intent.send_wound(context, header),
            (JobKind::CheckIntent, Stage::Installed(intent)) => {
                intent.send_push(context, header);
                intent.check_timeout(context, header)
            }
            (JobKind::CheckIntent, Stage::Queued(queued)) => {
                let is_stalled =
                    queued.waiter.is_some_and(|waiter| context.locks.refresh_waiter(waiter));
                if context.now >= queued.notice_deadline {
                    queued.notice_deadline = context.now + MIN_RETRY_INTERVAL;
                    context.send_message(home, ImmediateMessage::Queued { is_stalled });
                }
            }
            (JobKind::ResumeIntent, Stage::Installed(intent))
                if let Some(commit) = intent.deferred_commit.clone() =>
            {
                self.commit_intent(context, home, job.slot, commit.0, &commit.1);
            }
            (JobKind::ResumeIntent, Stage::Queued(_)) => self.resume_prepare(context, job.slot),
            _ => {}
        }
    }

    /// Passes a job for each entry whose timeouts may be due to `schedule`.
    pub fn schedule_checks(
        &mut self,
        now: Timestamp,
        timeouts: &TimeoutEstimator,
        mut schedule: impl FnMut(Job),
    ) {
        let checked_age = timeouts.get_checked_age();
        self.entries.slots.visit_items(|partition, slot, entry| {
            let is_due = match &entry.stage {
                Stage::Installed(intent) => intent.timer.get_age(now) >= checked_age,
                Stage::Queued(queued) => now >= queued.notice_deadline,
            };
            if is_due {
                schedule(Job { partition, slot, kind: JobKind::CheckIntent });
            }
        });
        self.reads.schedule_checks(now, schedule);
        self.entries.index.release_memory();
        self.release_memory();
    }

    /// Frees the capacity that a large result has left.
    pub fn release_memory(&mut self) {
        stampede_base::shrink_buffer(&mut self.results);
    }

    /// Rebuilds the locks of the logged intents, and asks their homes about them.
    pub fn recover_intents(&mut self, context: &mut Context) {
        let intents = context.primary.get_state().get_intents().iterate();
        let intents: Vec<_> = intents.map(|(index, payload)| (index, payload.to_vec())).collect();
        for (index, payload) in intents {
            context.record_mark(Mark::IntentRecovered);
            let logged @ Intent { header, .. } =
                Intent::decode(&payload).expect("a primary logs valid intents");
            context.messenger.turn.commit_clock.raise_to(header.vote);
            let (requester, slot) =
                (create_requester(context, &header, None), self.entries.slots.get_next_slot());
            let mut intent =
                InstalledIntent::recover_locks(context, logged, &requester, slot, index);
            intent.send_inquiry(context, &header);
            intent.send_wound(context, &header);
            self.entries
                .insert_entry(context.service, Entry { header, stage: Stage::Installed(intent) });
        }
    }

    /// Returns the partition's queued `Prepare`s to their homes. Unless `keeps_intents`, it also
    /// releases the locks of the intents, which stay in the log.
    pub fn abandon_work(
        &mut self,
        messenger: &mut Messenger,
        locks: &mut LockManager,
        service: &mut PartitionService,
        keeps_intents: bool,
    ) {
        self.reads.abandon_work(locks, service.partition, |home| {
            messenger.send_message(service, home, ImmediateMessage::Read(ReadMessage::Outdated));
        });
        for slot in self.entries.slots.list_slots(service.partition) {
            let Entry { header, stage } = &mut self.entries.slots[slot];
            match stage {
                Stage::Installed(intent) if keeps_intents => {
                    // A paused primary drops its jobs. If it resumes, the home repeats the `Commit`.
                    intent.deferred_commit = None;
                    continue;
                }
                Stage::Installed(intent) => locks.release_locks(&mut intent.held),
                Stage::Queued(queued) => {
                    locks.remove_waiter(&mut queued.waiter);
                    let home = queued.get_home(header);
                    messenger.send_message(service, home, ImmediateMessage::Dropped);
                }
            }
            self.entries.remove_entry(service, slot);
        }
    }

    /// Returns some of the rows of `partition` that have been locked for long by an intent.
    pub fn list_in_doubt_rows(
        &self,
        partition: PartitionId,
        state: &PartitionState,
        now: Timestamp,
    ) -> Vec<InDoubtRow> {
        let mut rows = Vec::new();
        let intents = state.get_intents().iterate();
        for Intent { header, body } in intents.filter_map(|(_, payload)| Intent::decode(payload)) {
            let home = Address { partition: header.home, server: None, attempt: header.attempt };
            let intent = self
                .entries
                .find_slot(partition, home)
                .and_then(|slot| self.entries.get_intent(slot));
            if intent.is_none_or(|intent| intent.timer.get_age(now) < IN_DOUBT_AGE) {
                break;
            }
            let keys: Box<dyn Iterator<Item = Key>> = match body {
                IntentBody::Accesses(bytes) => {
                    Box::new(AccessRecord::iterate(bytes).map(|access| access.key))
                }
                IntentBody::Operations(bytes) => {
                    Box::new(iterate_operations(bytes).map(|operation| Key {
                        group: operation.group,
                        sort_key: operation.sort_key,
                    }))
                }
            };
            let keys = keys.take(MAX_IN_DOUBT_ROW_COUNT - rows.len());
            rows.extend(keys.map(|key| InDoubtRow {
                partition,
                row: to_row_name(key),
                home: header.home,
            }));
        }
        rows
    }

    /// Returns whether the worker takes only the `Prepare`s that a home's admission has counted.
    #[inline]
    fn is_overloaded(&self, context: &Context) -> bool {
        context.has_backlog() || self.entries.slots.get_item_count() >= MAX_DIRECT_ENTRY_COUNT
    }

    /// An error is a refusal, which does not depend on the partition's state.
    #[inline]
    fn admit_prepare(
        &mut self,
        context: &mut Context,
        home: Address,
        prepare: &Prepare,
    ) -> Result<(), Error> {
        if prepare.needs_validation {
            validate_operations(prepare.operations)?;
        }
        check_restored(context)?;
        check_congestion(context)?;
        let vote = context.messenger.turn.issue_vote();
        let mut header = IntentHeader {
            home: home.partition,
            attempt: home.attempt,
            order: prepare.order,
            vote,
        };
        let (slot, mut waiter, mut fetch) = (self.entries.slots.get_next_slot(), None, None);
        let stage = match evaluate_prepare(
            context,
            &mut self.results,
            home,
            &mut header,
            prepare,
            slot,
            (&mut waiter, &mut fetch),
        ) {
            Preparation::Installed(intent) => Stage::Installed(intent),
            Preparation::Rejected => return Ok(()),
            preparation => {
                let is_stalled = matches!(preparation, Preparation::Queued { is_stalled: true });
                check_queue(context, is_stalled)
                    .inspect_err(|_| context.locks.remove_waiter(&mut waiter))?;
                if !matches!(preparation, Preparation::AwaitingFetch) {
                    context.send_message(home, ImmediateMessage::Queued { is_stalled });
                }
                Stage::Queued(QueuedPrepare {
                    home_server: home.server,
                    transaction_id: prepare.transaction_id,
                    reservation: prepare.reservation,
                    max_result_bytes: prepare.max_result_bytes,
                    operations: prepare.operations.into(),
                    notice_deadline: context.now + MIN_RETRY_INTERVAL,
                    waiter,
                    fetch,
                })
            }
        };
        self.entries.insert_entry(context.service, Entry { header, stage });
        Ok(())
    }

    fn resume_prepare(&mut self, context: &mut Context, slot: Slot) {
        let Entry { header, stage: Stage::Queued(queued) } = &mut self.entries.slots[slot] else {
            return;
        };
        let home = queued.get_home(header);
        let QueuedPrepare {
            reservation,
            max_result_bytes,
            ref operations,
            ref mut waiter,
            ref mut fetch,
            ..
        } = *queued;
        let prepare = Prepare {
            order: header.order,
            reservation,
            revoked_index: 0,
            transaction_id: queued.transaction_id,
            max_result_bytes,
            needs_validation: false,
            operations,
        };
        header.vote = context.messenger.turn.issue_vote();
        match evaluate_prepare(
            context,
            &mut self.results,
            home,
            header,
            &prepare,
            slot,
            (waiter, fetch),
        ) {
            Preparation::Installed(intent) => {
                self.entries.install_intent(context.service, slot, intent)
            }
            Preparation::Rejected => self.entries.remove_entry(context.service, slot),
            Preparation::Queued { .. } | Preparation::AwaitingFetch => {}
        }
    }

    #[inline]
    fn commit_intent(
        &mut self,
        context: &mut Context,
        home: Address,
        slot: Slot,
        timestamp: CommitTimestamp,
        bindings: &[u8],
    ) {
        let Entry { header, stage: Stage::Installed(intent) } = &mut self.entries.slots[slot]
        else {
            return;
        };
        if intent.work_bytes > 0
            && (context.policies.budget.is_exhausted()
                || find_write_deferral(context) != Deferral::None)
        {
            context.record_mark(Mark::LargeCommitDeferred);
            intent.deferred_commit = Some(Box::new((timestamp, bindings.to_vec())));
            let partition = context.service.partition;
            return context.policies.budget.defer_job(Job {
                partition,
                slot,
                kind: JobKind::ResumeIntent,
            });
        }
        context.policies.budget.logged_bytes += u64::from(intent.work_bytes);
        let timestamp =
            if is_mutated("participant-commits-at-its-vote") { header.vote } else { timestamp };
        intent.commit_writes(
            context,
            CommitStamp { timestamp, home: header.home, vote: header.vote },
            bindings,
        );
        self.entries.remove_entry(context.service, slot);
        context.hold_message(home, GatedMessage::Acknowledge);
    }

    fn discard_entry(&mut self, context: &mut Context, slot: Slot) {
        match &mut self.entries.slots[slot].stage {
            Stage::Installed(intent) => intent.discard_writes(context),
            Stage::Queued(queued) => context.locks.remove_waiter(&mut queued.waiter),
        }
        self.entries.remove_entry(context.service, slot);
    }
}

/// Returns whether `home` has stopped answering this worker, or is known to have no primary.
#[inline]
fn is_home_unavailable(context: &Context, home: PartitionId) -> bool {
    let route = context.messenger.view.routing.get_route(home);
    route.is_some_and(|route| route.primary.is_none())
        || context.policies.unresponsive_partitions.contains_key(&home)
}

#[inline]
fn create_requester(
    context: &Context,
    header: &IntentHeader,
    reservation: Option<u64>,
) -> Requester {
    Requester {
        partition: context.service.partition,
        rank: Rank::new(header.order, header.home, header.attempt),
        keeps_locks: true,
        reservation: context.service.find_held_reservation(reservation),
        waiter: None,
    }
}

/// Runs `job` after a fresh fetch if a later write could falsify `error`, unless `fetch` is one that has ended (R76).
/// Returns whether it waits.
#[cold]
fn await_fetch_for_failure(
    context: &mut Context,
    error: &Error,
    fetch: &mut Option<FetchTicket>,
    job: Job,
) -> bool {
    if matches!(error.code, ErrorCode::Overloaded | ErrorCode::OutOfMemory)
        || is_mutated("participant-fails-without-fetch")
    {
        return false;
    }
    let ticket = *fetch.get_or_insert_with(|| context.request_fetch());
    // During an outage, the home's timeout ends the attempt.
    if !context.is_fetched(ticket) && check_sequencer(context.messenger.turn).is_ok() {
        context.resume_after(ticket, job);
    }
    !context.is_fetched(ticket)
}

/// Votes on the `Prepare` that has or will get `slot`, or else queues it as `waiter`.
#[inline]
fn evaluate_prepare(
    context: &mut Context,
    results: &mut Vec<u8>,
    home: Address,
    header: &mut IntentHeader,
    prepare: &Prepare,
    slot: Slot,
    (waiter, fetch): (&mut Option<WaiterId>, &mut Option<FetchTicket>),
) -> Preparation {
    let requester = create_requester(context, header, prepare.reservation);
    let job = Job { partition: requester.partition, slot, kind: JobKind::ResumeIntent };
    let mut execution = Execution::new(results);
    let mut evaluation =
        evaluate_operations(context, &mut execution, prepare.operations, &requester, false);
    // The vote holds the error, and an intent without writes keeps it true (R44).
    if let Evaluation::Failed(error) = &evaluation
        && execution.has_ordered_failure()
    {
        write_failure_result(execution.results, error);
        evaluation = Evaluation::Ready;
    }
    if matches!(evaluation, Evaluation::Ready)
        && let Err(error) = check_intent_work(context, &execution)
    {
        evaluation = Evaluation::Failed(error);
    }
    let preparation = match evaluation {
        Evaluation::Ready if execution.results.len() > prepare.max_result_bytes as usize => {
            let result_bytes = execution.results.len() as u32;
            context.hold_message(home, GatedMessage::Oversized { result_bytes });
            Preparation::Rejected
        }
        Evaluation::Ready => {
            if requester.reservation.is_some() {
                execution.fix_versions();
            }
            let logged = log_intent(context, *header, &execution, prepare);
            let intent_index = logged.index;
            let digest = home.attempt.compute_digest(prepare.operations);
            context.hold_message(
                home,
                GatedMessage::Prepared { intent_index, digest, results: execution.results },
            );
            let mut intent =
                InstalledIntent::new(context, &execution, &requester, slot, logged, header.vote);
            intent.home_server = home.server;
            if logged.has_operations {
                intent.staged_writes =
                    StagedWrites::new(context, &execution, &requester, intent_index);
            }
            // The owner of a reservation may have passed older waiters.
            if requester.reservation.is_some() {
                intent.send_wound(context, header);
            }
            Preparation::Installed(intent)
        }
        Evaluation::Failed(ref error) if await_fetch_for_failure(context, error, fetch, job) => {
            context.locks.remove_waiter(waiter);
            return Preparation::AwaitingFetch;
        }
        Evaluation::Failed(error) => {
            let digest = home.attempt.compute_digest(prepare.operations);
            context.hold_message(home, GatedMessage::Rejected { error, digest });
            Preparation::Rejected
        }
        Evaluation::Blocked { is_stalled } => {
            let waiter =
                context.locks.enqueue_waiter(waiter, &execution, requester, job, is_stalled);
            context.locks.block_waiter(waiter);
            return Preparation::Queued { is_stalled };
        }
        Evaluation::Deferred => {
            context.policies.budget.defer_job(job);
            return Preparation::Queued { is_stalled: false };
        }
    };
    context.locks.remove_waiter(waiter);
    context.sample_execution(&execution);
    context.service.release_reservation(context.locks, prepare.reservation);
    preparation
}
