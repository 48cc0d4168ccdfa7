//! The one validation pass over operations from an untrusted source.

use smallvec::SmallVec;

use super::options::{FIRST_OF_FLAG, KIND_MASK, PLACEHOLDERS_FLAG, read_option_slices};
use super::scan::read_row_version;
use super::unbound_fields::check_unbound_fields;
use super::{
    Change, Comparison, Condition, ExpiryUpdate, Operation, OperationKind, is_reserved_table,
    iterate_operations,
};
use crate::encoding::{
    compare_names, is_utf8, quote_bytes, read_record, read_sequence, read_slice,
};
use crate::error::{Error, ErrorCode};
use crate::idempotency::{KEY_TABLE, validate_key_row};
use crate::limits::*;
use crate::placeholder::Placeholder;
use crate::value::{ValueRef, read_for_validation};

/// Exceeds the insertion of a key with the longest name and scope.
const MAX_KEY_INSERT_BYTES: usize = 2 * MAX_KEY_BYTES + 256;

/// What validation learns about a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionSummary {
    /// The number of operations, at least 1.
    pub operation_count: usize,
    /// Whether any operation can change a row.
    pub can_write: bool,
    /// Whether any operation may hold a placeholder. See [`validate_placeholders`].
    pub has_placeholders: bool,
    /// The number of sort keys in all `first_of`s.
    alternative_count: u32,
}

/// Checks that `operations` is a canonical encoding of one or more operations within the limits.
///
/// A last operation on a reserved table, with which a client inserts an idempotency key, does not
/// count toward the limits of the transaction.
pub fn validate_operations(operations: &[u8]) -> Result<TransactionSummary, Error> {
    validate_operations_with(operations, |_| true)
}

/// Like [`validate_operations`], but passes each operation to `select` first. If that returns false,
/// only the framing of the operation is checked.
#[inline]
pub fn validate_operations_with(
    mut operations: &[u8],
    mut select: impl FnMut(&Operation) -> bool,
) -> Result<TransactionSummary, Error> {
    if operations.len() > MAX_TRANSACTION_BYTES {
        let last = iterate_operations(operations).last();
        let key_insert = last.map(|last| last.bytes).filter(|bytes| is_key_insert(bytes));
        let length = operations.len() - key_insert.map_or(0, <[u8]>::len);
        check_length("transaction", length, MAX_TRANSACTION_BYTES)?;
    }
    if operations.is_empty() {
        return Err(create_invalid_error("operations is empty: at least 1 is required"));
    }
    let mut summary = TransactionSummary::default();
    while !operations.is_empty() {
        if summary.operation_count == MAX_OPERATION_COUNT && !is_key_insert(operations) {
            let count = MAX_OPERATION_COUNT + iterate_operations(operations).count();
            return Err(create_limit_error(
                "transaction",
                count,
                MAX_OPERATION_COUNT,
                "operations",
            ));
        }
        let attribute_error =
            |error: Error| error.with_operation_index(summary.operation_count as u32);
        let operation = Operation::read(&mut operations)
            .ok_or_else(|| attribute_error(create_malformed_error("operation")))?;
        let is_selected = select(&operation);
        if operation.has_flag(!KIND_MASK) {
            std::hint::cold_path();
            summary.has_placeholders |= operation.has_placeholders();
            if is_selected || operation.is_first_of() {
                summary.alternative_count =
                    validate_with_options(operation.bytes, is_selected, summary.alternative_count)
                        .map_err(attribute_error)?;
            }
        } else if is_selected {
            validate_operation::<false>(&operation, 1).map_err(attribute_error)?;
            check_reserved_table(&operation).map_err(attribute_error)?;
        }
        summary.operation_count += 1;
        summary.can_write |= operation.kind.is_write();
    }
    Ok(summary)
}

