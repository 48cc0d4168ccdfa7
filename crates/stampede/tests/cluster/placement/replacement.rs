//! Readiness, and servers that take the address or the id of another.

use stampede_client::{ClientOptions, Connection, PartitionId};
use stampede_protocol::client::{RequestBody, ResponseBody};

use crate::harness::{TEST_TIMEOUT, TestCluster, assert_command_fails, run_on_cluster, wait_until};
use crate::load::CounterLoad;

/// Starts a cluster in which no repair begins by a timeout.
async fn start_cluster(server_count: usize) -> TestCluster {
    TestCluster::start_with(|options| {
        options.server_count = server_count;
        options.server_arguments.push("--repair-delay-ms=3600000".to_owned());
    })
    .await
}

#[tokio::test]
async fn rollout_that_waits_for_readiness_replaces_every_machine() {
    let mut cluster = start_cluster(3).await;
    let client = cluster.connect().await;
    let load = CounterLoad::start(client.clone());
    let mut replacements = Vec::new();
    for (index, server) in cluster.get_servers().to_vec().into_iter().enumerate() {
        cluster.stop_server(index).await;
        std::fs::remove_dir_all(&server.data_dir).unwrap();
        let mut command = tokio::process::Command::new(&server.command[0]);
        command.args(&server.command[1..]).arg(format!("--id=1{index}")).arg("--log=error");
        replacements.push(command.kill_on_drop(true).spawn().unwrap());
        let is_ready = async || matches!(cluster.fetch_path(index, "/readyz").await, Ok((200, _)));
        wait_until("the replacement is ready", is_ready).await;
        assert_eq!(cluster.read_metric(index, "replicas").await, 17.0);
    }
    load.stop_and_audit().await;
    let servers = client.get_cluster_status().await.unwrap().servers;
    assert_eq!(Vec::from_iter(servers.iter().map(|server| server.id.0)), [10, 11, 12]);
}

#[tokio::test]
async fn servers_keep_serving_but_are_not_ready_while_another_is_down() {
    let mut cluster = start_cluster(4).await;
    cluster.kill_server(3);
    for index in 0..3 {
        let names_cause = async || {
            let (status, reason) = cluster.fetch_path(index, "/readyz").await.unwrap();
            status == 503 && reason.contains("server 4 holds copies")
        };
        wait_until("readiness names the dead server", names_cause).await;
        let is_serving = async || cluster.fetch_path(index, "/servingz").await.unwrap().0 == 200;
        wait_until("the server is serving", is_serving).await;
    }
    cluster.restart_server(3).unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn startup_probe_holds_back_a_rollout_while_another_server_is_down() {
    let mut cluster = start_cluster(3).await;
    // The restart election of two servers is no forced recovery.
    (0..2).for_each(|index| cluster.kill_server(index));
    (0..2).for_each(|index| cluster.restart_server(index).unwrap());
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
    let has_started = async || cluster.fetch_path(0, "/startupz").await.unwrap().0 == 200;
    wait_until("the startup probe passes", has_started).await;
    cluster.kill_server(2);
    let names_cause = async || {
        let (status, reason) = cluster.fetch_path(0, "/startupz").await.unwrap();
        status == 503 && reason.contains("server 3 holds copies")
    };
    wait_until("the startup probe names the dead server", names_cause).await;
}

#[tokio::test]
async fn last_server_stops_serving_and_logs_the_lost_quorum() {
    let mut cluster = start_cluster(3).await;
    [1, 2].into_iter().for_each(|index| cluster.kill_server(index));
    let is_error = |line: &str| line.contains("ERROR") && line.contains("no quorum");
    wait_until("an error is logged", async || cluster.read_log_tail(0).lines().any(is_error)).await;
    assert_eq!(cluster.fetch_path(0, "/servingz").await.unwrap().0, 503);
    assert_eq!(cluster.fetch_path(0, "/healthz").await.unwrap().0, 200);
}

#[tokio::test]
async fn process_with_the_id_of_a_running_server_is_refused() {
    let mut cluster = start_cluster(3).await;
    let load = CounterLoad::start(cluster.connect().await);
    let server = &cluster.get_servers()[1];
    for seed in &cluster.get_addresses()[..2] {
        let directory = tempfile::tempdir().unwrap();
        let mut arguments = server.command[1..].to_vec();
        arguments.extend(["--listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"].map(str::to_owned));
        arguments.push(format!("--data-dir={}", directory.path().display()));
        let seeds_index = arguments.iter().position(|argument| argument == "--seeds").unwrap();
        arguments[seeds_index + 1].clone_from(seed);
        let expected = format!("a server with id 2 is running at {}", server.address);
        assert_command_fails(&arguments, &expected).await;
    }
    load.stop_and_audit().await;
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn status_without_a_planner_omits_a_removed_server() {
    let mut cluster = start_cluster(4).await;
    let client = cluster.connect().await;
    run_on_cluster(&cluster, &["drain", "4"]).await;
    cluster.kill_server(3);
    let removed = cluster.get_servers()[3].id;
    wait_until("the server is removed", async || client.remove_server(removed).await.is_ok()).await;
    wait_until("server 1 has learned of the removal", async || {
        let address = &cluster.get_servers()[0].address;
        let options = ClientOptions::new([address]);
        let mut connection = Connection::connect(address, &options).await.unwrap();
        let response = connection.call(PartitionId::NONE, RequestBody::GetRouting).await.unwrap();
        matches!(response.decode(), ResponseBody::Routing(table, ..) if table.servers.len() == 3)
    })
    .await;
    [1, 2].into_iter().for_each(|index| cluster.kill_server(index));
    let status = client.get_cluster_status().await.unwrap();
    assert_eq!(status.planner, None);
    assert_eq!(Vec::from_iter(status.servers.iter().map(|server| server.id.0)), [1, 2, 3]);
}

#[tokio::test]
async fn servers_that_have_lost_all_copies_log_the_lost_quorum() {
    let mut cluster = TestCluster::start_with(|options| {
        options.server_count = 4;
        options.server_arguments.push("--durability=memory".to_owned());
    })
    .await;
    cluster.kill_all();
    (0..4).for_each(|index| cluster.restart_server(index).unwrap());
    let is_error = |line: &str| line.contains("ERROR") && line.contains("no quorum");
    let has_error = |index| cluster.read_log_tail(index).lines().any(is_error);
    wait_until("each server logs an error", async || (0..4).all(has_error)).await;
}
