//! The requests that fill and promote a standby cluster, and that fence its source (R61 to R63).

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::cluster_version::ClusterVersion;
use crate::id::{ClientGeneration, ClusterId, LogIndex};
use crate::log_read::{Cut, PartitionPosition};
use crate::recovery::RestoreMetadata;
use crate::time::CommitTimestamp;

/// The message with which a standby refuses a transaction.
pub const STANDBY_REFUSAL_MESSAGE: &str =
    "the cluster is a standby, and refuses reads and writes until `stampede standby promote`";

/// The group of the metadata record of [`StandbyRequest::SetSourceAddresses`].
pub const SOURCE_ADDRESSES_GROUP: &[u8] = b"source addresses";

/// A request to the primary of one partition. Each can be repeated, and is answered with a [`RoleReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StandbyRequest<'a> {
    /// Changes nothing.
    Inspect,
    /// Makes an empty partition a standby, or takes a standby over from a lower session.
    Claim(Claim),
    /// Undoes the claim of this session, if the partition has staged nothing.
    Release(u64),
    /// Stores records of the source, and applies earlier ones.
    Stage(#[serde(borrow)] Stage<'a>),
    /// Refuses all further claims and records, so that the partition's cuts are final.
    Freeze,
    /// Makes the state of a frozen partition that of the source at this cut.
    Settle(CommitTimestamp),
    /// Makes a settled partition serve, as after a restore.
    Open(Opening),
    /// Records that all partitions of a promotion, a restore or a lossy recovery are open, and have raised their
    /// key floors.
    Complete,
    /// Makes a serving partition refuse all transactions, or ends that. A claimed fence refuses both.
    SetFenced(bool),
    /// Makes an unclaimed fence permanent, and names the one cluster that may continue the partition.
    ClaimFence {
        /// See [`RoleReport::successor`].
        successor: ClusterId,
        /// The timestamp of the fence that the caller has seen. A later fence is not claimed.
        max_timestamp: CommitTimestamp,
    },
    /// Ends the fence, even if it is claimed, and opens the partition as after a restore.
    RemoveFence {
        /// The timestamp of the fence that the caller has seen. A later fence stays.
        max_timestamp: CommitTimestamp,
        /// How the partition continues. [`Opening::is_lossless`] has no effect.
        opening: Opening,
    },
    /// Stores the connection string of a standby's source.
    SetSourceAddresses(&'a str),
    /// A part of an encoded request that exceeds a frame. The primary keeps the parts in memory, and handles the
    /// request with the last one.
    Fragment(#[serde(borrow)] RequestFragment<'a>),
    /// Frees memory: applies `common_cut`, and drops the records above it if a new image is smaller.
    DiscardBacklog {
        /// See [`Claim::session`]. It stages nothing afterward.
        session: u64,
        /// The highest cut that every partition has staged.
        common_cut: Option<CommitTimestamp>,
    },
    /// Clears [`Promotion::is_lossless`], suspends the feeds, and records that the source may still commit.
    RecordLoss,
    /// [`Self::Inspect`] for the capability `status`. Commands rely on that one to need `admin`.
    InspectForStatus,
}

/// See [`StandbyRequest::Fragment`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RequestFragment<'a> {
    /// A random number that all parts of one request share.
    pub request_id: u64,
    /// The size of the earlier parts.
    pub offset: u64,
    /// Whether the request is complete.
    pub is_last: bool,
    /// The content.
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

/// Names the process that fills a standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The cluster that the standby follows.
    pub source: ClusterId,
    /// Exceeds the session of every earlier process.
    pub session: u64,
    /// The lease for which the source keeps its logs.
    pub reader_id: u64,
}

/// The next part of the stream of one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stage<'a> {
    /// See [`Claim::session`].
    pub session: u64,
    /// The number of earlier parts in the session.
    pub sequence: u64,
    /// A cut that every partition has staged. The partition applies its records up to there.
    pub common_cut: Option<CommitTimestamp>,
    /// Whether `records` begin a new image.
    pub starts_image: bool,
    /// Concatenated [`VersionedMutation`](crate::mutation::VersionedMutation)s.
    #[serde(with = "serde_bytes")]
    pub records: &'a [u8],
    /// Present if the records so far are all that the capture has emitted at some point.
    pub progress: Option<CaptureProgress>,
}

/// What a capture knows after the records that it has emitted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CaptureProgress {
    /// Where a later capture continues, or `None` if it needs an image.
    pub position: Option<PartitionPosition>,
    /// No image so far holds a commit above this timestamp.
    pub min_timestamp: CommitTimestamp,
    /// The last cut since the start of the partition's image, if it is new.
    pub cut: Option<Cut>,
}

/// How a promoted partition continues.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opening {
    /// The lowest index of its next entry (R38).
    pub first_index: LogIndex,
    /// What a restore records.
    pub metadata: RestoreMetadata,
    /// Whether the cut holds everything up to the fence of the source, so that no feed is suspended.
    pub is_lossless: bool,
    /// A generation above those of the source's ids.
    pub client_generation: ClientGeneration,
}

