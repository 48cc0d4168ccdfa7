//! Servers whose data directory, seeds or id would mix two clusters or two servers.

mod cluster_names;

use std::path::Path;
use std::process::Stdio;

use stampede_client::{ClientOptions, Connection};
use stampede_local::LocalServer;
use stampede_protocol::error::ErrorCode;
use stampede_protocol::frame::{HEADER_BYTES, decode, write_frame};
use stampede_protocol::handshake::{Caller, Hello, HelloReply, ServerIdentity};
use stampede_protocol::id::PartitionId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

use crate::harness::{TEST_TIMEOUT, TestCluster, assert_command_fails, wait_until};

/// Returns the arguments of `server`, with `seeds` and `data_directory` instead of its own.
pub fn build_arguments(
    server: &LocalServer,
    seeds: &[String],
    data_directory: &Path,
) -> Vec<String> {
    let mut arguments = server.command[1..].to_vec();
    let index = arguments.iter().position(|argument| argument == "--seeds").unwrap();
    arguments.drain(index..index + 2);
    arguments.extend((!seeds.is_empty()).then(|| format!("--seeds={}", seeds.join(","))));
    arguments.push(format!("--data-dir={}", data_directory.display()));
    arguments
}

/// A server process outside a [`TestCluster`].
pub struct ExtraServer {
    pub process: Child,
    log: tempfile::NamedTempFile,
}

impl ExtraServer {
    pub fn spawn(arguments: &[String]) -> Self {
        let log = tempfile::NamedTempFile::new().unwrap();
        let mut command = Command::new(crate::harness::EXECUTABLE);
        command.args(arguments).stderr(Stdio::from(log.reopen().unwrap())).kill_on_drop(true);
        Self { process: command.spawn().unwrap(), log }
    }

    pub fn read_log(&self) -> String {
        std::fs::read_to_string(self.log.path()).unwrap()
    }

    pub async fn wait_for_log(&self, text: &str) {
        wait_until(&format!("the log has {text:?}"), async || self.read_log().contains(text)).await;
    }

    fn has_exited(&mut self) -> bool {
        self.process.try_wait().unwrap().is_some()
    }
}

impl Drop for ExtraServer {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("log of an extra server:\n{}", self.read_log());
        }
    }
}

async fn exchange_hello(address: &str, caller: Caller) -> HelloReply {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let mut frame = Vec::new();
    write_frame(&mut frame, PartitionId::NONE, &Hello::new(caller));
    socket.write_all(&frame).await.unwrap();
    let length = socket.read_u32_le().await.unwrap() as usize;
    let mut remainder = vec![0; HEADER_BYTES - size_of::<u32>() + length];
    socket.read_exact(&mut remainder).await.unwrap();
    decode(&remainder[remainder.len() - length..]).unwrap()
}

async fn fetch_identity(address: &str) -> ServerIdentity {
    exchange_hello(address, Caller::Client { token: String::new() }).await.unwrap()
}

/// Returns an address that forwards each connection to `target` after 500 ms.
async fn start_slow_proxy(target: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(forward_connections(listener, target, std::time::Duration::from_millis(500)));
    address
}

/// Forwards each connection of `listener` to `target` after `delay`.
pub async fn forward_connections(
    listener: TcpListener,
    target: String,
    delay: std::time::Duration,
) {
    while let Ok((mut inbound, _)) = listener.accept().await {
        let target = target.clone();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            let mut outbound = TcpStream::connect(target).await?;
            tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
        });
    }
}

/// Returns a stopped cluster, whose addresses stay reserved for the test's extra servers.
async fn reserve_addresses() -> TestCluster {
    let mut cluster = TestCluster::start().await;
    cluster.kill_all();
    cluster
        .get_servers()
        .iter()
        .for_each(|server| std::fs::remove_dir_all(&server.data_dir).unwrap());
    cluster
}

fn spawn_empty_server(template: &LocalServer, id: u32, seeds: &[String]) -> ExtraServer {
    let mut arguments = build_arguments(template, seeds, &template.data_dir);
    arguments.push(format!("--id={id}"));
    ExtraServer::spawn(&arguments)
}

#[tokio::test]
async fn directory_of_a_running_cluster_is_refused_although_that_cluster_answers_first() {
    let (mut production, mut staging) = (TestCluster::start().await, TestCluster::start().await);
    production.kill_server(2);
    staging.stop_server(2).await;
    let mut seeds = Vec::new();
    for address in &production.get_addresses()[..2] {
        seeds.push(start_slow_proxy(address.clone()).await);
    }
    let directory = &staging.get_servers()[2].data_dir;
    let arguments = build_arguments(&production.get_servers()[2], &seeds, directory);
    for is_seed_down in [false, true] {
        if is_seed_down {
            production.kill_server(0);
        }
        let mut server = ExtraServer::spawn(&arguments);
        wait_until("the server has exited", async || server.has_exited()).await;
        let log = server.read_log();
        assert!(log.contains("but the seeds belong to cluster") && !log.contains("server started"));
    }
}

