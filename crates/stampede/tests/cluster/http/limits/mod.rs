//! Clients that hold descriptors and memory, on servers that have little of either.

mod closed_input;
mod requests;
mod sale;

use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use super::{HttpClient, TRANSACTIONS, assert_error};
use crate::harness::{EXECUTABLE, TestCluster, wait_until};
use crate::slots::acquire_all_slots;

/// The variable with the path of an optimized binary for the servers.
const EXECUTABLE_VARIABLE: &str = "LIMITS_EXECUTABLE";
const DESCRIPTOR_LIMIT: usize = 256;
const MEMORY_LIMIT_MIB: u64 = 512;
const LARGE_ROW_BYTES: usize = 1_000_000;

/// A cluster within small limits, and the directory of the script that sets its descriptor limit.
async fn start_small_cluster(arguments: &[&str]) -> (TestCluster, TempDir) {
    acquire_all_slots().await;
    let directory = tempfile::tempdir().unwrap();
    let script = directory.path().join("stampede");
    let executable = std::env::var(EXECUTABLE_VARIABLE).unwrap_or(EXECUTABLE.to_owned());
    let text = format!("#!/bin/sh\nulimit -n {DESCRIPTOR_LIMIT} && exec '{executable}' \"$@\"\n");
    std::fs::write(&script, text).unwrap();
    std::fs::set_permissions(&script, PermissionsExt::from_mode(0o755)).unwrap();
    let cluster = TestCluster::start_with(|options| {
        options.executable = script;
        options.server_arguments.push(format!("--memory-limit={MEMORY_LIMIT_MIB}MiB"));
        options.server_arguments.extend(arguments.iter().map(|&argument| argument.to_owned()));
    });
    (cluster.await, directory)
}

fn read_peak_resident_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).expect("it runs");
    value.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// Sends a transaction on a connection with a small receive buffer, and reads nothing.
async fn send_without_reading(address: &str, body: &str) -> std::io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(4096)?;
    let mut stream = socket.connect(address.parse().unwrap()).await?;
    let request = format!(
        "POST {TRANSACTIONS} HTTP/1.1\r\nHost: {address}\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(request.as_bytes()).await?;
    Ok(stream)
}

#[tokio::test]
async fn headers_above_their_limit_get_status_431() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 0).await;
    for (byte_count, expected) in [(65_000, 200), (65_536, 431), (70_000, 431)] {
        let http = http.with_header("x-padding", "x".repeat(byte_count));
        let response = http.exchange("GET", "/openapi.json", String::new()).await;
        assert_eq!(response.status(), expected, "{byte_count} bytes");
    }
}

#[tokio::test]
async fn idle_connections_to_both_ports_leave_descriptors_for_other_work() {
    let (cluster, _directory) = start_small_cluster(&[]).await;
    let server = &cluster.get_servers()[0];
    let mut idle_sockets = Vec::new();
    for address in [&server.http_address, &server.address].repeat(DESCRIPTOR_LIMIT) {
        idle_sockets.push(TcpStream::connect(address).await.unwrap());
    }
    wait_until("a new HTTP connection is served", async || {
        let descriptor_count =
            std::fs::read_dir(format!("/proc/{}/fd", server.pid)).unwrap().count();
        assert!(descriptor_count < DESCRIPTOR_LIMIT * 3 / 4, "{descriptor_count} descriptors");
        matches!(cluster.fetch_path(0, "/healthz").await, Ok((200, _)))
    })
    .await;
    assert_eq!(idle_sockets[0].read(&mut [0]).await.unwrap(), 0, "the oldest one is closed");
    let client = HttpClient::connect(&cluster, 0).await;
    client.commit(json!([{"op": "put", "table": "t", "key": "k", "row": {}}])).await;
}

#[tokio::test]
async fn stalled_readers_hold_bounded_memory_and_yield_it_to_other_clients() {
    let (cluster, _directory) = start_small_cluster(&[]).await;
    let (server, client) = (&cluster.get_servers()[0], HttpClient::connect(&cluster, 0).await);
    let row = json!({"text": "x".repeat(LARGE_ROW_BYTES)});
    client.commit(json!([{"op": "put", "table": "t", "key": "large", "row": row}])).await;
    let reads = Value::from(vec![json!({"op": "get", "table": "t", "key": "large"}); 7]);
    let body = json!({"operations": reads, "timeout_ms": 30_000}).to_string();
    let (mut stalled_sockets, mut status_line) = (Vec::new(), [0; 12]);
    while &status_line != b"HTTP/1.1 503" {
        assert!(stalled_sockets.len() < 12, "the budget is 64 MiB, and a response has 7 MB");
        let mut socket = send_without_reading(&server.http_address, &body).await.unwrap();
        socket.read_exact(&mut status_line).await.unwrap();
        stalled_sockets.push(socket);
    }
    client.commit(json!([{"op": "put", "table": "t", "key": "small", "row": {}}])).await;
    wait_until("a large read is served", async || client.execute(reads.clone()).await.0 == 200)
        .await;
}

#[tokio::test]
async fn body_of_many_small_values_takes_little_memory() {
    let (cluster, _directory) = start_small_cluster(&[]).await;
    for (item_count, expected_error, expected_text) in [
        (2 << 20, (413, "limit_exceeded"), "8388608"),
        (1 << 19, (409, "condition_failed"), "is false"),
    ] {
        let items = r#"{"":0},"#.repeat(item_count);
        let condition = format!(r#"{{"field":"f","eq":[{items}0]}}"#);
        let body = format!(
            r#"{{"operations":[{{"op":"check","table":"t","key":"k","if":[{condition}]}}]}}"#
        );
        let response =
            HttpClient::connect(&cluster, 0).await.send("POST", TRANSACTIONS, body).await;
        assert_error(&response, expected_error, expected_text);
    }
    let peak_mib = read_peak_resident_mib(cluster.get_servers()[0].pid);
    assert!(peak_mib < MEMORY_LIMIT_MIB / 2, "resident memory reached {peak_mib} MiB");
}
