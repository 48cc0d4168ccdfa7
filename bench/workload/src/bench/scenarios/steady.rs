//! `flash-sale`, `production-sale`, `hot-rows`, `hot-reads` and `order-lifecycle`, at a constant rate.

use std::time::Duration;

use super::faults::inject_faults;
use crate::bench::options::Step;
use crate::bench::{Bench, Bound, RunResult};
use crate::error::BenchError;
use crate::sale::rows::WAREHOUSES;
use crate::sale::{
    DataSet, Feature, HotReadMix, LifecycleWorkload, Mix, OrderLog, SaleFeatures, SaleMix,
    SaleWorkload,
};
use crate::session::Workload;

const DEFAULT_HOT_ROW_COUNT: u32 = 50;
/// 30% of the requests hold 4.3 units on average, of which 70% are paid.
const SOLD_UNITS_PER_LIFECYCLE_REQUEST: f64 = 0.9;
/// The initial units of each item of `hot-reads`.
const HOT_READ_STOCK: i64 = 20;

pub(super) async fn run_flash_sale(
    bench: &Bench<'_>,
    rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    let data_set = bench.create_data_set("sale");
    let workloads = bench.prepare_workloads(&data_set, bench.create_mix(&data_set));
    run_steps(bench, &data_set, workloads, rate, duration).await
}

pub(super) async fn run_hot_rows(
    bench: &Bench<'_>,
    rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    let (generator, scenario) = (&bench.options.generator, &bench.options.scenario);
    let mut data_set = DataSet {
        item_count: scenario.hot_row_count.unwrap_or(DEFAULT_HOT_ROW_COUNT),
        ..bench.create_data_set("hot")
    };
    if scenario.sell_out {
        let checkouts_per_s = rate as f64 * f64::from(SaleMix::CHECKOUT_PERCENT) / 100.0;
        let selling_time = generator.get_warm_up() + duration / 2;
        let unit_count =
            checkouts_per_s * selling_time.as_secs_f64() * f64::from(scenario.rows_per_checkout);
        data_set.initial_stock = (unit_count / f64::from(data_set.item_count)).ceil() as i64;
    }
    let mut mix = bench.create_mix(&data_set);
    mix.set_zipf_exponent(generator.zipf.unwrap_or(0.0));
    run_steps(bench, &data_set, bench.prepare_workloads(&data_set, mix), rate, duration).await
}

pub(super) async fn run_hot_reads(
    bench: &Bench<'_>,
    rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    let (item_count, style) = (
        bench.options.scenario.hot_row_count.unwrap_or(HotReadMix::MAX_BASKET_SIZE),
        bench.options.scenario.style,
    );
    let data_set =
        DataSet { item_count, initial_stock: HOT_READ_STOCK, ..bench.create_data_set("hot") };
    let features = SaleFeatures {
        mix: Mix::Production,
        without: vec![Feature::PriceCheck],
        ..SaleFeatures::default()
    };
    let create_workload = || {
        let mix = HotReadMix { item_count, shopper_count: data_set.shopper_count };
        SaleWorkload::with_features(&data_set, style, mix, &features)
    };
    let mut result = run_steps(bench, &data_set, create_workload, rate, duration).await?;
    // A sold-out item may have been restocked since.
    result.ledger.sold_out_items.clear();
    Ok(RunResult { bound: Bound::HotReads, ..result })
}

pub(super) async fn run_order_lifecycle(
    bench: &mut Bench<'_>,
    rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    let scenario = &bench.options.scenario;
    if scenario.faults {
        bench.deployment.get_local_cluster()?;
    }
    let mut data_set = DataSet { has_warehouses: true, ..bench.create_data_set("shop") };
    if scenario.sell_out {
        data_set.item_count = scenario.hot_row_count.unwrap_or(DEFAULT_HOT_ROW_COUNT);
        let selling_time = bench.options.generator.get_warm_up() + duration / 2;
        let unit_count =
            rate as f64 * selling_time.as_secs_f64() * SOLD_UNITS_PER_LIFECYCLE_REQUEST;
        data_set.initial_stock =
            (unit_count / f64::from(data_set.item_count) / WAREHOUSES.len() as f64).ceil() as i64;
    }
    let (mut mix, hold_time) =
        (bench.create_mix(&data_set), Duration::from_millis(scenario.hold_ms.into()));
    if scenario.sell_out {
        mix.set_zipf_exponent(bench.options.generator.zipf.unwrap_or(0.0));
    }
    bench.load_rows(&data_set).await?;
    let partitions = bench.choose_probed_partitions().await?;
    let create_workload = || LifecycleWorkload::new(&data_set, mix.clone(), hold_time);
    let run = bench.start_sale(&data_set, rate, &partitions, create_workload).await?;
    let (stop_time, mut fault_count) = (run.options.measurement_start + duration, 0);
    if scenario.faults {
        (fault_count, _) = inject_faults(bench, run.options.clock, stop_time).await?;
    }
    let mut result = bench.finish_sale(run, stop_time).await?;
    result.add_detail("fault_count", fault_count);
    data_set.wait_for_expiries(&bench.deployment.client, hold_time).await?;
    bench.audit_rows(&data_set, &mut result).await?;
    Ok(result)
}

async fn run_steps<W: Workload<Output = OrderLog>>(
    bench: &Bench<'_>,
    data_set: &DataSet,
    create_workload: impl Fn() -> W,
    rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    let has_step = |step| bench.options.sharing.step.is_none_or(|selected| selected == step);
    let mut result = bench.create_result();
    if has_step(Step::Load) {
        bench.load_rows(data_set).await?;
    }
    if has_step(Step::Run) {
        let partitions = bench.choose_probed_partitions().await?;
        let run = bench.start_sale(data_set, rate, &partitions, create_workload).await?;
        let stop_time = run.options.measurement_start + duration;
        result = bench.finish_sale(run, stop_time).await?;
    }
    if has_step(Step::Audit) {
        bench.audit_rows(data_set, &mut result).await?;
    }
    Ok(result)
}
