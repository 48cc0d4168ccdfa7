//! Tracks whether the additions to a row are all equal, which permits a passive read (R20).
//!
//! A read normally needs an instant without pending additions, and so holds later ones back. A
//! *passive* read holds back nobody. It waits until the intents that were pending at its arrival are
//! resolved, and then reads the row although later additions are pending.
//!
//! Let `n` be the number of additions that are applied while it waits. They include all that had
//! serialized, unapplied, at its arrival, and all of them have serialized by now. Additions serialize
//! one at a time, so at some instant of the wait exactly `n` had. Those may be other ones than the
//! applied ones, but if all are equal, they leave the same row. The read serializes at that instant.

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_partition::execution::FieldClaim;
use stampede_protocol::encoding::is_same_name;

/// Numbers the claims of one worker in the order of their creation.
pub(super) type ClaimNumber = u64;

/// The latest addition that was admitted to a locked row, with or without an intent.
#[derive(Default)]
pub(super) struct LatestAddition {
    /// The name and the delta of each field that it changes.
    deltas: SmallVec<[(SmallVec<[u8; 16]>, i64); 1]>,
    /// The first claim since the addition last differed from the one before.
    first_claim_number: ClaimNumber,
}

impl LatestAddition {
    /// Records the addition of `fields`, which precedes the claim `next_number`. Returns whether it
    /// differs from the last one.
    #[inline]
    pub fn record_fields(&mut self, fields: &[FieldClaim], next_number: ClaimNumber) -> bool {
        let is_equal = self.matches_fields(fields);
        if !is_equal {
            self.replace_fields(fields, next_number);
        }
        !is_equal
    }

    /// Returns whether `fields` add the same amounts as the latest addition.
    #[inline]
    fn matches_fields(&self, fields: &[FieldClaim]) -> bool {
        let mut deltas = self.deltas.iter();
        iterate_deltas(fields).all(|(field, delta)| {
            deltas.next().is_some_and(|last| {
                (last.1 == delta
                    || is_mutated("passive-read-among-different-additions")
                        && last.1.signum() == delta.signum())
                    && is_same_name(&last.0, field)
            })
        }) && deltas.next().is_none()
    }

    /// Returns whether all additions from the claim `number` on are equal.
    #[inline]
    pub fn is_unchanged_since(&self, number: ClaimNumber) -> bool {
        self.first_claim_number <= number
    }

    #[inline(never)]
    fn replace_fields(&mut self, fields: &[FieldClaim], next_number: ClaimNumber) {
        self.deltas = iterate_deltas(fields).map(|(field, delta)| (field.into(), delta)).collect();
        self.first_claim_number = next_number;
    }
}

#[inline]
fn iterate_deltas<'a>(fields: &[FieldClaim<'a>]) -> impl Iterator<Item = (&'a [u8], i64)> {
    fields.iter().map(|claim| (claim.term.field, claim.term.delta)).filter(|&(_, delta)| delta != 0)
}
