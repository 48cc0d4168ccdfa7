//! Keeps a server from converting its data directory beside servers from before release 0.2.0.

use std::sync::Arc;

use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::handshake::Caller;
use tokio::task::JoinSet;

use crate::error::ServerError;
use crate::net::dialer::call_server;
use crate::net::handshake::HANDSHAKE_TIMEOUT;
use crate::state::ServerState;

/// Fails if a server without cluster versions runs at one of `addresses`, unless it belongs to another
/// cluster.
pub(super) async fn check_earlier_releases(
    state: &Arc<ServerState>,
    addresses: impl Iterator<Item = &String>,
) -> Result<(), ServerError> {
    let others = addresses.filter(|address| **address != state.info.address);
    let mut tasks = JoinSet::from_iter(others.cloned().map(|address| {
        // Such a server refuses a probe, but tells a client its identity.
        let (state, caller) = (Arc::clone(state), Caller::Client { token: String::new() });
        async move { call_server(&state, &address, caller, HANDSHAKE_TIMEOUT).await }
    }));
    while let Some(joined) = tasks.join_next().await {
        if let Ok((_, remote)) = joined.expect("a panic aborts the process")
            && remote.versions.active < ClusterVersion::FIRST
            && remote.cluster == state.get_cluster()
        {
            return Err(ServerError::EarlierRelease(remote.info.id, remote.info.address));
        }
    }
    Ok(())
}
