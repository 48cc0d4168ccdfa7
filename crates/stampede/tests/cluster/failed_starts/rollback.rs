//! A start whose disk fails while it invalidates the final checkpoint.

use std::fs;
use std::time::Duration;

use super::*;

/// Restarts a cluster whose server 0 can write only one copy of its manifest, and receives `SIGTERM`
/// just before that write. Returns once that server has repeated its rollback for a second.
async fn start_cluster_with_failing_rollback() -> TestCluster {
    let mut cluster = start_memory_cluster(&[]).await;
    cluster.shut_down().await;
    let directory = cluster.get_servers()[0].data_dir.clone();
    // A server locks each file that it writes, and this is the last one before the invalidation.
    let locked_file = fs::File::open(directory.join("cluster.copy")).unwrap();
    locked_file.lock().unwrap();
    (0..3).for_each(|index| cluster.restart_server(index).unwrap());
    let descriptor_directory = format!("/proc/{}/fd", cluster.get_servers()[0].pid);
    wait_until("the start waits for the lock", async || {
        let entries = fs::read_dir(&descriptor_directory).unwrap().flatten();
        let mut paths = entries.flat_map(|entry| fs::read_link(entry.path()));
        paths.any(|path| path.ends_with("cluster.copy"))
    })
    .await;
    fs::remove_file(directory.join("manifest")).unwrap();
    fs::create_dir(directory.join("manifest")).unwrap();
    cluster.send_signal(0, Signal::TERM);
    locked_file.unlock().unwrap();
    let has_failed = async || cluster.read_log_tail(0).contains("retrying its rollback");
    wait_until("the start has failed", has_failed).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let response = cluster.fetch_path(0, "/healthz").await;
    assert!(matches!(response, Ok((200, _))), "{response:?}: {}", cluster.read_log_tail(0));
    cluster
}

#[tokio::test]
async fn rollback_keeps_the_checkpoint_despite_a_signal_from_before_the_failure() {
    let mut cluster = start_cluster_with_failing_rollback().await;
    fs::remove_dir(cluster.get_servers()[0].data_dir.join("manifest")).unwrap();
    assert_eq!(cluster.wait_for_exit(0).await.code(), Some(1));
    assert!(cluster.read_log_tail(0).contains("the final checkpoint is valid again"));
    cluster.restart_and_wait(0).await;
    assert_eq!(read_counter(&cluster.connect().await, "key").await, Ok(1));
}

#[tokio::test]
async fn signal_after_the_failure_ends_the_rollback() {
    let mut cluster = start_cluster_with_failing_rollback().await;
    cluster.send_signal(0, Signal::TERM);
    assert_eq!(cluster.wait_for_exit(0).await.code(), Some(1));
    assert!(cluster.read_log_tail(0).contains("the final checkpoint may be lost"));
}
