//! A write that a proxy forwards only after later writes.

use std::time::Duration;

use serde_json::{Value, json};
use stampede_client::IdempotencyKey;

use super::{HttpClient, STATUS, TRANSACTIONS};
use crate::harness::{TestCluster, assert_command_fails, wait_until};

fn create_put(key: &Value, count: u32) -> Value {
    json!({"idempotency_key": key, "key_retention_ms": 1000, "operations": [
        {"op": "put", "table": "carts", "key": "ada", "row": {"lamp": count}},
    ]})
}

async fn read_cart(http: &HttpClient) -> Value {
    http.commit(json!([{"op": "get", "table": "carts", "key": "ada"}])).await[0]["row"].take()
}

async fn generate_key(http: &HttpClient) -> Value {
    let (status, body) = http.post("/v1/keys", json!({"scope": "ada"})).await;
    assert_eq!(status, 200, "{body}");
    body
}

#[tokio::test]
async fn copy_of_a_write_that_arrives_after_the_retention_overwrites_nothing() {
    let flag = "--key-retention-ms=4000".to_owned();
    let cluster = TestCluster::start_with(|options| options.server_arguments.push(flag)).await;
    let http = HttpClient::connect(&cluster, 0).await;
    let generated_key = generate_key(&http).await["idempotency_key"].take();
    let uuid = json!(IdempotencyKey::generate_name());
    for (key, count) in
        [(&uuid, 1), (&generated_key, 1), (&json!(IdempotencyKey::generate_name()), 2)]
    {
        assert_eq!(http.post(TRANSACTIONS, create_put(key, count)).await.0, 200);
    }
    wait_until("the UUID has expired", async || {
        let (status, body) = http.post(TRANSACTIONS, create_put(&uuid, 1)).await;
        status == 410 && body["status"] == "expired" && body["error"]["code"] == "key_expired"
    })
    .await;
    let mut late_put = create_put(&uuid, 1);
    late_put["deadline_unix_ms"] = json!(1);
    let arguments = ["transact", &late_put.to_string(), "--cluster", &cluster.get_addresses()[0]];
    assert_command_fails(&arguments, "key_expired").await;
    assert_eq!(http.post(TRANSACTIONS, late_put).await.1["error"]["code"], "key_expired");
    assert_eq!(http.post(TRANSACTIONS, create_put(&generated_key, 1)).await.1["replayed"], true);
    for (key, expected) in [(uuid, "expired"), (generated_key, "committed")] {
        assert_eq!(
            http.post(STATUS, json!({"idempotency_key": key, "key_scope": ""})).await.1,
            json!({"status": expected})
        );
    }
    assert_eq!(read_cart(&http).await, json!({"lamp": 2}));
}

#[tokio::test]
async fn write_is_refused_after_its_deadline_and_its_key_stays_open() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 0).await;
    let key = generate_key(&http).await;
    let (mut put, unix_ms) =
        (create_put(&key["idempotency_key"], 1), key["unix_ms"].as_u64().unwrap());
    put["deadline_unix_ms"] = json!(unix_ms + 50);
    tokio::time::sleep(Duration::from_millis(60)).await;
    let (status, body) = http.post(TRANSACTIONS, put.clone()).await;
    assert_eq!((status, &body["error"]["code"]), (503, &json!("timeout")), "{body}");
    assert_eq!(read_cart(&http).await, Value::Null);
    put["deadline_unix_ms"] = json!(u64::MAX);
    assert_eq!(http.post(TRANSACTIONS, put.clone()).await.0, 200);
    put["deadline_unix_ms"] = json!(unix_ms + 50);
    let (status, body) = http.post(TRANSACTIONS, put).await;
    assert_eq!((status, &body["replayed"]), (200, &json!(true)), "{body}");
}

#[tokio::test]
async fn retention_of_zero_is_invalid() {
    let cluster = TestCluster::start().await;
    let operations = json!([{"op": "delete", "table": "t", "key": "k"}]);
    let body = json!({"idempotency_key": "a", "key_retention_ms": 0, "operations": operations});
    assert_eq!(HttpClient::connect(&cluster, 0).await.post(TRANSACTIONS, body).await.0, 400);
}
