//! The lock table of one partition: who holds each row or range, and who waits for it.
//!
//! The table is derived state. A new primary rebuilds it from the replicated intents.

use std::time::Duration;

use hashbrown::HashTable;
use smallvec::SmallVec;
use stampede_store::prefetch::prefetch_prefix;

use super::escrow::{Ledger, Term};
use super::execution::Access;
use super::rank::Rank;
use super::target::{Mode, Target};

/// An empty table that has grown beyond this many slots frees them.
const MAX_IDLE_SLOT_COUNT: usize = 64;

/// The rows in this many first slots are found by a scan, and the others through a hash table.
const SCANNED_SLOT_COUNT: usize = 3;

/// The age of a holder from which it yields to an older queued reservation. Such a waiter is usually
/// the holder's scheduled successor, and only rarely part of a deadlock.
const SUCCESSOR_GRACE_PERIOD: Duration = Duration::from_millis(30);

type LockId = u32;

/// Who asks for access.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Requester {
    pub rank: Rank,
    /// Whether the requester would keep locks, and so must queue behind older waiters. One that
    /// executes at once delays nobody, and passes them.
    pub keeps_locks: bool,
    /// The reservation that the requester holds in this partition.
    pub reservation: Option<u64>,
}

/// Whether access is possible now. A larger value implies a longer wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    #[default]
    Free,
    Blocked,
    /// Blocked by an intent whose home does not answer.
    Stalled,
}

/// A reference to a lock, by a holder or a waiter.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    lock: LockId,
    mode: Mode,
    /// The waiter is blocked by escrow bounds, so it also waits for holders of compatible modes.
    awaits_escrow: bool,
}

pub(super) type Claims = SmallVec<[Claim; 3]>;

/// The locks of one intent or reservation.
#[derive(Debug, Default)]
pub(super) struct Holding {
    claims: Claims,
    terms: SmallVec<[(LockId, Term); 1]>,
    is_stalled: bool,
}

#[derive(Debug, Default)]
#[repr(C, align(64))]
struct Lock {
    /// The number of claims of holders and waiters. The slot is free at 0.
    claim_count: u32,
    waiter_count: u32,
    target: Target,
    /// The waiters for which the end of any holder may suffice.
    escrow_waiter_count: u32,
    /// Indexed by mode.
    holder_counts: [u32; Mode::ALL.len()],
    ledger: Ledger,
    /// `oldest_waiters` is valid only if this equals [`LockTable::queue_version`].
    queue_version: u64,
    /// Only a conflict reads the fields from here on, so they are not prefetched.
    reservation: Option<u64>,
    /// Both are indexed by mode.
    stalled_counts: [u32; Mode::ALL.len()],
    oldest_waiters: [Rank; Mode::ALL.len()],
}

impl Lock {
    fn test_holders(&self, mode: Mode, requester: &Requester) -> Verdict {
        let is_own = |other| other == Mode::Reserve && self.reservation == requester.reservation;
        let test_mode = |&other: &Mode| match self.holder_counts[other as usize] {
            0 => Verdict::Free,
            _ if is_own(other) => Verdict::Free,
            _ if self.stalled_counts[other as usize] > 0 => Verdict::Stalled,
            _ => Verdict::Blocked,
        };
        mode.get_conflicts().iter().map(test_mode).max().unwrap_or_default()
    }

    /// Applies the escrow bounds. A failure adds nothing, so it only has to be certain.
    fn can_admit_access(&self, access: &Access, is_failure: bool) -> bool {
        let admits_claim = |claim| {
            self.ledger.is_determined(claim) && (is_failure || self.ledger.can_admit_claim(claim))
        };
        !access.mode.uses_escrow() || access.fields.iter().all(admits_claim)
    }

    fn has_older_waiter(&self, modes: &[Mode], rank: Rank, queue_version: u64) -> bool {
        self.waiter_count > 0
            && self.queue_version == queue_version
            && modes.iter().any(|&mode| self.oldest_waiters[mode as usize] < rank)
    }
}

