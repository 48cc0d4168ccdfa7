//! The async client.

mod call;
mod cancellation;
mod driver;
mod interactive;
mod reads;
mod resend;
mod transient;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use stampede_protocol::Transaction;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::encode;
use stampede_protocol::id::{ClusterId, TransactionId};
use stampede_protocol::idempotency::GeneratedKey;
use stampede_protocol::limits::{MAX_KEY_BYTES, MAX_REQUEST_FRAME_BYTES};
use stampede_protocol::routing::RoutingTable;
use tokio::sync::{SetOnce, mpsc, oneshot};

pub use self::call::{Attempt, Call, CallStep, FunctionError};
pub use self::cancellation::Cancellation;
pub use self::driver::{Command, ReplySender};
use self::driver::{Machine, spawn_driver};
pub use self::interactive::{AttemptEnd, InteractiveCommit, TransactionHandle};
pub use self::resend::ResendPolicy;
use crate::feed::ReportedHistories;
use crate::handshake::create_transport_error;
use crate::key::IdempotencyKey;
use crate::machine::{PreparedId, Reply};
use crate::options::{ClientOptions, Settings, TransactionOptions};
use crate::outcome::{CallResponse, Commit, Failure, Status, StatusQuery, Target};
use crate::runtime::Runtime;

/// A connection to a cluster. Clones share their sockets, and concurrent requests are pipelined.
///
/// Dropping the future of a transaction ends its resends. It may still commit, but not after a later write of
/// its rows by this client.
#[derive(Clone, Debug)]
pub struct Client {
    shared: Arc<SharedClient>,
}

#[derive(Debug)]
struct SharedClient {
    commands: mpsc::UnboundedSender<Command>,
    settings: Settings,
    runtime: Arc<dyn Runtime>,
    /// The error of [`Client::reject_requests`].
    rejection: SetOnce<Error>,
    call_count: AtomicU64,
    reported_histories: ReportedHistories,
}

/// Awaits the reply to a request, which is always of the variant that belongs to the request.
macro_rules! await_reply {
    ($client:expr, $variant:ident, $submit:expr) => {
        match $client.send_request($submit).await? {
            Reply::$variant(result) => result.inspect_err(transient::record_failure),
            reply => unreachable!("expected Reply::{}, got {reply:?}", stringify!($variant)),
        }
    };
}

impl Client {
    /// Creates a client, which connects when it gets its first request.
    ///
    /// # Panics
    ///
    /// Panics outside a tokio runtime.
    pub fn new(options: ClientOptions) -> Result<Self, Error> {
        let settings = options.settings;
        let commands = spawn_driver(options).map_err(|error| match error.kind() {
            std::io::ErrorKind::InvalidInput => {
                Error::new(ErrorCode::InvalidRequest, error.to_string())
            }
            _ => create_transport_error(error),
        })?;
        Ok(Self::with_runtime(settings, Arc::new(tokio::runtime::Handle::current()), commands))
    }

    /// Creates a client without sockets. The receiver of `commands` applies them to a machine with `settings`.
    pub fn with_runtime(
        settings: Settings,
        runtime: Arc<dyn Runtime>,
        commands: mpsc::UnboundedSender<Command>,
    ) -> Self {
        Self {
            shared: Arc::new(SharedClient {
                commands,
                settings,
                runtime,
                rejection: SetOnce::new(),
                call_count: AtomicU64::new(0),
                reported_histories: ReportedHistories::default(),
            }),
        }
    }

    pub(crate) fn get_reported_histories(&self) -> &ReportedHistories {
        &self.shared.reported_histories
    }

    /// Creates a client and waits, up to the default timeout, until it has reached the cluster. The
    /// timeout starts once the name service has answered for the first address.
    pub async fn connect(options: ClientOptions) -> Result<Self, Error> {
        let first_address = options.addresses.first().cloned().unwrap_or_default();
        let client = Self::new(options)?;
        // A silent nameserver delays each lookup by as long as the default timeout.
        tokio::select! {
            biased;
            _ = tokio::net::lookup_host(first_address) => client.wait_until_ready(None).await?,
            Ok(()) = client.wait_until_ready(None) => {}
        }
        Ok(client)
    }

