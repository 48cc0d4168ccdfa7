//! `stampede proxy` gives each client the access of its own token.

use stampede_local::{LocalOptions, LocalProxy};

use super::reload::reload_servers;
use super::*;
use crate::harness::wait_until;
use crate::proxy::start_proxy;

#[tokio::test]
async fn clients_of_one_proxy_keep_their_own_access_until_it_is_revoked() {
    let mut cluster = start_secure_cluster().await;
    let (_proxy, options) = start_proxy(&cluster).await;
    let connect_with = |token| Client::connect(ClientOptions { token, ..options.clone() });
    let get_token = |access| cluster.get_credentials().unwrap().get_token(access);
    let writer = connect_with(get_token(AccessLevel::ReadWrite)).await.unwrap();
    let reader = connect_with(get_token(AccessLevel::ReadOnly)).await.unwrap();
    writer.execute(&create_increment("key")).await.unwrap();
    let failure = reader.execute(&create_increment("key")).await.unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::PermissionDenied);
    assert_eq!(connect_with(String::new()).await.err().unwrap().code, ErrorCode::Unauthenticated);

    let path = cluster.get_options().get_credentials_directory().join("read-write.token");
    std::fs::write(path, "a-replacement-token").unwrap();
    reload_servers(&mut cluster, "credentials reloaded").await;
    wait_until("the writer is refused", async || {
        let result = read_counter(&writer, "key").await;
        result.is_err_and(|failure| failure.error.code == ErrorCode::Unauthenticated)
    })
    .await;
    assert_eq!(read_counter(&reader, "key").await, Ok(1));
}

#[tokio::test]
async fn proxy_without_tls_sends_no_token_of_a_client_that_requires_it() {
    let cluster = start_secure_cluster().await;
    let local_options = LocalOptions { has_tls: false, ..cluster.get_options().clone() };
    let proxy = LocalProxy::start(&local_options, 0).unwrap();
    let mut options = cluster.create_client_options(AccessLevel::Admin);
    options.proxy_socket = Some(proxy.socket_path.clone());
    let error = Client::connect(options).await.err().unwrap();
    assert!(error.message.contains("has no --ca-file"), "{error}");
}
