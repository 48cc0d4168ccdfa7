//! The principals of the manual's example, on both ports.

use std::fs;

use serde_json::{Value, json};
use stampede_client::{
    Client, ClientOptions, ErrorCode, Failure, IdempotencyKey, Row, Transaction, TransactionOptions,
};
use stampede_credentials::PRINCIPALS_FILE;
use stampede_protocol::handshake::AccessLevel;

use super::reload::reload_servers;
use super::start_secure_cluster;
use crate::harness::{TestCluster, run_command, wait_until};
use crate::http::HttpClient;

const MANUAL: &str = include_str!("../../../../../docs/principals.md");

/// Returns the manual's file, in which the token of each principal is [`get_token`].
fn create_principals_file() -> String {
    let (_, example) = MANUAL.split_once("```toml").unwrap();
    example.split_once("```").unwrap().0.to_owned()
}

fn get_token(cluster: &TestCluster, principal: &str) -> String {
    match principal {
        "admin" => cluster.get_credentials().unwrap().get_token(AccessLevel::Admin),
        "read-write" => cluster.get_credentials().unwrap().get_token(AccessLevel::ReadWrite),
        _ => format!("RANDOM-TOKEN-OF-{}", principal.to_uppercase()),
    }
}

async fn start_cluster() -> TestCluster {
    let mut cluster = start_secure_cluster().await;
    let path = cluster.get_options().get_credentials_directory().join(PRINCIPALS_FILE);
    fs::write(path, create_principals_file()).unwrap();
    reload_servers(&mut cluster, "credentials reloaded").await;
    let row = r#"{"available": 9, "price": 7777}"#;
    run_as(&cluster, "admin", &["put", "stock", "boots", row]).await.unwrap();
    cluster
}

/// Runs a command with the token of `principal`, and returns both of its outputs.
async fn run_as(
    cluster: &TestCluster,
    principal: &str,
    arguments: &[&str],
) -> Result<String, String> {
    let directory = cluster.get_options().get_credentials_directory();
    let token_file = directory.join(principal);
    fs::write(&token_file, get_token(cluster, principal)).unwrap();
    let options = [
        format!("--cluster={}", cluster.get_addresses().join(",")),
        format!("--ca-file={}", directory.join("ca.pem").display()),
        format!("--token-file={}", token_file.display()),
    ];
    let output = run_command(&[arguments, &options.each_ref().map(String::as_str)].concat()).await;
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(text) } else { Err(text) }
}

async fn connect_http(cluster: &TestCluster, principal: &str) -> HttpClient {
    let authorization = format!("Bearer {}", get_token(cluster, principal));
    HttpClient::connect(cluster, 0).await.with_header("authorization", authorization)
}

async fn connect_client(cluster: &TestCluster, principal: &str) -> Client {
    let (token, options) =
        (get_token(cluster, principal), cluster.create_client_options(AccessLevel::Admin));
    Client::connect(ClientOptions { token, ..options }).await.unwrap()
}

