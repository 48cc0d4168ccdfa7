//! The monotonic time on which rows expire. It is slowed if the host's runs faster than those of its peers (R70).
//!
//! A proof of that takes time. So a new process first counts only the time that has certainly passed on its peers:
//! it subtracts the *upper bound* of its error, which starts at the maximum and falls with each pong.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use stampede_protocol::membership::Member;
use stampede_protocol::time::Timestamp;

use crate::Settings;

/// Correct clocks differ in rate by less than this, for which the estimates of followers allow.
const TOLERATED_RATE_ERROR: f64 = 0.001;
/// A peer whose clock stops must not stop the expiry of rows.
const MAX_RATE_ERROR: f64 = 0.5;
/// A rate is measured over at most this many keepalive intervals, and forgotten after that much silence.
const WINDOW_INTERVAL_COUNT: u32 = 16;

/// A new process asks for further samples after this time, and then after each [`CALIBRATION_FACTOR`]-fold of it.
/// Each such interval costs the lifetimes about three times the round trip.
const FIRST_CALIBRATION_DELAY: Duration = Duration::from_millis(2);
const CALIBRATION_FACTOR: u32 = 4;

/// The monotonic clock of a peer showed `peer_time` between `sent_at` and `received_at`.
#[derive(Clone, Copy)]
pub struct RateSample {
    /// When the ping left.
    pub sent_at: Timestamp,
    /// When the pong arrived.
    pub received_at: Timestamp,
    /// The reading in the pong.
    pub peer_time: Timestamp,
}

struct PeerRate {
    member: Member,
    window_start: RateSample,
    /// [`LifetimeClock::gain_us`] at `window_start`.
    start_gain_us: f64,
    received_at: Timestamp,
    /// The share of this host's time that does not pass on the peer.
    rate_error: f64,
    /// The lowest upper bound of that share so far.
    max_rate_error: f64,
}

impl PeerRate {
    /// Once an error is proven, its upper bound applies, because a row may expire late but not early.
    fn update_rate_error(&mut self, min_error: f64, max_error: f64) {
        self.rate_error = if min_error > self.rate_error + TOLERATED_RATE_ERROR {
            max_error.min(MAX_RATE_ERROR)
        } else if max_error > TOLERATED_RATE_ERROR {
            self.rate_error.min(max_error)
        } else {
            0.0
        };
    }
}

/// Subtracts the time that the host's clock has gained.
#[derive(Default)]
pub struct LifetimeClock {
    peers: Vec<PeerRate>,
    /// The upper median of the errors against all clocks, the host's included.
    rate_error: f64,
    /// The same for the upper bounds of the errors.
    max_rate_error: f64,
    /// Until when `max_rate_error` applies. It is `None` before the first pong.
    calibration_end: Option<Timestamp>,
    /// The time of that pong, and the delay from it to the next request for samples, if one is left.
    next_request: Option<(Timestamp, Duration)>,
    gain_us: f64,
    last_reading: Timestamp,
    time: Timestamp,
}

impl LifetimeClock {
    /// Creates a clock that shows the monotonic time `now`.
    pub fn new(now: Timestamp) -> Self {
        Self { last_reading: now, time: now, ..Self::default() }
    }

    /// Returns the time at the last call of [`Self::advance_time`]. It never falls.
    #[inline]
    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    /// Advances to the monotonic time `now`. Partitions move between workers, so all use `shared_gain_us`.
    #[inline]
    pub fn advance_time(&mut self, now: Timestamp, shared_gain_us: &AtomicU64) {
        let elapsed_us = now.count_us_since(std::mem::replace(&mut self.last_reading, now));
        let is_calibrating = self.calibration_end.is_some_and(|end| now < end);
        let rate_error =
            if is_calibrating { self.max_rate_error.max(self.rate_error) } else { self.rate_error };
        if rate_error > 0.0 {
            self.gain_us += rate_error * elapsed_us as f64;
            shared_gain_us.fetch_max(self.gain_us as u64, Ordering::Relaxed);
        }
        self.gain_us = self.gain_us.max(shared_gain_us.load(Ordering::Relaxed) as f64);
        self.time = self.time.max(Timestamp(now.0.saturating_sub(self.gain_us as u64)));
    }