#[tokio::test]
async fn empty_server_does_not_join_a_cluster_that_dials_it() {
    let (production, unused) = (TestCluster::start().await, reserve_addresses().await);
    let template = &unused.get_servers()[0];
    let server = spawn_empty_server(template, 7, &unused.get_addresses());
    server.wait_for_log("server started").await;
    let identity = fetch_identity(&production.get_addresses()[0]).await;
    for expected_server in [None, Some(stampede_protocol::id::ServerId(7))] {
        let caller = Caller::Peer { identity: identity.clone(), worker_index: 0, expected_server };
        let error = exchange_hello(&template.address, caller).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable);
    }
    assert_eq!(fetch_identity(&template.address).await.cluster, None);
}

#[tokio::test]
async fn seed_of_another_cluster_stops_an_empty_server_but_not_a_member() {
    let (mut production, staging) = (TestCluster::start().await, TestCluster::start().await);
    production.stop_server(2).await;
    let seeds = [staging.get_addresses().remove(0), production.get_addresses().remove(0)];
    let (server, directory) = (&production.get_servers()[2], tempfile::tempdir().unwrap());
    let mut arguments = build_arguments(server, &seeds, directory.path());
    arguments.push("--id=7".to_owned());
    assert_command_fails(&arguments, "belong to different clusters").await;

    let _member = ExtraServer::spawn(&build_arguments(server, &seeds, &server.data_dir));
    let is_ready = async || matches!(production.fetch_path(2, "/readyz").await, Ok((200, _)));
    wait_until("the member has rejoined", is_ready).await;
}

#[tokio::test]
async fn empty_server_joins_only_a_cluster_that_knows_its_silent_seeds() {
    let (mut production, staging) = (TestCluster::start().await, TestCluster::start().await);
    let unused = reserve_addresses().await;
    let mut seeds = production.get_addresses();
    production.kill_server(1);
    production.kill_server(2);
    let _member = spawn_empty_server(&unused.get_servers()[0], 7, &seeds);
    let fetch_cluster = async |address: &str| {
        let connection = Connection::connect(address, &ClientOptions::default()).await.ok()?;
        connection.get_identity().cluster
    };
    let addresses = unused.get_addresses();
    wait_until("it has joined", async || fetch_cluster(&addresses[0]).await.is_some()).await;

    seeds[0] = staging.get_addresses().remove(0);
    let stray = spawn_empty_server(&unused.get_servers()[1], 8, &seeds);
    stray.wait_for_log("its cluster has no server at the silent seeds").await;
    assert_eq!(fetch_cluster(&addresses[1]).await, None);
}

#[tokio::test]
async fn one_of_two_servers_that_join_with_the_same_id_exits() {
    let (cluster, unused) = (TestCluster::start().await, reserve_addresses().await);
    crate::harness::run_on_cluster(&cluster, &["balance", "pause"]).await;
    // Both have started before either is known to its seed.
    let mut servers = Vec::new();
    for (template, seed) in unused.get_servers().iter().zip(cluster.get_addresses()).take(2) {
        servers.push(spawn_empty_server(template, 7, &[start_slow_proxy(seed).await]));
    }
    wait_until("one has exited", async || servers.iter_mut().any(ExtraServer::has_exited)).await;
    let expected = "a server with id 7 is running at";
    assert!(servers.iter().any(|server| server.read_log().contains(expected)));
}

#[tokio::test]
async fn duplicate_does_not_displace_a_paused_server() {
    let (mut cluster, unused) = (TestCluster::start().await, reserve_addresses().await);
    cluster.pause_server(2);
    let duplicate = spawn_empty_server(&unused.get_servers()[0], 3, &cluster.get_addresses()[..2]);
    duplicate.wait_for_log("accepts connections but does not answer").await;
    cluster.resume_server(2);
    duplicate.wait_for_log("a server with id 3 is running at").await;
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn moved_server_rejoins_while_a_silent_listener_has_its_former_port() {
    let mut cluster = TestCluster::start().await;
    cluster.stop_server(2).await;
    // Meanwhile the peers dial the closed port, at least four times a second.
    let unused = reserve_addresses().await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let (server, seeds) = (&cluster.get_servers()[2], &cluster.get_addresses()[..2]);
    let _listener = TcpListener::bind(&server.address).await.unwrap();
    let mut arguments = build_arguments(&unused.get_servers()[2], seeds, &server.data_dir);
    arguments.push("--id=3".to_owned());
    let _moved_server = ExtraServer::spawn(&arguments);
    let is_ready = async || matches!(unused.fetch_path(2, "/readyz").await, Ok((200, _)));
    wait_until("the moved server has rejoined", is_ready).await;
}
