//! A running client whose addresses lead to another cluster.

use std::time::Duration;

use stampede_backup::recovery::plan_recovery;
use stampede_backup::{Backup, capture_backup};
use stampede_client::machine::ClusterBinding;
use stampede_client::{Client, ClientOptions, Connection, ErrorCode};
use stampede_local::LocalServer;
use tempfile::TempDir;

use crate::harness::{
    TEST_TIMEOUT, TestCluster, create_increment, read_counter, run_command, run_on_cluster,
    wait_until,
};
use crate::identity::{ExtraServer, build_arguments};

/// A new cluster at the addresses of some stopped servers.
struct OtherCluster {
    addresses: Vec<String>,
    servers: Vec<(ExtraServer, TempDir)>,
}

impl OtherCluster {
    async fn start(templates: &[LocalServer]) -> Self {
        let addresses = Vec::from_iter(templates.iter().map(|server| server.address.clone()));
        Self::start_with_seeds(templates, addresses).await
    }

    /// Starts a cluster with the name and the addresses of `cluster`, whose string is `connection_string`.
    async fn start_replacement(cluster: &TestCluster, connection_string: &str) -> Self {
        Self::start_with_seeds(cluster.get_servers(), vec![connection_string.to_owned()]).await
    }

    async fn start_with_seeds(templates: &[LocalServer], addresses: Vec<String>) -> Self {
        let spawn_server = |template| {
            let directory = tempfile::tempdir().unwrap();
            (
                ExtraServer::spawn(&build_arguments(template, &addresses, directory.path())),
                directory,
            )
        };
        let cluster = Self { servers: templates.iter().map(spawn_server).collect(), addresses };
        cluster.run_command(&["init", "--partitions", "16"]).await;
        cluster
    }

    async fn run_command(&self, arguments: &[&str]) {
        let output =
            run_command(&[arguments, &["--cluster", &self.addresses.join(",")]].concat()).await;
        assert!(output.status.success(), "{output:?}");
    }
}

/// Increments the counter `key`, and returns the path of a backup in `directory`.
async fn create_backup(cluster: &TestCluster, directory: &TempDir) -> String {
    cluster.connect().await.execute(&create_increment("key")).await.unwrap();
    let path = directory.path().join(&cluster.get_addresses()[0]).display().to_string();
    run_on_cluster(cluster, &["backup", "--output", &path]).await;
    path
}

fn create_client(addresses: &[String], binding: &ClusterBinding) -> Client {
    let mut options = ClientOptions::new(addresses);
    options.settings.timeout = Duration::from_secs(1);
    let client = Client::new(options).unwrap();
    client.bind_cluster(binding.clone());
    client
}

/// Reads the counter `key` until the result is `expected`. No other value may be read.
async fn wait_for_result(client: &Client, expected: Result<i64, ErrorCode>) {
    wait_until(&format!("the client gets {expected:?}"), async || {
        let result = read_counter(client, "key").await.map_err(|failure| failure.error.code);
        assert!(result.is_err() || result == expected, "{result:?}");
        result == expected
    })
    .await;
}

async fn wait_until_addresses_are_free(server: &LocalServer) {
    wait_until("the addresses are free", async || {
        tokio::net::TcpStream::connect(&server.address).await.is_err()
            && tokio::net::TcpStream::connect(&server.http_address).await.is_err()
    })
    .await;
}

#[tokio::test]
async fn restored_copy_at_one_address_is_not_used_while_the_own_cluster_restarts() {
    let (mut cluster, mut unused) = (TestCluster::start().await, TestCluster::start().await);
    unused.kill_all();
    let directory = tempfile::tempdir().unwrap();
    let path = create_backup(&cluster, &directory).await;
    cluster.connect().await.execute(&create_increment("key")).await.unwrap();
    let clients = [1, 3].map(|seed_count| {
        create_client(&cluster.get_addresses()[..seed_count], &Default::default())
    });
    for client in &clients {
        wait_for_result(client, Ok(2)).await;
    }
    cluster.shut_down().await;
    let templates = [&cluster.get_servers()[..1], &unused.get_servers()[1..]].concat();
    let staging = OtherCluster::start(&templates).await;
    staging.run_command(&["restore", "--input", &path]).await;
    for _ in 0..3 {
        let results =
            tokio::join!(read_counter(&clients[0], "key"), read_counter(&clients[1], "key"));
        for result in [results.0, results.1] {
            assert_eq!(result.unwrap_err().error.code, ErrorCode::Unavailable);
        }
    }
    drop(staging);
    wait_until_addresses_are_free(&templates[0]).await;
    cluster.restart_all_and_wait().await;
    for client in &clients {
        wait_for_result(client, Ok(2)).await;
    }
}

