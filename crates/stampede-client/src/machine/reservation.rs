//! Protects an attempt of an interactive transaction: schedules its rows, reserves them, and
//! releases both.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use stampede_protocol::Transaction;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use super::ClientMachine;
use super::continuation::Continuation;
use super::executor::{Answer, Executor, Submission};
use super::interactive::{InteractiveEvent, InteractiveState, InteractiveTransaction, Step};
use super::requests::{Kind, Session};

/// The shortest timeout of a `Schedule`. A live scheduler answers within half of the timeout.
const SCHEDULE_TIMEOUT: Duration = Duration::from_millis(200);
/// A repeated `Schedule` has up to this multiple of its wait so far as its timeout. With a fixed timeout, the
/// repetitions of a long queue would leave the scheduler no time to drain it.
const SCHEDULE_BACKOFF_FACTOR: u32 = 8;
/// A waiter with less time than this gives up, because a grant that it cannot use is lost to others.
const MIN_REMAINING_TIME: Duration = Duration::from_millis(50);

/// An interactive transaction that waits for its scheduler, and then for its reservation.
pub(super) struct PendingReservation<T> {
    token: T,
    transaction: InteractiveTransaction,
    session: Session,
    reads: Transaction,
    /// The number of partitions that have not answered their `Reserve`.
    remaining_count: usize,
    /// Whether those `Reserve`s are empty, and only wait for partitions without a reachable primary.
    is_probing: bool,
    /// Whether a server has refused a reservation to the client's principal.
    is_denied: bool,
    /// When the `Reserve`s were sent.
    reserve_time: Timestamp,
    /// When the first `Schedule` was sent.
    schedule_start: Option<Timestamp>,
    /// When the current `Schedule` times out.
    schedule_cutoff: Timestamp,
    /// Until this time, a `Schedule` that times out is repeated. `None` before a `conflict` or a probe.
    schedule_retry_deadline: Option<Timestamp>,
}

impl<T> ClientMachine<T> {
    /// Ends `transaction` without an outcome, so that others do not wait for its reservation.
    pub fn discard_transaction(&mut self, mut transaction: InteractiveTransaction) {
        self.release_reservation(&mut transaction.0, &Transaction::new());
    }

    /// Ends the waits for which `is_abandoned` holds. Their transactions still release the reservations.
    pub(super) fn remove_abandoned_reservations(
        &mut self,
        is_abandoned: impl Fn(&Executor<Continuation<T>>, &InteractiveState) -> bool,
    ) -> Vec<(T, InteractiveTransaction)> {
        (self
            .reservations
            .extract_if(.., |_, pending| is_abandoned(&self.executor, &pending.transaction.0)))
        .map(|(reservation, pending)| {
            // `remaining_count` omits a `Schedule`.
            let request_count = pending.remaining_count.max(1);
            self.abandoned_reservations.insert(reservation, (pending.session, request_count));
            (pending.token, pending.transaction)
        })
        .collect()
    }

    /// Handles an answer for an abandoned read. The release of its transaction may have preceded the
    /// grant of `partition`, so this releases it again.
    fn release_late_grant(&mut self, reservation: u64, kind: Kind, partition: Option<PartitionId>) {
        let Some((session, request_count)) = self.abandoned_reservations.remove(&reservation)
        else {
            return;
        };
        if request_count > 1 {
            self.abandoned_reservations.insert(reservation, (session, request_count - 1));
        }
        if let Some(partition) = partition {
            let submission = Submission::new(kind, session, &[]).with_partition(partition);
            self.executor.submit_request(submission, Continuation::Release);
        }
    }

    /// Starts to reserve the rows of `reads`. `check_index` is the position of one that was outdated.
    pub(super) fn start_reservation(
        &mut self,
        token: T,
        mut transaction: InteractiveTransaction,
        session: Session,
        reads: Transaction,
        check_index: Option<u32>,
    ) {
        let Some(first_read) = reads.iterate().next() else {
            return self.run_step(token, transaction, Step::Emit(InteractiveEvent::Restart));
        };
        let partition_count = self.get_partition_count();
        let locate_key = |key| PartitionId::from_key(key, partition_count);
        // The transactions that conflict in one table share a scheduler.
        let outdated_read = check_index.and_then(|index| reads.iterate().nth(index as usize));
        let scheduler = locate_key(outdated_read.unwrap_or(first_read).table);
        let first_partition = locate_key(first_read.key);
        let is_local = reads.iterate().all(|read| locate_key(read.key) == first_partition);
        // Keys that share a partition by chance are scheduled too, or their `Reserve` would block
        // granted transactions. They do not wait for an unreachable scheduler.
        let is_scheduled = !is_local
            || partition_count > 1
                && reads.iterate().any(|read| read.key != first_read.key)
                && (self.is_reachable(scheduler) || !self.is_reachable(first_partition));

        let reservation = self.rng.random();
        let session = Session { reservation: Some(reservation), ..session };
        transaction.0.session = Some(session);
        transaction.0.scheduler = is_scheduled.then_some(scheduler);
        let pending = PendingReservation {
            token,
            transaction,
            session,
            reads,
            remaining_count: 0,
            is_probing: false,
            is_denied: false,
            reserve_time: Timestamp::default(),
            schedule_start: None,
            schedule_cutoff: Timestamp::default(),
            schedule_retry_deadline: None,
        };
        self.probe_partitions(reservation, pending, Self::request_rows);
    }

