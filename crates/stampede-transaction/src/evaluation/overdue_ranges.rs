//! Lets a scan skip more overdue rows than it could delete before it answers.
//!
//! A deletion proves to every later primary that the row has expired. So does a logged clock.

use stampede_protocol::mutation::Space;
use stampede_state::OverdueRange;
use stampede_store::Key;

use crate::claims::{KeyRange, Mode};
use crate::concurrency::Requester;
use crate::context::Context;
use crate::execution::Access;
use crate::expiry::log_clock;

/// The rows that one step adds to a range in each direction.
const MAX_STEP_ROW_COUNT: usize = 32 << 10;
/// What a visited row adds to the work of a turn.
const WORK_BYTES_PER_ROW: usize = 64;

/// Records the overdue rows around `key`, and returns the ranges that a scan may skip now. It may add
/// the clock to the open entry.
#[cold]
pub(super) fn select_skipped_ranges(
    context: &mut Context,
    key: Key,
    requester: &Requester,
) -> Vec<OverdueRange> {
    let (state, clock_ms) = (context.primary.get_state(), context.get_clock_ms());
    if !context.policies.budget.is_exhausted() {
        let row_count = state.record_overdue_range(key, clock_ms, MAX_STEP_ROW_COUNT);
        context.policies.budget.charge_work(row_count * WORK_BYTES_PER_ROW);
    }
    let mut ranges = state.list_overdue_ranges();
    ranges.retain(|OverdueRange { group, start, end, max_expiry_ms }| {
        let hash = state.get_store(Space::Rows).hash_group(group);
        let mut deletion = Access::new(Key { group, sort_key: &[] }, hash, Mode::Write);
        deletion.range = Some(Box::new(KeyRange { start: start.clone(), end: Some(end.clone()) }));
        // R14: a locked row has not expired.
        *max_expiry_ms <= clock_ms && context.locks.is_row_free(&deletion, requester)
    });
    if ranges.iter().any(|range| range.max_expiry_ms > context.service.expiry.logged_ms) {
        log_clock(context);
    }
    ranges
}
