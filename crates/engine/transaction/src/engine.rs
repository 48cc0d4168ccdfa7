//! Dispatches requests, commit messages and timers to the two roles of two-phase commit.

use std::collections::VecDeque;

use stampede_base::Fetches;
use stampede_mutation::is_mutated;
use stampede_partition::feed::RecordBuilder;
use stampede_partition::history::RowHistory;
use stampede_protocol::admin::status::InDoubtRow;
use stampede_protocol::commit::{CommitBody, CommitMessage, HomeToken, ReadMessage};
use stampede_protocol::error::Error;
use stampede_protocol::id::PartitionId;
use stampede_protocol::peer::Relay;
use stampede_protocol::standby::PassiveRole;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{DirectPrepare, Execute, TransactionRequest};
use stampede_replication::PrimaryHandle;
use stampede_state::PartitionState;

use crate::caller::Caller;
use crate::concurrency::LockManager;
use crate::context::{Context, Policies};
use crate::coordinator::Coordinator;
use crate::fetching::{FetchJobs, Handling};
use crate::interactive::Freshness;
use crate::job::{Job, JobKind};
use crate::messenger::{Address, ImmediateMessage, ImmediateResponse};
use crate::participant::{Participant, validate_prepare};
use crate::service::{Departure, Timer};
use crate::{
    Messenger, PartitionService, Statistics, bulk_requests, compute_next_tick, expiry, feeds,
    interactive, keys, log_readers, outcomes, standby,
};

/// The timeouts that one turn checks.
const MAX_CHECKS_PER_TURN: usize = 2048;

/// A serving primary and its worker, for one call to an [`Engine`].
pub struct ServingPartition<'a> {
    /// The log and the replicated state.
    pub primary: PrimaryHandle<'a>,
    /// The transaction state of the primary.
    pub service: &'a mut PartitionService,
    /// The way to clients and other partitions.
    pub messenger: Messenger<'a>,
}

/// Runs the transactions of all primaries of one worker.
///
/// Work in progress lives here and not with its partition, so its memory is reused while it is still
/// in the cache.
#[derive(Default)]
pub struct Engine {
    pub(crate) coordinator: Coordinator,
    pub(crate) participant: Participant,
    pub(crate) locks: LockManager,
    pub(crate) history: RowHistory,
    record_builder: RecordBuilder,
    policies: Policies,
    fetch_jobs: FetchJobs,
    /// The counters, and what the worker has yet to account for.
    pub statistics: Statistics,
    /// `None` while nothing is in progress.
    next_tick: Option<Timestamp>,
    due_checks: VecDeque<Job>,
    /// The checks that this turn has run.
    check_count: usize,
    turn_start_time: Timestamp,
}

impl Engine {
    /// Renews the budgets of a turn.
    pub fn begin_turn(&mut self, now: Timestamp) {
        self.policies.budget.begin_turn(now);
        self.check_count = 0;
        self.turn_start_time = now;
    }

    /// Releases the jobs whose fetch has ended.
    #[inline]
    pub fn resume_fetched_jobs(&mut self, fetches: &Fetches) {
        self.fetch_jobs.release_jobs(fetches);
    }

    /// Makes jobs of the timeouts that are due. The turn's messages are handled first.
    pub fn check_timeouts(&mut self, now: Timestamp) {
        if self.due_checks.is_empty() && self.next_tick.take_if(|tick| *tick <= now).is_some() {
            let timeouts = &self.policies.timeouts;
            self.coordinator.schedule_checks(now, timeouts, |job| self.due_checks.push_back(job));
            self.participant.schedule_checks(now, timeouts, |job| self.due_checks.push_back(job));
            self.policies.budget.release_jobs();
            self.locks.release_memory();
        }
    }

    /// Frees the capacity that large results have left, without waiting for a tick.
    pub fn release_memory(&mut self) {
        self.coordinator.release_memory();
        self.participant.release_memory();
    }

