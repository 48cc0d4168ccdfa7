//! Commits continue while the queues of one server's inbound links grow (P4).

use std::time::Duration;

use stampede_protocol::id::ServerId;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{FAILOVER_LIMIT, Node, Options, Simulation};

use crate::support::*;

const SLOW_SERVER: ServerId = ServerId(3);

/// Writes to each partition every 20 ms, and returns the longest time without a commit in one of them.
/// After 3 s, the delays from servers 1 and 2 and the client to [`SLOW_SERVER`] grow by `growth_percents`
/// of the elapsed time. From 2 s on, `other_delay` applies from server 1 to server 2.
fn measure_gap_under_load(seed: u64, growth_percents: [u32; 3], other_delay: Duration) -> Duration {
    let options =
        Options { partition_count: 12, worker_counts: vec![1; 3], ..Options::new(seed, 3) };
    let mut simulation = Simulation::new(options);
    let mut writers = Vec::new();
    for partition in simulation.list_partitions() {
        let mut write = Transaction::new();
        write.put((TABLE, &simulation.find_key(partition)), &Row::new());
        writers.push((write, Vec::new(), simulation.get_time()));
    }
    let mut max_gap = Duration::ZERO;
    for step_index in 0..400 {
        if step_index == 100 {
            simulation.delay_link(ServerId(1), ServerId(2), other_delay);
        }
        let delay = to_millis(20) * u32::saturating_sub(step_index, 150) / 100;
        let sources = [ServerId(1).into(), ServerId(2).into(), Node::Client(0)];
        for (source, percent) in sources.into_iter().zip(growth_percents) {
            simulation.delay_link(source, SLOW_SERVER, delay * percent);
        }
        for (write, tickets, last_commit) in &mut writers {
            tickets.push(simulation.start_transaction(0, write));
            max_gap = max_gap.max(simulation.get_time() - *last_commit);
            tickets.retain(|&ticket| {
                let has_reply = simulation.has_reply(ticket);
                if has_reply && simulation.wait_for_transaction(ticket).is_ok() {
                    *last_commit = simulation.get_time();
                }
                !has_reply
            });
        }
        simulation.run_for(to_millis(20));
    }
    simulation.audit();
    max_gap
}

fn assert_commits_continue_beside_growing_queues(other_delay: Duration) {
    for growth_percents in [[150, 300, 200], [300, 400, 300]] {
        let gap = measure_gap_under_load(1, growth_percents, other_delay);
        assert!(gap <= FAILOVER_LIMIT, "commits paused for {gap:?} with {growth_percents:?}");
    }
}

#[test]
fn commits_continue_beside_a_server_with_slow_inbound_links() {
    assert_commits_continue_beside_growing_queues(Duration::ZERO);
}

#[test]
fn commits_continue_beside_slow_inbound_links_while_all_pongs_are_late() {
    assert_commits_continue_beside_growing_queues(to_millis(40));
}

#[test]
fn commits_continue_beside_slow_inbound_links_with_equal_queues() {
    for seed in 1..=1000 {
        let gap = measure_gap_under_load(seed, [200; 3], Duration::ZERO);
        assert!(gap <= FAILOVER_LIMIT, "commits paused for {gap:?} with seed {seed}");
    }
}
