//! Row expiry (R43).
//!
//! A request that meets an overdue row deletes it and starts over. Only a scan behind a mass expiry skips rows instead,
//! and [logs that](skip_clocks). A table scan, after one sweep, and an export return the other overdue rows.

mod on_expire;
mod prefetch;
mod skip_clocks;

use std::time::Duration;

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, Mode, decode_row};
use stampede_partition::metadata::{CLOCK_GROUP, delete_record, write_metadata};
use stampede_protocol::RowRef;
use stampede_protocol::idempotency::{KEY_GRACE_PERIOD, is_key_group};
use stampede_protocol::mutation::Space;
use stampede_protocol::transaction::StoredRow;
use stampede_state::{PackedKey, PackedKeyRef, encode_expiry_key};
use stampede_store::Key;

pub(crate) use self::on_expire::BlockedExpiries;
use self::on_expire::{create_updates, delete_expired_targets, expire_with_updates};
pub(crate) use self::skip_clocks::log_skip_clock;
use crate::TICK_PERIOD;
use crate::admission::is_log_credit_exhausted;
use crate::changes::write_expiry;
use crate::concurrency::Requester;
use crate::context::Context;
use crate::job::{Job, JobKind};
use crate::keys::{apply_due_steps, delete_overdue_key, record_key, watch_undated_floor};
use crate::service::Timer;
use crate::slots::Slot;

/// The clock is logged whenever this share of the time to the next expiry has passed, within the
/// bounds below. That is what a new primary without an estimate adds to the life of a row.
const CLOCK_LOG_DIVISOR: u64 = 16;
const MIN_CLOCK_LOG_INTERVAL_MS: u64 = 250;
const MAX_CLOCK_LOG_INTERVAL_MS: u64 = 60_000;
/// A request deletes an overdue row that it meets, so a late sweep only holds memory and delays `on_expire`.
const SWEEP_PERIOD: Duration = Duration::from_millis(100);
/// The number of rows that one sweep deletes.
const MAX_SWEEP_ROW_COUNT: usize = 256;
/// The number of overdue rows that one sweep visits, including those that are locked.
const MAX_VISITED_ROW_COUNT: usize = 32 << 10;
/// A sweep also ends after this much work.
const MAX_SWEEP_WORK_BYTES: usize = 1 << 20;
/// What a deletion adds to the work of a turn, beside its row, which is copied to the undo queue.
const WORK_BYTES_PER_DELETION: usize = 1 << 10;
/// Packed keys are in random order, so those that one sweep visits are a sample. If more than one in
/// this many is overdue, the next sweep follows at once.
const MAX_OVERDUE_KEY_DIVISOR: usize = 32;
const KEY_SWEEP_PERIOD: Duration = Duration::from_secs(4);
const KEY_GRACE_PERIOD_MS: u64 = KEY_GRACE_PERIOD.as_millis() as u64;

fn compute_clock_log_interval_ms(clock_ms: u64, expiry_ms: u64) -> u64 {
    (expiry_ms.saturating_sub(clock_ms) / CLOCK_LOG_DIVISOR)
        .clamp(MIN_CLOCK_LOG_INTERVAL_MS, MAX_CLOCK_LOG_INTERVAL_MS)
}

#[inline]
fn is_clock_log_due(context: &Context, expiry_ms: u64) -> bool {
    let clock_ms = context.get_clock_ms();
    clock_ms
        >= context.service.expiry.logged_ms + compute_clock_log_interval_ms(clock_ms, expiry_ms)
}

/// Logs the clock if that is due for a row that expires at `expiry_ms`, and sets the timer for that row.
pub(crate) fn watch_expiry(context: &mut Context, expiry_ms: u64) {
    context.primary.share_clock_if_due(context.now);
    let clock_ms = context.get_clock_ms();
    let interval_ms = compute_clock_log_interval_ms(clock_ms, expiry_ms);
    if is_clock_log_due(context, expiry_ms) {
        log_clock(context);
    }
    let delay_ms =
        expiry_ms.min(context.service.expiry.logged_ms + interval_ms).saturating_sub(clock_ms);
    let deadline = (context.now + Duration::from_millis(delay_ms.max(1)))
        .round_up_to_phase(SWEEP_PERIOD, context.service.partition);
    context.service.advance_timer(Timer::Expiry, deadline);
}

