//! Concurrency control for all partitions of one worker: locks, escrow and wound-wait (R13, R14, R20).
//!
//! All of it is derived state. A new primary rebuilds its part from the replicated intents.

mod addition;
mod client_clock;
mod escrow;
mod holders;
mod lock;
mod lock_table;
mod rank;
mod requester;
mod target;
#[cfg(test)]
mod tests;
mod wait_queue;
mod waiters;

use std::time::Duration;

use smallvec::smallvec;
use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, Execution, Mode};
use stampede_store::GroupHash;

use stampede_protocol::id::PartitionId;
use stampede_protocol::time::CommitTimestamp;

pub(crate) use self::client_clock::ClientClock;
use self::holders::Holders;
pub(crate) use self::holders::{HeldLocks, Holder};
use self::lock_table::LockTable;
pub(crate) use self::rank::{Rank, compute_deferred_order, compute_holder_order, compute_order};
pub(crate) use self::requester::{Requester, Verdict};
use self::wait_queue::WaiterClass;
pub(crate) use self::wait_queue::WaiterId;
use self::waiters::{Demand, Waiters};
use crate::job::{Job, JobKind};

/// The age from which a holder that has reserved its rows yields to an older queued reservation. Such a
/// waiter is usually the holder's scheduled successor, and only rarely part of a deadlock.
const SUCCESSOR_GRACE_PERIOD: Duration = Duration::from_millis(30);
/// What testing one lock adds to the work of an execution.
const WORK_BYTES_PER_LOCK: usize = 64;

/// The locks of one worker, their holders and their waiters.
#[derive(Default)]
pub(crate) struct LockManager {
    table: LockTable,
    holders: Holders,
    waiters: Waiters,
    /// For the intents that have begun to block an older waiter.
    wound_jobs: Vec<Job>,
}

impl LockManager {
    /// The memory that one holder of a lock of its own occupies.
    pub const BYTES_PER_LOCK: usize = size_of::<lock::Lock>() + size_of::<holders::Claim>();

    /// Tests whether `requester` can perform the accesses of `execution`, or report its failure. Every
    /// addition passes this test first, so it is recorded here.
    #[inline]
    pub fn test_execution(&mut self, execution: &mut Execution, requester: &Requester) -> Verdict {
        let is_locked = |access| self.table.has_group(requester.locate_access(access).0);
        if execution.get_accesses().iter().any(is_locked) {
            self.test_locks(execution, requester)
        } else {
            Verdict::Free
        }
    }

    #[inline(never)]
    fn test_locks(&mut self, execution: &mut Execution, requester: &Requester) -> Verdict {
        let is_failure = execution.has_failed();
        let requester =
            Requester { keeps_locks: requester.keeps_locks && !is_failure, ..*requester };
        let mut verdict = Verdict::Free;
        let mut lock_count = 0;
        for access in execution.get_accesses() {
            let (group, extent) = requester.locate_access(access);
            let mut row_lock = None;
            self.table.visit_extent(group, extent, |id| {
                let lock = &self.table[id];
                lock_count += 1;
                if lock.range.is_none() {
                    row_lock = Some(id);
                }
                verdict = verdict.max(lock.test_mode(access.mode, &requester));
                if !lock.can_admit_fields(access, is_failure) {
                    verdict = verdict.max(lock.test_holders(Mode::Write, &requester));
                }
            });
            if let Some(id) = row_lock.filter(|_| access.mode == Mode::Add)
                && (requester.keeps_locks || !is_mutated("passive-read-ignores-local-additions"))
                && (self.table[id].addition)
                    .record_fields(access.get_escrow_fields(), self.holders.next_number)
                && self.table[id].has_blocked_waiter(WaiterClass::PASSIVE)
            {
                self.waiters.record_change(&mut self.table, id);
            }
        }
        execution.add_work(lock_count * WORK_BYTES_PER_LOCK);
        if verdict != Verdict::Free && self.can_read_passively(execution, &requester) {
            return Verdict::Free;
        }
        verdict
    }

    /// Returns whether no intent and no reservation but that of `requester` conflicts with `access`.
    pub fn is_row_free(&self, access: &Access, requester: &Requester) -> bool {
        self.test_holders(access, requester) == Verdict::Free
    }

    /// Returns whether `requester` may take the mode of `access`, given the holders and the older waiters.
    pub fn can_take_lock(&self, access: &Access, requester: &Requester) -> bool {
        let (group, extent) = requester.locate_access(access);
        let mut is_free = true;
        self.table.visit_extent(group, extent, |id| {
            is_free &= self.table[id].test_mode(access.mode, requester) == Verdict::Free;
        });
        is_free
    }

