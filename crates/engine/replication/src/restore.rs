//! Replacing an empty partition by the image of a backup.
//!
//! The primary stages the image like a fetched one, wins the next epoch (R19), and installs the image
//! as the first position of that epoch. The followers find no common log position, and copy it.
//!
//! Until a quorum holds the barrier after it, the image is like any uncommitted entry: a primary
//! that is elected without it abandons it. Unlike an entry, it can only be undone by another image.
//!
//! The copies of a standby already have their records, so its promotion needs only such an election.

use std::ops::Bound;

use stampede_mutation::is_mutated;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::decode;
use stampede_protocol::id::LogIndex;
use stampede_protocol::membership::Configuration;
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::recovery::{RestorePart, RestoreRequest, VERSION_CLOCK_GROUP};
use stampede_protocol::replication::ElectionKind;
use stampede_state::PartitionState;
use stampede_store::Key;

use crate::election::{Candidate, MAX_FIRST_INDEX, Purpose};
use crate::local_copy::{RECOVERY_GROUP, RESTORE_GROUP};
use crate::primary::Primary;
use crate::{Context, LocalCopy, Replica};

/// The group of the metadata record that the barrier of a lossy recovery writes. Only its version is read.
pub const DATA_LOSS_GROUP: &[u8] = b"data loss";
/// The group of the records that keep the data loss index of the intents that survive a lossy recovery. The
/// sort key is the index of its barrier, big-endian, and the value is the data loss index before it.
pub(crate) const EARLIER_DATA_LOSS_GROUP: &[u8] = b"earlier data loss";

/// Returns the id of the stream that last restored the partition, if any has.
pub fn get_restore_stream_id(state: &PartitionState) -> Option<u64> {
    let record = state.get_store(Space::Metadata).get(Key { group: RESTORE_GROUP, sort_key: &[] });
    record?.value.try_into().ok().map(u64::from_le_bytes)
}

/// Returns the log index of the last restore of the partition, or 0.
pub fn get_restore_index(state: &PartitionState) -> LogIndex {
    let record = state.get_store(Space::Metadata).get(Key { group: RESTORE_GROUP, sort_key: &[] });
    record.map_or(0, |record| record.version)
}

pub(crate) fn get_version_clock_offset(state: &PartitionState) -> Option<u64> {
    let key = Key { group: VERSION_CLOCK_GROUP, sort_key: &[] };
    decode(state.get_store(Space::Metadata).get(key)?.value).ok()
}

/// Returns the log index of the last restore or lossy recovery of the partition, or 0.
pub fn get_data_loss_index(state: &PartitionState) -> LogIndex {
    let record =
        state.get_store(Space::Metadata).get(Key { group: DATA_LOSS_GROUP, sort_key: &[] });
    record.map_or(0, |record| record.version).max(get_restore_index(state))
}

/// Returns what [`get_data_loss_index`] was at `intent_index`, if a lossy recovery has changed it since.
#[cold]
pub fn find_earlier_data_loss_index(
    state: &PartitionState,
    intent_index: LogIndex,
) -> Option<LogIndex> {
    let start = intent_index.to_be_bytes();
    let range = (Bound::Excluded(&start[..]), Bound::Unbounded);
    let record =
        state.get_store(Space::Metadata).scan(EARLIER_DATA_LOSS_GROUP, range, false).next();
    record?.value.try_into().ok().map(LogIndex::from_le_bytes)
}

/// Takes one step of a restore on the serving primary `replica`. The caller has checked that the
/// partition is empty and that the records are valid. After the last step the replica is a candidate.
pub fn apply_restore_request(
    replica: &mut Replica,
    request: &RestoreRequest<'_>,
    context: &mut Context<'_>,
) -> Result<(), Error> {
    let copy = &mut replica.copy;
    let epoch = copy.get_epoch();
    if !copy.receiver.admit_restore_request(request, epoch, &copy.records, context)? {
        return Ok(());
    }
    let result = match request.part {
        RestorePart::Records(records) => copy.receiver.stage_records(records, context),
        RestorePart::End(position) => {
            start_election(replica, request.stream_id, position.index, context)
        }
    };
    if result.is_err() {
        replica.copy.cancel_fetch(context);
    }
    result
}

/// Completes the staged image, and campaigns to install it above `source_index`.
fn start_election(
    Replica { consensus, copy }: &mut Replica,
    stream_id: u64,
    source_index: LogIndex,
    context: &mut Context<'_>,
) -> Result<(), Error> {
    if source_index >= MAX_FIRST_INDEX {
        let message = format!("log index {source_index} is out of range");
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    let index = source_index.max(copy.log.finish_entry()) + 1;
    let value = stream_id.to_le_bytes();
    let mutation = Mutation {
        space: Space::Metadata,
        group: RESTORE_GROUP,
        sort_key: &[],
        value: Some(&value),
    };
    let mut record = Vec::new();
    VersionedMutation { version: index, mutation }.write(&mut record);
    copy.receiver.stage_records(&record, context)?;
    consensus.step_down(copy, context);
    let candidate = Candidate {
        purpose: Purpose::Restore(index),
        ..Candidate::new(ElectionKind::Ordinary, copy)
    };
    consensus.start_election(candidate, copy, context);
    Ok(())
}

/// Makes the serving primary `replica` campaign for a barrier at `first_index` or above, which counts as a
/// restore and writes the encoded `mutations` (R62).
pub fn start_promotion(
    Replica { consensus, copy }: &mut Replica,
    first_index: LogIndex,
    mutations: Vec<u8>,
    context: &mut Context<'_>,
) {
    consensus.step_down(copy, context);
    let candidate = Candidate {
        purpose: Purpose::Promotion(first_index, mutations),
        ..Candidate::new(ElectionKind::Ordinary, copy)
    };
    consensus.start_election(candidate, copy, context);
}

/// Appends the barrier of the election of [`start_promotion`].
pub(crate) fn append_promotion_barrier(
    primary: &mut Primary,
    first_index: LogIndex,
    mut mutations: &[u8],
    configuration: Configuration,
    copy: &mut LocalCopy,
    context: &mut Context<'_>,
) {
    let create_record =
        |group, value| Mutation { space: Space::Metadata, group, sort_key: &[], value };
    // The first record of a barrier that skips indexes is the recovery history.
    let history =
        copy.state.get_store(Space::Metadata).get(Key { group: RECOVERY_GROUP, sort_key: &[] });
    let (history, stream_id) = (history.map(|record| record.value.to_vec()), 0_u64.to_le_bytes());
    let mut records = vec![
        create_record(RECOVERY_GROUP, history.as_deref()),
        create_record(RESTORE_GROUP, Some(&stream_id)),
    ];
    if is_mutated("promotion-is-no-restore") {
        records.pop();
    }
    records.extend(std::iter::from_fn(|| Mutation::read(&mut mutations)));
    primary.append_skipping_barrier(first_index, &records, configuration, copy, context);
}
