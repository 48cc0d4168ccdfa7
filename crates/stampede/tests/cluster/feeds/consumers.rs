//! Consumers with outdated cursors, large changes, damaged output files and unavailable partitions.

use std::fs::File;
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use serde_json::Value;
use stampede_client::{Client, ErrorCode, Row, Segment, TableQuery, Target, Transaction};
use stampede_protocol::client::RequestBody;
use stampede_protocol::id::PartitionId;
use stampede_protocol::limits::MAX_REQUEST_FRAME_BYTES;
use stampede_protocol::transaction::TransactionRequest;
use tokio::io::AsyncReadExt;
use tokio::process::Command;

use super::{define_feed, drain_feed};
use crate::harness::{TestCluster, create_increment, run_command, wait_until};

async fn put_large_row(client: &Client, key: &str) {
    let mut put = Transaction::new();
    put.put(("large", key), &Row::new().with("text", &*"x".repeat(1_000_000)));
    client.execute(&put).await.unwrap();
}

#[tokio::test]
async fn cursor_is_valid_for_only_one_incarnation_of_one_feed() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    for name in ["first", "second"] {
        client.create_feed(define_feed(name, "counters", 1 << 20)).await.unwrap();
    }
    let empty_page = client.read_feed_page("first", Segment::ALL, None).await.unwrap();
    client.execute(&create_increment("key")).await.unwrap();
    let page = client.read_feed_page("first", Segment::ALL, None).await.unwrap();
    client.delete_feed("first").await.unwrap();
    client.create_feed(define_feed("first", "counters", 1 << 20)).await.unwrap();
    for name in ["first", "second"] {
        for cursor in [&empty_page.cursor, &page.cursor] {
            let error = client.read_feed_page(name, Segment::ALL, Some(cursor)).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::InvalidRequest, "{error}");
        }
    }
    assert_eq!(drain_feed(&client, "second", Segment::ALL).await.len(), 1);
}

#[tokio::test]
async fn change_gets_its_own_line_after_an_incomplete_one() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let (client, path) = (cluster.connect().await, directory.path().join("changes.jsonl"));
    client.create_feed(define_feed("counts", "counters", 1 << 20)).await.unwrap();
    std::fs::write(&path, r#"{"kind":"wri"#).unwrap();
    for key in ["first", "second"] {
        client.execute(&create_increment(key)).await.unwrap();
        let status = Command::new(env!("CARGO_BIN_EXE_stampede"))
            .args(["feed", "read", "counts", "--cluster", &cluster.get_addresses()[0]])
            .stdout(File::options().append(true).open(&path).unwrap())
            .status();
        assert!(status.await.unwrap().success());
    }
    let text = std::fs::read_to_string(&path).unwrap();
    let keys = text.lines().skip(1).map(|line| line.parse::<Value>().unwrap()["key"].clone());
    assert_eq!(Vec::from_iter(keys), ["first", "second"], "{text}");
}

#[tokio::test]
async fn changes_that_stay_in_a_closed_pipe_are_not_acknowledged() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    client.create_feed(define_feed("counts", "counters", 1 << 20)).await.unwrap();
    client.execute(&create_increment("key")).await.unwrap();
    let mut reader = Command::new(env!("CARGO_BIN_EXE_stampede"))
        .args(["feed", "read", "counts", "--cluster", &cluster.get_addresses()[0]])
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    reader.stdout.take().unwrap().read_u8().await.unwrap();
    assert!(!reader.wait().await.unwrap().success());
    assert_eq!(drain_feed(&client, "counts", Segment::ALL).await.len(), 1);
}

