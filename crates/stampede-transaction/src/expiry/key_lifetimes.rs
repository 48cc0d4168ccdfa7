//! How long the row of an idempotency key lives, whatever its client asks for.
//!
//! A status query need not know the retention of the request that it cancels, so no time limit on a
//! cancellation is safe. Its expiry time is therefore offset beyond that of every other row, and it is
//! deleted only to keep a memory budget.

use stampede_protocol::RowRef;
use stampede_protocol::idempotency::{DEFAULT_KEY_RETENTION, KEY_GRACE_PERIOD, is_cancellation};
use stampede_protocol::limits::MAX_TTL_MS;
use stampede_state::PartitionState;
use stampede_store::Key;

/// Is added to the time at which the retention of a cancellation ends.
const CANCELLATION_OFFSET_MS: u64 = 2 * MAX_TTL_MS;
/// The cancellations that all partitions together keep beyond their retention.
const CANCELLATION_BUDGET_BYTES: usize = 64 << 20;
/// Bounds one partition's share of that budget, which each sweep traverses.
const MAX_PARTITION_BUDGET_BYTES: usize = 1 << 20;
/// The memory of a cancellation, beside its key in the rows and in the expiry index.
const BYTES_PER_CANCELLATION: usize = 160;

/// Returns the lifetime of the key row `row`, for which a request asks for `ttl_ms`.
pub(crate) fn compute_key_ttl_ms(row: RowRef, ttl_ms: u64) -> u64 {
    if is_cancellation(row) {
        ttl_ms.max(DEFAULT_KEY_RETENTION.as_millis() as u64) + CANCELLATION_OFFSET_MS
    } else if row.get_field("error").is_some() {
        // Unlike a commit, a failure leaves no tombstone for a delayed request to find.
        ttl_ms + KEY_GRACE_PERIOD.as_millis() as u64
    } else {
        ttl_ms
    }
}

/// Returns the time for which a key row with `expiry_ms` is certain to stay. Only an overdue row has 0.
pub(crate) fn compute_remaining_retention_ms(expiry_ms: u64, clock_ms: u64) -> u64 {
    match expiry_ms.checked_sub(CANCELLATION_OFFSET_MS) {
        Some(retention_end_ms) => retention_end_ms.saturating_sub(clock_ms).max(1),
        None => expiry_ms.saturating_sub(clock_ms),
    }
}

pub(super) fn has_cancellations(state: &PartitionState) -> bool {
    !state.list_expiring_rows(CANCELLATION_OFFSET_MS..u64::MAX, 1, |_| true).is_empty()
}

/// Returns up to `max_count` cancellations that are beyond both their retention and the budget.
pub(super) fn list_excess_cancellations(
    state: &PartitionState,
    clock_ms: u64,
    partition_count: u16,
    max_count: usize,
) -> Vec<Key<'_>> {
    let budget_bytes =
        MAX_PARTITION_BUDGET_BYTES.min(CANCELLATION_BUDGET_BYTES / usize::from(partition_count));
    let mut used_bytes = 0;
    let range_ms = CANCELLATION_OFFSET_MS..CANCELLATION_OFFSET_MS + clock_ms;
    state.list_expiring_rows(range_ms, max_count, |key| {
        used_bytes += BYTES_PER_CANCELLATION + 2 * (key.group.len() + key.sort_key.len());
        used_bytes > budget_bytes
    })
}
