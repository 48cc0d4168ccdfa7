//! A cluster between its creation and its restore.

use stampede_client::{ErrorCode, Transaction};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::*;
use crate::harness::{EXECUTABLE, PARTITION_COUNT};
use crate::placement::start_empty_servers;

/// Returns the path of a backup in `directory`, whose counter `key` is 1.
async fn create_counter_backup(directory: &Path) -> String {
    let (source, path) = (TestCluster::start().await, get_path(directory, "shop.backup"));
    source.connect().await.execute(&create_increment("key")).await.unwrap();
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    path
}

#[tokio::test]
async fn cluster_is_closed_while_the_backup_is_read_and_reopened_if_that_fails() {
    let (directory, target) = (tempfile::tempdir().unwrap(), TestCluster::start().await);
    let bytes = std::fs::read(create_counter_backup(directory.path()).await).unwrap();
    let mut options = target.create_client_options(AccessLevel::Admin);
    options.settings.timeout = Duration::from_millis(300);
    let probe = Client::new(options).unwrap();
    for (byte_count, expected_count) in [(bytes.len() / 2, 0), (bytes.len(), 1)] {
        let mut command = Command::new(EXECUTABLE);
        command.args(["restore", "--input", "-", "--cluster", &target.get_addresses().join(",")]);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut restore = command.kill_on_drop(true).spawn().unwrap();
        wait_until("the cluster is closed", async || {
            read_counter(&probe, "key").await.is_err_and(|failure| {
                failure.error.code == ErrorCode::Unavailable
                    && failure.error.message.contains("awaits its restore")
            })
        })
        .await;
        // The failure of a second command does not reopen it.
        let missing_path = get_path(directory.path(), "missing.backup");
        let addresses = target.get_addresses().join(",");
        assert_command_fails(
            &["restore", "--input", &missing_path, "--cluster", &addresses],
            "missing.backup",
        )
        .await;
        assert!(read_counter(&probe, "key").await.is_err());
        restore.stdin.take().unwrap().write_all(&bytes[..byte_count]).await.unwrap();
        assert_eq!(restore.wait().await.unwrap().success(), expected_count == 1);
        assert_eq!(read_counter(&target.connect().await, "key").await, Ok(expected_count));
    }
}

#[tokio::test]
async fn restore_refuses_a_cluster_that_has_acknowledged_a_deletion() {
    let (directory, target) = (tempfile::tempdir().unwrap(), TestCluster::start().await);
    let path = create_counter_backup(directory.path()).await;
    let (client, mut deletion) = (target.connect().await, Transaction::new());
    deletion.delete(("counters", "key"));
    client.execute(&deletion).await.unwrap();
    let arguments = ["restore", "--input", &path, "--cluster", &target.get_addresses().join(",")];
    assert_command_fails(&arguments, "has acknowledged writes").await;
    assert_eq!(read_counter(&client, "key").await, Ok(0));
    run_on_cluster(&target, &["restore", "--input", &path, "--discard-commits"]).await;
    assert_eq!(read_counter(&client, "key").await, Ok(1));
}

/// Returns whether a read fails because its partition awaits a restore.
async fn is_closed(cluster: &TestCluster) -> bool {
    let mut options = cluster.create_client_options(AccessLevel::Admin);
    options.settings.timeout = Duration::from_millis(300);
    let result = read_counter(&Client::new(options).unwrap(), "key").await;
    assert_ne!(result, Ok(1), "the cluster is restored");
    result.is_err_and(|failure| failure.error.message.contains("awaits its restore"))
}

