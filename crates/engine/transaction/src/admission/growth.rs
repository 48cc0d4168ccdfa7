//! Refuses growth while a member of the partition is at its memory or disk limit.

use stampede_partition::execution::{Access, Execution};
use stampede_partition::metadata::{OUTCOME_BASELINE_GROUP, write_metadata};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::ServerId;
use stampede_protocol::idempotency::{PERIOD_START_FIELD, is_key_group};
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::{
    OperationKind, is_reserved_table, iterate_operations, split_group,
};
use stampede_protocol::peer::GrowthLimit;

use crate::context::Context;

/// The idempotency keys that all partitions together admit while they are at a limit.
const KEY_RESERVE_BYTES: u32 = 4 << 20;
/// The same for recorded outcomes and their replies. Deletions may use as much again, and status
/// queries half of that.
const OUTCOME_RESERVE_BYTES: u32 = 64 << 20;
/// The backlog of a feed, in all partitions together, up to which deletions may take more than they free.
const FEED_RESERVE_BYTES: u64 = 64 << 20;

/// Rejects `execution` if it needs space that a member does not have. Idempotency keys draw on a
/// reserve, so that a keyed deletion or a status query by key can finish.
#[inline]
pub(crate) fn check_growth(context: &mut Context, execution: &Execution) -> Result<(), Error> {
    let Some((server, limit)) = find_reached_limit(context) else {
        context.service.load.key_reserve_used_bytes = 0;
        return Ok(());
    };
    if limit == GrowthLimit::MemoryAllowance
        && (execution.get_accesses().iter())
            .any(|access| access.compute_length_change() < 0 && !is_key_group(access.key.group))
    {
        return Err(create_growth_error(server, limit, "shorter rows until a compaction ends"));
    }
    let mut stored_rows = (execution.get_accesses().iter())
        .filter(|access| access.is_write() && access.count_deleted_bytes() == 0);
    if stored_rows.any(|access| context.service.feeds.has_group(access.key.group)) {
        return Err(create_growth_error(server, limit, "writes that a feed would queue"));
    }
    let max_backlog_bytes = FEED_RESERVE_BYTES / u64::from(context.get_partition_count());
    let (feeds, state) = (&context.service.feeds, context.primary.get_state());
    if let Some(name) = feeds.find_growing_feed(state, execution.get_accesses(), max_backlog_bytes)
    {
        let subject = format!(
            "deletions that free less than feed {name:?} would queue; read or delete that feed"
        );
        return Err(create_growth_error(server, limit, &subject));
    }
    let max_reserve_bytes = KEY_RESERVE_BYTES / u32::from(context.get_partition_count());
    let mut used_bytes = context.service.load.key_reserve_used_bytes;
    for access in execution.get_accesses().iter().filter(|access| is_charged_growth(access)) {
        if !split_group(access.key.group).is_some_and(|(table, _)| is_reserved_table(table)) {
            return Err(create_growth_error(server, limit, "larger rows"));
        }
        if used_bytes >= max_reserve_bytes {
            return Err(create_growth_error(server, limit, "new idempotency keys"));
        }
        used_bytes += access.count_staged_bytes() as u32;
    }
    Ok(())
}

/// A status query stores its answer in an existing key's row. That adds about as much as the outcome of
/// the write, so the outcome reserve bounds it.
fn is_charged_growth(access: &Access) -> bool {
    let is_answer = is_key_group(access.key.group)
        && access.stored_length > 0
        && access.get_staged_row().get_field(PERIOD_START_FIELD).is_some();
    access.is_growth() && !is_answer
}

/// Charges the reserve for the idempotency keys of `execution`, which commits, and refunds the rows that
/// it deletes. An attempt that waits or aborts takes nothing.
#[inline]
pub(crate) fn charge_key_reserve(context: &mut Context, execution: &Execution) {
    if find_reached_limit(context).is_none() {
        return;
    }
    let accesses = execution.get_accesses().iter();
    let keys = accesses
        .clone()
        .filter(|access| is_key_group(access.key.group) && is_charged_growth(access));
    let key_bytes: usize = keys.map(Access::count_staged_bytes).sum();
    let deleted_bytes: usize = accesses.map(Access::count_deleted_bytes).sum();
    let used_bytes = &mut context.service.load.key_reserve_used_bytes;
    *used_bytes = used_bytes.saturating_add(key_bytes as u32).saturating_sub(deleted_bytes as u32);
}

