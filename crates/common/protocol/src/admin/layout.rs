//! The initial placement of a cluster, as a pure function of its servers.
//!
//! Servers are first grouped into copysets of three, which bounds the number of peers of each
//! server. Partitions then take their primaries in rotation, so every block of consecutive
//! partitions, and therefore every worker, has an even share. Within one block a server uses one
//! copyset, so that a worker replicates with two peers and its batches are large.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::admin::ClusterPlan;
use crate::cluster_version::{ClusterVersion, VersionRange};
use crate::handshake::{Durability, ServerIdentity};
use crate::id::{ClusterId, PartitionId, ServerId};
use crate::limits::{MAX_PARTITION_COUNT, REPLICA_COUNT};
use crate::routing::ClusterInfo;

/// The largest default number of servers that each server shares partitions with. A failover then
/// adds 8% to the load of each.
pub const DEFAULT_SCATTER_WIDTH: u16 = 12;
/// The smallest default. A failover then adds 25% to the load of each peer.
const MIN_AUTOMATIC_SCATTER_WIDTH: u16 = 4;
/// As a scatter width, selects two peers for each worker, from 4 to [`DEFAULT_SCATTER_WIDTH`] in all.
pub const AUTOMATIC_SCATTER_WIDTH: u16 = 0;

/// The servers or the parameters cannot form a cluster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// There are fewer servers than copies.
    #[error("a cluster needs at least {REPLICA_COUNT} servers, but {0} were given")]
    TooFewServers(usize),
    /// The partition count is out of range.
    #[error("partition count {0} is outside the range 1 to {MAX_PARTITION_COUNT}")]
    InvalidPartitionCount(u16),
    /// The scatter width is below that of one copyset.
    #[error("scatter width {0} is below the minimum of 2")]
    InvalidScatterWidth(u16),
    /// Two servers have the same id.
    #[error("the servers at {1} and {2} both have id {0}")]
    DuplicateServerId(ServerId, String, String),
    /// Two servers have different durability settings.
    #[error("server {0} has --durability {1}, but server {2} has --durability {3}")]
    MixedDurability(ServerId, Durability, ServerId, Durability),
    /// The releases of two servers have no cluster version in common.
    #[error("server {0} supports cluster version {1}, but server {2} supports {3}")]
    MixedReleases(ServerId, VersionRange, ServerId, VersionRange),
    /// A server already holds a cluster.
    #[error("server {0} at {1} already belongs to cluster {2}; a cluster is created only once")]
    AlreadyInitialized(ServerId, String, ClusterId),
}

/// Places the partitions of `cluster` on `servers`, none of which may belong to a cluster yet.
///
/// Each server shares partitions with about `scatter_width` others. Send the plan to every server
/// in a [`ServerRequest::Initialize`](crate::admin::ServerRequest::Initialize).
pub fn plan_cluster(
    cluster: ClusterInfo,
    servers: &[ServerIdentity],
    scatter_width: u16,
) -> Result<ClusterPlan, PlanError> {
    let mut servers: Vec<_> = servers.iter().collect();
    servers.sort_by_key(|server| server.info.id);
    let worker_count = servers.iter().map(|server| server.info.worker_count).min().unwrap_or(1);
    let scatter_width = match scatter_width {
        AUTOMATIC_SCATTER_WIDTH => {
            worker_count.saturating_mul(2).clamp(MIN_AUTOMATIC_SCATTER_WIDTH, DEFAULT_SCATTER_WIDTH)
        }
        width => width,
    };
    validate_parameters(cluster, &servers, scatter_width)?;
    let zones: Vec<_> = servers.iter().map(|server| server.info.zone.as_str()).collect();
    // A server has no use for more peers than the cluster, or its share of the partitions, offers.
    let copy_count = (REPLICA_COUNT * usize::from(cluster.partition_count)).div_ceil(zones.len());
    let max_width = 2 * zones.len().min(copy_count.max(REPLICA_COUNT));
    let copyset_count = max_width.min(scatter_width.into()).div_ceil(REPLICA_COUNT - 1);
    let copysets = build_copysets(&zones, copyset_count);
    // With fewer partitions, a block would leave most copysets unused.
    let has_blocks = usize::from(cluster.partition_count) >= servers.len() * copyset_count;
    let block_count = worker_count.max(copyset_count as u16);
    let select_copyset = |partition| {
        let block_index = compute_default_owner(partition, cluster.partition_count, block_count);
        has_blocks.then(|| usize::from(block_index) * copyset_count / usize::from(block_count))
    };
    let replicas =
        assign_partitions(&copysets, servers.len(), cluster.partition_count, select_copyset);
    Ok(ClusterPlan {
        cluster,
        replicas: replicas.iter().map(|set| set.map(|index| servers[index].info.id)).collect(),
        servers: servers.iter().map(|server| (server.info.clone(), server.incarnation)).collect(),
        cluster_version: find_common_version(&servers)?,
        is_awaiting_restore: false,
    })
}

