//! The messages by which servers agree on the cuts that strict reads use (R30).

use serde::{Deserialize, Serialize};

use crate::time::CommitTimestamp;

/// Identifies the members of a cut: the wrapping sum of their incarnations, which are random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberDigest(#[serde(with = "postcard::fixint::le")] pub u64);

/// A timestamp that divides the commits of its members at one instant of real time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The cut includes the commits at or below this timestamp.
    pub timestamp: CommitTimestamp,
    /// The processes for which that holds.
    pub members: MemberDigest,
}

/// A message from one server to all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutNotice {
    /// The cut.
    pub timestamp: CommitTimestamp,
    /// The sender's step.
    pub step: CutStep,
}

/// What a server has done about a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutStep {
    /// Its workers issue only higher timestamps from now on, and it has exposed none yet.
    Closed {
        /// The time between two cuts that the sender needs.
        period_ns: u32,
        /// How long its busy workers may delay its next notice.
        notice_delay_us: u16,
        /// Whether the sender's own reads have recently met busy rows.
        has_demand: bool,
    },
    /// It does not take part.
    Skipped,
    /// It has exposed no higher timestamp before these members had closed.
    Sealed(MemberDigest),
}
