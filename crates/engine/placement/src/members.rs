//! The rules for changing the members of one partition: zones, pacing and the choice of a server.

use stampede_protocol::admin::status::MoveReason;
use stampede_protocol::id::{PartitionId, ServerId};

use crate::cluster::{BASE_WEIGHT, Cluster, Partition, Server};
use crate::moves::PlannedMove;
use crate::record::ServerMode;

/// A member whose server runs, but does not answer its primary, is replaced after this many delays.
const LAG_TIMEOUT_FACTOR: u32 = 12;

/// The servers of one partition.
#[derive(Clone, Copy)]
pub(crate) struct Members<'a> {
    pub cluster: &'a Cluster,
    pub partition: &'a Partition,
}

impl<'a> Members<'a> {
    pub fn new(cluster: &'a Cluster, id: PartitionId) -> Self {
        Self { cluster, partition: cluster.get_partition(id) }
    }

    pub fn iterate_servers(self) -> impl Iterator<Item = &'a Server> {
        self.partition.route.replicas.iter().filter_map(|server| self.cluster.servers.get(server))
    }

    pub fn iterate_others(self, excluded: ServerId) -> impl Iterator<Item = &'a Server> {
        self.iterate_servers().filter(move |server| server.info.id != excluded)
    }

    /// Iterates over the members that may lose their copy for the sake of balance.
    pub fn iterate_movable(self) -> impl Iterator<Item = &'a Server> {
        let placement = &self.partition.placement;
        let fixed =
            placement.preferred_primary.filter(|_| placement.is_manual || placement.is_pinned);
        self.iterate_servers().filter(move |member| Some(member.info.id) != fixed)
    }

    /// Iterates over the caught-up followers to which an automatic move may give the primary role.
    pub fn iterate_role_candidates(self) -> impl Iterator<Item = &'a Server> {
        let (now, partition) = (self.cluster.now, self.partition);
        self.iterate_servers().filter(move |member| {
            partition.route.primary != Some(member.info.id)
                && partition
                    .get_report(now)
                    .is_some_and(|report| report.current.contains(&member.info.id))
                && member.can_take_role(now)
        })
    }

    /// Returns a member that has been missing for too long to wait for its rejoin.
    pub fn find_lost_member(self) -> Option<ServerId> {
        let Cluster { now, repair_delay, .. } = *self.cluster;
        let degraded_since = self.partition.degraded_since?;
        let report = self.partition.get_report(now)?;
        let is_stuck = |server: &Server| {
            now - degraded_since.max(server.load_advanced_at) > repair_delay * LAG_TIMEOUT_FACTOR
                && report.joining.is_empty()
        };
        // The primary must agree, so a planner that is cut off from a server does not replace it.
        let mut missing = report.route.replicas.iter().filter(|id| !report.current.contains(id));
        let is_lost = |id: &&ServerId| {
            let server = self.cluster.servers.get(id);
            server.is_none_or(|server| is_stuck(server) || server.is_lost(now, repair_delay))
        };
        missing.find(is_lost).copied()
    }

    /// Returns whether a member is lost, and its repair runs or has a possible target.
    pub fn is_repair_pending(self) -> bool {
        let Some(lost) = self.find_lost_member() else { return false };
        let is_target = |server: &Server| {
            server.mode != ServerMode::Absent
                && !server.is_down(self.cluster.now)
                && self.is_replacement_permitted(lost, server)
        };
        self.partition.placement.active_move.is_some()
            || self.cluster.servers.values().any(is_target)
            || self.iterate_targets_in_other_zones(lost).next().is_some()
    }

    pub fn find_draining_member(self) -> Option<ServerId> {
        Some(self.iterate_servers().find(|member| member.mode == ServerMode::Draining)?.info.id)
    }

    /// Returns whether the zone of `target` has room for a copy once `removed` is gone.
    pub fn is_zone_allowed(self, removed: ServerId, target: &Server) -> bool {
        let others = self.iterate_others(removed);
        others.filter(|member| member.info.zone == target.info.zone).count()
            < self.cluster.zone_limit
    }

    /// Returns the handover or the migration that makes `target` the primary.
    pub fn plan_primary_move(self, target: &Server, reason: MoveReason) -> PlannedMove {
        let is_member = self.partition.route.replicas.contains(&target.info.id);
        let removed = self.choose_removed_member(target).filter(|_| !is_member);
        PlannedMove { reason, removed, target: target.info.id }
    }

    /// Returns the member that `target` replaces to become the primary. Among those whose removal
    /// keeps the zone rule, it is one that is not caught up, else one in a zone above the limit,
    /// or else the primary.
    pub fn choose_removed_member(self, target: &Server) -> Option<ServerId> {
        let report = self.partition.get_report(self.cluster.now);
        self.partition.route.replicas.iter().copied().min_by_key(|&member| {
            let is_current = report.is_none_or(|report| report.current.contains(&member));
            let is_follower = self.partition.route.primary != Some(member);
            let server = self.cluster.servers.get(&member);
            let is_within_limit = server.is_none_or(|server| self.is_zone_allowed(member, server));
            (!self.is_zone_allowed(member, target), is_current, is_within_limit, is_follower)
        })
    }

    /// Returns the number of peers that `target` gains if it replaces `removed`.
    pub fn count_new_peers(self, removed: ServerId, target: &Server) -> usize {
        let others = self.iterate_others(removed);
        others.filter(|member| !target.totals.shared_counts.contains_key(&member.info.id)).count()
    }

    /// Returns whether `target` has no copy yet, and may be given one.
    pub fn can_add_server(self, target: &Server) -> bool {
        target.can_take_copy(self.cluster.now)
            && self.can_store_copy(target)
            && target.compute_data_share(self.partition.weight - BASE_WEIGHT)
                <= self.cluster.fill_limit
    }

    /// Returns whether `target` has no copy yet, and the capacity for one.
    fn can_store_copy(self, target: &Server) -> bool {
        target.has_capacity_for(self.partition)
            && !self.partition.route.replicas.contains(&target.info.id)
    }

    /// Returns whether `target` can have a link to the primary, and to each other member but `removed`.
    /// One end must accept it.
    pub fn can_connect_target(self, removed: ServerId, target: &Server) -> bool {
        let needs_link = |id| id != removed || self.partition.route.primary == Some(id);
        let mut peers = self.iterate_servers().filter(|member| needs_link(member.info.id));
        target.accepts_connections() || peers.all(Server::accepts_connections)
    }

    /// Returns a follower to take the role of a draining primary that may have no link to the only target
    /// for its copy, because it accepts no connection or such a copy has failed.
    pub fn choose_primary_for_drain(self) -> Option<ServerId> {
        let primary = self.cluster.servers.get(&self.partition.route.primary?)?;
        let is_link_doubtful = !primary.accepts_connections() || primary.has_failed_drain_move;
        if primary.mode != ServerMode::Draining || !is_link_doubtful {
            return None;
        }
        let candidates =
            self.iterate_role_candidates().filter(|member| member.accepts_connections());
        Some(candidates.min_by_key(|member| member.totals.preferred_count)?.info.id)
    }

    /// Returns whether `target` may replace `removed` now, in a paced copy.
    pub fn can_replace(self, removed: ServerId, target: &Server) -> bool {
        target.has_copy_capacity()
            && self.iterate_servers().all(Server::has_copy_capacity)
            && self.can_add_server(target)
            && self.is_zone_allowed(removed, target)
    }

    /// Like [`Self::choose_target`], for a member that is lost or draining. A server that accepts no
    /// connection, or is above the fill limit, takes the copy if no other one can.
    pub fn choose_required_target(self, removed: ServerId) -> Option<ServerId> {
        let Cluster { now, repair_delay, .. } = *self.cluster;
        let successor = self.find_successor(removed);
        if successor.is_some_and(|server| server.is_awaiting_address_check(now, repair_delay)) {
            return None;
        }
        self.choose_target(removed).or_else(|| {
            let candidates = (self.cluster.servers.values()).filter(|target| {
                target.can_take_required_copy(self.cluster.now)
                    && self.is_replacement_permitted(removed, target)
            });
            let can_start = self.iterate_servers().all(Server::has_copy_capacity)
                && !candidates.clone().any(|target| self.can_add_server(target));
            let idle = candidates.filter(|target| can_start && target.has_copy_capacity());
            Some(find_emptiest_server(idle)?.info.id)
        })
    }

    /// Like [`Self::choose_required_target`], for a member that is lost or full. If no permitted zone has room, the
    /// copy goes to another one.
    pub fn choose_urgent_target(self, removed: ServerId) -> Option<ServerId> {
        self.choose_required_target(removed).or_else(|| {
            let idle = self.iterate_targets_in_other_zones(removed).filter(|target| {
                target.has_copy_capacity() && self.iterate_servers().all(Server::has_copy_capacity)
            });
            Some(find_emptiest_server(idle)?.info.id)
        })
    }

    /// Iterates over the servers that could replace `removed` but for the zone rule, unless any server may without
    /// breaking it. One that has not reported yet, or is only busy, new or stopping, is worth the delay.
    fn iterate_targets_in_other_zones(self, removed: ServerId) -> impl Iterator<Item = &'a Server> {
        let (now, servers) = (self.cluster.now, self.cluster.servers.values());
        let has_permitted_target = servers.clone().any(|server| {
            server.mode == ServerMode::Active
                && !server.is_down(now)
                && (server.capacity.is_none() || self.is_replacement_permitted(removed, server))
        });
        servers.filter(move |target| {
            !has_permitted_target && target.can_take_copy(now) && self.can_store_copy(target)
        })
    }

    /// Returns why no server outside the partition can replace `lost`, if there is such a server.
    pub fn describe_blocked_repair(self, lost: ServerId) -> Option<&'static str> {
        let outsiders = self.cluster.servers.values().filter(|server| {
            server.mode == ServerMode::Active
                && server.capacity.is_some()
                && !server.is_down(self.cluster.now)
                && !self.partition.route.replicas.contains(&server.info.id)
        });
        outsiders.clone().next()?;
        let mut targets =
            outsiders.filter(|server| !server.is_out_of_memory() && self.can_store_copy(server));
        if targets.clone().next().is_none() {
            return Some("no other server has the memory and disk space for a copy");
        }
        (!targets.any(|target| self.is_zone_allowed(lost, target)))
            .then_some("no server in a permitted zone has the memory and disk space for a copy")
    }

    /// Returns a draining server to replace the member `lost`, if no active server can take the
    /// copy. The partition would otherwise stay at two copies.
    pub fn choose_draining_target(self, lost: ServerId) -> Option<ServerId> {
        let now = self.cluster.now;
        let mut outsiders = self.cluster.servers.values().filter(|server| {
            !server.is_down(now) && !self.partition.route.replicas.contains(&server.info.id)
        });
        // A server that has not reported yet, or is only busy, new or stopping, is worth the delay.
        let is_candidate = |server: &Server| {
            server.capacity.is_none() || self.is_replacement_permitted(lost, server)
        };
        if outsiders.clone().any(|server| server.mode == ServerMode::Active && is_candidate(server))
            || !self.iterate_others(lost).all(Server::has_copy_capacity)
        {
            return None;
        }
        let target = outsiders.find(|target| {
            target.mode == ServerMode::Draining
                && target.is_available(now)
                && target.has_copy_capacity()
                && self.is_replacement_permitted(lost, target)
        })?;
        Some(target.info.id)
    }

    /// Returns whether the capacity, the links and the zone of `target` let it replace `removed`.
    fn is_replacement_permitted(self, removed: ServerId, target: &Server) -> bool {
        !target.is_out_of_memory()
            && self.can_store_copy(target)
            && self.can_connect_target(removed, target)
            && self.is_zone_allowed(removed, target)
    }

    fn find_successor(self, removed: ServerId) -> Option<&'a Server> {
        self.cluster.servers.get(&self.cluster.servers.get(&removed)?.successor?)
    }

    /// Returns the best server to replace `removed`: its successor, else a light one, and if possible
    /// one that already shares partitions with the other members.
    pub fn choose_target(self, removed: ServerId) -> Option<ServerId> {
        if !self.iterate_servers().all(Server::has_copy_capacity) {
            return None;
        }
        let servers = &self.cluster.servers;
        if let Some(target) = self.find_successor(removed)
            && self.can_add_server(target)
            && self.is_zone_allowed(removed, target)
        {
            return target.has_copy_capacity().then_some(target.info.id);
        }
        let compute_cost = |target: &&Server| {
            let new_peer_count = self.count_new_peers(removed, target) as i64;
            target.totals.weight + new_peer_count * target.totals.weight / 16
        };
        let allowed = servers.values().filter(|target| self.can_replace(removed, target));
        allowed.min_by_key(compute_cost).map(|target| target.info.id)
    }
}

fn find_emptiest_server<'a>(servers: impl Iterator<Item = &'a Server>) -> Option<&'a Server> {
    servers.min_by(|first, second| {
        first.compute_data_share(0).total_cmp(&second.compute_data_share(0))
    })
}
