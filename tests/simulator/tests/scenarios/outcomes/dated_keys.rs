//! A dated key commits at most once, and its status is true and final (R33, R34).

use std::time::Duration;

use stampede_backup::recovery::Remedy;
use stampede_client::{IdempotencyKey, Status, StatusQuery, Target, TransactionOptions};
use stampede_protocol::admin::{PlannerRequest, ServerRequest};
use stampede_protocol::client::{Request, RequestBody, ResponseBody};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::{ClientGeneration, PartitionId};
use stampede_protocol::idempotency::{DIGEST_FIELD, GeneratedKey, KEY_TABLE};
use stampede_protocol::mutation::Space;
use stampede_protocol::transaction::{Execute, TransactionRequest, TransactionResponse};
use stampede_protocol::{Row, Transaction};
use stampede_sim::operator::{CaptureDriver, RestoreStream, recover_partition};
use stampede_sim::{Body, Options, Simulation, Verdict};

use super::delayed_requests::skip_time;
use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const HOUR_US: i64 = 3_600_000_000;
const EXECUTED: Result<bool, ErrorCode> = Ok(false);
const REPLAYED: Result<bool, ErrorCode> = Ok(true);
const EXPIRED: Result<bool, ErrorCode> = Err(ErrorCode::KeyExpired);

type KeyFactory = fn(&mut Simulation) -> IdempotencyKey;
const KEY_FACTORIES: [KeyFactory; 2] = [generate_key, create_uuid_key];

pub fn generate_scoped_key(simulation: &mut Simulation, scope: &[u8]) -> IdempotencyKey {
    let mut key = None;
    while key.is_none() {
        let ticket = simulation.start_request(1, |machine, token| {
            key = machine.generate_fresh_key(scope);
            machine.await_readiness(None, token);
        });
        simulation.wait_for_reply(ticket);
    }
    // The name is all that another process gets.
    key.unwrap().get_name().into()
}

/// Returns a generated key in `HOME`.
fn generate_key(simulation: &mut Simulation) -> IdempotencyKey {
    generate_scoped_key(simulation, simulation.find_key(HOME).as_ref())
}

fn format_uuid(simulation: &Simulation, offset_us: i64) -> String {
    let unix_us = simulation.get_wall_clock_us().saturating_add_signed(offset_us);
    let unix_ms = unix_us / 1000;
    format!("{:08x}-{:04x}-7000-8000-{:012x}", unix_ms >> 16, unix_ms as u16, unix_us % 1000)
}

/// Returns a UUID of version 7 in `HOME`.
pub fn create_uuid_key(simulation: &mut Simulation) -> IdempotencyKey {
    simulation.run_for(Duration::from_micros(1));
    IdempotencyKey::new(format_uuid(simulation, 0)).with_scope(simulation.find_key(HOME))
}

/// Returns whether the commit is a replay.
pub fn execute_with_key(
    simulation: &mut Simulation,
    transaction: &Transaction,
    key: &IdempotencyKey,
) -> Result<bool, ErrorCode> {
    let options = TransactionOptions::default().with_idempotency_key(key.clone());
    let ticket =
        simulation.start_request(1, |machine, token| machine.execute(transaction, &options, token));
    let result = simulation.wait_for_transaction(ticket);
    result.map(|commit| commit.is_replay).map_err(|failure| failure.error.code)
}

pub fn execute_deposit(
    simulation: &mut Simulation,
    key: &IdempotencyKey,
) -> Result<bool, ErrorCode> {
    execute_with_key(simulation, &create_deposit(simulation, &[HOME]), key)
}

fn get_status(simulation: &mut Simulation, key: &IdempotencyKey) -> &'static str {
    match simulation.query_status(2, &StatusQuery::Key { key: key.clone(), age: None }) {
        Ok(Status::Committed) => "committed",
        Ok(Status::Aborted { .. }) => "aborted",
        Ok(Status::Expired { .. }) => "expired",
        Err(_) => "unknown",
    }
}

#[track_caller]
fn assert_expired(simulation: &mut Simulation, key: &IdempotencyKey) {
    assert_eq!(execute_deposit(simulation, key), EXPIRED, "{key}");
    assert_eq!(get_status(simulation, key), "expired", "{key}");
}

