//! Requests and status queries that arrive long after they were sent.

use std::time::Duration;

use stampede_client::{Commit, Failure, IdempotencyKey, Status, StatusQuery, TransactionOptions};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::mutation::Space;
use stampede_sim::{Options, Simulation};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

/// Lets `duration` pass, all but its last 100 s with paused servers, which is quicker to simulate.
pub fn skip_time(simulation: &mut Simulation, duration: Duration) {
    let (servers, running_time) = (simulation.list_servers(), 100 * SECOND);
    servers.iter().for_each(|&server| simulation.pause_server(server));
    simulation.run_for(duration - running_time);
    servers.iter().for_each(|&server| simulation.resume_server(server));
    simulation.run_for(running_time);
}

fn create_key(simulation: &Simulation, name: &str) -> IdempotencyKey {
    IdempotencyKey::new(name).with_scope(simulation.find_key(HOME))
}

fn execute_deposit(
    simulation: &mut Simulation,
    name: &str,
    retention: Duration,
) -> Result<Commit, Failure> {
    let (deposit, key) = (create_deposit(simulation, &[HOME]), create_key(simulation, name));
    let options = TransactionOptions::default().with_idempotency_key(key.with_retention(retention));
    let ticket =
        simulation.start_request(1, |machine, token| machine.execute(&deposit, &options, token));
    simulation.wait_for_transaction(ticket)
}

fn query_key(simulation: &mut Simulation, name: &str, age: Duration) -> Status {
    let query = StatusQuery::Key { key: create_key(simulation, name), age: Some(age) };
    simulation.query_status(2, &query).unwrap()
}

#[test]
fn many_short_retentions_expire_no_recent_key() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.run_for(100 * SECOND);
    for index in 0..200 {
        execute_deposit(&mut simulation, &index.to_string(), SECOND).unwrap();
    }
    let status = query_key(&mut simulation, "payment", 90 * SECOND);
    skip_time(&mut simulation, 2 * HOUR);
    let key = create_key(&simulation, "order").with_retention(3 * HOUR);
    let stated = simulation.query_status(2, &StatusQuery::Key { key, age: Some(2 * HOUR) });
    assert!(matches!(stated, Ok(Status::Aborted { .. })), "{stated:?}");
    assert!(matches!(status, Status::Aborted { .. }), "the unused key is {status:?}");
}

#[test]
fn cancellation_outlasts_a_retention_that_the_query_omitted() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let status = query_key(&mut simulation, "order", Duration::ZERO);
    assert!(matches!(status, Status::Aborted { .. }), "{status:?}");
    skip_time(&mut simulation, 25 * HOUR);
    for _ in 0..2 {
        let failure = execute_deposit(&mut simulation, "order", 48 * HOUR).unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::Cancelled);
        assert_ne!(query_key(&mut simulation, "order", 25 * HOUR), Status::Committed);
    }
}

#[test]
fn cancellations_are_packed_after_their_retention() {
    const KEY_COUNT: usize = 1000;
    let mut simulation = create_cluster(Options::new(1, 3));
    let create_name = |index| format!("{index:01000}");
    let key = create_key(&simulation, "stated").with_retention(48 * HOUR);
    simulation.query_status(2, &StatusQuery::Key { key, age: None }).unwrap();
    for index in 0..KEY_COUNT {
        query_key(&mut simulation, &create_name(index), Duration::ZERO);
    }
    skip_time(&mut simulation, 23 * HOUR);
    assert_eq!(simulation.count_records(HOME, Space::Rows), KEY_COUNT + 1);
    // This query renews the oldest cancellation.
    query_key(&mut simulation, &create_name(0), Duration::ZERO);
    skip_time(&mut simulation, 2 * HOUR);
    assert_eq!(simulation.count_records(HOME, Space::Rows), 2);
    simulation.kill_server(simulation.get_members(HOME)[0]);
    let status = query_key(&mut simulation, &create_name(1), Duration::ZERO);
    assert!(matches!(status, Status::Aborted { .. }), "{status:?}");
    for name in ["stated", &create_name(0), &create_name(1), &create_name(KEY_COUNT - 1)] {
        let failure = execute_deposit(&mut simulation, name, 48 * HOUR).unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::Cancelled);
    }
}

#[test]
fn cancelled_key_never_commits_however_many_follow() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let names = Vec::from_iter((0..1000).map(|index| format!("{index:01000}")));
    names.iter().for_each(|name| _ = query_key(&mut simulation, name, Duration::ZERO));
    skip_time(&mut simulation, 25 * HOUR);
    let result = execute_deposit(&mut simulation, &names[0], 48 * HOUR);
    assert!(result.is_err(), "the cancelled key has committed");
}

#[test]
fn failure_stays_recorded_for_a_request_that_is_delayed_beyond_its_retention() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut deletion = stampede_protocol::Transaction::new();
    deletion.delete((TABLE, &simulation.find_key(HOME))).if_exists(true);
    let key = create_key(&simulation, "deletion").with_retention(SECOND);
    let options = TransactionOptions::default().with_idempotency_key(key);
    for name in ["first", "second"] {
        let ticket = simulation
            .start_request(1, |machine, token| machine.execute(&deletion, &options, token));
        let failure = simulation.wait_for_transaction(ticket).unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::ConditionFailed);
        execute_deposit(&mut simulation, name, HOUR).unwrap();
        simulation.run_for(10 * SECOND);
    }
}
