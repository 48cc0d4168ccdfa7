//! Serves the log to backups and exports, and keeps it for them (R32).
//!
//! A reader has a lease, which caps the index up to which all copies trim. Only the ids of the readers are
//! replicated. A new primary trims nothing until each of them has returned, or its lease has ended.
//!
//! The same record names the latest primaries. If all copies return to old disks, a new primary logs other
//! entries at the indexes that a reader has, and the reader sees another name for its position.

use std::time::Duration;

use stampede_mutation::is_mutated;
use stampede_partition::metadata::{
    LOG_READERS_GROUP, ReaderName, delete_record, read_metadata, to_key, write_metadata,
};
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::error::Error;
use stampede_protocol::id::LogIndex;
use stampede_protocol::image::check_table_selection;
use stampede_protocol::log_read::{
    LOG_LEASE_DURATION, LogPage, LogRead, MAX_LOG_PAGE_BYTES, ReaderRecord,
};
use stampede_protocol::mutation::Space;
use stampede_protocol::time::Timestamp;
use stampede_state::select_table_records;

use crate::admission::create_overload_error;
use crate::bulk_requests::{check_capacity, decode_request, hold_value};
use crate::caller::Caller;
use crate::context::Context;
use crate::coordinator::{adopt_min_timestamp, must_await_timestamp};
use crate::expiry::log_clock_if_used;
use crate::service::Timer;

/// The most leases of one access level, for resumable readers and for the others.
const MAX_LEASE_COUNT: usize = 8;
/// A further reader takes the lease of one that has been silent for this long.
const MIN_LEASE_DURATION: Duration = Duration::from_secs(2);

/// A reader that has missed this many primaries copies the partition again.
const MAX_HISTORY_LENGTH: usize = 16;

fn load_record(context: &Context) -> ReaderRecord {
    read_metadata(context.primary.get_state(), LOG_READERS_GROUP).unwrap_or_default()
}

fn lacks_primary(record: &ReaderRecord, context: &Context) -> bool {
    context.messenger.view.cluster_version >= ClusterVersion::SECOND
        && record
            .history
            .last()
            .is_none_or(|&(index, _)| index < context.primary.get_barrier_index())
}

/// Keeps the entries after `retained_index` for one reader.
pub(crate) struct LogLease {
    reader: ReaderName,
    is_resumable: bool,
    retained_index: LogIndex,
    renewed_at: Timestamp,
}

/// Answers the encoded [`LogRead`] in `bytes`.
pub(crate) fn handle_log_read(
    context: &mut Context,
    caller: Caller,
    bytes: &[u8],
) -> Result<(), Error> {
    let request: LogRead = decode_request(bytes, "log")?;
    check_table_selection(&request.tables, caller.client.principal)?;
    if context.service.passive_role.is_some() && !request.is_standby {
        crate::standby::check_unclaimed(context.primary.get_state())?;
    }
    check_capacity(context)?;
    renew_lease(context, (caller.client.principal.get_precedence(), request.reader_id), &request)?;
    let mut record = load_record(context);
    // The cluster version may have risen since the lease began.
    if lacks_primary(&record, context) {
        log_readers(context);
        record = load_record(context);
    }
    context.finish_dated_entry();
    context.finish_entry();
    // A timestamp that is far ahead only delays the cut.
    if !must_await_timestamp(context.messenger.turn, request.min_timestamp) {
        adopt_min_timestamp(context, request.min_timestamp).ok();
    }
    let clock = context.messenger.turn.issue_vote();
    let mut resolved_timestamp = context.resolve_timestamp();
    if is_mutated("cut-ignores-pending-intents") {
        resolved_timestamp = resolved_timestamp.max(clock);
    }

    let (max_bytes, mut records) = (request.max_bytes.min(MAX_LOG_PAGE_BYTES), Vec::new());
    let position = context.primary.read_log(request.after_index, max_bytes as usize, &mut records);
    context.policies.budget.charge_work(records.len());
    if !request.tables.is_empty() {
        records = select_table_records(&records, &request.tables);
    }
    let (view, last_index) = (&context.messenger.view, context.primary.get_next_index() - 1);
    let is_complete = position.is_some_and(|position| position.index == last_index);
    let page = LogPage {
        cluster_id: view.cluster.expect("a primary belongs to a cluster").id,
        client_generation: view.client_generation.unwrap_or_default(),
        recovery_index: context.primary.get_recovery_index(),
        clock,
        resolved_timestamp: is_complete.then_some(resolved_timestamp),
        position,
        records: &records,
        history_ids: (!record.history.is_empty()).then(|| {
            [request.after_index, position.map_or(0, |position| position.index)]
                .map(|index| record.find_history_id(index))
        }),
    };
    hold_value(context, caller, page);
    Ok(())
}

