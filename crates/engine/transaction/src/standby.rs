//! The roles in which a partition runs no transactions: that of a standby, and that of its fenced source.
//!
//! This module answers the requests that change a role. [`stampede_partition::standby`] applies the source's records.

mod fragments;

use serde::Deserialize;
use stampede_mutation::is_mutated;
use stampede_partition::feed::iterate_current_cursors;
use stampede_partition::metadata::{ROLE_GROUP, SEEN_GENERATION_GROUP, read_metadata, to_key};
use stampede_partition::standby::{ImportEntry, create_invalid_error, replay, staging};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{RELEASE_MISMATCH_HINT, decode, encode, read_trailing_field};
use stampede_protocol::id::{ClusterId, LogIndex};
use stampede_protocol::limits::MAX_TRANSACTION_BYTES;
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::recovery::{RestoreMetadata, encode_record};
use stampede_protocol::standby::{
    Claim, Opening, PassiveRole, Promotion, Role, RoleReport, SOURCE_ADDRESSES_GROUP,
    STANDBY_REFUSAL_MESSAGE, Stage, StandbyPhase, StandbyRequest, StandbyState,
};
use stampede_protocol::transaction::TransactionRequest;
use stampede_replication::MAX_FIRST_INDEX;
use stampede_state::PartitionState;
use stampede_store::Key;

pub(crate) use self::fragments::PartialRequest;
use crate::admission::check_standby_growth;
use crate::bulk_requests::{check_capacity, hold_value};
use crate::caller::Caller;
use crate::context::Context;
use crate::keys::log_unknown_source_end;
use crate::opening::{complete_opening, find_incomplete_opening};
use crate::service::Timer;

/// Exceeds the length of a connection string with 1,000 host names.
const MAX_SOURCE_ADDRESS_BYTES: usize = 512 << 10;

/// The record of [`ROLE_GROUP`]. A reader of the [`Role`] alone ignores the rest.
#[derive(Clone, Default, PartialEq, Deserialize)]
struct RoleRecord {
    role: Role,
    /// See [`RoleReport::successor`]. It is encoded only if present.
    #[serde(deserialize_with = "read_trailing_field")]
    successor: Option<ClusterId>,
}

/// What the worker must do after a [`StandbyRequest`].
pub enum RoleChange {
    /// Abort the undecided work of the partition, and attach it again (R63).
    RestartService,
    /// Win an election whose barrier has at least this index, and writes these encoded mutations (R62). The
    /// request has no response yet.
    Promote(LogIndex, Vec<u8>),
}

/// Returns the role of the partition with `state`.
pub fn read_role(state: &PartitionState) -> Role {
    read_metadata(state, ROLE_GROUP).unwrap_or_default()
}

/// Refuses a client's image of `state` if that is a standby, whose records yield no cut.
pub fn check_image_source(state: &PartitionState) -> Result<(), Error> {
    match read_role(state) {
        Role::Standby(_) => Err(create_role_error(PassiveRole::Standby)),
        _ => Ok(()),
    }
}

/// Refuses a backup or an export of `state` if a successor may have later commits.
#[cold]
pub(crate) fn check_unclaimed(state: &PartitionState) -> Result<(), Error> {
    let record: RoleRecord = read_metadata(state, ROLE_GROUP).unwrap_or_default();
    record.successor.map_or(Ok(()), |successor| {
        let message = format!(
            "the cluster is fenced, and its successor {successor} has the current data; use the addresses of that cluster"
        );
        Err(Error::new(ErrorCode::Unavailable, message))
    })
}

/// Refuses `request` unless a partition with `role` answers it.
#[cold]
pub(crate) fn check_passive_request(
    role: PassiveRole,
    request: &TransactionRequest,
) -> Result<(), Error> {
    use TransactionRequest::*;
    match (request, role) {
        (Standby(_) | GetUnixTime | RaiseKeyFloor(_), _)
        | (ReadLog(_) | ReleaseLog(_), PassiveRole::Fenced) => Ok(()),
        _ => Err(create_role_error(role)),
    }
}

/// Returns the refusal of a transaction by a partition with `role`.
#[cold]
pub(crate) fn create_role_error(role: PassiveRole) -> Error {
    let message = match role {
        PassiveRole::Standby => STANDBY_REFUSAL_MESSAGE,
        PassiveRole::Fenced => {
            "the cluster is fenced for a switchover to its standby, and refuses reads and writes"
        }
    };
    Error::new(ErrorCode::Unavailable, message)
}

