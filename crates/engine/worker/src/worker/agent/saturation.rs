//! Detects load steps, and standing queues that a worker's own CPU causes.

use std::time::Duration;

use stampede_placement::{BUSY_FRACTION, FULL_BUSY_FRACTION};
use stampede_protocol::time::Timestamp;

/// The shortest time over which a rate is measured.
pub(super) const MIN_WINDOW: Duration = Duration::from_millis(25);
/// A worker is under pressure if its requests wait this long, and it is busy enough to be the cause.
/// A checkout crosses about ten turns, so a longer delay puts it above 10 ms.
const SATURATED_QUEUE_DELAY: Duration = Duration::from_millis(1);
/// It is saturated once the pressure has lasted this long, with no gap above [`MAX_PRESSURE_GAP`].
/// After a load step [`MIN_WINDOW`] suffices, because a stall is then ruled out as the cause.
const SATURATION_DELAY: Duration = Duration::from_millis(500);
/// Within [`SETTLING_DURATION`] of a step this suffices, because the balancer is still moving that load.
const SETTLING_SATURATION_DELAY: Duration = Duration::from_millis(100);
const SETTLING_DURATION: Duration = Duration::from_secs(5);
/// A step counts for a period of pressure that starts at most this long after it.
const MAX_STEP_AGE: Duration = Duration::from_millis(100);
const MAX_PRESSURE_GAP: Duration = Duration::from_millis(50);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// A load step multiplies the commit rate by at least this.
const STEP_FACTOR: f32 = 2.0;
/// It also adds this many commits, which excludes the noise of a low rate.
const MIN_STEP_COUNT: f32 = 5.0;
/// The time constant of the commit rate that a step is compared with, and the shortest time between two
/// steps.
const BASELINE_DURATION: Duration = Duration::from_secs(1);
/// The commits of a step must also exceed those of the baseline over this time, by as many as the baseline has in
/// [`MIN_SURPLUS_DURATION`]. The burst that follows a stall, here or elsewhere, only makes up for its deficit.
const SURPLUS_TIME_CONSTANT: Duration = Duration::from_millis(500);
const MIN_SURPLUS_DURATION: Duration = Duration::from_millis(100);
/// A worker without idle time for this long is fully busy, whatever it was before.
const FULL_BUSY_DURATION: Duration = Duration::from_millis(300);

/// The totals of a worker at one time.
#[derive(Clone, Copy, Default)]
pub(super) struct Reading {
    pub time: Timestamp,
    pub idle_time: Duration,
    pub committed_count: u64,
}

impl Reading {
    fn is_busy_since(self, start: Self, min_busy_fraction: f32) -> bool {
        let idle_time = self.idle_time.saturating_sub(start.idle_time);
        idle_time <= (self.time - start.time).mul_f32(1.0 - min_busy_fraction)
    }
}

/// The recent load of one worker.
#[derive(Default)]
pub(super) struct SaturationDetector {
    last_reading: Reading,
    /// The turns since `last_reading`.
    turn_count: u32,
    baseline_commit_rate: f32,
    /// The recent commits beyond the baseline, or a deficit if negative.
    surplus_count: f32,
    step_time: Option<Timestamp>,
    /// The start of the current period of pressure, and its last sample with pressure.
    pressure_period: Option<(Reading, Timestamp)>,
    is_saturated: bool,
    /// The end of the last sample with idle time.
    last_idle_at: Timestamp,
}

impl SaturationDetector {
    pub fn new(now: Timestamp) -> Self {
        let last_reading = Reading { time: now, ..Reading::default() };
        Self { last_reading, last_idle_at: now, ..Self::default() }
    }

    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// Returns whether the worker has had no idle time for [`FULL_BUSY_DURATION`]. After a load step, its smoothed
    /// busy fraction takes a second to show that.
    pub fn is_fully_busy(&self) -> bool {
        self.last_reading.time - self.last_idle_at >= FULL_BUSY_DURATION
    }

    /// Records a turn that ends with `reading`. Returns whether the load has just stepped up.
    #[inline]
    pub fn record_turn(&mut self, reading: Reading, queue_delay: Duration) -> bool {
        self.turn_count += 1;
        reading.time >= self.last_reading.time + SAMPLE_INTERVAL
            && self.finish_sample(reading, queue_delay)
    }

