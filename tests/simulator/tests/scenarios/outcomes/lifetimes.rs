//! How long keys, cancellations and outcomes last when requests are delayed.

use std::time::Duration;

use stampede_client::{IdempotencyKey, Status, StatusQuery, Target, TransactionOptions};
use stampede_protocol::admin::{PlannerRequest, ServerRequest};
use stampede_protocol::client::RequestBody;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::{ClientGeneration, TransactionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Options, Simulation, Ticket, Verdict};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const RETENTION: Duration = Duration::from_secs(2);

fn create_key(simulation: &Simulation) -> IdempotencyKey {
    IdempotencyKey::new("cart")
        .with_scope(simulation.find_key(PARTICIPANT))
        .with_retention(RETENTION)
}

fn start_keyed_transaction(simulation: &mut Simulation, transaction: &Transaction) -> Ticket {
    let options = TransactionOptions::default().with_idempotency_key(create_key(simulation));
    simulation.start_request(1, |machine, token| machine.execute(transaction, &options, token))
}

/// Queries the key with an age of zero.
fn query_key(simulation: &mut Simulation) -> Status {
    let query = StatusQuery::Key { key: create_key(simulation), age: Some(Duration::ZERO) };
    simulation.query_status(2, &query).unwrap()
}

/// Creates a cluster that retains outcomes for 90 s.
fn create_cluster_with_short_retention() -> Simulation {
    let mut options = Options::new(1, 3);
    options.settings.client_generation_period = 30 * SECOND;
    options.settings.retained_generation_count = 3;
    create_cluster(options)
}

fn commit_deposit(simulation: &mut Simulation) -> TransactionId {
    simulation.execute(0, &create_deposit(simulation, &[HOME])).unwrap().transaction_id.unwrap()
}

#[test]
fn query_that_is_delayed_past_the_retention_never_reports_a_commit_as_aborted() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let deposit = create_deposit(&simulation, &[HOME]);
    let ticket = start_keyed_transaction(&mut simulation, &deposit);
    simulation.wait_for_transaction(ticket).unwrap();
    simulation.run_for(55 * SECOND);
    for _ in 0..2 {
        let status = query_key(&mut simulation);
        assert!(matches!(status, Status::Expired { .. }), "{status:?}");
    }
}

#[test]
fn delayed_resend_does_not_hide_an_expired_commit_from_a_delayed_query() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut insert = Transaction::new();
    insert.insert(("orders", "ada"), &Row::new());
    for is_first in [true, false] {
        let ticket = start_keyed_transaction(&mut simulation, &insert);
        assert_eq!(simulation.wait_for_transaction(ticket).is_ok(), is_first);
        simulation.run_for(2 * RETENTION);
    }
    simulation.kill_server(simulation.get_members(PARTICIPANT)[0]);
    let status = query_key(&mut simulation);
    assert!(matches!(status, Status::Expired { .. }), "{status:?}");
    simulation.audit();
}

#[test]
fn later_key_loss_leaves_an_answer_unchanged() {
    let mut simulation = create_cluster(Options::new(1, 3));
    // The queries state an age of a second, which must not precede the cluster.
    simulation.run_for(2 * SECOND);
    let query_after_loss = |simulation: &mut Simulation, name: &str| {
        let request = RequestBody::Transaction(TransactionRequest::RaiseKeyFloor(0));
        simulation.call(Target::Primary(PARTICIPANT), &request).unwrap();
        let key = IdempotencyKey::new(name).with_scope(simulation.find_key(PARTICIPANT));
        simulation.query_status(2, &StatusQuery::Key { key, age: Some(SECOND) }).unwrap()
    };
    assert!(matches!(query_key(&mut simulation), Status::Aborted { .. }));
    for _ in 0..20 {
        assert!(matches!(query_after_loss(&mut simulation, "cart"), Status::Aborted { .. }));
        assert!(matches!(query_after_loss(&mut simulation, "other"), Status::Expired { .. }));
    }
}

#[test]
fn aborted_key_does_not_commit_after_its_retention() {
    for expected_code in [ErrorCode::Cancelled, ErrorCode::ConditionFailed] {
        let mut simulation = create_cluster(Options::new(1, 3));
        let mut withdrawal = Transaction::new();
        withdrawal.update((TABLE, &simulation.find_key(HOME))).add(FIELD, -1).if_exists(true);
        if expected_code == ErrorCode::ConditionFailed {
            let ticket = start_keyed_transaction(&mut simulation, &withdrawal);
            simulation.wait_for_transaction(ticket).unwrap_err();
        }
        assert!(matches!(query_key(&mut simulation), Status::Aborted { .. }));
        commit_deposit(&mut simulation);
        simulation.run_for(2 * RETENTION);
        let ticket = start_keyed_transaction(&mut simulation, &withdrawal);
        assert_eq!(simulation.wait_for_transaction(ticket).unwrap_err().error.code, expected_code);
    }
}

