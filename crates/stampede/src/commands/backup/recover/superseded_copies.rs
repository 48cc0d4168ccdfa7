//! Finds the earlier recoveries of which only the system partition knows.

use std::time::Duration;

use anyhow::{Context, bail};
use stampede_backup::recovery::PartitionPlan;
use stampede_client::{Client, Target};
use stampede_protocol::admin::{PlannerRequest, PlannerResponse};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::id::{Lineage, PartitionId};
use stampede_protocol::recovery::ReplicaRequest;
use tokio::time::{sleep, timeout};

const PLANNER_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Waits until the planner has fenced each copy in `plans` whose partition has a higher lineage than its
/// plan knows of. Returns whether there is such a copy, which makes `plans` outdated.
pub(super) async fn wait_for_superseded_copies(
    client: &Client,
    plans: &[&PartitionPlan],
) -> anyhow::Result<bool> {
    let request = RequestBody::Planner(PlannerRequest::GetSnapshot);
    let planner = Target::Primary(PartitionId::SYSTEM);
    let snapshot = match client.call_with(planner, &request, Some(PLANNER_TIMEOUT)).await?.decode()
    {
        ResponseBody::Planner(PlannerResponse::Snapshot(snapshot)) => snapshot,
        body => bail!("unexpected response {body:?}"),
    };
    let mut is_outdated = false;
    for &&PartitionPlan { partition, ref continuation, .. } in plans {
        let lineage = snapshot.partitions[partition.to_index()].route.version.epoch.get_lineage();
        if let Some(copy) = continuation.as_ref().filter(|copy| copy.max_lineage < lineage) {
            is_outdated = true;
            let target = Target::Replica(copy.server, partition);
            timeout(PLANNER_TIMEOUT, wait_for_lineage(client, target, lineage))
                .await
                .with_context(|| {
                    format!(
                        "server {} has not heard of an earlier recovery; run recover again",
                        copy.server
                    )
                })??;
        }
    }
    Ok(is_outdated)
}

async fn wait_for_lineage(client: &Client, target: Target, lineage: Lineage) -> anyhow::Result<()> {
    loop {
        match client.call(target, &RequestBody::Replica(ReplicaRequest::Inspect)).await?.decode() {
            ResponseBody::Replica(status) if status.epoch.get_lineage() >= lineage => return Ok(()),
            _ => sleep(POLL_INTERVAL).await,
        }
    }
}
