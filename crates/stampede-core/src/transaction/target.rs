//! What a lock covers, and in which mode.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use stampede_protocol::admin::status::RowName;
use stampede_protocol::operation::split_group;
use stampede_store::Key;

/// How a transaction uses a row or a range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Mode {
    /// Depends on the whole row: a `get`, a `scan` or a version check.
    Read,
    /// Depends only on the existence of the row and on conditions on its fields.
    #[default]
    Guard,
    /// A guard that also adds to existing integer fields.
    Add,
    /// Any other change.
    Write,
    /// A reservation, which keeps other writers out. Safety does not depend on it.
    Reserve,
}

impl Mode {
    pub const ALL: [Self; 5] = [Self::Read, Self::Guard, Self::Add, Self::Write, Self::Reserve];

    /// Returns the modes that cannot share a row with this one. The relation is symmetric. Guards
    /// and adds share a row only within the bounds of [escrow](super::escrow).
    #[inline]
    pub fn get_conflicts(self) -> &'static [Self] {
        match self {
            Self::Read => &[Self::Add, Self::Write],
            Self::Guard => &[Self::Write],
            Self::Add => &[Self::Read, Self::Write, Self::Reserve],
            Self::Write => &Self::ALL,
            Self::Reserve => &[Self::Add, Self::Write, Self::Reserve],
        }
    }

    /// Returns the weakest mode that covers two operations of one transaction on one row.
    #[inline]
    pub fn merge(self, other: Self) -> Self {
        match (self, other) {
            (Self::Guard, mode) | (mode, Self::Guard) => mode,
            _ if self == other => self,
            _ => Self::Write,
        }
    }

    /// Returns whether the mode is subject to escrow.
    #[inline]
    pub fn uses_escrow(self) -> bool {
        matches!(self, Self::Guard | Self::Add)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Extent {
    #[default]
    Row,
    BoundedRange,
    UnboundedRange,
}

/// The keys of a [`Target`] up to this total length need no allocation and no second cache line.
const INLINE_BYTES: usize = 48;

/// One row, or a half-open range of the sort keys of one group.
#[derive(Clone, Debug)]
pub(super) struct Target {
    hash: u64,
    group_length: u16,
    start_length: u16,
    total_length: u16,
    extent: Extent,
    /// The group, the sort key or the start of the range, and the end of a bounded range.
    inline_bytes: [u8; INLINE_BYTES],
    /// The same, if they are too long for `inline_bytes`.
    long_bytes: Vec<u8>,
}

impl Default for Target {
    fn default() -> Self {
        Self {
            hash: 0,
            group_length: 0,
            start_length: 0,
            total_length: 0,
            extent: Extent::Row,
            inline_bytes: [0; INLINE_BYTES],
            long_bytes: Vec::new(),
        }
    }
}

impl PartialEq for Target {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        let get_shape = |target: &Self| (target.group_length, target.start_length, target.extent);
        self.hash == other.hash
            && get_shape(self) == get_shape(other)
            && self.get_bytes() == other.get_bytes()
    }
}

impl Target {
    pub fn from_row(key: Key) -> Self {
        let mut target = Self::default();
        target.assign_row(key);
        target
    }

    #[inline]
    pub fn assign_row(&mut self, key: Key) {
        self.assign_parts([key.group, key.sort_key], Extent::Row);
        // Reading the copy would wait for its stores.
        self.hash = FxBuildHasher.hash_one(key);
    }

    pub fn assign_range(&mut self, group: &[u8], start: &[u8], end: Option<&[u8]>) {
        match end {
            Some(end) => self.assign_parts([group, start, end], Extent::BoundedRange),
            None => self.assign_parts([group, start], Extent::UnboundedRange),
        }
    }

    /// Like [`Self::assign_range`], for a range that includes `last`.
    pub fn assign_closed_range(&mut self, group: &[u8], start: &[u8], last: &[u8]) {
        self.assign_parts([group, start, last, &[0]], Extent::BoundedRange);
    }

