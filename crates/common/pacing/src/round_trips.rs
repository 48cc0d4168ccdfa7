//! The round-trip times of the pings to one peer.

use std::time::Duration;

/// The number of samples of which the median counts: about one second of pings.
const SAMPLE_COUNT: usize = 5;
/// A queueing delay is at most this multiple of the range of the samples.
const MAX_RANGE_FACTOR: u32 = 2;

/// The recent samples. Their median ignores a brief stall at either end.
#[derive(Default)]
pub struct RoundTrips {
    samples: [Duration; SAMPLE_COUNT],
    next_index: usize,
    minimum: Option<Duration>,
}

impl RoundTrips {
    /// Replaces the oldest sample.
    pub fn record_sample(&mut self, round_trip: Duration) {
        self.samples[self.next_index] = round_trip;
        self.next_index = (self.next_index + 1) % SAMPLE_COUNT;
        self.minimum = Some(self.minimum.map_or(round_trip, |minimum| minimum.min(round_trip)));
    }

    /// Returns the shortest round trip so far.
    pub fn get_minimum(&self) -> Option<Duration> {
        self.minimum
    }

    /// Returns the usual round trip.
    pub fn compute_median(&self) -> Duration {
        let mut samples = self.samples;
        *samples.select_nth_unstable(SAMPLE_COUNT / 2).1
    }

    /// Returns the part of a round trip that the distance does not explain.
    pub fn compute_excess(&self) -> Duration {
        self.compute_median().saturating_sub(self.minimum.unwrap_or_default())
    }

    /// Like [`Self::compute_excess`], without a constant excess: that is a longer path, which fewer
    /// packets would not shorten.
    pub fn compute_queueing_delay(&self) -> Duration {
        let mut samples = self.samples;
        samples.sort_unstable();
        self.compute_excess().min((samples[SAMPLE_COUNT - 1] - samples[0]) * MAX_RANGE_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_delay_us(samples_us: [u64; 6]) -> u128 {
        let mut round_trips = RoundTrips::default();
        for sample_us in samples_us {
            round_trips.record_sample(Duration::from_micros(sample_us));
        }
        round_trips.compute_queueing_delay().as_micros()
    }

    #[test]
    fn only_a_varying_excess_is_a_queueing_delay() {
        assert_eq!(compute_delay_us([500, 3500, 2000, 9000, 4000, 3000]), 3000);
        assert_eq!(compute_delay_us([500, 3500, 3510, 3490, 3500, 3520]), 60);
    }
}
