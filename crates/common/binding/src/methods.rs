//! What each method asks of the client.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustc_hash::FxHashMap;
use stampede_client::machine::{RowWrite, iterate_row_writes};
use stampede_client::{
    Attempt, CallStep, Cancellation, Client, Error, ErrorCode, Failure, TablePage, TableScan,
    Transaction,
};
use stampede_json::{JsonOperation, TableScanRequest, TransactionRequest, decode_cursor};
use tokio::sync::oneshot;

use crate::cancellation::Canceller;
use crate::request::{Header, Method};
use crate::response::Response;
use crate::session::RunningSession;
use crate::{RequestId, create_invalid_error, lock_mutex, parse_json};

/// What a request id stands for.
pub(crate) enum Resource {
    RunningRequest {
        canceller: Canceller,
        /// The request is not sent until this is dropped, or has passed on whether it is a barrier.
        start_guard: Option<oneshot::Sender<bool>>,
    },
    Attempt {
        attempt: Box<Attempt>,
        row_writes: Vec<RowWrite>,
        _session: Option<Arc<RunningSession>>,
    },
    Scan(Box<TableScan>),
}

impl Resource {
    /// Makes an attempt keep `session` running.
    pub fn with_session(self, session: &Arc<RunningSession>) -> Self {
        match self {
            Self::Attempt { attempt, row_writes, .. } => {
                Self::Attempt { attempt, row_writes, _session: Some(session.clone()) }
            }
            other => other,
        }
    }

    /// Cancels a running request, or the call of an attempt. The attempt remains, because only its end can report
    /// that an earlier request of the call may have committed.
    pub fn cancel_request(&mut self) {
        match self {
            Self::RunningRequest { canceller, .. } => canceller.cancel_request(),
            Self::Attempt { attempt, .. } => attempt.get_cancellation().cancel_call(),
            Self::Scan(_) => {}
        }
    }
}

