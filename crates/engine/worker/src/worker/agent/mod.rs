//! The agent, which is the planner's counterpart on each worker.
//!
//! Every agent measures its worker and commands its primaries. That of worker 0 also speaks for the
//! server, so the planner has one connection and one report per server.

mod addresses;
mod commands;
mod initialization;
mod meter;
mod reporter;
mod saturation;
mod stalls;
mod table;
mod time;

use std::sync::Arc;
use std::time::Duration;

use stampede_base::TimeReference;
use stampede_protocol::admin::spread::WorkerAssignment;
use stampede_protocol::admin::{ClusterPlan, ServerRequest, ServerResponse};
use stampede_protocol::client::ResponseBody;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::control::{
    AgentMessage, PartitionReport, PlannerMessage, Redundancy, TableUpdate,
};
use stampede_protocol::feed::FeedId;
use stampede_protocol::id::{ClientGeneration, PartitionId, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::time::Timestamp;

use self::commands::CommandLog;
pub(crate) use self::meter::PartitionMeter;
use self::meter::{PartitionSamples, WorkerMeter, WorkerSample};
use self::reporter::{Reporter, Urgency};
pub(crate) use self::time::answer_time_query;
use crate::worker::partition_scan::PartitionScan;
use crate::worker::{LocalEvent, PartitionTable};
use crate::{ClientHandle, Environment};
use stampede_transaction::Engine;

/// The worker whose agent speaks for the server.
const REPORTING_WORKER: u16 = 0;

/// The parts of a worker that its agent uses.
pub(crate) struct AgentContext<'a> {
    pub environment: &'a mut Environment,
    pub partitions: &'a mut PartitionTable,
    pub engine: &'a mut Engine,
}

/// A message between the agents of one server.
#[derive(Clone)]
pub(crate) enum AgentEvent {
    /// To every worker: create the replicas of this accepted plan.
    Initialize(Arc<ClusterPlan>),
    /// To every worker: apply this update. The flag says that it is newer than the cached table.
    UpdateTable(Arc<TableUpdate>, bool),
    /// To every worker: send a [`ReporterEvent::Load`] for the collection with this number.
    Collect(u64),
    /// To every worker: this version is active.
    ClusterVersion(ClusterVersion),
    /// To every worker: see [`AgentMessage::FullFeeds`].
    FullFeeds(Vec<FeedId>),
    /// To every worker: follow the planner's time.
    FollowTime(TimeReference),
    /// To the owner of the partition: give it to the worker with this index.
    MoveToWorker(PartitionId, u16),
    /// To every worker: see [`ServerRequest::AssignWorkers`].
    AssignWorkers(Arc<WorkerAssignment>),
    /// To [`REPORTING_WORKER`].
    Reporter(Box<ReporterEvent>),
}

/// What the agent of [`REPORTING_WORKER`] handles for the whole server.
#[derive(Clone)]
pub(crate) enum ReporterEvent {
    Request(ClientHandle, u64, ServerRequest),
    Message(ServerId, AgentMessage),
    Load(u64, Box<WorkerSample>, Option<ClientGeneration>),
    Changes(Vec<PartitionReport>, Vec<PartitionId>),
    RequestReport(Urgency),
    PeerConnected(ServerId),
}

/// The answer to an [`AgentEvent::Collect`] that is not complete.
struct PendingSample {
    collection_number: u64,
    scan: PartitionScan,
    samples: PartitionSamples,
}

impl PendingSample {
    fn new(collection_number: u64, now: Timestamp) -> Self {
        Self {
            collection_number,
            scan: PartitionScan::new(now),
            samples: PartitionSamples::default(),
        }
    }
}

/// The agent of one worker.
pub(crate) struct Agent {
    meter: WorkerMeter,
    pending_sample: Option<PendingSample>,
    commands: CommandLog,
    /// The suspected servers, as last reported.
    suspected_servers: Vec<ServerId>,
    /// It runs on [`REPORTING_WORKER`] only.
    reporter: Reporter,
    /// The plan that this process has accepted. Only [`REPORTING_WORKER`] keeps it.
    plan: Option<ClusterPlan>,
}

impl Agent {
    pub fn new(environment: &mut Environment) -> Self {
        Self {
            meter: WorkerMeter::new(environment.turn.now),
            pending_sample: None,
            commands: CommandLog::default(),
            suspected_servers: Vec::new(),
            plan: None,
            reporter: Reporter::new(environment),
        }
    }

    /// Handles a request that the server answers itself. The caller has checked the access level.
    pub fn handle_request(
        &mut self,
        context: &mut AgentContext<'_>,
        client: ClientHandle,
        request_id: u64,
        request: ServerRequest,
    ) {
        send_to_reporter(context.environment, ReporterEvent::Request(client, request_id, request));
    }