    /// Returns when the next turn is due.
    pub fn finish_turn(&mut self, now: Timestamp) -> Timestamp {
        if !self.coordinator.is_idle() || !self.participant.is_idle() {
            self.next_tick.get_or_insert_with(|| {
                compute_next_tick(now, self.policies.timeouts.get_tick_period())
            });
        }
        if self.has_jobs() { now } else { self.next_tick.unwrap_or(Timestamp::NEVER) }
    }

    /// Returns the next job. The worker passes it to [`Self::run_job`] if its partition serves.
    #[inline]
    pub fn poll_job(&mut self) -> Option<Job> {
        if !self.has_jobs() {
            return None;
        }
        let job = self
            .locks
            .poll_job()
            .or_else(|| self.fetch_jobs.ready.pop_front())
            .or_else(|| self.policies.budget.poll_job());
        job.or_else(|| self.coordinator.poll_job(&self.policies, self.turn_start_time)).or_else(
            || {
                self.check_count += 1;
                self.due_checks.pop_front_if(|_| self.check_count <= MAX_CHECKS_PER_TURN)
            },
        )
    }

    /// Returns the number of requests in progress that are expected to end soon.
    #[inline]
    pub fn get_active_task_count(&self) -> usize {
        self.coordinator.get_active_task_count()
    }

    /// Returns the token of each primary, with which clients issue direct attempts (R16).
    pub fn list_tokens(&self) -> Vec<(PartitionId, HomeToken)> {
        self.coordinator.list_tokens()
    }

    /// Returns whether this turn has budget left to attach a partition with `state`.
    pub fn can_attach_partition(&self, state: &PartitionState) -> bool {
        state.get_intents().is_empty() || !self.policies.budget.is_exhausted()
    }

    /// Takes over from the partition's earlier primaries or workers: retakes the locks of its intents,
    /// asks about those intents and repeats its decisions. The partition is open at once.
    pub fn attach_partition(&mut self, partition: ServingPartition) {
        let (coordinator, participant, mut context) = self.split_roles(partition);
        context
            .messenger
            .turn
            .commit_clock
            .raise_to(context.primary.get_state().get_max_timestamp());
        log_readers::inherit_leases(&mut context);
        if context.service.passive_role != Some(PassiveRole::Standby) {
            keys::update_floor(&mut context);
        }
        context.finish_entry();
        context.service.attach_timestamp = context.messenger.turn.issue_vote();
        context.service.expiry.fetches = Default::default();
        participant.recover_intents(&mut context);
        coordinator.attach_home(&mut context);
        run_timers(&mut context);
    }

    /// Aborts all work of the partition that is not in its log. It neither writes nor holds anything.
    pub fn abandon_work(
        &mut self,
        mut messenger: Messenger,
        service: &mut PartitionService,
        departure: &Departure,
    ) {
        let Self { coordinator, participant, locks, .. } = self;
        coordinator.abandon_work(&mut messenger, locks, service, departure);
        participant.abandon_work(&mut messenger, locks, service, departure.is_provisional);
        interactive::abandon_work(&mut messenger, locks, service, &departure.route);
        locks.remove_waiter(&mut service.expiry.waiter);
        service.queued_keys.remove_waiters(locks);
        while !departure.is_provisional && service.pop_completed_decision().is_some() {}
    }

    /// Logs what the successor of a primary that hands over should know.
    pub fn prepare_handover(&mut self, partition: ServingPartition) {
        let (.., mut context) = self.split_roles(partition);
        if context.service.passive_role != Some(PassiveRole::Standby) {
            expiry::log_clock_if_used(&mut context);
            context.finish_dated_entry();
        }
        context.finish_entry();
    }

