//! The state of one worker thread, and the interface through which a driver runs it.

mod admission;
pub(crate) mod agent;
mod background;
mod capacity_limits;
mod checkpoints;
mod cluster_record;
mod cluster_version;
mod compaction;
mod coverage_marks;
mod dispatch;
mod environment;
mod events;
mod forwarding;
mod inbox;
mod ingress;
mod lifecycle;
mod log_eviction;
mod metrics;
mod partition;
mod partition_scan;
mod partition_table;
mod planner_service;
mod relay;
mod restore;
mod rounds;
mod sequencer;
mod service;
mod status_scan;
mod test_version;
mod throttle;
mod turn;
mod window;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use stampede_base::{DiskBatch, SyncReport, TimestampSource};
use stampede_mutation::is_mutated;
use stampede_protocol::handshake::ServerIdentity;
use stampede_protocol::id::{Incarnation, PartitionId, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::mutation::VersionedMutation;
use stampede_protocol::routing::{RoutingTable, ServerInfo};
use stampede_protocol::time::Timestamp;
pub(crate) use stampede_transport::OwnerTable;

use self::admission::RequestScheduler;
use self::agent::{Agent, AgentContext};
use self::background::BackgroundWork;
use self::capacity_limits::LimitNotifier;
use self::cluster_record::ClusterRecordWriter;
pub use self::environment::Environment;
pub use self::events::LocalBatch;
pub(crate) use self::events::{EventOutbox, LocalEvent};
use self::ingress::Ingress;
pub use self::lifecycle::{NotReady, ReplayError};
use self::lifecycle::{Replay, ShutdownProgress};
pub use self::metrics::WorkerMetrics;
pub(crate) use self::partition::Partition;
pub(crate) use self::partition_table::PartitionTable;
use self::rounds::RoundDispatcher;
pub use self::sequencer::SharedSequencer;
pub use self::status_scan::StatusScan;
pub use self::turn::{Output, TurnIo};
use crate::{ClientHandle, Replica, Resources, Settings, transaction};

/// What a driver supplies to create a worker.
#[derive(Clone, Debug)]
pub struct WorkerOptions {
    /// The timeouts and budgets.
    pub settings: Settings,
    /// The id, addresses and worker count of the server.
    pub info: ServerInfo,
    /// A random number, the same for all workers of one process.
    pub incarnation: Incarnation,
    /// The gain of the monotonic clock (R70). The same for all workers of one process, and initially 0.
    pub clock_gain_us: Arc<AtomicU64>,
    /// The memory for the images that are being fetched. The same for all workers of one process, and initially 0.
    pub reserved_fetch_bytes: Arc<AtomicU64>,
    /// The server's [output](stampede_base::output_budget). The same for all workers of one process, and initially 0.
    pub output_bytes: Arc<AtomicU64>,
    /// The index of the worker within its server.
    pub worker_index: u16,
    /// Seeds all of the worker's randomness.
    pub seed: u64,
    /// The last [`DiskBatch::cluster_record`] of the server, if any.
    pub cluster_record: Option<Vec<u8>>,
    /// The same for all workers of one process, and initially the default.
    pub sequencer: Arc<SharedSequencer>,
    /// The last record of [`TurnIo::persist_sequencer_record`] that is durable, if any.
    pub sequencer_record: Option<Vec<u8>>,
}

/// Everything that one thread of a server owns.
///
/// A driver calls [`Self::run_turn`], which calls it back for input and with output.
pub struct Worker {
    environment: Environment,
    partitions: PartitionTable,
    engine: transaction::Engine,
    ingress: Ingress,
    load_estimator: stampede_pacing::LoadEstimator,
    admission: RequestScheduler,
    agent: Agent,
    limit_notifier: LimitNotifier,
    rounds: RoundDispatcher,
    background: BackgroundWork,
    cluster_record: ClusterRecordWriter,
    /// Present until the first turn.
    replay: Option<Replay>,
    shutdown: ShutdownProgress,
}

impl Worker {
    /// Creates a worker that holds no copy of any partition.
    pub fn new(options: WorkerOptions, now: Timestamp) -> Result<Self, ReplayError> {
        let mut environment = Environment::new(&options, now);
        let mut partitions = PartitionTable::default();
        if let Some(record) = &options.cluster_record {
            cluster_record::load_record(record, &mut partitions, &mut environment)?;
        }
        environment.turn.timestamp_source =
            TimestampSource::from_version(environment.view.cluster_version);
        sequencer::load_node(&options, &environment)?;
        Ok(Self {
            admission: RequestScheduler::default(),
            agent: Agent::new(&mut environment),
            limit_notifier: LimitNotifier::default(),
            rounds: RoundDispatcher::default(),
            background: BackgroundWork::new(options.reserved_fetch_bytes, now),
            environment,
            partitions,
            engine: transaction::Engine::default(),
            ingress: Ingress::default(),
            load_estimator: Default::default(),
            cluster_record: ClusterRecordWriter::default(),
            replay: Some(Replay::default()),
            shutdown: ShutdownProgress::default(),
        })
    }

    /// Reports a completed handshake. A server that has no cluster yet joins the peer's.
    pub fn handle_peer_connected(&mut self, peer: &ServerIdentity) {
        let environment = &mut self.environment;
        if let Some(cluster) = peer.cluster {
            if !is_mutated("version-ignored-in-handshake") {
                environment.raise_cluster_version(peer.versions.active);
            }
            self.partitions.join_cluster(cluster, environment);
        }
        let previous = environment.view.routing.servers.insert(peer.info.id, peer.info.clone());
        if previous.as_ref() != Some(&peer.info) {
            environment.events.broadcast_event(|| LocalEvent::Server(peer.info.clone()));
        }
        let member = Member { server: peer.info.id, incarnation: peer.incarnation };
        environment.sequencer.earlier_processes.record_version(member, peer.versions.active);
        environment.peers.record_pong(member, environment.turn.now);
        agent::exchange_routes(member.server, environment);
    }

    /// Reports a reset or refused connection, which is an immediate suspicion.
    pub fn handle_peer_disconnected(&mut self, server: ServerId) {
        let Environment { turn, peers, events, .. } = &mut self.environment;
        peers.suspect_peer(server, turn.now);
        events.broadcast_event(|| LocalEvent::Disconnected(server, turn.worker_index));
    }

    /// Reports that the connection of `client` has closed.
    pub fn handle_client_disconnected(&mut self, client: ClientHandle) {
        // The inbox may hold a registration from that connection.
        self.handle_inbox();
        forwarding::publish_response_key(client, None, &mut self.environment);
    }

    /// Reports which disk batches are durable.
    pub fn handle_synced(&mut self, report: SyncReport) {
        let environment = &mut self.environment;
        if report.cycle_start_segment > environment.replication.disk.report.cycle_start_segment {
            self.background.checkpoints.start_cycle(&self.partitions, environment.turn.now);
        }
        environment.replication.disk.handle_synced(report, &mut environment.outbox);
        self.rounds.handle_synced(&mut self.partitions, environment);
    }

    /// Reports the memory and the disk space of the server, by which the planner places copies.
    pub fn set_resources(&mut self, resources: Resources) {
        self.environment.turn.resources = resources;
        if let Some(limit_bytes) = resources.memory_limit_bytes {
            self.environment.turn.settings.memory_limit_bytes = limit_bytes;
        }
    }

    /// Takes the turn's disk writes.
    fn take_disk_batch(&mut self) -> Option<DiskBatch> {
        let written_version = self.environment.get_written_version();
        let replication = &mut self.environment.replication;
        replication.disk.batch.unstable_bytes = replication.get_unstable_bytes();
        test_version::append_test_frame(written_version, &mut replication.disk.batch.records);
        replication.disk.take_batch(self.environment.view.routing.routes.len())
    }

    /// Returns what the server says of itself in a handshake.
    pub fn get_identity(&self) -> ServerIdentity {
        let Environment { turn, view, .. } = &self.environment;
        ServerIdentity {
            info: view.info.clone(),
            incarnation: turn.member.incarnation,
            cluster: view.cluster,
            durability: turn.settings.durability,
            versions: self.environment.get_versions(),
            clock: Some(turn.now),
        }
    }

    /// Returns the worker's cache of routes and server addresses.
    pub fn get_routing(&self) -> &RoutingTable {
        &self.environment.view.routing
    }

    /// Returns what the worker's state machines share, for inspection.
    pub fn get_environment(&self) -> &Environment {
        &self.environment
    }

    /// Returns the token of each primary that serves on this worker (R16).
    pub fn list_tokens(&self) -> Vec<(PartitionId, stampede_protocol::commit::HomeToken)> {
        self.engine.list_tokens()
    }

    /// Panics if the locks of the worker are inconsistent.
    pub fn check_invariants(&self) {
        self.engine.check_invariants();
    }

    /// Returns the replica of `partition`, if this worker owns it.
    pub fn get_replica(&self, partition: PartitionId) -> Option<&Replica> {
        self.partitions.get(partition).map(|partition| &partition.replica)
    }

    /// Iterates over the replicas that this worker owns, including those without a copy.
    pub fn iterate_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.partitions.iterate().map(|partition| &partition.replica)
    }

    /// A fault point: changes a record of this worker's copy of `partition`, if it has one, without
    /// an entry, as a defect or a memory error could.
    pub fn corrupt_record(&mut self, partition: PartitionId, record: VersionedMutation<'_>) {
        if let Some(partition) = self.partitions.get_and_mark_dirty(partition) {
            partition.replica.get_local_copy_mut().corrupt_record(record);
        }
    }

    /// Changes [`Settings::max_log_bytes`], which the simulator shrinks as a fault.
    pub fn set_max_log_bytes(&mut self, max_log_bytes: u64) {
        self.environment.turn.settings.max_log_bytes = max_log_bytes;
    }

    /// Changes [`Settings::max_clock_offset`], which the simulator lifts as a fault.
    pub fn set_max_clock_offset(&mut self, max_clock_offset: std::time::Duration) {
        self.environment.turn.settings.max_clock_offset = max_clock_offset;
    }

    fn split_agent(&mut self) -> (&mut Agent, AgentContext<'_>) {
        let Self { agent, environment, partitions, engine, .. } = self;
        (agent, AgentContext { environment, partitions, engine })
    }
}
