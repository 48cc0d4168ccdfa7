//! The commands `init`, `status`, `migrate`, `drain` and `balance`.

mod http_shutdown;

mod replacement;
mod spread;

use serde_json::Value;
use stampede_client::Connection;
use stampede_protocol::admin::ServerRequest;
use stampede_protocol::admin::layout::plan_cluster;
use stampede_protocol::admin::status::{ClusterStatus, PartitionState, ServerState};
use stampede_protocol::client::RequestBody;
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::{ClusterId, PartitionId, ServerId};
use stampede_protocol::routing::ClusterInfo;

use crate::harness::{
    PARTITION_COUNT, TestCluster, assert_command_fails, run_command, run_on_cluster, wait_until,
};
use crate::load::CounterLoad;

fn add_cluster_flag(cluster: &TestCluster, command: &str) -> Vec<String> {
    let flag = format!("--cluster={}", cluster.get_addresses().join(","));
    command.split(' ').map(str::to_owned).chain([flag]).collect()
}

async fn fetch_status(cluster: &TestCluster) -> ClusterStatus {
    serde_json::from_str(&run_on_cluster(cluster, &["status", "--json"]).await).unwrap()
}

/// Moves partition 3 to `target`. A stall can make the planner give up, or start an election.
async fn migrate_partition(cluster: &TestCluster, target: ServerId) {
    let arguments = add_cluster_flag(cluster, &format!("migrate 3 --to {target} --pin --json"));
    wait_until("the partition has moved", async || {
        let output = run_command(&arguments).await;
        if String::from_utf8_lossy(&output.stderr).contains("unavailable") {
            return false;
        }
        assert!(output.status.success(), "{output:?}");
        let primary = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["primary"];
        assert!(primary.is_null() || *primary == target.0, "{output:?}");
        !primary.is_null()
    })
    .await;
}

pub async fn start_empty_servers() -> TestCluster {
    let mut cluster = TestCluster::start().await;
    cluster.kill_all();
    for index in 0..3 {
        std::fs::remove_dir_all(&cluster.get_servers()[index].data_dir).unwrap();
        cluster.restart_server(index).unwrap();
    }
    cluster
}

#[tokio::test]
async fn interrupted_init_is_completed_by_the_next() {
    let cluster = start_empty_servers().await;
    let options = cluster.create_client_options(AccessLevel::Admin);
    let mut connections = Vec::new();
    for address in cluster.get_addresses() {
        let connect = || Connection::connect(&address, &options);
        wait_until("the server listens", async || connect().await.is_ok()).await;
        connections.push(connect().await.unwrap());
    }
    let identities: Vec<_> =
        connections.iter().map(|connection| connection.get_identity().clone()).collect();
    let plan =
        plan_cluster(ClusterInfo { id: ClusterId(7 << 32), partition_count: 8 }, &identities, 2);
    let request = RequestBody::Server(ServerRequest::Initialize(plan.unwrap()));
    connections[0].call(PartitionId::NONE, request).await.unwrap();

    assert_command_fails(&add_cluster_flag(&cluster, "init --partitions 9"), "created only once")
        .await;
    let output = run_on_cluster(&cluster, &["init", "--partitions", "8"]).await;
    assert!(output.starts_with("created cluster 00000007:"), "{output}");
    assert_command_fails(&add_cluster_flag(&cluster, "init --partitions 8"), "created only once")
        .await;
}

#[tokio::test]
async fn init_creates_a_cluster_once() {
    let cluster = start_empty_servers().await;
    let addresses = cluster.get_addresses();
    let (all, two) = (addresses.join(","), addresses[..2].join(","));
    assert_command_fails(&["init", "--cluster", &two], "at least 3 servers, but 2").await;
    assert_command_fails(&["init", "--cluster", &all, "--partitions", "0"], "partition count 0")
        .await;
    let repeated = format!("{two},{}", addresses[0]);
    assert_command_fails(&["init", "--cluster", &repeated], "both have id 1").await;

    let output = run_command(&["init", "--cluster", &all, "--partitions", "8", "--json"]).await;
    assert!(output.status.success(), "{output:?}");
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["partition_count"], 8);
    assert!(
        run_command(&["put", "stock", "sku-7", "{\"available\":5}", "--cluster", &all])
            .await
            .status
            .success()
    );
    assert_command_fails(&["init", "--cluster", &all], "created only once").await;
    let output = run_command(&["get", "stock", "sku-7", "--cluster", &all]).await;
    assert!(String::from_utf8_lossy(&output.stdout).contains("available"), "{output:?}");
}