/// Returns the highest cluster version that all `servers` support.
fn find_common_version(servers: &[&ServerIdentity]) -> Result<ClusterVersion, PlanError> {
    let ranges = || servers.iter().map(|server| (server.info.id, server.versions.supported));
    let (oldest_id, oldest) = ranges().min_by_key(|(_, range)| range.max).unwrap_or_default();
    match ranges().find(|(_, range)| range.min > oldest.max) {
        Some((id, range)) => Err(PlanError::MixedReleases(oldest_id, oldest, id, range)),
        None => Ok(oldest.max),
    }
}

/// Returns the worker whose block contains `partition`, on a server with `worker_count` workers.
pub fn compute_default_owner(
    partition: PartitionId,
    partition_count: u16,
    worker_count: u16,
) -> u16 {
    let position = if partition == PartitionId::SYSTEM { 0 } else { u32::from(partition.0) };
    (position * u32::from(worker_count) / u32::from(partition_count)) as u16
}

/// Returns the largest number of copies of one partition that a zone may hold.
pub fn compute_zone_limit(zone_count: usize) -> usize {
    REPLICA_COUNT.div_ceil(zone_count.max(1))
}

fn validate_parameters(
    cluster: ClusterInfo,
    sorted_servers: &[&ServerIdentity],
    scatter_width: u16,
) -> Result<(), PlanError> {
    for ServerIdentity { info, cluster, .. } in sorted_servers {
        if let Some(existing) = cluster {
            return Err(PlanError::AlreadyInitialized(info.id, info.address.clone(), existing.id));
        }
    }
    for pair in sorted_servers.windows(2) {
        let (first, second) = (&pair[0].info, &pair[1].info);
        if first.id == second.id {
            let (first_address, second_address) = (first.address.clone(), second.address.clone());
            return Err(PlanError::DuplicateServerId(first.id, first_address, second_address));
        }
        let [first_value, second_value] = [pair[0].durability, pair[1].durability];
        if first_value != second_value {
            return Err(PlanError::MixedDurability(first.id, first_value, second.id, second_value));
        }
    }
    if sorted_servers.len() < REPLICA_COUNT {
        return Err(PlanError::TooFewServers(sorted_servers.len()));
    }
    if !(1..=MAX_PARTITION_COUNT).contains(&cluster.partition_count) {
        return Err(PlanError::InvalidPartitionCount(cluster.partition_count));
    }
    if scatter_width < 2 {
        return Err(PlanError::InvalidScatterWidth(scatter_width));
    }
    Ok(())
}

/// Three indexes into the sorted server list.
type Copyset = [usize; REPLICA_COUNT];

/// Adds copysets until each server is in `required_count` of them.
fn build_copysets(zones: &[&str], required_count: usize) -> Vec<Copyset> {
    let zone_limit = compute_zone_limit(BTreeSet::from_iter(zones).len());
    let mut peers = vec![Vec::new(); zones.len()];
    let mut copysets = Vec::new();
    while peers.iter().any(|peers| peers.len() < required_count * REPLICA_COUNT) {
        let mut copyset = Copyset::default();
        for position in 0..REPLICA_COUNT {
            let chosen = &copyset[..position];
            let is_allowed = |&server: &usize| {
                let same_zone = chosen.iter().filter(|&&other| zones[other] == zones[server]);
                !chosen.contains(&server) && same_zone.count() < zone_limit
            };
            let compute_cost = |&server: &usize| {
                let repeated = peers[server].iter().filter(|peer| chosen.contains(peer)).count();
                // A pseudo-random tie-break keeps the copysets from forming disconnected groups.
                let hash = xxh3_64_with_seed(&(server as u32).to_le_bytes(), copysets.len() as u64);
                (peers[server].len(), repeated, hash)
            };
            let server = (0..zones.len()).filter(is_allowed).min_by_key(compute_cost);
            copyset[position] = server.expect("the zone limit admits three of three servers");
        }
        for server in copyset {
            peers[server].extend(copyset);
        }
        copysets.push(copyset);
    }
    copysets
}

