//! What a restricted principal may store under an idempotency key.

use std::time::Duration;

use super::{Action, Capability, Principal};
use crate::error::{Error, ErrorCode};
use crate::idempotency::{
    MAX_SERVER_KEY_RETENTION, compute_digests, is_failure, is_key_group, read_digest,
};
use crate::operation::iterate_operations;

impl Principal {
    /// Fails if the `operations` of a whole transaction write several keys, or record the commit of other
    /// operations. A request with those would be answered as a replay.
    pub(super) fn check_key_write(self, operations: &[u8]) -> Result<(), Error> {
        let mut end = 0;
        let Some(write) = iterate_operations(operations)
            .inspect(|operation| end += operation.bytes.len())
            .find(|operation| operation.kind.is_write() && is_key_group(operation.group))
        else {
            return Ok(());
        };
        let is_digest_of = |operations: &[u8], digest: &[u8]| {
            compute_digests(operations).iter().any(|expected| expected == digest)
        };
        let digest = write.get_row().filter(|row| !is_failure(*row)).and_then(read_digest);
        let message = if end < operations.len() {
            "the write of an idempotency key must be the last operation"
        } else if digest.is_some_and(|digest| {
            // An interactive transaction has the digest of no operations.
            !is_digest_of(&operations[..end - write.bytes.len()], digest)
                && !is_digest_of(&[], digest)
        }) {
            "the digest of the idempotency key is not that of the other operations"
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorCode::InvalidRequest, message))
    }

    /// Fails if a key that lasts `retention_ms` would give lasting storage to a principal that cannot create rows.
    pub fn check_key_retention(self, retention_ms: u64) -> Result<(), Error> {
        let can_create_row = |action: &Action| !matches!(action, Action::Read | Action::Delete);
        self.require_permission(
            Duration::from_millis(retention_ms) <= MAX_SERVER_KEY_RETENTION
                || self.tables.values().flatten().any(can_create_row)
                || self.has_capability(Capability::Admin),
            "an action that creates rows, which a key retention above 7 days requires",
        )
    }
}
