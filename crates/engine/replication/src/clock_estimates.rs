//! Lower bounds of a partition's clock, from its primary's readings and the local monotonic time.

use stampede_protocol::replication::ClockReading;
use stampede_protocol::time::Timestamp;

/// The monotonic clocks of two machines differ in rate by at most one part in this many.
const MAX_DRIFT_DIVISOR: u64 = 1000;
/// Readings that disagree with the local time by more than one part in this many had different delays.
/// The kernel corrects the rate of a clock by at most a tenth.
const DELAY_CHANGE_DIVISOR: u64 = 8;

/// A reading, and the local time at which it held.
#[derive(Clone, Copy)]
pub struct Sample {
    pub reading: ClockReading,
    pub time: Timestamp,
}

impl Sample {
    /// Returns a lower bound of the reading at `now`.
    fn extrapolate_to(self, now: Timestamp) -> ClockReading {
        let elapsed_us = now.0.saturating_sub(self.time.0);
        let elapsed_ms = (elapsed_us - elapsed_us / MAX_DRIFT_DIVISOR) / 1000;
        ClockReading { clock_ms: self.reading.clock_ms + elapsed_ms, ..self.reading }
    }

    /// Returns whether the clock and the local time have advanced about equally until `later`.
    fn has_similar_delay(self, later: Self) -> bool {
        let local_ms = later.time.0.saturating_sub(self.time.0) / 1000;
        let clock_ms = later.reading.clock_ms.saturating_sub(self.reading.clock_ms);
        self.reading.epoch == later.reading.epoch
            && local_ms.abs_diff(clock_ms) < clock_ms / DELAY_CHANGE_DIVISOR
    }
}

/// The best estimates of the two newest epochs. A reading may overtake its epoch's first entry.
#[derive(Default)]
pub struct ClockEstimates {
    samples: [Option<Sample>; 2],
    last_primary_sample: Option<Sample>,
}

impl ClockEstimates {
    /// Records that the clock showed at least `reading` at `now`.
    pub fn record_reading(&mut self, reading: ClockReading, now: Timestamp) {
        let newest = self.iterate_estimates(now).next();
        if newest < Some(reading) {
            if newest.is_some_and(|newest| newest.epoch != reading.epoch) {
                self.samples[1] = self.samples[0];
            }
            self.samples[0] = Some(Sample { reading, time: now });
        }
    }

    /// Records a `reading` that the primary of its epoch has sent.
    ///
    /// Two consecutive readings with a similar delay supersede all earlier ones, so the error of a local
    /// clock that is too fast does not accumulate. Readings that were queued during a pause supersede none.
    pub fn record_primary_reading(&mut self, reading: ClockReading, now: Timestamp) {
        let sample = Sample { reading, time: now };
        if let Some(previous) = self.last_primary_sample.replace(sample)
            && previous.has_similar_delay(sample)
        {
            self.replace_estimate(previous.reading, previous.time);
        }
        self.record_reading(reading, now);
    }

    /// Like [`Self::record_reading`], but also lowers the estimate of the newest epoch.
    pub fn replace_estimate(&mut self, reading: ClockReading, time: Timestamp) {
        match &mut self.samples[0] {
            Some(newest) if newest.reading.epoch == reading.epoch => {
                *newest = Sample { reading, time };
            }
            _ => self.record_reading(reading, time),
        }
    }

    /// Iterates over the estimates for `now`, the newest epoch first.
    pub fn iterate_estimates(
        &self,
        now: Timestamp,
    ) -> impl DoubleEndedIterator<Item = ClockReading> + use<> {
        self.samples.into_iter().flatten().map(move |sample| sample.extrapolate_to(now))
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::id::Epoch;

    use super::*;

    /// Returns the estimate after each reading, which is a pair of `clock_ms` and the local time in ms.
    fn list_estimates_ms(readings: impl IntoIterator<Item = (u64, u64)>) -> Vec<u64> {
        let mut estimates = ClockEstimates::default();
        Vec::from_iter(readings.into_iter().map(|(clock_ms, local_ms)| {
            let now = Timestamp(local_ms * 1000);
            estimates.record_primary_reading(ClockReading { epoch: Epoch(1), clock_ms }, now);
            estimates.iterate_estimates(now).next().unwrap().clock_ms
        }))
    }

    #[test]
    fn estimate_that_is_ahead_falls_to_later_readings() {
        let readings = [(0, 0), (5000, 5400), (10_000, 10_800), (15_000, 15_800)];
        assert_eq!(list_estimates_ms(readings)[3], 15_000);
    }

    #[test]
    fn error_of_a_fast_local_clock_does_not_accumulate() {
        let readings = (0..=1000).map(|index| (index * 5000, index * 5050));
        assert!((5_000_000..5_000_050).contains(&list_estimates_ms(readings)[1000]));
    }

    #[test]
    fn readings_that_a_pause_delays_do_not_lower_the_estimate() {
        for resume_ms in (5000..30_000).step_by(100) {
            let readings = (0..8).map(|index| index * 5000).map(|clock_ms: u64| {
                (clock_ms, if clock_ms == 0 { 0 } else { clock_ms.max(resume_ms) })
            });
            for ((_, local_ms), estimate_ms) in readings.clone().zip(list_estimates_ms(readings)) {
                assert!(local_ms - estimate_ms <= 30, "resume_ms={resume_ms}");
            }
        }
    }
}
