//! One partition's share of an operation on a whole table or cluster: scans, feeds and restores.

use serde::de::DeserializeOwned;
use stampede_base::output_budget::{settle_result, try_reserve_result};
use stampede_partition::metadata::{
    AWAITED_RESTORE_GROUP, AWAITING_RESTORE_GROUP, read_metadata, write_metadata,
};
use stampede_partition::scan::{PageReader, ScanContext};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::feed::FeedRequest;
use stampede_protocol::frame::{RELEASE_MISMATCH_HINT, decode, encode};
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::recovery::{RESTORE_COMMAND_BIT, RestoreReadiness};
use stampede_protocol::table_scan::TableScanRequest;
use stampede_protocol::transaction::TransactionResponse;
use stampede_replication::get_restore_stream_id;
use stampede_state::{PartitionState, count_committed_ids};

use crate::admission::{check_congestion, create_overload_error};
use crate::caller::Caller;
use crate::context::Context;
use crate::expiry::sweep_if_overdue;
use crate::feeds;
use crate::keys::count_recent_failures;
use crate::standby::create_role_error;

/// Exceeds the size of every valid request.
const MAX_REQUEST_BYTES: usize = 32 << 10;

pub(crate) fn handle_table_scan(
    context: &mut Context,
    caller: Caller,
    request: &TableScanRequest,
) -> Result<(), Error> {
    check_capacity(context)?;
    let mut reader = PageReader::new(request, context.get_clock_ms())?;
    let is_memory_scarce = context.messenger.turn.pressure.is_memory_scarce;
    if is_memory_scarce && !try_reserve_result(&mut context.messenger.turn.output_share) {
        return Err(create_overload_error(
            context,
            "the server has no memory for more large results",
        ));
    }
    sweep_if_overdue(context);
    let Context { primary, service, history, .. } = context;
    let history = service.select_history(history);
    let result = reader.read_page(&mut ScanContext { primary, history });
    context.policies.budget.charge_work(reader.examined_bytes);
    if is_memory_scarce {
        settle_result(
            &mut context.messenger.turn.output_share,
            result.as_ref().map_or(0, Vec::len),
        );
    }
    hold_result(context, caller, result);
    Ok(())
}

/// Decodes a request that allocates its content. An error names its `kind`.
pub(crate) fn decode_request<T: DeserializeOwned>(bytes: &[u8], kind: &str) -> Result<T, Error> {
    (bytes.len() <= MAX_REQUEST_BYTES).then(|| decode(bytes).ok()).flatten().ok_or_else(|| {
        let message = format!(
            "the {kind} request of {} bytes is malformed or too long; {RELEASE_MISMATCH_HINT}",
            bytes.len()
        );
        Error::new(ErrorCode::InvalidRequest, message)
    })
}

pub(crate) fn handle_feed_request(
    context: &mut Context,
    caller: Caller,
    bytes: &[u8],
) -> Result<(), Error> {
    let request = decode_request(bytes, "feed")?;
    caller.client.principal.authorize_feed_request(&request)?;
    // A feed that the backup lacks blocks its restore, so it must be possible to find and delete it.
    if !matches!(request, FeedRequest::List | FeedRequest::Delete(..) | FeedRequest::IssueToken) {
        check_restored(context)?;
    }
    check_capacity(context)?;
    let result = feeds::handle_request(context, request);
    hold_result(context, caller, result);
    Ok(())
}

pub(crate) fn set_awaiting_restore(
    context: &mut Context,
    caller: Caller,
    restore_id: Option<u64>,
    last_stream_id: Option<u64>,
    expected_id: Option<Option<u64>>,
) -> Result<(), Error> {
    let (state, is_awaiting) = (context.primary.get_state(), restore_id.is_some());
    let awaited_id = read_metadata::<Option<u64>>(state, AWAITED_RESTORE_GROUP).flatten();
    if expected_id.is_some_and(|expected_id| expected_id != awaited_id) {
        hold_value(context, caller, awaited_id == restore_id);
        return Ok(());
    }
    if get_restore_stream_id(state) != last_stream_id {
        return Err(Error::new(
            ErrorCode::InvalidRequest,
            "another command has restored the partition",
        ));
    }
    if is_awaiting && (state.has_user_rows() || state.count_records(Space::Intents) > 0) {
        return Err(Error::new(ErrorCode::InvalidRequest, "the partition is not empty"));
    }
    if std::mem::replace(&mut context.service.is_awaiting_restore, is_awaiting) || is_awaiting {
        write_metadata(&mut context.primary, AWAITING_RESTORE_GROUP, &is_awaiting);
        write_metadata(&mut context.primary, AWAITED_RESTORE_GROUP, &restore_id);
        context.primary.finish_entry();
    }
    hold_value(context, caller, true);
    Ok(())
}

