//! The gateway's choice of a cluster client for each request.

use serde_json::json;

use super::HttpClient;
use crate::harness::{TestCluster, wait_until};

#[tokio::test]
async fn read_does_not_use_the_cluster_client_of_an_earlier_write() {
    let cluster = TestCluster::start_with(|options| options.worker_count = 1).await;
    let client = HttpClient::connect(&cluster, 0).await;
    let write = json!({"op": "put", "table": "orders", "key": "1", "row": {}});
    let read = json!({"op": "get", "table": "orders", "key": "1"});
    // Each client of the gateway connects to its own server, which is its seed.
    for (operation, expected_count) in [(write, 1.0), (read, 2.0)] {
        client.commit(json!([operation])).await;
        wait_until(&format!("the server has {expected_count} clients"), async || {
            cluster.read_metric(0, "clients").await == expected_count
        })
        .await;
    }
}
