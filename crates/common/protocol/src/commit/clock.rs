//! The clock from which a worker draws votes and commit timestamps (R24, R74).

use serde::{Deserialize, Serialize};

use crate::time::CommitTimestamp;

/// The request of a home of release 0.3.0, which a server only repeats in its answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockFloor {
    /// The worker that asks.
    pub worker_index: u16,
    /// The floor.
    pub timestamp: CommitTimestamp,
}

/// The clock of one worker. It never falls. The wall clock only raises it, so safety does not depend on
/// that clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CommitClock {
    latest: CommitTimestamp,
    /// The highest timestamp at or below which a primary has promised to admit no write. The log does not
    /// hold that promise, so rounds and election votes carry it. It is at most `latest`.
    closed: CommitTimestamp,
}

impl CommitClock {
    /// Returns the highest timestamp that the worker has issued or seen.
    #[inline]
    pub fn get_latest(&self) -> CommitTimestamp {
        self.latest
    }

    /// Returns the highest argument of [`Self::close_through`].
    #[inline]
    pub fn get_closed(&self) -> CommitTimestamp {
        self.closed
    }

    /// Returns whether any timestamp is closed.
    #[inline]
    pub fn has_closed(&self) -> bool {
        self.closed > CommitTimestamp::ZERO
    }

    /// Advances the clock, and returns its new value.
    #[inline]
    pub fn issue_timestamp(&mut self) -> CommitTimestamp {
        self.latest.0 += 1;
        self.latest
    }

    /// Makes every timestamp that this worker issues later exceed `timestamp`.
    #[inline]
    pub fn raise_to(&mut self, timestamp: CommitTimestamp) {
        self.latest = self.latest.max(timestamp);
    }

    /// Like [`Self::raise_to`]. Once a quorum has acknowledged a later round of a partition, that also
    /// holds for the partition's later primaries (R28).
    #[inline]
    pub fn close_through(&mut self, timestamp: CommitTimestamp) {
        self.closed = self.closed.max(timestamp);
        self.raise_to(timestamp);
    }

    /// Catches up with `other`, the clock of a primary, of a voter, or of a replica's previous worker.
    #[inline]
    pub fn merge_clock(&mut self, other: Self) {
        self.raise_to(other.latest);
        self.close_through(other.closed);
    }
}
