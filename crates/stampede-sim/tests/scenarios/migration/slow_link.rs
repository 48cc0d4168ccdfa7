//! A move whose link is slower than the partition's write rate.

use std::time::Duration;

use stampede_sim::Options;

use super::{Migration, PARTITION};

/// Expected to fail: writers are not throttled, so the move ends after three attempts.
#[test]
#[should_panic(expected = "slower than the partition's write rate")]
fn move_finishes_when_the_write_rate_exceeds_the_link_bandwidth() {
    let mut options = Options::new(5, 5);
    options.settings.max_log_bytes = 2 << 20;
    let mut migration = Migration::new(options);
    migration.simulation.load_rows(PARTITION, 200, 10_000);
    migration.throttle_target(500_000);
    let ticket = migration.start();
    let Migration { mut simulation, target, .. } = migration;
    // The writer offers up to 2 MB/s, four times the bandwidth of the link.
    while !simulation.has_reply(ticket) {
        simulation.load_rows(PARTITION, 2, 10_000);
        simulation.run_for(Duration::from_millis(10));
    }
    if let Err(error) = simulation.wait_for_planner(ticket) {
        panic!("the move failed: {error}");
    }
    assert_eq!(simulation.find_primary(PARTITION), Some(target));
}
