//! Assembles a standby request that exceeds a frame, as one with a large record of the source does.

use stampede_partition::standby::create_invalid_error;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::limits::MAX_FRAME_BYTES;
use stampede_protocol::standby::{RequestFragment, StandbyRequest};

use super::{decode_standby_request, run_request};
use crate::caller::Caller;
use crate::context::Context;

/// Exceeds every record, and leaves room for the rest of the entry that stores the request.
const MAX_REQUEST_BYTES: usize = MAX_FRAME_BYTES / 4 * 3;

/// The fragments that a primary has received. They are not replicated.
pub(crate) struct PartialRequest {
    request_id: u64,
    bytes: Vec<u8>,
}

/// Stores `fragment`, which may be a repetition, and runs the request if it is complete.
pub(super) fn handle_fragment(
    context: &mut Context,
    caller: Caller,
    RequestFragment { request_id, offset, is_last, bytes }: RequestFragment,
) -> Result<(), Error> {
    let slot = &mut context.service.partial_request;
    let is_continued = |request: &mut Box<PartialRequest>| {
        request.request_id == request_id && offset <= request.bytes.len() as u64
    };
    let mut request = match slot.take_if(is_continued) {
        Some(request) => request,
        None if offset == 0 => Box::new(PartialRequest { request_id, bytes: Vec::new() }),
        None => {
            let message = format!("the primary lacks the fragments before offset {offset}");
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
    };
    let received_bytes = request.bytes.len() - offset as usize;
    request.bytes.extend_from_slice(bytes.get(received_bytes..).unwrap_or_default());
    if request.bytes.len() > MAX_REQUEST_BYTES {
        let message = format!("the standby request exceeds {MAX_REQUEST_BYTES} bytes");
        return Err(create_invalid_error(message));
    }
    let content =
        if is_last { decode_standby_request(&request.bytes)? } else { StandbyRequest::Inspect };
    let result = run_request(context, caller, content);
    // The caller repeats only the last fragment of a request that is shed.
    let is_shed = result.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded);
    context.service.partial_request = (!is_last || is_shed).then_some(request);
    result
}
