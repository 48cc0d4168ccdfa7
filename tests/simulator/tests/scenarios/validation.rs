//! Requests that no client library sends.

use stampede_client::Target;
use stampede_protocol::Row;
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::limits::MAX_KEY_BYTES;
use stampede_protocol::mutation::Space;
use stampede_protocol::transaction::{Execute, Priority, TransactionRequest};
use stampede_sim::Options;

use crate::support::*;

#[test]
fn invalid_operations_are_refused_before_they_are_logged() {
    let mut simulation = create_cluster(Options::new(1, 3));
    let mut transaction = create_deposit(&simulation, &[HOME]);
    let mut id = simulation.execute(0, &transaction).unwrap().transaction_id.unwrap();
    // Such an id is unused, and needs no secret.
    id.sequence = 0;
    let sort_key = "x".repeat(MAX_KEY_BYTES + 1);
    transaction.put((TABLE, &simulation.find_key(HOME), &sort_key), &Row::new());
    let request = RequestBody::Transaction(TransactionRequest::Execute(Execute {
        id: Some(id),
        priority: Priority(0),
        timeout_ms: 1000,
        confirmed_sequence: 0,
        is_resend: false,
        attempt: None,
        reservation: None,
        operations: transaction.as_bytes(),
        ..Execute::default()
    }));
    let error = simulation.call(Target::Primary(HOME), &request).unwrap_err();
    assert_eq!(error.code, ErrorCode::LimitExceeded, "{error}");
    assert_eq!(simulation.count_records(HOME, Space::Rows), 1);
    simulation.audit();
}
