//! Connects a worker to its server's part of the sequencer, and resumes the work that has waited for a fetch.

mod earlier_processes;
mod planner;
mod requests;

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use stampede_base::{FetchQueue, FetchTicket, TimestampSource};
use stampede_mutation::is_mutated;
use stampede_protocol::admin::ClusterPlan;
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::handshake::Durability;
use stampede_protocol::id::{ClusterId, PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::sequencer::{
    ConfigurationNumber, SequencerConfiguration, SequencerStatus, Tick,
};
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_sequencer::{
    Clocks, FetchResult, Node, NodeOutput, SavedState, ServerState, Topology,
    create_first_configuration,
};

use self::earlier_processes::EarlierProcesses;
pub(super) use self::planner::PlannerLink;
use self::requests::WaitingRequests;
use super::{LocalEvent, ReplayError, TurnIo, Worker};
use crate::{Destination, Environment, WorkerOptions};

/// Packets count as expensive if most peers are at least this far away. Loopback takes a tenth of it.
const SLOW_ROUND_TRIP: Duration = Duration::from_micros(500);

/// A server's part of the sequencer, which its workers share.
#[derive(Default)]
pub struct SharedSequencer(OnceLock<Mutex<Node>>);

impl std::fmt::Debug for SharedSequencer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SharedSequencer")
    }
}

impl SharedSequencer {
    fn lock_node(&self) -> MutexGuard<'_, Node> {
        let node = self.0.get().expect("Worker::new has created the node");
        node.lock().expect("a panic aborts the process")
    }
}

/// A message between the workers of one server.
#[derive(Clone, Copy)]
pub(crate) enum SequencerEvent {
    /// The receiver's fetch with this ticket has ended.
    Fetched(FetchTicket, FetchResult),
    /// The server has adopted a configuration.
    Configuration,
}

/// What one worker keeps about the sequencer.
pub(crate) struct SequencerLink {
    shared: Arc<SharedSequencer>,
    /// When the node is due, unless a fetch is requested earlier.
    deadline: Timestamp,
    /// The configuration of the highest result.
    result_number: ConfigurationNumber,
    /// Whether work may be waiting for a fetch that has ended.
    has_result: bool,
    /// The record to save at the end of the turn.
    record: Option<Vec<u8>>,
    pub requests: WaitingRequests,
    pub earlier_processes: EarlierProcesses,
    /// The new primaries that do not serve yet (R78).
    pub primaries: FetchQueue<PartitionId>,
}

impl SequencerLink {
    pub fn new(shared: Arc<SharedSequencer>) -> Self {
        Self {
            shared,
            deadline: Timestamp::default(),
            result_number: ConfigurationNumber::default(),
            has_result: false,
            record: None,
            requests: WaitingRequests::default(),
            earlier_processes: EarlierProcesses::default(),
            primaries: FetchQueue::default(),
        }
    }

    /// Returns the server's newest configuration.
    pub fn get_configuration(&self) -> SequencerConfiguration {
        self.shared.lock_node().get_configuration().clone()
    }

    /// Returns whether the member of `server`, which is this one, can answer fetches, or `None` if it is no member.
    pub fn is_member_active(&self, server: ServerId) -> Option<bool> {
        let node = self.shared.lock_node();
        node.get_configuration().has_server(server).then(|| node.get_status().is_active)
    }

    pub fn get_status(&self) -> SequencerStatus {
        self.shared.lock_node().get_status()
    }
}

/// Creates the server's node, unless another worker has. A record of another cluster counts as missing.
pub(super) fn load_node(
    options: &WorkerOptions,
    environment: &Environment,
) -> Result<(), ReplayError> {
    let record =
        options.sequencer_record.as_deref().map(decode::<(ClusterId, SavedState)>).transpose()?;
    let cluster_id = environment.view.cluster.map(|cluster| cluster.id);
    let saved = record.filter(|(id, _)| Some(*id) == cluster_id).unwrap_or_default().1;
    let is_saving_optional = environment.turn.settings.durability == Durability::Memory;
    let create_node = || {
        Mutex::new(Node::new(
            environment.turn.member,
            options.info.worker_count,
            saved,
            is_saving_optional,
        ))
    };
    options.sequencer.0.get_or_init(create_node);
    Ok(())
}

