//! Keeps two processes from running with one server id.
//!
//! A new incarnation is usually a restart. To tell that from a duplicate, a server that meets it asks
//! who answers at the address that it knows for the id.

use std::io::ErrorKind;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stampede_client::socket::connect_socket;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::handshake::{Probe, ServerIdentity};
use stampede_protocol::id::{Incarnation, ServerId};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::dialer::send_probe;
use super::handshake::HandshakeError;
use crate::error::ServerError;
use crate::state::ServerState;
use crate::worker::Message;

/// A process whose port accepts no connection within this time loses its id.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A process that a server has known for less than this time may be unknown to other servers, which
/// may have accepted its duplicate. All of them then choose the higher incarnation.
const SIMULTANEOUS_JOIN_WINDOW: Duration = Duration::from_secs(5);
/// The code of the refusal. No other refusal of a handshake has it.
const DUPLICATE_ID_CODE: ErrorCode = ErrorCode::Conflict;

#[derive(Clone)]
struct KnownProcess {
    incarnation: Incarnation,
    address: String,
    accepted_at: Instant,
    last_handshake_at: Instant,
    /// Whether `address` has refused a connection since `last_handshake_at`. A paused process does not.
    was_port_closed: bool,
}

/// The process of each peer in its last accepted handshake.
#[derive(Default)]
pub(crate) struct PeerIncarnations(Mutex<FxHashMap<ServerId, KnownProcess>>);

impl PeerIncarnations {
    fn get_process(&self, server: ServerId) -> Option<KnownProcess> {
        self.lock_map().get(&server).cloned()
    }

    /// Records that `address` has refused a dial of `server` that began at `start_time`.
    pub(super) fn record_refused_dial(&self, server: ServerId, address: &str, start_time: Instant) {
        if let Some(known) = self.lock_map().get_mut(&server) {
            known.was_port_closed |=
                known.address == address && known.last_handshake_at < start_time;
        }
    }

    /// Records a handshake of `peer`, if it is the known process of its id.
    fn record_handshake(&self, peer: &ServerIdentity) {
        if let Some(known) = self.lock_map().get_mut(&peer.info.id)
            && known.incarnation == peer.incarnation
        {
            (known.last_handshake_at, known.was_port_closed) = (Instant::now(), false);
        }
    }

    /// Records `peer`. Returns false if a third process has replaced `expected` meanwhile.
    fn replace_process(&self, expected: Option<&KnownProcess>, peer: &ServerIdentity) -> bool {
        let mut map = self.lock_map();
        let is_unchanged = map.get(&peer.info.id).map(|known| known.incarnation)
            == expected.map(|known| known.incarnation);
        if is_unchanged {
            let (incarnation, address) = (peer.incarnation, peer.info.address.clone());
            let accepted_at = Instant::now();
            map.insert(
                peer.info.id,
                KnownProcess {
                    incarnation,
                    address,
                    accepted_at,
                    last_handshake_at: accepted_at,
                    was_port_closed: false,
                },
            );
        }
        is_unchanged
    }

    fn lock_map(&self) -> MutexGuard<'_, FxHashMap<ServerId, KnownProcess>> {
        self.0.lock().expect("a panic aborts the process")
    }
}

/// Fails if another process of this cluster runs with the id of `caller`, which is about to join.
pub(super) async fn check_unique_id(
    state: &ServerState,
    caller: &ServerIdentity,
) -> Result<(), Error> {
    let cluster = state.get_cluster();
    let is_foreign = caller.cluster.is_some() && caller.cluster != cluster;
    if !state.join.has_started() || cluster.is_none() || is_foreign {
        return Ok(());
    }
    let known = state.peer_incarnations.get_process(caller.info.id);
    let owner = find_other_owner(state, caller, known.as_ref()).await?;
    owner.map_or(Ok(()), |owner| Err(create_refusal(&owner)))
}