/// Gives each partition the next primary in rotation, and that server's least loaded copyset.
/// If `select_copyset` returns the index of one of the server's copysets, it takes that one instead.
fn assign_partitions(
    copysets: &[Copyset],
    server_count: usize,
    partition_count: u16,
    select_copyset: impl Fn(PartitionId) -> Option<usize>,
) -> Vec<Copyset> {
    // For each server, its choices of followers, in both campaign orders, with their use counts.
    let mut choices = vec![Vec::new(); server_count];
    for &[first, second, third] in copysets {
        for [primary, left, right] in
            [[first, second, third], [second, third, first], [third, first, second]]
        {
            choices[primary].extend([([left, right], 0), ([right, left], 0)]);
        }
    }
    let mut follower_counts = vec![0_u64; server_count];
    let assign_partition = |index: usize| {
        let primary = index % server_count;
        let compute_cost = |(followers, use_count): &&mut ([usize; 2], u32)| {
            (
                followers.iter().map(|&follower| follower_counts[follower].pow(2)).sum::<u64>(),
                *use_count,
            )
        };
        let allowed = match select_copyset(PartitionId::from_index(index)) {
            Some(copyset_index) => &mut choices[primary][2 * copyset_index..][..2],
            None => &mut choices[primary][..],
        };
        let ([second, third], use_count) =
            allowed.iter_mut().min_by_key(compute_cost).expect("a server has a copyset");
        *use_count += 1;
        follower_counts[*second] += 1;
        follower_counts[*third] += 1;
        [primary, *second, *third]
    };
    let mut replicas: Vec<_> = (0..=usize::from(partition_count)).map(assign_partition).collect();
    level_followers(&mut replicas, &choices, &mut follower_counts);
    replicas
}

