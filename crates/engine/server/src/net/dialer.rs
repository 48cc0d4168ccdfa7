//! Opens connections to peers and seeds.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use stampede_client::socket::connect_socket;
use stampede_credentials::Credentials;
use stampede_protocol::handshake::{Caller, Hello, Probe, ServerIdentity, decode_hello_reply};
use stampede_protocol::id::ServerId;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::either::Either;

use super::Remote;
use super::duplicate_id::{register_peer, stop_if_duplicate};
use super::handshake::{
    HANDSHAKE_TIMEOUT, HandshakeError, Transport, check_peer, convert_to_stream,
    create_invalid_request, read_body, write_message,
};
use super::plain_stream::PlainStream;
use super::tls::connect_tls;
use crate::error::ServerError;
use crate::state::ServerState;
use crate::worker::Message;

/// A new attempt sends its first SYN sooner than the kernel retransmits for a second time.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_PEER_RETRY_DELAY: Duration = Duration::from_millis(250);
pub(super) const MAX_SEED_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Earlier failures are expected while the servers of a cluster start.
const SEED_WARNING_FAILURE_COUNT: u32 = 12;

/// A server has this many dials in progress, not counting those older than [`DIAL_PERMIT_TIMEOUT`].
const MAX_DIAL_COUNT: usize = 32;
const DIAL_PERMIT_TIMEOUT: Duration = Duration::from_millis(25);

/// Spreads the dials of a server that needs hundreds of connections at once.
pub(crate) struct DialLimiter(Semaphore);

impl Default for DialLimiter {
    fn default() -> Self {
        Self(Semaphore::new(MAX_DIAL_COUNT))
    }
}

impl DialLimiter {
    /// Runs `dial` in its turn. An unresponsive peer delays the other dials only briefly.
    pub(super) async fn run_dial<T>(&self, dial: impl Future<Output = T>) -> T {
        let mut dial = std::pin::pin!(dial);
        let permit = self.0.acquire().await;
        if let Ok(result) = timeout(DIAL_PERMIT_TIMEOUT, &mut dial).await {
            return result;
        }
        drop(permit);
        dial.await
    }
}

/// A worker's request for a connection to a peer.
pub(crate) struct DialRequest {
    pub worker_index: u16,
    pub server: ServerId,
    pub address: String,
    /// The number of attempts that have failed since the last success.
    pub failure_count: u32,
}

/// Makes one attempt after a backoff, and sends the result to the worker.
pub(crate) async fn dial_peer(state: Arc<ServerState>, request: DialRequest) {
    let DialRequest { worker_index, server, address, failure_count } = request;
    wait_for_backoff(failure_count, MAX_PEER_RETRY_DELAY).await;
    let dial = exchange_hello(&state, &address, worker_index, Some(server));
    let start_time = std::time::Instant::now();
    let result = state.dial_limiter.run_dial(dial).await;
    if let Err(HandshakeError::Io(error)) = &result
        && error.kind() == io::ErrorKind::ConnectionRefused
    {
        state.peer_incarnations.record_refused_dial(server, &address, start_time);
    }
    if let Err(error) = async { assign_peer(&state, worker_index, result?).await }.await {
        if failure_count == 0 && worker_index == 0 {
            tracing::warn!(%server, address, %error, "cannot connect to peer");
        }
        state.send_message(worker_index, Message::DialFailed(server));
    }
}

/// Introduces this server to each seed once. Fails if most other seeds are incompatible before any
/// server has accepted this one, because it then has the wrong data directory or durability.
pub(super) async fn contact_seeds(
    state: Arc<ServerState>,
    mut seeds: Vec<String>,
) -> Result<(), ServerError> {
    seeds.retain(|seed| *seed != state.info.address);
    let (mut seed_count, mut incompatible_count) = (seeds.len(), 0);
    let mut tasks: JoinSet<_> =
        seeds.into_iter().map(|seed| contact_seed(Arc::clone(&state), seed)).collect();
    while let Some(Ok(outcome)) = tasks.join_next().await {
        match outcome {
            SeedOutcome::Accepted => {}
            SeedOutcome::Ignored => seed_count -= 1,
            SeedOutcome::Incompatible(error) => {
                incompatible_count += 1;
                if 2 * incompatible_count > seed_count && state.lock_peer_addresses().is_empty() {
                    return Err(error);
                }
            }
        }
    }
    Ok(())
}

enum SeedOutcome {
    Accepted,
    /// The address leads to this process, or to a cluster with another name than the expected one.
    Ignored,
    Incompatible(ServerError),
}

/// Returns the difference between `local` and `remote` that only a restart of one can remove.
pub(super) fn find_incompatibility(
    local: &ServerIdentity,
    remote: &ServerIdentity,
) -> Option<ServerError> {
    match (local.cluster.zip(remote.cluster), local.durability, remote.durability) {
        (Some((local, remote)), ..) if local != remote => {
            Some(ServerError::ForeignCluster { local: local.id, remote: remote.id })
        }
        (_, local, remote) => {
            (local != remote).then_some(ServerError::MixedDurability { local, remote })
        }
    }
}

