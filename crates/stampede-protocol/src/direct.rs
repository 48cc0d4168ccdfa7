//! Direct codecs for the messages of a transaction that commits.
//!
//! They read and write the same bytes as the derived postcard codecs, in a third of the instructions.
//! A reader returns `None` for any other message, and its caller then uses the derived codec.

use crate::client::{Response, ResponseBody};
use crate::commit::{AttemptId, CommitBody, CommitMessage, Prepare};
use crate::encoding::{read_byte, read_slice, read_varint, write_slice, write_varint};
use crate::frame::{Frame, FrameBody, encode};
use crate::id::{ClientGeneration, ClientId, Epoch, PartitionId, ServerId, TransactionId};
use crate::peer::{PeerMessage, Relay};
use crate::transaction::{Execute, Priority, TransactionResponse};

/// The variant indexes of [`Execute`] in a request, and of `Committed` in a response.
const EXECUTE_TAGS: [u8; 2] = [0, 0];
const COMMITTED_TAGS: [u8; 2] = [0, 0];
/// The variant index of [`PeerMessage::Commit`].
const COMMIT_MESSAGE_TAG: u8 = 1;
/// Variant indexes of [`CommitBody`].
const PREPARE_TAG: u8 = 0;
const COMMIT_TAG: u8 = 1;
const PREPARED_TAG: u8 = 5;
const ACKNOWLEDGE_TAG: u8 = 11;

/// Decodes the body of a client's frame, if it is an [`Execute`]. Returns it with its request id.
#[inline(always)]
pub fn read_execute(mut body: &[u8]) -> Option<(u64, Execute<'_>)> {
    let request_id = read_varint(&mut body)?;
    let input = &mut body.strip_prefix(&EXECUTE_TAGS)?;
    let id = if read_bool(input)? { Some(read_transaction_id(input)?) } else { None };
    let execute = Execute {
        id,
        priority: Priority(read_fixed(input)?),
        timeout_ms: read_integer(input)?,
        confirmed_sequence: read_varint(input)?,
        is_resend: read_bool(input)?,
        reservation: read_option(input)?,
        operations: read_slice(input)?,
    };
    Some((request_id, execute))
}

impl FrameBody for Response<'_> {
    #[inline(always)]
    fn write_body(&self, output: &mut Vec<u8>) {
        let ResponseBody::Transaction(TransactionResponse::Committed { results }) = self.body
        else {
            return encode(output, self);
        };
        write_varint(output, self.request_id);
        output.extend_from_slice(&COMMITTED_TAGS);
        write_slice(output, results);
    }
}

impl PeerMessage<'_> {
    /// Returns whether `frame` holds a [`Self::Commit`], without decoding it.
    #[inline]
    pub fn is_commit_frame(frame: &Frame<'_>) -> bool {
        frame.get_body().first() == Some(&COMMIT_MESSAGE_TAG)
    }
}

/// Decodes the body of a peer's frame, if it is a [`PeerMessage::Commit`] of a common kind.
#[inline(always)]
pub fn read_commit_message(body: &[u8]) -> Option<(Relay, CommitMessage<'_>)> {
    let input = &mut body.strip_prefix(&[COMMIT_MESSAGE_TAG])?;
    let relay = Relay {
        server: ServerId(read_integer(input)?),
        partition: PartitionId(read_integer(input)?),
        hop_count: read_byte(input)?,
    };
    let marker = read_varint(input)?;
    let attempt = AttemptId { epoch: Epoch(read_varint(input)?), number: read_varint(input)? };
    let body = match read_byte(input)? {
        PREPARE_TAG => CommitBody::Prepare(Prepare {
            order: read_fixed(input)?,
            reservation: read_option(input)?,
            operations: read_slice(input)?,
        }),
        COMMIT_TAG => CommitBody::Commit(read_varint(input)?),
        PREPARED_TAG => {
            CommitBody::Prepared { intent_index: read_varint(input)?, results: read_slice(input)? }
        }
        ACKNOWLEDGE_TAG => CommitBody::Acknowledge,
        _ => return None,
    };
    Some((relay, CommitMessage { marker, attempt, body }))
}

/// The fields of a [`PeerMessage::Commit`].
impl FrameBody for (Relay, CommitMessage<'_>) {
    #[inline(always)]
    fn write_body(&self, output: &mut Vec<u8>) {
        let (relay, message) = self;
        output.push(COMMIT_MESSAGE_TAG);
        write_varint(output, relay.server.0.into());
        write_varint(output, relay.partition.0.into());
        output.push(relay.hop_count);
        write_varint(output, message.marker);
        write_varint(output, message.attempt.epoch.0);
        write_varint(output, message.attempt.number);
        match message.body {
            CommitBody::Prepare(Prepare { order, reservation: None, operations }) => {
                output.push(PREPARE_TAG);
                output.extend_from_slice(&order.to_le_bytes());
                output.push(false.into());
                write_slice(output, operations);
            }
            CommitBody::Commit(intent_index) => {
                output.push(COMMIT_TAG);
                write_varint(output, intent_index);
            }
            CommitBody::Prepared { intent_index, results } => {
                output.push(PREPARED_TAG);
                write_varint(output, intent_index);
                write_slice(output, results);
            }
            CommitBody::Acknowledge => output.push(ACKNOWLEDGE_TAG),
            ref body => encode(output, body),
        }
    }
}

