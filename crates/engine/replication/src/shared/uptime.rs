//! Carries the clocks of partitions across a restart.
//!
//! A replica logs its estimate every few seconds, with the time of its process. A worker logs that
//! time alone far more often. So one small record advances the clocks of all partitions.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stampede_base::Turn;
use stampede_protocol::id::{Incarnation, PartitionId};
use stampede_protocol::replication::ClockReading;
use stampede_protocol::time::Timestamp;

use crate::clock_estimates::ClockEstimates;

/// How often a worker with expiring rows logs that its process runs. A power cut adds up to this
/// much, and the time of a sync, to their lifetimes.
const UPTIME_INTERVAL: Duration = Duration::from_millis(30);

/// An instant on the monotonic clock of one process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProcessTime {
    incarnation: Incarnation,
    time: Timestamp,
}

impl ProcessTime {
    pub fn from_turn(turn: &Turn) -> Self {
        Self { incarnation: turn.member.incarnation, time: turn.lifetime_clock.get_time() }
    }
}

/// Decides when a worker logs that its process still runs.
#[derive(Default)]
pub(crate) struct UptimeTimer {
    next_record_at: Timestamp,
    needed_until: Timestamp,
}

impl UptimeTimer {
    /// Keeps the timer running until `end_time`.
    pub fn extend_period(&mut self, end_time: Timestamp) {
        self.needed_until = end_time;
    }

    /// Returns whether a record is due. All workers of a server choose the same instants.
    #[inline]
    pub fn poll_record(&mut self, now: Timestamp) -> bool {
        let is_due = self.get_deadline() <= now;
        if is_due {
            self.next_record_at = Timestamp(now.0 + 1).round_up(UPTIME_INTERVAL);
        }
        is_due
    }

    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        if self.next_record_at < self.needed_until { self.next_record_at } else { Timestamp::NEVER }
    }
}

/// The clocks that a replay finds.
#[derive(Default)]
pub(crate) struct ReplayedClocks {
    /// The last instant at which each earlier process of this server is known to have run.
    end_times: FxHashMap<Incarnation, Timestamp>,
    /// The estimates of each replica, in the last process that logged any.
    clocks: FxHashMap<PartitionId, (Incarnation, ClockEstimates)>,
}

impl ReplayedClocks {
    pub fn replay_uptime(&mut self, ProcessTime { incarnation, time }: ProcessTime) {
        let end_time = self.end_times.entry(incarnation).or_default();
        *end_time = time.max(*end_time);
    }

    pub fn replay_reading(
        &mut self,
        id: PartitionId,
        reading: ClockReading,
        saved_at: ProcessTime,
    ) {
        let mut clock = match self.clocks.remove(&id) {
            Some((incarnation, clock)) if incarnation == saved_at.incarnation => clock,
            _ => ClockEstimates::default(),
        };
        clock.replace_estimate(reading, saved_at.time);
        self.clocks.insert(id, (saved_at.incarnation, clock));
        self.replay_uptime(saved_at);
    }

    /// Removes the clock of `id`, and returns it continuing at `now` from the end of its process.
    pub fn take_clock(&mut self, id: PartitionId, now: Timestamp) -> ClockEstimates {
        let mut clock = ClockEstimates::default();
        if let Some((incarnation, saved)) = self.clocks.remove(&id) {
            for reading in saved.iterate_estimates(self.end_times[&incarnation]).rev() {
                clock.record_reading(reading, now);
            }
        }
        clock
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::id::Epoch;

    use super::*;

    #[test]
    fn replay_keeps_an_estimate_that_was_lowered() {
        let mut clocks = ReplayedClocks::default();
        let create_reading = |clock_ms| ClockReading { epoch: Epoch(1), clock_ms };
        for (clock_ms, time_us) in [(2400, 0), (5000, 5_000_000)] {
            let saved_at = ProcessTime { incarnation: Incarnation(1), time: Timestamp(time_us) };
            clocks.replay_reading(PartitionId(0), create_reading(clock_ms), saved_at);
        }
        let clock = clocks.take_clock(PartitionId(0), Timestamp(0));
        assert_eq!(clock.iterate_estimates(Timestamp(0)).next(), Some(create_reading(5000)));
    }
}
