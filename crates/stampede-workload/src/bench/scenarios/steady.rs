//! `flash-sale`, `production-sale`, `hot-rows`, `hot-reads` and `order-lifecycle`: a constant rate and no faults.

use std::time::Duration;

use crate::bench::options::Step;
use crate::bench::{Bench, Bound, RunResult};
use crate::error::BenchError;
use crate::sale::{
    DataSet, Feature, HotReadMix, LifecycleWorkload, Mix, OrderLog, SaleFeatures, SaleMix,
    SaleWorkload,
};
use crate::session::Workload;

const DEFAULT_HOT_ROW_COUNT: u32 = 50;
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
    bench: &Bench<'_>,
    rate: u64,
    duration: Duration,
) -> Result<RunResult, BenchError> {
    let data_set = DataSet { has_prices: true, ..bench.create_data_set("shop") };
    let create_workload = || LifecycleWorkload::new(&data_set, bench.create_mix(&data_set));
    run_steps(bench, &data_set, create_workload, rate, duration).await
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
