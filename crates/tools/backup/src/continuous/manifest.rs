//! The manifests of a chain, which list its objects and its cuts.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stampede_protocol::frame::{decode, read_trailing_field};
use stampede_protocol::id::{ClusterId, LogIndex, PartitionId};
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::time::CommitTimestamp;

use super::location::{Chain, Location, create_damage_error};
use crate::BackupError;
use crate::capture::{Cut, PartitionPosition, ResumePosition};

/// Each manifest whose sequence number is a multiple of this lists the positions of all partitions.
pub(super) const FULL_POSITION_PERIOD: u64 = 64;
/// The size of the events at which release 0.2.0 counted a manifest as full.
const LEGACY_FULL_BYTES: u64 = 256 << 20;

/// The log entries of each partition, in the order of their events. The range of an image starts at 0.
pub(super) type EntryRanges = BTreeMap<PartitionId, Vec<RangeInclusive<LogIndex>>>;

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

impl ChainSummary {
    pub fn count_bytes(&self) -> u64 {
        self.base_bytes.saturating_add(self.change_bytes)
    }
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
    /// The entries that the objects hold. A manifest of release 0.2.0 ends before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub entries: Option<EntryRanges>,
    /// The wall clock of the writer, for a copy that has lost its modification times. Release 0.2.0 omits it.
    #[serde(deserialize_with = "read_trailing_field")]
    pub unix_time: Option<Duration>,
}

impl Manifest {
    /// Returns whether the positions may be ahead of the objects, as in a full manifest of release 0.2.0.
    /// The earlier manifests have events of `previous_bytes`.
    pub fn may_omit_entries(&self, previous_bytes: u64) -> bool {
        self.entries.is_none()
            && self.summary.count_bytes().saturating_sub(previous_bytes) >= LEGACY_FULL_BYTES
    }
}

/// The state of a chain after its last manifest.
#[derive(Clone)]
pub(super) struct ChainEnd {
    pub next_sequence: u64,
    pub checksum: u64,
    pub summary: ChainSummary,
    pub position: ResumePosition,
    /// See [`Manifest::may_omit_entries`].
    pub may_omit_entries: bool,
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

/// Reads the manifest `sequence` of `chain`.
pub(super) async fn read_manifest(
    location: &Location,
    chain: Chain,
    sequence: u64,
) -> Result<Manifest, BackupError> {
    let manifest = read_manifests(location, chain, sequence..=sequence).try_next().await?;
    Ok(manifest.expect("the range is not empty").0)
}

/// Returns the earliest [`Manifest::unix_time`] among the intact manifests of `chain` from `first_sequence` on.
pub(super) async fn find_earliest_writer_time(
    location: &Location,
    chain: Chain,
    first_sequence: u64,
) -> Result<Option<Duration>, BackupError> {
    let last_sequence = location.find_last_sequence(chain).await?.unwrap_or_default();
    let mut manifests = stream::iter(first_sequence..=last_sequence)
        .map(|sequence| read_manifest(location, chain, sequence))
        .buffer_unordered(FULL_POSITION_PERIOD as usize);
    let mut earliest_time = None;
    while let Some(manifest) = manifests.next().await {
        let unix_time = match manifest {
            Err(BackupError::Damaged(_)) => continue,
            manifest => manifest?.unix_time,
        };
        earliest_time = earliest_time.into_iter().chain(unix_time).min();
    }
    Ok(earliest_time)
}

/// Returns the cluster of those `chains` whose first manifest is intact. Fails if they differ.
pub(super) async fn read_cluster_id(
    location: &Location,
    chains: &[Chain],
) -> Result<Option<ClusterId>, BackupError> {
    let read_owner = |chain| async move { (chain, read_manifest(location, chain, 0).await) };
    let mut manifests =
        stream::iter(chains.to_vec()).map(read_owner).buffered(FULL_POSITION_PERIOD as usize);
    let mut first_owner = None;
    while let Some((chain, manifest)) = manifests.next().await {
        let id = match manifest {
            Err(BackupError::Damaged(_)) => continue,
            manifest => manifest?.summary.cluster.id,
        };
        let (first_chain, first_id) = *first_owner.get_or_insert((chain, id));
        if id != first_id {
            let owners = (format!("{first_id} in {first_chain}"), format!("{id} in {chain}"));
            return Err(BackupError::MixedClusters(owners.0, owners.1));
        }
    }
    Ok(first_owner.map(|(_, id)| id))
}

/// Returns the end of `chain`, or `None` if it has no manifest.
pub(super) async fn read_chain_end(
    location: &Location,
    chain: Chain,
) -> Result<Option<ChainEnd>, BackupError> {
    let last_sequence = location.find_last_sequence(chain).await?;
    location.check_chain_end(chain, last_sequence).await?;
    let Some(last_sequence) = last_sequence else { return Ok(None) };
    let previous_sequence = last_sequence.saturating_sub(1);
    let first_sequence = previous_sequence - previous_sequence % FULL_POSITION_PERIOD;
    let manifests: Vec<_> =
        read_manifests(location, chain, first_sequence..=last_sequence).try_collect().await?;
    let (&(ref last, checksum), earlier) = manifests.split_last().expect("the range is not empty");
    let Manifest { summary, reader_id, min_timestamp, .. } = *last;
    let may_omit_entries = last
        .may_omit_entries(earlier.last().map_or(0, |(previous, _)| previous.summary.count_bytes()));
    let mut position = ResumePosition {
        min_timestamp,
        ..ResumePosition::new(reader_id, summary.cluster.partition_count)
    };
    for &(partition, changed) in manifests.iter().flat_map(|(manifest, _)| &manifest.positions) {
        if let Some(stored) = position.partitions.get_mut(usize::from(partition)) {
            *stored = changed;
        }
    }
    Ok(Some(ChainEnd {
        next_sequence: last_sequence + 1,
        checksum,
        summary,
        position,
        may_omit_entries,
    }))
}
