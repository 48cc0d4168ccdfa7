//! The work that waits for locks, and when it can go on.
//!
//! A waiter has a position in the queue of each of its locks, but only one of them, its *blocker*,
//! wakes it. So a release tests only the waiters that it may have freed.

use std::collections::VecDeque;

use slab::Slab;
use smallvec::SmallVec;
use stampede_partition::execution::Mode;
use stampede_protocol::time::CommitTimestamp;

use super::addition::ClaimNumber;
use super::lock_table::{LockId, LockTable};
use super::wait_queue::{WaitQueue, WaiterClass, WaiterId};
use super::{Requester, Verdict};
use crate::job::Job;

/// The number of empty queues that are kept for reuse.
const MAX_SPARE_QUEUE_COUNT: usize = 256;

/// One lock that a waiter needs.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub lock: LockId,
    pub mode: Mode,
    /// Escrow bounds block the waiter, so it also waits for holders of compatible modes.
    pub awaits_escrow: bool,
    /// For a passive read, the last claim before its arrival.
    pub passive_after: Option<ClaimNumber>,
    /// For a read at a timestamp, which waits only for the intents with lower votes (R27).
    pub read_timestamp: Option<CommitTimestamp>,
}

impl Demand {
    pub fn new(lock: LockId, mode: Mode) -> Self {
        Self { lock, mode, awaits_escrow: false, passive_after: None, read_timestamp: None }
    }

    /// Returns the mode in which the waiter holds back younger requesters.
    pub fn get_queue_mode(&self) -> Mode {
        if self.awaits_escrow { Mode::Write } else { self.mode }
    }

    fn get_class(&self, requester: &Requester) -> WaiterClass {
        if self.read_timestamp.is_some() {
            return WaiterClass::TIMESTAMPED;
        }
        if self.passive_after.is_some() {
            return WaiterClass::PASSIVE;
        }
        if self.awaits_escrow || requester.reservation.is_some() {
            return WaiterClass::INDIVIDUAL;
        }
        WaiterClass::new(self.mode, requester.must_queue())
    }

    /// Escrow bounds need a new execution, and are not tested.
    fn test_locks(&self, table: &LockTable, requester: &Requester) -> Verdict {
        let lock = &table[self.lock];
        // After a different addition, a passive read is woken to queue like any other.
        if self.passive_after.is_some_and(|number| {
            lock.permits_passive_read(number) || !lock.addition.is_unchanged_since(number)
        }) {
            return Verdict::Free;
        }
        let mut verdict = Verdict::Free;
        table.visit_overlapping(self.lock, |id| {
            verdict = verdict.max(match (self.read_timestamp, table[id].get_lowest_vote()) {
                (None, _) => table[id].test_mode(self.mode, requester),
                (Some(timestamp), Some(vote)) if vote < timestamp => Verdict::Blocked,
                (Some(_), _) => Verdict::Free,
            });
        });
        verdict
    }
}

pub(super) struct Waiter {
    job: Job,
    pub requester: Requester,
    pub demands: SmallVec<[Demand; 2]>,
    /// The index of the demand that wakes the waiter. `None` once it is woken, and for a waiter that
    /// only keeps its position.
    blocker_index: Option<usize>,
    /// A stalled waiter holds nobody back and wounds nobody. A passive read stays so.
    pub is_stalled: bool,
}

impl Waiter {
    /// Returns the lock of a passive read, and the last claim before its arrival.
    pub fn get_passive_read(&self) -> Option<(LockId, ClaimNumber)> {
        let demand = self.demands.first()?;
        Some((demand.lock, demand.passive_after?))
    }
}

#[derive(Default)]
pub(super) struct Waiters {
    waiters: Slab<Waiter>,
    /// The locks whose blocked waiters are to be tested.
    changed_locks: Vec<LockId>,
    /// The woken waiters that keep no locks, and the others. The first delay nobody, and go first.
    woken_jobs: [VecDeque<Job>; 2],
    #[expect(clippy::vec_box, reason = "a queue moves between the pool and a lock as a pointer")]
    spare_queues: Vec<Box<WaitQueue>>,
}