/// At a limit, refuses `operations` before they add to a reserve that is used up, or that is kept for
/// deletions. Only the home sees all operations.
#[inline]
pub(crate) fn check_reserves(context: &mut Context, operations: &[u8]) -> Result<(), Error> {
    let Some((server, limit)) = find_reached_limit(context) else {
        clear_outcome_baseline(context);
        return Ok(());
    };
    find_refused_growth(context, operations)
        .map_or(Ok(()), |subject| Err(create_growth_error(server, limit, subject)))
}

#[cold]
fn find_refused_growth(context: &mut Context, operations: &[u8]) -> Option<&'static str> {
    let mut writes = iterate_operations(operations).filter(|operation| operation.kind.is_write());
    let [stores_user_row, stores_key] = [false, true].map(|is_reserved| {
        writes.clone().any(|operation| {
            operation.kind != OperationKind::Delete
                && is_reserved_table(operation.table) == is_reserved
        })
    });
    if stores_user_row && stores_key {
        return Some("new idempotency keys, except for deletes");
    }
    let reserve_bytes = OUTCOME_RESERVE_BYTES / u32::from(context.get_partition_count());
    let max_bytes = if stores_user_row { reserve_bytes } else { 2 * reserve_bytes };
    (writes.next().is_some() && measure_outcome_growth(context) >= max_bytes)
        .then_some("to record further transaction outcomes")
}

/// At a limit, refuses to record more for a request without writes, such as a status query by id,
/// before that takes the part of the reserve that is kept for deletions.
pub(crate) fn check_query_reserve(context: &mut Context) -> Result<(), Error> {
    let Some((server, limit)) = find_reached_limit(context) else {
        clear_outcome_baseline(context);
        return Ok(());
    };
    let max_bytes = OUTCOME_RESERVE_BYTES / 2 * 3 / u32::from(context.get_partition_count());
    if measure_outcome_growth(context) >= max_bytes {
        return Err(create_growth_error(server, limit, "to record further transaction outcomes"));
    }
    Ok(())
}

/// Returns the bytes by which the outcomes and their replies have grown since a limit was reached.
fn measure_outcome_growth(context: &mut Context) -> u32 {
    let count_bytes = |space| context.primary.get_state().get_store(space).get_byte_count();
    let byte_count = count_bytes(Space::Outcomes) + count_bytes(Space::Replies);
    let byte_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
    if context.service.load.min_outcome_bytes.is_none() {
        log_outcome_baseline(context, Some(byte_count));
    }
    let min_bytes = context.service.load.min_outcome_bytes.get_or_insert(byte_count);
    *min_bytes = byte_count.min(*min_bytes);
    byte_count - *min_bytes
}

#[inline]
fn clear_outcome_baseline(context: &mut Context) {
    if context.service.load.min_outcome_bytes.is_some() {
        log_outcome_baseline(context, None);
    }
}

/// Replicates `byte_count`, so that the next primary does not grant the reserve again.
#[cold]
fn log_outcome_baseline(context: &mut Context, byte_count: Option<u32>) {
    context.service.load.min_outcome_bytes = byte_count;
    write_metadata(&mut context.primary, OUTCOME_BASELINE_GROUP, &byte_count);
    context.primary.finish_entry();
}

/// At a limit, rejects a transaction whose results would be stored for a resend.
pub(crate) fn check_reply_growth(context: &Context) -> Result<(), Error> {
    find_reached_limit(context).map_or(Ok(()), |(server, limit)| {
        Err(create_growth_error(server, limit, "to store the read results of a write"))
    })
}

/// At a limit, rejects further records of a standby's source.
pub(crate) fn check_standby_growth(context: &Context) -> Result<(), Error> {
    find_reached_limit(context).map_or(Ok(()), |(server, limit)| {
        Err(create_growth_error(server, limit, "to store further records of its source"))
    })
}

#[inline]
pub(crate) fn find_reached_limit(context: &Context) -> Option<(ServerId, GrowthLimit)> {
    let is_member = |server| context.primary.is_counted_member(server);
    context.messenger.view.limits.find_reached_limit(is_member, context.messenger.turn)
}

#[cold]
fn create_growth_error(server: ServerId, limit: GrowthLimit, subject: &str) -> Error {
    let message = format!("server {server} is at its {limit} and refuses {subject}");
    Error::new(ErrorCode::OutOfMemory, message)
}
