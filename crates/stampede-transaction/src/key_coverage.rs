//! Records the events before which a partition may lack idempotency keys, and reports on one key.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stampede_protocol::Operation;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::encode;
use stampede_protocol::id::ClientGeneration;
use stampede_protocol::idempotency::{
    DEFAULT_KEY_RETENTION, KeyHorizon, KeyReport, KeyRow, is_key_group,
};
use stampede_protocol::mutation::Space;
use stampede_protocol::transaction::TransactionResponse;
use stampede_store::Key;

use crate::caller::Caller;
use crate::context::Context;
use crate::execution::decode_row;
use crate::expiry::{log_clock, watch_expiry};
use crate::key_history::{KEY_HISTORY_GROUP, KeyHistory};
use crate::records::{read_metadata, write_metadata};

/// The group of the metadata record with the Unix time of the partition's first primary, in ms.
pub(crate) const CREATION_GROUP: &[u8] = b"created";
/// The group of the metadata record with a client generation, up to which every skip is recorded.
pub(crate) const SEEN_GENERATION_GROUP: &[u8] = b"seen_generation";
/// That record is renewed after this many generations, so that their regular advance is no skip.
const SEEN_GENERATION_INTERVAL: u32 = 1 << 14;
/// The group of the metadata record with the last [`Import`].
pub(crate) const IMPORTS_GROUP: &[u8] = b"last_import";
/// Exceeds the size of every valid `get`.
const MAX_INSPECTION_BYTES: usize = 4 << 10;
/// The clock that an inspection reports for an unused key lags by less than this. A client starts no
/// attempt in the last 125 ms of the shortest retention, so the lag refuses only delayed writes.
const MAX_REPORTED_CLOCK_LAG_MS: u64 = 50;

/// The start of an import into a cluster without committed keys.
#[derive(Serialize, Deserialize)]
pub(crate) struct Import {
    unix_ms: u64,
    clock_ms: u64,
}

/// Adds the creation, upgrade, restore or lossy recovery that no earlier primary has recorded to the
/// open entry.
pub(crate) fn record_history_start(context: &mut Context) {
    let (state, view) = (context.primary.get_state(), &context.messenger.view);
    let is_upgraded = view.has_format_3_segments
        && read_metadata::<KeyHistory>(state, KEY_HISTORY_GROUP).is_none();
    if let Some(read_unix_time) = view.read_unix_time
        && is_new_cluster(context)
        && read_metadata::<u64>(state, CREATION_GROUP).is_none()
    {
        let created_unix_ms = read_unix_time().as_millis() as u64;
        write_metadata(&mut context.primary, CREATION_GROUP, &created_unix_ms);
    }
    let (clock_ms, service) = (context.get_clock_ms(), &mut *context.service);
    if service.outcomes.has_unrecorded_loss()
        && service.key_history.record_recovery(context.primary.get_recovery_index(), clock_ms)
    {
        write_history(context);
    } else if is_upgraded {
        record_loss(context);
    }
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
            record_loss(context);
        }
        context.primary.finish_entry();
    }
}

/// Adds to the open entry that keys from before now may be missing.
pub(crate) fn record_loss(context: &mut Context) {
    let clock_ms = context.get_clock_ms();
    context.service.key_history.record_loss(clock_ms);
    write_history(context);
}

/// Logs that requests from before now may have gone to another cluster.
pub(crate) fn record_import(context: &mut Context) {
    let unix_ms = read_unix_time(context).as_millis() as u64;
    let import = Import { unix_ms, clock_ms: context.get_clock_ms() };
    write_metadata(&mut context.primary, IMPORTS_GROUP, &import);
    log_clock(context);
    context.primary.finish_entry();
}

fn write_history(context: &mut Context) {
    write_metadata(&mut context.primary, KEY_HISTORY_GROUP, &context.service.key_history);
    // A successor's clock would otherwise start before the loss.
    log_clock(context);
    watch_covered_period(context);
}

/// Keeps the clock replicated while a loss limits the covered period, which a failover would otherwise
/// start again in a partition without expiring rows.
pub(crate) fn watch_covered_period(context: &mut Context) {
    let clock_ms = context.get_clock_ms();
    let horizon = context.service.key_history.get_horizon(clock_ms);
    let remaining = DEFAULT_KEY_RETENTION - horizon.get_covered_period(Some(DEFAULT_KEY_RETENTION));
    if !remaining.is_zero() {
        watch_expiry(context, clock_ms + remaining.as_millis() as u64);
    }
}

