//! Where packets cost time, servers send fewer, and more workers do not multiply them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use stampede_protocol::client::RequestBody;
use stampede_protocol::transaction::TransactionRequest;
use stampede_sim::{Body, Options, SaleExperiment, SaleLatency, Simulation, Verdict};
use stampede_workload::sale::Mix;

use crate::majority::assert_for_most_seeds;
use crate::support::{HOME, PARTICIPANT, create_cluster, create_deposit, intercept};

const SALE: SaleExperiment = SaleExperiment {
    servers: 4,
    workers: 4,
    clients: None,
    partitions: 64,
    rows: 2000,
    zipf: 0.99,
    mix: Mix::Flash,
    rate: 5000.0,
    duration_ms: 500,
    latency_us: 650,
    packet_cost_us: 60,
    coalescing_factor: 1,
    zone_latency_us: 0,
    server_bytes_per_s: None,
};

fn measure_sale(sale: SaleExperiment, change_options: impl FnOnce(&mut Options)) -> SaleLatency {
    let mut options = sale.create_options(1);
    change_options(&mut options);
    sale.measure_latency(&mut Simulation::new(options))
}

fn disable_send_policy(options: &mut Options) {
    options.settings.send.free_writes_per_s = u32::MAX;
}

#[test]
fn send_policy_bounds_the_latency_where_packets_would_saturate_the_network() {
    let (enabled, disabled) = (measure_sale(SALE, |_| {}), measure_sale(SALE, disable_send_policy));
    assert!(enabled.failed_count == 0 && enabled.p99 < Duration::from_millis(100), "{enabled:?}");
    assert!(disabled.p50 > enabled.p50.mul_f64(1.5), "{enabled:?} against {disabled:?}");
}

#[test]
fn send_policy_costs_no_latency_on_a_fast_network() {
    let sale = SaleExperiment { latency_us: 50, packet_cost_us: 1, ..SALE };
    let (enabled, disabled) = (measure_sale(sale, |_| {}), measure_sale(sale, disable_send_policy));
    assert!(enabled.p50 < disabled.p50.mul_f64(1.05), "{enabled:?} against {disabled:?}");
}

/// A sale on a network that carries about 2,000 transactions a second.
const BANDWIDTH_LIMITED_SALE: SaleExperiment = SaleExperiment {
    workers: 1,
    clients: Some(3),
    duration_ms: 5000,
    server_bytes_per_s: std::num::NonZero::new(1_000_000),
    ..SALE
};

/// Compares the goodput at `overload_rate` with the capacity, with and without direct attempts.
fn check_goodput_under_overload(seed: u64, overload_rate: f64) {
    for is_direct in [false, true] {
        let goodputs = [2000.0, 2500.0, overload_rate].map(|rate| {
            let sale = SaleExperiment { rate, ..BANDWIDTH_LIMITED_SALE };
            let mut options = sale.create_options(seed);
            options.client_settings.uses_direct_attempts = is_direct;
            sale.measure_latency(&mut Simulation::new(options)).goodput
        });
        // A direct attempt sends its operations twice, which lowers the capacity.
        let min_capacity = if is_direct { 1500.0 } else { 1800.0 };
        let maximum = goodputs.into_iter().fold(0.0, f64::max);
        let context = format!("seed {seed}, is_direct = {is_direct}: {goodputs:?}");
        assert!(goodputs[2] >= 0.85 * maximum, "the goodput has collapsed with {context}");
        assert!((min_capacity..2400.0).contains(&maximum), "{context}");
    }
}

#[test]
fn goodput_holds_when_the_network_is_overloaded() {
    [1, 8, 12].into_iter().for_each(|seed| check_goodput_under_overload(seed, 6500.0));
}

#[test]
fn clients_refuse_the_excess_of_an_overloaded_network_early() {
    let sale = SaleExperiment { rate: 6500.0, duration_ms: 3000, ..BANDWIDTH_LIMITED_SALE };
    assert_for_most_seeds(1..6, |seed| {
        let result = sale.measure_latency(&mut Simulation::new(sale.create_options(seed)));
        // No request queues for more than two thirds of the timeout.
        let max_p50 = Duration::from_secs(5) * 2 / 3;
        assert!(result.failed_count > 10_800 && result.p50 < max_p50, "seed {seed}: {result:?}");
        let is_early = result.failed_count > 15_000 && result.p50 < Duration::from_millis(500);
        is_early.then_some(()).ok_or(format!("{result:?}"))
    });
}