/// Handles the encoded [`StandbyRequest`] in `bytes`.
pub(crate) fn handle_request(
    context: &mut Context,
    caller: Caller,
    bytes: &[u8],
) -> Result<(), Error> {
    match decode_standby_request(bytes)? {
        StandbyRequest::Fragment(fragment) => fragments::handle_fragment(context, caller, fragment),
        StandbyRequest::InspectForStatus => run_request(context, caller, StandbyRequest::Inspect),
        request => {
            if matches!(request, StandbyRequest::Claim(_) | StandbyRequest::Freeze) {
                context.service.partial_request = None;
            }
            run_request(context, caller, request)
        }
    }
}

fn decode_standby_request(bytes: &[u8]) -> Result<StandbyRequest<'_>, Error> {
    decode(bytes).map_err(|_| {
        create_invalid_error(format!("the standby request is malformed; {RELEASE_MISMATCH_HINT}"))
    })
}

/// All changes of `request` take effect with one entry, or none if it fails.
fn run_request(
    context: &mut Context,
    caller: Caller,
    request: StandbyRequest,
) -> Result<(), Error> {
    context.finish_entry();
    let old_record: RoleRecord =
        read_metadata(context.primary.get_state(), ROLE_GROUP).unwrap_or_default();
    if let (StandbyRequest::Open(opening), Role::Standby(standby)) = (&request, &old_record.role) {
        let change = prepare_opening(context.primary.get_state(), standby, opening)?;
        context.service.role_change = Some(Box::new(change));
        return Ok(());
    }
    if matches!(request, StandbyRequest::Complete) {
        complete_opening(context);
    }
    if let (StandbyRequest::RecordLoss, Role::Promoted(promotion)) = (&request, &old_record.role)
        && promotion.is_lossless
    {
        context.service.feeds.suspend_feeds(&mut context.primary);
        log_unknown_source_end(context);
    }
    let mut entry = ImportEntry::new(context.primary.get_next_index());
    if let StandbyRequest::RemoveFence { max_timestamp, opening } = &request
        && matches!(old_record.role, Role::Fenced(fence) if fence <= *max_timestamp)
    {
        // A commit from before the fence must not enter a feed after the barrier.
        if context.primary.get_state().get_intents().is_empty() {
            context.service.role_change = Some(Box::new(prepare_fence_removal(opening)?));
            return Ok(());
        }
        entry.mark_incomplete();
    }
    let record = apply_request(context, old_record.clone(), request, &mut entry)?;
    let has_work = entry.is_incomplete();
    let get_applied_cut = |record: &RoleRecord| record.role.get_standby()?.applied_cut;
    if get_applied_cut(&record) != get_applied_cut(&old_record) {
        context.service.cut_applied_at = context.now;
    }
    if record != old_record {
        let mut value = encode_role(&record.role);
        if record.successor.is_some() {
            encode(&mut value, &record.successor);
        }
        entry.put_metadata(to_key(ROLE_GROUP), &value);
    }
    let RoleRecord { role, successor } = record;
    context.policies.budget.charge_work(entry.write_to_log(&mut context.primary));
    if role.to_passive_role() != context.service.passive_role {
        context.service.passive_role = role.to_passive_role();
        if !is_mutated("fence-keeps-attempts") {
            context.service.role_change = Some(Box::new(RoleChange::RestartService));
        }
        Timer::ALL.into_iter().for_each(|timer| context.service.advance_timer(timer, context.now));
    }
    let state = context.primary.get_state();
    let source_metadata = RestoreMetadata::from_records(|group| {
        replay::get_source_record(state, group).map_or(&[], |record| record.value)
    });
    let addresses = state.get_store(Space::Metadata).get(to_key(SOURCE_ADDRESSES_GROUP));
    let source_role = replay::get_source_record(state, ROLE_GROUP)
        .and_then(|record| decode::<RoleRecord>(record.value).ok());
    let report = RoleReport {
        role,
        is_empty: is_empty(context),
        has_work,
        source_metadata,
        cluster_version: context.messenger.view.cluster_version,
        successor,
        source_addresses: addresses.map(|record| String::from_utf8_lossy(record.value).into()),
        source_successor: source_role.and_then(|record| record.successor),
        incomplete_opening: find_incomplete_opening(context),
        clock: context.messenger.turn.commit_clock.get_latest(),
        min_cut_age: context.service.get_min_cut_age(context.now),
    };
    hold_value(context, caller, report);
    Ok(())
}

