//! Tests whether peers can connect to the advertised address of this server. Replication does not
//! show that, because it also works over the connections that this server has dialed.

use std::sync::Arc;
use std::time::Duration;

use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::handshake::{Probe, ServerIdentity};
use tokio::time::sleep;

use super::dialer::{send_probe, wait_for_backoff};
use super::handshake::{HANDSHAKE_TIMEOUT, HandshakeError};
use crate::state::ServerState;

const CHECK_INTERVAL: Duration = Duration::from_secs(3);
const PEER_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Below [`HANDSHAKE_TIMEOUT`], so that the caller receives the refusal.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// One refusal may be the fault of that peer or of one link.
const MIN_REFUSAL_COUNT: u32 = 2;

/// Maintains the reachability in [`ServerState::resources`]. After each failure it asks the next peer.
pub(crate) async fn monitor_reachability(state: Arc<ServerState>) {
    // Each check costs the peer two handshakes, so the servers of a large cluster must ask different peers.
    let mut peer_index = usize::from(state.incarnation.0 as u16);
    let (mut failure_count, mut refusal_count) = (0, 0);
    loop {
        let Some(address) = get_peer_address(&state, peer_index) else {
            sleep(PEER_POLL_INTERVAL).await;
            continue;
        };
        let probe = Probe::CheckAddress(state.get_identity());
        let Err(error) = send_probe(&state, &address, probe, HANDSHAKE_TIMEOUT).await else {
            record_reachability(&state, true);
            (failure_count, refusal_count) = (0, 0);
            sleep(CHECK_INTERVAL).await;
            continue;
        };
        if matches!(error, HandshakeError::Refused(_)) {
            refusal_count += 1;
            if refusal_count == MIN_REFUSAL_COUNT {
                record_reachability(&state, false);
                tracing::warn!(%error, "peers cannot connect; check --advertise-host and firewalls");
            }
        }
        peer_index += 1;
        failure_count += 1;
        wait_for_backoff(failure_count, CHECK_INTERVAL).await;
    }
}

fn record_reachability(state: &ServerState, is_reachable: bool) {
    let mut resources = state.lock_resources();
    (resources.is_address_confirmed, resources.is_unreachable) = (is_reachable, !is_reachable);
}

fn get_peer_address(state: &ServerState, peer_index: usize) -> Option<String> {
    let addresses = state.lock_peer_addresses();
    addresses.values().nth(peer_index.checked_rem(addresses.len())?).cloned()
}

/// Fails unless the process `caller` answers at its advertised address.
pub(super) async fn check_address(
    state: &ServerState,
    caller: &ServerIdentity,
) -> Result<(), Error> {
    let address = &caller.info.address;
    let cause = match send_probe(state, address, Probe::Identify, DIAL_TIMEOUT).await {
        Ok(identity) if identity.incarnation == caller.incarnation => return Ok(()),
        Ok(identity) => format!("another process answers, with id {}", identity.info.id),
        Err(error) => error.to_string(),
    };
    let message = format!("server {} cannot connect to {address}: {cause}", state.info.id);
    Err(Error::new(ErrorCode::Unavailable, message))
}
