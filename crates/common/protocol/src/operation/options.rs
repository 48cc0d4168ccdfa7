//! The options of an operation. Each has a flag in the tag of its record, above the kind.

use super::{Change, ExpiryUpdate, Operation, OperationKind};
use crate::encoding::{RECORD_HEADER_BYTES, read_sequence, read_slice};
use crate::placeholder::{Placeholder, visit_placeholders};
use crate::value::ValueRef;

pub(super) const KIND_MASK: u8 = 0x07;
pub(crate) const ORDERED_FLAG: u8 = 0x08;
pub(super) const RETURN_ON_FAILURE_FLAG: u8 = 0x10;
pub(super) const PLACEHOLDERS_FLAG: u8 = 0x20;
/// This flag and the next each announce a slice after the sort key.
pub(super) const FIRST_OF_FLAG: u8 = 0x40;
pub(crate) const ON_EXPIRE_FLAG: u8 = 0x80;

/// Removes the slices that `tag` announces from `input`: the alternatives after the first, and `on_expire`.
#[inline(always)]
pub(super) fn split_option_slices<'a>(tag: u8, input: &mut &'a [u8]) -> Option<[&'a [u8]; 2]> {
    let alternatives = if tag & FIRST_OF_FLAG == 0 { &[] } else { read_slice(input)? };
    let on_expire = if tag & ON_EXPIRE_FLAG == 0 { &[] } else { read_slice(input)? };
    Some([alternatives, on_expire])
}

impl<'a> Operation<'a> {
    #[inline(always)]
    pub(super) fn has_flag(&self, flags: u8) -> bool {
        self.bytes.first().is_some_and(|tag| tag & flags != 0)
    }

    /// Returns whether its failure counts only if all earlier operations succeed at the same instant (R44).
    #[inline]
    pub fn is_ordered(&self) -> bool {
        self.has_flag(ORDERED_FLAG)
    }

    /// Returns whether the error of a false condition holds the row.
    #[inline]
    pub fn returns_on_failure(&self) -> bool {
        self.has_flag(RETURN_ON_FAILURE_FLAG)
    }

    /// Returns whether it may hold a [`Placeholder`].
    #[inline]
    pub fn has_placeholders(&self) -> bool {
        self.has_flag(PLACEHOLDERS_FLAG)
    }

    /// Returns whether it updates the first of several rows for which its conditions hold (R41).
    #[inline]
    pub fn is_first_of(&self) -> bool {
        self.has_flag(FIRST_OF_FLAG)
    }

    /// Returns whether it has alternatives, placeholders or an `on_expire`, which [`Self::apply`] ignores.
    #[inline(always)]
    pub fn is_compound(&self) -> bool {
        self.has_flag(PLACEHOLDERS_FLAG | FIRST_OF_FLAG | ON_EXPIRE_FLAG)
    }

    /// Returns whether it adds a record to the encoded results.
    #[inline]
    pub fn has_result(&self) -> bool {
        self.kind.is_read() || self.is_first_of()
    }

    /// Returns whether some state of its row makes it fail.
    #[inline]
    pub fn can_fail(&self) -> bool {
        self.has_conditions() || matches!(self.kind, OperationKind::Insert | OperationKind::Update)
    }

    /// Iterates over the alternatives of a `first_of`, or else over the only sort key.
    #[inline]
    pub fn iterate_sort_keys(&self) -> impl Iterator<Item = &'a [u8]> + Clone + use<'a> {
        let slices = if self.is_first_of() { read_option_slices(self.bytes) } else { None };
        let (first, [others, _]) = slices.unwrap_or((self.sort_key, [&[]; 2]));
        std::iter::once(first).chain(read_sequence!(others, read_slice))
    }

    /// Returns the encoded [`ExpiryUpdate`]s that replace those of the row, if it has an `on_expire`.
    #[inline]
    pub fn get_on_expire(&self) -> Option<&'a [u8]> {
        self.has_flag(ON_EXPIRE_FLAG).then(|| Some(read_option_slices(self.bytes)?.1[1]))?
    }

    /// Returns the end of its encoding, from the first byte of [`Self::get_on_expire`], unless that is empty.
    #[inline]
    pub fn get_bytes_from_on_expire(&self) -> Option<&'a [u8]> {
        self.bytes.get(self.bytes.element_offset(self.get_on_expire()?.first()?)?..)
    }

    /// Returns the `update` of one alternative of a `first_of`.
    #[inline]
    pub fn select_alternative(&self, sort_key: &'a [u8]) -> Self {
        Self { sort_key, ..*self }
    }

    /// Passes each of its placeholders to `visit`.
    pub fn visit_placeholders(&self, mut visit: impl FnMut(Placeholder)) {
        if !self.has_placeholders() {
            return;
        }
        if let Some(row) = self.get_row().filter(|row| !row.as_bytes().is_empty()) {
            visit_placeholders(ValueRef::Map(row), &mut visit);
        }
        for (_, change) in self.iterate_changes() {
            match change {
                Change::Set(value) => visit_placeholders(value, &mut visit),
                Change::Append(items) => visit_placeholders(ValueRef::List(items), &mut visit),
                Change::Add(_) | Change::Remove => {}
            }
        }
        for update in ExpiryUpdate::iterate(self.get_on_expire().unwrap_or_default()) {
            if let ValueRef::Placeholder(placeholder) = update.sort_key {
                visit(placeholder);
            }
        }
    }
}

/// Returns the sort key of the encoded operation `bytes`, and the slices after it.
#[inline(always)]
pub(super) fn read_option_slices(bytes: &[u8]) -> Option<(&[u8], [&[u8]; 2])> {
    let mut body = bytes.get(RECORD_HEADER_BYTES..)?;
    read_slice(&mut body)?;
    Some((read_slice(&mut body)?, split_option_slices(bytes[0], &mut body)?))
}
