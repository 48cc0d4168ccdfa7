//! Runs the HTTP API on its own threads, so that it cannot delay handshakes.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use mio::Registry;
use stampede_client::ClientOptions;
use stampede_credentials::Credentials;
use stampede_http::{EventLoop, EventLoopHost, HttpOptions};
use tokio::runtime::Builder;
use tokio::sync::oneshot;

use crate::budgets::Budgets;
use crate::health::ServerMonitor;
use crate::options::ServerOptions;
use crate::thread::spawn_thread;

/// A large request outlasts the connection of its caller, so requests can outnumber connections.
const MAX_PENDING_REQUESTS_PER_CONNECTION: usize = 4;
/// Marks the connections of a gateway in a cluster without credentials. It grants no access.
pub(crate) const GATEWAY_TOKEN: &str = ClientOptions::GATEWAY_TOKEN;

/// Returns the options with which a server is a client of the server at `address`.
pub(crate) fn create_client_options(
    address: String,
    credentials: Option<&Credentials>,
) -> ClientOptions {
    let mut options = ClientOptions::new([address]);
    options.token = GATEWAY_TOKEN.to_owned();
    // The server's certificate stands in for a token, which a reload could revoke.
    options.tls = credentials.map(Credentials::get_peer_tls_config);
    options
}

pub(crate) struct HttpService {
    pub monitor: Arc<ServerMonitor>,
    /// The largest number of cluster clients of each event loop.
    pub client_count: Arc<AtomicUsize>,
    /// One for each worker.
    event_loops: Vec<Arc<EventLoop>>,
    stop_sender: oneshot::Sender<()>,
    exit: oneshot::Receiver<io::Result<()>>,
}

impl HttpService {
    /// Serves on `listener`, through a client whose seed is this server at `server_address`.
    pub fn start(
        server_options: &ServerOptions,
        budgets: Budgets,
        credentials: Option<Arc<Credentials>>,
        listener: TcpListener,
        mut server_address: SocketAddr,
    ) -> io::Result<Self> {
        match server_address.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => server_address.set_ip(Ipv4Addr::LOCALHOST.into()),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => server_address.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        let mut client_options =
            create_client_options(server_address.to_string(), credentials.as_deref());
        let max_count = MAX_PENDING_REQUESTS_PER_CONNECTION * budgets.max_http_connection_count;
        let settings = &mut client_options.settings;
        settings.max_pending_requests = settings.max_pending_requests.min(max_count);
        let monitor = Arc::new(ServerMonitor::default());
        let event_loops = (0..server_options.worker_count)
            .map(|_| EventLoop::new().map(Arc::new))
            .collect::<io::Result<Vec<_>>>()?;
        let client_count = Arc::new(AtomicUsize::new(budgets.compute_gateway_client_count(1)));
        let options = HttpOptions {
            listener,
            client_options,
            credentials,
            monitor: monitor.clone(),
            event_loops: event_loops.clone(),
            max_connection_count: budgets.max_http_connection_count,
            max_client_count: Arc::clone(&client_count),
            compute_client_count: Arc::new(move |server_count| {
                budgets.compute_gateway_client_count(server_count)
            }),
            max_buffered_bytes: budgets.max_http_buffered_bytes,
        };
        let (stop_sender, stop_receiver) = oneshot::channel();
        let serve = stampede_http::serve_api(options, async { stop_receiver.await.unwrap_or(()) });
        let exit = spawn_thread("http".to_owned(), move || {
            Builder::new_current_thread().enable_all().build()?.block_on(serve)
        })?;
        Ok(Self { monitor, client_count, event_loops, stop_sender, exit })
    }

    /// Creates the host through which the worker `index`, which polls `registry`, runs its event loop.
    pub fn create_host(&self, index: u16, registry: &Registry) -> io::Result<EventLoopHost> {
        let event_loop = Arc::clone(&self.event_loops[usize::from(index)]);
        Ok(EventLoopHost::new(event_loop, registry.as_fd().try_clone_to_owned()?))
    }

    /// Waits until the service ends without a call to [`Self::stop`].
    pub async fn wait_for_failure(&mut self) -> io::Error {
        let result = (&mut self.exit).await.expect("a panic aborts the process");
        result.expect_err("only a stop ends the service without an error")
    }

    /// Stops accepting requests and waits for those in progress. The caller bounds the wait.
    pub async fn stop(self) {
        drop(self.stop_sender);
        if !self.exit.is_terminated() {
            self.exit.await.ok();
        }
    }
}
