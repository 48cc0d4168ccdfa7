//! One server loses each subset of its links at each step of a move (P4).

use stampede_protocol::admin::PlannerRequest;
use stampede_sim::{Direction, DiskCondition, FAILOVER_LIMIT, NetworkOptions, Options, Simulation};

use crate::support::{HOME, create_cluster, create_deposit, to_millis};

const SERVER_COUNT: usize = 4;

#[derive(Clone, Copy)]
enum MovedCopy {
    Primary,
    Follower,
}

/// Starts to move a copy of [`HOME`], and runs for `step_count` steps. A step is a change in the epoch,
/// primary, last position or commit position of any replica. Returns `None` if the move has fewer.
fn run_move_steps(moved_copy: MovedCopy, step_count: usize) -> Option<Simulation> {
    let mut simulation = create_cluster(Options {
        network: NetworkOptions { latency: to_millis(2), ..NetworkOptions::default() },
        worker_counts: vec![1; SERVER_COUNT],
        partition_count: 1,
        ..Options::new(1, SERVER_COUNT)
    });
    let request = match moved_copy {
        MovedCopy::Primary => {
            PlannerRequest::Migrate { partition: HOME, target: simulation.find_spare_server(HOME) }
        }
        MovedCopy::Follower => PlannerRequest::SetDraining(simulation.get_members(HOME)[1], true),
    };
    simulation.start_planner_request(0, request);
    let list_states = |simulation: &Simulation| -> Vec<_> {
        let servers = simulation.list_servers().into_iter();
        let statuses = servers.filter_map(|server| simulation.get_replica_status(server, HOME));
        statuses
            .map(|status| (status.epoch, status.primary, status.last, status.committed))
            .collect()
    };
    let is_reached = (0..step_count).all(|_| {
        let states = list_states(&simulation);
        simulation.run_until(to_millis(3000), |simulation| list_states(simulation) != states)
    });
    is_reached.then_some(simulation)
}

fn cut_links_at_each_step(moved_copy: MovedCopy, direction: Direction) {
    let step_count = (1..).find(|&count| run_move_steps(moved_copy, count).is_none()).unwrap();
    assert!(step_count > 10, "the move has only {step_count} steps");
    let mut failures = Vec::new();
    for step_index in 0..step_count {
        for server_index in 0..SERVER_COUNT {
            for peer_mask in 1..1 << (SERVER_COUNT - 1) {
                let mut simulation = run_move_steps(moved_copy, step_index).unwrap();
                let mut peers = simulation.list_servers();
                let server = peers.remove(server_index);
                for (index, peer) in peers.into_iter().enumerate() {
                    if peer_mask >> index & 1 == 1 {
                        simulation.block_links(server, peer, direction);
                    }
                }
                // The move continues without load first, so that the logs can stay equal.
                let idle_time = to_millis(100);
                simulation.run_for(idle_time);
                let gap = idle_time + simulation.measure_commit_gap(1, to_millis(400));
                if gap > FAILOVER_LIMIT {
                    failures.push(format!(
                        "step {step_index}, server {server}, peer_mask {peer_mask:03b}: {gap:?}"
                    ));
                }
                simulation.audit();
            }
        }
    }
    assert!(
        failures.is_empty(),
        "commits paused for longer than {FAILOVER_LIMIT:?}: {failures:#?}"
    );
}

#[test]
fn commits_resume_in_time_when_links_fail_while_a_primary_moves() {
    cut_links_at_each_step(MovedCopy::Primary, Direction::Both);
}

#[test]
fn commits_resume_in_time_when_inbound_links_fail_while_a_primary_moves() {
    cut_links_at_each_step(MovedCopy::Primary, Direction::Inbound);
}

#[test]
fn commits_resume_in_time_when_outbound_links_fail_while_a_primary_moves() {
    cut_links_at_each_step(MovedCopy::Primary, Direction::Outbound);
}

#[test]
fn commits_resume_in_time_when_links_fail_while_a_follower_moves() {
    cut_links_at_each_step(MovedCopy::Follower, Direction::Both);
}

#[test]
fn commits_resume_in_time_when_inbound_links_fail_while_a_follower_moves() {
    cut_links_at_each_step(MovedCopy::Follower, Direction::Inbound);
}

#[test]
fn commits_resume_in_time_when_outbound_links_fail_while_a_follower_moves() {
    cut_links_at_each_step(MovedCopy::Follower, Direction::Outbound);
}

/// The target still reaches the leaving member, which is no quorum of the new configuration.
#[test]
fn target_without_a_reachable_quorum_parks_no_request() {
    let mut simulation = run_move_steps(MovedCopy::Primary, 0).unwrap();
    let [_, followers @ ..] = simulation.get_members(HOME);
    let target = simulation.find_spare_server(HOME);
    let is_primary = |simulation: &Simulation| {
        simulation.get_replica(target, HOME).is_some_and(|(replica, _)| replica.is_primary())
    };
    assert!(simulation.run_until(to_millis(3000), is_primary));
    followers.into_iter().for_each(|follower| simulation.disconnect(target, follower));
    assert!(simulation.run_until(FAILOVER_LIMIT, |simulation| !is_primary(simulation)));
    let (replica, environment) = simulation.get_replica(target, HOME).unwrap();
    assert_eq!(replica.iterate_servers().count(), SERVER_COUNT);
    assert!(!environment.inspect(replica).is_primary_changing());
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
}

/// A repeated cutover throttles the writes to the progress of its target, and this one makes none.
#[test]
fn commits_resume_in_time_when_the_disk_of_the_target_stalls_while_a_primary_moves() {
    for step_index in 0.. {
        let Some(mut simulation) = run_move_steps(MovedCopy::Primary, step_index) else { break };
        let target = run_move_steps(MovedCopy::Primary, 0).unwrap().find_spare_server(HOME);
        simulation.set_disk_condition(target, DiskCondition::Stalled);
        let gap = simulation.measure_commit_gap(1, to_millis(5000));
        assert!(gap <= FAILOVER_LIMIT, "step {step_index}: {gap:?}");
    }
}
