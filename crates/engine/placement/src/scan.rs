//! The background scan over the partitions: repair, drain, memory and evenness.
//!
//! Each step visits a bounded number of partitions, so no turn of the planner is long.

use std::collections::BTreeMap;
use std::time::Duration;

use stampede_protocol::admin::layout::{DEFAULT_SCATTER_WIDTH, compute_zone_limit};
use stampede_protocol::admin::status::MoveReason;
use stampede_protocol::control::{Command, CommandAction};
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::time::Timestamp;

use crate::balancer::would_add_load;
use crate::cluster::{BASE_WEIGHT, Cluster, Server};
use crate::members::Members;
use crate::moves::{MoveDriver, PlannedMove};
use crate::relief::{compute_fill_limit, needs_relief, plan_relief};
use crate::slow_servers::choose_substitute_primary;

/// The number of partitions that one step visits.
const PARTITIONS_PER_STEP: usize = 1024;
/// Once a whole pass has found nothing to do, a step is followed by this pause for each partition
/// and server that it has read.
const IDLE_DELAY_PER_ITEM: Duration = Duration::from_micros(200);
/// The number of moves and handovers that one step starts.
const MOVES_PER_STEP: usize = 48;
/// A prime above the partition count. Visiting in this stride spreads the moves over the workers.
const SCAN_STRIDE: usize = 40_507;
/// The number of light servers that one step considers as targets for evenness.
const RECEIVER_COUNT: usize = 16;
/// Evenness gives a server no new peer beyond this number.
const MAX_PEER_COUNT: usize = 2 * DEFAULT_SCATTER_WIDTH as usize;
/// No copy moves for balance until this long after the scan last saw a lost copy that a server can
/// take, which is more than one pass. Such moves would compete with the repairs for bandwidth and memory.
const REPAIR_PRIORITY_DURATION: Duration = Duration::from_secs(3);
/// A server must have been up for this long before primary roles return to it.
const STABLE_UPTIME: Duration = Duration::from_secs(1);
/// The time between two attempts to return the primary role of one partition.
const RETURN_INTERVAL: Duration = Duration::from_secs(5);
/// The same for taking it from a slow server, whose handovers can time out.
const SUBSTITUTION_INTERVAL: Duration = Duration::from_millis(750);
/// Evenness leaves a primary role for this long after it has changed, and all of them for this long
/// after the end of a load for which primaries have moved, which skews their counts.
const EVENNESS_DELAY: Duration = Duration::from_secs(60);
/// A load has ended once the request rate has fallen to this share of it.
const LOAD_END_FACTOR: f32 = 0.25;
/// Primary roles are spread once no copy has moved for evenness for this long, since copies take roles along.
const FILLING_DURATION: Duration = Duration::from_millis(600);

/// The averages over the servers that can take copies, for one step.
struct Shares {
    mean_request_rate: f32,
    /// The primaries per worker.
    mean_primary_share: f32,
    /// The servers that are furthest below their even weights, if any server is far from its own.
    receivers: Vec<ServerId>,
}

/// The position and the timers of the scan.
#[derive(Default)]
pub(crate) struct Scanner {
    /// The index of the partition that was visited last.
    index: usize,
    next_step_at: Timestamp,
    /// The number of partitions that were visited since a move was last started.
    idle_visit_count: usize,
    /// The number of partitions that were visited beside a full server since a large copy last left one.
    /// Smaller copies leave only after a whole pass, because they need more moves.
    relief_visit_count: usize,
    /// Until this time, repairs are taken to be pending.
    repairing_until: Timestamp,
    /// The mean request rate of a partition at the last move for load, unless that load has ended or copies
    /// have moved for evenness since.
    balanced_request_rate: Option<f32>,
    /// No primary role is spread before this time.
    next_spreading_at: Timestamp,
}

impl Scanner {
    /// Ends the pause that follows a pass with nothing to do.
    pub fn resume_scan(&mut self) {
        self.next_step_at = Timestamp::default();
        self.idle_visit_count = 0;
    }

    pub fn record_move_for_load(&mut self, cluster: &Cluster) {
        self.next_spreading_at = cluster.now + EVENNESS_DELAY;
        self.balanced_request_rate = Some(compute_mean_request_rate(cluster));
    }

