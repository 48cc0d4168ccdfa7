//! One thread of the gateway: an event loop with its own connections and its own cluster clients, so
//! that a request wakes no other thread of the gateway.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::response::IntoResponse;
use hyper::Request;
use hyper::body::Incoming;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use stampede_client::{Client, Error};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::access::AccessPolicy;
use crate::budget::{Account, MemoryBudget};
use crate::client_pool::ClientPool;
use crate::connections::Registration;
use crate::response::ApiError;
use crate::routes::Dispatcher;
use crate::socket::watch_input_end;
use crate::{EventLoop, Gateway, HttpOptions, Monitor};

const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the headers of a request, and the input and output that a connection buffers.
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// A connection on its way from the listener to a thread.
pub(crate) struct AcceptedSocket {
    pub socket: std::net::TcpStream,
    /// If present, the answer to the first request, after which the connection closes.
    pub refusal: Option<Error>,
    pub registration: Registration,
    pub descriptor: OwnedSemaphorePermit,
}

pub(crate) struct GatewayThread {
    sockets: mpsc::UnboundedSender<AcceptedSocket>,
    exit: oneshot::Receiver<()>,
}

impl GatewayThread {
    pub fn spawn(
        index: usize,
        options: &HttpOptions,
        budget: &Arc<MemoryBudget>,
    ) -> io::Result<Self> {
        let event_loop = &options.event_loops[index];
        let service = ConnectionService::new(options, event_loop, Arc::clone(budget))?;
        let (sockets, receiver) = mpsc::unbounded_channel();
        let exit =
            event_loop.spawn_thread(format!("http-{index}"), service.serve_sockets(receiver))?;
        Ok(Self { sockets, exit })
    }

    pub fn assign_socket(&self, socket: AcceptedSocket) {
        assert!(self.sockets.send(socket).is_ok(), "a gateway thread runs until it is stopped");
    }

    /// Begins a stop. The result completes once the requests in progress have been answered.
    pub fn begin_stop(self) -> oneshot::Receiver<()> {
        self.exit
    }
}

/// Runs TLS and HTTP/1.1 on the connections of one thread.
#[derive(Clone)]
struct ConnectionService {
    tls: Option<TlsAcceptor>,
    dispatcher: Dispatcher,
    monitor: Arc<dyn Monitor>,
    budget: Arc<MemoryBudget>,
}

impl ConnectionService {
    fn new(
        options: &HttpOptions,
        event_loop: &Arc<EventLoop>,
        budget: Arc<MemoryBudget>,
    ) -> io::Result<Self> {
        let _context = event_loop.handle.enter();
        let credentials = &options.credentials;
        let client_options = options.client_options.clone();
        let client = Client::new(client_options.clone()).map_err(io::Error::other)?;
        let gateway = Gateway {
            clients: ClientPool::new(
                client.clone(),
                client_options,
                Arc::clone(&options.max_client_count),
                Arc::clone(&options.compute_client_count),
            ),
            client,
            policy: AccessPolicy::new(credentials.clone(), options.listener.local_addr()?.ip()),
            event_loop: Arc::clone(event_loop),
            monitor: Arc::clone(&options.monitor),
        };
        let tls = credentials.as_ref().map(|credentials| credentials.get_http_tls_config().into());
        Ok(Self {
            tls,
            dispatcher: Dispatcher::new(gateway),
            monitor: Arc::clone(&options.monitor),
            budget,
        })
    }

    async fn serve_sockets(self, mut sockets: mpsc::UnboundedReceiver<AcceptedSocket>) {
        let shutdown = GracefulShutdown::new();
        while let Some(socket) = sockets.recv().await {
            tokio::spawn(self.clone().serve_until_evicted(socket, shutdown.watcher()));
        }
        shutdown.shutdown().await;
    }

    async fn serve_until_evicted(self, accepted: AcceptedSocket, watcher: Watcher) {
        let AcceptedSocket { socket, refusal, registration, descriptor } = accepted;
        let connection = &registration.connection;
        let account = Account { budget: self.budget, connection: Arc::clone(connection) };
        let session = Session {
            dispatcher: self.dispatcher,
            monitor: self.monitor,
            account,
            refusal,
            watcher,
        };
        tokio::select! {
            biased;
            result = session.serve_socket(socket, self.tls) => if let Err(error) = result {
                tracing::debug!(%error, "an HTTP connection failed");
            },
            () = connection.wait_for_eviction() => tracing::debug!("an HTTP connection was evicted"),
        }
        drop(descriptor);
    }
}

/// The requests of one connection.
struct Session {
    dispatcher: Dispatcher,
    monitor: Arc<dyn Monitor>,
    account: Account,
    refusal: Option<Error>,
    watcher: Watcher,
}

impl Session {
    async fn serve_socket(
        self,
        socket: std::net::TcpStream,
        tls: Option<TlsAcceptor>,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let (socket, input_end) = watch_input_end(TcpStream::from_std(socket)?);
        let connection = Arc::clone(&self.account.connection);
        let mut service = std::pin::pin!(async {
            let Some(tls) = tls else { return self.serve_stream(socket).await };
            let stream = timeout(TLS_HANDSHAKE_TIMEOUT, tls.accept(socket)).await??;
            self.serve_stream(stream).await
        });
        tokio::select! {
            biased;
            result = &mut service => return result,
            () = input_end => connection.record_input_end(),
        }
        service.await
    }

    async fn serve_stream(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> io::Result<()> {
        let Self { dispatcher, monitor, account, refusal, watcher } = self;
        let (dispatcher, monitor, account, refusal) = (&dispatcher, &monitor, &account, &refusal);
        let handle_request = move |request: Request<Incoming>| async move {
            if let Some(error) = refusal {
                let error = ApiError::from(error.clone()).with_path(request.uri().path());
                return Ok::<_, Infallible>(error.into_response());
            }
            account.connection.end_wait();
            let mut response = dispatcher.handle_request(request, account).await;
            // Closing an idle connection later would race with the client's next request.
            if monitor.is_stopping() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            account.connection.begin_wait();
            Ok(response)
        };
        let connection = http1::Builder::new()
            .keep_alive(refusal.is_none())
            .half_close(true)
            .max_buf_size(MAX_BUFFER_BYTES)
            .max_header_size(MAX_BUFFER_BYTES)
            // A response is then queued, not copied, so its charge lasts until it is sent.
            .writev(true)
            .serve_connection(TokioIo::new(stream), service_fn(handle_request));
        watcher.watch(connection).await.map_err(io::Error::other)
    }
}
