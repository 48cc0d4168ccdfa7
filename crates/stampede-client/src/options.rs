//! The options of a client and of one transaction.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::idempotency::DEFAULT_KEY_RETENTION;

use crate::key::IdempotencyKey;

/// How to reach a cluster.
#[derive(Clone, Default)]
pub struct ClientOptions {
    /// The `host:port` of one or more servers, from which the client learns of the others.
    pub addresses: Vec<String>,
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
    /// Creates the default options for the servers at `addresses`.
    pub fn new(addresses: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { addresses: addresses.into_iter().map(Into::into).collect(), ..Self::default() }
    }
}

/// Rejects an `address` without a host or a port, which would otherwise look like a server that is
/// down.
pub fn validate_address(address: &str) -> Result<(), Error> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(()),
        _ => {
            let message = format!("address {address:?} is not HOST:PORT, such as 127.0.0.1:7400");
            Err(Error::new(ErrorCode::InvalidRequest, message))
        }
    }
}

/// Omits the token.
impl fmt::Debug for ClientOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut output = formatter.debug_struct("ClientOptions");
        output.field("addresses", &self.addresses).field("tls", &self.tls.is_some());
        output.field("settings", &self.settings).finish_non_exhaustive()
    }
}

/// The timeouts and limits of a client.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The default timeout of a request, retries included.
    pub timeout: Duration,
    /// The silence after which a server that owes a response is pinged.
    pub ping_interval: Duration,
    /// The time after an unanswered ping at which the client asks other replicas for the primary.
    pub ping_timeout: Duration,
    /// The time after an unanswered ping at which the client closes the connection.
    pub connection_timeout: Duration,
    /// The largest number of unfinished requests. More fail with `overloaded`.
    pub max_pending_requests: usize,
    /// How long idempotency keys are kept, unless a key has its own retention.
    pub key_retention: Duration,
    /// Whether the client sends a transaction's operations to all of its partitions at once. That saves
    /// one hop, and takes more packets from the client.
    pub uses_direct_attempts: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(5),
            ping_interval: Duration::from_millis(40),
            ping_timeout: Duration::from_millis(80),
            connection_timeout: Duration::from_secs(2),
            max_pending_requests: 1 << 18,
            key_retention: DEFAULT_KEY_RETENTION,
            uses_direct_attempts: true,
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
