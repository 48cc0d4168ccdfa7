//! The routing table that clients and servers cache.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::id::{ClusterId, LogPosition, PartitionId, ServerId};

/// The constants that `init` fixes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterInfo {
    /// The id of the cluster.
    pub id: ClusterId,
    /// The number of data partitions.
    pub partition_count: u16,
}

/// How to reach a server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerInfo {
    /// The id of the server.
    pub id: ServerId,
    /// The advertised `host:port` of the binary protocol, for clients and peers.
    pub address: String,
    /// The advertised `host:port` of the HTTP API.
    pub http_address: String,
    /// The failure domain.
    pub zone: String,
    /// The number of worker threads.
    pub worker_count: u16,
}

/// What is known of the location of one partition. A route is a hint: safety never depends on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The epoch of `primary`, and the log index of the configuration that names `replicas`.
    /// The index is the maximum if the primary of the epoch has stepped down.
    pub version: LogPosition,
    /// The primary, if one is known.
    pub primary: Option<ServerId>,
    /// The servers of the configuration: three, or four during a replacement.
    pub replicas: SmallVec<[ServerId; 4]>,
}

impl Route {
    /// Creates the route of a primary that has told `successor` to take over. It has no version and
    /// no replicas, so no cache adopts it: the successor may still lose its election.
    pub fn from_successor(successor: ServerId) -> Self {
        Self { primary: Some(successor), ..Self::default() }
    }

    /// Returns the argument of [`Self::from_successor`], if that created the route.
    pub fn get_successor(&self) -> Option<ServerId> {
        self.primary.filter(|_| self.replicas.is_empty())
    }
}

/// The routes of all partitions and the addresses of all servers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutingTable {
    /// The known servers.
    pub servers: BTreeMap<ServerId, ServerInfo>,
    /// Indexed by [`PartitionId::to_index`]. Empty until the cluster is known.
    pub routes: Vec<Route>,
}

impl RoutingTable {
    /// Returns the route of `partition`, or `None` if the cluster has no such partition.
    #[inline]
    pub fn get_route(&self, partition: PartitionId) -> Option<&Route> {
        self.routes.get(partition.to_index())
    }

    /// Adopts `route` unless the cached one is as recent. Returns whether the table changed.
    pub fn update_route(&mut self, partition: PartitionId, route: &Route) -> bool {
        let get_rank =
            |route: &Route| (route.version, route.primary.is_some(), !route.replicas.is_empty());
        match self.routes.get_mut(partition.to_index()) {
            Some(cached) if get_rank(cached) < get_rank(route) => {
                cached.clone_from(route);
                true
            }
            _ => false,
        }
    }
}
