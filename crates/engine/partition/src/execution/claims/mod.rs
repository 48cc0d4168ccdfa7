//! What an execution asks of concurrency control.

mod field;
mod mode;

pub use self::field::FieldClaim;
pub use self::mode::Mode;

/// The fields of one row that a transaction claims without an allocation, such as a count and a price.
pub const INLINE_FIELD_COUNT: usize = 2;

/// A half-open range of sort keys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyRange {
    /// The first sort key.
    pub start: Vec<u8>,
    /// The first sort key after the range, or `None` if it has no end.
    pub end: Option<Vec<u8>>,
}

impl KeyRange {
    /// Returns whether `sort_key` is in the range.
    pub fn contains_key(&self, sort_key: &[u8]) -> bool {
        self.start[..] <= *sort_key && self.end.as_deref().is_none_or(|end| sort_key < end)
    }
}