    /// Waits until the client has a routing table and can issue transaction ids.
    pub async fn wait_until_ready(&self, timeout: Option<Duration>) -> Result<(), Error> {
        await_reply!(self, Readiness, move |machine, reply| machine.await_readiness(timeout, reply))
    }

    /// Runs a one-shot transaction with the default options.
    pub async fn execute(&self, transaction: &Transaction) -> Result<Commit, Failure> {
        self.execute_with(transaction, &TransactionOptions::default()).await
    }

    /// Runs a one-shot transaction. It is resent and retried until its timeout, and takes effect at
    /// most once.
    pub async fn execute_with(
        &self,
        transaction: &Transaction,
        options: &TransactionOptions,
    ) -> Result<Commit, Failure> {
        self.execute_since(transaction, options, self.get_runtime().read_clock()).await
    }

    /// Like [`Self::execute_with`], for a call that began at `started_at`.
    #[doc(hidden)]
    pub async fn execute_since(
        &self,
        transaction: &Transaction,
        options: &TransactionOptions,
        started_at: Instant,
    ) -> Result<Commit, Failure> {
        self.execute_in_call(transaction, options.clone(), started_at, &self.create_cancellation())
            .await
    }

    async fn execute_in_call(
        &self,
        transaction: &Transaction,
        options: TransactionOptions,
        started_at: Instant,
        cancellation: &Cancellation,
    ) -> Result<Commit, Failure> {
        let (transaction, runtime) = (transaction.clone(), self.shared.runtime.clone());
        let submit = move |machine: &mut Machine, reply| {
            let queue_delay = runtime.measure_elapsed(started_at);
            machine.execute_delayed(&transaction, &options, queue_delay, reply);
        };
        cancellation.cancel_on_drop(async { await_reply!(cancellation, Transaction, submit) }).await
    }

    /// Returns a new idempotency key. It is stored with the rows whose partition key is `scope`, such as the
    /// shopper, so that it adds no partition to their transactions. An empty `scope` means none.
    ///
    /// The name holds the cluster, the cluster's time and the scope. A client that has not heard that time within
    /// the last half second waits for one round trip.
    pub async fn generate_key(&self, scope: impl AsRef<[u8]>) -> Result<IdempotencyKey, Error> {
        self.generate_key_with(scope, None).await
    }