/// Gives a new cluster its sequencer. Every server derives the same one from `plan`.
pub(super) fn create_sequencer(plan: &ClusterPlan, environment: &mut Environment) {
    let servers = Vec::from_iter(plan.servers.iter().map(|(info, incarnation)| ServerState {
        id: info.id,
        zone: &info.zone,
        incarnation: Some(*incarnation),
        ..ServerState::default()
    }));
    if TimestampSource::from_version(plan.cluster_version) != TimestampSource::WallClock {
        let configuration = create_first_configuration(&servers);
        environment.call_sequencer(|node, clocks| node.adopt_configuration(configuration, clocks));
    }
}

impl Environment {
    /// Returns the newest configuration of the sequencer that the server knows, and its part in that.
    pub fn inspect_sequencer(&self) -> (SequencerConfiguration, SequencerStatus) {
        (self.sequencer.get_configuration(), self.sequencer.get_status())
    }

    /// Runs `call` on the server's node, and carries out the node's output.
    pub(crate) fn call_sequencer(&mut self, call: impl FnOnce(&mut Node, Clocks)) {
        let Self { turn, view, peers, outbox, events, sequencer, .. } = self;
        let clocks = Clocks {
            now: turn.now,
            time: Tick::from_unix_time(turn.unix_time),
            is_time_agreed: turn.agreed_clock.has_agreement(),
        };
        let mut node = sequencer.shared.lock_node();
        if node.is_policy_stale(turn.now) {
            let mut responsive_peers = Vec::from_iter(peers.iterate_responsive(turn.now));
            responsive_peers
                .sort_unstable_by_key(|&server| (peers.get_min_round_trip(server), server));
            let median = responsive_peers.get(responsive_peers.len().saturating_sub(1) / 2);
            let round_trip = median.map(|&server| peers.get_min_round_trip(server));
            let topology = Topology {
                servers: &view.routing.servers,
                responsive_peers: &responsive_peers,
                is_network_slow: round_trip
                    .filter(|time| !time.is_zero())
                    .map(|time| time >= SLOW_ROUND_TRIP),
                network_delay: turn.load.network_delay,
            };
            node.update_policy(&topology, turn.now);
        }
        let number = node.get_configuration().number;
        call(&mut node, clocks);
        let mut own_result = None;
        while let Some(output) = node.poll_output(clocks) {
            match output {
                NodeOutput::Message(server, message) => {
                    let message = PeerMessage::Sequencer(message);
                    if node.bypasses_send_policy() {
                        outbox.send_immediately(server, &message);
                    } else {
                        outbox.send(Destination::Server(server), PartitionId::NONE, &message);
                    }
                }
                NodeOutput::Result(worker_index, token, result) => {
                    let event = SequencerEvent::Fetched(FetchTicket(token), result);
                    if worker_index == turn.worker_index && own_result.is_none() {
                        own_result = Some(event);
                    } else {
                        events.send_event(worker_index, LocalEvent::Sequencer(event));
                    }
                }
                NodeOutput::Save(state) => {
                    let cluster_id = view.cluster.map(|cluster| cluster.id).unwrap_or_default();
                    encode(sequencer.record.insert(Vec::new()), &(cluster_id, state));
                }
            }
        }
        sequencer.deadline = node.get_deadline(turn.worker_index, turn.now);
        if node.get_configuration().number != number {
            events.broadcast_event(|| LocalEvent::Sequencer(SequencerEvent::Configuration));
        }
        if node.is_policy_stale(turn.now) || node.lacks_highest_tick(turn.worker_index) {
            sequencer.deadline = Timestamp::default();
        }
        drop(node);
        own_result.inspect(|&event| self.handle_sequencer_event(event));
    }