impl Waiters {
    pub fn get_waiter(&self, id: WaiterId) -> &Waiter {
        &self.waiters[id.0 as usize]
    }

    pub fn count_demands(&self) -> usize {
        self.waiters.iter().map(|(_, waiter)| waiter.demands.len()).sum()
    }

    /// Adds a stalled waiter without a blocker. It is already counted as a user of its locks.
    pub fn insert_waiter(
        &mut self,
        table: &mut LockTable,
        job: Job,
        requester: Requester,
        demands: SmallVec<[Demand; 2]>,
    ) -> WaiterId {
        for demand in &demands {
            let queue = &mut table[demand.lock].queue;
            queue
                .get_or_insert_with(|| self.spare_queues.pop().unwrap_or_default())
                .waiter_count += 1;
        }
        let waiter = Waiter { job, requester, demands, blocker_index: None, is_stalled: true };
        WaiterId(self.waiters.insert(waiter) as u32)
    }

    pub fn remove_waiter(&mut self, table: &mut LockTable, id: WaiterId) {
        self.set_blocker(table, id, None);
        self.withdraw_ranks(table, id);
        for demand in self.waiters.remove(id.0 as usize).demands {
            get_queue(table, demand.lock).waiter_count -= 1;
            let queue = table[demand.lock].queue.take_if(|queue| queue.waiter_count == 0);
            if let Some(mut queue) = queue
                && self.spare_queues.len() < MAX_SPARE_QUEUE_COUNT
            {
                queue.is_changed = false;
                self.spare_queues.push(queue);
            }
            table.remove_user(demand.lock);
        }
    }

    /// Makes a stalled waiter hold back younger requesters. Passes each demand of which it is now
    /// the oldest waiter to `visit`.
    pub fn publish_ranks(
        &mut self,
        table: &mut LockTable,
        id: WaiterId,
        mut visit: impl FnMut(&LockTable, &Demand),
    ) {
        let waiter = &mut self.waiters[id.0 as usize];
        if waiter.get_passive_read().is_none() && std::mem::take(&mut waiter.is_stalled) {
            for demand in &waiter.demands {
                let queue = get_queue(table, demand.lock);
                if queue.insert_rank(demand.get_queue_mode(), waiter.requester.rank) {
                    visit(table, demand);
                }
            }
        }
    }

    /// Makes a waiter stalled.
    pub fn withdraw_ranks(&mut self, table: &mut LockTable, id: WaiterId) {
        let waiter = &mut self.waiters[id.0 as usize];
        if !std::mem::replace(&mut waiter.is_stalled, true) {
            for demand in &waiter.demands {
                let queue = get_queue(table, demand.lock);
                if queue.remove_rank(demand.get_queue_mode(), waiter.requester.rank) {
                    record_change(table, &mut self.changed_locks, demand.lock);
                }
            }
        }
    }

    /// Tests all demands of a waiter. Returns the worst verdict.
    pub fn test_waiter(&self, table: &LockTable, id: WaiterId) -> Verdict {
        let Waiter { requester, demands, .. } = self.get_waiter(id);
        demands.iter().map(|demand| demand.test_locks(table, requester)).max().unwrap_or_default()
    }

    /// Gives a new waiter its blocker, or wakes it if nothing blocks it.
    pub fn block_waiter(&mut self, table: &mut LockTable, id: WaiterId) {
        match self.get_waiter(id).demands.iter().position(|demand| demand.awaits_escrow) {
            Some(index) => self.set_blocker(table, id, Some(index)),
            None => drop(self.advance_waiter(table, id)),
        }
    }