/// Returns whether the cluster is in its first generations. Older versions recorded no creation.
fn is_new_cluster(context: &Context) -> bool {
    let view = &context.messenger.view;
    let retained_count = context.messenger.turn.settings.retained_generation_count;
    view.cluster.zip(view.client_generation).is_some_and(|(cluster, current)| {
        let ClientGeneration(first) = ClientGeneration::from_cluster(cluster.id);
        (first..first + retained_count).contains(&current.0)
    })
}

/// Answers with the [`KeyReport`] of the row that the encoded `get` addresses.
pub(crate) fn inspect_key(context: &mut Context, caller: Caller, get: &[u8]) -> Result<(), Error> {
    let operation = Operation::read(&mut &*get)
        .filter(|operation| get.len() <= MAX_INSPECTION_BYTES && is_key_group(operation.group))
        .ok_or_else(|| {
            Error::new(ErrorCode::InvalidRequest, "InspectKey takes one get on $keys")
        })?;
    record_generation_skip(context);
    let key = Key { group: operation.group, sort_key: operation.sort_key };
    let (state, clock_ms) = (context.primary.get_state(), context.get_clock_ms());
    let mut buffer = Vec::new();
    let record = (state.get_store(Space::Rows).get(key))
        .or_else(|| state.get_keys().find_row(key, &mut buffer));
    let row = record.map(|record| {
        let stored = decode_row(record.value);
        KeyRow {
            version: stored.version.unwrap_or(record.version),
            // A packed cancellation has no room for an answer until a renewal makes it a row again.
            ttl_ms: stored.expiry_ms.map_or(1, |expiry_ms| expiry_ms.saturating_sub(clock_ms)),
            fields: stored.row,
        }
    });
    let horizon = context.service.key_history.get_key_horizon(key, clock_ms);
    let (has_expired_commit, cluster_age) =
        (state.get_keys().has_tombstone(key), get_cluster_age(context));
    // A successor's clock can start at the logged value, so no later one bounds its expiry times.
    let logged_ms = context.service.expiry.logged_ms;
    let should_log_clock =
        row.is_none_or(|row| row.ttl_ms == 0) && clock_ms >= logged_ms + MAX_REPORTED_CLOCK_LAG_MS;
    let logged_clock_ms = Some(if should_log_clock { clock_ms } else { logged_ms });
    let results = &mut Vec::new();
    encode(
        results,
        &KeyReport {
            row,
            has_expired_commit,
            horizon,
            cluster_age,
            logged_clock_ms,
            clock_ms: Some(clock_ms),
        },
    );
    if should_log_clock {
        log_clock(context);
        context.primary.finish_entry();
    }
    caller.hold_response(&mut context.primary, TransactionResponse::Committed { results });
    Ok(())
}

/// Returns the horizon of all keys of the partition. The creation of the cluster counts as a loss.
pub(crate) fn get_partition_horizon(context: &Context) -> KeyHorizon {
    let horizon = context.service.key_history.get_horizon(context.get_clock_ms());
    let periods = horizon.time_since_key_loss.into_iter().chain(get_cluster_age(context));
    KeyHorizon { time_since_key_loss: periods.min(), ..horizon }
}

/// Returns the time since the last [`Import`], or else since the creation.
fn get_cluster_age(context: &Context) -> Option<Duration> {
    let (unix_ms, clock_ms) = match read_metadata(context.primary.get_state(), IMPORTS_GROUP) {
        Some(Import { unix_ms, clock_ms }) => (unix_ms, clock_ms),
        None => (read_metadata(context.primary.get_state(), CREATION_GROUP)?, 0),
    };
    // The partition's clock omits downtime, and bounds the effect of a wall clock that is behind.
    let wall_age = read_unix_time(context).saturating_sub(Duration::from_millis(unix_ms));
    Some(wall_age.max(Duration::from_millis(context.get_clock_ms().saturating_sub(clock_ms))))
}

fn read_unix_time(context: &Context) -> Duration {
    context.messenger.view.read_unix_time.map_or(Duration::ZERO, |read| read())
}
