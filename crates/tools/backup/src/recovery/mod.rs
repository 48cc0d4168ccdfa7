//! Forced recovery of the partitions that cannot elect a primary (R7).
//!
//! It addresses replicas directly, so it works while the planner is unavailable too.

mod discovery;
mod plan;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use stampede_client::{Client, ClientOptions, Target};
use stampede_mutation::is_mutated;
use stampede_protocol::admin::sequencer::SequencerSnapshot;
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{ClientGeneration, ClusterId, PartitionId, ServerId};
use stampede_protocol::recovery::{ReplicaRequest, ReplicaStatus};
use stampede_protocol::routing::{Route, ServerInfo};
use stampede_protocol::standby::OpeningCause;
use tokio::time::Instant;

use self::discovery::{ReachableServers, share_addresses};
pub use self::plan::{ConflictingCopy, Continuation, PartitionPlan, Remedy, plan_partition};
use crate::cluster::{
    REQUEST_CONCURRENCY, advance_server_generations, call_replica, fetch_incomplete_opening,
    finish_new_lineage, inspect_replica, wait_until,
};
use crate::error::create_unavailable_error;
use crate::standby::{StandbyError, restore_lost_fences};
use crate::versions::{
    choose_clock_offset, compute_lossy_recovery_delay, fetch_median_time, wait_for_next_era,
};
use crate::{BackupError, ReportProgress};

/// The number of partitions that are inspected at once.
const INSPECTION_BATCH_SIZE: usize = 128;
const ELECTION_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(600);

/// The state of a cluster, as far as its reachable servers know it.
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryPlan {
    #[serde(skip)]
    cluster_id: ClusterId,
    /// The number of partitions, the system partition included.
    pub partition_count: usize,
    /// The servers that answer.
    pub reachable_servers: Vec<ServerInfo>,
    /// The known servers that do not answer.
    pub unreachable_servers: Vec<ServerId>,
    /// The given addresses at which no server of the cluster answers.
    pub unreachable_addresses: Vec<String>,
    /// The partitions without a primary.
    pub partitions: Vec<PartitionPlan>,
    /// The sequencer, if the planner answers and finds it without a quorum (R85).
    pub lost_sequencer: Option<SequencerSnapshot>,
}

impl RecoveryPlan {
    /// Gives the inspected servers each other's addresses, and returns a client for [`force_recovery`].
    /// Fails if their addresses, or those of `options`, now lead to another cluster.
    pub async fn prepare_recovery(&self, options: ClientOptions) -> Result<Client, Error> {
        share_addresses(&options, self.cluster_id, &self.reachable_servers).await?;
        self.connect_to_cluster(options).await
    }

    /// Returns a client of the inspected cluster. Fails if the addresses of `options` now lead to another.
    pub async fn connect_to_cluster(&self, options: ClientOptions) -> Result<Client, Error> {
        let client = Client::new(options)?;
        client.pin_cluster();
        // A client may not become ready without a planner.
        client.get_routing().await?;
        let (expected_id, actual_id) = (self.cluster_id, client.get_known_cluster_id().await?);
        if actual_id != expected_id {
            let message = format!(
                "the plan is for cluster {expected_id}, but cluster {actual_id} has answered"
            );
            return Err(Error::new(ErrorCode::ClusterChanged, message));
        }
        Ok(client)
    }

