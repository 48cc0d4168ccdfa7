//! Accepts and authenticates connections, and assigns each to a worker.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use socket2::Socket;
use stampede_client::socket::create_socket;
use stampede_credentials::{TokenGrant, is_server_certificate};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::decode;
use stampede_protocol::handshake::{
    Caller, Hello, HelloReply, PROTOCOL_VERSION, Probe, create_hello_reply,
};
use stampede_protocol::id::ServerId;
use stampede_protocol::principal::Principal;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::either::Either;

use super::connection_timing::read_timing;
use super::duplicate_id::{check_unique_id, register_peer};
use super::handshake::{
    HANDSHAKE_TIMEOUT, HandshakeError, Transport, check_peer, convert_to_stream,
    create_invalid_request, has_checksums, read_body, set_checksums, write_message,
};
use super::handshake_pool::HandshakePool;
use super::heartbeats::assign_heartbeat_connection;
use super::join::{create_starting_error, wait_for_acceptance};
use super::plain_stream::PlainStream;
use super::reachability::check_address;
use super::tls::accept_tls;
use super::{Remote, proxy, select_receiver};
use crate::error::ServerError;
use crate::http::GATEWAY_TOKEN;
use crate::state::ServerState;

const LISTEN_BACKLOG: i32 = 16_384;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a caller may send nothing while the handshakes are at their limit.
const CONTENDED_SILENCE_TIMEOUT: Duration = Duration::from_millis(50);
const HANDSHAKE_WARNING_INTERVAL_S: u64 = 10;
/// The content type and major version of a TLS handshake record.
const TLS_RECORD_PREFIX: [u8; 2] = [0x16, 0x03];

/// What becomes of an authenticated connection.
enum Admission {
    /// A worker owns it: the one with `worker_index`, or else any.
    Worker { worker_index: Option<u16>, remote: Remote, grant: Option<TokenGrant> },
    /// It is forwarded to the peer `target`, to which the proxy introduces it as `caller`.
    Proxy { target: ServerId, caller: Caller },
    /// It ends with the reply.
    Probe(Probe),
}

/// A port that is bound, but refuses connections until [`Self::listen`]. So a wrong address is
/// reported before a long replay, and nobody waits for a handshake during it.
pub(crate) struct BoundPort {
    socket: Socket,
    pub address: SocketAddr,
}

impl BoundPort {
    pub fn bind(address: SocketAddr) -> Result<Self, ServerError> {
        let bind_socket = || {
            let socket = create_socket(address)?;
            socket.set_reuse_address(true)?;
            socket.bind(&address.into())?;
            let address = socket.local_addr()?.as_socket().unwrap_or(address);
            Ok(Self { socket, address })
        };
        bind_socket().map_err(|cause| ServerError::Listen(address, cause))
    }

    pub fn listen(self) -> Result<std::net::TcpListener, ServerError> {
        let Self { socket, address } = self;
        socket.listen(LISTEN_BACKLOG).map_err(|cause| ServerError::Listen(address, cause))?;
        Ok(socket.into())
    }
}

pub(crate) async fn accept_connections(
    state: Arc<ServerState>,
    listener: TcpListener,
    max_handshake_count: usize,
) {
    let mut handshakes = HandshakePool::new(max_handshake_count);
    let warned_period = Arc::new(AtomicU64::new(0));
    loop {
        let permit = handshakes.acquire_permit().await;
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let state = Arc::clone(&state);
        let warned_period = Arc::clone(&warned_period);
        let timing = read_timing(&socket).unwrap_or_default();
        handshakes.spawn_handshake(timing, async move {
            let handshake = timeout(HANDSHAKE_TIMEOUT, async {
                wait_for_first_byte(&socket, permit.semaphore()).await?;
                admit_connection(&state, socket).await
            });
            if let Ok(Err(error)) = handshake.await {
                // Misconfigured callers retry quickly, so most failures are logged only for debugging.
                let period = 1 + state.start.elapsed().as_secs() / HANDSHAKE_WARNING_INTERVAL_S;
                if !error.is_routine() && warned_period.swap(period, Ordering::Relaxed) != period {
                    tracing::warn!(%address, %error, "inbound handshake failed");
                } else {
                    tracing::debug!(%address, %error, "inbound handshake failed");
                }
            }
        });
    }
}

