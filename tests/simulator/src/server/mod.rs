//! One simulated machine: its disk, and the server process that runs on it.

mod connections;
mod disk;
mod heartbeats;
mod sequencer_file;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::cluster_version::VersionRange;
use stampede_protocol::id::{Incarnation, PartitionId, ServerId};
use stampede_protocol::mutation::VersionedMutation;
use stampede_protocol::routing::ServerInfo;
use stampede_protocol::time::Timestamp;
use stampede_wal::{LogOptions, MemoryFileSystem};
use stampede_worker::{Durability, ReplayError, Resources, Settings, Worker, WorkerOptions};

pub use self::disk::{DiskCondition, DiskDamage, DiskSnapshot};
use self::disk::{DiskThread, recover_workers};
use self::heartbeats::HeartbeatThread;
use self::sequencer_file::SequencerThread;
use self::worker::{Input, WorkerThread};
use crate::message::Node;
use crate::network::{Io, Packet, Socket};
use crate::options::Options;

/// How often a server without a cluster dials its seeds.
const SEED_INTERVAL: Duration = Duration::from_millis(200);
/// How long a server that stops because of an error waits for others to take over.
const FAILURE_STOP_TIMEOUT: Duration = Duration::from_secs(1);

/// A turn reads no further client once their requests have taken this much CPU time.
const MAX_READ_TIME: Duration = Duration::from_millis(1);

/// A machine. It outlives its processes.
pub(crate) struct Server {
    pub info: ServerInfo,
    pub file_system: MemoryFileSystem,
    pub disk_condition: DiskCondition,
    /// How far the wall clock is ahead. With `None`, each worker draws a skew.
    pub wall_clock_offset_us: Option<i64>,
    /// The range of the release that the next process runs.
    pub supported_versions: VersionRange,
    pub process: Option<Process>,
}

/// One run of the server program.
pub(crate) struct Process {
    pub is_paused: bool,
    /// When a graceful stop in progress gives up waiting.
    pub stop_deadline: Option<Timestamp>,
    /// Whether a new process starts when the graceful stop ends.
    pub restarts_after_exit: bool,
    threads: Vec<WorkerThread>,
    disk_thread: DiskThread,
    sequencer_thread: SequencerThread,
    heartbeat_thread: HeartbeatThread,
    /// The virtual time at which the process's clock read zero.
    clock_origin: Timestamp,
    seeds: Vec<ServerId>,
    next_seed_time: Timestamp,
}

/// Returns the address under which `server` is reached.
pub(crate) fn format_address(server: ServerId) -> String {
    format!("server-{server}")
}

/// Inverts [`format_address`].
pub(crate) fn parse_address(address: &str) -> ServerId {
    let id = address.strip_prefix("server-").and_then(|id| id.parse().ok());
    id.unwrap_or_else(|| panic!("{address:?} is not the address of a simulated server"))
}

/// Returns the settings of `options`, with the budget of a turn scaled to the simulated CPU.
fn scale_settings(options: &Options) -> Settings {
    let mut settings = options.settings.clone();
    let max_bytes = (1024.0 * MAX_READ_TIME.div_duration_f64(options.cpu.kilobyte_cost)) as usize;
    settings.turn.client_bytes = settings.turn.client_bytes.min(max_bytes);
    // `options.network_delay` delays no packet, unless the options ask for holds.
    if !options.network_delay.is_zero() && settings.send.free_writes_per_s > 0 {
        settings.send.free_writes_per_s = u32::MAX;
    }
    settings.validate_relations().expect("the simulation has valid settings");
    settings
}

impl Server {
    pub fn new(id: ServerId, worker_count: u16, options: &Options, io: &mut Io) -> Self {
        let info = ServerInfo {
            id,
            address: format_address(id),
            http_address: String::new(),
            zone: format!("zone-{}", id.0 % options.zone_count),
            worker_count,
        };
        let file_system = MemoryFileSystem::new(io.scheduler.rng.random());
        Self {
            info,
            file_system,
            disk_condition: DiskCondition::Healthy,
            wall_clock_offset_us: None,
            supported_versions: options.settings.supported_versions,
            process: None,
        }
    }

    pub fn iterate_workers(&self) -> impl Iterator<Item = &Worker> {
        self.process.iter().flat_map(|process| &process.threads).map(|thread| &thread.worker)
    }

    /// Adds the coverage marks of the process to `marks`.
    pub fn add_marks(&self, marks: &mut BTreeMap<&'static str, u64>) {
        for worker in self.iterate_workers() {
            for (name, count) in worker.get_environment().turn.marks.get_counts() {
                *marks.entry(name).or_default() += count;
            }
        }
    }

