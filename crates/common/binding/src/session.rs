//! One client, its thread and its requests.

use std::sync::{Arc, Mutex, Weak};

use futures_util::future::OptionFuture;
use stampede_client::machine::RunningWrites;
use stampede_client::{Client, Error, ErrorCode};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::barriers::Barriers;
use crate::methods::{Outcome, PendingRequest, Resource, Resources, start_request};
use crate::options::JsonOptions;
use crate::response::{IntegerFormat, Response};
use crate::{create_invalid_error, lock_mutex, parse_json};

/// Identifies a request within its session. The package chooses it, and never repeats it.
pub type RequestId = u64;

/// Lives as long as the session is open, a request runs, or an attempt is open. The attempt of a closed
/// session can thus still report that an earlier request of its call may have committed.
pub(crate) struct RunningSession {
    client: Client,
    runtime: Handle,
    resources: Resources,
    /// The requests with `is_cancellable`.
    running_writes: Mutex<RunningWrites>,
    barriers: Barriers,
    format: IntegerFormat,
    deliver_response: Box<dyn Fn(RequestId, Vec<u8>) + Send + Sync>,
    /// The thread ends when this is dropped.
    _thread_guard: oneshot::Sender<()>,
}

impl RunningSession {
    /// Runs `request`. If it waits for `start`, returns whether a running write conflicts with it.
    fn spawn_request(self: Arc<Self>, id: RequestId, request: PendingRequest) -> Option<bool> {
        let PendingRequest {
            task: (canceller, future),
            row_writes,
            is_cancellable,
            remaining_time,
            attempt_id,
        } = request;
        let mut running_writes = lock_mutex(&self.running_writes);
        let has_conflict = running_writes.iterate_conflicts(&row_writes).next().is_some();
        if is_cancellable {
            running_writes.add_request(id, &row_writes);
        }
        drop(running_writes);
        let needs_start = is_cancellable && !row_writes.is_empty() || has_conflict;
        let (start_guard, start) = needs_start.then(oneshot::channel).unzip();
        let cancellation = canceller.get_cancellation().filter(|_| has_conflict).cloned();
        lock_mutex(&self.resources).insert(id, Resource::RunningRequest { canceller, start_guard });
        self.runtime.clone().spawn(async move {
            let is_barrier = OptionFuture::from(start).await == Some(Ok(true));
            let barrier = is_barrier.then(|| self.barriers.add_barrier(id, &row_writes));
            if let Some(cancellation) = cancellation {
                let first_id = attempt_id.unwrap_or(id);
                self.barriers
                    .wait_for_earlier(first_id, &row_writes, remaining_time, &cancellation)
                    .await;
            }
            let outcome = future.await;
            drop(barrier);
            self.finish_request(id, outcome);
        });
        needs_start.then_some(has_conflict)
    }

    fn finish_request(self: Arc<Self>, id: RequestId, outcome: Outcome) {
        lock_mutex(&self.running_writes).remove_request(id);
        let (mut response, resource) =
            outcome.unwrap_or_else(|failure| (Response::Failure(failure), None));
        let mut resources = lock_mutex(&self.resources);
        match (resources.remove(&id), resource) {
            (Some(_), Some(resource)) => drop(resources.insert(id, resource.with_session(&self))),
            // The package has released the request, and ignores its response.
            (None, Some(_)) => {
                response =
                    Response::Failure(create_invalid_error("the request was released").into());
            }
            (_, None) => {}
        }
        drop(resources);
        (self.deliver_response)(id, response.encode(self.format));
    }
}

/// A client with its own thread. Any thread may call its methods.
pub struct Session {
    running: Weak<RunningSession>,
    /// `None` once the session is closed.
    open_guard: Mutex<Option<Arc<RunningSession>>>,
}

impl Session {
    /// Creates a client from the JSON `options`, or returns a failure response. The client's thread calls
    /// `deliver_response`, which must not block, and is dropped after the last response of a closed session.
    pub fn open(
        options: &[u8],
        format: IntegerFormat,
        deliver_response: impl Fn(RequestId, Vec<u8>) + Send + Sync + 'static,
    ) -> Result<Self, Vec<u8>> {
        let create_session = || {
            let options = parse_json::<JsonOptions>(options)?.into_client_options()?;
            let (runtime, _thread_guard) = spawn_runtime().map_err(|error| {
                Error::new(
                    ErrorCode::Unavailable,
                    format!("cannot start the client's thread: {error}"),
                )
            })?;
            let _context = runtime.enter();
            let running = Arc::new(RunningSession {
                client: Client::new(options)?,
                runtime: runtime.clone(),
                resources: Resources::default(),
                running_writes: Mutex::default(),
                barriers: Barriers::default(),
                format,
                deliver_response: Box::new(deliver_response),
                _thread_guard,
            });
            Ok(Self { running: Arc::downgrade(&running), open_guard: Some(running).into() })
        };
        create_session().map_err(|error: Error| Response::Failure(error.into()).encode(format))
    }

