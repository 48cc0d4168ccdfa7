//! What a transaction does only after a fresh fetch (R74 to R76, R78).

use stampede_client::Target;
use stampede_protocol::client::RequestBody;
use stampede_protocol::commit::{AttemptId, CommitBody, CommitMessage};
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::KEY_TABLE;
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::Relay;
use stampede_protocol::principal::Action;
use stampede_protocol::sequencer::Tick;
use stampede_protocol::transaction::{Execute, TransactionRequest};
use stampede_protocol::{Comparison, Row, Transaction};

use super::*;
use crate::outcomes::owners::create_principal;

/// Holds all that the sequencer tells `server`.
fn hold_fetches(simulation: &mut Simulation, server: ServerId) {
    intercept(simulation, Verdict::Hold, move |message| {
        message.destination == server.into() && is_sequencer_message(message)
    });
}

fn release_fetches(simulation: &mut Simulation) {
    simulation.clear_filter();
    simulation.release_held_messages();
}

#[test]
fn timestamps_follow_real_time_across_partitions_and_clients() {
    let mut simulation =
        create_cluster(Options { partition_count: 12, ..create_skewed_options(1, 12) });
    let mut previous = CommitTimestamp::ZERO;
    for step in 0..200_u16 {
        let partitions = [step * 5 % 12, (step * 5 + 1) % 12].map(PartitionId);
        let deposit = create_deposit(&simulation, &partitions[..1 + usize::from(step % 3 == 0)]);
        let timestamp = simulation.execute(usize::from(step % 2), &deposit).unwrap().timestamp;
        assert!(timestamp > previous, "step {step}");
        previous = timestamp;
    }
}

#[test]
fn home_decides_only_after_its_fetch() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let (home, transfer) = (simulation.find_primary(HOME).unwrap(), create_transfer(&simulation));
    // The client makes the partition of its hottest row the home.
    (0..3).for_each(|_| _ = commit_deposit(&mut simulation));
    hold_fetches(&mut simulation, home);
    let ticket = simulation.start_transaction(0, &transfer);
    simulation.run_for(to_millis(50));
    assert_eq!(
        simulation.count_records(PARTICIPANT, Space::Intents),
        1,
        "a participant votes without a fetch"
    );
    assert!(!simulation.has_reply(ticket));
    release_fetches(&mut simulation);
    simulation.wait_for_transaction(ticket).unwrap();
}

#[test]
fn restricted_principal_reads_a_key_only_after_a_fresh_fetch() {
    let mut simulation = create_cluster_with_separate_members();
    simulation.set_client_principal(2, create_principal("a", TABLE, &[Action::Write]));
    let mut read = Transaction::new();
    read.get((KEY_TABLE, "1234"));
    let execute = Execute { operations: read.as_bytes(), timeout_ms: 1000, ..Execute::default() };
    let body = RequestBody::Transaction(TransactionRequest::Execute(execute));
    let start_read = |simulation: &mut Simulation| {
        simulation.start_request(2, |machine, token| {
            machine.call(Target::Primary(HOME), &body, Some(to_millis(1000)), token)
        })
    };
    // The first read connects the client.
    let ticket = start_read(&mut simulation);
    simulation.wait_for_call(ticket).unwrap();
    let home = simulation.find_primary(HOME).unwrap();
    hold_fetches(&mut simulation, home);
    let ticket = start_read(&mut simulation);
    simulation.run_for(to_millis(50));
    assert!(!simulation.has_reply(ticket));
    release_fetches(&mut simulation);
    simulation.wait_for_call(ticket).unwrap();
}