    pub(crate) fn handle_sequencer_event(&mut self, event: SequencerEvent) {
        let Self { turn, sequencer, .. } = self;
        match event {
            SequencerEvent::Fetched(ticket, FetchResult { tick, number }) => {
                if !is_mutated("fetch-does-not-raise-clock") {
                    turn.commit_clock.raise_to(tick.to_timestamp());
                }
                if tick.to_timestamp() >= turn.fetches.get_result() {
                    sequencer.result_number = number;
                }
                turn.fetches.complete_fetch(ticket, tick.to_timestamp());
                sequencer.has_result = true;
            }
            SequencerEvent::Configuration => sequencer.deadline = Timestamp::default(),
        }
    }
}

impl Worker {
    /// Reports that the last record of [`TurnIo::persist_sequencer_record`] is durable. Any worker may receive that.
    pub fn handle_sequencer_record_saved(&mut self) {
        self.environment.call_sequencer(Node::handle_saved);
    }

    /// Resumes the primaries, the requests and the jobs whose fetch has ended, in that order.
    #[inline]
    pub(super) fn resume_fetched_work(&mut self) {
        self.redirect_waiting_requests();
        if !std::mem::take(&mut self.environment.sequencer.has_result) {
            return;
        }
        let Environment { turn, sequencer, .. } = &mut self.environment;
        while let Some(partition) = sequencer.primaries.pop_ready(&turn.fetches) {
            self.partitions.get_and_mark_dirty(partition);
        }
        self.engine.resume_fetched_jobs(&turn.fetches);
        self.environment.sequencer.has_result |= self.resume_fetched_requests();
    }

    /// Starts the fetch that this turn has requested, and sends what is due. Returns when more is due.
    #[inline]
    pub(super) fn run_sequencer(&mut self, io: &mut impl TurnIo) -> Timestamp {
        let Environment { turn, sequencer, .. } = &mut self.environment;
        if turn.timestamp_source == TimestampSource::WallClock {
            return Timestamp::NEVER;
        }
        let (worker_index, clock) = (turn.worker_index, turn.commit_clock.get_latest());
        let fetch = turn.fetches.start_requested_fetch(turn.now);
        if fetch.is_some() || sequencer.deadline <= turn.now {
            let is_collecting = sequencer.deadline == Timestamp::default()
                && sequencer.shared.lock_node().lacks_highest_tick(worker_index);
            sequencer.earlier_processes.has_reported |= is_collecting;
            let highest =
                is_collecting.then(|| Tick::from_timestamp(self.find_highest_timestamp()));
            self.environment.call_sequencer(|node, clocks| {
                if let Some((FetchTicket(token), carried)) = fetch {
                    node.request_fetch(
                        (worker_index, token),
                        Tick::from_timestamp(carried.max(clock)),
                        clocks,
                    );
                }
                highest.inspect(|&tick| node.record_highest_tick(worker_index, tick));
                node.send_due_requests(worker_index, clocks);
            });
        }
        let request_deadline = self.environment.refuse_overdue_requests();
        let Environment { turn, sequencer, .. } = &mut self.environment;
        if let Some(record) = sequencer.record.take() {
            io.persist_sequencer_record(record);
        }
        if sequencer.has_result || sequencer.requests.has_departure {
            turn.now
        } else {
            sequencer.deadline.min(request_deadline)
        }
    }

    /// Returns the highest timestamp in the worker's clock, logs and ceilings (R81, R85).
    #[cold]
    pub fn find_highest_timestamp(&self) -> CommitTimestamp {
        let Environment { turn, replication, .. } = &self.environment;
        let logged = self.iterate_replicas().map(|replica| replica.get_state().get_max_timestamp());
        logged
            .fold(turn.commit_clock.get_latest().max(replication.ceiling.get_replayed()), Ord::max)
    }
}
