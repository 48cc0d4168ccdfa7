//! Failures and stray messages in the middle of a multi-partition commit.

mod delays;
mod resends;

use std::cell::Cell;
use std::rc::Rc;

use stampede_client::{Status, StatusQuery};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::mutation::Space;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{FAILOVER_LIMIT, Message, Node, Options, Simulation, Verdict};

use crate::support::*;

/// The request, `Prepare`, vote, reply, `Commit` and acknowledgement.
const MESSAGE_COUNT: usize = 6;

/// Lets a commit run up to its message `last_message`. The entries that the primary of `partition`
/// appends from then on reach `follower_count` followers.
fn interrupt_commit(
    simulation: &mut Simulation,
    partition: PartitionId,
    last_message: usize,
    follower_count: usize,
) -> Rc<Cell<usize>> {
    let excluded_followers = simulation.get_members(partition)[1 + follower_count..].to_vec();
    let count = Rc::new(Cell::new(0));
    let shared_count = Rc::clone(&count);
    simulation.set_filter(move |message| {
        let is_over = shared_count.get() >= last_message;
        let is_commit_step = is_execute_request(message)
            || is_transaction_response(message)
            || get_commit_body(message).is_some();
        let is_excluded = get_append(message, partition).is_some()
            && excluded_followers.iter().any(|&follower| message.destination == follower.into());
        shared_count.set(shared_count.get() + usize::from(is_commit_step));
        if is_over && (is_commit_step || is_excluded) { Verdict::Drop } else { Verdict::Deliver }
    });
    count
}

fn run_interrupted_commit(
    partition: PartitionId,
    last_message: usize,
    follower_count: usize,
    kills_successor: bool,
) -> bool {
    let mut simulation = create_cluster(Options::new(last_message as u64, 5));
    simulation.measure_commit_gap(0, to_millis(0));
    simulation.run_for(to_millis(50));
    let [primary, ..] = simulation.get_members(partition);
    let count = interrupt_commit(&mut simulation, partition, last_message, follower_count);
    let (ticket, id) = simulation.start_prepared_transaction(1, &create_transfer(&simulation));
    assert_eq!(id.home, HOME);
    wait_for_count(&mut simulation, &count, last_message);
    simulation.run_for(to_millis(5));
    simulation.kill_server(primary);
    simulation.clear_filter();
    simulation.reset_connections(Node::Client(1), 1.0);
    if kills_successor {
        let successor = wait_for_new_primary(&mut simulation, partition, primary);
        simulation.run_for(std::time::Duration::from_micros(300 * follower_count as u64));
        simulation.restart_server(successor);
        simulation.start_server(primary);
    }
    let result = simulation.wait_for_transaction(ticket);
    assert!(!result.as_ref().is_err_and(|failure| failure.is_outcome_unknown()), "{result:?}");
    let status = simulation.query_status(2, &StatusQuery::Id(id)).unwrap();
    assert_eq!(status == Status::Committed, result.is_ok());
    simulation.audit();
    assert_eq!(read_balances(&mut simulation), [i64::from(result.is_ok()); 2]);
    result.is_ok()
}

#[test]
fn commit_has_one_outcome_whichever_primary_dies_after_whichever_message() {
    for partition in [HOME, PARTICIPANT] {
        for last_message in 1..=MESSAGE_COUNT {
            for follower_count in 0..=2 {
                for kills_successor in [false, true] {
                    println!("{partition}, {last_message}, {follower_count}, {kills_successor}");
                    let is_committed = run_interrupted_commit(
                        partition,
                        last_message,
                        follower_count,
                        kills_successor,
                    );
                    assert!(is_committed || last_message < 4, "a committed decision was lost");
                }
            }
        }
    }
}

#[test]
fn intent_of_a_committed_transaction_outlasts_seconds_without_its_commit() {
    let mut simulation = create_cluster(Options::new(1, 5));
    intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    simulation.run_for(to_millis(3000));
    simulation.clear_filter();
    simulation.audit();
    assert_eq!(read_balances(&mut simulation), [1; 2]);
}

