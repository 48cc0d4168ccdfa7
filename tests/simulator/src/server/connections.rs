//! The connections of one simulated worker.

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_protocol::handshake::ServerIdentity;
use stampede_protocol::id::ServerId;
use stampede_protocol::membership::Member;
use stampede_protocol::principal::Principal;
use stampede_protocol::time::Timestamp;
use stampede_worker::{ClientHandle, Origin, Worker};

use crate::message::{Node, count_transaction_bytes};
use crate::network::{Io, Packet, Socket};

/// The longest wait for a handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);

/// A connection to a peer whose handshake is in progress.
struct Dial {
    socket: Socket,
    deadline: Timestamp,
    queued_bytes: Vec<u8>,
}

/// A connection whose handshake is complete.
struct Connection {
    origin: Origin,
    /// The start of an incomplete frame.
    input: Vec<u8>,
}

pub(super) struct Connections {
    server: ServerId,
    worker_index: u16,
    connections: BTreeMap<Socket, Connection>,
    dials: BTreeMap<ServerId, Dial>,
    /// Maps each of the two sockets of a proxied connection to the other.
    pub proxied_sockets: BTreeMap<Socket, Socket>,
    /// The size of the received frames that carry transactions.
    pub transaction_bytes: u64,
}

impl Connections {
    pub fn new(server: ServerId, worker_index: u16) -> Self {
        Self {
            server,
            worker_index,
            connections: BTreeMap::new(),
            dials: BTreeMap::new(),
            proxied_sockets: BTreeMap::new(),
            transaction_bytes: 0,
        }
    }

    /// Returns whether the worker has dialed or accepted `socket`.
    pub fn has_socket(&self, socket: Socket) -> bool {
        self.connections.contains_key(&socket)
            || self.proxied_sockets.contains_key(&socket)
            || self.find_dial(socket).is_some()
    }

    /// Sends `bytes` unless `socket` is closed.
    pub fn send_to_client(&self, socket: Socket, bytes: Vec<u8>, io: &mut Io) {
        if self.connections.contains_key(&socket) {
            io.network.send_frames(socket, bytes, &mut io.scheduler);
        }
    }

    fn find_dial(&self, socket: Socket) -> Option<ServerId> {
        self.dials.iter().find_map(|(&peer, dial)| (dial.socket == socket).then_some(peer))
    }

    /// Returns the newest connection with `peer`, whichever side opened it.
    fn find_connection(&self, peer: ServerId) -> Option<Socket> {
        self.connections.iter().rev().find_map(|(&socket, connection)| match connection.origin {
            Origin::Peer(member) if member.server == peer => Some(socket),
            _ => None,
        })
    }

    /// Returns the number of data bytes in `packet`.
    pub fn handle_packet(
        &mut self,
        worker: &mut Worker,
        queue_delay: Duration,
        socket: Socket,
        packet: Packet,
        io: &mut Io,
    ) -> usize {
        if let Some(&other) = self.proxied_sockets.get(&socket) {
            self.forward_packet(socket, other, packet, io);
            return 0;
        }
        match packet {
            Packet::ProxyHello(target) => {
                let nodes = (Node::Server(self.server), Node::Server(target));
                let other = io.network.connect_proxy(nodes, &mut io.scheduler);
                self.proxied_sockets.extend([(socket, other), (other, socket)]);
            }
            Packet::ClientHello => {
                let client = io.network.get_node(socket.to_remote());
                let principal = *io.network.principals.get(&client).unwrap_or(&Principal::ADMIN);
                self.add_connection(socket, self.create_client_origin(socket, principal));
                Self::send_hello_reply(worker, socket, io);
            }
            // A server refuses too, so that the two meet again once either belongs to a cluster.
            Packet::PeerHello(identity, _)
                if identity.cluster.or(worker.get_identity().cluster).is_none() =>
            {
                io.network.close_socket(socket, &mut io.scheduler);
            }
            Packet::PeerHello(identity, _) => {
                self.add_peer_connection(worker, socket, &identity);
                Self::send_hello_reply(worker, socket, io);
            }
            Packet::HelloReply(identity) => {
                if let Some(dial) = self.find_dial(socket).and_then(|peer| self.dials.remove(&peer))
                {
                    self.add_peer_connection(worker, socket, &identity);
                    io.network.send_frames(socket, dial.queued_bytes, &mut io.scheduler);
                }
            }
            Packet::Data(bytes) => {
                self.handle_data(worker, queue_delay, socket, &bytes);
                return bytes.len();
            }
            Packet::HeartbeatHello(_) => unreachable!("the heartbeat thread receives it"),
            Packet::Reset => self.remove_connection(worker, socket),
        }
        0
    }

