//! A promotion that loses nothing, because the source is fenced first (R63).

use std::time::Duration;

use stampede_client::Client;
use stampede_protocol::id::PartitionId;
use stampede_protocol::standby::{Promotion, Role, StandbyRequest};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::TransactionRequest;

use super::{ClusterRoles, StandbyError, call_partitions, promote_standby};
use crate::cluster::query_primary;

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Fences the cluster of `source`, and promotes its standby once that has every commit. A process must be
/// following. A repetition completes an interrupted call.
pub async fn switch_over(source: &Client, standby: &Client) -> Result<Promotion, StandbyError> {
    let roles = ClusterRoles::fetch_roles(standby).await?;
    roles.find_source().ok_or(StandbyError::NotAStandby)?;
    roles.check_source(source.get_cluster_id().await?)?;
    // The source keeps serving until the standby has shown that it follows.
    let unix_time = query_primary(source, PartitionId(0), TransactionRequest::GetUnixTime).await?;
    wait_for_cut(standby, CommitTimestamp::from_unix_time(unix_time)).await?;
    let switchover = async {
        let fence = set_fenced(source, true).await?;
        wait_for_cut(standby, fence.unwrap_or(CommitTimestamp::MAX)).await?;
        promote_standby(standby, fence).await
    };
    switchover.await.map_err(|error| StandbyError::PartialSwitchover(Box::new(error)))
}

/// Makes the cluster of `client` refuse all transactions, or ends that. If every partition is then fenced,
/// returns a timestamp that no commit exceeds.
pub async fn set_fenced(
    client: &Client,
    is_fenced: bool,
) -> Result<Option<CommitTimestamp>, StandbyError> {
    let roles = call_partitions(client, &StandbyRequest::SetFenced(is_fenced)).await?;
    Ok(roles.iterate_roles().try_fold(CommitTimestamp::ZERO, |highest, role| match *role {
        Role::Fenced(timestamp) => Some(highest.max(timestamp)),
        _ => None,
    }))
}

/// Waits until the cut of `standby` has reached `timestamp`, or is final.
async fn wait_for_cut(standby: &Client, timestamp: CommitTimestamp) -> Result<(), StandbyError> {
    let runtime = standby.get_runtime();
    let deadline = runtime.read_clock() + CATCH_UP_TIMEOUT;
    while runtime.read_clock() < deadline {
        let roles = ClusterRoles::fetch_roles(standby).await?;
        if roles.find_last_cut() >= Some(timestamp) || roles.has_promotion_begun() {
            return Ok(());
        }
        runtime.start_timer(POLL_INTERVAL).await;
    }
    Err(StandbyError::NotCaughtUp(CATCH_UP_TIMEOUT))
}
