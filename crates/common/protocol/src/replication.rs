//! The messages between the replicas of one partition.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use stampede_mutation::is_mutated;

use crate::commit::CommitClock;
use crate::comparison::ComparisonMessage;
use crate::frame::read_trailing_field;
use crate::id::{Epoch, Lineage, LogIndex, LogPosition, ServerId};
use crate::membership::Member;
use crate::recovery::{RecoveryId, RestartHistory};
use crate::time::CommitTimestamp;

/// A message between two replicas of the addressed partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicationMessage {
    /// The sender has accepted an [`Append`]. A worker passes this on if the partition has moved to
    /// another since it sent the [batch](crate::round).
    Acknowledge(Acknowledgement),
    /// The follower cannot use an [`Append`] or has not completed a [`Self::FetchImage`].
    Reject(Rejection),
    /// Tells a follower that the log does not reach to copy a replica from `source`.
    FetchImage {
        /// The epoch of the primary.
        epoch: Epoch,
        /// The round, for the answer.
        round: u64,
        /// The server to copy from.
        source: ServerId,
        /// The oldest committed position from which the primary's log can continue.
        minimum: LogPosition,
        /// What the follower needs to plan its memory.
        demand: ImageDemand,
    },
    /// Asks for a vote.
    RequestVote(VoteRequest),
    /// Answers a [`Self::RequestVote`] or a [`Self::TakeOver`].
    Vote(Vote),
    /// Follows the last entry of a primary that hands the role over. The successor becomes a
    /// candidate for the next epoch, and every other member sends it a [`Self::Vote`].
    TakeOver {
        /// The epoch of the primary.
        epoch: Epoch,
        /// The member that takes the role.
        successor: Member,
        /// The last entry of the primary.
        last: LogPosition,
    },
    /// Asks the primary whether the sending server still has a role in the partition.
    QueryMembership,
    /// The committed configuration at `position` does not name the server of `member`.
    Removed {
        /// The process that the notice is for.
        member: Member,
        /// The primary's commit position.
        position: LogPosition,
        /// The last round that the primary had started when it decided the removal.
        round: u64,
        /// The index of that configuration (R36).
        #[serde(deserialize_with = "read_trailing_field", skip_serializing_if = "Option::is_none")]
        configuration_index: Option<LogIndex>,
        /// The restart elections up to `position` (R36). It is empty without `configuration_index`.
        #[serde(
            deserialize_with = "read_trailing_field",
            skip_serializing_if = "RestartHistory::is_empty"
        )]
        restart_history: RestartHistory,
    },
    /// A step of the comparison of the copies.
    Comparison(ComparisonMessage),
    /// The primary's clock, against which rows expire.
    Clock(ClockReading),
    /// Asks whether the receiver's log may replace the sender's copy (R22).
    QueryRecovery {
        /// The last recovery in the sender's log.
        recovery: RecoveryId,
        /// The lineage of the receiver's log.
        lineage: Lineage,
        /// The last entry and the highest commit timestamp of the sender's copy.
        #[serde(deserialize_with = "read_trailing_field", skip_serializing_if = "Option::is_none")]
        log_end: Option<(LogPosition, CommitTimestamp)>,
    },
    /// Answers a [`Self::QueryRecovery`] with yes.
    RecoverySuperseded {
        /// The recovery of the query.
        recovery: RecoveryId,
        /// The lineage of the query.
        lineage: Lineage,
    },
    /// Asks the primary whether the partition commits without the sender, which is stopping.
    QueryStop,
    /// Answers a [`Self::QueryStop`].
    StopVerdict {
        /// The epoch of the primary.
        epoch: Epoch,
        /// Whether all other members are caught up.
        is_safe: bool,
    },
    /// Asks the primary of this epoch to answer with [`Self::Resigned`] if it has lost the role.
    QueryRole(Epoch),
    /// The sender is no longer the primary of this epoch.
    Resigned(Epoch),
    /// Asks the primary for its restart elections, before the sender accepts its entries (R36).
    QueryRestartHistory {
        /// The last and the committed position of the sender's log.
        positions: [LogPosition; 2],
    },
    /// Answers a [`Self::QueryRestartHistory`].
    RestartHistory {
        /// The epoch of the primary, and the last index that `history` covers.
        position: LogPosition,
        /// The restart elections of the primary's log.
        history: RestartHistory,
        /// Whether that log has one of the query's positions, so that the primary would send no image.
        has_common_position: bool,
    },
}

