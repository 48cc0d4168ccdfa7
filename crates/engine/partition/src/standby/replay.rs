//! Applies the staged records of a standby up to a cut (R32, R61).
//!
//! Rows, keys, outcomes and feeds keep the versions of the source. Its pending intents, and the records that
//! describe its own history, are kept in separate metadata groups, where they have no effect.

use std::collections::BTreeMap;
use std::ops::Bound;

use crate::metadata::{
    AWAITED_RESTORE_GROUP, AWAITING_RESTORE_GROUP, INCOMPLETE_OPENING_GROUP, LOG_READERS_GROUP,
    ROLE_GROUP,
};
use crate::snapshot::{Snapshot, SnapshotError, find_cut_offset};
use stampede_mutation::is_mutated;
use stampede_protocol::client::SOURCE_CLUSTERS_GROUP;
use stampede_protocol::error::Error;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::recovery::{RESTORE_TIME_GROUP, VERSION_CLOCK_GROUP};
use stampede_protocol::standby::{SOURCE_ADDRESSES_GROUP, StandbyPhase, StandbyState};
use stampede_protocol::time::CommitTimestamp;
use stampede_replication::{DATA_LOSS_GROUP, RECOVERY_GROUP, RESTART_GROUP, RESTORE_GROUP};
use stampede_state::{AccessRecord, Intent, LogRecord, PartitionState, write_image_changes};
use stampede_store::{Key, Record};

use crate::standby::create_invalid_error;
use crate::standby::entry::{ImportEntry, STEP_BYTES};
use crate::standby::staging::{CHUNK_GROUP, has_chunks_after, read_entries, replace_records};

/// A step ends with the record that takes its entry past this size. A commit of a few bytes can add as much again.
const MAX_IMPORT_BYTES: usize = 16 << 20;
/// The source's pending intents. The sort key and the version of each is its index.
const SOURCE_INTENT_GROUP: &[u8] = b"standby intents";
/// The source's records of [`LOCAL_GROUPS`]. The sort key of each is its group.
const SOURCE_METADATA_GROUP: &[u8] = b"standby metadata";
/// The metadata that describes a cluster and not its data.
const LOCAL_GROUPS: [&[u8]; 14] = [
    ROLE_GROUP,
    CHUNK_GROUP,
    RECOVERY_GROUP,
    RESTART_GROUP,
    RESTORE_GROUP,
    DATA_LOSS_GROUP,
    SOURCE_CLUSTERS_GROUP,
    VERSION_CLOCK_GROUP,
    RESTORE_TIME_GROUP,
    AWAITING_RESTORE_GROUP,
    AWAITED_RESTORE_GROUP,
    INCOMPLETE_OPENING_GROUP,
    LOG_READERS_GROUP,
    SOURCE_ADDRESSES_GROUP,
];

/// Gives up the cuts below `cut`, and takes one step toward the first entry above it.
pub fn apply_prefix(
    state: &PartitionState,
    standby: &mut StandbyState,
    cut: CommitTimestamp,
    entry: &mut ImportEntry,
) -> Result<(), Error> {
    let index = (standby.find_segment(cut))
        .ok_or_else(|| create_invalid_error(format!("the partition lacks the cut {}", cut.0)))?;
    standby.applied_cut = Some(cut);
    standby.segments.drain(..index);
    let segment = &mut standby.segments[0];
    segment.cuts = segment.cuts.take().map(|cuts| cut..=*cuts.end());
    if segment.needs_reset {
        segment.needs_reset = !entry.delete_records(iterate_imported_records(state), STEP_BYTES);
        // The next step must not find the intents of the earlier segment.
        entry.mark_incomplete();
        return Ok(());
    }
    let records = read_entries(state, segment.offsets.start..segment.cut_offset, STEP_BYTES);
    let prefix_bytes = find_cut_offset(&records, cut)
        .filter(|_| !is_mutated("standby-applies-beyond-the-cut"))
        .unwrap_or(records.len());
    let imported_bytes = import_records(state, &records[..prefix_bytes], entry)
        .ok_or_else(|| create_invalid_error(SnapshotError::Invalid(Space::Intents)))?;
    segment.offsets.start += imported_bytes as u64;
    if prefix_bytes >= STEP_BYTES || imported_bytes < prefix_bytes {
        entry.mark_incomplete();
    }
    Ok(())
}

/// Takes one step to apply the late commits of `cut`, whose prefix is applied, and to drop all other intents and
/// staged records.
///
/// The changes can exceed any entry. So they replace the intents and the staged records, [`apply_prefix`] applies
/// them, and the next call finds nothing left to settle.
pub fn settle_cut(
    partition: PartitionId,
    state: &PartitionState,
    standby: &mut StandbyState,
    cut: CommitTimestamp,
    entry: &mut ImportEntry,
) -> Result<(), Error> {
    standby.segments.truncate(1);
    let segment = &mut standby.segments[0];
    if has_chunks_after(state, segment.offsets.end) {
        // They stem from a later segment or an interrupted call, and the caller deletes them.
        entry.mark_incomplete();
        return Ok(());
    }
    let suffix = read_entries(state, segment.offsets.start..segment.cut_offset, usize::MAX);
    (segment.offsets.start, segment.cuts) = (segment.offsets.end, Some(cut..=cut));

    let range = (Bound::Unbounded, Bound::Unbounded);
    let intents =
        Vec::from_iter(state.get_store(Space::Metadata).scan(SOURCE_INTENT_GROUP, range, false));
    let mut changes = Vec::new();
    let mut snapshot =
        Snapshot::new(partition, standby.max_source_index + 1, standby.claim.reader_id);
    (snapshot.load_excerpt(state, &intents, get_source_data_loss_index(state)))
        .and_then(|()| snapshot.settle_excerpt(state, &suffix, cut, &mut changes))
        .map_err(create_invalid_error)?;
    if intents.is_empty() {
        entry.records.extend(changes);
        standby.phase = StandbyPhase::Settled;
    } else {
        replace_records(segment, &changes, entry);
        intents.iter().for_each(|intent| entry.add_mutation(Space::Metadata, intent.key, None));
        entry.mark_incomplete();
    }
    Ok(())
}

