//! Refuses a condition on a field whose value is known only at the commit (R42).
//!
//! The check reads only the operations, so a transaction is valid or invalid whatever its rows hold. A `first_of`
//! counts as writing, and as testing, each of its rows.

use std::collections::{BTreeMap, BTreeSet};

use super::{Change, Operation, OperationKind, iterate_operations};
use crate::encoding::quote_bytes;
use crate::error::{Error, ErrorCode};
use crate::placeholder::find_placeholder;
use crate::row::EncodedField;
use crate::value::ValueRef;

/// Bounds the work, which is the product of the rows of a `first_of` and its fields or conditions.
const MAX_VISITED_FIELD_COUNT: usize = 1 << 18;

/// The fields that may hold a placeholder.
#[derive(Default)]
struct UnboundFields<'a> {
    /// By group and sort key.
    rows: BTreeMap<[&'a [u8]; 2], BTreeSet<&'a [u8]>>,
    visited_count: usize,
}

/// Checks `operations`, of which only the framing may be validated. None before `first_index` has a placeholder.
pub(super) fn check_unbound_fields(operations: &[u8], first_index: usize) -> Result<(), Error> {
    let operations = (0..).zip(iterate_operations(operations)).skip(first_index);
    // Most transactions test their rows before they write a placeholder.
    let mut later_operations = operations.clone().skip(1);
    if !later_operations.any(|(_, item)| item.iterate_conditions().any(|test| test.is_on_field())) {
        return Ok(());
    }
    let mut fields = UnboundFields::default();
    for (index, operation) in operations {
        fields.visit_operation(&operation).map_err(|error| error.with_operation_index(index))?;
    }
    Ok(())
}

impl<'a> UnboundFields<'a> {
    fn visit_operation(&mut self, operation: &Operation<'a>) -> Result<(), Error> {
        let mut row = operation.get_row().unwrap_or_default().as_bytes();
        let row_fields = std::iter::from_fn(|| EncodedField::read(&mut row))
            .filter_map(|field| Some((field.name, field.decode_value()?)));
        let changes = operation.iterate_changes().filter_map(|(name, change)| match change {
            Change::Set(value) => Some((name, value)),
            Change::Append(items) => Some((name, ValueRef::List(items))),
            Change::Add(_) | Change::Remove => None,
        });
        let written_fields = Vec::from_iter(
            (row_fields.chain(changes))
                .filter_map(|(name, value)| find_placeholder(value).map(|_| name)),
        );
        for sort_key in operation.iterate_sort_keys() {
            let fields = self.rows.entry([operation.group, sort_key]).or_default();
            if !fields.is_empty() {
                self.visited_count += check_conditions(operation, fields)?;
                remove_replaced_fields(operation, fields);
            }
            fields.extend(&written_fields);
            self.visited_count += written_fields.len();
            if self.visited_count > MAX_VISITED_FIELD_COUNT {
                let message = format!(
                    "the conditions and placeholders of rows with placeholders, counted for each sort key of a \
                     first_of, exceed the limit of {MAX_VISITED_FIELD_COUNT}"
                );
                return Err(Error::new(ErrorCode::LimitExceeded, message));
            }
        }
        Ok(())
    }
}

/// Returns the number of conditions on fields.
fn check_conditions(operation: &Operation, fields: &BTreeSet<&[u8]>) -> Result<usize, Error> {
    let mut comparisons = operation.iterate_conditions().filter_map(|item| item.get_comparison());
    comparisons.try_fold(0, |count, comparison| {
        if !fields.contains(comparison.field) {
            return Ok(count + 1);
        }
        let message = format!(
            "a condition of the {operation} cannot test field {}, in which an earlier operation writes a placeholder",
            quote_bytes(comparison.field)
        );
        Err(Error::new(ErrorCode::InvalidRequest, message))
    })
}

fn remove_replaced_fields<'a>(operation: &Operation<'a>, fields: &mut BTreeSet<&'a [u8]>) {
    match operation.kind {
        OperationKind::Put | OperationKind::Insert | OperationKind::Delete => fields.clear(),
        // A `first_of` may leave the row as it is.
        OperationKind::Update if !operation.is_first_of() => {
            for (name, change) in operation.iterate_changes() {
                if matches!(change, Change::Set(_) | Change::Remove) {
                    fields.remove(name);
                }
            }
        }
        _ => {}
    }
}
