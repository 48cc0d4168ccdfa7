//! Finds the running writes whose cancellation must reach the client before a new write.

use std::collections::{BTreeMap, BTreeSet};

use super::abandoned::RowWrite;

/// The rows of the running requests of a binding whose language forwards cancellations late.
#[derive(Debug, Default)]
pub struct RunningWrites {
    rows_by_id: BTreeMap<u64, Vec<RowWrite>>,
    ids_by_row: BTreeSet<(RowWrite, u64)>,
}

impl RunningWrites {
    /// Iterates over the requests whose order relative to `rows` matters. An id may repeat.
    pub fn iterate_conflicts(&self, rows: &[RowWrite]) -> impl Iterator<Item = u64> {
        (rows.iter().flat_map(|row| row.iterate_conflicts()))
            .flat_map(|row| self.ids_by_row.range((row, 0)..=(row, u64::MAX)).map(|&(_, id)| id))
    }

    /// Returns the highest of those requests below `end_id`.
    pub fn find_last_conflict(&self, rows: &[RowWrite], end_id: u64) -> Option<u64> {
        (rows.iter().flat_map(|row| row.iterate_conflicts()))
            .filter_map(|row| Some(self.ids_by_row.range((row, 0)..(row, end_id)).next_back()?.1))
            .max()
    }

    /// Records that the request `id` writes `rows`.
    pub fn add_request(&mut self, id: u64, rows: &[RowWrite]) {
        if !rows.is_empty() {
            self.ids_by_row.extend(rows.iter().map(|&row| (row, id)));
            self.rows_by_id.insert(id, rows.to_vec());
        }
    }

    /// Forgets the request `id`, if it was added.
    pub fn remove_request(&mut self, id: u64) {
        for row in self.rows_by_id.remove(&id).unwrap_or_default() {
            self.ids_by_row.remove(&(row, id));
        }
    }
}
