//! A message on an intact connection is not repeated while it is merely late.

use std::time::Duration;

use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::PartitionId;
use stampede_sim::{FAILOVER_LIMIT, Options, Simulation, Verdict};

use crate::support::*;

const CLIENT_COUNT: usize = 32;

/// Creates 12 servers whose packets take 70 ms, and runs enough commits for them to measure that.
fn create_slow_cluster() -> Simulation {
    let mut options = Options {
        worker_counts: vec![1; 12],
        partition_count: 12,
        scatter_width: 2,
        client_count: CLIENT_COUNT,
        ..Options::new(1, 12)
    };
    options.network.latency = to_millis(70);
    let mut simulation = create_cluster(options);
    // An addition that creates its row takes a write lock.
    simulation.execute(0, &create_deposit(&simulation, &simulation.list_partitions())).unwrap();
    run_deposits(&mut simulation);
    simulation
}

/// Starts 1,000 deposits to two partitions in 5 s, and waits for them.
fn run_deposits(simulation: &mut Simulation) {
    let tickets = Vec::from_iter((0..1000).map(|index| {
        let partitions = [index, index + 1 + index / 12 % 11].map(|id| PartitionId(id % 12));
        simulation.run_for(to_millis(5));
        simulation.start_transaction(
            usize::from(index) % CLIENT_COUNT,
            &create_deposit(simulation, &partitions),
        )
    }));
    for ticket in tickets {
        simulation.wait_for_transaction(ticket).unwrap();
    }
    simulation.run_for(Duration::from_secs(1));
}

#[test]
fn slow_network_causes_no_resend_and_no_inquiry() {
    let mut simulation = create_slow_cluster();
    let inquiry_count = intercept(&mut simulation, Verdict::Deliver, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Inquire(_)))
    });
    let names = ["commit resent", "participant silent"];
    let initial_counts = names.map(|name| simulation.count_marks(name));
    run_deposits(&mut simulation);
    let counts = names.map(|name| simulation.count_marks(name));
    assert_eq!((counts, inquiry_count.get()), (initial_counts, 0));
}

#[test]
fn lost_commit_is_repeated_soon_after_a_reset_and_otherwise_by_the_fallback() {
    for (is_reset, timeout) in [(true, to_millis(500)), (false, FAILOVER_LIMIT * 3 / 2)] {
        let mut simulation = create_slow_cluster();
        let is_commit = |message: &stampede_sim::Message| {
            matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
        };
        let lost_count = intercept(&mut simulation, Verdict::Drop, is_commit);
        simulation.execute(0, &create_transfer(&simulation)).unwrap();
        wait_for_count(&mut simulation, &lost_count, 1);
        let resend_count = intercept(&mut simulation, Verdict::Deliver, is_commit);
        if is_reset {
            simulation.reset_connections(simulation.find_primary(PARTICIPANT).unwrap(), 1.0);
        }
        assert!(simulation.run_until(timeout, |_| resend_count.get() > 0), "is_reset={is_reset}");
    }
}
