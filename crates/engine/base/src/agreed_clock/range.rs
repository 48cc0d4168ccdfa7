//! The offsets that a clock, or most of several clocks, can have.

use smallvec::SmallVec;
use stampede_protocol::time::Timestamp;

use super::is_far;
use crate::Settings;

/// An inclusive range of offsets, in microseconds.
#[derive(Clone, Copy)]
pub struct OffsetRange {
    pub min_us: i64,
    pub max_us: i64,
}

impl OffsetRange {
    pub const UNBOUNDED: Self = Self { min_us: i64::MIN, max_us: i64::MAX };

    pub fn from_offset(offset_us: i64) -> Self {
        Self { min_us: offset_us, max_us: offset_us }
    }

    /// Returns the offsets of a clock that has shown `unix_us` between `sent_at` and `received_at`.
    pub fn from_reading(unix_us: i64, sent_at: Timestamp, received_at: Timestamp) -> Self {
        let [min_us, max_us] =
            [received_at, sent_at].map(|time| unix_us.saturating_sub(time.0 as i64));
        Self { min_us, max_us }
    }

    /// Returns the range that the median of `ranges`, which must not be empty, can have. A tie spans both sides.
    pub fn compute_median(ranges: impl Iterator<Item = Self>) -> Self {
        type Offsets = SmallVec<[i64; 16]>;
        let (mut minimums, mut maximums): (Offsets, Offsets) =
            ranges.map(|range| (range.min_us, range.max_us)).unzip();
        let count = minimums.len();
        Self {
            min_us: *minimums.select_nth_unstable((count - 1) / 2).1,
            max_us: *maximums.select_nth_unstable(count / 2).1,
        }
    }

    pub fn get_width_us(self) -> u64 {
        self.max_us.abs_diff(self.min_us)
    }

    pub fn clamp_offset(self, offset_us: i64) -> i64 {
        offset_us.max(self.min_us).min(self.max_us)
    }

    pub fn measure_distance_us(self, offset_us: i64) -> u64 {
        self.clamp_offset(offset_us).abs_diff(offset_us)
    }

    /// Returns whether `offset_us` is within the tolerance of this range.
    pub fn permits_offset(self, offset_us: i64, settings: &Settings) -> bool {
        !is_far(self.clamp_offset(offset_us), offset_us, settings)
    }

    /// Returns whether `other` comes within the tolerance of this range.
    pub fn permits_range(self, other: Self, settings: &Settings) -> bool {
        self.permits_offset(other.clamp_offset(self.min_us), settings)
    }

    /// Returns the nearest range inside `bounds` that is as wide as the narrower of the two. An intersection would
    /// shrink while the clocks drift, until it excludes the correct offset.
    pub fn move_into(self, bounds: Self) -> Self {
        let width_us = self.get_width_us().min(bounds.get_width_us());
        let min_us =
            self.min_us.min(bounds.max_us.saturating_sub_unsigned(width_us)).max(bounds.min_us);
        Self { min_us, max_us: min_us.saturating_add_unsigned(width_us) }
    }
}
