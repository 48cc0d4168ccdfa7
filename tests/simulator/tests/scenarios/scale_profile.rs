//! The production sale on 64 shared virtual machines, in a version that is cheap enough for every run of the tests.

use stampede_sim::ScaleProfile;
use stampede_workload::load::TransactionType::{Checkout, ReadStock, ViewCart};

use crate::support::to_millis;

/// The median and the 99th percentile of the bare messages of a checkout on the measured machines.
const BARE_P50_MS: u64 = 35;
const BARE_P99_MS: u64 = 135;

#[test]
fn sale_on_64_stalling_machines_stays_near_the_latency_of_its_messages() {
    let profile = ScaleProfile {
        workers: 1,
        clients: 6,
        partitions: 128,
        rows: 20_000,
        rate: 60_000.0,
        scale: 8,
        duration_ms: 1000,
        ..ScaleProfile::default()
    };
    let report = profile.run_sale();
    assert!(report.commits_per_s > 0.9 * profile.rate, "{report}");
    assert!(report.feed_lags.len() > 3000, "the feeds delivered too few changes: {report}");
    let is_within_bound = report.compute_failed_fraction() == 0.0
        && report.get_latency(Checkout, 0.5) <= to_millis(2 * BARE_P50_MS)
        && report.get_latency(Checkout, 0.99) <= to_millis(2 * BARE_P99_MS)
        && report.get_latency(ReadStock, 0.99) <= to_millis(3 * BARE_P99_MS)
        && report.get_latency(ViewCart, 0.99) <= to_millis(3 * BARE_P99_MS)
        && report.feed_lags[report.feed_lags.len() * 99 / 100] <= to_millis(1000);
    assert!(is_within_bound, "the sale misses its bound: {report}");
}
