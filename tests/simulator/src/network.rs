//! Connections that behave like TCP: ordered and reliable until they are reset.
//!
//! Each connection has its own delays, so packets of different connections pass each other. A
//! blocked link loses nothing: its packets arrive after it heals, as retransmissions would.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHashMap;
use stampede_protocol::frame::Frame;
use stampede_protocol::handshake::ServerIdentity;
use stampede_protocol::id::ServerId;
use stampede_protocol::membership::Member;
use stampede_protocol::principal::Principal;
use stampede_protocol::time::Timestamp;
use tracing::{Level, enabled, trace};

use crate::message::{Message, Node, Verdict, split_batches};
use crate::scheduler::{Event, Scheduler};
use crate::stalls::Stalls;
use crate::wall_clock::WallClock;

/// An interface pays the cost of this many packets at once, as a thread that is descheduled would.
const PACKET_BURST_COUNT: u32 = 24;
/// The longest wait for a retransmission after a link heals.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// The properties of every link.
#[derive(Clone, Copy, Debug)]
pub struct NetworkOptions {
    /// The least one-way delay.
    pub latency: Duration,
    /// The largest random addition to `latency`.
    pub jitter: Duration,
    /// The probability that a packet, and so all behind it, is late by up to `spike_latency`.
    pub spike_probability: f64,
    /// The largest delay of a late packet.
    pub spike_latency: Duration,
    /// The bandwidth from one node to another.
    pub bytes_per_second: u64,
    /// The mean time for which each packet occupies the interface of its sender, and of its receiver.
    pub packet_cost: Duration,
    /// A larger write arrives in several packets, so receivers see incomplete frames.
    pub max_packet_bytes: usize,
}

impl Default for NetworkOptions {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(200),
            jitter: Duration::from_micros(200),
            spike_probability: 0.0,
            spike_latency: Duration::ZERO,
            bytes_per_second: 1 << 30,
            packet_cost: Duration::ZERO,
            max_packet_bytes: 32 << 10,
        }
    }
}

/// One end of a connection. The connecting end has an even number, the accepting end the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Socket(pub u32);

