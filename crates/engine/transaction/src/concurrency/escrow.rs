//! Escrow arithmetic (R13): which guards and additions may share a row.
//!
//! A transaction states, for each integer field, the interval of values in which its conditions keep
//! the results that they have now. The pending additions of other transactions can move the field
//! anywhere between its value plus all pending decreases and its value plus all pending increases.
//! Every test is a comparison of such bounds, so its cost does not depend on the number of intents.

use std::hash::BuildHasher;

use arrayvec::ArrayVec;
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_partition::execution::{FieldClaim, INLINE_FIELD_COUNT};
use stampede_state::Term;

/// One intent's entry for one field in a [`Ledger`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LedgerEntry {
    field_hash: u64,
    delta: i64,
    /// Bounds on the lowest and the highest possible value, this intent's own addition included.
    floor: i64,
    ceiling: i64,
}

/// The pending guards and additions of one row.
#[derive(Debug, Default)]
pub(super) struct Ledger {
    /// The entries that are in no account. Most rows have one intent, and never need an account.
    inline_entries: ArrayVec<LedgerEntry, INLINE_FIELD_COUNT>,
    /// The number of entries in `accounts`.
    entry_count: u32,
    accounts: Vec<Account>,
}

#[derive(Debug, Default)]
struct Account {
    /// Fields with one hash share an account, which can only make a transaction wait.
    field_hash: u64,
    /// The sums of the negative and of the positive pending additions.
    decrease: i128,
    increase: i128,
    floors: Multiset,
    ceilings: Multiset,
}

/// How far the pending additions can move a field, and how far their conditions let it move.
struct Bounds {
    decrease: i128,
    increase: i128,
    floor: i64,
    ceiling: i64,
}

impl Ledger {
    /// Returns whether the results of the claim's conditions are the same whichever pending intents
    /// commit, and whether the conditions of every pending intent still hold if `delta` is added too.
    #[inline]
    pub fn can_admit_claim(&self, claim: &FieldClaim, delta: i64) -> bool {
        let bounds = self.compute_bounds(hash_field(&claim.term));
        let decrease = if is_mutated("escrow-ignores-pending-adds") { 1 } else { bounds.decrease };
        let lowest = i128::from(claim.value) + decrease;
        let highest = i128::from(claim.value) + bounds.increase;
        i128::from(claim.term.minimum) <= lowest
            && highest <= i128::from(claim.term.maximum)
            && (i128::from(bounds.floor) <= lowest + i128::from(delta.min(0))
                || is_mutated("escrow-ignores-pending-guards"))
            && highest + i128::from(delta.max(0)) <= i128::from(bounds.ceiling)
    }

    #[inline]
    pub fn insert_term(&mut self, term: &Term) -> LedgerEntry {
        let entry = LedgerEntry {
            field_hash: hash_field(term),
            delta: term.delta,
            floor: term.minimum.saturating_add(term.delta.min(0)),
            ceiling: term.maximum.saturating_add(term.delta.max(0)),
        };
        if self.inline_entries.try_push(entry).is_err() {
            self.post_entry(&entry);
        }
        entry
    }

    #[inline]
    pub fn remove_entry(&mut self, entry: &LedgerEntry) {
        match self.inline_entries.iter().position(|other| other == entry) {
            Some(index) => _ = self.inline_entries.swap_remove(index),
            None => self.remove_posted_entry(entry),
        }
    }

    #[inline]
    fn compute_bounds(&self, field_hash: u64) -> Bounds {
        let mut bounds = Bounds { decrease: 0, increase: 0, floor: i64::MIN, ceiling: i64::MAX };
        if self.entry_count > 0
            && let Some(index) = self.find_account(field_hash)
        {
            let Account { decrease, increase, ref floors, ref ceilings, .. } = self.accounts[index];
            let floor = floors.get_maximum().unwrap_or(i64::MIN);
            let ceiling = ceilings.get_minimum().unwrap_or(i64::MAX);
            bounds = Bounds { decrease, increase, floor, ceiling };
        }
        for entry in self.inline_entries.iter().filter(|entry| entry.field_hash == field_hash) {
            bounds.decrease += i128::from(entry.delta.min(0));
            bounds.increase += i128::from(entry.delta.max(0));
            bounds.floor = bounds.floor.max(entry.floor);
            bounds.ceiling = bounds.ceiling.min(entry.ceiling);
        }
        bounds
    }

    #[inline]
    fn find_account(&self, field_hash: u64) -> Option<usize> {
        self.accounts.iter().position(|account| account.field_hash == field_hash)
    }

    /// Adds `entry` to the account of its field.
    fn post_entry(&mut self, entry: &LedgerEntry) {
        let find_unused = || self.accounts.iter().position(|account| account.floors.0.is_empty());
        let index = self.find_account(entry.field_hash).or_else(find_unused).unwrap_or_else(|| {
            self.accounts.push(Account::default());
            self.accounts.len() - 1
        });
        let account = &mut self.accounts[index];
        account.field_hash = entry.field_hash;
        account.decrease += i128::from(entry.delta.min(0));
        account.increase += i128::from(entry.delta.max(0));
        account.floors.insert_value(entry.floor);
        account.ceilings.insert_value(entry.ceiling);
        self.entry_count += 1;
    }

