//! The clock of a partition, against which its rows expire.
//!
//! It runs with the [`LifetimeClock`](stampede_base::LifetimeClock) of the primary. Followers keep an estimate of it, and every
//! replica saves its own, so that the next primary continues where the last one stopped. An estimate
//! may be behind but never ahead, so a lost message or record can only delay an expiry.

use std::time::Duration;

use stampede_protocol::id::{Epoch, PartitionId, ServerId};
use stampede_protocol::replication::{ClockReading, ReplicationMessage};
use stampede_protocol::time::Timestamp;

use crate::Context;
use crate::clock_estimates::{ClockEstimates, Sample};
use crate::shared::disk::DiskRecord;
use crate::shared::uptime::ProcessTime;

/// How often a primary with expiring rows shares and saves its clock.
const SHARE_INTERVAL: Duration = Duration::from_secs(5);
/// What one replica knows of its partition's clock.
#[derive(Default)]
pub struct PartitionClock {
    /// Where the clock started, if this replica started it.
    origin: Option<Sample>,
    pub estimates: ClockEstimates,
    next_share_at: Timestamp,
}

impl PartitionClock {
    /// Starts the clock of `epoch` at `logged_ms` or later, unless it runs. Returns its value.
    ///
    /// Only the clock of `last_entry_epoch` continues. That of another epoch may be ahead of the one
    /// by which the newest rows were written.
    pub fn start_epoch(
        &mut self,
        epoch: Epoch,
        last_entry_epoch: Epoch,
        logged_ms: u64,
        now: Timestamp,
    ) -> u64 {
        if let Some(reading) = self.read_own_clock(epoch, now) {
            return reading.clock_ms;
        }
        let estimate =
            self.estimates.iterate_estimates(now).find(|reading| reading.epoch == last_entry_epoch);
        let clock_ms = estimate.map_or(logged_ms, |reading| reading.clock_ms.max(logged_ms));
        self.origin = Some(Sample { reading: ClockReading { epoch, clock_ms }, time: now });
        self.next_share_at = now;
        clock_ms
    }

    fn read_own_clock(&self, epoch: Epoch, now: Timestamp) -> Option<ClockReading> {
        let origin = self.origin.filter(|origin| origin.reading.epoch == epoch)?;
        let clock_ms = origin.reading.clock_ms + (now - origin.time).as_millis() as u64;
        Some(ClockReading { epoch, clock_ms })
    }

    /// Returns whether a primary should call [`Self::share_reading`] again.
    #[inline]
    pub fn is_share_due(&self, now: Timestamp) -> bool {
        self.next_share_at <= now
    }

    /// Starts to load what [`Self::is_share_due`] reads.
    #[inline]
    pub fn prefetch_share_time(&self) {
        stampede_store::prefetch::prefetch_value(&self.next_share_at);
    }

    /// Sends the clock that the primary of `epoch` has started to `followers`, and saves it.
    pub fn share_reading(
        &mut self,
        partition: PartitionId,
        epoch: Epoch,
        followers: impl Iterator<Item = ServerId>,
        context: &mut Context<'_>,
    ) {
        let Some(reading) = self.read_own_clock(epoch, context.turn.lifetime_clock.get_time())
        else {
            return;
        };
        for server in followers {
            context.send_message(server, partition, ReplicationMessage::Clock(reading));
        }
        self.next_share_at = context.turn.now + SHARE_INTERVAL;
        self.handle_reading(partition, reading, true, context);
    }

    /// Sends the estimates to `candidate`, which may have received its readings late or not at all.
    pub fn send_estimates(
        &self,
        partition: PartitionId,
        candidate: ServerId,
        context: &mut Context<'_>,
    ) {
        for reading in
            self.estimates.iterate_estimates(context.turn.lifetime_clock.get_time()).rev()
        {
            context.send_message(candidate, partition, ReplicationMessage::Clock(reading));
        }
    }

    /// Records and saves `reading`, which is the estimate of a voter unless `is_from_primary`.
    pub fn handle_reading(
        &mut self,
        partition: PartitionId,
        reading: ClockReading,
        is_from_primary: bool,
        context: &mut Context<'_>,
    ) {
        if is_from_primary {
            self.estimates.record_primary_reading(reading, context.turn.lifetime_clock.get_time());
        } else {
            self.estimates.record_reading(reading, context.turn.lifetime_clock.get_time());
        }
        self.write_estimates(partition, context);
        // By then the reading is long overdue for renewal.
        context.shared.disk.uptime.extend_period(context.turn.now + 2 * SHARE_INTERVAL);
    }

    /// Writes the estimates to disk. No message waits for these records.
    pub fn write_estimates(&self, partition: PartitionId, context: &mut Context<'_>) {
        let time = ProcessTime::from_turn(context.turn);
        for reading in
            self.estimates.iterate_estimates(context.turn.lifetime_clock.get_time()).rev()
        {
            context.shared.disk.write_record(partition, &DiskRecord::Clock(reading, time));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_reading(epoch: u64, clock_ms: u64) -> ClockReading {
        ClockReading { epoch: Epoch(epoch), clock_ms }
    }

    #[test]
    fn new_primary_continues_only_the_clock_of_its_last_entry() {
        for (last_entry_epoch, expected_ms) in [(1, 9999), (2, 1999), (3, 500)] {
            let mut clock = PartitionClock::default();
            clock.estimates.record_reading(create_reading(1, 9000), Timestamp(0));
            clock.estimates.record_reading(create_reading(2, 1000), Timestamp(0));
            let now = Timestamp(1_000_000);
            assert_eq!(clock.start_epoch(Epoch(4), Epoch(last_entry_epoch), 500, now), expected_ms);
        }
    }

    #[test]
    fn estimate_of_a_faster_machine_never_gets_ahead() {
        let mut clock = PartitionClock::default();
        for clock_ms in (0..86_400_000).step_by(5000) {
            let now = Timestamp(clock_ms * 1001);
            assert!(
                clock
                    .estimates
                    .iterate_estimates(now)
                    .all(|estimate| estimate.clock_ms <= clock_ms)
            );
            clock.estimates.record_reading(create_reading(1, clock_ms), now);
        }
    }
}
