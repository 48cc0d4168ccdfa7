//! Requests whose key may expire while they are under way.

use std::time::Duration;

use stampede_client::{IdempotencyKey, TransactionOptions};
use stampede_protocol::client::ResponseBody;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::transaction::TransactionRequest;

use crate::harness::{Harness, create_write};

#[test]
fn short_retention_sends_no_write_before_an_inspection() {
    for (retention_s, expects_inspection) in [(60, true), (3600, true), (86_400, false)] {
        let mut harness = Harness::new();
        let key = IdempotencyKey::new("payment").with_retention(Duration::from_secs(retention_s));
        let options = TransactionOptions::default().with_idempotency_key(key);
        harness.machine.execute(&create_write(), &options, ());
        let request = harness.take_request();
        let is_inspection = matches!(request.get_body(), TransactionRequest::InspectKey(_));
        assert_eq!(is_inspection, expects_inspection, "retention_s {retention_s}");
    }
}

#[test]
fn inspection_that_an_earlier_release_cannot_decode_names_the_upgrade() {
    let mut harness = Harness::new();
    let key = IdempotencyKey::new("payment").with_retention(Duration::from_secs(60));
    let options = TransactionOptions::default().with_idempotency_key(key);
    harness.machine.execute(&create_write(), &options, ());
    let request = harness.take_request();
    let message = "malformed frame body: Serde Deserialization Error";
    harness
        .respond(&request, ResponseBody::Refused(Error::new(ErrorCode::InvalidRequest, message)));
    let error = harness.take_outcome().unwrap_err().error;
    assert_eq!(error.code, ErrorCode::InvalidRequest);
    assert!(error.message.contains("upgrade the servers first"), "{error}");
}