/// Adds the changes of `request` to `entry`, and returns the role that follows `role`.
fn apply_request(
    context: &mut Context,
    RoleRecord { mut role, mut successor }: RoleRecord,
    request: StandbyRequest,
    entry: &mut ImportEntry,
) -> Result<RoleRecord, Error> {
    match (request, &mut role) {
        (StandbyRequest::Claim(claim), Role::Serving) if is_empty(context) => {
            role = Role::Standby(Box::new(create_standby(claim)));
        }
        (StandbyRequest::Claim(claim), Role::Standby(standby))
            if standby.phase == StandbyPhase::Following
                && claim.source == standby.claim.source
                && (claim.session, 0) >= (standby.claim.session, standby.next_sequence) =>
        {
            check_capacity(context)?;
            (standby.claim, standby.next_sequence) = (claim, 0);
            staging::discard_incomplete_records(standby);
            staging::delete_unused_chunks(context.primary.get_state(), standby, entry);
        }
        (StandbyRequest::Release(session), Role::Standby(standby))
            if session == standby.claim.session
                && standby.segments.is_empty()
                && standby.applied_cut.is_none() =>
        {
            role = Role::Serving;
        }
        (StandbyRequest::Stage(stage), Role::Standby(standby))
            if standby.phase == StandbyPhase::Following
                && (stage.session, stage.sequence)
                    == (standby.claim.session, standby.next_sequence) =>
        {
            stage_part(context, standby, &stage, entry)?;
        }
        (StandbyRequest::DiscardBacklog { session, common_cut }, Role::Standby(standby))
            if standby.phase == StandbyPhase::Following && session == standby.claim.session =>
        {
            check_capacity(context)?;
            let state = context.primary.get_state();
            if let Some(cut) = common_cut {
                replay::apply_prefix(state, standby, cut, entry)?;
            }
            if !entry.is_incomplete() {
                staging::discard_backlog(state, standby, common_cut);
            }
            staging::delete_unused_chunks(state, standby, entry);
        }
        (StandbyRequest::Freeze, Role::Standby(standby)) => {
            standby.phase = standby.phase.max(StandbyPhase::Frozen);
        }
        (StandbyRequest::Settle(cut), Role::Standby(standby))
            if standby.phase != StandbyPhase::Following =>
        {
            check_capacity(context)?;
            let state = context.primary.get_state();
            replay::apply_prefix(state, standby, cut, entry)?;
            // The settlement reads the state, which lacks the records of `entry`.
            if standby.phase == StandbyPhase::Frozen && entry.is_empty() {
                replay::settle_cut(context.service.partition, state, standby, cut, entry)?;
            } else if standby.phase == StandbyPhase::Frozen {
                entry.mark_incomplete();
            }
            staging::delete_unused_chunks(state, standby, entry);
        }
        (StandbyRequest::Complete, Role::Promoted(promotion)) => promotion.is_complete = true,
        (StandbyRequest::RecordLoss, Role::Promoted(promotion)) => promotion.is_lossless = false,
        (StandbyRequest::SetFenced(true), Role::Serving | Role::Promoted(_)) => {
            role = Role::Fenced(context.issue_timestamp());
        }
        (StandbyRequest::SetFenced(_), _) if let Some(successor) = successor => {
            return Err(create_invalid_error(format!("cluster {successor} has claimed the fence")));
        }
        (StandbyRequest::SetFenced(false), Role::Fenced(_)) => role = Role::Serving,
        (
            StandbyRequest::ClaimFence { successor: claimant, max_timestamp },
            Role::Fenced(fence),
        ) if *fence <= max_timestamp => {
            successor.get_or_insert(claimant);
        }
        (StandbyRequest::SetSourceAddresses(addresses), Role::Standby(_)) => {
            if addresses.len() > MAX_SOURCE_ADDRESS_BYTES {
                let message = format!("the addresses exceed {MAX_SOURCE_ADDRESS_BYTES} bytes");
                return Err(create_invalid_error(message));
            }
            entry.put_metadata(to_key(SOURCE_ADDRESSES_GROUP), addresses.as_bytes());
        }
        // The request is a repetition or does not apply. The report tells the caller which.
        _ => {}
    }
    Ok(RoleRecord { role, successor })
}