    /// Starts the request `message`. Returns its response if that is known at once, and else delivers it later.
    /// A write that waits for `start` returns `has_conflict` too.
    pub fn submit_request(&self, id: RequestId, message: &[u8]) -> Option<Vec<u8>> {
        let Some(running) = self.running.upgrade() else {
            return Some(Self::create_closed_response());
        };
        let format = running.format;
        let response = match start_request(&running.client, &running.resources, message) {
            Ok(Some(request)) => Response::HasConflict(running.spawn_request(id, request)?),
            Ok(None) => Response::Empty,
            Err(failure) => Response::Failure(failure),
        };
        Some(response.encode(format))
    }

    /// Returns the response to a request for a session that is closed or freed.
    pub(crate) fn create_closed_response() -> Vec<u8> {
        Response::Failure(create_invalid_error("the client is closed").into())
            .encode(IntegerFormat::Number)
    }

    /// Cancels the request `id`, or discards its attempt or scan, once the package no longer needs the outcome.
    /// The request still gets a response.
    pub fn release_request(&self, id: RequestId) {
        if let Some(running) = self.running.upgrade()
            && let Some(mut resource) = lock_mutex(&running.resources).remove(&id)
        {
            resource.cancel_request();
        }
    }

    /// Fails the running and all later requests. A write that was sent keeps its id and its key.
    pub fn close(&self) {
        if let Some(running) = lock_mutex(&self.open_guard).take() {
            let message = "the client was closed during the request";
            running.client.reject_requests(Error::new(ErrorCode::OutcomeUnknown, message));
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.close();
        if let Some(running) = self.running.upgrade() {
            lock_mutex(&running.resources).clear();
        }
    }
}

/// Starts a thread that runs the returned runtime until the sender is dropped.
fn spawn_runtime() -> std::io::Result<(Handle, oneshot::Sender<()>)> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let (handle, (sender, receiver)) = (runtime.handle().clone(), oneshot::channel());
    std::thread::Builder::new()
        .name("stampede".into())
        .spawn(move || runtime.block_on(receiver))?;
    Ok((handle, sender))
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use crate::QueuedSession;

    /// No request of these tests needs a server.
    fn open_session() -> QueuedSession {
        QueuedSession::open(br#"{"cluster":"127.0.0.1:1"}"#).unwrap()
    }

    fn send_request(queued: &QueuedSession, id: u64, message: &str) -> Value {
        let response = queued.session.submit_request(id, message.as_bytes());
        serde_json::from_slice(
            &response.unwrap_or_else(|| queued.wait_for_responses().split_off(12)),
        )
        .unwrap()
    }

    const DELETION: &str = r#"{"op":"delete","table":"carts","key":"ada"}"#;

    #[test]
    fn attempt_outlasts_a_cancellation_that_follows_its_response() {
        let queued = open_session();
        assert_eq!(send_request(&queued, 1, r#"{"method":"begin"}"#)["attempt_count"], 1);
        send_request(&queued, 0, r#"{"method":"cancel","parent_id":1}"#);
        send_request(&queued, 0, &format!("{{\"method\":\"write\",\"parent_id\":1}}\n{DELETION}"));
        let response = send_request(&queued, 2, r#"{"method":"commit","parent_id":1}"#);
        assert_eq!(response["failure"]["message"], "the caller cancelled the call");
    }

    #[test]
    fn write_conflicts_only_with_the_cancellable_writes_that_could_overwrite_it() {
        let queued = open_session();
        let submit_write = |id, is_cancellable, operation: &str| {
            let header = format!(
                r#"{{"method":"execute","timeout_ms":600000,"is_cancellable":{is_cancellable}}}"#
            );
            let message = format!("{header}\n{{\"operations\":[{operation}]}}");
            let response = queued.session.submit_request(id, message.as_bytes())?;
            Some(serde_json::from_slice::<Value>(&response).unwrap()["has_conflict"] == true)
        };
        let addition = r#"{"op":"update","table":"carts","key":"ada","add":{"count":1}}"#;
        assert_eq!(submit_write(1, false, DELETION), None);
        assert_eq!(submit_write(2, true, addition), Some(false));
        assert_eq!(submit_write(3, true, addition), Some(false));
        assert_eq!(submit_write(4, false, &DELETION.replace("ada", "bob")), None);
        for id in [2, 3] {
            assert_eq!(submit_write(3 + id, false, DELETION), Some(true));
            send_request(&queued, 0, &format!(r#"{{"method":"cancel","parent_id":{id}}}"#));
            send_request(&queued, 0, &format!(r#"{{"method":"start","parent_id":{id}}}"#));
            queued.wait_for_responses();
        }
        assert_eq!(submit_write(7, false, DELETION), None);
    }

    #[test]
    fn write_is_not_sent_after_the_deadline_of_its_caller() {
        let header = r#"{"method":"execute","deadline_unix_us":1}"#;
        let response =
            send_request(&open_session(), 1, &format!("{header}\n{{\"operations\":[{DELETION}]}}"));
        assert_eq!(
            response["failure"]["message"],
            "the timeout passed before the transaction was sent"
        );
    }

    #[test]
    fn key_in_the_body_of_a_transaction_is_rejected() {
        let body = format!(r#"{{"operations":[{DELETION}],"idempotency_key":"order"}}"#);
        let response =
            send_request(&open_session(), 1, &format!("{{\"method\":\"execute\"}}\n{body}"));
        assert_eq!(response["failure"]["code"], "invalid_request");
    }
}