    /// Handles a request of a client. With `is_fetched`, a fetch that began after its arrival has ended on this worker.
    #[inline]
    pub fn handle_request(
        &mut self,
        partition: ServingPartition,
        caller: Caller,
        request: &TransactionRequest,
        is_fetched: bool,
    ) -> Handling {
        let (coordinator, participant, mut context) = self.split_roles(partition);
        let (context, mut handling) = (&mut context, Handling::Started);
        if context.must_fetch_for_poll(request, is_fetched) {
            return Handling::NeedsFetch;
        }
        let result = check_request(context, request).and_then(|()| match *request {
            TransactionRequest::Execute(ref execute) => coordinator
                .handle_execute(context, caller, execute, is_fetched)
                .map(|result| handling = result),

            TransactionRequest::Prepare(ref prepare) => {
                participant.handle_direct_prepare(context, caller, prepare)
            }
            TransactionRequest::QueryStatus(id) => {
                coordinator.handle_status_query(context, caller, id)
            }
            TransactionRequest::Reserve(reserve) => {
                coordinator.handle_reserve(context, caller, reserve, Freshness::Current)
            }
            TransactionRequest::ReserveUnconfirmed(reserve) => {
                coordinator.handle_reserve(context, caller, reserve, Freshness::Committed)
            }
            TransactionRequest::Schedule(schedule) => {
                interactive::handle_schedule(context, caller, schedule)
            }
            TransactionRequest::ConfirmPrimary => {
                bulk_requests::hold_value(context, caller, ());
                Ok(())
            }
            TransactionRequest::SettleKey(ref query) => keys::settle_key(context, caller, query),
            TransactionRequest::InspectKey(get) => keys::inspect_key(context, caller, get),
            TransactionRequest::ScanTable(ref scan) => {
                bulk_requests::handle_table_scan(context, caller, scan)
            }
            TransactionRequest::Feed(bytes) => {
                bulk_requests::handle_feed_request(context, caller, bytes)
            }
            TransactionRequest::SetAwaitingRestore { restore_id, last_stream_id, expected_id } => {
                bulk_requests::set_awaiting_restore(
                    context,
                    caller,
                    restore_id,
                    last_stream_id,
                    expected_id,
                )
            }
            TransactionRequest::RaiseKeyFloor(unix_ms) => raise_key_floor(context, caller, unix_ms),
            TransactionRequest::RecordSource => keys::record_source(context, caller),
            TransactionRequest::RetireSource(unix_ms) => {
                let has_changed = keys::retire_source(context, unix_ms)?;
                context.finish_dated_entry();
                bulk_requests::hold_value(context, caller, has_changed);
                Ok(())
            }
            TransactionRequest::GetUnixTime => {
                bulk_requests::hold_value(context, caller, context.messenger.turn.unix_time);
                Ok(())
            }
            TransactionRequest::Removed3(removed)
            | TransactionRequest::Removed10(removed)
            | TransactionRequest::Removed14(removed)
            | TransactionRequest::Removed15(removed)
            | TransactionRequest::Removed16(removed) => match removed {},
            TransactionRequest::ReadLog(bytes) => {
                log_readers::handle_log_read(context, caller, bytes)
            }
            TransactionRequest::ReleaseLog(id) => log_readers::release_lease(context, caller, id),
            TransactionRequest::Standby(bytes) => standby::handle_request(context, caller, bytes),
            TransactionRequest::IsAwaitingRestore => {
                let readiness = bulk_requests::inspect_readiness(context);
                bulk_requests::hold_value(context, caller, readiness);
                Ok(())
            }
        });
        if let Err(error) = result {
            context.send_response(caller, ImmediateResponse::Refused(error));
        }
        handling
    }

    /// Sends a client's `prepare` toward the primary of `partition`, which this worker does not serve.
    pub fn relay_prepare(
        &self,
        mut messenger: Messenger,
        partition: PartitionId,
        prepare: &DirectPrepare,
    ) -> Result<(), Error> {
        let partition_count = messenger.view.cluster.map_or(1, |cluster| cluster.partition_count);
        let home = messenger.locate_primary(prepare.home, prepare.attempt);
        let prepare = validate_prepare(prepare, partition, partition_count)?;
        messenger.relay_prepare(partition, home, prepare);
        Ok(())
    }

