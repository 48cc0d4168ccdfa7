//! A cluster between its creation and its restore.

use stampede_client::{ErrorCode, Transaction};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::*;
use crate::harness::EXECUTABLE;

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
