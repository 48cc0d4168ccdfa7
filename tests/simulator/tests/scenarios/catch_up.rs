//! Followers that have missed entries catch up without pausing commits (P4).

mod memory;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use stampede_protocol::id::ServerId;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Body, Options, Simulation, Verdict};

use crate::support::*;

const LINK_BYTES_PER_S: u64 = 10_000_000;

/// Returns a live count of the bytes of entries that primaries send.
fn count_sent_bytes(simulation: &mut Simulation) -> Rc<Cell<usize>> {
    let byte_count = Rc::new(Cell::new(0));
    let shared_count = Rc::clone(&byte_count);
    simulation.set_filter(move |message| {
        if let Body::Append(append) = &message.body {
            shared_count.update(|count| count + append.entries.len());
        }
        Verdict::Deliver
    });
    byte_count
}

fn create_cluster_with_long_log() -> Simulation {
    let mut options =
        Options { partition_count: 30, worker_counts: vec![1; 3], ..Options::new(1, 3) };
    options.log.segment_bytes = 8 << 20;
    options.log.min_checkpoint_interval_bytes = 1 << 30;
    let mut simulation = create_cluster(options);
    simulation.run_for(to_millis(300));
    simulation
}

/// Heals a link over which each of the two servers has 10 MB of entries to send, which takes it a
/// second. Returns the server that stayed connected to both.
fn heal_link_with_backlog() -> (Simulation, ServerId) {
    let mut simulation = create_cluster_with_long_log();
    let [first, second, third] = simulation.get_members(HOME);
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

/// The new primaries have never heard from the follower.
#[test]
fn backlog_of_primaries_elected_during_the_outage_waits_for_the_budget() {
    let mut simulation = create_cluster_with_long_log();
    let [isolated, others @ ..] = simulation.get_members(HOME);
    let partitions = list_primaries(&simulation, isolated);
    simulation.isolate_from_servers(isolated);
    simulation.run_for(to_millis(500));
    partitions.into_iter().for_each(|partition| simulation.load_rows(partition, 20, 50_000));
    simulation.heal_network();
    for other in others {
        simulation.throttle_link(other, isolated, LINK_BYTES_PER_S);
    }
    let byte_count = count_sent_bytes(&mut simulation);
    wait_for_count(&mut simulation, &byte_count, 50_000);
    simulation.run_for(to_millis(250));
    // In that time the two links carry 5 MB.
    assert!(byte_count.get() < 6_000_000, "{} bytes of 10 MB were sent", byte_count.get());
    simulation.audit();
}

#[test]
fn backlog_that_a_quorum_needs_is_not_sent_in_one_turn() {
    let (mut simulation, third) = heal_link_with_backlog();
    assert!(simulation.run_until_marked(to_millis(500), "catch-up batch full", 2));
    let byte_count = count_sent_bytes(&mut simulation);
    simulation.kill_server(third);
    simulation.run_for(to_millis(20));
    assert!(byte_count.get() < 6_000_000, "{} bytes of 20 MB were sent", byte_count.get());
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
    let [primary, follower, _] = simulation.get_members(HOME);
    let mut write = Transaction::new();
    write.put((TABLE, &simulation.find_key(HOME)), &Row::new().with("padding", vec![0_u8; 20_000]));
    simulation.run_for(to_millis(300));
    simulation.disconnect(primary, follower);
    simulation.run_for(to_millis(500));
    simulation.load_rows(HOME, 10, 20_000);
    simulation.heal_network();
    simulation.delay_link(follower, primary, to_millis(40));
    assert!(simulation.run_until_marked(to_millis(500), "catch-up batch full", 1));
    for _ in 0..1000 {
        simulation.start_transaction(0, &write);
        simulation.run_for(Duration::from_millis(1));
    }
    let [commit_index, follower_index] = [primary, follower]
        .map(|server| simulation.get_replica(server, HOME).unwrap().0.get_commit_index());
    assert!(commit_index - follower_index < 10, "{follower_index} of {commit_index}");
    simulation.audit();
}
