//! The server decides what the row of a key holds, and for how long (R33).

use std::time::Duration;

use stampede_client::{IdempotencyKey, Status, StatusQuery, Target, TransactionOptions};
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::encode;
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::TransactionId;
use stampede_protocol::idempotency::{
    DIGEST_FIELD, ERROR_FIELD, KEY_TABLE, compute_digests, create_cancellation,
};
use stampede_protocol::operation::OnExpire;
use stampede_protocol::principal::{Action, Principal};
use stampede_protocol::transaction::{Execute, TransactionRequest};
use stampede_protocol::{EncodeValue, Row, Transaction};
use stampede_sim::{Node, Options, Simulation, Verdict};

use super::dated_keys::{create_uuid_key, execute_deposit, execute_with_key, generate_scoped_key};
use super::delayed_requests::skip_time;
use super::owners::{WAREHOUSE, create_principal, send_execute};
use crate::support::*;

const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);

fn create_cluster_with_retention(key_retention: Duration) -> Simulation {
    let mut options = Options::new(1, 3);
    options.settings.key_retention = key_retention;
    create_cluster(options)
}

fn create_key(simulation: &Simulation, name: &str) -> IdempotencyKey {
    IdempotencyKey::new(name).with_scope(simulation.find_key(HOME))
}

fn query_key(simulation: &mut Simulation, key: &IdempotencyKey) -> Result<Status, Error> {
    simulation.query_status(0, &StatusQuery::Key { key: key.clone(), age: Some(Duration::ZERO) })
}

/// Sends `transaction` without the checks of the client.
pub fn send_write(
    simulation: &mut Simulation,
    client_index: usize,
    transaction: &Transaction,
) -> Result<(), ErrorCode> {
    let mut put = Transaction::new();
    put.put(("ids", &simulation.find_key(HOME)), &Row::new());
    let mut id = simulation.execute(0, &put).unwrap().transaction_id.unwrap();
    id.sequence -= TransactionId::FIRST_SECRET_SEQUENCE;
    let execute = Execute { id: Some(id), ..Execute::default() };
    let answer = send_execute(simulation, client_index, transaction, execute);
    answer.map(|results| assert!(results.is_some())).map_err(|error| error.code)
}

#[test]
fn update_neither_erases_nor_creates_the_outcome_of_a_key() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let [committed, cancelled, unused] =
        ["committed", "cancelled", "unused"].map(|name| create_key(&simulation, name));
    assert_eq!(execute_deposit(&mut simulation, &committed), Ok(false));
    query_key(&mut simulation, &cancelled).unwrap();
    for (key, ttl, expected) in [
        (&committed, to_millis(1), Err(ErrorCode::InvalidRequest)),
        (&cancelled, to_millis(1), Err(ErrorCode::InvalidRequest)),
        (&unused, DAY, Err(ErrorCode::InvalidRequest)),
        (&cancelled, DAY, Err(ErrorCode::InvalidRequest)),
    ] {
        let mut renewal = Transaction::new();
        renewal.update(key.get_row_key()).set_ttl(ttl);
        assert_eq!(send_write(&mut simulation, 0, &renewal), expected, "{key}");
    }
    simulation.run_for(to_millis(2000));
    assert_eq!(execute_deposit(&mut simulation, &committed), Ok(true));
    assert_eq!(execute_deposit(&mut simulation, &unused), Ok(false));
    assert_eq!(read_balances(&mut simulation)[0], 2);
}

#[test]
fn restricted_principal_cannot_record_the_commit_of_other_operations() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let principal = create_principal("warehouse", "shipments", &[Action::Write]);
    simulation.set_client_principal(WAREHOUSE, principal);
    let (key, deposit) = (create_key(&simulation, "payment"), create_deposit(&simulation, &[HOME]));
    let (mut forgery, digest) = (Transaction::new(), compute_digests(deposit.as_bytes())[0]);
    forgery.insert(key.get_row_key(), &Row::new().with(DIGEST_FIELD, &digest[..])).set_ttl(DAY);
    assert_eq!(send_write(&mut simulation, WAREHOUSE, &forgery), Err(ErrorCode::InvalidRequest));
    assert_eq!(execute_deposit(&mut simulation, &key), Ok(false));
}