/// Returns a new key that has committed, and one that was aborted.
#[track_caller]
fn settle_new_keys(simulation: &mut Simulation, create_key: KeyFactory) -> [IdempotencyKey; 2] {
    let [committed, aborted] = [(); 2].map(|()| create_key(simulation));
    assert_eq!(execute_deposit(simulation, &committed), EXECUTED);
    assert_eq!(get_status(simulation, &aborted), "aborted");
    let keys = [committed, aborted];
    assert_answers_unchanged(simulation, &keys);
    keys
}

#[track_caller]
fn assert_answers_unchanged(
    simulation: &mut Simulation,
    [committed, aborted]: &[IdempotencyKey; 2],
) {
    assert_eq!(execute_deposit(simulation, committed), REPLAYED);
    assert_eq!(execute_deposit(simulation, aborted), Err(ErrorCode::Cancelled));
    assert_eq!(get_status(simulation, committed), "committed");
    assert_eq!(get_status(simulation, aborted), "aborted");
}

fn set_server_clocks(simulation: &mut Simulation, offsets_h: [i64; 3]) {
    for (server, offset_h) in simulation.list_servers().into_iter().zip(offsets_h) {
        simulation.set_wall_clock_offset(server, offset_h * HOUR_US);
    }
}

fn record_import(simulation: &mut Simulation) {
    simulation.run_for(SECOND);
    let floor_ms = simulation.get_wall_clock_us() / 1000 - 499;
    let request = RequestBody::Transaction(TransactionRequest::RaiseKeyFloor(floor_ms));
    simulation.call(Target::Primary(HOME), &request).unwrap();
}

fn get_generation(simulation: &mut Simulation) -> ClientGeneration {
    GeneratedKey::parse_name(generate_key(simulation).get_name()).unwrap().generation
}

fn count_stored_keys(simulation: &Simulation) -> usize {
    let replica = simulation.get_replica(simulation.get_members(HOME)[0], HOME).unwrap().0;
    let rows = replica.get_state().get_store(Space::Rows).iterate();
    let is_cancellation = |value: &[u8]| value.windows(5).any(|bytes| bytes == b"error");
    replica.get_state().get_keys().get_key_count()
        + rows.filter(|row| is_cancellation(row.value)).count()
}

#[test]
fn key_is_kept_for_its_retention_and_then_deleted_and_never_executes_again() {
    for create_key in KEY_FACTORIES {
        let mut simulation = create_cluster(Options::new(1, 3));
        let keys = settle_new_keys(&mut simulation, create_key);
        let unsent_key = create_key(&mut simulation);
        skip_time(&mut simulation, 23 * HOUR);
        assert_answers_unchanged(&mut simulation, &keys);
        let later_key = create_uuid_key(&mut simulation);
        skip_time(&mut simulation, 2 * HOUR);
        assert_eq!(count_stored_keys(&simulation), 0);
        // Only the floor shows the age to these clocks, and to the generation, which has paused.
        set_server_clocks(&mut simulation, [-25; 3]);
        simulation.kill_server(simulation.get_members(HOME)[0]);
        keys.iter().chain([&unsent_key]).for_each(|key| {
            assert_expired(&mut simulation, &key.clone().with_retention(48 * HOUR))
        });
        set_server_clocks(&mut simulation, [0; 3]);
        assert_eq!(execute_deposit(&mut simulation, &later_key), EXECUTED);
        settle_new_keys(&mut simulation, create_key);
    }
}

#[test]
fn resend_at_any_time_around_the_end_of_the_retention_has_no_second_effect() {
    let mut options = Options::new(1, 3);
    options.settings.key_retention = 2 * SECOND;
    let mut simulation = create_cluster(options);
    let key = create_uuid_key(&mut simulation);
    let mut results = vec![execute_deposit(&mut simulation, &key)];
    for step in 1..100 {
        simulation.run_for(SECOND / 10);
        // The wall clocks stand still.
        for server in simulation.list_servers() {
            simulation.set_wall_clock_offset(server, -step * 100_000);
        }
        results.push(execute_deposit(&mut simulation, &key));
    }
    results.dedup();
    assert_eq!(results, [EXECUTED, REPLAYED, EXPIRED]);
    assert_eq!(read_balances(&mut simulation)[0], 1);
}

