//! Ranges of sort keys.

use std::ops::Bound;

use crate::encoding::{
    read_byte, read_sequence, read_slice, read_varint, write_slice, write_varint,
};
use crate::error::{Error, ErrorCode};
use crate::id::LogIndex;
use crate::limits::MAX_SCAN_ROW_COUNT;

const REVERSE_FLAG: u8 = 1;
const END_FLAG: u8 = 2;

/// The arguments of a `scan`. Each bound narrows the range, which by default holds every row.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Scan {
    /// The lowest sort key, inclusive.
    pub start: Vec<u8>,
    /// The highest sort key, exclusive.
    pub end: Option<Vec<u8>>,
    /// The largest number of rows to return.
    pub limit: u32,
    /// Whether to return rows in descending order.
    pub reverse: bool,
}

impl Default for Scan {
    fn default() -> Self {
        Self { start: Vec::new(), end: None, limit: MAX_SCAN_ROW_COUNT, reverse: false }
    }
}

impl Scan {
    /// Creates an ascending scan of every row.
    pub fn new() -> Self {
        Self::default()
    }

    /// Excludes sort keys below `start`.
    #[must_use]
    pub fn with_start(mut self, start: impl AsRef<[u8]>) -> Self {
        self.start = self.start.max(start.as_ref().to_vec());
        self
    }

    /// Excludes `end` and the sort keys above it.
    #[must_use]
    pub fn with_end(mut self, end: impl AsRef<[u8]>) -> Self {
        self.end = self.end.into_iter().chain([end.as_ref().to_vec()]).min();
        self
    }

    /// Excludes sort keys that do not begin with `prefix`.
    #[must_use]
    pub fn with_prefix(self, prefix: impl AsRef<[u8]>) -> Self {
        let prefix = prefix.as_ref();
        let scan = self.with_start(prefix);
        match prefix.iter().rposition(|byte| *byte != u8::MAX) {
            Some(index) => scan.with_end([&prefix[..index], &[prefix[index] + 1]].concat()),
            None => scan,
        }
    }

    /// Returns at most `limit` rows.
    #[must_use]
    pub fn with_limit(self, limit: u32) -> Self {
        Self { limit, ..self }
    }

    /// Sets the direction. Call it before [`Self::with_cursor`].
    #[must_use]
    pub fn with_reverse(self, reverse: bool) -> Self {
        Self { reverse, ..self }
    }

    /// Continues after the page whose cursor, the sort key of its last row, is `cursor`.
    #[must_use]
    pub fn with_cursor(self, cursor: impl AsRef<[u8]>) -> Self {
        if self.reverse { self.with_end(cursor) } else { self.with_start(get_successor(cursor)) }
    }

    /// Excludes the sort keys that the scan would reach after `last_sort_key`.
    #[must_use]
    pub fn with_last_sort_key(self, last_sort_key: &[u8]) -> Self {
        if self.reverse {
            self.with_start(last_sort_key)
        } else {
            self.with_end(get_successor(last_sort_key))
        }
    }

    /// Borrows the scan.
    pub fn to_ref(&self) -> ScanRef<'_> {
        let Self { ref start, ref end, limit, reverse } = *self;
        ScanRef { start, end: end.as_deref(), limit, reverse, expected_rows: &[] }
    }

    pub(super) fn write(&self, output: &mut Vec<u8>) {
        output
            .push(u8::from(self.reverse) * REVERSE_FLAG + u8::from(self.end.is_some()) * END_FLAG);
        write_varint(output, u64::from(self.limit));
        write_slice(output, &self.start);
        if let Some(end) = &self.end {
            write_slice(output, end);
        }
    }
}

fn get_successor(sort_key: impl AsRef<[u8]>) -> Vec<u8> {
    [sort_key.as_ref(), &[0]].concat()
}

/// The range of an encoded `scan` or range check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanRef<'a> {
    /// The lowest sort key, inclusive.
    pub start: &'a [u8],
    /// The highest sort key, exclusive. It may be below `start`.
    pub end: Option<&'a [u8]>,
    /// The largest number of rows to return. A range check ignores it.
    pub limit: u32,
    /// Whether rows are visited in descending order, by a range check too.
    pub reverse: bool,
    pub(super) expected_rows: &'a [u8],
}

impl<'a> ScanRef<'a> {
    pub(super) fn decode(mut input: &'a [u8]) -> Option<Self> {
        let flags = read_byte(&mut input).filter(|flags| *flags <= REVERSE_FLAG | END_FLAG)?;
        let limit = u32::try_from(read_varint(&mut input)?).ok()?;
        let start = read_slice(&mut input)?;
        let end = if flags & END_FLAG != 0 { Some(read_slice(&mut input)?) } else { None };
        Some(Self { start, end, limit, reverse: flags & REVERSE_FLAG != 0, expected_rows: input })
    }

    /// Returns the bounds of the range. The upper bound is never below the lower one.
    pub fn get_bounds(&self) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
        let end = self.end.map_or(Bound::Unbounded, |end| Bound::Excluded(end.max(self.start)));
        (Bound::Included(self.start), end)
    }

    /// Returns whether `sort_key` is in the range.
    pub fn contains(&self, sort_key: &[u8]) -> bool {
        self.start <= sort_key && self.end.is_none_or(|end| sort_key < end)
    }

    /// Executes a range check. `rows` are the sort keys and versions in the range, in scan order.
    pub fn check_rows<'r>(
        &self,
        mut rows: impl Iterator<Item = (&'r [u8], LogIndex)>,
    ) -> Result<(), Error> {
        let mut expected_rows = read_sequence!(self.expected_rows, read_row_version);
        if expected_rows.all(|expected| rows.next() == Some(expected)) && rows.next().is_none() {
            return Ok(());
        }
        Err(Error::new(ErrorCode::ConditionFailed, "the scanned range has changed"))
    }
}

pub(super) fn read_row_version<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], LogIndex)> {
    Some((read_slice(input)?, read_varint(input)?))
}
