//! The method of the load generator, against a session that needs no server.

use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::SmallRng;
use stampede_protocol::time::Timestamp;
use stampede_workload::bench::options::BenchOptions;
use stampede_workload::bench::{Report, RunResult, find_max_rate};
use stampede_workload::error::BenchError;
use stampede_workload::load::{Clock, Completion, Load, Recorder, Session, TransactionType};
use stampede_workload::sale::rows::{CART_ROW_BYTES, ORDER_ROW_BYTES, RowBuilder, STOCK_ROW_BYTES};
use stampede_workload::sale::{Mix, Population, RequestSource, SaleMix, SaleRequest};

/// Blocks its thread once, like a generator that is descheduled, then answers everything.
struct StallingSession {
    stall: Option<Duration>,
    pending_arrivals: Vec<Timestamp>,
}

impl Session for StallingSession {
    type Output = ();

    fn start_transaction(&mut self, arrival: Timestamp, _: &mut SmallRng) {
        self.pending_arrivals.push(arrival);
    }

    fn poll(&mut self, timeout: Duration, recorder: &mut Recorder) -> Result<(), BenchError> {
        std::thread::sleep(self.stall.take().unwrap_or(timeout));
        for arrival in self.pending_arrivals.drain(..) {
            let transaction_type = TransactionType::Checkout;
            recorder.record_completion(Completion {
                transaction_type,
                arrival,
                result: Ok(()),
                attempt_count: 1,
            });
        }
        Ok(())
    }

    fn get_pending_count(&self) -> usize {
        self.pending_arrivals.len()
    }

    fn finish(self) {}
}

#[tokio::test]
async fn stall_omits_no_arrival_counts_as_latency_and_voids_the_run() {
    let mut options =
        BenchOptions::default().generator.to_load_options(Clock::new(Instant::now()), 50_000, &[]);
    options.measurement_start = Timestamp(0);
    let session =
        StallingSession { stall: Some(Duration::from_millis(300)), pending_arrivals: Vec::new() };
    let load = Load::start(&options, vec![session]);
    load.stop_at(Timestamp(200_000));
    let (statistics, _) = load.finish().await.unwrap();

    let checkouts = &statistics.types[TransactionType::Checkout as usize];
    assert!(checkouts.committed_count.abs_diff(10_000) < 400, "{}", checkouts.committed_count);
    assert!(checkouts.latency.compute_quantiles_ms().p50 > 190.0);
    let report = Report::new(&RunResult { statistics, ..RunResult::default() });
    assert!(report.void && !report.within_bound);
}

#[tokio::test]
async fn search_confirms_a_rate_just_below_the_capacity_of_a_full_run() {
    let full_duration = Duration::from_secs(60);
    let run_trial = async |offered_rate, duration| {
        let capacity = if duration == full_duration { 700_000 } else { 800_000 };
        let window = Timestamp(0)..Timestamp(0) + duration;
        let mut result = RunResult { offered_rate, window, ..RunResult::default() };
        let checkouts = &mut result.statistics.types[TransactionType::Checkout as usize];
        checkouts.committed_count = 1;
        checkouts.latency.record_sample(if offered_rate <= capacity { 2000 } else { 50_000 });
        Ok(result)
    };
    for initial_rate in [1000, 5_000_000] {
        let result = find_max_rate(initial_rate, full_duration, &|_| {}, run_trial).await.unwrap();
        assert!((630_000..=700_000).contains(&result.offered_rate), "{}", result.offered_rate);
        assert_eq!(result.window.end - result.window.start, full_duration);
    }
}

#[test]
fn flash_sale_has_its_specified_mix_and_skew() {
    let mut mix = SaleMix::new(Population::First(1_000_000), 0.99, Population::First(1000));
    let mut rng = SmallRng::seed_from_u64(1);
    let [mut read_count, mut checkout_count, mut hot_count] = [0_u32; 3];
    for _ in 0..1_000_000 {
        match mix.draw_request(&mut rng) {
            SaleRequest::ReadStock(_) => read_count += 1,
            request @ (SaleRequest::ViewCart(..) | SaleRequest::Restock(_)) => {
                panic!("{request:?}")
            }
            SaleRequest::WriteCart(_) => {}
            SaleRequest::Checkout(_, items) => {
                checkout_count += 1;
                hot_count += u32::from(items.contains(&0));
            }
        }
    }
    assert!(read_count.abs_diff(400_000) < 2000 && checkout_count.abs_diff(200_000) < 2000);
    assert!((f64::from(hot_count) / f64::from(checkout_count) - 0.126).abs() < 0.003);
}

#[test]
fn rows_have_their_specified_sizes() {
    let mut rows = RowBuilder::default();
    for (row, expected) in [
        (rows.build_stock(999_999, 1 << 40).clone(), STOCK_ROW_BYTES),
        (rows.build_cart(7).clone(), CART_ROW_BYTES),
        (rows.build_order(&[0, 999_999]).clone(), ORDER_ROW_BYTES),
    ] {
        let length = row.to_ref().as_bytes().len();
        assert!(length.abs_diff(expected) <= 1, "{length} bytes instead of {expected}");
    }
}

#[test]
fn production_mix_has_its_documented_shares() {
    const REQUEST_COUNT: usize = 200_000;
    let mut mix = SaleMix::new(Population::First(1_000_000), 0.99, Population::First(1000));
    mix.features.mix = Mix::Production;
    let mut rng = SmallRng::seed_from_u64(1);
    let requests = Vec::from_iter((0..REQUEST_COUNT).map(|_| mix.draw_request(&mut rng)));
    let assert_ratio = |count: usize, total: usize, expected: f64| {
        let ratio = count as f64 / total as f64;
        assert!((ratio / expected - 1.0).abs() < 0.02, "{ratio} is not near {expected}");
    };
    let count_requests =
        |name| requests.iter().filter(|request| request.get_type() == name).count();
    for (name, share) in [
        (TransactionType::Checkout, 0.2),
        (TransactionType::WriteCart, 0.4),
        (TransactionType::ReadStock, 0.3),
        (TransactionType::ViewCart, 0.1),
    ] {
        assert_ratio(count_requests(name), REQUEST_COUNT, share);
    }
    let mut quantities = Vec::new();
    for request in &requests {
        if let SaleRequest::Checkout(_, units) = request {
            let mut units = units.clone();
            units.sort_unstable();
            quantities.extend(units.chunk_by(u32::eq).map(<[_]>::len));
        }
    }
    assert_ratio(quantities.len(), count_requests(TransactionType::Checkout), 2.5);
    assert_ratio(quantities.iter().filter(|&&count| count > 1).count(), quantities.len(), 0.2);
    assert_eq!(quantities.iter().max(), Some(&3));
}
