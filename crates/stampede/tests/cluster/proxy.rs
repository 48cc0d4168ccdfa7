//! Clients that connect through `stampede proxy`.

use std::os::unix::net::{UnixListener, UnixStream};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use stampede_client::{Client, ClientOptions, ErrorCode, PollClient, Row, Transaction};
use stampede_local::LocalProxy;
use stampede_protocol::frame::decode;
use stampede_protocol::handshake::{AccessLevel, HelloReply};
use tokio::io::AsyncWriteExt;

use crate::bad_input::read_body;
use crate::harness::*;
use crate::load::CounterLoad;

/// Starts a proxy, and returns it with the options of a client that uses it.
pub async fn start_proxy(cluster: &TestCluster) -> (LocalProxy, ClientOptions) {
    let proxy = LocalProxy::start(cluster.get_options(), 0).unwrap();
    wait_until("the proxy listens", async || UnixStream::connect(&proxy.socket_path).is_ok()).await;
    let proxy_socket = Some(proxy.socket_path.clone());
    (proxy, ClientOptions { proxy_socket, ..cluster.create_client_options(AccessLevel::Admin) })
}

async fn count_client_sockets(cluster: &TestCluster) -> f64 {
    cluster.read_metric(0, "stampede_clients").await
}

#[tokio::test]
async fn clients_share_one_connection_to_each_server() {
    let cluster = TestCluster::start().await;
    let (_proxy, options) = start_proxy(&cluster).await;
    let mut clients = Vec::new();
    for _ in 0..50 {
        let client = Client::connect(options.clone()).await.unwrap();
        for key in 0..PARTITION_COUNT {
            client.execute(&create_increment(&key.to_string())).await.unwrap();
        }
        clients.push(client);
    }
    assert_eq!(read_counter(&clients[0], "7").await, Ok(50));
    assert!(count_client_sockets(&cluster).await < 10.0);
}

#[tokio::test]
async fn every_increment_counts_once_through_kills_of_the_proxy_and_of_servers() {
    let mut cluster = TestCluster::start().await;
    let (mut proxy, options) = start_proxy(&cluster).await;
    let load = CounterLoad::start(Client::connect(options).await.unwrap());
    for index in 0..3 {
        load.wait_for_progress().await;
        drop(proxy);
        proxy = start_proxy(&cluster).await.0;
        load.wait_for_progress().await;
        cluster.restart_and_wait(index).await;
    }
    load.stop_and_audit().await;
}

#[tokio::test]
async fn proxy_recreates_its_removed_socket_and_leaves_that_of_a_successor() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("proxy.sock");
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command.args(["proxy", "--socket"]).arg(&path).env_remove("STAMPEDE_CA_FILE");
    let mut proxy = command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    for _ in 0..2 {
        wait_until("the proxy listens", async || UnixStream::connect(&path).is_ok()).await;
        std::fs::remove_file(&path).unwrap();
    }
    let _successor = UnixListener::bind(&path).unwrap();
    kill_process(Pid::from_raw(proxy.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(proxy.wait().await.unwrap().success());
    UnixStream::connect(&path).unwrap();
}

#[tokio::test]
async fn client_that_stops_reading_delays_no_other_and_loses_no_response() {
    let cluster = TestCluster::start().await;
    let (_proxy, mut options) = start_proxy(&cluster).await;
    options.settings.timeout = TEST_TIMEOUT;
    let client = Client::connect(options.clone()).await.unwrap();
    let row = Row::new().with("payload", "x".repeat(1_000_000).as_str());
    let (mut write, mut read) = (Transaction::new(), Transaction::new());
    write.put(("rows", "large"), &row);
    read.get(("rows", "large"));
    client.execute(&write).await.unwrap();

    let mut stalled = PollClient::new(options).unwrap();
    let receive_reply = |client: &mut PollClient<()>| loop {
        client.poll(None).unwrap();
        if let Some(((), reply)) = client.poll_completion() {
            return reply;
        }
    };
    stalled.get_machine().execute(&read, &Default::default(), ());
    receive_reply(&mut stalled);
    for _ in 0..3 {
        stalled.get_machine().execute(&read, &Default::default(), ());
    }
    stalled.flush_requests();
    for _ in 0..10 {
        let commit = client.execute(&read).await.unwrap();
        assert!(commit.decode_results(&read).unwrap()[0].get_row() == Some(&row));
    }
    for _ in 0..3 {
        let stampede_client::machine::Reply::Transaction(outcome) = receive_reply(&mut stalled)
        else {
            panic!("the reply is no outcome")
        };
        assert!(outcome.unwrap().decode_results(&read).unwrap()[0].get_row() == Some(&row));
    }
}

#[tokio::test]
async fn command_uses_the_proxy_of_its_connection_string() {
    let cluster = TestCluster::start().await;
    let (proxy, options) = start_proxy(&cluster).await;
    let entries = format!("{},unix:{}", options.addresses[0], proxy.socket_path.display());
    let arguments = ["get", "stock", "sku-7", "--cluster", &entries];
    assert_eq!(run_command(&arguments).await.stdout, b"null\n");
    drop(proxy);
    assert_command_fails(&arguments, "cannot reach `stampede proxy` at").await;
}

#[tokio::test]
async fn proxy_refuses_invalid_requests_and_replaces_no_file_that_is_in_use() {
    let cluster = TestCluster::start().await;
    let (proxy, options) = start_proxy(&cluster).await;
    for request in
        [&b"GET / HTTP/1.1\r\n\r\n"[..], &[1, 0, 0, 0, 0, 0, 1], &[4, 0, 0, 0, 0, 0, 9, 0, 0, 0]]
    {
        let mut socket = tokio::net::UnixStream::connect(&proxy.socket_path).await.unwrap();
        socket.write_all(request).await.unwrap();
        let reply: HelloReply = decode(&read_body(&mut socket).await).unwrap();
        assert_eq!(reply.unwrap_err().code, ErrorCode::InvalidRequest);
    }
    for path in [proxy.socket_path.clone(), proxy.socket_path.with_extension("log")] {
        assert_command_fails(&["proxy", "--socket", path.to_str().unwrap()], "cannot listen").await;
    }
    Client::connect(options).await.unwrap().execute(&create_increment("key")).await.unwrap();
}
