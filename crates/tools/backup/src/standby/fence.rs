//! The fence of a source, and its claim by the one cluster that continues it (R63).

use std::time::Duration;

use futures_util::future::join_all;
use stampede_client::Client;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::{ClusterId, PartitionId};
use stampede_protocol::standby::{Role, RoleReport, StandbyRequest};
use stampede_protocol::time::CommitTimestamp;

use super::{ClusterRoles, StandbyError, call_partition, collect_reports, is_promotion_pending};
use crate::cluster::run_with_timeout;

/// An unavailable partition delays the fences of the others by this.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Makes the cluster of `client` refuse all transactions, or ends that unless the fence is claimed. If every
/// partition is then fenced, returns a timestamp that no commit exceeds. A standby is not fenced in any partition.
pub async fn set_fenced(
    client: &Client,
    is_fenced: bool,
) -> Result<Option<CommitTimestamp>, StandbyError> {
    let request = &StandbyRequest::SetFenced(is_fenced);
    // A fence would replace the role that holds the cut of an interrupted promotion.
    if is_fenced && has_standby_partition(client).await? {
        return Ok(None);
    }
    if !is_fenced {
        // A promotion may have claimed only the partitions that it could reach.
        if let Some(successor) = ClusterRoles::fetch_roles(client).await?.find_successor() {
            return Err(create_claim_error(successor, client.get_cluster_id().await?));
        }
        // `claim_fence` also starts here, so the command that loses a race changes nothing.
        call_partition(client, PartitionId(0), request).await?;
    }
    let change_partition = |partition| async move {
        match call_partition(client, partition, request).await {
            // The fence of the partition is claimed, and so stands already.
            Err(error)
                if is_fenced && error.get_error_code() == Some(ErrorCode::InvalidRequest) =>
            {
                call_partition(client, partition, &StandbyRequest::Inspect).await
            }
            result => result,
        }
    };
    let partitions = (0..client.get_partition_count().await?).map(PartitionId);
    Ok(collect_reports(partitions.map(change_partition).collect()).await?.find_fence())
}

/// Needs an answer from every partition only if another one is a standby, or has not completed its promotion.
async fn has_standby_partition(client: &Client) -> Result<bool, StandbyError> {
    let reports = fetch_available_reports(client).await?;
    if !reports.iter().any(|report| is_promotion_pending(&report.role)) {
        return Ok(false);
    }
    let roles = ClusterRoles::fetch_roles(client).await?;
    Ok(roles.iterate_roles().any(|role| role.get_standby().is_some()))
}

/// Returns the reports of the partitions that answer within [`INSPECTION_TIMEOUT`].
async fn fetch_available_reports(client: &Client) -> Result<Vec<RoleReport>, StandbyError> {
    let inspections = (0..client.get_partition_count().await?).map(|partition| {
        let inspection = call_partition(client, PartitionId(partition), &StandbyRequest::Inspect);
        run_with_timeout(client, INSPECTION_TIMEOUT, inspection)
    });
    Ok(join_all(inspections).await.into_iter().flatten().flatten().collect())
}

/// Follows the lossy recovery of `partitions`, whose surviving copies may precede a fence. If any available
/// partition has a fence or a claim, they get it too.
pub(crate) async fn restore_lost_fences(
    client: &Client,
    partitions: &[PartitionId],
) -> Result<(), StandbyError> {
    if partitions.is_empty() {
        return Ok(());
    }
    let reports = fetch_available_reports(client).await?;
    if !reports.iter().any(|report| matches!(report.role, Role::Fenced(_))) {
        return Ok(());
    }
    let successor = reports.iter().find_map(|report| report.successor);
    let fence_partition = |&partition| async move {
        let report = call_partition(client, partition, &StandbyRequest::Inspect).await?;
        if report.successor.is_some() || report.role.get_standby().is_some() {
            return Ok(report);
        }
        let report = call_partition(client, partition, &StandbyRequest::SetFenced(true)).await?;
        if let (Some(successor), &Role::Fenced(timestamp)) = (successor, &report.role) {
            claim_fence(client, vec![partition], successor, timestamp).await?;
        }
        Ok(report)
    };
    collect_reports(partitions.iter().map(fence_partition).collect()).await.map(drop)
}

/// Fails if another cluster than `successor` has claimed the fence in one of `reports`, which are those of `source`.
pub(super) fn check_successor<'a>(
    reports: impl Iterator<Item = &'a RoleReport>,
    source: ClusterId,
    successor: ClusterId,
) -> Result<(), StandbyError> {
    (reports.filter_map(|report| report.successor).find(|&other| other != successor))
        .map_or(Ok(()), |other| Err(create_claim_error(other, source)))
}

/// A source claims its own fence as the first step of a forced unfence.
fn create_claim_error(claimant: ClusterId, source: ClusterId) -> StandbyError {
    match claimant == source {
        true => StandbyError::PartialFenceRemoval,
        false => StandbyError::FenceClaimed(claimant),
    }
}

/// Claims the fences of `partitions` of `source` for `successor`. Fails unless each still stands with at most
/// `max_timestamp`. The first partition precedes the others, and so decides between concurrent commands.
pub(super) async fn claim_fence(
    source: &Client,
    partitions: Vec<PartitionId>,
    successor: ClusterId,
    max_timestamp: CommitTimestamp,
) -> Result<(), StandbyError> {
    let request = &StandbyRequest::ClaimFence { successor, max_timestamp };
    let claim_partition = |partition| async move {
        let report = call_partition(source, partition, request).await?;
        match report.successor {
            Some(claimant) if claimant == successor => Ok(report),
            Some(other) => Err(create_claim_error(other, source.get_cluster_id().await?)),
            None => Err(StandbyError::FenceRemoved(partition)),
        }
    };
    let mut claims = partitions.into_iter().map(claim_partition);
    if let Some(first_claim) = claims.next() {
        first_claim.await?;
    }
    collect_reports(claims.collect()).await.map(drop)
}
