//! The status of a cluster. Its JSON form is the body of `GET /v1/cluster`.

use serde::{Deserialize, Serialize};

use super::latency::{Stage, TransactionKind};
use super::snapshot::AWAITED_RESTORE_REASON;
use crate::connection_string::ClusterName;
use crate::error::ErrorCode;
use crate::id::{PartitionId, ServerId};

/// The servers, the partitions and the moves in progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ClusterStatus {
    /// The name of the cluster in connection strings.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub name: Option<ClusterName>,
    /// The server that runs the planner, or `None` if the status was collected without it.
    pub planner: Option<ServerId>,
    /// Whether an operator has paused automatic balancing.
    pub is_balancing_paused: bool,
    /// Present if the cluster refuses transactions because it is a standby, or is fenced.
    pub passive_role: Option<crate::standby::PassiveRole>,
    /// The age of the last cut of a standby that has one.
    #[serde(default)]
    pub standby_lag_seconds: Option<f64>,
    /// The transactions that commit per second. The rates of the servers are rounded, so their sum can differ.
    #[serde(default)]
    pub committed_per_s: f32,
    /// The servers, by id.
    pub servers: Vec<ServerStatus>,
    /// The data partitions, by id.
    pub partitions: Vec<PartitionStatus>,
    /// The partition that holds the planner's state.
    pub system_partition: PartitionStatus,
    /// The moves in progress.
    pub migrations: Vec<MigrationStatus>,
    /// The rows with the most requests, hottest first.
    pub hot_rows: Vec<HotRow>,
    /// Rows that are locked by a transaction whose home does not answer.
    pub in_doubt_rows: Vec<InDoubtRow>,
    /// The transactions of about the last second.
    pub transactions: TransactionSummary,
    /// What needs attention, the most severe first.
    pub problems: Vec<Problem>,
    /// The worst loss of one server and, with several zones, of one zone. It is empty without the planner.
    #[serde(default)]
    pub headroom: Vec<Headroom>,
    /// The servers that date all transactions. It is absent without the planner, and below cluster version 3.
    #[serde(default)]
    pub sequencer: Option<super::sequencer::SequencerSnapshot>,
}

/// The predicted effect of one failure at the present load and data size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Headroom {
    /// What fails.
    pub scope: FailureScope,
    /// The id of that server, or the name of that zone.
    pub name: String,
    /// The number of partitions that would lose their quorum, the system partition included.
    pub unavailable_partition_count: u32,
    /// An upper estimate for the busiest worker that takes over primaries. Above 1, it may be saturated.
    pub max_busy_fraction: f32,
    /// Whether every partition would keep its quorum, and `max_busy_fraction` is at most 1.
    pub can_carry_load: bool,
    /// Whether the remaining servers could rebuild all three copies of the data.
    pub can_repair: bool,
}

/// The extent of a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum FailureScope {
    /// One server.
    Server,
    /// All servers of one zone.
    Zone,
}

/// The latencies and the failures of recent transactions, as their homes saw them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TransactionSummary {
    /// One element for each kind that occurred.
    pub latencies: Vec<KindLatency>,
    /// One element for each stage, unless no transaction occurred.
    pub stages: Vec<StageTime>,
    /// One element for each error code that occurred, the most frequent first.
    pub failures: Vec<FailureRate>,
    /// A few of those that took 100 ms or more, the slowest first.
    pub slow_transactions: Vec<SlowTransaction>,
}

/// The time from arrival to response, estimated from a sample.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct KindLatency {
    /// The kind of request.
    pub kind: TransactionKind,
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
}

/// The time that transactions of all kinds spent in one stage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct StageTime {
    /// The stage.
    pub stage: Stage,
    /// The mean per transaction.
    pub mean_ms: f64,
}

/// The transactions that were aborted or refused with one code. A client may have retried them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FailureRate {
    /// The error code.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub code: ErrorCode,
    /// Their number per second.
    pub per_s: f32,
}

/// One server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ServerStatus {
    /// The id of the server.
    pub id: ServerId,
    /// The failure domain.
    pub zone: String,
    /// Whether the server runs and takes copies.
    pub state: ServerState,
    /// The `host:port` of the binary protocol.
    pub address: String,
    /// The `host:port` of the HTTP API.
    pub http_address: String,
    /// The number of worker threads.
    pub worker_count: u16,
    /// The number of data partitions whose primary it is.
    pub primary_count: u32,
    /// The number of data partitions whose configuration names it.
    pub replica_count: u32,
    /// The share of time that its busiest worker spends on work, from 0 to 1.
    pub busy_fraction: f32,
    /// The requests and commit messages that its primaries handle per second.
    pub requests_per_s: u64,
    /// The transactions that commit per second with their home on this server.
    pub committed_per_s: u64,
    /// The memory that its replicas occupy.
    pub byte_count: u64,
    /// The memory that its limit counts: that of the whole process. It is `byte_count` if the server
    /// does not report that.
    #[serde(default)]
    pub resident_bytes: u64,
    /// Whether the server refuses growth, because it is at its memory or disk limit.
    pub is_out_of_memory: bool,
    /// How often its process has taken a primary role that was not handed over.
    pub failover_count: u64,
    /// Whether the planner keeps primaries off it, because it was slow.
    #[serde(default)]
    pub is_demoted: bool,
}

/// Whether a server runs and takes copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    /// It reports to the planner.
    Up,
    /// It does not report, or its connection was reset.
    Down,
    /// Its copies, or its membership of the sequencer, are moving to other servers.
    Draining,
    /// It holds no copy, takes none and is no member of the sequencer, so it can be stopped.
    Drained,
}