#[test]
fn request_cannot_insert_a_cancellation() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (name, mut error) = (simulation.find_key(HOME), Vec::new());
    let mut cancellation = Transaction::new();
    encode(&mut error, &create_cancellation());
    cancellation.insert((KEY_TABLE, &name), &Row::new().with(ERROR_FIELD, error)).set_ttl(DAY);
    assert_eq!(send_write(&mut simulation, 0, &cancellation), Err(ErrorCode::InvalidRequest));
}

#[test]
fn undated_key_lasts_for_the_retention_of_the_servers_unless_its_request_states_one() {
    let mut simulation = create_cluster_with_retention(2 * DAY);
    let key = create_key(&simulation, "payment");
    let stated_key = create_key(&simulation, "daily").with_retention(DAY);
    for (key, is_replay) in [(&key, false), (&stated_key, false)] {
        assert_eq!(execute_deposit(&mut simulation, key), Ok(is_replay));
    }
    skip_time(&mut simulation, 25 * HOUR);
    for (key, is_replay) in [(&key, true), (&stated_key, false)] {
        assert_eq!(execute_deposit(&mut simulation, key), Ok(is_replay), "{key}");
    }
}

#[test]
fn dated_key_lasts_for_the_longer_retention_of_its_request() {
    for retention in [12 * HOUR, DAY] {
        let mut simulation = create_cluster_with_retention(to_millis(2000));
        let [committed, failed] =
            [(); 2].map(|()| create_uuid_key(&mut simulation).with_retention(retention));
        assert_eq!(execute_deposit(&mut simulation, &committed), Ok(false));
        let mut deletion = Transaction::new();
        deletion.delete(("carts", "ada")).if_exists(true);
        assert_eq!(
            execute_with_key(&mut simulation, &deletion, &failed),
            Err(ErrorCode::ConditionFailed)
        );
        for delay_ms in [0, 8000] {
            simulation.run_for(to_millis(delay_ms));
            assert_eq!(execute_deposit(&mut simulation, &committed), Ok(true));
            let status = query_key(&mut simulation, &failed.clone().with_retention(None));
            assert!(matches!(status, Ok(Status::Aborted { .. })), "{status:?}");
        }
    }
}

#[test]
fn expired_key_is_reported_as_such_after_a_lost_response() {
    let mut simulation = create_cluster_with_retention(to_millis(1000));
    let key = create_uuid_key(&mut simulation);
    assert_eq!(execute_deposit(&mut simulation, &key), Ok(false));
    simulation.run_for(to_millis(8000));
    let deposit = create_deposit(&simulation, &[HOME]);
    let options = TransactionOptions::default().with_idempotency_key(key);
    let count = intercept(&mut simulation, Verdict::Drop, is_transaction_response);
    let ticket =
        simulation.start_request(1, |machine, token| machine.execute(&deposit, &options, token));
    // Both the request and a settlement that may follow it lose their first response.
    for response_count in 1..=3 {
        wait_for_count(&mut simulation, &count, response_count);
        simulation.reset_connections(Node::Client(1), 1.0);
    }
    simulation.clear_filter();
    let failure = simulation.wait_for_transaction(ticket).unwrap_err();
    let status = simulation.query_status(2, &StatusQuery::Id(failure.transaction_id.unwrap()));
    assert!(matches!(status, Ok(Status::Aborted { .. })), "{status:?}");
    assert_eq!(failure.error.code, ErrorCode::KeyExpired);
}

