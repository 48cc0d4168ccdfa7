//! Reservations that return their rows without a replication round (R21).

use stampede_client::Target;
use stampede_client::machine::Reply;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::commit::CommitBody;
use stampede_protocol::transaction::{
    Execute, Priority, Reserve, TransactionRequest, TransactionResponse,
};
use stampede_protocol::{Row, Transaction};
use stampede_sim::{Options, Simulation, Ticket, Verdict};

use crate::support::*;

fn create_read(simulation: &Simulation) -> Transaction {
    let mut read = Transaction::new();
    read.get((TABLE, &simulation.find_key(PARTICIPANT)));
    read
}

fn start_reservation(simulation: &mut Simulation, reservation: u64) -> Ticket {
    let read = create_read(simulation);
    let reserve = Reserve {
        age_ms: 0,
        reservation,
        priority: Priority(0),
        timeout_ms: 1000,
        operations: read.as_bytes(),
    };
    let body = RequestBody::Transaction(TransactionRequest::ReserveUnconfirmed(reserve));
    simulation.start_request(0, |machine, token| {
        machine.call(Target::Primary(PARTICIPANT), &body, None, token)
    })
}

fn drop_appends(simulation: &mut Simulation) {
    intercept(simulation, Verdict::Drop, |message| get_append(message, PARTICIPANT).is_some());
}

#[test]
fn reservation_returns_no_unreplicated_row() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let deposit = create_deposit(&simulation, &[PARTICIPANT]);
    simulation.execute(0, &deposit).unwrap();
    drop_appends(&mut simulation);
    simulation.start_transaction(0, &deposit);
    simulation.run_for(to_millis(5));
    let ticket = start_reservation(&mut simulation, 1);
    simulation.run_for(to_millis(50));
    assert!(!simulation.has_reply(ticket));
}

#[test]
fn reserved_row_keeps_its_version_if_the_entry_that_applied_it_is_lost() {
    let mut options = Options::new(2, 3);
    // The filter would miss a forwarded `Commit` (R17).
    options.settings.min_forwarding_round_trip = std::time::Duration::MAX;
    let mut simulation = create_cluster(options);
    simulation.execute(0, &create_deposit(&simulation, &[PARTICIPANT])).unwrap();
    let mut write = create_deposit(&simulation, &[HOME]);
    let mut id = simulation.execute(0, &write).unwrap().transaction_id.unwrap();
    // Such an id is unused, and needs no secret.
    id.sequence = 0;
    write.put((TABLE, &simulation.find_key(PARTICIPANT)), &Row::new().with(FIELD, 7));
    let ticket = start_reservation(&mut simulation, 1);
    simulation.wait_for_reply(ticket);
    let commit_count = intercept(&mut simulation, Verdict::Hold, |message| {
        matches!(get_commit_body(message), Some(CommitBody::Commit(_)))
    });
    let execute = Execute {
        id: Some(id),
        priority: Priority(0),
        timeout_ms: 1000,
        confirmed_sequence: 0,
        is_resend: false,
        reservation: Some(1),
        operations: write.as_bytes(),
        attempt: None,
        ..Execute::default()
    };
    let body = RequestBody::Transaction(TransactionRequest::Execute(execute));
    simulation.call(Target::Primary(HOME), &body).unwrap();
    wait_for_count(&mut simulation, &commit_count, 1);

    drop_appends(&mut simulation);
    simulation.release_held_messages();
    let ticket = start_reservation(&mut simulation, 2);
    simulation.run_for(to_millis(5));
    assert!(simulation.has_reply(ticket), "the reservation waits for a round");
    let Reply::Call(Ok(response)) = simulation.wait_for_reply(ticket) else {
        panic!("the reservation failed")
    };
    let ResponseBody::Transaction(TransactionResponse::Committed { results }) = response.decode()
    else {
        panic!("unexpected response {response:?}")
    };

    simulation.cut_power(simulation.find_primary(PARTICIPANT).unwrap());
    simulation.clear_filter();
    assert_eq!(simulation.execute(0, &create_read(&simulation)).unwrap().results, results);
    assert_eq!(read_balances(&mut simulation), [2, 7]);
}
