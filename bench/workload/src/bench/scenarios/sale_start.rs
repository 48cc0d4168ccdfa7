//! `sale-start`: the load steps up onto a few partitions of one server, and no operator helps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stampede_protocol::admin::status::ClusterStatus;
use stampede_protocol::id::{PartitionId, ServerId};

use super::find_recovery_time;
use crate::bench::options::SaleStartVariant;
use crate::bench::report::convert_to_ms;
use crate::bench::{Bench, RunResult};
use crate::error::BenchError;
use crate::load::{INTERVAL, LoadOptions};

const DEFAULT_PARTITION_MB: u32 = 50;
const STEP_FACTOR: u64 = 20;
/// The time after loading in which the servers stop reporting saturation.
const SETTLE_TIME: Duration = Duration::from_millis(500);
/// The measured time before the step.
const LEAD_TIME: Duration = Duration::from_secs(1);

/// `peak_rate` must saturate one server, but not several. The sale lasts for `duration`.
pub(super) async fn run_sale_start(
    bench: &Bench<'_>,
    peak_rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    let scenario = &bench.options.scenario;
    let status = bench.deployment.client.get_cluster_status().await?;
    let partitions =
        choose_hot_partitions(&status, scenario.variant, scenario.hot_partitions.into())?;
    let mut data_set = bench.create_data_set("step");
    let base_mix = bench.create_mix(&data_set);
    let sale_mix =
        bench.create_concentrated_mix(&mut data_set, &partitions, DEFAULT_PARTITION_MB)?;
    // The load saturates the same server, and the balancer would spread the partitions too early.
    let client = &bench.deployment.client;
    client.set_balancing_paused(true).await?;
    let loaded = bench.load_rows(&data_set).await;
    tokio::time::sleep(SETTLE_TIME).await;
    let is_unbalanced = scenario.variant == SaleStartVariant::Unbalanced && loaded.is_ok();
    client.set_balancing_paused(status.is_balancing_paused || is_unbalanced).await?;
    loaded?;

    let base_rate = peak_rate.div_ceil(STEP_FACTOR);
    let sale_workloads = bench.prepare_workloads(&data_set, sale_mix);
    let start_load = bench.prepare_load(peak_rate - base_rate, sale_workloads).await?;
    let mut run = bench
        .start_sale(&data_set, base_rate, &partitions, bench.prepare_workloads(&data_set, base_mix))
        .await?;
    let start_time = (run.options.clock.get_time() + LEAD_TIME).round_up(INTERVAL);
    let options = LoadOptions {
        start_time,
        rate: peak_rate - base_rate,
        seed: !run.options.seed,
        ..run.options.clone()
    };
    let sale = start_load(&options);
    sale.stop_at(start_time + duration);
    run.extra_load = Some(sale);
    let result = bench.finish_sale(run, start_time + duration).await;
    client.set_balancing_paused(status.is_balancing_paused).await?;
    let mut result = result?;

    let status = bench.deployment.client.get_cluster_status().await?;
    let primaries = partitions.iter().filter_map(|id| status.partitions[usize::from(id.0)].primary);
    result.offered_rate = peak_rate;
    let recovery_time =
        find_recovery_time(&result, start_time, |interval| result.bound.is_met(interval));
    result.add_detail("rebalance_ms", recovery_time.map(convert_to_ms));
    result.add_detail("hot_primary_server_count", BTreeSet::from_iter(primaries).len());
    bench.audit_rows(&data_set, &mut result).await?;
    Ok(result)
}

/// Returns `count` partitions with one primary, evenly spaced among its partitions as those of hashed keys
/// are. Without a copy on idle servers they also have the same followers, so handovers can spread them over
/// three servers at most.
pub(in crate::bench) fn choose_hot_partitions(
    status: &ClusterStatus,
    variant: SaleStartVariant,
    count: usize,
) -> Result<Vec<PartitionId>, BenchError> {
    let mut groups = BTreeMap::<(_, BTreeSet<ServerId>), Vec<_>>::new();
    for partition in &status.partitions {
        let replicas = partition.replicas.iter().filter(|_| variant == SaleStartVariant::NoCopy);
        groups
            .entry((partition.primary, replicas.copied().collect()))
            .or_default()
            .push(partition.id);
    }
    let largest_group = groups.into_values().max_by_key(Vec::len).unwrap_or_default();
    let spaced = (0..count).map(|index| largest_group[index * largest_group.len() / count]);
    (count <= largest_group.len()).then(|| spaced.collect()).ok_or_else(|| {
        BenchError::InvalidOptions(format!(
            "--hot-partitions is {count}, but only {} partitions are placed alike",
            largest_group.len()
        ))
    })
}