/// Makes `peer` the process of its id. If another one runs with that id, one of the two is stopped.
pub(super) async fn register_peer(state: &ServerState, peer: &ServerIdentity) -> Result<(), Error> {
    loop {
        let known = state.peer_incarnations.get_process(peer.info.id);
        if known.as_ref().is_some_and(|known| known.incarnation == peer.incarnation) {
            state.peer_incarnations.record_handshake(peer);
            return Ok(());
        }
        if let Some(owner) = find_other_owner(state, peer, known.as_ref()).await? {
            let is_simultaneous = (known.as_ref())
                .is_some_and(|known| known.accepted_at.elapsed() < SIMULTANEOUS_JOIN_WINDOW);
            if !is_simultaneous || owner.incarnation.0 > peer.incarnation.0 {
                stop_duplicate(state, peer, &owner).await;
                return Err(create_refusal(&owner));
            }
            stop_duplicate(state, &owner, peer).await;
        }
        if state.peer_incarnations.replace_process(known.as_ref(), peer) {
            return Ok(());
        }
    }
}

fn create_refusal(owner: &ServerIdentity) -> Error {
    let (id, address) = (owner.info.id, &owner.info.address);
    Error::new(DUPLICATE_ID_CODE, format!("a server with id {id} is running at {address}"))
}

/// If the notice is lost, `duplicate` is refused in its next handshake.
async fn stop_duplicate(state: &ServerState, duplicate: &ServerIdentity, owner: &ServerIdentity) {
    let reason = create_refusal(owner).message;
    let probe = Probe::StopDuplicate { incarnation: duplicate.incarnation, reason };
    send_probe(state, &duplicate.info.address, probe, PROBE_TIMEOUT).await.ok();
}

/// Returns the other process that answers with the id of `caller` at the known address of that id.
/// Fails while a process there accepts connections without answering, as a paused one does, unless
/// the port was closed in between: the listener is then another program.
async fn find_other_owner(
    state: &ServerState,
    caller: &ServerIdentity,
    known: Option<&KnownProcess>,
) -> Result<Option<ServerIdentity>, Error> {
    let id = caller.info.id;
    let is_other_owner = |owner: &ServerIdentity| {
        let is_known = known.is_some_and(|known| known.incarnation == owner.incarnation);
        owner.info.id == id
            && owner.incarnation != caller.incarnation
            && (is_known || owner.cluster == state.get_cluster())
    };
    if id == state.info.id {
        return Ok(Some(state.get_identity()).filter(is_other_owner));
    }
    let address = match known {
        Some(known) => Some(known.address.clone()),
        None => find_routed_address(state, id).await.filter(|found| *found != caller.info.address),
    };
    let Some(address) = address else { return Ok(None) };
    match send_probe(state, &address, Probe::Identify, PROBE_TIMEOUT).await {
        Err(HandshakeError::Io(error))
            if error.kind() == ErrorKind::TimedOut
                && known.is_some_and(|known| !known.was_port_closed)
                && address != caller.info.address
                && is_port_open(&address).await =>
        {
            let message =
                format!("server {id} at {address} accepts connections but does not answer");
            Err(Error::new(ErrorCode::Unavailable, message))
        }
        result => Ok(result.ok().filter(is_other_owner)),
    }
}

async fn is_port_open(address: &str) -> bool {
    matches!(timeout(PROBE_TIMEOUT, connect_socket(address, PROBE_TIMEOUT)).await, Ok(Ok(_)))
}

async fn find_routed_address(state: &ServerState, id: ServerId) -> Option<String> {
    let (sender, receiver) = oneshot::channel();
    state.send_message(0, Message::FindAddress(id, sender));
    timeout(PROBE_TIMEOUT, receiver).await.ok()?.ok()?
}

/// Stops this server if `error` says that it is a duplicate.
pub(super) fn stop_if_duplicate(state: &ServerState, error: &HandshakeError) {
    if let HandshakeError::Refused(error) = error
        && error.code == DUPLICATE_ID_CODE
    {
        state.report_failure(ServerError::DuplicateId(error.message.clone()));
    }
}
