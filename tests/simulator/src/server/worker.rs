//! The loop of one worker thread: its connections, its input queue and its CPU time.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use stampede_protocol::id::ServerId;
use stampede_protocol::principal::Principal;
use stampede_protocol::time::Timestamp;
use stampede_wal::{DiskBatch, LogPressure, SyncReport};
use stampede_worker::{LoadSample, LocalBatch, Output, Pressure, TurnIo, Worker};

use super::connections::Connections;
use crate::message::Node;
use crate::network::{Io, Packet, Socket};
use crate::options::CpuOptions;
use crate::scheduler::{Event, Timer};

/// The period over which the busy fraction is measured.
const LOAD_PERIOD: Duration = Duration::from_millis(100);

/// As on a server, a worker that is less busy has time to spare, however often it is descheduled.
const MIN_BUSY_FRACTION: f32 = 0.2;

/// What a worker's turn consumes.
pub(super) enum Input {
    Packet(Socket, Packet),
    Local(LocalBatch),
    Synced(SyncReport),
    SequencerRecordSaved,
    /// Frames of a process whose connection has outlived it.
    LateFrames(stampede_protocol::membership::Member, Vec<u8>),
    Shutdown,
    /// Request frames from a client that ignores the answers.
    Requests(Vec<u8>),
}

/// Inputs with their arrival times.
type InputQueue = VecDeque<(Timestamp, Input)>;

pub(super) struct WorkerThread {
    pub worker: Worker,
    pub timer: Timer,
    pub is_out_of_memory: bool,
    pub log_pressure: LogPressure,
    pub network_delay: Duration,
    pub connections: Connections,
    /// How far the wall clock of the worker is ahead.
    pub wall_clock_offset_us: i64,
    /// The time that the next turn has read already, if a pause has interrupted it.
    pub interrupted_turn_start: Option<Timestamp>,
    server: ServerId,
    worker_index: u16,
    inputs: InputQueue,
    client_inputs: InputQueue,
    /// The end of the last turn.
    busy_until: Timestamp,
    load_period_start: Timestamp,
    busy_time: Duration,
    busy_fraction: f32,
    /// The part of `busy_time` in which the machine was stalled.
    descheduled_time: Duration,
    descheduled_fraction: f32,
    idle_time: Duration,
    pub total_busy_time: Duration,
    pub turn_count: u64,
    /// Since when a pause or a stall has delayed a turn.
    pub stalled_since: Option<Timestamp>,
}