    pub fn set_disk_condition(&mut self, condition: DiskCondition) {
        self.disk_condition = condition;
        self.file_system.set_failing(condition == DiskCondition::Full);
    }

    pub fn set_wall_clock_offset(&mut self, offset_us: i64) {
        self.wall_clock_offset_us = Some(offset_us);
        let threads = self.process.iter_mut().flat_map(|process| &mut process.threads);
        threads.for_each(|thread| thread.wall_clock_offset_us = offset_us);
    }

    pub fn set_max_clock_offset(&mut self, max_offset: Duration) {
        let threads = self.process.iter_mut().flat_map(|process| &mut process.threads);
        threads.for_each(|thread| thread.worker.set_max_clock_offset(max_offset));
    }

    /// Replays the data directory and starts a new process, unless its release refuses the directory.
    pub fn start_process(&mut self, seeds: Vec<ServerId>, options: &Options, io: &mut Io) {
        let id = self.info.id;
        assert!(self.process.is_none(), "server {id} is running already");
        self.set_disk_condition(DiskCondition::Healthy);
        let (now, rng) = (io.scheduler.now, &mut io.scheduler.rng);
        let incarnation = Incarnation(rng.random());
        let is_durable = options.settings.durability == Durability::Disk;
        let log_options = LogOptions { is_durable, seed: rng.random(), ..options.log };
        let create_workers = |cluster_record: Option<Vec<u8>>,
                              sequencer_record: Option<Vec<u8>>| {
            let sequencer = Arc::default();
            let (clock_gain_us, reserved_fetch_bytes, output_bytes) =
                (Arc::default(), Arc::default(), Arc::default());
            let create_worker = |worker_index| {
                let worker_options = WorkerOptions {
                    settings: Settings {
                        supported_versions: self.supported_versions,
                        ..scale_settings(options)
                    },
                    info: self.info.clone(),
                    incarnation,
                    worker_index,
                    clock_gain_us: Arc::clone(&clock_gain_us),
                    reserved_fetch_bytes: Arc::clone(&reserved_fetch_bytes),
                    output_bytes: Arc::clone(&output_bytes),
                    seed: rng.random(),
                    cluster_record: cluster_record.clone(),
                    sequencer: Arc::clone(&sequencer),
                    sequencer_record: sequencer_record.clone(),
                };
                match Worker::new(worker_options, Timestamp(0)) {
                    Err(ReplayError::UnsupportedVersion(_)) => None,
                    result => Some(result.expect("the cluster record is valid")),
                }
            };
            (0..self.info.worker_count).map(create_worker).collect()
        };
        let Some((log, sequencer_file, workers)) =
            recover_workers(&self.file_system, log_options, create_workers)
        else {
            return;
        };
        let mut skew_rng = SmallRng::seed_from_u64(incarnation.0);
        let max_skew_us = options.max_wall_clock_skew.as_micros() as i64;
        let create_thread = |(worker, index)| {
            let mut thread = WorkerThread::new(worker, id, index, now);
            thread.network_delay = options.network_delay;
            let skew_us = skew_rng.random_range(-max_skew_us..=max_skew_us);
            thread.wall_clock_offset_us = self.wall_clock_offset_us.unwrap_or(skew_us);
            thread
        };
        let threads = Vec::from_iter(workers.into_iter().zip(0..).map(create_thread));
        let process = self.process.insert(Process {
            restarts_after_exit: false,
            is_paused: false,
            stop_deadline: None,
            heartbeat_thread: HeartbeatThread::new(&threads, now),
            threads,
            disk_thread: DiskThread::new(log, id, self.file_system.clone(), options),
            sequencer_thread: SequencerThread::new(sequencer_file, id, self.file_system.clone()),
            clock_origin: now,
            seeds,
            next_seed_time: now,
        });
        process.wake_threads(io);
    }

    /// Ends the process at once, possibly in the middle of a group commit.
    pub fn kill_process(&mut self, io: &mut Io) {
        let Some(process) = self.process.take() else { return };
        if self.disk_condition == DiskCondition::Healthy {
            process.sequencer_thread.interrupt_save(&mut io.scheduler.rng);
            process.disk_thread.interrupt_sync(&self.file_system, &mut io.scheduler.rng);
        }
        self.set_disk_condition(DiskCondition::Healthy);
        io.network.close_all_sockets(Node::Server(self.info.id), true, &mut io.scheduler);
    }

    /// Ends the process after it has saved its state. A disk fault ends first.
    pub fn exit_process(&mut self, options: &Options, io: &mut Io) {
        let Some(Process { threads, mut disk_thread, .. }) = self.process.take() else { return };
        self.set_disk_condition(DiskCondition::Healthy);
        if options.settings.durability == Durability::Memory {
            for (mut thread, worker_index) in threads.into_iter().zip(0..) {
                thread
                    .worker
                    .write_final_checkpoint(|batch| disk_thread.append_batch(worker_index, batch));
            }
        }
        disk_thread.close_log();
        io.network.close_all_sockets(Node::Server(self.info.id), false, &mut io.scheduler);
    }

