//! Keeps a write that ended with `outcome_unknown` from overwriting a later write of this client.
//!
//! A copy of it may wait in the network or in a paused server for any time. So a later write of one of
//! its rows is sent only once a status query has given it an outcome (R11).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{PartitionId, TransactionId};
use stampede_protocol::operation::{is_reserved_table, iterate_operations};
use stampede_protocol::time::Timestamp;
use stampede_protocol::{Operation, OperationKind};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Answer, Executor};
use crate::machine::requests::{Kind, RequestId, Session, Slot, State};

/// The most status queries that one write starts at a time.
const MAX_QUERY_COUNT: usize = 64;
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// Writes with more rows are large. They have their own budget, so that a few cannot block all others.
const MAX_SMALL_ROW_COUNT: usize = 64;
/// While the abandoned writes of one size class have this many rows, new ones of that class wait for
/// all whose home is among their partitions.
const MAX_ROW_COUNT: usize = 1 << 15;
/// After this time, any write also starts the status query of an abandoned write, to free its memory.
const CLEANUP_DELAY: Duration = Duration::from_secs(60);
/// Above this many rows, that happens without the delay.
const CLEANUP_ROW_COUNT: usize = MAX_ROW_COUNT / 8;

/// A write of a row. A collision of hashes only costs a status query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowWrite {
    row_hash: u64,
    /// Whether it only adds to fields, so that its order among other additions does not matter.
    is_addition: bool,
}

impl RowWrite {
    /// Iterates over the writes whose order relative to this one matters.
    pub(super) fn iterate_conflicts(self) -> impl Iterator<Item = Self> {
        let addition = (!self.is_addition).then_some(Self { is_addition: true, ..self });
        addition.into_iter().chain([Self { is_addition: false, ..self }])
    }
}

/// Iterates over the rows that the encoded `operations` may write.
pub fn iterate_row_writes(operations: &[u8]) -> impl Iterator<Item = RowWrite> {
    let is_user_write = |item: &Operation| item.kind.is_write() && !is_reserved_table(item.table);
    iterate_operations(operations).filter(is_user_write).flat_map(|write| {
        let is_addition = write.kind == OperationKind::Update
            && write.ttl_ms.is_none()
            && write.iterate_adds().count() == write.iterate_changes().count();
        let seed = xxh3_64(write.group);
        write.iterate_sort_keys().map(move |sort_key| RowWrite {
            row_hash: xxh3_64_with_seed(sort_key, seed),
            is_addition,
        })
    })
}

/// Returns the index in [`AbandonedWrites::row_counts`] of a write with `row_count` rows.
fn get_size_class(row_count: usize) -> usize {
    usize::from(row_count > MAX_SMALL_ROW_COUNT)
}

/// Iterates over the ids that `index` has under `key`.
fn iterate_ids<K: Copy + Ord>(
    index: &BTreeSet<(K, Option<TransactionId>)>,
    key: K,
) -> impl Iterator<Item = TransactionId> {
    index.range((key, None)..).map_while(move |&(other, id)| id.filter(|_| other == key))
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
    /// The id is `None` only in the lower bound of a range.
    ids_by_row: BTreeSet<(RowWrite, Option<TransactionId>)>,
    ids_by_home: BTreeSet<(PartitionId, Option<TransactionId>)>,
    /// The rows of the small writes, and those of the large ones.
    row_counts: [usize; 2],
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
        if rows.is_empty() {
            return;
        }
        self.ids_by_row.extend(rows.iter().map(|&row| (row, Some(id))));
        self.ids_by_home.insert((id.home, Some(id)));
        self.row_counts[get_size_class(rows.len())] += rows.len();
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
        self.row_counts[get_size_class(rows.len())] -= rows.len();
        self.ids_by_home.remove(&(id.home, Some(id)));
        for row in rows {
            self.ids_by_row.remove(&(row, Some(id)));
        }
        self.resumed_waiters.extend(waiters.into_iter().map(|waiter| (waiter, None)));
        if self.writes.is_empty() {
            self.cleanup_queue = VecDeque::new();
        }
    }

    /// Returns up to [`MAX_QUERY_COUNT`] ids that must have an outcome before `operations` are sent.
    fn list_conflicts(&self, operations: &[u8], partition_count: u16) -> Vec<TransactionId> {
        let mut homes = BTreeSet::new();
        if self.row_counts[get_size_class(iterate_row_writes(operations).count())] >= MAX_ROW_COUNT
        {
            let keys = iterate_operations(operations).map(|operation| operation.key);
            homes.extend(keys.map(|key| PartitionId::from_key(key, partition_count)));
        }
        let conflicting_rows = iterate_row_writes(operations).flat_map(RowWrite::iterate_conflicts);
        (conflicting_rows.flat_map(|row| iterate_ids(&self.ids_by_row, row)))
            .chain(homes.into_iter().flat_map(|home| iterate_ids(&self.ids_by_home, home)))
            .take(MAX_QUERY_COUNT)
            .collect()
    }

    fn poll_cleanup(&mut self, now: Timestamp) -> Option<TransactionId> {
        let is_urgent = self.ids_by_row.len() > CLEANUP_ROW_COUNT;
        loop {
            let (_, id) =
                self.cleanup_queue.pop_front_if(|(due_at, _)| is_urgent || *due_at <= now)?;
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
        let partition_count = self.router.require_partition_count(self.now).unwrap_or(1);
        let conflicts =
            self.abandoned_writes.list_conflicts(&self.requests[slot].body, partition_count);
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
            let deadline = self.now + QUERY_TIMEOUT;
            let session = Session { cutoff: deadline, deadline, reservation: None, ..session };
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
