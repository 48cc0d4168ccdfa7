//! Limits what a request can allocate before it is authorized.

use stampede_protocol::client::Request;
use stampede_protocol::encoding::read_varint;
use stampede_protocol::frame::{Frame, FrameError};
use stampede_protocol::principal::{Capability, Principal};

/// Exceeds every valid request that is no transaction and needs no admin token.
const MAX_METADATA_REQUEST_BYTES: usize = 32 << 10;
/// The variant index of [`RequestBody::Transaction`](stampede_protocol::client::RequestBody).
const TRANSACTION_TAG: u8 = 0;

/// Decodes `frame`. A large one must be from an admin or be a transaction, which borrows its content.
pub(in crate::worker) fn decode_request(
    principal: Principal,
    frame: Frame<'_>,
) -> Result<Request<'_>, FrameError> {
    let mut body = frame.get_body();
    let is_transaction = read_varint(&mut body).is_some() && body.first() == Some(&TRANSACTION_TAG);
    if !is_transaction && !principal.has_capability(Capability::Admin) {
        Frame::split(&mut { frame.bytes }, MAX_METADATA_REQUEST_BYTES)?;
    }
    frame.decode()
}