    /// Visits the next partitions, if that is due, and starts the moves that they need.
    pub fn run_step(&mut self, cluster: &mut Cluster, moves: &mut MoveDriver) {
        if cluster.now < self.next_step_at {
            return;
        }
        cluster.update_zone_limit();
        cluster.fill_limit = compute_fill_limit(cluster);
        let shares = compute_shares(cluster);
        // Otherwise evenness and the balancer would undo each other's moves every minute.
        self.balanced_request_rate.take_if(|_| self.next_spreading_at <= cluster.now);
        if self
            .balanced_request_rate
            .is_some_and(|rate| shares.mean_request_rate > rate * LOAD_END_FACTOR)
        {
            self.next_spreading_at = cluster.now + EVENNESS_DELAY;
        }
        let partition_count = cluster.partitions.len();
        if !cluster
            .servers
            .values()
            .any(|server| server.is_out_of_memory() || needs_relief(cluster, server))
        {
            self.relief_visit_count = 0;
        }
        let mut move_count = 0;
        let visit_count = PARTITIONS_PER_STEP.min(partition_count);
        for _ in 0..visit_count {
            self.index = (self.index + SCAN_STRIDE) % partition_count;
            self.relief_visit_count += 1;
            let id = PartitionId::from_index(self.index);
            move_count += usize::from(self.visit_partition(cluster, moves, id, &shares));
            if move_count == MOVES_PER_STEP {
                break;
            }
        }
        self.idle_visit_count =
            if move_count == 0 { self.idle_visit_count + visit_count } else { 0 };
        if self.idle_visit_count >= partition_count {
            let item_count = visit_count + cluster.servers.len();
            self.next_step_at = cluster.now + IDLE_DELAY_PER_ITEM * item_count as u32;
        }
    }

    /// Starts at most one move or handover of `id`, and returns whether it did.
    fn visit_partition(
        &mut self,
        cluster: &mut Cluster,
        moves: &mut MoveDriver,
        id: PartitionId,
        shares: &Shares,
    ) -> bool {
        let (now, partition) = (cluster.now, cluster.get_partition(id));
        let Some(report) = partition.get_report(now) else { return false };
        if Members::new(cluster, id).is_repair_pending() {
            self.repairing_until = now + REPAIR_PRIORITY_DURATION;
        }
        if let Some(active_move) = &partition.placement.active_move {
            self.record_copy(active_move.reason, now);
            return false;
        }
        if !report.is_settled {
            return false;
        }
        let is_optional_move_allowed = !cluster.record.is_balancing_paused
            && self.repairing_until <= now
            && report.current.len() == REPLICA_COUNT
            && partition.cooldown_until <= now;
        // Evenness counts partitions, so it leaves those with unusual traffic to the load balancer.
        let is_cold = id != PartitionId::SYSTEM
            && partition.load.request_rate <= 100.0 + 4.0 * shares.mean_request_rate;
        cluster.adopt_primary_if_needed(id);

        // The copy would fail again under this primary. It starts at the next visit even if the handover fails.
        if Members::new(cluster, id).choose_primary_for_drain().is_some()
            && compute_time_since_handover(cluster, id) >= RETURN_INTERVAL
            && correct_primary_role(cluster, moves, id)
        {
            return true;
        }
        let members = Members::new(cluster, id);
        let mut replacement =
            plan_required_replacement(members).or_else(|| plan_pinned_copy(members));
        if replacement.is_none() && is_optional_move_allowed {
            replacement =
                (self.plan_relief_by_size(members)).or_else(|| plan_zone_correction(members));
        }
        if replacement.is_none() && is_optional_move_allowed && is_cold {
            replacement = plan_even_copy(members, shares);
            if replacement.is_none() && self.next_spreading_at <= now {
                spread_preferred_primary(cluster, id, shares);
            }
        }
        let Some(replacement) = replacement else {
            return correct_primary_role(cluster, moves, id);
        };
        self.record_copy(replacement.reason, now);
        moves.start_move(cluster, id, replacement);
        true
    }