async fn contact_seed(state: Arc<ServerState>, seed: String) -> SeedOutcome {
    let mut failure_count = 0;
    loop {
        wait_for_backoff(failure_count, MAX_SEED_RETRY_DELAY).await;
        let result = exchange_hello(&state, &seed, 0, None).await;
        if let Ok((_, remote)) = &result {
            if remote.incarnation == state.incarnation {
                return SeedOutcome::Ignored;
            }
            if let Err(error) = remote.check_cluster_name(state.options.seeds.cluster_name) {
                tracing::warn!(seed, error = error.message, "ignoring seed");
                return SeedOutcome::Ignored;
            }
            if let Some(error) = find_incompatibility(&state.get_identity(), remote) {
                tracing::warn!(seed, %error, "seed is incompatible with this server");
                return SeedOutcome::Incompatible(error);
            }
        }
        let Err(error) = async { assign_peer(&state, 0, result?).await }.await else {
            return SeedOutcome::Accepted;
        };
        failure_count = failure_count.saturating_add(1);
        if failure_count == SEED_WARNING_FAILURE_COUNT {
            tracing::warn!(seed, %error, "cannot join through seed; retrying");
        }
    }
}

pub(super) async fn wait_for_backoff(failure_count: u32, max_delay: Duration) {
    if let Some(exponent) = failure_count.checked_sub(1) {
        sleep(MIN_RETRY_DELAY.saturating_mul(2_u32.saturating_pow(exponent)).min(max_delay)).await;
    }
}

pub(super) async fn assign_peer(
    state: &ServerState,
    worker_index: u16,
    (transport, identity): (Transport, ServerIdentity),
) -> Result<(), HandshakeError> {
    identity.check_cluster_name(state.options.seeds.cluster_name)?;
    check_peer(&state.get_identity(), &identity)?;
    register_peer(state, &identity).await?;
    let remote = Remote::Peer { identity, is_outbound: true, is_send_target: true };
    state.assign_connection(Some(worker_index), convert_to_stream(transport, true)?, remote);
    Ok(())
}

pub(super) async fn exchange_hello(
    state: &ServerState,
    address: &str,
    worker_index: u16,
    expected_server: Option<ServerId>,
) -> Result<(Transport, ServerIdentity), HandshakeError> {
    let caller = Caller::Peer { identity: state.get_identity(), worker_index, expected_server };
    call_server(state, address, caller, HANDSHAKE_TIMEOUT).await
}

/// Returns who answers `probe` at `address` within `time_limit`.
pub(super) async fn send_probe(
    state: &ServerState,
    address: &str,
    probe: Probe,
    time_limit: Duration,
) -> Result<ServerIdentity, HandshakeError> {
    Ok(call_server(state, address, Caller::Probe(probe), time_limit).await?.1)
}

pub(super) async fn call_server(
    state: &ServerState,
    address: &str,
    caller: Caller,
    time_limit: Duration,
) -> Result<(Transport, ServerIdentity), HandshakeError> {
    let tls = state.credentials.as_deref().map(Credentials::get_peer_tls_config);
    let result = timeout(time_limit, connect_as(caller, address, tls, true)).await;
    result.map_err(io::Error::from)?.inspect_err(|error| stop_if_duplicate(state, error))
}

/// Connects to `address`, with TLS if `tls` is set, introduces `caller`, and returns who answered.
pub(super) async fn connect_as(
    caller: Caller,
    address: &str,
    tls: Option<Arc<rustls::ClientConfig>>,
    offers_checksums: bool,
) -> Result<(Transport, ServerIdentity), HandshakeError> {
    let socket = connect_socket(address, CONNECT_TIMEOUT).await?;
    let transport = match tls {
        Some(tls) => Either::Right(connect_tls(tls, socket).await?),
        None => Either::Left(PlainStream { socket, has_checksums: offers_checksums }),
    };
    introduce_caller(caller, transport).await
}

/// Sends the `Hello` of `caller` on `transport`, and returns who answered.
pub(super) async fn introduce_caller(
    caller: Caller,
    mut transport: Transport,
) -> Result<(Transport, ServerIdentity), HandshakeError> {
    write_message(&mut transport, &Hello::new(caller)).await?;
    let body = read_body(&mut transport).await?;
    let reply = decode_hello_reply(&body).map_err(create_invalid_request)?;
    Ok((transport, reply?))
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn dials_start_in_groups_even_if_none_is_answered() {
        let (limiter, origin) = (Arc::new(DialLimiter::default()), Instant::now());
        let dial = move || async move {
            let start = origin.elapsed();
            sleep(CONNECT_TIMEOUT).await;
            start
        };
        let tasks: JoinSet<_> = std::iter::repeat_n(limiter, 3 * MAX_DIAL_COUNT)
            .map(|limiter| async move { limiter.run_dial(dial()).await })
            .collect();
        let mut starts = tasks.join_all().await;
        starts.sort_unstable();
        let expected = [0, 1, 2].map(|group| [DIAL_PERMIT_TIMEOUT * group; MAX_DIAL_COUNT]);
        assert_eq!(starts, expected.concat());
    }
}
