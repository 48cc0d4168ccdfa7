//! Commands and servers of different releases name that cause.

use stampede_client::Connection;
use stampede_protocol::client::{Request, RequestBody, Response, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::decode;
use stampede_protocol::handshake::{AccessLevel, HelloReply, ServerIdentity};
use stampede_protocol::id::{ClientGeneration, PartitionId};
use stampede_protocol::routing::RoutingTable;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::get_path;
use crate::bad_input::{encode_frame, open_socket, read_body};
use crate::harness::{TestCluster, run_command, run_on_cluster};

/// Acts as a server that can decode no request but those for routes and pings.
async fn serve_connection(
    mut socket: TcpStream,
    identity: ServerIdentity,
    routing: RoutingTable,
) -> std::io::Result<()> {
    let identity = ServerIdentity { versions: Default::default(), ..identity };
    let mut reply = Some(encode_frame(PartitionId::NONE, &HelloReply::Ok(identity)));
    loop {
        let mut bytes = vec![0; socket.read_u32_le().await? as usize];
        let partition = PartitionId(socket.read_u16_le().await?);
        socket.read_exact(&mut bytes).await?;
        let frame = reply.take().unwrap_or_else(|| {
            let Request { request_id, body } = decode(&bytes).unwrap();
            let generation = Some(ClientGeneration(1));
            let body = match body {
                RequestBody::GetRouting => {
                    ResponseBody::Routing(routing.clone(), generation, Default::default())
                }
                RequestBody::Ping => ResponseBody::Pong(generation),
                _ => ResponseBody::Refused(Error::new(ErrorCode::InvalidRequest, "malformed")),
            };
            encode_frame(partition, &Response { request_id, body })
        });
        socket.write_all(&frame).await?;
    }
}

#[tokio::test]
async fn commands_report_servers_of_an_earlier_release() {
    let (mut cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let (path, addresses) = (get_path(directory.path(), "backup"), cluster.get_addresses());
    run_on_cluster(&cluster, &["backup", "--output", &path]).await;
    let routing = cluster.connect().await.get_routing().await.unwrap();
    let (options, mut identities) = (cluster.create_client_options(AccessLevel::Admin), Vec::new());
    for address in &addresses {
        identities
            .push(Connection::connect(address, &options).await.unwrap().get_identity().clone());
    }
    cluster.kill_all();
    for identity in identities {
        let (listener, routing) =
            (TcpListener::bind(&identity.info.address).await.unwrap(), routing.clone());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve_connection(socket, identity.clone(), routing.clone()));
            }
        });
    }
    let rows_path = get_path(directory.path(), "rows.jsonl");
    std::fs::write(&rows_path, r#"{"table": "orders", "key": "1", "row": {}}"#).unwrap();
    for arguments in [
        &["backup", "--output", "-"][..],
        &["export"],
        &["import", &rows_path],
        &["restore", "--input", &path],
        &["feed", "create", "orders", "--table", "orders"],
        &["feed", "delete", "orders"],
    ] {
        let output = run_command(&[arguments, &["--cluster", &addresses.join(",")]].concat()).await;
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("upgrade the servers"), "{arguments:?}: {message}");
    }
    let client = stampede_client::Client::connect(options).await.unwrap();
    let error = client.generate_key("ann").await.unwrap_err();
    assert!(error.message.contains("upgrade the servers"), "{error}");
    client.generate_key("").await.unwrap();
}

#[tokio::test]
async fn server_reports_requests_of_an_earlier_release() {
    let cluster = TestCluster::start().await;
    let routing = cluster.connect().await.get_routing().await.unwrap();
    let primary = routing.get_route(PartitionId(0)).unwrap().primary.unwrap();
    let mut socket = open_socket(&routing.servers[&primary].address).await;
    // `SetAwaitingRestore(true)`, and a feed's `Delete("a")` without a token.
    for frame in [
        encode_frame(PartitionId(0), &[1_u8, 0, 8, 1]),
        encode_frame(PartitionId(0), &[2_u8, 0, 7, 3, 1, 1, b'a']),
    ] {
        socket.write_all(&frame).await.unwrap();
        match decode::<Response>(&read_body(&mut socket).await).unwrap().body {
            ResponseBody::Refused(error) => {
                assert!(error.message.contains("another release"), "{error}")
            }
            // The primary may have changed meanwhile.
            body => assert!(matches!(body, ResponseBody::Redirect(_)), "{body:?}"),
        }
    }
}
