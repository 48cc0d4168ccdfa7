//! Connects a workload to the load generator through the HTTP API.
//!
//! Like a shop's connection pool, a session keeps its connections open and does not pipeline. Every
//! request has an idempotency key, under which it is sent again if its response is lost.

mod codec;
mod connection;

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use mio::{Events, Poll, Token};
use rand::rngs::SmallRng;
use stampede_client::{ClientOptions, Commit, Failure, IdempotencyKey};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::time::Timestamp;

use self::codec::{parse_outcome, write_operations};
use self::connection::Connection;
use crate::error::BenchError;
use crate::load::{Completion, Recorder, Session, TransactionType};
use crate::session::{Plan, Workload};

const CONNECTION_COUNT: usize = 256;
const MAX_ATTEMPT_COUNT: u32 = 8;
const READ_BUFFER_BYTES: usize = 16 << 10;
const INITIAL_BODY_BYTES: usize = 1 << 10;

struct PendingRequest<Request> {
    request: Request,
    transaction_type: TransactionType,
    arrival: Timestamp,
    attempt_count: u32,
    key: String,
    body: Vec<u8>,
}

/// One element of the pool. Its index is its token.
struct Slot<Request> {
    /// Advances after a failed connection, as a load balancer would avoid that server.
    address_index: usize,
    connection: Option<Connection>,
    pending: Option<PendingRequest<Request>>,
}

/// A pool of connections, spread over the servers.
pub struct HttpSession<W: Workload> {
    workload: W,
    addresses: Vec<SocketAddr>,
    options: ClientOptions,
    poll: Poll,
    events: Events,
    read_buffer: Vec<u8>,
    slots: Vec<Slot<W::Request>>,
    idle_indexes: VecDeque<usize>,
    /// The requests that wait for a connection.
    queue: VecDeque<PendingRequest<W::Request>>,
    /// Why a request could not be encoded. It ends the run.
    encoding_error: Option<io::Error>,
}

impl<W: Workload> HttpSession<W> {
    /// Creates a session with the HTTP ports at `addresses`, and the credentials of `options`.
    pub fn new(
        addresses: &[String],
        options: &ClientOptions,
        workload: W,
    ) -> Result<Self, BenchError> {
        let resolve_address = |address: &String| {
            let resolved = address.to_socket_addrs()?.next();
            resolved.ok_or_else(|| io::Error::other(format!("{address} has no IP address")))
        };
        Ok(Self {
            workload,
            addresses: addresses.iter().map(resolve_address).collect::<Result<_, _>>()?,
            options: options.clone(),
            poll: Poll::new()?,
            events: Events::with_capacity(CONNECTION_COUNT),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            slots: (0..CONNECTION_COUNT)
                .map(|index| Slot { address_index: index, connection: None, pending: None })
                .collect(),
            idle_indexes: (0..CONNECTION_COUNT).collect(),
            queue: VecDeque::new(),
            encoding_error: None,
        })
    }

