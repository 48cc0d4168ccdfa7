//! The fixed-width encoding of commit messages, eight of which make up a checkout.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{
    AttemptId, CommitBody, CommitMessage, DecidedIntent, Prepare, ReadMessage, ReadRequest,
    RetiredRead,
};
use crate::encoding::{append_bytes, read_slice, write_slice};
use crate::frame::{FrameBody, decode, encode};
use crate::id::{PartitionId, ServerId, TransactionId};
use crate::peer::Relay;
use crate::time::CommitTimestamp;

/// The first byte of the body. No other message between servers starts with it.
pub(crate) const COMMIT_MESSAGE_TAG: u8 = 0x70;

const PREPARE: u8 = 0;
const COMMIT: u8 = 1;
const ABORT: u8 = 2;
const RELEASE: u8 = 3;
const RUNNING: u8 = 4;
const PREPARED: u8 = 5;
const REJECTED: u8 = 6;
const OVERSIZED: u8 = 7;
const QUEUED: u8 = 8;
const DROPPED: u8 = 9;
const WOUND: u8 = 10;
const INQUIRE: u8 = 11;
const ACKNOWLEDGE: u8 = 12;
const REPLICATING: u8 = 13;
/// A rare [`ReadMessage`], whose kind is the first byte after the header.
const READ: u8 = 14;
/// A vote of release 0.3.0 with a write to the table of a feed.
const PREPARED_FEED_WRITE: u8 = 15;
const COMMIT_WITH_BINDINGS: u8 = 16;
const RETIRED_READ_REQUEST: u8 = 30;
const RETIRED_READ_RESULTS: u8 = 31;
const READ_REQUEST: u8 = 32;
const STALE_READ_REQUEST: u8 = 33;
const READ_RESULTS: u8 = 34;

/// The kinds of [`READ`]. Those between the first two are answers of release 0.3.0.
mod read_kind {
    pub const RETIRED_REQUEST: u8 = 0;
    pub const FAILED: u8 = 3;
    pub const OUTDATED: u8 = 4;
    pub const NEEDS_LOCKS: u8 = 5;
    pub const PUSH: u8 = 6;
    pub const PUSHED: u8 = 7;
    pub const OVERDUE: u8 = 8;
}

/// The start of every message. Results or an error follow, up to the end of the frame.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    tag: u8,
    kind: u8,
    hop_count: u8,
    partition: U16,
    server: U32,
    timestamp: U64,
    issuer: U64,
    number: U64,
    /// The first field of the body, if it is a number.
    argument: U64,
    /// Always 0.
    reserved: u8,
}

/// Follows the header of a `Prepare`, and precedes its operations.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct PrepareFields {
    revoked_index: U64,
    reservation: U64,
    max_result_bytes: U32,
    has_reservation: u8,
    needs_validation: u8,
    /// Whether a transaction id follows.
    has_id: u8,
}

impl FrameBody for (Relay, CommitMessage<'_>) {
    #[inline(always)]
    fn write_body(&self, output: &mut Vec<u8>) {
        let (relay, message) = self;
        let (kind, argument) = match message.body {
            CommitBody::Prepare(Prepare { order, .. }) => (PREPARE, order),
            CommitBody::Commit(intent) if intent.bindings.is_empty() => (COMMIT, intent.index),
            CommitBody::Commit(intent) => (COMMIT_WITH_BINDINGS, intent.index),
            CommitBody::Abort => (ABORT, 0),
            CommitBody::Release(reservation) => (RELEASE, reservation),
            CommitBody::Running => (RUNNING, 0),
            CommitBody::Prepared { intent_index, .. } => (PREPARED, intent_index),
            CommitBody::Rejected { digest, .. } => (REJECTED, digest.map_or(u64::MAX, u64::from)),
            CommitBody::Oversized { result_bytes } => (OVERSIZED, result_bytes.into()),
            CommitBody::Queued { is_stalled } => (QUEUED, is_stalled.into()),
            CommitBody::Dropped => (DROPPED, 0),
            CommitBody::Wound(intent_index) => (WOUND, intent_index),
            CommitBody::Inquire(intent_index) => (INQUIRE, intent_index),
            CommitBody::Acknowledge => (ACKNOWLEDGE, 0),
            CommitBody::Replicating => (REPLICATING, 0),
            CommitBody::Read(ReadMessage::Request(request)) => {
                let kind = if request.is_stale { STALE_READ_REQUEST } else { READ_REQUEST };
                (kind, request.timestamp.0)
            }
            CommitBody::Read(ReadMessage::Results { timestamp, .. }) => (READ_RESULTS, timestamp.0),
            CommitBody::Read(ReadMessage::Retired(read)) => (read.kind, read.argument),
            CommitBody::Read(_) => (READ, 0),
        };
        let header = Header {
            tag: COMMIT_MESSAGE_TAG,
            kind,
            hop_count: relay.hop_count,
            partition: relay.partition.0.into(),
            server: relay.server.0.into(),
            timestamp: message.timestamp.0.into(),
            issuer: message.attempt.issuer.into(),
            number: message.attempt.number.into(),
            argument: argument.into(),
            reserved: 0,
        };
        output.extend_from_slice(header.as_bytes());
        match &message.body {
            CommitBody::Prepare(prepare) => {
                let fields = PrepareFields {
                    revoked_index: prepare.revoked_index.into(),
                    reservation: prepare.reservation.unwrap_or_default().into(),
                    max_result_bytes: prepare.max_result_bytes.into(),
                    has_reservation: prepare.reservation.is_some().into(),
                    needs_validation: prepare.needs_validation.into(),
                    has_id: prepare.transaction_id.is_some().into(),
                };
                output.extend_from_slice(fields.as_bytes());
                prepare.transaction_id.as_ref().inspect(|id| id.write(output));
                append_bytes(output, prepare.operations);
            }
            CommitBody::Prepared { digest, results, .. } => {
                output.extend_from_slice(&digest.to_le_bytes());
                append_bytes(output, results);
            }
            CommitBody::Rejected { error, .. } => encode(output, error),
            CommitBody::Commit(DecidedIntent { bindings: bindings @ [_, ..], .. }) => {
                write_slice(output, bindings)
            }
            CommitBody::Read(message) => write_read_fields(output, message),
            _ => {}
        }
    }
}

