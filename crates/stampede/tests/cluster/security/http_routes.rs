//! Which principals each HTTP endpoint admits.

use std::collections::BTreeSet;
use std::fs;

use serde_json::{Value, json};
use stampede_client::Transaction;
use stampede_credentials::PRINCIPALS_FILE;

use super::reload::reload_servers;
use super::start_secure_cluster;
use crate::harness::TestCluster;
use crate::http::HttpClient;

/// The name of each principal, and its only grant.
const GRANTS: [(&str, &str); 10] = [
    ("none", ""),
    ("other", r#"tables.other = ["read", "write"]"#),
    ("read", r#"tables.t = ["read"]"#),
    ("write", r#"tables.t = ["write"]"#),
    ("feed", r#"feeds = ["f"]"#),
    ("metrics", r#"capabilities = ["metrics"]"#),
    ("status", r#"capabilities = ["status"]"#),
    ("import", r#"capabilities = ["import"]"#),
    ("backup", r#"capabilities = ["backup"]"#),
    ("operator", r#"capabilities = ["admin"]"#),
];

async fn start_cluster() -> TestCluster {
    let mut cluster = start_secure_cluster().await;
    let sections = GRANTS
        .map(|(name, grant)| format!("[{name}]\ntokens = [\"RANDOM-TOKEN-OF-{name}\"]\n{grant}\n"));
    let path = cluster.get_options().get_credentials_directory().join(PRINCIPALS_FILE);
    fs::write(path, sections.concat()).unwrap();
    reload_servers(&mut cluster, "credentials reloaded").await;
    cluster
}

fn authorize_as(http: &HttpClient, name: &str) -> HttpClient {
    http.with_header("authorization", format!("Bearer RANDOM-TOKEN-OF-{name}"))
}

#[tokio::test]
async fn each_endpoint_admits_only_its_principals() {
    let cluster = start_cluster().await;
    let http = HttpClient::connect(&cluster, 0).await;
    let everyone = GRANTS.map(|(name, _)| name).join(" ");
    let (get, delete) = (
        json!({"operations": [{"op": "get", "table": "t", "key": "k"}]}),
        json!({"idempotency_key": "a", "operations": [{"op": "delete", "table": "t", "key": "k"}]}),
    );
    // The path, the body of a `POST`, and the principals that are not denied.
    let decisions = [
        ("/healthz", Value::Null, &*everyone),
        ("/servingz", Value::Null, &everyone),
        ("/readyz", Value::Null, &everyone),
        ("/startupz", Value::Null, &everyone),
        ("/metrics", Value::Null, "metrics operator"),
        ("/v1/cluster", Value::Null, "status operator"),
        ("/v1/latency", Value::Null, "status operator"),
        ("/v1/upgrade", Value::Null, "status operator"),
        ("/v1/locate?key=k", Value::Null, &everyone),
        ("/v1/keys", json!({}), &everyone),
        ("/v1/transactions", get, "read operator"),
        ("/v1/transactions", delete, "write operator"),
        (
            "/v1/transactions/status",
            json!({"idempotency_key": "b", "key_scope": ""}),
            "other write operator",
        ),
        ("/v1/tables/scan", json!({"table": "t"}), "read operator"),
        ("/v1/feeds/read", json!({"feed": "f"}), "feed operator"),
        ("/v1/feeds/resume", json!({"feed": "f"}), "feed operator"),
        ("/v1/partitions/{partition}/migrate", json!({"to": 1}), "operator"),
        ("/v1/upgrade/finalize", json!({}), "operator"),
    ];
    let decided_routes = BTreeSet::from_iter(decisions.iter().map(|(path, body, _)| {
        (path.split('?').next().unwrap(), if body.is_null() { "get" } else { "post" })
    }));
    let description = http.get("/openapi.json").await.1;
    let routes = description["paths"].as_object().unwrap().iter().flat_map(|(path, methods)| {
        methods.as_object().unwrap().keys().map(|method| (path.as_str(), method.as_str()))
    });
    assert_eq!(decided_routes, BTreeSet::from_iter(routes));
    for (path, body, expected_names) in &decisions {
        let (path, mut names) = (path.replace("{partition}", "0"), Vec::new());
        for (name, _) in GRANTS {
            let http = authorize_as(&http, name);
            let (status, _) = match body {
                Value::Null => http.get(&path).await,
                body => http.post(&path, body.clone()).await,
            };
            names.extend((status != 403).then_some(name));
        }
        assert_eq!(names.join(" "), *expected_names, "{path} {body}");
    }
}

#[tokio::test]
async fn status_of_an_id_names_its_row_only_to_a_reader_of_all_tables() {
    let (cluster, mut deletion) = (start_cluster().await, Transaction::new());
    deletion.delete(("t", "ada@example.com")).if_exists(true);
    let failure = cluster.connect().await.execute(&deletion).await.unwrap_err();
    let http = HttpClient::connect(&cluster, 0).await;
    for (name, is_visible) in [("other", false), ("operator", true)] {
        let query = json!({"transaction_id": failure.transaction_id.unwrap().to_string()});
        let (_, body) = authorize_as(&http, name).post("/v1/transactions/status", query).await;
        assert_eq!(body["error"]["code"], "condition_failed");
        assert_eq!(body.to_string().contains("ada@example.com"), is_visible, "{body}");
    }
}