    fn is_reachable(&mut self, partition: PartitionId) -> bool {
        self.executor.router.find_primary(partition, self.executor.now).is_some()
    }

    /// Waits for the partitions of `pending` that have no reachable primary, because the transaction
    /// would hold its other rows meanwhile. Calls `on_reachable` instead if there is none.
    fn probe_partitions(
        &mut self,
        reservation: u64,
        mut pending: PendingReservation<T>,
        on_reachable: fn(&mut Self, u64, PendingReservation<T>),
    ) {
        let Some(partition_count) = self.executor.router.require_partition_count(self.executor.now)
        else {
            return self.resume_attempt(pending);
        };
        let mut unreachable = BTreeSet::from_iter(
            pending.reads.iterate().map(|read| PartitionId::from_key(read.key, partition_count)),
        );
        let is_scheduled = pending.transaction.0.scheduler.is_some();
        unreachable.retain(|&partition| is_scheduled && !self.is_reachable(partition));
        if unreachable.is_empty() {
            return on_reachable(self, reservation, pending);
        }
        (pending.remaining_count, pending.is_probing) = (unreachable.len(), true);
        pending.reserve_time = self.executor.now;
        let session = pending.session;
        for partition in unreachable {
            let submission = Submission::new(Kind::Reserve, session, &[]).with_partition(partition);
            let continuation = Continuation::Reservation(reservation, Box::default());
            self.executor.submit_request(submission, continuation);
        }
        self.reservations.insert(reservation, pending);
    }

    fn request_rows(&mut self, reservation: u64, pending: PendingReservation<T>) {
        match pending.transaction.0.scheduler {
            Some(scheduler) => self.submit_schedule(reservation, pending, scheduler),
            None => self.submit_reserves(reservation, pending),
        }
    }

    fn submit_schedule(
        &mut self,
        reservation: u64,
        mut pending: PendingReservation<T>,
        scheduler: PartitionId,
    ) {
        let now = self.executor.now;
        let backoff = SCHEDULE_BACKOFF_FACTOR * (now - *pending.schedule_start.get_or_insert(now));
        let timeout = pending.schedule_retry_deadline.map_or(Duration::ZERO, |end| end - now);
        let cutoff = pending.session.cutoff.min(now + timeout.min(backoff).max(SCHEDULE_TIMEOUT));
        pending.schedule_cutoff = cutoff;
        let session = Session { cutoff, deadline: cutoff, ..pending.session };
        let submission = Submission::new(Kind::Schedule, session, pending.reads.as_bytes());
        let continuation = Continuation::Schedule(reservation, scheduler);
        self.executor.submit_request(submission.with_partition(scheduler), continuation);
        self.reservations.insert(reservation, pending);
    }

    /// Waits again after `conflict`, and then tolerates timeouts for half of the remaining time, so that
    /// a short stall does not move the scheduler's whole queue to the rows. After any other failure the
    /// rows are reserved without a grant, if their partitions are reachable.
    pub(super) fn continue_schedule(
        &mut self,
        reservation: u64,
        scheduler: PartitionId,
        answer: Answer,
    ) {
        let Some(mut pending) = self.reservations.remove(&reservation) else {
            let partition = matches!(answer, Answer::Success(_)).then_some(scheduler);
            return self.release_late_grant(reservation, Kind::Schedule, partition);
        };
        let Answer::Failed(error) = answer else {
            return self.submit_reserves(reservation, pending);
        };
        let now = self.executor.now;
        let remaining_time = pending.session.cutoff - now;
        let is_expiring = remaining_time < MIN_REMAINING_TIME;
        let skips_fallback = (pending.schedule_retry_deadline)
            .is_some_and(|end| is_expiring || (pending.schedule_cutoff..end).contains(&now));
        if error.code == ErrorCode::Conflict {
            pending.schedule_retry_deadline = Some(now + remaining_time / 2);
        } else if !skips_fallback {
            return self.probe_partitions(reservation, pending, Self::submit_reserves);
        }
        if !is_expiring {
            self.submit_schedule(reservation, pending, scheduler);
        } else {
            let step = pending.transaction.0.finish_with_conflict();
            self.run_step(pending.token, pending.transaction, step);
        }
    }