/// Fails once the caller is silent while other connections wait for a permit of `handshakes`.
async fn wait_for_first_byte(socket: &TcpStream, handshakes: &Semaphore) -> io::Result<()> {
    loop {
        match timeout(CONTENDED_SILENCE_TIMEOUT, socket.peek(&mut [0])).await {
            Ok(result) => return result.map(drop),
            Err(elapsed) if handshakes.available_permits() == 0 => return Err(elapsed.into()),
            Err(_) => {}
        }
    }
}

async fn admit_connection(
    state: &Arc<ServerState>,
    socket: TcpStream,
) -> Result<(), HandshakeError> {
    socket.set_nodelay(true)?;
    let transport = match &state.credentials {
        Some(credentials) if is_tls_client(&socket).await? => {
            Either::Right(accept_tls(credentials.get_listener_tls_config(), socket).await?)
        }
        _ => Either::Left(PlainStream { socket, has_checksums: false }),
    };
    admit_transport(state, transport).await
}

/// Answers the `Hello` on an accepted connection or a callback.
pub(super) async fn admit_transport(
    state: &Arc<ServerState>,
    mut transport: Transport,
) -> Result<(), HandshakeError> {
    let (worker_index, remote, grant) = match admit_caller(state, &mut transport).await {
        Ok(Admission::Worker { worker_index, remote, grant }) => (worker_index, remote, grant),
        Ok(Admission::Proxy { target, caller }) => {
            return match proxy::connect_target(state, target, caller, has_checksums(&transport))
                .await
            {
                Ok((target, identity)) => {
                    // The blocks are forwarded unchanged, so their checksums cover both connections.
                    set_checksums(&mut transport, has_checksums(&target));
                    write_message(&mut transport, &create_hello_reply(&identity)).await?;
                    tokio::spawn(proxy::forward_bytes(Arc::clone(state), transport, target));
                    Ok(())
                }
                Err(error) => refuse_connection(state, transport, error).await,
            };
        }
        Ok(Admission::Probe(probe)) => {
            write_message(&mut transport, &HelloReply::Ok(state.get_identity())).await?;
            match probe {
                Probe::Callback(id) => state.callbacks.complete_request(id, transport),
                Probe::Heartbeats(peer) => assign_heartbeat_connection(state, transport, &peer)?,
                _ => transport.shutdown().await?,
            }
            return Ok(());
        }
        Err(HandshakeError::Refused(error)) => {
            return refuse_connection(state, transport, error).await;
        }
        Err(error) => return Err(error),
    };
    let local = state.get_identity();
    write_message(&mut transport, &create_hello_reply(&local)).await?;
    // The caller reaches the same result from the reply, and also learns whom it has dialed.
    if let Remote::Peer { identity, .. } = &remote {
        check_peer(&local, identity)?;
    }
    let mut stream = convert_to_stream(transport, matches!(remote, Remote::Peer { .. }))?;
    stream.grant = grant;
    state.assign_connection(worker_index, stream, remote);
    Ok(())
}

async fn admit_caller(
    state: &ServerState,
    transport: &mut Transport,
) -> Result<Admission, HandshakeError> {
    let hello = read_hello(transport).await?;
    let is_dialed_by_id = matches!(hello.caller, Caller::Peer { expected_server: Some(_), .. });
    let admission = authenticate_caller(state, transport, hello.caller)?;
    match &admission {
        Admission::Worker { remote: Remote::Peer { identity, .. }, .. } => {
            if state.get_cluster().is_none() {
                identity.check_cluster_name(state.options.seeds.cluster_name)?;
            }
            // An incompatible peer gets the reply, from which it learns the reason.
            let is_compatible = || check_peer(&state.get_identity(), identity).is_ok();
            if is_compatible() || state.get_cluster().is_none() {
                wait_for_acceptance(state, is_dialed_by_id).await?;
            }
            if is_compatible() {
                register_peer(state, identity).await?;
            }
        }
        Admission::Probe(Probe::Join(identity)) => check_unique_id(state, identity).await?,
        Admission::Probe(Probe::StopDuplicate { incarnation, reason })
            if *incarnation == state.incarnation =>
        {
            state.report_failure(ServerError::DuplicateId(reason.clone()));
        }
        Admission::Probe(Probe::CheckAddress(identity)) => check_address(state, identity).await?,
        Admission::Probe(_) => {}
        _ if !state.join.has_started() => return Err(create_starting_error(state).into()),
        _ => {}
    }
    Ok(admission)
}

async fn is_tls_client(socket: &TcpStream) -> io::Result<bool> {
    let mut prefix = [0; TLS_RECORD_PREFIX.len()];
    let length = socket.peek(&mut prefix).await?;
    Ok(prefix[..length] == TLS_RECORD_PREFIX[..length])
}

