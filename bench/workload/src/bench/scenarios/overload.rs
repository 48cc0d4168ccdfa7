//! `overload`: three times the maximum rate, then half of it.

use std::time::Duration;

use super::find_recovery_time;
use crate::bench::report::convert_to_ms;
use crate::bench::{Bench, RunResult};
use crate::error::BenchError;

const OVERLOAD_FACTOR: u64 = 3;
/// The time at half the maximum, in addition to one timeout for the backlog.
const RECOVERY_TIME: Duration = Duration::from_secs(2);

/// The overload lasts through the warm-up and `duration`.
pub(super) async fn run_overload(
    bench: &Bench<'_>,
    max_rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    let data_set = bench.create_data_set("sale");
    bench.load_rows(&data_set).await?;
    let partitions = bench.choose_probed_partitions().await?;
    let workloads = bench.prepare_workloads(&data_set, bench.create_mix(&data_set));
    let run =
        bench.start_sale(&data_set, OVERLOAD_FACTOR * max_rate, &partitions, workloads).await?;
    let overload = run.options.measurement_start..run.options.measurement_start + duration;
    run.options.clock.sleep_until(overload.end).await;
    run.load.set_rate(max_rate / 2);
    let timeout = bench.deployment.client_options.settings.timeout;
    let mut result = bench.finish_sale(run, overload.end + timeout + RECOVERY_TIME).await?;

    let committed_count =
        result.statistics.sum_timeline(overload.clone()).compute_total().committed_count;
    let goodput = committed_count as f64 / duration.as_secs_f64();
    result.add_detail("max_rate_per_s", max_rate);
    result.add_detail("overload_goodput_per_s", goodput.round());
    result.add_detail("overload_goodput_fraction", (goodput / max_rate as f64 * 1e3).round() / 1e3);
    let recovery_time =
        find_recovery_time(&result, overload.end, |interval| result.bound.is_met(interval));
    result.add_detail("recovery_ms", recovery_time.map(convert_to_ms));
    bench.audit_rows(&data_set, &mut result).await?;
    Ok(result)
}
