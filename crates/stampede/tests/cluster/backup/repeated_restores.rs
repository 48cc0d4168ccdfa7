//! Restores that overlap with each other, or with clients.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use stampede_backup::{Backup, BackupError, capture_backup, restore_backup};
use stampede_client::{Client, Loader, PartitionId, Target, Transaction};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::LogPosition;
use stampede_protocol::recovery::{ReplicaRequest, RestorePart, RestoreRequest};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::block_in_place;

use super::{
    export_lines, get_path, increment_and_read_version, start_wide_cluster, start_wide_source,
};
use crate::harness::{
    EXECUTABLE, TEST_TIMEOUT, TestCluster, assert_command_fails, create_increment, read_counter,
    run_on_cluster, run_to_exit,
};
use crate::recover::{assert_new_id_is_aborted, wait_for_plan};

/// Returns a backup of `source`, and an empty cluster with a client.
async fn prepare_restore(source: TestCluster) -> (Arc<Backup>, TestCluster, Client) {
    let file = tempfile::tempfile().unwrap();
    let options = source.create_client_options(AccessLevel::Admin);
    capture_backup(&options, &[], file.try_clone().unwrap(), &|_, _, _| ()).await.unwrap();
    drop(source);
    let target = start_wide_cluster().await;
    let client = target.connect().await;
    (Backup::open(file, &|_, _, _| ()).unwrap(), target, client)
}

async fn delete_counters(client: &Client) {
    let mut loader = Loader::new(client.clone()).await.unwrap();
    for number in 0..2000 {
        loader.add(&create_deletion(&number.to_string())).await.unwrap();
    }
    loader.finish().await.unwrap();
}

fn create_deletion(key: &str) -> Transaction {
    let mut deletion = Transaction::new();
    deletion.delete(("counters", key));
    deletion
}

