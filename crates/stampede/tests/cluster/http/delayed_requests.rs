//! A write that arrives after a resend under its key has committed and expired.

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{HttpClient, TRANSACTIONS};
use crate::harness::{TestCluster, read_counter, wait_until};

#[tokio::test]
async fn expired_key_refuses_a_request_on_an_older_connection_and_can_be_reused() {
    assert_delayed_write_refused(false).await;
}

#[tokio::test]
async fn expired_key_refuses_a_pipelined_request() {
    assert_delayed_write_refused(true).await;
}

async fn assert_delayed_write_refused(is_pipelined: bool) {
    let cluster = TestCluster::start().await;
    let (http, client) = (HttpClient::connect(&cluster, 0).await, cluster.connect().await);
    let mut socket = TcpStream::connect(&http.address).await.unwrap();
    let host = &http.address;
    let probe = format!("GET /healthz HTTP/1.1\r\nHost: {host}\r\n\r\n");
    socket.write_all(probe.as_bytes()).await.unwrap();
    socket.read_u8().await.unwrap();
    let body = json!({"idempotency_key": "cart", "key_scope": "ada", "key_retention_ms": 1000,
        "timeout_ms": 30_000, "operations": [
        {"op": "update", "table": "counters", "key": "ada", "add": {"count": 1}},
        {"op": "put", "table": "timers", "key": "ada", "row": {}, "ttl_ms": 1100},
    ]});
    let is_committed = async || http.post(TRANSACTIONS, body.clone()).await.0 == 200;
    wait_until("the resend has committed", is_committed).await;
    wait_until("the key has expired", async || {
        matches!(client.get(("timers", "ada")).await, Ok(None))
    })
    .await;

    let count = read_counter(&client, "ada").await.unwrap();
    let (text, mut response) = (body.to_string(), String::new());
    let request = format!(
        "POST {TRANSACTIONS} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{text}",
        text.len()
    );
    let request = if is_pipelined { probe + &request } else { request };
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.contains("HTTP/1.1 504"), "{response}");
    assert_eq!(read_counter(&client, "ada").await, Ok(count));
    wait_until("the key has been reused", async || {
        is_committed().await && read_counter(&client, "ada").await.unwrap() > count
    })
    .await;
}

#[tokio::test]
async fn retention_of_zero_is_invalid() {
    let cluster = TestCluster::start().await;
    let operations = json!([{"op": "delete", "table": "t", "key": "k"}]);
    let body = json!({"idempotency_key": "a", "key_retention_ms": 0, "operations": operations});
    assert_eq!(HttpClient::connect(&cluster, 0).await.post(TRANSACTIONS, body).await.0, 400);
}