    /// Returns when [`Self::take_sample_request`] is due.
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.next_request.map_or(Timestamp::NEVER, |(start, delay)| start + delay)
    }

    /// Returns whether the peers should be pinged now, to shorten the calibration.
    #[inline]
    pub fn take_sample_request(&mut self, now: Timestamp, settings: &Settings) -> bool {
        let Some((start, _)) = self.next_request.take_if(|(start, delay)| now >= *start + *delay)
        else {
            return false;
        };
        let delay = (now - start) * CALIBRATION_FACTOR;
        self.next_request = (delay < settings.keepalive_interval).then_some((start, delay));
        true
    }

    /// Records a pong of `member`.
    pub fn record_sample(&mut self, member: Member, sample: RateSample, settings: &Settings) {
        let (now, window) =
            (sample.received_at, settings.keepalive_interval * WINDOW_INTERVAL_COUNT);
        if self.calibration_end.is_none() {
            // A gain shows that another worker has begun the calibration of the process.
            let is_first = self.gain_us == 0.0;
            self.calibration_end = Some(if is_first { now + window } else { now });
            self.next_request = is_first.then_some((now, FIRST_CALIBRATION_DELAY));
            self.max_rate_error = MAX_RATE_ERROR;
        }
        self.peers.retain(|peer| {
            peer.member == member
                || peer.member.server != member.server && now - peer.received_at < window
        });
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.member == member) else {
            // A new process of a peer does not outvote the others before it has been measured.
            let Self { rate_error, max_rate_error, .. } = *self;
            return self.peers.push(PeerRate {
                member,
                window_start: sample,
                start_gain_us: self.gain_us,
                received_at: now,
                rate_error,
                max_rate_error,
            });
        };
        peer.received_at = now;
        let (start, start_gain_us) = (peer.window_start, peer.start_gain_us);
        let peer_elapsed = sample.peer_time - start.peer_time;
        if peer_elapsed.is_zero() {
            return;
        }
        let compute_error = |elapsed: Duration| 1.0 - peer_elapsed.div_duration_f64(elapsed);
        let max_error = compute_error(now - start.sent_at);
        peer.max_rate_error =
            if max_error > TOLERATED_RATE_ERROR { peer.max_rate_error.min(max_error) } else { 0.0 };
        if peer_elapsed >= settings.keepalive_interval / 2 {
            peer.update_rate_error(compute_error(sample.sent_at - start.received_at), max_error);
        }
        if peer_elapsed >= window {
            (peer.window_start, peer.start_gain_us) = (sample, self.gain_us);
        }
        self.max_rate_error = self.compute_median(|peer| peer.max_rate_error);
        let rate_error = self.compute_median(|peer| peer.rate_error);
        if self.rate_error == 0.0 && rate_error > 0.0 {
            tracing::warn!(rate_error, "the monotonic clock is faster than those of the peers");
        }
        // Estimates and lifetimes that began before the proof include the gain since the start of the window.
        if rate_error > self.rate_error {
            let window_us = now.count_us_since(start.sent_at) as f64;
            self.gain_us = self.gain_us.max(start_gain_us + rate_error * window_us);
        }
        self.rate_error = rate_error;
    }

    /// Returns the upper median of `get_error` of the peers, and of the 0 of the host.
    fn compute_median(&self, get_error: fn(&PeerRate) -> f64) -> f64 {
        let mut errors = Vec::from_iter(self.peers.iter().map(get_error).chain([0.0]));
        errors.sort_unstable_by(f64::total_cmp);
        errors[errors.len() / 2]
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::id::{Incarnation, ServerId};

    use super::*;

    /// Returns the readings of the clock at intervals of 0.5 s. Each of `rates` is that of a monotonic clock, the
    /// host's first.
    fn list_readings(rates: [f64; 3], round_trip_us: u64) -> Vec<Timestamp> {
        let (mut clock, shared_gain_us) = (LifetimeClock::default(), AtomicU64::default());
        let read_clock =
            |index: usize, time_us: u64| Timestamp((time_us as f64 * rates[index]) as u64);
        Vec::from_iter((0..=40).map(|step| {
            let [sent_at, received_at] =
                [0, round_trip_us].map(|delay_us| read_clock(0, step * 500_000 + delay_us));
            clock.advance_time(received_at, &shared_gain_us);
            for index in [1, 2] {
                let member = Member { server: ServerId(index as u32), incarnation: Incarnation(1) };
                let peer_time = read_clock(index, step * 500_000 + step % 3 * round_trip_us / 2);
                clock.record_sample(
                    member,
                    RateSample { sent_at, received_at, peer_time },
                    &Settings::default(),
                );
            }
            clock.get_time()
        }))
    }

    /// Returns the ms that the clock counts in the last 10 of 20 s.
    fn measure_ten_seconds(rates: [f64; 3], round_trip_us: u64) -> u64 {
        let times = list_readings(rates, round_trip_us);
        (times[40] - times[20]).as_millis() as u64
    }

    #[test]
    fn fast_clock_expires_no_row_early_from_its_start() {
        for round_trip_us in [200, 40_000] {
            let times = list_readings([1.05, 1.0, 1.0], round_trip_us);
            for (step, pair) in times.windows(2).enumerate() {
                let (elapsed, max_elapsed) = (pair[1] - pair[0], Duration::from_millis(501));
                assert!(elapsed <= max_elapsed, "step {step} of 500 ms counts as {elapsed:?}");
            }
        }
    }

    #[test]
    fn correct_clock_loses_half_of_the_time_until_its_second_pong() {
        let times = list_readings([1.0; 3], 200);
        assert_eq!((times[40] - times[0]).as_millis(), 20_000 - 250);
    }

    #[test]
    fn fast_clock_is_slowed_to_the_rate_of_its_peers() {
        let duration_ms = measure_ten_seconds([1.05, 1.0, 1.0], 200);
        assert!((9990..=10_000).contains(&duration_ms), "duration_ms={duration_ms}");
    }

    #[test]
    fn one_wrong_peer_and_late_pongs_slow_no_clock() {
        for (rates, round_trip_us) in
            [([1.0, 0.5, 1.0], 200), ([1.0, 1.05, 1.0], 200), ([1.0; 3], 400_000)]
        {
            assert_eq!(measure_ten_seconds(rates, round_trip_us), 10_000, "rates={rates:?}");
        }
    }
}
