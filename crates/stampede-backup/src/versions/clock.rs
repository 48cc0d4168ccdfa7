//! The time that orders restores and recoveries. No single wrong clock changes it.

use std::time::Duration;

use futures_util::future::join_all;
use stampede_client::{Client, Target};
use stampede_protocol::error::Error;
use stampede_protocol::id::PartitionId;

use crate::cluster::{inspect_replica, run_with_timeout};

const MAX_SERVER_COUNT: usize = 64;
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the median of the clocks of this process and of the servers that answer.
pub(crate) async fn fetch_median_time(client: &Client) -> Result<Duration, Error> {
    let servers = client.get_routing().await?.servers.into_keys().take(MAX_SERVER_COUNT);
    let mut times = vec![client.get_runtime().read_unix_time()];
    let inspections = servers.map(|server| async move {
        let inspection = inspect_replica(client, Target::Replica(server, PartitionId::SYSTEM));
        run_with_timeout(client, INSPECTION_TIMEOUT, inspection).await?.ok()?.unix_time
    });
    times.extend(join_all(inspections).await.into_iter().flatten());
    times.sort_unstable();
    Ok(times[times.len() / 2])
}