/// Moves partitions to other `choices` of their primaries while that brings a server's number of
/// followers nearer to the mean. It tolerates 3%, because each move may give a worker more peers.
fn level_followers(
    replicas: &mut [Copyset],
    choices: &[Vec<([usize; 2], u32)>],
    follower_counts: &mut [u64],
) {
    let mean_count = follower_counts.iter().sum::<u64>() / follower_counts.len() as u64;
    let compute_penalty =
        |count: u64| count.abs_diff(mean_count).saturating_sub(1 + mean_count / 30).pow(2) as i64;
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) {
        for [primary, followers @ ..] in replicas.iter_mut().rev() {
            followers.iter().for_each(|&follower| follower_counts[follower] -= 1);
            let compute_cost = |followers: &[usize; 2]| -> i64 {
                let counts = followers.iter().map(|&follower| follower_counts[follower]);
                counts.map(|count| compute_penalty(count + 1) - compute_penalty(count)).sum()
            };
            let best =
                choices[*primary].iter().map(|&(followers, _)| followers).min_by_key(compute_cost);
            if let Some(best) = best.filter(|best| compute_cost(best) < compute_cost(followers)) {
                *followers = best;
                has_moved = true;
            }
            followers.iter().for_each(|&follower| follower_counts[follower] += 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::id::Incarnation;
    use crate::routing::ServerInfo;

    use super::*;

    const CLUSTER: ClusterInfo = ClusterInfo { id: ClusterId(7), partition_count: 4096 };

    fn create_servers(server_count: u32, zone_count: u32) -> Vec<ServerIdentity> {
        let create_server = |id| ServerIdentity {
            versions: Default::default(),
            clock: None,
            info: ServerInfo {
                id: ServerId(id),
                address: format!("server-{id}:1"),
                http_address: String::new(),
                zone: (id % zone_count).to_string(),
                worker_count: 4,
            },
            incarnation: Incarnation(1),
            cluster: None,
            durability: Durability::Disk,
        };
        (0..server_count).map(create_server).collect()
    }

    fn compute_spread(servers: impl Iterator<Item = ServerId>, server_count: u32) -> (u32, u32) {
        let mut counts = vec![0; server_count as usize];
        servers.for_each(|server| counts[server.0 as usize] += 1);
        (*counts.iter().min().unwrap(), *counts.iter().max().unwrap())
    }

    #[test]
    fn copies_are_on_distinct_servers_and_span_the_zones() {
        for (server_count, zone_count) in [(3, 1), (3, 2), (4, 3), (5, 2), (7, 5), (64, 3)] {
            let plan = plan_cluster(CLUSTER, &create_servers(server_count, zone_count), 12);
            for replicas in plan.unwrap().replicas {
                assert_eq!(BTreeSet::from(replicas).len(), 3);
                let zones = BTreeSet::from(replicas.map(|server| server.0 % zone_count));
                assert_eq!(zones.len(), zone_count.min(3) as usize);
            }
        }
    }

    #[test]
    fn primaries_are_even_per_worker_and_copies_are_even_per_server() {
        for (server_count, zone_count) in [(3, 3), (4, 1), (5, 1), (6, 3), (64, 3), (1000, 3)] {
            let plan = plan_cluster(CLUSTER, &create_servers(server_count, zone_count), 12);
            let replicas = &plan.unwrap().replicas[1..];
            for block in replicas.chunks(replicas.len() / 4) {
                let (min, max) = compute_spread(block.iter().map(|set| set[0]), server_count);
                assert!(max - min <= 1, "{server_count} servers: {min} to {max} primaries");
            }
            let (min, max) = compute_spread(replicas.iter().flatten().copied(), server_count);
            assert!(max - min <= 5 + max / 20, "{server_count} servers: {min} to {max} copies");
        }
    }

    #[test]
    fn peer_count_is_bounded_by_the_scatter_width() {
        for scatter_width in [2, 6, 12, 24] {
            let plan = plan_cluster(CLUSTER, &create_servers(200, 3), scatter_width).unwrap();
            for (info, _) in &plan.servers {
                let shared = plan.replicas.iter().filter(|replicas| replicas.contains(&info.id));
                let peer_count = BTreeSet::from_iter(shared.flatten()).len() - 1;
                assert!(peer_count <= usize::from(scatter_width) + 2, "{peer_count} peers");
            }
        }
    }

    #[test]
    fn worker_replicates_with_two_or_three_peers_by_default() {
        for (server_count, zone_count) in [(4, 1), (16, 1), (63, 3), (64, 1), (64, 3), (1000, 3)] {
            let servers = create_servers(server_count, zone_count);
            let plan = plan_cluster(CLUSTER, &servers, AUTOMATIC_SCATTER_WIDTH).unwrap();
            let mut links = BTreeSet::new();
            for (index, &[primary, second, third]) in plan.replicas.iter().enumerate() {
                let owner = compute_default_owner(
                    PartitionId::from_index(index),
                    CLUSTER.partition_count,
                    4,
                );
                links.extend(
                    [second, third]
                        .map(|follower| (owner, primary.min(follower), primary.max(follower))),
                );
            }
            let mean_peer_count = 2.0 * links.len() as f64 / f64::from(4 * server_count);
            let (min, max) = compute_spread(plan.replicas.iter().flatten().copied(), server_count);
            assert!(mean_peer_count < 3.5, "{server_count} servers: {mean_peer_count} peers");
            assert!(max - min <= 5 + max / 20, "{server_count} servers: {min} to {max} copies");
        }
    }

    #[test]
    fn invalid_server_lists_are_rejected() {
        let plan_servers = |servers: &[_]| plan_cluster(CLUSTER, servers, 12).unwrap_err();
        let mut servers = create_servers(3, 1);
        assert_eq!(plan_servers(&servers[..2]), PlanError::TooFewServers(2));
        servers[2].durability = Durability::Memory;
        assert!(matches!(plan_servers(&servers), PlanError::MixedDurability(..)));
        servers[1].info.id = ServerId(2);
        assert!(matches!(plan_servers(&servers), PlanError::DuplicateServerId(ServerId(2), ..)));
        servers[0].cluster = Some(CLUSTER);
        assert!(matches!(plan_servers(&servers), PlanError::AlreadyInitialized(ServerId(0), ..)));
    }
}
