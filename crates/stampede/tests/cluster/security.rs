//! TLS, tokens and peer certificates.

mod callbacks;
mod clear_text;
mod expiry;
mod http_routes;
mod principals;
mod proxy;
mod readers;
mod reload;

use std::sync::Arc;

use rustls::ClientConfig;
use stampede_client::{Client, ClientOptions, Connection, ErrorCode, Row, Transaction};
use stampede_credentials::{Credentials, generate_credentials, get_tls_server_name};
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::client::{Request, RequestBody, Response, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::handshake::{AccessLevel, Caller, Hello, HelloReply};
use stampede_protocol::id::{PartitionId, ServerId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::bad_input::{encode_frame, read_body};
use crate::harness::{TestCluster, assert_command_fails, create_increment, read_counter};
use crate::load::CounterLoad;

async fn start_secure_cluster() -> TestCluster {
    TestCluster::start_with(|options| {
        options.has_tls = true;
        options.server_arguments.push("--log=debug".to_owned());
    })
    .await
}

async fn connect_tls(address: &str, config: Arc<ClientConfig>) -> TlsStream<TcpStream> {
    let socket = TcpStream::connect(address).await.unwrap();
    TlsConnector::from(config).connect(get_tls_server_name(), socket).await.unwrap()
}

/// Sends `request` over TLS and returns what arrives until the server closes the connection.
async fn exchange_bytes(address: &str, config: Arc<ClientConfig>, request: &[u8]) -> Vec<u8> {
    let (mut stream, mut response) = (connect_tls(address, config).await, Vec::new());
    stream.write_all(request).await.ok();
    stream.read_to_end(&mut response).await.ok();
    response
}

#[tokio::test]
async fn secure_cluster_commits_large_rows_and_rejoins_without_exposing_tokens() {
    let mut cluster = start_secure_cluster().await;
    let client = cluster.connect().await;
    let load = CounterLoad::start(client.clone());
    let row = Row::new().with("payload", "x".repeat(1_000_000).as_str());
    let mut transaction = Transaction::new();
    transaction.put(("rows", "large"), &row);
    transaction.get(("rows", "large"));
    let commit = client.execute(&transaction).await.unwrap();
    assert!(commit.decode_results(&transaction).unwrap()[1].get_row() == Some(&row));
    cluster.restart_and_wait(0).await;
    load.stop_and_audit().await;

    let token = cluster.get_credentials().unwrap().get_token(AccessLevel::Admin);
    for server in cluster.get_servers() {
        assert!(!std::fs::read_to_string(server.get_log_path()).unwrap().contains(&token));
        assert!(!server.command.concat().contains(&token));
    }
}

#[tokio::test]
async fn binary_port_refuses_wrong_client_credentials() {
    let cluster = start_secure_cluster().await;
    let options = cluster.create_client_options(AccessLevel::ReadOnly);
    for wrong_options in [
        ClientOptions { token: String::new(), ..options.clone() },
        ClientOptions { token: options.token[1..].to_owned(), ..options.clone() },
        ClientOptions { tls: None, ..options.clone() },
    ] {
        let result = Connection::connect(&options.addresses[0], &wrong_options).await;
        assert_eq!(result.err().unwrap().code, ErrorCode::Unauthenticated);
    }
    let reader = Client::connect(options).await.unwrap();
    let failure = reader.execute(&create_increment("key")).await.unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::PermissionDenied);
    assert_eq!(read_counter(&reader, "key").await, Ok(0));
}

#[tokio::test]
async fn binary_port_refuses_a_peer_without_the_cluster_certificate() {
    let cluster = start_secure_cluster().await;
    let options = cluster.create_client_options(AccessLevel::Admin);
    let address = &options.addresses[0];
    let mut identity = Connection::connect(address, &options).await.unwrap().get_identity().clone();
    identity.info.id = ServerId(9);
    let caller = Caller::Peer { identity, worker_index: 0, expected_server: None };
    let hello = encode_frame(PartitionId::NONE, &Hello::new(caller));

    let response = exchange_bytes(address, options.tls.clone().unwrap(), &hello).await;
    let reply: HelloReply = decode(&response[stampede_protocol::frame::HEADER_BYTES..]).unwrap();
    assert_eq!(reply.unwrap_err().code, ErrorCode::Unauthenticated);

    // This caller trusts the cluster's authority, but a different one signed its certificate.
    let directory = tempfile::tempdir().unwrap();
    generate_credentials(directory.path(), &[]).unwrap();
    let ca_path = cluster.get_options().get_credentials_directory().join("ca.pem");
    let own_ca_path = directory.path().join("ca.pem");
    let authorities = [&ca_path, &own_ca_path].map(|path| std::fs::read(path).unwrap());
    std::fs::write(own_ca_path, authorities.concat()).unwrap();
    let config = Credentials::load(directory.path()).unwrap().get_peer_tls_config();
    assert_eq!(exchange_bytes(address, config, &hello).await, [0_u8; 0]);
}

#[tokio::test]
async fn proxy_forwards_only_to_a_peer_and_with_the_access_of_the_token() {
    let cluster = start_secure_cluster().await;
    let options = cluster.create_client_options(AccessLevel::ReadOnly);
    let connect_proxy = async |token: &str, target| {
        let mut stream = connect_tls(&options.addresses[0], options.tls.clone().unwrap()).await;
        let caller = Caller::ProxyClient { token: token.to_owned(), target: ServerId(target) };
        let hello = Hello::new(caller);
        stream.write_all(&encode_frame(PartitionId::NONE, &hello)).await.unwrap();
        let reply: HelloReply = decode(&read_body(&mut stream).await).unwrap();
        reply.map(|identity| (stream, identity))
    };
    assert_eq!(connect_proxy("wrong", 2).await.unwrap_err().code, ErrorCode::Unauthenticated);
    let error = connect_proxy(&options.token, 9).await.unwrap_err();
    assert!(error.message.contains("proxy for server 9"), "{error}");

    let (mut stream, identity) = connect_proxy(&options.token, 2).await.unwrap();
    assert_eq!(identity.info.id, ServerId(2));
    let body = RequestBody::Planner(PlannerRequest::SetBalancingPaused(true));
    let request = encode_frame(PartitionId::SYSTEM, &Request { request_id: 7, body });
    stream.write_all(&request).await.unwrap();
    let response = read_body(&mut stream).await;
    let Response { request_id: 7, body: ResponseBody::Refused(error) } = decode(&response).unwrap()
    else {
        panic!("expected a refusal, got {response:?}");
    };
    assert_eq!(error.code, ErrorCode::PermissionDenied);
}

#[tokio::test]
async fn http_port_requires_tls_and_a_token() {
    let cluster = start_secure_cluster().await;
    let address = &cluster.get_servers()[0].http_address;
    let config = cluster.get_credentials().unwrap().get_client_tls_config();
    let head = format!("GET /v1/cluster HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n");
    for header in ["", "Authorization: Bearer wrong\r\n"] {
        let request = format!("{head}{header}\r\n");
        let response = exchange_bytes(address, Arc::clone(&config), request.as_bytes()).await;
        assert!(response.starts_with(b"HTTP/1.1 401"), "{}", String::from_utf8_lossy(&response));
    }
    assert_eq!(cluster.fetch_path(0, "/v1/cluster").await.unwrap().0, 200);

    let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    socket.write_all(format!("{head}\r\n").as_bytes()).await.unwrap();
    socket.read_to_end(&mut response).await.ok();
    assert!(!response.starts_with(b"HTTP/1.1 200"));
}

#[tokio::test]
async fn server_refuses_to_listen_beyond_loopback_without_credentials() {
    let directory = tempfile::tempdir().unwrap();
    let data_directory = directory.path().to_str().unwrap();
    let (wildcard, loopback) = ("0.0.0.0:0", "127.0.0.1:0");
    for (listen, http_listen) in [(wildcard, loopback), (loopback, wildcard)] {
        let arguments = [
            "server",
            "--data-dir",
            data_directory,
            "--listen",
            listen,
            "--http-listen",
            http_listen,
        ];
        assert_command_fails(&arguments, "--insecure").await;
    }
}

#[tokio::test]
async fn both_ports_refuse_tls_12() {
    let cluster = start_secure_cluster().await;
    let provider =
        cluster.get_credentials().unwrap().get_client_tls_config().crypto_provider().clone();
    let builder = ClientConfig::builder_with_provider(provider);
    let builder = builder.with_protocol_versions(&[&rustls::version::TLS12]).unwrap();
    let config =
        builder.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
    let connector = TlsConnector::from(Arc::new(config));
    let server = &cluster.get_servers()[0];
    for address in [&server.address, &server.http_address] {
        let socket = TcpStream::connect(address).await.unwrap();
        let error = connector.connect(get_tls_server_name(), socket).await.unwrap_err();
        assert!(error.to_string().contains("fatal alert: ProtocolVersion"), "{address}: {error}");
    }
}
