//! `baskets`: large transactions on popular rows, at half of their capacity, get a short disturbance.

use std::io::{Seek, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::SmallRng;
use stampede_protocol::id::PartitionId;

use super::{find_recovery_time, report_seconds};
use crate::bench::options::Disturbance;
use crate::bench::report::convert_to_ms;
use crate::bench::sale_run::SaleRun;
use crate::bench::{Bench, RunResult};
use crate::error::BenchError;
use crate::load::{INTERVAL, Interval};
use crate::sale::rows::format_item_key;
use crate::sale::{BasketWorkload, DataSet, Ledger};

const DISTURBANCE_DURATION: Duration = Duration::from_secs(2);
/// A slow server alternates between these. A stall stays below the failure timeout.
const STALL_TIME: Duration = Duration::from_millis(40);
const RUN_TIME: Duration = Duration::from_millis(3);
/// The size of the synced writes that saturate a disk.
const FLOOD_WRITE_BYTES: usize = 32 << 20;
/// Three times the capacity, for one interval.
const BURST_FACTOR: u64 = 6;
const MIN_TIME_AFTER_DISTURBANCE: Duration = Duration::from_secs(2);
/// A rate is within the capacity if nothing fails and the p99 stays below this.
const CAPACITY_P99_MS: f64 = 100.0;
const TRIAL_DURATION: Duration = Duration::from_secs(2);
/// A normal p99 is at most twice that before the disturbance, plus this.
const LATENCY_TOLERANCE_MS: f64 = 10.0;

/// The disturbance starts after a third of `duration`. Without `--rate`, the search for the capacity
/// starts at `rate`.
pub(super) async fn run_baskets(
    bench: &mut Bench<'_>,
    mut rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    let scenario = &bench.options.scenario;
    if !matches!(
        scenario.disturbance,
        Disturbance::Burst | Disturbance::Migration | Disturbance::None
    ) {
        bench.deployment.get_local_cluster()?;
    }
    let data_set = bench.create_data_set("baskets");
    bench.load_rows(&data_set).await?;
    let population = bench.create_mix(&data_set);
    let mut mix = scenario.baskets;
    if scenario.random_mix {
        mix = scenario
            .baskets
            .draw_random(&mut SmallRng::seed_from_u64(bench.options.generator.seed));
        (bench.progress)(&format!("{mix:?}"));
    }
    let is_resubmitting = Arc::<AtomicBool>::default();
    let create_workload =
        || BasketWorkload::new(&data_set, population.clone(), mix, is_resubmitting.clone());
    let mut trial_orders = Ledger::default();
    let mut capacity = None;
    if bench.options.generator.rate.is_none() {
        let max_rate =
            find_capacity(bench, &data_set, rate, &create_workload, &mut trial_orders).await?;
        rate = *capacity.insert(max_rate) / 2;
    }

    let hot_partition = bench.deployment.locate_key(&format_item_key(0));
    let run = bench.start_sale(&data_set, rate, &[hot_partition], create_workload).await?;
    let clock = run.options.clock;
    let start = run.options.measurement_start;
    let disturbance_start = (start + duration / 3).round_up(INTERVAL);
    clock.sleep_until(disturbance_start).await;
    is_resubmitting.store(scenario.disturbance == Disturbance::Resubmission, Ordering::Relaxed);
    disturb_cluster(bench, &run, hot_partition).await?;
    is_resubmitting.store(false, Ordering::Relaxed);
    let disturbance_end = clock.get_time().round_up(INTERVAL);
    let stop_time = (start + duration).max(disturbance_end + MIN_TIME_AFTER_DISTURBANCE);
    let mut result = bench.finish_sale(run, stop_time).await?;
    result.ledger.merge(&trial_orders);

    let normal_p99_ms = compute_p99_ms(&result.statistics.sum_timeline(start..disturbance_start));
    let max_p99_ms = 2.0 * normal_p99_ms.min(CAPACITY_P99_MS) + LATENCY_TOLERANCE_MS;
    let recovery_time =
        find_recovery_time(&result, disturbance_end, |interval| is_served(interval, max_p99_ms));
    result.add_detail("max_rate_per_s", capacity);
    result.add_detail("p99_ms_before_fault", normal_p99_ms);
    result.add_detail("recovery_ms", recovery_time.map(convert_to_ms));
    report_seconds(&mut result, disturbance_start);
    bench.audit_rows(&data_set, &mut result).await?;
    Ok(result)
}

fn compute_p99_ms(interval: &Interval) -> f64 {
    interval.compute_total().latency.compute_quantiles_ms().p99
}

fn is_served(interval: &Interval, max_p99_ms: f64) -> bool {
    let total = interval.compute_total();
    total.committed_count > 0 && total.failed_count == 0 && compute_p99_ms(interval) <= max_p99_ms
}

/// Raises `rate` in steps of a half until two trials in a row miss it, and returns the last one
/// that was served. Adds the orders of all trials to `ledger`.
async fn find_capacity(
    bench: &Bench<'_>,
    data_set: &DataSet,
    mut rate: u64,
    create_workload: &impl Fn() -> BasketWorkload,
    ledger: &mut Ledger,
) -> Result<u64, BenchError> {
    let mut capacity = None;
    let mut miss_count = 0;
    while miss_count < 2 {
        let run = bench.start_sale(data_set, rate, &[], create_workload).await?;
        let stop_time = run.options.measurement_start + TRIAL_DURATION;
        let trial = bench.finish_sale(run, stop_time).await?;
        ledger.merge(&trial.ledger);
        let interval = trial.statistics.sum_timeline(trial.window);
        (bench.progress)(&format!("{rate} per second: p99 {} ms", compute_p99_ms(&interval)));
        if is_served(&interval, CAPACITY_P99_MS) && trial.statistics.error_counts.is_empty() {
            capacity = Some(rate);
            rate += rate / 2;
            miss_count = 0;
        } else {
            miss_count += 1;
        }
    }
    capacity.ok_or_else(|| {
        BenchError::Scenario(format!(
            "the capacity is below {rate} baskets per second; pass --rate"
        ))
    })
}

/// Returns when the disturbance has ended.
async fn disturb_cluster(
    bench: &mut Bench<'_>,
    run: &SaleRun,
    partition: PartitionId,
) -> Result<(), BenchError> {
    let deployment = &mut bench.deployment;
    let clock = run.options.clock;
    let end_time = clock.get_time() + DISTURBANCE_DURATION;
    match bench.options.scenario.disturbance {
        Disturbance::SlowServer | Disturbance::Resubmission => {
            let cluster = deployment.get_local_cluster()?;
            while clock.get_time() < end_time {
                cluster.pause_server(0);
                tokio::time::sleep(STALL_TIME).await;
                cluster.resume_server(0);
                tokio::time::sleep(RUN_TIME).await;
            }
        }
        Disturbance::SlowDisk => {
            let directory = deployment.get_local_cluster()?.get_options().directory.clone();
            let flood = tokio::task::spawn_blocking(move || flood_disk(&directory));
            flood.await.expect("a panic aborts the process").map_err(|error| {
                BenchError::Scenario(format!("cannot write to the servers' disk: {error}"))
            })?;
        }
        Disturbance::Burst => {
            run.load.set_rate(BURST_FACTOR * run.options.rate);
            tokio::time::sleep(INTERVAL).await;
            run.load.set_rate(run.options.rate);
        }
        Disturbance::Failover => {
            let cluster = deployment.get_local_cluster()?;
            cluster.kill_server(0);
            clock.sleep_until(end_time).await;
            cluster.restart_server(0)?;
        }
        Disturbance::Migration => {
            let target = deployment.find_server_without_copy(partition).await?;
            deployment.migrate_partition(partition, target).await?;
        }
        Disturbance::None => {}
    }
    Ok(())
}

/// Rewrites and syncs a temporary file in `directory` for the duration of a disturbance.
fn flood_disk(directory: &Path) -> std::io::Result<()> {
    let (mut file, bytes) = (tempfile::tempfile_in(directory)?, vec![1; FLOOD_WRITE_BYTES]);
    let start = Instant::now();
    while start.elapsed() < DISTURBANCE_DURATION {
        file.rewind()?;
        file.write_all(&bytes)?;
        file.sync_data()?;
    }
    Ok(())
}
