//! Passes requests, reports and time to the parts of the planner, and collects their output.

use std::collections::BTreeSet;
use std::time::Duration;

use stampede_base::Turn;
use stampede_protocol::admin::{PlannerRequest, PlannerResponse};
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::control::{
    AgentMessage, PartitionReport, PlannerMessage, ServerReport, WorkerReport,
};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::{ClientGeneration, PartitionId, ServerId};
use stampede_protocol::routing::{Route, RoutingTable};
use stampede_protocol::sequencer::SequencerConfiguration;
use stampede_protocol::time::Timestamp;
use stampede_sequencer::FetchResult;
use stampede_transport::ClientHandle;

use crate::balancer::Balancer;
use crate::cluster::{Cluster, REPORT_TIMEOUT};
use crate::feed_limits::FeedLimits;
use crate::moves::MoveDriver;
use crate::record::{Record, ServerMode};
use crate::requests::{OperatorRequests, Waiter, needs_new_reports};
use crate::scan::Scanner;
use crate::sequencer::{self, SequencerAction};
use crate::table::TableRequests;
use crate::{redundancy, reports, slow_servers};

/// The period of the scan and of the checks of active moves.
const TICK_PERIOD: Duration = Duration::from_millis(100);
/// The delay of the next scan once a move has ended and freed its servers.
const EARLY_SCAN_DELAY: Duration = Duration::from_millis(20);
/// The number of servers to which a new planner announces itself in one tick.
const ANNOUNCEMENTS_PER_TICK: usize = 128;

/// What a planner has to send. None of it may leave before the planner's records are committed.
pub struct PlannerOutput {
    /// Each with the server and the partition that it is for.
    pub messages: Vec<(ServerId, PartitionId, AgentMessage)>,
    /// Each with the client and the id of its request.
    pub responses: Vec<(ClientHandle, u64, PlannerResponse)>,
}

/// The role of the system partition's primary.
pub struct Planner {
    cluster: Cluster,
    moves: MoveDriver,
    scanner: Scanner,
    balancer: Balancer,
    feed_limits: FeedLimits,
    requests: OperatorRequests,
    table_requests: TableRequests,
    last_tick: Timestamp,
    next_tick: Timestamp,
    next_generation_at: Timestamp,
    /// The servers that this planner has not announced itself to.
    unannounced: Vec<ServerId>,
    messages: Vec<(ServerId, AgentMessage)>,
}

