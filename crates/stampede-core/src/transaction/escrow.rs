//! Escrow arithmetic (R13): which guards and additions may share a row.
//!
//! A transaction states, for each integer field, the interval of values in which its conditions keep
//! the results that they have now. The pending additions of other transactions can move the field
//! anywhere between its value plus all pending decreases and its value plus all pending increases.
//! Every test is a comparison of such bounds, so its cost does not depend on the number of intents.

use std::ops::RangeInclusive;

use smallvec::SmallVec;
use stampede_protocol::{Comparison, ValueRef};

type FieldName = SmallVec<[u8; 16]>;

/// What one transaction needs of one integer field, and adds to it.
#[derive(Clone, Debug)]
pub(super) struct FieldClaim {
    field: FieldName,
    /// The stored value.
    value: i128,
    /// The sum of the transaction's additions so far.
    delta: i128,
    /// The stored values for which the transaction behaves as it does for `value`.
    minimum: i128,
    maximum: i128,
}

impl FieldClaim {
    pub fn new(field: &[u8], value: i64) -> Self {
        Self {
            field: FieldName::from_slice(field),
            value: value.into(),
            delta: 0,
            minimum: i64::MIN.into(),
            maximum: i64::MAX.into(),
        }
    }

    pub fn get_field(&self) -> &[u8] {
        &self.field
    }

    /// Narrows the claim to the values for which the comparison has its present result.
    pub fn record_comparison(&mut self, comparison: Comparison, operand: ValueRef) {
        let current = self.value + self.delta;
        let ValueRef::Integer(operand) = operand else {
            return self.restrict_range(current..=current);
        };
        let operand = i128::from(operand);
        // The result is constant on each of three intervals: below, at and above the operand.
        let evaluate = |sign| comparison.evaluate(ValueRef::Integer(sign), ValueRef::Integer(0));
        let sign = (current - operand).signum() as i64;
        let is_unchanged = |other_sign| evaluate(other_sign) == evaluate(sign);
        let compute_extent = |direction: i64| {
            if sign == direction || (is_unchanged(0) && is_unchanged(direction)) {
                i128::from(direction) << 65
            } else {
                -i128::from(!is_unchanged(0)) * i128::from(direction)
            }
        };
        self.restrict_range(operand + compute_extent(-1)..=operand + compute_extent(1));
    }

    /// Records an addition. Whether it overflows is a condition like any other.
    pub fn record_addition(&mut self, delta: i64) {
        self.delta += i128::from(delta);
        let (minimum, maximum) = (i128::from(i64::MIN), i128::from(i64::MAX));
        self.restrict_range(match self.value + self.delta {
            sum if sum < minimum => minimum << 2..=minimum - 1,
            sum if sum > maximum => maximum + 1..=maximum << 2,
            _ => minimum..=maximum,
        });
    }

    /// Requires that the value, after the additions so far, lies in `range`.
    fn restrict_range(&mut self, range: RangeInclusive<i128>) {
        self.minimum = self.minimum.max(range.start() - self.delta);
        self.maximum = self.maximum.min(range.end() - self.delta);
    }
}

/// One intent's entry in a [`Ledger`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Term {
    account_index: usize,
    delta: i128,
    /// Bounds on the lowest and the highest possible value, this intent's own addition included.
    floor: i128,
    ceiling: i128,
}

/// The pending guards and additions of one row.
#[derive(Debug, Default)]
pub(super) struct Ledger {
    accounts: Vec<Account>,
}

#[derive(Debug, Default)]
struct Account {
    field: FieldName,
    /// The sums of the negative and of the positive pending additions.
    decrease: i128,
    increase: i128,
    floors: Multiset,
    ceilings: Multiset,
}

impl Ledger {
    /// Returns whether the results of the claim's conditions are the same whichever pending intents
    /// commit.
    pub fn is_determined(&self, claim: &FieldClaim) -> bool {
        self.find_account(claim).is_none_or(|account| {
            claim.minimum <= claim.value + account.decrease
                && claim.value + account.increase <= claim.maximum
        })
    }

    /// Returns whether the conditions of every pending intent still hold if the claim commits too.
    pub fn can_admit_claim(&self, claim: &FieldClaim) -> bool {
        self.find_account(claim).is_none_or(|account| {
            let lowest = claim.value + account.decrease + claim.delta.min(0);
            let highest = claim.value + account.increase + claim.delta.max(0);
            account.floors.get_maximum().is_none_or(|floor| floor <= lowest)
                && account.ceilings.get_minimum().is_none_or(|ceiling| highest <= ceiling)
        })
    }

