//! What the outcome records of ids keep, and their budget at a memory limit.

use stampede_client::{Status, StatusQuery, Target, TransactionOptions};
use stampede_protocol::Transaction;
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::id::{ClientGeneration, ClientId, TransactionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::transaction::{Execute, Priority, QueriedId, TransactionRequest};
use stampede_sim::{Options, Simulation};

use crate::support::*;

const PARTITION_COUNT: u16 = 1024;
/// One partition's share of the 128 MiB by which outcomes may grow at a limit, and one more record.
const MAX_OUTCOME_BYTES: usize = (128 << 20) / PARTITION_COUNT as usize + 1024;

fn commit_deposit(simulation: &mut Simulation) -> TransactionId {
    simulation.execute(1, &create_deposit(simulation, &[HOME])).unwrap().transaction_id.unwrap()
}

/// Returns a write whose condition fails at `operation_index`.
fn create_failing_write(simulation: &Simulation, operation_index: u32) -> Transaction {
    let mut transaction = create_deposit(simulation, &vec![HOME; operation_index as usize]);
    transaction.delete(("orders", &simulation.find_key(HOME))).if_exists(true);
    transaction
}

#[test]
fn cause_of_an_abort_outlasts_the_later_writes_of_its_client() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut overflow = create_deposit(&simulation, &[HOME]);
    overflow.update((TABLE, &simulation.find_key(HOME))).add(FIELD, i64::MAX);
    let failures = Vec::from_iter((0..300).map(|index| {
        let write = create_failing_write(&simulation, index % 3);
        let failure = simulation.execute(1, if index % 5 == 0 { &overflow } else { &write });
        commit_deposit(&mut simulation);
        failure.unwrap_err()
    }));
    assert!(simulation.count_records(HOME, Space::Replies) <= 10);
    simulation.kill_server(simulation.get_members(HOME)[0]);
    for failure in failures {
        let query = StatusQuery::Id(failure.transaction_id.unwrap());
        let status = simulation.query_status(2, &query).unwrap();
        assert_eq!(simulation.query_status(2, &query).unwrap(), status);
        let Status::Aborted { error, .. } = status else { panic!("{status:?}") };
        assert_eq!(error.code, failure.error.code);
        assert_eq!(error.operation_index, failure.error.operation_index);
    }
}

#[test]
fn keyed_failure_has_an_id_unless_its_key_was_used() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let (deposit, write) =
        (create_deposit(&simulation, &[HOME]), create_failing_write(&simulation, 0));
    let mut execute = |transaction: &Transaction, key: &str| {
        let options = TransactionOptions::default().with_idempotency_key(key);
        let ticket = simulation
            .start_request(1, |machine, token| machine.execute(transaction, &options, token));
        simulation.wait_for_transaction(ticket)
    };
    execute(&deposit, "committed").unwrap();
    assert_eq!(execute(&write, "committed").unwrap_err().transaction_id, None);
    let [id, resend_id] = [(); 2].map(|()| execute(&write, "failed").unwrap_err().transaction_id);
    assert_eq!(resend_id, None);
    let status = simulation.query_status(2, &StatusQuery::Id(id.unwrap())).unwrap();
    assert!(matches!(status, Status::Aborted { .. }), "{status:?}");
}

/// At the memory limit, sends one request for each of many ids of `generation`, or of the current one:
/// a resent read if `is_read`, or else a status query.
fn assert_outcomes_are_bounded(generation: Option<ClientGeneration>, is_read: bool) {
    let mut simulation =
        create_cluster(Options { partition_count: PARTITION_COUNT, ..Options::new(1, 3) });
    let (committed_id, key) = (commit_deposit(&mut simulation), simulation.find_key(HOME));
    let [primary, ..] = simulation.get_members(HOME);
    simulation.set_out_of_memory(primary, true);
    simulation.run_for(to_millis(50));
    let [mut read, mut delete] = [Transaction::new(), Transaction::new()];
    read.get((TABLE, &key));
    delete.delete((TABLE, &key));
    let generation = generation.unwrap_or(committed_id.generation);
    for client in (0..8000).map(ClientId) {
        let id = TransactionId { generation, client, sequence: 0, ..committed_id };
        let execute = TransactionRequest::Execute(Execute {
            id: Some(id),
            priority: Priority(simulation.get_wall_clock_us()),
            timeout_ms: 1000,
            confirmed_sequence: 0,
            is_resend: true,
            reservation: None,
            operations: read.as_bytes(),
            attempt: None,
            ..Execute::default()
        });
        let request = if is_read {
            execute
        } else {
            TransactionRequest::QueryStatus(QueriedId { id, is_own: false })
        };
        let result = simulation.call(Target::Primary(HOME), &RequestBody::Transaction(request));
        if let Err(error) = result {
            assert_eq!(error.code, ErrorCode::OutOfMemory);
            break;
        }
    }
    let state = simulation.get_replica(primary, HOME).unwrap().0.get_state();
    let count_bytes = |space| state.get_store(space).get_byte_count();
    let byte_count = count_bytes(Space::Outcomes) + count_bytes(Space::Replies);
    assert!(byte_count <= MAX_OUTCOME_BYTES, "{byte_count}");
    assert_eq!(simulation.query_status(2, &StatusQuery::Id(committed_id)), Ok(Status::Committed));
    let unsettled_id = TransactionId { sequence: 1000, ..committed_id };
    let error = simulation.query_status(2, &StatusQuery::Id(unsettled_id)).unwrap_err();
    assert_eq!(error.code, ErrorCode::OutcomeUnknown);
    simulation.execute(1, &delete).unwrap();
}

#[test]
fn status_queries_by_id_have_a_budget_at_the_memory_limit() {
    assert_outcomes_are_bounded(None, false);
}

#[test]
fn small_replies_of_reads_with_ids_have_a_budget_at_the_memory_limit() {
    assert_outcomes_are_bounded(None, true);
}

#[test]
fn ids_of_another_history_have_a_budget_at_the_memory_limit() {
    for is_read in [false, true] {
        assert_outcomes_are_bounded(Some(ClientGeneration(u32::MAX)), is_read);
    }
}

#[test]
fn outcome_reserve_is_renewed_by_the_end_of_the_limit_and_not_by_a_failover() {
    let mut simulation =
        create_cluster(Options { partition_count: PARTITION_COUNT, ..Options::new(1, 3) });
    let (committed_id, servers) = (commit_deposit(&mut simulation), simulation.get_members(HOME));
    let mut clients = (0..30_000).map(ClientId);
    let mut count_answered_queries = |simulation: &mut Simulation| {
        let is_answered = |&client: &ClientId| {
            let request = TransactionRequest::QueryStatus(QueriedId {
                id: TransactionId { client, ..committed_id },
                is_own: false,
            });
            simulation.call(Target::Primary(HOME), &RequestBody::Transaction(request)).is_ok()
        };
        clients.by_ref().take_while(is_answered).count()
    };
    let set_limit = |simulation: &mut Simulation, is_reached| {
        simulation.set_out_of_memory(servers[1], is_reached);
        simulation.run_for(to_millis(50));
    };
    set_limit(&mut simulation, true);
    assert!(count_answered_queries(&mut simulation) > 100);
    simulation.kill_server(servers[0]);
    assert_eq!(simulation.query_status(2, &StatusQuery::Id(committed_id)), Ok(Status::Committed));
    assert_eq!(count_answered_queries(&mut simulation), 0);
    set_limit(&mut simulation, false);
    commit_deposit(&mut simulation);
    set_limit(&mut simulation, true);
    assert!(count_answered_queries(&mut simulation) > 100);
}
