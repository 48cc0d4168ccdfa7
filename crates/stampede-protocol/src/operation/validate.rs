//! The one validation pass over operations from an untrusted source.

use super::scan::read_row_version;
use super::{Change, Condition, Operation, OperationKind, is_reserved_table};
use crate::encoding::{compare_names, is_utf8, quote_bytes, read_slice};
use crate::error::{Error, ErrorCode};
use crate::idempotency::{KEY_TABLE, PERIOD_START_CLOCK_FIELD, PERIOD_START_FIELD};
use crate::limits::*;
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
        let last = super::iterate_operations(operations).last();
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
            let count = MAX_OPERATION_COUNT + super::iterate_operations(operations).count();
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
        if select(&operation) {
            validate_operation(&operation, 1).map_err(attribute_error)?;
            check_reserved_table(&operation).map_err(attribute_error)?;
        }
        summary.operation_count += 1;
        summary.can_write |= operation.kind.is_write();
    }
    Ok(summary)
}

/// Checks the encoding of the `operations` of a stored intent. Earlier releases logged any operation
/// on a reserved table. A scan may have a limit of 0, and longer bounds than its client sent.
pub fn validate_logged_operations(mut operations: &[u8]) -> Result<(), Error> {
    while !operations.is_empty() {
        let operation =
            Operation::read(&mut operations).ok_or_else(|| create_malformed_error("operation"))?;
        validate_operation(&operation, 0)?;
    }
    Ok(())
}

/// On a reserved table, admits only reading an idempotency key, inserting it, renewing it, and recording
/// its answer.
#[inline]
fn check_reserved_table(operation: &Operation) -> Result<(), Error> {
    let is_key_operation = || match operation.kind {
        OperationKind::Get => true,
        OperationKind::Insert => operation.ttl_ms.is_some(),
        OperationKind::Update if operation.ttl_ms.is_some() => operation.body.is_empty(),
        OperationKind::Update => is_period_start_update(operation),
        _ => false,
    };
    if !is_reserved_table(operation.table)
        || operation.table == KEY_TABLE.as_bytes() && is_key_operation()
    {
        return Ok(());
    }
    Err(create_name_error("table", operation.table, "is reserved: its name begins with '$'"))
}

/// Returns whether `update` only sets [`PERIOD_START_FIELD`], and optionally [`PERIOD_START_CLOCK_FIELD`],
/// in an existing row. An absent row has version 0, and the packed row of a commit version 1.
#[cold]
fn is_period_start_update(update: &Operation) -> bool {
    let fields = [PERIOD_START_FIELD, PERIOD_START_CLOCK_FIELD].map(str::as_bytes);
    let is_allowed = |(field, change)| {
        fields.contains(&field) && matches!(change, Change::Set(ValueRef::Integer(_)))
    };
    update.iterate_changes().all(is_allowed)
        && update.iterate_changes().any(|(field, _)| field == PERIOD_START_FIELD.as_bytes())
        && update.iterate_conditions().any(|condition| matches!(condition, Condition::Version(2..)))
}

/// Returns whether `operations` is one small operation on a reserved table.
fn is_key_insert(mut operations: &[u8]) -> bool {
    operations.len() <= MAX_KEY_INSERT_BYTES
        && Operation::read(&mut operations)
            .is_some_and(|operation| is_reserved_table(operation.table))
        && operations.is_empty()
}

#[inline]
fn validate_operation(operation: &Operation, min_scan_limit: u32) -> Result<(), Error> {
    use OperationKind::*;
    if operation.table.is_empty() {
        return Err(create_invalid_error("table is empty: at least 1 byte is required"));
    }
    check_length("table", operation.table.len(), MAX_TABLE_NAME_BYTES)?;
    check_utf8("table", operation.table)?;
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
        Put | Insert => validate_row(operation.body)?,
        Update => validate_changes(operation.body)?,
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
        if let Condition::Field { field, operand, .. } = condition {
            check_utf8("field name", field)?;
            validate_value(operand, field, 0)?;
        }
        count += 1;
    }
    if count > MAX_CONDITION_COUNT {
        return Err(create_limit_error("operation", count, MAX_CONDITION_COUNT, "conditions"));
    }
    Ok(())
}

fn validate_changes(mut input: &[u8]) -> Result<(), Error> {
    let mut previous_name = None;
    while !input.is_empty() {
        let (name, change) =
            Change::read(&mut input).ok_or_else(|| create_malformed_error("update"))?;
        check_field_name(name, previous_name.replace(name))?;
        match change {
            Change::Set(value) => validate_value(value, name, 0)?,
            Change::Append(items) => validate_value(ValueRef::List(items), name, 0)?,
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

/// Checks that `row` is a canonical encoding of a row within the limits.
#[inline]
pub fn validate_row(row: &[u8]) -> Result<(), Error> {
    check_length("row", row.len(), MAX_ROW_BYTES)?;
    validate_fields(row, None, 0)
}

/// `row_field` is the field of the row that holds this map, or `None` for the row itself.
fn validate_fields(mut input: &[u8], row_field: Option<&[u8]>, depth: usize) -> Result<(), Error> {
    let mut previous_name = None;
    while !input.is_empty() {
        let name = read_slice(&mut input).ok_or_else(|| create_malformed_error("row"))?;
        check_field_name(name, previous_name.replace(name))?;
        let field = row_field.unwrap_or(name);
        let value = read_for_validation(&mut input).ok_or_else(|| create_value_error(field))?;
        validate_value(value, field, depth)?;
    }
    Ok(())
}

/// `depth` is the number of lists and maps that enclose `value` in `field`.
#[inline(always)]
fn validate_value(value: ValueRef, field: &[u8], depth: usize) -> Result<(), Error> {
    match value {
        ValueRef::List(_) | ValueRef::Map(_) if depth == MAX_NESTING_DEPTH => {
            Err(create_nesting_error(field))
        }
        ValueRef::List(list) => validate_items(list.0, field, depth + 1),
        ValueRef::Map(map) => validate_fields(map.as_bytes(), Some(field), depth + 1),
        _ => Ok(()),
    }
}

fn validate_items(mut input: &[u8], field: &[u8], depth: usize) -> Result<(), Error> {
    while !input.is_empty() {
        let item = read_for_validation(&mut input).ok_or_else(|| create_value_error(field))?;
        validate_value(item, field, depth)?;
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
