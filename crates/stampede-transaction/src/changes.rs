//! Logs the writes of an execution, with their expiry times and their changes for the feeds.

use stampede_protocol::feed::ChangeKind;
use stampede_protocol::id::{LogIndex, PartitionId, TransactionId};
use stampede_protocol::time::CommitTimestamp;

use crate::admission::charge_key_reserve;
use crate::context::Context;
use crate::execution::Execution;
use crate::expiry;

/// The position of a change in the serial order, which is that of `timestamp` and then of `home` (R24).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CommitStamp {
    pub timestamp: CommitTimestamp,
    pub home: PartitionId,
    /// The vote of the change's intent. On the home it is `timestamp`.
    pub vote: CommitTimestamp,
}

/// Adds the timestamp of `stamp` and the writes of `execution` to the open entry. An intent passes its
/// index as `intent_index`.
#[inline]
pub(crate) fn write_changes(
    context: &mut Context,
    execution: &Execution,
    intent_index: Option<LogIndex>,
    id: Option<TransactionId>,
    stamp: CommitStamp,
) {
    let iterate_writes = || execution.get_accesses().iter().filter(|access| access.is_write());
    let groups = iterate_writes().map(|access| access.key.group);
    let has_changes =
        context.service.feeds.prefetch_if_affected(context.primary.get_state(), groups);
    let mut entry = context.primary.open_entry();
    entry.write_timestamp(stamp.timestamp);
    entry.write_accesses(|output| {
        for access in iterate_writes() {
            access.write_record(output, intent_index);
        }
    });
    watch_expiring_rows(context, execution);
    charge_key_reserve(context, execution);
    if has_changes {
        context.queue_changes(
            iterate_writes().map(|access| access.key),
            ChangeKind::Delete,
            id,
            stamp,
        );
    }
}

/// Notes the expiry times of the rows that `execution` stages, which the open entry logs.
#[inline]
pub(crate) fn watch_expiring_rows(context: &mut Context, execution: &Execution) {
    for access in execution.get_accesses() {
        if let Some(expiry_ms) = access.get_expiry_ms() {
            expiry::record_expiring_row(context, access.key, access.get_staged_row(), expiry_ms);
        }
    }
}
