//! A promotion that loses nothing, because the source is fenced first (R63).

use std::time::Duration;

use stampede_client::Client;
use stampede_mutation::is_mutated;
use stampede_protocol::id::PartitionId;
use stampede_protocol::standby::Promotion;
use stampede_protocol::time::CommitTimestamp;

use super::fence::{check_successor, claim_fence};
use super::promote::check_clocks;
use super::{ClusterRoles, StandbyError, promote_standby, set_fenced};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Fences the cluster of `source`, and promotes its standby once that has every commit. A process must be
/// following. A repetition completes an interrupted call.
pub async fn switch_over(source: &Client, standby: &Client) -> Result<Promotion, StandbyError> {
    let roles = ClusterRoles::fetch_roles(standby).await?;
    roles.find_source().ok_or(StandbyError::NotAStandby)?;
    let source_id = source.get_cluster_id().await?;
    roles.check_source(source_id)?;
    let successor = standby.get_cluster_id().await?;
    let source_roles = ClusterRoles::fetch_roles(source).await?;
    check_successor(source_roles.0.iter(), source_id, successor)?;
    // The source keeps serving until the standby has shown that it follows.
    let present = source_roles.0.iter().map(|report| report.clock).max().unwrap_or_default();
    // A promotion that has begun must hold the fence of an earlier call.
    let min_cut = match roles.has_promotion_begun() {
        true => source_roles.find_fence().ok_or(StandbyError::PromotedEarlier)?,
        false => present,
    };
    wait_for_cut(standby, min_cut).await?;
    if !roles.has_promotion_begun() {
        check_clocks(standby, min_cut).await?;
    }
    let switchover = async {
        let fence = set_fenced(source, true).await?.ok_or(StandbyError::SourceIsStandby)?;
        if !is_mutated("switchover-does-not-wait") {
            wait_for_cut(standby, fence).await?;
        }
        let partitions = (0..source_roles.0.len() as u16).map(PartitionId);
        claim_fence(
            source,
            partitions.filter(|_| !is_mutated("switchover-claims-no-fence")).collect(),
            successor,
            fence,
        )
        .await?;
        promote_standby(standby, Some(fence)).await
    };
    switchover.await.map_err(|error| StandbyError::PartialSwitchover(Box::new(error)))
}

/// Waits until the cut of `standby` has reached `timestamp`.
async fn wait_for_cut(standby: &Client, timestamp: CommitTimestamp) -> Result<(), StandbyError> {
    let runtime = standby.get_runtime();
    let deadline = runtime.read_clock() + CATCH_UP_TIMEOUT;
    while runtime.read_clock() < deadline {
        let roles = ClusterRoles::fetch_roles(standby).await?;
        if roles.fetch_last_cut(standby).await? >= Some(timestamp) {
            return Ok(());
        }
        if roles.has_promotion_begun() {
            return Err(StandbyError::PromotedEarlier);
        }
        runtime.start_timer(POLL_INTERVAL).await;
    }
    Err(StandbyError::NotCaughtUp(CATCH_UP_TIMEOUT))
}