    /// Records that `request` has reached `partition`, which this worker does not serve.
    pub fn record_unserved_request(
        &mut self,
        partition: PartitionId,
        request: &TransactionRequest,
    ) {
        if let TransactionRequest::Execute(Execute { attempt: Some(attempt), .. }) = *request {
            self.coordinator.tokens.record_refusal(partition, attempt);
        }
    }

    /// Answers `message` for `home`, which this worker does not serve, if its direct attempt came too
    /// late for this worker's token. The home may have no primary for long. Returns whether it answered.
    pub fn try_abort_attempt(
        &self,
        mut messenger: Messenger,
        home: PartitionId,
        relay: Relay,
        message: &CommitMessage,
    ) -> bool {
        let can_abort = matches!(
            message.body,
            CommitBody::Prepared { .. } | CommitBody::Queued { .. } | CommitBody::Inquire(_)
        ) && self.coordinator.tokens.is_unstartable(home, message.attempt);
        if can_abort {
            messenger.abort_unstartable_attempt(home, Address::from_sender(relay, message));
        }
        can_abort
    }

    /// Handles a message from the primary of another partition.
    #[inline]
    pub fn handle_message(
        &mut self,
        partition: ServingPartition,
        relay: Relay,
        message: &CommitMessage,
    ) {
        let (coordinator, participant, mut context) = self.split_roles(partition);
        let context = &mut context;
        let is_clock_ignored = match message.body {
            CommitBody::Prepared { .. } => is_mutated("commit-timestamp-ignores-votes"),
            CommitBody::Commit(_) => is_mutated("commit-without-clock"),
            CommitBody::Abort => is_mutated("release-without-clock"),
            _ => false,
        };
        if !is_clock_ignored {
            context.messenger.turn.commit_clock.raise_to(message.timestamp);
        }
        if relay.hop_count > 0 {
            let Messenger { peers, turn, .. } = &mut context.messenger;
            peers.record_relayed_message(relay.server, turn.now, &turn.settings);
        }
        if !context.policies.unresponsive_partitions.is_empty() {
            context.policies.unresponsive_partitions.remove(&relay.partition);
        }
        let sender = Address::from_sender(relay, message);
        match message.body {
            CommitBody::Prepare(ref prepare) => {
                participant.handle_prepare(context, sender, prepare)
            }
            CommitBody::Commit(intent) => {
                participant.handle_commit(context, sender, intent, message.timestamp)
            }
            CommitBody::Abort => participant.handle_abort(context, sender),
            CommitBody::Running => participant.handle_running(context, sender),
            CommitBody::Release(reservation) => {
                context.service.release_reservation(context.locks, Some(reservation))
            }
            CommitBody::Read(ReadMessage::Request(request)) => {
                participant.reads.handle_request(context, sender, request)
            }
            CommitBody::Read(ReadMessage::Retired(read)) if read.is_request => {
                context.send_message(sender, ImmediateMessage::Read(ReadMessage::NeedsLocks))
            }
            CommitBody::Read(ReadMessage::Push) => coordinator.handle_push(context, sender),
            CommitBody::Read(ReadMessage::Pushed) => {
                participant.handle_pushed(context, sender, message.timestamp)
            }
            CommitBody::Read(ref answer) => coordinator.handle_read_answer(context, sender, answer),
            _ => coordinator.handle_message(context, sender, message),
        }
    }

    /// Runs `job`, which belongs to `partition`.
    pub fn run_job(&mut self, partition: ServingPartition, job: Job) {
        let (coordinator, participant, mut context) = self.split_roles(partition);
        match job.kind {
            JobKind::StartAttempt
            | JobKind::ResumeAttempt
            | JobKind::CheckAttempt
            | JobKind::ResumeRead => coordinator.run_job(&mut context, job),
            JobKind::Sweep(timer) => {
                expiry::run_sweep(&mut context, timer, true);
                context.finish_entry();
            }
            JobKind::CloseKey => keys::close_queued_key(&mut context, job.slot),
            _ => participant.run_job(&mut context, job),
        }
    }

