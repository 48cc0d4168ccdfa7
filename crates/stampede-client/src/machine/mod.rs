//! All client logic, as a state machine without sockets, threads, clocks or ambient randomness.
//!
//! A driver runs turns: [`begin_turn`](ClientMachine::begin_turn), any requests and `handle_*`
//! calls, [`finish_turn`](ClientMachine::finish_turn), then
//! [`drain_output`](ClientMachine::drain_output) and
//! [`poll_completion`](ClientMachine::poll_completion). Each request carries a token of the
//! caller's type `T` and ends with exactly one [`Reply`], by its deadline.

mod abandoned_reads;
mod backoff;
mod cancellation;
mod cluster_change;
mod contended_rows;
mod continuation;
mod diagnosis;
mod direct;
mod executor;
mod forwarding;
mod home;
mod idempotency;
mod ids;
mod interactive;
mod keys;
mod known_cluster;
mod links;
mod one_shot;
mod pacer;
mod probe;
mod request_limit;
mod requests;
mod reservation;
mod reserved_reads;
mod router;
mod workspace;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use stampede_protocol::client::RequestBody;
use stampede_protocol::client_secret::ClientSecret;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{FrameError, encode};
use stampede_protocol::handshake::ServerIdentity;
use stampede_protocol::id::{ClusterId, PartitionId, TransactionId};
use stampede_protocol::limits::MAX_TRANSACTION_BYTES;
use stampede_protocol::operation::{is_reserved_table, iterate_keys, split_group};
use stampede_protocol::routing::RoutingTable;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::Priority;
use stampede_protocol::{Consistency, Transaction, quote_bytes};

pub use self::abandoned_reads::ReadHandle;
use self::cluster_change::ClusterChange;
use self::contended_rows::ContendedRows;
use self::continuation::Continuation;
pub(crate) use self::executor::create_cancellation_error;
use self::executor::{Executor, Submission};
#[doc(hidden)]
pub use self::executor::{RowWrite, RunningWrites, iterate_row_writes};
use self::idempotency::KeyClaim;
use self::interactive::InteractiveState;
pub use self::interactive::{InteractiveEvent, InteractiveTransaction};
pub use self::known_cluster::ClusterBinding;
pub use self::links::{ConnectionId, Output};
use self::one_shot::OneShot;
pub(crate) use self::requests::CallId;
use self::requests::{Kind, Session};
use self::reservation::PendingReservation;
use crate::key::IdempotencyKey;
use crate::options::{Settings, TransactionOptions};
use crate::outcome::{CallResponse, Commit, Failure, Status, StatusQuery, Target};

/// The largest part of a timeout that is set aside to learn the outcome of the last attempt.
const MAX_SETTLING_MARGIN: Duration = Duration::from_millis(250);

/// The inputs of [`ClientMachine::new`].
#[derive(Clone, Debug)]
pub struct MachineOptions {
    /// The `host:port` of one or more servers.
    pub addresses: Vec<String>,
    /// Determines the client id, so it must differ between all clients of a cluster.
    pub seed: u64,
    /// Protects the transaction ids. The requests reveal `seed`, so it must be drawn separately.
    pub secret: ClientSecret,
    /// The wall clock at creation, in microseconds. It sets priorities.
    pub wall_clock_us: u64,
    /// Timeouts and limits.
    pub settings: Settings,
}

/// The end of a request.
#[derive(Debug)]
pub enum Reply {
    /// Of [`ClientMachine::execute`] or [`ClientMachine::execute_prepared`].
    Transaction(Result<Commit, Failure>),
    /// Of [`ClientMachine::query_status`].
    Status(Result<Status, Error>),
    /// Of [`ClientMachine::call`].
    Call(Result<CallResponse, Error>),
    /// Of [`ClientMachine::await_readiness`].
    Readiness(Result<(), Error>),
    /// Of [`ClientMachine::read`], [`ClientMachine::commit`] or [`ClientMachine::abort`].
    Interactive(InteractiveTransaction, InteractiveEvent),
}

/// A transaction id that was issued before its transaction is sent. It can be used only once.
#[derive(Debug)]
#[must_use = "pass it to `execute_prepared` or `release_prepared`"]
pub struct PreparedId(TransactionId);

impl PreparedId {
    /// Returns the id.
    pub fn get_id(&self) -> TransactionId {
        self.0
    }
}

