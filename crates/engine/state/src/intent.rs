//! The replicated records of two-phase commit: a participant's intent and a home's decision.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::commit::AttemptId;
use stampede_protocol::encoding::{append_bytes, read_varint, write_varint};
use stampede_protocol::frame::{decode_next, encode};
use stampede_protocol::id::{LogIndex, PartitionId, TransactionId};
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::time::CommitTimestamp;
use stampede_store::Key;
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::AccessRecord;

/// The bit of the first byte of an intent that says that a vote precedes the body. Formats without
/// timestamps never set it.
const VOTE_FLAG: u8 = 0x80;
/// Takes the position of a participant in a decision, and precedes its timestamp. Formats without
/// timestamps lack both.
const TIMESTAMP_MARK: PartitionId = PartitionId::NONE;
/// Likewise precedes a transaction id and a [`KeyLocation`] in a decision of release 0.3.0. They are skipped.
const REPORT_MARK: PartitionId = PartitionId::SYSTEM;
/// Precedes a [`BindingTable`]. A decision with one also has a timestamp, which comes first.
const BINDINGS_MARK: PartitionId = TIMESTAMP_MARK;

/// The locks and the pending writes of one attempt in one participant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Intent<'a> {
    /// The attempt that it belongs to.
    pub header: IntentHeader,
    /// What it locks and writes.
    pub body: IntentBody<'a>,
}

/// The attempt that an intent belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IntentHeader {
    /// The partition that decides the attempt.
    pub home: PartitionId,
    /// The attempt, among those of `home`.
    pub attempt: AttemptId,
    /// The position of the transaction in wait queues.
    pub order: u64,
    /// The participant's clock when it admitted the intent. The commit timestamp is higher (R24).
    pub vote: CommitTimestamp,
}