/// Restores `backup`, and stalls for `action` when it first reports `stalled_stage`.
async fn restore_with_stall(
    client: &Client,
    backup: &Arc<Backup>,
    stalled_stage: &str,
    action: impl AsyncFn() + Sync,
) -> Result<u64, BackupError> {
    let has_stalled = AtomicBool::new(false);
    let report = |stage, _, _| {
        if stage == stalled_stage && !has_stalled.swap(true, Relaxed) {
            block_in_place(|| Handle::current().block_on(action()));
        }
    };
    restore_backup(client, backup, &report).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_restore_changes_nothing_after_another_has_completed() {
    for stage in ["preparing", "restoring"] {
        let (backup, target, client) = prepare_restore(start_wide_source().await).await;
        let complete_restore = async || {
            restore_backup(&client, &backup, &|_, _, _| ()).await.unwrap();
            delete_counters(&client).await;
        };
        restore_with_stall(&client, &backup, stage, complete_restore).await.expect_err(stage);
        assert_eq!(export_lines(&target, &[]).await.len(), 0, "{stage}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_second_restore_leaves_no_partition_closed() {
    let (backup, target, client) = prepare_restore(start_wide_source().await).await;
    restore_backup(&client, &backup, &|_, _, _| ()).await.unwrap();
    delete_counters(&client).await;
    let write_row = async || drop(client.execute(&create_increment("late")).await.unwrap());
    restore_with_stall(&client, &backup, "preparing", write_row).await.unwrap_err();
    assert_eq!(export_lines(&target, &[]).await.len(), 1);
}

/// Returns the id of a stream with which a first restore of `backup` loads a partition.
async fn find_stream_id(backup: &Arc<Backup>) -> u64 {
    let cluster = start_wide_cluster().await;
    let (client, request) =
        (cluster.connect().await, RequestBody::Replica(ReplicaRequest::Inspect));
    restore_backup(&client, backup, &|_, _, _| ()).await.unwrap();
    match client.call(Target::Primary(PartitionId(0)), &request).await.unwrap().decode() {
        ResponseBody::Replica(status) => status.restore_stream_id.unwrap(),
        body => panic!("unexpected response {body:?}"),
    }
}

#[tokio::test]
async fn repeated_restore_keeps_complete_partitions_that_clients_have_emptied() {
    let is_in_first = |key: &String| PartitionId::from_key(key.as_bytes(), 160) == PartitionId(0);
    let key = (0..10_000).map(|number| number.to_string()).find(is_in_first).unwrap();
    let source = start_wide_cluster().await;
    source.connect().await.execute(&create_increment(&key)).await.unwrap();
    let (backup, _target, client) = prepare_restore(source).await;
    // This is the state of a command that was killed after one partition, whose row is then deleted.
    let stream_id = find_stream_id(&backup).await;
    for (sequence, part) in
        [(0, RestorePart::Records(&[])), (1, RestorePart::End(LogPosition::default()))]
    {
        let body = RequestBody::Restore(RestoreRequest { stream_id, sequence, part });
        client.call(Target::Primary(PartitionId(0)), &body).await.unwrap();
    }
    restore_backup(&client, &backup, &|_, _, _| ()).await.unwrap();
    assert_eq!(read_counter(&client, &key).await, Ok(0));
}

#[tokio::test]
async fn restore_by_a_command_with_a_wrong_clock_continues_above_the_earlier_restore() {
    let directory = tempfile::tempdir().unwrap();
    let path = get_path(directory.path(), "shop.backup");
    run_on_cluster(&TestCluster::start().await, &["backup", "--output", &path]).await;
    let mut versions = Vec::new();
    for clock_offset in ["+1h", "-1h"] {
        let target = TestCluster::start().await;
        let mut command = tokio::process::Command::new("faketime");
        command.args(["-m", "--exclude-monotonic", "-f", clock_offset, EXECUTABLE, "restore"]);
        command.args(["--input", &path, "--cluster", &target.get_addresses().join(",")]);
        let output = run_to_exit(&mut command, "").await;
        assert!(output.status.success(), "{output:?}");
        versions.push(increment_and_read_version(&target.connect().await, "lamp").await);
    }
    assert!(versions[0] < versions[1], "versions {versions:?}");
}

#[tokio::test]
async fn restore_continues_above_an_earlier_restore_that_was_recovered() {
    let directory = tempfile::tempdir().unwrap();
    let path = get_path(directory.path(), "shop.backup");
    run_on_cluster(&TestCluster::start().await, &["backup", "--output", &path]).await;
    let mut versions = Vec::new();
    for is_lossy in [true, false, false] {
        let mut target = TestCluster::start().await;
        run_on_cluster(&target, &["restore", "--input", &path]).await;
        versions.push(increment_and_read_version(&target.connect().await, "lamp").await);
        target.wait_until_ready(TEST_TIMEOUT).await.unwrap();
        target.shut_down().await;
        if is_lossy {
            std::fs::remove_dir_all(&target.get_servers()[1].data_dir).unwrap();
        }
        (0..2).for_each(|index| target.restart_server(index).unwrap());
        wait_for_plan(&target, if is_lossy { "accept_data_loss" } else { "trust_disks" }, 1).await;
        run_on_cluster(&target, &["recover", "--accept-data-loss", "--yes"]).await;
        versions.push(increment_and_read_version(&target.connect().await, "lamp").await);
    }
    assert!(versions.is_sorted_by(|earlier, later| earlier < later), "versions {versions:?}");
}

#[tokio::test]
async fn restore_that_is_interrupted_after_its_last_partition_is_finished_by_a_repetition() {
    let (directory, source) = (tempfile::tempdir().unwrap(), TestCluster::start().await);
    let path = get_path(directory.path(), "shop.backup");
    source.connect().await.execute(&create_increment("key")).await.unwrap();
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    drop(source);
    let backup = Backup::open(std::fs::File::open(&path).unwrap(), &|_, _, _| ()).unwrap();
    let (target, interruption) = (TestCluster::start().await, Notify::new());
    let client = target.connect().await;
    let report = |stage, count, total_count| {
        if stage == "restoring" && count == total_count {
            interruption.notify_one();
        }
    };
    tokio::select! {
        biased;
        () = interruption.notified() => {}
        result = restore_backup(&client, &backup, &report) => panic!("the restore ended with {result:?}"),
    }
    client.execute(&create_increment("key")).await.unwrap();
    run_on_cluster(&target, &["restore", "--input", &path]).await;
    assert_eq!(read_counter(&client, "key").await, Ok(2));
    assert_new_id_is_aborted(&target).await;
    let arguments = ["restore", "--input", &path, "--cluster", &target.get_addresses().join(",")];
    assert_command_fails(&arguments, "already been restored").await;
}
