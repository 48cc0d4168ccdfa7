//! Runs the HTTP API on its own threads, so that it cannot delay handshakes.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use stampede_client::ClientOptions;
use stampede_http::{HttpOptions, Monitor};
use stampede_protocol::handshake::AccessLevel;
use tokio::runtime::Builder;
use tokio::sync::oneshot;

use crate::metrics::render_metrics;
use crate::startup::spawn_thread;
use crate::state::{ServerState, WorkerHandle};

const MAX_THREAD_COUNT: usize = 8;
/// How long a stop waits for the requests in progress.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the work that frequent probes can cause in the workers.
const MAX_STATUS_AGE: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) struct HttpService {
    stop_sender: oneshot::Sender<()>,
    exit: oneshot::Receiver<io::Result<()>>,
}

impl HttpService {
    /// Serves on `listener`, through a client whose seed is this server at `server_address`.
    pub fn start(
        state: &Arc<ServerState>,
        listener: TcpListener,
        mut server_address: SocketAddr,
    ) -> io::Result<Self> {
        match server_address.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => server_address.set_ip(Ipv4Addr::LOCALHOST.into()),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => server_address.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        let mut client_options = ClientOptions::new([server_address.to_string()]);
        if let Some(credentials) = &state.credentials {
            client_options.tls = Some(credentials.get_client_tls_config());
            client_options.token = credentials.get_token(AccessLevel::Admin).to_owned();
        }
        let (credentials, monitor) = (state.credentials.clone(), Arc::clone(state));
        let options = HttpOptions { listener, client_options, credentials, monitor };

        let runtime = Builder::new_multi_thread()
            .worker_threads(state.workers.len().min(MAX_THREAD_COUNT))
            .thread_name("http")
            .enable_all()
            .build()?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let serve = stampede_http::serve_api(options, async { stop_receiver.await.unwrap_or(()) });
        let exit = spawn_thread("http".to_owned(), move || {
            runtime.block_on(serve).inspect_err(|error| tracing::error!(%error, "HTTP API failed"))
        })?;
        Ok(Self { stop_sender, exit })
    }

    /// Stops accepting requests and waits for those in progress.
    pub async fn stop(self) {
        drop(self.stop_sender);
        tokio::time::timeout(STOP_TIMEOUT, self.exit).await.ok();
    }
}

/// Blocks until the status of every worker is recent, or until a timeout.
fn wait_for_status(state: &ServerState) {
    let start = state.read_clock();
    state.request_status(MAX_STATUS_AGE);
    let is_stale = |worker: &WorkerHandle| worker.lock_status().is_stale(start, MAX_STATUS_AGE);
    while state.workers.iter().any(is_stale) && state.read_clock() - start < STATUS_TIMEOUT {
        tokio::task::block_in_place(|| std::thread::sleep(STATUS_POLL_INTERVAL));
    }
}

impl Monitor for ServerState {
    fn render_metrics(&self) -> String {
        wait_for_status(self);
        render_metrics(self)
    }

    fn check_readiness(&self) -> Result<(), String> {
        wait_for_status(self);
        self.check_published_readiness().map_err(|reason| reason.to_string())
    }
}
