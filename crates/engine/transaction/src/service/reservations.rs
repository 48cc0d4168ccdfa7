//! Short, expiring locks with which an interactive transaction protects its next attempt.
//!
//! Reservations are not replicated, and validation still decides. Losing one costs an attempt.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stampede_base::{FetchTicket, Turn};
use stampede_partition::execution::Execution;
use stampede_protocol::id::LogIndex;
use stampede_protocol::time::Timestamp;
use stampede_replication::PrimaryHandle;
use stampede_transport::ClientHandle;

use super::load::PartitionLoad;
use crate::concurrency::{HeldLocks, Holder, LockManager, Requester};
use crate::coverage_marks::Mark;

/// How long a reservation lasts while replication is fast, and so how long a dead client can delay
/// other writers.
pub(crate) const LEASE: Duration = Duration::from_millis(200);
/// How long a reservation resists an older waiter.
pub(crate) const GRACE_PERIOD: Duration = Duration::from_millis(5);
/// The replication rounds that the owner of a reservation may wait for: three until its slowest
/// partition has answered, and one for the votes of its commit.
const AWAITED_ROUND_COUNT: u32 = 4;
/// [`LEASE`] and the grace periods suffice for rounds of this latency.
const FAST_ROUND_LATENCY: Duration = Duration::from_millis(10);
/// Bounds the extension during a stall of the disks.
const MAX_ROUND_LATENCY: Duration = Duration::from_millis(500);
/// A latency sample counts for this multiple of its value.
const SAMPLE_LIFETIME_FACTOR: u32 = 20;
/// How long [`LeaseExpiries`] keeps an entry. A request that waits longer costs one more lease.
const EXPIRY_RETENTION: Duration = Duration::from_secs(60);

/// Extends reservations by the time that their owners wait for slow replication rounds, which is no
/// sign of a dead client or of a deadlock.
#[derive(Default)]
pub(crate) struct LeaseExtension {
    /// The highest recent latency of a round, less [`FAST_ROUND_LATENCY`].
    excess_latency: Duration,
    expiry: Timestamp,
}

impl LeaseExtension {
    /// Records that a round has been in progress for `latency`.
    fn record_round_latency(&mut self, latency: Duration, now: Timestamp) {
        let excess_latency = latency.min(MAX_ROUND_LATENCY).saturating_sub(FAST_ROUND_LATENCY);
        if excess_latency >= self.excess_latency || now >= self.expiry {
            *self = Self { excess_latency, expiry: now + SAMPLE_LIFETIME_FACTOR * excess_latency };
        }
    }

    pub fn get_duration(&self, now: Timestamp) -> Duration {
        if now < self.expiry { AWAITED_ROUND_COUNT * self.excess_latency } else { Duration::ZERO }
    }
}

/// When a reservation of each connection last expired. Such a client may be dead, and each of its
/// queued requests would then hold its rows for another [`LEASE`].
#[derive(Default)]
pub(crate) struct LeaseExpiries(FxHashMap<ClientHandle, Timestamp>);

impl LeaseExpiries {
    fn record_expiry(&mut self, client: ClientHandle, now: Timestamp) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, expiry| now - *expiry < EXPIRY_RETENTION);
        }
        self.0.insert(client, now);
    }

    /// Returns whether a reservation of `client` has expired after `time`.
    pub fn has_expiry_after(&self, client: ClientHandle, time: Timestamp) -> bool {
        self.0.get(&client) > Some(&time)
    }
}

pub(crate) struct Reservation {
    owner: ClientHandle,
    grant_time: Timestamp,
    /// The entry whose commit releases the response to the client (R2).
    awaited_index: LogIndex,
    /// How long the response had waited at `sample_time`, excluding pauses of the worker.
    round_latency: Duration,
    sample_time: Timestamp,
    held: HeldLocks,
    /// A fetch that began after the transaction, so its commit needs no other (R75).
    fetch: FetchTicket,
    /// The size of the request, which counts toward the load of the partition.
    request_bytes: usize,
}