    fn forward_packet(&mut self, source: Socket, target: Socket, packet: Packet, io: &mut Io) {
        if matches!(packet, Packet::Reset) {
            self.proxied_sockets.retain(|socket, _| ![source, target].contains(socket));
            io.network.close_socket(target, &mut io.scheduler);
        } else {
            io.network.send_packet(target, packet, &mut io.scheduler);
        }
    }

    pub fn create_client_origin(&self, socket: Socket, principal: Principal) -> Origin {
        let worker_index = self.worker_index;
        Origin::Client(ClientHandle { worker_index, principal, connection_id: socket.0 })
    }

    fn send_hello_reply(worker: &Worker, socket: Socket, io: &mut Io) {
        let reply = Packet::HelloReply(Box::new(worker.get_identity()));
        io.network.send_packet(socket, reply, &mut io.scheduler);
    }

    fn add_connection(&mut self, socket: Socket, origin: Origin) {
        self.connections.insert(socket, Connection { origin, input: Vec::new() });
    }

    fn add_peer_connection(
        &mut self,
        worker: &mut Worker,
        socket: Socket,
        identity: &ServerIdentity,
    ) {
        let member = Member { server: identity.info.id, incarnation: identity.incarnation };
        self.add_connection(socket, Origin::Peer(member));
        worker.handle_peer_connected(identity);
    }

    fn handle_data(
        &mut self,
        worker: &mut Worker,
        queue_delay: Duration,
        socket: Socket,
        bytes: &[u8],
    ) {
        let Some(Connection { origin, input }) = self.connections.get_mut(&socket) else { return };
        input.extend_from_slice(bytes);
        let consumed =
            worker.handle_frames(*origin, queue_delay, input).expect("every frame is valid");
        self.transaction_bytes += match origin {
            Origin::Client(_) => consumed,
            Origin::Peer(_) => count_transaction_bytes(&input[..consumed]),
        } as u64;
        input.drain(..consumed);
    }

    fn remove_connection(&mut self, worker: &mut Worker, socket: Socket) {
        let peer = match self.connections.remove(&socket) {
            Some(Connection { origin: Origin::Peer(member), .. }) => Some(member.server),
            Some(Connection { origin: Origin::Client(client), .. }) => {
                return worker.handle_client_disconnected(client);
            }
            _ => self.find_dial(socket).inspect(|peer| drop(self.dials.remove(peer))),
        };
        if let Some(peer) = peer.filter(|&peer| self.find_connection(peer).is_none()) {
            worker.handle_peer_disconnected(peer);
        }
    }

    /// Sends `bytes` to `peer`, and connects if necessary. Returns the socket of a dial that has
    /// timed out.
    pub fn send_to_peer(
        &mut self,
        worker: &Worker,
        peer: ServerId,
        bytes: Vec<u8>,
        io: &mut Io,
    ) -> Option<Socket> {
        let now = io.scheduler.now;
        if let Some(socket) = self.find_connection(peer) {
            io.network.send_frames(socket, bytes, &mut io.scheduler);
            return None;
        }
        let dial = self.dials.entry(peer).or_insert_with(|| {
            let hello = Packet::PeerHello(Box::new(worker.get_identity()), self.worker_index);
            let nodes = (Node::Server(self.server), Node::Server(peer));
            let socket = io.network.connect(nodes, hello, &mut io.scheduler);
            Dial { socket, deadline: now + CONNECT_TIMEOUT, queued_bytes: Vec::new() }
        });
        dial.queued_bytes.extend(bytes);
        (now >= dial.deadline).then_some(dial.socket)
    }
}
