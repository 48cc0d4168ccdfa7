//! Requests whose key may expire while they are under way.

use std::time::Duration;

use stampede_client::{IdempotencyKey, TransactionOptions};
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
