//! The manifests of a chain, which list its objects and its cuts.

use std::ops::RangeInclusive;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stampede_protocol::frame::decode;
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::time::CommitTimestamp;

use super::location::{Chain, Location, create_damage_error};
use crate::BackupError;
use crate::capture::{Cut, PartitionPosition, ResumePosition};

/// Each manifest whose sequence number is a multiple of this lists the positions of all partitions.
pub(super) const FULL_POSITION_PERIOD: u64 = 64;

/// What holds for a whole chain, up to one manifest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ChainSummary {
    pub cluster: ClusterInfo,
    /// The first and the last timestamp that can be restored, once the base is complete.
    pub timestamps: Option<[CommitTimestamp; 2]>,
    /// The size of the events up to the first cut, before compression.
    pub base_bytes: u64,
    /// That of the later events.
    pub change_bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub sequence: u64,
    /// The checksum of the previous manifest, or 0. It excludes the manifests of other backups.
    pub previous_checksum: u64,
    pub summary: ChainSummary,
    /// The checksums of the objects with the next events, in order.
    pub object_checksums: Vec<u64>,
    /// The last cut among those events, and the number of them that precede it.
    pub cut: Option<(Cut, u64)>,
    pub reader_id: u64,
    pub min_timestamp: CommitTimestamp,
    /// The partitions whose position has changed since the previous manifest.
    pub positions: Vec<(u16, Option<PartitionPosition>)>,
}

/// The state of a chain after its last manifest.
#[derive(Clone)]
pub(super) struct ChainEnd {
    pub next_sequence: u64,
    pub checksum: u64,
    pub summary: ChainSummary,
    pub position: ResumePosition,
}

/// Reads the manifests `sequences` of `chain`, each with its checksum. Fails at one that does not continue
/// its predecessor.
pub(super) fn read_manifests(
    location: &Location,
    chain: Chain,
    sequences: RangeInclusive<u64>,
) -> impl Stream<Item = Result<(Manifest, u64), BackupError>> + Unpin {
    let read_manifest = move |sequence| async move {
        (sequence, location.read_object(chain.locate_manifest(sequence)).await)
    };
    let objects =
        stream::iter(sequences).map(read_manifest).buffered(FULL_POSITION_PERIOD as usize);
    let mut previous_checksum = None;
    objects.map(move |(sequence, object)| {
        let ((content, checksum), path) = (object?, chain.locate_manifest(sequence));
        let manifest: Manifest =
            decode(&content).map_err(|_| create_damage_error(&path, "is no manifest"))?;
        if manifest.sequence != sequence
            || previous_checksum
                .replace(checksum)
                .is_some_and(|previous| previous != manifest.previous_checksum)
        {
            return Err(create_damage_error(
                &path,
                "or the one before it is a copy from elsewhere",
            ));
        }
        Ok((manifest, checksum))
    })
}

/// Returns the end of `chain`, or `None` if it has no manifest.
pub(super) async fn read_chain_end(
    location: &Location,
    chain: Chain,
) -> Result<Option<ChainEnd>, BackupError> {
    let last_sequence = location.find_last_sequence(chain).await?;
    location.check_chain_end(chain, last_sequence).await?;
    let Some(last_sequence) = last_sequence else { return Ok(None) };
    let first_sequence = last_sequence - last_sequence % FULL_POSITION_PERIOD;
    let manifests: Vec<_> =
        read_manifests(location, chain, first_sequence..=last_sequence).try_collect().await?;
    let &(Manifest { summary, reader_id, min_timestamp, .. }, checksum) =
        &manifests[manifests.len() - 1];
    let mut position = ResumePosition {
        min_timestamp,
        ..ResumePosition::new(reader_id, summary.cluster.partition_count)
    };
    for &(partition, changed) in manifests.iter().flat_map(|(manifest, _)| &manifest.positions) {
        if let Some(stored) = position.partitions.get_mut(usize::from(partition)) {
            *stored = changed;
        }
    }
    Ok(Some(ChainEnd { next_sequence: last_sequence + 1, checksum, summary, position }))
}
