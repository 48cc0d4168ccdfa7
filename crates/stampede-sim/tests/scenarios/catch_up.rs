//! Followers that have missed entries catch up without pausing commits (P4).

use std::time::Duration;

use stampede_protocol::id::ServerId;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Options, Simulation};

use crate::support::*;

const LINK_BYTES_PER_S: u64 = 10_000_000;

/// Heals a link over which each of the two servers has 10 MB of entries to send, which takes it a
/// second. Returns the server that stayed connected to both.
fn heal_link_with_backlog() -> (Simulation, ServerId) {
    let mut options =
        Options { partition_count: 30, worker_counts: vec![1; 3], ..Options::new(1, 3) };
    options.log.segment_bytes = 8 << 20;
    options.log.min_checkpoint_interval_bytes = 1 << 30;
    let mut simulation = create_cluster(options);
    let [first, second, third] = simulation.get_members(HOME);
    simulation.run_for(to_millis(300));
    simulation.disconnect(first, second);
    simulation.run_for(to_millis(500));
    for server in [first, second] {
        for partition in list_primaries(&simulation, server) {
            simulation.load_rows(partition, 20, 50_000);
        }
    }
    simulation.heal_network();
    simulation.throttle_link(first, second, LINK_BYTES_PER_S);
    simulation.throttle_link(second, first, LINK_BYTES_PER_S);
    (simulation, third)
}

#[test]
fn backlog_of_a_healed_link_delays_no_commit_and_causes_no_election() {
    let (mut simulation, _) = heal_link_with_backlog();
    let election_count = simulation.count_marks("primary elected");
    let gap = simulation.measure_commit_gap(0, to_millis(1800));
    assert!(gap < to_millis(200), "{gap:?}");
    assert!(simulation.is_healthy(), "{}", simulation.describe_cluster());
    assert_eq!(simulation.count_marks("primary elected"), election_count);
    simulation.audit();
}

#[test]
fn follower_that_a_quorum_needs_does_not_wait_for_the_budget() {
    let (mut simulation, third) = heal_link_with_backlog();
    assert!(simulation.run_until_marked(to_millis(500), "catch-up batch full", 2));
    simulation.heal_network();
    simulation.kill_server(third);
    assert!(simulation.measure_commit_gap(0, to_millis(300)) < to_millis(300));
    simulation.audit();
}

/// The partition writes over 10 times what the budget allows.
#[test]
fn backlog_shrinks_at_a_write_rate_above_the_budget() {
    let mut options = Options { partition_count: 1, ..Options::new(1, 3) };
    (options.settings.catch_up_batch_bytes, options.settings.log_segment_bytes) = (1, 1000);
    let mut simulation = create_cluster(options);
    let [primary, backup, _] = simulation.get_members(HOME);
    let mut write = Transaction::new();
    write.put((TABLE, &simulation.find_key(HOME)), &Row::new().with("padding", vec![0_u8; 20_000]));
    simulation.run_for(to_millis(300));
    simulation.disconnect(primary, backup);
    simulation.run_for(to_millis(500));
    simulation.load_rows(HOME, 10, 20_000);
    simulation.heal_network();
    simulation.delay_link(backup, primary, to_millis(40));
    assert!(simulation.run_until_marked(to_millis(500), "catch-up batch full", 1));
    for _ in 0..1000 {
        simulation.start_transaction(0, &write);
        simulation.run_for(Duration::from_millis(1));
    }
    let [commit_index, backup_index] = [primary, backup]
        .map(|server| simulation.get_replica(server, HOME).unwrap().0.get_commit_index());
    assert!(commit_index - backup_index < 10, "{backup_index} of {commit_index}");
    simulation.audit();
}