    fn remove_posted_entry(&mut self, entry: &LedgerEntry) {
        let index = self.find_account(entry.field_hash).expect("a posted entry has an account");
        let account = &mut self.accounts[index];
        account.decrease -= i128::from(entry.delta.min(0));
        account.increase -= i128::from(entry.delta.max(0));
        account.floors.remove_value(entry.floor);
        account.ceilings.remove_value(entry.ceiling);
        self.entry_count -= 1;
    }
}

#[inline]
fn hash_field(term: &Term) -> u64 {
    FxBuildHasher.hash_one(term.field)
}

/// Sorted values with their multiplicities. Intents on one row mostly share a single bound.
#[derive(Debug, Default)]
struct Multiset(SmallVec<[(i64, u32); 1]>);

impl Multiset {
    #[inline]
    fn insert_value(&mut self, value: i64) {
        match self.0.binary_search_by_key(&value, |entry| entry.0) {
            Ok(index) => self.0[index].1 += 1,
            Err(index) if index == self.0.len() => self.0.push((value, 1)),
            Err(index) => self.0.insert(index, (value, 1)),
        }
    }

    #[inline]
    fn remove_value(&mut self, value: i64) {
        if let [(_, 1)] = self.0[..] {
            return self.0.clear();
        }
        let index = self.0.partition_point(|entry| entry.0 < value);
        self.0[index].1 -= 1;
        if self.0[index].1 == 0 {
            self.0.remove(index);
        }
    }

    fn get_minimum(&self) -> Option<i64> {
        self.0.first().map(|entry| entry.0)
    }

    fn get_maximum(&self) -> Option<i64> {
        self.0.last().map(|entry| entry.0)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use stampede_protocol::{Comparison, ValueRef};

    use super::*;

    #[derive(Clone, Copy, Debug)]
    struct GuardedAdd(Comparison, i64, i64);

    impl GuardedAdd {
        /// Returns whether the condition has `expected` as its result over the whole interval that
        /// `others` can reach from `value`.
        fn is_always(self, expected: bool, value: i64, others: &[Self]) -> bool {
            let lowest = value + others.iter().map(|other| other.2.min(0)).sum::<i64>();
            let highest = value + others.iter().map(|other| other.2.max(0)).sum::<i64>();
            (lowest..=highest).all(|value| {
                self.0.evaluate(ValueRef::Integer(value), ValueRef::Integer(self.1)) == expected
            })
        }
    }

    #[test]
    fn ledger_agrees_with_exhaustive_evaluation() {
        let mut rng = StdRng::seed_from_u64(13);
        for _ in 0..2000 {
            let (mut value, mut ledger) = (rng.random_range(-5..=5), Ledger::default());
            let (mut pending, mut entries) = (Vec::<GuardedAdd>::new(), Vec::new());
            for _ in 0..30 {
                let comparison = Comparison::ALL[rng.random_range(0..6)];
                let add =
                    GuardedAdd(comparison, rng.random_range(-9..=9), rng.random_range(-3..=3));
                let mut claim = FieldClaim::new(b"available", value);
                let is_true = claim.evaluate_comparison(add.0, ValueRef::Integer(add.1));
                assert_eq!(is_true, add.is_always(true, value, &[]));
                assert!(claim.record_addition(add.2));
                let is_determined = add.is_always(is_true, value, &pending);
                assert_eq!(ledger.can_admit_claim(&claim, 0), is_determined);
                let keeps_others_true = (0..pending.len()).all(|index| {
                    let others = [&pending[..index], &pending[index + 1..], &[add]].concat();
                    pending[index].is_always(true, value, &others)
                });
                let is_admitted = ledger.can_admit_claim(&claim, add.2);
                assert_eq!(is_admitted, is_determined && keeps_others_true, "{add:?} {pending:?}");
                if is_true && is_admitted {
                    pending.push(add);
                    entries.push(ledger.insert_term(&claim.term));
                } else if !pending.is_empty() {
                    let index = rng.random_range(0..pending.len());
                    ledger.remove_entry(&entries.swap_remove(index));
                    value += pending.swap_remove(index).2 * rng.random_range(0..=1);
                }
            }
        }
    }

    #[test]
    fn possible_overflow_is_not_admitted() {
        let create_claim = |delta| {
            let mut claim = FieldClaim::new(b"count", i64::MAX - 3);
            claim.record_addition(delta).then_some(claim)
        };
        let mut ledger = Ledger::default();
        ledger.insert_term(&create_claim(2).unwrap().term);
        let admitted = [1, 2, 4]
            .map(|delta| create_claim(delta).map(|claim| ledger.can_admit_claim(&claim, delta)));
        assert_eq!(admitted, [Some(true), Some(false), None]);
    }
}