impl WorkerThread {
    pub fn new(worker: Worker, server: ServerId, worker_index: u16, now: Timestamp) -> Self {
        Self {
            worker,
            timer: Timer::new(Event::WorkerTurn(server, worker_index)),
            is_out_of_memory: false,
            log_pressure: LogPressure::default(),
            network_delay: Duration::ZERO,
            connections: Connections::new(server, worker_index),
            wall_clock_offset_us: 0,
            interrupted_turn_start: None,
            server,
            worker_index,
            inputs: VecDeque::new(),
            client_inputs: VecDeque::new(),
            busy_until: now,
            load_period_start: now,
            busy_time: Duration::ZERO,
            busy_fraction: 0.0,
            descheduled_time: Duration::ZERO,
            descheduled_fraction: 0.0,
            idle_time: Duration::ZERO,
            total_busy_time: Duration::ZERO,
            turn_count: 0,
            stalled_since: None,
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
        self.connections.has_socket(socket)
            || self.inputs.iter().chain(&self.client_inputs).any(is_queued)
    }

    /// Schedules the due turn again if the machine is stalled, and returns whether it is.
    pub fn postpone_stalled_turn(&mut self, io: &mut Io) -> bool {
        let now = io.scheduler.now;
        let resume_time = io.network.stalls.get_resume_time(Node::Server(self.server), now);
        if resume_time > now {
            self.stalled_since.get_or_insert(now);
            self.schedule_turn(resume_time, io);
        }
        resume_time > now
    }

    /// Runs one turn. `origin` is the virtual time at which the process's clock read zero.
    pub fn run_turn(&mut self, origin: Timestamp, cpu: &CpuOptions, io: &mut Io) -> TurnOutput {
        let now = io.scheduler.now;
        let initial_execution_cost = self.compute_execution_cost(cpu);
        let skew = cpu.worker_clock_skew * u32::from(self.worker_index);
        let to_process_time = |time: Timestamp| Timestamp(time.0 - origin.0) + skew;
        let start = self.interrupted_turn_start.take().unwrap_or(now);
        let start_time = to_process_time(start);
        let [start_unix_time, unix_time] = [start, now].map(|time| {
            let unix_us = io.wall_clock.get_unix_us(time);
            Duration::from_micros(unix_us.saturating_add_signed(self.wall_clock_offset_us))
        });
        self.worker.set_unix_time(start_unix_time);
        if let Some(stalled_since) = self.stalled_since.take() {
            self.worker.record_stall(now - stalled_since);
        }
        self.idle_time += now - self.busy_until;
        let mut turn_io = SimulatedIo {
            process_time: to_process_time(now),
            unix_time,
            inputs: &mut self.inputs,
            client_inputs: &mut self.client_inputs,
            connections: &mut self.connections,
            io,
            pressure: Pressure {
                is_out_of_memory: self.is_out_of_memory,
                is_memory_scarce: self.is_out_of_memory,
                log: self.log_pressure,
                ..Pressure::default()
            },
            load: LoadSample {
                busy_fraction: self.busy_fraction,
                idle_time: self.idle_time,
                descheduled_fraction: self.descheduled_fraction,
                min_network_delay: self.network_delay,
            },
            read_bytes: 0,
            read_count: 0,
            output: TurnOutput::default(),
        };
        let deadline = self.worker.run_turn(start_time, &mut turn_io) - skew;
        let SimulatedIo { read_bytes, read_count, mut output, .. } = turn_io;
        let execution_cost = self.compute_execution_cost(cpu) - initial_execution_cost;
        self.start_load_period(now);
        self.busy_until = now;
        self.turn_count += 1;
        let read_cost = cpu.read_cost * read_count + cpu.kilobyte_cost * read_bytes as u32 / 1024;
        self.spend_time(cpu.turn_cost + read_cost + execution_cost, io);
        let is_idle = self.client_inputs.is_empty();
        output.deadline =
            if is_idle { Timestamp(deadline.0.saturating_add(origin.0)) } else { now };
        output
    }

    /// Returns the cost of all transactions of this worker so far.
    fn compute_execution_cost(&self, cpu: &CpuOptions) -> Duration {
        let counters = self.worker.get_transaction_counters();
        cpu.commit_cost * counters.committed_count as u32
            + cpu.transaction_kilobyte_cost * (self.connections.transaction_bytes >> 4) as u32 / 64
            + cpu.examined_megabyte_cost * (counters.examined_bytes >> 20) as u32
    }

    fn start_load_period(&mut self, now: Timestamp) {
        let elapsed = now - self.load_period_start;
        if elapsed >= LOAD_PERIOD {
            self.busy_fraction = mem::take(&mut self.busy_time).div_duration_f32(elapsed).min(1.0);
            self.descheduled_fraction = mem::take(&mut self.descheduled_time)
                .div_duration_f32(elapsed)
                / self.busy_fraction.max(MIN_BUSY_FRACTION);
            self.load_period_start = now;
        }
    }

    /// Runs no turn for `duration`, while the other workers of the server do.
    pub fn stall_turns(&mut self, duration: Duration, io: &mut Io) {
        self.timer = Timer::new(Event::WorkerTurn(self.server, self.worker_index));
        self.stalled_since.get_or_insert(io.scheduler.now);
        self.busy_until = io.scheduler.now + duration;
        self.schedule_turn(self.busy_until, io);
    }

    fn spend_time(&mut self, cost: Duration, io: &mut Io) {
        let (node, start) = (Node::Server(self.server), self.busy_until);
        self.busy_until = io.network.stalls.compute_finish_time(node, start, cost);
        let descheduled_time = self.busy_until - (start + cost);
        self.descheduled_time += descheduled_time;
        self.busy_time += cost + descheduled_time;
        self.total_busy_time += cost + descheduled_time;
    }

    /// Sends the frames of a turn.
    pub fn send_output(&mut self, output: &mut TurnOutput, cpu: &CpuOptions, io: &mut Io) {
        let write_count = output.client_frames.len() + output.peer_frames.len();
        self.spend_time(cpu.write_cost * write_count as u32, io);
        for (socket, bytes) in output.client_frames.drain(..) {
            self.connections.send_to_client(socket, bytes, io);
        }
        for (peer, bytes) in output.peer_frames.drain(..) {
            self.spend_time(cpu.sent_kilobyte_cost * bytes.len() as u32 / 1024, io);
            if self.worker.get_routing().servers.contains_key(&peer) {
                self.send_to_peer(peer, bytes, io);
            }
        }
    }

    /// Sends `bytes` to `peer`, and connects if necessary. A failed dial drops them.
    pub fn send_to_peer(&mut self, peer: ServerId, bytes: Vec<u8>, io: &mut Io) {
        if let Some(socket) = self.connections.send_to_peer(&self.worker, peer, bytes, io) {
            io.network.close_socket(socket, &mut io.scheduler);
            self.push_input(Input::Packet(socket, Packet::Reset), io);
        }
    }
}

/// What a turn has produced.
#[derive(Default)]
pub(super) struct TurnOutput {
    /// When the next turn is due.
    pub deadline: Timestamp,
    pub disk_batches: Vec<DiskBatch>,
    pub sequencer_record: Option<Vec<u8>>,
    pub local_batches: Vec<(u16, LocalBatch)>,
    peer_frames: Vec<(ServerId, Vec<u8>)>,
    client_frames: Vec<(Socket, Vec<u8>)>,
}

/// Feeds one turn from the queues of a [`WorkerThread`].
struct SimulatedIo<'a> {
    /// The present on the worker's clock.
    process_time: Timestamp,
    unix_time: Duration,
    inputs: &'a mut InputQueue,
    client_inputs: &'a mut InputQueue,
    connections: &'a mut Connections,
    io: &'a mut Io,
    pressure: Pressure,
    load: LoadSample,
    /// The bytes that the turn has read from the network.
    read_bytes: usize,
    read_count: u32,
    output: TurnOutput,
}

