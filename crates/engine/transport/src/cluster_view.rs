//! Where a worker sends a message for the primary of a partition, also when links have failed.
//!
//! A primary reaches at least one of its followers. So if all failed links belong to one server, there
//! is a path between any two primaries: through a responsive peer of the sender, and through the
//! followers of the receiver. See `journal/decisions/partial-partitions.md`.

use std::collections::BTreeMap;

use stampede_base::Turn;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::connection_string::ClusterName;
use stampede_protocol::id::{ClientGeneration, LogIndex, PartitionId, ServerId};
use stampede_protocol::routing::{ClusterInfo, Route, RoutingTable, ServerInfo};
use stampede_protocol::time::Timestamp;
use stampede_store::prefetch::prefetch_value;

use crate::link_owner::select_link_owner;
use crate::{FailureDetector, PeerLimits};

/// What one worker knows of the cluster. Any of it may be stale.
pub struct ClusterView {
    /// The id and addresses of this server.
    pub info: ServerInfo,
    /// The cluster, once the server is initialized or has joined.
    pub cluster: Option<ClusterInfo>,
    /// The version whose peer messages and disk records this worker may write (R37).
    pub cluster_version: ClusterVersion,
    /// The name that the plan of `init` must have, if the settings of the server state one.
    pub expected_cluster_name: Option<ClusterName>,
    /// The cache of routes and addresses.
    pub routing: RoutingTable,
    /// For each peer that advertises a host name, the `ip:port` at which it was last seen.
    pub peer_socket_addresses: BTreeMap<ServerId, String>,
    /// The newest known client generation.
    pub client_generation: Option<ClientGeneration>,
    /// Until this time a replica lacks its own pre-vote, because the worker may have missed a recovery.
    pub voting_resumes_at: Timestamp,
    /// Whether the directory was converted from format 3, which did not record lost idempotency keys.
    pub is_from_format_3: bool,
    /// The peers that are at their memory or disk limit.
    pub limits: PeerLimits,
    /// When the cached route of each partition last changed.
    route_change_times: Vec<Timestamp>,
    /// The routes that the other workers of this server have yet to learn.
    published_routes: Vec<(PartitionId, Route)>,
}

impl ClusterView {
    /// Creates the view of the server `info`, which has no cluster yet.
    pub fn new(info: ServerInfo) -> Self {
        Self {
            routing: RoutingTable { servers: [(info.id, info.clone())].into(), routes: Vec::new() },
            info,
            cluster: None,
            cluster_version: ClusterVersion::SECOND,
            client_generation: None,
            expected_cluster_name: None,
            peer_socket_addresses: BTreeMap::new(),
            voting_resumes_at: Timestamp::default(),
            is_from_format_3: false,
            limits: PeerLimits::default(),
            route_change_times: Vec::new(),
            published_routes: Vec::new(),
        }
    }

    /// Returns the server to send a message for the primary of `partition` to: the cached primary,
    /// or else another server, which holds or relays the message.
    #[inline]
    pub fn locate_primary(
        &self,
        partition: PartitionId,
        peers: &FailureDetector,
        now: Timestamp,
    ) -> Option<ServerId> {
        let route = self.routing.get_route(partition)?;
        let primary = route.primary.filter(|&primary| !peers.is_unreachable(primary));
        primary.or_else(|| self.locate_relay(route, peers, now))
    }

    /// Starts to load what [`Self::locate_primary`] reads for `partition`.
    #[inline]
    pub fn prefetch_route(&self, partition: PartitionId) {
        self.routing.get_route(partition).inspect(|route| prefetch_value(&route.primary));
    }

    #[cold]
    fn locate_relay(
        &self,
        route: &Route,
        peers: &FailureDetector,
        now: Timestamp,
    ) -> Option<ServerId> {
        let first = *route.replicas.first()?;
        let own_replica = route.replicas.iter().find(|&&server| server == self.info.id);
        let is_preferred = |&hop: &ServerId| own_replica.is_none() || !peers.is_slow(hop);
        self.find_next_hop(route, &[], peers, now)
            .filter(is_preferred)
            .or(own_replica.copied())
            .or(Some(first))
    }

