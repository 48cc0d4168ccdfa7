//! One simulated client process: the real client state machine on simulated connections.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use rand::Rng;
use stampede_client::Settings;
use stampede_client::machine::{ClientMachine, ConnectionId, MachineOptions, Output, Reply};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::ServerId;
use stampede_protocol::time::Timestamp;
use stampede_workload::history::TransactionIndex;

use crate::calls::CallExecutor;
use crate::message::Node;
use crate::network::{Io, Packet, Socket};
use crate::scheduler::{Event, Timer};
use crate::server::{format_address, parse_address};

/// The time between an input and the turn that processes it.
const TURN_DELAY: Duration = Duration::from_micros(5);
/// The wall clock at the start of a simulation.
pub(crate) const WALL_CLOCK_ORIGIN_US: u64 = 1 << 50;

/// One request about the transaction with the given index.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WorkloadRequest {
    pub opened_at: Timestamp,
    pub transaction_index: TransactionIndex,
    pub client_index: usize,
}

/// Who waits for the reply to a request.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Requester {
    /// The script, which holds the ticket with this number.
    Script(usize),
    Workload(WorkloadRequest),
}

struct Connection {
    socket: Socket,
    /// The start of an incomplete frame.
    input: Vec<u8>,
}

pub(crate) struct Client {
    index: usize,
    /// Differs from that of every other client, and of this one before its restart.
    pub process_id: u64,
    machine: ClientMachine<u64>,
    pub calls: CallExecutor,
    timer: Timer,
    connections: BTreeMap<ConnectionId, Connection>,
    /// The unfinished requests, by token.
    requesters: BTreeMap<u64, Requester>,
    next_token: u64,
}

impl Client {
    /// Starts a process whose wall clock is ahead by `clock_offset_us`.
    pub fn new(
        index: usize,
        seeds: &[ServerId],
        settings: Settings,
        clock_offset_us: i64,
        io: &mut Io,
    ) -> Self {
        let now = io.scheduler.now;
        let options = MachineOptions {
            addresses: seeds.iter().copied().map(format_address).collect(),
            seed: io.scheduler.rng.random(),
            secret: Default::default(),
            wall_clock_us: (WALL_CLOCK_ORIGIN_US + now.0).saturating_add_signed(clock_offset_us),
            settings,
        };
        Self {
            index,
            process_id: options.seed,
            calls: CallExecutor::new(&options, now),
            machine: ClientMachine::new(options, now),
            timer: Timer::new(Event::ClientTurn(index)),
            connections: BTreeMap::new(),
            requesters: BTreeMap::new(),
            next_token: 0,
        }
    }

    /// Ends the process, and returns those who were waiting for it.
    pub fn kill(self, io: &mut Io) -> impl Iterator<Item = Requester> + use<> {
        io.network.close_all_sockets(Node::Client(self.index), true, &mut io.scheduler);
        self.requesters.into_values()
    }

    /// Returns the machine for calls at the current time, and schedules its next turn.
    pub fn access_machine(&mut self, io: &mut Io) -> &mut ClientMachine<u64> {
        self.timer.set_deadline(io.scheduler.now + TURN_DELAY, &mut io.scheduler);
        self.machine.begin_turn(io.scheduler.now);
        &mut self.machine
    }

    /// Calls `start` with the machine and the token for one request.
    pub fn start_request(
        &mut self,
        requester: Requester,
        io: &mut Io,
        start: impl FnOnce(&mut ClientMachine<u64>, u64),
    ) {
        self.next_token += 1;
        let token = self.next_token;
        self.requesters.insert(token, requester);
        start(self.access_machine(io), token);
    }

    pub fn handle_packet(&mut self, socket: Socket, packet: Packet, io: &mut Io) {
        self.access_machine(io);
        let mut connections = self.connections.iter_mut();
        let Some((&id, connection)) = connections.find(|(_, own)| own.socket == socket) else {
            return;
        };
        match packet {
            Packet::HelloReply(identity) => self.machine.handle_connected(id, &identity),
            Packet::Data(bytes) => {
                connection.input.extend(bytes);
                let consumed = self.machine.handle_frames(id, &connection.input);
                connection.input.drain(..consumed.expect("every frame is valid"));
            }
            Packet::Reset => {
                self.connections.remove(&id);
                let error = Error::new(ErrorCode::Unavailable, "the connection was reset");
                self.machine.handle_disconnected(id, error);
            }
            Packet::ClientHello
            | Packet::ProxyHello(_)
            | Packet::PeerHello(..)
            | Packet::HeartbeatHello(_) => {
                unreachable!("a client does not listen")
            }
        }
    }

    /// Runs one turn, and returns the requests that it finished.
    pub fn handle_timer(&mut self, io: &mut Io) -> Vec<(Requester, Reply)> {
        let Io { scheduler, network, .. } = io;
        if !self.timer.take_expiry(scheduler.now) {
            return Vec::new();
        }
        self.machine.begin_turn(scheduler.now);
        self.calls.run_tasks(&mut self.machine, &mut self.next_token, scheduler.now);
        let deadline = self.machine.finish_turn();
        if deadline != Timestamp::NEVER {
            self.timer.set_deadline(deadline.max(scheduler.now + TURN_DELAY), scheduler);
        }
        self.machine.drain_output(|output| match output {
            Output::Connect(id, address) | Output::ConnectProxy(id, address, _) => {
                let hello = match output {
                    Output::ConnectProxy(.., target) => Packet::ProxyHello(target),
                    _ => Packet::ClientHello,
                };
                let nodes = (Node::Client(self.index), Node::Server(parse_address(address)));
                let socket = network.connect(nodes, hello, scheduler);
                self.connections.insert(id, Connection { socket, input: Vec::new() });
            }
            Output::Send(id, bytes) => {
                network.send_frames(self.connections[&id].socket, mem::take(bytes), scheduler);
            }
            Output::Close(id) => {
                if let Some(connection) = self.connections.remove(&id) {
                    network.close_socket(connection.socket, scheduler);
                }
            }
        });
        let mut replies = Vec::new();
        while let Some((token, reply)) = self.machine.poll_completion() {
            match self.requesters.remove(&token) {
                Some(requester) => replies.push((requester, reply)),
                None => self.calls.deliver_reply(token, reply),
            }
        }
        if self.calls.get_deadline() != Timestamp::NEVER {
            self.timer
                .set_deadline(self.calls.get_deadline().max(scheduler.now + TURN_DELAY), scheduler);
        }
        replies
    }
}
