//! Table scans and change feeds.

use serde_json::{Value, json};

use super::HttpClient;
use crate::harness::{TestCluster, run_on_cluster};

const SCAN: &str = "/v1/tables/scan";
const FEED: &str = "/v1/feeds/read";

#[tokio::test]
async fn rows_are_read_from_a_table_and_from_its_feed() {
    let cluster = TestCluster::start().await;
    let client = HttpClient::connect(&cluster, 0).await;
    run_on_cluster(&cluster, &["feed", "create", "fulfilment", "--table", "orders"]).await;
    for total in 0..10 {
        client.commit(json!([{"op": "put", "table": "orders", "key": total.to_string(), "row": {"total": total}}])).await;
    }
    let mut totals = Vec::new();
    for segment in 0..2 {
        let mut request = json!({"table": "orders", "if": [{"field": "total", "gte": 7}], "segment": segment, "segment_count": 2});
        loop {
            let (status, page) = client.post(SCAN, request.clone()).await;
            assert_eq!(status, 200, "{page}");
            totals.extend(
                page["rows"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .map(|row| row["row"]["total"].as_i64().unwrap()),
            );
            let Some(cursor) = page.get("cursor") else { break };
            request["cursor"] = cursor.clone();
        }
    }
    totals.sort_unstable();
    assert_eq!(totals, [7, 8, 9]);

    let (_, page) = client.post(FEED, json!({"feed": "fulfilment"})).await;
    assert_eq!(page["changes"].as_array().unwrap().len(), 10, "{page}");
    let (_, page) =
        client.post(FEED, json!({"feed": "fulfilment", "cursor": page["cursor"]})).await;
    assert_eq!(page["changes"], json!([]));

    let invalid_requests: [(_, Value); _] = [
        (SCAN, json!({"table": ""})),
        (SCAN, json!({"table": "orders", "segment": 1})),
        (SCAN, json!({"table": "orders", "cursor": "other"})),
        (FEED, json!({"feed": "absent"})),
        (FEED, json!({"feed": "fulfilment", "segment_count": 0})),
    ];
    for (path, request) in invalid_requests {
        assert_eq!(client.post(path, request.clone()).await.0, 400, "{request}");
    }
}

#[tokio::test]
async fn idle_consumers_take_none_of_the_memory_budget() {
    let cluster = TestCluster::start_with(|options| {
        options.server_arguments.push("--memory-limit=512MiB".into())
    })
    .await;
    run_on_cluster(&cluster, &["feed", "create", "fulfilment", "--table", "orders"]).await;
    let mut consumers = tokio::task::JoinSet::new();
    for segment in 0..16 {
        let client = HttpClient::connect(&cluster, 0).await;
        consumers.spawn(async move {
            let mut request =
                json!({"feed": "fulfilment", "segment": segment, "segment_count": 16});
            for _ in 0..6 {
                let (status, page) = client.post(FEED, request.clone()).await;
                assert_eq!(status, 200, "{page}");
                request["cursor"] = page["cursor"].clone();
            }
        });
    }
    consumers.join_all().await;
}
