//! The comparison of the copies of a partition by their digests at one log index.

use serde::{Deserialize, Serialize};

use crate::frame::read_trailing_field;
use crate::id::{Epoch, LogIndex};
use crate::limits::REPLICA_COUNT;
use crate::membership::Member;

/// A hash of every record of a copy. Equal copies have equal digests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub u64);

/// Identifies and orders the comparisons of one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ComparisonId {
    /// The epoch of the primary that started the comparison.
    pub epoch: Epoch,
    /// Increases with each comparison of that primary.
    pub sequence: u64,
}

/// A message between the primary and a follower.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ComparisonMessage {
    /// Asks for the digest of the state after the entry with this index. The primary repeats it
    /// until it has the answer. The flag tells whether a move or an operator awaits the result.
    Start(ComparisonId, LogIndex, bool),
    /// The answer, which the follower repeats until it has the result.
    Digest(ComparisonId, Digest),
    /// The sender cannot complete the comparison.
    Cancel(ComparisonId),
    /// The digests of all copies. A follower also forwards those that differ to the primary of a later epoch.
    Finish(Box<ComparisonResult>),
    /// Like [`Self::Digest`], from a duplicate: a copy that came as an image, and that no comparison has
    /// found equal to both others since (R55).
    DuplicateDigest(ComparisonId, Digest),
    /// A duplicate, or the primary before a handover for load, asks the current primary for a comparison.
    Request,
}

/// The digests of the three copies of a partition at one log index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComparisonResult {
    /// The comparison.
    pub id: ComparisonId,
    /// The last entry that the digests reflect.
    pub index: LogIndex,
    /// Each member with its digest.
    pub digests: [(Member, Digest); REPLICA_COUNT],
    /// Whether a duplicate has the digest of exactly one other copy, whose error it may repeat.
    #[serde(deserialize_with = "read_trailing_field", skip_serializing_if = "std::ops::Not::not")]
    pub has_duplicate_in_majority: bool,
}

/// What the digests of a partition show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ComparisonOutcome {
    /// All copies are equal.
    Equal,
    /// The copy of this member differs from the other two, and is rebuilt from them.
    Diverged(Member),
    /// No two independent copies are equal, so none is rebuilt.
    NoMajority,
}

impl ComparisonResult {
    /// Compares the digests.
    pub fn get_outcome(&self) -> ComparisonOutcome {
        let is_unique = |digest| self.digests.iter().filter(|other| other.1 == digest).count() == 1;
        let mut outliers = self.digests.iter().filter(|(_, digest)| is_unique(*digest));
        match (outliers.next(), outliers.next()) {
            (None, _) => ComparisonOutcome::Equal,
            (Some(&(member, _)), None) if !self.has_duplicate_in_majority => {
                ComparisonOutcome::Diverged(member)
            }
            (Some(_), _) => ComparisonOutcome::NoMajority,
        }
    }
}

/// The primary's answer to [`RequestBody::CompareCopies`](crate::client::RequestBody).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ComparisonStatus {
    /// A comparison is queued or running. Ask again with this id.
    Pending(ComparisonId),
    /// The result of a comparison that started after the first request.
    Finished(Box<ComparisonResult>),
    /// The partition does not have three current copies.
    Degraded,
}
