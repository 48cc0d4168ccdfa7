//! The raw observations behind a [`ClusterStatus`].
//!
//! The client derives the status from them, so the planner formats nothing, and the same derivation
//! works on reports that were collected while the planner is unavailable.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::LoadProgress;
use super::activity::Activity;
use super::headroom::predict_headroom;
use super::problems::find_problems;
use super::status::{
    ClusterStatus, HotRow, InDoubtRow, MigrationStatus, PartitionState, PartitionStatus, Problem,
    ServerState, ServerStatus, Severity,
};
use crate::control::{PartitionLoad, PartitionReport, ServerDiagnostics, ServerReport, WorkerLoad};
use crate::frame::read_trailing_field;
use crate::id::{PartitionId, ServerId};
use crate::limits::REPLICA_COUNT;
use crate::peer::GrowthLimit;
use crate::routing::{Route, RoutingTable, ServerInfo};
use crate::standby::PassiveRole;
use crate::wall_clock::ClockErrors;

/// In a snapshot, a [`PartitionReport::failure`] with this id, which no move has, says why the repair
/// cannot start.
pub const BLOCKED_REPAIR_MOVE_ID: u64 = 0;
/// Precedes that cause at the end of [`PartitionStatus::reason`].
pub(super) const BLOCKED_REPAIR_PREFIX: &str = "the repair is blocked: ";
/// A [`PartitionReport::failure`] with this id, which no move has, says that the partition refuses
/// requests until it is restored.
pub const AWAITED_RESTORE_MOVE_ID: u64 = u64::MAX;
/// Starts the [`PartitionStatus::reason`] of such a partition.
pub(super) const AWAITED_RESTORE_REASON: &str = "it awaits its restore";
/// A [`PartitionReport::failure`] with this id, which no move has, names two groups of servers that both
/// serve the partition.
pub const SPLIT_MOVE_ID: u64 = u64::MAX - 1;
/// Starts the [`PartitionStatus::reason`] of such a partition.
pub(super) const SPLIT_REASON: &str = "two groups serve it";
/// The cause in a [`PartitionReport::failure`] with any id, and the [`PartitionStatus::reason`], of a partition
/// whose last comparison found different copies, and could rebuild none.
pub const DIFFERENT_COPIES_REASON: &str = "its copies differ without a majority";
/// The id of such a failure if no other applies. No move has it.
pub const DIFFERENT_COPIES_MOVE_ID: u64 = u64::MAX - 4;
/// A [`PartitionReport::failure`] with one of these ids, which no move has, gives the role of the partition.
/// In a snapshot, it may also say why a repair cannot start.
pub const PASSIVE_ROLE_MOVE_IDS: [(PassiveRole, u64); 2] =
    [(PassiveRole::Standby, u64::MAX - 2), (PassiveRole::Fenced, u64::MAX - 3)];

/// The number of hot rows that a server reports and that a status lists.
pub const HOT_ROW_COUNT: usize = 10;

/// What is known of a cluster at one time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterSnapshot {
    /// The server that runs the planner, or `None` if the snapshot was collected without it.
    pub planner: Option<ServerId>,
    /// Whether an operator has paused automatic balancing.
    pub is_balancing_paused: bool,
    /// The servers, by id.
    pub servers: Vec<ServerSnapshot>,
    /// Indexed by [`PartitionId::to_index`].
    pub partitions: Vec<PartitionSnapshot>,
    /// The moves in progress.
    pub migrations: Vec<MigrationStatus>,
    /// The hot rows, in any order.
    pub hot_rows: Vec<HotRow>,
    /// The rows that wait for a silent home.
    pub in_doubt_rows: Vec<InDoubtRow>,
    /// The transactions in the last report of each running server.
    pub activity: Activity,
    /// The [`ServerReport::failover_count`] of each running server.
    pub failover_counts: BTreeMap<ServerId, u64>,
    /// The [`ServerReport::diagnostics`] of each running server.
    pub diagnostics: BTreeMap<ServerId, ServerDiagnostics>,
    /// The last [`ServerReport::capacity`] that the planner has of each server, even of one that is down.
    pub capacities: BTreeMap<ServerId, (u64, GrowthLimit)>,
    /// The servers that count as down because they are still loading their data.
    pub loading_servers: BTreeMap<ServerId, LoadProgress>,
    /// The servers that get no primaries, because they were slow.
    pub demoted_servers: BTreeSet<ServerId>,
    /// The [`ServerReport::clock_errors`] of each running server that has any.
    pub clock_errors: BTreeMap<ServerId, ClockErrors>,
    /// Each running server, paired with each server that it finds unresponsive.
    pub suspicions: BTreeSet<(ServerId, ServerId)>,
    /// Each draining server that has a copy without a target, with the cause.
    pub blocked_drains: BTreeMap<ServerId, String>,
    /// The members of the sequencer, if the cluster has one and the planner has answered.
    #[serde(deserialize_with = "read_trailing_field")]
    pub sequencer: Option<super::sequencer::SequencerSnapshot>,
}

