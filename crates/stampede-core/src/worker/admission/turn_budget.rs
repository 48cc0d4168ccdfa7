//! Bounds the requests that one turn starts, by the CPU time of earlier turns.
//!
//! The limit of requests in flight follows an overload only after several turns, and a worker answers
//! no ping during one. See `journal/failover-during-an-overload.md`.

use std::time::Duration;

/// The CPU time for which a turn starts requests.
const TARGET_TURN_TIME: Duration = Duration::from_millis(30);
/// Other work can make every turn long, and must not starve the requests.
const MIN_REQUEST_COUNT: usize = 16;

pub(in crate::worker) struct TurnBudget {
    max_count: usize,
    started_count: usize,
}

impl Default for TurnBudget {
    fn default() -> Self {
        Self { max_count: usize::MAX, started_count: 0 }
    }
}

impl TurnBudget {
    /// Returns how many more requests the current turn may start.
    #[inline]
    pub fn get_remaining_count(&self) -> usize {
        self.max_count.saturating_sub(self.started_count)
    }

    #[inline]
    pub fn count_request(&mut self) {
        self.started_count += 1;
    }

    /// Scales the budget to [`TARGET_TURN_TIME`], given that the previous turn used `cpu_time`.
    pub fn record_long_turn(&mut self, cpu_time: Duration) {
        let started_count = std::mem::take(&mut self.started_count) as f32;
        let target_count = started_count * TARGET_TURN_TIME.div_duration_f32(cpu_time);
        self.max_count = (target_count as usize).max(MIN_REQUEST_COUNT);
    }

    /// Resets the count. A turn that was not recorded as long took at most two thirds of the target.
    #[inline]
    pub fn begin_turn(&mut self) {
        self.max_count = self.max_count.max(std::mem::take(&mut self.started_count) * 3 / 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_follows_a_long_turn_and_recovers_in_short_ones() {
        let mut budget = TurnBudget::default();
        let turns = [(400, Some(120)), (0, Some(500)), (16, None), (24, None), (1, None)];
        let remaining_counts = turns.map(|(request_count, long_turn_ms)| {
            (0..request_count).for_each(|_| budget.count_request());
            if let Some(duration_ms) = long_turn_ms {
                budget.record_long_turn(Duration::from_millis(duration_ms));
            }
            budget.begin_turn();
            budget.get_remaining_count()
        });
        assert_eq!(remaining_counts, [100, 16, 24, 36, 36]);
    }
}