    /// Wakes a waiter that has a blocker, unless a lock still blocks it.
    pub fn retest_waiter(&mut self, table: &mut LockTable, id: WaiterId) {
        if self.get_waiter(id).blocker_index.is_some() {
            self.advance_waiter(table, id);
        }
    }

    /// Has the waiters of the locks that overlap `lock` tested.
    #[inline]
    pub fn record_change(&mut self, table: &mut LockTable, lock: LockId) {
        if !self.waiters.is_empty() {
            record_change(table, &mut self.changed_locks, lock);
        }
    }

    #[inline]
    pub fn has_jobs(&self) -> bool {
        !self.changed_locks.is_empty() || self.woken_jobs.iter().any(|jobs| !jobs.is_empty())
    }

    /// Returns the next waiter that no lock blocks. It keeps its positions until it is removed.
    pub fn poll_job(&mut self, table: &mut LockTable) -> Option<Job> {
        loop {
            if let Some(job) = self.woken_jobs.iter_mut().find_map(VecDeque::pop_front) {
                return Some(job);
            }
            let lock = self.changed_locks.pop()?;
            self.wake_waiters(table, lock);
        }
    }

    /// Frees the memory that a burst has left.
    pub fn release_memory(&mut self) {
        if self.waiters.capacity() > 16 * self.waiters.len().max(MAX_SPARE_QUEUE_COUNT) {
            self.waiters.shrink_to_fit();
            self.spare_queues.clear();
        }
    }

    fn wake_waiters(&mut self, table: &mut LockTable, lock: LockId) {
        let Some(queue) = table.get_lock_mut(lock).and_then(|lock| lock.queue.as_mut()) else {
            return;
        };
        queue.is_changed = false;
        for class in WaiterClass::iterate_all() {
            let mut position = 0;
            while let Some(id) = get_queue(table, lock).get_blocked_waiter(class, position) {
                if !self.advance_waiter(table, id) {
                    position += 1;
                    if class != WaiterClass::INDIVIDUAL {
                        break;
                    }
                }
            }
        }
    }

    /// Moves a waiter to its next blocker, or else wakes it. Returns false if its blocker stays.
    fn advance_waiter(&mut self, table: &mut LockTable, id: WaiterId) -> bool {
        let Waiter { job, ref requester, ref demands, blocker_index, .. } = *self.get_waiter(id);
        let start = blocker_index.unwrap_or(0);
        let next_index = (start..demands.len())
            .chain(0..start)
            .find(|&index| demands[index].test_locks(table, requester) != Verdict::Free);
        if next_index.is_none() {
            self.woken_jobs[usize::from(requester.keeps_locks)].push_back(job);
        } else if next_index == blocker_index {
            return false;
        }
        self.set_blocker(table, id, next_index);
        true
    }

    fn set_blocker(&mut self, table: &mut LockTable, id: WaiterId, index: Option<usize>) {
        let Waiter { requester, demands, blocker_index, .. } = &mut self.waiters[id.0 as usize];
        if let Some(old) = std::mem::replace(blocker_index, index).map(|index| demands[index]) {
            let queue = get_queue(table, old.lock);
            queue.remove_blocked_waiter(old.get_class(requester), requester.rank, id);
        }
        if let Some(new) = index.map(|index| demands[index]) {
            let queue = get_queue(table, new.lock);
            queue.insert_blocked_waiter(new.get_class(requester), requester.rank, id);
        }
    }
}

fn get_queue(table: &mut LockTable, lock: LockId) -> &mut WaitQueue {
    table[lock].queue.as_mut().expect("a lock with a waiter has a queue")
}

fn record_change(table: &mut LockTable, changed_locks: &mut Vec<LockId>, lock: LockId) {
    let start = changed_locks.len();
    table.visit_overlapping(lock, |id| {
        if table[id].queue.as_ref().is_some_and(|queue| !queue.is_changed) {
            changed_locks.push(id);
        }
    });
    changed_locks[start..].iter().for_each(|&id| get_queue(table, id).is_changed = true);
}
