//! The messages between the planner and the servers.
//!
//! Any of them may be lost. Reports repeat each second, commands repeat until a report shows their
//! effect, and a table update is computed from the version that the server says it has.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::admin::activity::Activity;
use crate::admin::status::{HotRow, InDoubtRow, MovePhase};
use crate::cluster_version::{ClusterVersion, ServerVersions};
use crate::feed::{FeedBacklog, FeedId};
use crate::frame::read_trailing_field;
use crate::id::{ClientGeneration, Incarnation, LogPosition, PartitionId, ServerId};
use crate::peer::GrowthLimit;
use crate::routing::{Route, ServerInfo};
use crate::sequencer::SequencerStatus;
use crate::time::Timestamp;
use crate::wall_clock::{ClockErrors, TimeQuery};

/// A message to the planner, which runs on the primary of the system partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PlannerMessage {
    /// The periodic report of a server. The first one registers it.
    Report(Box<ServerReport>),
    /// What has changed on the server since the last report.
    Changes {
        /// The partitions whose primary it is, and whose route, members or replacement changed.
        partitions: Vec<PartitionReport>,
        /// The partitions whose primary it no longer is.
        resigned: Vec<PartitionId>,
    },
    /// A worker of the server has almost stopped running.
    Stalling,
    /// Asks for an [`AgentMessage::AgreedTime`] (R70). It needs cluster version 3.
    QueryTime(TimeQuery),
}

/// A message to the agent of a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AgentMessage {
    /// The planner's answer to a report.
    UpdateTable(Box<TableUpdate>),
    /// Asks a peer for its table, while the planner's location is unknown or the planner is silent.
    QueryTable(TableVersion),
    /// Asks for a [`Self::PeerTable`] with the known routes that do not name the sender.
    QueryRoutes,
    /// The answer to [`Self::QueryTable`].
    PeerTable(Box<TableUpdate>),
    /// Asks a peer for the addresses of these servers, while the planner is silent.
    QueryAddresses(Vec<ServerId>),
    /// The answer to [`Self::QueryAddresses`], or without servers an offer to answer it.
    Addresses(Vec<ServerInfo>),
    /// Asks for an early report. A new planner adds the route of the system partition.
    RequestReport(Option<Route>),
    /// For the primary of the addressed partition.
    Command(Command),
    /// The planner's verdict for the process with this incarnation.
    Redundancy(Incarnation, Redundancy),
    /// This version is active, and the frames that follow may be written in it (R37).
    ClusterVersion(ClusterVersion),
    /// The backlogs of these feeds exceed their `max_bytes` in total.
    FullFeeds(Vec<FeedId>),
    /// The answer to [`PlannerMessage::QueryTime`]. It needs cluster version 3.
    AgreedTime {
        /// The query that it answers.
        query: TimeQuery,
        /// The median of the wall clocks, in microseconds since 1970.
        unix_us: i64,
    },
}

/// Whether the cluster could lose any one server, and if not, one reason.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Redundancy {
    /// Not every report is recent enough to tell.
    #[default]
    Unconfirmed,
    /// Every member of every partition is current.
    Full,
    /// This server holds copies, and is down, stopping or suspected by a server that shares some.
    MissingServer(ServerId),
    /// A member of this partition is not current, or its members are changing.
    MissingCopy(PartitionId),
    /// No primary reports this partition.
    NoPrimary(PartitionId),
}

/// Identifies a state of the planner's table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableVersion {
    /// The log index of the last forced recovery of the system partition, which may have lost changes.
    pub recovery_index: u64,
    /// Counts the changes. It is 0 for an empty table.
    pub sequence: u64,
}

impl TableVersion {
    /// The table that follows from the [`ClusterPlan`](crate::admin::ClusterPlan). Every table of a
    /// planner is later.
    pub const INITIAL: Self = Self { recovery_index: 0, sequence: 1 };
}

/// The entries of the routing table that changed after some version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableUpdate {
    /// The version that the update starts from. The default value marks a complete table.
    pub base_version: TableVersion,
    /// The version that the update leads to.
    pub version: TableVersion,
    /// The current client generation.
    pub client_generation: Option<ClientGeneration>,
    /// The servers that joined or changed their address.
    pub servers: Vec<ServerInfo>,
    /// The servers that an operator removed.
    pub removed_servers: Vec<ServerId>,
    /// The routes that changed.
    pub routes: Vec<(PartitionId, Route)>,
}

/// One step of a move. Repeating it has no further effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    /// The move, for the report of a failure. `None` for a handover that needs no record.
    pub move_id: Option<u64>,
    /// The primary ignores the command unless its route still has this version.
    pub route_version: LogPosition,
    /// What the primary does.
    pub action: CommandAction,
}

/// What a [`Command`] asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommandAction {
    /// Gives the primary role to the member on this server, once a new comparison has found equal copies (R55).
    HandOver(ServerId),
    /// Replaces a member. If that is the primary, the new member takes the role.
    Replace {
        /// The server that gives up its copy.
        removed: ServerId,
        /// The server that receives one.
        added: ServerId,
        /// Whether to throttle the writes, instead of giving up, if they outpace `added`.
        may_throttle: bool,
    },
    /// Abandons the replacement, unless the membership is already changing.
    Cancel,
    /// Like [`Self::HandOver`], but the comparison follows the handover unless the copies are known to differ.
    /// It needs cluster version 3.
    HandOverForLoad(ServerId),
}

