//! Encodes operations directly into the buffer that is sent.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use super::condition::{write_default, write_field_condition};
use super::on_expire::{OnExpire, write_bound_on_expire};
use super::options::{
    FIRST_OF_FLAG, ON_EXPIRE_FLAG, ORDERED_FLAG, PLACEHOLDERS_FLAG, RETURN_ON_FAILURE_FLAG,
};
use super::{
    ADD_TAG, APPEND_TAG, Change, Comparison, Condition, Operation, OperationKind, REMOVE_TAG,
    SET_TAG, Scan, TransactionSummary, iterate_operations, validate_operations,
    validate_placeholders, write_change, write_group,
};
use crate::consistency::Consistency;
use crate::encoding::{
    begin_record, count_varint_bytes, finish_record, insert_with, read_record, read_sequence,
    read_slice, replace_varint, write_slice, write_slice_with, write_varint,
};
use crate::error::Error;
use crate::id::LogIndex;
use crate::placeholder::{
    PLACEHOLDER_TAG, Placeholder, find_placeholder, to_chosen_value, write_bound_row,
    write_bound_value,
};
use crate::result::ScanPage;
use crate::row::RowRef;
use crate::value::{EncodeValue, ValueRef, write_list};

/// The address of a row. `(table, &key)` and `(table, &key, &sort_key)` convert into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowKey<'a> {
    /// The table name.
    pub table: &'a str,
    /// The partition key, which alone selects the partition.
    pub key: &'a [u8],
    /// Orders the rows with one table and partition key.
    pub sort_key: &'a [u8],
}

impl<'a, K: AsRef<[u8]> + ?Sized> From<(&'a str, &'a K)> for RowKey<'a> {
    #[inline]
    fn from((table, key): (&'a str, &'a K)) -> Self {
        Self { table, key: key.as_ref(), sort_key: &[] }
    }
}

