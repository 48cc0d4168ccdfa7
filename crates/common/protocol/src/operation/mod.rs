//! The operations of a transaction.
//!
//! A client encodes them with a [`Transaction`]. A server calls [`validate_operations`] once, then
//! reads them in place with [`iterate_operations`] and executes them with [`Operation::apply`].
//! Any subset of encoded operations can be concatenated.

mod apply;
mod builder;
mod condition;
mod on_expire;
mod options;
mod scan;
mod unbound_fields;
mod validate;

pub use apply::Effect;
pub use builder::{OperationBuilder, RowKey, Transaction};
pub use condition::{Comparison, Condition, DefaultedComparison, FieldComparison};
pub(crate) use on_expire::set_sort_key_tags;
pub use on_expire::{ExpiryUpdate, OnExpire, write_bound_on_expire};
pub(crate) use options::{ON_EXPIRE_FLAG, ORDERED_FLAG};
pub use scan::{Scan, ScanRef};
pub(crate) use validate::validate_nested_row;
pub use validate::{
    TransactionSummary, validate_logged_operations, validate_operations, validate_operations_with,
    validate_oversized_puts, validate_placeholders, validate_row, validate_stored_on_expire,
};

use self::options::{FIRST_OF_FLAG, KIND_MASK, split_option_slices};
use crate::encoding::{
    RECORD_HEADER_BYTES, read_byte, read_record, read_sequence, read_slice, read_varint,
    write_slice,
};
use crate::row::RowRef;
use crate::value::{EncodeValue, ListRef, ValueRef};

/// What an operation does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OperationKind {
    /// Reads a row.
    Get,
    /// Reads a range of the rows with one table and partition key.
    Scan,
    /// Tests conditions on a row.
    Check,
    /// Creates or replaces a row.
    Put,
    /// Creates a row, which must be absent.
    Insert,
    /// Changes fields, and creates the row if it is absent.
    Update,
    /// Deletes a row if it exists.
    Delete,
    /// Tests that a range holds exactly the listed sort keys and versions. An interactive
    /// transaction validates its scans with it.
    CheckRange,
}

impl OperationKind {
    #[inline]
    fn from_tag(tag: u8) -> Self {
        use OperationKind::*;
        [Get, Scan, Check, Put, Insert, Update, Delete, CheckRange][usize::from(tag & KIND_MASK)]
    }

    /// Returns whether the operation can change a row.
    #[inline]
    pub fn is_write(self) -> bool {
        matches!(self, Self::Put | Self::Insert | Self::Update | Self::Delete)
    }

    /// Returns whether the operation returns rows.
    #[inline]
    pub fn is_read(self) -> bool {
        matches!(self, Self::Get | Self::Scan)
    }

    /// Returns whether the operation concerns a range of rows instead of one row.
    #[inline]
    pub fn is_range(self) -> bool {
        matches!(self, Self::Scan | Self::CheckRange)
    }

    /// Returns the name of the operation in the public interfaces.
    pub fn get_name(self) -> &'static str {
        ["get", "scan", "check", "put", "insert", "update", "delete", "check_range"][self as usize]
    }
}

/// One encoded operation.
#[derive(Clone, Copy, Debug)]
pub struct Operation<'a> {
    /// What the operation does.
    pub kind: OperationKind,
    /// The table and the partition key as one slice: see [`split_group`].
    pub group: &'a [u8],
    /// The table name, which is UTF-8.
    pub table: &'a [u8],
    /// The partition key.
    pub key: &'a [u8],
    /// The sort key. Empty for an operation on a range, and the first alternative of a `first_of`.
    pub sort_key: &'a [u8],
    /// The lifetime of the written row. Without it, a `put` or `insert` writes a row that does not
    /// expire, and an `update` keeps the row's expiry time.
    pub ttl_ms: Option<u64>,
    /// The whole encoding of the operation.
    pub bytes: &'a [u8],
    conditions: &'a [u8],
    body: &'a [u8],
}

/// Iterates over validated operations. Ends at the first malformed one.
#[inline]
pub fn iterate_operations(operations: &[u8]) -> impl Iterator<Item = Operation<'_>> + Clone {
    read_sequence!(operations, Operation::read)
}

/// The address of an operation, for routing and prefetching.
#[derive(Clone, Copy, Debug)]
pub struct OperationKey<'a> {
    /// What the operation does.
    pub kind: OperationKind,
    /// See [`Operation::group`].
    pub group: &'a [u8],
    /// The partition key.
    pub key: &'a [u8],
    /// The sort key.
    pub sort_key: &'a [u8],
}

/// Like [`iterate_operations`], but decodes only the keys.
#[inline]
pub fn iterate_keys(operations: &[u8]) -> impl Iterator<Item = OperationKey<'_>> + Clone {
    read_sequence!(operations, OperationKey::read)
}

