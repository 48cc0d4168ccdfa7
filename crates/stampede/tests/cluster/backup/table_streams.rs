//! What a token below the admin token may capture.

use stampede_backup::capture_backup;
use stampede_client::{Client, Connection, Target};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::error::ErrorCode;
use stampede_protocol::frame::encode;
use stampede_protocol::handshake::AccessLevel::{ReadOnly, ReadWrite};
use stampede_protocol::id::PartitionId;
use stampede_protocol::image::{ImageAction, ImageMessage, ImagePart, ImageRequest};
use stampede_protocol::log_read::LogRead;
use stampede_protocol::transaction::TransactionRequest;

use crate::harness::TestCluster;

#[tokio::test]
async fn reader_copies_and_reads_the_log_of_only_the_tables_that_it_names() {
    let cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    let (options, tables) = (cluster.create_client_options(ReadOnly), ["orders".to_owned()]);
    capture_backup(&options, &tables, std::io::sink(), &|_, _, _| ()).await.unwrap();

    let client = Client::connect(options).await.unwrap();
    let reads = [vec![], vec!["$keys".to_owned()]].map(|tables| {
        let mut bytes = Vec::new();
        encode(&mut bytes, &LogRead { tables, ..LogRead::default() });
        bytes
    });
    let resumption =
        RequestBody::Image(ImageRequest { stream_id: 1, action: ImageAction::Resume(0) });
    let bodies =
        reads.iter().map(|bytes| RequestBody::Transaction(TransactionRequest::ReadLog(bytes)));
    for body in bodies.chain([resumption]) {
        let error = client.call(Target::Primary(PartitionId(0)), &body).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::PermissionDenied, "{body:?}");
    }
}

#[tokio::test]
async fn table_streams_of_a_reader_yield_to_those_of_a_higher_token() {
    let cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    let routing = cluster.connect().await.get_routing().await.unwrap();
    let (address, mut connections) =
        (&routing.servers.values().next().unwrap().address, Vec::new());
    for access in [ReadOnly, ReadWrite] {
        let options = cluster.create_client_options(access);
        for stream_id in 0..5 {
            let mut connection = Connection::connect(address, &options).await.unwrap();
            let request =
                RequestBody::StartTableImage { stream_id, tables: vec!["orders".to_owned()] };
            connection.send(PartitionId(0), request).await.unwrap();
            let (_, response) = connection.receive().await.unwrap();
            let has_begun = matches!(
                response.body,
                ResponseBody::Image(ImageMessage { part: ImagePart::Begin { .. }, .. })
            );
            // The fifth stream begins only if an earlier one has timed out.
            assert!(has_begun || stream_id == 4, "stream {stream_id} of the {access} token");
            connections.push(connection);
        }
    }
}
