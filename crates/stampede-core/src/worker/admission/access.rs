//! The checks that keep a token from reading or allocating more than its level permits.

use stampede_protocol::client::Request;
use stampede_protocol::encoding::read_varint;
use stampede_protocol::error::Error;
use stampede_protocol::frame::{Frame, FrameError};
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::operation::{is_reserved_table, iterate_operations};
use stampede_protocol::transaction::{DirectPrepare, Execute, TransactionRequest};

/// Exceeds every valid request that is no transaction and needs no admin token.
const MAX_METADATA_REQUEST_BYTES: usize = 32 << 10;
/// The variant index of [`RequestBody::Transaction`](stampede_protocol::client::RequestBody).
const TRANSACTION_TAG: u8 = 0;

/// Decodes `frame`. A large one must be from an admin or be a transaction, which borrows its content.
pub(in crate::worker) fn decode_request(
    access: AccessLevel,
    frame: Frame<'_>,
) -> Result<Request<'_>, FrameError> {
    let mut body = frame.get_body();
    let is_transaction = read_varint(&mut body).is_some() && body.first() == Some(&TRANSACTION_TAG);
    if !is_transaction && access != AccessLevel::Admin {
        Frame::split(&mut { frame.bytes }, MAX_METADATA_REQUEST_BYTES)?;
    }
    frame.decode()
}

/// A reserved table holds the outcomes of idempotency keys, so reading it is a status query.
fn check_table_access(access: AccessLevel, table: &[u8]) -> Result<(), Error> {
    if is_reserved_table(table) { access.require_level(AccessLevel::ReadWrite) } else { Ok(()) }
}

/// Applies [`check_table_access`] to the operations of `request`.
#[inline]
pub(in crate::worker) fn check_operation_access(
    access: AccessLevel,
    request: &TransactionRequest<'_>,
) -> Result<(), Error> {
    match request {
        TransactionRequest::Execute(Execute { operations, .. })
        | TransactionRequest::Prepare(DirectPrepare { operations, .. })
            if access == AccessLevel::ReadOnly =>
        {
            iterate_operations(operations)
                .try_for_each(|operation| check_table_access(access, operation.table))
        }
        _ => Ok(()),
    }
}
