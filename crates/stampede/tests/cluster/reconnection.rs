//! A running client whose credentials or cluster are replaced.

use std::fs;

use stampede_client::{Client, ClientOptions, ErrorCode};
use stampede_credentials::generate_credentials;
use stampede_protocol::handshake::AccessLevel;

use crate::harness::{
    TEST_TIMEOUT, TestCluster, create_increment, read_counter, run_command, run_on_cluster,
    wait_until,
};

async fn connect_and_write(mut options: ClientOptions) -> Client {
    options.settings.timeout = TEST_TIMEOUT;
    let client = Client::connect(options).await.unwrap();
    client.execute(&create_increment("key")).await.unwrap();
    client
}

#[tokio::test]
async fn replaced_credentials_are_unauthenticated_until_the_client_files_follow() {
    for (replaced_names, expected_text) in
        [(&["read-write.token"][..], "token"), (&["ca.pem", "server.pem", "server.key"], "CA file")]
    {
        let mut cluster = TestCluster::start_with(|options| options.has_tls = true).await;
        let server_directory = cluster.get_options().get_credentials_directory();
        let [client_directory, replacement] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let update_client_files = || {
            for name in ["ca.pem", "read-write.token"] {
                fs::copy(server_directory.join(name), client_directory.path().join(name)).unwrap();
            }
        };
        update_client_files();
        let mut options = cluster.create_client_options(AccessLevel::ReadWrite);
        options.load_token_file(client_directory.path().join("read-write.token")).unwrap();
        options.load_ca_file(client_directory.path().join("ca.pem")).unwrap();
        let client = connect_and_write(options).await;

        cluster.kill_all();
        generate_credentials(replacement.path(), &[]).unwrap();
        for name in replaced_names {
            fs::copy(replacement.path().join(name), server_directory.join(name)).unwrap();
        }
        cluster.get_credentials().unwrap().reload_files().unwrap();
        cluster.restart_all_and_wait().await;
        let error = client.execute(&create_increment("key")).await.unwrap_err().error;
        assert_eq!(error.code, ErrorCode::Unauthenticated, "{error}");
        assert!(error.message.contains(expected_text), "{error}");

        update_client_files();
        wait_until("the client has recovered", async || {
            read_counter(&client, "key").await == Ok(1)
        })
        .await;
    }
}

#[tokio::test]
async fn new_cluster_at_the_same_addresses_is_used_only_after_its_restore() {
    let (mut cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let client = connect_and_write(cluster.create_client_options(AccessLevel::ReadWrite)).await;
    let path = directory.path().join("backup").display().to_string();
    run_on_cluster(&cluster, &["backup", "--output", &path]).await;
    let named = cluster.fetch_connection_string().await.to_string();
    cluster.kill_all();
    for index in 0..cluster.get_servers().len() {
        fs::remove_dir_all(&cluster.get_servers()[index].data_dir).unwrap();
        cluster.restart_server(index).unwrap();
    }
    // The first write waits through `init`, and so meets servers without a cluster.
    let increment = create_increment("key");
    let arguments = ["init", "--partitions", "16", "--cluster", &named];
    let (first_result, output) = tokio::join!(client.execute(&increment), run_command(&arguments));
    assert!(output.status.success(), "{output:?}");
    for result in [first_result, client.execute(&increment).await] {
        let error = result.unwrap_err().error;
        assert!(error.message.contains("found cluster"), "{error}");
    }
    assert_eq!(
        client.get(("counters", "key")).await.unwrap_err().error.code,
        ErrorCode::ClusterChanged
    );

    run_on_cluster(&cluster, &["restore", "--input", &path]).await;
    wait_until("the client has recovered", async || read_counter(&client, "key").await.is_ok())
        .await;
    client.execute(&increment).await.unwrap();
    assert_eq!(read_counter(&client, "key").await, Ok(2));
}

#[tokio::test]
async fn capture_copies_partitions_with_rotated_credentials() {
    let mut cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    let directory = cluster.get_options().get_credentials_directory();
    let mut options = cluster.create_client_options(AccessLevel::Admin);
    options.load_token_file(directory.join("admin.token")).unwrap();
    options.load_ca_file(directory.join("ca.pem")).unwrap();

    cluster.kill_all();
    let replacement = tempfile::tempdir().unwrap();
    generate_credentials(replacement.path(), &[]).unwrap();
    for name in ["admin.token", "ca.pem", "server.pem", "server.key"] {
        fs::copy(replacement.path().join(name), directory.join(name)).unwrap();
    }
    cluster.get_credentials().unwrap().reload_files().unwrap();
    cluster.restart_all_and_wait().await;
    stampede_backup::capture_backup(&options, &[], std::io::sink(), &|_, _, _| ()).await.unwrap();
}