/// Ends the lease `reader_id` of `caller`, if it has one.
pub(crate) fn release_lease(
    context: &mut Context,
    caller: Caller,
    reader_id: u64,
) -> Result<(), Error> {
    remove_leases(context, |lease| {
        lease.reader == (caller.client.principal.get_precedence(), reader_id)
    });
    context.finish_entry();
    hold_value(context, caller, ());
    Ok(())
}

/// Takes over the leases of the partition's earlier primaries, whose indexes are unknown.
pub(crate) fn inherit_leases(context: &mut Context) {
    let record = load_record(context);
    let create_lease = |reader| LogLease {
        reader,
        is_resumable: true,
        retained_index: 0,
        renewed_at: context.now,
    };
    context.service.log_leases = record.readers.iter().copied().map(create_lease).collect();
    if !record.readers.is_empty() && lacks_primary(&record, context) {
        log_readers(context);
    }
    apply_leases(context);
}

/// Ends the leases of the readers that have been silent for too long.
pub(crate) fn expire_leases(context: &mut Context) {
    let now = context.now;
    remove_leases(context, |lease| now - lease.renewed_at >= LOG_LEASE_DURATION);
}

fn renew_lease(
    context: &mut Context,
    reader: ReaderName,
    &LogRead { retained_index, is_resumable, .. }: &LogRead,
) -> Result<(), Error> {
    let (now, leases) = (context.now, &mut context.service.log_leases);
    let renewed = LogLease { reader, is_resumable, retained_index, renewed_at: now };
    if let Some(lease) =
        leases.iter_mut().find(|lease| (lease.reader, lease.is_resumable) == (reader, is_resumable))
    {
        *lease = renewed;
    } else {
        let indexes = (0..leases.len()).filter(|&index| {
            (leases[index].reader.0, leases[index].is_resumable) == (reader.0, is_resumable)
        });
        if indexes.clone().count() >= MAX_LEASE_COUNT
            && let Some(oldest_index) = indexes.min_by_key(|&index| leases[index].renewed_at)
        {
            if now - leases[oldest_index].renewed_at < MIN_LEASE_DURATION {
                return Err(create_overload_error(
                    context,
                    "too many backups and exports are running",
                ));
            }
            leases.remove(oldest_index);
        }
        leases.retain(|lease| lease.reader != reader);
        leases.push(renewed);
        log_readers(context);
        // The lifetimes in a cut count from the last logged clock.
        log_clock_if_used(context);
    }
    apply_leases(context);
    Ok(())
}

fn remove_leases(context: &mut Context, is_removed: impl Fn(&mut LogLease) -> bool) {
    if context.service.log_leases.extract_if(.., is_removed).count() > 0 {
        log_readers(context);
    }
    apply_leases(context);
}

fn log_readers(context: &mut Context) {
    let readers = Vec::from_iter(context.service.log_leases.iter().map(|lease| lease.reader));
    if readers.is_empty() {
        delete_record(&mut context.primary, Space::Metadata, to_key(LOG_READERS_GROUP));
    } else if context.messenger.view.cluster_version < ClusterVersion::SECOND {
        write_metadata(&mut context.primary, LOG_READERS_GROUP, &readers);
    } else {
        let mut record = ReaderRecord { readers, ..load_record(context) };
        if lacks_primary(&record, context) {
            let timestamp = context.issue_timestamp();
            record.history.drain(..record.history.len().saturating_sub(MAX_HISTORY_LENGTH - 1));
            record.history.push((context.primary.get_barrier_index(), timestamp.0));
            record.processes.drain(..record.processes.len().saturating_sub(MAX_HISTORY_LENGTH - 1));
            record.processes.push((context.messenger.turn.member.incarnation, timestamp));
            record.processes.retain(|_| !context.uses_sequencer());
        }
        write_metadata(&mut context.primary, LOG_READERS_GROUP, &record);
    }
}

fn apply_leases(context: &mut Context) {
    let retained_index = context.service.log_leases.iter().map(|lease| lease.retained_index).min();
    context.primary.retain_log_after(retained_index);
    if let Some(renewed_at) = context.service.log_leases.iter().map(|lease| lease.renewed_at).min()
    {
        let deadline = (renewed_at + LOG_LEASE_DURATION)
            .round_up_to_phase(MIN_LEASE_DURATION, context.service.partition);
        context.service.advance_timer(Timer::LogLeases, deadline);
    }
}
