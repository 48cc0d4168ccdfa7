//! Measures how busy a worker is.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use stampede_protocol::time::Timestamp;

/// The time constant of the busy fraction's exponential average.
const SMOOTHING_TIME: Duration = Duration::from_millis(200);
/// A worker that is less busy than this has time to spare, however often it is descheduled.
const MIN_BUSY_FRACTION: f32 = 0.2;

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

pub(super) struct LoadMeter {
    period_start: Timestamp,
    idle_time: Duration,
    busy_fraction: f32,
    /// The CPU time of the thread at `period_start`.
    cpu_time: Duration,
    /// The share of all time in which the worker was busy, and its thread did not run.
    waiting_fraction: f32,
}

impl LoadMeter {
    pub fn new(now: Timestamp) -> Self {
        let (idle_time, busy_fraction, cpu_time, waiting_fraction) = Default::default();
        Self { period_start: now, idle_time, busy_fraction, cpu_time, waiting_fraction }
    }

    pub fn record_idle_time(&mut self, duration: Duration) {
        self.idle_time += duration;
    }

    pub fn get_busy_fraction(&self) -> f32 {
        self.busy_fraction
    }

    /// Returns the share of the busy time in which the thread did not run.
    pub fn get_descheduled_fraction(&self) -> f32 {
        self.waiting_fraction / self.busy_fraction.max(MIN_BUSY_FRACTION)
    }

    /// Returns the CPU time of the thread in the current period.
    pub fn measure_period_cpu_time(&self) -> Duration {
        read_cpu_time().saturating_sub(self.cpu_time)
    }

    /// Starts a new period. Returns the busy time of the finished one.
    pub fn finish_period(&mut self, now: Timestamp) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.period_start, now);
        let busy_time = elapsed.saturating_sub(std::mem::take(&mut self.idle_time));
        let cpu_time = read_cpu_time();
        // The clock goes back if the worker has changed threads.
        let used_time = cpu_time.checked_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        let waiting_time = busy_time.saturating_sub(used_time.unwrap_or(busy_time));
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