/// Like [`validate_operations`] for `put`s without placeholders, whose rows may have [`MAX_OVERSIZED_ROW_BYTES`].
pub fn validate_oversized_puts(operations: &[u8]) -> Result<(), Error> {
    validate_operations_with(operations, |_| false)?;
    let validate_put = |put: &Operation| {
        if put.kind != OperationKind::Put || put.has_placeholders() {
            return Err(create_invalid_error("oversized rows require puts without placeholders"));
        }
        check_user_table(put.table)?;
        check_length("row", put.body.len(), MAX_OVERSIZED_ROW_BYTES)?;
        validate_row(put.body)?;
        validate_selected_operation(&Operation { body: &[], ..*put })
    };
    (0..).zip(iterate_operations(operations)).try_for_each(|(index, put)| {
        validate_put(&put).map_err(|error| error.with_operation_index(index))
    })
}

/// Checks the encoding of the `operations` of a stored intent. Earlier releases logged any operation
/// on a reserved table. A scan may have a limit of 0, and longer bounds than its client sent.
pub fn validate_logged_operations(mut operations: &[u8]) -> Result<(), Error> {
    while !operations.is_empty() {
        let operation =
            Operation::read(&mut operations).ok_or_else(|| create_malformed_error("operation"))?;
        if operation.has_flag(!KIND_MASK) {
            validate_with_options(operation.bytes, true, 0)?;
        } else {
            validate_operation::<false>(&operation, 0)?;
        }
    }
    Ok(())
}

/// Checks what only the `operations` of a whole transaction show: the number of their placeholders, that
/// each [`Placeholder::Chosen`] names a `first_of` update, and that no condition tests one.
pub fn validate_placeholders(operations: &[u8]) -> Result<(), Error> {
    let (mut is_first_of, mut count) = (SmallVec::<[bool; 256]>::new(), 0);
    for (tag, _) in read_sequence!(operations, read_record) {
        is_first_of.push(tag & FIRST_OF_FLAG != 0);
    }
    let mut first_index = is_first_of.len();
    for (index, (tag, mut bytes)) in (0..).zip(read_sequence!(operations, read_record)) {
        let Some(operation) =
            (tag & PLACEHOLDERS_FLAG != 0).then(|| Operation::read(&mut bytes)).flatten()
        else {
            continue;
        };
        first_index = first_index.min(index as usize);
        let mut unbound = None;
        operation.visit_placeholders(|placeholder| {
            count += 1;
            if let Placeholder::Chosen(index) = placeholder
                && is_first_of.get(index as usize) != Some(&true)
            {
                unbound = Some(placeholder);
            }
        });
        if let Some(placeholder) = unbound {
            let message = format!("{placeholder} is not the index of an update with first_of");
            return Err(create_invalid_error(message).with_operation_index(index));
        }
    }
    check_count("transaction", count, MAX_PLACEHOLDER_COUNT, "placeholders")?;
    check_unbound_fields(operations, first_index)
}

/// Checks the encoded operation `bytes`, which has options, if it `is_selected`. Returns
/// `alternative_count` plus the number of its alternatives.
#[inline(never)]
fn validate_with_options(
    mut bytes: &[u8],
    is_selected: bool,
    mut alternative_count: u32,
) -> Result<u32, Error> {
    let operation =
        &Operation::read(&mut bytes).ok_or_else(|| create_malformed_error("operation"))?;
    if operation.is_first_of() {
        let count = operation.iterate_sort_keys().count();
        check_count("first_of", count, MAX_ALTERNATIVE_COUNT, "sort keys")?;
        alternative_count += count as u32;
        check_count(
            "transaction",
            alternative_count as usize,
            MAX_TOTAL_ALTERNATIVE_COUNT,
            "first_of sort keys",
        )?;
    }
    if is_selected {
        validate_selected_operation(operation)?;
    }
    Ok(alternative_count)
}

