//! What the read-only token can make a server do.

use stampede_client::{Connection, ErrorCode, Transaction};
use stampede_protocol::client::RequestBody;
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::KEY_TABLE;
use stampede_protocol::transaction::{Execute, Priority, TransactionRequest};

use super::start_secure_cluster;
use crate::harness::PARTITION_COUNT;

#[tokio::test]
async fn reader_gets_no_key_outcome_and_no_large_allocation() {
    let cluster = start_secure_cluster().await;
    let primary = cluster.find_primary(&cluster.connect().await, "order").await;
    let options = cluster.create_client_options(AccessLevel::ReadOnly);
    let mut connection = Connection::connect(&options.addresses[primary], &options).await.unwrap();
    let mut read = Transaction::new();
    read.get((KEY_TABLE, "order"));
    let execute = Execute {
        id: None,
        priority: Priority(0),
        timeout_ms: 5000,
        confirmed_sequence: 0,
        is_resend: false,
        reservation: None,
        operations: read.as_bytes(),
        attempt: None,
        ..Execute::default()
    };
    let start_image = |tables| RequestBody::StartTableImage { stream_id: 1, tables };
    for (body, expected_code, expected_text) in [
        (
            RequestBody::Transaction(TransactionRequest::Execute(execute)),
            ErrorCode::PermissionDenied,
            "read-write",
        ),
        (start_image(vec![KEY_TABLE.to_owned()]), ErrorCode::PermissionDenied, "read-write"),
        (start_image(vec![String::new(); 1 << 20]), ErrorCode::LimitExceeded, "frame"),
    ] {
        let partition = PartitionId::from_key(b"order", PARTITION_COUNT);
        let error = connection.call(partition, body).await.unwrap_err();
        assert!(error.code == expected_code && error.message.contains(expected_text), "{error}");
    }
}
