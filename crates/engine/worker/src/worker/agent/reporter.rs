//! The server's link to the planner: it collects the workers' loads into one report, and spreads
//! the planner's answers to the workers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use stampede_placement::Spreader;
use stampede_protocol::admin::ServerResponse;
use stampede_protocol::admin::activity::Activity;
use stampede_protocol::admin::status::SlowTransaction;
use stampede_protocol::client::ResponseBody;
use stampede_protocol::control::{
    AgentMessage, PartitionReport, PlannerMessage, Redundancy, ServerDiagnostics, ServerReport,
    TableUpdate, TableVersion, WorkerReport,
};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::feed::FeedBacklog;
use stampede_protocol::id::{ClientGeneration, PartitionId, ServerId};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::peer::{PeerMessage, Relay};
use stampede_protocol::time::Timestamp;
use stampede_protocol::wall_clock::ClockErrors;

use super::addresses::{self, AddressExchange};
use super::meter::WorkerSample;
use super::{AgentEvent, REPORTING_WORKER, broadcast_event, table, time};
use crate::worker::LocalEvent;
use crate::worker::coverage_marks::Mark;
use crate::{ClientHandle, Destination, Environment};

/// The usual time between two reports.
pub(super) const REPORT_PERIOD: Duration = Duration::from_secs(1);
/// The shortest time between two reports.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// The number of early reports that saturation may cause in a row. One is regained per period, so
/// a cluster that is saturated everywhere at most doubles the planner's work.
const MAX_SATURATION_CREDIT: u32 = 20;
/// A report leaves without the workers that have not answered after this long.
const COLLECTION_TIMEOUT: Duration = Duration::from_millis(250);
/// The shortest time between two messages with changes.
const MIN_CHANGE_INTERVAL: Duration = Duration::from_millis(5);
/// A report asks for a reply once the planner has been silent for this long.
const REPLY_INTERVAL: Duration = Duration::from_secs(3);
/// The time after which a requested reply counts as lost.
const REPLY_TIMEOUT: Duration = Duration::from_millis(900);
/// The silence of the planner after which its verdict is void.
const VERDICT_TIMEOUT: Duration =
    REPLY_INTERVAL.saturating_add(REPORT_PERIOD).saturating_add(REPLY_TIMEOUT);
/// The shortest time between two log lines about slow transactions.
const SLOW_LOG_INTERVAL: Duration = Duration::from_millis(500);
/// The largest number of clients that wait for one report.
const MAX_READER_COUNT: usize = 256;
/// The number of peers that a starting server asks for routes: twice the servers of a joint
/// configuration, all of which may have started from old disks.
const MAX_ROUTE_SOURCE_COUNT: usize = 2 * (REPLICA_COUNT + 1);

/// Why a report should not wait for the period.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Urgency {
    Saturation,
    StateChange,
}

/// The collection of one report.
struct Collection {
    workers: Vec<WorkerReport>,
    schedule_rates: Vec<(PartitionId, f32)>,
    follower_rate: f32,
    clock_errors: ClockErrors,
    feed_backlogs: Vec<FeedBacklog>,
    deadline: Timestamp,
}

/// The state of the link.
#[derive(Default)]
pub(super) struct Reporter {
    table_version: TableVersion,
    /// The peers that were asked for their routes.
    route_sources: BTreeSet<ServerId>,
    collection: Option<Collection>,
    collection_number: u64,
    last_report_at: Timestamp,
    next_report_at: Timestamp,
    /// When the early reports for saturation so far will have been paid off.
    credit_restored_at: Timestamp,
    last_reply_at: Option<Timestamp>,
    /// When a report last asked for the time. The answer shares the packet of a requested reply.
    last_time_query_at: Timestamp,
    /// The server that was asked for a reply, and when.
    pending_reply: Option<(ServerId, Timestamp)>,
    changes: (Vec<PartitionReport>, Vec<PartitionId>),
    next_changes_at: Timestamp,
    readers: Vec<(ClientHandle, u64)>,
    spreader: Spreader,
    addresses: AddressExchange,
    /// The origin of [`ServerReport::uptime`].
    started_at: Option<Timestamp>,
    has_loaded_cluster_record: bool,
    redundancy: Redundancy,
    /// Of the samples since the last report.
    activity: Activity,
    /// By worker index.
    failover_counts: BTreeMap<u16, u64>,
    next_slow_log_at: Timestamp,
}