#[test]
fn failed_or_cancelled_uuid_is_aborted_for_its_stated_retention() {
    let mut options = Options::new(1, 3);
    options.settings.key_retention = 2 * SECOND;
    let mut simulation = create_cluster(options);
    let mut keys = Vec::new();
    for retention in [HOUR, 24 * HOUR, 48 * HOUR] {
        let [failed, cancelled] =
            [(); 2].map(|()| create_uuid_key(&mut simulation).with_retention(retention));
        let mut deletion = Transaction::new();
        deletion.delete(("holds", &simulation.find_key(HOME))).if_exists(true);
        let result = execute_with_key(&mut simulation, &deletion, &failed);
        assert_eq!(result, Err(ErrorCode::ConditionFailed));
        assert_eq!(get_status(&mut simulation, &cancelled), "aborted");
        keys.extend([failed, cancelled]);
    }
    for _ in 0..2 {
        simulation.run_for(10 * SECOND);
        let statuses = Vec::from_iter(keys.iter().map(|key| get_status(&mut simulation, key)));
        assert_eq!(statuses, ["aborted"; 6]);
    }
}

#[test]
fn short_retention_of_a_request_neither_shortens_its_key_nor_expires_others() {
    for create_key in KEY_FACTORIES {
        let mut simulation = create_cluster(Options::new(1, 3));
        let [key, unused_key] =
            [(); 2].map(|()| create_key(&mut simulation).with_retention(SECOND));
        assert_eq!(execute_deposit(&mut simulation, &key), EXECUTED);
        for index in 0..200 {
            let undated =
                IdempotencyKey::new(index.to_string()).with_scope(simulation.find_key(HOME));
            assert_eq!(execute_deposit(&mut simulation, &undated.with_retention(SECOND)), EXECUTED);
        }
        simulation.run_for(100 * SECOND);
        assert_eq!(execute_deposit(&mut simulation, &key), REPLAYED);
        assert_eq!(get_status(&mut simulation, &unused_key), "aborted");
    }
}

#[test]
fn generated_keys_need_no_wall_clock() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut all_keys = Vec::new();
    for offset_h in [3, -3, 100_000, -100] {
        set_server_clocks(&mut simulation, [offset_h, -30, 30]);
        simulation.restart_client(1, offset_h * HOUR_US);
        simulation.restart_client(2, -5 * HOUR_US);
        all_keys.push(settle_new_keys(&mut simulation, generate_key));
        let [_, successor, _] = simulation.get_members(HOME);
        simulation.migrate(HOME, successor);
        simulation.run_for(70 * SECOND);
        all_keys.iter().for_each(|keys| assert_answers_unchanged(&mut simulation, keys));
    }
}

#[test]
fn uuid_from_the_future_waits_for_its_time_or_is_refused() {
    let mut simulation = create_cluster(Options::new(1, 3));
    for (offset_us, expected, min_delay_ms) in [
        (-3 * HOUR_US, EXECUTED, 0),
        (400_000, EXECUTED, 0),
        (2_000_000, EXECUTED, 1499),
        (30_000_000, Err(ErrorCode::Timeout), 4500),
        (HOUR_US, Err(ErrorCode::InvalidRequest), 0),
        (-25 * HOUR_US, EXPIRED, 0),
    ] {
        let (start, key) = (simulation.get_time(), format_uuid(&simulation, offset_us).into());
        assert_eq!(execute_deposit(&mut simulation, &key), expected, "{offset_us} us");
        let delay_ms = (simulation.get_time() - start).as_millis();
        assert!(
            (min_delay_ms..min_delay_ms + 400).contains(&delay_ms),
            "{offset_us} us: {delay_ms} ms"
        );
    }
}

