//! Transactions, idempotency keys and bad input.

use std::time::Instant;

use serde_json::{Value, json};

use super::{HttpClient, STATUS, TRANSACTIONS, assert_error};
use crate::harness::{TestCluster, create_increment};

fn create_checkout(order: &str) -> Value {
    json!([
        {"op": "update", "table": "stock", "key": "sku-7", "add": {"available": -1, "reserved": 1},
         "if": [{"field": "available", "gte": 1}]},
        {"op": "insert", "table": "orders", "key": "shopper", "sort_key": order, "row": {"sku": "sku-7"}},
        {"op": "delete", "table": "carts", "key": "shopper"},
        {"op": "get", "table": "stock", "key": "sku-7"},
    ])
}

#[tokio::test]
async fn checkout_commits_atomically_until_the_stock_is_sold() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 0).await;
    http.commit(json!([{"op": "put", "table": "stock", "key": "sku-7", "row": {"available": 1}}]))
        .await;
    let results = http.commit(create_checkout("1")).await;
    assert_eq!(results.as_array().unwrap()[..3], [json!({}), json!({}), json!({})]);
    assert_eq!(results[3]["row"], json!({"available": 0, "reserved": 1}));

    let sold_out = http.execute(create_checkout("2")).await;
    assert_error(&sold_out, (409, "condition_failed"), "\"available\" gte 1");
    assert_eq!(sold_out.1["error"]["operation_index"], 0);
    let get_order = json!([{"op": "get", "table": "orders", "key": "shopper", "sort_key": "2"}]);
    assert_eq!(http.commit(get_order).await, json!([{"row": null, "version": 0}]));

    let stock = http.commit(json!([{"op": "get", "table": "stock", "key": "sku-7"}])).await;
    let delete = json!([
        {"op": "delete", "table": "stock", "key": "sku-7", "if": [{"version": stock[0]["version"]}]},
    ]);
    http.commit(delete.clone()).await;
    assert_error(&http.execute(delete).await, (409, "condition_failed"), "version");
}

#[tokio::test]
async fn values_and_binary_keys_survive_and_scans_page() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 1).await;
    let row = json!({
        "null": null, "integers": [i64::MIN, i64::MAX], "float": 2.0, "text": "\u{0}é<b>",
        "bytes": {"$base64": "AP8="}, "nan": {"$float": "NaN"}, "escaped": {"$map": {"$float": 1}},
    });
    let sort_keys = [json!(""), json!("a"), json!("b"), json!({"$base64": "/w=="})];
    let key = json!({"$base64": "gA=="});
    let create_put =
        |sort_key| json!({"op": "put", "table": "t", "key": key, "sort_key": sort_key, "row": row});
    http.commit(sort_keys.iter().map(create_put).collect()).await;
    for reverse in [false, true] {
        let mut scan =
            json!({"op": "scan", "table": "t", "key": key, "limit": 1, "reverse": reverse});
        for index in 0..sort_keys.len() {
            let page = http.commit(json!([scan])).await[0].take();
            let expected = &sort_keys[if reverse { sort_keys.len() - 1 - index } else { index }];
            assert_eq!((&page["rows"][0]["sort_key"], &page["rows"][0]["row"]), (expected, &row));
            assert_eq!(page.get("cursor").is_some(), index + 1 < sort_keys.len());
            scan["cursor"] = page["cursor"].clone();
        }
    }
}

/// Asserts `expected_status`, and that the covered period is the age of a cluster that was created after
/// `started_at`.
#[track_caller]
fn assert_key_status(response: &Value, expected_status: &str, started_at: Instant) {
    assert_eq!(response["status"], expected_status);
    let period_ms = u128::from(response["retention_ms"].as_u64().unwrap());
    assert!((1..=started_at.elapsed().as_millis()).contains(&period_ms), "{response}");
}

