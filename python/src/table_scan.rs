//! A scan of a whole table.

use std::sync::Arc;

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use stampede_client::{Client, ScanPace, TableQuery, TableRow};

use crate::outcome::call_constructor;
use crate::request::{Request, Runtime};
use crate::value::export_row;

/// A scan that starts with its first request.
#[pyclass(module = "stampede._native", frozen)]
pub struct TableScan {
    pub runtime: Arc<Runtime>,
    pub client: Client,
    pub query: TableQuery,
    pub pace: ScanPace,
    pub running_scan: Arc<tokio::sync::Mutex<Option<stampede_client::TableScan>>>,
}

#[pymethods]
impl TableScan {
    /// The result is a list of `TableRow`, which is empty at the end.
    fn read_rows(&self) -> Request {
        let (client, query, pace) = (self.client.clone(), self.query.clone(), self.pace);
        let running_scan = Arc::clone(&self.running_scan);
        let future = async move {
            let mut running_scan = running_scan.lock().await;
            running_scan.get_or_insert_with(|| client.scan_table(query, pace)).read_rows().await
        };
        self.runtime.create_request(future, |py, rows| {
            let rows = rows.iter().flatten().map(
                |TableRow { key, sort_key, row, version, ttl_ms, .. }| {
                    let (row, ttl) =
                        (export_row(py, row.to_ref())?, ttl_ms.map(|ttl_ms| ttl_ms as f64 / 1e3));
                    call_constructor(py, "TableRow", (key, sort_key, row, version, ttl))
                },
            );
            rows.collect::<PyResult<Vec<_>>>()?.into_bound_py_any(py)
        })
    }
}
