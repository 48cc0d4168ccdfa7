//! Known issues: events that delay or refuse the requests of a sale.

use std::time::Duration;

use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::id::ServerId;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Options, Simulation};

use crate::sale::{Sale, SaleOptions, SaleReport, get_quantile};
use crate::support::{create_cluster, to_millis};

/// Makes the workers of `options` spend `kilobyte_cost` on each KiB that they receive or send.
fn set_kilobyte_cost(options: &mut Options, kilobyte_cost: Duration) {
    (options.cpu.kilobyte_cost, options.cpu.sent_kilobyte_cost) = (kilobyte_cost, kilobyte_cost);
    options.log.segment_bytes = 4 << 20;
    options.log.min_checkpoint_interval_bytes = 64 << 20;
}

fn create_skewed_sale(simulation: &mut Simulation, checkouts_per_s: f64) -> Sale {
    let options = SaleOptions { row_count: 200, zipf_exponent: 0.99, ..SaleOptions::default() };
    Sale::new(simulation, SaleOptions { checkouts_per_s, ..options })
}

#[test]
#[should_panic(expected = "the rolling restart delayed a checkout")]
fn rolling_restart_delays_no_checkout_by_a_tenth_of_a_second() {
    // Nearly every seed shows the bug.
    for seed in 1..=10 {
        let mut options = Options { partition_count: 256, ..Options::new(seed, 3) };
        set_kilobyte_cost(&mut options, Duration::from_micros(100));
        let simulation = &mut Simulation::new(options);
        let mut sale = create_skewed_sale(simulation, 3000.0);
        sale.run_for(simulation, to_millis(500));
        for server in simulation.list_servers() {
            simulation.stop_server(server);
            while simulation.is_running(server) {
                sale.run_for(simulation, to_millis(10));
            }
            sale.run_for(simulation, to_millis(200));
            simulation.start_server(server);
            sale.run_for(simulation, to_millis(300));
            assert!(simulation.is_healthy(), "server {server} has not rejoined with seed {seed}");
            let SaleReport { checkout_latencies, failures, .. } = sale.get_report();
            assert!(failures.is_empty(), "seed {seed}: {failures:?}");
            let max_latency = get_quantile(checkout_latencies, 1.0);
            assert!(
                max_latency < to_millis(100),
                "the rolling restart delayed a checkout by {max_latency:?} at server {server} with seed {seed}"
            );
        }
    }
}

/// Returns the number of failed requests of a sale at 1.5 times the capacity of one of six servers. With
/// `needs_copies`, that server leads every partition at the start, and only two others have copies.
fn count_failures_of_sale_start(seed: u64, needs_copies: bool) -> usize {
    let mut options =
        Options { partition_count: 6, worker_counts: vec![1; 6], ..Options::new(seed, 6) };
    // One server then commits about 720 checkouts a second.
    set_kilobyte_cost(&mut options, Duration::from_micros(1500));
    let simulation = &mut create_cluster(options);
    for partition in simulation.list_partitions() {
        simulation.load_rows(partition, 1000, 100);
        if needs_copies {
            simulation.move_copies(partition, &[1, 2, 3].map(ServerId));
            simulation.migrate(partition, ServerId(1));
        }
    }
    let mut sale = create_skewed_sale(simulation, 1080.0);
    simulation.run_for(Duration::from_secs(10));
    simulation.call_planner(PlannerRequest::SetBalancingPaused(false)).unwrap();
    sale.run_for(simulation, Duration::from_secs(2));
    sale.finish(simulation).failures.len()
}

/// An expected failure: see docs/known-issues.md.
#[test]
#[should_panic(expected = "requests failed while the partitions were copied")]
fn sale_that_starts_on_one_server_and_needs_copies_refuses_no_request() {
    assert_eq!(count_failures_of_sale_start(1, false), 0, "the sale overloads all six servers");
    for seed in 1..=6 {
        let failure_count = count_failures_of_sale_start(seed, true);
        assert_eq!(
            failure_count, 0,
            "requests failed while the partitions were copied, with seed {seed}"
        );
    }
}

/// Returns the checkout p99 beside seven reads a second of eight rows with `row_bytes` each.
fn measure_p99_beside_reads(row_bytes: usize) -> Duration {
    let options = Options { partition_count: 12, worker_counts: vec![1; 3], ..Options::new(1, 3) };
    let simulation = &mut create_cluster(options);
    let mut read = Transaction::new();
    for key in (0..8).map(|index| format!("image-{index}")) {
        let mut put = Transaction::new();
        put.put(("images", &key), &Row::new().with("content", vec![0_u8; row_bytes]));
        simulation.execute(0, &put).unwrap();
        read.get(("images", &key));
    }
    simulation.run_for(Duration::from_secs(1));
    let options =
        SaleOptions { checkouts_per_s: 1000.0, reads_per_checkout: 0.0, ..SaleOptions::default() };
    let mut sale = Sale::new(simulation, options);
    for _ in 0..7 {
        let ticket = simulation.start_transaction(2, &read);
        sale.run_for(simulation, to_millis(140));
        simulation.wait_for_transaction(ticket).unwrap();
    }
    get_quantile(&sale.finish(simulation).checkout_latencies, 0.99)
}

#[test]
#[should_panic(expected = "the checkout p99 beside reads of 8 MB")]
fn reads_of_eight_megabytes_keep_the_checkout_p99_below_five_milliseconds() {
    let [small_p99, large_p99] = [100, 1_000_000].map(measure_p99_beside_reads);
    assert!(small_p99 < to_millis(5), "the checkout p99 beside small reads is {small_p99:?}");
    assert!(large_p99 < to_millis(5), "the checkout p99 beside reads of 8 MB is {large_p99:?}");
}
