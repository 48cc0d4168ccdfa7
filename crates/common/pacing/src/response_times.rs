//! A client's estimate of the queueing delay, from the response times of its transactions.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

/// The minimum is that of the last one or two such periods, so that it follows a longer path.
const MINIMUM_PERIOD: Duration = Duration::from_secs(30);
/// The relative change of the quartile for a sample above it.
const QUARTILE_STEP: f32 = 1.0 / 512.0;
/// The fastest transactions take a round trip to the primary, and one from there to a follower.
const ROUND_TRIP_COUNT: u64 = 2;

/// The lower quartile and the minimum of the response times. The quartile ignores the transactions
/// that wait for a lock or for one slow server.
pub struct ResponseTimes {
    quartile_us: f32,
    /// Of the current period and of the previous one.
    minimums_us: [u64; 2],
    period_end: Timestamp,
}

impl Default for ResponseTimes {
    fn default() -> Self {
        Self { quartile_us: 0.0, minimums_us: [u64::MAX; 2], period_end: Timestamp(0) }
    }
}

impl ResponseTimes {
    /// Records the response to a request from `sent_at`.
    #[inline]
    pub fn record_response(&mut self, sent_at: Timestamp, now: Timestamp) {
        let sample_us = now.count_us_since(sent_at);
        if now >= self.period_end {
            self.minimums_us = [sample_us, self.minimums_us[0]];
            self.period_end = now + MINIMUM_PERIOD;
        }
        self.minimums_us[0] = self.minimums_us[0].min(sample_us);
        let step_count = if (sample_us as f32) < self.quartile_us { -3.0 } else { 1.0 };
        self.quartile_us =
            (self.quartile_us * (1.0 + step_count * QUARTILE_STEP)).max(self.minimums_us[0] as f32);
    }

    /// Returns the shortest recent response time. It is very long before the first response.
    #[inline]
    pub fn get_minimum(&self) -> Duration {
        Duration::from_micros(self.minimums_us[0].min(self.minimums_us[1]))
    }

    /// Returns the time that one round trip spends in queues.
    pub fn compute_queueing_delay(&self) -> Duration {
        let minimum_us = self.minimums_us[0].min(self.minimums_us[1]);
        Duration::from_micros(
            (self.quartile_us as u64).saturating_sub(minimum_us) / ROUND_TRIP_COUNT,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay after one response of 1 ms, and `seconds` that repeat `samples_us`.
    fn measure_delay_us(samples_us: &[u64], seconds: u64) -> u128 {
        let mut times = ResponseTimes::default();
        times.record_response(Timestamp(0), Timestamp(1000));
        for (index, sample_us) in (1000..1000 * (seconds + 1)).zip(samples_us.iter().cycle()) {
            let now = Timestamp(1000 * index);
            times.record_response(Timestamp(now.0 - sample_us), now);
        }
        times.compute_queueing_delay().as_micros()
    }

    #[test]
    fn delay_follows_the_fast_responses_and_ignores_the_slow_half() {
        assert!((1900..2100).contains(&measure_delay_us(&[5000, 900_000], 5)));
        assert!(measure_delay_us(&[1000, 900_000], 5) < 20);
    }

    #[test]
    fn longer_path_stops_counting_as_a_delay() {
        assert!(measure_delay_us(&[5000], 61) < 50);
    }
}
