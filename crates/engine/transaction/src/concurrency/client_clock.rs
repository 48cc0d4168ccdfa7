//! Converts the priorities of clients whose wall clocks disagree to one clock.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::Priority;
use stampede_transport::ClientHandle;

/// How far a client's clock may be from the median before its priorities are converted.
const MAX_CLOCK_SKEW_US: u64 = 100_000;
/// A sample counts for the rest of its period and for the next one.
const SAMPLE_PERIOD: Duration = Duration::from_secs(10);
/// Up to this many connections, the median follows each change at once.
const MAX_EAGER_CONNECTION_COUNT: usize = 64;
/// How often the median follows the changes among more connections.
const MEDIAN_INTERVAL: Duration = Duration::from_millis(100);

/// Estimates the clock of each connection, and their median.
///
/// An *offset* is a priority plus its age minus this worker's time, in microseconds. A delay only lowers
/// it, so the highest one of a connection is closest to its clock.
#[derive(Default)]
pub(crate) struct ClientClock {
    /// The highest offset of each connection in the current and in the previous period.
    offsets_us: FxHashMap<ClientHandle, [Option<i64>; 2]>,
    period_end: Timestamp,
    median_offset_us: i64,
    median_time: Timestamp,
    is_median_outdated: bool,
}

impl ClientClock {
    /// Like [`Self::convert_priority`], within the age that the principal may claim for `operations`.
    #[inline]
    pub fn admit_priority(
        &mut self,
        client: ClientHandle,
        (priority, age_ms): (Priority, u32),
        operations: &[u8],
        now: Timestamp,
    ) -> Priority {
        let priority = self.convert_priority(client, priority, age_ms, now);
        client.principal.limit_priority(priority, operations, self.get_present(now))
    }

    /// Records `priority` of `client`, and returns the priority of the same age on the median clock.
    #[inline]
    pub fn convert_priority(
        &mut self,
        client: ClientHandle,
        priority: Priority,
        age_ms: u32,
        now: Timestamp,
    ) -> Priority {
        if now >= self.period_end {
            self.start_period(now);
        }
        let sample_us =
            priority.0.wrapping_add(1000 * u64::from(age_ms)).wrapping_sub(now.0) as i64;
        let [current_us, previous_us] = self.offsets_us.entry(client).or_default();
        let old_offset_us = (*current_us).max(*previous_us).unwrap_or(i64::MIN);
        *current_us = (*current_us).max(Some(sample_us));
        self.is_median_outdated |= sample_us > old_offset_us;
        if self.is_median_outdated
            && (self.offsets_us.len() <= MAX_EAGER_CONNECTION_COUNT
                || now - self.median_time >= MEDIAN_INTERVAL)
        {
            self.update_median(now);
        }
        let skew_us = self.median_offset_us.saturating_sub(old_offset_us.max(sample_us));
        if skew_us.unsigned_abs() <= MAX_CLOCK_SKEW_US {
            return priority;
        }
        Priority(priority.0.saturating_add_signed(skew_us))
    }

    /// Returns the priority of a new request if the converted `priority` lies in the future, because the
    /// median has since moved back. Every new request would otherwise precede that one.
    pub fn correct_future_priority(&self, priority: Priority, now: Timestamp) -> Option<Priority> {
        let present = self.get_present(now);
        (priority.0.saturating_sub(present.0) > MAX_CLOCK_SKEW_US).then_some(present)
    }

    /// Returns the priority of a request that starts at `time`, on the median clock.
    pub fn get_present(&self, time: Timestamp) -> Priority {
        Priority(time.0.wrapping_add_signed(self.median_offset_us))
    }

    #[cold]
    fn start_period(&mut self, now: Timestamp) {
        self.offsets_us.retain(|_, [current_us, previous_us]| {
            *previous_us = current_us.take();
            previous_us.is_some()
        });
        self.period_end = now + SAMPLE_PERIOD;
        self.is_median_outdated = true;
    }

    /// Of two clocks it takes the later one, so all workers that know both agree.
    #[cold]
    fn update_median(&mut self, now: Timestamp) {
        let offsets_us = self.offsets_us.values().filter_map(|&[first, second]| first.max(second));
        let mut offsets_us = Vec::from_iter(offsets_us);
        let index = offsets_us.len() / 2;
        self.median_offset_us = *offsets_us.select_nth_unstable(index).1;
        (self.median_time, self.is_median_outdated) = (now, false);
    }
}
