//! A graceful stop with an HTTP request in progress.

use std::time::Duration;

use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::TestCluster;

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
