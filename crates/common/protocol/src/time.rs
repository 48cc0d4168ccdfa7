//! Monotonic time and commit timestamps as plain values, so that a simulator can supply them.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::id::PartitionId;

/// The number of groups of partitions whose timers expire together. It is prime, so the primaries of
/// one worker, whose ids have a constant stride, use all of them.
const PHASE_COUNT: u32 = 47;

/// Microseconds of monotonic time since an arbitrary origin. Not comparable between processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// The deadline of a timer that is not set.
    pub const NEVER: Self = Self(u64::MAX);

    /// Returns the microseconds since `earlier`, or 0. It is cheaper than a [`Duration`].
    #[inline]
    pub fn count_us_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// Rounds up to a multiple of `period`, so that unrelated timers share one wake-up.
    #[inline]
    pub fn round_up(self, period: Duration) -> Self {
        Self(self.0.checked_next_multiple_of(period.as_micros() as u64).unwrap_or(u64::MAX))
    }

    /// Rounds up to the next instant of `partition` among those that are `period` apart.
    ///
    /// For timers that every partition of a worker has. With [`Self::round_up`] they would all expire
    /// in one long turn, which delays every commit in flight. See
    /// `journal/decisions/long-turns.md`.
    #[inline]
    pub fn round_up_to_phase(self, period: Duration, partition: PartitionId) -> Self {
        let phase = period * (u32::from(partition.0) % PHASE_COUNT) / PHASE_COUNT;
        let rounded = (self + phase).round_up(period);
        if rounded == Self::NEVER { rounded } else { rounded - phase }
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;

    /// Saturates at the origin.
    #[inline]
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Timestamp {
    type Output = Duration;

    /// Saturates at zero.
    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// A position in the serial order of commits (R24): nanoseconds since 1970 on a hybrid logical clock.
///
/// It is at least the wall clock of the server that issued it, and at most slightly above the fastest wall
/// clock of the cluster.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CommitTimestamp(#[serde(with = "postcard::fixint::le")] pub u64);

impl CommitTimestamp {
    /// Precedes every commit. It is also the vote of an intent from a format without timestamps.
    pub const ZERO: Self = Self(0);
    /// The timestamp of every decision from a format without timestamps.
    pub const UNDATED: Self = Self(1);
    /// No timestamp from outside the cluster may exceed this one, so no clock overflows.
    pub const MAX: Self = Self(i64::MAX as u64);

    /// Converts a time since 1970.
    #[inline]
    pub fn from_unix_time(unix_time: Duration) -> Self {
        Self(unix_time.as_nanos().min(Self::MAX.0.into()) as u64)
    }

    /// Returns the microseconds since 1970.
    #[inline]
    pub fn to_unix_us(self) -> u64 {
        self.0 / 1000
    }
}

impl Add<Duration> for CommitTimestamp {
    type Output = Self;

    #[inline]
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(Self::from_unix_time(duration).0))
    }
}
