//! A whole cluster in one thread, and the API with which scripts run it.

mod audit;
mod faults;
mod image_streams;
mod inspection;
mod invariants;
mod placement;
mod requests;
pub mod sale_latency;
mod sequencer;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHasher;
use stampede_client::machine::Reply;
use stampede_protocol::admin::layout::plan_cluster;
use stampede_protocol::admin::{ClusterPlan, ServerRequest};
use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::frame::write_frame;
use stampede_protocol::id::{ClusterId, PartitionId, ServerId};
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::time::Timestamp;
use tracing::error_span;

pub use self::faults::Direction;
use self::invariants::InvariantChecker;
pub use self::requests::Ticket;
use crate::client::{Client, Requester};
use crate::message::Node;
use crate::network::{Io, Network, Packet, Socket};
use crate::options::Options;
use crate::scheduler::{Event, Scheduler};
use crate::server::Server;
use crate::workload::{Clients, Workload, WorkloadOptions};

/// How long a cluster without faults may take to reach any expected state.
pub const LIVENESS_TIMEOUT: Duration = Duration::from_secs(30);
/// How often [`Simulation::wait_until`] tests its condition.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Servers, clients and a network in virtual time. Every failed expectation is a panic.
///
/// Time passes only in [`Self::run_next_event`] and in the methods whose names begin with `run` or `wait`,
/// or that return an answer of the cluster.
pub struct Simulation {
    options: Options,
    io: Io,
    /// Indexed by the server id minus 1.
    servers: Vec<Server>,
    clients: Vec<Client>,
    workload: Option<Workload>,
    image_stream_input: Option<image_streams::ImageStreamInput>,
    /// The replies to the script's requests, by ticket number.
    replies: Vec<Option<Reply>>,
    /// When each of them arrived.
    reply_times: Vec<Timestamp>,
    /// The coverage marks of the processes that have ended.
    retired_marks: BTreeMap<&'static str, u64>,
    /// The number of coverage marks that all turns so far have counted.
    total_mark_count: u64,
    turn_count: u64,
    /// The server whose worker ran last.
    last_active_server: ServerId,
    has_exhausted_memory: bool,
    has_corrupted_record: bool,
    /// The servers that were replaced, and never start again.
    retired_servers: Vec<ServerId>,
    invariants: InvariantChecker,
    digest: FxHasher,
}

impl Simulation {
    /// Creates a cluster, and runs it until it is healthy and every client is connected.
    pub fn new(options: Options) -> Self {
        Self::with_interrupted_init(options, |_, _| ())
    }

    /// Like [`Self::new`], but calls `interrupt` with the plan before it sends that to every server.
    pub fn with_interrupted_init(
        options: Options,
        interrupt: impl FnOnce(&mut Self, &ClusterPlan),
    ) -> Self {
        crate::install_tracing();
        let scheduler = Scheduler::new(options.seed);
        let mut simulation = Self {
            io: Io {
                scheduler,
                network: Network::new(options.network),
                wall_clock: Default::default(),
            },
            servers: Vec::new(),
            clients: Vec::new(),
            workload: None,
            image_stream_input: None,
            replies: Vec::new(),
            reply_times: Vec::new(),
            retired_marks: BTreeMap::new(),
            total_mark_count: 0,
            turn_count: 0,
            last_active_server: ServerId(1),
            has_exhausted_memory: false,
            has_corrupted_record: false,
            retired_servers: Vec::new(),
            invariants: InvariantChecker::default(),
            digest: FxHasher::default(),
            options,
        };
        let plan = simulation.start_initial_servers();
        interrupt(&mut simulation, &plan);
        simulation
            .list_servers()
            .into_iter()
            .for_each(|server| simulation.send_plan(server, &plan));
        simulation.wait_until("every partition serves", |simulation| {
            simulation.is_healthy()
                && simulation
                    .list_partitions()
                    .into_iter()
                    .all(|id| simulation.is_serving(id) && simulation.has_committed_log(id))
        });
        for _ in 0..simulation.options.client_count {
            simulation.add_client(&simulation.list_servers());
        }
        simulation
    }

