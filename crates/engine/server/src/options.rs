//! The options of a server, and their validation.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use stampede_protocol::connection_string::ConnectionString;
use stampede_protocol::id::ServerId;
use stampede_worker::Settings;

use crate::error::ServerError;

const MAX_WORKER_COUNT: u16 = 1024;
/// The longest zone name or advertised host, so that an identity fits in a handshake.
const MAX_NAME_BYTES: usize = 255;

/// The options of one server process.
#[derive(Clone, Debug)]
pub struct ServerOptions {
    /// The server id. Without one, the id in `data_directory` is used, or else a random one.
    pub id: Option<ServerId>,
    /// The `host:port` to bind for the binary protocol.
    pub listen_address: String,
    /// The `host:port` to bind for the HTTP API.
    pub http_listen_address: String,
    /// The host under which others reach both ports. The default is the bound host, or the
    /// machine's host name if that is a wildcard.
    pub advertised_host: Option<String>,
    /// The servers through which this one finds its cluster. With a name, it refuses any other cluster.
    pub seeds: ConnectionString,
    /// The failure domain.
    pub zone: String,
    /// Holds the write-ahead log and the identity of the server.
    pub data_directory: PathBuf,
    /// The number of worker threads.
    pub worker_count: u16,
    /// The CPUs to which the process is restricted, or empty for all.
    pub cpus: Vec<usize>,
    /// The resident memory above which growth is refused, in bytes.
    pub memory_limit_bytes: u64,
    /// Whether that limit is [`detect_memory_limit`](crate::detect_memory_limit), and follows its changes.
    pub is_memory_limit_detected: bool,
    /// The space that the log may take, in bytes, if its file system has that much. Growth is refused
    /// when the log of more data would exceed it.
    pub disk_limit_bytes: u64,
    /// The largest number of client connections.
    pub max_client_count: usize,
    /// The directory of the certificates and tokens. It enables TLS and authentication.
    pub credentials_directory: Option<PathBuf>,
    /// Whether the server may listen beyond loopback without credentials.
    pub is_insecure: bool,
    /// How long a graceful stop accepts HTTP requests after `/servingz` begins to fail.
    pub shutdown_delay: Duration,
    /// The longest time that a graceful stop waits for other servers to take over.
    pub shutdown_timeout: Duration,
    /// The time after which a failing or stalled disk stops the server.
    pub disk_timeout: Duration,
    /// The shortest time between the starts of two turns of a worker.
    pub min_turn_duration: Duration,
    /// The durability, timeouts and budgets of the workers.
    pub settings: Settings,
}

impl ServerOptions {
    pub(crate) fn validate(&self) -> Result<(), ServerError> {
        let (worker_count, host) = (self.worker_count, self.advertised_host.as_deref());
        let message = if !(1..=MAX_WORKER_COUNT).contains(&worker_count) {
            format!("--workers {worker_count} is not in 1..={MAX_WORKER_COUNT}")
        } else if self.zone.len().max(host.map_or(0, str::len)) > MAX_NAME_BYTES {
            format!("--zone and --advertise-host are limited to {MAX_NAME_BYTES} bytes")
        } else if let Some(host) = host.filter(|host| !is_host(host)) {
            format!("--advertise-host {host:?} is not a host name or IP address without a port")
        } else {
            return Ok(());
        };
        Err(ServerError::InvalidOptions(message))
    }

    /// Resolves a listen address, and refuses one that would expose an unprotected server.
    pub(crate) fn resolve_listen_address(&self, address: &str) -> Result<SocketAddr, ServerError> {
        let resolved = address.to_socket_addrs().ok().and_then(|mut resolved| resolved.next());
        let resolved = resolved.ok_or_else(|| {
            ServerError::InvalidOptions(format!("cannot resolve {address:?} as HOST:PORT"))
        })?;
        let is_protected = resolved.ip().is_loopback() || self.credentials_directory.is_some();
        if is_protected || self.is_insecure {
            Ok(resolved)
        } else {
            Err(ServerError::Unprotected(resolved))
        }
    }

    /// Returns the `host:port` under which others reach the listener at `bound`.
    pub(crate) fn get_advertised_address(&self, bound: SocketAddr) -> String {
        let port = bound.port();
        match &self.advertised_host {
            Some(host) => match host.parse() {
                Ok(ip) => SocketAddr::new(ip, port).to_string(),
                Err(_) => format!("{host}:{port}"),
            },
            None if bound.ip().is_unspecified() => {
                format!("{}:{port}", rustix::system::uname().nodename().to_string_lossy())
            }
            None => bound.to_string(),
        }
    }
}

fn is_host(text: &str) -> bool {
    !text.is_empty() && (!text.contains(':') || text.parse::<std::net::IpAddr>().is_ok())
}
