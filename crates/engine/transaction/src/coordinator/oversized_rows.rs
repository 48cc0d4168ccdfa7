//! Lets an administrator import the rows that release 0.2.0 has stored above the limit.

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::PartitionId;
use stampede_protocol::operation::{iterate_operations, validate_oversized_puts};
use stampede_protocol::principal::Capability;

use crate::caller::Caller;
use crate::context::Context;

/// Checks a request that allows oversized rows. All must belong to the home, so that no `Prepare` or intent holds one.
#[cold]
pub(super) fn check_request(
    context: &Context,
    caller: Caller,
    operations: &[u8],
) -> Result<(), Error> {
    caller.client.principal.authorize_command(Capability::Admin, "importing a row above 1 MiB")?;
    validate_oversized_puts(operations)?;
    let (home, partition_count) = (context.service.partition, context.get_partition_count());
    if iterate_operations(operations)
        .any(|put| PartitionId::from_key(put.key, partition_count) != home)
    {
        let message =
            format!("a transaction with oversized rows may only write rows of partition {home}");
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    Ok(())
}
