//! A partition's share of a read that takes no locks (R27, R29, R30). It waits for earlier writes, but holds
//! none back, and logs nothing.

mod deciders;
mod evaluation;
mod follower;
mod stale;

use std::time::Duration;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use stampede_base::CutStatus;
use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, KeyRange, Mode};
use stampede_protocol::commit::{AttemptId, ReadMessage, ReadStep};
use stampede_protocol::id::PartitionId;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::result::{is_failure_result, write_failure_result};
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_state::PartitionState;
use stampede_store::Key;

use self::deciders::Deciders;
use self::evaluation::{Obstacle, Reading, read_rows};
pub use self::follower::FollowerCopy;
pub(crate) use self::stale::try_read_resolved_rows;
use crate::PartitionService;
use crate::admission::check_congestion;
use crate::bulk_requests::check_restored;
use crate::caller::Caller;
use crate::concurrency::{LockManager, Requester, Verdict, WaiterId};
use crate::context::Context;
use crate::job::{Job, JobKind};
use crate::messenger::{Address, GatedMessage, ImmediateMessage};
use crate::read_budget::{ReadBudget, compute_read_bytes};
use crate::retry::{ISOLATION_DELAY, MAX_ADAPTIVE_INTERVAL};
use crate::slots::{Slot, Slots};

/// The timeout of a read, as a multiple of the time in which two busy servers exchange messages. The read waits
/// for a cut, for the commits below it, and for its own round.
const EXCHANGES_PER_READ_TIMEOUT: u32 = 20;
/// The timeout also spans this many cuts, because one late notice or one change of primary fails a cut.
const CUTS_PER_READ_TIMEOUT: u32 = 32;

impl Context<'_> {
    /// Returns for how long cuts, or the passes of one read, may fail before reads take locks.
    #[inline]
    pub fn get_read_timeout(&self) -> Duration {
        let CutStatus { notice_delay, period, .. } = self.messenger.turn.cut_status;
        self.policies
            .timeouts
            .get_retry_interval()
            .max((EXCHANGES_PER_READ_TIMEOUT * notice_delay).min(MAX_ADAPTIVE_INTERVAL))
            .max(CUTS_PER_READ_TIMEOUT * period)
    }
}

/// What a home asks of this partition, apart from the operations.
#[derive(Clone, Copy)]
struct ShareRequest {
    home: Address,
    step: ReadStep,
    max_result_bytes: u32,
    /// The share waits for the intents that may commit at or below this.
    timestamp: CommitTimestamp,
    /// The client of a read that has no other share and is at home here. It gets the results directly.
    caller: Option<Caller>,
}

/// The partition of a share, its home, and the pass of its read.
type ShareId = (PartitionId, PartitionId, AttemptId);

/// A read whose only share has held the response.
pub(crate) struct AnsweredRead {
    pub attempt: AttemptId,
    pub was_busy: bool,
    pub result_bytes: usize,
}

struct WaitingShare {
    request: ShareRequest,
    operations: SmallVec<[u8; 64]>,
    waiter: Option<WaiterId>,
    /// The home has given up by then, or resends the request.
    deadline: Timestamp,
}

/// The shares of all primaries of one worker.
#[derive(Default)]
pub(crate) struct ReadShares {
    waiting: Slots<WaitingShare>,
    /// Those of `waiting`. A home resends a request whose answer is late.
    waiting_ids: FxHashSet<ShareId>,
    budget: ReadBudget,
    pub deciders: Deciders,
    /// The engine passes it to the home after each job.
    pub answered: Option<AnsweredRead>,
    results: Vec<u8>,
}

