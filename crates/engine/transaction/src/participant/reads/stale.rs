//! A stale read of one partition on its primary, which awaits no intent (R83).

use stampede_partition::execution::MAX_SMALL_WORK_BYTES;
use stampede_protocol::error::Error;
use stampede_protocol::transaction::TransactionResponse;

use super::evaluation::{Obstacle, read_rows};
use super::list_accesses;
use crate::admission::create_overload_error;
use crate::caller::Caller;
use crate::context::Context;

/// Answers `operations` at the lowest vote of the intents that write their rows, and overwrites `results`. Returns
/// false if they need locks. An error is a refusal.
pub(crate) fn try_read_resolved_rows(
    context: &mut Context,
    caller: Caller,
    operations: &[u8],
    results: &mut Vec<u8>,
) -> Result<bool, Error> {
    let accesses = list_accesses(context.primary.get_state(), operations);
    let timestamp = (context.locks.find_lowest_vote_among(context.service.partition, &accesses))
        .unwrap_or(context.messenger.turn.commit_clock.get_latest());
    // A pushed vote is not in the log.
    context.close_through(timestamp);
    let max_bytes = MAX_SMALL_WORK_BYTES as u32;
    let response = match read_rows(context, operations, &accesses, timestamp, max_bytes, results) {
        Ok(reading) => match reading.failure {
            Some(error) => TransactionResponse::Aborted(error),
            None => TransactionResponse::Committed { results },
        },
        Err(Obstacle::ShortHistory) => {
            let message =
                "an undecided write of the rows is older than the partition's row history";
            return Err(create_overload_error(context, message));
        }
        Err(Obstacle::OverdueRow | Obstacle::OverdueRange | Obstacle::LargeRows) => {
            return Ok(false);
        }
    };
    context.sample_accesses(&accesses);
    context.statistics.counters.count_response(&response, true);
    context.statistics.record_result(caller.client, results.len());
    match response {
        TransactionResponse::Aborted(ref error) => {
            context.messenger.turn.metrics.record_failure(error.code);
            caller.hold_response(&mut context.primary, response);
        }
        _ => caller.hold_commit(&mut context.primary, results, timestamp),
    }
    Ok(true)
}