    /// Runs the partition's timers that have expired.
    pub fn handle_timeout(&mut self, partition: ServingPartition) {
        run_timers(&mut self.split_roles(partition).2);
    }

    /// Returns some of the rows of `partition` that have been locked for long by an intent.
    pub fn list_in_doubt_rows(
        &self,
        partition: PartitionId,
        state: &PartitionState,
        now: Timestamp,
    ) -> Vec<InDoubtRow> {
        self.participant.list_in_doubt_rows(partition, state, now)
    }

    /// Panics if the locks are inconsistent.
    pub fn check_invariants(&self) {
        self.locks.check_invariants();
    }

    #[inline]
    fn has_jobs(&self) -> bool {
        self.locks.has_jobs()
            || self.policies.budget.has_jobs()
            || self.coordinator.has_jobs()
            || !self.due_checks.is_empty()
            || !self.fetch_jobs.ready.is_empty()
    }

    #[inline(always)]
    fn split_roles<'a>(
        &'a mut self,
        partition: ServingPartition<'a>,
    ) -> (&'a mut Coordinator, &'a mut Participant, Context<'a>) {
        let Self {
            coordinator,
            participant,
            locks,
            history,
            record_builder,
            policies,
            fetch_jobs,
            statistics,
            ..
        } = self;
        let ServingPartition { primary, service, messenger } = partition;
        let now = messenger.turn.now;
        (
            coordinator,
            participant,
            Context {
                now,
                primary,
                service,
                messenger,
                locks,
                history,
                record_builder,
                policies,
                fetch_jobs,
                statistics,
            },
        )
    }
}

fn raise_key_floor(context: &mut Context, caller: Caller, unix_ms: u64) -> Result<(), Error> {
    // The floors of a standby are those of its source, and its promotion raises them.
    let is_standby = context.service.passive_role == Some(PassiveRole::Standby);
    if !is_standby {
        keys::raise_floor(context, unix_ms)?;
        context.finish_dated_entry();
    }
    bulk_requests::hold_value(
        context,
        caller,
        is_standby || context.primary.get_state().has_user_rows(),
    );
    Ok(())
}

fn run_timers(context: &mut Context) {
    for timer in Timer::ALL {
        if context.service.poll_timer(timer, context.now) {
            match timer {
                Timer::Reservations => interactive::check_reservations(context),
                Timer::Scheduler => interactive::check_scheduler(context),
                Timer::LogLeases => log_readers::expire_leases(context),
                // A standby and its fenced source change nothing by themselves (R61, R63).
                _ if context.service.passive_role.is_some_and(|role| {
                    role == PassiveRole::Fenced || !is_mutated("standby-expires-rows")
                }) => {}
                Timer::Expiry | Timer::KeyExpiry => expiry::run_sweep(context, timer, false),
                Timer::Outcomes => outcomes::advance_floor(context),
                Timer::FeedRetention => feeds::enforce_retention(context),
            }
        }
    }
    context.finish_entry();
}

#[inline]
fn check_request(context: &Context, request: &TransactionRequest) -> Result<(), Error> {
    if let Some(role) = context.service.passive_role {
        return standby::check_passive_request(role, request);
    }
    if matches!(
        request,
        TransactionRequest::Standby(_)
            | TransactionRequest::SetAwaitingRestore { .. }
            | TransactionRequest::IsAwaitingRestore
            | TransactionRequest::Feed(_)
            | TransactionRequest::RaiseKeyFloor(_)
            | TransactionRequest::GetUnixTime
    ) {
        return Ok(());
    }
    bulk_requests::check_restored(context)
}
