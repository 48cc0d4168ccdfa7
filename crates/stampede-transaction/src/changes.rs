//! Logs the writes of an execution, with their expiry times and their changes for the feeds.

use stampede_protocol::feed::ChangeKind;
use stampede_protocol::id::{LogIndex, TransactionId};

use crate::admission::charge_key_reserve;
use crate::context::Context;
use crate::execution::Execution;
use crate::expiry;

/// Adds the writes of `execution` to the open entry. An intent passes its index as `intent_index`.
#[inline]
pub(crate) fn write_changes(
    context: &mut Context,
    execution: &Execution,
    intent_index: Option<LogIndex>,
    id: Option<TransactionId>,
) {
    let iterate_writes = || execution.get_accesses().iter().filter(|access| access.is_write());
    let groups = iterate_writes().map(|access| access.key.group);
    let has_changes =
        context.service.feeds.prefetch_if_affected(context.primary.get_state(), groups);
    context.primary.open_entry().write_accesses(|output| {
        for access in iterate_writes() {
            access.write_record(output, intent_index);
        }
    });
    watch_expiring_rows(context, execution);
    charge_key_reserve(context, execution);
    if has_changes {
        context.queue_changes(iterate_writes().map(|access| access.key), ChangeKind::Delete, id);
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
