//! A server that cannot decode a request names the likely cause.

use stampede_protocol::client::{Response, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::id::PartitionId;
use tokio::io::AsyncWriteExt;

use crate::bad_input::{encode_frame, open_socket, read_body};
use crate::harness::TestCluster;

#[tokio::test]
async fn server_reports_requests_of_an_earlier_release() {
    let cluster = TestCluster::start().await;
    let routing = cluster.connect().await.get_routing().await.unwrap();
    let primary = routing.get_route(PartitionId(0)).unwrap().primary.unwrap();
    let mut socket = open_socket(&routing.servers[&primary].address).await;
    // `SetAwaitingRestore(true)`, a feed's `Delete("a")` without a token, and a removed request.
    for frame in [
        encode_frame(PartitionId(0), &[1_u8, 0, 8, 1]),
        encode_frame(PartitionId(0), &[2_u8, 0, 7, 3, 1, 1, b'a']),
        encode_frame(PartitionId(0), &[3_u8, 0, 10]),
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