    /// Handles a message from the planner or from a peer.
    pub fn handle_message(
        &mut self,
        context: &mut AgentContext<'_>,
        sender: Member,
        partition: PartitionId,
        message: AgentMessage,
    ) {
        match message {
            AgentMessage::Command(command) => {
                self.commands.execute_command(context, partition, command)
            }
            AgentMessage::ClusterVersion(version) => {
                context.environment.sequencer.earlier_processes.record_version(sender, version);
                context.environment.raise_cluster_version(version)
            }
            _ => send_to_reporter(
                context.environment,
                ReporterEvent::Message(sender.server, message),
            ),
        }
    }

    /// Handles an event from an agent of this server.
    pub fn handle_event(&mut self, context: &mut AgentContext<'_>, event: AgentEvent) {
        let environment = &mut *context.environment;
        match event {
            AgentEvent::Initialize(plan) => initialization::apply_plan(context, &plan),
            AgentEvent::UpdateTable(update, is_newer) => {
                table::apply_update(environment, &update, is_newer);
                if table::has_recovered_route(&update) {
                    table::fence_superseded_primaries(context);
                }
            }
            AgentEvent::ClusterVersion(version) => environment.raise_cluster_version(version),
            AgentEvent::FollowTime(reference) => environment.turn.follow_time_reference(reference),
            AgentEvent::Collect(collection_number) => {
                self.pending_sample =
                    Some(PendingSample::new(collection_number, environment.turn.now));
                self.advance_sample(context);
            }
            AgentEvent::FullFeeds(ids) => {
                let slot_count = context.partitions.count_slots();
                for partition in context.partitions.iterate_without_flush(0..slot_count) {
                    if let Some(service) = partition.service.get_transactions_mut() {
                        service.record_full_feeds(&ids);
                    }
                }
            }
            AgentEvent::MoveToWorker(partition, worker_index) => {
                context.partitions.move_to_worker(
                    partition,
                    worker_index,
                    environment,
                    context.engine,
                );
            }
            AgentEvent::AssignWorkers(assignment) => {
                self.meter.assign_workers(context, &assignment)
            }
            AgentEvent::Reporter(event) => self.handle_reporter_event(context, *event),
        }
    }

    /// Returns the planner's verdict, or `None` on a worker that does not speak for the server.
    pub fn get_redundancy(&self, environment: &Environment) -> Option<Redundancy> {
        let is_reporting = environment.turn.worker_index == REPORTING_WORKER;
        is_reporting.then(|| self.reporter.get_redundancy(environment.turn.now))
    }

    /// Records that the worker's thread has not run for `duration`.
    pub fn record_stall(&mut self, duration: Duration) {
        self.meter.stalls.record_stall(duration);
    }

    /// Asks for an early report if the set of suspected servers has changed.
    pub fn handle_peer_change(&mut self, environment: &mut Environment) {
        let mut suspected: Vec<_> =
            environment.peers.iterate_suspected(environment.turn.now).collect();
        suspected.sort_unstable();
        if suspected != self.suspected_servers {
            self.suspected_servers = suspected;
            send_to_reporter(environment, ReporterEvent::RequestReport(Urgency::StateChange));
        }
    }

    /// Sends what this turn has changed and what is due. Returns the next deadline.
    #[inline]
    pub fn finish_turn(&mut self, context: &mut AgentContext<'_>) -> Timestamp {
        if context.environment.view.cluster.is_none() {
            return Timestamp::NEVER;
        }
        if self.meter.observe_pressure(context) {
            send_to_reporter(
                context.environment,
                ReporterEvent::RequestReport(Urgency::Saturation),
            );
        }
        if self.meter.stalls.poll_report(context.environment.turn.now) {
            reporter::send_to_planner(context.environment, PlannerMessage::Stalling);
        }
        let deadline = self.advance_sample(context).min(self.commands.report_changes(context));
        match context.environment.turn.worker_index {
            REPORTING_WORKER => deadline.min(self.reporter.run_timers(context.environment)),
            _ => deadline,
        }
    }

    /// Does one step of the pending sample, and sends it once it is complete. Returns when more is due.
    fn advance_sample(&mut self, context: &mut AgentContext<'_>) -> Timestamp {
        let Some(mut pending) = self.pending_sample.take() else { return Timestamp::NEVER };
        let now = context.environment.turn.now;
        let has_changes = !context.environment.replication.changed_routes.is_empty();
        if now < self.meter.rates_known_at {
            // The balancer would take this worker for idle.
            self.pending_sample = Some(PendingSample::new(pending.collection_number, now));
            return self.meter.rates_known_at;
        }
        if has_changes {
            // The report must not describe a role that a visited partition has lost since.
            pending = PendingSample::new(pending.collection_number, now);
        }
        // The planner's reaction to these conditions matters more than one long turn.
        let is_urgent =
            has_changes || self.meter.is_saturated() || !self.suspected_servers.is_empty();
        let indexes = if is_urgent {
            pending.scan.take_remainder(context.partitions)
        } else {
            pending.scan.take_step(context.partitions, &context.environment.turn)
        };
        table::fence_primaries_in_range(context, indexes.clone());
        self.meter.sample_partitions(context, &self.commands, indexes, &mut pending.samples);
        if !pending.scan.is_complete(context.partitions) {
            self.pending_sample = Some(pending);
            return now;
        }
        let mut sample = self.meter.take_sample(context, pending.samples);
        // The end of a watch removes a suspicion without a change of the peer.
        self.handle_peer_change(context.environment);
        sample.report.suspected_servers.clone_from(&self.suspected_servers);
        let generation = context.environment.view.client_generation;
        let event = ReporterEvent::Load(pending.collection_number, Box::new(sample), generation);
        send_to_reporter(context.environment, event);
        Timestamp::NEVER
    }

