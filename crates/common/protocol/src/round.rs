//! The two messages of a shared round (R18): a batch of appends, and its acknowledgement.
//!
//! The fields of a part have fixed widths, which saves instructions in a full batch. Those of a
//! whole message are varints, which saves bytes in a batch of one part. Both messages are
//! addressed to [`PartitionId::NONE`], and the first byte of the body tells them from other messages.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::commit::CommitClock;
use crate::encoding::{append_bytes, read_varint, write_varint};
use crate::frame::{FrameBody, decode_next, encode};
use crate::id::{Epoch, Incarnation, LogPosition, PartitionId};
use crate::replication::Append;

/// The most appends in one batch. A set of them is a mask with one bit for each.
pub const MAX_PART_COUNT: usize = u64::BITS as usize;

/// No other message between servers starts with these bytes.
const APPEND_TAG: u8 = 0x7e;
const ACKNOWLEDGE_TAG: u8 = 0x7f;
/// The `trim_distance` of a header that a [`PartExtension`] follows.
const EXTENDED_DISTANCE: u16 = u16::MAX;

/// Names one batch among all that its process sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchId {
    /// The worker that sent the batch.
    pub worker_index: u16,
    /// Where that worker keeps the batch. It is only a hint, because slots are reused.
    pub slot: u32,
    /// Increases with each batch of the worker.
    pub sequence: u64,
}

impl BatchId {
    #[inline]
    fn write(self, tag: u8, output: &mut Vec<u8>) {
        output.push(tag);
        for field in [self.worker_index.into(), self.slot.into(), self.sequence] {
            write_varint(output, field);
        }
    }

    #[inline]
    fn read(input: &mut &[u8]) -> Option<Self> {
        let worker_index = read_varint(input)?.try_into().ok()?;
        let slot = read_varint(input)?.try_into().ok()?;
        Some(Self { worker_index, slot, sequence: read_varint(input)? })
    }
}

/// Appends for any partitions, from one worker to one server.
#[derive(Clone, Copy)]
pub struct AppendBatch<'a> {
    /// The batch.
    pub id: BatchId,
    /// The parts of the original batch that this frame holds, in order. The worker that receives a
    /// batch passes on the parts of other workers.
    pub part_mask: u64,
    /// The sender's clock after its rounds began. The receiver adopts it before it acknowledges them (R28).
    /// Steady rounds omit it as long as no timestamp is closed.
    pub clock: Option<CommitClock>,
    /// The encoded parts.
    pub parts: &'a [u8],
}

impl<'a> AppendBatch<'a> {
    /// Decodes the body of a frame, if it is a batch.
    #[inline(always)]
    pub fn read_body(body: &'a [u8]) -> Option<Self> {
        let input = &mut body.strip_prefix(&[APPEND_TAG])?;
        let (id, part_mask) = (BatchId::read(input)?, read_varint(input)?);
        Some(Self { id, part_mask, clock: decode_next(input).ok()?, parts: input })
    }

    /// Iterates over the parts, each with its bit of the mask. It ends before a malformed one.
    #[inline(always)]
    pub fn iterate_parts(&self) -> impl Iterator<Item = (u64, Part<'a>)> + use<'a> {
        let Self { mut part_mask, mut parts, .. } = *self;
        std::iter::from_fn(move || {
            let bit = std::num::NonZero::new(part_mask & part_mask.wrapping_neg())?.get();
            let (header, bytes) = PartHeader::ref_from_prefix(parts).ok()?;
            let content;
            (content, parts) = bytes.split_at_checked(header.content_bytes.get() as usize)?;
            part_mask ^= bit;
            Some((bit, Part { header, content }))
        })
    }

    /// Returns the batch that holds only the parts of `part_mask`, which it copies to `buffer`.
    pub fn select_parts<'b>(&self, part_mask: u64, buffer: &'b mut Vec<u8>) -> AppendBatch<'b> {
        buffer.clear();
        for (_, part) in self.iterate_parts().filter(|(bit, _)| part_mask & bit != 0) {
            buffer.extend_from_slice(part.header.as_bytes());
            append_bytes(buffer, part.content);
        }
        AppendBatch { id: self.id, part_mask, clock: self.clock, parts: buffer }
    }
}

