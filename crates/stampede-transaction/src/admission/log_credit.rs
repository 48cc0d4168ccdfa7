//! Makes writes wait while the server's log cannot take them.
//!
//! A request of a few bytes can log a whole row, so the count of admitted requests bounds nothing.

use stampede_protocol::operation::iterate_operations;

use crate::context::Context;

/// Which executions must wait for a later turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Deferral {
    None,
    Large,
    All,
}

/// Returns whether this turn has used the worker's share of what the write-ahead log can take.
#[inline]
pub(crate) fn is_log_credit_exhausted(context: &Context) -> bool {
    context.policies.budget.logged_bytes * u64::from(context.messenger.view.info.worker_count)
        >= context.messenger.turn.pressure.log.credit_bytes.into()
}

/// Returns which executions of `operations` must wait for the disk, or for earlier entries of the
/// partition to commit. Reads never do.
#[inline]
pub(crate) fn find_log_deferral(context: &Context, operations: &[u8]) -> Deferral {
    let turn = &context.messenger.turn;
    let unstable_bytes =
        turn.pressure.unstable_bytes * u64::from(context.messenger.view.info.worker_count);
    let deferral = if is_log_credit_exhausted(context) {
        Deferral::All
    } else if unstable_bytes <= turn.settings.max_unstable_bytes
        || !context.primary.has_uncommitted_bytes(turn.settings.log_segment_bytes as u64)
    {
        // The entries of a partition without a quorum do not stop the other partitions.
        return Deferral::None;
    } else if unstable_bytes <= 2 * turn.settings.max_unstable_bytes {
        Deferral::Large
    } else {
        Deferral::All
    };
    let has_write = iterate_operations(operations).any(|operation| operation.kind.is_write());
    if has_write { deferral } else { Deferral::None }
}
