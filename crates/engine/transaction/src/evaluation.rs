//! Executes operations and tests them against the locks (R13, R14).

mod overdue_ranges;

use stampede_base::output_budget::{settle_result, try_reserve_result};
use stampede_mutation::is_mutated;
use stampede_partition::execution::{
    Access, Execution, MAX_OVERDUE_ROW_COUNT, Mode, Source, decode_row,
};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::{Condition, OperationKind, iterate_operations};
use stampede_store::Key;

use self::overdue_ranges::record_overdue_ranges;
use crate::admission::{Deferral, check_growth, find_log_deferral};
use crate::concurrency::{Rank, Requester, Verdict};
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::expiry::{BlockedExpiries, delete_overdue_row, is_skipped_row};
use crate::keys::check_new_keys;
use stampede_protocol::RowRef;

/// How often one evaluation deletes overdue rows and starts over before it yields to other work.
const MAX_EXPIRY_ROUND_COUNT: usize = 5;

/// What an execution may do.
pub(crate) enum Evaluation {
    /// It may apply its changes or take its locks now.
    Ready,
    /// It fails whichever pending intents commit.
    Failed(Error),
    /// It must wait for its accesses.
    Blocked { is_stalled: bool },
    /// It is void, and must be repeated in a turn that has budget left.
    Deferred,
}

/// Evaluates validated `operations` with the new `execution`. With `is_reservation`, every access is
/// to be reserved.
#[inline]
pub(crate) fn evaluate_operations<'a>(
    context: &mut Context,
    execution: &mut Execution<'a>,
    operations: &'a [u8],
    requester: &Requester,
    is_reservation: bool,
) -> Evaluation {
    let deferral = find_log_deferral(context, operations);
    if deferral == Deferral::All {
        return Evaluation::Deferred;
    }
    execution.is_reservation = is_reservation;
    for _ in 0..MAX_EXPIRY_ROUND_COUNT {
        let is_budget_exhausted =
            context.policies.budget.is_exhausted() || deferral == Deferral::Large;
        let mut source = Source {
            rows: context.primary.get_state().get_store(Space::Rows),
            keys: context.primary.get_state().get_keys(),
            key_retention: context.messenger.turn.settings.key_retention,
            overdue_ranges: context.primary.get_state().get_overdue_ranges(),
            write_version: context.primary.get_next_index(),
            clock_ms: context.get_clock_ms(),
            is_intent: false,
            is_budget_exhausted: is_budget_exhausted
                || context.messenger.turn.pressure.is_memory_scarce,
        };
        let mut result = execution.run_operations(&source, operations);
        // Near the memory limit, a large execution runs to its end only if the server has room for its results.
        if source.is_budget_exhausted && !is_budget_exhausted && execution.is_large() {
            context.policies.budget.charge_work(execution.get_work_bytes());
            let share = &mut context.messenger.turn.output_share;
            if try_reserve_result(share) {
                source.is_budget_exhausted = false;
                execution.clear_outcome();
                result = execution.run_operations(&source, operations);
                settle_result(share, execution.results.len());
            }
        }
        if source.is_budget_exhausted && execution.is_large() {
            context.record_mark(Mark::LargeExecutionDeferred);
            break;
        }
        if !execution.overdue_rows.is_empty() {
            context.charge_execution(execution);
            delete_overdue_rows(context, execution, requester);
            match context.locks.test_execution(execution, requester) {
                Verdict::Free => continue,
                verdict => return Evaluation::Blocked { is_stalled: verdict == Verdict::Stalled },
            }
        }
        if is_reservation && result.is_ok() {
            execution.override_mode(Mode::Reserve);
        }
        let verdict = context.locks.test_execution(execution, requester);
        context.charge_execution(execution);
        let is_ignored = is_mutated("failure-ignores-intents") && result.is_err()
            || is_mutated("local-transaction-ignores-locks") && requester.rank == Rank::default();
        if verdict != Verdict::Free && !is_ignored {
            context.statistics.counters.wait_count += u64::from(requester.rank != Rank::default());
            let blocked = Evaluation::Blocked { is_stalled: verdict == Verdict::Stalled };
            let error = find_contended_check(context, execution, operations, requester);
            return error.map_or(blocked, Evaluation::Failed);
        }
        let result = result.and_then(|()| check_new_keys(context, execution, operations));
        return match result.and_then(|()| check_growth(context, execution)) {
            Ok(()) => {
                let sizes = execution.get_accesses().iter().map(Access::count_staged_bytes);
                context.policies.budget.logged_bytes += sizes.sum::<usize>() as u64;
                Evaluation::Ready
            }
            Err(error) => Evaluation::Failed(attach_returned_rows(
                context, execution, operations, requester, error,
            )),
        };
    }
    Evaluation::Deferred
}

