//! The total order in which conflicting transactions proceed.

use stampede_protocol::commit::AttemptId;
use stampede_protocol::id::PartitionId;
use stampede_protocol::transaction::Priority;

use crate::service::reservations::LEASE;

/// The period within which writers precede readers. So the additions of one period share a hot row, and then the
/// transactions that lock it for reading do.
const PERIOD_US: u64 = 1 << 12;
/// The longest period of a transaction that has waited in a backlog.
const MAX_PERIOD_US: u64 = 1 << 19;
/// How much older a transaction may be and still yield its intents to the read of a reservation's holder.
/// The bound keeps a stream of such reads from starving it.
const HOLDER_READ_LEAD_US: u64 = LEASE.as_micros() as u64;

/// The position of an attempt in wait queues. The lower rank is the older one, and goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    order: u64,
    /// Makes the order strict. Two attempts of equal rank could wait for each other forever.
    tiebreak: u64,
}

impl Rank {
    /// Follows the rank of every attempt.
    pub const LAST: Self = Self { order: u64::MAX, tiebreak: u64::MAX };

    /// Each primary and each client numbers its own attempts, so two may differ only in the issuer.
    pub fn new(order: u64, home: PartitionId, attempt: AttemptId) -> Self {
        let attempt_bits = (attempt.number << 8).wrapping_add(attempt.issuer);
        Self { order, tiebreak: attempt_bits << 16 | u64::from(home.0) }
    }

    /// Returns the rank of `reservation`, which is the same in all of its partitions. The transactions
    /// that a client starts together share their order.
    pub fn from_reservation(order: u64, reservation: u64) -> Self {
        Self { order, tiebreak: reservation }
    }

    /// Returns a rank for a waiter that nobody waits for, and that therefore needs no tiebreak.
    pub(super) fn from_order(order: u64) -> Self {
        Self { order, tiebreak: 0 }
    }
}

/// Returns the position of a transaction in wait queues.
#[inline]
pub(crate) fn compute_order(priority: Priority, can_write: bool) -> u64 {
    encode_order(priority, can_write, PERIOD_US)
}

/// Returns the position of a transaction that has waited in a backlog until `present`.
///
/// Its period grows up to its age. Such a period has ended, so its writers are all known, and no new
/// one wounds its readers. All homes choose about the same one.
pub(crate) fn compute_deferred_order(
    priority: Priority,
    can_write: bool,
    present: Priority,
) -> u64 {
    let age_us = present.0.saturating_sub(priority.0);
    encode_order(priority, can_write, 1 << age_us.clamp(PERIOD_US, MAX_PERIOD_US).ilog2())
}

/// Returns the position in wait queues of a request whose transaction holds a reservation.
///
/// Whoever follows the reservation waits for it, and so for this request. The request must therefore precede
/// the reservation and all of its ties. A read also wounds older transactions, which spares them the grace
/// period. A write does not, because it would preempt their reservations.
pub(crate) fn compute_holder_order(priority: Priority, can_write: bool) -> u64 {
    let lead_us = if can_write { 1 } else { HOLDER_READ_LEAD_US };
    encode_order(Priority(priority.0.saturating_sub(lead_us)), true, PERIOD_US)
}

/// `period_us` is a power of two.
#[inline]
fn encode_order(priority: Priority, can_write: bool, period_us: u64) -> u64 {
    let priority = priority.0.min(u64::MAX >> 2);
    if can_write {
        return priority << 1;
    }
    (priority | (period_us - 1)) << 1 | 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writers_precede_only_the_readers_of_their_period() {
        let orders = [(0, true), (PERIOD_US - 1, true), (0, false), (PERIOD_US, true)]
            .map(|(priority, can_write)| compute_order(Priority(priority), can_write));
        assert!(orders.is_sorted_by(|earlier, later| earlier < later), "{orders:?}");
    }
}
