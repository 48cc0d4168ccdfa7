//! What each scenario does to a cluster, and which figures it adds to the report.

mod baskets;
mod checkpoints;
mod failover;
mod faults;
mod migration;
mod overload;
mod restart;
mod rolling_restart;
mod sale_start;
mod steady;

use std::time::Duration;

pub(super) use sale_start::choose_hot_partitions;
use stampede_protocol::time::Timestamp;

use super::options::{BenchOptions, Scenario};
use super::{Bench, RunResult};
use crate::error::BenchError;
use crate::load::{INTERVAL, Interval};

/// Returns the transactions per second without `--rate`.
pub(super) fn get_default_rate(scenario: Scenario) -> u64 {
    match scenario {
        Scenario::FlashSale
        | Scenario::Failover
        | Scenario::Restart
        | Scenario::Checkpoints
        | Scenario::RollingRestart
        | Scenario::Overload => 20_000,
        Scenario::ProductionSale | Scenario::HotRows => 25_000,
        Scenario::OrderLifecycle => 10_000,
        Scenario::SaleStart => 200_000,
        Scenario::Migration => 30_000,
        Scenario::Baskets => 200,
        Scenario::Faults | Scenario::HotReads => 2000,
    }
}

pub(super) fn get_min_server_count(scenario: Scenario, options: &BenchOptions) -> u16 {
    match scenario {
        Scenario::Migration => 4,
        Scenario::Failover if options.scenario.during_migration => 4,
        Scenario::SaleStart => 6,
        Scenario::Baskets => options.local.servers.unwrap_or(6),
        _ => 3,
    }
}

pub(super) async fn run_scenario(
    bench: &mut Bench<'_>,
    rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    match bench.scenario {
        Scenario::FlashSale | Scenario::ProductionSale => {
            steady::run_flash_sale(bench, rate, duration).await
        }
        Scenario::HotRows => steady::run_hot_rows(bench, rate, duration).await,
        Scenario::HotReads => steady::run_hot_reads(bench, rate, duration).await,
        Scenario::OrderLifecycle => steady::run_order_lifecycle(bench, rate, duration).await,
        Scenario::SaleStart => sale_start::run_sale_start(bench, rate, duration).await,
        Scenario::Migration => migration::run_migration(bench, rate).await,
        Scenario::Failover => failover::run_failover(bench, rate, duration).await,
        Scenario::Restart | Scenario::Checkpoints => {
            restart::run_restart(bench, rate, duration).await
        }
        Scenario::RollingRestart => rolling_restart::run_rolling_restart(bench, rate).await,
        Scenario::Overload => overload::run_overload(bench, rate, duration).await,
        Scenario::Baskets => baskets::run_baskets(bench, rate, duration).await,
        Scenario::Faults => faults::run_faults(bench, rate, duration).await,
    }
}

/// Returns how long after `start` the run was back to normal: from then on, the next half second,
/// the next second and the rest of the run each satisfy `is_normal`.
fn find_recovery_time(
    result: &RunResult,
    start: Timestamp,
    is_normal: impl Fn(&Interval) -> bool,
) -> Option<Duration> {
    const SPANS: [Duration; 3] =
        [Duration::from_millis(500), Duration::from_secs(1), Duration::MAX];
    let end = result.window.end;
    let has_recovered = |&time: &Timestamp| {
        let sum_span = |span| result.statistics.sum_timeline(time..end.min(time + span));
        SPANS.into_iter().all(|span| is_normal(&sum_span(span)))
    };
    let times = std::iter::successors(Some(start), |&time| Some(time + INTERVAL));
    Some(times.take_while(|&time| time + SPANS[0] <= end).find(has_recovered)? - start)
}

/// Reports the p99 and the failures of the transactions that ended in each second from `fault_time`.
fn report_seconds(result: &mut RunResult, fault_time: Timestamp) {
    const SECOND: Duration = Duration::from_secs(1);
    const MAX_SECOND_COUNT: u32 = 10;
    let starts = (0..MAX_SECOND_COUNT).map(|index| fault_time + SECOND * index);
    let (latencies, failed_counts): (Vec<_>, Vec<_>) = starts
        .take_while(|&start| start < result.window.end)
        .map(|start| result.statistics.sum_timeline(start..start + SECOND).compute_total())
        .map(|total| (total.latency.compute_quantiles_ms().p99, total.failed_count))
        .unzip();
    result.add_detail("fault_at_s", fault_time.0 as f64 / 1e6);
    result.add_detail("p99_ms_by_second_after_fault", latencies);
    result.add_detail("failed_by_second_after_fault", failed_counts);
}
