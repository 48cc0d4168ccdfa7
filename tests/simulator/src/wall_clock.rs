//! The correct wall clock, which time servers slew against the monotonic clocks.

use stampede_protocol::time::Timestamp;

use crate::client::WALL_CLOCK_ORIGIN_US;

/// Maps virtual time, at whose rate all monotonic clocks run, to the correct wall time.
#[derive(Default)]
pub(crate) struct WallClock {
    /// When `slew_ppm` was set, and the sum of the slews until then.
    slew_start: Timestamp,
    initial_offset_us: i64,
    slew_ppm: i64,
}

impl WallClock {
    /// Returns the wall time at `time`, in microseconds since 1970.
    pub fn get_unix_us(&self, time: Timestamp) -> u64 {
        (WALL_CLOCK_ORIGIN_US + time.0).saturating_add_signed(self.compute_offset_us(time))
    }

    /// From `now` on, runs faster than virtual time by `slew_ppm`.
    pub fn set_slew(&mut self, slew_ppm: i64, now: Timestamp) {
        *self = Self { slew_start: now, initial_offset_us: self.compute_offset_us(now), slew_ppm };
    }

    fn compute_offset_us(&self, time: Timestamp) -> i64 {
        let elapsed_us = time.count_us_since(self.slew_start) as i64;
        self.initial_offset_us + elapsed_us * self.slew_ppm / 1_000_000
    }
}