impl<'a, K, S> From<(&'a str, &'a K, &'a S)> for RowKey<'a>
where
    K: AsRef<[u8]> + ?Sized,
    S: AsRef<[u8]> + ?Sized,
{
    #[inline]
    fn from((table, key, sort_key): (&'a str, &'a K, &'a S)) -> Self {
        Self { table, key: key.as_ref(), sort_key: sort_key.as_ref() }
    }
}

/// A list of operations that apply in order, atomically.
///
/// Building never fails: [`Self::validate`] reports what a server would reject.
///
/// ```
/// # use stampede_protocol::{Comparison, Row, Transaction};
/// let mut checkout = Transaction::new();
/// checkout.update(("stock", "sku-7")).add("available", -1).if_field("available", Comparison::Gte, 1);
/// checkout.insert(("orders", "shopper-42", "8812"), &Row::new().with("sku", "sku-7"));
/// checkout.delete(("carts", "shopper-42"));
/// assert!(checkout.validate().unwrap().can_write);
/// ```
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Transaction {
    bytes: Vec<u8>,
    operation_count: usize,
    can_write: bool,
    consistency: Consistency,
    retains_results: bool,
    allows_oversized_rows: bool,
    /// By operation index. They are not encoded.
    labels: BTreeMap<u32, String>,
}

impl Transaction {
    /// Creates a transaction without operations.
    pub fn new() -> Self {
        Self::default()
    }

    /// Creates a transaction without operations, with room for `byte_count` encoded bytes.
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), ..Self::default() }
    }

    /// Removes every operation, resets the options and keeps the allocation.
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.operation_count = 0;
        self.can_write = false;
        self.consistency = Consistency::Strict;
        self.retains_results = false;
        self.allows_oversized_rows = false;
        if !self.labels.is_empty() {
            self.labels.clear();
        }
    }

    /// Returns the encoded operations.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the encoded operations.
    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    /// Returns the number of operations.
    #[inline]
    pub fn get_operation_count(&self) -> usize {
        self.operation_count
    }

    /// Returns whether any operation can change a row.
    #[inline]
    pub fn can_write(&self) -> bool {
        self.can_write
    }

    /// Sets [`Execute::allows_oversized_rows`](crate::transaction::Execute::allows_oversized_rows), for an import.
    #[doc(hidden)]
    pub fn set_allow_oversized_rows(&mut self, allows_oversized_rows: bool) {
        self.allows_oversized_rows = allows_oversized_rows;
    }

    /// Returns the argument of [`Self::set_allow_oversized_rows`].
    #[doc(hidden)]
    pub fn allows_oversized_rows(&self) -> bool {
        self.allows_oversized_rows
    }

    /// Returns whether an operation has a row above [`MAX_ROW_BYTES`](crate::limits::MAX_ROW_BYTES).
    #[doc(hidden)]
    pub fn has_oversized_row(&self) -> bool {
        let mut rows = self.iterate().filter_map(|operation| operation.get_row());
        rows.any(|row| row.as_bytes().len() > crate::limits::MAX_ROW_BYTES)
    }

    /// Sets the read level. A transaction that can write fails with any but [`Consistency::Strict`].
    #[inline]
    pub fn set_consistency(&mut self, consistency: Consistency) {
        self.consistency = consistency;
    }

    /// Returns the read level.
    #[inline]
    pub fn get_consistency(&self) -> Consistency {
        self.consistency
    }

    /// Stores the results with the idempotency key, so that a replay returns them too. Results above
    /// [`MAX_RETAINED_RESULT_BYTES`](crate::limits::MAX_RETAINED_RESULT_BYTES) then abort the transaction.
    pub fn set_retain_results(&mut self, retains_results: bool) {
        self.retains_results = retains_results;
    }

    /// Returns whether it has results to [store with its key](Self::set_retain_results).
    #[inline]
    pub fn has_retained_results(&self) -> bool {
        self.retains_results && self.iterate().any(|operation| operation.has_result())
    }

    /// Iterates over the operations.
    #[inline]
    pub fn iterate(&self) -> impl Iterator<Item = Operation<'_>> + Clone {
        iterate_operations(&self.bytes)
    }

    /// Checks the operations against the limits and the read level.
    pub fn validate(&self) -> Result<TransactionSummary, Error> {
        self.consistency.validate(self.can_write)?;
        let summary = validate_operations(&self.bytes)?;
        if summary.has_placeholders {
            validate_placeholders(&self.bytes)?;
        }
        Ok(summary)
    }

    /// Appends a copy of `operation`.
    #[inline]
    pub fn push(&mut self, operation: &Operation) {
        self.count_operation(operation.kind);
        self.bytes.extend_from_slice(operation.bytes);
    }

    /// Appends a copy of `operation`, with the condition `new`, or none, in place of `old`.
    pub fn push_with_replaced_condition(
        &mut self,
        operation: &Operation,
        old: Condition,
        new: Option<Condition>,
    ) {
        let replace_condition = |other| if other == old { new } else { Some(other) };
        let conditions = operation.iterate_conditions().filter_map(replace_condition);
        self.push_rewritten(operation, conditions, &ValueRef::Placeholder);
    }

    /// Appends a copy of the validated `operation`, with `conditions`, and with the result of `resolve` in
    /// place of each placeholder.
    fn push_rewritten<'a>(
        &mut self,
        operation: &Operation,
        conditions: impl Iterator<Item = Condition<'a>>,
        resolve: &impl Fn(Placeholder) -> ValueRef<'a>,
    ) {
        self.count_operation(operation.kind);
        let output = &mut self.bytes;
        let offset = begin_record(output, operation.bytes[0]);
        write_slice(output, operation.group);
        write_slice(output, operation.sort_key);
        if operation.is_first_of() {
            write_alternatives(output, operation.iterate_sort_keys().skip(1));
        }
        if let Some(on_expire) = operation.get_on_expire() {
            write_slice_with(output, |output| write_bound_on_expire(output, on_expire, resolve));
        }
        write_varint(output, operation.ttl_ms.map_or(0, |ttl_ms| ttl_ms + 1));
        write_slice_with(output, |output| conditions.for_each(|condition| condition.write(output)));
        if let Some(row) = operation.get_row() {
            write_bound_row(output, row, resolve);
        } else if operation.kind != OperationKind::Update {
            output.extend_from_slice(operation.body);
        }
        for (field, change) in operation.iterate_changes() {
            let (tag, operand) = match change {
                Change::Set(value) => (SET_TAG, value),
                Change::Add(delta) => (ADD_TAG, ValueRef::Integer(delta)),
                Change::Remove => (REMOVE_TAG, ValueRef::Null),
                Change::Append(items) => (APPEND_TAG, ValueRef::List(items)),
            };
            write_slice(output, field);
            output.push(tag);
            write_bound_value(output, operand, resolve);
        }
        finish_record(output, offset);
    }

    /// Like [`Self::append`] of validated operations, but each [`Placeholder::Chosen`] keeps naming the same
    /// operation of `other`.
    pub fn append_renumbered(&mut self, other: &Self) {
        let offset = self.operation_count as u32;
        let renumber = |placeholder| {
            ValueRef::Placeholder(match placeholder {
                Placeholder::Chosen(index) => Placeholder::Chosen(index.saturating_add(offset)),
                _ => placeholder,
            })
        };
        for (index, operation) in (0..).zip(other.iterate()) {
            if operation.has_placeholders() {
                self.push_rewritten(&operation, operation.iterate_conditions(), &renumber);
            } else {
                self.push(&operation);
            }
            self.copy_label(other, index);
        }
    }

    /// Returns a copy of these validated operations, with an empty string for each [`Placeholder::Chosen`] that
    /// names an operation after the last one.
    pub fn bind_missing_choices(&self) -> Self {
        let resolve = |placeholder| match placeholder {
            Placeholder::Chosen(index) if index as usize >= self.operation_count => {
                to_chosen_value(b"")
            }
            _ => ValueRef::Placeholder(placeholder),
        };
        let mut bound = Self::new();
        for (index, operation) in (0..).zip(self.iterate()) {
            let offset = bound.bytes.len();
            if operation.has_placeholders() {
                bound.push_rewritten(&operation, operation.iterate_conditions(), &resolve);
                flag_placeholders(&mut bound.bytes[offset..]);
            } else {
                bound.push(&operation);
            }
            bound.copy_label(self, index);
        }
        bound
    }

    /// Makes this a copy of the operations of `other`. If those have labels, the servers will report the first
    /// one that fails: each that follows a fallible one on another row is [ordered](Operation::is_ordered).
    #[inline]
    pub fn copy_for_submission(&mut self, other: &Self) {
        self.clear();
        self.bytes.extend_from_slice(&other.bytes);
        (self.operation_count, self.can_write) = (other.operation_count, other.can_write);
        if !other.has_labels() {
            return;
        }
        let (mut offset, mut first_row, mut has_several_rows) = (0, None, false);
        for operation in other.iterate() {
            if operation.can_fail() {
                let row = (operation.group, operation.sort_key);
                has_several_rows |= *first_row.get_or_insert(row) != row;
                self.bytes[offset] |= if has_several_rows { ORDERED_FLAG } else { 0 };
                has_several_rows |= operation.is_first_of();
            }
            offset += operation.bytes.len();
        }
    }

    /// Makes each fallible operation from `start_index` on [ordered](Operation::is_ordered).
    pub fn order_failures(&mut self, start_index: usize) {
        let (mut offset, mut offsets) = (0, Vec::new());
        for (index, operation) in self.iterate().enumerate() {
            offsets.extend((index >= start_index && operation.can_fail()).then_some(offset));
            offset += operation.bytes.len();
        }
        offsets.into_iter().for_each(|offset| self.bytes[offset] |= ORDERED_FLAG);
    }

    /// Gives the last operation the label of the operation at `index` in `other`, if that has one.
    pub fn copy_label(&mut self, other: &Self, index: u32) {
        let last_index = (self.operation_count as u32).checked_sub(1);
        self.labels.extend(last_index.zip(other.labels.get(&index).cloned()));
    }

    /// Appends copies of the operations of `other`, with their labels. The index in a
    /// [`Placeholder::Chosen`] is not changed.
    pub fn append(&mut self, other: &Self) {
        for (index, label) in &other.labels {
            self.labels.insert(self.operation_count as u32 + index, label.clone());
        }
        self.bytes.extend_from_slice(&other.bytes);
        self.operation_count += other.operation_count;
        self.can_write |= other.can_write;
    }

    /// Returns whether any operation has a [label](OperationBuilder::set_label).
    #[inline]
    pub fn has_labels(&self) -> bool {
        !self.labels.is_empty()
    }

    /// Returns whether any operation has [`return_on_failure`](OperationBuilder::return_on_failure).
    #[inline]
    pub fn returns_on_failure(&self) -> bool {
        read_sequence!(&self.bytes[..], read_record)
            .any(|(tag, _)| tag & RETURN_ON_FAILURE_FLAG != 0)
    }

    /// Returns the label of the operation that `error` names.
    pub fn find_label(&self, error: &Error) -> Option<&str> {
        self.labels.get(&error.operation_index?).map(String::as_str)
    }

    /// Reads a row and its version.
    #[inline]
    pub fn get<'k>(&mut self, key: impl Into<RowKey<'k>>) {
        self.begin_operation::<false>(OperationKind::Get, key.into(), |_| {});
    }

    /// Reads one page of the rows of `table` with the partition key `key`.
    pub fn scan(&mut self, table: &str, key: impl AsRef<[u8]>, scan: &Scan) {
        self.begin_operation::<false>(OperationKind::Scan, (table, &key).into(), |body| {
            scan.write(body)
        });
    }

    /// Tests the conditions that are added to the returned builder.
    #[inline]
    pub fn check<'k>(&mut self, key: impl Into<RowKey<'k>>) -> OperationBuilder<'_> {
        self.begin_operation(OperationKind::Check, key.into(), |_| {})
    }

    /// Creates or replaces a row.
    #[inline]
    pub fn put<'k, 'r>(
        &mut self,
        key: impl Into<RowKey<'k>>,
        row: impl Into<RowRef<'r>>,
    ) -> OperationBuilder<'_> {
        let row = row.into().as_bytes();
        self.begin_operation(OperationKind::Put, key.into(), |body| body.extend_from_slice(row))
            .with_row_flags(row)
    }

    /// Creates a row. The transaction fails with `condition_failed` if the row exists.
    #[inline]
    pub fn insert<'k, 'r>(
        &mut self,
        key: impl Into<RowKey<'k>>,
        row: impl Into<RowRef<'r>>,
    ) -> OperationBuilder<'_> {
        let row = row.into().as_bytes();
        self.begin_operation(OperationKind::Insert, key.into(), |body| body.extend_from_slice(row))
            .with_row_flags(row)
    }

    /// Applies the changes that are added to the returned builder, and creates an absent row.
    #[inline]
    pub fn update<'k>(&mut self, key: impl Into<RowKey<'k>>) -> OperationBuilder<'_, true> {
        self.begin_operation(OperationKind::Update, key.into(), |_| {})
    }

    /// Like [`Self::update`], on the first row of `sort_keys` for which the conditions hold. The result is
    /// that sort key, and [`Placeholder::Chosen`] stands for it in the transaction's writes.
    pub fn update_first_of(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        sort_keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> OperationBuilder<'_, true> {
        let mut sort_keys = sort_keys.into_iter();
        let first = sort_keys.next();
        // The encoding has no empty list. Validation rejects alternatives on any other kind than `update`.
        let kind = if first.is_some() { OperationKind::Update } else { OperationKind::Put };
        let sort_key = first.as_ref().map_or(&[][..], AsRef::as_ref);
        let mut builder = self.begin_operation(kind, (table, &key, sort_key).into(), |_| {});
        builder.insert_option(FIRST_OF_FLAG, |output| write_alternatives(output, sort_keys));
        builder
    }

    /// Deletes a row if it exists.
    #[inline]
    pub fn delete<'k>(&mut self, key: impl Into<RowKey<'k>>) -> OperationBuilder<'_> {
        self.begin_operation(OperationKind::Delete, key.into(), |_| {})
    }

    /// Tests that `scan` would still return `page`: the same sort keys and versions, up to and
    /// including the row that proved the cursor.
    pub fn check_range(
        &mut self,
        table: &str,
        key: impl AsRef<[u8]>,
        scan: &Scan,
        page: &ScanPage,
    ) {
        self.begin_operation::<false>(OperationKind::CheckRange, (table, &key).into(), |body| {
            match &page.next_row {
                Some((sort_key, _)) => scan.clone().with_last_sort_key(sort_key).write(body),
                None => scan.write(body),
            }
            let rows = page.rows.iter().map(|row| (&row.sort_key, &row.version));
            for (sort_key, version) in rows.chain(page.next_row.iter().map(|row| (&row.0, &row.1)))
            {
                write_slice(body, sort_key);
                write_varint(body, *version);
            }
        });
    }

    #[inline]
    fn count_operation(&mut self, kind: OperationKind) {
        self.operation_count += 1;
        self.can_write |= kind.is_write();
    }

    #[inline]
    fn begin_operation<const IS_UPDATE: bool>(
        &mut self,
        kind: OperationKind,
        key: RowKey,
        write_body: impl FnOnce(&mut Vec<u8>),
    ) -> OperationBuilder<'_, IS_UPDATE> {
        let operation_index = self.operation_count as u32;
        self.count_operation(kind);
        let bytes = &mut self.bytes;
        let record_offset = begin_record(bytes, kind as u8);
        write_slice_with(bytes, |group| write_group(group, key.table.as_bytes(), key.key));
        write_slice(bytes, key.sort_key);
        let ttl_offset = bytes.len();
        bytes.extend_from_slice(&[0, 0]);
        write_body(bytes);
        finish_record(bytes, record_offset);
        OperationBuilder {
            body_length: bytes.len() - ttl_offset - 2,
            bytes,
            labels: &mut self.labels,
            operation_index,
            record_offset,
            ttl_offset,
            conditions_offset: ttl_offset + 1,
            conditions_length: 0,
            last_change_length: 0,
        }
    }
}

