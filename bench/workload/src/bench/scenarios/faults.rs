//! `faults`: random kills, pauses and restarts of real processes, with recorded histories.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stampede_local::LocalCluster;
use stampede_protocol::handshake::Durability;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;

use crate::bench::hold_recording::HoldLoad;
use crate::bench::probe::Probes;
use crate::bench::recording::{HistoryLoad, save_history};
use crate::bench::report::convert_to_ms;
use crate::bench::{Bench, RunResult};
use crate::check::check_history;
use crate::error::{BenchError, attribute_to};
use crate::history::DataType;
use crate::holds::check_holds;
use crate::load::{Clock, INTERVAL, LoadOptions};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// A fault lasts up to this long, so some end before failure detection and most after it.
const MAX_FAULT_DURATION_MS: u64 = 1500;
const MAX_FAULT_GAP_MS: u64 = 700;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Kill,
    /// A kill, after which the server restarts with an empty data directory.
    KillAndWipe,
    Pause,
    /// A graceful stop.
    Stop,
}

/// Half of `rate` goes to lists and half to counters. Locks and holds each add a quarter.
pub(super) async fn run_faults(
    bench: &mut Bench<'_>,
    rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    bench.deployment.get_local_cluster()?;
    if bench.options.scenario.overlap && bench.options.local.durability == Durability::Memory {
        return Err(BenchError::InvalidOptions("--overlap needs --durability disk".to_owned()));
    }
    let options = bench.create_load_options(rate.div_ceil(2))?;
    let counter_options = LoadOptions { seed: !options.seed, ..options.clone() };
    let lock_rate = rate.div_ceil(4);
    let lock_options = LoadOptions { seed: options.seed ^ 1, rate: lock_rate, ..options.clone() };
    let loads = [
        ("json", HistoryLoad::start(bench, DataType::List, &options)?),
        ("counters.json", HistoryLoad::start(bench, DataType::Counter, &counter_options)?),
        ("locks.json", HistoryLoad::start(bench, DataType::Lock, &lock_options)?),
    ];
    let holds = HoldLoad::start(&bench.deployment, &lock_options)?;
    let partitions: Vec<_> =
        (0..bench.deployment.partition_count.min(3)).map(PartitionId).collect();
    let probes = Probes::start(&bench.deployment, &options, &partitions)?;
    let (clock, start) = (options.clock, options.measurement_start);
    clock.sleep_until(start).await;
    let injection = inject_faults(bench, clock, start + duration).await;

    let window = start..clock.get_time().round_up(INTERVAL);
    loads.iter().for_each(|(_, history)| history.load.stop_at(window.end));
    holds.load.stop_at(window.end);
    clock.sleep_until(window.end).await;
    let max_commit_gap = probes.find_max_gap(window.clone());
    let mut result = RunResult {
        offered_rate: rate + 2 * lock_rate,
        window,
        max_commit_gap,
        ..bench.create_result()
    };
    result.load_shards.insert(0);
    result.audit_shards.insert(0);
    match injection {
        Ok((fault_count, max_healing_time)) => {
            result.add_detail("fault_count", fault_count);
            result.add_detail("max_healing_ms", convert_to_ms(max_healing_time));
        }
        // The histories may explain it, so they are still written and checked.
        Err(error) => result.violations.push(error.to_string()),
    }
    for (extension, load) in loads {
        let history = load.finish(&bench.deployment, &mut result).await?;
        if let Some(path) = &bench.options.scenario.history {
            let path =
                if extension == "json" { path.clone() } else { path.with_extension(extension) };
            save_history(&history, &path)?;
        }
        let report = check_history(&history);
        (bench.progress)(&report.to_string());
        result.violations.extend((!report.is_valid()).then(|| report.to_string()));
    }
    let history = holds.finish(&bench.deployment, &mut result).await?;
    if let Some(path) = &bench.options.scenario.history {
        let (path, text) =
            (path.with_extension("holds.json"), serde_json::json!(history).to_string());
        std::fs::write(&path, text).map_err(attribute_to(&path))?;
    }
    let report = check_holds(&history);
    (bench.progress)(&report.to_string());
    result.violations.extend((!report.is_valid()).then(|| report.to_string()));
    Ok(result)
}

