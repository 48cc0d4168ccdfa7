//! What a transaction does to one row or range, as entries and intents record it.
//!
//! The accesses of an intent are both its locks and its pending writes. So a backup applies a commit,
//! and a new primary retakes the locks, without executing an operation.

use stampede_protocol::encoding::{
    append_bytes, read_byte, read_signed, read_slice, read_varint, write_signed, write_slice,
    write_varint,
};
use stampede_protocol::transaction::StoredRow;
use stampede_store::Key;

use crate::tag::{self, from_tag, to_tag};

/// The width of the length of a group and of a sort key. Validated keys are shorter.
const KEY_LENGTH_BITS: u32 = 12;

/// The effect and the lock mode of an [`AccessRecord`], which determine its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum AccessKind {
    /// Writes the row. The body is the value of its record.
    Put = tag::PUT_CODE,
    /// Deletes the row.
    Delete = tag::DELETE_CODE,
    /// Adds to integer fields of the row, which exists. The body is a sequence of [`Term`]s.
    Add = tag::ADD_CODE,
    /// Depends only on the existence of the row and on the bounds of the [`Term`]s in the body.
    Guard = tag::GUARD_CODE,
    /// Reads the row.
    Read = tag::READ_CODE,
    /// Excludes all other use of the row, but leaves it unchanged.
    Exclude = tag::EXCLUDE_CODE,
    /// Reads the rows from the sort key up to, but without, the sort key in the body.
    ReadBoundedRange = tag::READ_BOUNDED_RANGE_CODE,
    /// Reads the rows from the sort key on.
    ReadUnboundedRange = tag::READ_UNBOUNDED_RANGE_CODE,
}

impl AccessKind {
    /// Returns `None` for the code of another record.
    #[inline(always)]
    pub(crate) fn from_code(code: u8) -> Option<Self> {
        match code {
            tag::PUT_CODE => Some(Self::Put),
            tag::DELETE_CODE => Some(Self::Delete),
            tag::ADD_CODE => Some(Self::Add),
            tag::GUARD_CODE => Some(Self::Guard),
            tag::READ_CODE => Some(Self::Read),
            tag::EXCLUDE_CODE => Some(Self::Exclude),
            tag::READ_BOUNDED_RANGE_CODE => Some(Self::ReadBoundedRange),
            tag::READ_UNBOUNDED_RANGE_CODE => Some(Self::ReadUnboundedRange),
            _ => None,
        }
    }

    /// Returns whether the access changes its row.
    #[inline]
    pub fn is_write(self) -> bool {
        matches!(self, Self::Put | Self::Delete | Self::Add)
    }
}

/// One access. An entry or an intent has at most one for each row.
///
/// It starts with a little-endian `u32`: the tag (8 bits) and the lengths of the group (12) and the
/// sort key (12). The length of the body, a varint, and those three parts follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccessRecord<'a> {
    /// The effect and the lock mode.
    pub kind: AccessKind,
    /// The row, or the first key of the range.
    pub key: Key<'a>,
    /// See [`AccessKind`].
    pub body: &'a [u8],
}

impl<'a> AccessRecord<'a> {
    /// Where the length of the body starts in the encoding.
    pub const BODY_LENGTH_OFFSET: usize = size_of::<u32>();

    /// Appends the encoding to `output`.
    #[inline(always)]
    pub fn write(&self, output: &mut Vec<u8>) {
        Self::write_header(output, self.kind, self.key, self.body.len());
        append_bytes(output, self.body);
    }

    /// Appends all that precedes a body of `body_length` bytes, which the caller appends.
    #[inline(always)]
    pub fn write_header(output: &mut Vec<u8>, kind: AccessKind, key: Key, body_length: usize) {
        let (group_length, sort_key_length) = (key.group.len() as u32, key.sort_key.len() as u32);
        assert!(group_length | sort_key_length < 1 << KEY_LENGTH_BITS, "keys are validated");
        let lengths = group_length | sort_key_length << KEY_LENGTH_BITS;
        output.extend_from_slice(&(u32::from(to_tag(kind as u8)) | lengths << 8).to_le_bytes());
        write_varint(output, body_length as u64);
        append_bytes(output, key.group);
        append_bytes(output, key.sort_key);
    }

    /// Removes the first access from `input`. Returns `None` at the end or if it is malformed.
    #[inline(always)]
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let (header, mut bytes) = input.split_first_chunk()?;
        let kind = AccessKind::from_code(from_tag(header[0])?)?;
        let lengths = (u32::from_le_bytes(*header) >> 8) as usize;
        let body_length = usize::try_from(read_varint(&mut bytes)?).ok()?;
        let (group, bytes) = bytes.split_at_checked(lengths % (1 << KEY_LENGTH_BITS))?;
        let (sort_key, bytes) = bytes.split_at_checked(lengths >> KEY_LENGTH_BITS)?;
        let (body, bytes) = bytes.split_at_checked(body_length)?;
        *input = bytes;
        Some(Self { kind, key: Key { group, sort_key }, body })
    }

    /// Returns the expiry time of the row that the access puts.
    #[inline]
    pub fn get_expiry_ms(&self) -> Option<u64> {
        if self.kind == AccessKind::Put { StoredRow::decode_expiry(self.body) } else { None }
    }

    /// Iterates over the concatenated accesses in `bytes`.
    #[inline(always)]
    pub fn iterate(bytes: &'a [u8]) -> impl Iterator<Item = Self> + Clone {
        stampede_protocol::read_sequence!(bytes, Self::read)
    }
}

/// What a transaction adds to one integer field, and what it needs of that field (R13).
///
/// It is encoded as the name, a byte that says which numbers differ from those of [`Self::new`], and
/// those numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term<'a> {
    /// The name of the field.
    pub field: &'a [u8],
    /// The sum of the transaction's additions.
    pub delta: i64,
    /// The lowest stored value for which the transaction's conditions keep their results.
    pub minimum: i64,
    /// The highest such value.
    pub maximum: i64,
}

impl<'a> Term<'a> {
    const DEFAULTS: [i64; 3] = [0, i64::MIN, i64::MAX];

    /// Creates a term that adds nothing to `field` and accepts any value.
    #[inline]
    pub fn new(field: &'a [u8]) -> Self {
        let [delta, minimum, maximum] = Self::DEFAULTS;
        Self { field, delta, minimum, maximum }
    }

    /// Appends the encoding to `output`.
    #[inline(always)]
    pub fn write(&self, output: &mut Vec<u8>) {
        let numbers = [self.delta, self.minimum, self.maximum];
        let is_present = |index: &usize| numbers[*index] != Self::DEFAULTS[*index];
        write_slice(output, self.field);
        output.push((0..3).filter(is_present).map(|index| 1 << index).sum());
        (0..3).filter(is_present).for_each(|index| write_signed(output, numbers[index]));
    }

    #[inline(always)]
    fn read(input: &mut &'a [u8]) -> Option<Self> {
        let field = read_slice(input)?;
        let presence = read_byte(input)?;
        let mut numbers = Self::DEFAULTS;
        for (index, number) in numbers.iter_mut().enumerate() {
            if presence & 1 << index != 0 {
                *number = read_signed(input)?;
            }
        }
        let [delta, minimum, maximum] = numbers;
        Some(Self { field, delta, minimum, maximum })
    }

    /// Iterates over the concatenated terms in `bytes`.
    #[inline(always)]
    pub fn iterate(bytes: &'a [u8]) -> impl Iterator<Item = Self> + Clone {
        stampede_protocol::read_sequence!(bytes, Self::read)
    }
}
