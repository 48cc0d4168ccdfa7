//! Pauses, kills and restarts of servers whose disks stay intact.

use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use stampede_client::{Status, StatusQuery, Transaction, TransactionOptions};
use stampede_local::LocalServer;
use stampede_protocol::handshake::Durability;

use crate::harness::{
    EXECUTABLE, TEST_TIMEOUT, TestCluster, assert_command_fails, create_increment, read_counter,
};
use crate::load::CounterLoad;

#[tokio::test]
async fn write_is_neither_acknowledged_nor_visible_while_both_followers_are_paused() {
    let mut cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let reader = cluster.connect().await;
    client.execute(&create_increment("key")).await.unwrap();
    assert_eq!(read_counter(&reader, "key").await, Ok(1));
    let write = client.prepare(&create_increment("key")).await.unwrap();
    let id = write.get_id();

    let primary = cluster.find_primary(&client, "key").await;
    let followers = [(primary + 1) % 3, (primary + 2) % 3];
    followers.iter().for_each(|&index| cluster.pause_server(index));
    let read_after_write = async {
        tokio::time::sleep(Duration::from_millis(20)).await;
        let mut read = Transaction::new();
        read.get(("counters", "key"));
        let options = TransactionOptions::default().with_timeout(Duration::from_secs(1));
        reader.execute_with(&read, &options).await
    };
    let (written, read) =
        tokio::join!(write.execute(Some(Duration::from_secs(1))), read_after_write);
    assert!(written.is_err(), "{written:?}");
    assert!(read.is_err(), "{read:?}");

    followers.iter().for_each(|&index| cluster.resume_server(index));
    let is_committed = client.get_status(StatusQuery::Id(id)).await.unwrap() == Status::Committed;
    assert!(!is_committed || written.unwrap_err().is_outcome_unknown());
    assert_eq!(read_counter(&client, "key").await, Ok(1 + i64::from(is_committed)));
}

#[tokio::test]
async fn commits_continue_while_each_server_is_paused_or_killed() {
    let mut cluster = TestCluster::start().await;
    let load = CounterLoad::start(cluster.connect().await);
    for index in 0..3 {
        cluster.pause_server(index);
        load.wait_for_progress().await;
        cluster.resume_server(index);
        load.wait_for_progress().await;
        cluster.kill_server(index);
        load.wait_for_progress().await;
        cluster.restart_and_wait(index).await;
    }
    load.stop_and_audit().await;
}

#[tokio::test]
async fn acknowledged_commits_survive_killing_all_servers() {
    let mut cluster = TestCluster::start().await;
    let load = CounterLoad::start(cluster.connect().await);
    for _ in 0..2 {
        load.wait_for_progress().await;
        cluster.kill_all();
        cluster.restart_all_and_wait().await;
    }
    load.stop_and_audit().await;
}

#[tokio::test]
async fn rolling_restart_fails_no_request() {
    for durability in [Durability::Disk, Durability::Memory] {
        let mut cluster = TestCluster::start_with(|options| options.durability = durability).await;
        let load = CounterLoad::start(cluster.connect().await);
        for index in 0..3 {
            load.wait_for_progress().await;
            assert!(cluster.stop_server(index).await.success());
            assert!(!cluster.read_log_tail(index).contains("lack two other current members"));
            cluster.restart_and_wait(index).await;
        }
        load.stop_and_audit().await;
    }
}

#[tokio::test]
async fn graceful_stop_of_all_servers_loses_nothing_with_memory_durability() {
    let mut cluster =
        TestCluster::start_with(|options| options.durability = Durability::Memory).await;
    let load = CounterLoad::start(cluster.connect().await);
    for _ in 0..2 {
        load.wait_for_progress().await;
        assert!(cluster.shut_down().await.iter().all(|status| status.success()));
        cluster.restart_all_and_wait().await;
    }
    load.stop_and_audit().await;
}

#[tokio::test]
async fn server_with_another_durability_is_refused_and_keeps_its_data() {
    let mut cluster = TestCluster::start().await;
    let load = CounterLoad::start(cluster.connect().await);
    load.wait_for_progress().await;
    cluster.kill_server(0);
    let mut arguments = cluster.get_servers()[0].command[1..].to_vec();
    arguments.push("--durability=memory".to_owned());
    assert_command_fails(&arguments, "the seeds have --durability disk").await;

    // A restart election needs the state of every server, so it fails if server 0 has none.
    cluster.kill_all();
    cluster.restart_all_and_wait().await;
    load.stop_and_audit().await;
}

#[tokio::test]
async fn stopped_cluster_changes_its_durability_in_both_directions() {
    let mut cluster = TestCluster::start().await;
    let load = CounterLoad::start(cluster.connect().await);
    load.wait_for_progress().await;
    assert!(cluster.shut_down().await.iter().all(|status| status.success()));
    let spawn_server = |server: &LocalServer| {
        let mut command = tokio::process::Command::new(EXECUTABLE);
        command.args(&server.command[1..]).arg("--durability=memory");
        command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
    };
    let mut processes: Vec<_> = cluster.get_servers().iter().map(spawn_server).collect();
    load.wait_for_progress().await;
    for process in &processes {
        kill_process(Pid::from_raw(process.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    }
    for process in &mut processes {
        assert!(process.wait().await.unwrap().success());
    }
    cluster.restart_all_and_wait().await;
    load.stop_and_audit().await;
}

#[tokio::test]
async fn added_server_joins_through_the_seeds() {
    let mut cluster = TestCluster::start().await;
    let load = CounterLoad::start(cluster.connect().await);
    let index = cluster.add_server().unwrap();
    cluster.wait_until_server_ready(index, TEST_TIMEOUT).await.unwrap();
    load.stop_and_audit().await;
}
