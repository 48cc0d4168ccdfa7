//! Refuses a restore that would take a server beyond its memory or disk limit.
//!
//! The servers alone would notice too late: a primary stages its own partitions, and their followers
//! must then copy them whatever room they have.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use stampede_client::{Client, Target};
use stampede_protocol::admin::{ServerRequest, ServerResponse};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::control::ServerReport;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::GrowthLimit;

use crate::BackupError;

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// A server refuses each further part at its memory limit, so this part of its capacity, up to the size below,
/// is left for the buffers of the images in transit.
const MEMORY_RESERVE_DIVISOR: u64 = 16;
const MAX_MEMORY_RESERVE_BYTES: u64 = 256 << 20;
/// A server refuses growth only above its disk limit, so its backup may take this part of the margin.
const DISK_ALLOWANCE_DIVISOR: u64 = 8;

/// Fails unless each server has room for its copies of `partitions`. For one that does not answer, its last
/// report to the planner counts, if there is one. `partition_sizes` has the memory of each copy.
pub(super) async fn check_capacity(
    client: &Client,
    partitions: &[PartitionId],
    partition_sizes: &[u64],
) -> Result<(), BackupError> {
    let (routing, mut added_sizes) =
        (client.get_routing().await?, BTreeMap::<ServerId, u64>::new());
    for &partition in partitions {
        for &server in routing.get_route(partition).iter().flat_map(|route| &route.replicas) {
            *added_sizes.entry(server).or_default() += partition_sizes[usize::from(partition.0)];
        }
    }
    let reports = join_all(added_sizes.keys().map(|&server| fetch_report(client, server))).await;
    let mut last_capacities = BTreeMap::new();
    if reports.iter().any(Option::is_none) {
        last_capacities = client.fetch_reported_capacities().await?;
    }
    for ((server, added_bytes), report) in added_sizes.into_iter().zip(reports) {
        if let Some(report) = report {
            let data_bytes: u64 = report.workers.iter().map(|worker| worker.load.byte_count).sum();
            check_server(server, report.capacity, data_bytes + added_bytes)?;
        } else if let Some(&capacity) = last_capacities.get(&server) {
            check_server(server, capacity, added_bytes)?;
        }
    }
    Ok(())
}

async fn fetch_report(client: &Client, server: ServerId) -> Option<ServerReport> {
    let body = RequestBody::Server(ServerRequest::GetReport);
    match client.call_with(Target::Server(server), &body, Some(REPORT_TIMEOUT)).await.ok()?.decode()
    {
        ResponseBody::Server(ServerResponse::Report(report)) => Some(*report),
        _ => None,
    }
}

fn check_server(
    server: ServerId,
    (max_bytes, limit): (u64, GrowthLimit),
    required_bytes: u64,
) -> Result<(), BackupError> {
    let reserve_bytes = MAX_MEMORY_RESERVE_BYTES.min(max_bytes / MEMORY_RESERVE_DIVISOR);
    let (max_bytes, allowance_bytes) = match limit {
        GrowthLimit::Disk => (max_bytes, max_bytes / DISK_ALLOWANCE_DIVISOR),
        _ => (max_bytes - reserve_bytes, 0),
    };
    if required_bytes.saturating_sub(max_bytes) > allowance_bytes {
        return Err(BackupError::InsufficientCapacity { server, limit, required_bytes, max_bytes });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_that_leaves_no_memory_for_buffers_is_refused() {
        let check = |required_mib: u64| {
            check_server(ServerId(1), (1 << 30, GrowthLimit::Memory), required_mib << 20)
        };
        assert!(check(900).is_ok() && check(1000).is_err());
    }
}
