//! The records that make up the payload of a log entry. Their encoding is part of the disk format.

use stampede_protocol::encoding::{read_byte, read_slice, read_varint, write_slice, write_varint};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::time::CommitTimestamp;

use crate::access::{AccessKind, AccessRecord};
use crate::change_buffers::QUEUE_ID_SHIFT;
use crate::outcome::OutcomeRecord;
use crate::tag::{
    ABORT_CODE, CHANGE_CODE, COMMIT_CODE, COMPLETION_CODE, DECISION_CODE, INTENT_CODE,
    OUTCOME_CODE, TIMESTAMP_CODE, TRIM_CODE, from_tag, to_tag,
};

/// One change to the replicated state.
///
/// An entry holds at most one intent and one decision, so its index identifies them. A later record
/// refers to them by the distance between the two entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogRecord<'a> {
    /// The after-image or the deletion of a record of any store.
    Mutation(Mutation<'a>),
    /// A write to a row.
    Access(AccessRecord<'a>),
    /// An encoded [`Intent`](crate::Intent).
    Intent(&'a [u8]),
    /// Applies the writes of the intent at this distance, and removes it.
    Commit(u64),
    /// Removes the intent at this distance.
    Abort(u64),
    /// An encoded [`Decision`](crate::Decision).
    Decision(&'a [u8]),
    /// Removes the decision at this distance.
    Completion(u64),
    /// The outcome of one transaction id.
    Outcome(OutcomeRecord<'a>),
    /// The commit timestamp of the changes to rows that follow it in the entry, if any do. Every later
    /// primary issues only higher timestamps (R28).
    Timestamp(CommitTimestamp),
    /// Short for a `Mutation` that puts the queued change with this sequence number.
    Change(u64, &'a [u8]),
    /// Deletes this many queued changes, from this sequence number on.
    Trim(u64, u16),
}

impl<'a> LogRecord<'a> {
    /// Appends the encoding to `output`.
    #[inline(always)]
    pub fn write(&self, output: &mut Vec<u8>) {
        let mut copy_payload =
            |code, payload| _ = write_payload(output, code, |output| output.extend(payload));
        match *self {
            Self::Mutation(mutation) => mutation.write(output),
            Self::Access(access) => access.write(output),
            Self::Intent(payload) => copy_payload(INTENT_CODE, payload),
            Self::Decision(payload) => copy_payload(DECISION_CODE, payload),
            Self::Commit(distance) => write_reference(output, COMMIT_CODE, distance),
            Self::Abort(distance) => write_reference(output, ABORT_CODE, distance),
            Self::Completion(distance) => write_reference(output, COMPLETION_CODE, distance),
            Self::Timestamp(timestamp) => {
                let mut bytes = [to_tag(TIMESTAMP_CODE); 1 + size_of::<u64>()];
                bytes[1..].copy_from_slice(&timestamp.0.to_le_bytes());
                output.extend_from_slice(&bytes);
            }
            Self::Change(sequence, value) => {
                write_sequence(output, CHANGE_CODE, sequence);
                write_slice(output, value);
            }
            Self::Trim(sequence, count) => {
                write_sequence(output, TRIM_CODE, sequence);
                write_varint(output, count.into());
            }
            Self::Outcome(outcome) => {
                output.push(to_tag(OUTCOME_CODE));
                outcome.write(output);
            }
        }
    }

    /// Removes the first record from `input`. Returns `None` at the end or if it is malformed.
    #[inline(always)]
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let (&tag, remainder) = input.split_first()?;
        let Some(code) = from_tag(tag) else { return Mutation::read(input).map(Self::Mutation) };
        if AccessKind::from_code(code).is_some() {
            return AccessRecord::read(input).map(Self::Access);
        }
        *input = remainder;
        match code {
            INTENT_CODE => read_payload(input).map(Self::Intent),
            COMMIT_CODE => read_varint(input).map(Self::Commit),
            ABORT_CODE => read_varint(input).map(Self::Abort),
            DECISION_CODE => read_payload(input).map(Self::Decision),
            COMPLETION_CODE => read_varint(input).map(Self::Completion),
            OUTCOME_CODE => OutcomeRecord::read(input).map(Self::Outcome),
            CHANGE_CODE => Some(Self::Change(read_sequence(input)?, read_slice(input)?)),
            TRIM_CODE => {
                Some(Self::Trim(read_sequence(input)?, read_varint(input)?.try_into().ok()?))
            }
            TIMESTAMP_CODE => {
                let bytes = input.split_off(..size_of::<u64>())?.try_into().ok()?;
                Some(Self::Timestamp(CommitTimestamp(u64::from_le_bytes(bytes))))
            }
            _ => None,
        }
    }

    /// Returns the key space that the record belongs to. A commit also changes rows.
    pub fn get_space(&self) -> Space {
        match self {
            Self::Mutation(mutation) => mutation.space,
            Self::Access(_) => Space::Rows,
            Self::Intent(_) | Self::Commit(_) | Self::Abort(_) => Space::Intents,
            Self::Decision(_) | Self::Completion(_) | Self::Timestamp(_) => Space::Decisions,
            Self::Outcome(_) => Space::Outcomes,
            Self::Change(..) => Space::Metadata,
            // A metadata record may have an empty key, so that space wraps no record.
            Self::Trim(..) => Space::Decisions,
        }
    }

    /// Returns the record that `mutation` stands for in an image, or `None` if it is malformed.
    ///
    /// An image is a sequence of mutations. Any other record is the value of a mutation without a
    /// key, in the record's space.
    #[inline(always)]
    pub fn from_image(mutation: Mutation<'a>) -> Option<Self> {
        let Mutation { space, group, value, .. } = mutation;
        if !group.is_empty() || matches!(space, Space::Expiry | Space::Metadata) {
            return Some(Self::Mutation(mutation));
        }
        let is_wrapped = |record: &Self| !matches!(record, Self::Mutation(_));
        Self::read(&mut value?).filter(|record| is_wrapped(record) && record.get_space() == space)
    }
}

/// Appends an intent or a decision: the tag, the length (`u32`) and what `write` appends. Returns
/// that payload.
#[inline(always)]
pub(crate) fn write_payload(
    output: &mut Vec<u8>,
    code: u8,
    write: impl FnOnce(&mut Vec<u8>),
) -> &[u8] {
    output.extend_from_slice(&[to_tag(code), 0, 0, 0, 0]);
    let start = output.len();
    write(output);
    let length = (output.len() - start) as u32;
    output[start - size_of::<u32>()..start].copy_from_slice(&length.to_le_bytes());
    &output[start..]
}

#[inline(always)]
fn read_payload<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(input.split_off(..size_of::<u32>())?.try_into().ok()?);
    input.split_off(..length as usize)
}

#[inline(always)]
fn write_reference(output: &mut Vec<u8>, code: u8, distance: u64) {
    output.push(to_tag(code));
    write_varint(output, distance);
}

#[inline(always)]
fn write_sequence(output: &mut Vec<u8>, code: u8, sequence: u64) {
    output.extend_from_slice(&[to_tag(code), (sequence >> QUEUE_ID_SHIFT) as u8]);
    write_varint(output, sequence % (1 << QUEUE_ID_SHIFT));
}

#[inline(always)]
fn read_sequence(input: &mut &[u8]) -> Option<u64> {
    Some(u64::from(read_byte(input)?) << QUEUE_ID_SHIFT | read_varint(input)?)
}
