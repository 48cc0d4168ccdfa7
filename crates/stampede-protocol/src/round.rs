//! A fixed-width encoding for the two messages of a replication round.
//!
//! Appends and acknowledgements are three quarters of all frames, and their varints would take a
//! twentieth of a server's time. An append that does not fit the fields below is encoded like any other
//! message. The first byte of a body tells the encodings apart.

use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::direct::write_commit_message;
use crate::encoding::append_bytes;
use crate::frame::{Frame, FrameBody, FrameError, encode};
use crate::id::{Epoch, LogPosition};
use crate::peer::PeerMessage;
use crate::replication::{Append, ReplicationMessage};

/// No variant index of [`PeerMessage`] starts with these bytes.
const APPEND_TAG: u8 = 0x7e;
const ACKNOWLEDGE_TAG: u8 = 0x7f;

/// A whole acknowledgement, and the start of an append, whose `index` is that of the previous entry.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct RoundHeader {
    tag: u8,
    epoch: U64,
    round: U64,
    index: U64,
}

/// An append within one epoch. Its entries follow.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct AppendHeader {
    round: RoundHeader,
    /// How far the commit index and the trim index are below the previous entry.
    commit_distance: U16,
    trim_distance: U16,
}

impl RoundHeader {
    #[inline(always)]
    fn new(tag: u8, epoch: Epoch, round: u64, index: u64) -> Self {
        Self { tag, epoch: epoch.0.into(), round: round.into(), index: index.into() }
    }
}

impl AppendHeader {
    #[inline(always)]
    fn new(append: &Append<'_>) -> Option<Self> {
        let Append { epoch, round, previous, entry_epoch, .. } = *append;
        let get_distance = |index| u16::try_from(previous.index.checked_sub(index)?).ok();
        let header = Self {
            round: RoundHeader::new(APPEND_TAG, epoch, round, previous.index),
            commit_distance: get_distance(append.commit_index)?.into(),
            trim_distance: get_distance(append.trim_index)?.into(),
        };
        (previous.epoch == epoch && entry_epoch == epoch).then_some(header)
    }
}

/// Only [`PeerMessage::read_frame`] decodes all of these encodings.
impl FrameBody for PeerMessage<'_> {
    #[inline(always)]
    fn write_body(&self, output: &mut Vec<u8>) {
        if let Self::Commit(relay, message) = self {
            write_commit_message(*relay, message, output);
        } else if write_round_message(self, output).is_none() {
            encode(output, self);
        }
    }
}

impl<'a> PeerMessage<'a> {
    /// Decodes the body of `frame`.
    #[inline(always)]
    pub fn read_frame(frame: &Frame<'a>) -> Result<Self, FrameError> {
        match read_round_message(frame.get_body()) {
            Some(message) => Ok(Self::Replication(message)),
            None => frame.decode(),
        }
    }
}

/// Writes nothing and returns `None` if `message` has no fixed-width encoding.
#[inline(always)]
fn write_round_message(message: &PeerMessage<'_>, output: &mut Vec<u8>) -> Option<()> {
    match *message {
        PeerMessage::Replication(ReplicationMessage::Append(ref append)) => {
            output.extend_from_slice(AppendHeader::new(append)?.as_bytes());
            append_bytes(output, append.entries);
        }
        PeerMessage::Replication(ReplicationMessage::Acknowledge { epoch, round, index }) => {
            let header = RoundHeader::new(ACKNOWLEDGE_TAG, epoch, round, index);
            output.extend_from_slice(header.as_bytes());
        }
        _ => return None,
    }
    Some(())
}

/// Decodes the body of a frame, if it has the fixed-width encoding.
#[inline(always)]
pub fn read_round_message(body: &[u8]) -> Option<ReplicationMessage<'_>> {
    let (header, _) = RoundHeader::ref_from_prefix(body).ok()?;
    let (epoch, round, index) = (Epoch(header.epoch.get()), header.round.get(), header.index.get());
    match header.tag {
        APPEND_TAG => {
            let (header, entries) = AppendHeader::ref_from_prefix(body).ok()?;
            Some(ReplicationMessage::Append(Append {
                epoch,
                round,
                previous: LogPosition { epoch, index },
                commit_index: index.checked_sub(header.commit_distance.get().into())?,
                trim_index: index.checked_sub(header.trim_distance.get().into())?,
                entry_epoch: epoch,
                entries,
            }))
        }
        ACKNOWLEDGE_TAG => Some(ReplicationMessage::Acknowledge { epoch, round, index }),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::PartitionId;

    /// Returns whether `message` had the fixed-width encoding.
    fn assert_round_trip(message: ReplicationMessage<'_>) -> bool {
        let (message, mut bytes) = (PeerMessage::Replication(message), Vec::new());
        message.write_frame(&mut bytes, PartitionId(3));
        let frame = Frame::split(&mut &bytes[..], usize::MAX).unwrap().unwrap();
        let decoded = PeerMessage::read_frame(&frame).unwrap();
        assert_eq!(format!("{decoded:?}"), format!("{message:?}"));
        read_round_message(frame.get_body()).is_some()
    }

    #[test]
    fn messages_round_trip_in_the_encoding_that_fits() {
        let (epoch, index) = (Epoch(u64::MAX), 1 << 50);
        let base = Append {
            epoch,
            round: u64::MAX,
            previous: LogPosition { epoch, index },
            commit_index: index - 1,
            trim_index: index - 65_535,
            entry_epoch: epoch,
            entries: &[9; 300],
        };
        let cases = [
            (base, true),
            (Append { entries: &[], commit_index: index, ..base }, true),
            (Append { commit_index: index + 1, ..base }, false),
            (Append { trim_index: index - 65_536, ..base }, false),
            (Append { entry_epoch: Epoch(1), ..base }, false),
            (Append { previous: LogPosition { epoch: Epoch(1), index }, ..base }, false),
        ];
        for (append, is_fixed) in cases {
            assert_eq!(assert_round_trip(ReplicationMessage::Append(append)), is_fixed);
        }
        assert!(assert_round_trip(ReplicationMessage::Acknowledge { epoch, round: 7, index }));
    }
}