fn write_alternatives(output: &mut Vec<u8>, sort_keys: impl Iterator<Item = impl AsRef<[u8]>>) {
    write_slice_with(output, |output| {
        sort_keys.for_each(|sort_key| write_slice(output, sort_key.as_ref()))
    });
}

impl fmt::Debug for Transaction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iterate().map(|item| item.to_string())).finish()
    }
}

/// Adds arguments to the last operation of a [`Transaction`], which is complete after every call.
pub struct OperationBuilder<'a, const IS_UPDATE: bool = false> {
    bytes: &'a mut Vec<u8>,
    labels: &'a mut BTreeMap<u32, String>,
    operation_index: u32,
    record_offset: usize,
    ttl_offset: usize,
    /// The offset of the length prefix of the conditions.
    conditions_offset: usize,
    conditions_length: usize,
    body_length: usize,
    /// The encoded length of the change with the highest field name.
    last_change_length: usize,
}

impl<const IS_UPDATE: bool> OperationBuilder<'_, IS_UPDATE> {
    /// Requires that the row exists, or that it is absent.
    #[inline]
    pub fn if_exists(&mut self, exists: bool) -> &mut Self {
        self.if_condition(Condition::Exists(exists))
    }

    /// Requires that the row has `version`. An absent row has version 0.
    #[inline]
    pub fn if_version(&mut self, version: LogIndex) -> &mut Self {
        self.if_condition(Condition::Version(version))
    }

    /// Requires that `field` is present and satisfies `comparison` with `operand`.
    #[inline]
    pub fn if_field(
        &mut self,
        field: &str,
        comparison: Comparison,
        operand: impl EncodeValue,
    ) -> &mut Self {
        self.insert_condition(|output| {
            write_field_condition(output, field.as_bytes(), comparison, operand);
        })
    }

    /// Like [`Self::if_field`], but compares `default` if the row or the field is absent.
    pub fn if_field_or(
        &mut self,
        field: &str,
        comparison: Comparison,
        operand: impl EncodeValue,
        default: impl EncodeValue,
    ) -> &mut Self {
        self.insert_condition(|output| {
            write_default(output, default);
            write_field_condition(output, field.as_bytes(), comparison, operand);
        })
    }

    /// Puts the committed row in the [error](Error::rows) if a condition is false, or the row of an `insert` exists.
    pub fn return_on_failure(&mut self) -> &mut Self {
        self.bytes[self.record_offset] |= RETURN_ON_FAILURE_FLAG;
        self
    }

    /// Sets the updates that apply atomically with the expiry of the row. It needs [`Self::set_ttl_ms`].
    /// Deleting or replacing the row cancels them, and an `update` without this option keeps them.
    pub fn set_on_expire(&mut self, on_expire: &OnExpire) -> &mut Self {
        let operation = Operation::read(&mut &self.bytes[self.record_offset..]);
        if let Some(old) = operation.and_then(|operation| operation.get_on_expire()) {
            let length = count_varint_bytes(old.len() as u64) + old.len();
            self.bytes.drain(self.ttl_offset - length..self.ttl_offset);
            self.ttl_offset -= length;
            self.conditions_offset -= length;
        }
        self.insert_option(ON_EXPIRE_FLAG, |output| write_slice(output, on_expire.as_bytes()));
        flag_placeholders(&mut self.bytes[self.record_offset..]);
        self
    }

    /// Requires that `condition` holds.
    #[inline]
    pub fn if_condition(&mut self, condition: Condition) -> &mut Self {
        self.insert_condition(|output| condition.write(output))
    }

    /// Names the operation in a failure, such as `"sold_out"`. A transaction with labels reports the
    /// first of its failing operations.
    pub fn set_label(&mut self, label: impl Into<String>) -> &mut Self {
        self.labels.insert(self.operation_index, label.into());
        self
    }

    /// Makes the row of a `put`, `insert` or `update` expire `ttl_ms` after the write.
    pub fn set_ttl_ms(&mut self, ttl_ms: u64) -> &mut Self {
        let old_length = self.bytes.len();
        replace_varint(self.bytes, self.ttl_offset, ttl_ms.saturating_add(1));
        self.conditions_offset = self.conditions_offset + self.bytes.len() - old_length;
        finish_record(self.bytes, self.record_offset);
        self
    }

    /// Like [`Self::set_ttl_ms`], rounded up to a millisecond.
    pub fn set_ttl(&mut self, ttl: Duration) -> &mut Self {
        self.set_ttl_ms(u64::try_from(ttl.as_nanos().div_ceil(1_000_000)).unwrap_or(u64::MAX))
    }

    /// Sets `flag`, and inserts the slice that it announces.
    fn insert_option(&mut self, flag: u8, write_option: impl FnOnce(&mut Vec<u8>)) {
        let length = insert_with(self.bytes, self.ttl_offset, write_option);
        self.ttl_offset += length;
        self.conditions_offset += length;
        self.bytes[self.record_offset] |= flag;
        finish_record(self.bytes, self.record_offset);
    }

    #[inline(always)]
    fn with_row_flags(self, row: &[u8]) -> Self {
        if memchr::memchr(PLACEHOLDER_TAG, row).is_some() {
            flag_placeholders(&mut self.bytes[self.record_offset..]);
        }
        self
    }

    #[inline]
    fn insert_condition(&mut self, write_condition: impl FnOnce(&mut Vec<u8>)) -> &mut Self {
        let body_offset = self.bytes.len() - self.body_length;
        self.conditions_length += insert_with(self.bytes, body_offset, write_condition);
        replace_varint(self.bytes, self.conditions_offset, self.conditions_length as u64);
        finish_record(self.bytes, self.record_offset);
        self
    }
}

