//! The requests with which an operator inspects replicas, forces a recovery and restores a backup.

mod history;
mod restarts;

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::history::{RecoveryHistory, RecoveryId};
pub use self::restarts::{RestartDivergence, RestartElection, RestartHistory};
use crate::client::SOURCE_CLUSTERS_GROUP;
use crate::frame::read_trailing_field;
use crate::frame::{decode, encode};
use crate::id::{ClusterId, Epoch, Lineage, LogIndex, LogPosition, ServerId};
use crate::limits::REPLICA_COUNT;
use crate::membership::{Configuration, Member};
use crate::time::CommitTimestamp;

/// The group of the metadata record in which a restore stores [`ReplicaStatus::version_clock_offset`].
pub const VERSION_CLOCK_GROUP: &[u8] = b"version clock";
/// The group of the metadata record in which a restore stores its Unix time in milliseconds.
pub const RESTORE_TIME_GROUP: &[u8] = b"restore time";
/// The group of the metadata record with a client generation, up to which every skip is recorded. A restore and a
/// promotion write the generation at which the partition continues.
pub const SEEN_GENERATION_GROUP: &[u8] = b"seen_generation";
/// The group of the metadata record that bounds the time of the UUID keys that a source of the cluster may have
/// committed, in Unix milliseconds (R67). A backup and a standby copy it.
pub const SOURCE_END_GROUP: &[u8] = b"source end";
/// The bound while such a source may still commit.
pub const UNKNOWN_SOURCE_END_MS: u64 = u64::MAX;

/// What the last restore or promotion has recorded in a partition. Without one, all fields are empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RestoreMetadata {
    /// The clusters that the partition descends from, the oldest first. After a forced unfence, the last one is the
    /// partition's own (R38).
    pub source_clusters: Vec<ClusterId>,
    /// See [`ReplicaStatus::version_clock_offset`].
    pub version_clock_offset: u64,
    /// The time of the restore.
    pub unix_ms: u64,
}

impl RestoreMetadata {
    /// `get_value` returns the value of the metadata record of a group, which is empty if there is none.
    pub fn from_records<'a>(get_value: impl Fn(&[u8]) -> &'a [u8]) -> Self {
        Self {
            source_clusters: decode(get_value(SOURCE_CLUSTERS_GROUP)).unwrap_or_default(),
            version_clock_offset: decode(get_value(VERSION_CLOCK_GROUP)).unwrap_or_default(),
            unix_ms: decode(get_value(RESTORE_TIME_GROUP)).unwrap_or_default(),
        }
    }

    /// Returns the group and the value of each metadata record of a partition that continues its source.
    pub fn encode_records(&self, is_source_fenced: bool) -> Vec<(&'static [u8], Vec<u8>)> {
        let mut records = vec![
            encode_record(SOURCE_CLUSTERS_GROUP, &self.source_clusters),
            encode_record(VERSION_CLOCK_GROUP, &self.version_clock_offset),
            encode_record(RESTORE_TIME_GROUP, &self.unix_ms),
        ];
        if !is_source_fenced {
            records.push(encode_record(SOURCE_END_GROUP, &UNKNOWN_SOURCE_END_MS));
        }
        records
    }
}

/// Returns `group` and the encoding of `value`.
pub fn encode_record(group: &'static [u8], value: &impl Serialize) -> (&'static [u8], Vec<u8>) {
    let mut bytes = Vec::new();
    encode(&mut bytes, value);
    (group, bytes)
}

/// No restore has this bit in its id. Until its backup is known, a partition awaits the id of a command with this
/// bit, or the bit alone after `init --for-restore`.
pub const RESTORE_COMMAND_BIT: u64 = 1 << 63;

/// What a restore would find in a partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RestoreReadiness {
    /// Whether the partition refuses requests until it is restored.
    pub is_awaiting_restore: bool,
    /// Whether it retains the outcome of a committed write other than a key's failure.
    pub has_commits: Option<bool>,
    /// The restore that it awaits.
    pub awaited_id: Option<u64>,
}

/// A request to one replica. Each is answered with the resulting [`ReplicaStatus`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicaRequest {
    /// Changes nothing.
    Inspect,
    /// Starts an election that the replicas would not hold by themselves. The client repeats the
    /// request until the replica has won.
    ForceElection(ForcedElection),
}