impl Reporter {
    pub fn new(environment: &Environment) -> Self {
        let addresses = AddressExchange::new(environment);
        Self {
            started_at: Some(environment.turn.now),
            has_loaded_cluster_record: environment.view.cluster.is_some(),
            addresses,
            ..Self::default()
        }
    }

    /// Returns the planner's last verdict, unless the planner has been silent since.
    pub fn get_redundancy(&self, now: Timestamp) -> Redundancy {
        let is_recent = self.last_reply_at.is_some_and(|time| now - time < VERDICT_TIMEOUT);
        if is_recent { self.redundancy } else { Redundancy::Unconfirmed }
    }

    /// Records that the server has the table of the cluster's plan.
    pub fn handle_initialization(&mut self) {
        self.table_version = self.table_version.max(TableVersion::INITIAL);
        self.started_at = None;
    }

    /// Asks `peer` where the partitions are, if this server knows that only from its disk (R36). The
    /// saved location of the planner may be outdated too.
    pub fn query_routes(&mut self, peer: ServerId, environment: &mut Environment) {
        if self.has_loaded_cluster_record
            && self.table_version == TableVersion::default()
            && self.route_sources.len() < MAX_ROUTE_SOURCE_COUNT
            && self.route_sources.insert(peer)
        {
            send_to_agent(environment, peer, AgentMessage::QueryRoutes);
        }
    }

    pub fn request_report(&mut self, urgency: Urgency, environment: &Environment) {
        let now = environment.turn.now;
        let due_at = now.max(self.last_report_at + MIN_REPORT_INTERVAL);
        if due_at >= self.next_report_at {
            return;
        }
        if urgency == Urgency::Saturation {
            if self.credit_restored_at - now > REPORT_PERIOD * MAX_SATURATION_CREDIT {
                return;
            }
            self.credit_restored_at = self.credit_restored_at.max(now) + REPORT_PERIOD;
        }
        self.next_report_at = due_at;
    }

    /// Answers `client` with the next report.
    pub fn add_reader(
        &mut self,
        client: ClientHandle,
        request_id: u64,
        environment: &mut Environment,
    ) {
        let error = if environment.view.cluster.is_none() {
            Error::new(ErrorCode::Unavailable, "the server has not joined a cluster yet")
        } else if self.readers.len() >= MAX_READER_COUNT {
            let message = format!("{MAX_READER_COUNT} clients are already waiting for a report");
            Error::new(ErrorCode::Overloaded, message)
        } else {
            self.readers.push((client, request_id));
            return self.request_report(Urgency::StateChange, environment);
        };
        environment.outbox.respond(
            client,
            PartitionId::NONE,
            request_id,
            ResponseBody::Refused(error),
        );
    }

    pub fn add_changes(&mut self, partitions: Vec<PartitionReport>, resigned: Vec<PartitionId>) {
        self.changes.0.retain(|report| !resigned.contains(&report.partition));
        self.changes.0.extend(partitions);
        self.changes.1.extend(resigned);
    }

