//! Clients and servers whose connection string names their cluster.

use std::time::Duration;

use stampede_client::{Client, ClientOptions, ClusterName, ErrorCode};
use stampede_protocol::handshake::Caller;
use stampede_protocol::id::ServerId;

use super::{
    build_arguments, exchange_hello, fetch_identity, reserve_addresses, spawn_empty_server,
};
use crate::harness::{
    TestCluster, assert_command_fails, create_increment, read_counter, run_command, run_on_cluster,
    wait_until,
};

async fn fetch_name(cluster: &TestCluster) -> ClusterName {
    cluster.fetch_connection_string().await.cluster_name.unwrap()
}

#[tokio::test]
async fn new_client_ignores_a_foreign_seed_while_its_own_are_silent() {
    let (mut production, staging) = (TestCluster::start().await, TestCluster::start().await);
    let name = fetch_name(&production).await;
    production.shut_down().await;
    let mut clients = Vec::new();
    for index in 0..4 {
        let mut seeds = production.get_addresses();
        seeds.insert(index, staging.get_addresses().remove(0));
        let mut options = ClientOptions::new([format!("{name}@{}", seeds.join(","))]);
        options.settings.timeout = Duration::from_secs(1);
        let client = Client::new(options).unwrap();
        let error = client.execute(&create_increment("key")).await.unwrap_err().error;
        assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
        clients.push(client);
    }
    staging.connect().await.execute(&create_increment("key")).await.unwrap();
    assert_eq!(read_counter(&staging.connect().await, "key").await, Ok(1));
    production.restart_all_and_wait().await;
    for client in &clients {
        wait_until("it reads production", async || read_counter(client, "key").await == Ok(0))
            .await;
    }
}

#[tokio::test]
async fn commands_refuse_another_cluster_and_status_shows_the_name() {
    let cluster = TestCluster::start().await;
    let (name, mut connection_string) =
        (fetch_name(&cluster).await, cluster.fetch_connection_string().await);
    let status = run_on_cluster(&cluster, &["status"]).await;
    assert!(status.starts_with(&format!("cluster: {connection_string}\n")), "{status}");
    let (_, json) = cluster.fetch_path(0, "/v1/cluster").await.unwrap();
    assert!(json.contains(&format!(r#""name":"{name}""#)), "{json}");

    let other_name = *connection_string.cluster_name.insert(ClusterName(!name.0));
    let flag = format!("--cluster={connection_string}");
    let expected = format!("belongs to cluster {name}, not to cluster {other_name}");
    for command in ["put stock lamp {}", "status", "recover", "export", "init"] {
        assert_command_fails(&Vec::from_iter(command.split(' ').chain([&*flag])), &expected).await;
    }
}

#[tokio::test]
async fn empty_server_ignores_a_foreign_seed_while_its_own_is_silent() {
    let (mut production, staging) = (TestCluster::start().await, TestCluster::start().await);
    let (name, unused) = (fetch_name(&production).await, reserve_addresses().await);
    let expected = fetch_identity(&production.get_addresses()[0]).await.cluster;
    // The other cluster has a running server with the same id.
    let _staging_server = spawn_empty_server(&unused.get_servers()[1], 7, &staging.get_addresses());
    let has_joined = async || {
        run_on_cluster(&staging, &["status", "--json"]).await.contains(&unused.get_addresses()[1])
    };
    wait_until("server 7 has joined staging", has_joined).await;
    production.shut_down().await;

    let seeds =
        [format!("{name}@{}", production.get_addresses()[0]), staging.get_addresses().remove(0)];
    let template = &unused.get_servers()[0];
    let server = spawn_empty_server(template, 7, &seeds);
    server.wait_for_log(&format!("not to cluster {name}")).await;
    assert_eq!(fetch_identity(&template.address).await.cluster, None);
    production.restart_all_and_wait().await;
    let has_joined = async || fetch_identity(&template.address).await.cluster == expected;
    wait_until("the server has joined production", has_joined).await;
}

#[tokio::test]
async fn empty_server_without_other_seeds_refuses_a_foreign_peer() {
    let (staging, unused) = (TestCluster::start().await, reserve_addresses().await);
    let (name, template) = (ClusterName(!fetch_name(&staging).await.0), &unused.get_servers()[0]);
    let server = spawn_empty_server(template, 7, &[format!("{name}@{}", template.address)]);
    server.wait_for_log("server started").await;
    let identity = fetch_identity(&staging.get_addresses()[0]).await;
    let caller = Caller::Peer { identity, worker_index: 0, expected_server: Some(ServerId(7)) };
    let error = exchange_hello(&template.address, caller).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::ClusterChanged);
}

#[tokio::test]
async fn data_directory_with_another_name_is_refused_while_no_seed_answers() {
    let mut cluster = TestCluster::start().await;
    let name = ClusterName(!fetch_name(&cluster).await.0);
    cluster.shut_down().await;
    let server = &cluster.get_servers()[0];
    let seeds = [format!("{name}@{}", cluster.get_addresses().join(","))];
    let arguments = build_arguments(server, &seeds, &server.data_dir);
    assert_command_fails(&arguments, &format!("but --seeds names cluster {name}")).await;
}

#[tokio::test]
async fn init_takes_the_name_from_the_settings_of_the_servers() {
    let unused = reserve_addresses().await;
    let addresses = unused.get_addresses().join(",");
    let connection_string = format!("00c0ffee@{addresses}");
    // The first server, which gets the plan before the others, expects no name.
    let seeds = [&addresses, &connection_string, &connection_string];
    let _servers = Vec::from_iter((1..).zip(unused.get_servers()).zip(seeds).map(
        |((id, template), seeds)| spawn_empty_server(template, id, std::slice::from_ref(seeds)),
    ));
    let arguments = ["init", &format!("--cluster=00000001@{addresses}")];
    assert_command_fails(&arguments, "is 00000001 in the connection string, but 00c0ffee").await;
    let output = run_command(&["init", "--partitions=8", "--cluster", &addresses]).await;
    let expected = format!("export STAMPEDE_CLUSTER={connection_string}\n");
    assert!(String::from_utf8_lossy(&output.stdout).ends_with(&expected), "{output:?}");
}