fn stage_part(
    context: &mut Context,
    standby: &mut StandbyState,
    stage: &Stage,
    entry: &mut ImportEntry,
) -> Result<(), Error> {
    check_capacity(context)?;
    if !stage.records.is_empty() {
        check_standby_growth(context)?;
    }
    let state = context.primary.get_state();
    if stage.records.len() > MAX_TRANSACTION_BYTES {
        // A step of the replay can be as large, and the entry must fit a frame.
        entry.mark_incomplete();
    } else if let Some(cut) = stage.common_cut {
        replay::apply_prefix(state, standby, cut, entry)?;
    }
    staging::delete_unused_chunks(state, standby, entry);
    standby.next_sequence += 1;
    staging::append_part(state, standby, stage, context.messenger.view.cluster_version, entry)
}

fn create_standby(claim: Claim) -> StandbyState {
    StandbyState {
        claim,
        next_sequence: 0,
        phase: StandbyPhase::Following,
        segments: Vec::new(),
        applied_cut: None,
        position: None,
        min_timestamp: Default::default(),
        max_source_index: 0,
        client_generation: Default::default(),
    }
}

fn is_empty(context: &Context) -> bool {
    let (state, service) = (context.primary.get_state(), &context.service);
    service.passive_role.is_none()
        && !service.is_awaiting_restore
        && service.feeds.is_none()
        && state.get_intents().is_empty()
        && state.get_decisions().is_empty()
        && !state.has_user_rows()
}

/// Returns the promotion of the settled partition with `state`.
fn prepare_opening(
    state: &PartitionState,
    standby: &StandbyState,
    &Opening { first_index, ref metadata, is_lossless, client_generation }: &Opening,
) -> Result<RoleChange, Error> {
    let cut = (standby.applied_cut.filter(|_| standby.phase == StandbyPhase::Settled))
        .ok_or_else(|| create_invalid_error("the standby partition is not settled"))?;
    if first_index <= standby.max_source_index || first_index >= MAX_FIRST_INDEX {
        return Err(create_invalid_error(format!("first_index {first_index} is out of range")));
    }
    let mut mutations = Vec::new();
    let mut put_metadata = |key: Key, value: &[u8]| append_metadata(&mut mutations, key, value);
    let promotion =
        Promotion { source: standby.claim.source, cut, is_lossless, is_complete: false };
    put_metadata(to_key(ROLE_GROUP), &encode_role(&Role::Promoted(promotion)));
    for (group, value) in
        metadata.encode_records(is_lossless || is_mutated("promotion-assumes-a-fenced-source"))
    {
        put_metadata(to_key(group), &value);
    }
    if client_generation > standby.client_generation {
        let (group, value) = encode_record(SEEN_GENERATION_GROUP, &client_generation);
        put_metadata(to_key(group), &value);
    }
    if is_lossless {
        // A cursor that is older than the barrier counts as suspended.
        for cursor in iterate_current_cursors(state, replay::get_source_data_loss_index(state)) {
            put_metadata(cursor.key, cursor.value);
        }
    }
    for Key { group, sort_key } in replay::iterate_source_keys() {
        Mutation { space: Space::Metadata, group, sort_key, value: None }.write(&mut mutations);
    }
    Ok(RoleChange::Promote(first_index, mutations))
}

/// Returns the barrier with which a fenced partition serves again, without the commits of its successor.
fn prepare_fence_removal(opening: &Opening) -> Result<RoleChange, Error> {
    let &Opening { first_index, ref metadata, client_generation, .. } = opening;
    if first_index >= MAX_FIRST_INDEX {
        return Err(create_invalid_error(format!("first_index {first_index} is out of range")));
    }
    // The caller states that the successor never commits again.
    let mut records = metadata.encode_records(true);
    records.push(encode_record(ROLE_GROUP, &Role::Serving));
    records.push(encode_record(SEEN_GENERATION_GROUP, &client_generation));
    let mut mutations = Vec::new();
    for (group, value) in records {
        append_metadata(&mut mutations, to_key(group), &value);
    }
    Ok(RoleChange::Promote(first_index, mutations))
}

fn append_metadata(mutations: &mut Vec<u8>, Key { group, sort_key }: Key, value: &[u8]) {
    Mutation { space: Space::Metadata, group, sort_key, value: Some(value) }.write(mutations)
}

fn encode_role(role: &Role) -> Vec<u8> {
    let mut value = Vec::new();
    encode(&mut value, role);
    value
}
