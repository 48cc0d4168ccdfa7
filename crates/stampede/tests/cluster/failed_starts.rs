//! Starts that fail or are refused, and the final checkpoint of memory durability.

mod checkpoint_space;
mod rollback;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit};
use stampede_client::{ErrorCode, Transaction};
use stampede_protocol::handshake::Durability;
use tokio::process::Command;

use crate::harness::{TestCluster, create_increment, read_counter, run_to_exit, wait_until};
use crate::identity::{ExtraServer, build_arguments};

/// Returns the name and the first block of each file.
fn read_files(directory: &Path) -> BTreeMap<OsString, Vec<u8>> {
    let read_file = |entry: std::io::Result<std::fs::DirEntry>| {
        let entry = entry.unwrap();
        let mut content = std::fs::read(entry.path()).unwrap();
        content.truncate(4096);
        (entry.file_name(), content)
    };
    std::fs::read_dir(directory).unwrap().map(read_file).collect()
}

async fn start_memory_cluster(server_arguments: &[&str]) -> TestCluster {
    let cluster = TestCluster::start_with(|options| {
        options.durability = Durability::Memory;
        options.server_arguments.extend(server_arguments.iter().map(ToString::to_string));
    })
    .await;
    cluster.connect().await.execute(&create_increment("key")).await.unwrap();
    cluster
}

#[tokio::test]
async fn start_with_too_few_descriptors_keeps_the_checkpoint() {
    let mut cluster = start_memory_cluster(&[]).await;
    cluster.shut_down().await;
    let server = &cluster.get_servers()[0];
    let expected = read_files(&server.data_dir);
    for descriptor_limit in (40..140).step_by(4) {
        let mut command = Command::new("sh");
        command.arg("-c").arg(format!("ulimit -n {descriptor_limit} && exec \"$0\" \"$@\""));
        let output = run_to_exit(command.args(&server.command).arg("--workers=16"), "").await;
        assert!(read_files(&server.data_dir) == expected, "limit {descriptor_limit}: {output:?}");
        assert_eq!(output.status.code(), Some(1), "{output:?}");
    }
}

#[tokio::test]
async fn start_with_the_wrong_durability_keeps_the_log_without_seeds_or_running_peers() {
    let mut cluster = TestCluster::start().await;
    cluster.connect().await.execute(&create_increment("key")).await.unwrap();
    cluster.shut_down().await;
    let server = cluster.get_servers()[2].clone();
    let expected = read_files(&server.data_dir);
    let mut arguments = build_arguments(&server, &[], &server.data_dir);
    arguments.push("--durability=memory".to_owned());
    let mut refused = ExtraServer::spawn(&arguments);
    refused.wait_for_log("waiting for another server").await;
    (0..2).for_each(|index| cluster.restart_server(index).unwrap());
    refused.wait_for_log("have --durability disk").await;
    assert!(!refused.process.wait().await.unwrap().success());
    assert!(read_files(&server.data_dir) == expected);
}

#[tokio::test]
async fn growth_is_refused_before_the_final_checkpoint_exceeds_the_disk_limit() {
    const DISK_LIMIT_MIB: usize = 96;
    let cluster = start_memory_cluster(&[&format!("--disk-limit={DISK_LIMIT_MIB}MiB")]).await;
    let client = cluster.connect().await;
    let text = "x".repeat(512 << 10);
    let mut row_count = 0;
    wait_until("growth is refused", async || {
        row_count += 1;
        assert!(row_count / 2 < DISK_LIMIT_MIB, "the rows exceed --disk-limit");
        let mut transaction = Transaction::new();
        transaction.update(("rows", &*row_count.to_string())).set("text", &*text);
        let result = client.execute(&transaction).await;
        result.is_err_and(|failure| failure.error.code == ErrorCode::OutOfMemory)
    })
    .await;
}

#[tokio::test]
async fn final_checkpoint_is_retried_after_a_write_error() {
    let mut cluster = start_memory_cluster(&[]).await;
    let own_limit = getrlimit(Resource::Fsize);
    let set_file_size_limit = |cluster: &TestCluster, current| {
        for server in cluster.get_servers() {
            let limit = Rlimit { current, ..own_limit };
            prlimit(Pid::from_raw(server.pid as i32), Resource::Fsize, limit).unwrap();
        }
    };
    // The limit permits the text log and the small files, but no segment.
    set_file_size_limit(&cluster, Some(1 << 20));
    (0..3).for_each(|index| cluster.send_signal(index, Signal::TERM));
    for index in 0..3 {
        let has_failed = async || cluster.read_log_tail(index).contains("cannot save the final");
        wait_until("a write has failed", has_failed).await;
    }
    set_file_size_limit(&cluster, own_limit.current);
    for index in 0..3 {
        assert!(cluster.wait_for_exit(index).await.success());
    }
    cluster.restart_all_and_wait().await;
    assert_eq!(read_counter(&cluster.connect().await, "key").await, Ok(1));
}
