//! The client, its prepared transactions and its interactive transactions.

use std::num::{NonZeroU16, NonZeroU32};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use futures_util::FutureExt;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyString;
use stampede_client::machine::{RowWrite, iterate_row_writes};
use stampede_client::{
    Attempt, CallStep, Cancellation, ClientOptions, Commit, Error, ErrorCode, Failure,
    FunctionError, OperationResult, PreparedTransaction, ScanPace, Segment, StatusQuery,
    TableQuery, Transaction,
};

use crate::feed::export_feed_page;
use crate::operations::{Operations, create_ended_error};
use crate::options::{KeyArgument, Options};
use crate::outcome::{create_exception, export_commit, export_results, export_status};
use crate::request::{Request, Runtime, create_closed_failure, lock_mutex};
use crate::table_scan::TableScan;
use crate::value::{Key, convert_seconds};

/// What the clients of one Python object, in a process and its forks, know of their cluster.
#[pyclass(module = "stampede._native", frozen)]
#[derive(Default)]
pub struct ClusterBinding(stampede_client::machine::ClusterBinding);

#[pymethods]
impl ClusterBinding {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    /// Bind the new `client`, and return it.
    fn bind_client(&self, client: Py<Client>) -> Py<Client> {
        client.get().client.bind_cluster(self.0.clone());
        client
    }
}

/// A Rust client with its own runtime.
#[pyclass(module = "stampede._native", frozen)]
pub struct Client {
    client: stampede_client::Client,
    runtime: Arc<Runtime>,
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        addresses: Vec<String>,
        token: String,
        token_file: Option<PathBuf>,
        ca_file: Option<PathBuf>,
        timeout: Option<f64>,
        key_retention: Option<f64>,
        has_thread: bool,
    ) -> PyResult<Self> {
        let mut options = ClientOptions { token, ..ClientOptions::new(addresses) };
        (token_file.map_or(Ok(()), |path| options.load_token_file(path)))
            .and_then(|()| ca_file.map_or(Ok(()), |path| options.load_ca_file(path)))
            .map_err(|error| PyValueError::new_err(error.message))?;
        let settings = &mut options.settings;
        if let Some(timeout) = convert_seconds("timeout", timeout)? {
            settings.set_timeout(timeout);
        }
        settings.key_retention =
            convert_seconds("key_retention", key_retention)?.unwrap_or(settings.key_retention);
        let runtime = Runtime::new(has_thread)?;
        let open_runtime = runtime.get_open_runtime()?;
        let _context = open_runtime.enter();
        Ok(Self {
            client: stampede_client::Client::new(options).map_err(create_exception)?,
            runtime,
        })
    }

    fn close(&self) {
        self.client.reject_requests(create_closed_failure().error);
        self.runtime.close();
    }

    fn connect(&self) -> Request {
        let client = self.client.clone();
        let future = async move { client.wait_until_ready(None).await };
        self.runtime.create_request(future, |py, ()| Ok(py.None().into_bound(py)))
    }

    fn execute(
        &self,
        operations: &Operations,
        options: &Options,
        retain_results: bool,
    ) -> PyResult<Request> {
        let (mut call, mut transaction) =
            (options.start_call(&self.client), operations.copy_transaction()?);
        transaction.set_retain_results(retain_results);
        let row_writes = iterate_row_writes(transaction.as_bytes()).collect();
        Ok(create_commit_request(&self.runtime, call.get_cancellation().clone(), async move {
            decode_commit(call.execute(&transaction).await?, &transaction)
        })
        .with_row_writes(row_writes))
    }

    /// The result is `str` unless `scope` is not UTF-8.
    fn generate_key(&self, scope: Key, timeout: Option<f64>) -> PyResult<Request> {
        let (client, timeout) = (self.client.clone(), convert_seconds("timeout", timeout)?);
        let future = async move { client.generate_key_with(scope.0, timeout).await };
        Ok(self.runtime.create_request(future, |py, key| match str::from_utf8(key.get_name()) {
            Ok(name) => name.into_bound_py_any(py),
            Err(_) => key.get_name().into_bound_py_any(py),
        }))
    }

    fn prepare(&self, operations: &Operations) -> PyResult<Request> {
        let (client, transaction) = (self.client.clone(), operations.copy_transaction()?);
        let runtime = Arc::downgrade(&self.runtime);
        let future = async move {
            client.prepare(&transaction).await.map(|prepared| (prepared, transaction))
        };
        Ok(self.runtime.create_request(future, move |py, (prepared, transaction)| {
            let runtime = upgrade_runtime(&runtime)?;
            let transaction_id = prepared.get_id().to_string();
            let unsent = Mutex::new(Some((prepared, transaction)));
            Prepared { runtime, transaction_id, unsent }.into_bound_py_any(py)
        }))
    }

    fn get_status(
        &self,
        transaction_id: Option<&str>,
        key: Option<KeyArgument>,
        age: Option<f64>,
        timeout: Option<f64>,
    ) -> PyResult<Request> {
        let started_at = Instant::now();
        let query = match (transaction_id, key, convert_seconds("age", age)?) {
            (Some(id), None, None) => StatusQuery::Id(
                id.parse().map_err(|error| PyValueError::new_err(format!("{error}")))?,
            ),
            (None, Some(key), age) => StatusQuery::Key { key: key.0, age },
            _ => {
                let message = "pass either transaction_id, or idempotency_key and optionally age";
                return Err(PyValueError::new_err(message));
            }
        };
        let (client, timeout) = (self.client.clone(), convert_seconds("timeout", timeout)?);
        let future = async move { client.get_status_since(query, timeout, started_at).await };
        Ok(self.runtime.create_request(future, export_status))
    }

    fn scan_table(
        &self,
        check: &Operations,
        concurrency: NonZeroU16,
        max_rows_per_s: Option<NonZeroU32>,
    ) -> PyResult<TableScan> {
        Ok(TableScan {
            runtime: self.runtime.clone(),
            client: self.client.clone(),
            query: TableQuery::from_check(check.copy_transaction()?).map_err(create_exception)?,
            pace: ScanPace { concurrency, max_rows_per_s },
            running_scan: Arc::default(),
        })
    }

    fn read_feed(
        &self,
        name: String,
        cursor: Option<Vec<u8>>,
        segment: u16,
        segment_count: u16,
    ) -> Request {
        let client = self.client.clone();
        let future = async move {
            client
                .read_feed_page(&name, Segment::new(segment, segment_count)?, cursor.as_deref())
                .await
        };
        self.runtime.create_request(future, export_feed_page)
    }

    fn resume_feed(&self, name: String, segment: u16, segment_count: u16) -> Request {
        let client = self.client.clone();
        let future =
            async move { client.resume_feed(&name, Segment::new(segment, segment_count)?).await };
        self.runtime.create_request(future, |py, ()| Ok(py.None().into_bound(py)))
    }

    /// Returns the `Handle` of the first attempt, or a request for it if the call must generate a key.
    fn begin<'py>(&self, py: Python<'py>, options: &Options) -> PyResult<Bound<'py, PyAny>> {
        let call = options.start_call(&self.client);
        if call.needs_key() {
            let cancellation = call.get_cancellation().clone();
            let future = call.begin_attempt().map(|attempt| attempt.map(CallStep::Run));
            return create_step_request(&self.runtime, cancellation, future).into_bound_py_any(py);
        }
        let attempt = call.begin_attempt().now_or_never().expect("only a new key needs a request");
        Handle::new(py, self.runtime.clone(), attempt.map_err(create_exception)?)?
            .into_bound_py_any(py)
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        // The last clone would wake the runtime, whose lock a thread of the parent may have held.
        if self.runtime.is_inherited() {
            std::mem::forget(self.client.clone());
        }
    }
}

