//! `stampede local` as another program sees it.

mod failed_reopening;
mod process;

use std::path::Path;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use stampede_client::{Client, ClientOptions};
use stampede_local::LocalServer;
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use crate::harness::{
    EXECUTABLE, assert_command_fails, create_increment, read_counter, wait_until,
};
use crate::slots::acquire_slot;

#[derive(serde::Deserialize)]
struct ClusterFile {
    servers: Vec<LocalServer>,
}

async fn start_local(directory: &Path, arguments: &[&str]) -> (Child, Vec<LocalServer>, Client) {
    acquire_slot().await;
    let path = directory.join("cluster.json");
    std::fs::remove_file(&path).ok();
    // Under `nohup` the child would inherit an ignored `SIGHUP`, but it inherits no handler.
    tokio::signal::unix::signal(tokio::signal::unix::SignalKind::hangup()).map(drop).unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["local", "--dir"]).arg(directory).args(arguments);
    let child = command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    wait_until("cluster.json exists", async || path.exists()).await;
    let ClusterFile { servers } = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let client = Client::connect(ClientOptions::new([&servers[0].address])).await.unwrap();
    (child, servers, client)
}

#[tokio::test]
async fn local_reopens_its_directory_and_leaves_no_process() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["--servers=4", "--zones=3", "--partitions=8", "--durability=memory"];
    let (mut local, servers, client) = start_local(directory.path(), &arguments).await;
    assert_eq!(servers.len(), 4);
    client.execute(&create_increment("key")).await.unwrap();
    let path = directory.path().to_str().unwrap();
    assert_command_fails(&["local", "--dir", path], "already running").await;
    kill_process(Pid::from_raw(local.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    assert!(local.wait().await.unwrap().success());

    assert_command_fails(&["local", "--dir", path, "--partitions=9"], "8 partitions").await;
    let (mut local, servers, client) = start_local(directory.path(), &[]).await;
    assert_eq!(read_counter(&client, "key").await, Ok(1));
    local.kill().await.unwrap();
    for server in servers {
        let has_exited = async || TcpStream::connect(&server.address).await.is_err();
        wait_until("the server has exited", has_exited).await;
    }
}

#[tokio::test]
async fn repeated_hangups_stop_local_and_save_its_rows() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["--partitions=8", "--durability=memory"];
    let (mut local, _, client) = start_local(directory.path(), &arguments).await;
    client.execute(&create_increment("key")).await.unwrap();
    let pid = Pid::from_raw(local.id().unwrap() as i32).unwrap();
    let has_exited = async || {
        kill_process(pid, Signal::HUP).unwrap();
        local.try_wait().unwrap().is_some()
    };
    wait_until("local has exited", has_exited).await;
    assert!(local.wait().await.unwrap().success());
    let (_local, _, client) = start_local(directory.path(), &[]).await;
    assert_eq!(read_counter(&client, "key").await, Ok(1));
}