    pub fn add_load(
        &mut self,
        collection_number: u64,
        WorkerSample {
            report,
            activity,
            failover_count,
            schedule_rates,
            follower_rate,
            clock_errors,
            feed_backlogs,
        }: WorkerSample,
        environment: &mut Environment,
    ) {
        self.activity.merge_activity(&activity);
        self.failover_counts.insert(report.worker_index, failover_count);
        if let Some(collection) = &mut self.collection
            && collection_number == self.collection_number
        {
            collection.workers.push(report);
            collection.schedule_rates.extend(schedule_rates);
            collection.follower_rate += follower_rate;
            collection.clock_errors = collection.clock_errors.merge_errors(clock_errors);
            for backlog in feed_backlogs {
                backlog.add_to_totals(&mut collection.feed_backlogs);
            }
            if collection.workers.len() == usize::from(environment.view.info.worker_count) {
                self.send_report(environment);
            }
        }
    }

    pub fn handle_message(
        &mut self,
        sender: ServerId,
        message: AgentMessage,
        environment: &mut Environment,
    ) {
        if environment.view.cluster.is_none() {
            return;
        }
        match message {
            AgentMessage::UpdateTable(update) => {
                (self.last_reply_at, self.pending_reply) = (Some(environment.turn.now), None);
                self.adopt_update(*update, environment);
            }
            AgentMessage::QueryTable(version) => {
                let update = table::describe_table(environment, self.table_version, version);
                send_to_agent(environment, sender, AgentMessage::PeerTable(Box::new(update)));
            }
            AgentMessage::QueryRoutes => {
                let update = table::describe_routes(environment, |_, route| {
                    !route.replicas.is_empty() && !route.replicas.contains(&sender)
                });
                send_to_agent(environment, sender, AgentMessage::PeerTable(Box::new(update)));
            }
            AgentMessage::PeerTable(update) => {
                let previous_planner = environment.view.locate_primary(
                    PartitionId::SYSTEM,
                    &environment.peers,
                    environment.turn.now,
                );
                self.adopt_update(*update, environment);
                if environment.view.locate_primary(
                    PartitionId::SYSTEM,
                    &environment.peers,
                    environment.turn.now,
                ) != previous_planner
                {
                    self.request_report(Urgency::StateChange, environment);
                }
            }
            AgentMessage::QueryAddresses(ids) => addresses::answer_query(sender, &ids, environment),
            AgentMessage::Addresses(servers) => {
                self.addresses.handle_addresses(sender, servers, environment);
            }
            AgentMessage::RequestReport(planner_route) => {
                if let Some(route) = planner_route {
                    environment.view.publish_route(
                        PartitionId::SYSTEM,
                        &route,
                        environment.turn.now,
                    );
                    self.pending_reply = None;
                }
                self.request_report(Urgency::StateChange, environment);
            }
            AgentMessage::Redundancy(incarnation, redundancy) => {
                if incarnation == environment.turn.member.incarnation {
                    self.redundancy = redundancy;
                }
            }
            AgentMessage::FullFeeds(ids) => {
                let event = AgentEvent::FullFeeds(ids);
                broadcast_event(environment, &event);
                environment.events.send_event(REPORTING_WORKER, LocalEvent::Agent(event));
            }
            AgentMessage::AgreedTime { query, unix_us } => {
                time::handle_answer(query, unix_us, environment)
            }
            AgentMessage::Command(_) | AgentMessage::ClusterVersion(_) => {}
        }
    }

    /// Starts or ends a collection and sends the changes, when due. Returns the next deadline.
    #[inline]
    pub fn run_timers(&mut self, environment: &mut Environment) -> Timestamp {
        let now = environment.turn.now;
        if environment.turn.agreed_clock.needs_early_query(now, &environment.turn.settings) {
            time::send_query(environment);
        }
        match &self.collection {
            Some(collection) if collection.deadline <= now => self.send_report(environment),
            None if self.next_report_at <= now => self.start_collection(environment),
            _ => {}
        }
        let deadline = self.collection.as_ref().map_or(self.next_report_at, |open| open.deadline);
        if self.changes.0.is_empty() && self.changes.1.is_empty() {
            return deadline;
        }
        if now < self.next_changes_at {
            return deadline.min(self.next_changes_at);
        }
        self.next_changes_at = now + MIN_CHANGE_INTERVAL;
        let (partitions, resigned) = std::mem::take(&mut self.changes);
        send_to_planner(environment, PlannerMessage::Changes { partitions, resigned });
        deadline
    }