#[test]
fn two_thousand_commits_in_flight_settle_within_the_failover_limit() {
    const COMMIT_COUNT: usize = 2000;
    let faults = [Simulation::kill_server, Simulation::pause_server];
    for (inject_fault, partition) in
        faults.into_iter().flat_map(|fault| [(fault, HOME), (fault, PARTICIPANT)])
    {
        let mut simulation = create_cluster(Options::new(1, 5));
        let transfer = create_transfer(&simulation);
        simulation.execute(1, &transfer).unwrap();
        let [primary, _, slow_follower] = simulation.get_members(partition);
        simulation.set_filter(move |message| match get_commit_body(message) {
            Some(CommitBody::Prepared { .. }) => Verdict::Hold,
            None if message.partition == partition
                && message.destination == slow_follower.into() =>
            {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });
        let tickets: Vec<_> =
            (0..COMMIT_COUNT).map(|_| simulation.start_transaction(1, &transfer)).collect();
        simulation.wait_until("every vote is held", |simulation| {
            simulation.count_held_messages() >= COMMIT_COUNT
        });
        assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), COMMIT_COUNT);
        simulation.release_held_messages();
        simulation.run_until(FAILOVER_LIMIT, |simulation| {
            simulation.count_records(HOME, Space::Decisions) > 100
        });
        inject_fault(&mut simulation, primary);
        simulation.clear_filter();
        let settle_time = simulation.wait_until("every commit is settled", |simulation| {
            tickets.iter().all(|&ticket| simulation.has_reply(ticket))
                && simulation.find_primary(partition).is_some_and(|server| server != primary)
                && simulation.count_records(PARTICIPANT, Space::Intents) == 0
        });
        assert!(settle_time <= FAILOVER_LIMIT, "settling took {settle_time:?}");
        for ticket in tickets {
            simulation.wait_for_transaction(ticket).unwrap();
        }
        simulation.audit();
        assert_eq!(read_balances(&mut simulation), [1 + COMMIT_COUNT as i64; 2]);
    }
}

/// Sends the held messages again, and asserts that the balances are still `expected_balance`.
#[track_caller]
fn assert_replay_has_no_effect(simulation: &mut Simulation, expected_balance: i64) {
    assert!(simulation.count_held_messages() > 0);
    simulation.resend_held_messages();
    simulation.run_for(to_millis(300));
    assert_eq!(read_balances(simulation), [expected_balance; 2]);
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 0);
}

#[test]
fn late_and_repeated_prepares_and_commits_have_no_second_effect() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let transfer = create_transfer(&simulation);
    intercept(&mut simulation, Verdict::Duplicate, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Prepare(_) | CommitBody::Commit(_)))
    });
    simulation.execute(1, &transfer).unwrap();
    simulation.wait_until("the decision is deleted", |simulation| {
        simulation.count_records(HOME, Space::Decisions) == 0
    });

    // This attempt is aborted while its `Prepare` is in the network.
    let count = intercept(&mut simulation, Verdict::Hold, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Prepare(_)))
    });
    let (ticket, id) = simulation.start_prepared_transaction(1, &transfer);
    wait_for_count(&mut simulation, &count, 1);
    simulation.query_status(2, &StatusQuery::Id(id)).unwrap();
    assert_eq!(
        simulation.wait_for_transaction(ticket).unwrap_err().error.code,
        ErrorCode::Cancelled
    );
    simulation.clear_filter();
    assert_replay_has_no_effect(&mut simulation, 1);

    for partition in [PARTICIPANT, HOME] {
        // A pause keeps the connections of the held messages open.
        let [primary, ..] = simulation.get_members(partition);
        simulation.pause_server(primary);
        wait_for_new_primary(&mut simulation, partition, primary);
        simulation.resume_server(primary);
        simulation.wait_until_healthy();
        assert_replay_has_no_effect(&mut simulation, 1);
        simulation.migrate(partition, simulation.find_spare_server(partition));
        assert_replay_has_no_effect(&mut simulation, 1);
    }
    simulation.audit();
}

