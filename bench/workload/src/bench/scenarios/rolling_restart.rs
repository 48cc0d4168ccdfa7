//! `rolling-restart`: each server in turn stops gracefully and starts again during a sale.

use std::time::Duration;

use stampede_protocol::id::PartitionId;

use crate::bench::report::convert_to_ms;
use crate::bench::{Bench, RunResult};
use crate::error::BenchError;

const READY_TIMEOUT: Duration = Duration::from_secs(600);
/// The time under load before the first stop, and after the last server is ready and gets its
/// primaries back.
const MARGIN: Duration = Duration::from_secs(2);

pub(super) async fn run_rolling_restart(
    bench: &mut Bench<'_>,
    rate: u64,
) -> Result<RunResult, BenchError> {
    let cluster = bench.deployment.get_local_cluster()?;
    let server_count = cluster.get_servers().len();
    (0..server_count).try_for_each(|index| cluster.prepare_restart(index))?;
    let data_set = bench.create_data_set("sale");
    bench.load_rows(&data_set).await?;
    let workloads = bench.prepare_workloads(&data_set, bench.create_mix(&data_set));
    let partitions = Vec::from_iter((0..bench.deployment.partition_count).map(PartitionId));
    let run = bench.start_sale(&data_set, rate, &partitions, workloads).await?;
    let (clock, cluster) = (run.options.clock, bench.deployment.get_local_cluster()?);
    tokio::time::sleep(MARGIN).await;
    let (mut stops, mut starts) = (Vec::new(), Vec::new());
    for index in 0..server_count {
        let signal_time = clock.get_time();
        let status = cluster.stop_server(index).await;
        if !status.success() {
            return Err(BenchError::Scenario(format!("a graceful stop ended with {status}")));
        }
        let exit_time = clock.get_time();
        cluster.restart_server(index)?;
        cluster.wait_until_server_ready(index, READY_TIMEOUT).await?;
        stops.push(signal_time..exit_time);
        starts.push(exit_time..clock.get_time());
    }
    let mut details = Vec::new();
    for (phase, spans) in [("stop", stops), ("start", starts)] {
        let durations = spans.iter().map(|span| convert_to_ms(span.end - span.start));
        details.push((format!("{phase}_ms_by_server"), Vec::from_iter(durations)));
        let gaps = spans.into_iter().map(|span| convert_to_ms(run.probes.find_max_gap(span)));
        details.push((format!("{phase}_gap_ms_by_server"), gaps.collect()));
    }
    let mut result = bench.finish_sale(run, clock.get_time() + MARGIN).await?;
    details.into_iter().for_each(|(name, values)| result.add_detail(&name, values));
    bench.audit_rows(&data_set, &mut result).await?;
    Ok(result)
}
