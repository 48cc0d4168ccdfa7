//! Carries the closed timestamps of a worker across the loss of all processes (R28).
//!
//! A read closes timestamps without logging anything. So the worker logs a *ceiling* ahead of them, once for all
//! of its replicas, and renews it before they reach it.

use std::time::Duration;

use stampede_base::{TimestampSource, Turn};
use stampede_mutation::is_mutated;
use stampede_protocol::frame::decode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::{CommitTimestamp, Timestamp};

use super::disk::{DiskRecord, DiskWriter};
use crate::log::continuation::Continuation;

/// How far a new ceiling is ahead. A sync may take half of this before reads wait for it. If all servers
/// restart sooner, their elections wait for the remainder (R69).
const CEILING_LEAD: Duration = Duration::from_millis(500);
/// The size of a [`DiskRecord::Ceiling`].
const RECORD_BYTES: usize = 1 + size_of::<CommitTimestamp>();

/// The ceilings that one worker has logged.
#[derive(Default)]
pub struct ClockCeiling {
    /// The highest closed timestamp that needs no new record.
    renewal_threshold: CommitTimestamp,
    durable: CommitTimestamp,
    /// The newest ceiling, and the disk batch that holds it.
    logged: (CommitTimestamp, u64),
    /// The highest ceiling of the server's earlier processes.
    pub(crate) replayed: CommitTimestamp,
    /// When a correct wall clock has passed `replayed` at the latest.
    replayed_expiry: Option<Timestamp>,
}

impl ClockCeiling {
    /// Reads `body`, a record of any partition. Returns whether it is a ceiling.
    #[inline]
    pub fn replay_record(&mut self, body: &[u8]) -> bool {
        if body.len() == RECORD_BYTES
            && Continuation::read_body(body).is_none()
            && let Ok(DiskRecord::Ceiling(ceiling)) = decode(body)
        {
            self.replayed = self.replayed.max(ceiling);
            return true;
        }
        false
    }

    /// Returns the highest ceiling of the server's earlier processes.
    pub fn get_replayed(&self) -> CommitTimestamp {
        self.replayed
    }

    /// Returns the time until the commit clock passes the replayed ceiling (R69). All results end within one
    /// [`CEILING_LEAD`], even if the wall clock is wrong.
    ///
    /// Only the estimate in a pre-vote may rest on a clock that no peer has confirmed (R70).
    pub(crate) fn compute_restart_delay(&mut self, turn: &Turn, is_pre_vote: bool) -> Duration {
        let mut clock = turn.commit_clock.get_latest();
        if is_pre_vote || turn.timestamp_source != TimestampSource::WallClock {
            clock = clock.max(CommitTimestamp::from_unix_time(turn.unix_time));
        }
        if is_mutated("restart-before-the-ceiling") {
            return Duration::ZERO;
        }
        let lead = Duration::from_nanos(self.replayed.0.saturating_sub(clock.0));
        lead.min(*self.replayed_expiry.get_or_insert(turn.now + CEILING_LEAD) - turn.now)
    }

    /// Returns the highest ceiling that `disk` has synced.
    #[inline]
    pub(crate) fn update_durable(&mut self, disk: &DiskWriter) -> CommitTimestamp {
        if !disk.is_enabled() {
            self.durable = CommitTimestamp(u64::MAX);
        } else if self.logged.1 <= disk.report.sequence {
            self.durable = self.logged.0;
        }
        self.durable
    }

    /// Logs a new ceiling if `closed` approaches the last one. Returns the disk batch with which a ceiling
    /// at or above `closed` is durable.
    #[inline]
    pub(crate) fn cover_timestamp(
        &mut self,
        closed: CommitTimestamp,
        partition: PartitionId,
        disk: &mut DiskWriter,
    ) -> u64 {
        if closed > self.renewal_threshold {
            self.renewal_threshold = closed + CEILING_LEAD / 2;
            self.logged = self.write_ceiling(closed, partition, disk);
        }
        if closed <= self.durable || is_mutated("acknowledgement-above-ceiling") {
            0
        } else {
            self.logged.1
        }
    }

    /// Logs a ceiling that is at least every earlier one. Returns it with its disk batch.
    #[cold]
    pub(crate) fn write_ceiling(
        &self,
        closed: CommitTimestamp,
        partition: PartitionId,
        disk: &mut DiskWriter,
    ) -> (CommitTimestamp, u64) {
        if closed.max(self.replayed) == CommitTimestamp::ZERO {
            return self.logged;
        }
        let ceiling = self.replayed.max(closed + CEILING_LEAD);
        (ceiling, disk.write_record(partition, &DiskRecord::Ceiling(ceiling)))
    }
}