#[test]
fn uuid_that_a_wrong_clock_has_reported_as_expired_never_commits() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let key = create_uuid_key(&mut simulation);
    set_server_clocks(&mut simulation, [100_000; 3]);
    assert_eq!(get_status(&mut simulation, &key), "expired");
    set_server_clocks(&mut simulation, [0; 3]);
    assert_expired(&mut simulation, &key);
    settle_new_keys(&mut simulation, create_uuid_key);
}

#[test]
fn answers_are_unchanged_after_an_outage_and_an_import_for_a_client_whose_clock_is_behind() {
    for create_key in KEY_FACTORIES {
        let mut simulation = create_cluster(Options::new(1, 3));
        let (keys, servers) =
            (settle_new_keys(&mut simulation, create_key), simulation.list_servers());
        servers.iter().for_each(|&server| simulation.stop_server(server));
        simulation.run_for(100 * SECOND);
        servers.iter().for_each(|&server| simulation.start_server(server));
        simulation.run_for(5 * SECOND);
        record_import(&mut simulation);
        simulation.restart_client(2, -10_000_000);
        assert_answers_unchanged(&mut simulation, &keys);
    }
}

#[test]
fn import_expires_the_keys_of_another_cluster_and_no_generated_key_of_its_own() {
    let [mut source, mut target] = [1, 2].map(|seed| create_cluster(Options::new(seed, 3)));
    let [source_key, own_key] = [&mut source, &mut target].map(generate_key);
    assert_expired(&mut target, &source_key);
    let uuid_key =
        IdempotencyKey::new(format_uuid(&target, 499_000)).with_scope(target.find_key(HOME));
    record_import(&mut target);
    assert_expired(&mut target, &uuid_key);
    assert_eq!(get_status(&mut target, &own_key), "aborted");
    settle_new_keys(&mut target, create_uuid_key);
}

#[test]
fn key_whose_outcome_a_restore_has_lost_never_executes() {
    // No clock separates the lineages of a generated key, here not even the cluster.
    for (create_key, clock_offset_h) in KEY_FACTORIES.into_iter().zip([-5, 0]) {
        let mut simulation = create_cluster(Options::new(1, 3));
        let backup = CaptureDriver::start(&mut simulation).finish_backup(&mut simulation);
        let key = create_key(&mut simulation);
        assert_eq!(get_status(&mut simulation, &key), "aborted");

        // This is the smallest advance that `restore` makes.
        let generation = ClientGeneration(get_generation(&mut simulation).0 + 2);
        simulation.call_planner(PlannerRequest::AdvanceClientGeneration(generation)).unwrap();
        simulation.run_for(2 * SECOND);
        set_server_clocks(&mut simulation, [clock_offset_h; 3]);
        let early_uuid = format_uuid(&simulation, clock_offset_h * HOUR_US + 490_000);
        let early_key = IdempotencyKey::new(early_uuid).with_scope(simulation.find_key(HOME));
        assert_ne!(get_status(&mut simulation, &early_key), "unknown");
        let stream = RestoreStream { image: &backup.images[0], stream_id: 1 };
        for send_part in [RestoreStream::send_records, RestoreStream::send_end] {
            let ticket = send_part(stream, &mut simulation);
            simulation.wait_for_reply(ticket);
        }
        assert_expired(&mut simulation, &key);
        assert_expired(&mut simulation, &early_key);
        simulation.run_for(SECOND / 2);
        settle_new_keys(&mut simulation, create_key);
    }
}