impl ReadShares {
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.waiting.get_item_count() == 0
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        home: Address,
        step: ReadStep,
        max_result_bytes: u32,
        operations: &[u8],
        caller: Option<Caller>,
    ) {
        if self.waiting_ids.contains(&(context.service.partition, home.partition, home.attempt)) {
            return;
        }
        // A `Prepare` would be refused as well.
        if let Err(error) = check_restored(context).and_then(|()| check_congestion(context)) {
            return context.send_message(home, ImmediateMessage::Read(ReadMessage::Failed(error)));
        }
        let Some(timestamp) = Self::admit_step(context, step) else {
            return send_answer(context, home, ReadMessage::Outdated);
        };
        let request = ShareRequest { home, step, max_result_bytes, timestamp, caller };
        self.run_share(context, request, operations, None);
    }

    /// Continues the share in `job.slot`, or drops it if it is overdue.
    pub fn run_job(&mut self, context: &mut Context, job: Job) {
        if self.waiting.get_item(job.partition, job.slot).is_some() {
            let share = self.remove_share(context.locks, job.partition, job.slot);
            if context.now < share.deadline {
                self.run_share(context, share.request, &share.operations, Some(share.deadline));
            }
        }
    }

    /// Passes a job for each overdue share to `schedule`.
    pub fn schedule_checks(&mut self, now: Timestamp, mut schedule: impl FnMut(Job)) {
        self.waiting.visit_items(|partition, slot, share| {
            if share.deadline <= now {
                schedule(Job { partition, slot, kind: JobKind::ResumeShare });
            }
        });
        stampede_base::shrink_buffer(&mut self.results);
    }

    /// Drops the partition's shares, and passes the home of each to `notify`.
    pub fn abandon_work(
        &mut self,
        locks: &mut LockManager,
        service: &mut PartitionService,
        mut notify: impl FnMut(&PartitionService, Address),
    ) {
        for slot in self.waiting.list_slots(service.partition) {
            let share = self.remove_share(locks, service.partition, slot);
            notify(service, share.request.home);
        }
    }

    /// Returns the timestamp of `step`, unless this primary cannot take it.
    fn admit_step(context: &mut Context, step: ReadStep) -> Option<CommitTimestamp> {
        match step {
            ReadStep::Probe => Some(context.issue_timestamp()),
            // The probe may have reached a deposed primary, which lacks acknowledged writes.
            ReadStep::ReadUnchanged(epoch, _) | ReadStep::ReadSnapshot(epoch, _)
                if epoch != context.service.epoch
                    && !is_mutated("snapshot-trusts-deposed-probe") =>
            {
                None
            }
            ReadStep::ReadUnchanged(..) if is_mutated("quiet-read-ignores-changes") => {
                Some(context.issue_timestamp())
            }
            ReadStep::ReadUnchanged(_, timestamp) => Some(timestamp),
            ReadStep::ReadSnapshot(_, timestamp) | ReadStep::ReadStale(timestamp) => {
                if !is_mutated("snapshot-closes-nothing") {
                    context.close_through(timestamp);
                }
                Some(timestamp)
            }
            // Nobody vouches for the commits that an earlier primary has applied.
            ReadStep::ReadCut(cut) => Some(cut.timestamp)
                .filter(|&timestamp| context.service.attach_timestamp <= timestamp),
        }
    }

    /// Answers `request`, or lets it wait. One that has waited passes its `deadline`.
    fn run_share(
        &mut self,
        context: &mut Context,
        request: ShareRequest,
        operations: &[u8],
        deadline: Option<Timestamp>,
    ) {
        let ShareRequest { home, step, max_result_bytes, timestamp, caller } = request;
        let (partition, accesses) =
            (context.service.partition, list_accesses(context.primary.get_state(), operations));
        let lowest_vote = context.locks.find_lowest_vote_among(partition, &accesses);
        let is_unchanged_required = matches!(step, ReadStep::ReadUnchanged(..));
        let answer = if is_unchanged_required && lowest_vote.is_some() {
            ReadMessage::Outdated
        } else if lowest_vote.is_some_and(|vote| vote < timestamp)
            && !(if step == ReadStep::Probe {
                is_mutated("probe-ignores-pending-intents")
            } else {
                is_mutated("read-ignores-pending-intents")
            })
        {
            return self.insert_share(context, request, operations, &accesses, deadline);
        } else if let ReadStep::ReadCut(cut) = step
            && !self.deciders.are_members(cut, &context.messenger.turn.cuts)
        {
            ReadMessage::Outdated
        } else if step == ReadStep::Probe {
            // The other partitions act on these values before they leave here under R2.
            let is_quiet = lowest_vote.is_none() && context.messenger.turn.try_expose_clock();
            ReadMessage::Probed { epoch: context.service.epoch, is_quiet }
        } else {
            context.sample_accesses(&accesses);
            let results = &mut self.results;
            match read_rows(context, operations, &accesses, timestamp, max_result_bytes, results) {
                Ok(reading) if reading.has_later_changes && is_unchanged_required => {
                    ReadMessage::Outdated
                }
                Ok(Reading { failure: Some(error), is_failure_ordered: true, .. }) => {
                    write_failure_result(results, &error);
                    ReadMessage::Results { was_busy: false, results }
                }
                Ok(reading) => reading.failure.map_or_else(
                    || {
                        let was_busy = reading.has_later_changes || deadline.is_some();
                        ReadMessage::Results { was_busy, results }
                    },
                    ReadMessage::Failed,
                ),
                Err(Obstacle::ShortHistory | Obstacle::OverdueRow) => ReadMessage::Outdated,
                Err(Obstacle::OverdueRange | Obstacle::LargeRows) => ReadMessage::NeedsLocks,
            }
        };
        match (caller, answer) {
            (Some(caller), ReadMessage::Results { was_busy, results })
                if !is_failure_result(results) =>
            {
                caller.hold_commit(&mut context.primary, results, timestamp);
                self.answered = Some(AnsweredRead {
                    attempt: home.attempt,
                    was_busy,
                    result_bytes: results.len(),
                });
            }
            (_, answer) => send_answer(context, home, answer),
        }
    }

    fn insert_share(
        &mut self,
        context: &mut Context,
        request: ShareRequest,
        operations: &[u8],
        accesses: &[Access],
        deadline: Option<Timestamp>,
    ) {
        let (partition, slot) = (context.service.partition, self.waiting.get_next_slot());
        let reader = Requester { partition, ..Requester::default() };
        let is_stalled = (accesses.iter())
            .any(|access| context.locks.test_holders(access, &reader) == Verdict::Stalled);
        let byte_count = compute_read_bytes(1, operations.len());
        if let Err(error) = self.budget.charge_bytes(context, byte_count, is_stalled) {
            return send_answer(context, request.home, ReadMessage::Failed(error));
        }
        self.waiting_ids.insert((partition, request.home.partition, request.home.attempt));
        let job = Job { partition, slot, kind: JobKind::ResumeShare };
        let waiter = Some(context.locks.await_resolutions(accesses, request.timestamp, job));
        let deadline = deadline.unwrap_or(context.now + ISOLATION_DELAY);
        let share = WaitingShare {
            request,
            operations: SmallVec::from_slice(operations),
            waiter,
            deadline,
        };
        self.waiting.insert_item(partition, share);
    }

    fn remove_share(
        &mut self,
        locks: &mut LockManager,
        partition: PartitionId,
        slot: Slot,
    ) -> WaitingShare {
        let mut share = self.waiting.take_item(slot);
        let home = share.request.home;
        self.waiting_ids.remove(&(partition, home.partition, home.attempt));
        locks.remove_waiter(&mut share.waiter);
        self.budget.release_bytes(compute_read_bytes(1, share.operations.len()));
        share
    }
}

/// Returns the row or the whole range of each of `operations`.
fn list_accesses<'a>(state: &PartitionState, operations: &'a [u8]) -> SmallVec<[Access<'a>; 2]> {
    let rows = state.get_store(Space::Rows);
    let mut accesses = SmallVec::new();
    for operation in iterate_operations(operations) {
        let key = Key { group: operation.group, sort_key: operation.sort_key };
        let mut access = Access::new(key, rows.hash_group(key.group), Mode::Read);
        access.range = operation.get_scan().map(|scan| {
            let end = if is_mutated("range-ignores-pending-inserts") {
                Some([scan.start, &[0]].concat())
            } else {
                scan.end.map(<[u8]>::to_vec)
            };
            Box::new(KeyRange { start: scan.start.to_vec(), end })
        });
        accesses.push(access);
    }
    accesses
}

fn send_answer(context: &mut Context, home: Address, answer: ReadMessage) {
    if matches!(answer, ReadMessage::Results { .. } | ReadMessage::Failed(_)) {
        context.hold_message(home, GatedMessage::Read(answer));
    } else {
        context.send_message(home, ImmediateMessage::Read(answer));
    }
}
