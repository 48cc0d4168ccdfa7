//! The replicated limit of the idempotency keys that a partition knows (R33).

use serde::{Deserialize, Serialize};
use stampede_migration::keys::MAX_CLOCK_SKEW_MS as OLD_MAX_CLOCK_SKEW_MS;
use stampede_protocol::idempotency::ClockPair;
use stampede_store::prefetch::prefetch_value;

/// The group of the metadata record that holds the [`KeyFloor`].
pub const KEY_FLOOR_GROUP: &[u8] = b"key_floor";

/// One bound for each way in which a key states its age. Each change must join the entry that causes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyFloor {
    /// For generated keys, in client generations.
    pub generation: DateFloor,
    /// For UUIDs, in Unix ms.
    pub uuid: DateFloor,
    /// A commit under an undated key from before this time on the partition's clock may be unknown.
    pub undated_clock_ms: Option<u64>,
    /// The time for which later ones are known.
    pub retention_ms: u64,
    /// It is no longer used, but the fields after it need its position.
    pub unused_clock_ms: Option<u64>,
    /// Earlier requests may have gone to another cluster. They execute, but a query does not abort them.
    pub history_start: ClockPair,
    /// When the floor was created. Keys of release 0.1 expire without raising it.
    pub creation: ClockPair,
    /// The last loss of keys before that, on the partition's clock.
    pub old_loss_clock_ms: Option<u64>,
    /// A second floor of UUIDs, which one primary's wall clock has set for a loss. It counts until a command
    /// states the time, or a clock contradicts it.
    pub provisional_unix_ms: u64,
}

impl KeyFloor {
    /// Returns a Unix time above that of each UUID whose commit under release 0.1 may be missing.
    /// `gap_end_ms` is the last time on the partition's clock at which that release lost or deleted one.
    pub fn compute_old_uuid_end_ms(&self, gap_end_ms: Option<u64>) -> u64 {
        let ClockPair { unix_ms, clock_ms } = self.creation;
        let is_upgraded = self.history_start.unix_ms < unix_ms || self.old_loss_clock_ms.is_some();
        let has_later_loss = is_upgraded && self.undated_clock_ms >= Some(clock_ms);
        let gap_end_ms = if has_later_loss { Some(clock_ms) } else { gap_end_ms };
        // The partition's clock omits downtime, so this time errs late.
        gap_end_ms
            .map_or(0, |end_ms| (unix_ms + OLD_MAX_CLOCK_SKEW_MS).saturating_sub(clock_ms - end_ms))
    }
}

/// A date that only rises, and passes the date of each key before that is deleted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DateFloor {
    /// An absent key with a lower date is expired.
    date: u64,
    steps: Vec<FloorStep>,
}

/// A future value of a [`DateFloor`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FloorStep {
    /// The date to which the floor rises.
    pub date: u64,
    /// When the step is due, on the partition's clock.
    pub clock_ms: u64,
}

impl DateFloor {
    /// Starts to load the step that covers the newest keys.
    #[inline]
    pub fn prefetch_last_step(&self) {
        self.steps.last().inspect(|&step| prefetch_value(step));
    }

    /// Returns the date below which an absent key is expired.
    #[inline]
    pub fn get_date(&self) -> u64 {
        self.date
    }

    /// Returns the date after the last step.
    pub fn get_final_date(&self) -> u64 {
        self.steps.iter().map(|step| step.date).fold(self.date, u64::max)
    }

    /// Returns whether the floor changed.
    pub fn raise_date(&mut self, date: u64) -> bool {
        let is_higher = date > self.date;
        self.date = self.date.max(date);
        self.steps.retain(|step| step.date > self.date);
        is_higher
    }

    /// Returns whether the floor is above `date` once the steps that are due at `clock_ms` are applied.
    #[inline]
    pub fn passes_date_by(&self, date: u64, clock_ms: u64) -> bool {
        self.date > date
            || self.steps.iter().rev().any(|step| step.date > date && step.clock_ms <= clock_ms)
    }

    /// Schedules `step`.
    pub fn add_step(&mut self, step: FloorStep) {
        self.steps.push(step);
    }

    /// Returns whether the floor changed.
    pub fn apply_due_steps(&mut self, clock_ms: u64) -> bool {
        let due_steps = self.steps.iter().filter(|step| step.clock_ms <= clock_ms);
        due_steps.map(|step| step.date).max().is_some_and(|date| self.raise_date(date))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uuid_of_release_0_1_may_be_dated_a_minute_after_its_loss() {
        let creation = ClockPair { unix_ms: 9_000_000, clock_ms: 500_000 };
        let mut floor = KeyFloor { creation, ..KeyFloor::default() };
        assert_eq!(floor.compute_old_uuid_end_ms(None), 0);
        assert_eq!(floor.compute_old_uuid_end_ms(Some(400_000)), 8_960_000);
        assert_eq!(floor.compute_old_uuid_end_ms(Some(499_000)), 9_059_000);
        floor.undated_clock_ms = Some(501_000);
        assert_eq!(floor.compute_old_uuid_end_ms(None), 9_060_000);
        floor.history_start = creation;
        assert_eq!(floor.compute_old_uuid_end_ms(None), 0);
    }
}
