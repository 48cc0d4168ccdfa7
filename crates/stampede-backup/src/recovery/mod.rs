//! Forced recovery of the partitions that cannot elect a primary (R7).
//!
//! It addresses replicas directly, so it works while the planner is unavailable too.

mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use stampede_client::{Client, Target};
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::Error;
use stampede_protocol::id::{ClientGeneration, PartitionId, ServerId};
use stampede_protocol::recovery::{ReplicaRequest, ReplicaStatus};
use stampede_protocol::routing::RoutingTable;
use tokio::time::Instant;

pub use self::plan::{Continuation, PartitionPlan, Remedy, plan_partition};
use crate::cluster::{
    REQUEST_CONCURRENCY, advance_server_generations, call_replica, end_uncertain_generations,
    inspect_replica, wait_until,
};
use crate::error::create_unavailable_error;
use crate::file::get_unix_time;
use crate::{BackupError, ReportProgress};

const ELECTION_TIMEOUT: Duration = Duration::from_secs(20);
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(600);

/// The state of a cluster, as far as its reachable servers know it.
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryPlan {
    /// The number of partitions, the system partition included.
    pub partition_count: usize,
    /// The known servers that do not answer.
    pub unreachable_servers: Vec<ServerId>,
    /// The partitions without a primary.
    pub partitions: Vec<PartitionPlan>,
}

impl RecoveryPlan {
    /// Iterates over the data partitions that have a primary, or can elect one themselves.
    pub fn iterate_intact_partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        let blocked = self.partitions.iter().filter(|plan| plan.remedy != Remedy::Wait);
        let blocked: BTreeSet<_> =
            blocked.map(|plan| plan.partition).chain([PartitionId::SYSTEM]).collect();
        (0..self.partition_count)
            .map(PartitionId::from_index)
            .filter(move |partition| !blocked.contains(partition))
    }
}

/// Inspects the replicas of all partitions. It changes nothing.
pub async fn plan_recovery(
    client: &Client,
    report: ReportProgress<'_>,
) -> Result<RecoveryPlan, BackupError> {
    let routing = &client.get_routing().await?;
    let partition_count = routing.routes.len();
    if partition_count == 0 {
        return Err(create_unavailable_error("the server has not joined a cluster").into());
    }
    let all_servers = routing.servers.keys().copied();
    let reachable = inspect_replicas(client, PartitionId::SYSTEM, all_servers.clone()).await;
    let mut unreachable_servers: BTreeSet<_> =
        all_servers.filter(|server| !reachable.contains_key(server)).collect();
    let reachable_servers = &Vec::from_iter(reachable.into_keys());

    let mut diagnoses = stream::iter((0..partition_count).map(PartitionId::from_index))
        .map(|partition| diagnose_partition(client, routing, reachable_servers, partition))
        .buffered(REQUEST_CONCURRENCY.div_ceil(reachable_servers.len().max(1)))
        .enumerate();
    let mut partitions = Vec::<PartitionPlan>::new();
    while let Some((index, plan)) = diagnoses.next().await {
        report("inspecting", index as u64, partition_count as u64);
        partitions.extend(plan);
    }
    // A configuration can name a server that the cached routing table lacks.
    unreachable_servers.extend(partitions.iter().flat_map(|plan| &plan.unreachable_servers));
    let unreachable_servers = unreachable_servers.into_iter().collect();
    Ok(RecoveryPlan { partition_count, unreachable_servers, partitions })
}

async fn diagnose_partition(
    client: &Client,
    routing: &RoutingTable,
    reachable_servers: &[ServerId],
    partition: PartitionId,
) -> Option<PartitionPlan> {
    let routed_servers = routing.get_route(partition).into_iter().flat_map(|route| &route.replicas);
    let routed_servers =
        routed_servers.copied().filter(|server| reachable_servers.contains(server));
    let replicas = inspect_replicas(client, partition, routed_servers).await;
    plan_partition(partition, &replicas, &routing.servers)?;
    // The cached route may be older than the newest copy, which can be on any server.
    let replicas = inspect_replicas(client, partition, reachable_servers.iter().copied()).await;
    plan_partition(partition, &replicas, &routing.servers)
}

/// Returns the status of the replica on each of `servers` that answers.
async fn inspect_replicas(
    client: &Client,
    partition: PartitionId,
    servers: impl Iterator<Item = ServerId>,
) -> BTreeMap<ServerId, ReplicaStatus> {
    let inspections = servers.map(|server| async move {
        Some((server, inspect_replica(client, Target::Replica(server, partition)).await.ok()?))
    });
    futures_util::future::join_all(inspections).await.into_iter().flatten().collect()
}

/// Forces the recovery of each partition of `plans` that has a continuation, and waits until it
/// commits again. A partition that has got a primary since it was inspected is left as it is.
pub async fn force_recovery(
    client: &Client,
    plans: &[&PartitionPlan],
    report: ReportProgress<'_>,
) -> Result<(), BackupError> {
    let is_lossy = plans.iter().any(|plan| plan.remedy == Remedy::AcceptDataLoss);
    if is_lossy {
        skip_lost_generations(client).await?;
    }
    let mut recoveries = stream::iter(plans)
        .map(|&plan| async move {
            let result = recover_partition(client, plan).await;
            result.map_err(|source| BackupError::Partition { partition: plan.partition, source })
        })
        .buffer_unordered(REQUEST_CONCURRENCY);
    let mut recovered_count = 0;
    while recoveries.try_next().await?.is_some() {
        recovered_count += 1;
        report("recovering", recovered_count, plans.len() as u64);
    }
    if is_lossy {
        // Without the planner, the uncertain generations end by themselves once it is back.
        end_uncertain_generations(client).await.ok();
    }
    Ok(())
}

/// Moves the reachable servers past every client generation that the lost copies may have seen. The
/// survivors' own generation can be as old as their disks.
async fn skip_lost_generations(client: &Client) -> Result<(), Error> {
    let all_servers = client.get_routing().await?.servers.into_keys();
    let reachable = inspect_replicas(client, PartitionId::SYSTEM, all_servers).await;
    let servers = Vec::from_iter(reachable.into_keys());
    let highest = advance_server_generations(client, &servers, ClientGeneration::default()).await?;
    let generation = highest.skip_lost_generations(rand::random());
    advance_server_generations(client, &servers, generation).await.map(drop)
}

async fn recover_partition(client: &Client, plan: &PartitionPlan) -> Result<(), Error> {
    let Some(Continuation { server, .. }) = plan.continuation else { return Ok(()) };
    let election = plan.create_election(get_unix_time(), &mut rand::rng()).ok_or_else(|| {
        create_unavailable_error("no lineage is left; restore a backup into a new cluster")
    })?;
    let target = Target::Replica(server, plan.partition);
    let body = RequestBody::Replica(ReplicaRequest::ForceElection(election));
    wait_until("the inspected servers elected a primary", ELECTION_TIMEOUT, async || {
        Ok(call_replica(client, target, &body, None).await?.primary.is_some())
    })
    .await?;
    let mut last_primary_time = Instant::now();
    wait_until("a second copy had the recovered log", REPLICATION_TIMEOUT, async || {
        let status = inspect_replica(client, target).await?;
        if status.primary.is_some() {
            last_primary_time = Instant::now();
        } else if last_primary_time.elapsed() > ELECTION_TIMEOUT {
            return Err(create_unavailable_error("it lost its quorum again; repeat the command"));
        }
        Ok(status.committed.epoch == status.epoch)
    })
    .await
}
