//! A partition's share of a read that takes no locks (R77, R83). It waits for earlier writes, but holds none back,
//! and logs nothing.

mod evaluation;
mod follower;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_partition::execution::Access;
use stampede_protocol::commit::{AttemptId, ReadMessage, ReadRequest};
use stampede_protocol::id::PartitionId;
use stampede_protocol::result::write_failure_result;
use stampede_protocol::time::Timestamp;

use self::evaluation::Failure;
pub(crate) use self::evaluation::{Obstacle, list_accesses, read_rows};
pub use self::follower::FollowerCopy;
use crate::admission::check_congestion;
use crate::bulk_requests::check_restored;
use crate::concurrency::{LockManager, Requester, Verdict, WaiterId};
use crate::context::Context;
use crate::job::{Job, JobKind};
use crate::messenger::{Address, GatedMessage, ImmediateMessage};
use crate::read_budget::{ReadBudget, compute_read_bytes};
use crate::retry::ISOLATION_DELAY;
use crate::slots::{Slot, Slots};

/// The partition of a share, its home, and the pass of its read.
type ShareId = (PartitionId, PartitionId, AttemptId);

/// Returns whether an intent that conflicts with `accesses` has an unavailable home.
pub(crate) fn has_stalled_writer(context: &Context, accesses: &[Access]) -> bool {
    let reader = Requester { partition: context.service.partition, ..Requester::default() };
    accesses.iter().any(|access| context.locks.test_holders(access, &reader) == Verdict::Stalled)
}

struct WaitingShare {
    home: Address,
    /// The request without its operations.
    request: ReadRequest<'static>,
    operations: SmallVec<[u8; 64]>,
    waiter: Option<WaiterId>,
    /// The share is dropped then. A home that still waits resends the request.
    deadline: Timestamp,
}

/// The shares of all primaries of one worker.
#[derive(Default)]
pub(crate) struct ReadShares {
    waiting: Slots<WaitingShare>,
    /// Those of `waiting`. A home resends a request whose answer is late.
    waiting_ids: FxHashSet<ShareId>,
    budget: ReadBudget,
    results: Vec<u8>,
}

impl ReadShares {
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.waiting.get_item_count() == 0
    }

    /// Handles the `request` of `home`, whose message has raised the clock at least to its timestamp (R25).
    pub fn handle_request(&mut self, context: &mut Context, home: Address, request: ReadRequest) {
        if self.waiting_ids.contains(&(context.service.partition, home.partition, home.attempt)) {
            return;
        }
        // A `Prepare` would be refused as well.
        if let Err(error) = check_restored(context).and_then(|()| check_congestion(context)) {
            return context.send_message(home, ImmediateMessage::Read(ReadMessage::Failed(error)));
        }
        self.run_share(context, home, request, context.now + ISOLATION_DELAY);
    }

    /// Continues the share in `job.slot`, or drops it if it is overdue.
    pub fn run_job(&mut self, context: &mut Context, job: Job) {
        if self.waiting.get_item(job.partition, job.slot).is_some() {
            let WaitingShare { home, request, operations, deadline, .. } =
                self.remove_share(context.locks, job.partition, job.slot);
            if context.now < deadline {
                let request = ReadRequest { operations: &operations, ..request };
                self.run_share(context, home, request, deadline);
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

    /// Drops the shares of `partition`, and passes the home of each to `notify`.
    pub fn abandon_work(
        &mut self,
        locks: &mut LockManager,
        partition: PartitionId,
        mut notify: impl FnMut(Address),
    ) {
        for slot in self.waiting.list_slots(partition) {
            notify(self.remove_share(locks, partition, slot).home);
        }
    }

    /// Answers `request`, or lets it wait until `deadline`.
    fn run_share(
        &mut self,
        context: &mut Context,
        home: Address,
        request: ReadRequest,
        deadline: Timestamp,
    ) {
        let ReadRequest { mut timestamp, is_stale, max_result_bytes, operations } = request;
        let partition = context.service.partition;
        let accesses = list_accesses(context.primary.get_state(), operations);
        if is_stale && let Some(vote) = context.locks.find_lowest_vote_among(partition, &accesses) {
            timestamp = timestamp.min(vote);
        }
        let mut read_timestamp = timestamp;
        if is_mutated("read-at-each-clock") {
            read_timestamp = context.messenger.turn.commit_clock.get_latest();
        }
        let results = &mut self.results;
        let answer = match read_rows(
            context,
            operations,
            &accesses,
            read_timestamp,
            max_result_bytes,
            results,
        ) {
            Ok(None) => ReadMessage::Results { timestamp, results },
            // The home compares it with the results of the other partitions (R44).
            Ok(Some(Failure { error, is_ordered: true })) => {
                write_failure_result(results, &error);
                ReadMessage::Results { timestamp, results }
            }
            Ok(Some(Failure { error, .. })) => ReadMessage::Failed(error),
            Err(Obstacle::ShortHistory) => ReadMessage::Outdated,
            Err(Obstacle::OverdueRow) => ReadMessage::Overdue,
            Err(Obstacle::OverdueRange | Obstacle::LargeRows) => ReadMessage::NeedsLocks,
            Err(Obstacle::PendingWrite) => {
                let is_stalled = has_stalled_writer(context, &accesses);
                let byte_count = compute_read_bytes(1, operations.len());
                if let Err(error) = self.budget.charge_bytes(context, byte_count, is_stalled) {
                    let refusal = ImmediateMessage::Read(ReadMessage::Failed(error));
                    return context.send_message(home, refusal);
                }
                let slot = self.waiting.get_next_slot();
                let job = Job { partition, slot, kind: JobKind::ResumeShare };
                let share = WaitingShare {
                    home,
                    request: ReadRequest { timestamp, is_stale, max_result_bytes, operations: &[] },
                    operations: SmallVec::from_slice(operations),
                    waiter: Some(context.locks.await_resolutions(&accesses, read_timestamp, job)),
                    deadline,
                };
                self.waiting_ids.insert((partition, home.partition, home.attempt));
                self.waiting.insert_item(partition, share);
                return;
            }
        };
        if matches!(answer, ReadMessage::Results { .. } | ReadMessage::Failed(_))
            && !is_mutated("share-without-quorum-round")
        {
            context.hold_message(home, GatedMessage::Read(answer));
        } else {
            context.send_message(home, ImmediateMessage::Read(answer));
        }
    }

    fn remove_share(
        &mut self,
        locks: &mut LockManager,
        partition: PartitionId,
        slot: Slot,
    ) -> WaitingShare {
        let mut share = self.waiting.take_item(slot);
        self.waiting_ids.remove(&(partition, share.home.partition, share.home.attempt));
        locks.remove_waiter(&mut share.waiter);
        self.budget.release_bytes(compute_read_bytes(1, share.operations.len()));
        share
    }
}