#[test]
fn short_retention_of_one_key_expires_no_other_key() {
    let mut options = Options::new(1, 3);
    options.client_settings.key_retention = RETENTION;
    let mut simulation = create_cluster(options);
    // The age in the queries must not precede the cluster.
    simulation.run_for(2 * SECOND);
    let deposit = create_deposit(&simulation, &[HOME]);
    let ticket = start_keyed_transaction(&mut simulation, &deposit);
    simulation.wait_for_transaction(ticket).unwrap();
    simulation.run_for(100 * SECOND);
    simulation.kill_server(simulation.get_members(PARTICIPANT)[0]);
    let [short_status, other_status] = ["cart", "payment"].map(|name| {
        let key = IdempotencyKey::new(name).with_scope(simulation.find_key(PARTICIPANT));
        simulation.query_status(2, &StatusQuery::Key { key, age: Some(101 * SECOND) }).unwrap()
    });
    assert!(matches!(short_status, Status::Expired { .. }), "{short_status:?}");
    assert!(matches!(other_status, Status::Aborted { .. }), "{other_status:?}");
}

#[test]
fn lifetime_in_an_intent_starts_at_its_commit() {
    for has_failover in [false, true] {
        let mut simulation = create_cluster(Options::new(1, 5));
        let (mut deposit, key) =
            (create_deposit(&simulation, &[HOME]), simulation.find_key(PARTICIPANT));
        // The largest write selects the home.
        deposit
            .put(("notes", &simulation.find_key(HOME)), &Row::new().with("text", "x".repeat(200)));
        deposit.put(("leases", &key), &Row::new()).set_ttl(RETENTION);
        let count = intercept(&mut simulation, Verdict::Drop, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
        });
        let ticket = start_keyed_transaction(&mut simulation, &deposit);
        wait_for_count(&mut simulation, &count, 1);
        simulation.run_for(2 * RETENTION);
        assert_eq!(simulation.count_records(PARTICIPANT, Space::Intents), 1);
        if has_failover {
            simulation.kill_server(simulation.get_members(PARTICIPANT)[0]);
        }
        simulation.clear_filter();
        simulation.wait_for_transaction(ticket).unwrap();
        assert!(simulation.read_row(("leases", &key)).is_some());
        let ticket = start_keyed_transaction(&mut simulation, &deposit);
        assert!(simulation.wait_for_transaction(ticket).unwrap().is_replay);
        simulation.run_for(RETENTION);
        assert!(simulation.read_row(("leases", &key)).is_none());
    }
}

#[test]
fn outcome_of_an_old_id_is_retained_from_its_commit() {
    let mut simulation = create_cluster_with_short_retention();
    commit_deposit(&mut simulation);
    let deposit = create_deposit(&simulation, &[HOME]);
    let mut prepared = None;
    simulation.start_request(0, |machine, token| {
        prepared = machine.prepare(&deposit);
        machine.await_readiness(None, token);
    });
    simulation.run_for(100 * SECOND);
    let ticket = simulation.start_request(0, |machine, token| {
        machine.execute_prepared(prepared.unwrap(), &deposit, None, token);
    });
    let id = simulation.wait_for_transaction(ticket).unwrap().transaction_id.unwrap();
    simulation.run_for(90 * SECOND);
    assert_eq!(simulation.query_status(1, &StatusQuery::Id(id)), Ok(Status::Committed));
}

#[test]
fn skip_of_generations_expires_no_outcome() {
    let mut simulation = create_cluster_with_short_retention();
    let id = commit_deposit(&mut simulation);
    simulation.run_for(15 * SECOND);
    let generation = ClientGeneration(id.generation.0 + 1_000_000);
    simulation.call_planner(PlannerRequest::AdvanceClientGeneration(generation)).unwrap();
    simulation.run_for(75 * SECOND);
    assert_eq!(simulation.query_status(1, &StatusQuery::Id(id)), Ok(Status::Committed));
    let unsent_id = StatusQuery::Id(TransactionId { sequence: 9, ..id });
    assert!(matches!(simulation.query_status(1, &unsent_id), Ok(Status::Aborted { .. })));
}

