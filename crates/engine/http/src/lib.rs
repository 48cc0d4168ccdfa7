//! The HTTP API and the dashboard.
//!
//! The API is a gateway: an ordinary [client](stampede_client) that any server embeds. It shares no
//! state with the server's workers except through a [`Monitor`]. Under load it shares their threads,
//! through an [`EventLoopHost`].

mod access;
mod body;
mod budget;
mod bulk_reads;
mod client_pool;
mod cluster;
mod connections;
mod dashboard;
mod event_loop;
mod host;
mod keys;
mod latency;
mod listener;
mod monitoring;
mod response;
mod routes;
mod socket;
mod thread;
mod transactions;
mod upgrade;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use stampede_client::{Client, ClientOptions};
use stampede_credentials::Credentials;

use crate::budget::MemoryBudget;
use crate::listener::{accept_connections, enforce_timeouts};
use crate::thread::GatewayThread;

pub use event_loop::EventLoop;
pub use host::EventLoopHost;
pub use monitoring::{Monitor, MonitorFuture};

/// What [`serve_api`] needs.
pub struct HttpOptions {
    /// The bound socket.
    pub listener: std::net::TcpListener,
    /// How the gateway reaches the cluster. With credentials, its token must grant admin access.
    pub client_options: ClientOptions,
    /// Enables TLS and requires bearer tokens.
    pub credentials: Option<Arc<Credentials>>,
    /// The source of metrics and readiness.
    pub monitor: Arc<dyn Monitor>,
    /// The loops that share the connections, at least 1.
    pub event_loops: Vec<Arc<EventLoop>>,
    /// The largest number of connections. A further one replaces an idle one, or is refused.
    pub max_connection_count: usize,
    /// The largest number of cluster clients of each loop: 1, or an even number. It falls as the cluster grows.
    pub max_client_count: Arc<AtomicUsize>,
    /// Returns that number for a number of servers, which the routing table has before the peers connect.
    pub compute_client_count: Arc<dyn Fn(usize) -> usize + Send + Sync>,
    /// The memory for large requests and responses.
    pub max_buffered_bytes: usize,
}

/// The state that the requests of one thread share.
struct Gateway {
    /// For the requests that return no rows.
    client: Client,
    clients: client_pool::ClientPool,
    policy: access::AccessPolicy,
    event_loop: Arc<EventLoop>,
    monitor: Arc<dyn Monitor>,
}

/// Serves the API until `shutdown` completes and the requests in progress have been answered.
pub async fn serve_api(options: HttpOptions, shutdown: impl Future<Output = ()>) -> io::Result<()> {
    let (table, budget) = (Arc::default(), Arc::new(MemoryBudget::new(options.max_buffered_bytes)));
    let threads = (0..options.event_loops.len())
        .map(|index| GatewayThread::spawn(index, &options, &budget))
        .collect::<io::Result<Vec<_>>>()?;
    options.listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(options.listener)?;
    tokio::select! {
        never = accept_connections(listener, &threads, &table, options.max_connection_count) => match never {},
        never = enforce_timeouts(&table, &budget) => match never {},
        () = shutdown => {}
    }
    for exit in Vec::from_iter(threads.into_iter().map(GatewayThread::begin_stop)) {
        _ = exit.await;
    }
    Ok(())
}
