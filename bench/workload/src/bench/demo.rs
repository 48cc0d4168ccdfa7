//! A short sale on a local cluster, through a hot spot, a migration and a crash.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::rngs::SmallRng;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::time::Timestamp;

use super::options::{BenchOptions, SaleStartVariant, Scenario};
use super::sale_run::SaleRun;
use super::scenarios::choose_hot_partitions;
use super::{Bench, ClusterSource, RunResult};
use crate::error::BenchError;
use crate::load::INTERVAL;
use crate::sale::{CheckoutStyle, RequestSource, SaleMix, SaleRequest, SaleWorkload};

/// Small enough for a machine with two cores.
const BENCH_FLAGS: &str = "--servers 4 --partitions 256 --stock-rows 50000 \
    --shoppers 50000 --warm-up 0.2 --threads 2 --no-pin";
const BASE_RATE: u64 = 5000;
const HOT_PARTITION_COUNT: usize = 6;
const HOT_PARTITION_MB: u32 = 4;
/// The hot spot grows by half in each step, until latency shows that its server is saturated.
const HOT_SPOT_STEP: Duration = Duration::from_millis(400);
const HOT_SPOT_STEP_COUNT: usize = 25;
const SATURATED_P99_MS: f64 = 20.0;
const OBSERVATION_TIME: Duration = Duration::from_millis(1500);
const HEALING_TIMEOUT: Duration = Duration::from_secs(60);
/// A [`Sample`] averages this much of the recent past.
const SAMPLE_SPAN: Duration = Duration::from_millis(300);

/// The recent throughput and latency of the sale.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// The commits of all types per second.
    pub committed_per_s: u64,
    /// The 99th percentile of checkout latency.
    pub checkout_p99_ms: f64,
    /// The committed checkouts so far.
    pub order_count: u64,
    /// The failed transactions so far.
    pub failed_count: u64,
}

/// Presents the demonstration.
pub trait DemoDisplay {
    /// Announces the next phase.
    fn begin_phase(&self, title: &str);
    /// Shows one finding of the current phase.
    fn show_finding(&self, text: &str);
    /// Updates the live figures, ten times a second while the sale runs.
    fn show_sample(&self, sample: Sample);
}

/// Runs the demonstration with servers of the binary `executable`, and deletes their data.
pub async fn run_demo(
    executable: PathBuf,
    display: &impl DemoDisplay,
) -> Result<RunResult, BenchError> {
    let options = BenchOptions::parse_flags(BENCH_FLAGS);
    let progress = |text: &str| display.show_finding(text);
    display.begin_phase("Starting 4 servers: 256 partitions, 3 copies of each, synced to disk");
    let source = ClusterSource::Executable(executable);
    let mut bench = Bench::start(Scenario::FlashSale, &options, &source, &progress).await?;
    let result = run_sale(&mut bench, display).await;
    bench.finish(result)
}

/// The ordinary mix, or while the flag is set, the mix of the hot spot.
struct SwitchedMix {
    mixes: [SaleMix; 2],
    is_hot: Arc<AtomicBool>,
}

impl RequestSource for SwitchedMix {
    fn draw_request(&mut self, rng: &mut SmallRng) -> SaleRequest {
        self.mixes[usize::from(self.is_hot.load(Ordering::Relaxed))].draw_request(rng)
    }
}

async fn run_sale(
    bench: &mut Bench<'_>,
    display: &impl DemoDisplay,
) -> Result<RunResult, BenchError> {
    let status = bench.deployment.client.get_cluster_status().await?;
    let partitions =
        choose_hot_partitions(&status, SaleStartVariant::Backups, HOT_PARTITION_COUNT)?;
    let mut data_set = bench.create_data_set("sale");
    let hot_mix = bench.create_concentrated_mix(&mut data_set, &partitions, HOT_PARTITION_MB)?;
    let (mixes, is_hot) =
        ([bench.create_mix(&data_set), hot_mix], Arc::new(AtomicBool::new(false)));
    // The bulk load saturates the same server, and would get the partitions spread in advance.
    bench.deployment.client.set_balancing_paused(true).await?;
    bench.load_rows(&data_set).await?;

    display.begin_phase("Opening the sale: stock reads, cart writes and multi-partition checkouts");
    let create_workload = || {
        let source = SwitchedMix { mixes: mixes.clone(), is_hot: is_hot.clone() };
        SaleWorkload::new(&data_set, CheckoutStyle::OneShot, source)
    };
    // The first partition is the one that migrates, and whose primary then crashes.
    let run = bench.start_sale(&data_set, BASE_RATE, &partitions[..1], create_workload).await?;
    let run_phases = async {
        tokio::time::sleep(OBSERVATION_TIME).await;
        display.show_finding(&describe_sample(take_sample(&run)));
        bench.deployment.client.set_balancing_paused(false).await?;
        is_hot.store(true, Ordering::Relaxed);
        spread_hot_spot(bench, &run, &partitions, display).await?;
        run.load.set_rate(BASE_RATE);
        is_hot.store(false, Ordering::Relaxed);
        tokio::time::sleep(OBSERVATION_TIME / 2).await;
        let primary = migrate_partition(bench, &run, partitions[0], display).await?;
        crash_server(bench, &run, primary, display).await
    };
    tokio::select! {
        result = run_phases => result?,
        never = show_samples(&run, display) => match never {},
    }

    display.begin_phase("Closing the sale and auditing every stock row and order");
    let mut result = bench.finish_sale(run, Timestamp(0)).await?;
    bench.audit_rows(&data_set, &mut result).await?;
    Ok(result)
}