#[tokio::test]
async fn each_principal_has_only_its_permissions() {
    let cluster = start_cluster().await;
    let directory = tempfile::tempdir().unwrap();
    let output = format!("--output={}", directory.path().join("backup").display());
    let create_request = |key: &str, field: &str| {
        json!({"idempotency_key": key, "operations": [
            {"op": "update", "table": "stock", "key": "boots", "add": {field: -1},
             "if": [{"field": "available", "gte": 1}]},
            {"op": "insert", "table": "orders", "key": key, "row": {}},
            {"op": "delete", "table": "carts", "key": "ann"}]})
    };
    let [checkout, discount] =
        ["available", "price"].map(|field| create_request(field, field).to_string());
    let principals =
        ["storefront", "warehouse", "prometheus", "on-call", "nightly-backup", "admin"];
    for (arguments, permitted) in [
        (&["feed", "create", "orders", "--table=orders"][..], "admin"),
        (&["transact", &checkout], "storefront"),
        (&["transact", &discount], "admin"),
        (&["get", "orders", "available"], "warehouse"),
        (&["export", "--table=orders"], "warehouse nightly-backup"),
        (&["backup", &output, "--overwrite"], "nightly-backup"),
        (&["feed", "list"], "on-call"),
        (&["upgrade", "status"], "on-call"),
    ] {
        for principal in principals {
            let result = run_as(&cluster, principal, arguments).await;
            let is_refused = result.as_ref().is_err_and(|text| text.contains(" lacks "));
            let is_permitted = principal == "admin" || permitted.contains(principal);
            assert!(
                if is_permitted { result.is_ok() } else { is_refused },
                "{principal} {arguments:?}: {result:?}"
            );
        }
    }
    for principal in principals {
        let http = connect_http(&cluster, principal).await;
        for ((status, body), permitted) in [
            (http.post("/v1/transactions", create_request("a", "available")).await, "storefront"),
            (http.post("/v1/transactions", create_request("b", "price")).await, "admin"),
            (http.post("/v1/tables/scan", json!({"table": "orders"})).await, "warehouse"),
            (http.post("/v1/feeds/read", json!({"feed": "orders"})).await, "warehouse"),
            (http.post("/v1/feeds/resume", json!({"feed": "orders"})).await, "warehouse"),
            (http.post("/v1/upgrade/finalize", json!({})).await, "admin"),
            (http.get("/metrics").await, "prometheus"),
            (http.get("/v1/cluster").await, "on-call"),
            (http.get("/v1/latency").await, "on-call"),
        ] {
            let expected = if [permitted, "admin"].contains(&principal) { 200 } else { 403 };
            assert_eq!(status, expected, "{principal}, instead of {permitted}: {body}");
        }
    }
    let logs = cluster
        .get_servers()
        .iter()
        .map(|server| fs::read_to_string(server.get_log_path()).unwrap());
    let logs = String::from_iter(logs);
    assert!(logs.contains(r#"permission denied: the action add for field "price" on table "stock" principal="storefront""#), "{logs}");
    assert!(
        logs.contains(r#"administrative command: feed create "orders" principal="admin""#),
        "{logs}"
    );
    assert!(!logs.contains("RANDOM-TOKEN"));
}

#[tokio::test]
async fn rows_under_an_idempotency_key_need_read_on_their_table() {
    let cluster = start_cluster().await;
    let decrement =
        json!({"op": "update", "table": "stock", "key": "boots", "add": {"available": -1}});
    let failure = json!({"op": "check", "table": "stock", "key": "boots", "if": [{"exists": false}], "return_on_failure": true});
    let get = json!({"op": "get", "table": "stock", "key": "boots"});
    for (key, operation) in [("retained", get), ("returned", failure)] {
        let request = json!({"idempotency_key": key, "retain_results": true, "operations": [operation, decrement]});
        for _ in 0..2 {
            let result =
                run_as(&cluster, "storefront", &["transact", "--json", &request.to_string()]).await;
            assert!(format!("{result:?}").contains("7777"), "{result:?}");
        }
        // The client reads the key's row to learn why its own request has failed.
        let request = json!({"idempotency_key": key, "operations": [{"op": "put", "table": "shipments", "key": "a", "row": {}}]});
        let text =
            run_as(&cluster, "warehouse", &["transact", &request.to_string()]).await.unwrap_err();
        assert!(text.contains("lacks the action read on table"), "{text}");
    }
    for (principal, has_row) in [("admin", true), ("warehouse", false)] {
        let query = json!({"idempotency_key": "returned", "key_scope": "", "age_ms": 0});
        let (_, body) =
            connect_http(&cluster, principal).await.post("/v1/transactions/status", query).await;
        let arguments = [
            "transaction-status",
            "--json",
            "--idempotency-key=returned",
            "--key-scope=",
            "--age-ms=0",
        ];
        let result = run_as(&cluster, principal, &arguments).await;
        for text in [body.to_string(), format!("{result:?}")] {
            assert!(
                text.contains("aborted") && text.contains("7777") == has_row,
                "{principal}: {text}"
            );
        }
    }
}

#[tokio::test]
async fn the_returned_row_of_an_interactive_transaction_needs_read_on_its_table() {
    let cluster = start_cluster().await;
    let options = TransactionOptions::default().with_idempotency_key(IdempotencyKey::new("key"));
    let storefront = connect_client(&cluster, "storefront").await;
    for _ in 0..2 {
        let result = storefront.transact_with(options.clone(), async |transaction| {
            transaction.write(|writes| {
                writes.check(("stock", "boots")).if_exists(false).return_on_failure();
            })?;
            Ok::<_, Failure>(())
        });
        assert!(result.await.unwrap_err().error.rows.is_some());
    }
    let warehouse = connect_client(&cluster, "warehouse").await;
    let result = warehouse.transact_with(options, async |_| Ok::<_, Failure>(())).await;
    let error = result.unwrap_err().error;
    assert!(error.code == ErrorCode::PermissionDenied && error.rows.is_none(), "{error:?}");
}

#[tokio::test]
async fn status_hides_keys_and_a_changed_file_applies_to_open_connections() {
    let cluster = start_cluster().await;
    let (storefront, on_call) =
        (connect_client(&cluster, "storefront").await, connect_client(&cluster, "on-call").await);
    let http = connect_http(&cluster, "on-call").await;
    let mut read = Transaction::new();
    read.get(("stock", "boots"));
    wait_until("both ports list the hot row", async || {
        futures_util::future::join_all((0..2000).map(|_| storefront.execute(&read))).await;
        let status = on_call.get_cluster_status().await.map_or(Value::Null, |status| json!(status));
        let statuses = [status, http.get("/v1/cluster").await.1];
        assert!(statuses.iter().all(|status| !status.to_string().contains("boots")));
        statuses.iter().all(|status| status["hot_rows"][0]["row"]["key"] == "(hidden)")
    })
    .await;

    let path = cluster.get_options().get_credentials_directory().join(PRINCIPALS_FILE);
    fs::write(path, create_principals_file().replace("tables.stock", "tables.other")).unwrap();
    wait_until("the read is refused without a signal", async || {
        storefront
            .execute(&read)
            .await
            .is_err_and(|failure| failure.error.code == ErrorCode::PermissionDenied)
    })
    .await;
}

#[tokio::test]
async fn import_that_is_denied_keeps_the_stored_holds() {
    let mut cluster = start_cluster().await;
    let directory = cluster.get_options().get_credentials_directory();
    let token = get_token(&cluster, "importer");
    let importer = format!("[importer]\ntokens = ['{token}']\ntables.holds = ['read', 'write']\n");
    fs::write(directory.join(PRINCIPALS_FILE), importer).unwrap();
    reload_servers(&mut cluster, "credentials reloaded").await;
    let update = json!({"op": "update", "table": "stock", "key": "boots", "add": {"available": 1}});
    let hold = json!({"table": "holds", "key": "boots", "row": {}, "ttl_ms": 600_000, "on_expire": [update]});
    let path = directory.join("holds.jsonl");
    fs::write(&path, hold.to_string()).unwrap();
    let import = ["import", path.to_str().unwrap(), "--keep-keys"];
    run_as(&cluster, "admin", &import).await.unwrap();
    wait_until("the import is denied", async || {
        run_as(&cluster, "importer", &import).await.unwrap_err().contains("permission_denied")
    })
    .await;
    assert_eq!(run_as(&cluster, "admin", &["get", "holds", "boots"]).await.unwrap(), "{}\n");
}

#[tokio::test]
async fn principal_that_only_deletes_cannot_keep_a_key_for_years_over_http() {
    let mut cluster = start_secure_cluster().await;
    let path = cluster.get_options().get_credentials_directory().join(PRINCIPALS_FILE);
    let token = get_token(&cluster, "cleaner");
    fs::write(path, format!("[cleaner]\ntokens = [{token:?}]\ntables.carts = ['delete']")).unwrap();
    reload_servers(&mut cluster, "credentials reloaded").await;
    let http = connect_http(&cluster, "cleaner").await;
    for (day_count, expected) in [(8_u64, 403), (7, 200)] {
        let mut body = json!({"idempotency_key": "a", "key_scope": "", "key_retention_ms": day_count * 86_400_000});
        let query = body.clone();
        body["operations"] = json!([{"op": "delete", "table": "carts", "key": "ann"}]);
        assert_eq!(http.post("/v1/transactions", body).await.0, expected);
        assert_eq!(http.post("/v1/transactions/status", query).await.0, expected);
    }
}

#[tokio::test]
async fn import_of_holds_needs_no_read() {
    let mut cluster = start_cluster().await;
    let directory = cluster.get_options().get_credentials_directory();
    let token = get_token(&cluster, "importer");
    let tables = "tables.holds = ['write']\ntables.stock = ['write']";
    let importer = format!("[importer]\ntokens = ['{token}']\n{tables}\n");
    fs::write(directory.join(PRINCIPALS_FILE), importer).unwrap();
    reload_servers(&mut cluster, "credentials reloaded").await;
    let update = json!({"op": "update", "table": "stock", "key": "boots", "add": {"available": 1}});
    let hold =
        json!({"table": "holds", "key": "boots", "row": {}, "ttl_ms": 1, "on_expire": [update]});
    let path = directory.join("holds.jsonl");
    fs::write(&path, hold.to_string()).unwrap();
    let import = ["import", path.to_str().unwrap(), "--keep-keys"];
    wait_until("the import succeeds", async || run_as(&cluster, "importer", &import).await.is_ok())
        .await;
}

#[tokio::test]
async fn export_is_imported_beside_other_rows_without_the_admin_token() {
    let cluster = start_cluster().await;
    run_as(&cluster, "admin", &["put", "stock", "boots", "{}"]).await.unwrap();
    let path = cluster.get_options().get_credentials_directory().join("rows.jsonl");
    fs::write(&path, r#"{"table":"stock","key":"lamp","sort_key":"","row":{}}"#).unwrap();
    let import = ["import", path.to_str().unwrap()];
    let output = run_as(&cluster, "read-write", &import).await.unwrap();
    assert!(output.contains("imported 1 rows") && output.contains("retire-source"), "{output}");
}

#[tokio::test]
async fn only_an_administrator_imports_an_oversized_row_and_only_from_an_export() {
    let cluster = start_cluster().await;
    let path = cluster.get_options().get_credentials_directory().join("rows.jsonl");
    let import = ["import", path.to_str().unwrap(), "--keep-keys"];
    let row = json!({"text": "x".repeat(1700 << 10)});
    fs::write(&path, json!({"table": "pages", "key": "a", "row": row}).to_string()).unwrap();
    assert!(run_as(&cluster, "admin", &import).await.unwrap_err().contains("line 1: row of"));

    let update = json!({"op": "update", "table": "stock", "key": "b", "add": {"available": 1}});
    let expiry = format!(r#","ttl_ms":600000,"on_expire":[{update}]"#);
    let lines =
        [("stock", "b", &json!({}), ""), ("pages", "a", &row, ""), ("pages", "b", &row, &expiry)];
    let export = lines.map(|(table, key, row, expiry)| {
        format!(r#"{{"table":"{table}","key":"{key}","sort_key":"","row":{row}{expiry}}}"#)
    });
    fs::write(&path, export.join("\n")).unwrap();
    let merge = [&import[..], &["--merge"]].concat();
    assert!(run_as(&cluster, "admin", &merge).await.unwrap_err().contains("line 2: row of"));
    let dry_run = [&import[..], &["--dry-run"]].concat();
    for arguments in [&dry_run[..], &import] {
        let error = run_as(&cluster, "read-write", arguments).await.unwrap_err();
        assert!(error.contains("no row was written") && error.contains("line 2: "), "{error}");
    }
    // The home refuses the row too, for a client that skips the check of the command.
    let mut put = Transaction::new();
    put.put(("pages", "a"), &Row::new().with("text", "x".repeat(1700 << 10)));
    put.set_allow_oversized_rows(true);
    let error = connect_client(&cluster, "read-write").await.execute(&put).await.unwrap_err().error;
    assert!(error.message.contains("admin for importing a row above 1 MiB"), "{error}");
    run_as(&cluster, "admin", &dry_run).await.unwrap();
    assert_eq!(run_as(&cluster, "admin", &["get", "pages", "a"]).await.unwrap(), "null\n");
    run_as(&cluster, "admin", &import).await.unwrap();
    for key in ["a", "b"] {
        let stored = run_as(&cluster, "admin", &["get", "pages", key]).await.unwrap();
        assert!(serde_json::from_str::<serde_json::Value>(&stored).unwrap() == row, "key={key}");
    }
}
