//! Decides which interactive transaction reserves its rows next, across partitions.
//!
//! A transaction that queues in several partitions holds one row while it waits for another, and
//! such chains leave most rows idle. So it first asks one partition's scheduler, which grants all of
//! its rows at once or none. A grant locks nothing and depends on no replicated state: it only times
//! the `Reserve` requests.

mod budget;

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use smallvec::SmallVec;
use stampede_base::Trace;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::Priority;
use stampede_transport::ClientHandle;

use self::budget::ClaimGuard;
pub(crate) use self::budget::SchedulerBudget;
use super::reservations::LEASE;
use crate::caller::Caller;

/// The number of a row's waiters that are tested when it becomes free.
const MAX_TESTED_WAITER_COUNT: usize = 128;
/// Bounds the rows of those waiters that are tested for one request's rows together. A waiter that is
/// left out is granted when another of its rows becomes free, or when it is the oldest.
const MAX_TESTED_ROW_COUNT: u64 = 1 << 15;
/// A client that has not repeated an overdue request after this long has given up its transaction.
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(200);
/// A client whose grant has expired counts as frozen if none of its requests is younger than this.
const MAX_SILENCE: Duration = Duration::from_millis(100);

/// The hash of a row's key. A collision only serializes two transactions.
type RowHash = u64;
pub(crate) type RowHashes = SmallVec<[RowHash; 4]>;
/// The position of a waiter: its priority, then its reservation.
type Position = (Priority, u64);

pub(crate) struct Request {
    pub priority: Priority,
    pub rows: RowHashes,
    pub client: ClientHandle,
    pub arrival_time: Timestamp,
    /// `None` once the rows are granted.
    pub caller: Option<Caller>,
    /// The end of the wait, and then of the grant.
    pub deadline: Timestamp,
    pub trace: Trace,
}

/// A wait that has timed out, and that a repeated request continues.
struct OverdueWait {
    /// Measures the transaction's whole wait.
    trace: Trace,
    end_time: Timestamp,
    priority: Priority,
    rows_hash: u64,
}

#[derive(Default)]
struct RowQueue {
    is_granted: bool,
    waiters: BTreeSet<Position>,
}

/// A greedy matching of requests to rows. Only the oldest waiter keeps younger ones from its free
/// rows, which is enough for every request to be granted eventually.
#[derive(Default)]
pub(crate) struct Scheduler {
    /// By reservation.
    requests: FxHashMap<u64, Request>,
    waiters: BTreeSet<Position>,
    rows: FxHashMap<RowHash, RowQueue>,
    pub claim_count: usize,
    claim_guard: Option<ClaimGuard>,
    /// The rows that were tested since [`Self::charge_budget`].
    tested_row_count: Cell<u64>,
    /// The callers whose grant is yet to be sent.
    pub granted_callers: Vec<Caller>,
    /// The traces of the waits that have just ended.
    pub ended_traces: Vec<Trace>,
    /// By reservation.
    overdue_waits: FxHashMap<u64, OverdueWait>,
}

impl Scheduler {
    /// Adds a waiting `request`, and grants it if possible.
    pub fn insert(&mut self, reservation: u64, request: Request, now: Timestamp) {
        let position = (request.priority, reservation);
        let displaced = self.waiters.first().filter(|&&oldest| position < oldest).copied();
        for &row in &request.rows {
            self.rows.entry(row).or_default().waiters.insert(position);
        }
        self.claim_count += request.rows.len();
        self.waiters.insert(position);
        self.requests.insert(reservation, request);
        if self.is_grantable(position) {
            self.grant_request(position, now);
            self.grant_oldest(now);
        }
        if let Some((_, reservation)) = displaced {
            self.grant_rows(&self.requests[&reservation].rows.clone(), now);
        }
    }

    /// Ends the wait or the grant of `reservation`. Returns its caller if it was waiting.
    pub fn remove(&mut self, reservation: u64, now: Timestamp) -> Option<Caller> {
        let Request { priority, rows, caller, trace, .. } = self.requests.remove(&reservation)?;
        self.ended_traces.push(trace);
        self.claim_count -= rows.len();
        self.waiters.remove(&(priority, reservation));
        for row in &rows {
            let queue = self.rows.get_mut(row).expect("a claimed row has a queue");
            queue.waiters.remove(&(priority, reservation));
            queue.is_granted &= caller.is_some();
            if !queue.is_granted && queue.waiters.is_empty() {
                self.rows.remove(row);
            }
        }
        self.grant_oldest(now);
        self.grant_rows(&rows, now);
        caller
    }

