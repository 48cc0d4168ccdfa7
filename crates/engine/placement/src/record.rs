//! The planner's replicated state: one record of the system partition per [`Subject`].

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use stampede_protocol::admin::status::MoveReason;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::frame::read_trailing_field;
use stampede_protocol::id::{ClientGeneration, PartitionId, ServerId};
use stampede_protocol::peer::GrowthLimit;
use stampede_protocol::routing::{Route, ServerInfo};

/// The key of a [`Record`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) enum Subject {
    Cluster,
    Server(ServerId),
    Route(PartitionId),
    Placement(PartitionId),
    Outage(ServerId),
    Capacity(ServerId),
}

/// The value of a record. A `sequence` is the table version at which the record last changed.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Cluster(ClusterRecord),
    Server {
        sequence: u64,
        info: ServerInfo,
        mode: ServerMode,
    },
    Route {
        sequence: u64,
        partition: PartitionId,
        route: Route,
    },
    Placement(PartitionId, Placement),
    Outage(ServerId, Outage),
    /// A recent capacity of the server.
    Capacity(ServerId, Option<(u64, GrowthLimit)>),
}

/// What the next planner cannot learn from reports, because the server sends none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outage {
    pub is_down: bool,
    /// The empty server that has taken over its address.
    pub successor: Option<ServerId>,
}

/// The state that concerns no single server or partition.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClusterRecord {
    pub client_generation: ClientGeneration,
    pub is_balancing_paused: bool,
    pub last_move_id: u64,
    /// The active version, once the record is committed. Format 5 ends before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub cluster_version: ClusterVersion,
}

/// What an operator intends for a server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ServerMode {
    Active,
    Draining,
    /// Not in the server list: removed by an operator, or so far only named by a route.
    #[default]
    Absent,
}

/// The intended placement of a partition. Its own log is the truth about its members.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Placement {
    /// The server to which the primary role returns after a failover or a restart.
    pub preferred_primary: Option<ServerId>,
    /// Whether an operator chose `preferred_primary`. Evenness alone then does not change it.
    pub is_manual: bool,
    /// Whether neither load nor a repair changes `preferred_primary`.
    pub is_pinned: bool,
    pub active_move: Option<Move>,
}

/// A change of one member, of the primary, or of both.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Move {
    pub id: u64,
    pub reason: MoveReason,
    /// The server that `target` replaces, or `None` if `target` is a member already.
    pub removed: Option<ServerId>,
    pub target: ServerId,
    /// Why the move is being rolled back.
    pub cancellation: Option<String>,
    /// Whether its success pins the partition. It ends the encoding of its [`Record`].
    #[serde(deserialize_with = "read_trailing_field")]
    pub is_pinning: bool,
}

impl Move {
    /// Returns whether the move ends with `target` as the primary.
    pub fn is_moving_primary(&self) -> bool {
        matches!(self.reason, MoveReason::Operator | MoveReason::Load)
    }
}

impl Placement {
    /// Returns the preferred primary as it will be after the active move.
    pub fn get_intended_primary(&self) -> Option<ServerId> {
        let takes_role =
            |step: &&Move| step.is_moving_primary() || step.removed == self.preferred_primary;
        self.active_move
            .as_ref()
            .filter(takes_role)
            .map(|step| step.target)
            .or(self.preferred_primary)
    }

    /// Returns the servers of `route` as they will be after the active move.
    pub fn compute_intended_replicas(&self, route: &Route) -> SmallVec<[ServerId; 4]> {
        let mut replicas = route.replicas.clone();
        if let Some(Move { removed: Some(removed), target, .. }) = self.active_move {
            replicas.retain(|server| *server != removed && *server != target);
            replicas.push(target);
        }
        replicas
    }
}
