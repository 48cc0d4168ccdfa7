//! The heartbeat thread, and its connections.

use std::io;
use std::sync::{Arc, mpsc};

use stampede_protocol::handshake::{Caller, Probe, ServerIdentity};
use stampede_protocol::id::ServerId;
use stampede_protocol::membership::Member;
use stampede_protocol::time::Timestamp;
use stampede_worker::{HeartbeatIo, HeartbeatMonitor, Worker};

use super::connection_timing::read_timing;
use super::dialer::call_server;
use super::handshake::{
    HANDSHAKE_TIMEOUT, HandshakeError, Transport, check_peer, convert_to_stream,
};
use super::{Stream, StreamBuffers};
use crate::state::ServerState;
use crate::thread::spawn_thread;

/// Any byte is a heartbeat.
const HEARTBEAT: &[u8] = &[0];
const READ_BYTES: usize = 16 << 10;

/// A connection whose handshake is complete, and the process at its other end.
pub(crate) type HeartbeatConnection = (Member, Stream);

/// Starts the heartbeat thread of `workers`, which runs until the process exits.
pub(crate) fn spawn_heartbeat_thread(
    state: &Arc<ServerState>,
    workers: &[Worker],
    connections: mpsc::Receiver<HeartbeatConnection>,
) -> io::Result<()> {
    let handles =
        workers.iter().map(|worker| worker.get_environment().peers.get_heartbeat_handle());
    let mut monitor =
        HeartbeatMonitor::new(state.info.id, state.options.settings.clone(), handles.collect());
    let mut io = SocketIo { state: Arc::clone(state), buffers: StreamBuffers::default() };
    let run_loop = move || {
        loop {
            for (member, stream) in connections.try_iter() {
                monitor.add_connection(member, stream);
            }
            let deadline = monitor.exchange_heartbeats(io.state.read_clock(), &mut io);
            std::thread::sleep(deadline - io.state.read_clock());
        }
    };
    spawn_thread::<()>("heartbeat".to_owned(), run_loop).map(drop)
}

/// Passes the connection to the compatible server `peer` to the heartbeat thread.
pub(super) fn assign_heartbeat_connection(
    state: &ServerState,
    transport: Transport,
    peer: &ServerIdentity,
) -> Result<(), HandshakeError> {
    check_peer(&state.get_identity(), peer)?;
    let member = Member { server: peer.info.id, incarnation: peer.incarnation };
    state.heartbeat_connections.send((member, convert_to_stream(transport, true)?)).ok();
    Ok(())
}

struct SocketIo {
    state: Arc<ServerState>,
    buffers: StreamBuffers,
}

impl HeartbeatIo for SocketIo {
    type Connection = Stream;

    fn start_dial(&mut self, server: ServerId) {
        let state = Arc::clone(&self.state);
        let Some(address) = state.lock_peer_addresses().get(&server).cloned() else { return };
        self.state.runtime.spawn(async move {
            let dial = async {
                let caller = Caller::Probe(Probe::Heartbeats(state.get_identity()));
                let (transport, peer) =
                    call_server(&state, &address, caller, HANDSHAKE_TIMEOUT).await?;
                assign_heartbeat_connection(&state, transport, &peer)
            };
            if let Err(error) = state.dial_limiter.run_dial(dial).await {
                tracing::debug!(%server, address, %error, "cannot open the heartbeat connection");
            }
        });
    }

    fn send_heartbeat(&mut self, stream: &mut Stream) {
        // The next read reports an error.
        if stream.flush().is_ok() && stream.get_output_bytes() == 0 {
            stream.send(&mut self.buffers, HEARTBEAT).ok();
        }
    }

    fn receive_heartbeats(&mut self, stream: &mut Stream) -> io::Result<Option<Timestamp>> {
        let result = stream.receive(&mut self.buffers, READ_BYTES, |input| Ok(input.len()));
        let byte_count = result.map_err(io::Error::other)?;
        let socket = stream.get_socket().filter(|_| byte_count > 0);
        let timing = socket.map(|socket| read_timing(socket)).transpose()?;
        Ok(timing.map(|timing| self.state.read_clock() - timing.input_age))
    }

    fn wake_worker(&mut self, worker_index: usize) {
        self.state.workers[worker_index].mailbox.wake_receiver();
    }
}