    fn finish_sample(&mut self, reading: Reading, queue_delay: Duration) -> bool {
        let (now, previous) = (reading.time, std::mem::replace(&mut self.last_reading, reading));
        let elapsed = now - previous.time;
        if !reading.is_busy_since(previous, FULL_BUSY_FRACTION) {
            self.last_idle_at = now;
        }
        // A request also waits for the turn during which it arrives.
        let queue_delay = queue_delay.max(elapsed / std::mem::take(&mut self.turn_count));
        if reading.is_busy_since(previous, BUSY_FRACTION) && queue_delay >= SATURATED_QUEUE_DELAY {
            self.pressure_period.get_or_insert((previous, now)).1 = now;
        } else {
            self.pressure_period.take_if(|(_, last_time)| now - *last_time > MAX_PRESSURE_GAP);
        }
        let commit_count = (reading.committed_count - previous.committed_count) as f32;
        self.surplus_count = self.surplus_count
            * (-elapsed.div_duration_f32(SURPLUS_TIME_CONSTANT)).exp()
            + commit_count
            - self.baseline_commit_rate * elapsed.as_secs_f32();
        let start = self.pressure_period.map_or(previous, |(start, _)| start);
        let expected_count = self.baseline_commit_rate * (now - start.time).as_secs_f32();
        let is_step = (reading.committed_count - start.committed_count) as f32
            > STEP_FACTOR * expected_count + MIN_STEP_COUNT
            && self.surplus_count > self.baseline_commit_rate * MIN_SURPLUS_DURATION.as_secs_f32()
            && self.step_time.is_none_or(|time| now - time >= BASELINE_DURATION);
        if is_step {
            self.step_time = Some(now);
        }
        self.baseline_commit_rate += elapsed.div_duration_f32(BASELINE_DURATION).min(1.0)
            * (commit_count / elapsed.as_secs_f32() - self.baseline_commit_rate);
        self.is_saturated = self.pressure_period.is_some_and(|(start, last_time)| {
            let is_settling = self.step_time.is_some_and(|time| now - time < SETTLING_DURATION);
            let delay = if is_settling { SETTLING_SATURATION_DELAY } else { SATURATION_DELAY };
            let step_time = self.step_time.filter(|&time| start.time - time < MAX_STEP_AGE);
            reading.is_busy_since(start, BUSY_FRACTION)
                && (last_time - start.time >= delay
                    || step_time.is_some_and(|time| last_time - time.max(start.time) >= MIN_WINDOW))
        });
        is_step
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `phases` of turns of 2 ms, each with its turn count, commits per turn and idle microseconds per
    /// turn. Returns the milliseconds from the end of the first phase until the worker is saturated.
    fn measure_detection_ms(phases: &[(u64, u64, u64)]) -> Option<u64> {
        let (mut detector, mut reading) = (SaturationDetector::default(), Reading::default());
        for &(turn_count, commit_count, idle_us) in phases {
            for _ in 0..turn_count {
                reading.time = reading.time + Duration::from_millis(2);
                reading.idle_time += Duration::from_micros(idle_us);
                reading.committed_count += commit_count;
                detector.record_turn(reading, Duration::ZERO);
                if detector.is_saturated() {
                    return Some(reading.time.0 / 1000 - 2 * phases[0].0);
                }
            }
        }
        None
    }

    #[test]
    fn saturation_is_detected_sooner_after_a_load_step() {
        assert_eq!(measure_detection_ms(&[(2500, 10, 1000), (100, 200, 0)]), Some(40));
        assert_eq!(measure_detection_ms(&[(5000, 150, 1000), (300, 200, 0)]), Some(500));
    }

    #[test]
    fn worker_is_fully_busy_after_300_ms_without_idle_time() {
        let (mut detector, mut reading) = (SaturationDetector::default(), Reading::default());
        for (sample_count, idle_us, is_expected) in
            [(100, 9000, false), (29, 0, false), (1, 0, true), (1, 1000, false), (100, 500, false)]
        {
            for _ in 0..sample_count {
                reading.time = reading.time + SAMPLE_INTERVAL;
                reading.idle_time += Duration::from_micros(idle_us);
                detector.record_turn(reading, Duration::ZERO);
            }
            assert_eq!(detector.is_fully_busy(), is_expected, "at {:?}", reading.time);
        }
    }

    #[test]
    fn burst_after_a_stall_is_no_saturation() {
        // The second stall is that of a peer, or one that counts as idle time.
        for idle_us in [0, 2000] {
            let phases = [(2500, 80, 1000), (25, 0, idle_us), (20, 180, 0), (100, 80, 1000)];
            assert_eq!(measure_detection_ms(&phases), None, "idle_us={idle_us}");
        }
    }
}
