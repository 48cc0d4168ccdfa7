//! Servers that return from a power cut, and do not know each other's addresses.

use std::time::Duration;

use stampede_client::{Client, ClientOptions, PartitionId};

use crate::harness::{
    PARTITION_COUNT, TEST_TIMEOUT, TestCluster, create_increment, read_counter, run_command,
    wait_until,
};
use crate::identity::{ExtraServer, build_arguments};

fn get_new_address(cluster: &TestCluster, index: usize) -> String {
    cluster.get_servers()[index].address.replace("127.0.0.1", "127.0.0.2")
}

fn start_at_new_address(cluster: &TestCluster, index: usize, seeds: &[String]) -> ExtraServer {
    let server = &cluster.get_servers()[index];
    let mut arguments = build_arguments(server, seeds, &server.data_dir);
    arguments.push(format!("--listen={}", get_new_address(cluster, index)));
    ExtraServer::spawn(&arguments)
}

#[tokio::test]
async fn cluster_resumes_at_new_addresses_through_a_seed_without_the_system_partition() {
    let mut cluster = TestCluster::start_with(|options| options.server_count = 4).await;
    let client = cluster.connect().await;
    client.execute(&create_increment("key")).await.unwrap();
    let routing = client.get_routing().await.unwrap();
    let members = &routing.get_route(PartitionId::SYSTEM).unwrap().replicas;
    let seed_index = cluster.get_servers().iter().position(|server| !members.contains(&server.id));
    let seeds = [get_new_address(&cluster, seed_index.unwrap_or_default())];
    cluster.shut_down().await;

    let _servers = [0, 1, 2, 3].map(|index| start_at_new_address(&cluster, index, &seeds));
    for index in 0..4 {
        let is_ready = async || matches!(cluster.fetch_path(index, "/readyz").await, Ok((200, _)));
        wait_until("the server is ready at its new address", is_ready).await;
    }
    let client = Client::new(ClientOptions::new(seeds)).unwrap();
    assert_eq!(read_counter(&client, "key").await, Ok(1));
}

#[tokio::test]
async fn recovery_uses_a_server_that_the_first_address_does_not_know() {
    let mut cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    assert!(cluster.stop_server(0).await.success());
    cluster.add_server().unwrap();
    let removed_id = cluster.get_servers()[0].id;
    for address in &cluster.get_addresses()[1..3] {
        wait_until("the stopped server has left the table", async || {
            client.set_server_draining(removed_id, true).await.ok();
            client.remove_server(removed_id).await.ok();
            let routing = Client::new(ClientOptions::new([address])).unwrap().get_routing().await;
            routing.is_ok_and(|routing| !routing.servers.contains_key(&removed_id))
        })
        .await;
    }
    // This server and the removed one never learn of each other.
    let added_index = cluster.add_server().unwrap();
    let added = cluster.get_servers()[added_index].clone();
    let partition = PartitionId::from_key(b"key", PARTITION_COUNT);
    client.execute(&create_increment("key")).await.unwrap();
    let has_moved =
        async || client.migrate_partition(partition, added.id, TEST_TIMEOUT).await.is_ok();
    wait_until("the last server is the primary", has_moved).await;
    cluster.shut_down().await;

    let servers = [&cluster.get_servers()[0], &added]
        .map(|server| ExtraServer::spawn(&build_arguments(server, &[], &server.data_dir)));
    for server in &servers {
        server.wait_for_log("server started").await;
    }
    let addresses = cluster.get_addresses();
    let flag = format!("--cluster={}", addresses.join(","));
    let output = run_command(&["recover", "--accept-data-loss", "--yes", &flag]).await;
    assert!(output.status.success(), "{output:?}");
    let client = Client::new(ClientOptions::new(addresses)).unwrap();
    assert_eq!(read_counter(&client, "key").await, Ok(1));
}

#[tokio::test]
async fn cluster_resumes_after_a_second_restart_at_new_addresses() {
    let mut cluster = TestCluster::start_with(|options| options.server_count = 5).await;
    let client = cluster.connect().await;
    client.execute(&create_increment("key")).await.unwrap();
    let routing = client.get_routing().await.unwrap();
    let members = &routing.get_route(PartitionId::SYSTEM).unwrap().replicas;
    let mut indexes: [usize; 5] = [0, 1, 2, 3, 4];
    indexes.sort_by_key(|&index| members.contains(&cluster.get_servers()[index].id));
    let [first_seed, second_seed, member_indexes @ ..] = indexes;
    let seeds = [first_seed, second_seed].map(|index| get_new_address(&cluster, index));
    cluster.shut_down().await;

    let seed_servers =
        [first_seed, second_seed].map(|index| start_at_new_address(&cluster, index, &seeds));
    for server in &seed_servers {
        server.wait_for_log("server started").await;
    }
    // Each member announces its address, and is killed before it can use the seed's offer.
    for index in member_indexes {
        let server = start_at_new_address(&cluster, index, &seeds);
        server.wait_for_log("server started").await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    tokio::time::sleep(Duration::from_secs(4)).await;

    let _servers = member_indexes.map(|index| start_at_new_address(&cluster, index, &seeds));
    for index in indexes {
        let is_ready = async || matches!(cluster.fetch_path(index, "/readyz").await, Ok((200, _)));
        wait_until("the server is ready at its new address", is_ready).await;
    }
    let client = Client::new(ClientOptions::new(seeds)).unwrap();
    assert_eq!(read_counter(&client, "key").await, Ok(1));
}