    /// Replaces the highest priority of the waiters until `correct_priority` returns `None` for it.
    pub fn correct_priorities(
        &mut self,
        now: Timestamp,
        correct_priority: impl Fn(Priority) -> Option<Priority>,
    ) {
        while let Some(&position) = self.waiters.last()
            && let Some(priority) = correct_priority(position.0)
        {
            self.waiters.remove(&position);
            let request = self.requests.remove(&position.1).expect("a waiter has a request");
            for row in &request.rows {
                let queue = self.rows.get_mut(row).expect("a claimed row has a queue");
                queue.waiters.remove(&position);
            }
            self.claim_count -= request.rows.len();
            self.insert(position.1, Request { priority, ..request }, now);
        }
    }

    fn is_grantable(&self, position: Position) -> bool {
        let oldest = self.waiters.first();
        self.requests[&position.1].rows.iter().all(|row| {
            self.tested_row_count.update(|count| count + 1);
            let queue = &self.rows[row];
            !queue.is_granted && (oldest == Some(&position) || queue.waiters.first() != oldest)
        })
    }

    fn grant_oldest(&mut self, now: Timestamp) {
        while let Some(&oldest) = self.waiters.first().filter(|&&oldest| self.is_grantable(oldest))
        {
            self.grant_request(oldest, now);
        }
    }

    /// Grants each free one of `rows` to its oldest waiter whose other rows are free too.
    fn grant_rows(&mut self, rows: &[RowHash], now: Timestamp) {
        let max_count = self.tested_row_count.get() + MAX_TESTED_ROW_COUNT;
        for row in rows {
            let Some(queue) = self.rows.get(row).filter(|queue| !queue.is_granted) else {
                continue;
            };
            let waiters = queue.waiters.iter().copied().take(MAX_TESTED_WAITER_COUNT);
            let mut waiters = waiters.take_while(|_| self.tested_row_count.get() < max_count);
            if let Some(position) = waiters.find(|&position| self.is_grantable(position)) {
                self.grant_request(position, now);
            }
        }
    }

    fn grant_request(&mut self, position: Position, now: Timestamp) {
        self.waiters.remove(&position);
        let request = self.requests.get_mut(&position.1).expect("a waiter has a request");
        for row in &request.rows {
            let queue = self.rows.get_mut(row).expect("a claimed row has a queue");
            queue.waiters.remove(&position);
            queue.is_granted = true;
        }
        request.deadline = now + LEASE;
        self.granted_callers.extend(request.caller.take());
        self.ended_traces.push(std::mem::take(&mut request.trace));
    }

    /// Returns the end of the first grant, without an extension.
    pub fn find_first_grant_end(&self) -> Option<Timestamp> {
        let grants = self.requests.values().filter(|request| request.caller.is_none());
        grants.map(|grant| grant.deadline).min()
    }

    /// Returns the silent clients with a grant that is overdue by `extension`. Each of their requests would
    /// keep its rows idle for another lease.
    fn find_frozen_clients(&self, extension: Duration, now: Timestamp) -> FxHashSet<ClientHandle> {
        let has_expired =
            |request: &&Request| request.caller.is_none() && request.deadline + extension <= now;
        let mut clients: FxHashSet<_> =
            self.requests.values().filter(has_expired).map(|grant| grant.client).collect();
        if !clients.is_empty() {
            let is_recent = |request: &&Request| now - request.arrival_time < MAX_SILENCE;
            self.requests
                .values()
                .filter(is_recent)
                .for_each(|new| _ = clients.remove(&new.client));
        }
        clients
    }

    /// Ends the overdue waits, the grants that are overdue by `extension`, and all requests of frozen clients.
    /// Returns the callers of those waits. It stops once it has tested more than `max_tested_count` rows.
    pub fn remove_overdue(
        &mut self,
        extension: Duration,
        max_tested_count: u64,
        now: Timestamp,
    ) -> Vec<Caller> {
        let frozen_clients = self.find_frozen_clients(extension, now);
        let is_overdue = |request: &Request| match request.caller {
            _ if frozen_clients.contains(&request.client) => true,
            Some(_) => request.deadline <= now,
            None => request.deadline + extension <= now,
        };
        let overdue = self.requests.iter().filter(|(_, request)| is_overdue(request));
        let mut overdue = Vec::from_iter(overdue.map(|(&reservation, request)| {
            // The waits of frozen clients end first, and from the youngest, so that none of them is granted.
            let is_frozen_wait =
                request.caller.is_some() && frozen_clients.contains(&request.client);
            (is_frozen_wait.then_some((request.priority, reservation)), reservation)
        }));
        overdue.sort_by_key(|&(position, _)| Reverse(position));
        let mut callers = Vec::new();
        for (_, reservation) in overdue {
            if self.tested_row_count.get() > max_tested_count {
                break;
            }
            // An earlier removal may have granted the request.
            let request = self.requests.get_mut(&reservation).expect("only this loop removes it");
            if is_overdue(request) {
                if request.caller.is_some() {
                    let wait = OverdueWait {
                        trace: std::mem::take(&mut request.trace),
                        end_time: now,
                        priority: request.priority,
                        rows_hash: FxBuildHasher.hash_one(&request.rows),
                    };
                    self.overdue_waits.insert(reservation, wait);
                }
                callers.extend(self.remove(reservation, now));
            }
        }
        callers
    }