#[test]
fn lossy_recovery_expires_the_absent_keys_of_every_partition() {
    let mut simulation = create_cluster(Options::new(1, 5));
    let [survivor, lost_servers @ ..] = simulation.get_members(HOME);
    let is_intact = |&partition: &PartitionId| {
        !lost_servers.iter().all(|server| simulation.get_members(partition).contains(server))
    };
    let intact_scope =
        simulation.find_key(simulation.list_partitions().into_iter().find(is_intact).unwrap());
    let intact_key = generate_scoped_key(&mut simulation, intact_scope.as_ref());
    let generation = get_generation(&mut simulation).skip_lost_generations(1);
    simulation.kill_server(survivor);
    let lost_keys = KEY_FACTORIES.map(|create_key| settle_new_keys(&mut simulation, create_key));
    lost_servers.iter().for_each(|&server| simulation.kill_server(server));
    simulation.restart_server(survivor);
    simulation.run_for(2 * SECOND);

    let mut servers = simulation.list_servers();
    servers.retain(|server| !lost_servers.contains(server));
    for &server in &servers {
        let request = RequestBody::Server(ServerRequest::AdvanceClientGeneration(generation));
        simulation.call(Target::Server(server), &request).unwrap();
    }
    recover_partition(&mut simulation, HOME, &servers, Remedy::AcceptDataLoss);
    for partition in simulation.list_partitions() {
        if let Some(recovery) =
            stampede_sim::operator::Recovery::plan(&simulation, partition, &servers)
        {
            recover_partition(&mut simulation, partition, &servers, recovery.remedy);
        }
    }
    for key in lost_keys.iter().flatten().chain([&intact_key]) {
        assert_expired(&mut simulation, key);
    }
    simulation.run_for(SECOND / 2);
    KEY_FACTORIES
        .into_iter()
        .for_each(|create_key| _ = settle_new_keys(&mut simulation, create_key));
}

#[test]
fn key_in_an_undecided_intent_has_no_status() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let scope = simulation.find_key(PARTICIPANT);
    let key = generate_scoped_key(&mut simulation, scope.as_ref());
    let mut deposit = create_deposit(&simulation, &[HOME]);
    // The largest write selects the home.
    deposit.put(("notes", &simulation.find_key(HOME)), &Row::new().with("text", "x".repeat(1000)));
    intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    assert_eq!(execute_with_key(&mut simulation, &deposit, &key), EXECUTED);
    assert_eq!(get_status(&mut simulation, &key), "unknown");
    simulation.clear_filter();
    assert_eq!(get_status(&mut simulation, &key), "committed");
}

#[track_caller]
fn assert_scope_is_required(simulation: &mut Simulation, key: &IdempotencyKey) {
    for age in [None, Some(SECOND / 10)] {
        let query = StatusQuery::Key { key: key.get_name().into(), age };
        let error = simulation.query_status(2, &query).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidRequest);
        assert!(error.message.starts_with("key_scope is required"), "{error}");
        assert!(error.message.contains(&stampede_protocol::quote_bytes(key.get_name())), "{error}");
    }
}

#[test]
fn scope_error_quotes_the_whole_name_of_a_generated_key_with_a_suffix() {
    let key = IdempotencyKey::new("stk1-00000001-00000001-vun7gk1443ngvvblx003:ann-refund");
    assert_scope_is_required(&mut create_cluster(Options::new(1, 3)), &key);
}

#[test]
fn query_that_omits_a_separate_scope_is_never_aborted() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.run_for(SECOND);
    for key in [create_uuid_key(&mut simulation), IdempotencyKey::new("order").with_scope("ada")] {
        assert_eq!(execute_deposit(&mut simulation, &key), EXECUTED);
        assert_scope_is_required(&mut simulation, &key);
        // A cancellation proves nothing about the scope of the request.
        let query = StatusQuery::Key { key: key.clone().with_scope(""), age: Some(SECOND / 10) };
        assert!(matches!(simulation.query_status(2, &query), Ok(Status::Aborted { .. })));
        assert_scope_is_required(&mut simulation, &key);
    }
    let rescoped_key = generate_key(&mut simulation).with_scope("other");
    assert_eq!(execute_deposit(&mut simulation, &rescoped_key), Err(ErrorCode::InvalidRequest));
}

#[test]
fn query_without_a_scope_closes_no_key_and_reports_an_unscoped_commit() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.run_for(SECOND);
    for key in [format_uuid(&simulation, 0).into(), "order".into()] {
        assert_scope_is_required(&mut simulation, &key);
        assert_eq!(execute_deposit(&mut simulation, &key), EXECUTED);
        assert_eq!(get_status(&mut simulation, &key), "committed");
    }
}