/// What is known of one server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerSnapshot {
    /// The id and the addresses of the server.
    pub info: ServerInfo,
    /// Whether the server runs and takes copies.
    pub state: ServerState,
    /// The last reported load of its workers. Empty if it is down.
    pub workers: Vec<WorkerLoad>,
}

/// What is known of one partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartitionSnapshot {
    /// The newest known route.
    pub route: Route,
    /// Whether an operator has fixed its primary.
    pub is_pinned: bool,
    /// The recent report of the primary of `route`, or `None` if there is none.
    pub report: Option<PartitionReport>,
    /// The last reported size and traffic.
    pub load: PartitionLoad,
}

impl ClusterSnapshot {
    /// Builds a snapshot from a cached table and the reports of the servers that answered.
    pub fn from_reports(routing: RoutingTable, reports: Vec<ServerReport>) -> Self {
        let to_partition = |route| PartitionSnapshot { route, ..PartitionSnapshot::default() };
        let partitions = routing.routes.into_iter().map(to_partition).collect();
        let mut snapshot = Self { partitions, ..Self::default() };
        let to_server = |info| ServerSnapshot { info, state: ServerState::Down, workers: vec![] };
        let mut servers: BTreeMap<_, _> =
            routing.servers.into_iter().map(|(id, info)| (id, to_server(info))).collect();
        let mut partition_reports = Vec::new();
        for report in &reports {
            snapshot.record_suspicions(report.info.id, &report.collect_suspected_servers());
        }
        for ServerReport {
            info,
            workers,
            activity,
            failover_count,
            diagnostics,
            clock_errors,
            ..
        } in reports
        {
            snapshot.clock_errors.extend(clock_errors.map(|errors| (info.id, errors)));
            snapshot.diagnostics.insert(info.id, diagnostics);
            snapshot.activity.merge_activity(&activity);
            snapshot.failover_counts.insert(info.id, failover_count);
            let loads = workers.iter().map(|worker| worker.load).collect();
            servers
                .insert(info.id, ServerSnapshot { info, state: ServerState::Up, workers: loads });
            for worker in workers {
                snapshot.hot_rows.extend(worker.hot_rows);
                snapshot.in_doubt_rows.extend(worker.in_doubt_rows);
                partition_reports.extend(worker.partitions);
            }
        }
        // A report that is older than the cached route is not kept, so it must follow the newest one.
        partition_reports.sort_by_key(|(report, _)| Reverse(report.route.version));
        for (report, load) in partition_reports {
            if let Some(known) = snapshot.partitions.get_mut(report.partition.to_index()) {
                known.add_report(report, load);
            }
        }
        Self { servers: servers.into_values().collect(), ..snapshot }
    }

    /// Records that `server` finds `suspected_servers` unresponsive.
    pub fn record_suspicions(&mut self, server: ServerId, suspected_servers: &BTreeSet<ServerId>) {
        self.suspicions.extend(suspected_servers.iter().map(|&suspected| (server, suspected)));
    }

    /// Derives the state of each partition and the totals of each server.
    pub fn into_status(mut self) -> ClusterStatus {
        let headroom = predict_headroom(&self);
        let roles =
            Vec::from_iter(self.partitions.iter().skip(1).filter_map(PartitionSnapshot::get_role));
        let fence_problem = check_fence(&roles);
        let passive_role = roles.into_iter().flatten().next().filter(|_| fence_problem.is_none());
        let workers = self.servers.iter().flat_map(|server| &server.workers);
        let committed_per_s = workers.fold(0.0, |sum, worker| sum + worker.commit_rate);
        let to_entry = |server: ServerSnapshot| {
            let failover_count = self.failover_counts.get(&server.info.id).copied();
            let resident_bytes =
                self.diagnostics.get(&server.info.id).map_or(0, |known| known.resident_bytes);
            let is_demoted = self.demoted_servers.contains(&server.info.id);
            (
                server.info.id,
                server.into_status(failover_count.unwrap_or(0), resident_bytes, is_demoted),
            )
        };
        let mut servers: BTreeMap<_, _> = self.servers.into_iter().map(to_entry).collect();
        // These requests concern the rows of other partitions.
        for (id, rate) in self.diagnostics.values().flat_map(|known| &known.schedule_rates) {
            if let Some(PartitionSnapshot { load, .. }) = self.partitions.get_mut(id.to_index()) {
                load.request_rate = (load.request_rate - rate).max(0.0);
            }
        }
        let system_partition = self.partitions.first().cloned().unwrap_or_default();
        let system_partition = system_partition.to_status(PartitionId::SYSTEM, &servers);
        let mut partitions = Vec::new();
        for (index, partition) in self.partitions.iter().enumerate().skip(1) {
            let status = partition.to_status(PartitionId::from_index(index), &servers);
            for id in &partition.route.replicas {
                servers.entry(*id).and_modify(|server| {
                    server.replica_count += 1;
                    server.primary_count += u32::from(status.primary == Some(*id));
                });
            }
            partitions.push(status);
        }
        keep_hottest_rows(&mut self.hot_rows);
        let status = ClusterStatus {
            name: None,
            planner: self.planner,
            is_balancing_paused: self.is_balancing_paused,
            passive_role,
            standby_lag_seconds: None,
            committed_per_s,
            servers: servers.into_values().collect(),
            partitions,
            system_partition,
            migrations: self.migrations,
            hot_rows: self.hot_rows,
            in_doubt_rows: self.in_doubt_rows,
            transactions: self.activity.into_summary(),
            problems: Vec::new(),
            headroom,
            sequencer: self.sequencer,
        };
        let problems = find_problems(
            &status,
            &self.diagnostics,
            &self.loading_servers,
            &self.clock_errors,
            &self.suspicions,
            &self.blocked_drains,
        );
        ClusterStatus { problems: fence_problem.into_iter().chain(problems).collect(), ..status }
    }
}