    /// Tests the mode of `access` against the intents, and the reservations but that of `requester`.
    pub fn test_holders(&self, access: &Access, requester: &Requester) -> Verdict {
        let (group, extent) = requester.locate_access(access);
        let mut verdict = Verdict::Free;
        self.table.visit_extent(group, extent, |id| {
            verdict = verdict.max(self.table[id].test_holders(access.mode, requester));
        });
        verdict
    }

    /// Returns whether a reservation that is older than `requester` is held or queued for the row of
    /// `access`.
    pub fn has_reservation(&self, access: &Access, requester: &Requester) -> bool {
        let (group, extent) = requester.locate_access(access);
        let mut is_found = false;
        self.table.visit_extent(group, extent, |id| {
            let lock = &self.table[id];
            let is_older =
                |claim: &holders::Claim| claim.mode == Mode::Reserve && claim.rank < requester.rank;
            is_found |= lock.range.is_none()
                && (lock.has_older_waiter(&[Mode::Reserve], requester.rank)
                    || lock.holder_counts[Mode::Reserve as usize] > 0
                        && self.holders.iterate_claims(lock).any(is_older));
        });
        is_found
    }

    /// Returns whether the oldest waiter for the row and the mode of `access` has the rank of `requester`.
    pub fn is_first_waiter(&self, access: &Access, requester: &Requester) -> bool {
        let (group, extent) = requester.locate_access(access);
        let mut is_found = false;
        self.table.visit_extent(group, extent, |id| {
            let queue = self.table[id].queue.as_deref();
            is_found |=
                queue.is_some_and(|queue| queue.get_oldest_rank(access.mode) == requester.rank);
        });
        is_found
    }

    /// Returns the lowest vote of the intents that may write a row of `accesses`.
    pub fn find_lowest_vote_among(
        &self,
        partition: PartitionId,
        accesses: &[Access],
    ) -> Option<CommitTimestamp> {
        let mut lowest = None;
        self.visit_locks(partition, accesses, |lock| {
            lowest = lowest.into_iter().chain(lock.get_lowest_vote()).min();
        });
        lowest
    }

    /// Has `job` run once no intent with a vote below `timestamp` may write a row of `accesses`. The waiter
    /// holds nobody back.
    pub fn await_resolutions(
        &mut self,
        accesses: &[Access],
        timestamp: CommitTimestamp,
        job: Job,
    ) -> WaiterId {
        let requester = Requester {
            partition: job.partition,
            rank: Rank::from_order(timestamp.0),
            ..Requester::default()
        };
        let create_demand = |access: &Access| {
            let (group, extent) = requester.locate_access(access);
            let lock = self.table.add_user(group, extent);
            Demand { read_timestamp: Some(timestamp), ..Demand::new(lock, Mode::Read) }
        };
        let demands = accesses.iter().map(create_demand).collect();
        let waiter = self.waiters.insert_waiter(&mut self.table, job, requester, demands);
        self.block_waiter(waiter);
        waiter
    }

    /// Returns whether a read at a timestamp waits on a row that the intent of `held` writes.
    pub fn has_waiting_read(&self, held: &HeldLocks) -> bool {
        let mut is_found = false;
        for (id, claim) in self.holders.iterate_held(held) {
            if matches!(claim.mode, Mode::Add | Mode::Write) {
                self.table.visit_overlapping(id, |other| {
                    is_found |= self.table[other].has_blocked_waiter(WaiterClass::TIMESTAMPED);
                });
            }
        }
        is_found
    }

    /// Lets the reads at or below `timestamp` pass the intent of `held`, which can only commit above it (R82).
    pub fn raise_vote(&mut self, held: &HeldLocks, timestamp: CommitTimestamp) {
        self.holders.raise_vote(&mut self.table, held, timestamp, |table, id| {
            self.waiters.record_change(table, id);
        });
    }

    #[inline]
    fn visit_locks(
        &self,
        partition: PartitionId,
        accesses: &[Access],
        mut visit: impl FnMut(&lock::Lock),
    ) {
        for access in accesses {
            let (group, extent) =
                Requester { partition, ..Requester::default() }.locate_access(access);
            self.table.visit_extent(group, extent, |id| visit(&self.table[id]));
        }
    }

    /// Adds the locks of `execution` to `held`.
    #[inline]
    pub fn acquire_locks(
        &mut self,
        execution: &Execution,
        requester: &Requester,
        holder: Holder,
        held: &mut HeldLocks,
    ) {
        for access in execution.get_accesses() {
            self.acquire_lock(access, requester, holder, held);
        }
    }