    /// Returns the priority with which `reservation` waits for exactly `rows`, or did until it became overdue.
    pub fn find_waiting_priority(&self, reservation: u64, rows: &RowHashes) -> Option<Priority> {
        if let Some(request) = self.requests.get(&reservation) {
            return (request.caller.is_some() && request.rows == *rows).then_some(request.priority);
        }
        let wait = self.overdue_waits.get(&reservation)?;
        (wait.rows_hash == FxBuildHasher.hash_one(rows)).then_some(wait.priority)
    }

    /// Takes the trace of `reservation`, if its previous request became overdue while it waited.
    pub fn take_overdue_trace(&mut self, reservation: u64) -> Option<Trace> {
        self.overdue_waits.remove(&reservation).map(|wait| wait.trace)
    }

    /// Removes the overdue waits that no request has continued. Yields each trace with its end time.
    pub fn drain_abandoned_waits(
        &mut self,
        now: Timestamp,
    ) -> impl Iterator<Item = (Trace, Timestamp)> {
        self.overdue_waits
            .extract_if(move |_, wait| now - wait.end_time >= RENEWAL_TIMEOUT)
            .map(|(_, wait)| (wait.trace, wait.end_time))
    }

    /// Updates the scheduler's share of `budget`.
    pub fn charge_budget(&mut self, budget: &mut SchedulerBudget, now: Timestamp) {
        budget.charge_tested_rows(self.tested_row_count.take(), now);
        self.claim_guard = Some(budget.charge_claims(self.claim_count));
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.overdue_waits.is_empty()
    }

    /// Iterates over the callers that wait for a grant.
    pub fn iterate_callers(&self) -> impl Iterator<Item = Caller> {
        self.requests.values().filter_map(|request| request.caller)
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::principal::Principal;

    use super::*;

    const NOW: Timestamp = Timestamp(0);

    /// Inserts a request whose reservation, priority and request id are all `number`.
    fn insert_request(scheduler: &mut Scheduler, number: u64, rows: &[RowHash]) {
        let client =
            ClientHandle { worker_index: 0, principal: Principal::ADMIN, connection_id: 0 };
        let caller = Some(Caller { client, request_id: number });
        let request = Request {
            priority: Priority(number),
            rows: rows.into(),
            client,
            arrival_time: NOW,
            caller,
            deadline: NOW,
            trace: Trace::default(),
        };
        scheduler.insert(number, request, NOW);
    }

    fn take_grants(scheduler: &mut Scheduler) -> Vec<u64> {
        scheduler.granted_callers.drain(..).map(|caller| caller.request_id).collect()
    }

    #[test]
    fn only_the_oldest_waiter_keeps_younger_ones_from_a_free_row() {
        let mut scheduler = Scheduler::default();
        for (number, rows) in (1..).zip([[1, 2], [2, 3], [1, 4], [3, 5], [4, 6]]) {
            insert_request(&mut scheduler, number, &rows);
        }
        // Request 5 passes request 3, but request 4 does not pass request 2.
        assert_eq!(take_grants(&mut scheduler), [1, 5]);
        for (number, expected_grants) in [(1, &[2][..]), (5, &[3]), (2, &[4]), (3, &[]), (4, &[])] {
            assert_eq!(scheduler.remove(number, NOW), None);
            assert_eq!(take_grants(&mut scheduler), expected_grants);
        }
        assert!(scheduler.rows.is_empty() && scheduler.claim_count == 0);
    }

    #[test]
    fn free_row_is_granted_when_its_waiter_is_no_longer_the_oldest() {
        for is_displaced in [false, true] {
            let mut scheduler = Scheduler::default();
            for (number, rows) in (2..).zip([[1, 2], [2, 3], [3, 4]]) {
                insert_request(&mut scheduler, number, &rows);
            }
            match is_displaced {
                true => insert_request(&mut scheduler, 1, &[1]),
                false => assert!(scheduler.remove(3, NOW).is_some()),
            }
            assert_eq!(take_grants(&mut scheduler), [2, 4]);
        }
    }

    #[test]
    fn removal_tests_a_bounded_number_of_rows_and_every_waiter_is_granted() {
        let (mut scheduler, rows) = (Scheduler::default(), Vec::from_iter(0..=200));
        insert_request(&mut scheduler, 0, &[200]);
        insert_request(&mut scheduler, 1, &[200]);
        (2..=100).for_each(|number| insert_request(&mut scheduler, number, &rows));
        scheduler.tested_row_count.take();
        scheduler.remove(100, NOW);
        assert!(scheduler.tested_row_count.get() < 50_000, "{:?}", scheduler.tested_row_count);
        for number in 0..100 {
            assert_eq!(take_grants(&mut scheduler), [number]);
            scheduler.remove(number, NOW);
        }
    }
}
