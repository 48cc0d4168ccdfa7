//! Keeps the code and the operation index of an abort after its client has confirmed the reply.
//!
//! A sold-out row fails every request, so an hour of messages would exhaust the memory. One record in
//! [`Space::Replies`] instead lists the distinct causes of a block of sequence numbers, each with a bitmap.

use serde::{Deserialize, Serialize};
use stampede_partition::metadata::{decode_record, write_record};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::decode;
use stampede_protocol::id::TransactionId;
use stampede_protocol::mutation::Space;
use stampede_protocol::transaction::TransactionResponse;
use stampede_replication::PrimaryHandle;
use stampede_state::encode_client_group;
use stampede_store::{Key, Store};

/// Precedes the block number in the sort key of a record.
const CAUSES_PREFIX: u8 = u8::MAX - 1;
const BLOCK_LENGTH: u64 = u64::BITS as u64;

#[derive(Serialize, Deserialize)]
struct AbortCause {
    code: ErrorCode,
    operation_index: Option<u32>,
    /// One bit for each sequence number of the block that aborted with this cause.
    sequence_bitmap: u64,
}

fn encode_sort_key(sequence: u64) -> [u8; 9] {
    let mut sort_key = [CAUSES_PREFIX; _];
    sort_key[1..].copy_from_slice(&(sequence / BLOCK_LENGTH).to_be_bytes());
    sort_key
}

/// Returns the causes in the block of `sequence`, of the client `group`.
fn read_causes(replies: &Store, group: &[u8], sequence: u64) -> Vec<AbortCause> {
    let record = replies.get(Key { group, sort_key: &encode_sort_key(sequence) });
    let value = record.and_then(|record| decode::<(TransactionResponse, _)>(record.value).ok());
    value.map(|(_, causes)| causes).unwrap_or_default()
}

/// Adds the causes in the stored replies of the client `group` with the ascending `sequences` to the
/// open entry.
pub(super) fn record_abort_causes(primary: &mut PrimaryHandle, group: &[u8], sequences: &[u64]) {
    for block in sequences.chunk_by(|left, right| left / BLOCK_LENGTH == right / BLOCK_LENGTH) {
        let (replies, mut causes) = (primary.get_state().get_store(Space::Replies), None);
        for &sequence in block {
            let reply = replies.get(Key { group, sort_key: &sequence.to_be_bytes() });
            if let Some(TransactionResponse::Aborted(error)) =
                reply.map(|reply| decode_record(reply.value))
            {
                let causes = causes.get_or_insert_with(|| read_causes(replies, group, sequence));
                add_cause(causes, &error, sequence);
            }
        }
        if let Some(causes) = causes {
            // A restore requires each value of this space to start with a response.
            let key = Key { group, sort_key: &encode_sort_key(block[0]) };
            write_record(primary, Space::Replies, key, &(TransactionResponse::Expired, causes));
        }
    }
}

fn add_cause(causes: &mut Vec<AbortCause>, error: &Error, sequence: u64) {
    let (&Error { code, operation_index, .. }, sequence_bitmap) =
        (error, 1 << (sequence % BLOCK_LENGTH));
    let is_same =
        |cause: &&mut AbortCause| (cause.code, cause.operation_index) == (code, operation_index);
    match causes.iter_mut().find(is_same) {
        Some(cause) => cause.sequence_bitmap |= sequence_bitmap,
        None => causes.push(AbortCause { code, operation_index, sequence_bitmap }),
    }
}

/// Returns the error of the aborted `id`, if its reply was confirmed.
pub(super) fn find_abort_cause(replies: &Store, id: TransactionId) -> Option<Error> {
    let causes = read_causes(replies, &encode_client_group(id), id.sequence);
    let has_id =
        |cause: &AbortCause| cause.sequence_bitmap >> (id.sequence % BLOCK_LENGTH) & 1 == 1;
    let AbortCause { code, operation_index, .. } = causes.into_iter().find(has_id)?;
    let message = format!("transaction {id} failed, and its client has received the full error");
    Some(Error { operation_index, ..Error::new(code, message) })
}
