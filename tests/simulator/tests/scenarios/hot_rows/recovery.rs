//! The goodput of interactive checkouts stays level under a backlog, and returns after a stall.

use std::time::Duration;

use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::transaction::TransactionRequest;
use stampede_sim::{Body, Options, Simulation, Verdict};
use stampede_worker::Durability;

use crate::sale::{Sale, SaleOptions, get_quantile};
use crate::support::to_millis;

/// The rows of [`start_sale`] carry about 950 checkouts a second.
const MIN_GOODPUT_PER_S: usize = 800;

/// The slow network lowers the capacity of the rows, so that few transactions form a backlog.
fn start_sale(seed: u64, checkouts_per_s: f64) -> (Simulation, Sale) {
    let mut options =
        Options { partition_count: 16, worker_counts: vec![1; 3], ..Options::new(seed, 3) };
    options.cpu.kilobyte_cost = Duration::from_micros(1);
    options.network.latency = to_millis(3);
    let mut simulation = Simulation::new(options.with_durability(Durability::Memory));
    let options = SaleOptions {
        is_interactive: true,
        checkouts_per_s,
        reads_per_checkout: 0.0,
        ..Default::default()
    };
    let sale = Sale::new(&mut simulation, options);
    (simulation, sale)
}

/// Runs `sale` for one second, and compares its commits with [`MIN_GOODPUT_PER_S`].
#[track_caller]
fn assert_goodput(simulation: &mut Simulation, sale: &mut Sale) {
    let start_count = sale.get_report().checkout_latencies.len();
    sale.run_for(simulation, to_millis(1000));
    let commit_count = sale.get_report().checkout_latencies.len() - start_count;
    assert!(commit_count >= MIN_GOODPUT_PER_S, "{commit_count} checkouts committed in 1 s");
}

#[test]
fn checkouts_within_one_partition_do_not_block_scheduled_ones() {
    let (mut simulation, mut sale) = start_sale(1, 1200.0);
    sale.run_for(&mut simulation, to_millis(1500));
    assert_goodput(&mut simulation, &mut sale);
    sale.finish(&mut simulation);
}

#[test]
fn interactive_goodput_returns_after_a_pause_of_all_servers() {
    (1..=4).for_each(assert_goodput_after_pause);
}

fn assert_goodput_after_pause(seed: u64) {
    let (mut simulation, mut sale) = start_sale(seed, 600.0);
    sale.run_for(&mut simulation, to_millis(1000));
    simulation.list_servers().into_iter().for_each(|server| simulation.pause_server(server));
    sale.run_for(&mut simulation, to_millis(2000));
    simulation.list_servers().into_iter().for_each(|server| simulation.resume_server(server));
    sale.run_for(&mut simulation, to_millis(800));
    assert_goodput(&mut simulation, &mut sale);
    sale.finish(&mut simulation);
}

#[test]
fn queued_transactions_wait_for_a_briefly_stalled_scheduler() {
    let (mut simulation, mut sale) = start_sale(1, 1500.0);
    sale.run_for(&mut simulation, to_millis(1200));
    simulation.set_filter(|message| match message.body {
        Body::Request(Request {
            body: RequestBody::Transaction(TransactionRequest::Schedule(_)),
            ..
        }) => Verdict::Hold,
        _ => Verdict::Deliver,
    });
    sale.run_for(&mut simulation, to_millis(180));
    simulation.clear_filter();
    simulation.release_held_messages();
    sale.run_for(&mut simulation, to_millis(800));
    assert_goodput(&mut simulation, &mut sale);
    sale.finish(&mut simulation);
}

/// The workers carry the load easily, but not ten requests a second from each transaction of the backlog.
#[test]
fn backlog_of_a_pause_drains_although_its_requests_load_the_scheduler() {
    let mut options =
        Options { partition_count: 16, worker_counts: vec![1; 3], ..Options::new(1, 3) };
    options.cpu.kilobyte_cost = Duration::from_micros(600);
    options.network.latency = to_millis(1);
    let mut simulation = Simulation::new(options.with_durability(Durability::Memory));
    let options = SaleOptions {
        is_interactive: true,
        checkouts_per_s: 900.0,
        reads_per_checkout: 0.0,
        ..Default::default()
    };
    let mut sale = Sale::new(&mut simulation, options);
    sale.run_for(&mut simulation, to_millis(1000));
    simulation.list_servers().into_iter().for_each(|server| simulation.pause_server(server));
    sale.run_for(&mut simulation, to_millis(2000));
    simulation.list_servers().into_iter().for_each(|server| simulation.resume_server(server));
    sale.run_for(&mut simulation, to_millis(5000));
    let report = sale.get_report();
    let (commit_count, failure_count) = (report.checkout_latencies.len(), report.failures.len());
    assert_goodput(&mut simulation, &mut sale);
    let report = sale.finish(&mut simulation);
    assert_eq!(report.failures.len(), failure_count);
    let latency = get_quantile(&report.checkout_latencies[commit_count..], 0.99);
    assert!(latency < to_millis(200), "the p99 is {latency:?}");
}
