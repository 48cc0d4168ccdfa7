//! Runs requests without the interpreter lock.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use stampede_client::machine::RowWrite;
use stampede_client::{Cancellation, Error, ErrorCode, Failure};
use tokio::runtime::Builder;
use tokio::task::AbortHandle;

use crate::idle_thread::IdleThread;
use crate::outcome::create_exception;
use crate::process::{ProcessIdentity, get_process_identity};

/// How often a blocked thread lets Python run its signal handlers.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Converts a finished request into its Python result.
type Export = Box<dyn for<'py> FnOnce(Python<'py>) -> PyResult<Bound<'py, PyAny>> + Send>;
type Outcome = Result<Export, Failure>;

/// Locks a mutex whose value stays valid even if a holder panicked.
pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The runtime of one client. That of an asyncio client has a thread. That of a blocking client runs in
/// one of the threads that wait for it, which saves two context switches per request.
pub struct Runtime {
    /// `None` once the client is closed.
    runtime: Mutex<Option<Arc<tokio::runtime::Runtime>>>,
    /// Only an open blocking client has one.
    idle_thread: Mutex<Option<Arc<IdleThread>>>,
    process: ProcessIdentity,
}

impl Runtime {
    pub fn new(has_thread: bool) -> std::io::Result<Arc<Self>> {
        let mut builder =
            if has_thread { Builder::new_multi_thread() } else { Builder::new_current_thread() };
        let runtime =
            Arc::new(builder.worker_threads(1).thread_name("stampede").enable_all().build()?);
        let idle_thread =
            (!has_thread).then(|| IdleThread::spawn_thread(runtime.clone())).transpose()?;
        Ok(Arc::new(Self {
            runtime: Mutex::new(Some(runtime)),
            idle_thread: Mutex::new(idle_thread),
            process: get_process_identity(),
        }))
    }

    /// Returns whether an ancestor of this process created the runtime.
    pub fn is_inherited(&self) -> bool {
        self.process != get_process_identity()
    }

    /// Requests that are running end with `outcome_unknown`. The runtime stops after the last transaction.
    pub fn close(&self) {
        if self.is_inherited() {
            return;
        }
        if let Some(idle_thread) = lock_mutex(&self.idle_thread).take() {
            idle_thread.stop_thread();
        }
        if let Some(runtime) = lock_mutex(&self.runtime).take() {
            release_runtime(runtime);
        }
    }

    pub fn get_open_runtime(&self) -> PyResult<Arc<tokio::runtime::Runtime>> {
        if self.is_inherited() {
            return Err(PyRuntimeError::new_err("the transaction was started before a fork"));
        }
        lock_mutex(&self.runtime)
            .clone()
            .ok_or_else(|| PyRuntimeError::new_err("the client is closed"))
    }

    /// Returns a request that awaits `future`, and then converts its value with `export`.
    pub fn create_request<V: Send + 'static, E: Into<Failure>>(
        self: &Arc<Self>,
        future: impl Future<Output = Result<V, E>> + Send + 'static,
        export: impl for<'py> FnOnce(Python<'py>, V) -> PyResult<Bound<'py, PyAny>> + Send + 'static,
    ) -> Request {
        let future = async move {
            let value = future.await.map_err(Into::into)?;
            let export: Export = Box::new(move |py| export(py, value));
            Ok(export)
        };
        Request {
            runtime: self.clone(),
            future: Mutex::new(Some(Box::pin(future))),
            task: OnceLock::new(),
            cancellation: None,
            closed_failure: None,
            row_writes: Vec::new(),
        }
    }
}

/// Drops `runtime` without blocking, as its own tasks must.
fn release_runtime(runtime: Arc<tokio::runtime::Runtime>) {
    if let Some(runtime) = Arc::into_inner(runtime) {
        runtime.shutdown_background();
    }
}

/// Keeps a runtime alive until one of its tasks has ended or was aborted.
struct RetainedRuntime(Option<Arc<tokio::runtime::Runtime>>);

impl Drop for RetainedRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(release_runtime);
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        self.close();
        // A forked process does not have the thread, and shares the descriptors with its parent.
        std::mem::forget((
            std::mem::take(&mut self.runtime),
            std::mem::take(&mut self.idle_thread),
        ));
    }
}

/// Delivers the outcome of a request exactly once, even if its task is dropped.
struct Delivery<F: FnOnce(Outcome)>(Option<F>);

impl<F: FnOnce(Outcome)> Delivery<F> {
    fn deliver_outcome(&mut self, outcome: Outcome) {
        if let Some(deliver) = self.0.take() {
            deliver(outcome);
        }
    }
}

impl<F: FnOnce(Outcome)> Drop for Delivery<F> {
    fn drop(&mut self) {
        if self.0.is_some() {
            self.deliver_outcome(Err(create_closed_failure()));
        }
    }
}

pub fn create_closed_failure() -> Failure {
    Error::new(ErrorCode::OutcomeUnknown, "the client was closed during the request").into()
}

