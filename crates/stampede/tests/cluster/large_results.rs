//! Back-pressure on a client that pipelines reads of large rows.

use std::time::Duration;

use stampede_client::{ErrorCode, Row, Transaction};
use stampede_protocol::client::{Request, RequestBody, Response, ResponseBody};
use stampede_protocol::frame::Frame;
use stampede_protocol::id::PartitionId;
use stampede_protocol::transaction::{Execute, Priority, TransactionRequest, TransactionResponse};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::bad_input::{encode_frame, open_socket};
use crate::harness::{TestCluster, run_on_cluster};
use crate::slots::acquire_all_slots;

const READ_COUNT: usize = 600;
const PAYLOAD_BYTES: usize = 1_000_000;

#[tokio::test]
async fn pipelined_large_reads_wait_for_the_client_and_all_succeed() {
    check_pipelined_reads(1).await;
}

#[tokio::test]
async fn pipelined_large_reads_wait_for_a_client_of_another_worker() {
    check_pipelined_reads(2).await;
}

async fn check_pipelined_reads(worker_count: u16) {
    acquire_all_slots().await;
    // The first touch of hundreds of megabytes can stall a server beyond the default timeout.
    let flag = "--failure-timeout-ms=10000".to_owned();
    let cluster = TestCluster::start_with(|options| {
        options.worker_count = worker_count;
        options.server_arguments.push(flag);
    })
    .await;
    let client = cluster.connect().await;
    run_on_cluster(&cluster, &["balance", "pause"]).await;
    let (mut write, mut read) = (Transaction::new(), Transaction::new());
    write.put(("rows", "large"), &Row::new().with("payload", "x".repeat(PAYLOAD_BYTES)));
    read.get(("rows", "large"));
    let home = client.execute(&write).await.unwrap().transaction_id.unwrap().home;
    let request = encode_read(home, &read);
    let primary_index = cluster.find_primary(&client, "large").await;
    // Connections that are open together belong to different workers.
    let address = &cluster.get_servers()[primary_index].address;
    let mut sockets = Vec::new();
    for _ in 0..worker_count {
        sockets.push(open_socket(address).await);
    }
    for mut socket in sockets {
        let previous_bytes = cluster.read_metric(primary_index, "sent_bytes_total").await;
        socket.write_all(&request.repeat(READ_COUNT)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(400)).await;
        let sent_bytes = cluster.read_metric(primary_index, "sent_bytes_total").await;
        assert!(sent_bytes - previous_bytes < 256e6, "{sent_bytes} after {previous_bytes}");
        client.execute(&read).await.expect("other clients are served meanwhile");
        receive_results(&mut socket, &request).await;
    }
}

/// Receives [`READ_COUNT`] results.
async fn receive_results(socket: &mut TcpStream, request: &[u8]) {
    let (mut input, mut response_count) = (Vec::with_capacity(2 * PAYLOAD_BYTES), 0);
    while response_count < READ_COUNT {
        let read_bytes = socket.read_buf(&mut input).await.unwrap();
        assert!(read_bytes > 0, "the connection closed after {response_count} responses");
        let mut remainder = &input[..];
        while let Some(frame) = Frame::split(&mut remainder, usize::MAX).unwrap() {
            match frame.decode::<Response>().unwrap().body {
                ResponseBody::Transaction(TransactionResponse::Committed { results }) => {
                    assert!(results.len() > PAYLOAD_BYTES);
                    response_count += 1;
                }
                // A follower has stalled, so that results have accumulated in the partition.
                ResponseBody::Refused(error) if error.code == ErrorCode::Overloaded => {
                    socket.write_all(request).await.unwrap();
                }
                body => panic!("response {response_count} is {body:?}"),
            }
        }
        input.drain(..input.len() - remainder.len());
    }
}

fn encode_read(home: PartitionId, read: &Transaction) -> Vec<u8> {
    let execute = Execute {
        id: None,
        priority: Priority(0),
        timeout_ms: 1000,
        confirmed_sequence: 0,
        is_resend: false,
        attempt: None,
        reservation: None,
        operations: read.as_bytes(),
        ..Execute::default()
    };
    let body = RequestBody::Transaction(TransactionRequest::Execute(execute));
    encode_frame(home, &Request { request_id: 1, body })
}