#[tokio::test]
async fn replacement_is_used_only_with_a_backup_of_the_own_cluster() {
    for is_own_backup in [false, true] {
        let (mut cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
        let mut path = create_backup(&cluster, &directory).await;
        if !is_own_backup {
            path = create_backup(&TestCluster::start().await, &directory).await;
        }
        let binding = ClusterBinding::default();
        let client = create_client(&cluster.get_addresses(), &binding);
        wait_for_result(&client, Ok(1)).await;
        let named = cluster.fetch_connection_string().await.to_string();
        cluster.kill_all();
        let replacement = OtherCluster::start_replacement(&cluster, &named).await;
        let forked_client = create_client(&cluster.get_addresses(), &binding);
        wait_for_result(&forked_client, Err(ErrorCode::ClusterChanged)).await;
        replacement.run_command(&["restore", "--input", &path]).await;
        let expected = if is_own_backup { Ok(1) } else { Err(ErrorCode::ClusterChanged) };
        for client in [&client, &forked_client] {
            // The second result is that of a new check.
            wait_for_result(client, expected).await;
            tokio::time::sleep(Duration::from_millis(600)).await;
            wait_for_result(client, expected).await;
        }
    }
}

#[tokio::test]
async fn backup_takes_nothing_from_another_cluster_at_the_address_of_a_dead_server() {
    let (mut cluster, mut unused) = (TestCluster::start().await, TestCluster::start().await);
    unused.kill_all();
    let client = cluster.connect().await;
    for key in 0..100 {
        client.execute(&create_increment(&key.to_string())).await.unwrap();
    }
    cluster.kill_server(0);
    let templates = [&cluster.get_servers()[..1], &unused.get_servers()[1..]].concat();
    let _staging = OtherCluster::start(&templates).await;
    let (options, file) =
        (ClientOptions::new(&cluster.get_addresses()[1..]), tempfile::tempfile().unwrap());
    let report = &|_, _, _| ();
    let (info, _) = capture_backup(&options, &[], file.try_clone().unwrap(), report).await.unwrap();
    assert_eq!(Backup::open(file, report).unwrap().count_rows(report).await.unwrap(), 100);
    let connection = Connection::connect(&options.addresses[0], &options).await.unwrap();
    assert_eq!(Some(info.cluster), connection.get_identity().cluster);
}

#[tokio::test]
async fn recovery_plan_is_not_applied_to_another_cluster() {
    let mut cluster = TestCluster::start().await;
    let options = ClientOptions::new(cluster.get_addresses());
    let plan = plan_recovery(&options, &|_, _, _| {}).await.unwrap();
    plan.prepare_recovery(options.clone()).await.unwrap();

    let foreign_cluster = TestCluster::start().await;
    let result = plan.prepare_recovery(ClientOptions::new(foreign_cluster.get_addresses())).await;
    assert_eq!(result.map(drop).unwrap_err().code, ErrorCode::ClusterChanged);

    cluster.kill_all();
    let _replacement = OtherCluster::start(cluster.get_servers()).await;
    let error = plan.prepare_recovery(options).await.map(drop).unwrap_err();
    assert!(error.message.contains("not in that cluster"), "{error}");
}

#[tokio::test]
async fn client_of_a_recovery_does_not_follow_a_restore() {
    let (mut cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = create_backup(&cluster, &directory).await;
    let options = ClientOptions::new(cluster.get_addresses());
    let plan = plan_recovery(&options, &|_, _, _| {}).await.unwrap();
    let client = plan.prepare_recovery(options).await.unwrap();
    let named = cluster.fetch_connection_string().await.to_string();
    cluster.kill_all();
    let replacement = OtherCluster::start_replacement(&cluster, &named).await;
    replacement.run_command(&["restore", "--input", &path]).await;
    // The second result is that of a new check.
    wait_for_result(&client, Err(ErrorCode::ClusterChanged)).await;
    tokio::time::sleep(Duration::from_millis(600)).await;
    wait_for_result(&client, Err(ErrorCode::ClusterChanged)).await;
}

/// Returns a client of `connection_string` that has read from its cluster.
async fn connect_client(connection_string: &str) -> Client {
    let mut options = ClientOptions::new([connection_string]);
    options.settings.timeout = TEST_TIMEOUT;
    let client = Client::new(options).unwrap();
    read_counter(&client, "key").await.unwrap();
    client
}

#[tokio::test]
async fn first_request_after_a_restore_commits() {
    let (mut cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = create_backup(&cluster, &directory).await;
    let named = cluster.fetch_connection_string().await.to_string();
    let mut clients = vec![
        connect_client(&named).await,
        connect_client(&named).await,
        connect_client(&cluster.get_addresses().join(",")).await,
    ];
    cluster.kill_all();
    let replacement =
        OtherCluster::start_with_seeds(cluster.get_servers(), vec![named.clone()]).await;
    // The same name does not make the empty replacement acceptable. The other clients stay idle.
    let failure = read_counter(&clients[0], "key").await.unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::ClusterChanged);
    replacement.run_command(&["restore", "--input", &path]).await;
    clients.push(connect_client(&named).await);
    for (expected_count, client) in (2..).zip(&clients) {
        client.execute(&create_increment("key")).await.unwrap();
        assert_eq!(read_counter(client, "key").await, Ok(expected_count));
    }
}

#[tokio::test]
async fn named_client_refuses_a_restored_copy_with_another_name_at_all_of_its_addresses() {
    let (mut cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = create_backup(&cluster, &directory).await;
    let client = connect_client(&cluster.fetch_connection_string().await.to_string()).await;
    // This one knows the name only from its cluster.
    let unnamed_client = connect_client(&cluster.get_addresses().join(",")).await;
    cluster.kill_all();
    let staging = OtherCluster::start(cluster.get_servers()).await;
    staging.run_command(&["restore", "--input", &path]).await;
    for client in [&client, &unnamed_client].repeat(2) {
        let error = read_counter(client, "key").await.unwrap_err().error;
        assert_eq!(error.code, ErrorCode::ClusterChanged, "{error}");
    }
}

#[tokio::test]
async fn client_never_returns_to_a_cluster_that_it_has_left() {
    let (mut cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = create_backup(&cluster, &directory).await;
    let client = create_client(&cluster.get_addresses(), &Default::default());
    wait_for_result(&client, Ok(1)).await;
    let named = cluster.fetch_connection_string().await.to_string();
    cluster.shut_down().await;
    let mut directories = Vec::new();
    // Both replacements descend from the first cluster, which the client still knows.
    for _ in 0..2 {
        let replacement = OtherCluster::start_replacement(&cluster, &named).await;
        replacement.run_command(&["restore", "--input", &path]).await;
        wait_for_result(&client, Ok(1)).await;
        directories.extend(replacement.servers.into_iter().map(|(_, directory)| directory));
        for server in cluster.get_servers() {
            wait_until_addresses_are_free(server).await;
        }
    }
    let _servers = Vec::from_iter(cluster.get_servers().iter().zip(&directories).map(
        |(template, directory)| {
            ExtraServer::spawn(&build_arguments(
                template,
                &cluster.get_addresses(),
                directory.path(),
            ))
        },
    ));
    wait_for_result(&create_client(&cluster.get_addresses(), &Default::default()), Ok(1)).await;
    wait_for_result(&client, Err(ErrorCode::ClusterChanged)).await;
}