    /// Adds the lock of `access` to `held`.
    #[inline(always)]
    pub fn acquire_lock(
        &mut self,
        access: &Access,
        requester: &Requester,
        holder: Holder,
        held: &mut HeldLocks,
    ) {
        let (group, extent) = requester.locate_access(access);
        let id = self.table.add_user(group, extent);
        self.holders.add_claim(&mut self.table, id, access, holder, requester, held);
    }

    #[inline]
    pub fn release_locks(&mut self, held: &mut HeldLocks) {
        self.set_stalled(held, false);
        while let Some((id, mode)) = self.holders.pop_claim(&mut self.table, held) {
            let lock = &self.table[id];
            // Among hundreds of adds, only the last one unblocks a reader that holds them back.
            if self.table.may_have_waiters(id)
                && (lock.holder_counts[mode as usize] == 0
                    || lock.has_blocked_waiter(WaiterClass::PASSIVE)
                    || lock.has_blocked_waiter(WaiterClass::TIMESTAMPED)
                    || lock.has_blocked_waiter(WaiterClass::INDIVIDUAL))
            {
                self.waiters.record_change(&mut self.table, id);
            }
            self.table.remove_user(id);
        }
    }

    /// Records whether the home of the intent that owns `held` has stopped answering.
    #[inline]
    pub fn set_stalled(&mut self, held: &mut HeldLocks, is_stalled: bool) {
        self.holders.set_stalled(&mut self.table, held, is_stalled);
    }

    /// Returns whether an older waiter needs one of the locks of `held`, which were taken `age` ago.
    pub fn has_older_waiter(&self, held: &HeldLocks, age: Duration) -> bool {
        let mut is_found = false;
        for (id, claim) in self.holders.iterate_held(held) {
            let modes = match claim.mode.get_conflicts() {
                [others @ .., Mode::Reserve]
                    if claim.was_reserved && age < SUCCESSOR_GRACE_PERIOD =>
                {
                    others
                }
                modes => modes,
            };
            self.table.visit_overlapping(id, |other| {
                is_found |= self.table[other].has_older_waiter(modes, claim.rank);
            });
        }
        is_found
    }

    /// Gives `requester` a position in the queue of each lock of `execution`, in place of those of
    /// `waiter`. Unless `is_stalled`, it holds back younger requesters and wounds younger holders.
    pub fn enqueue_waiter(
        &mut self,
        waiter: &mut Option<WaiterId>,
        execution: &Execution,
        requester: Requester,
        job: Job,
        is_stalled: bool,
    ) -> WaiterId {
        let create_demand = |access: &Access| {
            let (group, extent) = requester.locate_access(access);
            let lock = self.table.add_user(group, extent);
            let awaits_escrow = !self.table[lock].can_admit_fields(access, execution.has_failed());
            // The holder is likely to create the field. As writers, its waiters would take turns.
            let will_add = access.creates_field
                && access.mode == Mode::Write
                && self.table[lock].test_mode(Mode::Add, &requester) != Verdict::Free;
            let mode = if will_add { Mode::Add } else { access.mode };
            Demand { awaits_escrow, ..Demand::new(lock, mode) }
        };
        let demands = execution.get_accesses().iter().map(create_demand).collect();
        let id = self.waiters.insert_waiter(&mut self.table, job, requester, demands);
        if !is_stalled {
            self.publish_ranks(id);
        }
        // The new positions come first, so that the old ones free nobody.
        self.remove_waiter(waiter);
        *waiter.insert(id)
    }

    /// Queues the blocked `execution` as a [passive read](addition), if it only reads one row whose
    /// pending additions are all equal. It must be a whole transaction.
    pub fn enqueue_passive_read(
        &mut self,
        execution: &Execution,
        requester: Requester,
        job: Job,
    ) -> Option<WaiterId> {
        let (group, extent) = requester.locate_access(get_single_read(execution)?);
        let id = self.table.add_user(group, extent);
        let lock = &self.table[id];
        if !lock.has_equal_additions() {
            self.table.remove_user(id);
            return None;
        }
        let number = self.holders.next_number - 1;
        let demand = Demand { passive_after: Some(number), ..Demand::new(id, Mode::Read) };
        let requester = Requester { rank: Rank::from_order(number), ..requester };
        let waiter = self.waiters.insert_waiter(&mut self.table, job, requester, smallvec![demand]);
        self.block_waiter(waiter);
        Some(waiter)
    }

    /// Returns whether the waiter `id` only awaits the turn of its mode on rows that it can share.
    pub fn awaits_shared_locks(&self, id: WaiterId) -> bool {
        self.waiters.get_waiter(id).demands.iter().all(|demand| {
            demand.get_queue_mode() != Mode::Write
                && self.table[demand.lock].holder_counts[Mode::Reserve as usize] == 0
        })
    }

