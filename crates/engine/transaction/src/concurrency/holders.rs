//! The claims of intents and reservations on their locks.

use smallvec::SmallVec;
use stampede_partition::execution::{Access, INLINE_FIELD_COUNT, Mode};
use stampede_protocol::time::CommitTimestamp;
use stampede_store::prefetch::{prefetch_prefix, prefetch_value};

use super::addition::ClaimNumber;
use super::escrow::LedgerEntry;
use super::lock::Lock;
use super::lock_table::{LockId, LockTable};
use super::{Rank, Requester};
use crate::pool::Pool;
use crate::slots::Slot;

/// Who holds locks.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Holder {
    /// An intent, with its vote.
    Intent(Slot, CommitTimestamp),
    Reservation(u64),
}

/// The locks of one intent or reservation.
#[derive(Debug, Default)]
pub(crate) struct HeldLocks {
    claims: SmallVec<[(u32, LockId); 3]>,
    is_stalled: bool,
}

/// One holder's use of one lock. The claims on a lock form two doubly linked lists, the newest first.
#[derive(Default)]
pub(super) struct Claim {
    /// The intent, or `None` for another holder.
    pub intent: Option<Slot>,
    pub rank: Rank,
    pub mode: Mode,
    /// Whether the holder is a reservation, or an intent that has replaced one.
    pub was_reserved: bool,
    /// Votes ascend with the claims of a lock, except for those that a push has raised (R82).
    vote: CommitTimestamp,
    is_pushed: bool,
    number: ClaimNumber,
    previous: Option<u32>,
    next: Option<u32>,
    ledger_entries: SmallVec<[LedgerEntry; INLINE_FIELD_COUNT]>,
}

#[derive(Default)]
pub(super) struct Holders {
    claims: Pool<Claim>,
    /// The number of the next claim.
    pub next_number: ClaimNumber,
}

impl Holders {
    pub fn count_claims(&self) -> usize {
        self.claims.count_used_items()
    }

    /// Adds a claim for `access` on the lock `id` to `held`.
    #[inline]
    pub fn add_claim(
        &mut self,
        table: &mut LockTable,
        id: LockId,
        access: &Access,
        holder: Holder,
        requester: &Requester,
        held: &mut HeldLocks,
    ) {
        let lock = &mut table[id];
        let claim_index = self.claims.allocate_item();
        self.claims.prefetch_free_item(1);
        let claim = &mut self.claims[claim_index];
        let mode = access.mode;
        let next = lock.get_first_claim_mut(mode).replace(claim_index);
        (claim.intent, claim.vote) = match holder {
            Holder::Intent(slot, vote) => (Some(slot), vote),
            Holder::Reservation(_) => (None, CommitTimestamp::ZERO),
        };
        claim.is_pushed = false;
        claim.rank = requester.rank;
        claim.was_reserved = claim.intent.is_none() || requester.reservation.is_some();
        claim.mode = mode;
        claim.number = self.next_number;
        claim.previous = None;
        claim.next = next;
        claim.ledger_entries.clear();
        for field in access.get_escrow_fields() {
            claim.ledger_entries.push(lock.ledger.insert_term(&field.term));
        }
        if mode == Mode::Add {
            lock.addition.record_fields(access.get_escrow_fields(), self.next_number);
        }
        match next {
            Some(next) => self.claims[next].previous = Some(claim_index),
            None if mode == Mode::Guard => {}
            None => {
                (lock.oldest_claim, lock.oldest_claim_number) = (claim_index, self.next_number);
                lock.lowest_vote = claim.vote;
            }
        }
        self.next_number += 1;
        if let Holder::Reservation(reservation) = holder {
            lock.reservation = Some(reservation);
        }
        lock.holder_counts[mode as usize] += 1;
        lock.youngest_rank = lock.youngest_rank.max(requester.rank);
        held.claims.push((claim_index, id));
    }