    /// Queues `packet` for the worker that owns `socket`. Without a process, the kernel refuses it.
    pub fn handle_packet(&mut self, socket: Socket, packet: Packet, io: &mut Io) {
        let Some(process) = &mut self.process else {
            return io.network.close_socket(socket, &mut io.scheduler);
        };
        if process.heartbeat_thread.is_receiver(socket, &packet) {
            return process.heartbeat_thread.handle_packet(socket, packet, io);
        }
        let threads = &mut process.threads;
        let thread_index = match packet {
            Packet::ClientHello | Packet::ProxyHello(_) => {
                Some(io.scheduler.rng.random_range(0..threads.len()))
            }
            Packet::PeerHello(_, worker_index) => Some(usize::from(worker_index) % threads.len()),
            _ => threads.iter().position(|thread| thread.has_socket(socket)),
        };
        if let Some(thread_index) = thread_index {
            threads[thread_index].push_input(Input::Packet(socket, packet), io);
        }
    }

    pub fn handle_heartbeat_timer(&mut self, io: &mut Io) {
        if let Some(process) = &mut self.process
            && process.heartbeat_thread.timer.take_expiry(io.scheduler.now)
            && !process.is_paused
        {
            process.heartbeat_thread.exchange_heartbeats(&mut process.threads, io);
        }
    }

    pub fn handle_disk_timer(&mut self, io: &mut Io) {
        let Some(process) = &mut self.process else { return };
        let is_stalled = process.is_paused || self.disk_condition == DiskCondition::Stalled;
        if process.disk_thread.timer.take_expiry(io.scheduler.now) {
            process.disk_thread.finish_sync(is_stalled, &mut io.scheduler);
        }
        if process.disk_thread.image_timer.take_expiry(io.scheduler.now) {
            process.disk_thread.finish_image_write(is_stalled, &mut io.scheduler);
        }
        if process.sequencer_thread.finish_save(is_stalled, &mut io.scheduler) {
            process.threads[0].push_input(Input::SequencerRecordSaved, io);
        }
        process.send_sync_reports(io);
    }
}

impl Process {
    pub fn get_log_metrics(&self) -> stampede_wal::LogMetrics {
        self.disk_thread.log.get_metrics()
    }

    /// Returns the sum of all coverage marks of the process.
    pub fn count_all_marks(&self) -> u64 {
        let environments = self.threads.iter().map(|thread| thread.worker.get_environment());
        environments.map(|environment| environment.turn.marks.get_total_count()).sum()
    }

    /// Iterates over the number of turns and the busy time of each worker.
    pub fn iterate_usage(&self) -> impl Iterator<Item = (u64, Duration)> {
        self.threads.iter().map(|thread| (thread.turn_count, thread.total_busy_time))
    }

    pub fn count_proxied_connections(&self) -> usize {
        self.threads.iter().map(|thread| thread.connections.proxied_sockets.len() / 2).sum()
    }

    pub fn is_checkpointing(&self) -> bool {
        self.disk_thread.log.is_checkpointing()
    }

    pub fn wake_threads(&mut self, io: &mut Io) {
        self.heartbeat_thread.timer.set_deadline(io.scheduler.now, &mut io.scheduler);
        self.threads.iter_mut().for_each(|thread| thread.schedule_turn(io.scheduler.now, io));
    }

    /// Makes the next turn of each worker one that began at `now`, unless it has begun already.
    pub fn interrupt_turns(&mut self, now: Timestamp) {
        for thread in &mut self.threads {
            thread.interrupted_turn_start.get_or_insert(now);
        }
    }

    pub fn stall_worker(&mut self, worker_index: usize, duration: Duration, io: &mut Io) {
        self.threads[worker_index].stall_turns(duration, io);
    }

    pub fn set_network_delay(&mut self, delay: Duration) {
        self.threads.iter_mut().for_each(|thread| thread.network_delay = delay);
    }

    pub fn set_sync_delay(&mut self, delay: Duration) {
        self.disk_thread.sync_delay = delay;
    }

    pub fn set_image_delay(&mut self, delay: Duration) {
        self.disk_thread.image_delay = delay;
    }

    pub fn set_log_blocked(&mut self, is_blocked: bool) {
        self.disk_thread.is_blocked = is_blocked;
    }

    pub fn set_max_log_bytes(&mut self, max_log_bytes: u64) {
        self.threads.iter_mut().for_each(|thread| thread.worker.set_max_log_bytes(max_log_bytes));
    }