impl<'a> OperationKey<'a> {
    #[inline(always)]
    fn read(input: &mut &'a [u8]) -> Option<Self> {
        let (tag, bytes) = read_record(input)?;
        let (kind, mut body) = (OperationKind::from_tag(tag), &bytes[RECORD_HEADER_BYTES..]);
        let group = read_slice(&mut body)?;
        Some(Self { kind, group, key: split_group(group)?.1, sort_key: read_slice(&mut body)? })
    }
}

/// Appends the group of `table` and `key` to `output`.
#[inline]
pub fn write_group(output: &mut Vec<u8>, table: &[u8], key: &[u8]) {
    write_slice(output, table);
    output.extend_from_slice(key);
}

/// Returns whether `table` is one that the clients use internally, such as for idempotency keys.
#[inline]
pub fn is_reserved_table(table: &[u8]) -> bool {
    table.starts_with(b"$")
}

/// Returns whether `operations` only read or write the row of an idempotency key.
#[inline]
pub fn is_key_settlement(mut operations: &[u8]) -> bool {
    Operation::read(&mut operations).is_some_and(|first| is_reserved_table(first.table))
        && operations.is_empty()
}

/// Returns the table and the partition key of `group`.
#[inline(always)]
pub fn split_group(mut group: &[u8]) -> Option<(&[u8], &[u8])> {
    Some((read_slice(&mut group)?, group))
}

impl<'a> Operation<'a> {
    /// Removes the first operation from `input`. Returns `None` at the end or if it is malformed.
    #[inline(always)]
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let (tag, bytes) = read_record(input)?;
        let mut body = &bytes[RECORD_HEADER_BYTES..];
        let kind = OperationKind::from_tag(tag);
        let group = read_slice(&mut body)?;
        let (table, key) = split_group(group)?;
        let sort_key = read_slice(&mut body)?;
        if tag >= FIRST_OF_FLAG {
            std::hint::cold_path();
            split_option_slices(tag, &mut body)?;
        }
        let ttl_ms = read_varint(&mut body)?.checked_sub(1);
        let conditions = read_slice(&mut body)?;
        Some(Self { kind, group, table, key, sort_key, ttl_ms, bytes, conditions, body })
    }

    /// Returns whether the operation has any condition. The one implied by `insert` is not counted.
    #[inline]
    pub fn has_conditions(&self) -> bool {
        !self.conditions.is_empty()
    }

    /// Iterates over the conditions.
    #[inline]
    pub fn iterate_conditions(&self) -> impl Iterator<Item = Condition<'a>> + Clone + use<'a> {
        read_sequence!(self.conditions, Condition::read)
    }

    /// Iterates over the changes of an `update` as `(field name, change)`. Names strictly ascend.
    #[inline]
    pub fn iterate_changes(
        &self,
    ) -> impl Iterator<Item = (&'a [u8], Change<'a>)> + Clone + use<'a> {
        read_sequence!(
            if self.kind == OperationKind::Update { self.body } else { &[] },
            Change::read
        )
    }

    /// Iterates over the `add`s of an `update` as `(field name, delta)`.
    #[inline]
    pub fn iterate_adds(&self) -> impl Iterator<Item = (&'a [u8], i64)> + Clone + use<'a> {
        self.iterate_changes().filter_map(|(field, change)| match change {
            Change::Add(delta) => Some((field, delta)),
            _ => None,
        })
    }

    /// Returns the row of a `put` or `insert`.
    #[inline]
    pub fn get_row(&self) -> Option<RowRef<'a>> {
        matches!(self.kind, OperationKind::Put | OperationKind::Insert)
            .then(|| RowRef::from_trusted_bytes(self.body))
    }

    /// Returns the range of a `scan` or a range check.
    #[inline]
    pub fn get_scan(&self) -> Option<ScanRef<'a>> {
        if self.kind.is_range() { ScanRef::decode(self.body) } else { None }
    }
}

const SET_TAG: u8 = 0;
const ADD_TAG: u8 = 1;
const REMOVE_TAG: u8 = 2;
const APPEND_TAG: u8 = 3;

/// What an `update` does to one field.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change<'a> {
    /// Replaces the value.
    Set(ValueRef<'a>),
    /// Adds to an integer. An absent field counts as 0.
    Add(i64),
    /// Removes the field if it is present.
    Remove,
    /// Appends items to a list. An absent field counts as empty.
    Append(ListRef<'a>),
}

impl<'a> Change<'a> {
    #[inline(always)]
    fn read(input: &mut &'a [u8]) -> Option<(&'a [u8], Self)> {
        let field = read_slice(input)?;
        let change = match (read_byte(input)?, ValueRef::read(input)?) {
            (SET_TAG, value) => Self::Set(value),
            (ADD_TAG, ValueRef::Integer(delta)) => Self::Add(delta),
            (REMOVE_TAG, ValueRef::Null) => Self::Remove,
            (APPEND_TAG, ValueRef::List(items)) => Self::Append(items),
            _ => return None,
        };
        Some((field, change))
    }
}

#[inline]
fn write_change(output: &mut Vec<u8>, field: &str, tag: u8, operand: impl EncodeValue) {
    write_slice(output, field.as_bytes());
    output.push(tag);
    operand.encode_value(output);
}