#[test]
fn key_that_extends_an_expired_generated_key_is_undated() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let order_ids = [&b"ada"[..], b""].map(|scope| generate_scoped_key(&mut simulation, scope));
    assert_eq!(execute_deposit(&mut simulation, &order_ids[0]), Ok(false));
    assert_eq!(execute_deposit(&mut simulation, &order_ids[1]), Ok(false));
    skip_time(&mut simulation, 2 * DAY);
    for order_id in order_ids {
        assert_eq!(execute_deposit(&mut simulation, &order_id), Err(ErrorCode::KeyExpired));
        let key = IdempotencyKey::new(format!("{order_id}:refund"));
        let result = execute_deposit(&mut simulation, &key.clone().with_scope("ada"));
        assert_eq!(result, Err(ErrorCode::InvalidRequest));
        assert_eq!(execute_deposit(&mut simulation, &key), Ok(false));
        for key in [key.clone(), key.with_scope("")] {
            assert_eq!(execute_deposit(&mut simulation, &key), Ok(true));
            assert_eq!(query_key(&mut simulation, &key), Ok(Status::Committed));
        }
    }
}

fn create_hold(sort_keys: [impl EncodeValue; 2]) -> Transaction {
    let add_update = |on_expire: OnExpire, sort_key| {
        on_expire.with_update("coupons", sort_key, [("remaining", 1)])
    };
    let on_expire = sort_keys.into_iter().fold(OnExpire::new(), add_update);
    let mut hold = Transaction::new();
    hold.put(("holds", "launch"), &Row::new()).set_ttl(HOUR).set_on_expire(&on_expire);
    hold
}

#[test]
fn resend_of_a_hold_is_a_replay_with_either_type_of_its_sort_keys() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let holds = [create_hold(["", "east"]), create_hold([&b""[..], b"east"])];
    for (index, first) in holds.iter().enumerate() {
        let key = create_key(&simulation, &format!("hold-{index}"));
        assert_eq!(execute_with_key(&mut simulation, first, &key), Ok(false));
        // Release 0.2 stored the hash of the operations as they were spelled.
        let (old_key, mut old_request) =
            (create_key(&simulation, &format!("old-{index}")), first.clone());
        let digest = xxhash_rust::xxh3::xxh3_128(first.as_bytes()).to_le_bytes();
        assert_eq!(compute_digests(first.as_bytes())[0], digest);
        old_request
            .insert(old_key.get_row_key(), &Row::new().with(DIGEST_FIELD, &digest[..]))
            .set_ttl(DAY);
        send_write(&mut simulation, 0, &old_request).unwrap();
        for key in [&key, &old_key] {
            holds.iter().for_each(|hold| {
                assert_eq!(execute_with_key(&mut simulation, hold, key), Ok(true))
            });
            let other = create_hold(["", "west"]);
            assert_eq!(
                execute_with_key(&mut simulation, &other, key),
                Err(ErrorCode::AlreadyCommitted)
            );
        }
    }
}

#[test]
fn import_cannot_expire_the_keys_of_the_next_day() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.set_client_principal(0, Principal::from_level(AccessLevel::ReadWrite));
    for (lead, expected) in [(DAY, Err(ErrorCode::PermissionDenied)), (to_millis(60_000), Ok(()))] {
        let floor_ms = simulation.get_wall_clock_us() / 1000 + lead.as_millis() as u64;
        let request = RequestBody::Transaction(TransactionRequest::RaiseKeyFloor(floor_ms));
        let result = simulation.call(Target::Primary(HOME), &request);
        assert_eq!(result.map(drop).map_err(|error| error.code), expected);
    }
    simulation.run_for(to_millis(61_000));
    let key = create_uuid_key(&mut simulation);
    assert_eq!(execute_deposit(&mut simulation, &key), Ok(false));
}

#[test]
fn import_without_the_admin_token_records_a_source_in_a_partition_with_rows() {
    let mut simulation = create_cluster(Options::new(1, 3));
    simulation.execute(1, &create_deposit(&simulation, &[HOME])).unwrap();
    simulation.set_client_principal(0, Principal::from_level(AccessLevel::ReadWrite));
    let ticket = simulation
        .start_client_call(0, async |client| stampede_backup::record_source(&client).await);
    assert!(
        !simulation.wait_for_client_call(ticket).unwrap(),
        "a partition has ignored the source"
    );
}
