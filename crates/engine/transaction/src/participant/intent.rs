//! A logged intent on its primary: its locks, and the inquiries about it (R9, R10).

use arrayvec::ArrayVec;
use stampede_partition::execution::{Access, Execution, Mode, Source};
use stampede_partition::history::CommitStamp;
use stampede_protocol::commit::Prepare;
use stampede_protocol::id::{LogIndex, ServerId, TransactionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::placeholder::Bindings;
use stampede_protocol::time::CommitTimestamp;
use stampede_state::{AccessKind, AccessRecord, Intent, IntentBody, IntentHeader};
use stampede_store::GroupHash;

use super::staged_writes::StagedWrites;
use crate::admission::find_reached_limit;
use crate::changes::{watch_expiring_rows, write_changes, write_intent_changes};
use crate::concurrency::{HeldLocks, Holder, Requester};
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::expiry::watch_expiry;
use crate::keys::is_dated_key;
use crate::messenger::{GatedMessage, ImmediateMessage};
use crate::retry::RetryTimer;
use crate::slots::Slot;

/// An intent is stalled once this many inquiries in a row are unanswered.
const STALLED_INQUIRY_COUNT: u32 = 2;

#[derive(Clone, Copy)]
pub(crate) struct LoggedIntent {
    pub index: LogIndex,
    /// Whether its body is [`IntentBody::Operations`].
    pub has_operations: bool,
}

pub(crate) struct InstalledIntent {
    pub index: LogIndex,
    /// The entry whose commit releases the vote, and then the latest inquiry (R2).
    awaited_index: LogIndex,
    pub held: HeldLocks,
    pub timer: RetryTimer,
    /// Where the vote or the last inquiry went.
    pub home_server: Option<ServerId>,
    /// The first groups that the commit writes, each with whether the row has a sort key.
    pub written_groups: ArrayVec<(GroupHash, bool), 3>,
    /// The work of the commit, if it needs the budget of a turn, or else 0.
    pub work_bytes: u32,
    unanswered_count: u32,
    is_wounded: bool,
    /// The timestamp and the bindings of its `Commit`, if that waits for a turn with budget.
    pub deferred_commit: Option<Box<(CommitTimestamp, Vec<u8>)>>,
    /// Whether its body is [`IntentBody::Operations`].
    has_operations: bool,
    /// The writes of those operations, unless the commit has to run them again.
    pub staged_writes: Option<StagedWrites>,
}

impl InstalledIntent {
    /// Takes the locks of `execution` for the intent of the entry `index`, which gets `slot`.
    #[inline(always)]
    pub fn new(
        context: &mut Context,
        execution: &Execution,
        requester: &Requester,
        slot: Slot,
        LoggedIntent { index, has_operations }: LoggedIntent,
        vote: CommitTimestamp,
    ) -> Self {
        let mut intent = Self {
            index,
            awaited_index: index,
            held: HeldLocks::default(),
            timer: RetryTimer::new(context.now),
            home_server: None,
            written_groups: ArrayVec::new(),
            work_bytes: if execution.is_large() { execution.get_work_bytes() as u32 } else { 0 },
            unanswered_count: 0,
            is_wounded: false,
            deferred_commit: None,
            staged_writes: None,
            has_operations,
        };
        context.locks.acquire_locks(
            execution,
            requester,
            Holder::Intent(slot, vote),
            &mut intent.held,
        );
        let writes = execution.get_accesses().iter().filter(|access| access.is_write());
        for access in writes.take(intent.written_groups.capacity()) {
            intent.written_groups.push((access.hash, !access.key.sort_key.is_empty()));
        }
        intent
    }

    /// Retakes the locks of an intent that an earlier primary logged.
    pub fn recover_locks(
        context: &mut Context,
        Intent { header, body }: Intent,
        requester: &Requester,
        slot: Slot,
        index: LogIndex,
    ) -> Self {
        let mut results = Vec::new();
        let mut execution = Execution::new(&mut results);
        load_body(context, &mut execution, body, index);
        context.charge_execution(&execution);
        let has_operations = matches!(body, IntentBody::Operations(_));
        let logged = LoggedIntent { index, has_operations };
        Self::new(context, &execution, requester, slot, logged, header.vote)
    }

    /// Logs and applies the writes, and releases the locks.
    #[inline]
    pub fn commit_writes(&mut self, context: &mut Context, stamp: CommitStamp, bindings: &[u8]) {
        let lifetime_us = self.timer.get_age_us(context.now);
        context.policies.timeouts.record_intent_lifetime(lifetime_us);
        context.policies.budget.charge_work(self.work_bytes as usize);
        if self.has_operations {
            return self.commit_operations(context, stamp, bindings);
        }
        if let Some(expiry_ms) = write_intent_changes(context, self.index, stamp) {
            watch_expiry(context, expiry_ms);
        }
        context.finish_entry();
        context.locks.release_locks(&mut self.held);
    }

    /// Logs the end of the intent without its writes, and releases the locks.
    pub fn discard_writes(&mut self, context: &mut Context) {
        // An intent that only reads may belong to a commit, and later writers must sort after it (R25).
        let timestamp = context.messenger.turn.commit_clock.get_latest();
        context.primary.open_entry().write_timestamp(timestamp);
        if self.index < context.service.feeds.recovery_index {
            self.renew_passed_versions(context);
        }
        self.remove_intent(context);
    }

    /// Gives a new version to each row in which another addition has passed that of the intent. Copies that a
    /// recovery has lost may have committed the intent, and shown that version with another row (R26).
    #[cold]
    fn renew_passed_versions(&self, context: &mut Context) {
        let payload = context.primary.get_state().get_intents().get_payload(self.index);
        let (payload, mut results) = (payload.expect("the intent is pending").to_vec(), Vec::new());
        let mut execution = Execution::new(&mut results);
        let Intent { body, .. } = Intent::decode(&payload).expect("a primary logs valid intents");
        load_body(context, &mut execution, body, self.index);
        context.charge_execution(&execution);
        let (rows, mut records) = (context.primary.get_state().get_store(Space::Rows), Vec::new());
        for &Access { key, mode, .. } in execution.get_accesses() {
            if mode == Mode::Add && rows.get(key).is_some_and(|row| row.version > self.index) {
                AccessRecord { kind: AccessKind::Add, key, body: &[] }.write(&mut records);
            }
        }
        context.primary.open_entry().write_accesses(|output| output.extend(records), |_, _, _| ());
    }

    fn remove_intent(&mut self, context: &mut Context) {
        context.primary.open_entry().abort_intent(self.index);
        context.finish_entry();
        context.locks.release_locks(&mut self.held);
    }

    /// Returns its share of the partition's `intent_work_bytes`. A read-only intent logs no row, and
    /// a stalled one stays for as long as its home is unavailable, so neither counts.
    #[inline]
    pub fn get_pending_work_bytes(&self) -> u64 {
        let is_stalled = self.unanswered_count > STALLED_INQUIRY_COUNT;
        if is_stalled || self.written_groups.is_empty() { 0 } else { self.work_bytes.into() }
    }

    /// Sets `unanswered_count` of an intent in the entry table, and updates the partition's load.
    fn set_unanswered_count(&mut self, context: &mut Context, unanswered_count: u32) {
        context.service.load.intent_work_bytes -= self.get_pending_work_bytes();
        self.unanswered_count = unanswered_count;
        context.service.load.intent_work_bytes += self.get_pending_work_bytes();
    }

    /// Records that the home still runs the attempt.
    pub fn record_running(&mut self, context: &mut Context) {
        self.set_unanswered_count(context, 0);
        context.locks.set_stalled(&mut self.held, false);
    }

    /// Tells the home if an older transaction waits for the intent.
    pub fn send_wound(&mut self, context: &mut Context, header: &IntentHeader) {
        let age = self.timer.get_age(context.now);
        if !self.is_wounded && context.locks.has_older_waiter(&self.held, age) {
            self.is_wounded = true;
            let home = context.messenger.locate_primary(header.home, header.attempt);
            context.send_message(home, ImmediateMessage::Wound(self.index));
        }
    }

    /// Asks the home about an old intent (R10).
    pub fn check_timeout(&mut self, context: &mut Context, header: &IntentHeader) {
        let retry_interval = context.policies.timeouts.get_retry_interval();
        if self.deferred_commit.is_none() && self.timer.poll_due(context.now, retry_interval) {
            let needs_resend = self.timer.needs_resend(context, header.home);
            // The home's window measures its contention by the repeated wounds.
            self.is_wounded = false;
            // Until the vote or the last inquiry has left, the home cannot have answered it.
            if self.awaited_index <= context.primary.get_commit_index() {
                if needs_resend {
                    self.repeat_inquiry(context, header);
                }
            } else if context.primary.is_awaiting_slow_follower(self.index, context.messenger.peers)
            {
                context.record_mark(Mark::VoteWaitsForSlowFollower);
                let home = context.messenger.locate_primary(header.home, header.attempt);
                context.send_message(home, ImmediateMessage::Replicating);
            }
        } else if let Some(route) = context.messenger.view.routing.get_route(header.home)
            && route.primary != self.home_server
            && route.primary == context.messenger.locate_primary(header.home, header.attempt).server
        {
            // A new primary does not know the attempt, whose retry may already wait for this intent.
            self.send_inquiry(context, header);
        }
        self.send_wound(context, header);
    }

    pub fn send_inquiry(&mut self, context: &mut Context, header: &IntentHeader) {
        let home = context.messenger.locate_primary(header.home, header.attempt);
        self.home_server = home.server;
        self.timer.record_send(context.now);
        self.awaited_index = context.primary.get_next_index() - 1;
        context.hold_message(home, GatedMessage::Inquire(self.index));
    }

    fn repeat_inquiry(&mut self, context: &mut Context, header: &IntentHeader) {
        if self.unanswered_count > 0 {
            let home = context.messenger.locate_primary(header.home, header.attempt);
            context.messenger.report_timeout(home);
        }
        if self.unanswered_count == STALLED_INQUIRY_COUNT {
            context.record_mark(Mark::IntentStalled);
            context.locks.set_stalled(&mut self.held, true);
            context.policies.unresponsive_partitions.entry(header.home).or_insert(context.now);
        }
        self.set_unanswered_count(context, self.unanswered_count.saturating_add(1));
        self.send_inquiry(context, header);
    }

    #[inline(never)]
    fn commit_operations(&mut self, context: &mut Context, stamp: CommitStamp, bindings: &[u8]) {
        let bindings = &Bindings::decode(bindings, stamp.timestamp);
        // At a memory limit, the key reserve needs the sizes of the deleted rows.
        match self.staged_writes.take().filter(|_| find_reached_limit(context).is_none()) {
            Some(writes) => {
                if cfg!(debug_assertions) {
                    self.repeat_execution(context, bindings, |context, execution, _| {
                        writes.check_records(context, execution, self.index, bindings)
                    });
                }
                writes.commit_records(context, self.index, stamp, bindings)
            }
            None => self.repeat_execution(context, bindings, |context, execution, id| {
                write_changes(context, execution, Some(self.index), id, stamp)
            }),
        }
        self.remove_intent(context);
    }

    /// Runs the logged operations again, and passes their execution and the transaction's id to `consume`.
    #[inline(never)]
    fn repeat_execution(
        &self,
        context: &mut Context,
        bindings: &Bindings,
        consume: impl FnOnce(&mut Context, &Execution, Option<TransactionId>),
    ) {
        let payload = context.primary.get_state().get_intents().get_payload(self.index);
        let Some(Intent { body: IntentBody::Operations(operations), .. }) =
            payload.and_then(Intent::decode)
        else {
            unreachable!("the intent {} holds operations", self.index)
        };
        let id = payload.and_then(Intent::decode_transaction_id);
        let (operations, mut results) = (operations.to_vec(), Vec::new());
        let mut execution = Execution::new(&mut results);
        repeat_operations(context, &mut execution, &operations, self.index);
        if execution.has_placeholders() {
            execution.bind_placeholders(bindings);
        }
        consume(context, &execution, id);
    }
}

/// Returns whether the intent of `execution` holds its operations, whose writes the commit logs. A
/// lifetime then starts at the commit, however long the transaction waits in other partitions, and
/// placeholders get their values.
///
/// The retention of a dated key counts from its date instead (R33). Only at a memory limit must its commit
/// run again, to charge the reserve.
#[inline]
fn needs_operations(context: &Context, execution: &Execution) -> bool {
    let starts_lifetime = |access: &Access| {
        access.get_expiry_ms().is_some()
            && (!is_dated_key(access.key) || find_reached_limit(context).is_some())
    };
    execution.has_large_update()
        || execution.has_placeholders()
        || execution.get_accesses().iter().any(starts_lifetime)
}

/// Logs the intent of `execution`, which has run the operations of `prepare`.
#[inline(always)]
pub(super) fn log_intent(
    context: &mut Context,
    header: IntentHeader,
    execution: &Execution,
    prepare: &Prepare,
) -> LoggedIntent {
    let index = context.primary.get_next_index();
    let has_operations = needs_operations(context, execution);
    context.primary.open_entry().write_intent(|output| {
        if has_operations {
            let operations = &execution.replace_skipping_scans(prepare.operations);
            return Intent { header, body: IntentBody::Operations(operations) }
                .write_with_id(output, prepare.transaction_id.as_ref());
        }
        Intent { header, body: IntentBody::Accesses(&[]) }
            .write_with_id(output, prepare.transaction_id.as_ref());
        for access in execution.get_accesses() {
            access.write_record(output, Some(index));
        }
    });
    let logged_ms = context.service.expiry.logged_ms;
    watch_expiring_rows(context, execution);
    // No cut below the vote needs the intent, and none may have its reading of the clock (R32).
    if context.service.expiry.logged_ms != logged_ms {
        context.primary.open_entry().write_timestamp(header.vote);
    }
    context.finish_entry();
    context.statistics.counters.intent_count += 1;
    LoggedIntent { index, has_operations }
}

/// Recreates the accesses of the intent of the entry `index` from its `body`.
fn load_body<'a>(
    context: &Context,
    execution: &mut Execution<'a>,
    body: IntentBody<'a>,
    index: LogIndex,
) {
    match body {
        IntentBody::Accesses(accesses) => {
            execution.load_accesses(context.primary.get_state().get_store(Space::Rows), accesses);
            execution.add_work(accesses.len());
        }
        IntentBody::Operations(operations) => {
            repeat_operations(context, execution, operations, index)
        }
    }
}

/// Runs the `operations` of the intent of the entry `index` again.
fn repeat_operations<'a>(
    context: &Context,
    execution: &mut Execution<'a>,
    operations: &'a [u8],
    index: LogIndex,
) {
    let source = Source {
        rows: context.primary.get_state().get_store(Space::Rows),
        keys: context.primary.get_state().get_keys(),
        key_retention: context.messenger.turn.settings.key_retention,
        overdue_ranges: context.primary.get_state().get_overdue_ranges(),
        write_version: index,
        clock_ms: context.get_clock_ms(),
        is_intent: true,
        is_budget_exhausted: false,
    };
    let result = execution.run_operations(&source, operations);
    result.expect("the locks of an intent keep its conditions true");
}