/// A value of the clock that the primary of one epoch runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClockReading {
    /// The epoch of the primary.
    pub epoch: Epoch,
    /// The value of the clock.
    pub clock_ms: u64,
}

/// Replicates entries and confirms the primary's epoch.
#[derive(Clone, Copy, Debug)]
pub struct Append<'a> {
    /// The epoch of the primary.
    pub epoch: Epoch,
    /// Increases with each round that the primary starts in this epoch.
    pub round: u64,
    /// The entry that precedes `entries`.
    pub previous: LogPosition,
    /// The last committed entry.
    pub commit_index: LogIndex,
    /// No follower needs the entries up to this index again.
    pub trim_index: LogIndex,
    /// The epoch of all of `entries`.
    pub entry_epoch: Epoch,
    /// Concatenated log entries.
    pub entries: &'a [u8],
}

/// The follower's log matches the primary's, durably, up to `index`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The epoch of the primary.
    pub epoch: Epoch,
    /// The newest round that the follower has received.
    pub round: u64,
    /// The last matching entry.
    pub index: LogIndex,
}

/// Where the log of a follower stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rejection {
    /// The epoch of the follower.
    pub epoch: Epoch,
    /// The round of the rejected message.
    pub round: u64,
    /// The last and the last committed entry of the follower, or `None` if it holds no copy.
    pub log: Option<(LogPosition, LogPosition)>,
    /// The progress of the image that the follower is fetching or is queued to fetch.
    pub image: Option<ImageProgress>,
    /// Whether the follower may have forgotten a vote or an acknowledged entry.
    pub is_no_state: bool,
    /// The server whose image is the follower's copy, if this process has fetched it and fetches no other.
    pub copy_source: Option<ServerId>,
}

/// The size and the urgency of an image that a primary asks for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ImageDemand {
    /// The memory of the primary's copy.
    pub byte_count: u64,
    /// Whether the follower's server is a member, and the others commit without it.
    pub is_redundant: bool,
}

/// How far an image stream has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageProgress {
    /// The image will end at or after this index.
    pub index: LogIndex,
    /// The size of the parts received so far.
    pub received_bytes: u64,
    /// The source's estimate of the size of the pass.
    pub estimated_bytes: u64,
}

/// The stages and kinds of election.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ElectionKind {
    /// Asks whether a vote would be granted. It changes no state.
    PreVote,
    /// Needs a quorum of the members of the candidate's configuration.
    Ordinary,
    /// Needs all of these processes: the current one of each server in the configuration.
    Restart(SmallVec<[Member; 4]>),
}

impl ElectionKind {
    /// Returns whether the process `voter` may take part (R6).
    pub fn is_addressed_to(&self, voter: Member) -> bool {
        match self {
            Self::Restart(voters) => {
                voters.contains(&voter) || is_mutated("restart-election-names-no-process")
            }
            Self::PreVote | Self::Ordinary => true,
        }
    }
}

/// A candidate's request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoteRequest {
    /// The epoch that the candidate campaigns for.
    pub epoch: Epoch,
    /// The last entry of the candidate.
    pub last: LogPosition,
    /// The stage of the election.
    pub kind: ElectionKind,
    /// Whether the candidate's round trips to all of its peers are delayed, or it suspects a quorum.
    pub is_slow: bool,
}

/// A voter's answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vote {
    /// The process that asked.
    pub candidate: Member,
    /// The epoch of the request.
    pub requested_epoch: Epoch,
    /// The epoch of the voter.
    pub epoch: Epoch,
    /// The last entry of the voter. The vote counts only for a candidate whose log reaches it.
    pub last: LogPosition,
    /// The clock of the voter, which the candidate adopts (R28).
    pub clock: CommitClock,
    /// For how long a restart election would still move the clocks ahead, to the voter's ceiling (R69).
    pub restart_delay_ms: u16,
    /// Whether the request was a pre-vote.
    pub is_pre_vote: bool,
    /// Whether the voter is or follows a responsive primary.
    pub has_primary: bool,
    /// Whether the vote is granted.
    pub is_granted: bool,
    /// Whether the voter may have forgotten a vote or an acknowledged entry.
    pub is_no_state: bool,
    /// Whether the voter was paused for long enough for a recovery to leave it out, and has had no primary
    /// since (R19).
    #[serde(deserialize_with = "read_trailing_field", skip_serializing_if = "std::ops::Not::not")]
    pub may_be_left_out: bool,
}