/// The locks of one partition.
#[derive(Debug, Default)]
pub(super) struct LockTable {
    used_slot_count: usize,
    /// A waiter may be able to proceed.
    has_released: bool,
    /// A holder may have an older waiter that it did not have before.
    has_older_waiters: bool,
    /// Advancing it invalidates the oldest waiters of every lock at once.
    queue_version: u64,
    slots: Vec<Lock>,
    /// The free slots after the scanned ones.
    free_slots: Vec<LockId>,
    rows: HashTable<LockId>,
    ranges: Vec<LockId>,
}

impl LockTable {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.used_slot_count == 0
    }

    /// Tests whether `requester` can use `target` in `mode`, apart from escrow bounds.
    pub fn test_target(&self, target: &Target, mode: Mode, requester: &Requester) -> Verdict {
        self.test_overlapping(target, self.find_row(target), mode, requester)
    }

    /// Tests whether `requester` can perform `access`, or with `is_failure` report that it fails.
    pub fn test_access(&self, access: &Access, is_failure: bool, requester: &Requester) -> Verdict {
        let row = self.find_row(&access.target);
        let verdict = self.test_overlapping(&access.target, row, access.mode, requester);
        match row.filter(|row| !row.can_admit_access(access, is_failure)) {
            Some(row) => verdict.max(row.test_holders(Mode::Write, requester)),
            None => verdict,
        }
    }

    /// Returns whether a reservation is held or queued for the row `target`.
    pub fn has_reservation(&self, target: &Target) -> bool {
        self.find_row(target).is_some_and(|lock| {
            lock.holder_counts[Mode::Reserve as usize] > 0
                || lock.has_older_waiter(&[Mode::Reserve], Rank::LAST, self.queue_version)
        })
    }

    /// Tests the claims of a waiter. Escrow bounds need a new execution, and are not tested.
    pub fn test_claims(&self, claims: &Claims, requester: &Requester) -> Verdict {
        let test_claim = |claim: &Claim| {
            let lock = self.get_lock(claim.lock);
            self.test_overlapping(&lock.target, Some(lock), claim.mode, requester)
        };
        claims.iter().map(test_claim).max().unwrap_or_default()
    }

    fn test_overlapping(
        &self,
        target: &Target,
        row: Option<&Lock>,
        mode: Mode,
        requester: &Requester,
    ) -> Verdict {
        // The waiters may be waiting for the requester's own reservation.
        let must_queue = requester.keeps_locks && requester.reservation.is_none();
        let mut verdict = Verdict::Free;
        self.visit_overlapping(target, row, |lock| {
            verdict = verdict.max(lock.test_holders(mode, requester));
            if must_queue
                && lock.has_older_waiter(mode.get_conflicts(), requester.rank, self.queue_version)
            {
                verdict = verdict.max(Verdict::Blocked);
            }
        });
        verdict
    }

    /// Visits the locks that overlap `target`. For a row, `row` is its own lock if it has one.
    fn visit_overlapping(&self, target: &Target, row: Option<&Lock>, mut visit: impl FnMut(&Lock)) {
        let overlaps = |lock: &&Lock| lock.claim_count > 0 && lock.target.overlaps(target);
        if target.is_row() {
            row.into_iter().for_each(&mut visit);
            self.ranges.iter().map(|&id| self.get_lock(id)).filter(overlaps).for_each(visit);
        } else {
            self.slots.iter().filter(overlaps).for_each(visit);
        }
    }

    /// Takes the locks of `accesses`, for an intent or for `reservation`.
    pub fn acquire(&mut self, accesses: &[Access], reservation: Option<u64>) -> Holding {
        let mut holding = Holding::default();
        for access in accesses {
            let id = self.add_claim(&access.target);
            let lock = &mut self.slots[id as usize];
            lock.holder_counts[access.mode as usize] += 1;
            if reservation.is_some() {
                lock.reservation = reservation;
            }
            if access.mode.uses_escrow() {
                let terms = access.fields.iter().map(|claim| (id, lock.ledger.insert(claim)));
                holding.terms.extend(terms);
            }
            holding.claims.push(Claim { lock: id, mode: access.mode, awaits_escrow: false });
        }
        holding
    }

    pub fn release(&mut self, holding: &mut Holding) {
        self.set_stalled(holding, false);
        for (id, term) in &holding.terms {
            self.slots[*id as usize].ledger.remove(term);
        }
        for claim in &holding.claims {
            let lock = &mut self.slots[claim.lock as usize];
            lock.holder_counts[claim.mode as usize] -= 1;
            if lock.holder_counts == [0; Mode::ALL.len()] {
                lock.ledger.clear();
            }
            // Among hundreds of adds, only the last one unblocks a reader.
            let is_last = lock.holder_counts[claim.mode as usize] == 0;
            self.has_released |= lock.escrow_waiter_count > 0
                || is_last && (lock.waiter_count > 0 || !self.ranges.is_empty());
            self.remove_claim(claim.lock);
        }
    }

    /// Records whether the home of the intent that owns `holding` has stopped answering.
    pub fn set_stalled(&mut self, holding: &mut Holding, is_stalled: bool) {
        if std::mem::replace(&mut holding.is_stalled, is_stalled) == is_stalled {
            return;
        }
        for claim in &holding.claims {
            let count = &mut self.slots[claim.lock as usize].stalled_counts[claim.mode as usize];
            *count = if is_stalled { *count + 1 } else { *count - 1 };
        }
    }

    /// Returns whether a waiter older than `rank` needs one of the locks of `holding`, which were
    /// taken `age` ago.
    pub fn has_older_waiter(&self, holding: &Holding, rank: Rank, age: Duration) -> bool {
        let mut is_found = false;
        for claim in &holding.claims {
            let lock = self.get_lock(claim.lock);
            let modes = match claim.mode.get_conflicts() {
                [others @ .., Mode::Reserve] if age < SUCCESSOR_GRACE_PERIOD => others,
                modes => modes,
            };
            self.visit_overlapping(&lock.target, Some(lock), |lock| {
                is_found |= lock.has_older_waiter(modes, rank, self.queue_version);
            });
        }
        is_found
    }

    pub fn iterate_targets<'a>(&'a self, holding: &'a Holding) -> impl Iterator<Item = &'a Target> {
        holding.claims.iter().map(|claim| &self.get_lock(claim.lock).target)
    }

    /// Registers a waiter on the targets of `accesses`.
    pub fn add_waiter(&mut self, accesses: &[Access], is_failure: bool) -> Claims {
        let add_claim = |access: &Access| {
            let id = self.add_claim(&access.target);
            let lock = &mut self.slots[id as usize];
            lock.waiter_count += 1;
            let awaits_escrow = !lock.can_admit_access(access, is_failure);
            lock.escrow_waiter_count += u32::from(awaits_escrow);
            Claim { lock: id, mode: access.mode, awaits_escrow }
        };
        accesses.iter().map(add_claim).collect()
    }

    pub fn remove_waiter(&mut self, claims: &Claims) {
        for claim in claims {
            let lock = &mut self.slots[claim.lock as usize];
            lock.waiter_count -= 1;
            lock.escrow_waiter_count -= u32::from(claim.awaits_escrow);
            self.remove_claim(claim.lock);
        }
    }

    /// Makes a waiter hold back younger requesters and wound younger holders, until the next
    /// [`Self::reset_oldest_waiters`].
    pub fn record_oldest_waiter(&mut self, claims: &Claims, rank: Rank) {
        for claim in claims {
            let lock = &mut self.slots[claim.lock as usize];
            if std::mem::replace(&mut lock.queue_version, self.queue_version) != self.queue_version
            {
                lock.oldest_waiters.fill(Rank::LAST);
            }
            let mode = if claim.awaits_escrow { Mode::Write } else { claim.mode };
            let oldest = &mut lock.oldest_waiters[mode as usize];
            self.has_older_waiters |= rank < *oldest;
            *oldest = rank.min(*oldest);
        }
    }

    /// Notes that the owner of a reservation has taken locks, possibly ahead of older waiters.
    pub fn record_passed_waiters(&mut self) {
        self.has_older_waiters = true;
    }

    pub fn reset_oldest_waiters(&mut self) {
        self.queue_version += 1;
    }

    /// Returns whether a release may have unblocked a waiter since the last call.
    #[inline]
    pub fn take_released(&mut self) -> bool {
        std::mem::take(&mut self.has_released)
    }

    /// Returns whether [`Self::has_older_waiter`] may have become true for some holder since the
    /// last call.
    #[inline]
    pub fn take_older_waiters(&mut self) -> bool {
        std::mem::take(&mut self.has_older_waiters)
    }

    /// Starts to load the slots that a lookup scans, and those for `added_count` more locks.
    #[inline]
    pub fn prefetch_slots(&self, added_count: usize) {
        let slots = self.slots.iter().take(self.get_scanned_count(added_count));
        slots.for_each(|lock| prefetch_prefix(lock, std::mem::offset_of!(Lock, reservation)));
    }

    /// Starts to load what [`Self::prefetch_slots`] points to.
    #[inline]
    pub fn prefetch_ledgers(&self, added_count: usize) {
        let slots = self.slots.iter().take(self.get_scanned_count(added_count));
        slots.for_each(|lock| lock.ledger.prefetch());
    }

    /// Free slots are used in order, so these first slots usually hold all scanned locks.
    #[inline]
    fn get_scanned_count(&self, added_count: usize) -> usize {
        SCANNED_SLOT_COUNT.min(self.used_slot_count + added_count)
    }

    fn get_lock(&self, id: LockId) -> &Lock {
        &self.slots[id as usize]
    }

    fn find_row_id(&self, target: &Target) -> Option<LockId> {
        let is_match = |lock: &Lock| lock.claim_count > 0 && lock.target == *target;
        let slots = self.slots.iter().take(SCANNED_SLOT_COUNT).enumerate();
        let mut used = slots.filter(|(_, lock)| lock.claim_count > 0).take(self.used_slot_count);
        let scanned = used.find(|(_, lock)| is_match(lock)).map(|(index, _)| index);
        scanned.filter(|_| target.is_row()).map(|index| index as LockId).or_else(|| {
            let rows = Some(&self.rows).filter(|rows| !rows.is_empty())?;
            rows.find(target.get_hash(), |&id| is_match(self.get_lock(id))).copied()
        })
    }

    fn find_row(&self, target: &Target) -> Option<&Lock> {
        self.find_row_id(target).map(|id| self.get_lock(id))
    }

    /// Returns the lock of a row, which its claims share, or a new lock for a range.
    fn add_claim(&mut self, target: &Target) -> LockId {
        if let Some(id) = self.find_row_id(target) {
            self.slots[id as usize].claim_count += 1;
            return id;
        }
        let mut scanned = self.slots.iter().take(SCANNED_SLOT_COUNT);
        let free_id = scanned.position(|lock| lock.claim_count == 0).map(|index| index as LockId);
        let id = free_id.or_else(|| self.free_slots.pop()).unwrap_or_else(|| {
            self.slots.push(Lock::default());
            (self.slots.len() - 1) as LockId
        });
        self.used_slot_count += 1;
        let lock = &mut self.slots[id as usize];
        lock.target = target.clone();
        lock.claim_count = 1;
        lock.queue_version = self.queue_version.wrapping_sub(1);
        if !target.is_row() {
            self.ranges.push(id);
        } else if id as usize >= SCANNED_SLOT_COUNT {
            let get_hash = |&id: &LockId| self.slots[id as usize].target.get_hash();
            self.rows.insert_unique(target.get_hash(), id, get_hash);
        }
        id
    }

    fn remove_claim(&mut self, id: LockId) {
        let lock = &mut self.slots[id as usize];
        lock.claim_count -= 1;
        if lock.claim_count > 0 {
            return;
        }
        if !lock.target.is_row() {
            self.ranges.retain(|&other| other != id);
        } else if id as usize >= SCANNED_SLOT_COUNT
            && let Ok(entry) = self.rows.find_entry(lock.target.get_hash(), |&other| other == id)
        {
            entry.remove();
        }
        if id as usize >= SCANNED_SLOT_COUNT {
            self.free_slots.push(id);
        }
        self.used_slot_count -= 1;
        if self.used_slot_count == 0 && self.slots.len() > MAX_IDLE_SLOT_COUNT {
            (self.slots, self.free_slots, self.rows) = Default::default();
        }
    }
}