#[inline(always)]
fn read_transaction_id(input: &mut &[u8]) -> Option<TransactionId> {
    Some(TransactionId {
        generation: ClientGeneration(read_integer(input)?),
        client: ClientId(read_fixed(input)?),
        home: PartitionId(read_integer(input)?),
        sequence: read_varint(input)?,
    })
}

#[inline(always)]
fn read_integer<T: TryFrom<u64>>(input: &mut &[u8]) -> Option<T> {
    read_varint(input)?.try_into().ok()
}

#[inline(always)]
fn read_fixed(input: &mut &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(input.split_off(..size_of::<u64>())?.try_into().ok()?))
}

#[inline(always)]
fn read_bool(input: &mut &[u8]) -> Option<bool> {
    read_byte(input)?.try_into().ok()
}

#[inline(always)]
fn read_option(input: &mut &[u8]) -> Option<Option<u64>> {
    Some(if read_bool(input)? { Some(read_varint(input)?) } else { None })
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use super::*;
    use crate::client::{Request, RequestBody};
    use crate::frame::decode;
    use crate::transaction::TransactionRequest;

    const NUMBERS: [u64; 5] = [0, 127, 128, 1 << 20, u64::MAX];

    /// Asserts that `read` decodes `message`, and that it agrees with `expected_read` on every
    /// truncation and on every change of one byte that it accepts.
    fn assert_same_decoding(
        message: &(impl serde::Serialize + Debug),
        read: impl Fn(&[u8]) -> Option<String>,
        expected_read: impl Fn(&[u8]) -> Option<String>,
    ) {
        let bytes = postcard::to_stdvec(message).unwrap();
        assert_eq!(read(&bytes), Some(format!("{message:?}")));
        for index in 0..bytes.len() {
            assert_eq!(read(&bytes[..index]), None);
            for byte in [0, 1, 2, 0x7f, 0x80, 0xff] {
                let changed = [&bytes[..index], &[byte], &bytes[index + 1..]].concat();
                assert!(read(&changed).is_none_or(|text| Some(text) == expected_read(&changed)));
            }
        }
    }

    fn assert_same_encoding(body: &impl FrameBody, message: &impl serde::Serialize) {
        let mut bytes = Vec::new();
        body.write_body(&mut bytes);
        assert_eq!(bytes, postcard::to_stdvec(message).unwrap());
    }

    fn to_request((request_id, execute): (u64, Execute<'_>)) -> Request<'_> {
        Request { request_id, body: RequestBody::Transaction(TransactionRequest::Execute(execute)) }
    }

    #[test]
    fn requests_and_responses_match_the_derived_codec() {
        for number in NUMBERS {
            let id = TransactionId {
                generation: ClientGeneration(number as u32),
                client: ClientId(!number),
                home: PartitionId(number as u16),
                sequence: number / 2,
            };
            let execute = Execute {
                id: (number > 0).then_some(id),
                priority: Priority(number / 3),
                timeout_ms: number as u32 / 5,
                confirmed_sequence: number / 7,
                is_resend: number % 2 == 1,
                reservation: number.checked_sub(128),
                operations: b"operations",
            };
            assert_same_decoding(
                &to_request((number, execute)),
                |bytes| Some(format!("{:?}", to_request(read_execute(bytes)?))),
                |bytes| Some(format!("{:?}", decode::<Request>(bytes).ok()?)),
            );
            let body =
                ResponseBody::Transaction(TransactionResponse::Committed { results: b"row" });
            let response = Response { request_id: number, body };
            assert_same_encoding(&response, &response);
        }
    }

    #[test]
    fn recognizes_a_commit_frame() {
        let relay = Relay { server: ServerId(1), partition: PartitionId(2), hop_count: 0 };
        let attempt = AttemptId { epoch: Epoch(1), number: 1 };
        let abort = CommitMessage { marker: 0, attempt, body: CommitBody::Abort };
        for (message, expected) in [
            (PeerMessage::Commit(relay, abort), true),
            (PeerMessage::Ping(Default::default()), false),
        ] {
            let (partition, mut bytes) = (PartitionId(3), Vec::new());
            message.write_frame(&mut bytes, partition);
            assert_eq!(PeerMessage::is_commit_frame(&Frame { partition, bytes: &bytes }), expected);
        }
    }

    #[test]
    fn commit_messages_match_the_derived_codec() {
        for number in NUMBERS {
            let (server, partition) = (ServerId(number as u32), PartitionId(!number as u16));
            let relay = Relay { server, partition, hop_count: 200 };
            let attempt = AttemptId { epoch: Epoch(number / 2), number };
            let reservation = number.checked_sub(128);
            for body in [
                CommitBody::Prepare(Prepare { order: !number, reservation, operations: b"get" }),
                CommitBody::Commit(number),
                CommitBody::Prepared { intent_index: number, results: b"row" },
                CommitBody::Acknowledge,
            ] {
                let fields = (relay, CommitMessage { marker: number / 3, attempt, body });
                let message = PeerMessage::Commit(relay, fields.1.clone());
                assert_same_encoding(&fields, &message);
                assert_same_decoding(
                    &message,
                    |bytes| {
                        let (relay, message) = read_commit_message(bytes)?;
                        Some(format!("{:?}", PeerMessage::Commit(relay, message)))
                    },
                    |bytes| Some(format!("{:?}", decode::<PeerMessage>(bytes).ok()?)),
                );
            }
        }
    }
}
