//! The delay before a retry, and the budget that keeps retries from amplifying an overload.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::time::Timestamp;

/// The limits of the first and of the longest delay after a server shed a request.
const SHED_DELAYS: (Duration, Duration) = (Duration::from_millis(8), Duration::from_millis(500));
/// The delay of a shed request doubles with each of its first attempts, and then only with every
/// [`SLOW_DOUBLING_PERIOD`]th. Otherwise it would lose to new requests for as long as they arrive.
const FAST_DOUBLING_COUNT: u32 = 3;
const SLOW_DOUBLING_PERIOD: u32 = 24;
/// The delays after any other retryable error.
const CONFLICT_DELAYS: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(50));
/// The budget that one retry of a shed request consumes. One answered request earns 1.
const RETRY_COST: u64 = 20;
/// The largest budget: a burst of 200 retries.
const MAX_BUDGET: u64 = 200 * RETRY_COST;
/// The time that earns 1, so that a client without answered requests retries 100 times a second.
const REFILL_INTERVAL_US: u64 = 1_000_000 / (100 * RETRY_COST);

/// Returns `minimum` doubled `exponent` times, and at most `maximum`.
pub(super) fn compute_exponential_delay(
    minimum: Duration,
    maximum: Duration,
    exponent: u32,
) -> Duration {
    minimum.saturating_mul(1 << exponent.min(30)).min(maximum)
}

/// Decides whether and when a transaction runs again.
pub(super) struct RetryPolicy {
    rng: SmallRng,
    budget: u64,
    refilled_at: Timestamp,
}

impl RetryPolicy {
    pub fn new(seed: u64, now: Timestamp) -> Self {
        Self { rng: SmallRng::seed_from_u64(seed), budget: MAX_BUDGET, refilled_at: now }
    }

    #[inline]
    pub fn record_success(&mut self) {
        self.budget += 1;
    }

    /// Returns the delay before the next attempt, or `None` if `code` is to reach the caller.
    pub fn compute_delay(
        &mut self,
        code: ErrorCode,
        attempt_count: u32,
        now: Timestamp,
    ) -> Option<Duration> {
        let retry_count = attempt_count.saturating_sub(1);
        match code {
            ErrorCode::Overloaded | ErrorCode::OutOfMemory => {
                let exponent =
                    retry_count.min(FAST_DOUBLING_COUNT) + retry_count / SLOW_DOUBLING_PERIOD;
                self.spend_budget(now).then(|| self.draw_delay(SHED_DELAYS, exponent))
            }
            _ => code.is_retryable().then(|| self.draw_delay(CONFLICT_DELAYS, retry_count)),
        }
    }

    /// Returns the delay before another try to settle an id, which the budget does not limit.
    pub fn compute_settling_delay(&mut self, attempt_count: u32) -> Duration {
        self.draw_delay(CONFLICT_DELAYS, attempt_count.saturating_sub(1))
    }

    fn draw_delay(&mut self, (first, maximum): (Duration, Duration), exponent: u32) -> Duration {
        let limit = compute_exponential_delay(first, maximum, exponent);
        self.rng.random_range(limit / 4..=limit)
    }

    fn spend_budget(&mut self, now: Timestamp) -> bool {
        let refill_count = now.0.saturating_sub(self.refilled_at.0) / REFILL_INTERVAL_US;
        self.refilled_at.0 += refill_count * REFILL_INTERVAL_US;
        self.budget = (self.budget + refill_count).min(MAX_BUDGET);
        let is_affordable = self.budget >= RETRY_COST;
        if is_affordable {
            self.budget -= RETRY_COST;
        }
        is_affordable
    }
}
