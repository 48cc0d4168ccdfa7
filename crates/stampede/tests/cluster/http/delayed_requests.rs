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
    let (host, mut socket) = (&http.address, connect_socket(&http.address).await);
    let body = json!({"idempotency_key": "cart", "key_scope": "ada", "key_retention_ms": 1000,
        "timeout_ms": 30_000, "operations": [
        {"op": "update", "table": "counters", "key": "ada", "add": {"count": 1}},
        {"op": "put", "table": "timers", "key": "ada", "row": {}, "ttl_ms": 1100},
    ]});
    // On a stalled machine, a request with an unknown outcome may commit and expire before its resend.
    let max_commit_count = std::cell::Cell::new(0);
    let is_committed = async || {
        let (status, response) = http.post(TRANSACTIONS, body.clone()).await;
        let is_unknown = status == 504 && !response.to_string().contains("may have been delayed");
        max_commit_count.update(|count| count + i64::from(status == 200 || is_unknown));
        status == 200
    };
    wait_until("the resend has committed", is_committed).await;
    wait_until("the key has expired", async || {
        matches!(client.get(("timers", "ada")).await, Ok(None))
    })
    .await;

    let count = read_counter(&client, "ada").await.unwrap();
    let request = format_write(host, &body);
    let request = if is_pipelined { format_probe(host) + &request } else { request };
    let response = send_request(&mut socket, &request).await;
    assert!(response.contains("HTTP/1.1 504"), "{response}");
    assert_eq!(read_counter(&client, "ada").await, Ok(count));
    wait_until("the key has been reused", async || {
        is_committed().await && read_counter(&client, "ada").await.unwrap() > count
    })
    .await;
    assert!(read_counter(&client, "ada").await.unwrap() <= max_commit_count.get());
}

#[tokio::test]
async fn retention_of_zero_is_invalid() {
    let cluster = TestCluster::start().await;
    let operations = json!([{"op": "delete", "table": "t", "key": "k"}]);
    let body = json!({"idempotency_key": "a", "key_retention_ms": 0, "operations": operations});
    assert_eq!(HttpClient::connect(&cluster, 0).await.post(TRANSACTIONS, body).await.0, 400);
}

#[tokio::test]
async fn expired_key_refuses_a_resend_from_the_first_half_of_its_retention() {
    let cluster = TestCluster::start().await;
    let (http, client) = (HttpClient::connect(&cluster, 0).await, cluster.connect().await);
    let body = json!({"idempotency_key": "cart", "key_scope": "ada", "key_retention_ms": 16_000,
        "operations": [
        {"op": "update", "table": "counters", "key": "ada", "add": {"count": 1}},
        {"op": "put", "table": "resend_timers", "key": "ada", "row": {}, "ttl_ms": 7900},
    ]});
    let is_committed = async || http.post(TRANSACTIONS, body.clone()).await.0 == 200;
    wait_until("the request has committed", is_committed).await;
    wait_until("the resend is due", async || {
        matches!(client.get(("resend_timers", "ada")).await, Ok(None))
    })
    .await;
    let mut socket = connect_socket(&http.address).await;
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    send_request(&mut socket, &format_write(&http.address, &body)).await;
    assert_eq!(read_counter(&client, "ada").await, Ok(1));
}

fn format_probe(host: &str) -> String {
    format!("GET /healthz HTTP/1.1\r\nHost: {host}\r\n\r\n")
}

fn format_write(host: &str, body: &serde_json::Value) -> String {
    let text = body.to_string();
    format!(
        "POST {TRANSACTIONS} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{text}",
        text.len()
    )
}

/// Returns a connection that has had a response.
async fn connect_socket(host: &str) -> TcpStream {
    let mut socket = TcpStream::connect(host).await.unwrap();
    socket.write_all(format_probe(host).as_bytes()).await.unwrap();
    socket.read_u8().await.unwrap();
    socket
}

async fn send_request(socket: &mut TcpStream, request: &str) -> String {
    let mut response = String::new();
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.read_to_string(&mut response).await.unwrap();
    response
}
