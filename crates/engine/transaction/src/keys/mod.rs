//! Which idempotency keys may execute, and for how long they are kept (R33).
//!
//! Keys expire on the partition's clock, like other rows, and the [floor](KeyFloor) follows their deletion.
//! A wall clock can only add refusals, except that it dates a loss for the keys that name no lineage.

mod failures;
mod queued_keys;
mod status;

use stampede_migration::keys::{FloorOrigin, MAX_CLOCK_SKEW_MS as OLD_MAX_CLOCK_SKEW_MS};
use stampede_mutation::is_mutated;
use stampede_partition::execution::Execution;
use stampede_partition::execution::key_lifetime::{
    DEFAULT_RETENTION_MS, MAX_CLOCK_SKEW_MS, ScaledDate, get_name, parse_date,
};
use stampede_partition::metadata::{
    DateFloor, FloorStep, KEY_FLOOR_GROUP, KeyFloor, SEEN_GENERATION_GROUP, delete_record,
    read_metadata, write_metadata,
};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{ClientGeneration, Lineage};
use stampede_protocol::idempotency::{ClockPair, GeneratedKey, KeyDate, is_failure, is_key_group};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::operation::iterate_keys;
use stampede_protocol::recovery::{SOURCE_END_GROUP, UNKNOWN_SOURCE_END_MS};
use stampede_protocol::{RowRef, quote_bytes};
use stampede_replication::{RECOVERY_GROUP, get_restore_index};
use stampede_state::PackedKey;
use stampede_store::Key;

pub(crate) use self::failures::{PackedFailure, count_recent_failures};
pub(crate) use self::queued_keys::{QueuedKeys, close_queued_key};
use self::status::is_cancelled;
pub(crate) use self::status::{inspect_key, read_key, settle_key};
use crate::bulk_requests::hold_value;
use crate::caller::Caller;
use crate::context::Context;
use crate::expiry::{log_clock, watch_expiry};
use crate::opening::{get_record_version, read_opening_time_ms};

/// That record is renewed after this many generations, so that their regular advance is no skip.
const SEEN_GENERATION_INTERVAL: u32 = 1 << 14;

/// A UUID that is at most this far in the future gets a retryable refusal, so it commits once its time comes.
const MAX_RETRYABLE_SKEW_MS: u64 = 60_000;

/// Returns whether `key` is the row of an idempotency key whose name holds its date.
#[inline]
pub(crate) fn is_dated_key(key: Key) -> bool {
    is_key_group(key.group) && parse_date(key).is_some()
}

#[inline]
fn select_floor<'a>(floor: &'a mut KeyFloor, date: KeyDate) -> &'a mut DateFloor {
    match date {
        KeyDate::Generated(_) => &mut floor.generation,
        KeyDate::Uuid(_) => &mut floor.uuid,
    }
}

fn get_unix_ms(context: &Context) -> u64 {
    context.messenger.turn.unix_time.as_millis() as u64
}

/// Rejects the successful `execution` of `operations` if it inserts a dated key that may not execute.
#[inline]
pub(crate) fn check_new_keys(
    context: &mut Context,
    execution: &Execution,
    operations: &[u8],
) -> Result<(), Error> {
    for access in execution.get_accesses() {
        if is_key_group(access.key.group) && access.is_write() && access.stored_length == 0 {
            check_new_key(context, access.key).map_err(|error| {
                let Key { group, sort_key } = access.key;
                let index = iterate_keys(operations)
                    .position(|key| (key.group, key.sort_key) == (group, sort_key));
                error.with_operation_index(index.unwrap_or_default() as u32)
            })?;
        }
    }
    Ok(())
}

#[inline(never)]
fn check_new_key(context: &mut Context, key: Key) -> Result<(), Error> {
    if !is_expired(context, key)? {
        return Ok(());
    }
    let message = format!(
        "idempotency_key {} is older than the retained keys or than a restore, import or recovery, or \
         belongs to another cluster; this request was not executed, but an earlier one may have committed",
        quote_bytes(&get_name(key))
    );
    Err(Error::new(ErrorCode::Cancelled, message))
}