    /// Iterates over the data partitions that have a primary, or can elect one themselves.
    pub fn iterate_intact_partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        let blocked = self.partitions.iter().filter(|plan| plan.remedy != Remedy::Wait);
        let blocked: BTreeSet<_> =
            blocked.map(|plan| plan.partition).chain([PartitionId::SYSTEM]).collect();
        (0..self.partition_count)
            .map(PartitionId::from_index)
            .filter(move |partition| !blocked.contains(partition))
    }

    /// Returns the servers that a loss of data in any of `recovered` leaves out. Every unreachable one may be
    /// a member of a later configuration than the surviving copy has. The result omits the servers that may
    /// hold needed copies: those of `resumed`, and all while a partition cannot be recovered.
    pub fn list_servers_to_empty(
        &self,
        recovered: &[PartitionPlan],
        resumed: &[PartitionPlan],
    ) -> Vec<ServerId> {
        let is_lossy = recovered.iter().any(|plan| plan.remedy == Remedy::AcceptDataLoss);
        let is_complete = self.partitions.iter().all(|plan| plan.remedy <= Remedy::AcceptDataLoss);
        let is_needed =
            |server| resumed.iter().any(|plan| plan.unreachable_servers.contains(server));
        let servers = self.unreachable_servers.iter();
        servers.filter(|&server| is_lossy && is_complete && !is_needed(server)).copied().collect()
    }
}

/// What [`force_recovery`] has done with its plans.
#[derive(Debug, Default)]
pub struct RecoveryOutcome {
    /// The partitions that were recovered.
    pub recovered: Vec<PartitionPlan>,
    /// The partitions that have lost no data despite their plan, because their servers returned first.
    pub resumed: Vec<PartitionPlan>,
}

impl RecoveryOutcome {
    /// Adds the partitions of `other`.
    pub fn add_partitions(&mut self, other: Self) {
        self.recovered.extend(other.recovered);
        self.resumed.extend(other.resumed);
    }
}

/// Inspects the replicas of all partitions, on every server that can be found from the addresses of
/// `options`. It changes nothing.
pub async fn plan_recovery(
    options: &ClientOptions,
    report: ReportProgress<'_>,
) -> Result<RecoveryPlan, BackupError> {
    let mut servers = ReachableServers::discover_servers(options).await?;
    let partition_count = servers.routing.routes.len();
    let ids = Vec::from_iter((0..partition_count).map(PartitionId::from_index));
    let (mut partitions, mut max_clock_offset) = (Vec::new(), None);
    for batch in ids.chunks(INSPECTION_BATCH_SIZE) {
        report("inspecting", batch[0].to_index() as u64, partition_count as u64);
        partitions.extend(diagnose_partitions(&mut servers, batch, &mut max_clock_offset).await?);
    }
    for plan in partitions.iter_mut().filter(|plan| plan.remedy == Remedy::AcceptDataLoss) {
        // The system partition has no row versions and no feed positions.
        if let Some(copy) =
            plan.continuation.as_mut().filter(|_| plan.partition != PartitionId::SYSTEM)
        {
            copy.version_clock_offset =
                choose_clock_offset(copy.version_clock_offset, max_clock_offset);
        }
    }
    // A configuration can name a server that every routing table lacks.
    let named = partitions.iter().flat_map(|plan| &plan.unreachable_servers);
    let mut unreachable_servers =
        BTreeSet::from_iter(servers.routing.servers.keys().chain(named).copied());
    unreachable_servers.retain(|server| !servers.connections.contains_key(server));
    let mut lost_sequencer = None;
    if partitions.iter().all(|plan| plan.partition != PartitionId::SYSTEM) {
        let sequencer = Client::new(options.clone())?.get_sequencer().await.ok().flatten();
        lost_sequencer = sequencer.filter(|sequencer| {
            // The planner needs some seconds to notice that a server is down.
            let is_missing = |id: &&ServerId| {
                sequencer.missing_members.contains(id) || unreachable_servers.contains(id)
            };
            !sequencer.has_quorum
                || sequencer.members.iter().filter(is_missing).count() > sequencer.members.len() / 2
        });
    }
    Ok(RecoveryPlan {
        lost_sequencer,
        cluster_id: servers.get_cluster_id(),
        partition_count,
        reachable_servers: servers.list_servers(),
        unreachable_servers: unreachable_servers.into_iter().collect(),
        unreachable_addresses: servers.unreachable_addresses.into_iter().collect(),
        partitions,
    })
}