    /// Removes one claim of `held`, which is not stalled. Returns its lock and its mode.
    #[inline]
    pub fn pop_claim(
        &mut self,
        table: &mut LockTable,
        held: &mut HeldLocks,
    ) -> Option<(LockId, Mode)> {
        let (claim_index, id) = held.claims.pop()?;
        let lock = &mut table[id];
        let Claim { mode, vote, previous, next, ref ledger_entries, .. } = self.claims[claim_index];
        ledger_entries.iter().for_each(|entry| lock.ledger.remove_entry(entry));
        lock.holder_counts[mode as usize] -= 1;
        match previous {
            Some(previous) => self.claims[previous].next = next,
            None => *lock.get_first_claim_mut(mode) = next,
        }
        if let Some(next) = next {
            self.claims[next].previous = previous;
        } else if let Some(previous) = previous.filter(|_| mode != Mode::Guard) {
            (lock.oldest_claim, lock.oldest_claim_number) =
                (previous, self.claims[previous].number);
        }
        if mode != Mode::Guard && vote == lock.lowest_vote && lock.first_claim.is_some() {
            self.update_lowest_vote(lock);
        }
        self.claims.free_item(claim_index);
        Some((id, mode))
    }

    /// Raises the vote of the claims of `held` to `timestamp`. Passes each lock whose lowest vote rises to `notify`.
    pub fn raise_vote(
        &mut self,
        table: &mut LockTable,
        held: &HeldLocks,
        timestamp: CommitTimestamp,
        mut notify: impl FnMut(&mut LockTable, LockId),
    ) {
        for &(claim_index, id) in &held.claims {
            let (claim, lock) = (&mut self.claims[claim_index], &mut table[id]);
            if claim.mode == Mode::Guard || claim.vote >= timestamp {
                continue;
            }
            claim.is_pushed = true;
            let old_vote = std::mem::replace(&mut claim.vote, timestamp);
            if old_vote == lock.lowest_vote {
                self.update_lowest_vote(lock);
                if lock.lowest_vote > old_vote {
                    notify(table, id);
                }
            }
        }
    }

    /// Recomputes the lowest vote of `lock`, which has a claim that is no guard, after a claim has lost that vote.
    #[inline]
    fn update_lowest_vote(&self, lock: &mut Lock) {
        let mut claim = &self.claims[lock.oldest_claim];
        let mut lowest = claim.vote;
        // No claim has a lower vote than an older one that was not pushed.
        while claim.is_pushed
            && lowest > lock.lowest_vote
            && let Some(previous) = claim.previous
        {
            claim = &self.claims[previous];
            lowest = lowest.min(claim.vote);
        }
        lock.lowest_vote = lowest;
    }

    /// Iterates over the lock and the claim of each access of `held`.
    pub fn iterate_held<'a>(
        &'a self,
        held: &'a HeldLocks,
    ) -> impl Iterator<Item = (LockId, &'a Claim)> {
        held.claims.iter().map(|&(claim_index, id)| (id, &self.claims[claim_index]))
    }

    /// Iterates over the claims on `lock`.
    pub fn iterate_claims(&self, lock: &Lock) -> impl Iterator<Item = &Claim> {
        let get_claim = |claim_index: u32| &self.claims[claim_index];
        [lock.first_claim, lock.first_guard_claim].into_iter().flat_map(move |first_claim| {
            std::iter::successors(first_claim.map(get_claim), move |claim| {
                claim.next.map(get_claim)
            })
        })
    }

    #[inline]
    pub fn set_stalled(&self, table: &mut LockTable, held: &mut HeldLocks, is_stalled: bool) {
        if std::mem::replace(&mut held.is_stalled, is_stalled) != is_stalled {
            for (id, claim) in self.iterate_held(held) {
                let count = &mut table[id].stalled_counts[claim.mode as usize];
                *count = if is_stalled { *count + 1 } else { *count - 1 };
            }
        }
    }

    /// Starts to load what the release of the first claims of `held` accesses.
    #[inline]
    pub fn prefetch_held(&self, table: &LockTable, held: &HeldLocks) {
        for (id, claim) in self.iterate_held(held).take(2) {
            prefetch_value(claim);
            prefetch_prefix(&table[id], std::mem::offset_of!(Lock, addition));
        }
    }

    /// Frees the memory that a burst has left.
    pub fn release_memory(&mut self) {
        self.claims.release_memory();
    }
}
