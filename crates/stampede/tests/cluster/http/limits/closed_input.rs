//! Clients that end their input before the response. Some still read it, and others are gone.

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{DESCRIPTOR_LIMIT, send_without_reading, start_small_cluster};
use crate::harness::wait_until;

#[tokio::test]
async fn half_closed_connection_gets_its_response_and_closed_ones_hold_no_slot() {
    let (mut cluster, _directory) = start_small_cluster(&[]).await;
    let address = cluster.get_servers()[0].http_address.clone();
    let operations = json!([{"op": "get", "table": "t", "key": "k"}]);
    let body = json!({"operations": operations, "timeout_ms": 3_600_000}).to_string();
    let (mut socket, mut response) =
        (send_without_reading(&address, &body).await.unwrap(), String::new());
    socket.shutdown().await.unwrap();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response:?}");

    // Without a quorum, each request runs until its timeout.
    (1..3).for_each(|index| cluster.kill_server(index));
    for _ in 0..DESCRIPTOR_LIMIT {
        drop(send_without_reading(&address, &body).await);
    }
    wait_until("a new HTTP connection is served", async || {
        matches!(cluster.fetch_path(0, "/healthz").await, Ok((200, _)))
    })
    .await;
}