    pub fn set_resources(&mut self, resources: Resources) {
        self.threads.iter_mut().for_each(|thread| thread.worker.set_resources(resources));
    }

    pub fn corrupt_record(&mut self, partition: PartitionId, record: VersionedMutation<'_>) {
        self.threads.iter_mut().for_each(|thread| thread.worker.corrupt_record(partition, record));
    }

    pub fn set_out_of_memory(&mut self, is_out_of_memory: bool) {
        self.threads.iter_mut().for_each(|thread| thread.is_out_of_memory = is_out_of_memory);
    }

    /// Hands request frames to the first worker, as if from a client that ignores the answers.
    pub fn push_requests(&mut self, frames: Vec<u8>, io: &mut Io) {
        self.threads[0].push_input(Input::Requests(frames), io);
    }

    /// Hands `frames` of the dead process `sender` to the first worker.
    pub fn push_late_frames(
        &mut self,
        sender: stampede_protocol::membership::Member,
        frames: Vec<u8>,
        io: &mut Io,
    ) {
        self.threads[0].push_input(Input::LateFrames(sender, frames), io);
    }

    pub fn send_to_peer(&mut self, peer: ServerId, frames: Vec<u8>, io: &mut Io) {
        self.threads[0].send_to_peer(peer, frames, io);
    }

    pub fn begin_shutdown(&mut self, deadline: Timestamp, io: &mut Io) {
        if self.stop_deadline.is_none() {
            self.stop_deadline = Some(deadline);
            self.threads.iter_mut().for_each(|thread| thread.push_input(Input::Shutdown, io));
        }
    }

    /// Returns whether a graceful stop has nothing more to wait for.
    pub fn is_ready_to_exit(&self, now: Timestamp) -> bool {
        self.stop_deadline.is_some_and(|deadline| {
            !self.is_paused
                && (now >= deadline || self.threads.iter().all(WorkerThread::is_drained))
        })
    }

    /// A sample can start a checkpoint cycle, of which the workers must learn.
    fn sample_disk_space(&mut self, io: &mut Io) {
        let Self { disk_thread, threads, .. } = self;
        disk_thread.sample_space(threads.iter().map(|thread| &thread.worker), io.scheduler.now);
        self.send_sync_reports(io);
    }

    fn send_sync_reports(&mut self, io: &mut Io) {
        let Self { disk_thread, threads, .. } = self;
        disk_thread.log.drain_reports(threads.len() as u16, |index, report| {
            threads[usize::from(index)].push_input(Input::Synced(report), io);
        });
    }

    pub fn handle_worker_timer(&mut self, worker_index: u16, options: &Options, io: &mut Io) {
        let now = io.scheduler.now;
        self.sample_disk_space(io);
        let server_log_bytes: u64 =
            self.threads.iter().map(|thread| thread.worker.get_log_bytes()).sum();
        let Some(thread) = self.threads.get_mut(usize::from(worker_index)) else { return };
        thread.worker.set_other_log_bytes(server_log_bytes - thread.worker.get_log_bytes());
        thread.log_pressure = self.disk_thread.compute_pressure();
        if !thread.timer.take_expiry(now) {
            return;
        } else if self.is_paused {
            thread.stalled_since.get_or_insert(now);
            return;
        } else if thread.postpone_stalled_turn(io) {
            return;
        }
        let mut output = thread.run_turn(self.clock_origin, &options.cpu, io);
        let deadline = output.deadline;
        if let Some(record) = output.sequencer_record.take() {
            let latency = io.scheduler.draw_duration(2 * options.max_sync_latency)
                + self.disk_thread.sync_delay;
            self.sequencer_thread.start_save(record, latency, &mut io.scheduler);
        }
        for batch in output.disk_batches.drain(..) {
            self.disk_thread.submit_batch(worker_index, batch, &mut io.scheduler);
        }
        if worker_index == 0 && now >= self.next_seed_time {
            self.seeds.iter().for_each(|&seed| thread.send_to_peer(seed, Vec::new(), io));
            let has_joined = thread.worker.get_identity().cluster.is_some();
            self.next_seed_time = if has_joined { Timestamp::NEVER } else { now + SEED_INTERVAL };
        }
        thread.send_output(&mut output, &options.cpu, io);
        thread.schedule_turn(
            if worker_index == 0 { deadline.min(self.next_seed_time) } else { deadline },
            io,
        );
        for (receiver_index, batch) in output.local_batches {
            self.threads[usize::from(receiver_index)].push_input(Input::Local(batch), io);
        }
        if self.threads[usize::from(worker_index)].worker.check_cluster_version().is_err() {
            self.begin_shutdown(now + FAILURE_STOP_TIMEOUT, io);
        }
    }
}