async fn spread_hot_spot(
    bench: &Bench<'_>,
    run: &SaleRun,
    partitions: &[PartitionId],
    display: &impl DemoDisplay,
) -> Result<(), BenchError> {
    display.begin_phase(&format!(
        "Piling all shoppers onto {} partitions of one server",
        partitions.len()
    ));
    let mut rate = 4 * BASE_RATE;
    for _ in 0..HOT_SPOT_STEP_COUNT {
        run.load.set_rate(rate);
        tokio::time::sleep(HOT_SPOT_STEP).await;
        let status = bench.deployment.client.get_cluster_status().await?;
        let primaries =
            partitions.iter().filter_map(|id| status.partitions[usize::from(id.0)].primary);
        let server_count = BTreeSet::from_iter(primaries).len();
        if server_count > 1 {
            display.show_finding(&format!(
                "at {rate} tx/s the balancer spread them over {server_count} servers"
            ));
            tokio::time::sleep(OBSERVATION_TIME).await;
            display.show_finding(&describe_sample(take_sample(run)));
            return Ok(());
        } else if take_sample(run).checkout_p99_ms < SATURATED_P99_MS {
            rate += rate / 2;
        } else {
            rate -= rate / 8;
        }
    }
    display.show_finding(
        "the balancer moved nothing: on this machine no other server had CPU to spare",
    );
    Ok(())
}

/// Returns the new primary.
async fn migrate_partition(
    bench: &Bench<'_>,
    run: &SaleRun,
    partition: PartitionId,
    display: &impl DemoDisplay,
) -> Result<ServerId, BenchError> {
    let (deployment, clock) = (&bench.deployment, run.options.clock);
    let target = deployment.find_server_without_copy(partition).await?;
    display.begin_phase(&format!(
        "Moving partition {partition} to server {target}, which has no copy of it"
    ));
    deployment.client.set_partition_pinned(partition, true).await?;
    let start = clock.get_time();
    deployment.migrate_partition(partition, target).await?;
    let move_time = clock.get_time() - start;
    tokio::time::sleep(INTERVAL).await;
    let gap = run.probes.find_max_gap(start..clock.get_time());
    display.show_finding(&format!(
        "moved in {move_time:.0?}; its longest pause in commits was {gap:.1?}"
    ));
    tokio::time::sleep(OBSERVATION_TIME / 2).await;
    Ok(target)
}

async fn crash_server(
    bench: &mut Bench<'_>,
    run: &SaleRun,
    server: ServerId,
    display: &impl DemoDisplay,
) -> Result<(), BenchError> {
    display.begin_phase(&format!("Killing server {server} in mid-sale"));
    let (clock, index) = (run.options.clock, server.0 as usize - 1);
    let start = clock.get_time();
    bench.deployment.get_local_cluster()?.kill_server(index);
    tokio::time::sleep(OBSERVATION_TIME).await;
    let gap = run.probes.find_max_gap(start..clock.get_time());
    display.show_finding(&format!("its followers took over; commits paused for {gap:.1?}"));
    let start = clock.get_time();
    bench.deployment.get_local_cluster()?.restart_server(index)?;
    bench.deployment.wait_until_healthy(HEALING_TIMEOUT).await?;
    let healing_time = clock.get_time() - start;
    display.show_finding(&format!(
        "restarted it; every partition had 3 copies again after {healing_time:.1?}"
    ));
    Ok(())
}

async fn show_samples(run: &SaleRun, display: &impl DemoDisplay) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(INTERVAL).await;
        display.show_sample(take_sample(run));
    }
}

fn take_sample(run: &SaleRun) -> Sample {
    // The threads publish an interval shortly after it ends.
    let end = run.options.clock.get_time().0.saturating_sub(INTERVAL.as_micros() as u64 / 4);
    let span = Timestamp(end.saturating_sub(SAMPLE_SPAN.as_micros() as u64))..Timestamp(end);
    let (recent, all) = run.load.inspect_statistics(|statistics| {
        (statistics.sum_timeline(span), statistics.sum_timeline(Timestamp(0)..Timestamp::NEVER))
    });
    Sample {
        committed_per_s: (recent.compute_total().committed_count as f64 / SAMPLE_SPAN.as_secs_f64())
            as u64,
        checkout_p99_ms: recent.checkouts.latency.compute_quantiles_ms().p99,
        order_count: all.checkouts.committed_count,
        failed_count: all.compute_total().failed_count,
    }
}

fn describe_sample(sample: Sample) -> String {
    format!("{} tx/s, checkout p99 {:.1} ms", sample.committed_per_s, sample.checkout_p99_ms)
}
