//! What the outcome records of ids keep.

use stampede_client::{Status, StatusQuery, TransactionOptions};
use stampede_protocol::Transaction;
use stampede_protocol::id::TransactionId;
use stampede_protocol::mutation::Space;
use stampede_sim::{Options, Simulation};

use crate::support::*;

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
fn keyed_failure_has_an_id_unless_its_key_has_committed() {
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
    for id in [(); 2].map(|()| execute(&write, "failed").unwrap_err().transaction_id) {
        let status = simulation.query_status(2, &StatusQuery::Id(id.unwrap())).unwrap();
        assert!(matches!(status, Status::Aborted { .. }), "{status:?}");
    }
}
