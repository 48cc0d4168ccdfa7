//! `checkpoints`: the latency and the disk space through whole checkpoint cycles.

use std::time::Duration;

use crate::bench::usage::Usage;
use crate::bench::{Deployment, RunResult};
use crate::error::BenchError;

const CYCLE_COUNT: f64 = 2.0;
const SECOND: Duration = Duration::from_secs(1);
/// The samples in a row that may lack a server.
const MAX_INCOMPLETE_COUNT: u32 = 10;

/// Waits until each server has completed [`CYCLE_COUNT`] more cycles. Returns the highest ratio of any
/// server's disk space to its data meanwhile.
pub(super) async fn wait_for_cycles(deployment: &Deployment) -> Result<f64, BenchError> {
    let (mut first_counts, mut peak_ratio, mut incomplete_count) = (None, 0.0, 0);
    while incomplete_count < MAX_INCOMPLETE_COUNT {
        let usage = Usage::read_counters(deployment).await;
        let [cycle_counts, disk_sizes, data_sizes] =
            ["checkpoints_total", "disk_used_bytes", "data_bytes"]
                .map(|name| usage.list_values(name));
        incomplete_count += 1;
        if cycle_counts.len() == deployment.http_addresses.len() {
            incomplete_count = 0;
            let ratios = disk_sizes.iter().zip(data_sizes).map(|(disk, data)| disk / data.max(1.0));
            peak_ratio = ratios.fold(peak_ratio, f64::max);
            let first_counts = first_counts.get_or_insert_with(|| cycle_counts.clone());
            if first_counts
                .iter()
                .zip(cycle_counts)
                .all(|(first, count)| count >= first + CYCLE_COUNT)
            {
                return Ok(peak_ratio);
            }
        }
        tokio::time::sleep(SECOND).await;
    }
    Err(BenchError::Scenario("a server does not answer requests for /metrics".to_owned()))
}

pub(super) fn report_cycles(result: &mut RunResult, peak_disk_ratio: f64) {
    let starts = std::iter::successors(Some(result.window.start), |&start| Some(start + SECOND));
    let seconds = starts
        .take_while(|&start| start + SECOND <= result.window.end)
        .map(|start| result.statistics.sum_timeline(start..start + SECOND));
    let latencies =
        Vec::from_iter(seconds.map(|second| second.checkouts.latency.compute_quantiles_ms().p99));
    result.add_detail("max_checkout_p99_ms", latencies.iter().copied().fold(0.0, f64::max));
    result.add_detail("checkout_p99_ms_by_second", latencies);
    result.add_detail("peak_disk_ratio", (100.0 * peak_disk_ratio).round() / 100.0);
}