type PendingOutcome = Pin<Box<dyn Future<Output = Outcome> + Send>>;

/// A request that has not been sent.
#[pyclass(module = "stampede._native", frozen)]
pub struct Request {
    runtime: Arc<Runtime>,
    future: Mutex<Option<PendingOutcome>>,
    task: OnceLock<AbortHandle>,
    /// Only the request of a transaction has one.
    cancellation: Option<Cancellation>,
    /// Replaces the error of a closed client, if an earlier request of the call may have committed.
    closed_failure: Option<Failure>,
    row_writes: Vec<RowWrite>,
}

impl Request {
    /// Lets the request outlast [`Runtime::close`], so that its failure has the transaction id.
    pub fn into_transaction_request(self, cancellation: Cancellation) -> Self {
        Self { cancellation: Some(cancellation), ..self }
    }

    pub fn with_closed_failure(self, closed_failure: Option<Failure>) -> Self {
        Self { closed_failure, ..self }
    }

    pub fn with_row_writes(self, row_writes: Vec<RowWrite>) -> Self {
        Self { row_writes, ..self }
    }

    pub fn get_row_writes(&self) -> &[RowWrite] {
        &self.row_writes
    }

    fn get_open_runtime(&self) -> PyResult<Arc<tokio::runtime::Runtime>> {
        (self.runtime.get_open_runtime())
            .map_err(|error| self.closed_failure.clone().map_or(error, create_exception))
    }

    fn take_future(&self) -> PyResult<PendingOutcome> {
        let future = lock_mutex(&self.future).take();
        future.ok_or_else(|| PyRuntimeError::new_err("the request was already sent"))
    }

    fn start(&self, deliver: impl FnOnce(Outcome) + Send + 'static) -> PyResult<()> {
        let (future, mut delivery) = (self.take_future()?, Delivery(Some(deliver)));
        let runtime = self.get_open_runtime()?;
        let retained_runtime =
            self.cancellation.is_some().then(|| RetainedRuntime(Some(runtime.clone())));
        let task = runtime.spawn(async move {
            delivery.deliver_outcome(future.await);
            drop(retained_runtime);
        });
        self.task.get_or_init(|| task.abort_handle());
        Ok(())
    }
}

#[pymethods]
impl Request {
    /// Drops the future of a request of an event loop.
    fn abort_task(&self) {
        // Another thread drops the future, possibly after the caller's next write has started.
        self.cancellation.iter().for_each(Cancellation::cancel_call);
        self.task.get().into_iter().for_each(AbortHandle::abort);
        drop(self.take_future());
    }

    /// Sends the request and blocks the calling thread until it ends.
    fn wait<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let (runtime, mut future) = (self.get_open_runtime()?, self.take_future()?);
        lock_mutex(&self.runtime.idle_thread).iter().for_each(|thread| thread.yield_runtime());
        loop {
            let wait = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            if let Ok(outcome) = py.detach(|| runtime.block_on(wait)) {
                return outcome.map_err(create_exception)?(py);
            }
            py.check_signals()?;
            if self.cancellation.is_none() && self.runtime.get_open_runtime().is_err() {
                return Err(create_exception(create_closed_failure()));
            }
        }
    }
}

struct Completions {
    outcomes: Mutex<Vec<(u64, Outcome)>>,
    /// Gets one byte whenever `outcomes` stops being empty.
    writer: UnixStream,
}

/// Hands finished requests to an event loop, which watches the queue's descriptor.
#[pyclass(module = "stampede._native", frozen)]
pub struct CompletionQueue {
    completions: Arc<Completions>,
    reader: UnixStream,
}

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        Ok(Self {
            completions: Arc::new(Completions { outcomes: Mutex::default(), writer }),
            reader,
        })
    }

    fn fileno(&self) -> RawFd {
        self.reader.as_raw_fd()
    }

    fn start(&self, request: &Request, request_id: u64) -> PyResult<()> {
        let completions = self.completions.clone();
        request.start(move |outcome| {
            let mut outcomes = lock_mutex(&completions.outcomes);
            outcomes.push((request_id, outcome));
            if outcomes.len() == 1 {
                // Fails only if the reader is gone or has unread bytes.
                let _ = (&completions.writer).write(&[0]);
            }
        })
    }

    /// Returns the id of each finished request with its result or its exception.
    fn drain<'py>(&self, py: Python<'py>) -> Vec<(u64, Bound<'py, PyAny>)> {
        // Fails only if there is nothing to read.
        let _ = (&self.reader).read(&mut [0; 64]);
        let outcomes = std::mem::take(&mut *lock_mutex(&self.completions.outcomes));
        let export = |(request_id, outcome): (u64, Outcome)| {
            let result = outcome.map_err(create_exception).and_then(|export| export(py));
            (
                request_id,
                result.unwrap_or_else(|error| error.into_value(py).into_bound(py).into_any()),
            )
        };
        outcomes.into_iter().map(export).collect()
    }
}
