//! Ends a fence by force. The commits of its successor are lost, so the cluster opens like a restored one (R63).

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use stampede_client::{Client, Target};
use stampede_protocol::id::PartitionId;
use stampede_protocol::recovery::RestoreMetadata;
use stampede_protocol::standby::{Opening, Role, StandbyRequest};

use super::fence::claim_fence;
use super::source_check::fetch_partition_sources;
use super::{ClusterRoles, StandbyError, collect_reports, complete_request, set_fenced};
use crate::cluster::{
    advance_primary_generations, fetch_client_generation, finish_new_lineage, inspect_replica,
};
use crate::versions::{DATA_LOSS_INTERVAL, RestoreSource, fetch_median_time};

/// Reopens the cluster of `client`, whether its fence is claimed, unclaimed or absent. The caller states that a
/// successor may have committed, and is destroyed. No record shows whether it has committed since an earlier call, so
/// a repetition opens all partitions again.
pub async fn remove_claimed_fence(client: &Client) -> Result<(), StandbyError> {
    let roles = ClusterRoles::fetch_roles(client).await?;
    reopen_partitions(client, &roles).await?;
    let partitions = Vec::from_iter((0..roles.0.len() as u16).map(PartitionId));
    finish_new_lineage(client, &partitions, Duration::ZERO).await?;
    Ok(())
}

/// A successor may have committed in every partition, so this also opens those that have missed the fence.
async fn reopen_partitions(client: &Client, roles: &ClusterRoles) -> Result<(), StandbyError> {
    let (cluster, partitions) = (client.get_cluster_id().await?, 0..roles.0.len() as u16);
    let fence = set_fenced(client, true).await?.ok_or(StandbyError::SourceIsStandby)?;
    // After an interruption, the claims keep a plain unfence from opening the remaining partitions.
    let successor = roles.find_successor().unwrap_or(cluster);
    claim_fence(client, partitions.clone().map(PartitionId).collect(), successor, fence).await?;
    let generation = fetch_client_generation(client, Target::AnyServer).await?;
    let client_generation = generation.skip_fenced_generations();
    advance_primary_generations(client, client_generation).await?;
    let fence_time = Duration::from_micros(fence.to_unix_us());
    let unix_time = fetch_median_time(client, fence_time).await?;
    // As after a restore, every later command gets a higher era of feed positions (R38).
    client.get_runtime().start_timer(DATA_LOSS_INTERVAL).await;
    let open_partition = |partition| async move {
        let source_clusters = fetch_partition_sources(client, partition).await?;
        let status = inspect_replica(client, Target::Primary(partition)).await?;
        let version_clock_offset = status.version_clock_offset.unwrap_or_default();
        // The successor has continued the log at about the fence of this partition, which may be much older.
        let fence_time = match roles.0[usize::from(partition.0)].role {
            Role::Fenced(timestamp) => Duration::from_micros(timestamp.to_unix_us()),
            _ => fence_time,
        };
        let source = RestoreSource {
            cluster,
            last_index: status.last.index + 1,
            unix_time: fence_time,
            metadata: RestoreMetadata { source_clusters, version_clock_offset, unix_ms: 0 },
        };
        let rng = &mut SmallRng::seed_from_u64(client.get_runtime().draw_random());
        let (first_index, metadata) = source.plan_continuation(unix_time, rng);
        let opening = Opening { first_index, metadata, is_lossless: false, client_generation };
        let request = StandbyRequest::RemoveFence { max_timestamp: fence, opening };
        complete_request(client, partition, &request).await
    };
    collect_reports(partitions.map(PartitionId).map(open_partition).collect()).await.map(drop)
}
