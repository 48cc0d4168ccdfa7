//! Measures how busy a worker is.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use stampede_protocol::time::Timestamp;
use stampede_worker::LoadSample;

/// The time constant of the busy fraction's exponential average.
const SMOOTHING_TIME: Duration = Duration::from_millis(200);
/// A worker that is less busy than this has time to spare, however often it is descheduled.
const MIN_BUSY_FRACTION: f32 = 0.2;

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

#[derive(Default)]
pub(super) struct LoadMeter {
    period_start: Timestamp,
    idle_time: Duration,
    total_idle_time: Duration,
    busy_fraction: f32,
    /// The CPU time of the thread after the turn that began at `period_start`.
    cpu_time: Duration,
    /// The CPU time that the previous period used, including that turn.
    previous_used_time: Duration,
    /// The share of all time in which the worker was busy, and its thread did not run.
    waiting_fraction: f32,
}

impl LoadMeter {
    pub fn new(now: Timestamp) -> Self {
        Self { period_start: now, ..Self::default() }
    }

    pub fn record_idle_time(&mut self, duration: Duration) {
        self.idle_time += duration;
        self.total_idle_time += duration;
    }

    pub fn get_sample(&self) -> LoadSample {
        LoadSample {
            busy_fraction: self.busy_fraction,
            descheduled_fraction: self.waiting_fraction / self.busy_fraction.max(MIN_BUSY_FRACTION),
            idle_time: self.total_idle_time,
            min_network_delay: Duration::ZERO,
        }
    }

    /// Returns the CPU time of the thread since the start of the period that contains the turn which
    /// began at `turn_start`.
    pub fn measure_period_cpu_time(&self, turn_start: Timestamp) -> Duration {
        let used_time = read_cpu_time().saturating_sub(self.cpu_time);
        if turn_start > self.period_start { used_time } else { used_time + self.previous_used_time }
    }

    /// Starts a new period. Returns the busy time of the finished one.
    pub fn finish_period(&mut self, now: Timestamp) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.period_start, now);
        let busy_time = elapsed.saturating_sub(std::mem::take(&mut self.idle_time));
        let cpu_time = read_cpu_time();
        self.previous_used_time = cpu_time - std::mem::replace(&mut self.cpu_time, cpu_time);
        let waiting_time = busy_time.saturating_sub(self.previous_used_time);
        if !elapsed.is_zero() {
            let weight = 1.0 - (-elapsed.div_duration_f32(SMOOTHING_TIME)).exp();
            self.busy_fraction +=
                weight * (busy_time.div_duration_f32(elapsed) - self.busy_fraction);
            self.waiting_fraction +=
                weight * (waiting_time.div_duration_f32(elapsed) - self.waiting_fraction);
        }
        busy_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_time_includes_the_turn_that_has_finished_a_period() {
        let (mut meter, turn_start) = (LoadMeter::new(Timestamp(0)), Timestamp(50_000));
        let (initial_cpu_time, turn_time) = (read_cpu_time(), Duration::from_millis(60));
        while read_cpu_time() < initial_cpu_time + turn_time {}
        meter.finish_period(turn_start);
        let next_turn_time = meter.measure_period_cpu_time(turn_start + turn_time);
        assert!(meter.measure_period_cpu_time(turn_start) >= next_turn_time + turn_time);
    }
}
