//! Bounds the memory and the work of all schedulers of one worker together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::time::Timestamp;

/// The sum of the rows of all waiting and granted requests.
const MAX_CLAIM_COUNT: usize = 1 << 18;
/// The rows of waiters that one turn tests. A request of a few bytes can have thousands tested.
const MAX_TESTED_ROW_COUNT: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct SchedulerBudget {
    claim_count: Arc<AtomicUsize>,
    /// The turn that `tested_row_count` belongs to.
    turn_start: Timestamp,
    tested_row_count: u64,
}

/// The rows of one scheduler in a [`SchedulerBudget`]. Dropping it releases them.
pub(crate) struct ClaimGuard {
    total_count: Arc<AtomicUsize>,
    claim_count: usize,
}

impl Drop for ClaimGuard {
    fn drop(&mut self) {
        self.total_count.fetch_sub(self.claim_count, Ordering::Relaxed);
    }
}

impl SchedulerBudget {
    /// Refuses a request for `row_count` rows that exceeds the budget of the turn `now`.
    pub fn check_request(&self, row_count: usize, now: Timestamp) -> Result<(), Error> {
        let message = if self.count_testable_rows(now) == 0 {
            "the schedulers of the worker are busy".to_owned()
        } else if self.claim_count.load(Ordering::Relaxed) + row_count > MAX_CLAIM_COUNT {
            format!("the schedulers of the worker are at their limit of {MAX_CLAIM_COUNT} rows")
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorCode::Overloaded, message))
    }

    /// Returns how many more rows the turn `now` may test.
    pub fn count_testable_rows(&self, now: Timestamp) -> u64 {
        let tested_count = if now == self.turn_start { self.tested_row_count } else { 0 };
        MAX_TESTED_ROW_COUNT.saturating_sub(tested_count)
    }

    pub fn charge_tested_rows(&mut self, row_count: u64, now: Timestamp) {
        if std::mem::replace(&mut self.turn_start, now) != now {
            self.tested_row_count = 0;
        }
        self.tested_row_count += row_count;
    }

    pub fn charge_claims(&self, claim_count: usize) -> ClaimGuard {
        self.claim_count.fetch_add(claim_count, Ordering::Relaxed);
        ClaimGuard { total_count: Arc::clone(&self.claim_count), claim_count }
    }
}