impl SimulatedIo<'_> {
    fn handle_input(&mut self, worker: &mut Worker, arrival_time: Timestamp, input: Input) {
        let delay = self.io.scheduler.now - arrival_time;
        worker.set_unix_time(self.unix_time);
        worker.advance_time(self.process_time);
        match input {
            Input::Packet(socket, packet) => {
                self.read_count += 1;
                self.read_bytes +=
                    self.connections.handle_packet(worker, delay, socket, packet, self.io);
            }
            Input::Local(batch) => worker.handle_local(batch),
            Input::Synced(report) => worker.handle_synced(report),
            Input::SequencerRecordSaved => worker.handle_sequencer_record_saved(),
            Input::LateFrames(sender, bytes) => {
                worker
                    .handle_frames(stampede_worker::Origin::Peer(sender), delay, &bytes)
                    .expect("every frame is valid");
            }
            Input::Shutdown => worker.begin_shutdown(),
            Input::Requests(bytes) => {
                let origin =
                    self.connections.create_client_origin(Socket(u32::MAX), Principal::ADMIN);
                worker.handle_frames(origin, delay, &bytes).expect("every frame is valid");
            }
        }
    }
}

impl TurnIo for SimulatedIo<'_> {
    fn receive_local_input(&mut self, worker: &mut Worker) {
        let is_local = |(_, input): &mut (_, Input)| !matches!(input, Input::Packet(..));
        while let Some((arrival_time, input)) = self.inputs.pop_front_if(is_local) {
            self.handle_input(worker, arrival_time, input);
        }
    }

    /// Local input that arrived between the packets keeps its order among them.
    fn receive_from_peers(&mut self, worker: &mut Worker) {
        while let Some((arrival_time, input)) = self.inputs.pop_front() {
            self.handle_input(worker, arrival_time, input);
        }
    }

    fn count_readable_clients(&self) -> usize {
        self.client_inputs.len()
    }

    fn receive_from_client(&mut self, worker: &mut Worker) -> usize {
        let initial_bytes = self.read_bytes;
        if let Some((arrival_time, input)) = self.client_inputs.pop_front() {
            self.handle_input(worker, arrival_time, input);
        }
        self.read_bytes - initial_bytes
    }

    fn measure_pressure(&self) -> Pressure {
        self.pressure
    }

    fn measure_load(&self) -> LoadSample {
        self.load
    }

    fn persist_batch(&mut self, _: &Worker, batch: DiskBatch) {
        self.output.disk_batches.push(batch);
    }

    fn persist_sequencer_record(&mut self, record: Vec<u8>) {
        self.output.sequencer_record = Some(record);
    }

    fn transmit_output(&mut self, output: Output<'_>) {
        let TurnOutput { local_batches, peer_frames, client_frames, .. } = &mut self.output;
        match output {
            Output::Server(peer, bytes) => peer_frames.push((peer, mem::take(bytes))),
            Output::Client(id, bytes) => client_frames.push((Socket(id), mem::take(bytes))),
            Output::Worker(worker_index, batch) => local_batches.push((worker_index, batch)),
        }
    }
}