/// Returns the source's metadata record of `group`, which is one of [`LOCAL_GROUPS`].
pub fn get_source_record<'a>(state: &'a PartitionState, group: &[u8]) -> Option<Record<'a>> {
    state.get_store(Space::Metadata).get(Key { group: SOURCE_METADATA_GROUP, sort_key: group })
}

/// Iterates over the keys of all records that [`get_source_record`] can return.
pub fn iterate_source_keys() -> impl Iterator<Item = Key<'static>> {
    LOCAL_GROUPS.into_iter().map(|sort_key| Key { group: SOURCE_METADATA_GROUP, sort_key })
}

/// Returns the index of the source's last restore or lossy recovery, or 0.
pub fn get_source_data_loss_index(state: &PartitionState) -> LogIndex {
    let get_version = |group| get_source_record(state, group).map_or(0, |record| record.version);
    get_version(RESTORE_GROUP).max(get_version(DATA_LOSS_GROUP))
}

fn is_local_record(mutation: Mutation) -> bool {
    mutation.space == Space::Metadata && LOCAL_GROUPS.contains(&mutation.group)
}

/// Iterates over the records that an image replaces.
fn iterate_imported_records(state: &PartitionState) -> impl Iterator<Item = (Space, Record<'_>)> {
    state.iterate_records().filter(|record| !is_local_record(record.mutation)).map(|record| {
        let Mutation { space, group, sort_key, value } = record.mutation;
        let (key, value) = (Key { group, sort_key }, value.unwrap_or_default());
        (space, Record { key, version: record.version, value })
    })
}

/// Adds the effects of the first of the source's `records` to `entry`, and returns their size. Returns `None` if
/// one refers to an unknown intent.
fn import_records(
    state: &PartitionState,
    records: &[u8],
    entry: &mut ImportEntry,
) -> Option<usize> {
    // Most intents end within `records`, and are never stored.
    let (mut new_intents, mut access_bytes) = (BTreeMap::new(), Vec::new());
    let (mut remainder, mut intent_bytes) = (records, 0);
    while !remainder.is_empty() && entry.records.len() + intent_bytes < MAX_IMPORT_BYTES {
        let record @ VersionedMutation { version, mutation } =
            VersionedMutation::read(&mut remainder).ok()?;
        match LogRecord::from_image(mutation)? {
            LogRecord::Intent(payload) => {
                intent_bytes += payload.len();
                new_intents.insert(version, payload);
            }
            resolution @ (LogRecord::Commit(distance) | LogRecord::Abort(distance)) => {
                let index = version.checked_sub(distance)?;
                let payload = new_intents.remove(&index).or_else(|| {
                    let key = Key { group: SOURCE_INTENT_GROUP, sort_key: &index.to_be_bytes() };
                    entry.add_mutation(Space::Metadata, key, None);
                    Some(state.get_store(Space::Metadata).get(key)?.value)
                })?;
                if let LogRecord::Commit(_) = resolution {
                    access_bytes.clear();
                    AccessRecord::iterate(Intent::decode_accesses(payload))
                        .filter(|access| access.kind.is_write())
                        .for_each(|access| access.write(&mut access_bytes));
                    write_image_changes(version, &access_bytes, &mut entry.records);
                }
            }
            LogRecord::Decision(_) | LogRecord::Completion(_) | LogRecord::Timestamp(_) => {}
            LogRecord::Mutation(Mutation { space: Space::Intents | Space::Decisions, .. }) => {
                return None;
            }
            _ if is_local_record(mutation) => {
                let mutation =
                    Mutation { group: SOURCE_METADATA_GROUP, sort_key: mutation.group, ..mutation };
                VersionedMutation { version, mutation }.write(&mut entry.records);
            }
            _ => record.write(&mut entry.records),
        }
    }
    for (version, payload) in new_intents {
        let (space, group, sort_key) =
            (Space::Metadata, SOURCE_INTENT_GROUP, &version.to_be_bytes());
        let mutation = Mutation { space, group, sort_key, value: Some(payload) };
        VersionedMutation { version, mutation }.write(&mut entry.records);
    }
    Some(records.len() - remainder.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_ends_at_its_size_limit_even_within_an_entry_of_the_source() {
        let (mut records, value) = (Vec::new(), vec![0; MAX_IMPORT_BYTES / 2]);
        for group in [b"a", b"b", b"c"] {
            let mutation =
                Mutation { space: Space::Rows, group, sort_key: &[], value: Some(&value) };
            VersionedMutation { version: 7, mutation }.write(&mut records);
        }
        let mut entry = ImportEntry::new(1);
        let imported_bytes = import_records(&PartitionState::new(0), &records, &mut entry);
        assert_eq!(imported_bytes, Some(records.len() / 3 * 2));
        assert!(entry.records == records[..records.len() / 3 * 2]);
    }
}
