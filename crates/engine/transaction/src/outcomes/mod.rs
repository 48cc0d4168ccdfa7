//! The recorded outcomes of transaction ids (R11).
//!
//! [`Space::Outcomes`] has one record for each block of sequence numbers of one client. A reply that
//! says more than "committed" is also kept in [`Space::Replies`] until the client confirms it, and
//! the cause of an abort beyond that. All are deleted
//! once they are older than the retention and their client generation is below the floor.

mod abort_causes;
mod owners;
mod reply_expiry;

use std::ops::{Bound, ControlFlow, RangeInclusive};
use std::time::Duration;

use smallvec::SmallVec;
use stampede_partition::metadata::{
    HORIZON_GROUP, OUTCOME_AGES_GROUP, decode_record, delete_record, write_metadata, write_record,
};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::{ClientGeneration, LogIndex, TransactionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::principal::Principal;
use stampede_protocol::transaction::TransactionResponse;
use stampede_replication::PrimaryHandle;
use stampede_state::{Outcome, encode_client_group};
use stampede_store::{Cursor, Key};

use self::abort_causes::{find_abort_cause, record_abort_causes};
use self::owners::{Ownership, find_ownership, has_earlier_mark, is_protected};
pub(crate) use self::owners::{
    create_used_id_error, is_foreign_commit, record_owner, respond_if_secret_is_wrong,
};
pub(crate) use self::reply_expiry::admit_reply;
use self::reply_expiry::delete_expired_replies;
use crate::admission::check_query_reserve;
use crate::caller::Caller;
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::keys::{record_generation_skip, record_new_lineage};
use crate::opening::{adopt_opening_generation, record_incomplete_opening};
use crate::service::Timer;
use crate::service::outcomes::{Outcomes, Sweep};

/// How far the cached client generations of two servers may differ.
const MAX_GENERATION_SKEW: u32 = 1;
/// The number of confirmed replies that one request deletes.
const MAX_CONFIRMED_COUNT: usize = 8;
/// Precedes the id in the sort key of a reply that a status query has reported, which is kept as long as
/// its outcome.
const KEPT_REPLY_PREFIX: u8 = u8::MAX;
/// The number of records that one step of a sweep visits.
const SWEEP_STEP_RECORD_COUNT: usize = 256;
const SWEEP_STEP_INTERVAL: Duration = Duration::from_millis(5);
/// How often a partition compares its floor with the client generation.
const FLOOR_INTERVAL: Duration = Duration::from_secs(10);

/// At a limit, refuses a request without writes that would record an outcome for `id` beyond the reserve.
pub(crate) fn check_outcome_growth(context: &mut Context, id: TransactionId) -> Result<(), Error> {
    let is_settled = id.generation.0 < context.service.outcomes.min_generation
        || context.primary.get_state().get_outcome(id) != Outcome::Unrecorded;
    if is_settled { Ok(()) } else { check_query_reserve(context) }
}

/// Like [`respond_if_decided`], for a resent request, which is refused if its answer would exceed the
/// reserve.
pub(crate) fn respond_to_resend(
    context: &mut Context,
    caller: Caller,
    id: TransactionId,
) -> Result<bool, Error> {
    if is_outside_history(context, id) {
        check_outcome_growth(context, id)?;
    }
    Ok(respond_if_decided(context, caller, id, true))
}

/// Answers the first copy of a request if another request has executed under its `id`, and returns whether it
/// did. The answer is `Expired`, because the other request may also be a resend that has overtaken this copy.
#[inline]
pub(crate) fn respond_if_executed(
    context: &mut Context,
    caller: Caller,
    id: TransactionId,
) -> bool {
    let state = context.primary.get_state();
    let is_executed = match state.get_outcome(id) {
        Outcome::Unrecorded | Outcome::Expired => false,
        Outcome::Committed => true,
        Outcome::Aborted => {
            let replies = state.get_store(Space::Replies);
            let key = Key { group: &encode_client_group(id), sort_key: &id.sequence.to_be_bytes() };
            replies.get(key).is_some() || find_abort_cause(replies, id).is_some()
        }
    };
    if is_executed {
        caller.hold_response(&mut context.primary, TransactionResponse::Expired);
    }
    is_executed
}

/// Returns whether the absence of an outcome for `id` proves nothing.
fn is_outside_history(context: &Context, id: TransactionId) -> bool {
    let Outcomes { horizon, min_generation, .. } = context.service.outcomes;
    id.generation.0 < min_generation.max(horizon.lost_below) || is_unreached(context, id)
}

/// Responds to `caller`, who may have sent `id` before, if it has an outcome or may have had one.
/// Returns whether it did.
pub(crate) fn respond_if_decided(
    context: &mut Context,
    caller: Caller,
    id: TransactionId,
    needs_results: bool,
) -> bool {
    let outcome = context.primary.get_state().get_outcome(id);
    if outcome != Outcome::Unrecorded {
        respond_with_outcome(context, caller, id, outcome, needs_results);
    } else if is_outside_history(context, id) {
        context.record_mark(Mark::ExpiredId);
        // The first copy of the request may still be in the network, and must not commit later.
        record_outcome(context, id, &TransactionResponse::Expired);
        context.primary.finish_entry();
        caller.hold_response(&mut context.primary, TransactionResponse::Expired);
    } else {
        return false;
    }
    true
}

/// Opens an entry with the outcome of `id`, unless it has one or is below the floor (R11). Returns
/// whether it did.
#[inline]
pub(crate) fn record_outcome(
    context: &mut Context,
    id: TransactionId,
    response: &TransactionResponse,
) -> bool {
    let (outcome, has_reply) = match response {
        TransactionResponse::Committed { results } => (Outcome::Committed, !results.is_empty()),
        TransactionResponse::Aborted(error) => {
            // With an operation index, the code stands for `key_expired`.
            (
                Outcome::Aborted,
                error.code != ErrorCode::Cancelled || error.operation_index.is_some(),
            )
        }
        TransactionResponse::Expired => (Outcome::Expired, false),
    };
    if id.generation.0 < context.service.outcomes.min_generation
        || !context.primary.open_entry().write_outcome(id, outcome)
    {
        context.primary.finish_entry();
        return false;
    }
    if has_reply {
        let key = Key { group: &encode_client_group(id), sort_key: &id.sequence.to_be_bytes() };
        write_record(&mut context.primary, Space::Replies, key, response);
    }
    true
}

/// Deletes expired replies, advances the floor, takes a step of the sweep, and sets the timer.
pub(crate) fn advance_floor(context: &mut Context) {
    if context.service.outcomes.has_unrecorded_loss() {
        adopt_opening_generation(context);
    }
    record_generation_skip(context);
    delete_expired_replies(context);
    let Some(ClientGeneration(generation)) = context.messenger.view.client_generation else {
        return context.service.advance_timer(Timer::Outcomes, context.now + FLOOR_INTERVAL / 10);
    };
    if context.service.outcomes.has_unrecorded_loss() {
        record_new_lineage(context, ClientGeneration(generation));
        record_incomplete_opening(context);
    }
    let Context { primary, service, messenger, .. } = context;
    let Outcomes { horizon, min_generation, ages, sweep, .. } = &mut service.outcomes;
    let old_horizon = *horizon;
    let generation = generation.max(ages.get_newest_generation());
    if horizon.lost_below == u32::MAX {
        messenger.turn.record_mark(Mark::OutcomesMayBeLost);
        horizon.lineage = primary.get_epoch().get_lineage();
        horizon.lost_below = generation.saturating_add(MAX_GENERATION_SKEW + 1);
    }
    let retained_count = messenger.turn.settings.retained_generation_count;
    if !primary.get_state().get_store(Space::Outcomes).is_empty()
        && let Some(floor) = ages.add_sample(generation, primary.get_next_index(), retained_count)
    {
        write_metadata(primary, OUTCOME_AGES_GROUP, ages);
        if floor > 0 {
            messenger.turn.record_mark(Mark::OutcomeFloorAdvanced);
            horizon.floor = horizon.floor.max(floor);
            *sweep = Some(Box::default());
        }
    }
    // Older versions started every cluster at generation 1.
    let first_generation = (messenger.view.cluster)
        .map(|cluster| ClientGeneration::from_cluster(cluster.id).0)
        .filter(|&first| first <= generation);
    // A lost history ends far below `lost_below`, because the command has skipped generations.
    let lost_history_end = horizon.lost_below.saturating_sub(2 * MAX_GENERATION_SKEW + 1);
    *min_generation = horizon.floor.max(lost_history_end).max(first_generation.unwrap_or(0));
    // A restart or an old copy of the system partition may have taken the cached generation back.
    messenger.view.client_generation = Some(ClientGeneration(generation.max(*min_generation)));
    if (horizon.floor, horizon.lost_below) != (old_horizon.floor, old_horizon.lost_below) {
        write_metadata(primary, HORIZON_GROUP, horizon);
    }
    let live_generations =
        horizon.floor..=ages.get_newest_generation().saturating_add(retained_count);
    sweep.take_if(|sweep| sweep.delete_next_records(primary, live_generations, ages.expired_index));
    primary.finish_entry();
    let delay = if sweep.is_some() {
        SWEEP_STEP_INTERVAL
    } else {
        messenger.turn.add_jitter(FLOOR_INTERVAL)
    };
    service.advance_timer(Timer::Outcomes, context.now + delay);
}

impl Sweep {
    /// Takes one bounded step. Returns whether the sweep is complete.
    fn delete_next_records(
        &mut self,
        primary: &mut PrimaryHandle,
        live_generations: RangeInclusive<u32>,
        expired_index: LogIndex,
    ) -> bool {
        let space = if self.is_in_replies { Space::Replies } else { Space::Outcomes };
        let (mut expired_keys, mut visited_count) = (Vec::new(), 0);
        let is_complete = primary.get_state().get_store(space).visit(&mut self.cursor, |record| {
            let has_no_outcome = (record.key.sort_key.strip_prefix(&[KEPT_REPLY_PREFIX]))
                .and_then(|id| decode(id).ok())
                .is_some_and(|id| primary.get_state().get_outcome(id) == Outcome::Unrecorded);
            // The group of either kind of record starts with the generation.
            if (record.version < expired_index || has_no_outcome)
                && !live_generations.contains(&decode_record(record.key.group))
            {
                expired_keys.push((record.key.group.to_vec(), record.key.sort_key.to_vec()));
            }
            visited_count += 1;
            if visited_count < SWEEP_STEP_RECORD_COUNT {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        });
        for (group, sort_key) in &expired_keys {
            delete_record(primary, space, Key { group, sort_key });
        }
        if is_complete && !self.is_in_replies {
            *self = Self { is_in_replies: true, cursor: Cursor::default() };
            return false;
        }
        is_complete
    }
}

/// Rejects an id that belongs to another partition.
#[inline]
pub(crate) fn check_id(context: &Context, id: TransactionId) -> Result<(), Error> {
    let partition = context.service.partition;
    if id.home != partition {
        let message =
            format!("transaction id {id} was sent to partition {partition}, not its home");
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    Ok(())
}

/// Returns whether the generation of `id` is far above the cached one. Either the id belongs to another
/// history, or this server has yet to learn of a skip.
#[inline]
fn is_unreached(context: &Context, id: TransactionId) -> bool {
    let retained_count = context.messenger.turn.settings.retained_generation_count;
    let current = context.messenger.view.client_generation;
    current.is_some_and(|current| id.generation.0 > current.0.saturating_add(retained_count))
}

/// Refuses to execute an id whose generation this server has not reached.
#[inline]
pub(crate) fn check_generation(context: &Context, id: TransactionId) -> Result<(), Error> {
    if is_unreached(context, id) {
        let current = context.messenger.view.client_generation.unwrap_or_default();
        let message = format!(
            "transaction id {id} has generation {}, but the current one is {current}",
            id.generation
        );
        return Err(Error::new(ErrorCode::Unavailable, message));
    }
    Ok(())
}

#[cold]
fn respond_with_outcome(
    context: &mut Context,
    caller: Caller,
    id: TransactionId,
    outcome: Outcome,
    needs_results: bool,
) {
    context.record_mark(Mark::RecordedOutcomeAnswered);
    let principal = caller.client.principal;
    // A resend has shown the secret, and a status query learns nothing from a commit but the fact.
    let ownership = if is_protected(context, id) && (needs_results || outcome == Outcome::Committed)
    {
        Ownership::Own
    } else {
        find_ownership(context, id, principal)
    };
    let is_in_doubt = match ownership {
        Ownership::Own => false,
        Ownership::Foreign => needs_results || has_earlier_mark(context, id, principal),
        Ownership::Unknown => needs_results,
    };
    // The commit may still be the caller's, whose token can have moved to another principal.
    if is_in_doubt && outcome == Outcome::Committed {
        return caller.hold_response(&mut context.primary, TransactionResponse::Expired);
    }
    if ownership == Ownership::Foreign && needs_results {
        let response = TransactionResponse::Aborted(create_used_id_error(id));
        return caller.hold_response(&mut context.primary, response);
    }
    let (group, sort_key) = (encode_client_group(id), id.sequence.to_be_bytes());
    let mut kept_sort_key = vec![KEPT_REPLY_PREFIX];
    encode(&mut kept_sort_key, &id);
    let [key, kept_key] =
        [&sort_key[..], &kept_sort_key].map(|sort_key| Key { group: &group, sort_key });
    let replies = context.primary.get_state().get_store(Space::Replies);
    let is_kept = outcome == Outcome::Aborted && replies.get(kept_key).is_some();
    let reply = (needs_results || outcome == Outcome::Aborted)
        .then(|| Some(replies.get(if is_kept { kept_key } else { key })?.value.to_vec()))
        .flatten();
    let cause = find_abort_cause(replies, id);
    let has_cause = reply.is_some() || cause.is_some();
    let mut response = match (&reply, outcome) {
        (Some(reply), _) => decode_record(reply),
        (None, Outcome::Committed) => TransactionResponse::Committed { results: &[] },
        (None, Outcome::Expired) => TransactionResponse::Expired,
        (None, _) => {
            TransactionResponse::Aborted(cause.unwrap_or_else(|| create_cancelled_error(id)))
        }
    };
    // Later status queries must report the same error, also after the client has confirmed the reply.
    if has_cause && !needs_results && !is_kept && check_query_reserve(context).is_ok() {
        write_record(&mut context.primary, Space::Replies, kept_key, &response);
        context.primary.finish_entry();
    }
    if let TransactionResponse::Committed { results } = response {
        let timestamp = context.messenger.turn.commit_clock.get_latest();
        return caller.hold_commit(&mut context.primary, results, timestamp);
    }
    if let TransactionResponse::Aborted(error) = &mut response
        && (!needs_results || ownership != Ownership::Own)
    {
        principal.redact_error(error);
        if ownership != Ownership::Own {
            principal.redact_message(error);
        }
    }
    caller.hold_response(&mut context.primary, response);
}

/// Returns the error of an aborted id for which no other cause is recorded.
pub(crate) fn create_cancelled_error(id: TransactionId) -> Error {
    Error::new(ErrorCode::Cancelled, format!("transaction {id} did not commit and is settled"))
}

/// Adds the deletion of some replies of the client of `id` below `confirmed_sequence` to the open
/// entry. Without the secret of `id`, a restricted `principal` confirms only its own.
#[inline]
pub(crate) fn delete_confirmed_replies(
    context: &mut Context,
    id: TransactionId,
    principal: Principal,
    confirmed_sequence: u64,
) {
    let replies = context.primary.get_state().get_store(Space::Replies);
    if replies.is_empty() {
        return;
    }
    // An id that needs no secret must not reach the replies of those that do.
    let (group, end) = (encode_client_group(id), confirmed_sequence.min(id.sequence).to_be_bytes());
    let group = &*group;
    let sequences: SmallVec<[u64; MAX_CONFIRMED_COUNT]> = replies
        .scan(group, (Bound::Unbounded, Bound::Excluded(&end[..])), false)
        .take(MAX_CONFIRMED_COUNT)
        .filter_map(|record| record.key.sort_key.try_into().ok().map(u64::from_be_bytes))
        .filter(|&sequence| {
            principal.has_all_actions()
                || id.needs_secret()
                || find_ownership(context, TransactionId { sequence, ..id }, principal)
                    == Ownership::Own
        })
        .collect();
    record_abort_causes(&mut context.primary, group, &sequences);
    for sequence in sequences {
        let sort_key = &sequence.to_be_bytes();
        delete_record(&mut context.primary, Space::Replies, Key { group, sort_key });
    }
}
