//! The numbers of the markers that cut backups and exports.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use stampede_backup::capture_backup;
use stampede_client::{Client, Connection, ErrorCode, Target};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::handshake::AccessLevel::{self, Admin, ReadOnly, ReadWrite};
use stampede_protocol::id::PartitionId;
use stampede_protocol::image::{ImageMessage, ImagePart};
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use tokio::runtime::Handle;
use tokio::task::block_in_place;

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

#[tokio::test]
async fn reader_exports_while_one_partition_has_a_marker_above_the_limit_of_readers() {
    let cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    log_marker(&cluster, Admin, u64::MAX / 2).await.unwrap();
    capture_table(&cluster, ReadOnly).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn higher_marker_of_another_client_does_not_restart_the_cut() {
    let (cluster, cut_count) = (TestCluster::start().await, AtomicU64::new(0));
    let report = |stage, image_count, _| {
        if (stage, image_count) == ("cutting", 0) && cut_count.fetch_add(1, Relaxed) == 0 {
            block_in_place(|| Handle::current().block_on(log_marker(&cluster, ReadOnly, 9)))
                .unwrap();
        }
    };
    capture_backup(&cluster.create_client_options(Admin), &[], std::io::sink(), &report)
        .await
        .unwrap();
    assert_eq!(cut_count.into_inner(), 1);
}

#[tokio::test]
async fn table_streams_of_a_reader_yield_to_those_of_a_higher_token() {
    let cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    let routing = cluster.connect().await.get_routing().await.unwrap();
    let (address, mut connections) =
        (&routing.servers.values().next().unwrap().address, Vec::new());
    for access in [ReadOnly, ReadWrite] {
        let options = cluster.create_client_options(access);
        for stream_id in 0..5 {
            let mut connection = Connection::connect(address, &options).await.unwrap();
            let request =
                RequestBody::StartTableImage { stream_id, tables: vec!["orders".to_owned()] };
            connection.send(PartitionId(0), request).await.unwrap();
            let (_, response) = connection.receive().await.unwrap();
            let has_begun = matches!(
                response.body,
                ResponseBody::Image(ImageMessage { part: ImagePart::Begin { .. }, .. })
            );
            // The fifth stream begins only if an earlier one has timed out.
            assert!(has_begun || stream_id == 4, "stream {stream_id} of the {access} token");
            connections.push(connection);
        }
    }
}