/// One partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PartitionStatus {
    /// The id of the partition.
    pub id: PartitionId,
    /// The primary, or `None` if none reports.
    pub primary: Option<ServerId>,
    /// The servers of the caught-up members.
    pub replicas: Vec<ServerId>,
    /// Whether the partition serves, and with how many copies.
    pub state: PartitionState,
    /// Why the partition is not healthy.
    pub reason: Option<String>,
    /// Whether an operator has fixed its primary.
    pub is_pinned: bool,
    /// The number of rows. For an unavailable partition it is the last known number, or 0.
    pub row_count: u64,
    /// The memory that one copy occupies.
    pub byte_count: u64,
    /// The requests and commit messages that the primary handles per second, without `schedule` requests.
    pub requests_per_s: u64,
}

/// Whether a partition serves, and with how many copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum PartitionState {
    /// It has a primary and three caught-up members.
    Healthy,
    /// It serves with fewer than three caught-up members.
    Degraded,
    /// It refuses work, because it has no primary with a quorum or awaits its restore.
    Unavailable,
}

/// One move of a copy or of the primary role.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct MigrationStatus {
    /// The partition that moves.
    pub partition: PartitionId,
    /// The server that gives up its copy or the primary role.
    pub from: ServerId,
    /// The server that receives it.
    pub to: ServerId,
    /// Why the move was started.
    pub reason: MoveReason,
    /// How far the move has come.
    pub phase: MovePhase,
    /// The size of the image that the target has received.
    pub copied_bytes: u64,
    /// The estimated size of the image, or 0 if none is being copied.
    pub total_bytes: u64,
    /// The time since the current planner started or resumed the move.
    pub elapsed_ms: u64,
}

/// Why a move was started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum MoveReason {
    /// An operator asked for it.
    Operator,
    /// The source is lost.
    Repair,
    /// The source is draining.
    Drain,
    /// The source is saturated.
    Load,
    /// The source is at its memory limit.
    Memory,
    /// The source has more than its share, or its zone has too many copies of the partition.
    Rebalance,
}

/// How far a move has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum MovePhase {
    /// The primary has not reported that it began.
    Starting,
    /// The target receives the image.
    Copying,
    /// The target has the image and follows the log.
    CatchingUp,
    /// The membership or the primary role is changing.
    Cutover,
    /// The move is being rolled back.
    Cancelling,
}

/// A sampled transaction that took too long.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SlowTransaction {
    /// The kind of request.
    pub kind: TransactionKind,
    /// Its home.
    pub partition: PartitionId,
    /// The time from its arrival at the home to its response.
    pub duration_ms: f64,
    /// The stage in which it spent the most time.
    pub stage: Stage,
    /// The time in that stage.
    pub stage_ms: f64,
    /// The last row that it waited for, or else one that it accessed at its home.
    pub row: Option<RowName>,
}

/// How urgent a [`Problem`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Some transactions are slow, or one more failure would stop some.
    Warning,
    /// Transactions fail, or most of one kind are slow.
    Critical,
}

/// Something that needs an operator's attention.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Problem {
    /// How urgent it is.
    pub severity: Severity,
    /// What is wrong, in a few words.
    pub summary: String,
    /// The cause as far as it is known, and the next step.
    pub advice: String,
}

/// The key of a row, for display. Bytes that are not UTF-8 appear as U+FFFD.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RowName {
    /// The table.
    pub table: String,
    /// The partition key.
    pub key: String,
    /// The sort key.
    pub sort_key: String,
}

/// Escapes the names, so that a key cannot send control sequences to a terminal.
impl std::fmt::Display for RowName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} {:?}", self.table.escape_debug(), self.key)?;
        if self.sort_key.is_empty() { Ok(()) } else { write!(formatter, " {:?}", self.sort_key) }
    }
}

/// A row with many requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HotRow {
    /// The partition of the row.
    pub partition: PartitionId,
    /// The key of the row.
    pub row: RowName,
    /// An estimate from sampled requests.
    pub requests_per_s: u64,
}

/// A row with an intent that only its home can resolve.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InDoubtRow {
    /// The partition of the row.
    pub partition: PartitionId,
    /// The key of the row.
    pub row: RowName,
    /// The partition that decides the transaction.
    pub home: PartitionId,
}

macro_rules! display_as_serialized {
    ($($name:ty),*) => {$(
        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.serialize(formatter)
            }
        }
    )*};
}

display_as_serialized!(
    ServerState,
    PartitionState,
    MoveReason,
    MovePhase,
    Severity,
    Stage,
    TransactionKind
);

impl ClusterStatus {
    /// Iterates over the system partition and the data partitions.
    pub fn iterate_partitions(&self) -> impl Iterator<Item = &PartitionStatus> {
        std::iter::once(&self.system_partition).chain(&self.partitions)
    }

    /// Returns whether every partition, the system partition included, is healthy.
    pub fn is_healthy(&self) -> bool {
        self.iterate_partitions().all(|partition| partition.state == PartitionState::Healthy)
    }

    /// Returns whether every partition is healthy, or would be if it did not await its restore.
    pub fn is_ready_for_restore(&self) -> bool {
        self.iterate_partitions().all(|partition| {
            partition.state == PartitionState::Healthy
                || partition.reason.as_deref() == Some(AWAITED_RESTORE_REASON)
        })
    }
}