    /// Like [`Self::generate_key`], with a timeout for reaching the cluster.
    pub async fn generate_key_with(
        &self,
        scope: impl AsRef<[u8]>,
        timeout: Option<Duration>,
    ) -> Result<IdempotencyKey, Error> {
        let (scope, max_bytes) = (scope.as_ref(), MAX_KEY_BYTES - GeneratedKey::LENGTH - 1);
        if scope.len() > max_bytes {
            let message =
                format!("scope has {} bytes: at most {max_bytes} are allowed", scope.len());
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        loop {
            let scope = scope.to_vec();
            match self.access_machine(move |machine| machine.generate_fresh_key(&scope)).await? {
                Some(key) => return Ok(key),
                None => self.wait_until_ready(timeout).await?,
            }
        }
    }

    /// Gives `transaction` its id without sending it, so that another process can settle it.
    pub async fn prepare(&self, transaction: &Transaction) -> Result<PreparedTransaction, Error> {
        loop {
            let (client, transaction) = (self.clone(), transaction.clone());
            let prepare = move |machine: &mut Machine| {
                let id = Some(machine.prepare(&transaction)?);
                let cancellation = client.create_cancellation();
                Some(PreparedTransaction { client, transaction, id, cancellation })
            };
            match self.access_machine(prepare).await? {
                Some(prepared) => return Ok(prepared),
                None => self.wait_until_ready(None).await?,
            }
        }
    }

    /// Returns the definite outcome of a transaction. One that has none yet is cancelled.
    pub async fn get_status(&self, query: StatusQuery) -> Result<Status, Error> {
        self.get_status_with(query, None).await
    }

    /// Like [`Self::get_status`], with a timeout.
    pub async fn get_status_with(
        &self,
        query: StatusQuery,
        timeout: Option<Duration>,
    ) -> Result<Status, Error> {
        self.get_status_since(query, timeout, self.get_runtime().read_clock()).await
    }

    /// Like [`Self::get_status_with`], for a call that began at `started_at`.
    #[doc(hidden)]
    pub async fn get_status_since(
        &self,
        mut query: StatusQuery,
        timeout: Option<Duration>,
        started_at: Instant,
    ) -> Result<Status, Error> {
        let runtime = self.shared.runtime.clone();
        let submit_query = move |machine: &mut Machine, reply| {
            if let StatusQuery::Key { age: Some(age), .. } = &mut query {
                *age = age.saturating_add(runtime.measure_elapsed(started_at));
            }
            machine.query_status(&query, timeout, reply);
        };
        await_reply!(self, Status, submit_query)
    }

    /// Sends a raw request that has one response. It is resent if the response may have been lost,
    /// so it must be idempotent.
    pub async fn call(
        &self,
        target: Target,
        body: &RequestBody<'_>,
    ) -> Result<CallResponse, Error> {
        self.call_with(target, body, None).await
    }

    /// Like [`Self::call`], with a timeout.
    pub async fn call_with(
        &self,
        target: Target,
        body: &RequestBody<'_>,
        timeout: Option<Duration>,
    ) -> Result<CallResponse, Error> {
        let encoded_body = encode_call(body)?;
        await_reply!(self, Call, move |machine, reply| {
            machine.call_encoded(target, &encoded_body, timeout, reply);
        })
    }

    /// Like [`Self::call`], for a request whose response may take long on a slow link.
    pub(crate) async fn download_response(
        &self,
        partition: stampede_protocol::id::PartitionId,
        body: &RequestBody<'_>,
        timeout: Duration,
        transfer_time: Duration,
    ) -> Result<CallResponse, Error> {
        let encoded_body = encode_call(body)?;
        await_reply!(self, Call, move |machine, reply| {
            machine.start_download(partition, &encoded_body, Some(timeout), transfer_time, reply);
        })
    }

    /// Fetches a server's routing table, and returns it merged with the client's own.
    pub async fn get_routing(&self) -> Result<RoutingTable, Error> {
        match self.call(Target::AnyServer, &RequestBody::GetRouting).await?.decode() {
            ResponseBody::Routing(..) => {
                self.access_machine(|machine| machine.get_routing().clone()).await
            }
            body => Err(create_transport_error(format!("unexpected response {body:?}"))),
        }
    }

    /// Returns the id of the cluster that the client uses.
    pub async fn get_cluster_id(&self) -> Result<ClusterId, Error> {
        self.wait_until_ready(None).await?;
        self.get_known_cluster_id().await
    }

    /// Like [`Self::get_cluster_id`], but fails instead of waiting. Any response makes the id known.
    pub async fn get_known_cluster_id(&self) -> Result<ClusterId, Error> {
        let id = self.access_machine(|machine| machine.get_cluster_id()).await?;
        id.ok_or_else(|| create_transport_error("no server has named its cluster"))
    }

    /// Returns the timeouts and limits.
    pub fn get_settings(&self) -> &Settings {
        &self.shared.settings
    }

    /// Returns the number of data partitions.
    pub async fn get_partition_count(&self) -> Result<u16, Error> {
        self.wait_until_ready(None).await?;
        self.get_known_partition_count().await
    }

    /// Like [`Self::get_partition_count`], but returns 0 instead of waiting for the first routing table.
    pub(crate) async fn get_known_partition_count(&self) -> Result<u16, Error> {
        self.access_machine(|machine| machine.get_routing().routes.len().saturating_sub(1) as u16)
            .await
    }

    /// Returns the number of servers in the routing table. Waits up to `timeout` if the client has none.
    #[doc(hidden)]
    pub async fn get_server_count(&self, timeout: Option<Duration>) -> Result<usize, Error> {
        if self.get_known_partition_count().await? == 0 {
            self.wait_until_ready(timeout).await?;
        }
        self.access_machine(|machine| machine.get_routing().servers.len()).await
    }

    /// Fails the running and all later requests with `error`. A write that was sent keeps its id.
    #[doc(hidden)]
    pub fn reject_requests(&self, error: Error) {
        drop(self.shared.rejection.set(error.clone()));
        self.send_command(|machine| machine.reject_requests(error));
    }

    pub(crate) async fn access_machine<R: Send + 'static>(
        &self,
        access: impl FnOnce(&mut Machine) -> R + Send + 'static,
    ) -> Result<R, Error> {
        let (sender, receiver) = oneshot::channel();
        self.send_command(|machine| drop(sender.send(access(machine))));
        receiver.await.map_err(|_| create_stopped_error())
    }

