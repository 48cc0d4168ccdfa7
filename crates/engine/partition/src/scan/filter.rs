//! The conditions of a table scan, which are tested in one pass over each row.

use stampede_protocol::operation::Operation;
use stampede_protocol::{Condition, VersionedRow};

/// The conditions on no field, and then the others in the order in which a row stores its fields.
pub(super) struct RowFilter<'a>(Vec<Condition<'a>>);

impl<'a> RowFilter<'a> {
    pub fn new(check: &Operation<'a>) -> Self {
        let mut conditions = Vec::from_iter(check.iterate_conditions());
        conditions.sort_by_key(|condition| Some(condition.get_comparison()?.field));
        Self(conditions)
    }

    /// Returns whether every condition holds, in time linear in their size plus that of the row.
    pub fn matches_row(&self, current: VersionedRow) -> bool {
        let mut fields = current.row.iterate().peekable();
        self.0.iter().all(|condition| {
            let Some(comparison) = condition.get_comparison() else {
                return condition.evaluate(Some(current));
            };
            while fields.next_if(|(name, _)| name.as_bytes() < comparison.field).is_some() {}
            let field = fields.peek().filter(|(name, _)| name.as_bytes() == comparison.field);
            comparison.evaluate(field.map(|&(_, value)| value))
        })
    }
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};
    use stampede_protocol::table_scan::decode_scan_check;
    use stampede_protocol::{Comparison, Row, Transaction};

    use super::*;

    #[test]
    fn filter_agrees_with_the_conditions_in_any_order() {
        let row = Row::new().with("b", 1).with("bb", 2).with("é", 1);
        let current = VersionedRow { row: row.to_ref(), version: 7 };
        let comparisons = iproduct!(["a", "b", "bb", "c", "é"], [Comparison::Eq, Comparison::Gte]);
        for (comparisons, version) in iproduct!(comparisons.permutations(3), [7, 8]) {
            let mut transaction = Transaction::new();
            let mut builder = transaction.check(("table", ""));
            for (field, comparison) in comparisons {
                builder.if_field(field, comparison, 1);
            }
            builder.if_version(version);
            let check = decode_scan_check(transaction.as_bytes()).unwrap();
            let expected = check.check_conditions(Some(current)).is_ok();
            assert_eq!(RowFilter::new(&check).matches_row(current), expected, "{transaction:?}");
        }
    }
}