/// The answer to a [`StandbyRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoleReport {
    /// The role after the request.
    pub role: Role,
    /// Whether the partition has no rows, feeds or transactions in progress. Only a serving one says so.
    pub is_empty: bool,
    /// Whether the request has left work for a repetition.
    pub has_work: bool,
    /// What the last restore of the source has recorded, as far as it is applied.
    pub source_metadata: RestoreMetadata,
    /// The active version of the primary.
    pub cluster_version: ClusterVersion,
    /// The cluster that has claimed the fence of the partition.
    pub successor: Option<ClusterId>,
    /// The last value of [`StandbyRequest::SetSourceAddresses`]. It outlasts the promotion.
    pub source_addresses: Option<String>,
    /// The [`Self::successor`] of a standby's source, as far as it is applied.
    pub source_successor: Option<ClusterId>,
    /// What has opened the partition, until [`StandbyRequest::Complete`].
    pub incomplete_opening: Option<OpeningCause>,
    /// The commit clock of the primary.
    pub clock: CommitTimestamp,
    /// A lower bound of the age of [`StandbyState::applied_cut`], in monotonic time.
    pub min_cut_age: std::time::Duration,
}

/// Why a partition has continued without some earlier commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OpeningCause {
    /// A restore or a promotion.
    Restore,
    /// A lossy recovery.
    Recovery,
}

/// The replicated role of a partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It runs transactions.
    #[default]
    Serving,
    /// It holds the records of another cluster.
    Standby(Box<StandbyState>),
    /// It runs transactions, and was a standby before.
    Promoted(Promotion),
    /// It refuses transactions, and has decided none above this timestamp.
    Fenced(CommitTimestamp),
}

/// The result of a promotion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    /// The cluster that the standby has followed.
    pub source: ClusterId,
    /// The standby has exactly the source's transactions at or below this timestamp.
    pub cut: CommitTimestamp,
    /// See [`Opening::is_lossless`].
    pub is_lossless: bool,
    /// See [`StandbyRequest::Complete`].
    pub is_complete: bool,
}

/// How far the promotion of a standby partition is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StandbyPhase {
    /// It accepts records.
    Following,
    /// See [`StandbyRequest::Freeze`].
    Frozen,
    /// See [`StandbyRequest::Settle`].
    Settled,
}

/// What a standby partition holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyState {
    /// The only process whose records it accepts.
    pub claim: Claim,
    /// The [`Stage::sequence`] of the next part.
    pub next_sequence: u64,
    /// How far its promotion is.
    pub phase: StandbyPhase,
    /// The staged records, in ascending order of their offsets.
    pub segments: Vec<Segment>,
    /// The last cut that the partition knows all others to have.
    pub applied_cut: Option<CommitTimestamp>,
    /// See [`CaptureProgress::position`].
    pub position: Option<PartitionPosition>,
    /// See [`CaptureProgress::min_timestamp`].
    pub min_timestamp: CommitTimestamp,
    /// The highest index of any position so far.
    pub max_source_index: LogIndex,
    /// The highest client generation of any cut so far.
    pub client_generation: ClientGeneration,
}

/// One image of the source's partition, and the log after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The records that are staged and not applied, as byte offsets in the partition's stream.
    pub offsets: Range<u64>,
    /// The end of the records at the last [`CaptureProgress`].
    pub progress_offset: u64,
    /// The end of the records that `cuts` need.
    pub cut_offset: u64,
    /// The timestamps at which the segment yields the source's partition.
    pub cuts: Option<RangeInclusive<CommitTimestamp>>,
    /// Whether the partition may still have records from before the image.
    pub needs_reset: bool,
}

impl StandbyState {
    /// Returns the index of the newest segment that yields `cut`.
    pub fn find_segment(&self, cut: CommitTimestamp) -> Option<usize> {
        (self.segments.iter())
            .rposition(|segment| segment.cuts.as_ref().is_some_and(|cuts| cuts.contains(&cut)))
    }
}

/// Returns the highest cut that each of `states` yields (R61).
pub fn find_common_cut(states: &[&StandbyState]) -> Option<CommitTimestamp> {
    let mut cut = CommitTimestamp::MAX;
    loop {
        let lower_cut = |cut: CommitTimestamp, segments: &[Segment]| {
            let ranges = segments.iter().filter_map(|segment| segment.cuts.as_ref());
            ranges.filter(|cuts| *cuts.start() <= cut).map(|cuts| cut.min(*cuts.end())).max()
        };
        let lowered = states.iter().try_fold(cut, |cut, state| lower_cut(cut, &state.segments))?;
        if std::mem::replace(&mut cut, lowered) == lowered {
            return Some(cut);
        }
    }
}

/// Why a partition refuses transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum PassiveRole {
    /// It follows another cluster.
    Standby,
    /// It was closed for a switchover to its standby.
    Fenced,
}

impl Role {
    /// Returns `None` if the partition runs transactions.
    pub fn to_passive_role(&self) -> Option<PassiveRole> {
        match self {
            Self::Serving | Self::Promoted(_) => None,
            Self::Standby(_) => Some(PassiveRole::Standby),
            Self::Fenced(_) => Some(PassiveRole::Fenced),
        }
    }

    /// Returns the state of a standby.
    pub fn get_standby(&self) -> Option<&StandbyState> {
        if let Self::Standby(state) = self { Some(state) } else { None }
    }
}
