//! Connections at their limits, beside the descriptors that a server needs itself.

use stampede_client::{Connection, ErrorCode};
use stampede_protocol::handshake::AccessLevel;
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::harness::{TestCluster, wait_until};

/// Opens connections to server 0 until it answers `overloaded`.
async fn fill_client_limit(cluster: &TestCluster) -> Vec<Connection> {
    let options = cluster.create_client_options(AccessLevel::Admin);
    let mut connections = Vec::new();
    loop {
        match Connection::connect(&cluster.get_servers()[0].address, &options).await {
            Ok(connection) => connections.push(connection),
            Err(error) if error.code == ErrorCode::Overloaded => return connections,
            Err(error) => panic!("connection {} failed: {error}", connections.len()),
        }
    }
}

#[tokio::test]
async fn gateway_connects_although_clients_are_at_their_limit() {
    let flag = "--max-clients=8".to_owned();
    let cluster = TestCluster::start_with(|options| options.server_arguments.push(flag)).await;
    let _connections = fill_client_limit(&cluster).await;
    let (status, body) = cluster.fetch_path(0, "/v1/cluster").await.unwrap();
    assert_eq!(status, 200, "{body}");
}

#[tokio::test]
async fn connections_at_their_limits_leave_descriptors_beside_many_workers() {
    const DESCRIPTOR_LIMIT: usize = 320;
    let mut cluster = TestCluster::start().await;
    cluster.stop_server(0).await;
    let server = &cluster.get_servers()[0];
    let mut command = Command::new("sh");
    command.arg("-c").arg(format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$0\" \"$@\""));
    command.args(&server.command).args(["--workers=9", "--log=error"]).kill_on_drop(true);
    let process = command.spawn().unwrap();
    let is_ready = async || matches!(cluster.fetch_path(0, "/readyz").await, Ok((200, _)));
    wait_until("the server has rejoined", is_ready).await;
    let mut sockets = Vec::new();
    for _ in 0..DESCRIPTOR_LIMIT / 5 {
        sockets.push(TcpStream::connect(&server.http_address).await.unwrap());
    }
    let _connections = fill_client_limit(&cluster).await;
    let path = format!("/proc/{}/fd", process.id().unwrap());
    let free_count = DESCRIPTOR_LIMIT - std::fs::read_dir(path).unwrap().count();
    assert!(free_count >= 32, "{free_count} descriptors are free");
}
