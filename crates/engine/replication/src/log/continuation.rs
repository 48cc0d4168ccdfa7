//! The short form of the usual disk record. Its encoding is part of the on-disk format.

use stampede_protocol::encoding::{read_varint, write_varint};
use stampede_protocol::frame::FrameBody;
use stampede_protocol::id::{LogIndex, LogPosition};

use crate::shared::disk::DiskRecord;

/// Set in the first byte of a [`Continuation`], and of no [`DiskRecord`].
const TAG_BIT: u8 = 0x80;

/// A [`DiskRecord::Entries`] that follows the last entry of the replica's previous one, in that
/// entry's epoch. It is encoded as the tag, the two distances as varints, and the entries.
pub struct Continuation<'a> {
    /// [`TAG_BIT`], and the low bits of the previous index, which a replay verifies.
    tag: u8,
    /// How far the commit index and the trim index are below the previous index.
    commit_distance: u64,
    trim_distance: u64,
    entries: &'a [u8],
}

impl<'a> Continuation<'a> {
    /// Returns `None` if `commit_index` or `trim_index` is above `previous_index`.
    #[inline]
    pub fn new(
        previous_index: LogIndex,
        commit_index: LogIndex,
        trim_index: LogIndex,
        entries: &'a [u8],
    ) -> Option<Self> {
        Some(Self {
            tag: compute_tag(previous_index),
            commit_distance: previous_index.checked_sub(commit_index)?,
            trim_distance: previous_index.checked_sub(trim_index)?,
            entries,
        })
    }

    /// Returns `None` if `body` is another record.
    #[inline]
    pub fn read_body(body: &'a [u8]) -> Option<Self> {
        let (&tag, mut entries) = body.split_first().filter(|(tag, _)| *tag & TAG_BIT != 0)?;
        let commit_distance = read_varint(&mut entries)?;
        let trim_distance = read_varint(&mut entries)?;
        Some(Self { tag, commit_distance, trim_distance, entries })
    }

    /// Returns the long form, given that the replica's previous entries end at `previous`.
    #[inline]
    pub fn to_record(&self, previous: LogPosition) -> DiskRecord<'a> {
        assert_eq!(self.tag, compute_tag(previous.index), "the log has a gap after {previous:?}");
        DiskRecord::Entries {
            previous_index: previous.index,
            epoch: previous.epoch,
            commit_index: previous.index.saturating_sub(self.commit_distance),
            trim_index: previous.index.saturating_sub(self.trim_distance),
            entries: self.entries,
        }
    }
}

impl FrameBody for Continuation<'_> {
    #[inline(always)]
    fn write_body(&self, output: &mut Vec<u8>) {
        output.push(self.tag);
        write_varint(output, self.commit_distance);
        write_varint(output, self.trim_distance);
        output.extend_from_slice(self.entries);
    }
}

#[inline]
fn compute_tag(previous_index: LogIndex) -> u8 {
    TAG_BIT | previous_index as u8
}
