//! The times that a principal may state, because they affect other principals' requests.

use std::time::Duration;

use super::{Capability, Principal};
use crate::error::Error;
use crate::idempotency::OLD_MAX_KEY_CLOCK_SKEW;
use crate::transaction::{DirectPrepare, TransactionRequest};

/// An import asks for up to one such skew, by the median clock. The other allows for a clock behind that median.
const MAX_IMPORT_FLOOR_LEAD: Duration = OLD_MAX_KEY_CLOCK_SKEW.saturating_mul(2);
/// How much older than a waiting transaction the direct attempt of a restricted principal can claim to be.
const MAX_PREPARE_AGE: Duration = Duration::from_millis(100);

impl Principal {
    /// Fails if `request` would expire the keys of far later than `unix_time`, which only an administrator may.
    #[inline]
    pub fn authorize_key_floor(
        self,
        request: &TransactionRequest<'_>,
        unix_time: Duration,
    ) -> Result<(), Error> {
        let &TransactionRequest::RaiseKeyFloor(floor_ms) = request else { return Ok(()) };
        let lead = Duration::from_millis(floor_ms).saturating_sub(unix_time);
        self.require_permission(
            lead <= MAX_IMPORT_FLOOR_LEAD || self.has_capability(Capability::Admin),
            format_args!(
                "the capability admin for expiring the idempotency keys up to {} s ahead of this server's clock",
                lead.as_secs()
            ),
        )
    }

    /// Returns whether `prepare` may take locks at `unix_time`, before a home has seen its transaction. Otherwise
    /// the home prepares the partition itself.
    #[inline]
    pub fn can_prepare_directly(self, prepare: &DirectPrepare<'_>, unix_time: Duration) -> bool {
        self.has_all_actions()
            || self.can_write()
                && unix_time.saturating_sub(Duration::from_micros(prepare.priority.0))
                    <= MAX_PREPARE_AGE
    }
}
