//! Deletes the stored results of a transaction once its client can no longer resend it.
//!
//! A client confirms a reply only with its next request to the same home, which may never come. The
//! deadlines are not replicated: replies of an earlier primary stay until they are confirmed or
//! their generation is below the floor.

use std::time::Duration;

use stampede_partition::execution::{Access, Execution};
use stampede_partition::metadata::delete_record;
use stampede_protocol::error::Error;
use stampede_protocol::id::TransactionId;
use stampede_protocol::mutation::Space;
use stampede_protocol::time::Timestamp;
use stampede_state::encode_client_group;
use stampede_store::Key;

use crate::admission::check_reply_growth;
use crate::context::Context;
use crate::service::Timer;

/// Shorter results take about as much memory as the outcome record of their client.
const MIN_EXPIRING_RESULT_BYTES: usize = 256;
/// How long after the timeout of its request a reply is kept, for a resend that is in the network.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// Deadlines are multiples of this, so that deletions share a log entry.
const DEADLINE_GRANULARITY: Duration = Duration::from_millis(500);
const MAX_DELETION_COUNT_PER_STEP: usize = 256;

/// Schedules the deletion of the results of `execution`, which is about to commit under `id` and whose
/// request times out at `timeout`. At a limit, refuses results that are larger than the deleted rows.
#[inline]
pub(crate) fn admit_reply(
    context: &mut Context,
    id: Option<TransactionId>,
    execution: &Execution,
    timeout: Timestamp,
) -> Result<(), Error> {
    let result_bytes = execution.results.len();
    let Some(id) = id.filter(|_| result_bytes >= MIN_EXPIRING_RESULT_BYTES) else { return Ok(()) };
    let deleted_bytes: usize =
        execution.get_accesses().iter().map(Access::count_deleted_bytes).sum();
    if result_bytes >= deleted_bytes + MIN_EXPIRING_RESULT_BYTES {
        check_reply_growth(context)?;
    }
    let deadline = (timeout + GRACE_PERIOD).round_up(DEADLINE_GRANULARITY);
    context.service.outcomes.reply_deadlines.get_or_insert_default().insert((deadline, id));
    context.service.advance_timer(Timer::Outcomes, deadline);
    Ok(())
}

/// Adds the deletion of some expired replies to the open entry, and sets the timer for the next.
pub(super) fn delete_expired_replies(context: &mut Context) {
    let Context { primary, service, now, .. } = context;
    let Some(deadlines) = &mut service.outcomes.reply_deadlines else { return };
    for _ in 0..MAX_DELETION_COUNT_PER_STEP {
        let Some(&(_, id)) = deadlines.first().filter(|(deadline, _)| deadline <= now) else {
            break;
        };
        deadlines.pop_first();
        let key = Key { group: &encode_client_group(id), sort_key: &id.sequence.to_be_bytes() };
        if primary.get_state().get_store(Space::Replies).get(key).is_some() {
            delete_record(primary, Space::Replies, key);
        }
    }
    match deadlines.first() {
        Some(&(deadline, _)) => service.advance_timer(Timer::Outcomes, deadline),
        None => service.outcomes.reply_deadlines = None,
    }
}
