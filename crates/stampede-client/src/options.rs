//! The options of a client and of one transaction.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use stampede_protocol::connection_string::{ClusterName, ConnectionString, validate_address};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::idempotency::DEFAULT_KEY_RETENTION;

use crate::key::IdempotencyKey;

/// How to reach a cluster.
#[derive(Clone, Default)]
pub struct ClientOptions {
    /// The client refuses the servers of any other cluster. With `None`, it uses the cluster that answers.
    pub cluster_name: Option<ClusterName>,
    /// The `host:port` of one or more servers, from which the client learns of the others.
    pub addresses: Vec<String>,
    /// The Unix socket of a `stampede proxy` through which transactions are sent.
    pub proxy_socket: Option<PathBuf>,
    /// The access token, or empty.
    pub token: String,
    /// Enables TLS. The configuration must trust the cluster's certificate authority.
    pub tls: Option<Arc<rustls::ClientConfig>>,
    /// Set by [`Self::load_token_file`] and [`Self::load_ca_file`].
    pub credential_files: CredentialFiles,
    /// Timeouts and limits.
    pub settings: Settings,
}

/// Files that a client reads again whenever a handshake fails for its credentials.
#[derive(Clone, Debug, Default)]
pub struct CredentialFiles {
    pub(crate) token_file: Option<PathBuf>,
    pub(crate) ca_file: Option<PathBuf>,
    /// The content of `ca_file` that is in use.
    pub(crate) ca_pem: Vec<u8>,
}

impl ClientOptions {
    /// Creates the default options for a connection string, `NAME@HOST:PORT,HOST:PORT`, which may be split
    /// into several `entries`. An invalid one fails the creation of the client.
    pub fn new(entries: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let addresses = Vec::from_iter(entries.into_iter().map(Into::into));
        let ConnectionString { cluster_name, addresses, proxy_socket } =
            ConnectionString::from_entries(&addresses)
                .unwrap_or(ConnectionString { addresses, ..ConnectionString::default() });
        Self { cluster_name, addresses, proxy_socket, ..Self::default() }
    }

    pub(crate) fn validate_addresses(&self) -> Result<(), Error> {
        if self.addresses.is_empty() {
            let message = "addresses is empty: at least 1 is required";
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        // This reports why `new` has left its entries unparsed.
        ConnectionString::from_entries(&self.addresses)?;
        self.addresses.iter().try_for_each(|address| validate_address(address))
    }
}

/// Omits the token.
impl fmt::Debug for ClientOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut output = formatter.debug_struct("ClientOptions");
        output.field("cluster_name", &self.cluster_name).field("proxy_socket", &self.proxy_socket);
        output.field("addresses", &self.addresses).field("tls", &self.tls.is_some());
        output.field("settings", &self.settings).finish_non_exhaustive()
    }
}

/// The timeouts and limits of a client.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The default timeout of a request, retries included.
    pub timeout: Duration,
    /// How long a table scan or a feed call waits for one partition.
    pub partition_timeout: Duration,
    /// The silence after which a server that owes a response is pinged.
    pub ping_interval: Duration,
    /// The time after an unanswered ping at which the client asks other replicas for the primary.
    pub ping_timeout: Duration,
    /// The time after an unanswered ping at which the client closes the connection.
    pub connection_timeout: Duration,
    /// The largest number of unfinished requests. More fail with `overloaded`.
    pub max_pending_requests: usize,
    /// How long undated idempotency keys are kept, unless a key has its own retention.
    pub key_retention: Duration,
    /// Whether the client sends a transaction's operations to all of its partitions at once. That saves
    /// one hop, and takes more packets from the client.
    pub uses_direct_attempts: bool,
    /// Whether a secret protects the transaction ids. Only tests clear it, to issue ids as release 0.3.0 does.
    #[doc(hidden)]
    pub uses_secret: bool,
    /// A client with few requests in flight does so only if its fastest response has taken this long.
    /// On a faster network the additional packets cost the servers more time than the hop takes.
    pub min_direct_response_time: Duration,
}

impl Settings {
    /// Sets the timeout of all calls, including table scans and feed calls.
    pub fn set_timeout(&mut self, timeout: Duration) {
        (self.timeout, self.partition_timeout) = (timeout, timeout);
    }

    pub(crate) fn get_partition_timeout(&self) -> Duration {
        // A longer one could overflow an `Instant`.
        self.partition_timeout.min(Duration::from_secs(u32::MAX.into()))
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(5),
            partition_timeout: Duration::from_secs(20),
            ping_interval: Duration::from_millis(40),
            ping_timeout: Duration::from_millis(80),
            connection_timeout: Duration::from_secs(2),
            max_pending_requests: 1 << 18,
            key_retention: DEFAULT_KEY_RETENTION,
            uses_direct_attempts: true,
            uses_secret: true,
            min_direct_response_time: Duration::from_millis(2),
        }
    }
}

/// The options of one transaction.
#[derive(Clone, Debug, Default)]
pub struct TransactionOptions {
    /// Overrides [`Settings::timeout`].
    pub timeout: Option<Duration>,
    /// At most one transaction commits under this key, and any process can query its outcome.
    pub idempotency_key: Option<IdempotencyKey>,
}

impl TransactionOptions {
    /// Sets the timeout.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self }
    }

    /// Sets the idempotency key.
    #[must_use]
    pub fn with_idempotency_key(self, key: impl Into<IdempotencyKey>) -> Self {
        Self { idempotency_key: Some(key.into()), ..self }
    }
}