/// Checks `operation` with its options.
fn validate_selected_operation(operation: &Operation) -> Result<(), Error> {
    if operation.kind.is_read() || operation.kind.is_range() {
        return Err(create_argument_error(operation.kind, "options"));
    }
    if operation.is_first_of() {
        validate_first_of(operation)?;
    }
    if let Some(on_expire) = operation.get_on_expire() {
        if operation.ttl_ms.is_none() {
            return Err(create_invalid_error("on_expire requires ttl_ms"));
        }
        check_user_table(operation.table)?;
        validate_on_expire(on_expire, operation.has_placeholders())?;
        let is_own_row = |update: ExpiryUpdate| {
            update.table == operation.table
                && operation
                    .iterate_sort_keys()
                    .any(|sort_key| Some(sort_key) == update.get_sort_key())
        };
        if ExpiryUpdate::iterate(on_expire).any(is_own_row) {
            return Err(create_invalid_error("on_expire updates the row that expires"));
        }
    }
    if operation.has_placeholders() {
        validate_operation::<true>(operation, 1)?;
    } else {
        validate_operation::<false>(operation, 1)?;
    }
    check_reserved_table(operation)
}

fn validate_first_of(operation: &Operation) -> Result<(), Error> {
    if operation.kind != OperationKind::Update {
        return Err(create_invalid_error("first_of requires an update and at least 1 sort key"));
    }
    if !operation.has_conditions() {
        return Err(create_invalid_error("first_of requires at least 1 condition"));
    }
    let (first, [mut others, _]) = read_option_slices(operation.bytes).unwrap_or_default();
    let mut max_length = first.len();
    while !others.is_empty() {
        let sort_key = read_slice(&mut others).ok_or_else(|| create_malformed_error("first_of"))?;
        max_length = max_length.max(sort_key.len());
    }
    check_length("first_of sort key", max_length, MAX_ALTERNATIVE_BYTES)?;
    check_user_table(operation.table)
}

/// Checks the encoded `on_expire` of a stored row.
pub fn validate_stored_on_expire(on_expire: &[u8]) -> Result<(), Error> {
    validate_on_expire(on_expire, false)
}

fn validate_on_expire(mut input: &[u8], allows_placeholders: bool) -> Result<(), Error> {
    let (mut count, mut max_length) = (0, input.len());
    while !input.is_empty() {
        let update =
            ExpiryUpdate::read(&mut input).ok_or_else(|| create_malformed_error("on_expire"))?;
        validate_table(update.table)?;
        check_user_table(update.table)?;
        match (update.get_sort_key(), update.sort_key) {
            (Some(sort_key), _) => check_length("sort_key", sort_key.len(), MAX_KEY_BYTES)?,
            (_, ValueRef::Placeholder(Placeholder::Chosen(_))) if allows_placeholders => {
                max_length += PLACEHOLDER_BYTES
            }
            _ => {
                return Err(create_invalid_error(
                    "a sort_key in on_expire must be a string, bytes or $chosen",
                ));
            }
        }
        let (mut changes, mut previous_name) = (update.changes, None);
        while !changes.is_empty() || previous_name.is_none() {
            let Some((name, Change::Add(_))) = Change::read(&mut changes) else {
                return Err(create_invalid_error(
                    "an update in on_expire must have at least 1 add, and no other change",
                ));
            };
            check_field_name(name, previous_name.replace(name))?;
        }
        count += 1;
    }
    check_count("on_expire", count, MAX_EXPIRY_UPDATE_COUNT, "updates")?;
    check_length("on_expire", max_length, MAX_ON_EXPIRE_BYTES)
}

fn check_user_table(table: &[u8]) -> Result<(), Error> {
    if is_reserved_table(table) {
        return Err(create_name_error("table", table, "is reserved: its name begins with '$'"));
    }
    Ok(())
}

#[inline(always)]
fn validate_table(table: &[u8]) -> Result<(), Error> {
    if table.is_empty() {
        return Err(create_invalid_error("table is empty: at least 1 byte is required"));
    }
    check_length("table", table.len(), MAX_TABLE_NAME_BYTES)?;
    check_utf8("table", table)
}

