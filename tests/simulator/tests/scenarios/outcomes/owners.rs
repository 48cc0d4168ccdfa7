//! A transaction id answers only for its own request and principal (R11).

use stampede_client::{Status, StatusQuery, Target};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::client_secret::ClientSecret;
use stampede_protocol::commit::CommitBody;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::TransactionId;
use stampede_protocol::principal::{Action, Principal, PrincipalDefinition};
use stampede_protocol::transaction::{Execute, TransactionRequest, TransactionResponse};
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Node, Options, Simulation, Verdict};

use crate::support::*;

/// The client whose ids another one uses.
const OWNER: usize = 1;
/// A client that may only write the table `shipments`.
pub const WAREHOUSE: usize = 2;

pub fn create_principal(name: &str, table: &str, actions: &[Action]) -> Principal {
    let (name, tables) = (name.to_owned(), [(table.into(), actions.to_vec())].into());
    Principal::intern_definition(PrincipalDefinition { name, tables, ..Default::default() })
        .unwrap()
}

/// Like [`create_clusters_with`], for clients of release 0.3.0.
fn create_clusters() -> [Simulation; 2] {
    create_clusters_with(false)
}

/// Returns one cluster with an unrestricted [`OWNER`], and one with a restricted one.
fn create_clusters_with(uses_secret: bool) -> [Simulation; 2] {
    let storefront = create_principal("storefront", TABLE, &[Action::Read, Action::Write]);
    [Principal::ADMIN, storefront].map(|principal| {
        let mut options = Options::new(1, 3);
        options.client_settings.uses_secret = uses_secret;
        let mut simulation = create_cluster(options);
        simulation.set_client_principal(OWNER, principal);
        let warehouse = create_principal("warehouse", "shipments", &[Action::Write]);
        simulation.set_client_principal(WAREHOUSE, warehouse);
        simulation
    })
}

/// Sends `execute` with the operations of `transaction` to `HOME`. Returns `Ok(None)` for `Expired`.
pub fn send_execute(
    simulation: &mut Simulation,
    client_index: usize,
    transaction: &Transaction,
    execute: Execute,
) -> Result<Option<Vec<u8>>, Error> {
    let execute = Execute { timeout_ms: 1000, operations: transaction.as_bytes(), ..execute };
    let body = RequestBody::Transaction(TransactionRequest::Execute(execute));
    let ticket = simulation.start_request(client_index, |machine, token| {
        machine.call(Target::Primary(HOME), &body, Some(to_millis(200)), token)
    });
    match simulation.wait_for_call(ticket)?.decode() {
        ResponseBody::Transaction(TransactionResponse::Committed { results }) => {
            Ok(Some(results.to_vec()))
        }
        ResponseBody::Transaction(TransactionResponse::Aborted(error)) => Err(error),
        ResponseBody::Transaction(TransactionResponse::Expired) => Ok(None),
        body => panic!("unexpected response {body:?}"),
    }
}

fn send_shipment(simulation: &mut Simulation, execute: Execute) -> Result<Option<Vec<u8>>, Error> {
    let mut shipment = Transaction::new();
    shipment.put(("shipments", &simulation.find_key(HOME)), &Row::new());
    send_execute(simulation, WAREHOUSE, &shipment, execute)
}

fn create_first_copy(id: TransactionId) -> Execute<'static> {
    Execute { id: Some(id), ..Execute::default() }
}

fn create_resend(id: TransactionId) -> Execute<'static> {
    Execute { is_resend: true, ..create_first_copy(id) }
}

/// Commits one deposit of [`OWNER`], and returns the id of its next one.
fn predict_next_id(simulation: &mut Simulation) -> TransactionId {
    let commit = simulation.execute(OWNER, &create_deposit(simulation, &[HOME])).unwrap();
    let id = commit.transaction_id.unwrap();
    TransactionId { sequence: id.sequence + 1, ..id }
}

#[test]
fn write_commits_although_another_principal_has_used_or_cancelled_its_id() {
    for is_cancelled in [false, true] {
        for mut simulation in create_clusters() {
            let next_id = predict_next_id(&mut simulation);
            for sequence in next_id.sequence..next_id.sequence + 200 {
                let id = TransactionId { sequence, ..next_id };
                if is_cancelled {
                    simulation.query_status(WAREHOUSE, &StatusQuery::Id(id)).unwrap();
                } else {
                    assert_eq!(
                        send_shipment(&mut simulation, create_first_copy(id)),
                        Ok(Some(vec![]))
                    );
                }
            }
            let commit = simulation.execute(OWNER, &create_deposit(&simulation, &[HOME])).unwrap();
            assert_eq!((read_balances(&mut simulation)[0], commit.attempt_count), (2, 2));
        }
    }
}

