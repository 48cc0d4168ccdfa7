//! The messages by which servers agree on the cuts that strict reads use (R30).

use serde::{Deserialize, Serialize};

use crate::time::CommitTimestamp;

/// The length of a probe interval, which equals the longest period of cuts.
pub const PROBE_DURATION_NS: u64 = 1 << 28;
/// The time from the start of one probe interval to the start of the next.
const PROBE_PERIOD_NS: u64 = 16 * PROBE_DURATION_NS;

/// Returns the index of the probe interval that contains `timestamp`, if any. In those intervals the servers ignore
/// the request of a capture for the longest period, which shows whether it still needs that period.
pub fn find_probe_index(timestamp: CommitTimestamp) -> Option<u64> {
    (timestamp.0 % PROBE_PERIOD_NS < PROBE_DURATION_NS).then_some(timestamp.0 / PROBE_PERIOD_NS)
}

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
    /// It has closed it with the longest period for a capture, and asks for that period even if it is too late to
    /// be a member. Needs cluster version 2.
    CaptureOverdue,
}
