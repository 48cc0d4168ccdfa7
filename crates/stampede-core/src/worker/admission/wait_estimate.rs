//! Estimates how long a new request would queue. See `journal/shedding-by-expected-wait.md`.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// The longest period over which a rate is averaged.
const AVERAGING_PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct WaitEstimate {
    /// The requests that were in flight at `updated_at`, or have started since.
    pub started_count: usize,
    updated_at: Timestamp,
    /// When the queue was last empty.
    pub backlog_start: Timestamp,
    /// The requests finished per second since `backlog_start`, which follows a sudden load.
    backlog_rate: f32,
    /// The same over [`AVERAGING_PERIOD`], which outlasts a stall.
    usual_rate: f32,
}

impl WaitEstimate {
    #[inline]
    pub fn update_rates(&mut self, in_flight_count: usize, now: Timestamp) {
        if now < self.updated_at + SAMPLE_INTERVAL {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let started_count = std::mem::replace(&mut self.started_count, in_flight_count);
        let sample = (started_count as f32 - in_flight_count as f32) / elapsed.as_secs_f32();
        let compute_weight =
            |period: Duration| elapsed.div_duration_f32(period.min(AVERAGING_PERIOD).max(elapsed));
        self.backlog_rate +=
            (sample - self.backlog_rate) * compute_weight(now - self.backlog_start);
        self.usual_rate += (sample - self.usual_rate) * compute_weight(AVERAGING_PERIOD);
    }

    /// Returns whether finishing `queued_count` requests would take longer than `max_wait`.
    pub fn exceeds_wait(&self, queued_count: usize, max_wait: Duration) -> bool {
        queued_count as f32 > self.backlog_rate.max(self.usual_rate) * max_wait.as_secs_f32()
    }
}