#[tokio::test]
async fn keys_and_ids_settle_on_any_server() {
    let (started_at, cluster) = (Instant::now(), TestCluster::start().await);
    let (first, second) =
        (HttpClient::connect(&cluster, 0).await, HttpClient::connect(&cluster, 2).await);
    let create_request = |key: &str, delta: i64| {
        let add = json!({"op": "update", "table": "t", "key": "k", "add": {"count": delta}});
        json!({"idempotency_key": key, "operations": [add]})
    };
    assert_eq!(first.post(TRANSACTIONS, create_request("a", 1)).await.0, 200);
    let replay = json!({"status": "committed", "results": [{}], "replayed": true});
    assert_eq!(second.post(TRANSACTIONS, create_request("a", 1)).await, (200, replay));
    let reused = second.post(TRANSACTIONS, create_request("a", 2)).await;
    assert_error(&reused, (422, "already_committed"), "different operations");
    let committed = (200, json!({"status": "committed"}));
    assert_eq!(second.post(STATUS, json!({"idempotency_key": "a"})).await, committed);

    let unscoped = second.post(STATUS, json!({"idempotency_key": "b", "age_ms": 5})).await;
    assert_eq!((unscoped.0, &unscoped.1["status"]), (400, &json!("unknown")));
    let (_, aborted) =
        second.post(STATUS, json!({"idempotency_key": "b", "key_scope": "", "age_ms": 5})).await;
    assert_key_status(&aborted, "aborted", started_at);
    assert_error(&first.post(TRANSACTIONS, create_request("b", 1)).await, (409, "cancelled"), "");
    let expired = first
        .post(STATUS, json!({"idempotency_key": "c", "key_scope": "", "age_ms": 90_000_000}))
        .await;
    assert_key_status(&expired.1, "expired", started_at);
    let results = first.commit(json!([{"op": "get", "table": "t", "key": "k"}])).await;
    assert_eq!(results[0]["row"], json!({"count": 1}));

    let commit = cluster.connect().await.execute(&create_increment("k")).await.unwrap();
    let id = commit.transaction_id.unwrap().to_string();
    assert_eq!(first.post(STATUS, json!({"transaction_id": id})).await, committed);
}

#[tokio::test]
async fn request_can_have_labels_and_key_options() {
    let (started_at, cluster) = (Instant::now(), TestCluster::start().await);
    let http = HttpClient::connect(&cluster, 0).await;
    let insert =
        json!({"op": "insert", "table": "t", "key": "ada", "row": {}, "label": "duplicate"});
    let create_request = |scope: &str| json!({"idempotency_key": "a", "key_scope": scope, "key_retention_ms": 600_000, "operations": [insert]});
    assert_eq!(http.post(TRANSACTIONS, create_request("ada")).await.0, 200);
    assert_eq!(http.post(TRANSACTIONS, create_request("ada")).await.1["replayed"], true);
    assert_eq!(
        http.post(TRANSACTIONS, create_request("bob")).await.1["error"]["label"],
        "duplicate"
    );
    let create_query = |scope: &str| json!({"idempotency_key": "a", "key_scope": scope, "key_retention_ms": 600_000});
    assert_eq!(http.post(STATUS, create_query("ada")).await.1, json!({"status": "committed"}));
    assert_key_status(&http.post(STATUS, create_query("eve")).await.1, "expired", started_at);
}

#[tokio::test]
async fn lost_quorum_never_looks_like_an_outcome() {
    let mut cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 0).await;
    let get = json!([{"op": "get", "table": "t", "key": "k"}]);
    http.commit(get.clone()).await;
    cluster.kill_server(1);
    cluster.kill_server(2);
    let (status, body) =
        http.post(TRANSACTIONS, json!({"timeout_ms": 200, "operations": get})).await;
    assert_eq!((status, &body["error"]["retryable"]), (503, &json!(true)), "{body}");
    let query = http.post(STATUS, json!({"idempotency_key": "a", "timeout_ms": 200})).await;
    assert_error(&query, (504, "outcome_unknown"), "");
}