    fn encode_body(&mut self, request: &W::Request, key: &str) -> io::Result<Vec<u8>> {
        let Plan::OneShot(transaction, _) = self.workload.encode_request(request) else {
            return Err(io::Error::other("--http cannot send an interactive transaction"));
        };
        let timeout_ms = self.options.settings.timeout.as_millis();
        let deadline_ms =
            std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() + timeout_ms;
        let mut body = Vec::with_capacity(INITIAL_BODY_BYTES);
        write!(body, r#"{{"idempotency_key":"{key}","timeout_ms":{timeout_ms},"#)?;
        write!(body, r#""deadline_unix_ms":{deadline_ms},"operations":["#)?;
        write_operations(&mut body, transaction)?;
        body.extend_from_slice(b"]}");
        Ok(body)
    }

    fn send_queued_requests(&mut self, recorder: &mut Recorder) {
        while !self.queue.is_empty()
            && let Some(index) = self.idle_indexes.pop_front()
            && let Some(mut pending) = self.queue.pop_front()
        {
            pending.attempt_count += 1;
            let result = self.send_body(index, &pending.body);
            self.slots[index].pending = Some(pending);
            if let Err(error) = result {
                self.close_connection(index, &error, recorder);
            }
        }
    }

    fn send_body(&mut self, index: usize, body: &[u8]) -> io::Result<()> {
        let address = self.addresses[self.slots[index].address_index % self.addresses.len()];
        let connection = match &mut self.slots[index].connection {
            Some(connection) => connection,
            absent => absent.insert(Connection::open(
                address,
                &self.options,
                self.poll.registry(),
                Token(index),
            )?),
        };
        write!(
            connection.output,
            "POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n",
            self.options.select_token(),
            body.len()
        )?;
        connection.output.extend_from_slice(body);
        connection.flush_output()
    }

    fn handle_event(&mut self, index: usize, recorder: &mut Recorder) -> io::Result<()> {
        let Some(connection) = &mut self.slots[index].connection else { return Ok(()) };
        let outcome = connection.read_response(&mut self.read_buffer, parse_outcome)?;
        connection.flush_output()?;
        if let Some(outcome) = outcome {
            self.finish_attempt(index, outcome, recorder);
        }
        Ok(())
    }

    fn close_connection(&mut self, index: usize, cause: &io::Error, recorder: &mut Recorder) {
        self.slots[index].connection = None;
        self.slots[index].address_index += 1;
        self.finish_attempt(
            index,
            Err(Error::new(ErrorCode::OutcomeUnknown, cause.to_string())),
            recorder,
        );
    }

    fn finish_attempt(
        &mut self,
        index: usize,
        mut outcome: Result<Commit, Error>,
        recorder: &mut Recorder,
    ) {
        let Some(pending) = self.slots[index].pending.take() else { return };
        self.idle_indexes.push_back(index);
        // A retryable error says nothing about an earlier attempt.
        if let Err(Error { code, .. }) = &mut outcome
            && (*code == ErrorCode::OutcomeUnknown
                || code.is_retryable() && pending.attempt_count > 1)
        {
            if pending.attempt_count < MAX_ATTEMPT_COUNT {
                return self.queue.push_front(pending);
            }
            *code = ErrorCode::OutcomeUnknown;
        }
        let PendingRequest { request, transaction_type, arrival, attempt_count, key, .. } = pending;
        let result = outcome.as_ref().map(drop).map_err(|error| error.code);
        let now = recorder.record_completion(Completion {
            transaction_type,
            arrival,
            result,
            attempt_count,
        });
        let outcome = outcome.map_err(|error| Failure {
            idempotency_key: Some(Box::new(IdempotencyKey::new(key).with_scope(""))),
            ..Failure::from(error)
        });
        self.workload.handle_outcome(request, &outcome, now);
    }
}

impl<W: Workload> Session for HttpSession<W> {
    type Output = W::Output;

    fn start_transaction(&mut self, arrival: Timestamp, rng: &mut SmallRng) {
        let (transaction_type, request) = self.workload.draw_request(arrival, rng);
        let key = IdempotencyKey::generate_name();
        match self.encode_body(&request, &key) {
            Ok(body) => self.queue.push_back(PendingRequest {
                request,
                transaction_type,
                arrival,
                attempt_count: 0,
                key,
                body,
            }),
            Err(error) => self.encoding_error = Some(error),
        }
    }

    fn poll(&mut self, timeout: Duration, recorder: &mut Recorder) -> Result<(), BenchError> {
        if let Some(error) = self.encoding_error.take() {
            return Err(BenchError::InvalidOptions(error.to_string()));
        }
        self.send_queued_requests(recorder);
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for Token(index) in Vec::from_iter(self.events.iter().map(|event| event.token())) {
            if let Err(error) = self.handle_event(index, recorder) {
                self.close_connection(index, &error, recorder);
            }
        }
        self.send_queued_requests(recorder);
        Ok(())
    }

    fn get_pending_count(&self) -> usize {
        self.queue.len() + CONNECTION_COUNT - self.idle_indexes.len()
    }

    fn finish(self) -> W::Output {
        self.workload.finish()
    }
}