/// Notes that the open entry writes `row` under `key` with `expiry_ms`, at once or as an intent.
pub(crate) fn record_expiring_row(context: &mut Context, key: Key, row: RowRef, expiry_ms: u64) {
    if is_key_group(key.group) {
        record_key(context, key, row, expiry_ms);
        context.service.advance_timer(Timer::KeyExpiry, context.now + KEY_SWEEP_PERIOD);
    }
    watch_expiry(context, expiry_ms);
}

/// Adds the clock to the open entry, if a row or an intent may depend on it.
pub(crate) fn log_clock_if_used(context: &mut Context) {
    if context.primary.get_state().has_expiry_times() {
        log_clock(context);
    }
}

pub(crate) fn log_clock(context: &mut Context) {
    context.service.expiry.logged_ms = context.get_clock_ms();
    write_metadata(&mut context.primary, CLOCK_GROUP, &context.service.expiry.logged_ms);
}

/// Moves `timer` to a later turn if this one has no budget left for a sweep. Returns whether it did.
fn defer_sweep(context: &mut Context, timer: Timer) -> bool {
    let is_deferred = context.policies.budget.is_exhausted() || is_log_credit_exhausted(context);
    if is_deferred {
        // Deferred executions take the budget at the start of each tick.
        let deadline = context.now.round_up(TICK_PERIOD) + TICK_PERIOD / 2;
        context.service.advance_timer(timer, deadline);
    }
    is_deferred
}

fn create_requester(context: &Context) -> Requester {
    Requester { partition: context.service.partition, ..Requester::default() }
}

fn is_unlocked(context: &Context, key: Key) -> bool {
    let requester = create_requester(context);
    let hash = context.primary.get_state().get_store(Space::Rows).hash_group(key.group);
    context.locks.is_row_free(&Access::new(key, hash, Mode::Write), &requester)
}

/// Deletes the row `key` in an entry of its own, if it is overdue and unlocked.
pub(crate) fn delete_row_if_overdue(context: &mut Context, key: Key) {
    let record = context.primary.get_state().get_store(Space::Rows).get(key);
    let expiry_ms = record.and_then(|record| StoredRow::decode_expiry(record.value));
    if expiry_ms.is_some_and(|expiry_ms| expiry_ms <= context.get_clock_ms())
        && is_unlocked(context, key)
    {
        delete_overdue_row(
            context,
            key,
            &create_requester(context),
            &mut BlockedExpiries::default(),
        );
        context.finish_entry();
    }
}

/// Runs one sweep ahead of its timer if a row is overdue, for a request that has fetched.
pub(crate) fn sweep_if_overdue(context: &mut Context) {
    let first_row = context.primary.get_state().iterate_expiring_rows().next();
    if first_row.is_some_and(|(expiry_ms, _)| expiry_ms <= context.get_clock_ms())
        && !is_mutated("table-scan-runs-no-sweep")
    {
        sweep_overdue_rows(context, true);
    }
}

/// Returns whether scans already treat the row `key` as deleted, so that no lock protects it.
pub(crate) fn is_skipped_row(context: &Context, key: Key) -> bool {
    context.primary.get_state().get_overdue_ranges().borrow().contains_key(key)
}