/// Alternates between faults and full health until `stop_time`. Returns the number of faults, and
/// the longest time from the end of a fault until every partition was healthy.
pub(super) async fn inject_faults(
    bench: &mut Bench<'_>,
    clock: Clock,
    stop_time: Timestamp,
) -> Result<(u64, Duration), BenchError> {
    let mut rng = SmallRng::seed_from_u64(bench.options.generator.seed);
    let (mut fault_count, mut max_healing_time) = (0, Duration::ZERO);
    let progress = bench.progress;
    let log_event =
        |event: &str| progress(&format!("{:8.3} s  {event}", clock.get_time().0 as f64 / 1e6));
    while clock.get_time() < stop_time {
        let cluster = bench.deployment.get_local_cluster()?;
        fault_count += match bench.options.scenario.overlap {
            true => inject_overlapping_faults(cluster, &mut rng, log_event).await?,
            false => inject_single_fault(cluster, &mut rng, log_event).await?,
        };
        let healing_start = clock.get_time();
        bench.deployment.wait_until_healthy(RECOVERY_TIMEOUT).await?;
        max_healing_time = max_healing_time.max(clock.get_time() - healing_start);
        sleep_randomly(MAX_FAULT_GAP_MS, &mut rng).await;
    }
    Ok((fault_count, max_healing_time))
}

async fn inject_single_fault(
    cluster: &mut LocalCluster,
    rng: &mut SmallRng,
    log_event: impl Fn(&str),
) -> Result<u64, BenchError> {
    use Fault::*;
    let index = rng.random_range(0..cluster.get_servers().len());
    let fault = *[Kill, Kill, KillAndWipe, Pause, Pause, Stop].choose(rng).expect("not empty");
    log_event(&format!("server {}: {fault:?}", index + 1));
    start_fault(cluster, index, fault).await?;
    sleep_randomly(MAX_FAULT_DURATION_MS, rng).await;
    end_fault(cluster, index, fault)?;
    Ok(1)
}

/// Starts and ends faults on random servers without waiting for any rejoin. Disks stay intact.
async fn inject_overlapping_faults(
    cluster: &mut LocalCluster,
    rng: &mut SmallRng,
    log_event: impl Fn(&str),
) -> Result<u64, BenchError> {
    let mut faults = vec![None; cluster.get_servers().len()];
    let mut fault_count = 0;
    for _ in 0..rng.random_range(2..=3 * faults.len()) {
        let index = rng.random_range(0..faults.len());
        if let Some(fault) = faults[index].take() {
            log_event(&format!("server {}: back", index + 1));
            end_fault(cluster, index, fault)?;
        } else {
            let fault = if rng.random_ratio(2, 3) { Fault::Kill } else { Fault::Pause };
            log_event(&format!("server {}: {fault:?}", index + 1));
            start_fault(cluster, index, fault).await?;
            faults[index] = Some(fault);
            fault_count += 1;
        }
        sleep_randomly(MAX_FAULT_DURATION_MS / 3, rng).await;
    }
    log_event("all servers: back");
    for (index, fault) in faults.into_iter().enumerate() {
        fault.map(|fault| end_fault(cluster, index, fault)).transpose()?;
    }
    Ok(fault_count)
}

async fn start_fault(
    cluster: &mut LocalCluster,
    index: usize,
    fault: Fault,
) -> Result<(), BenchError> {
    if let Some(status) = cluster.get_exit_status(index) {
        return Err(BenchError::Scenario(format!(
            "server {} exited by itself ({status})",
            index + 1
        )));
    }
    match fault {
        Fault::Kill => cluster.kill_server(index),
        Fault::KillAndWipe => {
            cluster.kill_server(index);
            std::fs::remove_dir_all(&cluster.get_servers()[index].data_dir)?;
        }
        Fault::Pause => cluster.pause_server(index),
        Fault::Stop => {
            let status = cluster.stop_server(index).await;
            if !status.success() {
                return Err(BenchError::Scenario(format!(
                    "server {} stopped with {status}",
                    index + 1
                )));
            }
        }
    }
    Ok(())
}

fn end_fault(cluster: &mut LocalCluster, index: usize, fault: Fault) -> Result<(), BenchError> {
    match fault {
        Fault::Pause => cluster.resume_server(index),
        Fault::Kill | Fault::KillAndWipe | Fault::Stop => cluster.restart_server(index)?,
    }
    Ok(())
}

async fn sleep_randomly(max_ms: u64, rng: &mut SmallRng) {
    tokio::time::sleep(Duration::from_millis(rng.random_range(0..=max_ms))).await;
}
