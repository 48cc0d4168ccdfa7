//! Interactive transactions on the async client.

use std::any::Any;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use futures_util::FutureExt;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::{OperationResult, Transaction};
use tokio::sync::{mpsc, oneshot};

use super::transient::{record_failure, run_logic};
use super::{CallStep, Cancellation, Client, FunctionError, create_stopped_error};
use crate::machine::{InteractiveEvent, InteractiveTransaction, Reply};
use crate::options::TransactionOptions;
use crate::outcome::{Commit, Failure};

/// A committed interactive transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InteractiveCommit<V> {
    /// What the closure returned, or `None` if an earlier request committed under the idempotency key.
    pub value: Option<V>,
    /// The id and the number of attempts.
    pub commit: Commit,
}

/// How an attempt ended, unless the transaction failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AttemptEnd {
    /// The transaction committed, or an earlier request did under its idempotency key.
    Committed(Commit),
    /// A read was out of date. Run the logic again on the handle that ended the attempt, or on new
    /// clones of it.
    Restart,
    /// The abort is final, and the reads that led to it were consistent.
    Aborted,
}

impl Client {
    /// Runs `logic` as an interactive transaction with the default options.
    ///
    /// `logic` runs again whenever a row that it read has changed, so it should have no other side
    /// effects. Its error or panic reaches the caller only if its reads were consistent.
    pub async fn transact<V, E: From<Failure> + Any, F: Future<Output = Result<V, E>>>(
        &self,
        logic: impl FnMut(TransactionHandle) -> F,
    ) -> Result<V, E> {
        let committed = self.transact_with(TransactionOptions::default(), logic).await?;
        Ok(committed.value.expect("only a transaction with an idempotency key can be a replay"))
    }

    /// Like [`Self::transact`], with a timeout or an idempotency key.
    ///
    /// An error of `logic` closes the key, unless it is or wraps a [`Failure`] that is retryable or of
    /// unknown outcome, a timeout or a failed connection, or `logic` has called
    /// [`TransactionHandle::keep_key_open`].
    pub async fn transact_with<V, E: From<Failure> + Any, F: Future<Output = Result<V, E>>>(
        &self,
        options: TransactionOptions,
        mut logic: impl FnMut(TransactionHandle) -> F,
    ) -> Result<InteractiveCommit<V>, E> {
        // An `AsyncFnMut(&mut _)` that borrows variables cannot be proved `Send` by the compiler, so
        // `logic` gets a clone of the handle instead.
        let key = options.idempotency_key.clone();
        let mut attempt = self.start_call(options, false).begin_attempt().await?;
        loop {
            let handle = attempt.handle.clone();
            let run = AssertUnwindSafe(async { run_logic(logic(handle.clone())).await });
            let (result, is_transient) = match run.catch_unwind().await {
                Ok(outcome) => outcome,
                Err(payload) => {
                    let error = FunctionError { is_transient: true, ..Default::default() };
                    match attempt.abort(error).await.inspect_err(record_failure)? {
                        CallStep::Run(next_attempt) => attempt = next_attempt,
                        CallStep::Committed(commit) => {
                            return Ok(InteractiveCommit { value: None, commit });
                        }
                        CallStep::FunctionFailed => resume_unwind(payload),
                    }
                    continue;
                }
            };
            let step = match result {
                Ok(_) => attempt.commit().await,
                Err(_) => attempt.abort(FunctionError { is_transient, ..Default::default() }).await,
            };
            match (step.inspect_err(record_failure)?, result) {
                (CallStep::Run(next_attempt), _) => attempt = next_attempt,
                (CallStep::Committed(commit), result) => {
                    let value = result.ok().filter(|_| !commit.is_replay);
                    return Ok(InteractiveCommit { value, commit });
                }
                (CallStep::FunctionFailed, Err(mut error)) => {
                    if let Some(key) = key.filter(|_| !handle.is_key_kept_open())
                        && let Some(failure) = <dyn Any>::downcast_mut::<Failure>(&mut error)
                    {
                        (failure.idempotency_key, failure.is_key_closed) =
                            (Some(Box::new(key)), true);
                    }
                    return Err(error);
                }
                (CallStep::FunctionFailed, Ok(_)) => {
                    unreachable!("only an abort reports the function's error")
                }
            }
        }
    }

    /// Starts an interactive transaction whose attempts the caller runs itself.
    pub fn begin(&self, options: TransactionOptions) -> TransactionHandle {
        self.begin_transaction_at(
            options,
            self.get_runtime().read_clock(),
            self.create_cancellation(),
        )
    }

