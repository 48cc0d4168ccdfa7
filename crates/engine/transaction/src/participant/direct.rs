//! Validates a `Prepare` that comes from a client and not from a home (R16).

use stampede_protocol::commit::Prepare;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::operation::validate_operations_with;
use stampede_protocol::transaction::DirectPrepare;

use crate::concurrency::compute_order;

/// For larger results the participant asks the home, which bounds those of all participants together.
const MAX_RESULT_BYTES: u32 = 16 << 10;

/// Returns the `Prepare` that the home would have sent to `partition` in place of the client's `request`.
#[inline]
pub(crate) fn validate_prepare<'a>(
    request: &DirectPrepare<'a>,
    partition: PartitionId,
    partition_count: u16,
) -> Result<Prepare<'a>, Error> {
    let DirectPrepare { home, attempt, id, priority, operations } = *request;
    if operations.len() > DirectPrepare::MAX_OPERATION_BYTES {
        let (length, limit) = (operations.len(), DirectPrepare::MAX_OPERATION_BYTES);
        let message = format!("Prepare of {length} bytes exceeds the limit of {limit} bytes");
        return Err(Error::new(ErrorCode::LimitExceeded, message));
    }
    let mut is_local = true;
    let summary = validate_operations_with(operations, |operation| {
        is_local &= PartitionId::from_key(operation.key, partition_count) == partition;
        true
    })?;
    // An intent without a home that answers for it would never end.
    let cause = if home.0 >= partition_count || home == partition {
        "its home is not another data partition"
    } else if !attempt.is_direct() {
        "its attempt has no token"
    } else if !is_local {
        "an operation belongs to another partition"
    } else if id.map_or(summary.can_write, |id| id.home != home) {
        "it needs a transaction id of its home"
    } else {
        return Ok(Prepare {
            order: compute_order(priority, id.is_some()),
            reservation: None,
            revoked_index: 0,
            transaction_id: id,
            max_result_bytes: MAX_RESULT_BYTES,
            needs_validation: false,
            operations,
        });
    };
    let message =
        format!("the Prepare for partition {partition} and home {home} is invalid: {cause}");
    Err(Error::new(ErrorCode::InvalidRequest, message))
}