/// Deletes a bounded number of overdue rows, except those that are locked (R14). The next sweep continues
/// behind the rows that it has deleted, that are locked, or whose `on_expire` a stalled intent blocks.
///
/// Unless it `is_fetched`, it first waits for a fetch if the commit clock is older than the expiry time of a row.
fn sweep_overdue_rows(context: &mut Context, is_fetched: bool) {
    if defer_sweep(context, Timer::Expiry) {
        return;
    }
    let (state, clock_ms) = (context.primary.get_state(), context.get_clock_ms());
    let mut work_bytes = 0;
    let charge_row = |&(_, key): &(u64, Key)| {
        let row_bytes = state.get_store(Space::Rows).get(key).map_or(0, |row| row.value.len());
        let has_budget = work_bytes < MAX_SWEEP_WORK_BYTES;
        work_bytes += usize::from(has_budget) * (WORK_BYTES_PER_DELETION + row_bytes);
        has_budget
    };
    let mut candidates = (state.iterate_expiring_rows_from(&context.service.expiry.row_cursor))
        .take_while(|&(expiry_ms, _)| expiry_ms <= clock_ms);
    let overdue_rows: SmallVec<[_; 8]> = (candidates.by_ref())
        .take(MAX_VISITED_ROW_COUNT)
        .filter(|&(_, key)| is_unlocked(context, key) || is_skipped_row(context, key))
        .take(MAX_SWEEP_ROW_COUNT)
        .take_while(charge_row)
        .map(|(expiry_ms, key)| {
            (expiry_ms, [key.group, key.sort_key].map(SmallVec::<[u8; 32]>::from_slice))
        })
        .collect();
    let next_row = { candidates }.next();
    let next_row = next_row.map(|(expiry_ms, key)| (expiry_ms, encode_expiry_key(expiry_ms, key)));
    let max_age = overdue_rows
        .last()
        .map_or(SWEEP_PERIOD, |&(expiry_ms, _)| Duration::from_millis(clock_ms - expiry_ms));
    let has_work = !overdue_rows.is_empty()
        || (state.iterate_expiring_rows().next())
            .is_some_and(|(expiry_ms, _)| is_clock_log_due(context, expiry_ms));
    if has_work && !is_fetched && await_current_clock(context, Timer::Expiry, max_age) {
        return;
    }
    let is_budget_exhausted =
        overdue_rows.len() == MAX_SWEEP_ROW_COUNT || work_bytes >= MAX_SWEEP_WORK_BYTES;
    let (requester, mut blocked) = (create_requester(context), BlockedExpiries::default());
    // The first row that stays only for a short time.
    let mut awaited_row = None;
    for (expiry_ms, [group, sort_key]) in &overdue_rows {
        let (key, stalled_count) = (Key { group, sort_key }, blocked.stalled_count);
        if !delete_overdue_row(context, key, &requester, &mut blocked)
            && blocked.stalled_count == stalled_count
        {
            awaited_row.get_or_insert_with(|| (*expiry_ms, encode_expiry_key(*expiry_ms, key)));
        }
    }
    let next_row = match overdue_rows.last() {
        Some((expiry_ms, [group, sort_key])) if is_budget_exhausted => {
            let mut successor = encode_expiry_key(*expiry_ms, Key { group, sort_key });
            successor.push(0);
            Some((*expiry_ms, successor))
        }
        _ => next_row,
    };
    let next_row = awaited_row.or(next_row).map(|(expiry_ms, key)| (expiry_ms, key.into_vec()));
    context.service.expiry.move_cursor(next_row, clock_ms);
    context.primary.finish_entry();
    if blocked.enqueue_sweep(context) {
        context.service.advance_timer(Timer::Expiry, context.now + Duration::from_millis(1));
    }
    let first_row = context.primary.get_state().iterate_expiring_rows().next();
    if let Some((expiry_ms, _)) = first_row {
        watch_expiry(context, expiry_ms);
    }
    watch_undated_floor(context);
    context.policies.budget.charge_work(work_bytes);
    if is_budget_exhausted {
        context.service.advance_timer(Timer::Expiry, context.now + Duration::from_millis(1));
    } else {
        context.primary.get_state().get_overdue_ranges().take();
    }
    context.finish_dated_entry();
}

/// Requests a fetch, so that the entries of the sweep of `timer` have a current time (R75). Returns whether the sweep
/// must wait for it, because the last one began over `max_age` ago.
fn await_current_clock(context: &mut Context, timer: Timer, max_age: Duration) -> bool {
    let ticket = context.request_fetch();
    if context.is_fetched(ticket)
        || context.messenger.turn.fetches.get_result_start_time() >= Some(context.now - max_age)
    {
        return false;
    }
    let (partition, index) =
        (context.service.partition, usize::from(matches!(timer, Timer::KeyExpiry)));
    if context.is_fetched(context.service.expiry.fetches[index]) {
        context.service.expiry.fetches[index] = ticket;
        context.resume_after(ticket, Job { partition, slot: Slot(0), kind: JobKind::Sweep(timer) });
    }
    // A handover that fails loses the job.
    context.service.advance_timer(
        timer,
        (context.now + SWEEP_PERIOD / 2).round_up_to_phase(SWEEP_PERIOD, partition),
    );
    true
}

/// Runs the sweep of `timer`, unless the partition was fenced (R63). With `is_fetched`, it has waited for a fetch.
pub(crate) fn run_sweep(context: &mut Context, timer: Timer, is_fetched: bool) {
    match timer {
        _ if context.service.passive_role.is_some() => {}
        Timer::KeyExpiry => sweep_overdue_keys(context, is_fetched),
        _ => sweep_overdue_rows(context, is_fetched),
    }
}

