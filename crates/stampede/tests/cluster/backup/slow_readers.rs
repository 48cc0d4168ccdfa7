//! A command whose link is slower than the windows of its streams.

use std::time::Duration;

use stampede_client::{Row, Transaction};
use stampede_protocol::client::{Request, RequestBody, Response, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::image::{ImageAction, ImagePart, ImageRequest};
use tokio::io::AsyncWriteExt;

use crate::bad_input::{encode_frame, open_socket, read_body};
use crate::harness::{PARTITION_COUNT, TestCluster};

/// The server reads no acknowledgement while its output waits, which lasts longer than its `image_timeout`.
#[tokio::test]
async fn streams_of_a_client_that_reads_slowly_are_kept() {
    let cluster = TestCluster::start().await;
    let (client, row) = (cluster.connect().await, Row::new().with("text", &*"x".repeat(64 << 10)));
    for batch_index in 0..16 {
        let mut batch = Transaction::new();
        (0..32).for_each(|index| _ = batch.put(("rows", &format!("{batch_index}-{index}")), &row));
        client.execute(&batch).await.unwrap();
    }
    let mut socket = open_socket(&cluster.get_addresses()[0]).await;
    let encode_action = |index: u16, action| {
        let body = RequestBody::Image(ImageRequest { stream_id: index.into(), action });
        encode_frame(PartitionId(index), &Request { request_id: 2, body })
    };
    for index in 0..PARTITION_COUNT {
        let start = ImageAction::Start { is_following: false };
        socket.write_all(&encode_action(index, start)).await.unwrap();
    }
    let (mut end_count, mut delays) = (0, std::iter::repeat_n(Duration::from_millis(40), 160));
    while end_count < PARTITION_COUNT {
        tokio::time::sleep(delays.next().unwrap_or_default()).await;
        let response = read_body(&mut socket).await;
        let Response { body: ResponseBody::Image(message), .. } = decode(&response).unwrap() else {
            panic!("expected an image part, got {response:?}");
        };
        assert!(!matches!(message.part, ImagePart::Aborted), "stream {}", message.stream_id);
        end_count += u16::from(matches!(message.part, ImagePart::End(_)));
        for index in 0..PARTITION_COUNT {
            let is_own = u64::from(index) == message.stream_id;
            let offset = if is_own { message.offset + message.part.get_size() } else { 0 };
            socket
                .write_all(&encode_action(index, ImageAction::Acknowledge(offset)))
                .await
                .unwrap();
        }
    }
}
