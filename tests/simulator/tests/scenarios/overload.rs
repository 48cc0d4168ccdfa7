//! A worker refuses work only for its own lasting overload, and then refuses checkouts no more than other requests.

use stampede_sim::{Node, ScaleProfile};
use stampede_workload::load::TransactionType;
use stampede_workload::sale::Feature;

use crate::support::to_millis;

/// The transactions per second that the cluster of [`create_profile`] can commit.
const CAPACITY: f64 = 100_000.0;

/// Returns the production sale at `rate` on three one-worker servers with a fast network.
fn create_profile(rate: f64) -> ScaleProfile {
    ScaleProfile {
        servers: 3,
        workers: 1,
        clients: 8,
        partitions: 64,
        rows: 20_000,
        rate,
        scale: 16,
        warm_up_ms: 3500,
        duration_ms: 1500,
        packet_cost_us: 1,
        stall_ms: 0,
        clock_spread_ms: 0,
        ..ScaleProfile::default()
    }
}

fn check_overload(load_factor: f64) {
    let profile = create_profile(load_factor * CAPACITY);
    let mut simulation = profile.start_cluster(profile.create_options());
    let report = profile.measure_overload(&mut simulation, 0.3 * CAPACITY);
    let [checkout_share, other_share] = report.compute_committed_shares();
    assert!(other_share < 0.95, "the load is no overload:\n{}", report.during);
    assert!(
        checkout_share >= 0.95 * other_share,
        "{checkout_share} of the checkouts, {other_share} of the others"
    );
    assert!(report.during.commits_per_s >= 0.65 * CAPACITY, "{}", report.during);
    let [before, after] = [&report.before, &report.after]
        .map(|period| period.get_latency(TransactionType::Checkout, 0.99));
    assert!(
        report.after.compute_failed_fraction() == 0.0 && after < 2 * before,
        "{}",
        report.after
    );
}

#[test]
fn slight_overload_refuses_all_requests_alike_and_ends_within_a_second() {
    check_overload(1.2);
}

#[test]
fn triple_overload_refuses_all_requests_alike_and_ends_within_a_second() {
    check_overload(3.0);
}

#[test]
fn worker_with_spare_time_refuses_nothing_when_its_peers_are_slow() {
    let profile = ScaleProfile {
        latency_us: 20_000,
        without: vec![Feature::StockFeed, Feature::OrderFeed],
        ..create_profile(0.6 * CAPACITY)
    };
    let report = profile.run_sale();
    assert!(report.get_latency(TransactionType::Checkout, 0.5) > to_millis(100), "{report}");
    assert!(report.compute_failed_fraction() == 0.0, "{report}");
}

#[test]
fn descheduled_client_refuses_nothing() {
    let profile = ScaleProfile {
        servers: 9,
        clients: 1,
        checkouts_only: true,
        latency_us: 5000,
        ..create_profile(16_000.0)
    };
    let mut simulation = profile.start_cluster(profile.create_options());
    simulation.set_stalls(Node::Client(0), 0.6, to_millis(100));
    let report = profile.measure_sale(&mut simulation);
    assert!(report.compute_failed_fraction() == 0.0, "{report}");
    assert!(report.get_latency(TransactionType::Checkout, 0.99) < to_millis(1000), "{report}");
}
