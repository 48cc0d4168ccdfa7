//! Keeps a write that ended with `outcome_unknown` from overwriting a later write of this client.
//!
//! A copy of it may wait in the network or in a paused server for any time. So a later write of one of
//! its rows is sent only once a status query has given it an outcome (R11).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::TransactionId;
use stampede_protocol::operation::{is_reserved_table, iterate_operations};
use stampede_protocol::time::Timestamp;
use stampede_protocol::{Operation, OperationKind};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Answer, Executor};
use crate::machine::requests::{Kind, RequestId, Session, Slot, State};

/// The most status queries that one write starts at a time.
const MAX_QUERY_COUNT: usize = 64;
/// With this many abandoned writes, every write waits for the oldest ones.
const MAX_ABANDONED_COUNT: usize = 1 << 18;
/// After this time, any write also starts the status query of an abandoned write, to free its memory.
const CLEANUP_DELAY: Duration = Duration::from_secs(60);

/// A write of a row. A collision of hashes only costs a status query.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RowWrite {
    row_hash: u64,
    /// Whether it only adds to fields, so that its order among other additions does not matter.
    is_addition: bool,
}

fn iterate_row_writes(operations: &[u8]) -> impl Iterator<Item = RowWrite> {
    let is_user_write = |item: &Operation| item.kind.is_write() && !is_reserved_table(item.table);
    iterate_operations(operations).filter(is_user_write).map(|write| RowWrite {
        row_hash: xxh3_64_with_seed(write.sort_key, xxh3_64(write.group)),
        is_addition: write.kind == OperationKind::Update
            && write.iterate_adds().count() == write.iterate_changes().count(),
    })
}

struct AbandonedWrite {
    rows: Vec<RowWrite>,
    /// The slot of the running status query that this module has started.
    query: Option<Slot>,
    /// The later writes that wait for that query.
    waiters: Vec<RequestId>,
}

/// The writes that have ended for their callers, and may still execute.
#[derive(Default)]
pub(super) struct AbandonedWrites {
    writes: BTreeMap<TransactionId, AbandonedWrite>,
    ids_by_row: BTreeMap<RowWrite, BTreeSet<TransactionId>>,
    cleanup_queue: VecDeque<(Timestamp, TransactionId)>,
    /// The waiters whose query has ended, each with the error of a query that was refused.
    resumed_waiters: Vec<(RequestId, Option<Error>)>,
}

impl AbandonedWrites {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn has_resumed_waiters(&self) -> bool {
        !self.resumed_waiters.is_empty()
    }

    #[cold]
    pub fn insert_write(&mut self, id: TransactionId, operations: &[u8], now: Timestamp) {
        let rows: Vec<_> = iterate_row_writes(operations).collect();
        for &row in &rows {
            self.ids_by_row.entry(row).or_default().insert(id);
        }
        self.writes.insert(id, AbandonedWrite { rows, query: None, waiters: Vec::new() });
        self.cleanup_queue.push_back((now + CLEANUP_DELAY, id));
    }

    /// Takes the answer to the status query in `slot`, which may also be the application's. If it
    /// `has_timed_out`, waiters with a later cutoff start another one.
    #[cold]
    pub fn handle_status(
        &mut self,
        slot: Slot,
        id: TransactionId,
        answer: &Answer,
        has_timed_out: bool,
    ) {
        let Some(write) = self.writes.get_mut(&id) else { return };
        match answer {
            // A home that rejects the id in a query also rejects it in the write.
            Answer::Failed(error) if error.code != ErrorCode::InvalidRequest => {
                if write.query.take_if(|query| *query == slot).is_some() {
                    let resume = |waiter| (waiter, (!has_timed_out).then(|| error.clone()));
                    self.resumed_waiters.extend(write.waiters.drain(..).map(resume));
                }
            }
            _ => self.remove_write(id),
        }
    }