/// Also raises `max_clock_offset` to the version clock offsets of `partitions`, including those with a primary.
async fn diagnose_partitions(
    servers: &mut ReachableServers,
    partitions: &[PartitionId],
    max_clock_offset: &mut Option<u64>,
) -> Result<Vec<PartitionPlan>, Error> {
    let is_routed = |route: &Route, server| route.replicas.contains(&server);
    let mut routed = servers.inspect_partitions(partitions, is_routed).await?;
    let offsets =
        routed.values().flat_map(BTreeMap::values).map(|status| status.version_clock_offset);
    *max_clock_offset = offsets.fold(*max_clock_offset, Option::max);
    routed.retain(|&id, replicas| plan_partition(id, replicas, &servers.routing.servers).is_some());
    // The cached route may be older than the newest copy, which can be on any server.
    let all = servers.inspect_partitions(&Vec::from_iter(routed.into_keys()), |_, _| true).await?;
    let routing = &servers.routing;
    let plans = all.iter().filter_map(|(&id, replicas)| {
        let mut plan = plan_partition(id, replicas, &routing.servers)?;
        // A route may be all that is left of an earlier recovery.
        if let Some(Continuation { max_lineage, .. }) = &mut plan.continuation {
            *max_lineage =
                routing.routes[id.to_index()].version.epoch.get_lineage().max(*max_lineage);
        }
        Some(plan)
    });
    Ok(plans.collect())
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
) -> Result<RecoveryOutcome, BackupError> {
    let is_lossy = plans.iter().any(|plan| plan.remedy == Remedy::AcceptDataLoss);
    if is_lossy {
        skip_lost_generations(client).await?;
    }
    let commit_times =
        plans.iter().filter_map(|plan| Some(plan.continuation.as_ref()?.last_commit_time));
    let source_time = commit_times.max().unwrap_or_default();
    let unix_time =
        wait_for_version_clocks(plans, fetch_median_time(client, source_time).await?).await;
    // The system partition has no feed positions.
    if is_lossy
        && plans.iter().any(|plan| plan.partition != PartitionId::SYSTEM)
        && !is_mutated("recovery-continues-within-its-era")
    {
        wait_for_next_era().await;
    }
    let mut recoveries = stream::iter(plans)
        .map(|&plan| async move {
            let result = recover_partition(client, plan, unix_time).await;
            let result = result.map(|has_resumed| (plan, has_resumed));
            result.map_err(|source| BackupError::Partition { partition: plan.partition, source })
        })
        .buffer_unordered(REQUEST_CONCURRENCY);
    let (mut outcome, mut finished_count) = (RecoveryOutcome::default(), 0);
    while let Some((plan, has_resumed)) = recoveries.try_next().await? {
        let partitions = if has_resumed { &mut outcome.resumed } else { &mut outcome.recovered };
        partitions.push(plan.clone());
        finished_count += 1;
        report("recovering", finished_count, plans.len() as u64);
    }
    if is_lossy {
        // The floors are already safe. Without the planner this fails, and `finish_recovery` repeats it.
        let recovered = Vec::from_iter(
            plans
                .iter()
                .filter(|plan| plan.continuation.is_some() && plan.partition != PartitionId::SYSTEM)
                .map(|plan| plan.partition),
        );
        finish_lossy_recovery(client, &recovered, source_time).await.ok();
    }
    Ok(outcome)
}