/// Returns whether `key` is dated, and its absence does not prove that it is unused. Fails if its date is in
/// the future.
fn is_expired(context: &mut Context, key: Key) -> Result<bool, Error> {
    let Some(date) = parse_date(key) else { return Ok(false) };
    let generation = require_generation(context)?;
    let settings = &context.messenger.turn.settings;
    let (present, max_lead) = match date {
        KeyDate::Generated(GeneratedKey { scope, .. }) => {
            // The row of a scoped key has the scope as its partition key, and none in its sort key.
            if scope != (!key.sort_key.is_empty()).then_some(&[])
                && !(is_mutated("key-row-outside-its-scope") && scope.is_some())
            {
                let message = format!(
                    "idempotency_key {} was not sent under the scope in its name; this request was not executed, \
                     but an earlier one may have committed",
                    quote_bytes(&get_name(key))
                );
                return Err(Error::new(ErrorCode::InvalidRequest, message));
            }
            if is_of_other_cluster(context, date) {
                return Ok(true);
            }
            (generation.0.into(), settings.retained_generation_count.into())
        }
        KeyDate::Uuid(date_ms) => {
            let (unix_ms, floor) = (get_unix_ms(context), &mut context.service.key_floor);
            if floor.provisional_unix_ms > unix_ms + MAX_RETRYABLE_SKEW_MS {
                floor.provisional_unix_ms = 0;
            }
            if date_ms < floor.provisional_unix_ms {
                return Ok(true);
            }
            (unix_ms, MAX_CLOCK_SKEW_MS)
        }
    };
    let scaled = ScaledDate::new(date, settings.key_retention);
    if scaled.date < select_floor(&mut context.service.key_floor, date).get_date() {
        return Ok(true);
    }
    if scaled.date > present + max_lead && !is_mutated("future-key-executes") {
        return Err(create_future_error(key, date, (scaled.date - present) * scaled.unit_ms));
    }
    Ok((present.saturating_sub(scaled.date + 1)) * scaled.unit_ms >= scaled.retention_ms)
}

#[inline]
fn is_of_other_cluster(context: &Context, date: KeyDate) -> bool {
    let own_tag =
        context.messenger.view.cluster.map(|cluster| GeneratedKey::get_cluster_tag(cluster.id));
    matches!(date, KeyDate::Generated(key) if Some(key.cluster_tag) != own_tag)
}

#[cold]
fn create_future_error(key: Key, date: KeyDate, lead_ms: u64) -> Error {
    let name = quote_bytes(&get_name(key));
    if let KeyDate::Generated(_) = date {
        let message = format!(
            "idempotency_key {name} was made after a recovery that this server does not know"
        );
        return Error::new(ErrorCode::Timeout, message);
    }
    let code = if lead_ms <= MAX_RETRYABLE_SKEW_MS {
        ErrorCode::Timeout
    } else {
        ErrorCode::InvalidRequest
    };
    let message = format!(
        "the UUID of idempotency_key {name} is {lead_ms} ms ahead of the server's clock, and \
         {MAX_CLOCK_SKEW_MS} are allowed; correct the clocks, or use a generated key, which needs none"
    );
    Error::new(code, message)
}

/// Returns the client generation, unless the floor has yet to record a restore or a lossy recovery.
#[inline]
fn require_generation(context: &Context) -> Result<ClientGeneration, Error> {
    let generation = context.messenger.view.client_generation;
    generation.filter(|_| !context.service.outcomes.has_unrecorded_loss()).ok_or_else(|| {
        Error::new(ErrorCode::Unavailable, "the server has not learned the client generation yet")
    })
}

/// Notes that the open entry writes the key `key` with `row` and `expiry_ms`, at once or as an intent.
pub(crate) fn record_key(context: &mut Context, key: Key, row: RowRef, expiry_ms: u64) {
    let (clock_ms, floor) = (context.get_clock_ms(), &mut context.service.key_floor);
    if let Some(date) = parse_date(key) {
        let scaled = ScaledDate::new(date, context.messenger.turn.settings.key_retention);
        let floor = select_floor(floor, date);
        if !floor.passes_date_by(scaled.date, expiry_ms) {
            let clock_ms = expiry_ms.min(clock_ms + scaled.get_lifetime_ms());
            floor.add_step(FloorStep { date: scaled.get_step_date(), clock_ms });
            write_floor(context);
        }
    } else if expiry_ms < clock_ms + floor.retention_ms
        && !is_failure(row)
        && let Some(tombstone) = PackedKey::create_tombstone(key, clock_ms + floor.retention_ms)
    {
        // The key can be used again after its own retention, but a query must still learn of the commit.
        context.primary.open_entry().write_packed_key(tombstone);
    }
}

/// Adds the deletion of the overdue key row `key` to the open entry. A cancellation that the floor does not
/// cover is packed instead, because its request may have any retention (R34).
pub(crate) fn delete_overdue_key(context: &mut Context, key: Key) {
    let retention = context.messenger.turn.settings.key_retention;
    let is_below_floor = is_mutated("key-cancellation-expires") && parse_date(key).is_none()
        || parse_date(key).is_some_and(|date| {
            ScaledDate::new(date, retention).date
                < select_floor(&mut context.service.key_floor, date).get_date()
        });
    let must_stay_closed = !is_below_floor && is_cancelled(context.primary.get_state(), key);
    delete_record(&mut context.primary, Space::Rows, key);
    if must_stay_closed && let Some(cancellation) = PackedKey::from_cancelled_key(key) {
        context.primary.open_entry().write_packed_key(cancellation);
    }
}