impl Reservation {
    /// Locks the rows of `execution` under the reservation id `id`.
    pub fn new(
        locks: &mut LockManager,
        execution: &Execution,
        requester: &Requester,
        id: u64,
        owner: ClientHandle,
        primary: &PrimaryHandle,
        now: Timestamp,
    ) -> Self {
        let mut held = HeldLocks::default();
        locks.acquire_locks(execution, requester, Holder::Reservation(id), &mut held);
        let request_bytes = execution.get_accesses().len() * LockManager::BYTES_PER_LOCK;
        Self {
            owner,
            grant_time: now,
            awaited_index: primary.get_next_index() - 1,
            round_latency: Duration::ZERO,
            sample_time: now,
            held,
            fetch: FetchTicket(u64::MAX),
            request_bytes,
        }
    }

    pub fn with_fetch(self, fetch: FetchTicket) -> Self {
        Self { fetch, ..self }
    }
}

/// The reservations of one partition.
#[derive(Default)]
pub(crate) struct Reservations(FxHashMap<u64, Reservation>);

impl Reservations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_held(&self, reservation: u64) -> bool {
        self.0.contains_key(&reservation)
    }

    pub fn find_fetch(&self, reservation: u64) -> Option<FetchTicket> {
        self.0.get(&reservation).map(|held| held.fetch)
    }

    /// Adds `reservation` under `id`, which is not held.
    pub fn insert_reservation(
        &mut self,
        load: &mut PartitionLoad,
        id: u64,
        reservation: Reservation,
    ) {
        load.add_request(reservation.request_bytes);
        self.0.insert(id, reservation);
    }

    pub fn release_reservation(
        &mut self,
        locks: &mut LockManager,
        load: &mut PartitionLoad,
        reservation: u64,
    ) {
        if let Some(mut released) = self.0.remove(&reservation) {
            locks.release_locks(&mut released.held);
            load.remove_request(released.request_bytes);
        }
    }

    pub fn release_all(&mut self, locks: &mut LockManager, load: &mut PartitionLoad) {
        for reservation in self.0.keys().copied().collect::<Vec<_>>() {
            self.release_reservation(locks, load, reservation);
        }
    }

    /// Records how long the responses that `commit_index` has not released have waited. An interval
    /// of [`LEASE`] or more between two calls is a pause of the worker, which predicts no slow round.
    pub fn record_round_latencies(
        &mut self,
        extension: &mut LeaseExtension,
        commit_index: LogIndex,
        now: Timestamp,
    ) {
        for reservation in self.0.values_mut() {
            if reservation.awaited_index > commit_index {
                let interval = now - std::mem::replace(&mut reservation.sample_time, now);
                if interval < LEASE {
                    reservation.round_latency += interval;
                }
                extension.record_round_latency(reservation.round_latency, now);
            }
        }
    }

    /// Releases the reservations that have expired or that delay an older transaction.
    pub fn release_overdue(
        &mut self,
        locks: &mut LockManager,
        load: &mut PartitionLoad,
        extension: Duration,
        expiries: &mut LeaseExpiries,
        turn: &mut Turn,
    ) {
        let mut overdue = Vec::new();
        for (&reservation, Reservation { owner, grant_time, held, .. }) in &self.0 {
            let age = (turn.now - *grant_time).saturating_sub(extension);
            if age >= LEASE {
                turn.record_mark(Mark::ReservationExpired);
                expiries.record_expiry(*owner, turn.now);
            } else if age >= GRACE_PERIOD && locks.has_older_waiter(held, age) {
                turn.record_mark(Mark::ReservationPreempted);
            } else {
                continue;
            }
            overdue.push(reservation);
        }
        for reservation in overdue {
            self.release_reservation(locks, load, reservation);
        }
    }
}