fn check_count(subject: &str, count: usize, limit: usize, unit: &str) -> Result<(), Error> {
    if count <= limit { Ok(()) } else { Err(create_limit_error(subject, count, limit, unit)) }
}

/// On a reserved table, admits only reading an idempotency key, inserting it, renewing it, and recording
/// its answer.
#[inline]
fn check_reserved_table(operation: &Operation) -> Result<(), Error> {
    let is_key_operation = || match operation.kind {
        OperationKind::Get => true,
        OperationKind::Insert => operation.ttl_ms.is_some(),
        _ => false,
    };
    if !is_reserved_table(operation.table) {
        return Ok(());
    }
    // The rows with an empty key are the templates of failures.
    if operation.table != KEY_TABLE.as_bytes() || operation.key.is_empty() || !is_key_operation() {
        return check_user_table(operation.table);
    }
    operation.get_row().map_or(Ok(()), validate_key_row)
}

/// Returns whether `operations` is one small operation on a reserved table.
fn is_key_insert(mut operations: &[u8]) -> bool {
    operations.len() <= MAX_KEY_INSERT_BYTES
        && Operation::read(&mut operations)
            .is_some_and(|operation| is_reserved_table(operation.table))
        && operations.is_empty()
}

#[inline]
fn validate_operation<const ALLOWS_PLACEHOLDERS: bool>(
    operation: &Operation,
    min_scan_limit: u32,
) -> Result<(), Error> {
    use OperationKind::*;
    validate_table(operation.table)?;
    check_length("key", operation.key.len(), MAX_KEY_BYTES)?;
    check_length("sort_key", operation.sort_key.len(), MAX_KEY_BYTES)?;
    if let Some(ttl_ms) = operation.ttl_ms {
        validate_ttl(operation.kind, ttl_ms)?;
    }
    if operation.has_conditions() {
        if matches!(operation.kind, Get | Scan | CheckRange) {
            return Err(create_argument_error(operation.kind, "conditions"));
        }
        validate_conditions(operation.conditions)?;
    }
    match operation.kind {
        Get | Check | Delete if operation.body.is_empty() => {}
        Get | Check | Delete => return Err(create_argument_error(operation.kind, "row")),
        Put | Insert => {
            check_length("row", operation.body.len(), MAX_ROW_BYTES)?;
            validate_fields::<ALLOWS_PLACEHOLDERS>(operation.body, None, 0)?;
        }
        Update => validate_changes::<ALLOWS_PLACEHOLDERS>(operation.body)?,
        Scan | CheckRange => validate_range(operation, min_scan_limit)?,
    }
    Ok(())
}

fn validate_ttl(kind: OperationKind, ttl_ms: u64) -> Result<(), Error> {
    if !kind.is_write() || kind == OperationKind::Delete {
        Err(create_argument_error(kind, "ttl_ms"))
    } else if ttl_ms == 0 {
        Err(create_invalid_error("ttl_ms is 0: at least 1 is required"))
    } else if ttl_ms > MAX_TTL_MS {
        Err(create_limit_error("ttl_ms", ttl_ms, MAX_TTL_MS, "ms"))
    } else {
        Ok(())
    }
}

fn validate_conditions(mut input: &[u8]) -> Result<(), Error> {
    let mut count = 0;
    while !input.is_empty() {
        let condition =
            Condition::read(&mut input).ok_or_else(|| create_malformed_error("condition"))?;
        if let Condition::Field { field, comparison, operand } = condition {
            check_utf8("field name", field)?;
            validate_value::<false>(operand, field, 0)?;
            check_operand(condition, comparison, operand)?;
        } else if condition.is_on_field() {
            validate_defaulted_condition(condition)?;
        }
        count += 1;
    }
    if count > MAX_CONDITION_COUNT {
        return Err(create_limit_error("operation", count, MAX_CONDITION_COUNT, "conditions"));
    }
    Ok(())
}