/// Takes the last steps of each earlier lossy recovery that was interrupted. Every partition must have a primary,
/// or be about to elect one. Returns the number of partitions that needed them.
pub async fn finish_recovery(client: &Client) -> Result<usize, StandbyError> {
    let fetch_cause = |partition| async move {
        let deadline = Instant::now() + ELECTION_TIMEOUT;
        loop {
            match fetch_incomplete_opening(client, partition).await {
                // The answer waits for the second copy of a recovered log.
                Err(BackupError::Partition { source, .. })
                    if source.code.is_retryable() && Instant::now() < deadline =>
                {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                result => return result.map(|cause| (partition, cause)),
            }
        }
    };
    let calls =
        stream::iter((0..client.get_partition_count().await?).map(PartitionId)).map(fetch_cause);
    let causes: Vec<_> = calls.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
    let recovered = causes.into_iter().filter(|&(_, cause)| cause == Some(OpeningCause::Recovery));
    let partitions = Vec::from_iter(recovered.map(|(partition, _)| partition));
    if !partitions.is_empty() {
        finish_lossy_recovery(client, &partitions, Duration::ZERO).await?;
    }
    Ok(partitions.len())
}

/// The fences come first, so a repetition of an interrupted command restores them too.
async fn finish_lossy_recovery(
    client: &Client,
    partitions: &[PartitionId],
    source_time: Duration,
) -> Result<(), StandbyError> {
    restore_lost_fences(client, partitions).await?;
    Ok(finish_new_lineage(client, partitions, source_time).await?)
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

/// Waits until each lossy plan can continue at its version clock, and returns the Unix time then.
async fn wait_for_version_clocks(plans: &[&PartitionPlan], unix_time: Duration) -> Duration {
    let lossy_plans = plans.iter().filter(|plan| plan.remedy == Remedy::AcceptDataLoss);
    let delays = lossy_plans.filter_map(|plan| {
        let &Continuation { max_index, version_clock_offset, .. } = plan.continuation.as_ref()?;
        Some(compute_lossy_recovery_delay(max_index, version_clock_offset?, unix_time))
    });
    let delay = delays.max().unwrap_or_default();
    tokio::time::sleep(delay).await;
    unix_time + delay
}

/// Returns whether `plan` accepts data loss, but the partition has resumed in its old lineage.
async fn recover_partition(
    client: &Client,
    plan: &PartitionPlan,
    unix_time: Duration,
) -> Result<bool, Error> {
    let Some(Continuation { server, last, max_lineage, .. }) = plan.continuation else {
        return Ok(false);
    };
    let election = plan.create_election(unix_time, &mut rand::rng()).ok_or_else(|| {
        create_unavailable_error("no lineage is left; restore a backup into a new cluster")
    })?;
    let target = Target::Replica(server, plan.partition);
    let body = RequestBody::Replica(ReplicaRequest::ForceElection(election));
    // A drain can remove the copy between two polls. Its tombstone holds a committed position (R4).
    let is_removed_by_new_primary =
        |status: &ReplicaStatus| status.configuration.is_none() && status.last.epoch > last.epoch;
    wait_until(client, "the inspected servers elected a primary", ELECTION_TIMEOUT, || async {
        match call_replica(client, target, &body, None).await {
            Err(error) if error.code == ErrorCode::InvalidRequest => {
                let status = inspect_replica(client, target).await?;
                if is_removed_by_new_primary(&status) { Ok(true) } else { Err(error) }
            }
            result => Ok(result?.primary.is_some()),
        }
    })
    .await?;
    let (last_primary_time, lineage) = (Cell::new(Instant::now()), Cell::new(max_lineage));
    wait_until(client, "a second copy had the recovered log", REPLICATION_TIMEOUT, || async {
        let status = inspect_replica(client, target).await?;
        lineage.set(status.last.epoch.get_lineage());
        if is_removed_by_new_primary(&status) {
            return Ok(true);
        }
        if status.primary.is_some() {
            last_primary_time.set(Instant::now());
        } else if last_primary_time.get().elapsed() > ELECTION_TIMEOUT {
            return Err(create_unavailable_error("it lost its quorum again; repeat the command"));
        }
        Ok(status.committed.epoch == status.epoch)
    })
    .await?;
    Ok(plan.remedy == Remedy::AcceptDataLoss && lineage.get() <= max_lineage)
}
