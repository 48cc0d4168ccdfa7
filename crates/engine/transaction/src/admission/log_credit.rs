//! Makes writes wait while the server's log cannot take them.
//!
//! A request of a few bytes can log a whole row, so the count of admitted requests bounds nothing.

use stampede_partition::execution::{Access, Execution};
use stampede_protocol::error::Error;
use stampede_protocol::operation::iterate_operations;

use super::create_overload_error;
use crate::context::Context;

/// The commits of a partition's intents may take this multiple of `max_unstable_bytes` in work.
const INTENT_WORK_FACTOR: u64 = 4;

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

/// Returns which writes must wait for the disk, or for earlier entries of the partition to commit.
#[inline]
pub(crate) fn find_write_deferral(context: &Context) -> Deferral {
    let turn = &context.messenger.turn;
    let worker_count = u64::from(context.messenger.view.info.worker_count);
    let logged_bytes = context.policies.budget.logged_bytes * worker_count;
    let unstable_bytes = turn.pressure.unstable_bytes * worker_count + logged_bytes;
    if is_log_credit_exhausted(context) {
        Deferral::All
    } else if unstable_bytes <= turn.settings.max_unstable_bytes
        || !context.primary.has_uncommitted_bytes(turn.settings.log_segment_bytes as u64)
    {
        // The entries of a partition without a quorum do not stop the other partitions.
        Deferral::None
    } else if unstable_bytes <= 2 * turn.settings.max_unstable_bytes {
        Deferral::Large
    } else {
        Deferral::All
    }
}

/// Like [`find_write_deferral`], for the executions of `operations`. Reads never wait.
#[inline]
pub(crate) fn find_log_deferral(context: &Context, operations: &[u8]) -> Deferral {
    let deferral = find_write_deferral(context);
    let is_deferred = deferral != Deferral::None
        && iterate_operations(operations).any(|operation| operation.kind.is_write());
    if is_deferred { deferral } else { Deferral::None }
}

/// Rejects the intent of a large write while earlier ones have much left to log. Such an intent
/// holds only operations, and its commit cannot be refused.
#[inline]
pub(crate) fn check_intent_work(context: &mut Context, execution: &Execution) -> Result<(), Error> {
    let max_bytes = INTENT_WORK_FACTOR * context.messenger.turn.settings.max_unstable_bytes;
    if execution.is_large()
        && context.service.load.intent_work_bytes > max_bytes
        && execution.get_accesses().iter().any(Access::is_write)
    {
        return Err(create_overload_error(context, "too many large writes are committing"));
    }
    Ok(())
}
