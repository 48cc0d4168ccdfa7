//! Keys and records.

/// The key of a record. Each part is shorter than 32 KiB.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key<'a> {
    /// The hashed part of the key.
    pub group: &'a [u8],
    /// Orders the records of one group, bytewise.
    pub sort_key: &'a [u8],
}

/// A key with its version and value. Together they are shorter than 64 MiB.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    /// The key.
    pub key: Key<'a>,
    /// The log index of the last change. The store does not interpret it.
    pub version: u64,
    /// The value.
    pub value: &'a [u8],
}

/// The typical cost of a record beside its key and value: header, padding and hash slot.
const RECORD_OVERHEAD_BYTES: usize = 28;

impl Record<'_> {
    /// Returns the approximate memory that the record occupies in a store.
    #[inline(always)]
    pub(crate) fn get_byte_count(self) -> usize {
        self.key.group.len() + self.key.sort_key.len() + self.value.len() + RECORD_OVERHEAD_BYTES
    }
}