    /// Raises the client generation of every worker. The next report raises the planner's.
    pub fn advance_generation(
        &mut self,
        generation: ClientGeneration,
        environment: &mut Environment,
    ) {
        let update = TableUpdate { client_generation: Some(generation), ..TableUpdate::default() };
        self.adopt_update(update, environment);
    }

    fn adopt_update(&mut self, update: TableUpdate, environment: &mut Environment) {
        let is_newer = update.version > self.table_version;
        if is_newer && update.base_version <= self.table_version {
            self.table_version = update.version;
        }
        table::apply_update(environment, &update, is_newer);
        broadcast_event(environment, &AgentEvent::UpdateTable(Arc::new(update), is_newer));
    }

    #[cold]
    fn start_collection(&mut self, environment: &mut Environment) {
        let now = environment.turn.now;
        self.collection_number += 1;
        self.collection = Some(Collection {
            workers: Vec::new(),
            schedule_rates: Vec::new(),
            follower_rate: 0.0,
            clock_errors: ClockErrors::default(),
            feed_backlogs: Vec::new(),
            deadline: now + COLLECTION_TIMEOUT,
        });
        self.last_report_at = now;
        // A starting server retries sooner, because it is not ready until it has a table.
        let retry_delay = MIN_REPORT_INTERVAL * self.collection_number.min(10) as u32;
        let has_table = self.table_version != TableVersion::default();
        self.next_report_at = now + if has_table { REPORT_PERIOD } else { retry_delay };
        let event = AgentEvent::Collect(self.collection_number);
        broadcast_event(environment, &event);
        environment.events.send_event(REPORTING_WORKER, LocalEvent::Agent(event));
    }

    #[cold]
    fn send_report(&mut self, environment: &mut Environment) {
        let Some(Collection {
            mut workers,
            schedule_rates,
            follower_rate,
            clock_errors,
            feed_backlogs,
            ..
        }) = self.collection.take()
        else {
            return;
        };
        let now = environment.turn.now;
        workers.sort_by_key(|worker| worker.worker_index);
        for step in self.spreader.plan_moves(&mut workers, now) {
            let event = AgentEvent::MoveToWorker(step.partition, step.target_index);
            environment.events.send_event(step.source_index, LocalEvent::Agent(event));
        }
        self.check_planner(&workers, environment);
        self.log_slowest_transaction(now);
        let is_reply_requested = self.last_reply_at.is_none_or(|time| now - time >= REPLY_INTERVAL);
        let data_bytes = workers.iter().map(|worker| worker.load.byte_count).sum();
        let request_rate: f32 = workers.iter().map(|worker| worker.load.request_rate).sum();
        let report = Box::new(ServerReport {
            info: environment.view.info.clone(),
            incarnation: environment.turn.member.incarnation,
            capacity: environment.turn.compute_capacity(data_bytes),
            table_version: self.table_version,
            client_generation: environment.view.client_generation,
            is_reply_requested,
            workers,
            uptime: self.started_at.map(|started_at| now - started_at),
            redundancy: self.redundancy,
            activity: std::mem::take(&mut self.activity),
            failover_count: self.failover_counts.values().sum(),
            diagnostics: ServerDiagnostics {
                resident_bytes: environment.turn.resources.resident_bytes,
                is_unreachable: environment.turn.resources.is_unreachable,
                is_address_confirmed: environment.turn.resources.is_address_confirmed,
                schedule_rates,
            },
            // The planner replies only once the server list with this server is committed.
            has_joined_before: self.has_loaded_cluster_record || self.last_reply_at.is_some(),
            versions: environment.get_versions(),
            sequencer: environment.sequencer.get_status(),
            release: env!("CARGO_PKG_VERSION").to_owned(),
            follower_share: follower_rate / request_rate.max(1.0),
            clock_errors: (clock_errors != ClockErrors::default()).then_some(clock_errors),
            feed_backlogs,
        });
        for (client, request_id) in self.readers.drain(..) {
            let mut report = report.clone();
            client.principal.redact_report(&mut report);
            let body = ResponseBody::Server(ServerResponse::Report(report));
            environment.outbox.respond(client, PartitionId::NONE, request_id, body);
        }
        if let Some(server) = send_to_planner(environment, PlannerMessage::Report(report))
            && is_reply_requested
        {
            self.pending_reply.get_or_insert((server, now));
        }
        // A changing table causes replies without a request, and the query then needs its own schedule.
        if is_reply_requested || now - self.last_time_query_at > REPLY_INTERVAL + REPORT_PERIOD {
            self.last_time_query_at = now;
            time::send_query(environment);
        }
    }