/// The load and the primaries of one server.
///
/// Clients read it too, and ignore trailing bytes. So only this type may gain fields, at its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerReport {
    /// The id and the addresses of the server.
    pub info: ServerInfo,
    /// The process that reports.
    pub incarnation: Incarnation,
    /// The size of the data at which the server would refuse growth, and the limit that sets it.
    pub capacity: (u64, GrowthLimit),
    /// The version of the server's cached table.
    pub table_version: TableVersion,
    /// The cached client generation. It keeps a forced recovery from moving the counter backward.
    pub client_generation: Option<ClientGeneration>,
    /// Asks for an update even if it is empty, as proof that the planner is alive.
    pub is_reply_requested: bool,
    /// The workers that answered in time.
    pub workers: Vec<WorkerReport>,
    /// The time since the process started, or `None` if `init` named it, so that it replaces none.
    pub uptime: Option<Duration>,
    /// The last verdict that the process has received.
    pub redundancy: Redundancy,
    /// The transactions of all workers since the previous report.
    pub activity: Activity,
    /// How often the process has taken a primary role that was not handed over.
    pub failover_count: u64,
    /// Its reachability, and what only a status needs.
    pub diagnostics: ServerDiagnostics,
    /// Whether the process started with a data directory of this cluster, or a planner has answered it.
    pub has_joined_before: bool,
    /// The cluster versions of the process.
    pub versions: ServerVersions,
    /// The version of its program.
    pub release: String,
    /// The work that a request to one of its primaries causes on each follower, relative to the primary's.
    pub follower_share: f32,
    /// The largest errors of its workers' clocks, if there are any.
    pub clock_errors: Option<ClockErrors>,
    /// The backlogs of its primaries.
    pub feed_backlogs: Vec<FeedBacklog>,
    /// Its part in the sequencer.
    #[serde(deserialize_with = "read_trailing_field")]
    pub sequencer: SequencerStatus,
}

impl ServerReport {
    /// Returns the servers that any worker finds unresponsive.
    pub fn collect_suspected_servers(&self) -> BTreeSet<ServerId> {
        self.workers.iter().flat_map(|worker| &worker.suspected_servers).copied().collect()
    }
}

/// A server's observations of its own process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerDiagnostics {
    /// The resident memory of the process, or 0 if it is unknown.
    pub resident_bytes: u64,
    /// Whether its peers have failed to connect to its advertised address.
    pub is_unreachable: bool,
    /// Whether a peer has connected to that address since the start and since the last such failure.
    pub is_address_confirmed: bool,
    /// The part of each [`PartitionLoad::request_rate`] that is `Schedule` requests, unless it is 0.
    pub schedule_rates: Vec<(PartitionId, f32)>,
}

/// The load and the primaries of one worker.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerReport {
    /// The index of the worker.
    pub worker_index: u16,
    /// The totals of the worker.
    pub load: WorkerLoad,
    /// The partitions whose serving primary it is.
    pub partitions: Vec<(PartitionReport, PartitionLoad)>,
    /// The servers that it finds unresponsive.
    pub suspected_servers: Vec<ServerId>,
    /// Its rows with the most requests.
    pub hot_rows: Vec<HotRow>,
    /// Some of its rows that wait for a silent home.
    pub in_doubt_rows: Vec<InDoubtRow>,
}

/// The load of one worker since its previous report.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkerLoad {
    /// The share of time spent on work, from 0 to 1.
    pub busy_fraction: f32,
    /// The mean time that a turn spent on work.
    pub turn_duration: Duration,
    /// The mean time that a round trip to a peer spent in queues. It is zero on a fast network, and
    /// with little traffic.
    pub network_delay: Duration,
    /// The delay that its machine adds to a message, apart from its work: the longer of the mean wait for its
    /// stalls, and what its pings to all peers share beyond the distance.
    pub own_delay: Duration,
    /// About the 95th percentile of the latency of its latest transactions, without their lock waits.
    pub commit_latency: Duration,
    /// Whether requests queue up. Cleared in a report if a move within the server will relieve it.
    pub is_saturated: bool,
    /// Whether the server refuses growth, because it is at its memory or disk limit.
    pub is_out_of_memory: bool,
    /// Whether the server is in a graceful stop.
    pub is_stopping: bool,
    /// The requests and commit messages that its primaries handle per second.
    pub request_rate: f32,
    /// The transactions that commit per second with their home on this worker.
    pub commit_rate: f32,
    /// `request_rate` plus the work of its followers, in the same unit.
    pub work_rate: f32,
    /// The memory that its replicas occupy.
    pub byte_count: u64,
}

/// The size and the traffic of one partition, measured at its primary.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PartitionLoad {
    /// The number of rows.
    pub row_count: u64,
    /// The memory that one copy occupies.
    pub byte_count: u64,
    /// The requests and commit messages handled per second.
    pub request_rate: f32,
}

/// The state of one partition, as its serving primary sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartitionReport {
    /// The partition.
    pub partition: PartitionId,
    /// Its primary and its configuration.
    pub route: Route,
    /// The primary's clock, which orders the reports of one route version.
    pub reported_at: Timestamp,
    /// Whether the configuration is committed and not joint, and no handover is in progress.
    pub is_settled: bool,
    /// The servers of the responsive, caught-up members.
    pub current: SmallVec<[ServerId; 4]>,
    /// The servers of the members that are responsive, but still catching up or rejoining.
    pub joining: SmallVec<[ServerId; 4]>,
    /// The replacement in progress.
    pub replacement: Option<ReplacementReport>,
    /// The id of the last move that the primary gave up, and why.
    pub failure: Option<(u64, String)>,
}

/// The progress of a replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacementReport {
    /// The server that receives a copy.
    pub added: ServerId,
    /// How far the replacement has come.
    pub phase: MovePhase,
    /// The size of the image that the target has received.
    pub copied_bytes: u64,
    /// The estimated size of the image.
    pub total_bytes: u64,
}