    fn start_initial_servers(&mut self) -> ClusterPlan {
        let Self { options, io, servers, .. } = self;
        let mut identities = Vec::new();
        for (&worker_count, id) in options.worker_counts.iter().zip(1..) {
            let mut server = Server::new(ServerId(id), worker_count, options, io);
            server.start_process(Vec::new(), options, io);
            identities.extend(server.iterate_workers().next().map(|worker| worker.get_identity()));
            servers.push(server);
        }
        let id = ClusterId(io.scheduler.rng.random());
        let cluster = ClusterInfo { id, partition_count: options.partition_count };
        plan_cluster(cluster, &identities, options.scatter_width).expect("the options are valid")
    }

    /// Delivers the request of `init` to `server`, if it runs.
    pub fn send_plan(&mut self, server: ServerId, plan: &ClusterPlan) {
        let (body, mut frame) =
            (RequestBody::Server(ServerRequest::Initialize(plan.clone())), Vec::new());
        write_frame(&mut frame, PartitionId::NONE, &Request { request_id: 1, body });
        if let Some(process) = &mut self.servers[get_index(server)].process {
            process.push_requests(frame, &mut self.io);
        }
    }

    /// Returns the virtual time.
    pub fn get_time(&self) -> Timestamp {
        self.io.scheduler.now
    }

    /// Returns the options.
    pub fn get_options(&self) -> &Options {
        &self.options
    }

    /// Returns a hash of every event and every byte on the network so far.
    pub fn get_digest(&self) -> u64 {
        self.digest.finish()
    }

    /// Starts random transactions from all clients. [`Self::audit`] stops and checks them.
    pub fn start_workload(&mut self, options: WorkloadOptions) {
        assert!(self.workload.is_none(), "a workload is running already");
        self.workload =
            Some(Workload::new(options, self.options.max_wall_clock_skew, &mut self.io));
    }

    /// Ends [`WorkloadOptions::ignores_client_order`] for the transactions that complete from now on.
    pub fn enable_client_order_check(&mut self) {
        self.update_workload(|workload, _| workload.options.ignores_client_order = false);
    }

    /// Suspends the start of the workload's transactions, or resumes it.
    pub fn set_workload_paused(&mut self, is_paused: bool) {
        self.update_workload(|workload, _| workload.is_paused = is_paused);
    }