/// What an intent locks and writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IntentBody<'a> {
    /// Concatenated [`AccessRecord`]s.
    Accesses(&'a [u8]),
    /// Encoded operations. Only an execution yields their accesses, so to commit them a primary logs
    /// their writes and aborts the intent.
    Operations(&'a [u8]),
}

impl<'a> Intent<'a> {
    /// Appends the encoding to `output`. Its first byte is twice the offset of the vote, plus 128, plus 1
    /// if the body holds operations. The body follows the vote and comes last, so the caller may extend it.
    #[inline(always)]
    pub fn write(&self, output: &mut Vec<u8>) {
        self.write_with_id(output, None);
    }

    /// Like [`Self::write`], with the transaction's `id` before the body, for the change feeds.
    #[inline(always)]
    pub fn write_with_id(&self, output: &mut Vec<u8>, id: Option<&TransactionId>) {
        let (IntentBody::Accesses(body) | IntentBody::Operations(body)) = self.body;
        let has_operations = matches!(self.body, IntentBody::Operations(_));
        let IntentHeader { home, attempt, order, vote } = self.header;
        let start = output.len();
        output.extend_from_slice(
            FixedFields { format: 0, home: home.0.into(), order: order.into() }.as_bytes(),
        );
        write_attempt(output, attempt);
        id.inspect(|id| id.write(output));
        output[start] = VOTE_FLAG | ((output.len() - start) as u8) << 1 | u8::from(has_operations);
        output.extend_from_slice(&vote.0.to_le_bytes());
        append_bytes(output, body);
    }

    /// Returns `None` if `bytes` are malformed.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (FixedFields { format, home, order }, mut varints) =
            FixedFields::read_from_prefix(bytes).ok()?;
        let attempt = read_attempt(&mut varints)?;
        let vote_range = locate_vote(format);
        let vote = U64::read_from_bytes(bytes.get(vote_range.clone())?).map_or(0, U64::get);
        let header = IntentHeader {
            home: PartitionId(home.get()),
            attempt,
            order: order.get(),
            vote: CommitTimestamp(vote),
        };
        let to_body = if format & 1 == 0 { IntentBody::Accesses } else { IntentBody::Operations };
        Some(Self { header, body: to_body(bytes.get(vote_range.end..)?) })
    }

    /// Returns the id that [`Self::write_with_id`] has put in `bytes`, if any.
    pub fn decode_transaction_id(bytes: &[u8]) -> Option<TransactionId> {
        let mut varints =
            bytes.get(size_of::<FixedFields>()..locate_vote(*bytes.first()?).start)?;
        read_attempt(&mut varints)?;
        TransactionId::read(&mut varints)
    }

    /// Iterates over the rows that the encoded intent `bytes` may write, with repetitions.
    pub fn iterate_written_keys(bytes: &'a [u8]) -> impl Iterator<Item = Key<'a>> {
        let operations = match Self::decode(bytes) {
            Some(Self { body: IntentBody::Operations(operations), .. }) => operations,
            _ => &[],
        };
        let operation_keys = iterate_operations(operations)
            .filter(|operation| operation.kind.is_write())
            .flat_map(|operation| {
                operation
                    .iterate_sort_keys()
                    .map(move |sort_key| Key { group: operation.group, sort_key })
            });
        AccessRecord::iterate(Self::decode_accesses(bytes))
            .filter_map(|access| access.kind.is_write().then_some(access.key))
            .chain(operation_keys)
    }

    /// Returns the accesses of the encoded intent `bytes`, if it has any.
    #[inline(always)]
    pub fn decode_accesses(bytes: &'a [u8]) -> &'a [u8] {
        let format = bytes.first().filter(|&format| format & 1 == 0);
        format.and_then(|&format| bytes.get(locate_vote(format).end..)).unwrap_or_default()
    }
}

/// Returns the bytes of the vote in an intent whose first byte is `format`. The body follows them.
#[inline(always)]
fn locate_vote(format: u8) -> Range<usize> {
    let start = usize::from((format & !VOTE_FLAG) >> 1);
    start..start + usize::from(format & VOTE_FLAG != 0) * size_of::<u64>()
}

/// The start of an encoded intent. The attempt follows.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct FixedFields {
    format: u8,
    home: U16,
    order: U64,
}

/// The participants that write, each with the log index of its intent.
pub type IntentList = SmallVec<[(PartitionId, LogIndex); 4]>;

/// The decision to commit an attempt. It commits exactly the intents that it lists (R9).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    /// The attempt.
    pub attempt: AttemptId,
    /// The commit timestamp (R24).
    pub timestamp: CommitTimestamp,
    /// The intents that commit.
    pub intents: IntentList,
    /// The values of the placeholders in the intents (R42).
    pub bindings: BindingTable,
}

/// The encoded [`Bindings`](stampede_protocol::placeholder::Bindings) of the participants that need any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BindingTable(Option<Box<BindingEntries>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct BindingEntries {
    /// Each participant, in ascending order, with its range of `bytes`.
    ranges: Vec<(PartitionId, Range<usize>)>,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl BindingTable {
    /// Makes room for the bindings of `participant_count` more participants, of `byte_count` in total.
    pub fn reserve_bindings(&mut self, participant_count: usize, byte_count: usize) {
        let BindingEntries { ranges, bytes } = &mut **self.0.get_or_insert_default();
        ranges.reserve(participant_count);
        bytes.reserve(byte_count);
    }

    /// Adds the `bindings` of `participant`, which must be above all earlier ones.
    pub fn push_bindings(&mut self, participant: PartitionId, bindings: &[u8]) {
        let BindingEntries { ranges, bytes } = &mut **self.0.get_or_insert_default();
        ranges.push((participant, bytes.len()..bytes.len() + bindings.len()));
        bytes.extend_from_slice(bindings);
    }

    /// Returns the bindings of `participant`.
    #[inline]
    pub fn get_bindings(&self, participant: PartitionId) -> &[u8] {
        let Some(BindingEntries { ranges, bytes }) = self.0.as_deref() else { return &[] };
        let index = ranges.binary_search_by_key(&participant, |range| range.0).ok();
        index.and_then(|index| bytes.get(ranges[index].1.clone())).unwrap_or_default()
    }

    /// Returns the size of all bindings.
    pub fn get_byte_count(&self) -> usize {
        self.0.as_ref().map_or(0, |entries| entries.bytes.len())
    }
}

