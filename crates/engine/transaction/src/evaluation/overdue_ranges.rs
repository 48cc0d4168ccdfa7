//! Lets a scan skip more overdue rows than it could delete before it answers.
//!
//! A deletion proves to every later primary that the row has expired. So does a logged clock.

use std::ops::Bound;

use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, KeyRange, Mode};
use stampede_protocol::mutation::Space;
use stampede_protocol::transaction::StoredRow;
use stampede_store::{Key, Record};

use crate::concurrency::Requester;
use crate::context::Context;
use crate::expiry::{log_clock, log_skip_clock};

/// The rows that one step visits in each direction.
const MAX_STEP_ROW_COUNT: usize = 32 << 10;
/// What a visited row adds to the work of a turn.
const WORK_BYTES_PER_ROW: usize = 64;
/// Shorter runs are deleted instead, so that the ranges take far less memory than their rows.
const MIN_RUN_ROW_COUNT: usize = 16;
/// A step ends after this many consecutive rows outside such runs.
const MAX_GAP_ROW_COUNT: usize = 1 << 10;

/// Records the unlocked runs of overdue rows around `key`. It may add clocks to the open entry.
#[cold]
pub(super) fn record_overdue_ranges(context: &mut Context, key: Key, requester: &Requester) {
    if context.policies.budget.is_exhausted() {
        return;
    }
    let (state, clock_ms) = (context.primary.get_state(), context.get_clock_ms());
    let (rows, ranges) = (state.get_store(Space::Rows), state.get_overdue_ranges());
    let mut deletion = Access::new(key, rows.hash_group(key.group), Mode::Write);
    let mut has_new_range = false;
    for (bounds, is_reverse) in [
        ((Bound::Unbounded, Bound::Excluded(key.sort_key)), true),
        ((Bound::Excluded(key.sort_key), Bound::Unbounded), false),
    ] {
        let runs = list_overdue_runs(
            (ranges.borrow().scan_records(rows, key.group, bounds, is_reverse))
                .take(MAX_STEP_ROW_COUNT)
                .inspect(|_| context.policies.budget.charge_work(WORK_BYTES_PER_ROW)),
            clock_ms,
        );
        for [first, last] in runs {
            let end = Some([&last[..], &[0]].concat());
            deletion.range = Some(Box::new(KeyRange { start: first.clone(), end }));
            // R14: a locked row has not expired.
            if context.locks.is_row_free(&deletion, requester) {
                ranges.borrow_mut().insert_range(key.group, &first, &last);
                has_new_range = true;
            }
        }
    }
    if has_new_range {
        log_skip_clock(context, key.group, clock_ms);
    }
    if has_new_range && clock_ms > context.service.expiry.logged_ms {
        log_clock(context);
    }
}

/// Returns the lowest and the highest sort key of each long run of `records` that are overdue at
/// `clock_ms`. A `None` ends a run, and so does a row with `on_expire`, which exists until that applies (R43).
fn list_overdue_runs<'a>(
    records: impl Iterator<Item = Option<Record<'a>>>,
    clock_ms: u64,
) -> Vec<[Vec<u8>; 2]> {
    let is_overdue = |record: &Record| {
        StoredRow::decode_expiry(record.value).is_some_and(|expiry_ms| expiry_ms <= clock_ms)
            && (!StoredRow::has_on_expire(record.value) || is_mutated("scan-skips-on-expire"))
    };
    let (mut runs, mut run_row_count, mut gap_row_count) = (Vec::new(), 0, 0);
    let [mut first, mut last]: [&[u8]; 2] = [&[]; 2];
    for record in records.chain([None]) {
        if let Some(record) = record.filter(is_overdue) {
            last = record.key.sort_key;
            if run_row_count == 0 {
                first = last;
            }
            run_row_count += 1;
            continue;
        }
        gap_row_count += run_row_count + 1;
        if std::mem::take(&mut run_row_count) >= MIN_RUN_ROW_COUNT {
            runs.push([first.min(last).to_vec(), first.max(last).to_vec()]);
            gap_row_count = 0;
        } else if gap_row_count >= MAX_GAP_ROW_COUNT {
            break;
        }
    }
    runs
}
