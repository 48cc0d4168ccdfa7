//! The numbers of the markers that cut backups and exports.

use stampede_backup::capture_backup;
use stampede_client::{Client, ErrorCode, Target};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::handshake::AccessLevel::{self, Admin, ReadOnly};
use stampede_protocol::id::PartitionId;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};

use crate::harness::TestCluster;

/// Asks partition 0 to log `marker`, and returns its newest marker.
async fn log_marker(
    cluster: &TestCluster,
    access: AccessLevel,
    marker: u64,
) -> Result<u64, ErrorCode> {
    let client = Client::connect(cluster.create_client_options(access)).await.unwrap();
    let request = RequestBody::Transaction(TransactionRequest::LogMarker(marker));
    let response = client.call(Target::Primary(PartitionId(0)), &request).await;
    match response.map_err(|error| error.code)?.decode() {
        ResponseBody::Transaction(TransactionResponse::Committed { results }) => {
            Ok(decode(results).unwrap())
        }
        body => panic!("unexpected response {body:?}"),
    }
}

async fn capture_table(cluster: &TestCluster, access: AccessLevel) {
    let (options, tables) = (cluster.create_client_options(access), ["orders".to_owned()]);
    capture_backup(&options, &tables, std::io::sink(), &|_, _, _| ()).await.unwrap();
}

#[tokio::test]
async fn reader_cannot_exhaust_the_markers() {
    let cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    let high_marker = u64::MAX / 2;
    assert_eq!(log_marker(&cluster, ReadOnly, high_marker).await, Err(ErrorCode::PermissionDenied));
    capture_table(&cluster, ReadOnly).await;

    // A directory may already hold that marker. One capture with the admin token repairs it.
    log_marker(&cluster, Admin, high_marker).await.unwrap();
    capture_table(&cluster, Admin).await;
    capture_table(&cluster, ReadOnly).await;
}

#[tokio::test]
async fn marker_follows_those_of_the_primaries_and_not_the_clock() {
    let cluster = TestCluster::start().await;
    assert_eq!(log_marker(&cluster, Admin, 41).await, Ok(41));
    capture_table(&cluster, Admin).await;
    assert_eq!(log_marker(&cluster, Admin, 0).await, Ok(42));
}
