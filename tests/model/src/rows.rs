//! The rows of a primary: their values, their history, their pending writes and their expiry (R26, R27).

use crate::cluster::{Cluster, PrimaryId, Timestamp};
use crate::replication::{Entry, EntryKind};
use crate::transaction::{Operation, Row, RowIndex, State, TransactionId};
use crate::{Clause, Violation};

/// An applied write of one row.
#[derive(Clone, Copy)]
pub struct Change {
    pub log_index: usize,
    pub timestamp: Timestamp,
    pub id: TransactionId,
}

impl Cluster {
    /// Iterates over the operations of transaction `id` in the partition of `primary`.
    pub fn iterate_share(
        &self,
        primary: PrimaryId,
        id: TransactionId,
    ) -> impl Iterator<Item = (RowIndex, Operation)> + Clone + use<> {
        self.transactions[id].iterate_share(self.primaries[primary].partition)
    }

    pub fn iterate_changes(&self, log: &[Entry], row: RowIndex) -> impl Iterator<Item = Change> {
        log.iter().enumerate().filter_map(move |(log_index, entry)| match entry.kind {
            EntryKind::Commit(id) if self.transactions[id].writes_row(row) => {
                Some(Change { log_index, timestamp: entry.timestamp, id })
            }
            _ => None,
        })
    }

    pub fn apply_changes(
        &self,
        row: RowIndex,
        changes: impl Iterator<Item = Change>,
    ) -> Option<Row> {
        changes.fold(self.initial_state[row], |value, change| {
            self.transactions[change.id].apply_to_row(row, value)
        })
    }

    pub fn read_current_row(&self, primary: PrimaryId, row: RowIndex) -> Option<Row> {
        self.apply_changes(row, self.iterate_changes(self.get_log(primary), row))
    }

    /// Iterates over the pending writes of the rows of `reader` whose votes are at most `max_vote`.
    pub fn iterate_writers(
        &self,
        primary: PrimaryId,
        reader: TransactionId,
        max_vote: Timestamp,
    ) -> impl Iterator<Item = TransactionId> {
        let rows = self.iterate_share(primary, reader).filter(move |&(row, operation)| {
            self.has_clause(Clause::RangeAwaitsInserts)
                || operation != Operation::Scan
                || self.read_current_row(primary, row).is_some()
        });
        self.primaries[primary].intents.iter().filter_map(move |&(id, vote)| {
            let is_writer = rows.clone().any(|(row, _)| self.transactions[id].writes_row(row));
            (vote <= max_vote && is_writer).then_some(id)
        })
    }

    pub fn has_writers(
        &self,
        primary: PrimaryId,
        reader: TransactionId,
        max_vote: Timestamp,
    ) -> bool {
        self.iterate_writers(primary, reader, max_vote).next().is_some()
    }

    /// Returns the transaction that expires `value`, the content of `row`, if that is due.
    fn find_due_expiry(&self, row: RowIndex, value: Option<Row>) -> Option<TransactionId> {
        let expiry = self.expiries[row].filter(|_| value.is_some_and(|value| value.has_ttl))?;
        (self.transactions[expiry].begin_time <= self.scheduler.now).then_some(expiry)
    }

    /// Deletes the overdue rows of transaction `id` that no intent holds.
    pub fn expire_rows(&mut self, primary: PrimaryId, id: TransactionId) {
        for (row, _) in self.iterate_share(primary, id) {
            let mut intents = self.primaries[primary].intents.iter();
            if let Some(expiry) = self.find_due_expiry(row, self.read_current_row(primary, row))
                && intents.all(|&(holder, _)| self.transactions[holder].operations[row].is_none())
            {
                let last_change = self.iterate_changes(self.get_log(primary), row).last();
                let timestamp = match self.has_clause(Clause::ExpiryTakesTick) {
                    true => self.tick_clock(primary),
                    false => last_change.map_or(0, |change| change.timestamp),
                };
                self.append_entry(primary, timestamp, EntryKind::Commit(expiry));
            }
        }
    }

    /// Reads the rows of `reader` at `timestamp`. Returns `None` if the read needs a later one.
    pub fn read_rows_at(
        &mut self,
        primary: PrimaryId,
        reader: TransactionId,
        timestamp: Timestamp,
    ) -> Option<State> {
        if timestamp < self.primaries[primary].history_floor {
            return None;
        }
        let history_start = self.primaries[primary].history_start;
        let is_included =
            |change: &Change| change.timestamp <= timestamp || change.log_index < history_start;
        let mut results = State::default();
        for (row, operation) in self.iterate_share(primary, reader) {
            let iterate_changes = || self.iterate_changes(self.get_log(primary), row);
            let value = self.apply_changes(row, iterate_changes().filter(is_included));
            let current_value = self.read_current_row(primary, row);
            let has_current_version = match self.has_clause(Clause::PastRowFailsValidation) {
                true => iterate_changes().all(|change| is_included(&change)),
                false => iterate_changes().last().as_ref().is_none_or(is_included),
            };
            if has_current_version && value != current_value {
                self.violations.insert(Violation::Version);
            }
            let is_overdue = self.find_due_expiry(row, value).is_some();
            let is_unlisted = operation == Operation::Scan && current_value.is_none();
            if is_overdue && !self.has_clause(Clause::OverdueRowIsNotHidden)
                || is_unlisted && !self.has_clause(Clause::RangeListsDeletedRows)
            {
                continue;
            }
            if is_overdue && self.has_clause(Clause::OverdueRowIsNotReturned) {
                self.expire_rows(primary, reader);
                return None;
            }
            results[row] = value;
        }
        Some(results)
    }
}