/// A client. `T` is the token that identifies a request to its caller.
pub struct ClientMachine<T> {
    executor: Executor<Continuation<T>>,
    replies: VecDeque<(T, Reply)>,
    reservations: BTreeMap<u64, PendingReservation<T>>,
    /// The session and the number of unanswered requests of each reservation whose read was abandoned.
    abandoned_reservations: BTreeMap<u64, (Session, usize)>,
    /// Whether [`Self::abandon_read`] was called in this turn.
    has_abandoned_reads: bool,
    /// Set during [`Self::submit_in_call`].
    current_call: Option<CallId>,
    contended_rows: ContendedRows,
    cluster_change: ClusterChange,
    /// Holds the operations of a request while it is submitted.
    buffer: Transaction,
    settings: Settings,
    rng: SmallRng,
    /// The wall clock minus the monotonic clock, wrapping.
    wall_clock_offset_us: u64,
}

impl<T> ClientMachine<T> {
    /// Creates a client, which connects when it gets its first request.
    pub fn new(options: MachineOptions, now: Timestamp) -> Self {
        let MachineOptions { addresses, seed, secret, wall_clock_us, settings } = options;
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            executor: Executor::new(addresses, settings, secret, &mut rng, now),
            replies: VecDeque::new(),
            reservations: BTreeMap::new(),
            abandoned_reservations: BTreeMap::new(),
            has_abandoned_reads: false,
            current_call: None,
            contended_rows: ContendedRows::default(),
            cluster_change: ClusterChange::default(),
            buffer: Transaction::new(),
            settings,
            rng,
            wall_clock_offset_us: wall_clock_us.wrapping_sub(now.0),
        }
    }

    /// Sets the time for the following calls.
    #[inline]
    pub fn begin_turn(&mut self, now: Timestamp) {
        self.executor.now = now;
    }

    /// Runs a one-shot transaction. One that cannot write ignores its idempotency key.
    #[inline]
    pub fn execute(&mut self, transaction: &Transaction, options: &TransactionOptions, token: T) {
        self.execute_delayed(transaction, options, Duration::ZERO, token);
    }

    /// Like [`Self::execute`], for a request that has waited `queue_delay` in this process.
    #[inline]
    pub(crate) fn execute_delayed(
        &mut self,
        transaction: &Transaction,
        options: &TransactionOptions,
        queue_delay: Duration,
        token: T,
    ) {
        if let Err(error) = validate_user_operations(transaction) {
            return self.reject_transaction(token, error);
        }
        let key = options.idempotency_key.as_ref().filter(|_| transaction.can_write());
        let claim_key =
            |key| KeyClaim::new(key, transaction.as_bytes(), self.settings.key_retention);
        let claim = match key.map(claim_key).transpose() {
            Ok(claim) => claim,
            Err(error) => return self.reject_transaction(token, error),
        };
        let delay = if transaction.can_write() { queue_delay } else { Duration::ZERO };
        let consistency = transaction.get_consistency();
        let session = Session {
            consistency,
            allows_oversized_rows: transaction.allows_oversized_rows(),
            ..self.start_session(options.timeout, key, delay)
        };
        if session.deadline <= self.executor.now && transaction.can_write() {
            let message = "the timeout passed before the transaction was sent";
            return self.reject_transaction(token, Error::new(ErrorCode::Timeout, message));
        }
        if key.is_none() && !transaction.has_labels() && !transaction.returns_on_failure() {
            let submission = Submission::from_transaction(transaction, session);
            return self.executor.submit_request(submission, Continuation::Transaction(token));
        }
        self.submit_one_shot(token, Box::new(OneShot::new(transaction, claim, session)));
    }

    /// Issues an id for `transaction`. Returns `None` until [`Self::await_readiness`] has succeeded,
    /// and again after a long time without contact.
    pub fn prepare(&mut self, transaction: &Transaction) -> Option<PreparedId> {
        self.executor.prepare_id(transaction.as_bytes()).map(PreparedId)
    }

    /// Runs the transaction for which `id` was issued. An abort is final: another process may be
    /// relying on the id, so the transaction is not retried under a new one.
    pub fn execute_prepared(
        &mut self,
        id: PreparedId,
        transaction: &Transaction,
        timeout: Option<Duration>,
        token: T,
    ) {
        let validation = validate_user_operations(transaction).and_then(|()| {
            let message = "a transaction that cannot write has no id: run it without one";
            transaction
                .can_write()
                .then_some(())
                .ok_or(Error::new(ErrorCode::InvalidRequest, message))
        });
        if let Err(error) = validation {
            self.release_prepared(id);
            return self.reject_transaction(token, error);
        }
        let session = self.create_session(timeout);
        let mut operations = Transaction::new();
        operations.copy_for_submission(transaction);
        let submission = Submission::new(Kind::PreparedWrite, session, operations.as_bytes());
        let continuation = if transaction.has_labels() || transaction.returns_on_failure() {
            Continuation::OneShot(token, Box::new(OneShot::from_prepared(transaction, session)))
        } else {
            Continuation::Transaction(token)
        };
        self.executor.submit_request(submission.with_id(id.0), continuation);
    }

    /// Discards an id that will not be sent.
    pub fn release_prepared(&mut self, id: PreparedId) {
        self.executor.release_prepared_id(id.0);
    }

    /// Settles the outcome of a transaction: if it has none, it is cancelled.
    pub fn query_status(&mut self, query: &StatusQuery, timeout: Option<Duration>, token: T) {
        let session = self.create_session(timeout);
        match query {
            StatusQuery::Id(id) => {
                let submission = Submission::new(Kind::Status, session, &[]).with_id(*id);
                self.executor.submit_request(submission, Continuation::Status(token));
            }
            StatusQuery::Key { key, age } => self.start_key_query(key, *age, session, token),
        }
    }

    /// Sends a raw request that has one response. It is resent if the response may have been lost,
    /// so it must be idempotent.
    pub fn call(
        &mut self,
        target: Target,
        body: &RequestBody,
        timeout: Option<Duration>,
        token: T,
    ) {
        let mut encoded_body = Vec::new();
        encode(&mut encoded_body, body);
        self.call_encoded(target, &encoded_body, timeout, token);
    }

    pub(crate) fn call_encoded(
        &mut self,
        target: Target,
        body: &[u8],
        timeout: Option<Duration>,
        token: T,
    ) {
        let partition = match target {
            Target::Primary(partition) | Target::Replica(_, partition) => partition,
            Target::Server(_) | Target::AnyServer => PartitionId::NONE,
        };
        let submission = Submission::new(Kind::Call(target), self.create_session(timeout), body);
        let submission = Submission { partition: Some(partition), ..submission };
        self.executor.submit_request(submission, Continuation::Call(token));
    }

    /// Like [`Self::call`] with an encoded `body`, but its timeout does not end a response that is arriving.
    /// A request that was sent gets `transfer_time` more, because a proxy passes on only whole responses.
    pub fn start_download(
        &mut self,
        partition: PartitionId,
        body: &[u8],
        timeout: Option<Duration>,
        transfer_time: Duration,
        token: T,
    ) {
        let mut session = Session { is_download: true, ..self.create_session(timeout) };
        session.deadline = session.deadline + transfer_time;
        let submission = Submission::new(Kind::Call(Target::Primary(partition)), session, body);
        let submission = Submission { partition: Some(partition), ..submission };
        self.executor.submit_request(submission, Continuation::Call(token));
    }

    /// Connects, and replies once the client has a routing table and can issue ids.
    pub fn await_readiness(&mut self, timeout: Option<Duration>, token: T) {
        let submission = Submission::new(Kind::AwaitReadiness, self.create_session(timeout), &[]);
        self.executor.submit_request(submission, Continuation::Readiness(token));
    }

    /// Runs `get` and `scan` operations in `transaction`. They see its buffered writes.
    pub fn read(&mut self, transaction: InteractiveTransaction, reads: &Transaction, token: T) {
        self.start_step(token, transaction, |state| state.start_read(reads));
    }

    /// Validates the reads of `transaction` and applies its writes, atomically.
    pub fn commit(&mut self, transaction: InteractiveTransaction, token: T) {
        self.start_step(token, transaction, InteractiveState::start_commit);
    }

    /// Ends `transaction` because its logic failed, unless the reads that led to that are invalid.
    pub fn abort(&mut self, transaction: InteractiveTransaction, token: T) {
        self.start_step(token, transaction, InteractiveState::start_abort);
    }

    /// Reports that the handshake on `connection` has succeeded.
    pub fn handle_connected(&mut self, connection: ConnectionId, identity: &ServerIdentity) {
        match self.check_cluster(connection, identity) {
            Ok(()) => self.executor.handle_connected(connection, identity),
            Err(error) => self.refuse_connection(connection, error),
        }
    }

    /// Handles the complete frames at the start of `input` and returns their length. Call it for
    /// all received bytes, because a partial frame also shows that the server is alive. After an
    /// error, call [`Self::handle_disconnected`].
    #[inline]
    pub fn handle_frames(
        &mut self,
        connection: ConnectionId,
        input: &[u8],
    ) -> Result<usize, FrameError> {
        let length = self.executor.handle_frames(connection, input)?;
        self.executor.router.links.set_partial_frame(connection, length < input.len());
        Ok(length)
    }

    /// Reports that `connection` or its handshake has failed.
    pub fn handle_disconnected(&mut self, connection: ConnectionId, error: Error) {
        self.executor.handle_disconnected(connection, error);
    }

    /// Lets the machine tell a slow upload from a silent server. A driver that knows its sockets' send
    /// queues calls it before [`Self::finish_turn`].
    #[inline]
    pub fn sample_uploads(
        &mut self,
        count_unacknowledged_bytes: impl FnMut(ConnectionId) -> usize,
    ) {
        self.executor.router.links.sample_uploads(self.executor.now, count_unacknowledged_bytes);
    }

    /// Runs timers and follow-up requests. Returns the time at which the next turn is due.
    pub fn finish_turn(&mut self) -> Timestamp {
        self.check_new_cluster();
        self.executor.handle_timeouts();
        self.process_completions();
        if self.executor.has_cancelled_calls() {
            self.finish_cancellations();
        }
        if std::mem::take(&mut self.has_abandoned_reads) {
            self.end_abandoned_reads();
        }
        self.get_deadline()
    }

    /// Returns the time at which the next turn is due.
    pub fn get_deadline(&self) -> Timestamp {
        if self.has_abandoned_reads { self.executor.now } else { self.executor.get_deadline() }
    }

    /// Passes each pending action to `handle_output`.
    pub fn drain_output(&mut self, handle_output: impl FnMut(Output)) {
        self.executor.router.links.drain_output(self.executor.now, handle_output);
    }

    /// Returns the next finished request.
    #[inline]
    pub fn poll_completion(&mut self) -> Option<(T, Reply)> {
        self.replies.pop_front()
    }

    /// Fails the running and all later requests with `error`.
    pub(crate) fn reject_requests(&mut self, error: Error) {
        self.executor.forget_cluster(&error);
        self.executor.rejection = Some((error, Timestamp::NEVER));
    }

    /// Returns whether [`Self::poll_completion`] would return a request.
    pub fn has_completions(&self) -> bool {
        !self.replies.is_empty()
    }

    /// Returns the number of requests that are in flight or wait to be sent.
    pub fn get_pending_count(&self) -> usize {
        self.executor.get_request_count()
    }

    /// Returns the cached routing table, which is empty until the client has connected.
    pub fn get_routing(&self) -> &RoutingTable {
        self.executor.router.get_table()
    }

    /// Returns the cluster that the client uses, once a server has answered.
    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        self.executor.router.get_cluster()
    }

    /// Starts the session of a transaction under `key` whose call began `delay` ago.
    #[inline]
    fn start_session(
        &self,
        timeout: Option<Duration>,
        key: Option<&IdempotencyKey>,
        delay: Duration,
    ) -> Session {
        let mut timeout = timeout.unwrap_or(self.settings.timeout);
        if let Some(key) = key {
            timeout = timeout.min(key.get_max_timeout(self.settings.key_retention));
        }
        self.create_session(Some(timeout.saturating_sub(delay)))
    }

    #[inline]
    fn create_session(&self, timeout: Option<Duration>) -> Session {
        let now = self.executor.now;
        let timeout = timeout.unwrap_or(self.settings.timeout);
        Session {
            priority: Priority(now.0.wrapping_add(self.wall_clock_offset_us)),
            start_time: now,
            cutoff: now + (timeout - compute_settling_margin(timeout)),
            deadline: now + timeout,
            reservation: None,
            is_interactive: false,
            is_download: false,
            consistency: Consistency::Strict,
            allows_oversized_rows: false,
            call: self.current_call,
        }
    }

    #[cold]
    fn reject_transaction(&mut self, token: T, error: Error) {
        self.replies.push_back((token, Reply::Transaction(Err(error.into()))));
    }
}

#[inline]
fn compute_settling_margin(timeout: Duration) -> Duration {
    (timeout / 8).min(MAX_SETTLING_MARGIN)
}

/// Rejects reserved tables, a write with a read level, and what would not fit a frame. The server checks
/// everything else.
#[inline]
fn validate_user_operations(transaction: &Transaction) -> Result<(), Error> {
    validate_length(transaction)?;
    transaction.get_consistency().validate(transaction.can_write())?;
    let tables =
        iterate_keys(transaction.as_bytes()).filter_map(|key| Some(split_group(key.group)?.0));
    match tables.enumerate().find(|(_, table)| is_reserved_table(table)) {
        None => Ok(()),
        Some((index, table)) => {
            let table = quote_bytes(table);
            let message = format!("table {table} is reserved: its name begins with '$'");
            Err(Error::new(ErrorCode::InvalidRequest, message).with_operation_index(index as u32))
        }
    }
}

#[inline]
fn validate_length(transaction: &Transaction) -> Result<(), Error> {
    if (1..=MAX_TRANSACTION_BYTES).contains(&transaction.as_bytes().len()) {
        return Ok(());
    }
    transaction.validate().map(drop)
}
