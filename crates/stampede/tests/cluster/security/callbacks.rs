//! A server that accepts no connection at its advertised address.

use std::time::Duration;

use stampede_client::ErrorCode;
use stampede_protocol::admin::PlannerRequest;
use stampede_protocol::client::{Request, RequestBody, Response, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::handshake::{AccessLevel, Caller, Hello, HelloReply};
use stampede_protocol::id::{PartitionId, ServerId};
use tokio::io::AsyncWriteExt;

use super::{connect_tls, start_secure_cluster};
use crate::bad_input::{encode_frame, read_body};
use crate::harness::{PARTITION_COUNT, TestCluster, create_increment, wait_until};
use crate::identity::{ExtraServer, forward_connections};

const TARGET: ServerId = ServerId(3);

/// Restarts [`TARGET`] with an advertised host at which it does not listen.
async fn restart_with_wrong_host(cluster: &mut TestCluster) -> ExtraServer {
    cluster.stop_server(2).await;
    let template = &cluster.get_servers()[2];
    let mut arguments =
        crate::identity::build_arguments(template, &cluster.get_addresses(), &template.data_dir);
    arguments.push("--advertise-host=127.0.0.44".to_owned());
    let server = ExtraServer::spawn(&arguments);
    wait_until("/readyz names the advertised address", async || {
        let response = cluster.fetch_path(2, "/readyz").await;
        response.is_ok_and(|(status, body)| status == 503 && body.contains("advertised address"))
    })
    .await;
    server
}

#[tokio::test]
async fn primary_that_accepts_no_connection_commits_and_is_not_ready() {
    let mut cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let _server = restart_with_wrong_host(&mut cluster).await;
    let partition = PartitionId::from_key(b"counter", PARTITION_COUNT).to_string();
    crate::harness::run_on_cluster(&cluster, &["migrate", &partition, "--to", "3"]).await;
    client.execute(&create_increment("counter")).await.unwrap();
    wait_until("the status names the server", async || {
        let problems = client.get_cluster_status().await.unwrap().problems;
        problems.iter().any(|problem| problem.advice.contains("cannot connect to server 3"))
    })
    .await;
}

#[tokio::test]
async fn proxy_reaches_a_target_whose_address_leads_to_another_server() {
    let mut cluster = TestCluster::start().await;
    let addresses = cluster.get_addresses();
    let port = addresses[2].parse::<std::net::SocketAddr>().unwrap().port();
    let listener = tokio::net::TcpListener::bind(("127.0.0.44", port)).await.unwrap();
    tokio::spawn(forward_connections(listener, addresses[0].clone(), Duration::ZERO));
    let _server = restart_with_wrong_host(&mut cluster).await;
    // A callback can overtake a slow dial, so one connection would not show much.
    for _ in 0..5 {
        let mut stream = tokio::net::TcpStream::connect(&addresses[1]).await.unwrap();
        let hello = Hello::new(Caller::ProxyClient { token: String::new(), target: TARGET });
        stream.write_all(&encode_frame(PartitionId::NONE, &hello)).await.unwrap();
        let reply: HelloReply = decode(&read_body(&mut stream).await).unwrap();
        assert_eq!(reply.unwrap().info.id, TARGET);
    }
}

#[tokio::test]
async fn callback_has_the_access_of_the_token_and_not_of_the_proxy() {
    let mut cluster = start_secure_cluster().await;
    let _server = restart_with_wrong_host(&mut cluster).await;
    let options = cluster.create_client_options(AccessLevel::ReadOnly);
    let mut stream = connect_tls(&options.addresses[0], options.tls.clone().unwrap()).await;
    let hello = Hello::new(Caller::ProxyClient { token: options.token, target: TARGET });
    stream.write_all(&encode_frame(PartitionId::NONE, &hello)).await.unwrap();
    let reply: HelloReply = decode(&read_body(&mut stream).await).unwrap();
    assert_eq!(reply.unwrap().info.id, TARGET);

    let body = RequestBody::Planner(PlannerRequest::SetBalancingPaused(true));
    let request = encode_frame(PartitionId::SYSTEM, &Request { request_id: 7, body });
    stream.write_all(&request).await.unwrap();
    let response = read_body(&mut stream).await;
    let Response { body: ResponseBody::Refused(error), .. } = decode(&response).unwrap() else {
        panic!("expected a refusal, got {response:?}");
    };
    assert_eq!(error.code, ErrorCode::PermissionDenied);
}

#[tokio::test]
async fn gateway_keeps_the_access_of_its_certificate_through_a_proxy_and_a_callback() {
    let mut cluster = start_secure_cluster().await;
    let _server = restart_with_wrong_host(&mut cluster).await;
    for target in [ServerId(2), TARGET] {
        let tls = cluster.get_credentials().unwrap().get_peer_tls_config();
        let mut stream = connect_tls(&cluster.get_addresses()[0], tls).await;
        let hello = Hello::new(Caller::ProxyClient { token: String::new(), target });
        stream.write_all(&encode_frame(PartitionId::NONE, &hello)).await.unwrap();
        let reply: HelloReply = decode(&read_body(&mut stream).await).unwrap();
        assert_eq!(reply.unwrap().info.id, target);
    }
}

#[tokio::test]
async fn caller_without_a_server_certificate_is_no_gateway() {
    let cluster = start_secure_cluster().await;
    let proxy_client = Caller::ProxyClient { token: "stampede-gateway".to_owned(), target: TARGET };
    for caller in [Caller::Gateway, proxy_client] {
        let tls = cluster.get_credentials().unwrap().get_client_tls_config();
        let mut stream = connect_tls(&cluster.get_addresses()[0], tls).await;
        stream.write_all(&encode_frame(PartitionId::NONE, &Hello::new(caller))).await.unwrap();
        let reply: HelloReply = decode(&read_body(&mut stream).await).unwrap();
        assert_eq!(reply.unwrap_err().code, ErrorCode::Unauthenticated);
    }
}
