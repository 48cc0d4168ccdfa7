//! The fixed-width encoding of commit messages, eight of which make up a checkout.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{AttemptId, CommitBody, CommitMessage, DecidedIntent, Prepare, ReadMessage, ReadStep};
use crate::cut::{Cut, MemberDigest};
use crate::encoding::{append_bytes, read_slice, write_slice};
use crate::frame::{FrameBody, decode, encode};
use crate::id::{Incarnation, PartitionId, ServerId, TransactionId};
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
const READ: u8 = 14;
/// The two most frequent kinds of [`ReadMessage`].
const READ_CUT: u8 = 30;
const READ_RESULTS: u8 = 31;
const PREPARED_FEED_WRITE: u8 = 15;
const COMMIT_WITH_BINDINGS: u8 = 16;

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
            CommitBody::Prepared { intent_index, has_feed_write: true, .. } => {
                (PREPARED_FEED_WRITE, intent_index)
            }
            CommitBody::Prepared { intent_index, .. } => (PREPARED, intent_index),
            CommitBody::Rejected { digest, .. } => (REJECTED, digest.map_or(u64::MAX, u64::from)),
            CommitBody::Oversized { result_bytes } => (OVERSIZED, result_bytes.into()),
            CommitBody::Queued { is_stalled } => (QUEUED, is_stalled.into()),
            CommitBody::Dropped => (DROPPED, 0),
            CommitBody::Wound(intent_index) => (WOUND, intent_index),
            CommitBody::Inquire(intent_index) => (INQUIRE, intent_index),
            CommitBody::Acknowledge => (ACKNOWLEDGE, 0),
            CommitBody::Replicating => (REPLICATING, 0),
            CommitBody::Read(ReadMessage::Request {
                step: ReadStep::ReadCut(_),
                max_result_bytes,
                ..
            }) => (READ_CUT, max_result_bytes.into()),
            CommitBody::Read(ReadMessage::Results { was_busy, .. }) => {
                (READ_RESULTS, was_busy.into())
            }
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
            CommitBody::Commit(DecidedIntent { decider, bindings: bindings @ [_, ..], .. }) => {
                write_slice(output, bindings);
                decider.inspect(|decider| output.extend_from_slice(&decider.0.to_le_bytes()));
            }
            CommitBody::Commit(DecidedIntent { decider: Some(decider), .. }) => {
                output.extend_from_slice(&decider.0.to_le_bytes())
            }
            CommitBody::Read(ReadMessage::Request {
                step: ReadStep::ReadCut(cut),
                operations,
                ..
            }) => {
                output.extend_from_slice([cut.timestamp.0, cut.members.0].map(U64::new).as_bytes());
                append_bytes(output, operations);
            }
            CommitBody::Read(ReadMessage::Results { results, .. }) => append_bytes(output, results),
            CommitBody::Read(message) => encode(output, message),
            _ => {}
        }
    }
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
            let decider = U64::read_from_bytes(remainder).ok().map(|bits| Incarnation(bits.get()));
            CommitBody::Commit(DecidedIntent { index: argument, decider, bindings })
        }
        ABORT => CommitBody::Abort,
        RELEASE => CommitBody::Release(argument),
        RUNNING => CommitBody::Running,
        PREPARED | PREPARED_FEED_WRITE => {
            let (digest, results) = U32::ref_from_prefix(remainder).ok()?;
            CommitBody::Prepared {
                intent_index: argument,
                digest: digest.get(),
                has_feed_write: header.kind == PREPARED_FEED_WRITE,
                results,
            }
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
        READ_CUT => {
            let ([timestamp, members], operations) = <[U64; 2]>::ref_from_prefix(remainder).ok()?;
            let cut = Cut {
                timestamp: CommitTimestamp(timestamp.get()),
                members: MemberDigest(members.get()),
            };
            CommitBody::Read(ReadMessage::Request {
                step: ReadStep::ReadCut(cut),
                max_result_bytes: argument.try_into().ok()?,
                operations,
            })
        }
        READ_RESULTS => {
            CommitBody::Read(ReadMessage::Results { was_busy: argument != 0, results: remainder })
        }
        READ => CommitBody::Read(decode(remainder).ok()?),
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
        for body in [
            CommitBody::Prepare(prepare),
            CommitBody::Prepare(Prepare {
                reservation: Some(0),
                needs_validation: true,
                ..prepare
            }),
            CommitBody::Prepare(Prepare { transaction_id: "1-2-3-4".parse().ok(), ..prepare }),
            CommitBody::Commit(DecidedIntent { index: u64::MAX, decider: None, bindings: b"" }),
            CommitBody::Commit(DecidedIntent {
                index: 1,
                decider: Some(Incarnation(2)),
                bindings: b"east",
            }),
            CommitBody::Commit(DecidedIntent {
                index: 19,
                decider: Some(Incarnation(20)),
                bindings: b"",
            }),
            CommitBody::Read(ReadMessage::Results { was_busy: true, results: b"row" }),
            CommitBody::Read(ReadMessage::Request {
                step: ReadStep::ReadCut(Cut {
                    timestamp: CommitTimestamp(21),
                    members: MemberDigest(22),
                }),
                max_result_bytes: 23,
                operations: b"get",
            }),
            CommitBody::Read(ReadMessage::Outdated),
            CommitBody::Abort,
            CommitBody::Release(4),
            CommitBody::Running,
            CommitBody::Prepared {
                intent_index: 5,
                digest: 16,
                has_feed_write: false,
                results: b"row",
            },
            CommitBody::Prepared {
                intent_index: 5,
                digest: 16,
                has_feed_write: true,
                results: b"",
            },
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
