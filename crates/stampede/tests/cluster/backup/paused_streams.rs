//! The flow control of the image stream of a client.

use std::time::Duration;

use stampede_client::Connection;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::PartitionId;
use stampede_protocol::image::{ImageAction, ImageMessage, ImagePart, ImageRequest};
use tokio::time::timeout;

use crate::harness::{PARTITION_COUNT, TEST_TIMEOUT, TestCluster, create_increment};

async fn wait_for_part(connection: &mut Connection, is_expected: impl Fn(ImagePart) -> bool) {
    while !matches!(connection.receive().await.unwrap().1.body,
        ResponseBody::Image(ImageMessage { part, .. }) if is_expected(part))
    {}
}

#[tokio::test]
async fn paused_stream_sends_nothing_until_it_is_acknowledged() {
    let cluster = TestCluster::start().await;
    let (client, options) =
        (cluster.connect().await, cluster.create_client_options(AccessLevel::Admin));
    let connection = &mut Connection::connect(&cluster.get_addresses()[0], &options).await.unwrap();
    let partition = PartitionId::from_key(b"paused", PARTITION_COUNT);
    let create_request = |action| RequestBody::Image(ImageRequest { stream_id: 1, action });
    connection
        .send(partition, create_request(ImageAction::Start { is_following: true }))
        .await
        .unwrap();
    wait_for_part(connection, |part| matches!(part, ImagePart::End(_))).await;
    connection.send(partition, create_request(ImageAction::Pause)).await.unwrap();
    // The replica handles the requests of one connection in order.
    connection.call(partition, RequestBody::GetSourceClusters).await.unwrap();

    client.execute(&create_increment("paused")).await.unwrap();
    let has_row = |part: ImagePart| matches!(part, ImagePart::Records { mutations, .. } if mutations.windows(6).any(|key| key == b"paused"));
    timeout(Duration::from_millis(500), wait_for_part(connection, has_row)).await.unwrap_err();
    connection.send(partition, create_request(ImageAction::Acknowledge(0))).await.unwrap();
    timeout(TEST_TIMEOUT, wait_for_part(connection, has_row)).await.unwrap();
}
