//! The values of an integer field for which the conditions of a transaction keep their results (R13).

use stampede_protocol::{Comparison, ValueRef};
use stampede_state::Term;

/// What one transaction needs of one integer field, and adds to it.
#[derive(Clone, Copy, Debug)]
pub struct FieldClaim<'a> {
    /// The name of the field, its bounds and the sum of the additions.
    pub term: Term<'a>,
    /// The stored value.
    pub value: i64,
}

impl<'a> FieldClaim<'a> {
    /// Creates a claim without bounds on `field`, whose stored value is `value`.
    #[inline]
    pub fn new(field: &'a [u8], value: i64) -> Self {
        Self { term: Term::new(field), value }
    }

    /// Returns the value after the transaction's additions so far.
    #[inline]
    pub fn get_current_value(&self) -> i64 {
        self.value + self.term.delta
    }

    /// Evaluates the comparison, and narrows the claim to the values for which it has that result.
    #[inline(always)]
    pub fn evaluate_comparison(&mut self, comparison: Comparison, operand: ValueRef) -> bool {
        let current = self.get_current_value();
        let ValueRef::Integer(operand) = operand else {
            self.require_at_least(current.into());
            self.require_at_most(current.into());
            return comparison.evaluate(ValueRef::Integer(current), operand);
        };
        // The result changes only between the operand and one or both of its neighbors.
        if !matches!(comparison, Comparison::Lte | Comparison::Gt) {
            self.require_same_side(operand.into());
        }
        if !matches!(comparison, Comparison::Lt | Comparison::Gte) {
            self.require_same_side(i128::from(operand) + 1);
        }
        comparison.evaluate(ValueRef::Integer(current), ValueRef::Integer(operand))
    }

    /// Records an addition, with the condition that it does not overflow. Returns false if it does,
    /// or if the sum of the additions does.
    #[inline(always)]
    pub fn record_addition(&mut self, delta: i64) -> bool {
        let sum = self.term.delta.checked_add(delta);
        let Some(sum) = sum.filter(|&sum| self.value.checked_add(sum).is_some()) else {
            return false;
        };
        self.term.delta = sum;
        self.require_at_least(i64::MIN.into());
        self.require_at_most(i64::MAX.into());
        true
    }

    /// Requires that the current value stays below `boundary`, or else at or above it.
    #[inline]
    fn require_same_side(&mut self, boundary: i128) {
        if i128::from(self.get_current_value()) < boundary {
            self.require_at_most(boundary - 1);
        } else {
            self.require_at_least(boundary);
        }
    }

    /// `bound` is not above the current value, so the new minimum is not above the stored one.
    #[inline]
    fn require_at_least(&mut self, bound: i128) {
        let Term { delta, minimum, .. } = &mut self.term;
        *minimum = (bound - i128::from(*delta)).max((*minimum).into()) as i64;
    }

    #[inline]
    fn require_at_most(&mut self, bound: i128) {
        let Term { delta, maximum, .. } = &mut self.term;
        *maximum = (bound - i128::from(*delta)).min((*maximum).into()) as i64;
    }
}
