//! The loop of one worker thread: its connections, its input queue and its CPU time.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use stampede_core::{ClientHandle, LocalBatch, Origin, Output, Pressure, Worker};
use stampede_protocol::handshake::{AccessLevel, ServerIdentity};
use stampede_protocol::id::ServerId;
use stampede_protocol::membership::Member;
use stampede_protocol::time::Timestamp;
use stampede_wal::SyncReport;

use crate::message::Node;
use crate::network::{Io, Packet, Socket};
use crate::options::CpuOptions;
use crate::scheduler::{Event, Timer};

/// The longest wait for a handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A turn reads no further client once their requests have taken this much CPU time.
const MAX_REQUEST_COST: Duration = Duration::from_millis(1);
/// The period over which the busy fraction is measured.
const LOAD_PERIOD: Duration = Duration::from_millis(100);

/// What a worker's turn consumes.
pub(super) enum Input {
    Packet(Socket, Packet),
    Local(LocalBatch),
    Synced(SyncReport),
    Shutdown,
    /// Request frames from a client that ignores the answers.
    Requests(Vec<u8>),
}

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

pub(super) struct WorkerThread {
    pub worker: Worker,
    pub timer: Timer,
    pub is_out_of_memory: bool,
    pub network_delay: Duration,
    /// Maps each of the two sockets of a proxied connection to the other.
    pub proxied_sockets: BTreeMap<Socket, Socket>,
    server: ServerId,
    worker_index: u16,
    /// The inputs with their arrival times. Those of clients wait for all others.
    inputs: VecDeque<(Timestamp, Input)>,
    client_inputs: VecDeque<(Timestamp, Input)>,
    /// The batches for other workers that left before the end of the turn.
    local_batches: Vec<(u16, LocalBatch)>,
    connections: BTreeMap<Socket, Connection>,
    dials: BTreeMap<ServerId, Dial>,
    /// The end of the last turn.
    busy_until: Timestamp,
    load_period_start: Timestamp,
    busy_time: Duration,
    busy_fraction: f32,
}

impl WorkerThread {
    pub fn new(worker: Worker, server: ServerId, worker_index: u16, now: Timestamp) -> Self {
        Self {
            worker,
            timer: Timer::new(Event::WorkerTurn(server, worker_index)),
            is_out_of_memory: false,
            network_delay: Duration::ZERO,
            proxied_sockets: BTreeMap::new(),
            server,
            worker_index,
            inputs: VecDeque::new(),
            client_inputs: VecDeque::new(),
            local_batches: Vec::new(),
            connections: BTreeMap::new(),
            dials: BTreeMap::new(),
            busy_until: now,
            load_period_start: now,
            busy_time: Duration::ZERO,
            busy_fraction: 0.0,
        }
    }

    pub fn push_input(&mut self, input: Input, io: &mut Io) {
        let is_from_client = matches!(input, Input::Packet(socket, _)
            if matches!(io.network.get_node(socket.to_remote()), Node::Client(_)));
        let queue = if is_from_client { &mut self.client_inputs } else { &mut self.inputs };
        queue.push_back((io.scheduler.now, input));
        self.schedule_turn(io.scheduler.now, io);
    }

    pub fn schedule_turn(&mut self, time: Timestamp, io: &mut Io) {
        self.timer.set_deadline(time.max(self.busy_until), &mut io.scheduler);
    }

    pub fn is_drained(&self) -> bool {
        self.inputs.is_empty() && self.worker.is_drained()
    }