#[test]
fn resend_of_a_lost_request_is_not_committed_by_another_principal_under_its_id() {
    for mut simulation in create_clusters() {
        let id = predict_next_id(&mut simulation);
        send_shipment(&mut simulation, create_first_copy(id)).unwrap();
        let count = intercept(&mut simulation, Verdict::Drop, is_execute_request);
        let ticket = simulation.start_transaction(OWNER, &create_deposit(&simulation, &[HOME]));
        wait_for_count(&mut simulation, &count, 1);
        simulation.clear_filter();
        simulation.kill_server(simulation.get_members(HOME)[0]);
        assert!(simulation.wait_for_transaction(ticket).unwrap_err().is_outcome_unknown());
        assert_eq!(read_balances(&mut simulation)[0], 1);
    }
}

#[test]
fn commit_is_neither_repeated_nor_aborted_after_its_client_has_become_another_principal() {
    let renamed = create_principal("renamed", TABLE, &[Action::Write]);
    for principal in [Principal::ADMIN, renamed] {
        for (mut simulation, is_restricted) in create_clusters().into_iter().zip([false, true]) {
            let id = predict_next_id(&mut simulation);
            let count = intercept(&mut simulation, Verdict::Drop, is_transaction_response);
            let ticket = simulation.start_transaction(OWNER, &create_deposit(&simulation, &[HOME]));
            wait_for_count(&mut simulation, &count, 1);
            simulation.clear_filter();
            simulation.set_client_principal(OWNER, principal);
            let result = simulation.wait_for_transaction(ticket);
            assert!(result.err().is_none_or(|failure| failure.is_outcome_unknown()));
            assert_eq!(predict_next_id(&mut simulation).client, id.client);
            assert_eq!(read_balances(&mut simulation)[0], 3);
            // To the home, the owner's query is like one about an id that another principal has taken.
            let status = simulation.query_status(OWNER, &StatusQuery::Id(id));
            let is_expired = matches!(status, Ok(Status::Expired { .. }));
            assert!(status == Ok(Status::Committed) || is_restricted && is_expired, "{status:?}");
            assert_eq!(simulation.query_status(0, &StatusQuery::Id(id)), Ok(Status::Committed));
        }
    }
}

/// Returns the status that [`OWNER`] gets for its next id, under which another principal has committed.
fn query_taken_id(simulation: &mut Simulation) -> Status {
    let id = predict_next_id(simulation);
    send_shipment(simulation, create_first_copy(id)).unwrap();
    assert_eq!(simulation.query_status(WAREHOUSE, &StatusQuery::Id(id)), Ok(Status::Committed));
    simulation.query_status(OWNER, &StatusQuery::Id(id)).unwrap()
}

#[test]
fn restricted_principal_does_not_take_another_commit_under_its_id_for_its_own() {
    let [_, mut simulation] = create_clusters();
    let status = query_taken_id(&mut simulation);
    assert!(matches!(status, Status::Expired { .. }), "{status:?}");
}

#[test]
fn unrestricted_principal_does_not_take_another_commit_under_its_id_for_its_own() {
    let [mut simulation, _] = create_clusters();
    let status = query_taken_id(&mut simulation);
    assert_ne!(status, Status::Committed, "the status is that of another principal");
}

#[test]
fn first_id_of_a_block_of_a_replaced_client_is_not_taken_for_the_own() {
    for mut simulation in create_clusters() {
        let next_id = predict_next_id(&mut simulation);
        let id = TransactionId { sequence: TransactionId::BLOCK_LENGTH, ..next_id };
        for id in [next_id, id] {
            send_shipment(&mut simulation, create_first_copy(id)).unwrap();
        }
        assert_ne!(predict_next_id(&mut simulation).client, id.client);
        let status = simulation.query_status(OWNER, &StatusQuery::Id(id));
        assert!(matches!(status, Ok(Status::Expired { .. })), "{status:?}");
    }
}

#[test]
fn other_process_of_a_principal_does_not_take_another_commit_for_its_own() {
    for mut simulation in create_clusters_with(true) {
        let id = predict_next_id(&mut simulation);
        for secret in [None, Some(ClientSecret(id.client.0))] {
            for copy in [create_first_copy(id), create_resend(id)] {
                assert_eq!(send_shipment(&mut simulation, Execute { secret, ..copy }), Ok(None));
            }
        }
        let status = simulation.query_status(0, &StatusQuery::Id(id));
        assert!(matches!(status, Ok(Status::Aborted { .. })), "{status:?}");
        let commit = simulation.execute(OWNER, &create_deposit(&simulation, &[HOME])).unwrap();
        let query = StatusQuery::Id(commit.transaction_id.unwrap());
        for client_index in [0, OWNER, WAREHOUSE] {
            assert_eq!(simulation.query_status(client_index, &query), Ok(Status::Committed));
        }
        assert_eq!(read_balances(&mut simulation)[0], 2);
    }
}