impl Planner {
    /// Rebuilds the planner from the values of its `records`, or without any from `routing`.
    /// `recovery_index` is the log index of the last forced recovery of the system partition.
    pub fn new<'a>(
        records: impl Iterator<Item = &'a [u8]>,
        routing: &RoutingTable,
        recovery_index: u64,
        Turn { now, member, settings, .. }: &Turn,
    ) -> Self {
        let records = records.filter_map(|value| decode::<Record>(value).ok());
        let cluster = Cluster::new(records, routing, recovery_index, settings.repair_delay, *now);
        let mut planner = Self {
            moves: MoveDriver::new(&cluster),
            cluster,
            scanner: Scanner::default(),
            balancer: Balancer::default(),
            feed_limits: FeedLimits::default(),
            requests: OperatorRequests::new(member.server),
            table_requests: TableRequests::default(),
            last_tick: *now,
            next_tick: *now,
            next_generation_at: *now + settings.client_generation_period,
            unannounced: Vec::new(),
            messages: Vec::new(),
        };
        planner.request_all_reports();
        planner
    }

    /// Handles an operator's request. The caller has checked the client's access level.
    pub fn handle_request(
        &mut self,
        client: ClientHandle,
        request_id: u64,
        request: PlannerRequest,
        now: Timestamp,
    ) {
        self.cluster.now = now;
        if matches!(request, PlannerRequest::SetDraining(..)) {
            self.schedule_early_scan();
        }
        if matches!(request, PlannerRequest::RecoverSequencer)
            && self.cluster.record.cluster_version >= ClusterVersion::THIRD
        {
            self.cluster.sequencer.planner.start_recovery();
        }
        if needs_new_reports(&request) {
            self.request_all_reports();
        }
        let Self { cluster, moves, requests, .. } = self;
        requests.check_warm_up(cluster, moves);
        requests.process_request(
            cluster,
            moves,
            Waiter { client, request_id, request, arrival_time: now },
        );
        self.handle_ended_moves();
    }

    /// Returns the cluster version in the planner's records, which may be uncommitted.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.cluster.record.cluster_version
    }

    /// Records that `version` is active.
    pub fn raise_cluster_version(&mut self, version: ClusterVersion) {
        self.cluster.raise_cluster_version(version);
    }

    /// Returns whether to call [`Self::plan_sequencer_step`] before [`Self::drain_changed_records`].
    pub fn is_sequencer_step_due(&self) -> bool {
        self.cluster.sequencer.is_step_due
    }

    /// Takes the next step for the sequencer, whose newest known `configuration` includes all that it has committed.
    pub fn plan_sequencer_step(
        &mut self,
        configuration: &SequencerConfiguration,
    ) -> Option<SequencerAction> {
        self.cluster.sequencer.configuration.clone_from(configuration);
        let request_report =
            |server| self.messages.push((server, AgentMessage::RequestReport(None)));
        sequencer::plan_step(&mut self.cluster, request_report)
    }

    /// Records the `result` of the last [`SequencerAction::Fetch`].
    pub fn handle_sequencer_fetch(&mut self, result: FetchResult) {
        self.cluster.sequencer.planner.handle_fetch(result);
    }

    /// Returns the number of partitions for which no primary reports. It is 0 during the warm-up.
    pub fn count_unreported_partitions(&self) -> u64 {
        let Cluster { partitions, now, .. } = &self.cluster;
        let unreported = partitions.iter().filter(|partition| partition.get_report(*now).is_none());
        if self.requests.is_warm { unreported.count() as u64 } else { 0 }
    }

    /// Handles a report of the server `sender`.
    pub fn handle_message(&mut self, sender: ServerId, message: PlannerMessage, now: Timestamp) {
        self.cluster.now = now;
        match message {
            PlannerMessage::Report(report) => self.handle_report(*report),
            PlannerMessage::Stalling => slow_servers::record_stalling(&mut self.cluster, sender),
            PlannerMessage::QueryTime(_) => {}
            PlannerMessage::Changes { partitions, resigned } => {
                reports::record_resignations(&mut self.cluster, sender, &resigned);
                partitions.iter().for_each(|report| self.handle_partition_report(report));
            }
        }
        self.handle_ended_moves();
    }

    /// Returns when to call [`Self::handle_timeout`] and [`Self::take_output`].
    pub fn get_deadline(&self) -> Timestamp {
        self.next_tick.min(self.table_requests.get_deadline()).min(self.balancer.get_deadline())
    }

    /// Does the periodic work. `own_route` is that of the system partition.
    pub fn handle_timeout(&mut self, own_route: &Route, turn: &Turn) {
        self.cluster.now = turn.now;
        let request_report =
            |server| self.messages.push((server, AgentMessage::RequestReport(None)));
        let copy_rate = self.moves.get_copy_rate();
        for transfer in self.balancer.poll_moves(&self.cluster, copy_rate, request_report) {
            self.scanner.record_move_for_load(&self.cluster);
            let partition = &mut self.cluster.partitions[transfer.partition.to_index()];
            partition.worker_index = transfer.target_worker_index;
            self.moves.start_move(&mut self.cluster, transfer.partition, transfer.step);
        }
        if self.next_tick <= turn.now {
            self.next_tick = turn.now + TICK_PERIOD;
            self.run_tick(own_route, turn);
        }
        self.handle_ended_moves();
    }

    /// Passes the key and the value of each changed record to `write_record`. Returns whether there
    /// was one.
    pub fn drain_changed_records(&mut self, mut write_record: impl FnMut(&[u8], &[u8])) -> bool {
        let has_changes = !self.cluster.changed.is_empty();
        let (mut key, mut value) = (Vec::new(), Vec::new());
        self.cluster.take_changed_records(|subject, record| {
            key.clear();
            value.clear();
            encode(&mut key, &subject);
            encode(&mut value, &record);
            write_record(&key, &value);
        });
        has_changes
    }

    /// Takes what there is to send. Call it after [`Self::drain_changed_records`].
    pub fn take_output(&mut self, now: Timestamp) -> PlannerOutput {
        self.cluster.now = now;
        self.table_requests.send_updates(&self.cluster, |server, update| {
            self.messages.push((server, AgentMessage::UpdateTable(Box::new(update))));
        });
        let mut messages = std::mem::take(&mut self.moves.commands);
        messages.extend(
            self.messages.drain(..).map(|(server, message)| (server, PartitionId::NONE, message)),
        );
        PlannerOutput { messages, responses: std::mem::take(&mut self.requests.responses) }
    }

    /// Forgets every request that has not been answered, and returns their clients.
    pub fn take_waiting_clients(&mut self) -> BTreeSet<ClientHandle> {
        let waiting = self.requests.waiters.drain(..).map(|waiter| waiter.client);
        waiting.chain(self.requests.responses.drain(..).map(|(client, ..)| client)).collect()
    }

    fn handle_report(&mut self, report: ServerReport) {
        if reports::record_server(&mut self.cluster, &report) {
            self.request_all_reports();
            self.schedule_early_scan();
        }
        for WorkerReport { worker_index, partitions, .. } in &report.workers {
            for (state, load) in partitions {
                self.handle_partition_report(state);
                reports::record_partition_load(
                    &mut self.cluster,
                    state.partition,
                    *load,
                    *worker_index,
                    report.follower_share,
                );
            }
        }
        if let Some(generation) = report.client_generation {
            self.cluster.advance_client_generation(generation);
        }
        let is_current = report.table_version == self.cluster.version
            && report.client_generation == Some(self.cluster.record.client_generation);
        if report.is_reply_requested || !is_current {
            self.table_requests.add_request(report.info.id, report.table_version);
        }
        let mut request_report =
            |server| self.messages.push((server, AgentMessage::RequestReport(None)));
        for &server in report.workers.iter().flat_map(|worker| &worker.suspected_servers) {
            if reports::record_suspicion(&mut self.cluster, server) {
                request_report(server);
            }
        }
        self.feed_limits.record_report(&report, self.cluster.now);
        let full_feeds = self.feed_limits.list_full_feeds(&report, self.cluster.now);
        if !full_feeds.is_empty() {
            self.messages.push((report.info.id, AgentMessage::FullFeeds(full_feeds)));
        }
        self.balancer.handle_report(&self.cluster, report);
    }

    fn handle_partition_report(&mut self, report: &PartitionReport) {
        reports::record_partition(&mut self.cluster, report);
        if self.moves.is_moving(report.partition) {
            self.moves.advance_move(&mut self.cluster, report.partition);
        }
    }

    fn run_tick(&mut self, own_route: &Route, Turn { now, settings, .. }: &Turn) {
        self.feed_limits.update_totals(*now);
        let Self { cluster, moves, scanner, messages, .. } = self;
        if *now >= self.next_generation_at {
            self.next_generation_at = *now + settings.client_generation_period;
            let ClientGeneration(generation) = cluster.record.client_generation;
            cluster.advance_client_generation(ClientGeneration(generation.saturating_add(1)));
        }
        let remaining_count = self.unannounced.len().saturating_sub(ANNOUNCEMENTS_PER_TICK);
        for server in self.unannounced.drain(remaining_count..) {
            messages.push((server, AgentMessage::RequestReport(Some(own_route.clone()))));
        }
        self.requests.check_warm_up(cluster, moves);
        cluster.log_outages();
        cluster.sequencer.is_step_due = true;
        moves.check_moves(cluster);
        // The reports say nothing about a time in which the planner did not run.
        let elapsed = (*now - std::mem::replace(&mut self.last_tick, *now)).min(REPORT_TIMEOUT);
        if slow_servers::update_demotions(cluster, elapsed) {
            scanner.resume_scan();
        }
        if self.requests.is_warm {
            self.requests.retry_upgrade_requests(cluster, moves);
            scanner.run_step(cluster, moves);
            cluster.remove_replaced_servers();
            redundancy::send_verdicts(cluster, settings.failure_timeout, |server, message| {
                messages.push((server, message));
            });
        }
    }

    fn handle_ended_moves(&mut self) {
        while let Some(ended) = self.moves.ended.pop_front() {
            self.schedule_early_scan();
            self.requests.answer_waiters(&mut self.cluster, &mut self.moves, ended);
        }
    }

    /// Asks every server for a report, in paced steps, unless that is in progress. The answers to
    /// the reports bring their tables up to date.
    fn request_all_reports(&mut self) {
        if self.unannounced.is_empty() {
            let known =
                self.cluster.servers.values().filter(|server| server.mode != ServerMode::Absent);
            self.unannounced.extend(known.map(|server| server.info.id));
        }
    }

    fn schedule_early_scan(&mut self) {
        self.scanner.resume_scan();
        self.next_tick = self.next_tick.min(self.cluster.now + EARLY_SCAN_DELAY);
    }
}
