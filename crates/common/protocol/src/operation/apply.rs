//! The semantics of one operation on one row, shared by the server and the client.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use super::{Change, Condition, Operation, OperationKind};
use crate::encoding::{compare_names, quote_bytes, write_slice};
use crate::error::{Error, ErrorCode, ReturnedRows};
use crate::limits::{MAX_RETURNED_ROW_BYTES, MAX_ROW_BYTES};
use crate::row::{EncodedField, RowRef, VersionedRow, write_field};
use crate::value::{ListRef, ValueRef, write_list};

const MAX_DISPLAYED_ALTERNATIVE_COUNT: usize = 4;

/// What an operation does to its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect<'a> {
    /// The row stays as it is. This includes a `delete` of an absent row.
    Unchanged,
    /// The row gets this after-image.
    Write(RowRef<'a>),
    /// The row, which exists, is deleted.
    Delete,
}

impl<'a> Operation<'a> {
    /// Tests the conditions on `current`, which is `None` for an absent row, and computes the
    /// effect. The after-image of an `update` overwrites `scratch`.
    ///
    /// The caller adds the operation index to an error.
    #[inline]
    pub fn apply<'s>(
        &self,
        current: Option<VersionedRow>,
        scratch: &'s mut Vec<u8>,
    ) -> Result<Effect<'s>, Error>
    where
        'a: 's,
    {
        self.check_conditions(current)?;
        Ok(match self.kind {
            OperationKind::Put | OperationKind::Insert => {
                Effect::Write(RowRef::from_trusted_bytes(self.body))
            }
            OperationKind::Update => {
                let row = current.map(|current| current.row).unwrap_or_default();
                Effect::Write(self.apply_changes(row, scratch)?)
            }
            OperationKind::Delete if current.is_some() => Effect::Delete,
            _ => Effect::Unchanged,
        })
    }

    /// Returns how often [`Self::apply`] may traverse the fields of the row.
    #[inline]
    pub fn count_row_traversals(&self) -> usize {
        let condition_count = self.iterate_conditions().filter(Condition::is_on_field).count();
        condition_count + usize::from(self.kind == OperationKind::Update)
    }

    /// Tests the conditions, and for an `insert` that the row is absent.
    #[inline]
    pub fn check_conditions(&self, current: Option<VersionedRow>) -> Result<(), Error> {
        if self.kind == OperationKind::Insert && current.is_some() {
            return Err(
                self.create_error(ErrorCode::ConditionFailed, format_args!("the row exists"))
            );
        }
        match self.iterate_conditions().find(|condition| !condition.evaluate(current)) {
            Some(condition) => Err(self.create_condition_error(
                &condition,
                current.map(|current| current.row).unwrap_or_default(),
            )),
            None => Ok(()),
        }
    }

    /// Overwrites `scratch` with `row` after the changes of an `update`. Ignores the conditions.
    pub fn apply_changes<'s>(
        &self,
        row: RowRef,
        scratch: &'s mut Vec<u8>,
    ) -> Result<RowRef<'s>, Error> {
        scratch.clear();
        let mut remainder = row.as_bytes();
        for (name, change) in self.iterate_changes() {
            let old_field = copy_fields_before(name, &mut remainder, scratch);
            let get_old_value = || old_field.and_then(EncodedField::decode_value);
            match change {
                Change::Set(value) => write_field(scratch, name, value),
                Change::Remove => {}
                Change::Add(delta) => {
                    write_field(scratch, name, self.compute_sum(name, get_old_value(), delta)?);
                }
                Change::Append(items) => {
                    let old_items = match get_old_value() {
                        None => ListRef::default(),
                        Some(ValueRef::List(old_items)) => old_items,
                        Some(other) => return Err(self.create_type_error(name, other, "append")),
                    };
                    write_slice(scratch, name);
                    write_list(scratch, |output| {
                        output.extend_from_slice(old_items.0);
                        output.extend_from_slice(items.0);
                    });
                }
            }
        }
        scratch.extend_from_slice(remainder);
        if scratch.len() > MAX_ROW_BYTES {
            let length = scratch.len();
            return Err(self.create_error(
                ErrorCode::LimitExceeded,
                format_args!("row of {length} bytes exceeds the limit of {MAX_ROW_BYTES} bytes"),
            ));
        }
        Ok(RowRef::from_trusted_bytes(scratch))
    }

    #[inline]
    fn compute_sum(&self, field: &[u8], old: Option<ValueRef>, delta: i64) -> Result<i64, Error> {
        match old {
            None => Ok(delta),
            Some(ValueRef::Integer(old)) => {
                old.checked_add(delta).ok_or_else(|| self.create_overflow_error(field, delta))
            }
            Some(other) => Err(self.create_type_error(field, other, "add")),
        }
    }

    /// Returns the error for a `condition` of this operation that is false for `row`.
    #[cold]
    pub fn create_condition_error(&self, condition: &Condition, row: RowRef) -> Error {
        let mismatch = condition.get_comparison().and_then(|comparison| {
            let (value, operand) = (row.get_field(comparison.field)?, comparison.operand);
            let is_number = |value| matches!(value, ValueRef::Integer(_) | ValueRef::Float(_));
            let (field_type, operand_type) = (value.get_type_name(), operand.get_type_name());
            (field_type != operand_type && !(is_number(value) && is_number(operand))).then(|| {
                format!(", because the field has type {field_type} and the operand has type {operand_type}")
            })
        });
        self.create_error(
            ErrorCode::ConditionFailed,
            format_args!("condition {condition} is false{}", mismatch.unwrap_or_default()),
        )
    }

    /// Returns whether this operation's `error` should hold rows, and does not yet.
    #[inline]
    pub fn lacks_returned_rows(&self, error: &Error) -> bool {
        self.returns_on_failure()
            && error.code == ErrorCode::ConditionFailed
            && error.rows.is_none()
    }

    /// Adds the row of each of [`Self::iterate_sort_keys`] to this operation's `error`, if it
    /// [lacks them](Self::lacks_returned_rows). `get_row` returns the committed row of a sort key.
    #[cold]
    pub fn attach_returned_rows<'r>(
        &self,
        error: Error,
        get_row: impl FnMut(&'a [u8]) -> Option<RowRef<'r>>,
    ) -> Error {
        if !self.lacks_returned_rows(&error) {
            return error;
        }
        let rows = Vec::from_iter(self.iterate_sort_keys().map(get_row));
        let length: usize = rows.iter().flatten().map(|row| row.as_bytes().len()).sum();
        if length > MAX_RETURNED_ROW_BYTES {
            let message = format!(
                "{}, and return_on_failure of {length} bytes exceeds the limit of {MAX_RETURNED_ROW_BYTES} bytes",
                error.message
            );
            return Error { code: ErrorCode::LimitExceeded, message, ..error };
        }
        let rows = rows.into_iter().map(|row| row.map(RowRef::to_row)).collect();
        Error { rows: Some(Arc::new(ReturnedRows(rows))), ..error }
    }

    /// Returns the error for an `add` whose sum is not a 64-bit integer. It omits the stored value, which
    /// the caller may have no permission to read.
    #[cold]
    pub fn create_overflow_error(&self, field: &[u8], delta: i64) -> Error {
        let field = quote_bytes(field);
        self.create_error(
            ErrorCode::InvalidRequest,
            format_args!("add of {delta} to field {field} overflows a 64-bit integer"),
        )
    }

    #[cold]
    fn create_type_error(&self, field: &[u8], value: ValueRef, change: &str) -> Error {
        let (field, type_name) = (quote_bytes(field), value.get_type_name());
        self.create_error(
            ErrorCode::InvalidRequest,
            format_args!("cannot {change} to field {field}, whose type is {type_name}"),
        )
    }

    /// Returns whether [`Self::apply`] of this operation created `error`, as opposed to a limit on
    /// the whole transaction.
    pub fn is_source_of(&self, error: &Error) -> bool {
        error.message.starts_with(&format!("{self}: "))
    }

    #[cold]
    fn create_error(&self, code: ErrorCode, cause: fmt::Arguments) -> Error {
        Error::new(code, format!("{self}: {cause}"))
    }
}

