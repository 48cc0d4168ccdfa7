//! Forwards the connection of a client that cannot reach one of this server's peers.
//!
//! The peer sees an ordinary client with the same access. The copy runs on the control thread, so it
//! delays no worker, and a slow reader at either end slows only its own connection.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stampede_credentials::Credentials;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::handshake::{Caller, ServerIdentity};
use stampede_protocol::id::ServerId;
use tokio::io::copy_bidirectional_with_sizes;

use super::callback::request_callback;
use super::dialer::{connect_as, introduce_caller};
use super::handshake::{Transport, configure_transport};
use crate::state::ServerState;

const BUFFER_BYTES: usize = 64 << 10;
/// A dial that takes longer than this is accompanied by a request for a callback.
const CALLBACK_DELAY: Duration = Duration::from_millis(30);

/// Connects to the peer `target` as `caller`. The address is only what a peer once
/// announced, so no byte of the client may reach it before it has answered as `target`.
pub(super) async fn connect_target(
    state: &ServerState,
    target: ServerId,
    caller: Caller,
) -> Result<(Transport, ServerIdentity), Error> {
    let create_error = |cause: &str| {
        let message =
            format!("server {} cannot be a proxy for server {target}: {cause}", state.info.id);
        Error::new(ErrorCode::Unavailable, message)
    };
    let address = state.lock_peer_addresses().get(&target).cloned();
    let address = address.ok_or_else(|| create_error("that server is not one of its peers"))?;
    let tls = state.credentials.as_deref().map(match caller {
        Caller::Gateway => Credentials::get_peer_tls_config,
        _ => Credentials::get_client_tls_config,
    });
    let mut dial = std::pin::pin!(connect_as(caller.clone(), &address, tls));
    let mut callback = std::pin::pin!(async {
        tokio::time::sleep(CALLBACK_DELAY).await;
        Some(introduce_caller(caller, request_callback(state, target).await?).await)
    });
    let result = tokio::select! {
        result = &mut dial => if result.is_ok() { result } else { callback.await.unwrap_or(result) },
        result = &mut callback => match result {
            Some(result) => result,
            None => dial.await,
        },
    };
    let (transport, identity) = result.map_err(|error| create_error(&error.to_string()))?;
    if identity.info.id != target {
        return Err(create_error(&format!("server {} has its address", identity.info.id)));
    }
    Ok((transport, identity))
}

/// Copies bytes in both directions until the connection ends.
pub(super) async fn forward_bytes(
    state: Arc<ServerState>,
    mut client: Transport,
    mut target: Transport,
) -> io::Result<()> {
    configure_transport(&client, false)?;
    configure_transport(&target, false)?;
    state.proxy_count.fetch_add(1, Ordering::Relaxed);
    let result =
        copy_bidirectional_with_sizes(&mut client, &mut target, BUFFER_BYTES, BUFFER_BYTES).await;
    state.proxy_count.fetch_sub(1, Ordering::Relaxed);
    result.map(drop)
}