pub(crate) type Resources = std::sync::Mutex<FxHashMap<RequestId, Resource>>;
/// A response, and what remains under the id of its request.
pub(crate) type Outcome = Result<(Response, Option<Resource>), Failure>;
type Task = (Canceller, BoxFuture<'static, Outcome>);

/// A request whose response is not known at once.
pub(crate) struct PendingRequest {
    pub task: Task,
    pub row_writes: Vec<RowWrite>,
    pub is_cancellable: bool,
    /// For a write, the time until its call ends.
    pub remaining_time: Duration,
    /// For a commit, the request that has begun its attempt.
    pub attempt_id: Option<RequestId>,
}

/// Returns the request of `message`, or `None` if its response is empty and known at once. A read or a write takes
/// its position in the order of its attempt before this returns.
pub(crate) fn start_request(
    client: &Client,
    resources: &Resources,
    message: &[u8],
) -> Result<Option<PendingRequest>, Failure> {
    let (header, body) =
        message.split_at(message.iter().position(|&byte| byte == b'\n').unwrap_or(message.len()));
    let header: Header = parse_json(header)?;
    let (is_cancellable, mut row_writes) = (header.is_cancellable, Vec::new());
    let (mut remaining_time, mut attempt_id) = (Duration::ZERO, None);
    let task = match header.method {
        Method::Execute => {
            let (mut call, transaction) = (header.start_call(client), parse_transaction(body)?);
            row_writes.extend(iterate_row_writes(transaction.as_bytes()));
            remaining_time = call.get_remaining_time();
            let canceller = Canceller::Call(call.get_cancellation().clone());
            let task = async move {
                let commit = call.execute(&transaction).await?;
                let results = (commit.decode_results(&transaction)).map_err(|error| Failure {
                    transaction_id: commit.transaction_id,
                    ..error.into()
                })?;
                Ok((Response::Commit(commit, results), None))
            };
            (canceller, task.boxed())
        }
        Method::Begin => {
            let call = header.start_call(client);
            let cancellation = call.get_cancellation().clone();
            start_step(cancellation, call.begin_attempt().map(|attempt| attempt.map(CallStep::Run)))
        }
        Method::Cancel => {
            lock_mutex(resources).entry(header.parent_id).and_modify(Resource::cancel_request);
            return Ok(None);
        }
        Method::Start => {
            if let Some(Resource::RunningRequest { start_guard, .. }) =
                lock_mutex(resources).get_mut(&header.parent_id)
            {
                start_guard.take().map(|guard| guard.send(header.is_barrier));
            }
            return Ok(None);
        }
        Method::Write => {
            let write = header
                .error_message
                .map_or_else(|| parse_write(body), |text| Err(create_invalid_error(text)));
            let write = write.map_err(|error| error.with_operation_index(0));
            return access_attempt(resources, header.parent_id, |attempt, row_writes| {
                row_writes
                    .extend(write.iter().flat_map(|write| iterate_row_writes(write.as_bytes())));
                attempt.buffer_writes(write)
            })
            .map(|()| None);
        }
        Method::Read => {
            let reads = parse_transaction(body)?;
            let results = access_attempt(resources, header.parent_id, |attempt, _| {
                attempt.start_read(reads)
            })?;
            start_read(async { Ok((Response::Results(results.await?), None)) })
        }
        Method::Commit => {
            let attempt;
            (attempt, row_writes) = take_attempt(resources, header.parent_id)?;
            (remaining_time, attempt_id) =
                (attempt.get_call().get_remaining_time(), Some(header.parent_id));
            start_step(attempt.get_cancellation().clone(), attempt.commit())
        }
        Method::Abort => {
            let (attempt, _) = take_attempt(resources, header.parent_id)?;
            let cancellation = attempt.get_cancellation().clone();
            start_step(cancellation, attempt.abort(header.into_function_error()))
        }
        Method::ScanTable => {
            let query = parse_json::<TableScanRequest>(body)?.build_query()?;
            start_read(read_rows(Box::new(client.scan_table(query, header.build_pace()))))
        }
        Method::ReadRows => match lock_mutex(resources).remove(&header.parent_id) {
            Some(Resource::Scan(scan)) => start_read(read_rows(scan)),
            _ => return Err(create_invalid_error("the scan has ended").into()),
        },
        // An aborted query would be read as an aborted transaction.
        Method::GetStatus => {
            let status = run_stateless_method(client.clone(), header, Instant::now());
            let query = async { Ok((status.await?, None)) };
            let (canceller, task) = Canceller::wrap_query(ErrorCode::OutcomeUnknown, query);
            (canceller, task.boxed())
        }
        Method::Connect | Method::GenerateKey | Method::ReadFeed | Method::ResumeFeed => {
            let response = run_stateless_method(client.clone(), header, Instant::now());
            start_read(async { Ok((response.await?, None)) })
        }
    };
    Ok(Some(PendingRequest { task, row_writes, is_cancellable, remaining_time, attempt_id }))
}

async fn run_stateless_method(
    client: Client,
    header: Header,
    started_at: Instant,
) -> Result<Response, Error> {
    let timeout = header.get_timeout();
    match header.method {
        Method::GenerateKey => {
            client.generate_key_with(header.scope, timeout).await.map(Response::Key)
        }
        Method::GetStatus => client
            .get_status_since(header.into_status_query()?, timeout, started_at)
            .await
            .map(Response::Status),
        Method::ReadFeed => {
            let cursor = header.cursor.as_deref().map(decode_cursor).transpose()?;
            client
                .read_feed_page(&header.feed, header.build_segment()?, cursor.as_deref())
                .await
                .map(Response::Changes)
        }
        Method::ResumeFeed => client
            .resume_feed(&header.feed, header.build_segment()?)
            .await
            .map(|()| Response::Empty),
        _ => client.wait_until_ready(timeout).await.map(|()| Response::Empty),
    }
}

/// The cancellation of a request that commits no transaction is retryable.
fn start_read(read: impl Future<Output = Outcome> + Send + 'static) -> Task {
    let (canceller, task) = Canceller::wrap_query(ErrorCode::Timeout, read);
    (canceller, task.boxed())
}

fn start_step(
    cancellation: Cancellation,
    step: impl Future<Output = Result<CallStep, Failure>> + Send + 'static,
) -> Task {
    (Canceller::Call(cancellation), step.map(|step| convert_step(step?)).boxed())
}

/// The options of a call are in the header, so those of the HTTP API would be ignored in `body`.
fn parse_transaction(body: &[u8]) -> Result<Transaction, Error> {
    let request = parse_json::<TransactionRequest>(body)?;
    if request.idempotency_key.is_some()
        || request.key_scope.is_some()
        || request.key_retention_ms.is_some()
        || request.timeout_ms.is_some()
        || request.deadline_unix_ms.is_some()
    {
        let message =
            "an idempotency key or a timeout is an option of the call, not of its transaction";
        return Err(create_invalid_error(message));
    }
    request.into_transaction()
}

fn parse_write(body: &[u8]) -> Result<Transaction, Error> {
    let mut write = Transaction::new();
    parse_json::<JsonOperation>(body)?.append_to(&mut write).map(|()| write)
}

fn access_attempt<V>(
    resources: &Resources,
    id: RequestId,
    access: impl FnOnce(&mut Attempt, &mut Vec<RowWrite>) -> Result<V, Failure>,
) -> Result<V, Failure> {
    match lock_mutex(resources).get_mut(&id) {
        Some(Resource::Attempt { attempt, row_writes, .. }) => access(attempt, row_writes),
        _ => Err(create_ended_failure()),
    }
}

fn take_attempt(
    resources: &Resources,
    id: RequestId,
) -> Result<(Box<Attempt>, Vec<RowWrite>), Failure> {
    match lock_mutex(resources).remove(&id) {
        Some(Resource::Attempt { attempt, row_writes, .. }) => Ok((attempt, row_writes)),
        _ => Err(create_ended_failure()),
    }
}

fn create_ended_failure() -> Failure {
    create_invalid_error("the attempt has ended: it can neither read nor write").into()
}

fn convert_step(step: CallStep) -> Outcome {
    Ok(match step {
        CallStep::Run(attempt) => (
            Response::Attempt {
                count: attempt.get_attempt_count(),
                timeout: attempt.get_remaining_time(),
                function_timeout: attempt.get_function_timeout(),
            },
            Some(Resource::Attempt { attempt, row_writes: Vec::new(), _session: None }),
        ),
        CallStep::Committed(commit) => (Response::Commit(commit, Vec::new()), None),
        CallStep::FunctionFailed => (Response::Empty, None),
    })
}

async fn read_rows(mut scan: Box<TableScan>) -> Outcome {
    let rows = scan.read_rows().await?;
    let resource = rows.is_some().then_some(Resource::Scan(scan));
    Ok((Response::Rows(TablePage { rows: rows.unwrap_or_default(), cursor: None }), resource))
}
