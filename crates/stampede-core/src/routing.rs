//! Where a worker sends a message for the primary of a partition, also when links have failed.
//!
//! A primary reaches at least one of its backups. So if all failed links belong to one server, there
//! is a path between any two primaries: through a responsive peer of the sender, and through the
//! backups of the receiver. See `journal/partial-partitions.md`.

use stampede_protocol::id::{LogIndex, PartitionId, ServerId};
use stampede_protocol::routing::Route;

use crate::Environment;
use crate::worker::LocalEvent;

impl Environment {
    /// Returns the server to send a message for the primary of `partition` to: the cached primary,
    /// or else another server, which holds or relays the message.
    #[inline]
    pub fn locate_primary(&self, partition: PartitionId) -> Option<ServerId> {
        let route = self.routing.get_route(partition)?;
        let primary = route.primary.filter(|&primary| !self.peers.is_avoided(primary));
        primary.or_else(|| self.locate_relay(route))
    }

    #[cold]
    fn locate_relay(&self, route: &Route) -> Option<ServerId> {
        let first = *route.replicas.first()?;
        let own_replica = route.replicas.iter().find(|&&server| server == self.member.server);
        let is_preferred = |&hop: &ServerId| own_replica.is_none() || !self.peers.is_slow(hop);
        self.find_next_hop(route, &[]).filter(is_preferred).or(own_replica.copied()).or(Some(first))
    }

    /// Returns another server with a working link: the primary of `route`, or else a replica, or
    /// else any peer. A replica in `visited` has already failed to deliver the message.
    pub(crate) fn find_next_hop(&self, route: &Route, visited: &[ServerId]) -> Option<ServerId> {
        let is_usable = |server: &ServerId| {
            *server != self.member.server
                && !visited.contains(server)
                && !self.peers.is_avoided(*server)
        };
        let replicas = || route.replicas.iter().copied();
        let responsive = || self.peers.iterate_responsive(self.now);
        let find_outsider = || responsive().filter(|peer| !route.replicas.contains(peer)).min();
        // Two failed links suggest that this server is cut off, so an untested link may fail too.
        let is_cut_off = replicas().filter(|&server| self.peers.is_avoided(server)).count() > 1;
        let resigned = route.replicas.last().filter(|_| route.version.index == LogIndex::MAX);
        let is_tested = |server: &ServerId| {
            Some(server) != resigned && responsive().any(|peer| peer == *server)
        };
        let tested = replicas().filter(is_usable).filter(is_tested);
        (route.primary.filter(is_usable))
            .or_else(|| tested.min_by_key(|&server| self.peers.is_slow(server)))
            .or_else(|| find_outsider().filter(|_| is_cut_off))
            .or_else(|| replicas().find(is_usable))
            .or_else(find_outsider)
    }

    /// Reports that `server` left a message for `partition` unanswered. Unless the failure detector
    /// knows better, [`Self::locate_primary`] avoids that server until it answers a ping.
    pub fn report_silence(&mut self, partition: PartitionId, server: ServerId) {
        tracing::trace!(%partition, %server, "no answer");
        let route = self.routing.get_route(partition);
        let is_primary = route.is_some_and(|route| route.primary == Some(server));
        let is_known = self.peers.is_known(server);
        if !is_known {
            self.peers.suspect_peer(server, self.now);
        }
        self.peers.probe_peer(server, self.now);
        // Probing the replicas one after another would take a failure timeout for each.
        if let Some(route) = route.filter(|_| is_known || !is_primary) {
            route.replicas.iter().for_each(|&replica| self.peers.probe_peer(replica, self.now));
        }
    }

    /// Caches `route` in every worker of this server, unless a newer one is cached.
    pub fn publish_route(&mut self, partition: PartitionId, route: &Route) {
        if self.routing.update_route(partition, route) {
            self.outbox.broadcast_event(|| LocalEvent::Route(partition, route.clone()));
        }
    }
}