    /// Plans the relief of a full server, with its larger copies for as long as any of them can leave.
    fn plan_relief_by_size(&mut self, members: Members) -> Option<PlannedMove> {
        let byte_count = members.partition.weight - BASE_WEIGHT;
        let is_large = |source: &Server| {
            byte_count * source.totals.replica_count >= source.count_intended_bytes()
        };
        if let Some(step) = plan_relief(members, is_large) {
            self.relief_visit_count = 0;
            return Some(step);
        }
        let is_pass_complete = self.relief_visit_count > members.cluster.partitions.len();
        plan_relief(members, |source| is_pass_complete && !is_large(source))
    }

    fn record_copy(&mut self, reason: MoveReason, now: Timestamp) {
        if reason == MoveReason::Rebalance {
            self.balanced_request_rate = None;
            self.next_spreading_at = self.next_spreading_at.max(now + FILLING_DURATION);
        }
    }
}

fn compute_mean_request_rate(cluster: &Cluster) -> f32 {
    let running = cluster.servers.values().filter(|server| !server.is_down(cluster.now));
    let rates = running.flat_map(|server| &server.workers).map(|worker| worker.request_rate);
    rates.sum::<f32>() / cluster.partitions.len() as f32
}

fn compute_shares(cluster: &mut Cluster) -> Shares {
    let Cluster { now, fill_limit, .. } = *cluster;
    let mean_request_rate = compute_mean_request_rate(cluster);
    // Otherwise the first of several new servers would take the shares of all, and pass them on.
    let is_joining =
        |server: &&Server| server.totals.replica_count == 0 && now < server.avoided_until;
    let sharing =
        cluster.servers.values().filter(|server| server.can_take_copy(now) || is_joining(server));
    let worker_counts: Vec<_> =
        sharing.clone().map(|server| f32::from(server.info.worker_count)).collect();
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    sharing.for_each(|server| zones.entry(&server.info.zone).or_default().push(server.info.id));
    let zones = zones.into_values().collect();
    set_even_weights(cluster, zones);
    let servers = cluster.servers.values_mut();
    let mut usable: Vec<_> = servers.filter(|server| server.can_take_copy(now)).collect();
    let total_weight: i64 = usable.iter().map(|server| server.totals.weight).sum();
    let copy_count = usable.iter().map(|server| server.totals.replica_count).sum::<i64>();
    let copy_weight = total_weight / copy_count.max(1);
    let mut is_uneven = false;
    for server in &mut usable {
        // Filling starts well below the even weight and continues up to it.
        let (weight, even_weight) = (server.totals.weight, server.even_weight);
        let tolerance = if server.is_filling { 0 } else { even_weight / 10 + 2 * copy_weight };
        server.is_filling = weight == 0 || weight < even_weight - tolerance;
        is_uneven |= server.is_filling || is_overfilled(server);
    }
    usable.retain(|server| {
        is_uneven
            && server.compute_data_share(0) < fill_limit
            && server.has_copy_capacity()
            && !server.is_saturated()
    });
    usable.sort_by_key(|server| server.totals.weight - server.even_weight);
    Shares {
        mean_request_rate,
        mean_primary_share: cluster.partitions.len() as f32 / worker_counts.iter().sum::<f32>(),
        receivers: usable.iter().take(RECEIVER_COUNT).map(|server| server.info.id).collect(),
    }
}

/// Divides the weight of the servers of `zones` among them, up to the zone limit for each zone.
fn set_even_weights(cluster: &mut Cluster, mut zones: Vec<Vec<ServerId>>) {
    let weights = zones.iter().flatten().map(|id| cluster.servers[id].totals.weight);
    let (mut server_count, mut weight) = (weights.clone().count() as i64, weights.sum::<i64>());
    let mean_weight = weight / server_count.max(1);
    cluster.servers.values_mut().for_each(|server| server.even_weight = mean_weight);
    let max_zone_weight = weight * compute_zone_limit(zones.len()) as i64 / REPLICA_COUNT as i64;
    zones.sort_by_key(Vec::len);
    for zone in zones.iter().rev() {
        let zone_size = zone.len() as i64;
        let even_weight = (weight / server_count).min(max_zone_weight / zone_size);
        zone.iter().for_each(|&id| cluster.get_server_mut(id).even_weight = even_weight);
        weight -= even_weight * zone_size;
        server_count -= zone_size;
    }
}

