//! How long the row of an idempotency key lives, whatever its client asks for.
//!
//! A status query need not know the retention of the request that it cancels, so no time limit on a
//! cancellation is safe. Its overdue row is therefore packed instead of deleted.

use stampede_protocol::RowRef;
use stampede_protocol::idempotency::{KEY_GRACE_PERIOD, is_cancellation, is_failure};
use stampede_protocol::mutation::Space;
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