/// Reports a fence that a serving partition lacks. `roles` omits the partitions whose role is unknown.
fn check_fence(roles: &[Option<PassiveRole>]) -> Option<Problem> {
    let fenced_count = roles.iter().filter(|&&role| role == Some(PassiveRole::Fenced)).count();
    (1..roles.len()).contains(&fenced_count).then(|| Problem {
        severity: Severity::Critical,
        summary: format!("only {fenced_count} of {} partitions are known to be fenced", roles.len()),
        advice: "The others may still commit. Repeat the `stampede standby` command that was interrupted: \
                 `fence`, `switchover` or `unfence`."
            .to_owned(),
    })
}

/// Sorts `rows` by descending rate and keeps the first [`HOT_ROW_COUNT`].
pub fn keep_hottest_rows(rows: &mut Vec<HotRow>) {
    rows.sort_by_key(|row| Reverse(row.requests_per_s));
    rows.truncate(HOT_ROW_COUNT);
}

impl ServerSnapshot {
    fn into_status(
        self,
        failover_count: u64,
        resident_bytes: u64,
        is_demoted: bool,
    ) -> ServerStatus {
        let workers = || self.workers.iter();
        let byte_count = workers().map(|worker| worker.byte_count).sum();
        ServerStatus {
            id: self.info.id,
            zone: self.info.zone,
            state: self.state,
            address: self.info.address,
            http_address: self.info.http_address,
            worker_count: self.info.worker_count,
            failover_count,
            is_demoted,
            primary_count: 0,
            replica_count: 0,
            busy_fraction: workers().map(|worker| worker.busy_fraction).fold(0.0, f32::max),
            requests_per_s: workers().map(|worker| worker.request_rate).sum::<f32>().round() as u64,
            committed_per_s: workers().map(|worker| worker.commit_rate).sum::<f32>().round() as u64,
            byte_count,
            resident_bytes: if resident_bytes == 0 { byte_count } else { resident_bytes },
            is_out_of_memory: workers().any(|worker| worker.is_out_of_memory),
        }
    }
}

/// Describes the groups behind two reports of one partition, if both have a quorum and they share no
/// server. Two reports from the same time cannot be so in one history, whose quorums overlap (R4).
pub fn describe_split(first: &PartitionReport, second: &PartitionReport) -> Option<String> {
    let is_split = [first, second].iter().all(|report| report.current.len() > REPLICA_COUNT / 2)
        && !first.current.iter().any(|server| second.current.contains(server));
    is_split.then(|| {
        let mut groups = [first, second].map(|report| format_servers(&report.current));
        groups.sort();
        format!("{SPLIT_REASON}: servers {}", groups.join(" and "))
    })
}

fn format_servers(servers: &[ServerId]) -> String {
    let names = BTreeSet::from_iter(servers).into_iter().map(ServerId::to_string);
    format!("[{}]", Vec::from_iter(names).join(", "))
}

/// Returns the role that a [`PartitionReport::failure`] with `move_id` gives.
pub fn find_passive_role(move_id: u64) -> Option<PassiveRole> {
    PASSIVE_ROLE_MOVE_IDS.into_iter().find_map(|(role, id)| (id == move_id).then_some(role))
}

