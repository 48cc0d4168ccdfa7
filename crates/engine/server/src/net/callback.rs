//! Connections to a peer that accepts none: asked over a connection that it has dialed, the peer
//! dials this server again, and treats the new connection as an accepted one.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use stampede_protocol::handshake::{Caller, Probe};
use stampede_protocol::id::ServerId;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::dialer::call_server;
use super::handshake::{HANDSHAKE_TIMEOUT, Transport};
use super::listener::admit_transport;
use crate::state::ServerState;
use crate::worker::Message;

const CALLBACK_TIMEOUT: Duration = Duration::from_millis(1500);
/// Further requests are dropped, and their clients try again.
const MAX_DIALED_COUNT: usize = 64;

/// The callbacks in progress, by their random ids.
#[derive(Default)]
pub(crate) struct Callbacks(Mutex<CallbackTable>);

#[derive(Default)]
struct CallbackTable {
    requested: FxHashMap<u64, oneshot::Sender<Transport>>,
    dialed: FxHashSet<u64>,
}

impl Callbacks {
    fn lock_table(&self) -> MutexGuard<'_, CallbackTable> {
        self.0.lock().expect("a panic aborts the process")
    }

    /// Passes `transport` to the request `callback_id`, or closes it if that has ended.
    pub(super) fn complete_request(&self, callback_id: u64, transport: Transport) {
        if let Some(sender) = self.lock_table().requested.remove(&callback_id) {
            sender.send(transport).ok();
        }
    }
}

/// Returns a connection on which `target` expects a `Hello`, unless it does not call back.
pub(super) async fn request_callback(state: &ServerState, target: ServerId) -> Option<Transport> {
    let (callback_id, (sender, transport)) = (rand::random(), oneshot::channel());
    {
        let requested = &mut state.callbacks.lock_table().requested;
        requested.retain(|_, sender| !sender.is_closed());
        requested.insert(callback_id, sender);
    }
    // Every worker asks, because the connections that this server has dialed may be blocked too.
    let (receipt, mut receipts) = mpsc::channel(1);
    state.broadcast_message(move || Message::RequestCallback(target, callback_id, receipt.clone()));
    let callback = async {
        receipts.recv().await?;
        transport.await.ok()
    };
    timeout(CALLBACK_TIMEOUT, callback).await.ok()?
}

/// Answers the request `callback_id` of the peer `requester`.
pub(crate) async fn dial_callback(state: Arc<ServerState>, requester: ServerId, callback_id: u64) {
    let Some(address) = state.lock_peer_addresses().get(&requester).cloned() else { return };
    {
        let dialed = &mut state.callbacks.lock_table().dialed;
        if dialed.len() >= MAX_DIALED_COUNT || !dialed.insert(callback_id) {
            return;
        }
    }
    let handshake = timeout(HANDSHAKE_TIMEOUT, async {
        let caller = Caller::Probe(Probe::Callback(callback_id));
        let (transport, _) = call_server(&state, &address, caller, HANDSHAKE_TIMEOUT).await?;
        admit_transport(&state, transport).await
    });
    if let Ok(Err(error)) = handshake.await {
        tracing::debug!(%requester, %error, "callback failed");
    }
    state.callbacks.lock_table().dialed.remove(&callback_id);
}