/// Moves the fields that sort before `name` from `fields` to `output`. Removes and returns the field
/// `name` if it follows.
#[inline]
fn copy_fields_before<'a>(
    name: &[u8],
    fields: &mut &'a [u8],
    output: &mut Vec<u8>,
) -> Option<EncodedField<'a>> {
    let start = *fields;
    let mut remainder = start;
    let found = loop {
        let Some(field) = EncodedField::read(&mut remainder) else { break None };
        match compare_names(field.name, name) {
            Ordering::Less => *fields = remainder,
            Ordering::Equal => break Some(field),
            Ordering::Greater => break None,
        }
    };
    if fields.len() < start.len() {
        output.extend_from_slice(&start[..start.len() - fields.len()]);
    }
    if found.is_some() {
        *fields = remainder;
    }
    found
}

/// Names the operation and its row.
impl fmt::Display for Operation<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (table, key) = (quote_bytes(self.table), quote_bytes(self.key));
        write!(formatter, "{} in table {table}, key {key}", self.kind.get_name())?;
        if self.is_first_of() {
            formatter.write_str(", first_of")?;
            let mut sort_keys = self.iterate_sort_keys();
            for sort_key in sort_keys.by_ref().take(MAX_DISPLAYED_ALTERNATIVE_COUNT) {
                write!(formatter, " {}", quote_bytes(sort_key))?;
            }
            if sort_keys.next().is_some() {
                formatter.write_str(" ...")?;
            }
        } else if !self.sort_key.is_empty() {
            write!(formatter, ", sort_key {}", quote_bytes(self.sort_key))?;
        }
        Ok(())
    }
}