    /// Runs for `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.get_time() + duration;
        while self.run_next_event(deadline) {}
    }

    /// Runs until `condition` holds, which is tested after each event, or for `timeout`. Returns
    /// whether it holds.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let deadline = self.get_time() + timeout;
        while !condition(self) {
            if !self.run_next_event(deadline) {
                return false;
            }
        }
        true
    }

    /// Runs until the rare branch `name` has run more than `count` times, or for `timeout`. Returns
    /// whether it has.
    pub fn run_until_marked(&mut self, timeout: Duration, name: &str, count: u64) -> bool {
        let mut tested_total = None;
        self.run_until(timeout, |simulation| {
            let total = Some(simulation.total_mark_count);
            std::mem::replace(&mut tested_total, total) != total
                && simulation.count_marks(name) > count
        })
    }

    /// Runs until `condition` holds, which is tested every 2 ms, and returns the time that took.
    ///
    /// # Panics
    ///
    /// After [`LIVENESS_TIMEOUT`], with `description` and the state of every replica.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        description: &str,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Duration {
        let start = self.get_time();
        while !condition(self) {
            let is_in_time = self.get_time() - start < LIVENESS_TIMEOUT;
            assert!(is_in_time, "timeout waiting until {description}\n{}", self.describe_cluster());
            self.run_for(POLL_INTERVAL);
        }
        self.get_time() - start
    }

    /// Waits until [`Self::is_healthy`], and returns the time that took.
    #[track_caller]
    pub fn wait_until_healthy(&mut self) -> Duration {
        self.wait_until("every partition is healthy", Self::is_healthy)
    }

    /// Runs the next event. Returns `false`, at `deadline`, if none is due by then.
    pub fn run_next_event(&mut self, deadline: Timestamp) -> bool {
        let Some(event) = self.io.scheduler.pop_event(deadline) else { return false };
        if self.postpone_stalled_event(event) {
            return true;
        }
        let time_us = self.get_time().0;
        (time_us, event).hash(&mut self.digest);
        let _span = error_span!("event", time_us, ?event).entered();
        match event {
            Event::Arrival(socket) => self.deliver_packet(socket),
            Event::WorkerTurn(server, worker_index) => {
                self.run_worker_turn(server, worker_index);
                self.check_invariants(server, worker_index);
            }
            Event::DiskSync(server) => {
                self.servers[get_index(server)].handle_disk_timer(&mut self.io)
            }
            Event::Heartbeat(server) => {
                self.servers[get_index(server)].handle_heartbeat_timer(&mut self.io)
            }
            Event::ClientTurn(client_index) => {
                for (requester, reply) in self.clients[client_index].handle_timer(&mut self.io) {
                    match requester {
                        Requester::Script(number) => {
                            self.replies[number] = Some(reply);
                            self.reply_times[number] = self.get_time();
                        }
                        Requester::Workload(request) => {
                            self.update_workload(|workload, clients| {
                                workload.handle_reply(request, reply, clients);
                            })
                        }
                    }
                }
            }
            Event::WorkloadBurst => self.update_workload(Workload::handle_timer),
        }
        true
    }

    /// Schedules `event` again if its machine is stalled, and returns whether it is.
    fn postpone_stalled_event(&mut self, event: Event) -> bool {
        let Io { scheduler, network, .. } = &mut self.io;
        let node = match event {
            Event::Arrival(socket) => network.get_node(socket),
            Event::DiskSync(server) | Event::Heartbeat(server) => Node::Server(server),
            Event::ClientTurn(client_index) => Node::Client(client_index),
            // A worker measures its stall.
            Event::WorkerTurn(..) | Event::WorkloadBurst => return false,
        };
        let resume_time = network.stalls.get_resume_time(node, scheduler.now);
        if resume_time > scheduler.now {
            scheduler.schedule_event(resume_time, event);
        }
        resume_time > scheduler.now
    }

    fn update_workload(&mut self, update: impl FnOnce(&mut Workload, &mut Clients)) {
        if let Some(workload) = &mut self.workload {
            update(workload, &mut Clients { clients: &mut self.clients, io: &mut self.io });
        }
    }

    fn deliver_packet(&mut self, socket: Socket) {
        let io = &mut self.io;
        let Some(packet) = io.network.receive_packet(socket, &mut io.scheduler) else { return };
        if let Packet::Data(bytes) = &packet {
            self.digest.write(bytes);
        }
        match io.network.get_node(socket) {
            Node::Server(server) => {
                self.servers[get_index(server)].handle_packet(socket, packet, io)
            }
            Node::Client(client_index) => {
                if let (crate::operator::CLIENT_INDEX, Some(input)) =
                    (client_index, &mut self.image_stream_input)
                {
                    input.handle_packet(socket, &packet);
                }
                self.clients[client_index].handle_packet(socket, packet, io)
            }
        }
    }

    fn run_worker_turn(&mut self, id: ServerId, worker_index: u16) {
        let Some(process) = &mut self.servers[get_index(id)].process else { return };
        self.last_active_server = id;
        let previous_mark_count = process.count_all_marks();
        process.handle_worker_timer(worker_index, &self.options, &mut self.io);
        self.total_mark_count += process.count_all_marks() - previous_mark_count;
        if process.is_ready_to_exit(self.io.scheduler.now) {
            tracing::info!("server {id} exits");
            let restarts_after_exit = process.restarts_after_exit;
            // The last turn may have completed a fetch, and sent its result to a peer.
            self.check_invariants(id, worker_index);
            self.retire_marks(id);
            self.servers[get_index(id)].exit_process(&self.options, &mut self.io);
            if restarts_after_exit {
                self.start_server(id);
            }
        }
    }

    /// Does nothing without debug assertions, so that a release build measures the core alone.
    fn check_invariants(&mut self, server: ServerId, worker_index: u16) {
        let mut workers = self.servers[get_index(server)].iterate_workers();
        self.turn_count += 1;
        if cfg!(debug_assertions)
            && let Some(worker) = workers.nth(worker_index.into())
        {
            // This checker needs the result of every fetch.
            self.invariants.fetches.check_worker(worker);
            if self.turn_count.is_multiple_of(self.options.invariant_check_interval) {
                self.invariants.check_worker(worker, self.options.partition_count);
            }
        }
    }

    /// Saves the coverage marks of the process on `server`, which is about to end.
    fn retire_marks(&mut self, server: ServerId) {
        self.servers[get_index(server)].add_marks(&mut self.retired_marks);
    }
}

/// Returns the index of `server` in `Simulation::servers`.
fn get_index(server: ServerId) -> usize {
    server.0 as usize - 1
}