#[tokio::test]
async fn migrate_moves_a_partition_under_load_and_rejects_bad_arguments() {
    let cluster = TestCluster::start_with(|options| options.server_count = 4).await;
    let load = CounterLoad::start(cluster.connect().await);
    run_on_cluster(&cluster, &["balance", "pause"]).await;
    wait_until("the cluster is healthy", async || fetch_status(&cluster).await.is_healthy()).await;
    let status = fetch_status(&cluster).await;
    assert!(status.is_balancing_paused);
    let replicas = &status.partitions[3].replicas;
    let spare = status.servers.iter().find(|server| !replicas.contains(&server.id)).unwrap().id;
    for target in [spare, replicas[1]] {
        migrate_partition(&cluster, target).await;
        load.wait_for_progress().await;
    }
    assert!(run_on_cluster(&cluster, &["status"]).await.contains("PINNED PARTITION"));
    run_on_cluster(&cluster, &["balance", "unpin", "3"]).await;
    assert!(!fetch_status(&cluster).await.partitions[3].is_pinned);
    for command in ["migrate 3 --watch", "migrate 3 --cancel"] {
        let expected = format!("is server {}", replicas[1]);
        let arguments: Vec<_> = command.split(' ').collect();
        wait_until(command, async || {
            run_on_cluster(&cluster, &arguments).await.contains(&expected)
        })
        .await;
    }

    for (command, expected) in [
        ("migrate 16 --to 1", "partition 16 is not below the partition count 16"),
        ("migrate 16 --watch", "partition 16 is not below the partition count 16"),
        ("migrate 3 --to 99", "no server with id 99"),
        ("balance pin 16", "partition 16 is not below"),
        ("drain 99", "no server with id 99"),
        ("drain 1 --remove", "drain it first"),
    ] {
        assert_command_fails(&add_cluster_flag(&cluster, command), expected).await;
    }
    load.stop_and_audit().await;
}

#[tokio::test]
async fn server_is_replaced_by_joining_another_and_draining_it() {
    let mut cluster = TestCluster::start().await;
    let load = CounterLoad::start(cluster.connect().await);
    let old = cluster.get_servers()[0].id;
    assert_command_fails(&add_cluster_flag(&cluster, &format!("drain {old}")), "would leave 2")
        .await;

    cluster.add_server().unwrap();
    wait_until("the new server has copies", async || {
        fetch_status(&cluster).await.servers.get(3).is_some_and(|server| server.replica_count > 0)
    })
    .await;
    run_on_cluster(&cluster, &["drain", &old.to_string()]).await;
    let status = fetch_status(&cluster).await;
    assert_eq!(status.servers[0].state, ServerState::Drained);
    assert_eq!(status.servers[3].replica_count, u32::from(PARTITION_COUNT));

    assert!(cluster.stop_server(0).await.success());
    run_on_cluster(&cluster, &["drain", &old.to_string(), "--remove"]).await;
    assert!(fetch_status(&cluster).await.servers.iter().all(|server| server.id != old));
    load.stop_and_audit().await;
}

#[tokio::test]
async fn status_explains_an_outage_without_the_planner() {
    let mut cluster = TestCluster::start().await;
    let ids: Vec<ServerId> = cluster.get_servers().iter().map(|server| server.id).collect();
    cluster.kill_server(0);
    let expected = format!("server {} is down", ids[0]);
    wait_until("every partition is degraded", async || {
        fetch_status(&cluster).await.iterate_partitions().all(|partition| {
            partition.state == PartitionState::Degraded
                && partition.reason.as_ref() == Some(&expected)
        })
    })
    .await;

    cluster.kill_server(1);
    let text = run_on_cluster(&cluster, &["status"]).await;
    assert!(text.contains("planner: unavailable") && text.contains("16 unavailable"), "{text}");
    assert!(text.contains(&format!("server {} is down", ids[1])), "{text}");
}
