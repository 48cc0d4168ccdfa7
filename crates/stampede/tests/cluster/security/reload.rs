//! Replacing credentials on `SIGHUP`.

use std::fs;

use rustix::process::Signal;
use stampede_client::{Client, ClientOptions, Connection, ErrorCode};
use stampede_credentials::{Credentials, generate_credentials};
use stampede_local::fetch_path;
use stampede_protocol::frame::decode;
use stampede_protocol::handshake::{AccessLevel, Caller, Hello, HelloReply};
use stampede_protocol::id::PartitionId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{connect_tls, start_secure_cluster};
use crate::bad_input::{encode_frame, read_body};
use crate::harness::{TEST_TIMEOUT, TestCluster, create_increment, wait_until};
use crate::load::CounterLoad;

/// Sends `SIGHUP` to each server, and waits until it has logged `expected_message` once more.
pub async fn reload_servers(cluster: &mut TestCluster, expected_message: &str) {
    for index in 0..cluster.get_servers().len() {
        let path = cluster.get_servers()[index].get_log_path();
        let count_messages =
            || fs::read_to_string(&path).unwrap().matches(expected_message).count();
        let previous_count = count_messages();
        cluster.send_signal(index, Signal::HUP);
        wait_until("the reload is logged", async || count_messages() > previous_count).await;
    }
}

#[tokio::test]
async fn certificates_and_tokens_are_replaced_under_load() {
    let mut cluster = start_secure_cluster().await;
    let directory = cluster.get_options().get_credentials_directory();
    let replacement = tempfile::tempdir().unwrap();
    generate_credentials(replacement.path(), &[]).unwrap();
    let replace_file =
        |name| _ = fs::copy(replacement.path().join(name), directory.join(name)).unwrap();
    let authorities =
        [&directory, replacement.path()].map(|path| fs::read(path.join("ca.pem")).unwrap());
    fs::write(directory.join("ca.pem"), authorities.concat()).unwrap();
    cluster.get_credentials().unwrap().reload_files().unwrap();
    let mut options = cluster.create_client_options(AccessLevel::ReadWrite);
    options.settings.timeout = TEST_TIMEOUT;
    let load = CounterLoad::start(Client::connect(options.clone()).await.unwrap());
    reload_servers(&mut cluster, "credentials reloaded").await;

    replace_file("server.pem");
    reload_servers(&mut cluster, "cannot reload the credentials").await;
    load.wait_for_progress().await;
    ["server.key", "admin.token", "read-only.token"].into_iter().for_each(replace_file);
    reload_servers(&mut cluster, "credentials reloaded").await;
    replace_file("ca.pem");
    reload_servers(&mut cluster, "credentials reloaded").await;
    load.stop_and_audit().await;

    // Peers and HTTP gateways must open new connections to the restarted server.
    cluster.restart_and_wait(0).await;
    cluster.stop_server(1).await;
    let credentials = Credentials::load(replacement.path()).unwrap();
    let address = &cluster.get_servers()[2].http_address;
    assert_eq!(fetch_path(address, "/v1/cluster", Some(&credentials)).await.unwrap().0, 200);
    let tls = Some(credentials.get_client_tls_config());
    let options =
        ClientOptions { tls, token: credentials.get_token(AccessLevel::Admin), ..options };
    Client::connect(options).await.unwrap().execute(&create_increment("key")).await.unwrap();
}

#[tokio::test]
async fn revoked_token_loses_its_open_connections() {
    let mut cluster = start_secure_cluster().await;
    let options = cluster.create_client_options(AccessLevel::ReadWrite);
    let hello = Hello::new(Caller::Client { token: options.token.clone() });
    let hello = encode_frame(PartitionId::NONE, &hello);
    let mut stream = connect_tls(&options.addresses[0], options.tls.clone().unwrap()).await;
    stream.write_all(&hello).await.unwrap();
    decode::<HelloReply>(&read_body(&mut stream).await).unwrap().unwrap();

    let path = cluster.get_options().get_credentials_directory().join("read-write.token");
    fs::write(path, "a-replacement-token").unwrap();
    reload_servers(&mut cluster, "credentials reloaded").await;
    let closing = tokio::time::timeout(TEST_TIMEOUT, stream.read_to_end(&mut Vec::new())).await;
    assert!(closing.is_ok(), "the connection stayed open");
    let result = Connection::connect(&options.addresses[0], &options).await;
    assert_eq!(result.err().unwrap().code, ErrorCode::Unauthenticated);
}

#[tokio::test]
async fn http_body_that_arrives_after_the_revocation_of_its_token_is_refused() {
    let mut cluster = start_secure_cluster().await;
    let options = cluster.create_client_options(AccessLevel::ReadWrite);
    let write = r#"{"idempotency_key":"k","operations":[{"op":"delete","table":"t","key":"k"}]}"#;
    let mut requests = Vec::new();
    for (path, body) in [("", write), ("/status", r#"{"idempotency_key":"k"}"#)] {
        let address = &cluster.get_servers()[0].http_address;
        let mut stream = connect_tls(address, options.tls.clone().unwrap()).await;
        let headers = format!(
            "POST /v1/transactions{path} HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n\
             Authorization: Bearer {}\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n",
            options.token,
            body.len()
        );
        stream.write_all(headers.as_bytes()).await.unwrap();
        stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
        requests.push((stream, body));
    }
    let path = cluster.get_options().get_credentials_directory().join("read-write.token");
    fs::write(path, "a-replacement-token").unwrap();
    reload_servers(&mut cluster, "credentials reloaded").await;
    for (mut stream, body) in requests {
        stream.write_all(body.as_bytes()).await.unwrap();
        let mut status_line = [0; "HTTP/1.1 401".len()];
        stream.read_exact(&mut status_line).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&status_line), "HTTP/1.1 401");
    }
}

#[tokio::test]
async fn token_is_revoked_although_the_credentials_keep_changing() {
    let cluster = super::start_secure_cluster().await;
    let options = cluster.create_client_options(AccessLevel::ReadOnly);
    let path = cluster.get_options().get_credentials_directory().join("read-only.token");
    let mut edit_count = 0;
    wait_until("the token is refused", async || {
        edit_count += 1;
        std::fs::write(path.with_extension("new"), format!("replacement-token-{edit_count}"))
            .unwrap();
        std::fs::rename(path.with_extension("new"), &path).unwrap();
        let result = stampede_client::Connection::connect(&options.addresses[0], &options).await;
        result.is_err_and(|error| error.code == ErrorCode::Unauthenticated)
    })
    .await;
}
