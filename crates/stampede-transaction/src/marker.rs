//! The markers that cut a consistent backup.

use stampede_protocol::commit::AttemptId;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::PartitionId;
use stampede_protocol::transaction::MARKER_GROUP;

use crate::bulk_requests::hold_value;
use crate::caller::Caller;
use crate::context::Context;
use crate::expiry;
use crate::marks::Mark;
use crate::messenger::ImmediateMessage;
use crate::records::write_metadata;

/// A snapshot of tables needs a marker too, so any reader may log one up to this. It exceeds the
/// nanoseconds since 1970, which stored data can have as its marker.
const MIN_READER_LIMIT: u64 = 1 << 62;
/// What each client generation adds to that limit, so that a reader cannot use up the markers for good.
const READER_MARKERS_PER_GENERATION: u64 = 1 << 30;

pub(crate) fn handle_marker_request(
    context: &mut Context,
    caller: Caller,
    marker: u64,
) -> Result<(), Error> {
    let generation = context.messenger.view.client_generation.unwrap_or_default();
    let reader_limit = MIN_READER_LIMIT + u64::from(generation.0) * READER_MARKERS_PER_GENERATION;
    if marker > reader_limit.max(context.service.marker.saturating_add(1)) {
        caller.client.access.require_level(AccessLevel::Admin)?;
    }
    log_marker(context, marker);
    hold_value(context, caller, context.service.marker);
    Ok(())
}

/// Passes the marker to `receiver`. Above the readers' limit, this proves to `receiver` that the marker is
/// in use, so a reader can still raise the highest marker only by one at a time.
pub(crate) fn send_marker(
    context: &mut Context,
    caller: Caller,
    receiver: PartitionId,
) -> Result<(), Error> {
    if receiver.0 >= context.get_partition_count() {
        let message = format!("the receiver {receiver} of a marker is no data partition");
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    // Every commit message carries the marker, and this one concerns no attempt.
    let address = context.messenger.locate_primary(receiver, AttemptId { issuer: 0, number: 0 });
    context.send_message(address, ImmediateMessage::Running);
    hold_value(context, caller, context.service.marker);
    Ok(())
}

/// Logs `marker` if it is newer than the partition's. Because a partition does so before it
/// handles a message, the states at one marker form a consistent cut.
#[inline]
pub(crate) fn log_marker(context: &mut Context, marker: u64) {
    if marker > context.service.marker {
        log_new_marker(context, marker);
    }
}

#[cold]
fn log_new_marker(context: &mut Context, marker: u64) {
    context.record_mark(Mark::MarkerLogged);
    context.service.marker = marker;
    // The cut ends at the marker, and the lifetimes in it count from this clock.
    expiry::log_clock_if_used(context);
    write_metadata(&mut context.primary, MARKER_GROUP, &marker);
    context.primary.finish_entry();
}