#[inline(never)]
fn validate_defaulted_condition(condition: Condition) -> Result<(), Error> {
    let comparison =
        condition.get_comparison().ok_or_else(|| create_malformed_error("condition"))?;
    check_utf8("field name", comparison.field)?;
    let mut values = comparison.default.into_iter().chain([comparison.operand]);
    values.try_for_each(|value| validate_value::<false>(value, comparison.field, 0))?;
    check_operand(condition, comparison.comparison, comparison.operand)
}

/// Refuses a condition that is false for every row, because its failure would look like a sold-out row.
#[inline]
fn check_operand(
    condition: Condition,
    comparison: Comparison,
    operand: ValueRef,
) -> Result<(), Error> {
    if comparison.can_hold(operand) { Ok(()) } else { Err(create_operand_error(condition)) }
}

#[cold]
fn create_operand_error(condition: Condition) -> Error {
    create_invalid_error(format!(
        "condition {condition} can never be true: null, lists and maps support only eq and ne, and NaN only ne"
    ))
}

fn validate_changes<const ALLOWS_PLACEHOLDERS: bool>(mut input: &[u8]) -> Result<(), Error> {
    let mut previous_name = None;
    while !input.is_empty() {
        let (name, change) =
            Change::read(&mut input).ok_or_else(|| create_malformed_error("update"))?;
        check_field_name(name, previous_name.replace(name))?;
        match change {
            Change::Set(value) => validate_value::<ALLOWS_PLACEHOLDERS>(value, name, 0)?,
            Change::Append(items) => {
                validate_value::<ALLOWS_PLACEHOLDERS>(ValueRef::List(items), name, 0)?
            }
            Change::Add(_) | Change::Remove => {}
        }
    }
    Ok(())
}

fn validate_range(operation: &Operation, min_scan_limit: u32) -> Result<(), Error> {
    let scan = operation.get_scan().ok_or_else(|| create_malformed_error("scan"))?;
    if !operation.sort_key.is_empty() {
        return Err(create_argument_error(operation.kind, "sort_key"));
    }
    // A bound may be the successor of a sort key, which ends in an additional zero byte.
    for (name, bound) in [("start", scan.start), ("end", scan.end.unwrap_or_default())] {
        check_length(name, bound.strip_suffix(&[0]).unwrap_or(bound).len(), MAX_KEY_BYTES)?;
    }
    if scan.limit < min_scan_limit {
        return Err(create_invalid_error("limit is 0: at least 1 is required"));
    }
    let mut expected_rows = scan.expected_rows;
    while !expected_rows.is_empty() {
        read_row_version(&mut expected_rows)
            .filter(|_| operation.kind == OperationKind::CheckRange)
            .ok_or_else(|| create_malformed_error("scan"))?;
    }
    Ok(())
}

/// Checks that the stored `row` is a canonical encoding of a row. It may exceed [`MAX_ROW_BYTES`], because
/// release 0.2.0 could commit such rows.
#[inline]
pub fn validate_row(row: &[u8]) -> Result<(), Error> {
    validate_fields::<false>(row, None, 0)
}

/// Checks the encoding and the nesting of a `row` that was stored inside a value, where [`validate_row`] has
/// not seen it.
pub(crate) fn validate_nested_row(row: &[u8]) -> Result<(), Error> {
    validate_fields::<true>(row, None, 0)
}

/// `row_field` is the field of the row that holds this map, or `None` for the row itself.
fn validate_fields<const ALLOWS_PLACEHOLDERS: bool>(
    mut input: &[u8],
    row_field: Option<&[u8]>,
    depth: usize,
) -> Result<(), Error> {
    let mut previous_name = None;
    while !input.is_empty() {
        let name = read_slice(&mut input).ok_or_else(|| create_malformed_error("row"))?;
        check_field_name(name, previous_name.replace(name))?;
        let field = row_field.unwrap_or(name);
        let value = read_for_validation(&mut input).ok_or_else(|| create_value_error(field))?;
        validate_value::<ALLOWS_PLACEHOLDERS>(value, field, depth)?;
    }
    Ok(())
}

