//! The continuous backup and the standby of releases 0.2.0 and 0.3.0 open, and continue from their source.

use std::collections::BTreeSet;
use std::process::Stdio;

use stampede_client::{Row, Transaction};
use tokio::process::{Child, Command};

use super::FIXTURE_DIRECTORY;
use super::crashed_cluster::{audit_rows, install_fixture, select_numbers, start_empty_cluster};
use crate::harness::{
    EXECUTABLE, TestCluster, assert_command_fails, run_command, run_on_cluster, wait_until,
};

pub const FORMAT_6_FIXTURE: &str = "release-0.2.0";
pub const VERSION_2_FIXTURE: &str = "release-0.3.0";
/// The continuous backup and the standby had stored the checkouts below this number.
const COPIED_CHECKOUT_COUNT: usize = 300;

async fn start_fixture(fixture: &str) -> TestCluster {
    let mut cluster = install_fixture(fixture).await;
    cluster.restart_all_and_wait().await;
    cluster
}

fn spawn_command(cluster: &TestCluster, arguments: &[&str]) -> Child {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments).args(["--cluster", &cluster.get_addresses().join(",")]);
    command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

async fn restore_orders(location: &str) -> BTreeSet<usize> {
    let cluster = start_empty_cluster().await;
    run_on_cluster(&cluster, &["restore", "--input", location]).await;
    audit_rows(&cluster).await
}

async fn check_continuous_backup(fixture: &str) {
    let directory = tempfile::tempdir().unwrap();
    let location = format!("{}/continuous", directory.path().display());
    let saved = format!("{FIXTURE_DIRECTORY}/{fixture}/continuous");
    assert!(Command::new("cp").args(["-r", &saved, &location]).status().await.unwrap().success());
    assert!(restore_orders(&location).await.is_superset(&(0..COPIED_CHECKOUT_COUNT).collect()));

    let source = start_fixture(fixture).await;
    let orders = audit_rows(&source).await;
    let mut backup = spawn_command(&source, &["backup", "--follow", "--output", &location]);
    let mut marker = Transaction::new();
    marker.put(("markers", "last"), &Row::new());
    source.connect().await.execute(&marker).await.unwrap();
    wait_until("the backup has the marker", async || {
        let arguments = ["export", "--input", &location, "--table", "markers", "--output", "-"];
        !run_command(&arguments).await.stdout.is_empty()
    })
    .await;
    backup.kill().await.unwrap();
    drop(source);
    assert_eq!(restore_orders(&location).await, orders);
}

async fn check_promotion(fixture: &str) {
    let standby = start_fixture(&format!("{fixture}/standby")).await;
    let promote = ["standby", "promote", "--cluster", &standby.get_addresses().join(",")];
    assert_command_fails(&promote, "--source-stopped").await;
    run_on_cluster(&standby, &["standby", "promote", "--source-stopped"]).await;
    assert!(audit_rows(&standby).await.is_superset(&(0..COPIED_CHECKOUT_COUNT).collect()));
}

async fn check_switchover(fixture: &str) {
    let source = start_fixture(fixture).await;
    let standby = start_fixture(&format!("{fixture}/standby")).await;
    let (orders, addresses) = (audit_rows(&source).await, source.get_addresses().join(","));
    assert!(orders.is_superset(&select_numbers(fixture, &["saved", "acknowledged"])));
    let _follower = spawn_command(&standby, &["standby", "--source", &addresses]);
    for cluster in [&source, &standby] {
        run_on_cluster(cluster, &["upgrade", "finalize"]).await;
    }
    run_on_cluster(&standby, &["standby", "switchover", "--source", &addresses]).await;
    assert_eq!(audit_rows(&standby).await, orders);
}

#[tokio::test]
async fn continuous_backup_is_restored_and_continued() {
    for fixture in [FORMAT_6_FIXTURE, VERSION_2_FIXTURE] {
        check_continuous_backup(fixture).await;
    }
}

#[tokio::test]
async fn standby_is_promoted_without_its_source() {
    for fixture in [FORMAT_6_FIXTURE, VERSION_2_FIXTURE] {
        check_promotion(fixture).await;
    }
}

#[tokio::test]
async fn standby_continues_and_switches_over() {
    for fixture in [FORMAT_6_FIXTURE, VERSION_2_FIXTURE] {
        check_switchover(fixture).await;
    }
}
