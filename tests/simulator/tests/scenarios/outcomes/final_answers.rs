//! A key that a status query has answered `aborted` keeps that answer.

use std::time::Duration;

use stampede_client::{IdempotencyKey, Status, StatusQuery, Target, TransactionOptions};
use stampede_protocol::Transaction;
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::transaction::TransactionRequest;
use stampede_sim::{Options, Simulation};

use super::delayed_requests::skip_time;
use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

fn create_key(simulation: &Simulation, name: &str) -> IdempotencyKey {
    IdempotencyKey::new(name).with_scope(simulation.find_key(HOME))
}

/// Runs a transaction under `key` that commits if `should_commit`, and otherwise fails its condition.
fn execute_with_key(simulation: &mut Simulation, key: IdempotencyKey, should_commit: bool) {
    let mut deletion = Transaction::new();
    deletion.delete(("carts", &simulation.find_key(HOME))).if_exists(!should_commit);
    let options = TransactionOptions::default().with_idempotency_key(key);
    let ticket =
        simulation.start_request(1, |machine, token| machine.execute(&deletion, &options, token));
    assert_eq!(simulation.wait_for_transaction(ticket).is_ok(), should_commit);
}

fn is_aborted(simulation: &mut Simulation, name: &str, sent_unix_us: u64) -> bool {
    let age = Some(Duration::from_micros(simulation.get_wall_clock_us() - sent_unix_us));
    let query = StatusQuery::Key { key: create_key(simulation, name), age };
    matches!(simulation.query_status(2, &query).unwrap(), Status::Aborted { .. })
}

/// Returns a cluster in which the key `failed` has failed, and the Unix time of that request in µs.
fn create_cluster_with_failure() -> (Simulation, u64) {
    let mut simulation = create_cluster(Options::new(1, 3));
    record_import(&mut simulation);
    simulation.run_for(2 * SECOND);
    let (sent_unix_us, key) = (simulation.get_wall_clock_us(), create_key(&simulation, "failed"));
    execute_with_key(&mut simulation, key, false);
    (simulation, sent_unix_us)
}

fn assert_answers_unchanged(run_event: impl Fn(&mut Simulation)) {
    let (mut simulation, sent_unix_us) = create_cluster_with_failure();
    for name in ["failed", "unused"] {
        assert!(is_aborted(&mut simulation, name, sent_unix_us), "the first answer for {name}");
    }
    run_event(&mut simulation);
    for name in ["failed", "unused", "failed", "unused"] {
        assert!(is_aborted(&mut simulation, name, sent_unix_us), "a later answer for {name}");
    }
}

fn record_import(simulation: &mut Simulation) {
    let request = TransactionRequest::RaiseKeyFloor(simulation.get_wall_clock_us() / 1000);
    simulation.call(Target::Primary(HOME), &RequestBody::Transaction(request)).unwrap();
}

#[test]
fn answer_is_unchanged_after_an_import() {
    assert_answers_unchanged(record_import);
}

#[test]
fn answer_is_unchanged_after_an_import_and_a_renewal() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.run_for(100 * SECOND);
    let sent_unix_us = simulation.get_wall_clock_us();
    assert!(is_aborted(&mut simulation, "unused", sent_unix_us));
    simulation.run_for(SECOND);
    record_import(&mut simulation);
    skip_time(&mut simulation, 13 * HOUR);
    assert!(is_aborted(&mut simulation, "unused", sent_unix_us));
}

#[test]
fn answer_is_unchanged_once_the_clock_rate_margin_includes_an_earlier_import() {
    assert_answers_unchanged(|simulation| skip_time(simulation, 10 * HOUR));
}

#[test]
fn answer_is_unchanged_after_many_short_retentions() {
    assert_answers_unchanged(|simulation| {
        for index in 0..100 {
            let key = create_key(simulation, &index.to_string()).with_retention(SECOND);
            execute_with_key(simulation, key, true);
        }
        simulation.run_for(5 * SECOND);
    });
}

#[test]
fn recorded_answers_do_not_count_as_short_retentions() {
    let (mut simulation, _) = create_cluster_with_failure();
    record_import(&mut simulation);
    skip_time(&mut simulation, HOUR);
    let sent_unix_us = simulation.get_wall_clock_us();
    let names = Vec::from_iter((0..100).map(|index| index.to_string()));
    for name in &names {
        let key = create_key(&simulation, name);
        execute_with_key(&mut simulation, key, false);
    }
    skip_time(&mut simulation, 11 * HOUR);
    assert!(names.iter().all(|name| is_aborted(&mut simulation, name, sent_unix_us)));
    skip_time(&mut simulation, 4 * HOUR);
    assert!(is_aborted(&mut simulation, "unused", sent_unix_us));
}

#[test]
fn answer_is_recorded_although_the_key_reserve_is_exhausted() {
    let (mut simulation, sent_unix_us) = create_cluster_with_failure();
    for server in simulation.list_servers() {
        simulation.set_out_of_memory(server, true);
    }
    simulation.run_for(SECOND);
    let error = (0..5000).find_map(|index| {
        let key = create_key(&simulation, &format!("{index:01000}"));
        simulation.query_status(2, &StatusQuery::Key { key, age: None }).err()
    });
    assert_eq!(error.map(|error| error.code), Some(ErrorCode::OutcomeUnknown));
    assert!(is_aborted(&mut simulation, "failed", sent_unix_us));
    record_import(&mut simulation);
    assert!(is_aborted(&mut simulation, "failed", sent_unix_us));
}

#[test]
fn answer_is_unchanged_after_an_import_for_a_client_whose_clock_is_behind() {
    assert_answers_unchanged(|simulation| {
        record_import(simulation);
        simulation.restart_client(2, -10_000_000);
    });
}

#[test]
fn answer_is_unchanged_after_a_failover_for_a_client_whose_clock_is_an_hour_behind() {
    assert_answers_unchanged(|simulation| {
        record_import(simulation);
        simulation.run_for(100 * SECOND);
        simulation.kill_server(simulation.get_members(HOME)[0]);
        simulation.restart_client(2, -3_600_000_000);
    });
}

#[test]
fn stored_answer_covers_no_earlier_request_of_a_client_whose_clock_is_behind() {
    let mut simulation = create_cluster(Options::new(1, 3));
    for name in (0..100).map(|index| index.to_string()) {
        simulation.restart_client(2, 0);
        let before_loss_us = simulation.get_wall_clock_us();
        record_import(&mut simulation);
        simulation.run_for(SECOND / 10);
        let after_loss_us = simulation.get_wall_clock_us();
        assert!(is_aborted(&mut simulation, &name, after_loss_us), "key {name}");
        simulation.restart_client(2, -10_000_000);
        assert!(!is_aborted(&mut simulation, &name, before_loss_us), "key {name}");
    }
}

#[test]
fn answer_is_unchanged_after_an_outage_for_a_client_whose_clock_is_behind() {
    assert_answers_unchanged(|simulation| {
        let servers = simulation.list_servers();
        servers.iter().for_each(|&server| simulation.stop_server(server));
        simulation.run_for(100 * SECOND);
        servers.iter().for_each(|&server| simulation.start_server(server));
        simulation.run_for(5 * SECOND);
        record_import(simulation);
        simulation.restart_client(2, -10_000_000);
    });
}
