//! The state of one locked or awaited row or range.

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, FieldClaim, KeyRange, Mode};
use stampede_protocol::time::CommitTimestamp;

use super::addition::{ClaimNumber, LatestAddition};
use super::escrow::Ledger;
use super::target::{Extent, GroupId};
use super::wait_queue::{WaitQueue, WaiterClass};
use super::{Rank, Requester, Verdict};

pub(super) type SortKey = SmallVec<[u8; 16]>;

/// A lock without users has no holders, waiters or pending additions, and so is ready for reuse.
#[derive(Default)]
#[repr(C, align(64))]
pub(super) struct Lock {
    pub group: GroupId,
    pub queue: Option<Box<WaitQueue>>,
    pub range: Option<Box<KeyRange>>,
    /// The index that lists the lock, unless it is the only one of its group.
    pub index_id: Option<u32>,
    /// The number of holders and waiters.
    pub user_count: u32,
    /// Indexed by mode.
    pub holder_counts: [u32; Mode::ALL.len()],
    /// The start of the list of the holders' claims, without those in [`Mode::Guard`].
    pub first_claim: Option<u32>,
    /// The last claim in that list, if there is one.
    pub oldest_claim: u32,
    /// Its number.
    pub oldest_claim_number: ClaimNumber,
    /// The lowest vote in that list.
    pub lowest_vote: CommitTimestamp,
    /// No holder is younger.
    pub youngest_rank: Rank,
    /// Empty for a range.
    pub sort_key: SortKey,
    pub ledger: Ledger,
    /// The start of the list of the claims in [`Mode::Guard`], for which no read waits.
    pub first_guard_claim: Option<u32>,
    /// A release reads none of the fields from here on.
    pub addition: LatestAddition,
    /// The holder in [`Mode::Reserve`].
    pub reservation: Option<u64>,
    /// Indexed by mode.
    pub stalled_counts: [u32; Mode::ALL.len()],
}

impl Lock {
    /// Makes a lock without users that of `extent` of `group`.
    #[inline(always)]
    pub fn assign_extent(&mut self, group: GroupId, extent: Extent) {
        self.group = group;
        self.youngest_rank = Rank::default();
        self.sort_key = SortKey::new();
        match extent {
            Extent::Row([]) => {}
            Extent::Row(sort_key) => self.sort_key = SortKey::from_slice(sort_key),
            Extent::Range(range) => self.range = Some(Box::new(range.clone())),
        }
    }

    /// Returns the start of the list that holds the claims in `mode`.
    #[inline]
    pub fn get_first_claim_mut(&mut self, mode: Mode) -> &mut Option<u32> {
        if mode == Mode::Guard { &mut self.first_guard_claim } else { &mut self.first_claim }
    }

    #[inline]
    pub fn get_extent(&self) -> Extent<'_> {
        self.range.as_deref().map_or(Extent::Row(&self.sort_key), Extent::Range)
    }

    /// Tests `mode` against the holders and the older waiters, apart from escrow bounds.
    #[inline]
    pub fn test_mode(&self, mode: Mode, requester: &Requester) -> Verdict {
        match self.test_holders(mode, requester) {
            Verdict::Free
                if requester.must_queue()
                    && self.has_older_waiter(mode.get_conflicts(), requester.rank) =>
            {
                Verdict::Blocked
            }
            verdict => verdict,
        }
    }

    #[inline]
    pub fn test_holders(&self, mode: Mode, requester: &Requester) -> Verdict {
        let is_own = |other| other == Mode::Reserve && self.reservation == requester.reservation;
        let test_mode = |&other: &Mode| match self.holder_counts[other as usize] {
            0 => Verdict::Free,
            _ if is_own(other) => Verdict::Free,
            _ if self.stalled_counts[other as usize] > 0 => Verdict::Stalled,
            _ => Verdict::Blocked,
        };
        mode.get_conflicts().iter().map(test_mode).max().unwrap_or_default()
    }

    #[inline]
    pub fn has_pending_additions(&self) -> bool {
        self.holder_counts[Mode::Add as usize] > 0
    }

    /// Returns the lowest vote of the intents that may write the row. Only guards share a row with such an intent.
    #[inline]
    pub fn get_lowest_vote(&self) -> Option<CommitTimestamp> {
        (self.has_pending_additions() || self.holder_counts[Mode::Write as usize] > 0)
            .then_some(self.lowest_vote)
    }

    /// Applies the escrow bounds. A failure adds nothing, so it only has to be certain.
    #[inline]
    pub fn can_admit_fields(&self, access: &Access, is_failure: bool) -> bool {
        let fields = access.get_escrow_fields();
        let get_delta = |claim: &FieldClaim| if is_failure { 0 } else { claim.term.delta };
        fields.iter().all(|claim| self.ledger.can_admit_claim(claim, get_delta(claim)))
    }

    /// Returns whether additions are pending, and a passive read may pass them (R20).
    #[inline]
    pub fn has_equal_additions(&self) -> bool {
        self.has_pending_additions() && self.addition.is_unchanged_since(self.oldest_claim_number)
    }

    /// Returns whether a passive read that arrived after the claim `number` may read the row (R20).
    #[inline]
    pub fn permits_passive_read(&self, number: ClaimNumber) -> bool {
        (self.oldest_claim_number > number || is_mutated("passive-read-ignores-earlier-intents"))
            && self.addition.is_unchanged_since(number)
    }

    #[inline]
    pub fn has_blocked_waiter(&self, class: WaiterClass) -> bool {
        self.queue.as_ref().is_some_and(|queue| queue.get_blocked_waiter(class, 0).is_some())
    }

    /// Returns whether a waiter for one of `modes` is older than `rank`.
    #[inline]
    pub fn has_older_waiter(&self, modes: &[Mode], rank: Rank) -> bool {
        let queue = self.queue.as_deref();
        queue.is_some_and(|queue| modes.iter().any(|&mode| queue.get_oldest_rank(mode) < rank))
    }
}