/// The partition in which a transaction inserts its idempotency key.
#[derive(Deserialize)]
#[expect(dead_code, reason = "it is decoded only to find its end")]
enum KeyLocation {
    /// It has no key.
    None,
    /// The intent of this participant holds the key.
    Participant(PartitionId),
    /// The home has inserted the row with this group and this sort key.
    Home(Box<(ByteBuf, ByteBuf)>),
}

impl Decision {
    /// Appends the encoding to `output`.
    #[inline(always)]
    pub fn write(&self, output: &mut Vec<u8>) {
        write_attempt(output, self.attempt);
        output.extend_from_slice(&TIMESTAMP_MARK.0.to_le_bytes());
        output.extend_from_slice(&self.timestamp.0.to_le_bytes());
        if self.bindings.0.is_some()
            && (self.intents.is_empty() || !is_mutated("decision-without-bindings"))
        {
            output.extend_from_slice(&BINDINGS_MARK.0.to_le_bytes());
            encode(output, &self.bindings);
        }
        for &(participant, intent_index) in &self.intents {
            output.extend_from_slice(&participant.0.to_le_bytes());
            write_varint(output, intent_index);
        }
    }

    /// Returns `None` if `bytes` are malformed.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let (attempt, mut timestamp) = (read_attempt(&mut bytes)?, CommitTimestamp::UNDATED);
        if let Some(remainder) = bytes.strip_prefix(&TIMESTAMP_MARK.0.to_le_bytes()) {
            let number;
            (number, bytes) = U64::read_from_prefix(remainder).ok()?;
            timestamp = CommitTimestamp(number.get());
        }
        let mut decision = Self {
            attempt,
            timestamp,
            intents: IntentList::new(),
            bindings: BindingTable::default(),
        };
        if let Some(remainder) = bytes.strip_prefix(&REPORT_MARK.0.to_le_bytes()) {
            bytes = remainder;
            decode_next::<(TransactionId, KeyLocation)>(&mut bytes).ok()?;
        }
        if let Some(remainder) = bytes.strip_prefix(&BINDINGS_MARK.0.to_le_bytes()) {
            bytes = remainder;
            decision.bindings = decode_next(&mut bytes).ok()?;
        }
        while let Some((participant, remainder)) = bytes.split_first_chunk() {
            bytes = remainder;
            let participant = PartitionId(u16::from_le_bytes(*participant));
            decision.intents.push((participant, read_varint(&mut bytes)?));
        }
        bytes.is_empty().then_some(decision)
    }
}

/// Writes two varints, of which the first is positive. The id of a direct attempt is random, so it is
/// shorter as a zero and two fixed-width numbers.
#[inline(always)]
fn write_attempt(output: &mut Vec<u8>, attempt: AttemptId) {
    if attempt.is_direct() {
        output.push(0);
        output.extend_from_slice([attempt.number, attempt.issuer].map(U64::new).as_bytes());
    } else {
        write_varint(output, attempt.number + 1);
        write_varint(output, attempt.issuer);
    }
}

#[inline(always)]
fn read_attempt(input: &mut &[u8]) -> Option<AttemptId> {
    if let Some(number) = read_varint(input)?.checked_sub(1) {
        return Some(AttemptId { number, issuer: read_varint(input)? });
    }
    let ([number, issuer], remainder) = <[U64; 2]>::read_from_prefix(input).ok()?;
    *input = remainder;
    Some(AttemptId { number: number.get(), issuer: issuer.get() })
}
