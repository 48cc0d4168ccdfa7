//! Which forced recoveries a log includes, and which it may replace (R22).

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::id::{Lineage, LogIndex};
use crate::time::CommitTimestamp;

/// How far a commit timestamp may lead the clock of a later recovery's command: the lead of a restart
/// election (R69), and the skew of correct clocks.
const MAX_TIMESTAMP_LEAD: Duration = Duration::from_secs(1);

/// Identifies a forced recovery of one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecoveryId {
    /// The lineage that the recovery started or continued.
    pub lineage: Lineage,
    /// The index of its barrier if it trusted disks, or 0 if it started `lineage`.
    pub trusted_index: LogIndex,
}

impl RecoveryId {
    /// Returns the id of the recovery that started `lineage`.
    pub fn from_lineage(lineage: Lineage) -> Self {
        Self { lineage, trusted_index: 0 }
    }

    /// Returns whether this id stands for no recovery. Every recovery descends from such a log.
    pub fn is_initial(self) -> bool {
        self.trusted_index == 0 && self.lineage.get_generation() == 0
    }
}

/// The forced recoveries behind one log. Its encoding is part of the on-disk format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryHistory {
    /// The last recovery whose barrier is in the log.
    pub last_recovery: RecoveryId,
    /// The clock of that recovery's command, or zero if it is unknown.
    pub unix_time: Duration,
    /// The earlier recoveries in the log, and those whose later commits an operator has given up.
    pub superseded_recoveries: BTreeSet<RecoveryId>,
}

impl RecoveryHistory {
    /// Returns whether this log may replace one of another lineage whose last recovery is `other`.
    pub fn can_replace(&self, other: RecoveryId) -> bool {
        other.lineage < self.last_recovery.lineage
            && (other.is_initial() || self.superseded_recoveries.contains(&other))
    }

    /// Returns whether a copy of another lineage, whose highest commit timestamp is `max_timestamp`, has
    /// served since the last recovery. No operator has accepted the loss of those commits.
    pub fn is_outlived_by(&self, max_timestamp: CommitTimestamp) -> bool {
        let limit = self.unix_time.saturating_add(MAX_TIMESTAMP_LEAD);
        !self.unix_time.is_zero() && max_timestamp > CommitTimestamp::from_unix_time(limit)
    }

    /// Iterates over the last recovery and the superseded ones.
    pub fn iterate_recoveries(&self) -> impl Iterator<Item = RecoveryId> {
        self.superseded_recoveries.iter().copied().chain([self.last_recovery])
    }
}