    fn log_slowest_transaction(&mut self, now: Timestamp) {
        if let Some(slow) = self.activity.slow_transactions.first()
            && self.next_slow_log_at <= now
        {
            self.next_slow_log_at = now + SLOW_LOG_INTERVAL;
            let SlowTransaction { kind, partition, duration_ms, stage, stage_ms, row } = slow;
            let row = row.as_ref().map(tracing::field::display);
            tracing::warn!(%kind, duration_ms, %stage, stage_ms, %partition, row, "slow transaction");
        }
    }

    /// Turns to another replica and asks a peer, if the planner is silent or has no known location.
    fn check_planner(&mut self, workers: &[WorkerReport], environment: &mut Environment) {
        let now = environment.turn.now;
        let silent = self.pending_reply.take_if(|(_, sent_at)| now - *sent_at >= REPLY_TIMEOUT);
        if let Some((server, _)) =
            silent.filter(|(server, _)| *server != environment.turn.member.server)
        {
            environment.view.report_timeout(
                PartitionId::SYSTEM,
                server,
                &mut environment.peers,
                environment.turn.now,
            );
        }
        if silent.is_some()
            || environment
                .view
                .locate_primary(PartitionId::SYSTEM, &environment.peers, environment.turn.now)
                .is_none()
        {
            environment.turn.record_mark(Mark::TableQueriedFromPeer);
            let has_table = self.table_version != TableVersion::default();
            self.addresses.run_round(workers, has_table, environment);
            let Environment {
                turn: stampede_base::Turn { member, rng, .. },
                view: stampede_transport::ClusterView { routing, .. },
                peers,
                ..
            } = environment;
            let others = routing.servers.keys().copied().filter(|&server| server != member.server);
            if let Some(peer) = others.filter(|&server| !peers.is_suspected(server)).choose(rng) {
                send_to_agent(environment, peer, AgentMessage::QueryTable(self.table_version));
            }
        }
    }
}

pub(super) fn send_to_agent(
    environment: &mut Environment,
    server: ServerId,
    message: AgentMessage,
) {
    let message = PeerMessage::Agent(message);
    environment.outbox.send(Destination::Server(server), PartitionId::NONE, &message);
}

/// Returns the server that `message` went to, if the system partition has a known route.
pub(super) fn send_to_planner(
    environment: &mut Environment,
    message: PlannerMessage,
) -> Option<ServerId> {
    let server = environment.view.locate_primary(
        PartitionId::SYSTEM,
        &environment.peers,
        environment.turn.now,
    )?;
    let relay = Relay {
        server: environment.turn.member.server,
        partition: PartitionId::NONE,
        hop_count: 0,
    };
    let message = PeerMessage::Planner(relay, message);
    environment.outbox.send(Destination::Server(server), PartitionId::SYSTEM, &message);
    Some(server)
}
