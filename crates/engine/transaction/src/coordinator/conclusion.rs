//! The end of a transaction at its home: its writes, its outcome and its response (R11).

use stampede_base::{TimestampSource, Trace, Turn};
use stampede_mutation::is_mutated;
use stampede_partition::execution::{Execution, to_row_name};
use stampede_partition::history::CommitStamp;
use stampede_protocol::admin::latency::{Stage, TransactionKind};
use stampede_protocol::admin::status::RowName;
use stampede_protocol::consistency::{MAX_CLIENT_LEAD, MAX_RESTRICTED_LEAD, check_min_timestamp};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::TransactionId;
use stampede_protocol::operation::{OperationKey, iterate_keys};
use stampede_protocol::principal::Principal;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_protocol::transaction::TransactionResponse;
use stampede_store::Key;

use crate::caller::Caller;
use crate::changes::write_changes;
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::outcomes::{delete_confirmed_replies, record_outcome, record_owner, respond_if_decided};

/// What the home must know to end a transaction.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Identity {
    /// `None` for a request that has no outcome to record.
    pub id: Option<TransactionId>,
    /// The sender of the request, or `None` if a status query has found no request.
    pub principal: Option<Principal>,
    pub confirmed_sequence: u64,
    pub reservation: Option<u64>,
    /// The time at which the client stops waiting.
    pub deadline: Option<Timestamp>,
}

/// Fails once the `deadline` of a write has passed (R35).
#[inline]
pub(super) fn check_deadline(context: &Context, deadline: Option<Timestamp>) -> Result<(), Error> {
    let Some(deadline) = deadline.filter(|&deadline| deadline <= context.now) else {
        return Ok(());
    };
    let delay_ms = (context.now - deadline).as_millis();
    let message = format!("the write was not executed: its deadline passed {delay_ms} ms ago");
    Err(Error::new(ErrorCode::Timeout, message))
}

/// Returns whether a request must wait, because its `min_timestamp` would move everyone's commit
/// times ahead. Only a cluster without a sequencer adopts it.
#[inline]
pub fn must_await_timestamp(turn: &mut Turn, min_timestamp: CommitTimestamp) -> bool {
    if min_timestamp <= turn.commit_clock.get_latest()
        || turn.timestamp_source != TimestampSource::WallClock
    {
        return false;
    }
    let limit = turn
        .issue_timestamp()
        .max(CommitTimestamp::from_unix_time(turn.unix_time) + MAX_RESTRICTED_LEAD);
    // A higher one is refused.
    limit < min_timestamp && min_timestamp <= limit + MAX_CLIENT_LEAD + MAX_RESTRICTED_LEAD
}

/// Orders a request after its client's `min_timestamp` (R29), unless that is far ahead.
#[inline]
pub(crate) fn adopt_min_timestamp(
    context: &mut Context,
    min_timestamp: CommitTimestamp,
) -> Result<(), Error> {
    let turn = &mut *context.messenger.turn;
    // A fresh fetch exceeds whatever the client has seen (R74).
    if min_timestamp > turn.commit_clock.get_latest()
        && turn.timestamp_source == TimestampSource::WallClock
    {
        let latest = turn.issue_timestamp();
        check_min_timestamp(
            min_timestamp,
            latest,
            CommitTimestamp::from_unix_time(turn.unix_time),
        )?;
        if !is_mutated("request-ignores-client-timestamp") {
            turn.commit_clock.raise_to(min_timestamp);
        }
    }
    Ok(())
}

/// Ends a transaction, and returns whether it commits now. The changes of a successful execution and
/// the outcome join the open entry, and its results become the response. If the id already has an
/// outcome, nothing changes and `callers` learn that outcome.
#[inline]
pub(super) fn conclude_transaction(
    context: &mut Context,
    identity: &Identity,
    callers: &[Caller],
    result: Result<&Execution, Error>,
) -> bool {
    context.service.release_reservation(context.locks, identity.reservation);
    let execution = result.as_ref().ok().copied();
    let response = match result {
        Ok(execution) => TransactionResponse::Committed { results: execution.results },
        Err(error) => TransactionResponse::Aborted(error),
    };
    let mut timestamp = context.messenger.turn.commit_clock.get_latest();
    if let Some(id) = identity.id {
        if !record_outcome(context, id, &response) {
            context.record_mark(Mark::SettledIdReachedItsConclusion);
            for &caller in callers {
                respond_if_decided(context, caller, id, true);
            }
            if !is_mutated("decided-id-runs-again") {
                return false;
            }
        }
        if let Some(execution) = execution {
            // The clock has passed every vote, which raised it on arrival (R24).
            if !execution.is_bound {
                timestamp = context.issue_timestamp();
            }
            let stamp = CommitStamp { timestamp, home: context.service.partition, vote: timestamp };
            write_changes(context, execution, None, Some(id), stamp);
        }
        if let Some(principal) = identity.principal {
            record_owner(
                context,
                id,
                principal,
                matches!(response, TransactionResponse::Aborted(_)),
            );
            delete_confirmed_replies(context, id, principal, identity.confirmed_sequence);
        }
    }
    context.statistics.counters.count_response(&response, identity.id.is_none());
    match response {
        TransactionResponse::Committed { results } => {
            for caller in callers {
                caller.hold_commit(&mut context.primary, results, timestamp);
            }
            pace_callers(
                context,
                callers,
                results.len() + execution.map_or(0, Execution::get_examined_bytes),
            );
        }
        TransactionResponse::Aborted(ref error) => {
            context.messenger.turn.metrics.record_failure(error.code);
            callers
                .iter()
                .for_each(|caller| caller.hold_response(&mut context.primary, response.clone()));
        }
        TransactionResponse::Expired => {}
    }
    execution.is_some()
}

/// Counts `byte_count` of results and examined rows against the output budgets of `callers`.
#[inline]
pub(super) fn pace_callers(context: &mut Context, callers: &[Caller], byte_count: usize) {
    callers.iter().for_each(|caller| context.statistics.record_result(caller.client, byte_count));
}

/// Starts the trace of a request, which reports the first row of `operations` unless it waits for another.
#[inline]
pub(super) fn start_trace(context: &mut Context, operations: &[u8]) -> Trace {
    let turn = &mut *context.messenger.turn;
    let mut trace = turn.metrics.start_trace(turn.now, turn.load.queue_delay);
    trace.set_row(|| name_first_row(operations));
    trace
}

/// Ends `trace` when the response that was just held leaves.
#[inline]
pub(super) fn finish_trace(context: &mut Context, mut trace: Trace, kind: TransactionKind) {
    if trace.is_sampled() {
        trace.enter_stage(Stage::Replication, context.now);
        context.primary.hold_trace(trace, kind);
    }
}

pub(super) fn name_first_row(operations: &[u8]) -> Option<RowName> {
    let OperationKey { group, sort_key, .. } = iterate_keys(operations).next()?;
    Some(to_row_name(Key { group, sort_key }))
}