    /// Concatenates `parts`, of which the first two are the group and the start.
    #[inline]
    fn assign_parts<const N: usize>(&mut self, parts: [&[u8]; N], extent: Extent) {
        let total_length: usize = parts.iter().map(|part| part.len()).sum();
        (self.group_length, self.start_length) = (parts[0].len() as u16, parts[1].len() as u16);
        (self.total_length, self.extent, self.hash) = (total_length as u16, extent, 0);
        self.long_bytes.clear();
        let mut offset = 0;
        for part in parts.into_iter().filter(|part| !part.is_empty()) {
            if total_length <= INLINE_BYTES {
                self.inline_bytes[offset..offset + part.len()].copy_from_slice(part);
                offset += part.len();
            } else {
                self.long_bytes.extend_from_slice(part);
            }
        }
    }

    #[inline]
    fn get_bytes(&self) -> &[u8] {
        self.inline_bytes.get(..usize::from(self.total_length)).unwrap_or(&self.long_bytes)
    }

    #[inline]
    pub fn get_hash(&self) -> u64 {
        self.hash
    }

    #[inline]
    pub fn is_row(&self) -> bool {
        self.extent == Extent::Row
    }

    /// Returns the key of the row, or the first key of the range.
    #[inline]
    pub fn get_key(&self) -> Key<'_> {
        let (group, remainder) = self.get_bytes().split_at(usize::from(self.group_length));
        Key { group, sort_key: &remainder[..usize::from(self.start_length)] }
    }

    /// Returns whether some key belongs to both targets.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (key, other_key) = (self.get_key(), other.get_key());
        let first_common = key.sort_key.max(other_key.sort_key);
        key.group == other_key.group
            && self.is_before_end(first_common)
            && other.is_before_end(first_common)
    }

    /// Returns whether `sort_key`, which is not below the start, belongs to the target.
    fn is_before_end(&self, sort_key: &[u8]) -> bool {
        let end_offset = usize::from(self.group_length) + usize::from(self.start_length);
        match self.extent {
            Extent::Row => sort_key == self.get_key().sort_key,
            Extent::BoundedRange => sort_key < &self.get_bytes()[end_offset..],
            Extent::UnboundedRange => true,
        }
    }

    pub fn get_table(&self) -> &[u8] {
        split_group(self.get_key().group).unwrap_or_default().0
    }

    pub fn to_row_name(&self) -> RowName {
        let Key { group, sort_key } = self.get_key();
        let (table, key) = split_group(group).unwrap_or_default();
        let to_text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        RowName { table: to_text(table), key: to_text(key), sort_key: to_text(sort_key) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_range(start: &str, end: Option<&str>) -> Target {
        let mut target = Target::default();
        target.assign_range(b"group", start.as_bytes(), end.map(str::as_bytes));
        target
    }

    fn create_row(sort_key: &str) -> Target {
        Target::from_row(Key { group: b"group", sort_key: sort_key.as_bytes() })
    }

    #[test]
    fn conflicts_are_symmetric() {
        for mode in Mode::ALL {
            for other in mode.get_conflicts() {
                assert!(other.get_conflicts().contains(&mode), "{mode:?} and {other:?}");
            }
        }
    }

    #[test]
    fn range_includes_its_start_and_excludes_its_end() {
        let mut range = create_range("b", Some("d"));
        let covered = ["a", "b", "c", "d"].map(|sort_key| range.overlaps(&create_row(sort_key)));
        assert_eq!(covered, [false, true, true, false]);
        assert!(!range.overlaps(&create_range("d", None)));
        range.assign_closed_range(b"group", b"b", b"d");
        assert!(range.overlaps(&create_row("d")) && !range.overlaps(&create_row("d\0")));
        assert!(!create_range("d", Some("b")).overlaps(&create_range("", None)));
    }

    #[test]
    fn keys_of_any_length_are_kept_whole() {
        let mut target = Target::default();
        for length in [1024, 0, 43, 44, 100, 1] {
            let sort_key = "k".repeat(length);
            target.assign_row(Key { group: b"group", sort_key: sort_key.as_bytes() });
            assert_eq!(target.get_key().sort_key, sort_key.as_bytes());
            assert_eq!(target, create_row(&sort_key));
        }
    }

    #[test]
    fn boundary_between_group_and_sort_key_distinguishes_rows() {
        let shifted = Target::from_row(Key { group: b"grou", sort_key: b"pa" });
        assert!(shifted != create_row("a") && !shifted.overlaps(&create_row("a")));
    }
}
