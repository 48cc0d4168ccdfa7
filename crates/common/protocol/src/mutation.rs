//! After-images and deletions of replicated state: the content of log entries and images.

use serde::{Deserialize, Serialize};

use crate::encoding::{append_bytes, read_varint, write_varint};
use crate::frame::FrameError;
use crate::id::LogIndex;

/// One of the key spaces that make up the replicated state of a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Space {
    /// The rows of all tables.
    Rows,
    /// The locks and pending writes of prepared transactions.
    Intents,
    /// The commit decisions that some participant has not acknowledged.
    Decisions,
    /// The outcomes of transaction ids.
    Outcomes,
    /// The replies that a client has not confirmed.
    Replies,
    /// The index of rows by expiry time.
    Expiry,
    /// Counters of the partition, and the planner's state in the system partition.
    Metadata,
}

impl Space {
    /// Every space, in the order of the discriminants.
    pub const ALL: [Self; 7] = [
        Self::Rows,
        Self::Intents,
        Self::Decisions,
        Self::Outcomes,
        Self::Replies,
        Self::Expiry,
        Self::Metadata,
    ];
}

/// The new state of one record.
///
/// Every copy reads every mutation, so its encoding starts with one little-endian `u64` that holds
/// all lengths. From the lowest bit: the space (3 bits), whether there is a value (1), and the lengths
/// of the group (14), the sort key (14) and the value (32). Those three follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mutation<'a> {
    /// The key space.
    pub space: Space,
    /// The hashed part of the key. For a row, its table and partition key.
    pub group: &'a [u8],
    /// The ordered part of the key.
    pub sort_key: &'a [u8],
    /// The after-image, or `None` for a deletion.
    pub value: Option<&'a [u8]>,
}

const SPACE_MASK: u64 = 0b111;
const HAS_VALUE_BIT: u64 = 0b1000;
const GROUP_SHIFT: u32 = 4;
const SORT_KEY_SHIFT: u32 = 18;
const VALUE_SHIFT: u32 = 32;
const KEY_LENGTH_MASK: usize = (1 << 14) - 1;

impl<'a> Mutation<'a> {
    /// Returns whether both mutations change the same record.
    #[inline]
    pub fn has_same_key(&self, other: &Self) -> bool {
        // `memcmp` is slow on the dangling address of an empty sort key.
        let has_no_sort_key = self.sort_key.is_empty() && other.sort_key.is_empty();
        (self.space, self.group) == (other.space, other.group)
            && (has_no_sort_key || self.sort_key == other.sort_key)
    }

    /// Appends the encoding to `output`.
    #[inline(always)]
    pub fn write(&self, output: &mut Vec<u8>) {
        let Self { space, group, sort_key, value } = *self;
        assert!(group.len() | sort_key.len() <= KEY_LENGTH_MASK, "keys are validated");
        let header = space as u64
            | value.map_or(0, |value| HAS_VALUE_BIT | (value.len() as u64) << VALUE_SHIFT)
            | (group.len() as u64) << GROUP_SHIFT
            | (sort_key.len() as u64) << SORT_KEY_SHIFT;
        output.extend_from_slice(&header.to_le_bytes());
        append_bytes(output, group);
        append_bytes(output, sort_key);
        append_bytes(output, value.unwrap_or_default());
    }

    /// Removes the first mutation from `input`. Returns `None` at the end or if it is malformed.
    #[inline(always)]
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let (header, bytes) = input.split_first_chunk()?;
        let header = u64::from_le_bytes(*header);
        let space = *Space::ALL.get((header & SPACE_MASK) as usize)?;
        let get_key_length = |shift| (header >> shift) as usize & KEY_LENGTH_MASK;
        let (group, bytes) = bytes.split_at_checked(get_key_length(GROUP_SHIFT))?;
        let (sort_key, bytes) = bytes.split_at_checked(get_key_length(SORT_KEY_SHIFT))?;
        let (value, bytes) = bytes.split_at_checked((header >> VALUE_SHIFT) as usize)?;
        *input = bytes;
        Some(Self { space, group, sort_key, value: (header & HAS_VALUE_BIT != 0).then_some(value) })
    }
}

/// A mutation with the version that it gives the record, as in an image or an undo record. It is
/// encoded as the version, a varint, and the mutation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionedMutation<'a> {
    /// The index of the entry that wrote the record.
    pub version: LogIndex,
    /// The key and the value.
    pub mutation: Mutation<'a>,
}

impl<'a> VersionedMutation<'a> {
    /// Appends the encoding to `output`.
    #[inline(always)]
    pub fn write(&self, output: &mut Vec<u8>) {
        write_varint(output, self.version);
        self.mutation.write(output);
    }

    /// Removes the first record from `input`.
    #[inline]
    pub fn read(input: &mut &'a [u8]) -> Result<Self, FrameError> {
        let mut read =
            || Some(Self { version: read_varint(input)?, mutation: Mutation::read(input)? });
        read().ok_or(FrameError::Malformed(postcard::Error::DeserializeBadEncoding))
    }

    /// Iterates over the concatenated records in `bytes`. Ends after the first error.
    #[inline]
    pub fn iterate(mut bytes: &'a [u8]) -> impl Iterator<Item = Result<Self, FrameError>> + Clone {
        std::iter::from_fn(move || {
            (!bytes.is_empty()).then(|| Self::read(&mut bytes).inspect_err(|_| bytes = &[]))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_round_trip_and_truncated_ones_are_rejected() {
        let long_key = [7; KEY_LENGTH_MASK];
        for (space, value) in
            Space::ALL.into_iter().zip([None, Some(&[][..]), Some(b"row")].repeat(3))
        {
            let mutation = Mutation { space, group: &long_key, sort_key: b"key", value };
            let (record, mut bytes) =
                (VersionedMutation { version: 1 << 40, mutation }, Vec::new());
            record.write(&mut bytes);
            assert_eq!(VersionedMutation::iterate(&bytes).collect::<Vec<_>>(), [Ok(record)]);
            assert!(VersionedMutation::read(&mut &bytes[..bytes.len() - 1]).is_err());
        }
    }
}