#[tokio::test]
async fn failed_status_query_reports_an_unknown_outcome() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 0).await;
    let mistyped_path = format!("{STATUS}/");
    for (method, path, body, expected_code, expected_text) in [
        ("POST", STATUS, json!({}), 400, "exactly one of"),
        ("POST", STATUS, json!({"transaction_id": "7"}), 400, "\"7\""),
        ("POST", STATUS, json!({"idempotency_key": ""}), 400, "0 bytes"),
        ("PUT", STATUS, json!({}), 405, "does not take PUT"),
        ("POST", &mistyped_path, json!({}), 404, "no endpoint"),
    ] {
        let (code, response) = http.send(method, path, body.to_string()).await;
        assert_eq!((code, &response["status"]), (expected_code, &json!("unknown")), "{response}");
        let error = &response["error"];
        assert_eq!(
            (&error["code"], &error["retryable"]),
            (&json!("invalid_request"), &json!(false))
        );
        assert!(error["message"].as_str().unwrap().contains(expected_text), "{response}");
    }
}

#[tokio::test]
async fn bad_input_is_named_and_changes_nothing() {
    const INVALID: (u16, &str) = (400, "invalid_request");
    const EXCEEDED: (u16, &str) = (413, "limit_exceeded");
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 0).await;
    let row = json!({"count": i64::MAX, "name": "boots", "pad": "x".repeat(1_000_000)});
    http.commit(json!([{"op": "put", "table": "t", "key": "k", "row": row}])).await;

    let marker = json!({"op": "put", "table": "t", "key": "marker", "row": {}});
    let long_text = "x".repeat(1 << 20);
    for (mut operation, expected, expected_text) in [
        (json!({"op": "update", "add": {"count": 1}}), INVALID, "overflows"),
        (json!({"op": "update", "add": {"name": 1}}), INVALID, "\"name\", whose type is string"),
        (json!({"op": "update", "add": {"count": u64::MAX}}), INVALID, "operations[1].add.count"),
        (json!({"op": "update", "set": {"more": long_text[..99_999]}}), EXCEEDED, "1048576"),
        (json!({"op": "put", "row": {"text": long_text}}), EXCEEDED, "1048576"),
        (json!({"op": "get", "sort_key": long_text[..1025]}), EXCEEDED, "sort_key of 1025 bytes"),
        (json!({"op": "get", "colour": 1}), INVALID, "colour"),
    ] {
        (operation["table"], operation["key"]) = (json!("t"), json!("k"));
        let response = http.execute(json!([marker, operation])).await;
        assert_error(&response, expected, expected_text);
        assert_eq!(response.1["error"]["operation_index"], 1);
    }
    let get = json!({"op": "get", "table": "t", "key": "k"});
    let reserved = json!([{"op": "get", "table": "$keys", "key": "k"}]);
    for (path, body, expected, expected_text) in [
        (TRANSACTIONS, "{\"operations\": [".to_owned(), INVALID, "invalid JSON"),
        (TRANSACTIONS, String::new(), INVALID, "invalid JSON"),
        (TRANSACTIONS, json!({"operations": []}).to_string(), INVALID, "operations is empty"),
        (TRANSACTIONS, json!({"operations": [marker]}).to_string(), INVALID, "idempotency_key"),
        (TRANSACTIONS, json!({"operations": reserved}).to_string(), INVALID, "reserved"),
        (TRANSACTIONS, json!({"operations": vec![&get; 4097]}).to_string(), EXCEEDED, "4096"),
        (TRANSACTIONS, json!({"operations": vec![&get; 9]}).to_string(), EXCEEDED, "8388608"),
        (TRANSACTIONS, " ".repeat(33 << 20), EXCEEDED, "body of 34603008 bytes"),
        ("/v1/transaction", "{}".to_owned(), (404, INVALID.1), "no endpoint"),
        ("/v1/cluster", "{}".to_owned(), (405, INVALID.1), "does not take POST"),
    ] {
        assert_error(&http.send("POST", path, body).await, expected, expected_text);
    }
    let results = http.commit(json!([get, {"op": "get", "table": "t", "key": "marker"}])).await;
    assert!(results[0]["row"] == row && results[1]["row"].is_null());
}