    /// Reserves the rows in all their partitions at once.
    fn submit_reserves(&mut self, reservation: u64, mut pending: PendingReservation<T>) {
        let Some(partition_count) = self.executor.router.require_partition_count(self.executor.now)
        else {
            return self.resume_attempt(pending);
        };
        let mut shares: BTreeMap<_, Transaction> = BTreeMap::new();
        for read in pending.reads.iterate() {
            shares.entry(PartitionId::from_key(read.key, partition_count)).or_default().push(&read);
        }
        pending.transaction.0.reserved_partitions = shares.keys().copied().collect();
        pending.remaining_count = shares.len();
        pending.reserve_time = self.executor.now;
        // The reads of several partitions need a validation in any case.
        let is_unconfirmed = shares.len() > 1;
        pending.transaction.0.has_unconfirmed_reads = is_unconfirmed;
        let kind = if is_unconfirmed { Kind::ReserveUnconfirmed } else { Kind::Reserve };
        for (partition, reads) in shares {
            let continuation = Continuation::Reservation(reservation, Box::new(reads.clone()));
            let submission = Submission::new(kind, pending.session, reads.as_bytes());
            self.executor.submit_request(submission.with_partition(partition), continuation);
        }
        self.reservations.insert(reservation, pending);
    }

    pub(super) fn continue_reservation(
        &mut self,
        reservation: u64,
        reads: &Transaction,
        answer: Answer,
    ) {
        let Some(mut pending) = self.reservations.remove(&reservation) else {
            let read = reads.iterate().next().filter(|_| matches!(answer, Answer::Success(_)));
            let partition =
                read.map(|read| PartitionId::from_key(read.key, self.get_partition_count()));
            return self.release_late_grant(reservation, Kind::Reserve, partition);
        };
        match answer {
            Answer::Success(_) if reads.get_operation_count() == 0 => {}
            Answer::Success(results) => pending.transaction.0.handle_reservation(reads, &results),
            Answer::Failed(error) if error.code == ErrorCode::PermissionDenied => {
                pending.is_denied = true;
            }
            _ => pending.is_probing = false,
        }
        pending.remaining_count -= 1;
        if pending.remaining_count > 0 {
            self.reservations.insert(reservation, pending);
        } else if pending.is_denied {
            let step = pending.transaction.0.resume_without_reservation(pending.reads);
            self.run_step(pending.token, pending.transaction, step);
        } else if std::mem::take(&mut pending.is_probing) {
            // The backlog of an outage resumes at once, and its scheduler may still be in an election.
            let now = self.executor.now;
            let delay = (now - pending.reserve_time).min((pending.session.cutoff - now) / 2);
            pending.schedule_retry_deadline = Some(now + delay);
            self.request_rows(reservation, pending);
        } else {
            self.contended_rows.record_reserve_latency(self.executor.now - pending.reserve_time);
            self.resume_attempt(pending);
        }
    }

    /// Runs the attempt with the rows that are reserved. There are none if a close or a cluster change has
    /// cleared the routing table, because the partitions of the rows are then unknown.
    fn resume_attempt(&mut self, mut pending: PendingReservation<T>) {
        let step = pending.transaction.0.resume_attempt();
        self.run_step(pending.token, pending.transaction, step);
    }

    /// Releases the reservation in the partitions in which `operations` will not release it, and the
    /// scheduler's grant. So the next transaction is scheduled while this one commits.
    pub(super) fn release_reservation(
        &mut self,
        state: &mut InteractiveState,
        operations: &Transaction,
    ) {
        let (mut partitions, scheduler) =
            (std::mem::take(&mut state.reserved_partitions), state.scheduler.take());
        let Some(session) = state.session.filter(|session| session.reservation.is_some()) else {
            return;
        };
        for (read, is_contended) in state.iterate_read_uses() {
            self.contended_rows.record_read(&read, is_contended, self.executor.now);
        }
        let partition_count = self.get_partition_count();
        for operation in operations.iterate() {
            let partition = PartitionId::from_key(operation.key, partition_count);
            if let Ok(index) = partitions.binary_search(&partition) {
                partitions.remove(index);
            }
        }
        let releases = partitions.into_iter().map(|partition| (Kind::Reserve, partition));
        for (kind, partition) in
            releases.chain(scheduler.map(|partition| (Kind::Schedule, partition)))
        {
            let submission = Submission::new(kind, session, &[]).with_partition(partition);
            self.executor.submit_request(submission, Continuation::Release);
        }
    }

    /// Returns 1 without a routing table, so the result must not address a read or index the router.
    pub(super) fn get_partition_count(&mut self) -> u16 {
        self.executor.router.require_partition_count(self.executor.now).unwrap_or(1)
    }
}
