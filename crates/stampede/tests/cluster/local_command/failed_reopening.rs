//! `stampede local` fails after its servers have consumed their memory-durability checkpoints.

use std::fs;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use stampede_client::Client;

use super::start_local;
use crate::harness::{assert_command_fails, create_increment, read_counter, wait_until};

/// Leaves a stopped cluster in `directory`, whose counter `key` is 1.
async fn create_stopped_cluster(directory: &Path) -> Client {
    let arguments = ["--partitions=8", "--durability=memory"];
    let (mut local, _, client) = start_local(directory, &arguments).await;
    client.execute(&create_increment("key")).await.unwrap();
    kill_process(Pid::from_raw(local.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    assert!(local.wait().await.unwrap().success());
    client
}

#[tokio::test]
async fn failed_write_of_the_layout_loses_no_rows() {
    let directory = tempfile::tempdir().unwrap();
    let client = create_stopped_cluster(directory.path()).await;
    // Opening a FIFO blocks until it has a reader, and syncing it fails.
    let fifo_path = directory.path().join("layout.tmp");
    assert!(std::process::Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    let fail_write = async {
        wait_until("the servers serve", async || read_counter(&client, "key").await == Ok(1)).await;
        fs::read(&fifo_path).unwrap();
    };
    let arguments = ["local", "--dir", directory.path().to_str().unwrap()];
    tokio::join!(assert_command_fails(&arguments, "layout.json"), fail_write);

    fs::remove_file(fifo_path).unwrap();
    let (_local, _, client) = start_local(directory.path(), &[]).await;
    assert_eq!(read_counter(&client, "key").await, Ok(1));
}

#[tokio::test]
async fn start_without_the_layout_loses_no_rows() {
    let directory = tempfile::tempdir().unwrap();
    create_stopped_cluster(directory.path()).await;
    let layout_path = directory.path().join("layout.json");
    let moved_path = directory.path().join("layout.moved");
    fs::rename(&layout_path, &moved_path).unwrap();
    let path = directory.path().to_str().unwrap();
    let arguments = ["local", "--dir", path, "--partitions=8", "--durability=memory"];
    assert_command_fails(&arguments, "cannot create the cluster").await;

    fs::rename(moved_path, layout_path).unwrap();
    let (_local, _, client) = start_local(directory.path(), &[]).await;
    assert_eq!(read_counter(&client, "key").await, Ok(1));
}