#[test]
fn resend_with_the_secret_gets_its_results_whatever_others_have_confirmed() {
    for mut simulation in create_clusters_with(true) {
        let id = predict_next_id(&mut simulation);
        let mut read = create_deposit(&simulation, &[HOME]);
        read.get((TABLE, &simulation.find_key(HOME)));
        let count = intercept(&mut simulation, Verdict::Drop, is_transaction_response);
        let ticket = simulation.start_transaction(OWNER, &read);
        wait_for_count(&mut simulation, &count, 1);
        simulation.clear_filter();
        assert_eq!(send_shipment(&mut simulation, create_resend(id)), Ok(None));
        let unprotected_copy = create_first_copy(TransactionId { sequence: 0, ..id });
        let confirmation = Execute { confirmed_sequence: u64::MAX, ..unprotected_copy };
        let mut put = Transaction::new();
        put.put(("shipments", &simulation.find_key(HOME)), &Row::new());
        assert_eq!(send_execute(&mut simulation, 0, &put, confirmation), Ok(Some(vec![])));
        let renamed = create_principal("renamed", TABLE, &[Action::Read, Action::Write]);
        simulation.set_client_principal(OWNER, renamed);
        let results = simulation.wait_for_transaction(ticket).unwrap().decode_results(&read);
        assert_eq!(results.unwrap().last().unwrap().get_row().unwrap().get_integer(FIELD), Some(2));
        assert_eq!(simulation.query_status(OWNER, &StatusQuery::Id(id)), Ok(Status::Committed));
    }
}

#[test]
fn only_the_owner_of_an_id_gets_or_confirms_its_rows() {
    for mut simulation in create_clusters() {
        let id = predict_next_id(&mut simulation);
        let failed_id = TransactionId { sequence: id.sequence + 1, ..id };
        let (mut read, mut failure) = (create_deposit(&simulation, &[HOME]), Transaction::new());
        read.get((TABLE, &simulation.find_key(HOME)));
        failure.insert((TABLE, &simulation.find_key(HOME)), &Row::new()).return_on_failure();
        let results = send_execute(&mut simulation, OWNER, &read, create_first_copy(id));
        let error = send_execute(&mut simulation, OWNER, &failure, create_first_copy(failed_id));
        assert!(results.as_ref().is_ok_and(|results| results.iter().flatten().count() > 0));
        assert!(error.as_ref().is_err_and(|error| error.rows.is_some()), "{error:?}");
        for create_copy in [create_first_copy, create_resend] {
            for id in [id, failed_id] {
                let answer = send_shipment(&mut simulation, create_copy(id));
                assert!(matches!(answer, Ok(None) | Err(Error { rows: None, .. })), "{answer:?}");
            }
        }
        assert_eq!(simulation.query_status(WAREHOUSE, &StatusQuery::Id(id)), Ok(Status::Committed));
        let later_id = TransactionId { sequence: id.sequence + 100, ..id };
        let confirmation = Execute { confirmed_sequence: u64::MAX, ..create_first_copy(later_id) };
        send_shipment(&mut simulation, confirmation).unwrap();
        assert_eq!(send_execute(&mut simulation, OWNER, &read, create_resend(id)), results);
        assert_eq!(send_execute(&mut simulation, OWNER, &failure, create_resend(failed_id)), error);
    }
}

#[test]
fn other_operations_do_not_join_a_running_transaction() {
    for mut simulation in create_clusters() {
        predict_next_id(&mut simulation);
        let mut transfer = create_transfer(&simulation);
        transfer.get((TABLE, &simulation.find_key(HOME)));
        let count = intercept(&mut simulation, Verdict::Hold, |message| {
            matches!(get_commit_body(message), Some(CommitBody::Prepared { .. }))
        });
        let (ticket, id) = simulation.start_prepared_transaction(OWNER, &transfer);
        wait_for_count(&mut simulation, &count, 1);
        assert_eq!(id.home, HOME);
        let refusal = send_shipment(&mut simulation, create_resend(id)).unwrap_err();
        assert_eq!(refusal.code, ErrorCode::Conflict, "{refusal}");
        simulation.reset_connections(Node::Client(OWNER), 1.0);
        simulation.clear_filter();
        simulation.release_held_messages();
        simulation.wait_for_transaction(ticket).unwrap();
    }
}
