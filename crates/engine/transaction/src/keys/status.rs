//! Status queries by idempotency key (R34).

use std::time::Duration;

use stampede_migration::keys::get_short_retention_end_ms;
use stampede_mutation::is_mutated;
use stampede_partition::execution::{Execution, decode_row};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::encode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::{
    DEFAULT_KEY_RETENTION, ERROR_FIELD, KEY_TABLE, KeyDate, KeyReport, KeyStatus,
    PERIOD_START_FIELD, SettleKey, TABLES_FIELD, create_cancellation, is_key_group, read_digest,
    read_recorded_error, to_stated_ttl_ms,
};
use stampede_protocol::limits::{MAX_KEY_BYTES, MAX_TTL_MS};
use stampede_protocol::principal::Principal;
use stampede_protocol::recovery::UNKNOWN_SOURCE_END_MS;
use stampede_protocol::result::read_get_result;
use stampede_protocol::{Operation, RowRef, Transaction, ValueRef, quote_bytes};
use stampede_state::PartitionState;
use stampede_store::{Key, Record};

use super::queued_keys::enqueue_key;
use super::{
    DEFAULT_RETENTION_MS, ScaledDate, get_name, get_unix_ms, is_expired, is_of_other_cluster,
    parse_date, read_source_end_ms, record_generation_skip, require_generation, select_floor,
    write_floor,
};
use crate::bulk_requests::hold_value;
use crate::caller::Caller;
use crate::changes::write_changes;
use crate::concurrency::Requester;
use crate::context::Context;
use crate::evaluation::{Evaluation, evaluate_operations};

/// Exceeds the size of every valid `get`.
const MAX_INSPECTION_BYTES: usize = 4 << 10;
/// The rates of two machines' clocks differ by less than one part in this many.
const CLOCK_RATE_DIVISOR: u64 = 1000;

/// The row of a key that has failed or was cancelled.
struct ClosedKey {
    error: Error,
    /// Whether a request wrote the row, which proves that it used this cluster and this scope.
    is_from_request: bool,
    /// The stored answer: nothing that was sent since this Unix time in ms has committed under the key.
    period_start_ms: Option<u64>,
    /// `None` for a packed cancellation, which is permanent.
    expiry_ms: Option<u64>,
}

