//! How long the row of an idempotency key lives, whatever its client asks for.
//!
//! A status query need not know the retention of the request that it cancels, so no time limit on a
//! cancellation is safe. Its overdue row is therefore packed instead of deleted.

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::idempotency::{
    CLOCK_FIELD, KEY_GRACE_PERIOD, is_cancellation, is_failure, is_key_group,
};
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::Condition;
use stampede_protocol::{Comparison, Operation, RowRef, ValueRef};
use stampede_state::{PackedKey, PartitionState};
use stampede_store::Key;

use crate::execution::decode_row;

/// Returns the lifetime of the key row `row`, for which a request asks for `ttl_ms`.
pub(crate) fn compute_key_ttl_ms(row: RowRef, ttl_ms: u64) -> u64 {
    // Unlike a commit, a failure leaves no tombstone for a delayed request to find.
    if is_failure(row) { ttl_ms + KEY_GRACE_PERIOD.as_millis() as u64 } else { ttl_ms }
}

/// Returns the packed key that replaces the overdue row `key`, if that is a cancellation.
pub(super) fn pack_cancellation(state: &PartitionState, key: Key) -> Option<PackedKey> {
    let packed = PackedKey::from_cancelled_key(key)?;
    let stored = decode_row(state.get_store(Space::Rows).get(key)?.value);
    is_cancellation(RowRef::from_trusted_bytes(stored.row)).then_some(packed)
}

/// Returns the time on the partition's clock from which `insert` must fail, if it inserts a key under
/// that condition alone.
#[inline]
pub(crate) fn find_key_deadline_ms(insert: &Operation) -> Option<i64> {
    if !insert.has_conditions() || !is_key_group(insert.group) {
        return None;
    }
    let mut conditions = insert.iterate_conditions();
    match (conditions.next()?, conditions.next()) {
        (
            Condition::Field {
                field,
                comparison: Comparison::Lt,
                operand: ValueRef::Integer(deadline_ms),
            },
            None,
        ) if field == CLOCK_FIELD.as_bytes() => Some(deadline_ms),
        _ => None,
    }
}

/// Fails from `deadline_ms` on, when the absence of a key no longer proves that it has stayed unused.
pub(crate) fn check_key_deadline(deadline_ms: i64, clock_ms: u64) -> Result<(), Error> {
    let Some(excess_ms) = clock_ms.checked_sub(deadline_ms.max(0) as u64) else { return Ok(()) };
    let message = format!(
        "the request was not executed: its delay exceeds the retention of its idempotency_key by \
         {excess_ms} ms, so a commit under that key may have expired"
    );
    Err(Error::new(ErrorCode::Timeout, message))
}