async fn read_hello(transport: &mut Transport) -> Result<Hello, HandshakeError> {
    let body = read_body(transport).await?;
    // The rest of the frame may differ between versions.
    let version: u32 = decode(&body).map_err(create_invalid_request)?;
    let hello = decode::<Hello>(&body);
    let expected =
        hello.as_ref().map_or(PROTOCOL_VERSION, |hello| hello.caller.get_protocol_version());
    if version != expected {
        let message = format!("protocol_version {version} is not supported, expected {expected}");
        return Err(create_invalid_request(message).into());
    }
    Ok(hello.map_err(create_invalid_request)?)
}

fn authenticate_caller(
    state: &ServerState,
    transport: &Transport,
    caller: Caller,
) -> Result<Admission, Error> {
    let create_error = |message: &str| Error::new(ErrorCode::Unauthenticated, message);
    let tls = match transport {
        Either::Right(stream) => Some(stream),
        Either::Left(_) if state.credentials.is_none() => None,
        Either::Left(_) => return Err(create_error("this server requires TLS; set the CA file")),
    };
    let certificate = tls.and_then(|tls| tls.peer_certificate.as_ref());
    // On a callback the certificate is that of the proxy, and the caller is its client.
    let is_callback = tls.is_some_and(|tls| tls.records.is_client());
    let has_server_certificate = !is_callback && certificate.is_some_and(is_server_certificate);
    let admit_client = |token: &str| {
        let grant = state.credentials.as_ref().map(|credentials| {
            let grant = credentials.authenticate_token(token);
            grant.ok_or_else(|| create_error("the token is missing, wrong or revoked"))
        });
        let grant = grant.transpose()?;
        let is_gateway = grant.is_none() && token == GATEWAY_TOKEN;
        if is_gateway { Ok(None) } else { state.check_client_limit().map(|()| grant) }
    };
    match caller {
        Caller::Client { token } => {
            // The HTTP API of a server authenticates by its certificate.
            let grant = if has_server_certificate { None } else { admit_client(&token)? };
            let principal = grant.as_ref().map_or(Principal::ADMIN, |grant| grant.principal);
            Ok(Admission::Worker { worker_index: None, remote: Remote::Client(principal), grant })
        }
        Caller::Multiplexer { token } => {
            let grant = admit_client(&token)?;
            let principal = grant.as_ref().map_or(Principal::ADMIN, |grant| grant.principal);
            Ok(Admission::Worker {
                worker_index: None,
                remote: Remote::Multiplexer(principal),
                grant,
            })
        }
        Caller::ProxyClient { target, .. } if has_server_certificate => {
            Ok(Admission::Proxy { target, caller: Caller::Gateway })
        }
        Caller::ProxyClient { token, target } => {
            admit_client(&token)?;
            Ok(Admission::Proxy { target, caller: Caller::Client { token } })
        }
        Caller::Gateway if certificate.is_some_and(is_server_certificate) => {
            let remote = Remote::Client(Principal::ADMIN);
            Ok(Admission::Worker { worker_index: None, remote, grant: None })
        }
        Caller::Gateway => Err(create_error("a gateway's proxy must present a server certificate")),
        Caller::Peer { .. } | Caller::Probe(_) if tls.is_some() && !has_server_certificate => {
            Err(create_error("a peer must present a server certificate"))
        }
        Caller::Probe(probe) => Ok(Admission::Probe(probe)),
        Caller::Peer { identity, worker_index, expected_server } => {
            let id = state.info.id;
            if let Some(expected) = expected_server.filter(|expected| *expected != id) {
                let message = format!("the address belongs to server {id}, expected {expected}");
                return Err(create_invalid_request(message));
            }
            let receiver = select_receiver(worker_index, state.info.worker_count);
            let is_send_target =
                select_receiver(receiver, identity.info.worker_count) == worker_index;
            let remote = Remote::Peer { identity, is_outbound: false, is_send_target };
            Ok(Admission::Worker { worker_index: Some(receiver), remote, grant: None })
        }
    }
}

async fn refuse_connection(
    state: &ServerState,
    mut transport: Transport,
    error: Error,
) -> Result<(), HandshakeError> {
    state.count_refused_handshake();
    write_message(&mut transport, &HelloReply::Err(error.clone())).await?;
    transport.shutdown().await?;
    // Closing a socket with unread input resets it, and a reset can discard the reply.
    tokio::io::copy(&mut transport, &mut tokio::io::sink()).await.ok();
    Err(error.into())
}
