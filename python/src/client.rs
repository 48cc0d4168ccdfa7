//! The client, its prepared transactions and its interactive transactions.

use std::num::{NonZeroU16, NonZeroU32};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use stampede_client::{
    AttemptEnd, ClientOptions, Commit, Failure, OperationResult, PreparedTransaction, ScanPace,
    Segment, StatusQuery, TableQuery, Transaction, TransactionHandle,
};

use crate::feed::export_feed_page;
use crate::operations::{Operations, create_ended_error};
use crate::options::{KeyArgument, Options, ResendPolicy};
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
        settings.timeout = convert_seconds("timeout", timeout)?.unwrap_or(settings.timeout);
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
        let (client, mut transaction) = (self.client.clone(), operations.copy_transaction()?);
        transaction.set_retain_results(retain_results);
        let (options, started_at) = (options.0.clone(), options.1);
        Ok(create_commit_request(&self.runtime, async move {
            let request = client.execute_since(&transaction, &options, started_at);
            decode_commit(request.await?, &transaction)
        }))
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

    fn create_resend_policy(&self, options: &Options) -> ResendPolicy {
        ResendPolicy(self.client.create_resend_policy(options.0.clone()))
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

    fn begin(&self, py: Python, options: &Options) -> PyResult<Handle> {
        Handle::new(
            py,
            self.runtime.clone(),
            self.client.begin_transaction_at(options.0.clone(), options.1),
        )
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
        Ok(create_commit_request(&self.runtime, async move {
            decode_commit(prepared.execute(timeout).await?, &transaction)
        }))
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
    /// `None` once the attempt has ended. No Python code runs under this lock.
    attempt: Mutex<Option<Attempt>>,
}

#[pymethods]
impl Handle {
    fn read(&self, reads: &Operations) -> PyResult<Request> {
        self.runtime.get_open_runtime()?;
        let reads = reads.copy_transaction()?;
        let future = match lock_mutex(&self.attempt).as_mut() {
            Some(attempt) => (attempt.buffer_writes(self.writes.get().take_transaction()))
                .map(|handle| handle.start_read(reads)),
            None => Err(create_ended_error().into()),
        };
        let future = future.map_err(create_exception)?;
        Ok(self.runtime.create_request(future, |py, results| export_results(py, &results)))
    }

    /// The result is a `Commit`, or the `Handle` of the next attempt.
    fn commit(&self) -> PyResult<Request> {
        let (mut attempt, writes) = self.end_attempt()?;
        Ok(self.create_end_request(async move {
            let end = match attempt.buffer_writes(writes) {
                Ok(handle) => handle.commit().await?,
                Err(failure) => match attempt.abort().await? {
                    AttemptEnd::Aborted => return Err(failure),
                    end => end,
                },
            };
            Ok((attempt, end))
        }))
    }

    /// The result is `"aborted"`, `"aborted_with_open_key"`, the `Commit` of a replay, or the `Handle`
    /// of the next attempt.
    fn abort(&self, keeps_key_open: bool) -> PyResult<Request> {
        let (mut attempt, _) = self.end_attempt()?;
        attempt.keeps_key_open = keeps_key_open;
        Ok(self.create_end_request(async move { attempt.abort().await.map(|end| (attempt, end)) }))
    }

    /// Ends the attempt without a request, unless it has ended.
    fn close(&self) {
        self.writes.get().close_transaction();
        *lock_mutex(&self.attempt) = None;
    }
}

impl Handle {
    fn new(py: Python, runtime: Arc<Runtime>, handle: TransactionHandle) -> PyResult<Self> {
        let attempt = Some(Attempt { handle, invalid_write: None, keeps_key_open: false }).into();
        Ok(Self { runtime, writes: Py::new(py, Operations::new())?, attempt })
    }

    /// Returns the attempt and its last writes.
    fn end_attempt(&self) -> PyResult<(Attempt, Transaction)> {
        let attempt = lock_mutex(&self.attempt).take();
        let attempt = attempt.ok_or_else(|| create_exception(create_ended_error()))?;
        Ok((attempt, self.writes.get().close_transaction()))
    }

    fn create_end_request(
        &self,
        future: impl Future<Output = Result<(Attempt, AttemptEnd), Failure>> + Send + 'static,
    ) -> Request {
        let runtime = Arc::downgrade(&self.runtime);
        let request = self.runtime.create_request(future, move |py, (attempt, end)| match end {
            AttemptEnd::Committed(commit) => export_commit(py, &commit, &[]),
            AttemptEnd::Restart => {
                Self::new(py, upgrade_runtime(&runtime)?, attempt.handle)?.into_bound_py_any(py)
            }
            AttemptEnd::Aborted if attempt.keeps_key_open => {
                "aborted_with_open_key".into_bound_py_any(py)
            }
            AttemptEnd::Aborted => "aborted".into_bound_py_any(py),
        });
        request.into_transaction_request()
    }
}

fn upgrade_runtime(runtime: &Weak<Runtime>) -> PyResult<Arc<Runtime>> {
    runtime.upgrade().ok_or_else(|| PyRuntimeError::new_err("the client is closed"))
}

/// The current attempt of an interactive transaction.
struct Attempt {
    handle: TransactionHandle,
    /// An invalid write fails the attempt, so that the others cannot commit without it.
    invalid_write: Option<Failure>,
    keeps_key_open: bool,
}

impl Attempt {
    fn buffer_writes(&mut self, writes: Transaction) -> Result<&TransactionHandle, Failure> {
        if self.invalid_write.is_none() && writes.get_operation_count() > 0 {
            self.invalid_write = self.handle.write(|output| *output = writes).err();
        }
        self.invalid_write.clone().map_or(Ok(&self.handle), Err)
    }

    async fn abort(&mut self) -> Result<AttemptEnd, Failure> {
        // Like an invalid one-shot transaction, an invalid write leaves its key unused.
        self.keeps_key_open |= self.invalid_write.is_some();
        if self.keeps_key_open {
            self.handle.keep_key_open().await;
        }
        self.handle.abort().await
    }
}

type DecodedCommit = Result<(Vec<OperationResult>, Commit), Failure>;

fn decode_commit(commit: Commit, transaction: &Transaction) -> DecodedCommit {
    let results = (commit.decode_results(transaction))
        .map_err(|error| Failure { transaction_id: commit.transaction_id, ..error.into() })?;
    Ok((results, commit))
}

fn create_commit_request(
    runtime: &Arc<Runtime>,
    future: impl Future<Output = DecodedCommit> + Send + 'static,
) -> Request {
    runtime
        .create_request(future, |py, (results, commit)| export_commit(py, &commit, &results))
        .into_transaction_request()
}