/// Returns the records of the first image of a partition that awaits any restore.
pub fn encode_closed_image() -> Vec<u8> {
    let (mut records, mut is_awaiting, mut awaited_id) = (Vec::new(), Vec::new(), Vec::new());
    encode(&mut is_awaiting, &true);
    encode(&mut awaited_id, &Some(RESTORE_COMMAND_BIT));
    for (group, value) in
        [(AWAITING_RESTORE_GROUP, &is_awaiting), (AWAITED_RESTORE_GROUP, &awaited_id)]
    {
        let mutation =
            Mutation { space: Space::Metadata, group, sort_key: &[], value: Some(value) };
        VersionedMutation { version: 1, mutation }.write(&mut records);
    }
    records
}

/// Returns whether the partition retains the outcome of a commit that did more than record a key's failure. A
/// client records each failure with a transaction of its own, whose outcome joins the entry of the key's row.
fn has_user_commits(context: &Context) -> bool {
    let (state, min_version) =
        (context.primary.get_state(), context.service.outcomes.ages.expired_index);
    if state.has_user_rows() {
        return true;
    }
    let blocks = state.get_store(Space::Outcomes).iterate();
    let commit_count: u64 =
        blocks.map(|block| count_committed_ids(block.key.group, block.value)).sum();
    commit_count > count_recent_failures(state, min_version) as u64
}

pub(crate) fn inspect_readiness(context: &Context) -> RestoreReadiness {
    let state = context.primary.get_state();
    RestoreReadiness {
        is_awaiting_restore: context.service.is_awaiting_restore,
        has_commits: Some(has_user_commits(context)),
        awaited_id: read_metadata(state, AWAITED_RESTORE_GROUP).flatten(),
    }
}

/// Returns whether the partition of `state` refuses requests until it is restored.
pub fn is_awaiting_restore(state: &PartitionState) -> bool {
    read_metadata(state, AWAITING_RESTORE_GROUP).unwrap_or_default()
}

/// Returns whether the restore `restore_id` may replace the empty `state`. A command may have stalled
/// while another completed the restore, so a partition that was restored before must await this one.
pub fn is_open_to_restore(state: &PartitionState, restore_id: u64) -> bool {
    match read_metadata::<Option<u64>>(state, AWAITED_RESTORE_GROUP).flatten() {
        Some(awaited_id) => awaited_id == restore_id,
        None => get_restore_stream_id(state).is_none(),
    }
}

/// Answers with the encoding of `value`.
pub(crate) fn hold_value(context: &mut Context, caller: Caller, value: impl serde::Serialize) {
    let mut results = Vec::new();
    encode(&mut results, &value);
    hold_result(context, caller, Ok(results));
}

/// Rejects work in a partition whose rows are still in a backup, in a standby and in a fenced partition.
#[inline]
pub(crate) fn check_restored(context: &Context) -> Result<(), Error> {
    if context.service.is_awaiting_restore {
        let message = "the partition awaits its restore; if that was interrupted, repeat it";
        return Err(Error::new(ErrorCode::Unavailable, message));
    }
    context.service.passive_role.map_or(Ok(()), |role| Err(create_role_error(role)))
}

/// Rejects a request that would lengthen a turn that is already long.
pub(crate) fn check_capacity(context: &mut Context) -> Result<(), Error> {
    if context.policies.budget.is_exhausted() {
        return Err(create_overload_error(context, "the server is busy with large requests"));
    }
    check_congestion(context)
}

fn hold_result(context: &mut Context, caller: Caller, result: Result<Vec<u8>, Error>) {
    let response = match &result {
        Ok(results) => {
            context.statistics.record_result(caller.client, results.len());
            TransactionResponse::Committed { results }
        }
        Err(error) => TransactionResponse::Aborted(error.clone()),
    };
    caller.hold_response(&mut context.primary, response);
}
