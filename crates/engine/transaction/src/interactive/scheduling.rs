//! The requests to a partition's [`Scheduler`], and their responses.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use stampede_partition::execution::to_row_name;
use stampede_protocol::admin::latency::{Stage, TransactionKind};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::operation::{iterate_keys, validate_operations_with};
use stampede_protocol::transaction::Reserve;
use stampede_store::Key;

use crate::caller::Caller;
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::messenger::ImmediateResponse;
use crate::service::Timer;
use crate::service::scheduler::{Request, RowHashes, Scheduler};

/// The sum of the rows of all waiting and granted requests in one scheduler.
const MAX_CLAIM_COUNT: usize = 1 << 17;

/// Queues, renews or releases the request of `schedule.reservation`.
pub(super) fn handle_schedule(
    scheduler: &mut Scheduler,
    context: &mut Context,
    caller: Caller,
    schedule: Reserve,
) -> Result<(), Error> {
    let Reserve { reservation, priority, timeout_ms, operations, age_ms } = schedule;
    let now = context.now;
    let mut rows = RowHashes::new();
    if !operations.is_empty() {
        validate_operations_with(operations, |read| {
            rows.push(FxBuildHasher.hash_one((read.group, read.sort_key)));
            true
        })?;
        rows.sort_unstable();
        rows.dedup();
    }
    if !rows.is_empty() && scheduler.claim_count + rows.len() > MAX_CLAIM_COUNT {
        let message = format!("the scheduler is at its limit of {MAX_CLAIM_COUNT} rows");
        return Err(Error::new(ErrorCode::Overloaded, message));
    }
    context.policies.scheduler_budget.check_request(rows.len(), now)?;
    let previous_priority = scheduler.find_waiting_priority(reservation, &rows);
    scheduler.remove(reservation, now);
    if rows.is_empty() {
        scheduler.granted_callers.push(caller);
    } else {
        let clock = &mut context.policies.client_clock;
        let claimed = clock.convert_priority(caller.client, priority, age_ms, now);
        let limited =
            caller.client.principal.limit_priority(claimed, operations, clock.get_present(now));
        // A repeated request keeps the age that it has gained in the queue.
        let priority =
            previous_priority.map_or(limited, |previous| previous.clamp(claimed, limited));
        // The other half is for the answer, by which the client tells a queue from an outage.
        let deadline = now + Duration::from_millis(timeout_ms.into()) / 2;
        let turn = &mut *context.messenger.turn;
        let mut trace = scheduler
            .take_overdue_trace(reservation)
            .unwrap_or_else(|| turn.metrics.start_trace(now, turn.load.queue_delay));
        trace.set_row(|| {
            iterate_keys(operations)
                .next()
                .map(|row| to_row_name(Key { group: row.group, sort_key: row.sort_key }))
        });
        trace.enter_stage(Stage::LockWait, now);
        let request = Request {
            priority,
            rows,
            client: caller.client,
            arrival_time: now,
            caller: Some(caller),
            deadline,
            trace,
        };
        scheduler.insert(reservation, request, now);
    }
    send_grants(scheduler, context);
    Ok(())
}

/// Ends the overdue waits and grants, and corrects priorities that lie in the future.
pub(super) fn remove_overdue(scheduler: &mut Scheduler, context: &mut Context) {
    let extension = context.policies.lease_extension.get_duration(context.now);
    let max_tested_count = context.policies.scheduler_budget.count_testable_rows(context.now);
    for caller in scheduler.remove_overdue(extension, max_tested_count, context.now) {
        context.record_mark(Mark::ScheduleRequestTimedOut);
        let error = Error::new(ErrorCode::Conflict, "other transactions hold the rows");
        context.send_response(caller, ImmediateResponse::Scheduled(Err(error)));
    }
    let (partition, metrics) =
        (context.primary.get_partition(), &mut context.messenger.turn.metrics);
    for (trace, end_time) in scheduler.drain_abandoned_waits(context.now) {
        metrics.finish_trace(trace, TransactionKind::Schedule, partition, end_time);
        metrics.record_failure(ErrorCode::Conflict);
    }
    let (clock, now) = (&context.policies.client_clock, context.now);
    scheduler.correct_priorities(now, |priority| clock.correct_future_priority(priority, now));
    if let Some(end) = scheduler.find_first_grant_end().filter(|&end| now < end + extension) {
        context.service.advance_timer(Timer::Scheduler, end + extension);
    }
    send_grants(scheduler, context);
}

fn send_grants(scheduler: &mut Scheduler, context: &mut Context) {
    scheduler.charge_budget(&mut context.policies.scheduler_budget, context.now);
    for caller in scheduler.granted_callers.drain(..) {
        context.send_response(caller, ImmediateResponse::Scheduled(Ok(())));
    }
    let (partition, now) = (context.primary.get_partition(), context.now);
    for trace in scheduler.ended_traces.drain(..) {
        context.messenger.turn.metrics.finish_trace(
            trace,
            TransactionKind::Schedule,
            partition,
            now,
        );
    }
}