/// Appends what follows the header of `message`.
#[inline]
fn write_read_fields(output: &mut Vec<u8>, message: &ReadMessage) {
    match message {
        ReadMessage::Request(request) => {
            output.extend_from_slice(&request.max_result_bytes.to_le_bytes());
            append_bytes(output, request.operations);
        }
        ReadMessage::Results { results, .. } => append_bytes(output, results),
        ReadMessage::Failed(error) => encode(output, &(read_kind::FAILED, error)),
        ReadMessage::Outdated => output.push(read_kind::OUTDATED),
        ReadMessage::Overdue => output.push(read_kind::OVERDUE),
        ReadMessage::NeedsLocks => output.push(read_kind::NEEDS_LOCKS),
        ReadMessage::Push => output.push(read_kind::PUSH),
        ReadMessage::Pushed => output.push(read_kind::PUSHED),
        ReadMessage::Retired(read) => append_bytes(output, read.bytes),
    }
}

/// Decodes a rare [`ReadMessage`] from the `kind` and the `argument` of its header, and the `bytes` after that.
fn decode_rare_read(kind: u8, argument: u64, bytes: &[u8]) -> Option<ReadMessage<'_>> {
    let keep_bytes =
        |is_request| ReadMessage::Retired(RetiredRead { is_request, kind, argument, bytes });
    if kind != READ {
        return Some(keep_bytes(kind == RETIRED_READ_REQUEST));
    }
    Some(match *bytes.first()? {
        read_kind::FAILED => ReadMessage::Failed(decode(&bytes[1..]).ok()?),
        read_kind::OUTDATED => ReadMessage::Outdated,
        read_kind::OVERDUE => ReadMessage::Overdue,
        read_kind::NEEDS_LOCKS => ReadMessage::NeedsLocks,
        read_kind::PUSH => ReadMessage::Push,
        read_kind::PUSHED => ReadMessage::Pushed,
        other @ ..read_kind::FAILED => keep_bytes(other == read_kind::RETIRED_REQUEST),
        _ => return None,
    })
}

