//! What each method asks of the client.

use std::sync::Arc;
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustc_hash::FxHashMap;
use stampede_client::{
    Attempt, CallStep, Client, Error, Failure, TablePage, TableScan, Transaction,
};
use stampede_json::{JsonOperation, TableScanRequest, TransactionRequest, decode_cursor};

use crate::cancellation::Cancellation;
use crate::request::{Header, Method};
use crate::response::Response;
use crate::session::RunningSession;
use crate::{RequestId, create_invalid_error, lock_mutex, parse_json};

/// What a request id stands for.
pub(crate) enum Resource {
    /// Dropping it cancels the request.
    RunningRequest {
        _guard: tokio::sync::oneshot::Sender<()>,
    },
    Attempt {
        attempt: Box<Attempt>,
        _session: Option<Arc<RunningSession>>,
    },
    Scan(Box<TableScan>),
}

impl Resource {
    /// Makes an attempt keep `session` running.
    pub fn with_session(self, session: &Arc<RunningSession>) -> Self {
        match self {
            Self::Attempt { attempt, .. } => {
                Self::Attempt { attempt, _session: Some(session.clone()) }
            }
            other => other,
        }
    }

    /// Returns the failure of a request that was cancelled just before it returned this resource.
    pub fn create_cancelled_failure(&self) -> Failure {
        match self {
            Self::Attempt { attempt, .. } => Cancellation::create_attempt_failure(attempt),
            _ => Cancellation::create_read_failure(),
        }
    }
}

pub(crate) type Resources = std::sync::Mutex<FxHashMap<RequestId, Resource>>;
/// A response, and what remains under the id of its request.
pub(crate) type Outcome = Result<(Response, Option<Resource>), Failure>;
type Task = BoxFuture<'static, Outcome>;

/// Returns the task of `message`, or `None` for a write. A read or a write takes its position in the order of
/// its attempt before this returns.
pub(crate) fn start_request(
    client: &Client,
    resources: &Resources,
    message: &[u8],
    cancellation: Cancellation,
) -> Result<Option<Task>, Failure> {
    let (header, body) =
        message.split_at(message.iter().position(|&byte| byte == b'\n').unwrap_or(message.len()));
    let header: Header = parse_json(header)?;
    let parse_transaction = || parse_json::<TransactionRequest>(body)?.into_transaction();
    Ok(Some(match header.method {
        Method::Execute => {
            let (mut call, transaction) = (header.start_call(client), parse_transaction()?);
            Box::pin(async move {
                let result = cancellation.await_future(call.execute(&transaction)).await;
                let commit = result
                    .ok_or_else(|| Cancellation::create_failure(call.get_key().cloned()))??;
                let results = (commit.decode_results(&transaction)).map_err(|error| Failure {
                    transaction_id: commit.transaction_id,
                    ..error.into()
                })?;
                Ok((Response::Commit(commit, results), None))
            })
        }
        Method::Begin => {
            let attempt = header.start_call(client).begin_attempt();
            cancellation
                .run_read(attempt.map(|attempt| convert_step(CallStep::Run(attempt?))))
                .boxed()
        }
        Method::Write => {
            let write = header
                .error_message
                .map_or_else(|| parse_write(body), |text| Err(create_invalid_error(text)));
            let write = write.map_err(|error| error.with_operation_index(0));
            return access_attempt(resources, header.parent_id, |attempt| {
                attempt.buffer_writes(write)
            })
            .map(|()| None);
        }
        Method::Read => {
            let reads = parse_transaction()?;
            let results =
                access_attempt(resources, header.parent_id, |attempt| attempt.start_read(reads))?;
            cancellation.run_read(async { Ok((Response::Results(results.await?), None)) }).boxed()
        }
        Method::Commit => {
            let attempt = take_attempt(resources, header.parent_id)?;
            let (key, step) =
                (attempt.get_key().cloned(), cancellation.await_future(attempt.commit()));
            step.map(|step| convert_step(step.ok_or_else(|| Cancellation::create_failure(key))??))
                .boxed()
        }
        Method::Abort => {
            let attempt = take_attempt(resources, header.parent_id)?;
            let failure = Cancellation::create_attempt_failure(&attempt);
            let step = cancellation.await_future(attempt.abort(header.into_function_error()));
            step.map(|step| convert_step(step.ok_or(failure)??)).boxed()
        }
        Method::ScanTable => {
            let query = parse_json::<TableScanRequest>(body)?.build_query()?;
            cancellation
                .run_read(read_rows(Box::new(client.scan_table(query, header.build_pace()))))
                .boxed()
        }
        Method::ReadRows => match lock_mutex(resources).remove(&header.parent_id) {
            Some(Resource::Scan(scan)) => cancellation.run_read(read_rows(scan)).boxed(),
            _ => return Err(create_invalid_error("the scan has ended").into()),
        },
        // An aborted query would be read as an aborted transaction.
        Method::GetStatus => {
            let status = cancellation.await_future(run_stateless_method(
                client.clone(),
                header,
                Instant::now(),
            ));
            status
                .map(|status| {
                    Ok((status.ok_or_else(|| Cancellation::create_failure(None))??, None))
                })
                .boxed()
        }
        Method::Connect | Method::GenerateKey | Method::ReadFeed | Method::ResumeFeed => {
            let response = run_stateless_method(client.clone(), header, Instant::now());
            cancellation.run_read(async { Ok((response.await?, None)) }).boxed()
        }
    }))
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

fn parse_write(body: &[u8]) -> Result<Transaction, Error> {
    let mut write = Transaction::new();
    parse_json::<JsonOperation>(body)?.append_to(&mut write).map(|()| write)
}

fn access_attempt<V>(
    resources: &Resources,
    id: RequestId,
    access: impl FnOnce(&mut Attempt) -> Result<V, Failure>,
) -> Result<V, Failure> {
    match lock_mutex(resources).get_mut(&id) {
        Some(Resource::Attempt { attempt, .. }) => access(attempt),
        _ => Err(create_ended_failure()),
    }
}

fn take_attempt(resources: &Resources, id: RequestId) -> Result<Box<Attempt>, Failure> {
    match lock_mutex(resources).remove(&id) {
        Some(Resource::Attempt { attempt, .. }) => Ok(attempt),
        _ => Err(create_ended_failure()),
    }
}

fn create_ended_failure() -> Failure {
    create_invalid_error("the attempt has ended: it can neither read nor write").into()
}

fn convert_step(step: CallStep) -> Outcome {
    Ok(match step {
        CallStep::Run(attempt) => (
            Response::AttemptCount(attempt.get_attempt_count()),
            Some(Resource::Attempt { attempt, _session: None }),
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
