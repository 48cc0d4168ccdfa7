//! What bounds the attempts of interactive transactions: reservations, and the order of taking them.

mod scheduling;

use stampede_base::Trace;
use stampede_mutation::is_mutated;
use stampede_partition::execution::Execution;
use stampede_protocol::admin::latency::TransactionKind;
use stampede_protocol::error::Error;
use stampede_protocol::id::LogIndex;
use stampede_protocol::result::{check_results_length, read_get_result};
use stampede_protocol::routing::Route;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::{Reserve, TransactionResponse};

use crate::caller::Caller;
use crate::concurrency::{LockManager, Requester};
use crate::context::Context;
use crate::messenger::ImmediateResponse;
use crate::service::reservations::{GRACE_PERIOD, Reservation};
use crate::service::{InteractiveState, Timer};
use crate::{Messenger, PartitionService, TICK_PERIOD, compute_next_tick};

/// What a client needs of the rows that it reserves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Freshness {
    Current,
    /// The client validates the rows, so a deposed primary may answer (R21).
    Committed,
}

/// Reserves the rows of `execution`.
pub(crate) fn grant_reservation(
    context: &mut Context,
    execution: &Execution,
    requester: &Requester,
    reservation: Option<u64>,
    (caller, fetch): (Caller, stampede_base::FetchTicket),
) {
    context.statistics.counters.reservation_count += 1;
    // Two copies of the request may have been in the queue.
    context.service.release_reservation(context.locks, reservation);
    if let Some(reservation) = reservation {
        update_state(context, |state, context| {
            let granted = Reservation::new(
                context.locks,
                execution,
                requester,
                reservation,
                caller.client,
                &context.primary,
                context.now,
            );
            state.reservations.insert_reservation(
                &mut context.service.load,
                reservation,
                granted.with_fetch(fetch),
            );
        });
    }
}

/// Responds to `callers` with the `results` of a reservation. Ends `trace` if they leave at once.
pub(crate) fn send_reserved_rows(
    context: &mut Context,
    results: &[u8],
    freshness: Freshness,
    callers: &[Caller],
    trace: &mut Trace,
) {
    // The rows stay reserved, and the client reads them in several requests.
    if let Err(error) = check_results_length(results.len()) {
        for caller in callers {
            caller.hold_response(&mut context.primary, TransactionResponse::Aborted(error.clone()));
        }
        return;
    }
    let can_send = freshness == Freshness::Committed
        && has_only_committed_rows(results, context.primary.get_commit_index());
    if can_send {
        for &caller in callers {
            context.send_response(caller, ImmediateResponse::Reserved(results));
        }
        let (kind, partition) = (TransactionKind::Reservation, context.service.partition);
        context.messenger.turn.metrics.finish_trace(
            std::mem::take(trace),
            kind,
            partition,
            context.now,
        );
    } else {
        for caller in callers {
            caller.hold_response(&mut context.primary, TransactionResponse::Committed { results });
        }
    }
}

/// Returns whether each of `results` is a present row with a version up to `commit_index`.
///
/// The entry that applied such a row may be uncommitted if the version is the index of an intent. But
/// then the intent and its decision are committed, and any later primary writes the same row.
fn has_only_committed_rows(mut results: &[u8], commit_index: LogIndex) -> bool {
    let commit_index = commit_index + u64::from(is_mutated("reservation-returns-uncommitted-row"));
    while !results.is_empty() {
        if !matches!(read_get_result(&mut results), Ok(Some(row)) if row.version <= commit_index) {
            return false;
        }
    }
    true
}

/// Queues, renews or releases the request of `schedule.reservation`.
pub(crate) fn handle_schedule(
    context: &mut Context,
    caller: Caller,
    schedule: Reserve,
) -> Result<(), Error> {
    update_state(context, |state, context| {
        scheduling::handle_schedule(&mut state.scheduler, context, caller, schedule)
    })
}

pub(crate) fn check_reservations(context: &mut Context) {
    update_state(context, |state, context| {
        let Context { locks, service, policies, messenger, primary, now, .. } = context;
        let extension = &mut policies.lease_extension;
        state.reservations.record_round_latencies(extension, primary.get_commit_index(), *now);
        let extension = extension.get_duration(*now);
        let (load, expiries) = (&mut service.load, &mut policies.lease_expiries);
        state.reservations.release_overdue(locks, load, extension, expiries, messenger.turn);
    });
}

pub(crate) fn check_scheduler(context: &mut Context) {
    update_state(context, |state, context| {
        scheduling::remove_overdue(&mut state.scheduler, context)
    });
}

/// Forgets every reservation and grant, and redirects the scheduler's waiters to `route`.
pub(crate) fn abandon_work(
    messenger: &mut Messenger,
    locks: &mut LockManager,
    service: &mut PartitionService,
    route: &Route,
) {
    let Some(mut state) = service.interactive.take() else { return };
    state.reservations.release_all(locks, &mut service.load);
    for caller in state.scheduler.iterate_callers() {
        messenger.send_response(
            service.partition,
            caller,
            ImmediateResponse::Redirect(route.clone()),
        );
    }
}

/// Calls `update` on the partition's state, and then keeps that state and its timers if it is in use.
fn update_state<T>(
    context: &mut Context,
    update: impl FnOnce(&mut InteractiveState, &mut Context) -> T,
) -> T {
    let mut state = context.service.interactive.take().unwrap_or_default();
    let result = update(&mut state, context);
    for (timer, period, is_empty) in [
        (Timer::Reservations, GRACE_PERIOD, state.reservations.is_empty()),
        (Timer::Scheduler, TICK_PERIOD, state.scheduler.is_empty()),
    ] {
        let deadline =
            if is_empty { Timestamp::NEVER } else { compute_next_tick(context.now, period) };
        context.service.advance_timer(timer, deadline);
    }
    if !state.reservations.is_empty() || !state.scheduler.is_empty() {
        context.service.interactive = Some(state);
    }
    result
}
