//! The additions that the expiry of a row applies to other rows with its partition key (R43).

use super::{ADD_TAG, Change, Operation, write_change};
use crate::encoding::{is_utf8, read_sequence, read_slice, write_slice, write_slice_with};
use crate::placeholder::Placeholder;
use crate::value::{EncodeValue, ValueRef};

/// The argument of [`set_on_expire`](super::OperationBuilder::set_on_expire).
///
/// ```
/// # use stampede_protocol::operation::OnExpire;
/// # use stampede_protocol::{Comparison, Placeholder, Row, Transaction};
/// let mut hold = Transaction::new();
/// hold.update_first_of("stock", "lamp", ["east", "north"])
///     .add("available", -2)
///     .if_field("available", Comparison::Gte, 2);
/// let on_expire = OnExpire::new().with_update("stock", Placeholder::Chosen(0), [("available", 2)]);
/// hold.insert(("holds", "lamp", "order-31"), &Row::new()).set_ttl_ms(600_000).set_on_expire(&on_expire);
/// assert!(hold.validate().is_ok());
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OnExpire(Vec<u8>);

impl OnExpire {
    /// Creates an empty list of updates.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends an update of the row of `table` with the partition key of the expiring row and `sort_key`,
    /// which is a string, bytes or a [`Placeholder::Chosen`]. It adds each delta of `adds` to its field.
    #[must_use]
    pub fn with_update<'f>(
        mut self,
        table: &str,
        sort_key: impl EncodeValue,
        adds: impl IntoIterator<Item = (&'f str, i64)>,
    ) -> Self {
        let mut adds = smallvec::SmallVec::<[_; 4]>::from_iter(adds);
        adds.sort_unstable();
        write_slice(&mut self.0, table.as_bytes());
        sort_key.encode_value(&mut self.0);
        write_slice_with(&mut self.0, |output| {
            adds.iter().for_each(|&(field, delta)| write_change(output, field, ADD_TAG, delta));
        });
        self
    }

    /// Copies an encoded `on_expire`.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.to_vec())
    }

    /// Returns the encoding, a sequence of [`ExpiryUpdate`]s.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// One encoded update of an `on_expire`.
#[derive(Clone, Copy, Debug)]
pub struct ExpiryUpdate<'a> {
    /// The table name, which is UTF-8.
    pub table: &'a [u8],
    /// A string or bytes. Until the row is stored, it may be a [`Placeholder::Chosen`].
    pub sort_key: ValueRef<'a>,
    pub(super) changes: &'a [u8],
}

impl<'a> ExpiryUpdate<'a> {
    /// Iterates over the updates of the encoded `on_expire`.
    #[inline]
    pub fn iterate(on_expire: &'a [u8]) -> impl Iterator<Item = Self> + Clone {
        read_sequence!(on_expire, Self::read)
    }

    #[inline(always)]
    pub(super) fn read(input: &mut &'a [u8]) -> Option<Self> {
        Some(Self {
            table: read_slice(input)?,
            sort_key: ValueRef::read(input)?,
            changes: read_slice(input)?,
        })
    }

    /// Returns the sort key, unless it is a placeholder.
    #[inline]
    pub fn get_sort_key(&self) -> Option<&'a [u8]> {
        self.sort_key.as_bytes().or(self.sort_key.as_str().map(str::as_bytes))
    }

    /// Iterates over the additions as `(field name, delta)`.
    pub fn iterate_adds(&self) -> impl Iterator<Item = (&'a str, i64)> + Clone + use<'a> {
        read_sequence!(self.changes, Change::read).map_while(|(field, change)| {
            let Change::Add(delta) = change else { return None };
            Some((str::from_utf8(field).ok()?, delta))
        })
    }
}

/// Gives each UTF-8 sort key in the `on_expire` of `operation` the first of the value `tags` if it is empty, and
/// else the second, in the `copy` of its encoding.
pub(crate) fn set_sort_key_tags(operation: &Operation, tags: [u8; 2], copy: &mut [u8]) {
    for update in ExpiryUpdate::iterate(operation.get_on_expire().unwrap_or_default()) {
        if let Some(sort_key) = update.get_sort_key().filter(|sort_key| is_utf8(sort_key)) {
            // The tag follows the table name.
            copy[update.table.as_ptr_range().end.addr() - operation.bytes.as_ptr().addr()] =
                tags[usize::from(!sort_key.is_empty())];
        }
    }
}

/// Appends the encoded `on_expire`, with the result of `resolve` in place of each placeholder.
pub fn write_bound_on_expire<'a>(
    output: &mut Vec<u8>,
    on_expire: &[u8],
    resolve: &impl Fn(Placeholder) -> ValueRef<'a>,
) {
    for ExpiryUpdate { table, sort_key, changes } in ExpiryUpdate::iterate(on_expire) {
        write_slice(output, table);
        match sort_key {
            ValueRef::Placeholder(placeholder) => resolve(placeholder).encode_value(output),
            _ => sort_key.encode_value(output),
        }
        write_slice(output, changes);
    }
}
