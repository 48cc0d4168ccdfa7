//! Invalid bytes on the binary port get an error, change nothing and stop no server.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stampede_protocol::client::{Request, RequestBody, Response, ResponseBody};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::frame::{HEADER_BYTES, decode, write_frame};
use stampede_protocol::handshake::{Caller, Hello, HelloReply, PROTOCOL_VERSION};
use stampede_protocol::id::{PartitionId, ServerId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{PARTITION_COUNT, TestCluster};
use crate::load::CounterLoad;

pub fn encode_frame(partition: PartitionId, message: &impl serde::Serialize) -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(&mut frame, partition, message);
    frame
}

fn encode_hello(protocol_version: u32) -> Vec<u8> {
    let caller = Caller::Client { token: String::new() };
    encode_frame(PartitionId::NONE, &Hello { protocol_version, caller })
}

fn encode_raw_frame(partition: u16, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes()[..], &partition.to_le_bytes(), body].concat()
}

pub async fn read_body(socket: &mut (impl AsyncRead + Unpin)) -> Vec<u8> {
    let mut body = vec![0; socket.read_u32_le().await.unwrap() as usize];
    socket.read_u16_le().await.unwrap();
    socket.read_exact(&mut body).await.unwrap();
    body
}

async fn send_first_bytes(address: &str, bytes: &[u8]) -> (TcpStream, HelloReply) {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(bytes).await.unwrap();
    let reply = decode(&read_body(&mut socket).await).unwrap();
    (socket, reply)
}

/// Returns a client socket that has completed the handshake.
pub async fn open_socket(address: &str) -> TcpStream {
    let (socket, reply) = send_first_bytes(address, &encode_hello(PROTOCOL_VERSION)).await;
    reply.unwrap();
    socket
}

async fn read_refusal(socket: &mut TcpStream) -> Error {
    match decode::<Response>(&read_body(socket).await).unwrap().body {
        ResponseBody::Refused(error) => error,
        body => panic!("expected a refusal, got {body:?}"),
    }
}

#[tokio::test]
async fn proxy_refuses_when_another_service_has_the_address_of_the_peer() {
    let mut cluster = TestCluster::start().await;
    cluster.kill_server(1);
    let listener = TcpListener::bind(&cluster.get_servers()[1].address).await.unwrap();
    tokio::spawn(async move {
        let mut sockets = Vec::new();
        while let Ok((mut socket, _)) = listener.accept().await {
            socket.write_all(&encode_raw_frame(0, b"another protocol")).await.ok();
            sockets.push(socket);
        }
    });
    let caller = Caller::ProxyClient { token: String::new(), target: ServerId(2) };
    let hello = encode_frame(PartitionId::NONE, &Hello::new(caller));
    let error = send_first_bytes(&cluster.get_servers()[0].address, &hello).await.1.unwrap_err();
    assert!(error.message.contains("proxy for server 2"), "{error}");
}

#[tokio::test]
async fn peer_with_the_protocol_version_of_a_client_is_refused() {
    let cluster = TestCluster::start().await;
    let address = &cluster.get_servers()[0].address;
    let identity = send_first_bytes(address, &encode_hello(PROTOCOL_VERSION)).await.1.unwrap();
    let caller = Caller::Peer { identity, worker_index: 0, expected_server: None };
    let hello =
        encode_frame(PartitionId::NONE, &Hello { protocol_version: PROTOCOL_VERSION, caller });
    let error = send_first_bytes(address, &hello).await.1.unwrap_err();
    assert!(error.message.contains("protocol_version 1 is not supported"), "{error}");
}

#[tokio::test]
async fn invalid_handshakes_and_frames_get_errors_that_name_the_cause() {
    let cluster = TestCluster::start().await;
    let address = &cluster.get_servers()[0].address;
    let load = CounterLoad::start(cluster.connect().await);
    for (bytes, expected) in [
        (encode_hello(99), "protocol_version 99"),
        (b"GET / HTTP/1.1\r\n\r\n".to_vec(), "not a handshake"),
        (encode_raw_frame(0, &[1, 77]), "malformed"),
    ] {
        let error = send_first_bytes(address, &bytes).await.1.unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }

    let mut socket = open_socket(address).await;
    socket.write_all(&encode_raw_frame(0, &[1, 200, 200])).await.unwrap();
    assert_eq!(read_refusal(&mut socket).await.code, ErrorCode::InvalidRequest);
    let ping = encode_frame(PartitionId::NONE, &Request { request_id: 5, body: RequestBody::Ping });
    for byte in ping {
        socket.write_all(&[byte]).await.unwrap();
        tokio::task::yield_now().await;
    }
    assert_eq!(decode::<Response>(&read_body(&mut socket).await).unwrap().request_id, 5);

    socket.write_all(&encode_raw_frame(0, &vec![0; 9 << 20])).await.unwrap();
    let error = read_refusal(&mut socket).await;
    assert_eq!(error.code, ErrorCode::LimitExceeded);
    assert!(error.message.contains("9437184 bytes"), "{error}");
    assert_eq!(socket.read(&mut [0; HEADER_BYTES]).await.unwrap(), 0, "the server closes");
    load.stop_and_audit().await;
}

#[tokio::test]
async fn random_frames_stop_no_server() {
    let mut cluster = TestCluster::start().await;
    let load = CounterLoad::start(cluster.connect().await);
    let mut rng = SmallRng::seed_from_u64(1);
    for address in cluster.get_addresses() {
        let mut frames = Vec::new();
        for _ in 0..5000 {
            // Small bytes are valid variant indexes and lengths, so many bodies decode.
            let body: Vec<u8> =
                (0..rng.random_range(0..40)).map(|_| rng.random_range(0..4)).collect();
            let partition = rng.random_range(0..PARTITION_COUNT + 4).wrapping_sub(2);
            frames.extend(encode_raw_frame(partition, &body));
        }
        let last = Request { request_id: u64::MAX, body: RequestBody::Ping };
        frames.extend(encode_frame(PartitionId::NONE, &last));
        let (mut reader, mut writer) = open_socket(&address).await.into_split();
        let read_responses = async {
            while decode::<u64>(&read_body(&mut reader).await).unwrap() != last.request_id {}
        };
        tokio::join!(writer.write_all(&frames), read_responses).0.unwrap();
    }
    load.stop_and_audit().await;
    assert!((0..3).all(|index| cluster.get_exit_status(index).is_none()));
}
