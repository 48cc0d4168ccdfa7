//! The reserve for idempotency keys at a memory limit.

use stampede_client::{IdempotencyKey, TransactionOptions};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Options, Simulation};

use crate::support::*;

const PARTITION_COUNT: u16 = 64;
/// Keys of 1,000 bytes that take twice a partition's share of the reserve.
const KEY_COUNT: usize = 130;

fn execute_with_long_key(
    simulation: &mut Simulation,
    transaction: &Transaction,
    index: usize,
) -> Result<(), ErrorCode> {
    let key =
        IdempotencyKey::new(format!("{index:01000}")).with_scope(simulation.find_key(PARTICIPANT));
    let options =
        TransactionOptions::default().with_idempotency_key(key).with_timeout(to_millis(100));
    let ticket =
        simulation.start_request(1, |machine, token| machine.execute(transaction, &options, token));
    simulation.wait_for_transaction(ticket).map(drop).map_err(|failure| failure.error.code)
}

fn exhaust_memory(simulation: &mut Simulation) {
    for server in simulation.list_servers() {
        simulation.set_out_of_memory(server, true);
    }
    simulation.run_for(to_millis(50));
}

#[test]
fn refused_inserts_leave_the_reserve_to_deletes() {
    let mut simulation =
        create_cluster(Options { partition_count: PARTITION_COUNT, ..Options::new(1, 3) });
    let (key, row) = (simulation.find_key(HOME), Row::new().with("text", "x".repeat(2000)));
    let [mut insert, mut delete] = [Transaction::new(), Transaction::new()];
    insert.insert(("carts", &key), &row);
    delete.delete(("carts", &key));
    exhaust_memory(&mut simulation);
    for index in 0..KEY_COUNT {
        assert_eq!(
            execute_with_long_key(&mut simulation, &insert, index),
            Err(ErrorCode::OutOfMemory)
        );
    }
    assert_eq!(execute_with_long_key(&mut simulation, &delete, KEY_COUNT), Ok(()));
}

#[test]
fn deletes_that_free_more_than_their_keys_take_never_exhaust_the_reserve() {
    let mut simulation =
        create_cluster(Options { partition_count: PARTITION_COUNT, ..Options::new(1, 3) });
    let (key, row) = (simulation.find_key(PARTICIPANT), Row::new().with("text", "x".repeat(2000)));
    let mut inserts = Transaction::new();
    (0..KEY_COUNT).for_each(|index| _ = inserts.insert(("carts", &key, &index.to_string()), &row));
    simulation.execute(1, &inserts).unwrap();
    exhaust_memory(&mut simulation);
    for index in 0..KEY_COUNT {
        let mut delete = Transaction::new();
        delete.delete(("carts", &key, &index.to_string()));
        assert_eq!(execute_with_long_key(&mut simulation, &delete, index), Ok(()), "{index}");
    }
}