/// Visits the next packed keys, and deletes those that are overdue. No lock can protect one, because a
/// transaction locks its key only while that is absent.
fn sweep_overdue_keys(context: &mut Context, is_fetched: bool) {
    if defer_sweep(context, Timer::KeyExpiry) {
        return;
    }
    apply_due_steps(context);
    let (state, clock_ms) = (context.primary.get_state(), context.get_clock_ms());
    // An inherited intent may insert a key.
    if !state.get_keys().has_expiring_keys() && state.count_records(Space::Intents) == 0 {
        return;
    }
    let sample =
        Vec::from_iter(state.get_keys().get_sample(context.service.expiry.key_sample_index));
    let get_deletion_ms = |key: &PackedKeyRef| key.get_expiry_ms() + KEY_GRACE_PERIOD_MS;
    let is_overdue =
        |key: &&PackedKeyRef| get_deletion_ms(key) <= clock_ms && !key.is_cancellation();
    let overdue_keys = sample.iter().filter(is_overdue).take(MAX_SWEEP_ROW_COUNT);
    let overdue_keys: Vec<PackedKey> = overdue_keys.map(|key| key.to_key()).collect();
    let next_deletion_ms = sample.iter().filter(|key| !is_overdue(key)).map(get_deletion_ms).min();
    let (visited_count, overdue_count) = (sample.len(), overdue_keys.len());
    let has_work = overdue_count > 0
        || next_deletion_ms.is_some_and(|expiry_ms| is_clock_log_due(context, expiry_ms));
    if has_work && !is_fetched && await_current_clock(context, Timer::KeyExpiry, SWEEP_PERIOD) {
        return context.finish_dated_entry();
    }
    context.service.expiry.key_sample_index += usize::from(overdue_count < MAX_SWEEP_ROW_COUNT);
    for key in overdue_keys {
        delete_record(&mut context.primary, Space::Rows, key.to_ref().to_record().key);
    }
    if let Some(expiry_ms) = next_deletion_ms {
        watch_expiry(context, expiry_ms);
    }
    context.policies.budget.charge_work(overdue_count * WORK_BYTES_PER_DELETION);
    let deadline = if overdue_count * MAX_OVERDUE_KEY_DIVISOR > visited_count {
        context.now + Duration::from_millis(1)
    } else {
        (context.now + context.messenger.turn.add_jitter(KEY_SWEEP_PERIOD))
            .round_up_to_phase(SWEEP_PERIOD, context.service.partition)
    };
    context.service.advance_timer(Timer::KeyExpiry, deadline);
    context.finish_dated_entry();
}

/// Adds the deletion of the overdue row `key`, which has no `on_expire`, to a new entry.
fn expire_without_updates(context: &mut Context, key: Key) {
    context.statistics.counters.expired_row_count += 1;
    // A cut includes an entry only if it includes all of its timestamps (R32).
    context.primary.finish_entry();
    write_expiry(context, key, None);
}

/// Adds the deletion of the overdue row `key`, unless it is already deleted, to the log. A row with
/// `on_expire` stays if the turn has no budget left, or if locks block that, whose rows then join `blocked`.
/// Returns false if the row stays.
pub(crate) fn delete_overdue_row(
    context: &mut Context,
    key: Key,
    requester: &Requester,
    blocked: &mut BlockedExpiries,
) -> bool {
    if is_key_group(key.group) {
        if !is_mutated("key-deleted-above-floor") {
            apply_due_steps(context);
        }
        delete_overdue_key(context, key);
    } else if let Some(record) = context.primary.get_state().get_store(Space::Rows).get(key)
        // A row without an expiry time is one that an `on_expire` has created again.
        && let Some(expiry_ms) = StoredRow::decode_expiry(record.value)
    {
        if !context.messenger.turn.try_reserve_expiry_timestamps() {
            return false;
        } else if !StoredRow::has_on_expire(record.value) {
            expire_without_updates(context, key);
        } else if context.policies.budget.is_exhausted() {
            return false;
        } else {
            let updates = create_updates(key, decode_row(record.value).on_expire);
            delete_expired_targets(context, &updates, expiry_ms, requester);
            return expire_with_updates(context, key, updates, requester, blocked);
        }
    }
    true
}
