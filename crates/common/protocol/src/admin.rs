//! The requests with which an operator creates, inspects and changes a cluster.

pub mod activity;
mod headroom;
pub mod latency;
pub mod layout;
pub mod problems;
pub mod sequencer;
pub mod snapshot;
pub mod spread;
pub mod status;
pub mod upgrade;

use serde::{Deserialize, Serialize};

use self::snapshot::ClusterSnapshot;
use self::upgrade::UpgradeStatus;
use crate::cluster_version::ClusterVersion;
use crate::connection_string::ClusterName;
use crate::control::ServerReport;
use crate::error::Error;
use crate::id::{ClientGeneration, Incarnation, PartitionId, ServerId};
use crate::limits::REPLICA_COUNT;
use crate::routing::{ClusterInfo, ServerInfo};

/// The share of its capacity up to which a server is given data. The rest is for growth, and for the
/// logs and buffers that a failure enlarges.
pub const MAX_DATA_SHARE: f64 = 0.85;
/// The work of a follower in a sale, relative to its primary's.
const TYPICAL_FOLLOWER_SHARE: f32 = 0.2;

/// A request that any server answers itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ServerRequest {
    /// Creates the server's empty replicas of a new cluster. It may be repeated.
    Initialize(ClusterPlan),
    /// Asks for the report that the server sends to the planner, for a status without the planner.
    GetReport,
    /// Asks for the plan that this process has accepted, to complete an interrupted `init`.
    GetPlan,
    /// Raises the server's client generation, also without the planner. Answered by a `Pong`.
    AdvanceClientGeneration(ClientGeneration),
    /// Puts these servers into the routing table, also without the planner. Answered by a `Pong`.
    SetAddresses(Vec<ServerInfo>),
    /// Asks for the name in the server's `--seeds`, which a plan for this server must have.
    GetExpectedClusterName,
    /// Moves partitions to these workers, to which they also return when cold, until the process ends.
    /// Answered by a `Pong`.
    AssignWorkers(spread::WorkerAssignment),
}

/// The answer to a [`ServerRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ServerResponse {
    /// The server belongs to the new cluster.
    Initialized,
    /// The answer to [`ServerRequest::GetReport`].
    Report(Box<ServerReport>),
    /// The answer to [`ServerRequest::GetPlan`].
    Plan(Option<ClusterPlan>),
    /// The answer to [`ServerRequest::GetExpectedClusterName`].
    ExpectedClusterName(Option<ClusterName>),
}

/// The initial state of a cluster. Every server receives the same plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterPlan {
    /// The constants of the cluster.
    pub cluster: ClusterInfo,
    /// The servers, each with the only process that may accept the plan.
    pub servers: Vec<(ServerInfo, Incarnation)>,
    /// The servers of each partition, the primary first. Indexed by [`PartitionId::to_index`].
    pub replicas: Vec<[ServerId; REPLICA_COUNT]>,
    /// The highest version that all servers support.
    pub cluster_version: ClusterVersion,
    /// Whether the data partitions refuse work until they are restored.
    pub is_awaiting_restore: bool,
}

/// A request to the planner. Each may be repeated, for example after a failover of the planner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PlannerRequest {
    /// Asks for the planner's view of the cluster.
    GetSnapshot,
    /// Makes `target` the primary of `partition`. Answered when it is, or when the move has failed.
    Migrate {
        /// The partition to move.
        partition: PartitionId,
        /// The new primary.
        target: ServerId,
    },
    /// Abandons the move of a partition. Answered when the move has ended, either way.
    CancelMigration(PartitionId),
    /// Keeps the balancer from moving the primary of a partition, or allows it again.
    SetPinned(PartitionId, bool),
    /// Starts or stops moving every copy off a server. Answered at once.
    SetDraining(ServerId, bool),
    /// Deletes a stopped server that holds no copy from the server list.
    RemoveServer(ServerId),
    /// Pauses or resumes the moves for load and evenness. Repairs and drains go on.
    SetBalancingPaused(bool),
    /// Raises the client generation to at least this value, after a restore.
    AdvanceClientGeneration(ClientGeneration),
    /// Like [`Self::Migrate`], and pins the partition if the move succeeds.
    MigrateAndPin {
        /// The partition to move.
        partition: PartitionId,
        /// The new primary.
        target: ServerId,
    },
    /// Asks for the cluster versions. Answered when every running server has reported again.
    GetUpgradeStatus,
    /// Activates [`UpgradeStatus::target_version`]. Answered when every running server writes it.
    FinalizeUpgrade,
    /// Sent by a starting server. Its copies are not rebuilt elsewhere while it advances.
    ReportLoadProgress(ServerId, LoadProgress),
    /// Replaces the sequencer unless it completes a fetch, on the operator's statement that all missing servers have
    /// stopped (R85). Answered once a fetch has ended.
    RecoverSequencer,
}

/// How much of its images and its log a starting server has loaded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadProgress {
    /// The size on disk of what is in memory.
    pub loaded_bytes: u64,
    /// The size on disk of everything.
    pub total_bytes: u64,
}

impl std::fmt::Display for LoadProgress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let percent = self.loaded_bytes.saturating_mul(100) / self.total_bytes.max(1);
        write!(formatter, "{percent}% of {} MB", self.total_bytes.div_ceil(1_000_000))
    }
}

/// The answer to a [`PlannerRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PlannerResponse {
    /// The request has taken effect.
    Done,
    /// The answer to [`PlannerRequest::GetSnapshot`].
    Snapshot(Box<ClusterSnapshot>),
    /// The request is invalid, or the move has failed. Unlike a refusal, this is final.
    Failed(Error),
    /// The answer to [`PlannerRequest::GetUpgradeStatus`] and [`PlannerRequest::FinalizeUpgrade`].
    Upgrade(UpgradeStatus),
}