#[test]
fn duplicate_prepare_aborts_while_the_decision_is_still_pending() {
    let mut simulation = create_cluster(Options::new(1, 5));
    simulation.set_filter(|message| match get_commit_body(message) {
        Some(CommitBody::Prepare(_)) => Verdict::Duplicate,
        Some(CommitBody::Acknowledge) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    simulation.run_for(to_millis(10));
    simulation.release_held_messages();
    simulation.run_for(to_millis(500));
    assert_eq!(simulation.count_records(HOME, Space::Decisions), 1);
    simulation.audit();
    assert_eq!(read_balances(&mut simulation), [1, 1]);
}

#[test]
fn read_locks_survive_the_failover_of_a_participant_that_only_read() {
    for seed in 0..8 {
        let mut simulation = create_cluster(Options::new(seed, 5));
        let outsider = simulation.find_spare_server(PARTICIPANT);
        simulation.migrate(HOME, outsider);
        simulation.wait_until_healthy();
        (1..=2)
            .for_each(|client_index| _ = simulation.measure_commit_gap(client_index, to_millis(0)));
        // Each of the two transactions may take its row only while the other row is absent.
        let [home_key, participant_key] = [HOME, PARTICIPANT].map(|id| simulation.find_key(id));
        let create_claim = |own_key: &str, other_key: &str| {
            let mut claim = Transaction::new();
            claim.put((TABLE, own_key), &Row::new());
            claim.check((TABLE, other_key)).if_exists(false);
            claim
        };
        // The home receives neither the vote nor the reset until the second claim has had its chance.
        let [primary, ..] = simulation.get_members(PARTICIPANT);
        simulation.set_link_blocked(primary, outsider, true);
        let count = intercept(&mut simulation, Verdict::Deliver, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
        });
        let first = simulation.start_transaction(1, &create_claim(&home_key, &participant_key));
        wait_for_count(&mut simulation, &count, 1);
        simulation.kill_server(primary);
        wait_for_new_primary(&mut simulation, PARTICIPANT, primary);
        assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 1);
        let second = simulation.start_transaction(2, &create_claim(&participant_key, &home_key));
        simulation.run_for(to_millis(20));
        simulation.heal_network();
        let results = [first, second].map(|ticket| simulation.wait_for_transaction(ticket));
        assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1, "{results:?}");
        simulation.audit();
    }
}

#[test]
fn repeated_commit_is_not_acknowledged_before_its_entry_is_replicated() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let [primary, ..] = simulation.get_members(PARTICIPANT);
    let is_commit =
        |message: &Message| matches!(get_commit_body(message), Some(CommitBody::Commit(_)));
    let count = intercept(&mut simulation, Verdict::Hold, is_commit);
    simulation.execute(1, &create_transfer(&simulation)).unwrap();
    wait_for_count(&mut simulation, &count, 1);
    intercept(&mut simulation, Verdict::Drop, |message| get_append(message, PARTICIPANT).is_some());
    simulation.resend_held_messages();
    simulation.release_held_messages();
    simulation.run_for(to_millis(100));
    assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 0);
    simulation.kill_server(primary);
    simulation.clear_filter();
    assert_eq!(read_balances(&mut simulation), [1, 1]);
    simulation.audit();
}

#[test]
fn transactions_of_equal_priority_that_lock_in_opposite_orders_do_not_deadlock() {
    let mut simulation = create_cluster(Options::new(1, 5));
    simulation.measure_commit_gap(1, to_millis(0));
    // Both homes pass their first test before either `Prepare` arrives.
    let [first, second] = [HOME, PARTICIPANT].map(|partition| simulation.get_members(partition)[0]);
    simulation.delay_link(first, second, to_millis(2));
    simulation.delay_link(second, first, to_millis(2));
    let start = simulation.get_time();
    // One client gives the same priority to all transactions that it starts at one instant.
    let tickets = [[HOME, PARTICIPANT], [PARTICIPANT, HOME]].map(|partitions| {
        let transaction = create_deposit(&simulation, &partitions);
        let (ticket, id) = simulation.start_prepared_transaction(1, &transaction);
        assert_eq!(id.home, partitions[0]);
        ticket
    });
    tickets.into_iter().for_each(|ticket| _ = simulation.wait_for_transaction(ticket).unwrap());
    assert!(simulation.get_time() - start < to_millis(100));
    assert!(simulation.count_marks("attempt wounded") > 0, "the transactions did not conflict");
    simulation.audit();
    assert_eq!(read_balances(&mut simulation), [2, 2]);
}

/// Each primary numbers its attempts from 1, and a resend keeps its priority. So the two `Prepare`s
/// differ only in their epoch.
#[test]
fn queued_prepares_from_before_and_after_a_failover_are_distinct_waiters() {
    const BLOCKING_HOME: PartitionId = PartitionId(2);
    let mut simulation = create_cluster(Options::new(1, 5));
    let [home_primary, ..] = simulation.get_members(HOME);
    let commit_count = intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    // The first addition creates the row, so its intent excludes the transfer.
    let blocker = create_deposit(&simulation, &[BLOCKING_HOME, PARTICIPANT]);
    simulation.execute(0, &blocker).unwrap();
    wait_for_count(&mut simulation, &commit_count, 1);
    let (ticket, id) = simulation.start_prepared_transaction(1, &create_transfer(&simulation));
    assert_eq!(id.home, HOME);
    simulation.run_for(to_millis(5));
    simulation.kill_server(home_primary);
    simulation.run_for(to_millis(200));
    simulation.clear_filter();
    simulation.wait_for_transaction(ticket).unwrap();
    simulation.audit();
    assert_eq!(read_balances(&mut simulation), [1, 2]);
}