/// An update changes each field at most once. Changes in ascending order of their field names are
/// appended; any other is inserted in linear time.
impl OperationBuilder<'_, true> {
    /// Sets `field` to `value`.
    #[inline]
    pub fn set(&mut self, field: &str, value: impl EncodeValue) -> &mut Self {
        self.insert_change(field, SET_TAG, value)
    }

    /// Adds `delta` to the integer in `field`. An absent field counts as 0.
    #[inline]
    pub fn add(&mut self, field: &str, delta: i64) -> &mut Self {
        self.insert_change(field, ADD_TAG, delta)
    }

    /// Removes `field` if it is present.
    #[inline]
    pub fn remove(&mut self, field: &str) -> &mut Self {
        self.insert_change(field, REMOVE_TAG, ValueRef::Null)
    }

    /// Appends `items` to the list in `field`. An absent field counts as empty.
    pub fn append<T: EncodeValue>(&mut self, field: &str, items: &[T]) -> &mut Self {
        self.insert_change(field, APPEND_TAG, ListItems(items))
    }

    #[inline]
    fn insert_change(&mut self, field: &str, tag: u8, operand: impl EncodeValue) -> &mut Self {
        let old_length = self.bytes.len();
        let offset = self.find_change_offset(field.as_bytes());
        let length =
            insert_with(self.bytes, offset, |output| write_change(output, field, tag, operand));
        self.body_length += length;
        if offset == old_length {
            self.last_change_length = length;
        }
        finish_record(self.bytes, self.record_offset);
        if matches!(tag, SET_TAG | APPEND_TAG)
            && has_placeholder(&self.bytes[offset..offset + length])
        {
            self.bytes[self.record_offset] |= PLACEHOLDERS_FLAG;
        }
        self
    }

    #[inline]
    fn find_change_offset(&self, field: &[u8]) -> usize {
        let end = self.bytes.len();
        let last_field = read_slice(&mut &self.bytes[end - self.last_change_length..]);
        if last_field.is_none_or(|last_field| last_field < field) {
            return end;
        }
        let mut changes = &self.bytes[end - self.body_length..];
        loop {
            let offset = end - changes.len();
            if Change::read(&mut changes).is_none_or(|(other_field, _)| other_field >= field) {
                return offset;
            }
        }
    }
}

/// Sets the flag of the encoded operation `bytes` if and only if it has a placeholder.
#[inline(never)]
fn flag_placeholders(bytes: &mut [u8]) {
    bytes[0] |= PLACEHOLDERS_FLAG;
    let mut is_found = false;
    if let Some(operation) = Operation::read(&mut &*bytes) {
        operation.visit_placeholders(|_| is_found = true);
    }
    if !is_found {
        bytes[0] &= !PLACEHOLDERS_FLAG;
    }
}

/// Returns whether the encoded `change` has a placeholder.
#[inline]
fn has_placeholder(mut change: &[u8]) -> bool {
    change.contains(&PLACEHOLDER_TAG)
        && match Change::read(&mut change) {
            Some((_, Change::Set(value))) => find_placeholder(value).is_some(),
            Some((_, Change::Append(items))) => find_placeholder(ValueRef::List(items)).is_some(),
            _ => false,
        }
}

struct ListItems<'a, T>(&'a [T]);

impl<T: EncodeValue> EncodeValue for ListItems<'_, T> {
    fn encode_value(&self, output: &mut Vec<u8>) {
        write_list(output, |output| self.0.iter().for_each(|item| item.encode_value(output)));
    }
}
