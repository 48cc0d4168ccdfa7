//! The metadata record of a log's restart elections, which identifies a group from old disks (R36).

use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::{ClusterId, LogIndex};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::recovery::{RestartElection, RestartHistory};
use stampede_state::PartitionState;
use stampede_store::Key;

use crate::recovery_history::RECORD_TAG;
use crate::{Context, PrimaryHandle, View, get_restore_index};

/// The group of the metadata record that each restart election and each `recover --trust-disks` writes.
pub const RESTART_GROUP: &[u8] = b"restart elections";

fn get_cluster_id(view: View<'_>) -> Option<ClusterId> {
    view.cluster.cluster.as_ref().map(|cluster| cluster.id)
}

/// Returns the restart elections that `state` includes.
pub(crate) fn read_restart_history(state: &PartitionState, view: View<'_>) -> RestartHistory {
    let record = state.get_store(Space::Metadata).get(Key { group: RESTART_GROUP, sort_key: &[] });
    // A standby of version 0.2.0 copies the record of its source, whose indexes are those of another log.
    let mut history = match record.map(|record| decode(record.value)) {
        Some(Ok((RECORD_TAG, cluster_id, history))) if get_cluster_id(view) == cluster_id => {
            history
        }
        _ => RestartHistory::default(),
    };
    // A restore replaces the record.
    history.floor_index = history.floor_index.max(get_restore_index(state));
    history
}

/// Returns the value of the record for an election that this process has won with a log that ends before `index`.
pub(crate) fn encode_restart_record(
    state: &PartitionState,
    index: LogIndex,
    view: View<'_>,
) -> Vec<u8> {
    let mut history = read_restart_history(state, view);
    let (winner, max_timestamp) = (view.turn.member.incarnation, state.get_max_timestamp());
    history.record_election(RestartElection { index, winner, max_timestamp });
    let mut value = Vec::new();
    encode(&mut value, &(RECORD_TAG, get_cluster_id(view), history));
    value
}

/// Logs the restart election that `primary` has won.
pub(crate) fn log_restart_election(mut primary: PrimaryHandle<'_>, context: &Context<'_>) {
    let value =
        encode_restart_record(primary.get_state(), primary.get_next_index(), context.get_view());
    let (space, group) = (Space::Metadata, RESTART_GROUP);
    primary.open_entry().write_mutation(Mutation {
        space,
        group,
        sort_key: &[],
        value: Some(&value),
    });
    primary.finish_entry();
}