/// Raises the floor above the dated keys that are overdue. It must precede the deletion of any.
pub(crate) fn apply_due_steps(context: &mut Context) {
    let (clock_ms, floor) = (context.get_clock_ms(), &mut context.service.key_floor);
    if floor.generation.apply_due_steps(clock_ms) | floor.uuid.apply_due_steps(clock_ms) {
        // New keys must stay above the floor, even if the generations have paused for the whole retention.
        let generation = &mut context.messenger.view.client_generation;
        *generation = generation
            .map(|current| current.max(ClientGeneration(floor.generation.get_date() as u32)));
        write_floor(context);
    }
}

/// Adds the floor of a new or upgraded partition, or a change of the retention, to the open entry.
pub(crate) fn update_floor(context: &mut Context) {
    if read_metadata::<()>(context.primary.get_state(), KEY_FLOOR_GROUP).is_none() {
        create_floor(context);
    }
    let retention_ms = context.messenger.turn.settings.key_retention.as_millis() as u64;
    let (clock_ms, floor) = (context.get_clock_ms(), &mut context.service.key_floor);
    let old_retention_ms = std::mem::replace(&mut floor.retention_ms, retention_ms);
    if old_retention_ms != retention_ms {
        // The undated keys so far expire earlier than the new retention implies.
        if (1..retention_ms).contains(&old_retention_ms) {
            floor.undated_clock_ms = floor.undated_clock_ms.max(Some(clock_ms));
        }
        write_floor(context);
    }
}

/// Creates the floor, and adds the conversion of any keys of an earlier format to the open entry.
fn create_floor(context: &mut Context) {
    let state = context.primary.get_state();
    let origin = FloorOrigin {
        state,
        present: ClockPair { unix_ms: get_unix_ms(context), clock_ms: context.get_clock_ms() },
        is_format_3: context.messenger.view.is_from_format_3,
        has_lost_commits: get_restore_index(state) > 0
            || context.primary.get_epoch().get_lineage() != Lineage::default(),
    };
    let mut floor = KeyFloor {
        history_start: origin.get_history_start(),
        creation: origin.present,
        old_loss_clock_ms: origin.get_loss_clock_ms(),
        undated_clock_ms: origin.get_loss_clock_ms(),
        ..KeyFloor::default()
    };
    floor.uuid.raise_date(origin.get_uuid_floor_ms());
    for [group, sort_key, value] in &origin.convert_cancellations() {
        let mutation = Mutation { space: Space::Rows, group, sort_key, value: Some(value) };
        context.primary.open_entry().write_mutation(mutation);
    }
    *context.service.key_floor = floor;
}

/// Logs a loss if the cluster has skipped generations. A lossy recovery of any partition can abort the
/// intent of a committed key, and its command cannot tell the partitions that have no primary.
pub(crate) fn record_generation_skip(context: &mut Context) {
    let view = &context.messenger.view;
    let Some((cluster, current)) = view.cluster.zip(view.client_generation) else { return };
    // Older versions started every cluster at generation 1.
    let first = Some(ClientGeneration::from_cluster(cluster.id)).filter(|&first| first <= current);
    let seen = read_metadata(context.primary.get_state(), SEEN_GENERATION_GROUP);
    let seen = seen.or(first).unwrap_or_default();
    if current.0.saturating_sub(seen.0) >= SEEN_GENERATION_INTERVAL {
        write_metadata(&mut context.primary, SEEN_GENERATION_GROUP, &current);
        if current.has_skipped_since(seen) {
            // This generation was skipped, so the floor separates the two lineages.
            let skipped_generation = current.0 - SEEN_GENERATION_INTERVAL;
            context.service.key_floor.generation.raise_date(skipped_generation.into());
            // The same command may have recovered this partition from trusted disks.
            let get_version = |group| get_record_version(context.primary.get_state(), group);
            if get_version(RECOVERY_GROUP) > get_version(KEY_FLOOR_GROUP) {
                raise_floor_to_opening(context);
            }
            record_earlier_loss(context);
        }
        context.primary.finish_entry();
    }
}

/// Adds to the open entry that the partition was restored or has lost commits before `generation`.
pub(crate) fn record_new_lineage(context: &mut Context, generation: ClientGeneration) {
    if !is_mutated("restore-keeps-key-floor") {
        context.service.key_floor.generation.raise_date(generation.0.into());
    }
    raise_floor_to_opening(context);
    record_loss(context);
}