fn create_replacement(reason: MoveReason, removed: ServerId, target: ServerId) -> PlannedMove {
    PlannedMove { reason, removed: Some(removed), target }
}

fn plan_required_replacement(members: Members) -> Option<PlannedMove> {
    if let Some(lost) = members.find_lost_member() {
        return Some(create_replacement(
            MoveReason::Repair,
            lost,
            members.choose_urgent_target(lost).or_else(|| members.choose_draining_target(lost))?,
        ));
    }
    let removed = members.find_draining_member()?;
    // Removing one of only two caught-up members would put the partition at risk.
    let current = &members.partition.get_report(members.cluster.now)?.current;
    if !members.iterate_others(removed).all(|member| current.contains(&member.info.id)) {
        return None;
    }
    Some(create_replacement(MoveReason::Drain, removed, members.choose_required_target(removed)?))
}

/// Returns a copy to the server of a pin, from which a repair has taken it.
fn plan_pinned_copy(members: Members) -> Option<PlannedMove> {
    let Members { cluster, partition } = members;
    let pinned = partition.placement.preferred_primary.filter(|_| partition.placement.is_pinned)?;
    let target = cluster.servers.get(&pinned)?;
    let removed = members.choose_removed_member(target)?;
    // A member that is not current would be replaced first, even if it is the only one in its zone.
    let is_ready = partition.get_report(cluster.now)?.current.len() == REPLICA_COUNT
        && partition.cooldown_until <= cluster.now
        && cluster.now - target.up_since >= STABLE_UPTIME
        && members.can_replace(removed, target);
    is_ready.then(|| create_replacement(MoveReason::Rebalance, removed, pinned))
}

/// Moves a copy out of a zone that got too many while another zone was lost.
fn plan_zone_correction(members: Members) -> Option<PlannedMove> {
    if members.cluster.zone_limit == REPLICA_COUNT {
        return None;
    }
    let crowded =
        members.iterate_movable().filter(|member| !members.is_zone_allowed(member.info.id, member));
    let removed = crowded.max_by_key(|member| member.totals.weight)?.info.id;
    Some(create_replacement(MoveReason::Rebalance, removed, members.choose_target(removed)?))
}

/// Every such move narrows the gap between two servers, so a sequence of them ends.
fn plan_even_copy(members: Members, shares: &Shares) -> Option<PlannedMove> {
    let Members { cluster, partition } = members;
    let choose_source = |target: &Server| {
        let min_gap = partition.weight * 3 / 2 + target.even_weight / 50;
        let is_suitable = |source: &&Server| {
            let removed = source.info.id;
            let is_within_peer_limit = || {
                target.totals.shared_counts.len() <= MAX_PEER_COUNT
                    || members.count_new_peers(removed, target) == 0
            };
            // Such a source would fetch another copy for each that it passes on.
            let is_source_filling = source.is_filling && source.totals.copy_count > 0;
            source.totals.weight - target.totals.weight > min_gap
                && !is_source_filling
                && target.totals.weight < target.even_weight
                && (target.is_filling || is_overfilled(source))
                && (partition.route.primary != Some(removed)
                    || !target.slowness.is_slow()
                        && is_role_spread(members, source, target, shares))
                && members.can_replace(removed, target)
                && is_within_peer_limit()
        };
        members.iterate_movable().filter(is_suitable).max_by_key(|source| source.totals.weight)
    };
    // Filling the lightest keeps one new server from receiving copies that it must pass on to another.
    let receivers = shares.receivers.iter().map(|target| &cluster.servers[target]);
    let pairs = receivers.filter_map(|target| Some((choose_source(target)?, target)));
    let (source, target) = pairs.min_by_key(|(_, target)| target.totals.weight)?;
    Some(create_replacement(MoveReason::Rebalance, source.info.id, target.info.id))
}