impl FrameBody for AppendBatch<'_> {
    #[inline]
    fn write_body(&self, output: &mut Vec<u8>) {
        self.id.write(APPEND_TAG, output);
        write_varint(output, self.part_mask);
        encode(output, &self.clock);
        output.extend_from_slice(self.parts);
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct PartHeader {
    /// The partition in the low 16 bits. An epoch would need centuries to overflow the others.
    partition_and_round: U64,
    /// How far the commit index and the trim index are below the previous entry.
    commit_distance: U16,
    trim_distance: U16,
    /// The size of the extension, if any, and the entries.
    content_bytes: U32,
    epoch: U64,
    previous_index: U64,
}

/// The fields of an append that crosses epochs, or whose distances do not fit its header.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct PartExtension {
    previous_epoch: U64,
    entry_epoch: U64,
    commit_index: U64,
    trim_index: U64,
}

/// One encoded append of a batch.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    header: &'a PartHeader,
    content: &'a [u8],
}

impl<'a> Part<'a> {
    /// Appends the encoding of `append` for `partition` to `output`.
    #[inline(always)]
    pub fn write_append(output: &mut Vec<u8>, partition: PartitionId, append: &Append<'_>) {
        let Append { epoch, round, previous, commit_index, trim_index, entry_epoch, entries } =
            *append;
        let commit_distance = previous.index.wrapping_sub(commit_index);
        let trim_distance = previous.index.wrapping_sub(trim_index);
        let header = PartHeader {
            partition_and_round: (round << u16::BITS | u64::from(partition.0)).into(),
            commit_distance: (commit_distance as u16).into(),
            trim_distance: (trim_distance as u16).into(),
            content_bytes: (entries.len() as u32).into(),
            epoch: epoch.0.into(),
            previous_index: previous.index.into(),
        };
        if previous.epoch == epoch
            && entry_epoch == epoch
            && (commit_distance | trim_distance) < EXTENDED_DISTANCE.into()
        {
            output.extend_from_slice(header.as_bytes());
        } else {
            let content_bytes = header.content_bytes + size_of::<PartExtension>() as u32;
            let header =
                PartHeader { trim_distance: EXTENDED_DISTANCE.into(), content_bytes, ..header };
            let extension = PartExtension {
                previous_epoch: previous.epoch.0.into(),
                entry_epoch: entry_epoch.0.into(),
                commit_index: commit_index.into(),
                trim_index: trim_index.into(),
            };
            output.extend_from_slice(header.as_bytes());
            output.extend_from_slice(extension.as_bytes());
        }
        append_bytes(output, entries);
    }

    /// Returns the partition of the append.
    #[inline(always)]
    pub fn get_partition(self) -> PartitionId {
        PartitionId(self.header.partition_and_round.get() as u16)
    }

    /// Returns at least the size of the entries.
    #[inline(always)]
    pub fn get_content_bytes(self) -> usize {
        self.content.len()
    }

    /// Decodes the append. Returns `None` if it is malformed.
    #[inline(always)]
    pub fn read_append(self) -> Option<Append<'a>> {
        let header = self.header;
        let epoch = Epoch(header.epoch.get());
        let index = header.previous_index.get();
        let mut append = Append {
            epoch,
            round: header.partition_and_round.get() >> u16::BITS,
            previous: LogPosition { epoch, index },
            commit_index: index.saturating_sub(header.commit_distance.into()),
            trim_index: index.saturating_sub(header.trim_distance.into()),
            entry_epoch: epoch,
            entries: self.content,
        };
        if header.trim_distance == EXTENDED_DISTANCE {
            let extension;
            (extension, append.entries) = PartExtension::ref_from_prefix(self.content).ok()?;
            append.previous.epoch = Epoch(extension.previous_epoch.get());
            append.entry_epoch = Epoch(extension.entry_epoch.get());
            append.commit_index = extension.commit_index.get();
            append.trim_index = extension.trim_index.get();
        }
        Some(append)
    }
}