#[test]
fn key_of_a_failure_states_that_it_has_no_scope() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.run_for(SECOND);
    let key = IdempotencyKey::new(format_uuid(&simulation, 0));
    let deposit = create_deposit(&simulation, &[HOME]);
    intercept(&mut simulation, Verdict::Drop, |message| {
        matches!(message.body, Body::Request(Request { body: RequestBody::Transaction(_), .. }))
    });
    let options = TransactionOptions::default().with_idempotency_key(key.clone());
    let ticket =
        simulation.start_request(1, |machine, token| machine.execute(&deposit, &options, token));
    let reported_key =
        *simulation.wait_for_transaction(ticket).unwrap_err().idempotency_key.unwrap();
    simulation.clear_filter();
    assert_eq!(reported_key, key);
    assert_eq!(get_status(&mut simulation, &reported_key), "aborted");
}

#[test]
fn query_that_omits_the_scope_of_a_delayed_request_is_never_aborted() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.run_for(SECOND);
    let (key, deposit) = (create_uuid_key(&mut simulation), create_deposit(&simulation, &[HOME]));
    intercept(&mut simulation, Verdict::Hold, |message| {
        let Body::Request(Request { body, .. }) = &message.body else { return false };
        matches!(body, RequestBody::Transaction(TransactionRequest::Execute(_)))
    });
    let options = TransactionOptions::default().with_idempotency_key(key.clone());
    let ticket =
        simulation.start_request(1, |machine, token| machine.execute(&deposit, &options, token));
    assert_scope_is_required(&mut simulation, &key);
    simulation.clear_filter();
    simulation.release_held_messages();
    simulation.wait_for_transaction(ticket).unwrap();
}

#[test]
fn floor_replaces_the_overdue_cancellation_of_a_dated_key() {
    for create_key in KEY_FACTORIES {
        let mut simulation = create_cluster(Options::new(1, 3));
        simulation.run_for(SECOND);
        let key = create_key(&mut simulation);
        assert_eq!(get_status(&mut simulation, &key), "aborted");
        skip_time(&mut simulation, 26 * HOUR);
        assert_expired(&mut simulation, &key);
    }
}

#[test]
fn row_of_a_generated_key_is_refused_outside_the_scope_in_its_name() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [scope, other_scope] = [HOME, PARTICIPANT].map(|partition| simulation.find_key(partition));
    let [scoped_key, unscoped_key] =
        [scope.as_ref(), &b""[..]].map(|scope| generate_scoped_key(&mut simulation, scope));
    let commit = simulation.execute(0, &create_deposit(&simulation, &[HOME])).unwrap();
    let mut id = commit.transaction_id.unwrap();
    id.sequence = 0;
    for (key, sort_key) in [
        (scoped_key.get_name(), &b""[..]),
        (scope.as_ref(), scoped_key.get_name()),
        (other_scope.as_ref(), scoped_key.get_name()),
        (scope.as_ref(), unscoped_key.get_name()),
    ] {
        for partitions in [&[HOME][..], &[HOME, PARTICIPANT]] {
            let mut deposit = create_deposit(&simulation, partitions);
            let row = Row::new().with(DIGEST_FIELD, vec![0_u8; 16]);
            deposit.insert((KEY_TABLE, key, sort_key), &row).set_ttl(24 * HOUR);
            id.sequence += 1;
            let operations = deposit.as_bytes();
            let execute =
                Execute { id: Some(id), timeout_ms: 1000, operations, ..Execute::default() };
            let request = RequestBody::Transaction(TransactionRequest::Execute(execute));
            let response = simulation.call(Target::Primary(HOME), &request).unwrap();
            let ResponseBody::Transaction(TransactionResponse::Aborted(error)) = response.decode()
            else {
                panic!("unexpected response {:?}", response.decode())
            };
            assert!(error.message.contains("was not sent under the scope in its name"), "{error}");
        }
    }
}

#[test]
fn floor_that_one_wrong_clock_has_set_ends_with_its_correction() {
    let mut simulation = create_cluster(Options::new(1, 3));
    set_server_clocks(&mut simulation, [9000; 3]);
    // A primary dates the loss behind skipped generations by its own clock.
    let generation = get_generation(&mut simulation).skip_lost_generations(1);
    for server in simulation.list_servers() {
        let request = RequestBody::Server(ServerRequest::AdvanceClientGeneration(generation));
        simulation.call(Target::Server(server), &request).unwrap();
    }
    simulation.run_for(SECOND);
    let key = create_uuid_key(&mut simulation);
    assert_expired(&mut simulation, &key);
    set_server_clocks(&mut simulation, [0; 3]);
    settle_new_keys(&mut simulation, create_uuid_key);
    assert_expired(&mut simulation, &key);
}