#[test]
fn partition_that_was_unavailable_during_a_lossy_recovery_expires_earlier_keys() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let generation = commit_deposit(&mut simulation).generation.skip_lost_generations(1);
    let [primary, followers @ ..] = simulation.get_members(PARTICIPANT);
    followers.into_iter().for_each(|server| simulation.pause_server(server));
    simulation.run_for(5 * SECOND);
    // This is all that `recover --accept-data-loss` can tell the partition.
    let request = RequestBody::Server(ServerRequest::AdvanceClientGeneration(generation));
    simulation.call(Target::Server(primary), &request).unwrap();
    simulation.repair_all_faults();
    simulation.run_for(20 * SECOND);
    let [earlier_status, later_status] = [21, 5].map(|age_s| {
        let key = create_key(&simulation).with_retention(None);
        simulation.query_status(2, &StatusQuery::Key { key, age: Some(age_s * SECOND) }).unwrap()
    });
    assert!(matches!(earlier_status, Status::Expired { .. }), "{earlier_status:?}");
    assert!(matches!(later_status, Status::Aborted { .. }), "{later_status:?}");
}

#[test]
fn id_of_another_cluster_is_expired_and_its_record_is_deleted() {
    let mut simulation = create_cluster_with_short_retention();
    let own_id = commit_deposit(&mut simulation);
    let mut ids = vec![TransactionId { generation: ClientGeneration(u32::MAX), ..own_id }];
    ids.extend((2..6).map(|seed| commit_deposit(&mut create_cluster(Options::new(seed, 3)))));
    for id in ids {
        let status = simulation.query_status(1, &StatusQuery::Id(id));
        assert_eq!(status, Ok(Status::Expired { covered_period: None }), "{id}");
    }
    simulation.run_for(140 * SECOND);
    assert_eq!(simulation.count_records(HOME, Space::Outcomes), 0);
}

#[test]
fn outage_after_a_key_loss_leaves_an_aborted_key_aborted() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let is_aborted = |simulation: &mut Simulation, name: &str, sent_unix_us: u64| {
        let key = IdempotencyKey::new(name).with_scope(simulation.find_key(PARTICIPANT));
        let age = Some(Duration::from_micros(simulation.get_wall_clock_us() - sent_unix_us));
        let status = simulation.query_status(2, &StatusQuery::Key { key, age }).unwrap();
        matches!(status, Status::Aborted { .. })
    };
    simulation.run_for(4 * SECOND);
    let before_loss_us = simulation.get_wall_clock_us();
    let request = RequestBody::Transaction(TransactionRequest::RaiseKeyFloor(0));
    simulation.call(Target::Primary(PARTICIPANT), &request).unwrap();
    simulation.run_for(4 * SECOND);
    let after_loss_us = simulation.get_wall_clock_us();
    assert!(is_aborted(&mut simulation, "later", after_loss_us));
    assert!(!is_aborted(&mut simulation, "earlier", before_loss_us));

    let servers = simulation.list_servers();
    servers.iter().for_each(|&server| simulation.kill_server(server));
    simulation.run_for(30 * SECOND);
    servers.iter().for_each(|&server| simulation.restart_server(server));
    simulation.run_for(5 * SECOND);
    assert!(is_aborted(&mut simulation, "later", after_loss_us));
    for name in ["later", "earlier", "unqueried"] {
        assert!(!is_aborted(&mut simulation, name, before_loss_us), "{name}");
    }
}

/// The partition's clock and the stored answer are both rounded to milliseconds.
#[test]
fn stored_answer_covers_no_time_before_a_key_loss() {
    let mut simulation = create_cluster(Options::new(1, 3));
    for index in 0..200 {
        let before_loss_us = simulation.get_wall_clock_us();
        let request = RequestBody::Transaction(TransactionRequest::RaiseKeyFloor(0));
        simulation.call(Target::Primary(PARTICIPANT), &request).unwrap();
        simulation.run_for(SECOND / 10);
        let statuses = [simulation.get_wall_clock_us(), before_loss_us].map(|sent_unix_us| {
            let key =
                IdempotencyKey::new(index.to_string()).with_scope(simulation.find_key(PARTICIPANT));
            let age = Some(Duration::from_micros(simulation.get_wall_clock_us() - sent_unix_us));
            simulation.query_status(2, &StatusQuery::Key { key, age }).unwrap()
        });
        assert!(
            matches!(statuses, [Status::Aborted { .. }, Status::Expired { .. }]),
            "key {index}: {statuses:?}"
        );
    }
}
