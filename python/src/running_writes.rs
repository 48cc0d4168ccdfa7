//! The rows that the running requests of one event loop write.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Mutex;

use pyo3::prelude::*;
use stampede_client::machine::RowWrite;

use crate::request::{Request, lock_mutex};

/// Counts the running requests that contain each write.
#[pyclass(module = "stampede._native", frozen)]
pub struct RunningWrites(Mutex<BTreeMap<RowWrite, usize>>);

#[pymethods]
impl RunningWrites {
    #[new]
    fn new() -> Self {
        Self(Mutex::default())
    }

    /// Returns whether another request could overwrite a write of `request`, or the reverse.
    fn add_request(&self, request: &Request) -> bool {
        let (mut counts, writes) = (lock_mutex(&self.0), request.get_row_writes());
        let mut conflicts = writes.iter().flat_map(|write| write.iterate_conflicts());
        let has_conflict = conflicts.any(|write| counts.contains_key(&write));
        writes.iter().for_each(|&write| *counts.entry(write).or_default() += 1);
        has_conflict
    }

    fn remove_request(&self, request: &Request) {
        let mut counts = lock_mutex(&self.0);
        for &write in request.get_row_writes() {
            if let Entry::Occupied(mut count) = counts.entry(write) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }
}