/// `depth` is the number of lists and maps that enclose `value` in `field`.
#[inline(always)]
fn validate_value<const ALLOWS_PLACEHOLDERS: bool>(
    value: ValueRef,
    field: &[u8],
    depth: usize,
) -> Result<(), Error> {
    match value {
        ValueRef::List(_) | ValueRef::Map(_) if depth == MAX_NESTING_DEPTH => {
            Err(create_nesting_error(field))
        }
        ValueRef::List(list) => validate_items::<ALLOWS_PLACEHOLDERS>(list.0, field, depth + 1),
        ValueRef::Map(map) => {
            validate_fields::<ALLOWS_PLACEHOLDERS>(map.as_bytes(), Some(field), depth + 1)
        }
        ValueRef::Placeholder(placeholder) if !ALLOWS_PLACEHOLDERS => {
            Err(create_placeholder_error(placeholder, field))
        }
        _ => Ok(()),
    }
}

fn validate_items<const ALLOWS_PLACEHOLDERS: bool>(
    mut input: &[u8],
    field: &[u8],
    depth: usize,
) -> Result<(), Error> {
    while !input.is_empty() {
        let item = read_for_validation(&mut input).ok_or_else(|| create_value_error(field))?;
        validate_value::<ALLOWS_PLACEHOLDERS>(item, field, depth)?;
    }
    Ok(())
}

#[inline(always)]
fn check_field_name(name: &[u8], previous_name: Option<&[u8]>) -> Result<(), Error> {
    check_utf8("field name", name)?;
    if previous_name.is_none_or(|previous_name| compare_names(previous_name, name).is_lt()) {
        return Ok(());
    }
    let cause = if previous_name == Some(name) { "occurs more than once" } else { "is not sorted" };
    Err(create_name_error("field", name, cause))
}

#[inline(always)]
fn check_utf8(subject: &str, bytes: &[u8]) -> Result<(), Error> {
    if is_utf8(bytes) {
        return Ok(());
    }
    Err(create_name_error(subject, bytes, "is not UTF-8"))
}

#[inline]
fn check_length(subject: &str, length: usize, limit: usize) -> Result<(), Error> {
    if length <= limit { Ok(()) } else { Err(create_limit_error(subject, length, limit, "bytes")) }
}

#[cold]
fn create_limit_error<T: std::fmt::Display>(
    subject: &str,
    value: T,
    limit: T,
    unit: &str,
) -> Error {
    let message = format!("{subject} of {value} {unit} exceeds the limit of {limit} {unit}");
    Error::new(ErrorCode::LimitExceeded, message)
}

#[cold]
fn create_invalid_error(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::InvalidRequest, message)
}

#[cold]
fn create_malformed_error(subject: &str) -> Error {
    create_invalid_error(format!("malformed encoding of the {subject}"))
}

#[cold]
fn create_value_error(field: &[u8]) -> Error {
    create_malformed_error(&format!("value of field {}", quote_bytes(field)))
}

#[cold]
fn create_argument_error(kind: OperationKind, argument: &str) -> Error {
    create_invalid_error(format!("{} takes no {argument}", kind.get_name()))
}

#[cold]
fn create_name_error(subject: &str, name: &[u8], cause: &str) -> Error {
    create_invalid_error(format!("{subject} {} {cause}", quote_bytes(name)))
}

#[cold]
fn create_nesting_error(field: &[u8]) -> Error {
    let subject = format!("nesting in field {}", quote_bytes(field));
    create_limit_error(&subject, MAX_NESTING_DEPTH + 1, MAX_NESTING_DEPTH, "levels")
}

#[cold]
fn create_placeholder_error(placeholder: Placeholder, field: &[u8]) -> Error {
    create_name_error(
        "field",
        field,
        &format!("has {placeholder}, which only a written value may hold"),
    )
}
