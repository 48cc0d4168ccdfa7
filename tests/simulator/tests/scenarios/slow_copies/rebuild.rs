//! The rebuilding of a copy over links with long round trips, under writes.

use std::time::Duration;

use stampede_protocol::{Row, Transaction};
use stampede_sim::{DiskDamage, Options};

use crate::support::{HOME, create_cluster, to_millis};

const ROW_BYTES: usize = 20_000;

/// Erases a follower under `row_rate` overwrites a second, and asserts that it catches up within 5 s.
fn assert_follower_is_rebuilt(round_trip_ms: u64, row_rate: u32) {
    let mut options = Options::new(1, 3);
    options.settings.failure_timeout = to_millis(5 * round_trip_ms);
    options.log.segment_bytes = 16 << 20;
    let mut simulation = create_cluster(options);
    simulation.load_rows(HOME, 300, ROW_BYTES);
    let members = simulation.get_members(HOME);
    for source in members {
        for target in members {
            simulation.delay_link(source, target, to_millis(round_trip_ms / 2));
        }
    }
    simulation.kill_server(members[2]);
    simulation.damage_disk(members[2], DiskDamage::Erase);
    simulation.start_server(members[2]);
    let (key, row) = (simulation.find_key(HOME), Row::new().with("text", "x".repeat(ROW_BYTES)));
    let is_rebuilt = (0..5 * row_rate).any(|number| {
        let mut transaction = Transaction::new();
        transaction.put(("padding", &key, &(number % 300).to_string()), &row);
        simulation.start_transaction(0, &transaction);
        simulation.run_for(Duration::from_secs(1) / row_rate);
        let replica = simulation.get_replica(members[2], HOME);
        replica.is_some_and(|(replica, _)| replica.has_copy())
            && simulation.is_partition_healthy(HOME)
    });
    assert!(is_rebuilt, "the follower has not caught up");
}

#[test]
fn follower_is_rebuilt_at_a_long_round_trip() {
    assert_follower_is_rebuilt(70, 100);
}

#[test]
fn follower_is_rebuilt_although_writes_fill_most_of_the_replication_window() {
    assert_follower_is_rebuilt(70, 1000);
}
