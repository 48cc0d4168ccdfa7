//! Builds the result objects and exceptions that the Python package defines.

use pyo3::IntoPyObjectExt;
use pyo3::call::PyCallArgs;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;
use stampede_client::{Commit, Failure, OperationResult, ScannedRow, Status};

use crate::value::export_row;

type Object<'py> = Bound<'py, PyAny>;

/// Calls the constructor `name` of `stampede._results`.
pub fn call_constructor<'py>(
    py: Python<'py>,
    name: &str,
    arguments: impl PyCallArgs<'py>,
) -> PyResult<Object<'py>> {
    static MODULE: PyOnceLock<Py<PyModule>> = PyOnceLock::new();
    let module =
        MODULE.get_or_try_init(py, || py.import("stampede._results").map(Bound::unbind))?;
    module.bind(py).call_method1(name, arguments)
}

fn export_failure(py: Python<'_>, failure: Failure) -> PyResult<Object<'_>> {
    let Failure { error, attempt_count, transaction_id, label, idempotency_key, .. } = failure;
    let id = transaction_id.map(|id| id.to_string());
    let rows = error.rows.iter().flat_map(|rows| &rows.0);
    let rows = rows.map(|row| row.as_ref().map(|row| export_row(py, row.to_ref())).transpose());
    let arguments = (
        error.code.to_string(),
        error.message,
        error.operation_index,
        attempt_count,
        id,
        label.as_deref(),
        idempotency_key.as_ref().map(|key| {
            let retention = key.get_retention().map(|retention| retention.as_secs_f64());
            (key.get_name(), key.get_scope(), retention)
        }),
        rows.collect::<PyResult<Vec<_>>>()?,
    );
    py.import("stampede._errors")?.call_method1("create_error", arguments)
}

/// Returns the subclass of `StampedeError` for the error code.
pub fn create_exception(failure: impl Into<Failure>) -> PyErr {
    Python::attach(|py| {
        export_failure(py, failure.into()).map_or_else(|error| error, PyErr::from_value)
    })
}

pub fn export_commit<'py>(
    py: Python<'py>,
    commit: &Commit,
    results: &[OperationResult],
) -> PyResult<Object<'py>> {
    let id = commit.transaction_id.map(|id| id.to_string());
    call_constructor(
        py,
        "Commit",
        (export_results(py, results)?, commit.is_replay, commit.attempt_count, id),
    )
}

pub fn export_results<'py>(py: Python<'py>, results: &[OperationResult]) -> PyResult<Object<'py>> {
    let results = results.iter().map(|result| export_result(py, result));
    PyTuple::new(py, results.collect::<PyResult<Vec<_>>>()?)?.into_bound_py_any(py)
}

fn export_result<'py>(py: Python<'py>, result: &OperationResult) -> PyResult<Object<'py>> {
    match result {
        OperationResult::Done => Ok(py.None().into_bound(py)),
        OperationResult::Chosen(sort_key) => call_constructor(py, "ChosenResult", (sort_key,)),
        OperationResult::Get { row, version } => {
            let row = row.as_ref().map(|row| export_row(py, row.to_ref())).transpose()?;
            call_constructor(py, "GetResult", (row, version))
        }
        OperationResult::Scan(page) => {
            let rows = page.rows.iter().map(|ScannedRow { sort_key, row, version }| {
                call_constructor(
                    py,
                    "ScannedRow",
                    (sort_key, export_row(py, row.to_ref())?, version),
                )
            });
            call_constructor(
                py,
                "ScanResult",
                (rows.collect::<PyResult<Vec<_>>>()?, page.get_cursor()),
            )
        }
    }
}

pub fn export_status(py: Python<'_>, status: Status) -> PyResult<Object<'_>> {
    match status {
        Status::Committed => call_constructor(py, "Status", ("committed",)),
        Status::Expired { covered_period } => {
            let covered_period = covered_period.map(|period| period.as_secs_f64());
            call_constructor(py, "Status", ("expired", py.None(), covered_period))
        }
        Status::Aborted { error, covered_period } => {
            let covered_period = covered_period.map(|period| period.as_secs_f64());
            call_constructor(
                py,
                "Status",
                ("aborted", export_failure(py, error.into())?, covered_period),
            )
        }
    }
}