/// A one-shot transaction that has its id.
#[pyclass(module = "stampede._native", frozen)]
pub struct Prepared {
    runtime: Arc<Runtime>,
    #[pyo3(get)]
    transaction_id: String,
    unsent: Mutex<Option<(PreparedTransaction, Transaction)>>,
}

#[pymethods]
impl Prepared {
    fn execute(&self, timeout: Option<f64>) -> PyResult<Request> {
        let timeout = convert_seconds("timeout", timeout)?;
        let (prepared, transaction) = lock_mutex(&self.unsent).take().ok_or_else(|| {
            PyRuntimeError::new_err(format!("transaction {} was already sent", self.transaction_id))
        })?;
        let row_writes = iterate_row_writes(transaction.as_bytes()).collect();
        Ok(create_commit_request(&self.runtime, prepared.get_cancellation().clone(), async move {
            decode_commit(prepared.execute(timeout).await?, &transaction)
        })
        .with_row_writes(row_writes))
    }
}

/// One attempt of an interactive transaction.
///
/// Each method takes its position in the attempt's order before it returns, so it does not matter when,
/// or whether, its request is awaited.
#[pyclass(module = "stampede._native", frozen)]
pub struct Handle {
    runtime: Arc<Runtime>,
    /// The writes since the last read.
    #[pyo3(get)]
    writes: Py<Operations>,
    #[pyo3(get)]
    attempt_count: u32,
    /// In seconds from the start of the attempt.
    #[pyo3(get)]
    function_timeout: f64,
    /// `None` once the attempt has ended. No Python code runs under this lock.
    attempt: Mutex<Option<Box<Attempt>>>,
    /// The rows of the writes that the attempt has received.
    row_writes: Mutex<Vec<RowWrite>>,
}

#[pymethods]
impl Handle {
    fn read(&self, reads: &Operations) -> PyResult<Request> {
        self.runtime.get_open_runtime()?;
        let reads = reads.copy_transaction()?;
        let future = match lock_mutex(&self.attempt).as_mut() {
            Some(attempt) => (attempt
                .buffer_writes(Ok(self.record_writes(self.writes.get().take_transaction()))))
            .and_then(|()| attempt.start_read(reads)),
            None => Err(create_ended_error().into()),
        };
        let future = future.map_err(create_exception)?;
        Ok(self.runtime.create_request(future, |py, results| export_results(py, &results)))
    }

