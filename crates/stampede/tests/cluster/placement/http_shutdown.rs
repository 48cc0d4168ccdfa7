//! A graceful stop while HTTP requests arrive.

use std::time::Duration;

use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{TestCluster, wait_until};

#[tokio::test]
async fn stopping_server_finishes_a_slow_upload() {
    let argument = "--shutdown-timeout-ms=30000".to_owned();
    let mut cluster =
        TestCluster::start_with(|options| options.server_arguments.push(argument)).await;
    let address = cluster.get_servers()[0].http_address.clone();
    let body = r#"{"operations":[{"op":"get","table":"stock","key":"a"}]}"#;
    let head = format!(
        "POST /v1/transactions HTTP/1.1\r\nHost: {address}\r\nContent-Type: application/json\r\n\
         Expect: 100-continue\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let mut socket = TcpStream::connect(&address).await.unwrap();
    socket.write_all(head.as_bytes()).await.unwrap();
    socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
    cluster.send_signal(0, Signal::TERM);
    for part in body.as_bytes().chunks(body.len().div_ceil(4)) {
        tokio::time::sleep(Duration::from_secs(1)).await;
        socket.write_all(part).await.unwrap();
    }
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    assert!(cluster.wait_for_exit(0).await.success());
}

#[tokio::test]
async fn stopping_server_commits_new_requests_after_its_probe_fails() {
    let argument = "--shutdown-delay-ms=3600000".to_owned();
    let mut cluster =
        TestCluster::start_with(|options| options.server_arguments.push(argument)).await;
    wait_for_status(&cluster, 0, "/servingz", 200).await;
    cluster.send_signal(0, Signal::TERM);
    wait_for_status(&cluster, 0, "/servingz", 503).await;
    wait_for_status(&cluster, 1, "/readyz", 503).await;
    wait_until("server 0 has no primary", async || {
        cluster.fetch_path(0, "/metrics").await.unwrap().1.contains("stampede_primaries 0\n")
    })
    .await;

    let address = cluster.get_servers()[0].http_address.clone();
    let body = r#"{"idempotency_key":"sale-1",
        "operations":[{"op":"update","table":"sales","key":"a","add":{"sold":1}}]}"#;
    let request = format!(
        "POST /v1/transactions HTTP/1.1\r\nHost: {address}\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut socket = TcpStream::connect(&address).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    assert!(response.contains("connection: close\r\n"), "{response}");

    cluster.send_signal(0, Signal::TERM);
    assert!(cluster.wait_for_exit(0).await.success());
}

#[tokio::test]
async fn server_that_was_never_probed_skips_the_shutdown_delay() {
    let argument = "--shutdown-delay-ms=3600000".to_owned();
    let mut cluster =
        TestCluster::start_with(|options| options.server_arguments.push(argument)).await;
    assert!(cluster.stop_server(0).await.success());
}

async fn wait_for_status(cluster: &TestCluster, index: usize, path: &str, expected_status: u16) {
    wait_until(&format!("{path} of server {index} answers {expected_status}"), async || {
        cluster.fetch_path(index, path).await.unwrap().0 == expected_status
    })
    .await;
}
