//! Orders the writes to the tables of feeds after the intents of earlier primaries (R39).
//!
//! The home of such an intent may have raised the clock of the earlier primary's server, and reported its commit. So
//! the intent holds one more lock, which every write to those tables awaits. An unavailable home must not stop these
//! writes. The lock therefore ends once the clock has passed every timestamp that the home can have reported.
//! Nor must an attempt that waits in another partition, so each holder is wounded, whatever its rank.

use std::time::Duration;

use stampede_partition::execution::{Access, Execution, Mode};
use stampede_protocol::mutation::Space;
use stampede_protocol::time::CommitTimestamp;
use stampede_store::Key;

use crate::concurrency::{Requester, Verdict};
use crate::context::Context;

/// A commit that exceeds its vote by more is reported only after the participant has acknowledged its `Commit`.
const MAX_COMMIT_LEAD: Duration = Duration::from_secs(2);
/// No row has an empty group.
const LOCK_KEY: Key = Key { group: &[], sort_key: &[] };

/// Returns the highest timestamp at which the home of an intent with `vote` relies on a raised clock.
#[inline]
pub(crate) fn compute_report_limit(vote: CommitTimestamp) -> CommitTimestamp {
    vote + MAX_COMMIT_LEAD
}

fn create_access<'a>(context: &Context, mode: Mode) -> Access<'a> {
    let hash = context.primary.get_state().get_store(Space::Rows).hash_group(LOCK_KEY.group);
    Access::new(LOCK_KEY, hash, mode)
}

/// Returns the access that the recovered intent of `execution` and `vote` must hold, if any. Such intents share it.
pub(super) fn create_holder_access(
    context: &mut Context,
    execution: &Execution,
    vote: CommitTimestamp,
) -> Option<Access<'static>> {
    let (feeds, limit) = (&mut context.service.feeds, compute_report_limit(vote));
    // The accesses of a logged intent have their modes, but no staged rows.
    let is_feed_write = |access: &Access| {
        matches!(access.mode, Mode::Add | Mode::Write) && feeds.has_group(access.key.group)
    };
    if !execution.get_accesses().iter().any(is_feed_write)
        || context.messenger.turn.commit_clock.get_latest() >= limit
    {
        return None;
    }
    feeds.lock_end = feeds.lock_end.max(limit);
    Some(create_access(context, Mode::Read))
}

/// Tests whether `execution` may write now. Otherwise the lock replaces its accesses.
#[inline]
pub(crate) fn test_feed_lock(
    context: &Context,
    execution: &mut Execution,
    requester: &Requester,
) -> Verdict {
    let feeds = &context.service.feeds;
    if context.messenger.turn.commit_clock.get_latest() >= feeds.lock_end
        || !feeds.has_write(execution.get_accesses())
    {
        return Verdict::Free;
    }
    // This mode conflicts with the holders, but not with the other waiters.
    let access = create_access(context, Mode::Add);
    let verdict = context.locks.test_holders(&access, requester);
    if verdict != Verdict::Free {
        execution.overdue_rows.push(access);
        execution.await_overdue_rows();
    }
    verdict
}