    /// Has the job of the new waiter `id` run once no lock blocks it.
    pub fn block_waiter(&mut self, id: WaiterId) {
        self.waiters.block_waiter(&mut self.table, id);
    }

    #[inline]
    pub fn remove_waiter(&mut self, waiter: &mut Option<WaiterId>) {
        if let Some(id) = waiter.take() {
            self.waiters.remove_waiter(&mut self.table, id);
        }
    }

    /// Follows the changes that wake no waiter: holders that have stalled or recovered, and values
    /// that have changed without a lock. Returns whether a stalled intent blocks the waiter.
    pub fn refresh_waiter(&mut self, id: WaiterId) -> bool {
        let is_stalled = self.waiters.test_waiter(&self.table, id) == Verdict::Stalled
            || self.waiters.get_waiter(id).demands.iter().any(|demand| {
                demand.awaits_escrow && self.table[demand.lock].stalled_counts != [0; _]
            });
        if is_stalled {
            self.waiters.withdraw_ranks(&mut self.table, id);
        } else {
            self.publish_ranks(id);
        }
        self.waiters.retest_waiter(&mut self.table, id);
        is_stalled
    }

    #[inline]
    pub fn has_jobs(&self) -> bool {
        !self.wound_jobs.is_empty() || self.waiters.has_jobs()
    }

    /// Returns the next waiter to resume or intent to wound.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.waiters.poll_job(&mut self.table).or_else(|| self.wound_jobs.pop())
    }

    /// Starts to load what the release of `held` accesses.
    #[inline]
    pub fn prefetch_held(&self, held: &HeldLocks) {
        self.holders.prefetch_held(&self.table, held);
    }

    /// Starts to load what a test of the rows whose group has `hash` reads first.
    #[inline(always)]
    pub fn prefetch_group(&self, hash: GroupHash) {
        self.table.prefetch_group(hash);
    }

    /// Frees the memory that a burst has left.
    pub fn release_memory(&mut self) {
        self.table.release_memory();
        self.holders.release_memory();
        self.waiters.release_memory();
    }

    /// Panics unless the counts of each lock match its holders and waiters, and its holders can share it.
    pub fn check_invariants(&self) {
        let mut user_count = 0;
        for lock in self.table.iterate_locks() {
            let mut holder_counts = [0; Mode::ALL.len()];
            self.holders
                .iterate_claims(lock)
                .for_each(|claim| holder_counts[claim.mode as usize] += 1);
            assert_eq!(lock.holder_counts, holder_counts, "holders of {:?}", lock.group);
            let [read_count, guard_count, add_count, write_count, _] = holder_counts;
            assert!(
                (read_count == 0 || add_count == 0)
                    && (write_count == 0
                        || write_count + read_count + guard_count + add_count == 1),
                "conflicting intents {holder_counts:?} hold a row of {:?}",
                lock.group
            );
            let waiter_count = lock.queue.as_ref().map_or(0, |queue| queue.waiter_count);
            assert_eq!(lock.user_count, holder_counts.iter().sum::<u32>() + waiter_count);
            user_count += lock.user_count as usize;
        }
        assert_eq!(user_count, self.holders.count_claims() + self.waiters.count_demands());
    }

    fn can_read_passively(&self, execution: &Execution, requester: &Requester) -> bool {
        let read = requester.waiter.and_then(|id| self.waiters.get_waiter(id).get_passive_read());
        read.is_some_and(|(lock, number)| self.table[lock].permits_passive_read(number))
            && get_single_read(execution).is_some()
    }

    /// An older waiter of the same mode has already wounded every younger holder, so only the oldest
    /// one looks for them.
    fn publish_ranks(&mut self, id: WaiterId) {
        let Requester { partition, rank, .. } = self.waiters.get_waiter(id).requester;
        self.waiters.publish_ranks(&mut self.table, id, |table, demand| {
            let conflicts = demand.get_queue_mode().get_conflicts();
            table.visit_overlapping(demand.lock, |other| {
                if table[other].youngest_rank <= rank {
                    return;
                }
                for claim in self.holders.iterate_claims(&table[other]) {
                    if let Some(slot) = claim.intent
                        && claim.rank > rank
                        && conflicts.contains(&claim.mode)
                    {
                        self.wound_jobs.push(Job { partition, slot, kind: JobKind::WoundIntent });
                    }
                }
            });
        });
    }
}

/// Returns the only access of `execution`, if it has succeeded and reads one row.
fn get_single_read<'a, 'input>(execution: &'a Execution<'input>) -> Option<&'a Access<'input>> {
    let [access] = execution.get_accesses() else { return None };
    (access.mode == Mode::Read && access.range.is_none() && !execution.has_failed())
        .then_some(access)
}