    /// Returns another server with a working link: the primary of `route`, or else a replica, or
    /// else any peer. A replica in `visited` has already failed to deliver the message.
    pub fn find_next_hop(
        &self,
        route: &Route,
        visited: &[ServerId],
        peers: &FailureDetector,
        now: Timestamp,
    ) -> Option<ServerId> {
        let is_usable = |server: &ServerId| {
            *server != self.info.id && !visited.contains(server) && !peers.is_unreachable(*server)
        };
        let replicas = || route.replicas.iter().copied();
        let responsive = || peers.iterate_responsive(now);
        let find_outsider = || responsive().filter(|peer| !route.replicas.contains(peer)).min();
        // Two failed links suggest that this server is cut off, so an untested link may fail too.
        let is_cut_off = replicas().filter(|&server| peers.is_unreachable(server)).count() > 1;
        let resigned = route.replicas.last().filter(|_| route.version.index == LogIndex::MAX);
        let is_tested = |server: &ServerId| {
            Some(server) != resigned && responsive().any(|peer| peer == *server)
        };
        let tested = replicas().filter(is_usable).filter(is_tested);
        (route.primary.filter(is_usable))
            .or_else(|| tested.min_by_key(|&server| peers.is_slow(server)))
            .or_else(|| find_outsider().filter(|_| is_cut_off))
            .or_else(|| replicas().find(is_usable))
            .or_else(find_outsider)
    }

    /// Returns whether a message that left for the primary of `partition` at `send_time`, and its answer, can only
    /// be late: since then the route has not changed, and the direct link has not failed. TCP loses nothing on
    /// such a path. Only a probe detects the silent failure of an unwatched server, so this starts one if necessary.
    pub fn check_path(
        &self,
        partition: PartitionId,
        send_time: Timestamp,
        peers: &mut FailureDetector,
        turn: &Turn,
    ) -> bool {
        let Some(primary) = self.routing.get_route(partition).and_then(|route| route.primary)
        else {
            return false;
        };
        peers.probe_silent_peer(primary, turn.now, &turn.settings);
        self.route_change_times.get(partition.to_index()).is_none_or(|&time| time < send_time)
            && peers.is_link_intact_since(primary, send_time)
    }

    /// Reports that `server` left a message for `partition` unanswered, and probes it.
    pub fn report_timeout(
        &self,
        partition: PartitionId,
        server: ServerId,
        peers: &mut FailureDetector,
        now: Timestamp,
    ) {
        tracing::trace!(%partition, %server, "no answer");
        peers.probe_peer(server, now);
        // After a failure of the primary, probing the replicas in turn would take a failure timeout for each.
        if let Some(route) = self.routing.get_route(partition)
            && route
                .primary
                .is_none_or(|primary| primary != server || peers.is_unreachable(primary))
        {
            route.replicas.iter().for_each(|&replica| peers.probe_peer(replica, now));
        }
    }

    /// Returns the worker whose connection carries the frames of the current one to `server`.
    pub fn find_link_owner(&self, server: ServerId, peers: &FailureDetector, turn: &Turn) -> u16 {
        if self.info.worker_count == 1 || peers.is_watched(server, turn.now) {
            return turn.worker_index;
        }
        let peer_count = self.routing.servers.len().saturating_sub(1);
        self.routing.servers.get(&server).map_or(turn.worker_index, |remote| {
            select_link_owner(&self.info, remote, turn.worker_index, peer_count)
        })
    }

    /// Caches `route`, unless a newer one is cached. Returns whether it did.
    pub fn update_route(&mut self, partition: PartitionId, route: &Route, now: Timestamp) -> bool {
        let is_newer = self.routing.update_route(partition, route);
        if is_newer {
            self.route_change_times.resize(self.routing.routes.len(), Timestamp::default());
            self.route_change_times[partition.to_index()] = now;
        }
        is_newer
    }

    /// Like [`Self::update_route`], for every worker of this server.
    pub fn publish_route(&mut self, partition: PartitionId, route: &Route, now: Timestamp) {
        if self.update_route(partition, route, now) {
            self.published_routes.push((partition, route.clone()));
        }
    }

    /// Removes the routes that [`Self::publish_route`] has cached, for the other workers.
    #[inline]
    pub fn drain_published_routes(&mut self) -> impl Iterator<Item = (PartitionId, Route)> {
        self.published_routes.drain(..)
    }
}
