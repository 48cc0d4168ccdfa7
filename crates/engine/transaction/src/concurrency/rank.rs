//! The total order in which conflicting transactions proceed.

use stampede_protocol::commit::AttemptId;
use stampede_protocol::id::PartitionId;
use stampede_protocol::transaction::Priority;

use crate::service::reservations::LEASE;

/// The bounds of the period within which writers precede readers. Commits that take more than half of
/// the maximum form a convoy: see `journal/bugs/overload/slow-rounds-collapse-baskets.md`.
const MIN_PERIOD_US: u64 = 1 << 12;
const MAX_PERIOD_US: u64 = 1 << 19;
/// The number of intents over which their lifetime is averaged.
const LIFETIME_SAMPLE_COUNT: u64 = 64;
/// An intent also lasts while its attempt waits for other rows, which takes about a period. So the period
/// is at most this multiple of the latency of votes that did not wait, or a long one would sustain itself.
const MAX_VOTE_LATENCY_FACTOR: u64 = 8;
/// That limit is at least this.
const MIN_PERIOD_LIMIT_US: u64 = 1 << 15;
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

/// Orders a reader after the writers of its period. So the additions of one period share a hot row,
/// and then its readers do.
///
/// One period's additions must end within the next, or each period starts later than the last. So the
/// period follows the lifetime of intents. It is a power of two, which aligns those of all workers.
#[derive(Default)]
pub(crate) struct PeriodEstimator {
    /// The moving average of the lifetime of committed intents, times [`LIFETIME_SAMPLE_COUNT`].
    lifetime_sum_us: u64,
    /// The same for the latency of votes whose `Prepare` was not queued.
    vote_latency_sum_us: u64,
}

impl PeriodEstimator {
    #[inline]
    pub fn record_lifetime(&mut self, lifetime_us: u64) {
        self.lifetime_sum_us -= self.lifetime_sum_us / LIFETIME_SAMPLE_COUNT;
        self.lifetime_sum_us += lifetime_us.min(MAX_PERIOD_US);
    }

    #[inline]
    pub fn record_vote_latency(&mut self, latency_us: u64) {
        self.vote_latency_sum_us -= self.vote_latency_sum_us / LIFETIME_SAMPLE_COUNT;
        self.vote_latency_sum_us += latency_us.min(MAX_PERIOD_US);
    }

    /// Returns the position of a transaction in wait queues.
    #[inline]
    pub fn compute_order(&self, priority: Priority, can_write: bool) -> u64 {
        encode_order(priority, can_write, self.compute_period_us())
    }

    /// Returns the position of a transaction that has waited in a backlog until `present`.
    ///
    /// Its period grows up to its age. Such a period has ended, so its writers are all known, and no new
    /// one wounds its readers. All homes choose about the same one.
    pub fn compute_deferred_order(
        &self,
        priority: Priority,
        can_write: bool,
        present: Priority,
    ) -> u64 {
        let age_us = present.0.saturating_sub(priority.0);
        encode_order(priority, can_write, 1 << age_us.max(self.compute_period_us()).ilog2())
    }

    #[inline]
    fn compute_period_us(&self) -> u64 {
        let limit_us = (MAX_VOTE_LATENCY_FACTOR * self.vote_latency_sum_us / LIFETIME_SAMPLE_COUNT)
            .max(MIN_PERIOD_LIMIT_US);
        (2 * self.lifetime_sum_us / LIFETIME_SAMPLE_COUNT).min(limit_us).next_power_of_two()
    }
}

/// Returns the position in wait queues of a request whose transaction holds a reservation.
///
/// Whoever follows the reservation waits for it, and so for this request. The request must therefore precede
/// the reservation and all of its ties. A read also wounds older transactions, which spares them the grace
/// period. A write does not, because it would preempt their reservations.
pub(crate) fn compute_holder_order(priority: Priority, can_write: bool) -> u64 {
    let lead_us = if can_write { 1 } else { HOLDER_READ_LEAD_US };
    encode_order(Priority(priority.0.saturating_sub(lead_us)), true, MIN_PERIOD_US)
}

/// `period_us` is a power of two.
#[inline]
fn encode_order(priority: Priority, can_write: bool, period_us: u64) -> u64 {
    let priority = priority.0.min(u64::MAX >> 2);
    if can_write {
        return priority << 1;
    }
    (priority | (period_us.clamp(MIN_PERIOD_US, MAX_PERIOD_US) - 1)) << 1 | 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writers_precede_readers_within_a_period_that_follows_the_lifetime_of_intents() {
        let mut estimator = PeriodEstimator::default();
        let cases =
            [(1, 1, MIN_PERIOD_US), (3, 1, 1 << 13), (900, 450, MAX_PERIOD_US), (900, 6, 1 << 16)];
        for (lifetime_ms, vote_ms, period_us) in cases {
            (0..1000).for_each(|_| estimator.record_lifetime(lifetime_ms * 1000));
            (0..1000).for_each(|_| estimator.record_vote_latency(vote_ms * 1000));
            let orders = [(0, true), (period_us - 1, true), (0, false), (period_us, true)].map(
                |(priority, can_write)| estimator.compute_order(Priority(priority), can_write),
            );
            assert!(orders.is_sorted_by(|earlier, later| earlier < later), "{orders:?}");
        }
    }
}