    fn find_account(&self, claim: &FieldClaim) -> Option<&Account> {
        self.accounts.iter().find(|account| account.field == claim.field)
    }

    pub fn insert(&mut self, claim: &FieldClaim) -> Term {
        let existing_index = self.accounts.iter().position(|account| account.field == claim.field);
        let account_index = existing_index.unwrap_or_else(|| {
            self.accounts.push(Account { field: claim.field.clone(), ..Account::default() });
            self.accounts.len() - 1
        });
        let (decrease, increase) = (claim.delta.min(0), claim.delta.max(0));
        let (floor, ceiling) = (claim.minimum + decrease, claim.maximum + increase);
        let account = &mut self.accounts[account_index];
        account.decrease += decrease;
        account.increase += increase;
        account.floors.insert(floor);
        account.ceilings.insert(ceiling);
        Term { account_index, delta: claim.delta, floor, ceiling }
    }

    pub fn remove(&mut self, term: &Term) {
        let account = &mut self.accounts[term.account_index];
        account.decrease -= term.delta.min(0);
        account.increase -= term.delta.max(0);
        account.floors.remove(term.floor);
        account.ceilings.remove(term.ceiling);
    }

    /// Starts to load the first account, in use or not.
    #[inline]
    pub fn prefetch(&self) {
        stampede_store::prefetch::prefetch_elements(&self.accounts, 0, 1);
    }

    /// Forgets every field. No [`Term`] may be outstanding.
    pub fn clear(&mut self) {
        self.accounts.clear();
    }
}

/// Sorted values with their multiplicities. Intents on one row mostly share a single bound.
#[derive(Debug, Default)]
struct Multiset(SmallVec<[(i128, u32); 1]>);

impl Multiset {
    fn insert(&mut self, value: i128) {
        match self.0.binary_search_by_key(&value, |entry| entry.0) {
            Ok(index) => self.0[index].1 += 1,
            Err(index) => self.0.insert(index, (value, 1)),
        }
    }

    fn remove(&mut self, value: i128) {
        let index = self.0.partition_point(|entry| entry.0 < value);
        self.0[index].1 -= 1;
        if self.0[index].1 == 0 {
            self.0.remove(index);
        }
    }

    fn get_minimum(&self) -> Option<i128> {
        self.0.first().map(|entry| entry.0)
    }

    fn get_maximum(&self) -> Option<i128> {
        self.0.last().map(|entry| entry.0)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[derive(Clone, Copy, Debug)]
    struct GuardedAdd(Comparison, i64, i64);

    impl GuardedAdd {
        fn to_claim(self, value: i64) -> FieldClaim {
            let mut claim = FieldClaim::new(b"available", value);
            claim.record_comparison(self.0, ValueRef::Integer(self.1));
            claim.record_addition(self.2);
            claim
        }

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
            let (mut pending, mut terms) = (Vec::<GuardedAdd>::new(), Vec::new());
            for _ in 0..30 {
                let comparison = Comparison::ALL[rng.random_range(0..6)];
                let add =
                    GuardedAdd(comparison, rng.random_range(-9..=9), rng.random_range(-3..=3));
                let claim = add.to_claim(value);
                let is_true = add.is_always(true, value, &[]);
                assert_eq!(ledger.is_determined(&claim), add.is_always(is_true, value, &pending));
                let keeps_others_true = (0..pending.len()).all(|index| {
                    let others = [&pending[..index], &pending[index + 1..], &[add]].concat();
                    pending[index].is_always(true, value, &others)
                });
                assert_eq!(
                    ledger.can_admit_claim(&claim),
                    keeps_others_true,
                    "{add:?} on {pending:?}"
                );
                if is_true && ledger.is_determined(&claim) && keeps_others_true {
                    pending.push(add);
                    terms.push(ledger.insert(&claim));
                } else if !pending.is_empty() {
                    let index = rng.random_range(0..pending.len());
                    ledger.remove(&terms.swap_remove(index));
                    value += pending.swap_remove(index).2 * rng.random_range(0..=1);
                }
            }
        }
    }

    #[test]
    fn possible_overflow_is_undetermined() {
        let create_claim = |delta| {
            let mut claim = FieldClaim::new(b"count", i64::MAX - 3);
            claim.record_addition(delta);
            claim
        };
        let mut ledger = Ledger::default();
        ledger.insert(&create_claim(2));
        let determined = [1, 2, 4].map(|delta| ledger.is_determined(&create_claim(delta)));
        assert_eq!(determined, [true, false, true]);
        ledger.insert(&create_claim(-1));
        assert!(!ledger.is_determined(&create_claim(4)));
    }
}
