//! Decides when the workers of a server share one thread.

use std::time::Duration;

use stampede_protocol::time::Timestamp;

const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// The cores that the process may use when the sharing starts, and while it lasts. Sharing saves about
/// a third of the CPU time.
const MAX_SEPARATE_CORES: f32 = 1.0;
const MAX_SHARED_CORES: f32 = 0.75;
/// The sharing ends when the network delay is this many times below the one that starts it.
const HYSTERESIS_FACTOR: u32 = 4;
/// The time from an overload of the shared thread to the next attempt.
const RETRY_DELAY: Duration = Duration::from_secs(3);

pub(super) struct SharingPolicy {
    min_network_delay: Duration,
    updated_at: Timestamp,
    /// That of the process at `updated_at`.
    cpu_time: Duration,
    retry_at: Timestamp,
    is_shared: bool,
}

impl SharingPolicy {
    pub fn new(min_network_delay: Duration) -> Self {
        let (updated_at, cpu_time, retry_at) = Default::default();
        Self { min_network_delay, updated_at, cpu_time, retry_at, is_shared: false }
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    pub fn is_update_due(&self, now: Timestamp) -> bool {
        now >= self.updated_at + UPDATE_INTERVAL
    }

    /// Follows the growth of the process's `cpu_time` since the last call.
    pub fn update_decision(&mut self, cpu_time: Duration, network_delay: Duration, now: Timestamp) {
        let used_time = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        let used_cores =
            used_time.div_duration_f32(now - std::mem::replace(&mut self.updated_at, now));
        if !self.is_shared {
            self.is_shared = network_delay >= self.min_network_delay
                && used_cores < MAX_SEPARATE_CORES
                && now >= self.retry_at;
        } else if used_cores > MAX_SHARED_CORES {
            self.suspend_sharing(now);
        } else {
            self.is_shared = network_delay >= self.min_network_delay / HYSTERESIS_FACTOR;
        }
    }

    pub fn suspend_sharing(&mut self, now: Timestamp) {
        (self.is_shared, self.retry_at) = (false, now + RETRY_DELAY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the decision after one more interval.
    fn run_interval(policy: &mut SharingPolicy, used_cores: f32, delay_us: u64) -> bool {
        let cpu_time = policy.cpu_time + UPDATE_INTERVAL.mul_f32(used_cores);
        let now = policy.updated_at + UPDATE_INTERVAL;
        policy.update_decision(cpu_time, Duration::from_micros(delay_us), now);
        policy.is_shared()
    }

    #[test]
    fn thread_is_shared_only_at_light_load_on_a_slow_network() {
        let mut policy = SharingPolicy::new(Duration::from_millis(1));
        assert!(!run_interval(&mut policy, 0.1, 900));
        assert!(!run_interval(&mut policy, 1.5, 3000));
        assert!(run_interval(&mut policy, 0.8, 3000));
        assert!(run_interval(&mut policy, 0.5, 900));
        assert!(!run_interval(&mut policy, 0.5, 0));
    }

    #[test]
    fn overload_ends_the_sharing_for_three_seconds() {
        let mut policy = SharingPolicy::new(Duration::ZERO);
        let shared_indexes = (0..40).filter(|_| run_interval(&mut policy, 0.9, 0));
        assert_eq!(Vec::from_iter(shared_indexes), [0, 31]);
    }
}