/// The test fails at first, and is true after the fetch.
#[test]
fn false_condition_is_reported_only_after_a_fresh_fetch() {
    for (sold_out, is_tested_first) in [(HOME, false), (HOME, true), (PARTICIPANT, false)] {
        let mut options = Options::new(1, 5);
        options.client_settings.uses_direct_attempts = false;
        let mut simulation = create_cluster(options);
        simulation.execute(0, &create_transfer(&simulation)).unwrap();
        (0..20).for_each(|_| _ = commit_deposit(&mut simulation));
        let mut purchase = Transaction::new();
        for partition in [HOME, PARTICIPANT] {
            let minimum = if partition == sold_out { 1000 } else { 0 };
            let key = simulation.find_key(partition);
            purchase.update((TABLE, &key)).if_field(FIELD, Comparison::Gte, minimum).add(FIELD, -1);
        }
        if is_tested_first {
            // After a failure, the home tests its conditions before it sends a `Prepare`.
            simulation.execute(0, &purchase).unwrap_err();
        }
        let server = simulation.find_primary(sold_out).unwrap();
        hold_fetches(&mut simulation, server);
        let ticket = simulation.start_transaction(0, &purchase);
        simulation.run_for(to_millis(50));
        assert!(!simulation.has_reply(ticket), "partition {sold_out} has answered");
        release_fetches(&mut simulation);
        assert_eq!(
            simulation.wait_for_transaction(ticket).unwrap_err().error.code,
            ErrorCode::ConditionFailed
        );
    }
}

#[test]
fn new_primary_votes_above_all_that_its_predecessor_has_read() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let [old_primary, ..] = simulation.get_members(HOME);
    let mut read = Transaction::new();
    read.get((TABLE, &simulation.find_key(HOME)));
    simulation.run_for(Duration::from_secs(1));
    let closed = simulation.execute(0, &read).unwrap().timestamp;
    intercept(&mut simulation, Verdict::Drop, is_sequencer_message);
    simulation.kill_server(old_primary);
    let primary = wait_for_new_primary(&mut simulation, HOME, old_primary);
    let is_serving = |simulation: &Simulation| simulation.is_serving(HOME);
    assert!(!simulation.run_until(to_millis(500), is_serving));
    simulation.clear_filter();
    simulation.wait_until("the new primary serves", is_serving);
    assert!(
        simulation.get_replica(primary, HOME).unwrap().1.turn.commit_clock.get_latest() > closed
    );
}

#[test]
fn commit_beyond_the_end_of_a_tick_fetches_again() {
    let mut simulation = create_cluster(Options::new(1, 5));
    (0..20).for_each(|_| _ = commit_deposit(&mut simulation));
    let [home, participant] = [HOME, PARTICIPANT].map(|id| simulation.find_primary(id).unwrap());
    intercept(&mut simulation, Verdict::Hold, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
    });
    let ticket = simulation.start_transaction(0, &create_transfer(&simulation));
    simulation.run_for(to_millis(5));

    // Another worker has used up the tick of the home's fetch.
    let clock = simulation.get_replica(home, HOME).unwrap().1.turn.commit_clock.get_latest();
    let timestamp = CommitTimestamp(clock.0 | (Tick::TIMESTAMP_COUNT - 1));
    let abort = CommitMessage {
        timestamp,
        attempt: AttemptId { issuer: 1, number: 1 },
        body: CommitBody::Abort,
    };
    let relay = Relay { server: participant, partition: PARTICIPANT, hop_count: 0 };
    simulation.inject_message((participant, home), HOME, &PeerMessage::Commit(relay, abort));
    simulation.run_for(to_millis(5));
    release_fetches(&mut simulation);
    assert!(simulation.wait_for_transaction(ticket).unwrap().timestamp > timestamp);
    assert_eq!(simulation.count_marks("tick exhausted"), 1);
}

#[test]
fn expiries_stay_in_an_issued_tick() {
    let mut simulation = create_cluster(Options { partition_count: 1, ..Options::new(1, 3) });
    for batch in 0..60 {
        let mut holds = Transaction::new();
        for number in 0..100 {
            holds.put(("holds", &format!("{batch}-{number}")), &Row::new()).set_ttl_ms(1000);
        }
        simulation.execute(0, &holds).unwrap();
    }
    let (server, row_count) =
        (simulation.find_primary(HOME).unwrap(), simulation.count_records(HOME, Space::Rows));
    // All rows are overdue when the sweep gets its last fetches.
    hold_fetches(&mut simulation, server);
    simulation.run_for(to_millis(1500));
    simulation.release_held_messages();
    simulation.run_for(to_millis(1000));
    let expired_count = row_count - simulation.count_records(HOME, Space::Rows);
    assert!((1..6000).contains(&expired_count), "{expired_count} rows have expired");
    release_fetches(&mut simulation);
    simulation.wait_until("all rows have expired", |simulation| {
        simulation.count_records(HOME, Space::Rows) == row_count - 6000
    });
}
