//! The key of a failed request is packed, and still repeats its error and its label (R34).

use std::collections::HashMap;
use std::time::Duration;

use stampede_client::{Failure, IdempotencyKey, Status, StatusQuery, TransactionOptions};
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::encode;
use stampede_protocol::idempotency::{DIGEST_FIELD, ERROR_FIELD, KEY_TABLE, LABEL_FIELD};
use stampede_protocol::mutation::Space;
use stampede_protocol::transaction::StoredRow;
use stampede_protocol::{Comparison, Row, Transaction};
use stampede_sim::{Options, Simulation};
use stampede_state::{Fingerprint, PackedKey, PartitionState};

use super::dated_keys::execute_with_key;
use super::delayed_requests::skip_time;
use super::key_rows::send_write;
use crate::support::*;

const HOUR: Duration = Duration::from_secs(3600);

fn create_key(simulation: &Simulation, name: &str) -> IdempotencyKey {
    IdempotencyKey::new(name).with_scope(simulation.find_key(HOME))
}

/// Sends a checkout of `item` under `key`, and returns its error and its label.
fn fail_checkout(
    simulation: &mut Simulation,
    key: &IdempotencyKey,
    (item, label): (&str, &str),
) -> (Error, Option<String>) {
    let mut checkout = Transaction::new();
    checkout.put(("orders", key.get_name()), &Row::new());
    (checkout.update(("stock", item)).add("available", -1))
        .if_field("available", Comparison::Gte, 1)
        .set_label(label);
    let options = TransactionOptions::default().with_idempotency_key(key.clone());
    let ticket =
        simulation.start_request(1, |machine, token| machine.execute(&checkout, &options, token));
    let Failure { error, label, .. } = simulation.wait_for_transaction(ticket).unwrap_err();
    assert_eq!(error.code, ErrorCode::ConditionFailed, "{error}");
    (error, label.map(Into::into))
}

/// Makes the conditions of all checkouts true, so that only its key can fail a resend.
fn restock_items(simulation: &mut Simulation) {
    let mut restock = Transaction::new();
    for item in ["lamp", "desk"] {
        restock.put(("stock", item), &Row::new().with("available", 1000));
    }
    simulation.execute(0, &restock).unwrap();
}

fn get_state(simulation: &Simulation) -> &PartitionState {
    simulation.get_replica(simulation.get_members(HOME)[0], HOME).unwrap().0.get_state()
}

/// Returns the numbers of packed keys and of rows in the partition of the keys.
fn count_keys_and_rows(simulation: &mut Simulation) -> (usize, usize) {
    simulation.run_for(to_millis(100));
    let state = get_state(simulation);
    (state.get_keys().get_key_count(), state.count_records(Space::Rows))
}

#[test]
fn equal_failures_share_one_row_and_survive_a_power_cut() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (_, row_count) = count_keys_and_rows(&mut simulation);
    let requests = Vec::from_iter((0..200).map(|index| {
        let key = create_key(&simulation, &format!("order-{index}"));
        let target = [("lamp", "lamp is sold out"), ("desk", "desk is sold out")][index % 2];
        (fail_checkout(&mut simulation, &key, target), key, target)
    }));
    assert_eq!(count_keys_and_rows(&mut simulation), (200, row_count + 2));

    restock_items(&mut simulation);
    let servers = simulation.list_servers();
    servers.iter().for_each(|&server| simulation.kill_server(server));
    servers.iter().for_each(|&server| simulation.start_server(server));
    simulation.wait_until_healthy();
    for (failure, key, target) in &requests[..4] {
        assert_eq!(failure.1.as_deref(), Some(target.1));
        assert_eq!(&fail_checkout(&mut simulation, key, *target), failure);
        let other_request = create_deposit(&simulation, &[HOME]);
        let result = execute_with_key(&mut simulation, &other_request, key);
        assert_eq!(result, Err(ErrorCode::InvalidRequest));
        let query = StatusQuery::Key { key: key.clone(), age: Some(Duration::ZERO) };
        let status = simulation.query_status(0, &query).unwrap();
        assert!(
            matches!(&status, Status::Aborted { error, .. } if *error == failure.0),
            "{status:?}"
        );
        assert_eq!(&fail_checkout(&mut simulation, key, *target), failure);
    }
}

#[test]
fn failure_stays_a_row_below_cluster_version_3() {
    let mut options = Options::new(1, 3);
    options.settings.supported_versions.max = ClusterVersion::SECOND;
    let mut simulation = create_cluster(options);
    let (key, (_, row_count)) =
        (create_key(&simulation, "order"), count_keys_and_rows(&mut simulation));
    fail_checkout(&mut simulation, &key, ("lamp", "sold out"));
    assert_eq!(count_keys_and_rows(&mut simulation), (0, row_count + 1));
}

#[test]
fn template_lasts_as_long_as_its_last_key() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (counts, target) = (count_keys_and_rows(&mut simulation), ("lamp", "sold out"));
    let [first_key, last_key] = [("first", 1), ("last", 4)]
        .map(|(name, hours)| create_key(&simulation, name).with_retention(hours * HOUR));
    fail_checkout(&mut simulation, &first_key, target);
    let failure = fail_checkout(&mut simulation, &last_key, target);
    skip_time(&mut simulation, 2 * HOUR);
    assert_eq!(count_keys_and_rows(&mut simulation), (1, counts.1 + 1));
    assert_eq!(fail_checkout(&mut simulation, &last_key, target), failure);
    skip_time(&mut simulation, 3 * HOUR);
    assert_eq!(count_keys_and_rows(&mut simulation), counts);
}

/// Returns two labels whose failures with `error` have the same template id.
fn find_colliding_labels(error: &Error) -> [String; 2] {
    let (mut encoded_error, mut labels) = (Vec::new(), HashMap::new());
    encode(&mut encoded_error, error);
    let row = Row::new().with(DIGEST_FIELD, vec![0_u8; 16]).with(ERROR_FIELD, encoded_error);
    let find_collision = |label: String| {
        let row = row.clone().with(LABEL_FIELD, &*label);
        let stored =
            StoredRow { expiry_ms: Some(1), row: row.to_ref().as_bytes(), ..Default::default() };
        let (key, _) = PackedKey::from_failure(Fingerprint::default(), stored).unwrap();
        Some([labels.insert(*key.to_ref().get_template_id().unwrap(), label.clone())?, label])
    };
    (0..).map(|index: u32| index.to_string()).find_map(find_collision).unwrap()
}

#[test]
fn failure_whose_template_id_is_taken_stays_a_row() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let key = create_key(&simulation, "sample");
    let labels = find_colliding_labels(&fail_checkout(&mut simulation, &key, ("lamp", "")).0);
    for label in labels.iter().chain(&labels) {
        let key = create_key(&simulation, label);
        assert_eq!(fail_checkout(&mut simulation, &key, ("lamp", label)).1.as_ref(), Some(label));
    }
    assert_eq!(count_keys_and_rows(&mut simulation).0, 2);
}

#[test]
fn request_neither_shortens_a_packed_failure_nor_addresses_a_template() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (key, mut shortening) = (create_key(&simulation, "order"), Transaction::new());
    fail_checkout(&mut simulation, &key, ("lamp", "sold out"));
    shortening.update(key.get_row_key()).set_ttl(to_millis(1));
    assert_eq!(send_write(&mut simulation, 0, &shortening), Err(ErrorCode::InvalidRequest));
    let mut read = Transaction::new();
    read.get((KEY_TABLE, "", "1234"));
    assert_eq!(simulation.execute(0, &read).unwrap_err().error.code, ErrorCode::InvalidRequest);
}