fn raise_floor_to_opening(context: &mut Context) {
    if let Some(opening_ms) = read_opening_time_ms(context.primary.get_state()) {
        context.service.key_floor.uuid.raise_date(opening_ms.saturating_add(MAX_CLOCK_SKEW_MS + 1));
    }
}

/// Adds to the open entry that any UUID or undated key so far may have an outcome that is missing here.
fn record_loss(context: &mut Context) {
    let skew_ms = if is_mutated("key-floor-ignores-clock-skew") { 0 } else { MAX_CLOCK_SKEW_MS };
    raise_clock_floors(context, get_unix_ms(context) + skew_ms + 1);
}

/// Like [`record_loss`], for the keys of a past recovery. The UUIDs of requests that are under
/// way stay above the floor.
fn record_earlier_loss(context: &mut Context) {
    raise_clock_floors(context, (get_unix_ms(context) + 1).saturating_sub(MAX_CLOCK_SKEW_MS));
}

/// Like [`record_loss`], for a command that has `unix_ms` from the clocks of several servers.
pub(crate) fn raise_floor(context: &mut Context, unix_ms: u64) -> Result<(), Error> {
    record_generation_skip(context);
    check_stated_time(context, unix_ms)?;
    let floor = &mut context.service.key_floor;
    floor.uuid.raise_date(unix_ms);
    floor.provisional_unix_ms = 0;
    raise_clock_floors(context, 0);
    Ok(())
}

/// Refuses a time of a command that is over a day ahead. No floor falls again, and a lower one would be unsafe.
fn check_stated_time(context: &Context, unix_ms: u64) -> Result<(), Error> {
    let known_ms = get_unix_ms(context).max(context.service.key_floor.uuid.get_date());
    let lead_ms = unix_ms.saturating_sub(known_ms);
    if lead_ms <= DEFAULT_RETENTION_MS {
        return Ok(());
    }
    let message = format!(
        "the time of the command is {} s ahead of the primary's clock; correct the clocks, and repeat it",
        lead_ms / 1000
    );
    Err(Error::new(ErrorCode::InvalidRequest, message))
}

/// Returns a Unix time above that of each UUID that a source of the cluster may have committed (R67).
fn read_source_end_ms(context: &Context) -> u64 {
    read_metadata(context.primary.get_state(), SOURCE_END_GROUP).unwrap_or_default()
}

/// Handles the request of an import to log that a source may still commit.
pub(crate) fn record_source(context: &mut Context, caller: Caller) -> Result<(), Error> {
    log_unknown_source_end(context);
    hold_value(context, caller, false);
    Ok(())
}

/// Logs that a source may commit until [`retire_source`] (R67).
pub(crate) fn log_unknown_source_end(context: &mut Context) {
    write_metadata(&mut context.primary, SOURCE_END_GROUP, &UNKNOWN_SOURCE_END_MS);
    raise_clock_floors(context, 0);
    context.finish_dated_entry();
}

/// Adds to the open entry that no source has committed since `unix_ms`. Returns whether that is new.
pub(crate) fn retire_source(context: &mut Context, unix_ms: u64) -> Result<bool, Error> {
    if read_source_end_ms(context) != UNKNOWN_SOURCE_END_MS {
        return Ok(false);
    }
    check_stated_time(context, unix_ms)?;
    // The source may be of release 0.1.
    let end_ms = unix_ms.saturating_add(OLD_MAX_CLOCK_SKEW_MS + 1);
    write_metadata(&mut context.primary, SOURCE_END_GROUP, &end_ms);
    raise_clock_floors(context, 0);
    Ok(true)
}

fn raise_clock_floors(context: &mut Context, provisional_unix_ms: u64) {
    let (clock_ms, floor) = (context.get_clock_ms(), &mut context.service.key_floor);
    floor.provisional_unix_ms = floor.provisional_unix_ms.max(provisional_unix_ms);
    floor.undated_clock_ms = floor.undated_clock_ms.max(Some(clock_ms));
    write_floor(context);
    // A successor's clock would otherwise start before the loss.
    log_clock(context);
    watch_undated_floor(context);
}

fn write_floor(context: &mut Context) {
    write_metadata(&mut context.primary, KEY_FLOOR_GROUP, &context.service.key_floor);
}

/// Keeps the clock replicated while the floor of undated keys is recent. A failover would otherwise take the
/// clock back to it in a partition without expiring rows.
pub(crate) fn watch_undated_floor(context: &mut Context) {
    let end_ms = context
        .service
        .key_floor
        .undated_clock_ms
        .map(|start_ms| start_ms.saturating_add(DEFAULT_RETENTION_MS));
    if let Some(end_ms) = end_ms.filter(|&end_ms| end_ms > context.get_clock_ms()) {
        watch_expiry(context, end_ms);
    }
}