impl Socket {
    pub fn to_remote(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// What a socket receives.
pub(crate) enum Packet {
    /// A client connects.
    ClientHello,
    /// A client connects, and asks for a proxy to this server.
    ProxyHello(ServerId),
    /// The worker with this index of another server connects.
    PeerHello(Box<ServerIdentity>, u16),
    /// The server accepted the connection.
    HelloReply(Box<ServerIdentity>),
    /// The heartbeat thread of this process connects, or accepts the connection.
    HeartbeatHello(Member),
    Data(Vec<u8>),
    /// The connection was refused, closed or reset.
    Reset,
}

struct SocketState {
    node: Node,
    is_open: bool,
    /// The packets in flight to this socket, with their arrival times.
    incoming: VecDeque<(Timestamp, Packet)>,
    /// When the socket's last packet, in either direction, leaves the interface of its node.
    queued_until: Timestamp,
}

/// The conditions from one node to another.
#[derive(Default)]
pub(crate) struct Link {
    pub is_blocked: bool,
    pub extra_latency: Duration,
    /// Added to [`NetworkOptions::jitter`].
    pub extra_jitter: Duration,
    /// Replaces [`NetworkOptions::bytes_per_second`].
    pub bytes_per_second: Option<u64>,
    busy_until: Timestamp,
}

/// The network interface of one node.
#[derive(Default)]
struct Interface {
    /// Until when it is busy with earlier packets.
    busy_until: Timestamp,
    sent_packet_count: u64,
}

type Filter = Box<dyn FnMut(&Message) -> Verdict>;

/// A frame that a filter kept.
struct HeldFrame {
    socket: Socket,
    bytes: Vec<u8>,
}

/// What the drivers of servers and clients act on.
pub(crate) struct Io {
    pub scheduler: Scheduler,
    pub network: Network,
    pub wall_clock: WallClock,
}

/// All connections and links.
pub(crate) struct Network {
    pub options: NetworkOptions,
    pub filter: Option<Filter>,
    /// The principals of the clients that are no administrators.
    pub principals: FxHashMap<Node, Principal>,
    sockets: Vec<SocketState>,
    links: FxHashMap<(Node, Node), Link>,
    interfaces: FxHashMap<Node, Interface>,
    pub stalls: Stalls,
    /// The bandwidth of each server's interface, for both directions together.
    pub server_bytes_per_second: u64,
    /// A packet costs this many times less while the previous one of its socket is still in the
    /// interface, because the two are handled together. A real interface so speeds up under load.
    pub coalescing_factor: u32,
    pub packet_count: u64,
    /// The nodes that neither send nor receive packets.
    powered_off: BTreeSet<Node>,
    /// The sockets whose next packet met a blocked link, and since when.
    stalled: BTreeMap<Socket, Timestamp>,
    held_frames: Vec<HeldFrame>,
    /// The sockets with which proxies have connected to their targets.
    proxy_sockets: BTreeSet<Socket>,
}

impl Network {
    pub fn new(options: NetworkOptions) -> Self {
        Self {
            options,
            filter: None,
            principals: FxHashMap::default(),
            sockets: Vec::new(),
            links: FxHashMap::default(),
            interfaces: FxHashMap::default(),
            stalls: Stalls::default(),
            server_bytes_per_second: u64::MAX,
            coalescing_factor: 1,
            packet_count: 0,
            powered_off: BTreeSet::new(),
            stalled: BTreeMap::new(),
            held_frames: Vec::new(),
            proxy_sockets: BTreeSet::new(),
        }
    }

    pub fn get_node(&self, socket: Socket) -> Node {
        self.sockets[socket.0 as usize].node
    }

    pub fn get_link(&mut self, source: Node, destination: Node) -> &mut Link {
        self.links.entry((source, destination)).or_default()
    }

    /// Opens a connection, sends `hello` on it and returns the socket of `source`.
    pub fn connect(
        &mut self,
        (source, destination): (Node, Node),
        hello: Packet,
        scheduler: &mut Scheduler,
    ) -> Socket {
        let socket = Socket(self.sockets.len() as u32);
        for node in [source, destination] {
            let (incoming, queued_until) = Default::default();
            self.sockets.push(SocketState { node, is_open: true, incoming, queued_until });
        }
        self.send_packet(socket, hello, scheduler);
        socket
    }

    /// Like [`Self::connect`], for the connection of a proxy to its target.
    pub fn connect_proxy(&mut self, nodes: (Node, Node), scheduler: &mut Scheduler) -> Socket {
        let socket = self.connect(nodes, Packet::ClientHello, scheduler);
        self.proxy_sockets.insert(socket);
        socket
    }

    /// Sends whole frames through the filter.
    pub fn send_frames(&mut self, socket: Socket, mut bytes: Vec<u8>, scheduler: &mut Scheduler) {
        // A filter takes all frames between two servers for peer messages.
        if (self.filter.is_some() || enabled!(Level::TRACE))
            && !self.proxy_sockets.contains(&socket.to_remote())
        {
            let delivered = self.filter_frames(socket, bytes.clone());
            // Split batches take longer to send, and a trace must not change the run.
            if self.filter.is_some() {
                bytes = delivered;
            }
        }
        self.send_bytes(socket, bytes, scheduler);
    }

    fn filter_frames(&mut self, socket: Socket, mut bytes: Vec<u8>) -> Vec<u8> {
        let (source, destination) = (self.get_node(socket), self.get_node(socket.to_remote()));
        if let (Node::Server(_), Node::Server(_)) = (source, destination) {
            bytes = split_batches(&bytes);
        }
        let mut input = &bytes[..];
        let mut output = Vec::new();
        while let Ok(Some(frame)) = Frame::split(&mut input, usize::MAX) {
            let message = Message::decode(source, destination, frame);
            let verdict = self.filter.as_mut().map_or(Verdict::Deliver, |filter| filter(&message));
            let Message { partition, body, .. } = &message;
            trace!("{verdict:?} {source} -> {destination} partition{partition} {body:?}");
            if matches!(verdict, Verdict::Deliver | Verdict::Duplicate) {
                output.extend_from_slice(frame.bytes);
            }
            if matches!(verdict, Verdict::Hold | Verdict::Duplicate) {
                self.held_frames.push(HeldFrame { socket, bytes: frame.bytes.to_vec() });
            }
        }
        output
    }

    fn send_bytes(&mut self, socket: Socket, bytes: Vec<u8>, scheduler: &mut Scheduler) {
        if bytes.len() > self.options.max_packet_bytes {
            for chunk in bytes.chunks(self.options.max_packet_bytes) {
                self.send_packet(socket, Packet::Data(chunk.to_vec()), scheduler);
            }
        } else if !bytes.is_empty() {
            self.send_packet(socket, Packet::Data(bytes), scheduler);
        }
    }

    pub fn get_held_count(&self) -> usize {
        self.held_frames.len()
    }

    /// Sends a copy of each held frame on its original connection.
    pub fn resend_held_frames(&mut self, scheduler: &mut Scheduler) {
        for index in 0..self.held_frames.len() {
            let HeldFrame { socket, bytes } = &self.held_frames[index];
            self.send_bytes(*socket, bytes.clone(), scheduler);
        }
    }

    pub fn clear_held_frames(&mut self) {
        self.held_frames.clear();
    }

    pub fn send_packet(&mut self, socket: Socket, packet: Packet, scheduler: &mut Scheduler) {
        if !self.sockets[socket.0 as usize].is_open {
            return;
        }
        let (options, remote) = (self.options, socket.to_remote());
        let link = self.get_link(self.get_node(socket), self.get_node(remote));
        let byte_count = if let Packet::Data(bytes) = &packet { bytes.len() as u64 } else { 0 };
        let bytes_per_second = link.bytes_per_second.unwrap_or(options.bytes_per_second);
        let transfer_time = Duration::from_micros(byte_count * 1_000_000 / bytes_per_second);
        link.busy_until = link.busy_until.max(scheduler.now) + transfer_time;
        let mut delay = options.latency + link.extra_latency;
        delay += scheduler.draw_duration(options.jitter + link.extra_jitter);
        if scheduler.rng.random_bool(options.spike_probability) {
            delay += scheduler.draw_duration(options.spike_latency);
        }
        let arrival = link.busy_until
            + delay
            + self.occupy_interface(socket, byte_count, scheduler)
            + self.occupy_interface(remote, byte_count, scheduler);
        self.packet_count += 1;
        self.interfaces.entry(self.get_node(socket)).or_default().sent_packet_count += 1;
        let incoming = &mut self.sockets[remote.0 as usize].incoming;
        if incoming.is_empty() {
            scheduler.schedule_event(arrival, Event::Arrival(remote));
        }
        incoming.push_back((arrival, packet));
    }

    /// Passes one packet of `socket` through its node's interface, and returns how long it queues there.
    fn occupy_interface(
        &mut self,
        socket: Socket,
        byte_count: u64,
        scheduler: &mut Scheduler,
    ) -> Duration {
        if self.options.packet_cost.is_zero() {
            return Duration::ZERO;
        }
        let SocketState { node, queued_until, .. } = &mut self.sockets[socket.0 as usize];
        let busy_until = &mut self.interfaces.entry(*node).or_default().busy_until;
        *busy_until = scheduler.now.max(*busy_until);
        let delay = *busy_until - scheduler.now;
        let is_coalesced = std::mem::replace(queued_until, *busy_until) > scheduler.now;
        let divisor = if is_coalesced { self.coalescing_factor } else { 1 };
        if scheduler.rng.random_ratio(1, PACKET_BURST_COUNT * divisor) {
            let cost = self.options.packet_cost * PACKET_BURST_COUNT;
            *busy_until = self.stalls.compute_finish_time(*node, *busy_until, cost);
        }
        if let Node::Server(_) = node {
            busy_until.0 += byte_count * 1_000_000 / self.server_bytes_per_second;
        }
        delay
    }

    pub fn count_sent_packets(&self, node: Node) -> u64 {
        self.interfaces.get(&node).map_or(0, |interface| interface.sent_packet_count)
    }

    /// Counts the open connections between two servers.
    pub fn count_peer_connections(&self) -> usize {
        let is_open_peer =
            |socket: &SocketState| socket.is_open && matches!(socket.node, Node::Server(_));
        self.sockets.chunks(2).filter(|ends| ends.iter().all(is_open_peer)).count()
    }

    /// Takes the packet of an [`Event::Arrival`], unless its link is blocked or `socket` is closed.
    pub fn receive_packet(&mut self, socket: Socket, scheduler: &mut Scheduler) -> Option<Packet> {
        if self.is_blocked(socket) {
            self.stalled.insert(socket, scheduler.now);
            return None;
        }
        let state = &mut self.sockets[socket.0 as usize];
        let (_, packet) = state.incoming.pop_front()?;
        if let Some(&(arrival, _)) = state.incoming.front() {
            scheduler.schedule_event(arrival, Event::Arrival(socket));
        }
        let was_open = state.is_open;
        state.is_open &= !matches!(packet, Packet::Reset);
        was_open.then_some(packet)
    }

    fn is_blocked(&self, socket: Socket) -> bool {
        let (source, destination) = (self.get_node(socket.to_remote()), self.get_node(socket));
        self.links.get(&(source, destination)).is_some_and(|link| link.is_blocked)
            || self.powered_off.contains(&source)
            || self.powered_off.contains(&destination)
    }

    /// Retransmits the stalled packets whose links work again.
    pub fn resume_stalled(&mut self, scheduler: &mut Scheduler) {
        for (socket, since) in std::mem::take(&mut self.stalled) {
            if self.is_blocked(socket) {
                self.stalled.insert(socket, since);
            } else {
                let delay =
                    scheduler.draw_duration(RETRANSMISSION_TIMEOUT.min(scheduler.now - since));
                scheduler.schedule_event(scheduler.now + delay, Event::Arrival(socket));
            }
        }
    }

    /// Restores every link. Nodes without power stay unreachable.
    pub fn heal_links(&mut self, scheduler: &mut Scheduler) {
        self.links.clear();
        self.resume_stalled(scheduler);
    }

    pub fn set_power(&mut self, node: Node, is_powered: bool, scheduler: &mut Scheduler) {
        if is_powered {
            self.powered_off.remove(&node);
            self.resume_stalled(scheduler);
        } else {
            self.powered_off.insert(node);
        }
    }

    /// Closes `socket`. The other end receives what was sent, and then a reset.
    pub fn close_socket(&mut self, socket: Socket, scheduler: &mut Scheduler) {
        self.send_packet(socket, Packet::Reset, scheduler);
        self.sockets[socket.0 as usize].is_open = false;
    }

    /// Discards a random suffix of the data in flight from `socket`.
    fn truncate_outgoing(&mut self, socket: Socket, scheduler: &mut Scheduler) {
        let incoming = &mut self.sockets[socket.to_remote().0 as usize].incoming;
        let kept_count = scheduler.rng.random_range(0..=incoming.len());
        for (_, packet) in incoming.iter_mut().skip(kept_count) {
            *packet = Packet::Reset;
        }
    }

    fn list_open_sockets(&self, node: Node) -> Vec<Socket> {
        let sockets = self.sockets.iter().zip(0..);
        let owned = sockets.filter(|(state, _)| state.is_open && state.node == node);
        owned.map(|(_, number)| Socket(number)).collect()
    }

    /// Closes the sockets of a process that exits. A crash may lose data in flight.
    pub fn close_all_sockets(&mut self, node: Node, is_crash: bool, scheduler: &mut Scheduler) {
        for socket in self.list_open_sockets(node) {
            if is_crash {
                self.truncate_outgoing(socket, scheduler);
            }
            self.close_socket(socket, scheduler);
        }
    }

    /// Resets each connection of `node` with `probability`, as a middlebox would.
    pub fn reset_connections(&mut self, node: Node, probability: f64, scheduler: &mut Scheduler) {
        for socket in self.list_open_sockets(node) {
            if scheduler.rng.random_bool(probability) {
                for end in [socket, socket.to_remote()] {
                    self.truncate_outgoing(end, scheduler);
                    self.send_packet(end, Packet::Reset, scheduler);
                }
            }
        }
    }
}
