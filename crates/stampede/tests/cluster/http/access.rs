//! Tokens, and the protection of a loopback API from web pages.

use serde_json::json;
use stampede_protocol::handshake::AccessLevel;

use super::{HttpClient, STATUS, assert_error};
use crate::harness::TestCluster;

#[tokio::test]
async fn each_token_allows_its_level_only() {
    let cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    let anonymous = HttpClient::connect(&cluster, 0).await;
    let authorize = |token: &str| anonymous.with_header("authorization", format!("Bearer {token}"));
    let create_client = |access| authorize(&cluster.get_credentials().unwrap().get_token(access));
    for (http, expected_statuses) in [
        (anonymous.clone(), [200, 401, 401, 401, 401, 401, 401]),
        (authorize("wrong"), [200, 401, 401, 401, 401, 401, 401]),
        (create_client(AccessLevel::ReadOnly), [200, 200, 200, 200, 403, 403, 403]),
        (create_client(AccessLevel::ReadWrite), [200, 200, 200, 200, 200, 200, 403]),
        (create_client(AccessLevel::Admin), [200; 7]),
    ] {
        let responses = [
            http.wait_for_readiness().await,
            http.get("/metrics").await,
            http.get("/v1/cluster").await,
            http.execute(json!([{"op": "get", "table": "t", "key": "k"}])).await,
            http.execute(json!([{"op": "delete", "table": "t", "key": "k"}])).await,
            http.post(STATUS, json!({"idempotency_key": "a", "key_scope": ""})).await,
            http.post("/v1/partitions/0/migrate", json!({"to": cluster.get_servers()[1].id})).await,
        ];
        assert_eq!(responses.map(|(status, _)| status), expected_statuses);
    }
    for (path, item) in anonymous.description["paths"].as_object().unwrap() {
        let method = item.as_object().unwrap().keys().next().unwrap().to_uppercase();
        let (status, _) =
            anonymous.send(&method, &path.replace("{partition}", "0"), String::new()).await;
        assert_eq!(
            status == 401,
            !["/healthz", "/servingz", "/readyz", "/startupz"].contains(&&**path),
            "{path}"
        );
    }
}

#[tokio::test]
async fn foreign_pages_cannot_use_the_loopback_api() {
    let cluster = TestCluster::start().await;
    let http = HttpClient::connect(&cluster, 0).await;
    let insert = json!([{"op": "insert", "table": "t", "key": "k", "row": {}}]);
    let rebound =
        http.with_header("host", "shop.example:80").with_header("origin", "http://shop.example:80");
    for (foreign, expected_text) in [
        (http.with_header("origin", "https://shop.example"), "Origin"),
        (http.with_header("origin", "http://127.0.0.1:1"), "Origin"),
        (http.with_header("origin", "null"), "Origin"),
        (http.with_header("host", "127.0.0.1.shop.example"), "Host"),
        (rebound, "Host"),
    ] {
        assert_error(
            &foreign.execute(insert.clone()).await,
            (403, "permission_denied"),
            expected_text,
        );
        assert_eq!(foreign.get("/v1/cluster").await.0, 403);
    }
    let form = http.with_header("content-type", "text/plain").execute(insert.clone()).await;
    assert_error(&form, (415, "invalid_request"), "text/plain");

    let own = http.with_header("host", "localhost:7").with_header("origin", "http://localhost:7");
    own.with_header("content-type", "application/json; charset=utf-8").commit(insert).await;
}
