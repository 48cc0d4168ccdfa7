//! What servers tell each other, and the planner, of their wall clocks (R70).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::id::Incarnation;
use crate::time::Timestamp;

/// A lead of the commit clock from this on is a problem. Clients and skew cause less.
pub const MAX_COMMIT_CLOCK_LEAD: Duration = Duration::from_secs(1);

/// The wall clock of the worker that answers a ping.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WallClockReading {
    /// The clock of its host, in microseconds since 1970.
    pub host_us: i64,
    /// Its agreed time minus `host_us`, or `None` if it has none yet.
    pub correction_us: Option<i64>,
    /// The monotonic clock of its process.
    pub process_time: Timestamp,
}

/// A server's request for the planner's agreed time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimeQuery {
    /// The process that asks.
    pub incarnation: Incarnation,
    /// Its monotonic clock.
    pub sent_at: Timestamp,
    /// Whether the previous answer has contradicted the clock of its host.
    pub is_disputed: bool,
}

/// The errors of a server's clocks. Each field is 0 within its tolerance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockErrors {
    /// The host's clock minus the agreed time, which the server uses instead.
    pub host_offset_ms: i64,
    /// The largest difference from the agreed time of a peer, which no majority has resolved.
    pub peer_skew_ms: u64,
    /// The commit clock minus the agreed time.
    pub commit_lead_ms: u64,
}

impl ClockErrors {
    /// Returns the larger error of each field.
    pub fn merge_errors(self, other: Self) -> Self {
        let offsets_ms = (self.host_offset_ms, other.host_offset_ms);
        Self {
            host_offset_ms: std::cmp::max_by_key(offsets_ms.0, offsets_ms.1, |ms| {
                ms.unsigned_abs()
            }),
            peer_skew_ms: self.peer_skew_ms.max(other.peer_skew_ms),
            commit_lead_ms: self.commit_lead_ms.max(other.commit_lead_ms),
        }
    }
}