    /// Returns whether the worker has dialed `socket`, has accepted it or is about to.
    pub fn has_socket(&self, socket: Socket) -> bool {
        let is_queued =
            |(_, input): &(_, Input)| matches!(input, Input::Packet(own, _) if *own == socket);
        self.connections.contains_key(&socket)
            || self.proxied_sockets.contains_key(&socket)
            || self.find_dial(socket).is_some()
            || self.inputs.iter().chain(&self.client_inputs).any(is_queued)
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

    /// Runs one turn up to its output. `origin` is the virtual time at which the process's clock
    /// read zero. Returns when the next turn is due.
    pub fn run_turn(&mut self, origin: Timestamp, cpu: &CpuOptions, io: &mut Io) -> Timestamp {
        let now = io.scheduler.now;
        self.worker.begin_turn(Timestamp(now.0 - origin.0));
        let initial_execution_cost = self.compute_execution_cost(cpu);
        let arrivals = self.inputs.front().into_iter().chain(self.client_inputs.front());
        let longest_delay = arrivals.map(|input| now - input.0).max().unwrap_or_default();
        let mut byte_count = 0;
        self.set_pressure(self.inputs.front().map_or(Duration::ZERO, |input| now - input.0));
        while let Some((_, input)) = self.inputs.pop_front() {
            byte_count += self.handle_input(input, io);
        }
        if cpu.makes_optional_calls {
            self.collect_local_frames();
        }
        let compute_cost = |byte_count: usize| cpu.kilobyte_cost * byte_count as u32 / 1024;
        let mut request_cost = Duration::ZERO;
        while request_cost < MAX_REQUEST_COST
            && let Some((arrival, input)) = self.client_inputs.pop_front()
        {
            self.set_pressure(now - arrival);
            request_cost += compute_cost(self.handle_input(input, io));
        }
        if cpu.makes_optional_calls {
            self.worker.handle_received_frames();
            self.collect_local_frames();
        }
        self.set_pressure(longest_delay);
        let deadline = self.worker.finish_turn();
        request_cost += self.compute_execution_cost(cpu) - initial_execution_cost;
        self.start_load_period(now);
        self.busy_until = now;
        self.spend_time(cpu.turn_cost + compute_cost(byte_count) + request_cost);
        if self.client_inputs.is_empty() {
            Timestamp(deadline.0.saturating_add(origin.0))
        } else {
            now
        }
    }

    fn collect_local_frames(&mut self) {
        self.worker.drain_local_frames(|index, batch| self.local_batches.push((index, batch)));
    }

    /// Returns the cost of all transactions of this worker so far.
    fn compute_execution_cost(&self, cpu: &CpuOptions) -> Duration {
        if cpu.commit_cost.is_zero() && cpu.examined_megabyte_cost.is_zero() {
            return Duration::ZERO;
        }
        let counters = self.worker.get_metrics().transactions;
        cpu.commit_cost * counters.committed_count as u32
            + cpu.examined_megabyte_cost * (counters.examined_bytes >> 20) as u32
    }

    fn set_pressure(&mut self, queue_delay: Duration) {
        let (is_out_of_memory, busy_fraction) = (self.is_out_of_memory, self.busy_fraction);
        self.worker.set_pressure(Pressure {
            is_out_of_memory,
            queue_delay,
            busy_fraction,
            network_delay: self.network_delay,
            ..Pressure::default()
        });
    }

    /// Returns the number of bytes that `input` brought from the network.
    fn handle_input(&mut self, input: Input, io: &mut Io) -> usize {
        match input {
            Input::Packet(socket, packet) => return self.handle_packet(socket, packet, io),
            Input::Local(batch) => self.worker.handle_local(batch),
            Input::Synced(report) => self.worker.handle_synced(report),
            Input::Shutdown => self.worker.begin_shutdown(),
            Input::Requests(bytes) => {
                let origin = self.create_client_origin(Socket(u32::MAX));
                self.worker.handle_frames(origin, &bytes).expect("every frame is valid");
            }
        }
        0
    }

    fn start_load_period(&mut self, now: Timestamp) {
        let elapsed = now - self.load_period_start;
        if elapsed >= LOAD_PERIOD {
            self.busy_fraction = mem::take(&mut self.busy_time).div_duration_f32(elapsed).min(1.0);
            self.load_period_start = now;
        }
    }

    /// Runs no turn for `duration`, while the other workers of the server do.
    pub fn stall_turns(&mut self, duration: Duration, io: &mut Io) {
        self.timer = Timer::new(Event::WorkerTurn(self.server, self.worker_index));
        self.busy_until = io.scheduler.now + duration;
        self.schedule_turn(self.busy_until, io);
    }

    fn spend_time(&mut self, cost: Duration) {
        self.busy_time += cost;
        self.busy_until = self.busy_until + cost;
    }

    /// Returns the number of data bytes in `packet`.
    fn handle_packet(&mut self, socket: Socket, packet: Packet, io: &mut Io) -> usize {
        if let Some(&other) = self.proxied_sockets.get(&socket) {
            self.forward_packet((socket, other), packet, io);
            return 0;
        }
        match packet {
            Packet::ProxyHello(target) => {
                let nodes = (Node::Server(self.server), Node::Server(target));
                let other = io.network.connect_proxy(nodes, &mut io.scheduler);
                self.proxied_sockets.extend([(socket, other), (other, socket)]);
            }
            Packet::ClientHello => {
                self.add_connection(socket, self.create_client_origin(socket));
                self.send_hello_reply(socket, io);
            }
            Packet::PeerHello(identity, _) => {
                self.add_peer_connection(socket, &identity);
                self.send_hello_reply(socket, io);
            }
            Packet::HelloReply(identity) => {
                if let Some(dial) = self.find_dial(socket).and_then(|peer| self.dials.remove(&peer))
                {
                    self.add_peer_connection(socket, &identity);
                    io.network.send_frames(socket, dial.queued_bytes, &mut io.scheduler);
                }
            }
            Packet::Data(bytes) => {
                self.handle_data(socket, &bytes);
                return bytes.len();
            }
            Packet::Reset => self.remove_connection(socket),
        }
        0
    }

    fn forward_packet(&mut self, (source, target): (Socket, Socket), packet: Packet, io: &mut Io) {
        if matches!(packet, Packet::Reset) {
            self.proxied_sockets.retain(|socket, _| ![source, target].contains(socket));
            io.network.close_socket(target, &mut io.scheduler);
        } else {
            io.network.send_packet(target, packet, &mut io.scheduler);
        }
    }

    fn create_client_origin(&self, socket: Socket) -> Origin {
        let (worker_index, access) = (self.worker_index, AccessLevel::Admin);
        Origin::Client(ClientHandle { worker_index, access, connection_id: socket.0 })
    }

    fn send_hello_reply(&self, socket: Socket, io: &mut Io) {
        let reply = Packet::HelloReply(Box::new(self.worker.get_identity()));
        io.network.send_packet(socket, reply, &mut io.scheduler);
    }

    fn add_connection(&mut self, socket: Socket, origin: Origin) {
        self.connections.insert(socket, Connection { origin, input: Vec::new() });
    }

    fn add_peer_connection(&mut self, socket: Socket, identity: &ServerIdentity) {
        let member = Member { server: identity.info.id, incarnation: identity.incarnation };
        self.add_connection(socket, Origin::Peer(member));
        self.worker.handle_peer_connected(identity);
    }

    fn handle_data(&mut self, socket: Socket, bytes: &[u8]) {
        let Some(Connection { origin, input }) = self.connections.get_mut(&socket) else { return };
        input.extend_from_slice(bytes);
        let consumed = self.worker.handle_frames(*origin, input).expect("every frame is valid");
        input.drain(..consumed);
    }

    fn remove_connection(&mut self, socket: Socket) {
        let peer = match self.connections.remove(&socket) {
            Some(Connection { origin: Origin::Peer(member), .. }) => Some(member.server),
            _ => self.find_dial(socket).inspect(|peer| drop(self.dials.remove(peer))),
        };
        if let Some(peer) = peer.filter(|&peer| self.find_connection(peer).is_none()) {
            self.worker.handle_peer_disconnected(peer);
        }
    }

    /// Sends the output of the turn, and returns the batches for other workers.
    pub fn send_output(&mut self, cpu: &CpuOptions, io: &mut Io) -> Vec<(u16, LocalBatch)> {
        let mut local_batches = mem::take(&mut self.local_batches);
        let mut peer_outputs = Vec::new();
        self.worker.drain_output(|output| match output {
            Output::Server(peer, bytes) => peer_outputs.push((peer, mem::take(bytes))),
            Output::Client(connection_id, bytes) => {
                let (socket, bytes) = (Socket(connection_id), mem::take(bytes));
                if self.connections.contains_key(&socket) {
                    io.network.send_frames(socket, bytes, &mut io.scheduler);
                }
            }
            Output::Worker(worker_index, batch) => local_batches.push((worker_index, batch)),
        });
        for (peer, bytes) in peer_outputs {
            self.spend_time(cpu.sent_kilobyte_cost * bytes.len() as u32 / 1024);
            if self.worker.get_routing().servers.contains_key(&peer) {
                self.send_to_peer(peer, bytes, io);
            }
        }
        local_batches
    }

    /// Sends `bytes` to `peer`, and connects if necessary. A failed dial drops them.
    pub fn send_to_peer(&mut self, peer: ServerId, bytes: Vec<u8>, io: &mut Io) {
        let now = io.scheduler.now;
        if let Some(socket) = self.find_connection(peer) {
            return io.network.send_frames(socket, bytes, &mut io.scheduler);
        }
        let dial = self.dials.entry(peer).or_insert_with(|| {
            let hello = Packet::PeerHello(Box::new(self.worker.get_identity()), self.worker_index);
            let nodes = (Node::Server(self.server), Node::Server(peer));
            let socket = io.network.connect(nodes, hello, &mut io.scheduler);
            Dial { socket, deadline: now + CONNECT_TIMEOUT, queued_bytes: Vec::new() }
        });
        dial.queued_bytes.extend(bytes);
        if now >= dial.deadline {
            let socket = dial.socket;
            io.network.close_socket(socket, &mut io.scheduler);
            self.push_input(Input::Packet(socket, Packet::Reset), io);
        }
    }
}