/// The answer to some parts of an [`AppendBatch`]. A part that is in neither mask is not yet durable,
/// or belongs to another worker, and gets its answer later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchAcknowledgement {
    /// The batch.
    pub id: BatchId,
    /// The process that sent the batch.
    pub incarnation: Incarnation,
    /// The parts that their replicas have accepted, and hold durably with all earlier entries.
    pub accepted_mask: u64,
    /// The parts that will never be accepted.
    pub rejected_mask: u64,
}

impl BatchAcknowledgement {
    /// Decodes the body of a frame, if it is an acknowledgement.
    #[inline(always)]
    pub fn read_body(body: &[u8]) -> Option<Self> {
        let input = &mut body.strip_prefix(&[ACKNOWLEDGE_TAG])?;
        Some(Self {
            id: BatchId::read(input)?,
            accepted_mask: read_varint(input)?,
            rejected_mask: read_varint(input)?,
            incarnation: Incarnation(U64::read_from_bytes(input).ok()?.get()),
        })
    }
}

impl FrameBody for BatchAcknowledgement {
    #[inline]
    fn write_body(&self, output: &mut Vec<u8>) {
        self.id.write(ACKNOWLEDGE_TAG, output);
        write_varint(output, self.accepted_mask);
        write_varint(output, self.rejected_mask);
        output.extend_from_slice(&self.incarnation.0.to_le_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: BatchId = BatchId { worker_index: 1, slot: 2, sequence: 3 };

    fn describe_parts(batch: AppendBatch<'_>) -> Vec<String> {
        let mut body = Vec::new();
        batch.write_body(&mut body);
        assert_eq!(BatchAcknowledgement::read_body(&body), None);
        let parts = AppendBatch::read_body(&body).unwrap().iterate_parts();
        parts
            .map(|(bit, part)| {
                format!("{bit} {} {:?}", part.get_partition(), part.read_append().unwrap())
            })
            .collect()
    }

    #[test]
    fn appends_round_trip_and_keep_their_bits_in_a_selection() {
        let epoch = Epoch(u64::MAX);
        let index = 1 << 50;
        let base = Append {
            epoch,
            round: (1 << 48) - 1,
            previous: LogPosition { epoch, index },
            commit_index: index - 2,
            trim_index: index - 65_534,
            entry_epoch: epoch,
            entries: &[9; 300],
        };
        let appends = [
            base,
            Append { entries: &[], commit_index: index, ..base },
            Append { commit_index: index + 1, ..base },
            Append { trim_index: index - 65_535, ..base },
            Append { entry_epoch: Epoch(1), ..base },
            Append { previous: LogPosition { epoch: Epoch(1), index }, ..base },
        ];
        let mut parts = Vec::new();
        let mut expected = Vec::new();
        for (append, number) in appends.iter().zip(0..) {
            Part::write_append(&mut parts, PartitionId(number), append);
            expected.push(format!("{} {number} {append:?}", 1 << number));
        }
        let batch = AppendBatch {
            id: ID,
            part_mask: 0b11_1111,
            clock: Some(CommitClock::default()),
            parts: &parts,
        };
        assert_eq!(describe_parts(batch), expected);
        assert_eq!(describe_parts(batch.select_parts(0b1_1100, &mut Vec::new())), expected[2..5]);
        assert_eq!(
            describe_parts(AppendBatch { parts: &parts[..parts.len() - 1], ..batch }),
            expected[..5]
        );
    }

    #[test]
    fn acknowledgement_round_trips() {
        let acknowledgement = BatchAcknowledgement {
            id: ID,
            incarnation: Incarnation(4),
            accepted_mask: 5,
            rejected_mask: 8,
        };
        let mut body = Vec::new();
        acknowledgement.write_body(&mut body);
        assert_eq!(BatchAcknowledgement::read_body(&body), Some(acknowledgement));
        assert_eq!(BatchAcknowledgement::read_body(&body[..body.len() - 1]), None);
    }
}
