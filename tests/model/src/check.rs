//! Checks a finished schedule against the promise of each read level.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::cluster::{Cluster, PARTITION_COUNT};
use crate::replication::{Entry, EntryKind};
use crate::transaction::{Path, ROW_COUNT, State, Transaction};

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// Timestamp order is no legal serial order.
    Replay,
    /// No serial order of the writes, failures and strict reads respects real time (P2).
    Strict,
    /// A snapshot lacks a write of its rows that was acknowledged before it began.
    Freshness,
    /// A write or a snapshot precedes an earlier transaction of its client.
    ClientOrder,
    /// An after-image of a feed differs from that of timestamp order.
    Feed,
    /// A feed inverts two consecutive writes of one row.
    FeedOrder,
    /// A commit follows a resolved position, but not its timestamp.
    Resolved,
    /// A write that checks the version of a read would erase a change that the read excluded.
    Version,
    /// A strict or snapshot read returned a row that was overdue before it began, and that no intent ever held.
    Overdue,
}

impl Cluster {
    fn get_final_log(&self, partition: usize) -> &[Entry] {
        self.get_log(self.get_current_primary(partition))
    }

    /// Returns the transactions that were answered, and the commits that were not.
    pub fn collect_history(&self) -> Vec<Transaction> {
        let history = self.transactions.iter().filter_map(|transaction| {
            let mut log = self.get_final_log(transaction.home_partition).iter();
            match log.find(|entry| entry.kind == EntryKind::Commit(transaction.id)) {
                Some(entry) => {
                    Some(Transaction { timestamp: Some(entry.timestamp), ..transaction.clone() })
                }
                None => transaction.end_time.map(|_| transaction.clone()),
            }
        });
        history.collect()
    }

    pub fn find_violations(&self, history: &[Transaction]) -> BTreeSet<Violation> {
        let mut ordered = Vec::from_iter(history.iter().filter(|item| item.timestamp.is_some()));
        let is_read = |item: &Transaction| !matches!(item.path, Path::Write | Path::Expiry);
        ordered.sort_by_key(|item| (item.timestamp, is_read(item), item.id));
        let states = ordered.iter().scan(self.initial_state, |state, transaction| {
            *state = transaction.apply_to_state(*state)?;
            Some((transaction.id, *state))
        });
        let states = FxHashMap::from_iter(states);
        // Each pair is in real-time order, and in the opposite timestamp order.
        let mut inversions = ordered.iter().flat_map(|first| {
            let is_inverted = |second: &&&Transaction| {
                first.ends_before(second) && first.timestamp > second.timestamp
            };
            ordered.iter().filter(is_inverted).map(move |second| (first, second))
        });
        let is_stale = inversions.clone().any(|(first, second)| {
            second.path == Path::SnapshotRead
                && second.iterate_operations().any(|(row, _)| first.writes_row(row))
        });
        let has_inverted_row = inversions.clone().any(|(first, second)| {
            second.path == Path::Write
                && (0..ROW_COUNT).any(|row| first.writes_row(row) && second.writes_row(row))
        });
        let is_reordered = inversions.any(|(first, second)| {
            first.client == second.client && matches!(second.path, Path::Write | Path::SnapshotRead)
        });
        let has_wrong_image = (self.publications.images.iter()).any(|image| {
            states.get(&image.id).is_some_and(|state| state[image.row] != image.value)
        });
        let checks = [
            (Violation::Replay, states.len() < ordered.len()),
            (Violation::Strict, !has_strict_order(history, self.initial_state)),
            (Violation::Freshness, is_stale),
            (Violation::ClientOrder, is_reordered),
            (Violation::Feed, has_wrong_image),
            (Violation::FeedOrder, self.orders_additions && has_inverted_row),
            (Violation::Resolved, self.has_late_commit()),
            (Violation::Overdue, history.iter().any(|read| self.has_overdue_result(read))),
        ];
        let violations = checks.into_iter().filter(|check| check.1).map(|check| check.0);
        violations.chain(self.violations.iter().copied()).collect()
    }

    fn has_late_commit(&self) -> bool {
        self.publications.positions.iter().any(|position| {
            self.get_final_log(position.partition).iter().skip(position.log_length).any(|entry| {
                matches!(entry.kind, EntryKind::Commit(_)) && entry.timestamp <= position.timestamp
            })
        })
    }

    fn has_overdue_result(&self, read: &Transaction) -> bool {
        read.iterate_operations().any(|(row, _)| {
            let may_take_intent = |other: &Transaction| {
                matches!(other.path, Path::Write | Path::LockedRead)
                    && other.operations[row].is_some()
                    && other.home_partition != row % PARTITION_COUNT
            };
            read.path != Path::StaleRead
                && read.results[row].is_some_and(|row| row.has_ttl)
                && self.expiries[row]
                    .is_some_and(|id| self.transactions[id].begin_time < read.begin_time)
                && !self.transactions.iter().any(may_take_intent)
        })
    }
}

/// Searches all orders of the strict transactions for a legal one that respects real time.
fn has_strict_order(history: &[Transaction], initial_state: State) -> bool {
    let is_strict =
        |item: &&Transaction| !matches!(item.path, Path::SnapshotRead | Path::StaleRead);
    let strict = Vec::from_iter(history.iter().filter(is_strict));
    let predecessors = Vec::from_iter(strict.iter().map(|second| {
        let bits = strict.iter().enumerate();
        bits.map(|(index, first)| u64::from(first.ends_before(second)) << index).sum::<u64>()
    }));
    let (mut stack, mut visited) = (vec![(0u64, initial_state)], FxHashSet::default());
    while let Some((applied, state)) = stack.pop() {
        if applied.count_ones() as usize == strict.len() {
            return true;
        }
        for (index, transaction) in strict.iter().enumerate() {
            if (applied >> index & 1 == 0 && predecessors[index] & !applied == 0)
                && let Some(next_state) = transaction.apply_to_state(state)
                && visited.insert((applied | 1 << index, next_state))
            {
                stack.push((applied | 1 << index, next_state));
            }
        }
    }
    false
}
