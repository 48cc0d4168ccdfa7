//! `restart`: every server is killed after a sale, and loads its log again.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use stampede_protocol::Transaction;
use stampede_protocol::handshake::Durability;
use tokio::net::TcpStream;

use super::checkpoints::{report_cycles, wait_for_cycles};
use crate::bench::options::Scenario;
use crate::bench::probe::PROBE_TABLE;
use crate::bench::report::convert_to_ms;
use crate::bench::{Bench, Deployment, RunResult};
use crate::error::BenchError;
use crate::sale::rows::format_item_key;

/// The sizes in the status are up to a second old.
const REPORT_DELAY: Duration = Duration::from_millis(1200);
const CONNECT_INTERVAL: Duration = Duration::from_millis(2);

/// The sale lasts for `duration`, which determines the length of the log.
pub(super) async fn run_restart(
    bench: &mut Bench<'_>,
    rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    bench.deployment.get_local_cluster()?;
    if bench.options.local.durability != Durability::Disk {
        return Err(BenchError::InvalidOptions("restart needs --durability disk".to_owned()));
    }
    let data_set = bench.create_data_set("sale");
    bench.load_rows(&data_set).await?;
    let workloads = bench.prepare_workloads(&data_set, bench.create_mix(&data_set));
    let run = bench.start_sale(&data_set, rate, &[], workloads).await?;
    let stop_time = run.options.measurement_start + duration;
    let peak_disk_ratio = match bench.scenario {
        Scenario::Checkpoints => Some(wait_for_cycles(&bench.deployment).await?),
        _ => None,
    };
    let mut result = bench.finish_sale(run, stop_time).await?;
    if let Some(peak_disk_ratio) = peak_disk_ratio {
        report_cycles(&mut result, peak_disk_ratio);
    }
    tokio::time::sleep(REPORT_DELAY).await;
    let servers = bench.deployment.client.get_cluster_status().await?.servers;
    let byte_count = servers.iter().map(|server| server.byte_count).max().unwrap_or_default();

    let writes = create_writes(&bench.deployment);
    let cluster = bench.deployment.get_local_cluster()?;
    cluster.kill_all();
    let start = Instant::now();
    (0..servers.len()).try_for_each(|index| cluster.restart_server(index))?;
    // A server listens once it has loaded its log.
    for (index, server) in servers.iter().enumerate() {
        while TcpStream::connect(&server.address).await.is_err()
            && cluster.get_exit_status(index).is_none()
        {
            tokio::time::sleep(CONNECT_INTERVAL).await;
        }
    }
    result.add_detail("load_ms", convert_to_ms(start.elapsed()));
    try_join_all(writes.iter().map(|write| bench.deployment.client.execute(write))).await?;
    let restart_time = start.elapsed();

    result.add_detail("restart_ms", convert_to_ms(restart_time));
    result.add_detail("data_bytes_per_server", byte_count);
    let time_per_gb = restart_time.mul_f64(1e9 / byte_count.max(1) as f64);
    result.add_detail("restart_ms_per_gb", convert_to_ms(time_per_gb));
    bench.audit_rows(&data_set, &mut result).await?;
    Ok(result)
}

/// Returns one write for each partition.
fn create_writes(deployment: &Deployment) -> Vec<Transaction> {
    let mut is_covered = vec![false; deployment.partition_count.into()];
    let first_keys = (0..).map(format_item_key).filter(|key| {
        !std::mem::replace(&mut is_covered[usize::from(deployment.locate_key(key).0)], true)
    });
    let create_write = |key| {
        let mut write = Transaction::new();
        write.update((PROBE_TABLE, &key)).add("count", 1);
        write
    };
    first_keys.take(deployment.partition_count.into()).map(create_write).collect()
}