#[tokio::test]
async fn socket_output_acknowledges_only_the_changes_that_were_read() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    client.create_feed(define_feed("counts", "counters", 1 << 20)).await.unwrap();
    client.execute(&create_increment("key")).await.unwrap();
    let spawn_reader = |output: OwnedFd| {
        Command::new(env!("CARGO_BIN_EXE_stampede"))
            .args(["feed", "read", "counts", "--cluster", &cluster.get_addresses()[0]])
            .stdout(output)
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let reader = spawn_reader(TcpStream::connect(listener.local_addr().unwrap()).unwrap().into());
    let message = String::from_utf8(reader.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(message.contains("cannot confirm"), "{message}");

    for (byte_count, is_acknowledged) in [(1, false), (u64::MAX, true)] {
        let (input, output) = UnixStream::pair().unwrap();
        let (mut reader, mut text) = (spawn_reader(output.into()), String::new());
        input.set_nonblocking(true).unwrap();
        let input = tokio::net::UnixStream::from_std(input).unwrap();
        input.take(byte_count).read_to_string(&mut text).await.unwrap();
        assert!(text.starts_with('{'), "byte_count={byte_count}: {text}");
        assert_eq!(reader.wait().await.unwrap().success(), is_acknowledged);
    }
    assert_eq!(drain_feed(&client, "counts", Segment::ALL).await, []);
}

#[tokio::test]
async fn accepted_loss_is_reported() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    client.create_feed(define_feed("slow", "large", 0)).await.unwrap();
    for _ in 0..70 {
        put_large_row(&client, "key").await;
    }
    // A timer drops the changes after their commits, until the excess is at most 64 MiB.
    let fetch_status = async || client.list_feeds().await.unwrap().remove(0);
    wait_until("the excess is dropped", async || fetch_status().await.backlog_bytes <= 64 << 20)
        .await;
    let lost_count = fetch_status().await.lost_count;
    let address = &cluster.get_addresses()[0];
    let output =
        run_command(&["feed", "read", "slow", "--accept-lost-changes", "--cluster", address]).await;
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{message}");
    assert!(message.contains(&format!("{lost_count} changes were dropped")), "{message}");
}

#[tokio::test]
async fn page_does_not_hold_a_large_row_of_every_partition() {
    let cluster = TestCluster::start_with(|options| options.partition_count = 64).await;
    let client = cluster.connect().await;
    client.create_feed(define_feed("rows", "large", 1 << 30)).await.unwrap();
    for key in 0..12 {
        put_large_row(&client, &key.to_string()).await;
    }
    let (mut consumer, mut change_count) = (client.open_feed("rows", Segment::ALL), 0);
    while let page_length @ 1.. = consumer.read_page().await.unwrap().changes.len() {
        assert!(page_length <= 2, "a page has {page_length} rows of 1 MB");
        change_count += page_length;
    }
    assert_eq!(change_count, 12);
}

#[tokio::test]
async fn oversized_feed_name_is_invalid() {
    let cluster = TestCluster::start().await;
    let (client, name) = (cluster.connect().await, "x".repeat(9 << 20));
    let error = client.read_feed_page(&name, Segment::ALL, None).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidRequest, "{error}");
    assert_eq!(client.delete_feed(&name).await.unwrap_err().code, ErrorCode::InvalidRequest);
}

#[tokio::test]
async fn oversized_scan_cursor_is_invalid() {
    let cluster = TestCluster::start().await;
    let (client, query) = (cluster.connect().await, TableQuery::new("orders", &[]).unwrap());
    let result = client.read_table_page(&query, Segment::ALL, Some(&vec![0; 9 << 20])).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::InvalidRequest);
}

#[tokio::test]
async fn request_above_the_frame_limit_is_not_sent() {
    let cluster = TestCluster::start().await;
    let (client, bytes) = (cluster.connect().await, vec![0; MAX_REQUEST_FRAME_BYTES]);
    let body = RequestBody::Transaction(TransactionRequest::Feed(&bytes));
    let error = client.call(Target::Primary(PartitionId(0)), &body).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::LimitExceeded, "{error}");
}

#[tokio::test]
async fn changes_arrive_beside_an_unavailable_partition() {
    let mut cluster = TestCluster::start_with(|options| options.server_count = 5).await;
    let client = cluster.connect().await;
    client.create_feed(define_feed("counts", "counters", 1 << 30)).await.unwrap();
    let (routing, partition_count) =
        (client.get_routing().await.unwrap(), client.get_partition_count().await.unwrap());
    let get_replicas = |partition| routing.get_route(partition).unwrap().replicas.clone();
    let killed_servers = get_replicas(PartitionId(0))[..2].to_vec();
    let is_available = |key: &String| {
        let replicas = get_replicas(PartitionId::from_key(key.as_bytes(), partition_count));
        !killed_servers.iter().all(|server| replicas.contains(server))
    };
    let key = (0..1000).map(|number| number.to_string()).find(is_available).unwrap();
    killed_servers.iter().for_each(|server| cluster.kill_server(server.0 as usize - 1));
    let mut consumer = client.open_feed("counts", Segment::ALL);
    for count in 1..=3 {
        client.execute(&create_increment(&key)).await.unwrap();
        let changes = consumer.read_page().await.unwrap().changes;
        let counts = changes.iter().map(|change| change.row.as_ref()?.get_integer("count"));
        assert_eq!(Vec::from_iter(counts), [Some(count)]);
    }
}