/// An election under weaker assumptions than the replicas can verify.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedElection {
    /// The lowest index for the winner's first entry. It is above every version that a client may
    /// have read from a commit that is lost.
    pub first_index: LogIndex,
    /// Whose votes win the election.
    pub quorum: ForcedQuorum,
    /// The clock of the command. Of two conflicting recoveries, a later plan proposes the later one.
    pub unix_time: Duration,
}

/// The voters of a [`ForcedElection`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForcedQuorum {
    /// These processes vote in place of the earlier members on their servers. Winning takes a
    /// majority of each half of the candidate's configuration, all with state.
    TrustedDisks(SmallVec<[Member; 4]>),
    /// A majority of `voters` adopts the candidate's log, whatever their own logs hold.
    NewLineage {
        /// Above the lineage of every epoch that a replica of the partition reports.
        lineage: Lineage,
        /// The new members. The addressed replica is one of them.
        voters: [Member; REPLICA_COUNT],
        /// The recoveries that the inspected replicas know of. Only their copies may be replaced (R22).
        superseded_recoveries: BTreeSet<RecoveryId>,
    },
}

impl ForcedQuorum {
    /// Returns the processes that are asked to vote.
    pub fn get_voters(&self) -> &[Member] {
        match self {
            Self::TrustedDisks(voters) => voters,
            Self::NewLineage { voters, .. } => voters,
        }
    }
}

/// One step of replacing an empty partition by an image. Each is answered with a [`ReplicaStatus`].
///
/// A primary that does not know the stream refuses with `cancelled`, and the client starts over.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RestoreRequest<'a> {
    /// A number that is new for each image that the client sends. The restored partition keeps it.
    pub stream_id: u64,
    /// The number of earlier requests of the stream. A repeated request has no effect.
    pub sequence: u64,
    /// The content.
    #[serde(borrow)]
    pub part: RestorePart<'a>,
}

impl RestoreRequest<'_> {
    /// The low bits of a stream id, which differ between the streams of one restore.
    pub const RANDOM_BIT_COUNT: u32 = 24;

    /// Returns the bits of the stream id that all streams of one restore share.
    pub fn get_restore_id(&self) -> u64 {
        self.stream_id >> Self::RANDOM_BIT_COUNT
    }
}

/// The content of a [`RestoreRequest`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum RestorePart<'a> {
    /// Concatenated [`VersionedMutation`](crate::mutation::VersionedMutation)s.
    Records(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The image is complete. The primary wins a new epoch, and installs the image above the index
    /// of this position. The answer waits until a quorum holds the image.
    End(LogPosition),
}

/// The state of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The process that holds the replica.
    pub member: Member,
    /// The highest epoch that the replica has seen.
    pub epoch: Epoch,
    /// The primary that the replica follows or is, if that primary is responsive.
    pub primary: Option<ServerId>,
    /// The newest configuration in the log, or `None` if the server holds no copy.
    pub configuration: Option<Configuration>,
    /// Whether the replica may have forgotten a vote or an acknowledged entry.
    pub is_no_state: bool,
    /// The last entry of the log, or the position of a tombstone.
    pub last: LogPosition,
    /// The last entry that the replica knows to be committed.
    pub committed: LogPosition,
    /// The number of rows, or 0 if all of them are idempotency keys.
    pub row_count: u64,
    /// The number of prepared transactions whose outcome the replica has not applied.
    pub intent_count: u64,
    /// The memory that the replicated state occupies.
    pub byte_count: u64,
    /// The [`RestoreRequest::stream_id`] of the last restore that the log includes.
    pub restore_stream_id: Option<u64>,
    /// The forced recoveries behind the log.
    pub recovery_history: RecoveryHistory,
    /// The wall clock of the server's host, if it reports one. With the agreed time (R70), one clock could get
    /// several votes in a command's median.
    pub unix_time: Option<Duration>,
    /// The first log index of the last restore, minus its Unix time in microseconds.
    pub version_clock_offset: Option<u64>,
    /// At least the timestamp of every commit in the state.
    pub max_timestamp: CommitTimestamp,
    /// See [`Vote::may_be_left_out`](crate::replication::Vote::may_be_left_out).
    pub may_be_left_out: bool,
    /// The recoveries outside of the log that this process has compared it with (R22).
    pub observed_recoveries: BTreeSet<RecoveryId>,
    /// The restart elections that the state includes (R36).
    #[serde(
        deserialize_with = "read_trailing_field",
        skip_serializing_if = "RestartHistory::is_empty"
    )]
    pub restart_history: Box<RestartHistory>,
}
