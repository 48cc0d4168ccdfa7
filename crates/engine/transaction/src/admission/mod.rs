//! The bounds on one partition's work and memory.

mod growth;
mod log_credit;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::limits::MAX_TRANSACTION_BYTES;

pub(crate) use self::growth::{
    charge_key_reserve, check_growth, check_query_reserve, check_reply_growth, check_reserves,
    check_standby_growth, find_reached_limit,
};
pub(crate) use self::log_credit::{
    Deferral, check_intent_work, find_log_deferral, find_write_deferral, is_log_credit_exhausted,
};
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::service::load::PartitionLoad;

/// The tasks, queued `Prepare`s and reservations of one partition.
const MAX_QUEUE_LENGTH: u32 = 16_384;
/// Work that waits for an unavailable partition may fill only this much of the queue.
const MAX_STALLED_QUEUE_LENGTH: u32 = 1024;
/// The operations of the requests that are in progress or waiting in one partition.
const MAX_QUEUED_BYTES: usize = 8 * MAX_TRANSACTION_BYTES;
/// The same while the server is at its memory limit.
const MAX_QUEUED_BYTES_OUT_OF_MEMORY: usize = 64 << 10;

/// Rejects work that would join a full partition.
#[inline]
pub(crate) fn check_queue(context: &mut Context, is_stalled: bool) -> Result<(), Error> {
    let PartitionLoad { request_count, request_bytes, .. } = context.service.load;
    let is_out_of_memory = context.messenger.turn.pressure.is_out_of_memory;
    let max_bytes =
        if is_out_of_memory { MAX_QUEUED_BYTES_OUT_OF_MEMORY } else { MAX_QUEUED_BYTES };
    if is_stalled
        && (request_count >= MAX_STALLED_QUEUE_LENGTH || request_bytes as usize >= max_bytes / 2)
    {
        let message = "too many transactions already wait for an unavailable partition";
        // Clients that know a primary would retry `Unavailable` without a budget.
        return Err(create_overload_error(context, message));
    }
    if request_count >= MAX_QUEUE_LENGTH || request_bytes as usize >= max_bytes {
        return Err(create_overload_error(context, "too many transactions are in progress"));
    }
    Ok(())
}

/// Rejects new work while replication is behind.
#[inline]
pub(crate) fn check_congestion(context: &mut Context) -> Result<(), Error> {
    if context.primary.is_stalled() {
        let message = "the partition cannot commit: no quorum of its copies syncs the log";
        // Clients that know a primary would retry `Unavailable` without a budget.
        return Err(create_overload_error(context, message));
    }
    if context.primary.is_congested() || context.messenger.turn.is_fault_injected(Mark::RequestShed)
    {
        return Err(create_overload_error(context, "the partition's followers are too far behind"));
    }
    Ok(())
}

pub(crate) fn create_overload_error(context: &mut Context, message: &'static str) -> Error {
    context.statistics.counters.shed_count += 1;
    Error::new(ErrorCode::Overloaded, message)
}