impl PartitionSnapshot {
    /// Returns `Some(None)` if the partition runs transactions, and `None` if it has no report, or a failure hides its role.
    fn get_role(&self) -> Option<Option<PassiveRole>> {
        match self.report.as_ref()?.failure {
            None | Some((BLOCKED_REPAIR_MOVE_ID | DIFFERENT_COPIES_MOVE_ID, _)) => Some(None),
            Some((move_id, _)) => find_passive_role(move_id).map(Some),
        }
    }

    /// Returns the description of the two groups that serve the partition, if there are two.
    pub fn get_split(&self) -> Option<&str> {
        let (move_id, description) = self.report.as_ref()?.failure.as_ref()?;
        (*move_id == SPLIT_MOVE_ID).then_some(description)
    }

    /// Records the result of [`describe_split`], unless the partition has no report.
    pub fn record_split(&mut self, description: Option<String>) {
        if let Some((report, description)) = self.report.as_mut().zip(description) {
            report.failure = Some((SPLIT_MOVE_ID, description));
        }
    }

    fn add_report(&mut self, report: PartitionReport, load: PartitionLoad) {
        let split = (self.report.as_ref().and_then(|known| describe_split(known, &report)))
            .or_else(|| self.get_split().map(str::to_owned));
        if self.route.version <= report.route.version {
            self.route.clone_from(&report.route);
            (self.report, self.load) = (Some(report), load);
        }
        self.record_split(split);
    }

    fn to_status(
        &self,
        id: PartitionId,
        servers: &BTreeMap<ServerId, ServerStatus>,
    ) -> PartitionStatus {
        let is_down =
            |id: &ServerId| servers.get(id).is_some_and(|server| server.state == ServerState::Down);
        let replicas = self.report.as_ref().map_or_else(Vec::new, |report| report.current.to_vec());
        let describe_member = |server: &ServerId| match &self.report {
            Some(_) if self.route.primary == Some(*server) => {
                Some(format!("the disk of server {server} is behind"))
            }
            Some(report) if report.joining.contains(server) => {
                Some(format!("server {server} is catching up"))
            }
            _ if is_down(server) => Some(format!("server {server} is down")),
            Some(_) => Some(format!("server {server} does not answer the primary")),
            None => None,
        };
        let missing = self.route.replicas.iter().filter(|server| !replicas.contains(server));
        let causes = BTreeSet::from_iter(missing).into_iter().filter_map(describe_member);
        let failure = self.report.as_ref().and_then(|report| report.failure.as_ref());
        let blocked_repair = failure
            .filter(|(move_id, cause)| {
                *move_id == BLOCKED_REPAIR_MOVE_ID
                    || find_passive_role(*move_id).is_some() && !cause.is_empty()
            })
            .map(|(_, cause)| format!("{BLOCKED_REPAIR_PREFIX}{cause}"));
        let (state, reason) = if let Some(split) = self.get_split() {
            (PartitionState::Degraded, Some(split.to_owned()))
        } else if self.report.is_none() {
            let reason: Vec<_> = std::iter::once(self.describe_outage()).chain(causes).collect();
            (PartitionState::Unavailable, Some(reason.join("; ")))
        } else if replicas.is_empty() {
            let down = self.route.replicas.iter().filter(|server| is_down(server));
            let reason = std::iter::once("no quorum of its copies syncs the log".to_owned());
            let reason = Vec::from_iter(reason.chain(down.filter_map(describe_member)));
            (PartitionState::Unavailable, Some(reason.join("; ")))
        } else if failure.is_some_and(|(move_id, _)| *move_id == AWAITED_RESTORE_MOVE_ID) {
            let reason = std::iter::once(AWAITED_RESTORE_REASON.to_owned()).chain(causes);
            (PartitionState::Unavailable, Some(Vec::from_iter(reason).join("; ")))
        } else if failure.is_some_and(|(_, cause)| cause == DIFFERENT_COPIES_REASON) {
            let reason = std::iter::once(DIFFERENT_COPIES_REASON.to_owned()).chain(causes);
            (PartitionState::Degraded, Some(Vec::from_iter(reason).join("; ")))
        } else if replicas.len() < REPLICA_COUNT {
            (
                PartitionState::Degraded,
                Some(Vec::from_iter(causes.chain(blocked_repair)).join("; ")),
            )
        } else {
            (PartitionState::Healthy, None)
        };
        PartitionStatus {
            id,
            primary: self.report.as_ref().and(self.route.primary),
            replicas,
            state,
            reason,
            is_pinned: self.is_pinned,
            row_count: self.load.row_count,
            byte_count: self.load.byte_count,
            requests_per_s: self
                .report
                .as_ref()
                .map_or(0, |_| self.load.request_rate.round() as u64),
        }
    }

    fn describe_outage(&self) -> String {
        format!("no primary has a quorum of servers {}", format_servers(&self.route.replicas))
    }
}
