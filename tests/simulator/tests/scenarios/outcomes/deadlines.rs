//! A write does not commit after its client has stopped waiting (R35).

use stampede_client::TransactionOptions;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::id::PartitionId;
use stampede_sim::{Options, Simulation, Ticket, Verdict};

use crate::support::*;

const HOUR_US: i64 = 3_600_000_000;

/// Returns a cluster in which no two wall clocks agree.
fn create_skewed_cluster() -> Simulation {
    let mut simulation = create_cluster(Options::new(1, 3));
    for (server, hours) in simulation.list_servers().into_iter().zip([-30, 0, 7]) {
        simulation.set_wall_clock_offset(server, hours * HOUR_US);
    }
    simulation.restart_client(1, 3 * HOUR_US);
    simulation
}

fn start_deposit(
    simulation: &mut Simulation,
    partitions: &[PartitionId],
    timeout_ms: u64,
) -> Ticket {
    let deposit = create_deposit(simulation, partitions);
    let options = TransactionOptions::default().with_timeout(to_millis(timeout_ms));
    simulation.start_request(1, |machine, token| machine.execute(&deposit, &options, token))
}

#[test]
fn first_write_of_a_connection_commits_only_before_its_deadline() {
    for (delay_ms, expected_balance) in [(800, 1), (1001, 0), (100_000, 0)] {
        let mut simulation = create_skewed_cluster();
        intercept(&mut simulation, Verdict::Hold, is_execute_request);
        start_deposit(&mut simulation, &[HOME], 1000);
        simulation.run_for(to_millis(delay_ms));
        simulation.clear_filter();
        simulation.release_held_messages();
        simulation.run_for(to_millis(1000));
        assert_eq!(read_balances(&mut simulation), [expected_balance, 0], "{delay_ms} ms");
    }
}

#[test]
fn home_that_pauses_before_its_decision_does_not_commit_after_the_deadline() {
    let mut simulation = create_skewed_cluster();
    let vote_count = intercept(&mut simulation, Verdict::Hold, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
    });
    let ticket = start_deposit(&mut simulation, &[HOME, PARTICIPANT], 100);
    wait_for_count(&mut simulation, &vote_count, 1);
    let [primary, ..] = simulation.get_members(HOME);
    simulation.pause_server(primary);
    simulation.clear_filter();
    simulation.release_held_messages();
    assert!(simulation.wait_for_transaction(ticket).unwrap_err().is_outcome_unknown());
    simulation.resume_server(primary);
    simulation.run_for(to_millis(1000));
    assert_eq!(simulation.get_members(HOME)[0], primary);
    assert_eq!(read_balances(&mut simulation), [0; 2]);
}