    /// Like [`Self::begin`], for a call that began at `started_at`.
    pub(super) fn begin_transaction_at(
        &self,
        options: TransactionOptions,
        started_at: Instant,
        cancellation: Cancellation,
    ) -> TransactionHandle {
        let (steps, receiver) = mpsc::unbounded_channel();
        let task = run_steps(self.clone(), options, started_at, cancellation.clone(), receiver);
        self.get_runtime().spawn_task(Box::pin(task.map(drop)));
        let state = SharedState {
            steps,
            open_attempt: Some(1),
            writes: Transaction::new(),
            write_count: 0,
            keeps_key_open: false,
            invalid_write: None,
            cancellation,
        };
        TransactionHandle { state: Arc::new(state.into()), attempt: AtomicU32::new(1) }
    }
}

/// An attempt of an interactive transaction. Writes are buffered until the commit.
///
/// Clones refer to the same attempt, and can neither read nor write once it has ended. Concurrent reads
/// run one after another, and each sees the writes that were buffered before it started. The future of
/// a read may be dropped at any time, and the attempt then continues without it.
#[derive(Debug)]
pub struct TransactionHandle {
    state: Arc<Mutex<SharedState>>,
    /// The number of the attempt to which this handle belongs.
    attempt: AtomicU32,
}

impl Clone for TransactionHandle {
    fn clone(&self) -> Self {
        Self { state: self.state.clone(), attempt: self.attempt.load(Ordering::Relaxed).into() }
    }
}

#[derive(Debug)]
struct SharedState {
    steps: mpsc::UnboundedSender<QueuedStep>,
    /// The number of the attempt that may read and write. `None` from the start of its commit or abort.
    open_attempt: Option<u32>,
    /// The validated writes since the last step was queued.
    writes: Transaction,
    /// The number of validated writes in the open attempt.
    write_count: u32,
    keeps_key_open: bool,
    /// An invalid write fails the attempt, so that the others cannot commit without it.
    invalid_write: Option<Error>,
    cancellation: Cancellation,
}

#[derive(Debug)]
enum StepKind {
    Read(Transaction),
    Commit,
    Abort,
}

#[derive(Debug)]
struct QueuedStep {
    /// The writes that precede the step.
    writes: Transaction,
    keeps_key_open: bool,
    kind: StepKind,
    reply: oneshot::Sender<InteractiveEvent>,
}

/// Runs `steps` in order. This task owns the state, so a caller that drops a future cannot lose it.
async fn run_steps(
    client: Client,
    options: TransactionOptions,
    started_at: Instant,
    cancellation: Cancellation,
    mut steps: mpsc::UnboundedReceiver<QueuedStep>,
) -> Result<(), Error> {
    let mut state = InteractiveTransaction::new(options);
    let read_handle = state.get_read_handle();
    while let Some(QueuedStep { writes, keeps_key_open, kind, mut reply }) = steps.recv().await {
        state.buffer_writes(&writes);
        if keeps_key_open {
            state.keep_key_open();
        }
        let is_read = matches!(kind, StepKind::Read(_));
        if reply.is_closed() && is_read {
            continue;
        }
        let runtime = client.shared.runtime.clone();
        let request = cancellation.send_request(move |machine, token| {
            state.set_start_delay(runtime.measure_elapsed(started_at));
            match kind {
                StepKind::Read(reads) => machine.read(state, &reads, token),
                StepKind::Commit => machine.commit(state, token),
                StepKind::Abort => machine.abort(state, token),
            }
        });
        let mut request = std::pin::pin!(request);
        let result = tokio::select! {
            // The first poll sends the command, which must precede that of the abandonment.
            biased;
            result = &mut request => result,
            () = reply.closed(), if is_read => {
                let read_handle = read_handle.clone();
                client.send_command(move |machine| machine.abandon_read(&read_handle));
                request.await
            }
        };
        state = match result? {
            Reply::Interactive(state, event) => {
                // The caller may have dropped its future.
                let _ = reply.send(event);
                state
            }
            reply => unreachable!("expected Reply::Interactive, got {reply:?}"),
        };
    }
    if state.has_reservation() {
        client.send_command(|machine| machine.discard_transaction(state));
    }
    Ok(())
}

impl TransactionHandle {
    /// Runs any number of `get` and `scan` operations in one request.
    pub async fn read(&self, reads: Transaction) -> Result<Vec<OperationResult>, Failure> {
        self.start_read(reads).await
    }

    /// Like [`Self::read`], but the read starts with this call, not with the first poll of its future.
    pub fn start_read(
        &self,
        reads: Transaction,
    ) -> impl Future<Output = Result<Vec<OperationResult>, Failure>> + use<> {
        let event = self.queue_step(StepKind::Read(reads));
        async move {
            match event?.await.map_err(|_| create_stopped_error())? {
                InteractiveEvent::Read(results) => results,
                InteractiveEvent::Finished(Err(failure)) => Err(failure),
                event => unreachable!("a read cannot end with {event:?}"),
            }
        }
    }