    /// Returns whether [`Self::reject_requests`] was called.
    pub(crate) fn is_closed(&self) -> bool {
        self.shared.rejection.initialized()
    }

    /// Returns the clocks, timers and randomness with which an operation also runs in the simulator.
    #[doc(hidden)]
    pub fn get_runtime(&self) -> &dyn Runtime {
        &*self.shared.runtime
    }

    /// Calls `submit` with the machine and a token, and returns the reply for that token.
    async fn send_request(
        &self,
        submit: impl FnOnce(&mut Machine, u64) + Send + 'static,
    ) -> Result<Reply, Error> {
        let (sender, receiver) = oneshot::channel();
        let command: Command =
            Box::new(|machine, store_sender| submit(machine, store_sender(sender)));
        drop(self.shared.commands.send(command));
        receiver.await.map_err(|_| create_stopped_error())
    }

    /// If the task has stopped, the command is dropped with any sender that it holds.
    fn send_command(&self, command: impl FnOnce(&mut Machine) + Send + 'static) {
        drop(self.shared.commands.send(Box::new(|machine, _| command(machine))));
    }
}

fn create_stopped_error() -> Error {
    let message = "the client's task has stopped, as it does when its runtime shuts down";
    Error::new(ErrorCode::OutcomeUnknown, message)
}

/// A one-shot transaction that has its id and has not been sent.
#[derive(Debug)]
pub struct PreparedTransaction {
    client: Client,
    transaction: Transaction,
    /// `None` only while the value is being consumed.
    id: Option<PreparedId>,
    cancellation: Cancellation,
}

impl PreparedTransaction {
    /// Returns the id, with which any client can query the outcome.
    pub fn get_id(&self) -> TransactionId {
        self.id.as_ref().expect("the id is taken only by value").get_id()
    }

    /// Returns the handle that cancels [`Self::execute`].
    pub fn get_cancellation(&self) -> &Cancellation {
        &self.cancellation
    }

    /// Runs the transaction under its id. An abort is final, because a retry would need another id.
    pub async fn execute(mut self, timeout: Option<Duration>) -> Result<Commit, Failure> {
        let id = self.id.take().expect("the id is taken only by value");
        let transaction = std::mem::take(&mut self.transaction);
        let operations = transaction.clone();
        let submit = move |machine: &mut Machine, reply| {
            machine.execute_prepared(id, &operations, timeout, reply);
        };
        let request = async { await_reply!(self.cancellation, Transaction, submit) };
        let result: Result<_, Failure> = self.cancellation.cancel_on_drop(request).await;
        result.map_err(|failure| failure.with_label_from(&transaction))
    }
}

impl Drop for PreparedTransaction {
    fn drop(&mut self) {
        if let Some(id) = self.id.take() {
            self.client.send_command(|machine| machine.release_prepared(id));
        }
    }
}

fn encode_call(body: &RequestBody<'_>) -> Result<Vec<u8>, Error> {
    let mut encoded_body = Vec::new();
    encode(&mut encoded_body, body);
    // A longer frame would close the connection. It also holds a request id of up to 10 bytes.
    let (byte_count, max_bytes) = (encoded_body.len(), MAX_REQUEST_FRAME_BYTES - 10);
    if byte_count > max_bytes {
        let message =
            format!("the request of {byte_count} bytes exceeds the limit of {max_bytes} bytes");
        return Err(Error::new(ErrorCode::LimitExceeded, message));
    }
    Ok(encoded_body)
}
