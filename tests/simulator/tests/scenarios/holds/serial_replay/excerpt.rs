//! Settles a cut as a promotion does, through an excerpt of the state (R62).

use std::ops::Bound;

use stampede_backup::capture::CaptureEvent;
use stampede_partition::snapshot::{Snapshot, find_cut_offset};
use stampede_protocol::id::PartitionId;
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::time::CommitTimestamp;
use stampede_sim::operator::CaptureDriver;
use stampede_state::PartitionState;

const INTENT_GROUP: &[u8] = b"source intents";

/// Returns the state of `partition` at `cut`.
pub fn settle_excerpt(
    capture: &CaptureDriver,
    partition: PartitionId,
    cut: CommitTimestamp,
) -> PartitionState {
    let (mut state, mut log) = (PartitionState::new(0), Vec::new());
    for event in &capture.events {
        match event {
            CaptureEvent::ImageStarted(id) if *id == partition => {
                (state, log) = (PartitionState::new(0), Vec::new())
            }
            CaptureEvent::Image(id, records) if *id == partition => {
                state.apply_image_records(records).unwrap()
            }
            CaptureEvent::Log(id, records) if *id == partition => log.extend(records),
            // A later image may be above `cut`.
            CaptureEvent::Cut(last) if (last.min_timestamp..=last.timestamp).contains(&cut) => {
                break;
            }
            _ => {}
        }
    }
    let (prefix, suffix) = log.split_at(find_cut_offset(&log, cut).unwrap_or(log.len()));
    state.apply_image_records(prefix).unwrap();
    for (version, payload) in state.take_intents().iterate() {
        let (space, sort_key) = (Space::Metadata, &version.to_be_bytes());
        let mutation = Mutation { space, group: INTENT_GROUP, sort_key, value: Some(payload) };
        state.apply_record(VersionedMutation { version, mutation });
    }
    let range = (Bound::Unbounded, Bound::Unbounded);
    let intents = Vec::from_iter(state.get_store(Space::Metadata).scan(INTENT_GROUP, range, false));
    let last_index = VersionedMutation::iterate(&log).flatten().map(|record| record.version).max();
    let (mut snapshot, mut changes) =
        (Snapshot::new(partition, last_index.unwrap_or_default() + 1, 0), Vec::new());
    snapshot.load_excerpt(&state, &intents, 0).unwrap();
    snapshot.settle_excerpt(&state, suffix, cut, &mut changes).unwrap();
    state.apply_image_records(&changes).unwrap();
    state
}
