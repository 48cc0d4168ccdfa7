//! Direct codecs for the request and the response of a transaction that commits.
//!
//! They read and write the same bytes as the derived postcard codecs, in a third of the instructions.
//! A reader returns `None` for any other message, and its caller then uses the derived codec.

use crate::client::{PREPARE_TAGS, Response, ResponseBody};
use crate::client_secret::ClientSecret;
use crate::commit::AttemptId;
use crate::consistency::Consistency;
use crate::encoding::{read_byte, read_slice, read_varint, write_slice, write_varint};
use crate::frame::{FrameBody, encode};
use crate::id::{PartitionId, TransactionId};
use crate::time::{CommitTimestamp, Timestamp};
use crate::transaction::{DirectPrepare, Execute, Priority, TransactionResponse};

/// The variant indexes of `Execute` in a request, and of `Committed` in a response.
const EXECUTE_TAGS: [u8; 2] = [0, 0];
const COMMITTED_TAGS: [u8; 2] = [0, 0];

/// Decodes the body of a client's frame, if it is an [`Execute`]. Returns it with its request id.
#[inline(always)]
pub fn read_execute(mut body: &[u8]) -> Option<(u64, Execute<'_>)> {
    let request_id = read_varint(&mut body)?;
    let input = &mut body.strip_prefix(&EXECUTE_TAGS)?;
    let id = if read_bool(input)? { Some(TransactionId::read(input)?) } else { None };
    let execute = Execute {
        id,
        priority: Priority(read_fixed(input)?),
        timeout_ms: read_integer(input)?,
        confirmed_sequence: read_varint(input)?,
        is_resend: read_bool(input)?,
        reservation: read_option(input)?,
        operations: read_slice(input)?,
        attempt: if !input.is_empty() && read_bool(input)? {
            Some(read_attempt(input)?)
        } else {
            None
        },
        deadline: if input.is_empty() { None } else { read_option(input)?.map(Timestamp) },
        min_timestamp: CommitTimestamp(if input.is_empty() { 0 } else { read_fixed(input)? }),
        consistency: match read_byte(input) {
            None | Some(0) => Consistency::Strict,
            Some(1) => Consistency::Snapshot,
            Some(2) => Consistency::Stale,
            Some(_) => return None,
        },
        age_ms: if input.is_empty() { 0 } else { read_integer(input)? },
        allows_oversized_rows: !input.is_empty() && read_bool(input)?,
        secret: if !input.is_empty() && read_bool(input)? {
            Some(ClientSecret(read_fixed(input)?))
        } else {
            None
        },
    };
    Some((request_id, execute))
}

/// Like [`read_execute`], for a [`DirectPrepare`].
#[inline(always)]
pub fn read_prepare(mut body: &[u8]) -> Option<(u64, DirectPrepare<'_>)> {
    let request_id = read_varint(&mut body)?;
    let input = &mut body.strip_prefix(&PREPARE_TAGS)?;
    let prepare = DirectPrepare {
        home: PartitionId(read_integer(input)?),
        attempt: read_attempt(input)?,
        id: if read_bool(input)? { Some(TransactionId::read(input)?) } else { None },
        priority: Priority(read_fixed(input)?),
        operations: read_slice(input)?,
    };
    Some((request_id, prepare))
}

/// A [`Response`] with [`TransactionResponse::Committed`], followed by a timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitResponse<'a> {
    /// The id of the request.
    pub request_id: u64,
    /// The encoded results.
    pub results: &'a [u8],
    /// The commit timestamp, in the first response to a write. In any other, it is at least that of every
    /// write that the response reveals.
    pub timestamp: CommitTimestamp,
}

impl<'a> CommitResponse<'a> {
    /// Decodes the body of a server's frame, if it is such a response.
    #[inline(always)]
    pub fn read_body(mut body: &'a [u8]) -> Option<Self> {
        let request_id = read_varint(&mut body)?;
        let input = &mut body.strip_prefix(&COMMITTED_TAGS)?;
        let results = read_slice(input)?;
        Some(Self { request_id, results, timestamp: CommitTimestamp(read_fixed(input)?) })
    }
}

impl FrameBody for CommitResponse<'_> {
    #[inline(always)]
    fn write_body(&self, output: &mut Vec<u8>) {
        let Self { request_id, results, timestamp } = *self;
        let body = ResponseBody::Transaction(TransactionResponse::Committed { results });
        Response { request_id, body }.write_body(output);
        output.extend_from_slice(&timestamp.0.to_le_bytes());
    }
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

#[inline(always)]
fn read_attempt(input: &mut &[u8]) -> Option<AttemptId> {
    Some(AttemptId { issuer: read_fixed(input)?, number: read_fixed(input)? })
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
    use crate::id::{ClientGeneration, ClientId};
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
            let prefix = &bytes[..index];
            assert!(read(prefix).is_none_or(|text| Some(text) == expected_read(prefix)));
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

    fn to_prepare_request((request_id, prepare): (u64, DirectPrepare<'_>)) -> Request<'_> {
        Request { request_id, body: RequestBody::Transaction(TransactionRequest::Prepare(prepare)) }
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
            let attempt = AttemptId { issuer: !number, number };
            let execute = Execute {
                id: (number > 0).then_some(id),
                priority: Priority(number / 3),
                timeout_ms: number as u32 / 5,
                confirmed_sequence: number / 7,
                is_resend: number % 2 == 1,
                reservation: number.checked_sub(128),
                operations: b"operations",
                attempt: Some(attempt).filter(|_| number > 127),
                deadline: number.checked_sub(127).map(Timestamp),
                min_timestamp: CommitTimestamp(number / 11),
                age_ms: number as u32,
                allows_oversized_rows: number == 128,
                secret: (number > 127).then_some(ClientSecret(!number)),
                consistency: if number == 128 {
                    Consistency::Snapshot
                } else {
                    Consistency::Strict
                },
            };
            let Execute { priority, operations, .. } = execute;
            let prepare =
                DirectPrepare { home: id.home, attempt, id: execute.id, priority, operations };
            assert_same_decoding(
                &to_prepare_request((number, prepare)),
                |bytes| Some(format!("{:?}", to_prepare_request(read_prepare(bytes)?))),
                |bytes| Some(format!("{:?}", decode::<Request>(bytes).ok()?)),
            );
            assert_same_decoding(
                &to_request((number, execute)),
                |bytes| Some(format!("{:?}", to_request(read_execute(bytes)?))),
                |bytes| Some(format!("{:?}", decode::<Request>(bytes).ok()?)),
            );
            let body =
                ResponseBody::Transaction(TransactionResponse::Committed { results: b"row" });
            let response = Response { request_id: number, body };
            assert_same_encoding(&response, &response);
            let timestamp = CommitTimestamp(!number);
            let commit = CommitResponse { request_id: number, results: b"row", timestamp };
            assert_same_encoding(&commit, &(&response, timestamp));
            let bytes = postcard::to_stdvec(&(response, timestamp)).unwrap();
            assert_eq!(CommitResponse::read_body(&bytes), Some(commit));
        }
    }
}