/// Closes the key of `query` unless it has an outcome, and answers with its [`KeyStatus`].
pub(crate) fn settle_key(
    context: &mut Context,
    caller: Caller,
    query: &SettleKey,
) -> Result<(), Error> {
    let partition = context.service.partition;
    if query.key.is_empty()
        || query.key.len().max(query.sort_key.len()) > MAX_KEY_BYTES
        || query.retention_ms > MAX_TTL_MS
        || PartitionId::from_key(query.key, context.get_partition_count()) != partition
    {
        let message =
            format!("SettleKey takes a key of partition {partition} within the limits of a row");
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    let mut status = run_query(context, query, true)?;
    if let KeyStatus::Aborted { error, .. } = &mut status {
        caller.client.principal.redact_error(error);
    }
    hold_value(context, caller, status);
    Ok(())
}

/// Runs the validated `query`. It fails with `conflict` if the key is locked, and then queues it if `can_enqueue`.
pub(super) fn run_query(
    context: &mut Context,
    query: &SettleKey,
    can_enqueue: bool,
) -> Result<KeyStatus, Error> {
    require_generation(context)?;
    record_generation_skip(context);
    let mut get = Transaction::new();
    get.get((KEY_TABLE, query.key, query.sort_key));
    let Operation { group, sort_key, .. } = get.iterate().next().expect("it has one operation");
    let key = Key { group, sort_key };
    // The `get` deletes an overdue row.
    let result =
        run_operation(context, get.as_bytes()).and_then(|_| decide_status(context, query, key));
    // A query without a stated scope cannot cancel an attempt.
    if can_enqueue
        && query.is_scope_stated
        && result.as_ref().is_err_and(|error| error.code == ErrorCode::Conflict)
    {
        enqueue_key(context, query, key);
    }
    result
}

/// Runs the validated `get` of a key's row for a principal that may read only some tables.
pub(crate) fn read_key(context: &mut Context, caller: Caller, get: &[u8]) -> Result<(), Error> {
    let results = &run_operation(context, get)?;
    if let Ok(Some(current)) = read_get_result(&mut results.as_slice()) {
        check_source_tables(caller.client.principal, current.row)?;
    }
    let timestamp = context.messenger.turn.commit_clock.get_latest();
    caller.hold_commit(&mut context.primary, results, timestamp);
    Ok(())
}

/// Fails if the key's `row` holds rows that `principal` may not read.
fn check_source_tables(principal: Principal, row: RowRef) -> Result<(), Error> {
    let Some(tables) = row.get_field(TABLES_FIELD).and_then(ValueRef::as_list) else {
        return Ok(());
    };
    tables
        .iterate()
        .filter_map(ValueRef::as_bytes)
        .try_for_each(|table| principal.require_read(table))
}

fn decide_status(context: &mut Context, query: &SettleKey, key: Key) -> Result<KeyStatus, Error> {
    let closed =
        match context.primary.get_state().find_key_row(key, &mut Vec::new()).map(read_closed_key) {
            Some(None) => return Ok(KeyStatus::Committed),
            closed => closed.flatten(),
        };
    let date = parse_date(key);
    let is_from_request = closed.as_ref().is_some_and(|closed| closed.is_from_request);
    if !(query.is_scope_stated
        || is_from_request
        || is_mutated("key-status-ignores-scope") && closed.is_none())
    {
        return Err(create_omitted_scope_error(key));
    }
    if let (None, Some(date)) = (&closed, date)
        && is_expired(context, key)?
    {
        record_expiry(context, date);
        return Ok(KeyStatus::Expired { covered_period: None });
    }
    let (unix_ms, stored_start_ms) =
        (get_unix_ms(context), closed.as_ref().and_then(|closed| closed.period_start_ms));
    // The time of the first request, and that since which a commit under the key would be known.
    let (sent_ms, known_start_ms, stored_start_ms) = match date {
        // Its row was inserted above the floor, and it can have no other scope.
        Some(KeyDate::Generated(_)) => (Some(unix_ms), 0, Some(0)),
        Some(KeyDate::Uuid(date_ms)) => {
            // The row of a request was inserted above the floor, and has kept the key closed since.
            let is_known =
                stored_start_ms.is_none() && (is_from_request || !is_expired(context, key)?);
            let start_ms =
                if is_known { get_uuid_start_ms(context, key, is_from_request) } else { u64::MAX };
            (Some(date_ms), start_ms, stored_start_ms)
        }
        None => (
            query
                .age_ms
                .and_then(|age_ms| unix_ms.checked_sub(age_ms))
                .filter(|_| !context.primary.get_state().get_keys().has_tombstone(key)),
            unix_ms.saturating_sub(compute_undated_period_ms(context, key, is_from_request)) + 1,
            stored_start_ms
                .map(|start_ms| start_ms.max(unix_ms.saturating_sub(get_closed_period_ms(query)))),
        ),
    };
    let is_answer_stored = stored_start_ms.is_some() && sent_ms >= stored_start_ms;
    let is_known = sent_ms >= Some(known_start_ms);
    let is_new_answer = !is_answer_stored && is_known;
    close_key(
        context,
        query,
        closed.as_ref(),
        date.is_some(),
        is_new_answer.then_some(known_start_ms),
    )?;
    let start_ms = known_start_ms.min(stored_start_ms.unwrap_or(u64::MAX));
    let covered_period =
        date.is_none().then(|| Duration::from_millis(unix_ms.saturating_sub(start_ms)));
    Ok(if is_answer_stored || is_new_answer {
        KeyStatus::Aborted {
            error: closed.map_or_else(create_cancellation, |closed| closed.error),
            covered_period,
        }
    } else {
        KeyStatus::Expired { covered_period }
    })
}

fn create_omitted_scope_error(key: Key) -> Error {
    let message = format!(
        "key_scope is required, because no request without one has an outcome under idempotency_key {}; \
         repeat the query with the key_scope of the request, or with an empty one if it had none",
        quote_bytes(&get_name(key))
    );
    Error::new(ErrorCode::InvalidRequest, message)
}

/// Raises the floor above `date`, so that no primary with another clock executes its key.
fn record_expiry(context: &mut Context, date: KeyDate) {
    let scaled = ScaledDate::new(date, context.messenger.turn.settings.key_retention);
    if !is_of_other_cluster(context, date)
        && select_floor(&mut context.service.key_floor, date)
            .raise_date(scaled.date + u64::from(!is_mutated("expired-key-not-logged")))
    {
        write_floor(context);
        context.finish_entry();
    }
}

fn get_closed_period_ms(query: &SettleKey) -> u64 {
    query.retention_ms.max(DEFAULT_RETENTION_MS)
}

/// Cancels a key that is not `closed`, renews an undated one, and stores `period_start_ms` as its answer.
fn close_key(
    context: &mut Context,
    query: &SettleKey,
    closed: Option<&ClosedKey>,
    is_dated: bool,
    period_start_ms: Option<u64>,
) -> Result<(), Error> {
    // A dated key lasts at least for the servers' retention, for which the default stands.
    let period_ms = if is_dated { query.retention_ms.max(1) } else { get_closed_period_ms(query) };
    let needs_write = closed.is_none_or(|closed| {
        closed.expiry_ms.is_some_and(|expiry_ms| {
            period_start_ms.is_some()
                || !is_dated && expiry_ms <= context.get_clock_ms() + period_ms / 2
        })
    });
    if !needs_write || is_mutated("key-status-closes-nothing") && closed.is_none() {
        return Ok(());
    }
    let mut transaction = Transaction::new();
    {
        let mut update = transaction.update((KEY_TABLE, query.key, query.sort_key));
        let expiry_ms = closed.and_then(|closed| closed.expiry_ms).unwrap_or_default();
        let remaining_ms = expiry_ms.saturating_sub(context.get_clock_ms());
        // The default would limit a dated key to the servers' retention.
        let keeps_lifetime = remaining_ms >= period_ms
            || is_dated && closed.is_some() && period_ms == DEFAULT_RETENTION_MS;
        update.set_ttl_ms(if keeps_lifetime { to_stated_ttl_ms(remaining_ms) } else { period_ms });
        if closed.is_none_or(|closed| !closed.is_from_request) {
            update.set(ERROR_FIELD, encode_cancellation());
        }
        if let Some(start_ms) = period_start_ms {
            update.set(PERIOD_START_FIELD, start_ms as i64);
        }
    }
    run_operation(context, transaction.as_bytes()).map(drop)
}

fn encode_cancellation() -> Vec<u8> {
    let mut error = Vec::new();
    encode(&mut error, &create_cancellation());
    error
}

/// Runs the encoded `operation` and returns its result, or refuses the request if it would have to wait.
fn run_operation(context: &mut Context, operation: &[u8]) -> Result<Vec<u8>, Error> {
    let requester = Requester { partition: context.service.partition, ..Requester::default() };
    let mut results = Vec::new();
    let mut execution = Execution::new(&mut results);
    match evaluate_operations(context, &mut execution, operation, &requester, false) {
        Evaluation::Ready
            if Operation::read(&mut &*operation).is_some_and(|item| item.kind.is_write()) =>
        {
            let stamp = context.issue_stamp();
            write_changes(context, &execution, None, None, stamp);
            context.finish_entry();
            Ok(())
        }
        Evaluation::Ready => Ok(()),
        Evaluation::Blocked { .. } if is_mutated("key-status-ignores-intent") => Ok(()),
        Evaluation::Failed(error) => Err(Error { operation_index: None, ..error }),
        Evaluation::Blocked { .. } | Evaluation::Deferred => Err(Error::new(
            ErrorCode::Conflict,
            "a transaction under the idempotency_key is undecided",
        )),
    }?;
    drop(execution);
    Ok(results)
}

/// Returns whether a status query has cancelled `key`.
pub(super) fn is_cancelled(state: &PartitionState, key: Key) -> bool {
    let closed = state.find_key_row(key, &mut Vec::new()).and_then(read_closed_key);
    closed.is_some_and(|closed| closed.error.code == ErrorCode::Cancelled)
}

/// Returns `None` for the record of a commit.
fn read_closed_key(record: Record) -> Option<ClosedKey> {
    let stored = decode_row(record.value);
    let row = RowRef::from_trusted_bytes(stored.row);
    let error = read_recorded_error(row)?;
    let period_start_ms = row.get_field(PERIOD_START_FIELD).and_then(ValueRef::as_integer);
    Some(ClosedKey {
        error,
        is_from_request: read_digest(row).is_some(),
        period_start_ms: period_start_ms.and_then(|start_ms| start_ms.try_into().ok()),
        expiry_ms: stored.expiry_ms,
    })
}

/// Returns the time on the partition's clock before which release 0.1 may have lost or deleted a commit under
/// `key`.
fn get_old_gap_end_ms(context: &Context, key: Key) -> Option<u64> {
    let floor = &context.service.key_floor;
    let short_retention_end_ms = get_short_retention_end_ms(context.primary.get_state(), key);
    Some(floor.old_loss_clock_ms.max(short_retention_end_ms)?.min(floor.creation.clock_ms))
}

fn get_time_since_old_gap(context: &Context, key: Key) -> Option<Duration> {
    let end_ms = get_old_gap_end_ms(context, key)?;
    Some(Duration::from_millis(context.get_clock_ms().saturating_sub(end_ms)))
}

/// Returns the lowest time of a UUID above the floor whose commit would be known.
fn get_uuid_start_ms(context: &Context, key: Key, is_from_request: bool) -> u64 {
    let floor = &context.service.key_floor;
    let retained_ms =
        floor.creation.unix_ms.min(get_unix_ms(context).saturating_sub(DEFAULT_RETENTION_MS));
    let gap_end_ms = floor.compute_old_uuid_end_ms(get_old_gap_end_ms(context, key));
    let history_start_ms = floor.history_start.unix_ms.max(read_source_end_ms(context));
    retained_ms.max(gap_end_ms).max(if is_from_request { 0 } else { history_start_ms })
}

/// Returns the period within which a commit under the undated `key` would be known, on a client's clock.
fn compute_undated_period_ms(context: &Context, key: Key, is_from_request: bool) -> u64 {
    let history_age = (!is_from_request).then(|| get_history_age(context));
    let limits = [get_time_since_loss(context), get_time_since_old_gap(context, key), history_age];
    let limits = limits.into_iter().flatten();
    let period_ms = limits.fold(get_undated_retention(context), Duration::min).as_millis() as u64;
    // Both ends of the period are rounded.
    (period_ms - period_ms / CLOCK_RATE_DIVISOR).saturating_sub(1)
}

/// An undated key without a retention of its own lasts at least for the default one.
fn get_undated_retention(context: &Context) -> Duration {
    context.messenger.turn.settings.key_retention.min(DEFAULT_KEY_RETENTION)
}

fn get_time_since_loss(context: &Context) -> Option<Duration> {
    let start_ms = context.service.key_floor.undated_clock_ms?;
    Some(Duration::from_millis(context.get_clock_ms().saturating_sub(start_ms)))
}

/// Returns the period within which no request can have gone to an earlier cluster.
fn get_history_age(context: &Context) -> Duration {
    if read_source_end_ms(context) == UNKNOWN_SOURCE_END_MS {
        return Duration::ZERO;
    }
    let start = context.service.key_floor.history_start;
    // The partition's clock omits downtime, and bounds the effect of a wall clock that is behind.
    let clock_age_ms = context.get_clock_ms().saturating_sub(start.clock_ms);
    Duration::from_millis(get_unix_ms(context).saturating_sub(start.unix_ms).max(clock_age_ms))
}

/// Answers with the [`KeyReport`] of the row that the encoded `get` addresses.
pub(crate) fn inspect_key(context: &mut Context, caller: Caller, get: &[u8]) -> Result<(), Error> {
    let operation = Operation::read(&mut &*get)
        .filter(|operation| get.len() <= MAX_INSPECTION_BYTES && is_key_group(operation.group))
        .ok_or_else(|| {
            Error::new(ErrorCode::InvalidRequest, "InspectKey takes one get on $keys")
        })?;
    require_generation(context)?;
    record_generation_skip(context);
    let key = Key { group: operation.group, sort_key: operation.sort_key };
    let is_expired = is_expired(context, key)?;
    if let Some(date) = parse_date(key).filter(|_| is_expired) {
        record_expiry(context, date);
    }
    let has_tombstone = context.primary.get_state().get_keys().has_tombstone(key);
    hold_value(context, caller, KeyReport::new(is_expired || has_tombstone));
    Ok(())
}