/// Returns whether evenness would move the primary role from `source` to `target`, which is below
/// its share and then still has clearly fewer primaries per worker.
fn is_role_spread(members: Members, source: &Server, target: &Server, shares: &Shares) -> bool {
    compute_primary_share(target, 0) < shares.mean_primary_share
        && compute_primary_share(target, 1) <= 0.97 * compute_primary_share(source, -1)
        && !members.partition.has_new_primary(EVENNESS_DELAY, members.cluster.now)
}

/// Returns the primaries per worker of `server`, once their number has changed by `change`.
fn compute_primary_share(server: &Server, change: i64) -> f32 {
    (server.totals.preferred_count + change) as f32 / f32::from(server.info.worker_count)
}

fn spread_preferred_primary(cluster: &mut Cluster, id: PartitionId, shares: &Shares) {
    let members = Members::new(cluster, id);
    let placement = &members.partition.placement;
    let preferred = placement.preferred_primary.and_then(|server| cluster.servers.get(&server));
    let Some(source) = preferred.filter(|_| !placement.is_manual && !placement.is_pinned) else {
        return;
    };
    let lighter = members.iterate_others(source.info.id).filter(|member| {
        is_role_spread(members, source, member, shares)
            && member.can_take_role(cluster.now)
            && !member.is_saturated()
            && !would_add_load(cluster, id, source, member)
    });
    let lightest =
        lighter.min_by(|a, b| compute_primary_share(a, 1).total_cmp(&compute_primary_share(b, 1)));
    if let Some(target) = lightest.map(|member| member.info.id) {
        cluster
            .update_partition(id, |partition| partition.placement.preferred_primary = Some(target));
    }
}

/// Asks the primary of `id` to hand over to the preferred one, or if it is demoted to a
/// substitute. Returns whether it did.
fn correct_primary_role(cluster: &mut Cluster, moves: &mut MoveDriver, id: PartitionId) -> bool {
    let partition = cluster.get_partition(id);
    // A new planner forgets how long each server has been down, so it does not move needlessly.
    let is_optional = cluster.record.is_balancing_paused || id == PartitionId::SYSTEM;
    let drain_primary = Members::new(cluster, id).choose_primary_for_drain();
    if is_optional && !partition.placement.is_pinned && drain_primary.is_none() {
        return false;
    }
    let route_version = partition.route.version;
    let elapsed = compute_time_since_handover(cluster, id);
    let returning = find_returning_primary(cluster, id).filter(|_| elapsed >= RETURN_INTERVAL);
    let choose_substitute = || {
        (elapsed >= SUBSTITUTION_INTERVAL)
            .then(|| drain_primary.or_else(|| choose_substitute_primary(cluster, id)))?
    };
    let Some(target) = returning.or_else(choose_substitute) else { return false };
    tracing::debug!(partition = %id, %target, is_returning = returning.is_some(), "handover requested");
    let action = CommandAction::HandOver(target);
    cluster.partitions[id.to_index()].handover_requested_at = Some(cluster.now);
    moves.send_command(cluster, id, Command { move_id: None, route_version, action });
    true
}

/// Returns the time since the scan last asked for a handover of `id`.
fn compute_time_since_handover(cluster: &Cluster, id: PartitionId) -> Duration {
    cluster.get_partition(id).handover_requested_at.map_or(Duration::MAX, |time| cluster.now - time)
}

/// Returns the preferred primary of `id`, if it lacks the role and is ready to take it.
fn find_returning_primary(cluster: &Cluster, id: PartitionId) -> Option<ServerId> {
    let (now, partition) = (cluster.now, cluster.get_partition(id));
    let placement = &partition.placement;
    let preferred =
        placement.preferred_primary.filter(|&id| partition.route.primary != Some(id))?;
    let server = cluster.servers.get(&preferred)?;
    let is_ready = server.is_usable(now)
        && now - server.up_since >= STABLE_UPTIME
        && (placement.is_pinned || !server.is_saturated() && !server.slowness.is_slow())
        && partition.get_report(now)?.current.contains(&preferred);
    is_ready.then_some(preferred)
}

/// Returns whether `server` is above its even weight by a fifth plus three of its copies.
fn is_overfilled(server: &Server) -> bool {
    let copy_weight = server.totals.weight / server.totals.replica_count.max(1);
    server.totals.weight > server.even_weight + server.even_weight / 5 + 3 * copy_weight
}