    fn handle_reporter_event(&mut self, context: &mut AgentContext<'_>, event: ReporterEvent) {
        let (reporter, environment) = (&mut self.reporter, &mut *context.environment);
        match event {
            ReporterEvent::Request(client, request_id, ServerRequest::Initialize(plan)) => {
                let body = match initialization::accept_plan(context, plan.clone()) {
                    Ok(()) => {
                        self.plan = Some(plan);
                        reporter.handle_initialization();
                        ResponseBody::Server(ServerResponse::Initialized)
                    }
                    Err(error) => ResponseBody::Refused(error),
                };
                context.environment.outbox.respond(client, PartitionId::NONE, request_id, body);
            }
            ReporterEvent::Request(client, request_id, ServerRequest::GetPlan) => {
                let body = ResponseBody::Server(ServerResponse::Plan(self.plan.clone()));
                environment.outbox.respond(client, PartitionId::NONE, request_id, body);
            }
            ReporterEvent::Request(client, request_id, ServerRequest::GetExpectedClusterName) => {
                let name = environment.view.expected_cluster_name;
                let body = ResponseBody::Server(ServerResponse::ExpectedClusterName(name));
                environment.outbox.respond(client, PartitionId::NONE, request_id, body);
            }
            ReporterEvent::Request(client, request_id, ServerRequest::GetReport) => {
                reporter.add_reader(client, request_id, environment);
            }
            ReporterEvent::Request(
                client,
                request_id,
                ServerRequest::AdvanceClientGeneration(generation),
            ) => {
                reporter.advance_generation(generation, environment);
                let body = ResponseBody::Pong(environment.view.client_generation);
                environment.outbox.respond(client, PartitionId::NONE, request_id, body);
            }
            ReporterEvent::Request(client, request_id, ServerRequest::SetAddresses(servers)) => {
                addresses::adopt_addresses(servers, environment);
                let body = ResponseBody::Pong(environment.view.client_generation);
                environment.outbox.respond(client, PartitionId::NONE, request_id, body);
            }
            ReporterEvent::Request(
                client,
                request_id,
                ServerRequest::AssignWorkers(assignment),
            ) => {
                let body = ResponseBody::Pong(environment.view.client_generation);
                environment.outbox.respond(client, PartitionId::NONE, request_id, body);
                let event = AgentEvent::AssignWorkers(Arc::new(assignment));
                broadcast_event(environment, &event);
                self.handle_event(context, event);
            }
            ReporterEvent::Message(sender, message) => {
                let has_recovered_route = matches!(&message,
                    AgentMessage::UpdateTable(update) | AgentMessage::PeerTable(update)
                        if table::has_recovered_route(update));
                reporter.handle_message(sender, message, environment);
                if has_recovered_route {
                    table::fence_superseded_primaries(context);
                }
            }
            ReporterEvent::Load(collection, sample, generation) => {
                // A primary raises its worker's generation to the lowest one that it accepts.
                if let Some(generation) =
                    generation.filter(|_| generation > environment.view.client_generation)
                {
                    reporter.advance_generation(generation, environment);
                }
                reporter.add_load(collection, *sample, environment)
            }
            ReporterEvent::Changes(partitions, resigned) => {
                reporter.add_changes(partitions, resigned)
            }
            ReporterEvent::PeerConnected(peer) => reporter.query_routes(peer, environment),
            ReporterEvent::RequestReport(urgency) => reporter.request_report(urgency, environment),
        }
    }
}

/// Exchanges with the newly connected `peer` the routes that can fence an outdated copy.
pub(crate) fn exchange_routes(peer: ServerId, environment: &mut Environment) {
    table::announce_recovered_planner(peer, environment);
    if environment.view.routing.routes.iter().any(|route| route.primary.is_none()) {
        send_to_reporter(environment, ReporterEvent::PeerConnected(peer));
    }
}

fn send_to_reporter(environment: &mut Environment, event: ReporterEvent) {
    let event = LocalEvent::Agent(AgentEvent::Reporter(Box::new(event)));
    environment.events.send_event(REPORTING_WORKER, event);
}

/// Sends `event` to every other worker of this server.
fn broadcast_event(environment: &mut Environment, event: &AgentEvent) {
    environment.events.broadcast_event(|| LocalEvent::Agent(event.clone()));
}