    /// Makes the attempt fail, because the package could not encode one of its writes.
    fn reject_write(&self, message: &Bound<PyString>) {
        let error = Error::new(ErrorCode::InvalidRequest, message.to_string_lossy());
        if let Some(attempt) = lock_mutex(&self.attempt).as_mut() {
            drop(attempt.buffer_writes(Ok(self.writes.get().take_transaction())));
            drop(attempt.buffer_writes(Err(error.with_operation_index(0))));
        }
    }

    /// The result is a `Commit`, or the `Handle` of the next attempt.
    fn commit(&self) -> PyResult<Request> {
        let request = self.end_attempt(|mut attempt, writes| {
            // The commit reports an invalid write, once it has validated the reads.
            drop(attempt.buffer_writes(Ok(self.record_writes(writes))));
            attempt.commit()
        })?;
        Ok(request.with_row_writes(std::mem::take(&mut lock_mutex(&self.row_writes))))
    }

    /// The result is `None` if the caller is to raise the exception of its function, the `Commit` of a
    /// replay, or the `Handle` of the next attempt.
    fn abort(
        &self,
        is_transient: bool,
        code: Option<&str>,
        message: &Bound<PyString>,
    ) -> PyResult<Request> {
        let code = code.map(|code| code.parse().unwrap_or(ErrorCode::FunctionFailed));
        let error = FunctionError { is_transient, code, message: message.to_string_lossy().into() };
        self.end_attempt(|attempt, _| attempt.abort(error))
    }

    /// Ends the attempt without a request, unless it has ended.
    fn close(&self) {
        self.writes.get().close_transaction();
        *lock_mutex(&self.attempt) = None;
    }
}

impl Handle {
    fn new(py: Python, runtime: Arc<Runtime>, attempt: Box<Attempt>) -> PyResult<Self> {
        let (writes, attempt_count) =
            (Py::new(py, Operations::new())?, attempt.get_attempt_count());
        Ok(Self {
            runtime,
            writes,
            attempt_count,
            function_timeout: attempt.get_function_timeout().as_secs_f64(),
            attempt: Some(attempt).into(),
            row_writes: Mutex::default(),
        })
    }

    fn record_writes(&self, writes: Transaction) -> Transaction {
        lock_mutex(&self.row_writes).extend(iterate_row_writes(writes.as_bytes()));
        writes
    }

    /// Passes the attempt and its last writes to `start_step`.
    fn end_attempt<F: Future<Output = Result<CallStep, Failure>> + Send + 'static>(
        &self,
        start_step: impl FnOnce(Box<Attempt>, Transaction) -> F,
    ) -> PyResult<Request> {
        let attempt = lock_mutex(&self.attempt).take();
        let attempt = attempt.ok_or_else(|| create_exception(create_ended_error()))?;
        let closed_failure = attempt.find_unsettled_failure(create_closed_failure);
        let cancellation = attempt.get_cancellation().clone();
        let future = start_step(attempt, self.writes.get().close_transaction());
        Ok(create_step_request(&self.runtime, cancellation, future)
            .with_closed_failure(closed_failure))
    }
}

fn create_step_request(
    runtime: &Arc<Runtime>,
    cancellation: Cancellation,
    future: impl Future<Output = Result<CallStep, Failure>> + Send + 'static,
) -> Request {
    let weak_runtime = Arc::downgrade(runtime);
    let request = runtime.create_request(future, move |py, step| match step {
        CallStep::Committed(commit) => export_commit(py, &commit, &[]),
        CallStep::Run(attempt) => {
            Handle::new(py, upgrade_runtime(&weak_runtime)?, attempt)?.into_bound_py_any(py)
        }
        CallStep::FunctionFailed => Ok(py.None().into_bound(py)),
    });
    request.into_transaction_request(cancellation)
}

fn upgrade_runtime(runtime: &Weak<Runtime>) -> PyResult<Arc<Runtime>> {
    runtime.upgrade().ok_or_else(|| PyRuntimeError::new_err("the client is closed"))
}

type DecodedCommit = Result<(Vec<OperationResult>, Commit), Failure>;

fn decode_commit(commit: Commit, transaction: &Transaction) -> DecodedCommit {
    let results = (commit.decode_results(transaction))
        .map_err(|error| Failure { transaction_id: commit.transaction_id, ..error.into() })?;
    Ok((results, commit))
}

fn create_commit_request(
    runtime: &Arc<Runtime>,
    cancellation: Cancellation,
    future: impl Future<Output = DecodedCommit> + Send + 'static,
) -> Request {
    runtime
        .create_request(future, |py, (results, commit)| export_commit(py, &commit, &results))
        .into_transaction_request(cancellation)
}