#[test]
fn goodput_holds_after_a_sudden_load_of_ten_times_the_network_capacity() {
    check_goodput_under_overload(1, 20_000.0);
}

/// With this seed, the queue of one server stops falling just as the clients' limits take effect.
#[test]
fn goodput_holds_when_one_server_drains_a_sudden_load_slowly() {
    check_goodput_under_overload(1 + (1 << 32), 20_000.0);
}

const SUDDEN_SALE: SaleExperiment =
    SaleExperiment { rate: 20_000.0, duration_ms: 2000, ..BANDWIDTH_LIMITED_SALE };

fn assert_no_election_under_sudden_load(options: Options) {
    let seed = options.seed;
    let mut simulation = create_cluster(options);
    let failover_count = simulation.count_marks("failover");
    SUDDEN_SALE.measure_latency(&mut simulation);
    assert_eq!(
        simulation.count_marks("failover"),
        failover_count,
        "the load has caused an election with seed {seed}"
    );
}

#[test]
fn sudden_load_of_ten_times_the_network_capacity_causes_no_election() {
    for seed in 1..=12 {
        assert_no_election_under_sudden_load(SUDDEN_SALE.create_options(seed));
    }
}

/// These seeds have caused elections. `STAMPEDE_SEED_OFFSET` does not change them.
#[test]
fn sudden_network_overload_causes_no_election_with_any_seed() {
    for seed in [3 + (3001 << 32), 1 + (1 << 32), 3 + (8 << 32), 61] {
        assert_no_election_under_sudden_load(Options { seed, ..SUDDEN_SALE.create_options(3) });
    }
}

#[test]
fn servers_have_one_connection_apart_from_those_of_replication() {
    let sale = SaleExperiment { servers: 12, partitions: 192, duration_ms: 200, ..SALE };
    let result = measure_sale(sale, |_| {});
    let (pair_count, replication_count) = (12 * 11 / 2, 12 * 4);
    assert_eq!(result.failed_count, 0);
    // Both ends may dial at once, and the simulator keeps both connections. Only one end dials for heartbeats.
    let max_count = 2 * (pair_count + replication_count) + pair_count;
    assert!(result.peer_connection_count <= max_count, "{result:?}");
}

#[test]
fn seed_determines_the_sale() {
    let [first, second] = [(); 2].map(|()| {
        let mut simulation = Simulation::new(SALE.create_options(1));
        SALE.measure_latency(&mut simulation);
        simulation.get_digest()
    });
    assert_eq!(first, second);
}

fn count_direct_prepares(simulation: &mut Simulation) -> Rc<Cell<usize>> {
    intercept(simulation, Verdict::Deliver, |message| {
        matches!(&message.body, Body::Request(request)
            if matches!(request.body, RequestBody::Transaction(TransactionRequest::Prepare(_))))
    })
}

#[test]
fn requests_that_accumulate_at_slow_servers_cause_no_direct_attempts() {
    let mut simulation =
        create_cluster(Options { client_settings: Default::default(), ..Options::new(1, 3) });
    simulation.measure_commit_gap(1, Duration::from_millis(600));
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
    simulation.run_for(Duration::from_secs(2));
    let prepare_count = count_direct_prepares(&mut simulation);
    simulation.list_servers().into_iter().for_each(|server| simulation.pause_server(server));
    for _ in 0..30 {
        simulation.start_transaction(1, &create_deposit(&simulation, &[HOME, PARTICIPANT]));
        simulation.run_for(Duration::from_millis(2));
    }
    assert_eq!(prepare_count.get(), 0);
}

#[test]
fn only_a_distant_or_pipelining_client_makes_direct_attempts() {
    for (latency_us, rate, is_direct) in
        [(50, 500.0, false), (650, 500.0, true), (50, 40_000.0, true)]
    {
        let sale = SaleExperiment { latency_us, rate, packet_cost_us: 1, duration_ms: 200, ..SALE };
        let options = Options { client_settings: Default::default(), ..sale.create_options(1) };
        let mut simulation = Simulation::new(options);
        let prepare_count = count_direct_prepares(&mut simulation);
        sale.measure_latency(&mut simulation);
        let checkout_count = 0.4 * rate / 5.0;
        let ratio = prepare_count.get() as f64 / checkout_count;
        let is_expected = if is_direct { ratio > 1.0 } else { ratio == 0.0 };
        assert!(is_expected, "{ratio} Prepares per checkout at {rate} tx/s and {latency_us} us");
    }
}
