//! The connections from `stampede proxy`. Each of their channels is a client connection of its own,
//! with the access of the token that opened the proxy's.

use rustc_hash::FxHashMap;
use stampede_protocol::channel::{ChannelEvent, ChannelId};
use stampede_protocol::frame::write_frame;
use stampede_protocol::handshake::create_hello_reply;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;
use stampede_worker::{ClientHandle, Origin};

use super::connections::{ConnectionId, Connections, ReadQueue, Readiness};
use crate::net::{SharedMultiplexer, Stream};
use crate::state::ServerState;

/// What one turn reads from one proxy. The clients' budgets apply when their channels are read.
const READ_BYTES: usize = 256 << 10;
/// A worker with this many connections refuses further channels, which no descriptor limit bounds.
const MAX_CONNECTION_COUNT: usize = 1 << 16;
/// The capacity that the output of one proxy keeps between turns.
const MAX_IDLE_CAPACITY: usize = 64 << 10;

/// The proxies of one worker.
#[derive(Default)]
pub(super) struct Multiplexers {
    by_connection: FxHashMap<ConnectionId, SharedMultiplexer>,
    /// What one read has changed, with the connection of each channel unless that read has opened it.
    events: Vec<(ChannelId, Option<ConnectionId>, ChannelEvent)>,
}

impl Multiplexers {
    pub fn add_connection(&mut self, id: ConnectionId) {
        self.by_connection.insert(id, SharedMultiplexer::default());
    }

    /// Closes the channels of the connection `id`, which has ended, if it has any.
    pub fn close_channels(&mut self, id: ConnectionId, connections: &mut Connections) {
        let Some(multiplexer) = self.by_connection.remove(&id) else { return };
        let owners = Vec::from_iter(multiplexer.lock().iterate_owners().flatten().copied());
        owners.into_iter().for_each(|owner| connections.close(owner));
    }

    /// Reads each proxy once, which makes its channels readable like the sockets of clients.
    pub fn receive_frames(
        &mut self,
        connections: &mut Connections,
        state: &ServerState,
        now: Timestamp,
    ) {
        for _ in 0..connections.get_queue_length(ReadQueue::Multiplexers) {
            let mut source = None;
            connections.read_next(ReadQueue::Multiplexers, READ_BYTES, now, |origin, _, input| {
                let Origin::Client(proxy) = origin else { unreachable!("a proxy is a client") };
                let multiplexer = &self.by_connection[&proxy.connection_id];
                source = Some((proxy, multiplexer));
                multiplexer
                    .lock()
                    .handle_frames(input, |id, &owner, event| self.events.push((id, owner, event)))
            });
            let Some((proxy, multiplexer)) = source else { continue };
            let mut opened = std::collections::BTreeMap::new();
            for (id, owner, event) in self.events.drain(..) {
                if event == ChannelEvent::Opened {
                    let stream = Stream::from_channel(multiplexer.clone(), id);
                    let owner = accept_channel(stream, proxy, connections, state);
                    multiplexer.lock().set_owner(id, owner);
                    opened.insert(id, owner);
                } else if let Some(owner) = owner.or_else(|| *opened.get(&id)?) {
                    let readiness = Readiness {
                        is_readable: event == ChannelEvent::Readable,
                        is_writable: event == ChannelEvent::Writable,
                        is_read_closed: event == ChannelEvent::Closed,
                    };
                    connections.handle_readiness(owner, readiness, now);
                }
            }
        }
    }

    /// Sends what the turn has written to the channels, with one write for each proxy.
    pub fn send_frames(&mut self, connections: &mut Connections) {
        for (&id, multiplexer) in &self.by_connection {
            let output = &mut multiplexer.lock().output;
            if !output.is_empty() {
                connections.send(id, output);
                output.clear();
                output.shrink_to(MAX_IDLE_CAPACITY);
            }
        }
    }
}

/// Makes `stream`, a channel of `proxy`, a client connection, or closes it at the limit.
fn accept_channel(
    stream: Stream,
    proxy: ClientHandle,
    connections: &mut Connections,
    state: &ServerState,
) -> Option<ConnectionId> {
    if connections.count_connections() >= MAX_CONNECTION_COUNT {
        state.count_refused_handshake();
        return None;
    }
    let connection_id = connections.allocate_id();
    let origin = Origin::Client(ClientHandle { connection_id, ..proxy });
    connections.insert(connection_id, stream, origin, ReadQueue::Clients, state.read_clock());
    let mut reply = Vec::new();
    write_frame(&mut reply, PartitionId::NONE, &create_hello_reply(&state.get_identity()));
    connections.send(connection_id, &reply);
    Some(connection_id)
}
