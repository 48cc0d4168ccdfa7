//! The times that a principal may state, because they affect other principals' requests.

use std::time::Duration;

use super::{Action, Capability, Principal, WILDCARD};
use crate::error::Error;
use crate::idempotency::OLD_MAX_KEY_CLOCK_SKEW;
use crate::operation::{is_reserved_table, iterate_operations};
use crate::transaction::{DirectPrepare, Priority, TransactionRequest};

/// An import asks for up to one such skew, by the median clock. The other allows for a clock behind that median.
const MAX_IMPORT_FLOOR_LEAD: Duration = OLD_MAX_KEY_CLOCK_SKEW.saturating_mul(2);
/// How much older than a waiting transaction the direct attempt of a restricted principal can claim to be.
const MAX_PREPARE_AGE: Duration = Duration::from_millis(100);
/// How old a principal that writes can claim to be while it locks rows of a table that it only reads. Its
/// reservations may be ordered differently in each partition beyond this age, so retries should rarely reach it.
const MAX_FOREIGN_LOCK_AGE: Duration = Duration::from_secs(1);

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

    /// Returns the priority with which `operations` may take locks at `present`. A stream of older requests would
    /// starve the writers of a table that the principal only reads.
    #[inline]
    pub fn limit_priority(
        self,
        priority: Priority,
        operations: &[u8],
        present: Priority,
    ) -> Priority {
        let age = Duration::from_micros(present.0.saturating_sub(priority.0));
        if self.has_all_actions() || age <= MAX_PREPARE_AGE {
            return priority;
        }
        let can_write_table = |table: &[u8]| {
            let names = [table, WILDCARD.as_bytes()].into_iter();
            names
                .filter_map(|name| self.tables.get(name))
                .flatten()
                .any(|action| *action != Action::Read)
        };
        if self.has_capability(Capability::Admin)
            || iterate_operations(operations).all(|operation| {
                is_reserved_table(operation.table) || can_write_table(operation.table)
            })
        {
            return priority;
        }
        let max_age = if self.can_write() { MAX_FOREIGN_LOCK_AGE } else { MAX_PREPARE_AGE };
        priority.max(Priority(present.0.saturating_sub(max_age.as_micros() as u64)))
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
