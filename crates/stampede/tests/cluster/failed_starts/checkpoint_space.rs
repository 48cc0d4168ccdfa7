//! A final checkpoint that lacks disk space, or could.

use stampede_protocol::id::PartitionId;

use super::*;
use crate::harness::{TEST_TIMEOUT, assert_command_fails, run_on_cluster};

#[tokio::test]
async fn final_checkpoint_is_retried_beyond_the_disk_timeout_until_another_signal() {
    let mut cluster = start_memory_cluster(&["--disk-timeout-ms=1000"]).await;
    let own_limit = getrlimit(Resource::Fsize);
    let set_file_size_limit = |cluster: &TestCluster, index: usize, current| {
        let pid = Pid::from_raw(cluster.get_servers()[index].pid as i32);
        prlimit(pid, Resource::Fsize, Rlimit { current, ..own_limit }).unwrap();
    };
    (0..3).for_each(|index| set_file_size_limit(&cluster, index, Some(1 << 20)));
    (0..3).for_each(|index| cluster.send_signal(index, Signal::TERM));
    for index in 0..3 {
        let has_timed_out = async || cluster.read_log_tail(index).contains("keeping the rows");
        wait_until("the disk timeout has passed", has_timed_out).await;
    }
    cluster.send_signal(2, Signal::TERM);
    assert_eq!(cluster.wait_for_exit(2).await.code(), Some(1));
    for index in 0..2 {
        set_file_size_limit(&cluster, index, own_limit.current);
        assert!(cluster.wait_for_exit(index).await.success());
    }
}

#[tokio::test]
async fn disk_stall_beyond_the_disk_timeout_discards_no_rows() {
    let mut cluster = start_memory_cluster(&["--disk-timeout-ms=1000"]).await;
    run_on_cluster(&cluster, &["balance", "pause"]).await;
    // A server locks each file that it writes, and a new server changes the cluster record.
    let lock_cluster_file = |index: usize| {
        let path = cluster.get_servers()[index].data_dir.join("cluster");
        let file = std::fs::File::options().append(true).create(true).open(path).unwrap();
        file.lock().unwrap();
        file
    };
    let locked_files = [0, 1, 2].map(lock_cluster_file);
    cluster.add_server().unwrap();
    for index in 0..3 {
        let path = cluster.get_servers()[index].get_log_path();
        let has_timed_out =
            async || std::fs::read_to_string(&path).unwrap().contains("has not completed");
        wait_until("the disk timeout has passed", has_timed_out).await;
    }
    cluster.connect().await.execute(&create_increment("key")).await.unwrap();
    drop(locked_files);
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
    assert!(cluster.shut_down().await.iter().all(std::process::ExitStatus::success));
    cluster.restart_all_and_wait().await;
    assert_eq!(read_counter(&cluster.connect().await, "key").await, Ok(2));
}

#[tokio::test]
async fn restore_beyond_the_disk_limit_is_refused_before_it_closes_a_partition() {
    // More than a primary stages fits, but not what a server then holds.
    let (target, path, _directory) = create_backup_and_target(100).await;
    let arguments = ["restore", "--input", &path, "--cluster", &target.get_addresses().join(",")];
    assert_command_fails(&arguments, "its disk limit allows 6291456").await;
    target.connect().await.execute(&create_increment("key")).await.unwrap();
}

#[tokio::test]
async fn restore_checks_the_last_reported_limit_of_a_silent_server() {
    let (_, path, _directory) = create_backup_and_target(100).await;
    let mut target =
        TestCluster::start_with(|options| options.durability = Durability::Memory).await;
    let client = target.connect().await;
    let routing = client.get_routing().await.unwrap();
    let planner = routing.get_route(PartitionId::SYSTEM).unwrap().primary;
    let index = target.get_servers().iter().rposition(|server| Some(server.id) != planner).unwrap();
    target.stop_server(index).await;
    let server = &target.get_servers()[index];
    let mut arguments = build_arguments(server, &target.get_addresses(), &server.data_dir);
    arguments.push("--disk-limit=72MiB".to_owned());
    let mut small_server = ExtraServer::spawn(&arguments);
    wait_until("the planner knows the disk limit", async || {
        let capacities = client.fetch_reported_capacities().await.unwrap_or_default();
        capacities.get(&server.id).is_some_and(|&(max_bytes, _)| max_bytes == 6 << 20)
    })
    .await;
    small_server.process.kill().await.unwrap();
    let arguments = ["restore", "--input", &path, "--cluster", &target.get_addresses().join(",")];
    assert_command_fails(&arguments, "its disk limit allows 6291456").await;
}

#[tokio::test]
async fn backup_from_just_above_the_disk_limit_restores_with_the_same_limit() {
    let (target, path, _directory) = create_backup_and_target(66).await;
    run_on_cluster(&target, &["restore", "--input", &path]).await;
    assert!(target.connect().await.get(("rows", "65")).await.unwrap().is_some());
}

/// Returns an empty cluster with room for 6 MiB, and a backup of `row_count` rows of 100 KiB.
async fn create_backup_and_target(row_count: usize) -> (TestCluster, String, tempfile::TempDir) {
    let (source, directory) = (start_memory_cluster(&[]).await, tempfile::tempdir().unwrap());
    let (client, text) = (source.connect().await, "x".repeat(100 << 10));
    for index in 0..row_count {
        let mut transaction = Transaction::new();
        transaction.update(("rows", &*index.to_string())).set("text", &*text);
        client.execute(&transaction).await.unwrap();
    }
    let path = directory.path().join("backup").display().to_string();
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    drop(source);
    let target = TestCluster::start_with(|options| {
        options.durability = Durability::Memory;
        options.server_arguments.push("--disk-limit=72MiB".to_owned());
    })
    .await;
    (target, path, directory)
}
