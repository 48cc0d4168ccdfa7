//! The heartbeat thread of a simulated server.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use stampede_protocol::id::ServerId;
use stampede_protocol::membership::Member;
use stampede_protocol::time::Timestamp;
use stampede_worker::{HeartbeatIo, HeartbeatMonitor};

use super::worker::WorkerThread;
use crate::message::Node;
use crate::network::{Io, Packet, Socket};
use crate::scheduler::{Event, Timer};

pub(super) struct HeartbeatThread {
    pub timer: Timer,
    member: Member,
    monitor: HeartbeatMonitor<Socket>,
    /// The open sockets, each with the arrival time of its last unread heartbeat.
    sockets: BTreeMap<Socket, Option<Timestamp>>,
    /// The virtual time at which the process's clock read zero.
    clock_origin: Timestamp,
}

impl HeartbeatThread {
    pub fn new(threads: &[WorkerThread], clock_origin: Timestamp) -> Self {
        let environments = threads.iter().map(|thread| thread.worker.get_environment());
        let handles = environments.map(|environment| environment.peers.get_heartbeat_handle());
        let turn = &threads[0].worker.get_environment().turn;
        let server = turn.member.server;
        Self {
            timer: Timer::new(Event::Heartbeat(server)),
            member: turn.member,
            monitor: HeartbeatMonitor::new(server, turn.settings.clone(), handles.collect()),
            sockets: BTreeMap::new(),
            clock_origin,
        }
    }

    /// Returns whether `packet`, which has arrived at `socket`, is for this thread.
    pub fn is_receiver(&self, socket: Socket, packet: &Packet) -> bool {
        matches!(packet, Packet::HeartbeatHello(_)) || self.sockets.contains_key(&socket)
    }

    pub fn handle_packet(&mut self, socket: Socket, packet: Packet, io: &mut Io) {
        match packet {
            Packet::HeartbeatHello(member) => {
                if self.sockets.insert(socket, None).is_none() {
                    let reply = Packet::HeartbeatHello(self.member);
                    io.network.send_packet(socket, reply, &mut io.scheduler);
                }
                if let Some(replaced) = self.monitor.add_connection(member, socket) {
                    self.sockets.remove(&replaced);
                    io.network.close_socket(replaced, &mut io.scheduler);
                }
            }
            Packet::Reset => drop(self.sockets.remove(&socket)),
            _ => drop(self.sockets.insert(socket, Some(self.read_clock(io)))),
        }
    }

    pub fn exchange_heartbeats(&mut self, threads: &mut [WorkerThread], io: &mut Io) {
        let now = self.read_clock(io);
        let mut sockets =
            SimulatedIo { member: self.member, sockets: &mut self.sockets, threads, io };
        let delay = self.monitor.exchange_heartbeats(now, &mut sockets) - now;
        self.timer.set_deadline(io.scheduler.now + delay, &mut io.scheduler);
    }

    fn read_clock(&self, io: &Io) -> Timestamp {
        Timestamp(io.scheduler.now.0 - self.clock_origin.0)
    }
}

struct SimulatedIo<'a> {
    member: Member,
    sockets: &'a mut BTreeMap<Socket, Option<Timestamp>>,
    threads: &'a mut [WorkerThread],
    io: &'a mut Io,
}

impl HeartbeatIo for SimulatedIo<'_> {
    type Connection = Socket;

    fn start_dial(&mut self, server: ServerId) {
        let nodes = (Node::Server(self.member.server), Node::Server(server));
        let hello = Packet::HeartbeatHello(self.member);
        self.sockets.insert(self.io.network.connect(nodes, hello, &mut self.io.scheduler), None);
    }

    fn send_heartbeat(&mut self, socket: &mut Socket) {
        self.io.network.send_packet(*socket, Packet::Data(vec![0]), &mut self.io.scheduler);
    }

    fn receive_heartbeats(&mut self, socket: &mut Socket) -> std::io::Result<Option<Timestamp>> {
        self.sockets.get_mut(socket).map(Option::take).ok_or(ErrorKind::ConnectionReset.into())
    }

    fn wake_worker(&mut self, worker_index: usize) {
        self.threads[worker_index].schedule_turn(self.io.scheduler.now, self.io);
    }
}