    /// Buffers the writes and checks that `build` adds to an empty transaction. After an invalid one, the
    /// attempt cannot commit.
    pub fn write(&self, build: impl FnOnce(&mut Transaction)) -> Result<(), Failure> {
        let mut writes = Transaction::new();
        build(&mut writes);
        self.append_writes(Ok(writes))
    }

    pub(super) fn get_attempt_count(&self) -> u32 {
        self.attempt.load(Ordering::Relaxed)
    }

    pub(super) fn is_key_kept_open(&self) -> bool {
        self.lock_state().keeps_key_open
    }

    /// Returns the error of the attempt's first invalid write.
    pub(super) fn check_writes(&self) -> Result<(), Failure> {
        self.lock_state().invalid_write.clone().map_or(Ok(()), |error| Err(error.into()))
    }

    pub(super) fn append_writes(&self, writes: Result<Transaction, Error>) -> Result<(), Failure> {
        let mut state = self.lock_open_attempt()?;
        state.invalid_write.clone().map_or(Ok(()), Err)?;
        // The error of an empty list omits no write.
        let is_empty = writes.as_ref().is_ok_and(|writes| writes.get_operation_count() == 0);
        let validate = |writes| InteractiveTransaction::validate_writes(&writes).map(|()| writes);
        let writes = writes.and_then(validate).map_err(|error| {
            let operation_index = error.operation_index.map(|index| state.write_count + index);
            let error = Error { operation_index, ..error };
            if !is_empty {
                // Like an invalid one-shot transaction, an invalid write leaves its key unused.
                (state.invalid_write, state.keeps_key_open) = (Some(error.clone()), true);
            }
            error
        })?;
        state.write_count += writes.get_operation_count() as u32;
        state.writes.append(&writes);
        Ok(())
    }

    /// Declares the error with which this attempt is about to fail transient: it is not recorded
    /// under the idempotency key, so the transaction can run again under the same key.
    pub async fn keep_key_open(&self) {
        if let Ok(mut state) = self.lock_open_attempt() {
            state.keeps_key_open = true;
        }
    }

    /// Validates the reads and applies the writes. Not for use within [`Client::transact`].
    pub async fn commit(&self) -> Result<AttemptEnd, Failure> {
        let Err(failure) = self.check_writes() else {
            return self.end_attempt(StepKind::Commit).await;
        };
        match self.abort().await? {
            AttemptEnd::Aborted => Err(failure),
            end => Ok(end),
        }
    }

    /// Discards the writes, and validates the reads. Not for use within [`Client::transact`].
    pub async fn abort(&self) -> Result<AttemptEnd, Failure> {
        self.end_attempt(StepKind::Abort).await
    }

    async fn end_attempt(&self, kind: StepKind) -> Result<AttemptEnd, Failure> {
        let (event, cancellation) =
            (self.queue_step(kind)?, self.lock_state().cancellation.clone());
        match cancellation.cancel_on_drop(event).await.map_err(|_| create_stopped_error())? {
            InteractiveEvent::Restart => {
                let mut state = self.lock_state();
                state.open_attempt = Some(self.attempt.fetch_add(1, Ordering::Relaxed) + 1);
                (state.write_count, state.keeps_key_open, state.invalid_write) = (0, false, None);
                Ok(AttemptEnd::Restart)
            }
            InteractiveEvent::Finished(result) => result.map(AttemptEnd::Committed),
            InteractiveEvent::Aborted => Ok(AttemptEnd::Aborted),
            event @ InteractiveEvent::Read(_) => {
                unreachable!("an attempt cannot end with {event:?}")
            }
        }
    }

    fn queue_step(&self, kind: StepKind) -> Result<oneshot::Receiver<InteractiveEvent>, Error> {
        let mut state = self.lock_open_attempt()?;
        if !matches!(kind, StepKind::Read(_)) {
            state.open_attempt = None;
        }
        let (writes, keeps_key_open) = (std::mem::take(&mut state.writes), state.keeps_key_open);
        let (reply, event) = oneshot::channel();
        // If the task has stopped, `reply` is dropped and `event` fails.
        drop(state.steps.send(QueuedStep { writes, keeps_key_open, kind, reply }));
        Ok(event)
    }

    fn lock_state(&self) -> MutexGuard<'_, SharedState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_open_attempt(&self) -> Result<MutexGuard<'_, SharedState>, Error> {
        let state = self.lock_state();
        let is_open = state.open_attempt == Some(self.attempt.load(Ordering::Relaxed));
        is_open.then_some(state).ok_or_else(create_ended_error)
    }
}

fn create_ended_error() -> Error {
    let message = "the attempt has ended: its handle can neither read nor write";
    Error::new(ErrorCode::InvalidRequest, message)
}
