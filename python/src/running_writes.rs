//! The rows that the running requests of one event loop write.

use std::sync::Mutex;

use pyo3::prelude::*;
use stampede_client::machine;

use crate::request::{Request, lock_mutex};

#[pyclass(module = "stampede._native", frozen)]
pub struct RunningWrites(Mutex<machine::RunningWrites>);

#[pymethods]
impl RunningWrites {
    #[new]
    fn new() -> Self {
        Self(Mutex::default())
    }

    /// Returns whether another request could overwrite a write of `request`, or the reverse.
    fn add_request(&self, request: &Request, request_id: u64) -> bool {
        let (mut writes, rows) = (lock_mutex(&self.0), request.get_row_writes());
        let has_conflict = writes.iterate_conflicts(rows).next().is_some();
        writes.add_request(request_id, rows);
        has_conflict
    }

    fn remove_request(&self, request_id: u64) {
        lock_mutex(&self.0).remove_request(request_id);
    }
}
