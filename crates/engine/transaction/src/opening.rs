//! What the entry that opens a restored, promoted or recovered partition says about the lost commits (R33).
//!
//! The floors follow from that entry, so they need neither the primary's clock nor the rest of the command.

use stampede_partition::metadata::{
    INCOMPLETE_OPENING_GROUP, SEEN_GENERATION_GROUP, delete_record, read_metadata, to_key,
    write_metadata,
};
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_protocol::recovery::RESTORE_TIME_GROUP;
use stampede_protocol::standby::OpeningCause;
use stampede_replication::{
    RECOVERY_GROUP, get_data_loss_index, get_recovery_time, get_restore_index,
};
use stampede_state::PartitionState;

use crate::context::Context;

/// Returns the version of the metadata record `group`, or 0.
pub(crate) fn get_record_version(state: &PartitionState, group: &[u8]) -> LogIndex {
    state.get_store(Space::Metadata).get(to_key(group)).map_or(0, |record| record.version)
}

/// Returns the Unix time that the command of the last restore, promotion or forced recovery has stated.
pub(crate) fn read_opening_time_ms(state: &PartitionState) -> Option<u64> {
    if get_record_version(state, RECOVERY_GROUP) > get_restore_index(state) {
        return get_recovery_time(state).map(|time| time.as_millis() as u64);
    }
    read_metadata(state, RESTORE_TIME_GROUP)
}

/// Raises the cached client generation to that of the opening, which a restart may have undone.
pub(crate) fn adopt_opening_generation(context: &mut Context) {
    let seen =
        read_metadata(context.primary.get_state(), SEEN_GENERATION_GROUP).unwrap_or_default();
    let generation = &mut context.messenger.view.client_generation;
    *generation = generation.map(|current| current.max(seen));
}

/// Adds to the open entry that the command has steps left, which its repetition must take.
pub(crate) fn record_incomplete_opening(context: &mut Context) {
    write_metadata(&mut context.primary, INCOMPLETE_OPENING_GROUP, &());
}

/// Logs that the command has ended.
pub(crate) fn complete_opening(context: &mut Context) {
    if get_record_version(context.primary.get_state(), INCOMPLETE_OPENING_GROUP) > 0 {
        delete_record(&mut context.primary, Space::Metadata, to_key(INCOMPLETE_OPENING_GROUP));
        context.finish_entry();
    }
}

/// Returns what has last opened the serving partition, unless that command has ended.
pub(crate) fn find_incomplete_opening(context: &Context) -> Option<OpeningCause> {
    let (state, service) = (context.primary.get_state(), &context.service);
    let loss_index = get_data_loss_index(state);
    let is_incomplete = service.outcomes.has_unrecorded_loss()
        || get_record_version(state, INCOMPLETE_OPENING_GROUP) > loss_index;
    let is_recovered = loss_index > get_restore_index(state);
    (is_incomplete && service.passive_role.is_none()).then_some(if is_recovered {
        OpeningCause::Recovery
    } else {
        OpeningCause::Restore
    })
}