#[test]
fn key_that_fails_just_after_init_is_aborted() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut deletion = Transaction::new();
    deletion.delete(("carts", "ada")).if_exists(true);
    // The caller began before the cluster was ready, or its clock is behind.
    let uuid_key = format_uuid(&simulation, -10_000_000).into();
    for key in [generate_key(&mut simulation), uuid_key, "undated".into()] {
        assert_eq!(
            execute_with_key(&mut simulation, &deletion, &key),
            Err(ErrorCode::ConditionFailed)
        );
        let status = simulation.query_status(2, &StatusQuery::Key { key, age: Some(10 * SECOND) });
        assert!(matches!(status, Ok(Status::Aborted { .. })), "{status:?}");
    }
}

#[test]
fn lossy_recovery_dates_its_floor_by_the_command_and_not_by_the_survivor() {
    let mut simulation = create_cluster(Options::new(1, 4));
    let [survivor, lost_servers @ ..] = simulation.get_members(HOME);
    simulation.kill_server(survivor);
    let lost_keys = settle_new_keys(&mut simulation, create_uuid_key);
    lost_servers.iter().for_each(|&server| simulation.kill_server(server));
    let mut servers = simulation.list_servers();
    servers.retain(|server| !lost_servers.contains(server));
    servers.iter().for_each(|&server| simulation.set_wall_clock_offset(server, -HOUR_US));
    simulation.restart_server(survivor);
    simulation.run_for(2 * SECOND);
    recover_partition(&mut simulation, HOME, &servers, Remedy::AcceptDataLoss);
    servers.iter().for_each(|&server| simulation.set_wall_clock_offset(server, 0));
    simulation.run_for(2 * SECOND);
    lost_keys.iter().for_each(|key| assert_expired(&mut simulation, key));
    settle_new_keys(&mut simulation, create_uuid_key);
}

#[test]
fn primary_whose_clock_is_days_behind_refuses_a_floor_instead_of_lowering_it() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let floor_ms = simulation.get_wall_clock_us() / 1000 + 48 * HOUR.as_millis() as u64;
    let request = RequestBody::Transaction(TransactionRequest::RaiseKeyFloor(floor_ms));
    let result = simulation.call(Target::Primary(HOME), &request);
    assert_eq!(result.map(drop).map_err(|error| error.code), Err(ErrorCode::InvalidRequest));
    settle_new_keys(&mut simulation, create_uuid_key);
}

#[test]
fn clock_that_two_servers_have_adopted_counts_once_for_the_floor_of_a_command() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [slow, correct, lost] = simulation.get_members(HOME);
    simulation.kill_server(lost);
    simulation.kill_server(correct);
    simulation.step_wall_clock(slow, -HOUR_US);
    simulation.restart_server(slow);
    simulation.restart_server(correct);
    simulation.run_for(2 * SECOND);
    for partition in [PartitionId::SYSTEM, HOME] {
        recover_partition(&mut simulation, partition, &[slow, correct], Remedy::TrustDisks);
    }
    simulation.run_for(2 * SECOND);
    let key = create_uuid_key(&mut simulation);
    let record_key_loss = |simulation: &mut Simulation| {
        let ticket = simulation.start_client_call(0, async |client| {
            stampede_backup::record_key_loss(&client, [HOME].into_iter()).await
        });
        simulation.wait_for_client_call(ticket)
    };
    // The command may run on either machine, so its clock decides nothing.
    let error = record_key_loss(&mut simulation).unwrap_err();
    assert!(format!("{error:?}").contains("correct the wrong clocks"), "{error:?}");
    simulation.step_wall_clock(slow, 0);
    simulation.run_for(2 * SECOND);
    record_key_loss(&mut simulation).unwrap();
    assert_expired(&mut simulation, &key);
}
