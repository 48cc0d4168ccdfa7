//! The `consistency` of a request.

use serde_json::json;

use super::{HttpClient, TRANSACTIONS, assert_error};
use crate::harness::TestCluster;

#[tokio::test]
async fn consistency_selects_a_read_level() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 0).await;
    let keys = ["a", "b", "c", "d"];
    let writes =
        json!(keys.map(|key| json!({"op": "put", "table": "t", "key": key, "row": {"n": 1}})));
    let reads = json!(keys.map(|key| json!({"op": "get", "table": "t", "key": key})));
    let post_request = async |level, operations| {
        let body = json!({"consistency": level, "idempotency_key": "k", "timeout_ms": 30_000, "operations": operations});
        http.post(TRANSACTIONS, body).await
    };
    assert_error(&post_request("snapshot", &writes).await, (400, "invalid_request"), "read-only");
    assert_error(
        &post_request("weak", &reads).await,
        (400, "invalid_request"),
        "`strict`, `snapshot`, `stale`",
    );
    assert_eq!(post_request("strict", &writes).await.0, 200);
    for level in ["strict", "snapshot"] {
        let (_, body) = post_request(level, &reads).await;
        assert!((0..keys.len()).all(|index| body["results"][index]["row"]["n"] == 1), "{body}");
    }
    let (status, body) = post_request("stale", &reads).await;
    let is_atomic =
        (1..keys.len()).all(|index| body["results"][index]["row"] == body["results"][0]["row"]);
    assert!(status == 200 && is_atomic, "{body}");
    assert_eq!(
        http.description["components"]["schemas"]["Consistency"]["enum"],
        json!(["strict", "snapshot", "stale"])
    );
}