/// Adds the rows that the failed operation asks for to its `error`. Beside pending additions, a stored row may
/// be no state of the serial order. The client then reads it, so that the additions need not take turns.
///
/// The home reports a failed vote at a later instant, so its intent must keep those rows unchanged (R44).
#[cold]
fn attach_returned_rows<'a>(
    context: &Context,
    execution: &mut Execution<'a>,
    operations: &'a [u8],
    requester: &Requester,
    error: Error,
) -> Error {
    let operation =
        error.operation_index.and_then(|index| iterate_operations(operations).nth(index as usize));
    let Some(operation) = operation.filter(|operation| operation.lacks_returned_rows(&error))
    else {
        return error;
    };
    let (rows, group) = (context.primary.get_state().get_store(Space::Rows), operation.group);
    let reader = Requester { partition: context.service.partition, ..Requester::default() };
    let needs_locks = execution.has_ordered_failure() && requester.keeps_locks;
    let is_final = |sort_key| {
        let mode =
            if is_mutated("returned-row-beside-additions") { Mode::Guard } else { Mode::Read };
        let read = Access::new(Key { group, sort_key }, rows.hash_group(group), mode);
        // If it passed an older waiter, each wound would be followed by the same intent.
        context.locks.is_row_free(&read, &reader)
            && (!needs_locks || context.locks.can_take_lock(&read, requester))
    };
    if !operation.iterate_sort_keys().all(is_final) {
        return error;
    }
    if needs_locks {
        for sort_key in operation.iterate_sort_keys() {
            execution.require_whole_row(Key { group, sort_key }, rows.hash_group(group));
        }
    }
    operation.attach_returned_rows(error, |sort_key| {
        Some(RowRef::from_trusted_bytes(decode_row(rows.get(Key { group, sort_key })?.value).row))
    })
}

/// Finds a version check on a row that the blocked `execution` writes and for which older
/// transactions hold or await reservations. They are likely to change the version, so waiting would only
/// delay the retry. A retry keeps its age, and so eventually waits.
fn find_contended_check(
    context: &mut Context,
    execution: &Execution,
    operations: &[u8],
    requester: &Requester,
) -> Option<Error> {
    if requester.reservation.is_some() {
        return None;
    }
    let is_reserved = |access: &&Access| {
        access.mode == Mode::Write && context.locks.has_reservation(access, requester)
    };
    let key = execution.get_accesses().iter().find(is_reserved)?.key;
    let index = iterate_operations(operations).position(|operation| {
        operation.kind == OperationKind::Check
            && (operation.group, operation.sort_key) == (key.group, key.sort_key)
            && operation
                .iterate_conditions()
                .any(|condition| matches!(condition, Condition::Version(_)))
    })?;
    context.record_mark(Mark::ContendedVersionCheck);
    let error = Error::new(ErrorCode::Conflict, "other transactions queue to write the row");
    Some(error.with_operation_index(index as u32))
}

/// Deletes the overdue rows that `execution` met. Those that are locked become its accesses, and so do
/// the locked rows of an `on_expire`.
#[cold]
fn delete_overdue_rows(context: &mut Context, execution: &mut Execution, requester: &Requester) {
    context.record_mark(Mark::RequestMetOverdueRow);
    if let Some(row) = execution.overdue_rows.get(MAX_OVERDUE_ROW_COUNT - 1)
        && let Some(range) = &row.range
    {
        let key = Key { sort_key: &range.start, ..row.key };
        record_overdue_ranges(context, key, requester);
    }
    let mut blocked = BlockedExpiries::default();
    execution.overdue_rows.retain(|row| {
        let range = row.range.as_ref().expect("the access of an overdue row is a range");
        let key = Key { sort_key: &range.start, ..row.key };
        // The execution may have met the row twice, and an `on_expire` may have created it again since.
        let record =
            context.primary.get_state().get_store(Space::Rows).get_with_hash(key, row.hash);
        if record.is_some_and(|record| decode_row(record.value).expiry_ms.is_none()) {
            return false;
        }
        let is_free = context.locks.is_row_free(row, requester) || is_skipped_row(context, key);
        if is_free {
            delete_overdue_row(context, key, requester, &mut blocked);
        }
        !is_free
    });
    execution.overdue_rows.extend(blocked.iterate_accesses());
    context.primary.finish_entry();
    execution.await_overdue_rows();
}
