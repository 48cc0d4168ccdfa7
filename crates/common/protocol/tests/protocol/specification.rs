//! Keeps the specification in step with the encoding.

use stampede_protocol::Transaction;
use stampede_protocol::client::{Request, RequestBody};
use stampede_protocol::frame::write_frame;
use stampede_protocol::id::PartitionId;
use stampede_protocol::transaction::{Execute, Priority, TransactionRequest};

const SPECIFICATION: &str = include_str!("../../../../../docs/protocol.md");

#[test]
fn example_matches_the_encoding() {
    let (_, example) = SPECIFICATION.split_once("## Example").unwrap();
    let columns = example.lines().filter_map(|line| Some(line.split_once("  ")?.0));
    let digits = columns.flat_map(str::split_whitespace);
    let expected = Vec::from_iter(digits.map(|digits| u8::from_str_radix(digits, 16).unwrap()));

    let mut transaction = Transaction::new();
    transaction.get(("t", "k"));
    let body = RequestBody::Transaction(TransactionRequest::Execute(Execute {
        id: None,
        priority: Priority(7),
        timeout_ms: 100,
        confirmed_sequence: 0,
        is_resend: false,
        attempt: None,
        reservation: None,
        operations: transaction.as_bytes(),
        ..Execute::default()
    }));
    let mut actual = Vec::new();
    write_frame(&mut actual, PartitionId(5), &Request { request_id: 1, body });
    assert_eq!(actual, expected);
}