    fn remove_write(&mut self, id: TransactionId) {
        let Some(AbandonedWrite { rows, waiters, .. }) = self.writes.remove(&id) else { return };
        for row in &rows {
            if self.ids_by_row.get_mut(row).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
                self.ids_by_row.remove(row);
            }
        }
        self.resumed_waiters.extend(waiters.into_iter().map(|waiter| (waiter, None)));
        if self.writes.is_empty() {
            self.cleanup_queue = VecDeque::new();
        }
    }

    /// Returns up to [`MAX_QUERY_COUNT`] ids that must have an outcome before `operations` are sent.
    fn list_conflicts(&self, operations: &[u8]) -> Vec<TransactionId> {
        if self.writes.len() >= MAX_ABANDONED_COUNT {
            return self.writes.keys().take(MAX_QUERY_COUNT).copied().collect();
        }
        let conflicting_rows = iterate_row_writes(operations).flat_map(|row| {
            let addition = (!row.is_addition).then_some(RowWrite { is_addition: true, ..row });
            addition.into_iter().chain([RowWrite { is_addition: false, ..row }])
        });
        let ids = conflicting_rows.filter_map(|row| self.ids_by_row.get(&row)).flatten();
        ids.take(MAX_QUERY_COUNT).copied().collect()
    }

    fn poll_cleanup(&mut self, now: Timestamp) -> Option<TransactionId> {
        loop {
            let (_, id) = self.cleanup_queue.pop_front_if(|(due_at, _)| *due_at <= now)?;
            if self.writes.contains_key(&id) {
                self.cleanup_queue.push_back((now + CLEANUP_DELAY, id));
                return Some(id);
            }
        }
    }
}

impl<C> Executor<C> {
    /// Dispatches a new write, or has it wait for the abandoned writes of its rows.
    #[cold]
    pub(super) fn dispatch_ordered_write(&mut self, slot: Slot) {
        let session = self.requests[slot].session;
        let conflicts = self.abandoned_writes.list_conflicts(&self.requests[slot].body);
        for id in conflicts.iter().copied().chain(self.abandoned_writes.poll_cleanup(self.now)) {
            self.query_abandoned_write(
                id,
                session,
                (conflicts.last() == Some(&id)).then_some(slot),
            );
        }
        if conflicts.is_empty() {
            self.dispatch_request(slot);
        }
    }

    /// Starts the status query of `id`, unless it is running, and resumes `waiter` when it ends.
    fn query_abandoned_write(&mut self, id: TransactionId, session: Session, waiter: Option<Slot>) {
        let Some(write) = self.abandoned_writes.writes.get_mut(&id) else {
            // A query that ended at once has settled an id that conflicts in several rows.
            let waiter = waiter.map(|slot| (self.requests.set_state(slot, State::Unsent), None));
            return self.abandoned_writes.resumed_waiters.extend(waiter);
        };
        if let Some(slot) = waiter {
            let message = format!(
                "partition {} did not settle the earlier transaction {id}, which could overwrite \
                 this one",
                id.home
            );
            self.requests[slot].last_error =
                Some(Box::new(Error::new(ErrorCode::Unavailable, message)));
            write.waiters.push(self.requests.set_state(slot, State::Unsent));
        }
        if write.query.is_none() {
            let session = Session { deadline: session.cutoff, reservation: None, ..session };
            let query = *write.query.insert(self.requests.insert(Kind::Status, session, &[], None));
            (self.requests[query].partition, self.requests[query].id) = (Some(id.home), Some(id));
            self.dispatch_request(query);
        }
    }

    #[cold]
    pub(super) fn resume_waiters(&mut self) {
        for (waiter, error) in std::mem::take(&mut self.abandoned_writes.resumed_waiters) {
            let Some(slot) = self.requests.find_slot(waiter) else { continue };
            match error {
                Some(error) if error.code == ErrorCode::OutcomeUnknown => {
                    self.fail_request(slot, ErrorCode::Unavailable, error.message);
                }
                Some(error) => self.complete_request(slot, Answer::Failed(error)),
                None if self.now < self.requests[slot].session.cutoff => {
                    self.requests[slot].last_error = None;
                    self.dispatch_ordered_write(slot);
                }
                None => self.handle_request_timeout(slot),
            }
        }
    }
}