#[tokio::test]
async fn second_restore_that_fails_after_reading_its_backup_reopens_nothing() {
    let (directory, target) = (tempfile::tempdir().unwrap(), TestCluster::start().await);
    let bytes = std::fs::read(create_counter_backup(directory.path()).await).unwrap();
    let other_path = get_path(directory.path(), "other.backup");
    let other = TestCluster::start_with(|options| options.partition_count = 3).await;
    run_on_cluster(&other, &["backup", "--output", &other_path]).await;
    drop(other);
    let (addresses, mut command) = (target.get_addresses().join(","), Command::new(EXECUTABLE));
    command.args(["restore", "--input", "-", "--cluster", &addresses]);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    let mut restore = command.kill_on_drop(true).spawn().unwrap();
    wait_until("the cluster is closed", async || is_closed(&target).await).await;
    let arguments = ["restore", "--input", &other_path, "--cluster", &addresses];
    assert_command_fails(&arguments, "the backup has 3 partitions").await;
    let client = target.connect().await;
    let read = tokio::time::timeout(Duration::from_millis(500), read_counter(&client, "key"));
    assert!(!matches!(read.await, Ok(Ok(_))), "the empty cluster has answered a read");
    restore.stdin.take().unwrap().write_all(&bytes).await.unwrap();
    assert!(restore.wait().await.unwrap().success());
    assert_eq!(read_counter(&client, "key").await, Ok(1));
}

#[tokio::test]
async fn restore_outlasts_a_stall_beyond_the_default_timeout() {
    let (directory, mut target) = (tempfile::tempdir().unwrap(), TestCluster::start().await);
    let bytes = std::fs::read(create_counter_backup(directory.path()).await).unwrap();
    let mut restore = spawn_command(&target, &["restore", "--input", "-"], Stdio::piped());
    wait_until("the cluster is closed", async || is_closed(&target).await).await;
    (0..3).for_each(|index| target.pause_server(index));
    restore.stdin.take().unwrap().write_all(&bytes).await.unwrap();
    tokio::time::sleep(stampede_client::Settings::default().timeout + Duration::from_secs(1)).await;
    (0..3).for_each(|index| target.resume_server(index));
    let output = restore.wait_with_output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(read_counter(&target.connect().await, "key").await, Ok(1));
}

#[tokio::test]
async fn cluster_that_is_created_for_a_restore_is_closed_until_one_succeeds() {
    let (directory, mut target) = (tempfile::tempdir().unwrap(), start_empty_servers().await);
    let path = create_counter_backup(directory.path()).await;
    let partition_count = PARTITION_COUNT.to_string();
    run_on_cluster(&target, &["init", "--for-restore", "--partitions", &partition_count]).await;
    wait_until("the cluster is closed", async || is_closed(&target).await).await;
    let addresses = target.get_addresses().join(",");
    let arguments = ["restore", "--input", "missing.backup", "--cluster", &addresses];
    assert_command_fails(&arguments, "may refuse work").await;
    target.kill_all();
    (0..3).for_each(|index| target.restart_server(index).unwrap());
    wait_until("the cluster is closed after a crash", async || is_closed(&target).await).await;
    run_on_cluster(&target, &["restore", "--input", &path]).await;
    assert_eq!(read_counter(&target.connect().await, "key").await, Ok(1));
}

#[tokio::test]
async fn failures_of_keyed_requests_neither_block_a_restore_nor_hide_a_deletion() {
    let directory = tempfile::tempdir().unwrap();
    let path = create_counter_backup(directory.path()).await;
    for has_deletion in [false, true] {
        let target = TestCluster::start().await;
        let (client, mut checkout) = (target.connect().await, Transaction::new());
        checkout.update(("counters", "key")).add("count", -1).if_exists(true);
        for scope in ["key", "key", "", "other"] {
            let key = client.generate_key(scope).await.unwrap();
            let options = TransactionOptions::default().with_idempotency_key(key);
            let failure = client.execute_with(&checkout, &options).await.unwrap_err();
            assert_eq!(failure.error.code, ErrorCode::ConditionFailed);
        }
        let addresses = target.get_addresses().join(",");
        if has_deletion {
            let mut deletion = Transaction::new();
            deletion.delete(("counters", "key"));
            client.execute(&deletion).await.unwrap();
            let arguments = ["restore", "--input", &path, "--cluster", &addresses];
            assert_command_fails(&arguments, "has acknowledged writes").await;
        } else {
            run_on_cluster(&target, &["restore", "--input", &path]).await;
            assert_eq!(read_counter(&client, "key").await, Ok(1));
        }
    }
}