/// Decodes the body of a peer's frame, if it is a valid commit message.
#[inline(always)]
pub fn read_commit_message(body: &[u8]) -> Option<(Relay, CommitMessage<'_>)> {
    let (header, mut remainder) = Header::ref_from_prefix(body).ok()?;
    let argument = header.argument.get();
    let body = match header.kind {
        _ if header.tag != COMMIT_MESSAGE_TAG => return None,
        PREPARE => {
            let (fields, mut operations) = PrepareFields::ref_from_prefix(remainder).ok()?;
            let transaction_id =
                if fields.has_id != 0 { Some(TransactionId::read(&mut operations)?) } else { None };
            CommitBody::Prepare(Prepare {
                order: argument,
                transaction_id,
                reservation: (fields.has_reservation != 0).then(|| fields.reservation.get()),
                revoked_index: fields.revoked_index.get(),
                max_result_bytes: fields.max_result_bytes.get(),
                needs_validation: fields.needs_validation != 0,
                operations,
            })
        }
        COMMIT | COMMIT_WITH_BINDINGS => {
            let bindings = if header.kind == COMMIT { &[] } else { read_slice(&mut remainder)? };
            // Release 0.3.0 appends the process that has decided.
            CommitBody::Commit(DecidedIntent { index: argument, bindings })
        }
        ABORT => CommitBody::Abort,
        RELEASE => CommitBody::Release(argument),
        RUNNING => CommitBody::Running,
        PREPARED | PREPARED_FEED_WRITE => {
            let (digest, results) = U32::ref_from_prefix(remainder).ok()?;
            CommitBody::Prepared { intent_index: argument, digest: digest.get(), results }
        }
        REJECTED => CommitBody::Rejected {
            error: decode(remainder).ok()?,
            digest: argument.try_into().ok(),
        },
        OVERSIZED => CommitBody::Oversized { result_bytes: argument.try_into().ok()? },
        QUEUED => CommitBody::Queued { is_stalled: argument != 0 },
        DROPPED => CommitBody::Dropped,
        WOUND => CommitBody::Wound(argument),
        INQUIRE => CommitBody::Inquire(argument),
        ACKNOWLEDGE => CommitBody::Acknowledge,
        REPLICATING => CommitBody::Replicating,
        READ_REQUEST | STALE_READ_REQUEST => {
            let (max_result_bytes, operations) = U32::ref_from_prefix(remainder).ok()?;
            CommitBody::Read(ReadMessage::Request(ReadRequest {
                timestamp: CommitTimestamp(argument),
                is_stale: header.kind == STALE_READ_REQUEST,
                max_result_bytes: max_result_bytes.get(),
                operations,
            }))
        }
        READ_RESULTS => CommitBody::Read(ReadMessage::Results {
            timestamp: CommitTimestamp(argument),
            results: remainder,
        }),
        READ | RETIRED_READ_REQUEST | RETIRED_READ_RESULTS => {
            CommitBody::Read(decode_rare_read(header.kind, argument, remainder)?)
        }
        _ => return None,
    };
    let relay = Relay {
        server: ServerId(header.server.get()),
        partition: PartitionId(header.partition.get()),
        hop_count: header.hop_count,
    };
    let attempt = AttemptId { issuer: header.issuer.get(), number: header.number.get() };
    let timestamp = CommitTimestamp(header.timestamp.get());
    Some((relay, CommitMessage { timestamp, attempt, body }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::error::{Error, ErrorCode};

    #[test]
    fn every_kind_round_trips_and_a_truncated_header_is_rejected() {
        let prepare = Prepare {
            order: 1,
            transaction_id: None,
            reservation: None,
            revoked_index: 2,
            max_result_bytes: 3,
            needs_validation: false,
            operations: b"get",
        };
        let request = ReadRequest {
            timestamp: CommitTimestamp(21),
            is_stale: false,
            max_result_bytes: 23,
            operations: b"get",
        };
        let create_retired_read = |is_request, kind, bytes| {
            CommitBody::Read(ReadMessage::Retired(RetiredRead {
                is_request,
                kind,
                argument: 0,
                bytes,
            }))
        };
        for body in [
            CommitBody::Prepare(prepare),
            CommitBody::Prepare(Prepare {
                reservation: Some(0),
                needs_validation: true,
                ..prepare
            }),
            CommitBody::Prepare(Prepare { transaction_id: "1-2-3-4".parse().ok(), ..prepare }),
            CommitBody::Commit(DecidedIntent { index: u64::MAX, bindings: b"" }),
            CommitBody::Commit(DecidedIntent { index: 1, bindings: b"east" }),
            CommitBody::Read(ReadMessage::Results {
                timestamp: CommitTimestamp(20),
                results: b"row",
            }),
            CommitBody::Read(ReadMessage::Request(request)),
            CommitBody::Read(ReadMessage::Request(ReadRequest { is_stale: true, ..request })),
            CommitBody::Read(ReadMessage::Failed(Error::new(ErrorCode::Conflict, "cause"))),
            CommitBody::Read(ReadMessage::Outdated),
            CommitBody::Read(ReadMessage::Overdue),
            CommitBody::Read(ReadMessage::NeedsLocks),
            CommitBody::Read(ReadMessage::Push),
            CommitBody::Read(ReadMessage::Pushed),
            create_retired_read(true, READ, &[read_kind::RETIRED_REQUEST, 0, 23, 0]),
            create_retired_read(false, READ, &[1, 7, 1]),
            create_retired_read(true, RETIRED_READ_REQUEST, b"cut and operations"),
            create_retired_read(false, RETIRED_READ_RESULTS, b"row"),
            CommitBody::Abort,
            CommitBody::Release(4),
            CommitBody::Running,
            CommitBody::Prepared { intent_index: 5, digest: 16, results: b"row" },
            CommitBody::Rejected {
                error: Error::new(ErrorCode::Conflict, "cause").with_operation_index(6),
                digest: Some(17),
            },
            CommitBody::Oversized { result_bytes: 7 },
            CommitBody::Queued { is_stalled: true },
            CommitBody::Dropped,
            CommitBody::Wound(8),
            CommitBody::Inquire(9),
            CommitBody::Acknowledge,
            CommitBody::Replicating,
        ] {
            let relay = Relay { server: ServerId(10), partition: PartitionId(11), hop_count: 12 };
            let attempt = AttemptId { issuer: 13, number: 14 };
            let (message, mut bytes) = (
                (relay, CommitMessage { timestamp: CommitTimestamp(18), attempt, body }),
                Vec::new(),
            );
            message.write_body(&mut bytes);
            assert_eq!(
                format!("{:?}", read_commit_message(&bytes).unwrap()),
                format!("{message:?}")
            );
            assert!(read_commit_message(&bytes[..size_of::<Header>() - 1]).is_none());
        }
    }
}
