//! What `import` does to rows with a lifetime or with `on_expire`.

use std::time::Duration;

use serde_json::{Value, json};
use stampede_client::{Comparison, Row, Transaction};

use super::{run_line, run_with_input};
use crate::harness::{TestCluster, wait_until};

/// Returns the line of a row with the key `lamp`, whose expiry adds one unit to the row `target`.
fn create_hold(table: &str, row: Value, ttl_ms: u64, target: &str) -> String {
    let update = json!({"op": "update", "table": target, "key": "lamp", "add": {"available": 1}});
    let line =
        json!({"table": table, "key": "lamp", "row": row, "ttl_ms": ttl_ms, "on_expire": [update]});
    format!("{line}\n")
}

async fn read_row(cluster: &TestCluster, table: &str) -> Value {
    run_line(cluster, &format!("get {table} lamp")).await.into_json()
}

async fn wait_for_expiry(cluster: &TestCluster, table: &str) {
    wait_until("the row expires", async || read_row(cluster, table).await.is_null()).await;
}

#[tokio::test]
async fn merge_keeps_the_other_fields_of_a_hold() {
    let cluster = TestCluster::start().await;
    run_line(&cluster, r#"put holds lamp {"shopper":"ada"}"#).await.into_stdout();
    let lines = create_hold("holds", json!({"units": 2}), 600_000, "stock")
        + r#"{"table": "holds", "key": "lamp", "row": {"note": "gift"}}"#;
    run_with_input(&cluster, "import - --merge", &lines).await.into_stdout();
    let hold = run_line(&cluster, "scan-table holds").await.into_json();
    assert_eq!(hold["row"], json!({"note": "gift", "shopper": "ada", "units": 2}));
    assert!(
        hold["ttl_ms"].as_u64().unwrap() <= 600_000 && hold["on_expire"][0]["table"] == "stock"
    );
}

#[tokio::test]
async fn hold_returns_its_unit_to_a_row_that_has_on_expire_itself() {
    let cluster = TestCluster::start().await;
    let mut lines = create_hold("holds", json!({}), 1, "stock");
    // These sort between the two, so the hold expires long before the batch of the stock row is written.
    for index in 0..60 {
        let row = json!({"padding": "x".repeat(100_000)});
        lines += &create_hold(&format!("pad{index:02}"), row, 600_000, "warehouse");
    }
    lines += &create_hold("stock", json!({"available": 9}), 600_000, "warehouse");
    run_with_input(&cluster, "import -", &lines).await.into_stdout();
    wait_for_expiry(&cluster, "holds").await;
    let stock = run_line(&cluster, "scan-table stock").await.into_json();
    assert_eq!(stock["row"], json!({"available": 10}));
    assert!(stock["ttl_ms"].as_u64().unwrap() <= 600_000 && stock["on_expire"].is_array());
}

#[tokio::test]
async fn bad_line_of_a_pipe_leaves_the_stock_and_its_holds_unwritten() {
    let cluster = TestCluster::start().await;
    let stock = r#"{"table": "stock", "key": "lamp", "row": {"available": 9}}"#;
    let lines =
        format!("{}{stock}\n{{\"table\": \"ord", create_hold("holds", json!({}), 1, "stock"));
    run_with_input(&cluster, "import -", &lines).await.assert_failure(2, "line 3");
    assert_eq!(read_row(&cluster, "holds").await, json!(null));
    assert_eq!(read_row(&cluster, "stock").await, json!(null));
}

#[tokio::test]
async fn csv_that_would_keep_an_expiry_time_is_refused_before_any_write() {
    let cluster = TestCluster::start().await;
    let (mut put, row) = (Transaction::new(), Row::new().with("price", 20));
    put.put(("prices", "lamp"), &row).set_ttl(Duration::from_secs(600));
    cluster.connect().await.execute(&put).await.unwrap();
    let csv = "key,price\nboots,5\nlamp,25\n";
    let result = run_with_input(&cluster, "import - --table prices", csv).await;
    result.assert_failure(2, r#"key "lamp" has an expiry time"#);
    assert_eq!(run_line(&cluster, "get prices boots").await.into_json(), json!(null));
    let other_records = String::from_iter((0..100).map(|index| format!("sku-{index},5\n")));
    let csv = format!("key,price\n{other_records}");
    run_with_input(&cluster, "import - --table prices", &csv).await.into_stdout();
}

#[tokio::test]
async fn hold_that_is_paid_during_the_import_is_not_written_again() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut lines = create_hold("holds", json!({}), 600_000, "stock");
    // These would separate two writes of the hold.
    for index in 0..60 {
        let row = json!({"padding": "x".repeat(100_000)});
        lines += &create_hold(&format!("pad{index:02}"), row, 600_000, "warehouse");
    }
    let mut payment = Transaction::new();
    payment.delete(("holds", "lamp")).if_exists(true);
    tokio::join!(
        async { run_with_input(&cluster, "import - --keep-keys", &lines).await.into_stdout() },
        async { while client.execute(&payment).await.is_err() {} },
    );
    assert_eq!(read_row(&cluster, "holds").await, json!(null));
    let other_hold = run_line(&cluster, "scan-table pad00").await.into_json();
    assert!(other_hold["ttl_ms"].as_u64().unwrap() <= 600_000);
}

#[tokio::test]
async fn import_of_a_file_undoes_no_write_to_a_hold_or_its_stock_row() {
    check_import_undoes_no_write(false).await;
}

#[tokio::test]
async fn import_of_a_pipe_undoes_no_write_to_a_hold_or_its_stock_row() {
    check_import_undoes_no_write(true).await;
}

async fn check_import_undoes_no_write(is_pipe: bool) {
    let cluster = TestCluster::start().await;
    let (client, file) = (cluster.connect().await, tempfile::NamedTempFile::new().unwrap());
    let stock = json!({"table": "stock", "key": "lamp", "row": {"available": 1}});
    let mut lines = format!("{stock}\n{}", create_hold("holds", json!({}), 600_000, "stock"));
    // These would separate two writes of the stock row.
    for index in 0..200 {
        let row = json!({"padding": "x".repeat(70_000)});
        lines += &format!("{}\n", json!({"table": "pad", "key": index.to_string(), "row": row}));
    }
    std::fs::write(&file, &lines).unwrap();
    let (mut checkout, mut payment) = (Transaction::new(), Transaction::new());
    checkout.update(("stock", "lamp")).add("available", -1).if_exists(true);
    payment.put(("holds", "lamp"), &Row::new().with("state", "paid")).if_exists(true);
    let (path, input) = if is_pipe { ("-", &*lines) } else { (file.path().to_str().unwrap(), "") };
    let import = format!("import {path} --keep-keys");
    tokio::join!(
        async { run_with_input(&cluster, &import, input).await.into_stdout() },
        async { while client.execute(&checkout).await.is_err() {} },
        async { while client.execute(&payment).await.is_err() {} },
    );
    assert_eq!(read_row(&cluster, "stock").await, json!({"available": 0}));
    let hold = run_line(&cluster, "scan-table holds").await.into_json();
    assert!(hold["row"]["state"] == "paid" && hold["ttl_ms"].is_null(), "{hold}");
}

#[tokio::test]
async fn payment_outlasts_an_import_of_more_holds_than_one_transaction_takes() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let create_lines = |ttl_ms| {
        let padding = (0..30).map(|index| {
            let row = json!({"padding": "x".repeat(100_000)});
            create_hold(&format!("pad{index:02}"), row, ttl_ms, "warehouse")
        });
        create_hold("holds", json!({"ttl_ms": ttl_ms}), ttl_ms, "stock")
            + &String::from_iter(padding)
    };
    // The first import finds no rows, and the second finds them all.
    let (mut confirmation, mut deletion) = (Transaction::new(), Transaction::new());
    confirmation.put(("holds", "lamp"), &Row::new().with("ttl_ms", 0)).if_exists(true);
    deletion.delete(("holds", "lamp")).if_field("ttl_ms", Comparison::Gte, 1);
    for (payment, ttl_ms, expected_count) in [(confirmation, 900_000, 1), (deletion, 600_000, 0)] {
        let lines = create_lines(ttl_ms);
        tokio::join!(
            async { run_with_input(&cluster, "import - --keep-keys", &lines).await.into_stdout() },
            async { while client.execute(&payment).await.is_err() {} },
        );
        let holds = run_line(&cluster, "scan-table holds").await.into_stdout();
        assert_eq!(holds.lines().count(), expected_count, "{holds}");
        assert!(
            holds
                .lines()
                .all(|line| serde_json::from_str::<Value>(line).unwrap()["ttl_ms"].is_null()),
            "{holds}"
        );
        let other_hold = run_line(&cluster, "scan-table pad00").await.into_json();
        assert!(other_hold["ttl_ms"].as_u64().unwrap() <= ttl_ms);
    }
}

/// Returns the lines of an empty stock row, and of `hold_count` holds that each have `copy_count` lines.
fn create_sale(hold_count: usize, ttl_ms: u64, copy_count: usize) -> String {
    let stock = json!({"table": "stock", "key": "lamp", "row": {"available": 0}});
    let row = json!({"note": "x".repeat(300)});
    let mut hold: Value =
        serde_json::from_str(&create_hold("holds", row, ttl_ms, "stock")).unwrap();
    let holds = (0..hold_count).map(|index| {
        hold["sort_key"] = json!(format!("{index:05}"));
        format!("{hold}\n").repeat(1 + index % copy_count)
    });
    format!("{stock}\n{}", String::from_iter(holds))
}

async fn assert_returned_count(cluster: &TestCluster, expected_count: usize) {
    wait_until("all holds have expired", async || {
        run_line(cluster, "scan-table holds").await.into_stdout().is_empty()
    })
    .await;
    assert_eq!(read_row(cluster, "stock").await, json!({"available": expected_count}));
}

#[tokio::test]
async fn merge_returns_a_hold_with_several_lines_once() {
    let cluster = TestCluster::start().await;
    let lines = create_sale(10_000, 1, 5);
    run_with_input(&cluster, "import - --merge --keep-keys", &lines).await.into_stdout();
    assert_returned_count(&cluster, 10_000).await;
}

#[tokio::test]
async fn repeated_import_returns_each_of_many_expiring_holds_once() {
    let cluster = TestCluster::start().await;
    // The holds of each import expire while the next one runs.
    for ttl_ms in [300, 1000, 1] {
        let lines = create_sale(10_000, ttl_ms, 1);
        run_with_input(&cluster, "import - --keep-keys", &lines).await.into_stdout();
    }
    assert_returned_count(&cluster, 10_000).await;
}

#[tokio::test]
async fn confirmed_hold_stays_permanent_beside_many_stored_holds() {
    let cluster = TestCluster::start().await;
    let (client, lines) = (cluster.connect().await, create_sale(10_000, 600_000, 1));
    let last_line = lines.lines().next_back().unwrap();
    run_with_input(&cluster, "import - --keep-keys", last_line).await.into_stdout();
    let mut confirmation = Transaction::new();
    confirmation.put(("holds", "lamp", "00000"), &Row::new().with("is_paid", true)).if_exists(true);
    tokio::join!(
        async { run_with_input(&cluster, "import - --keep-keys", &lines).await.into_stdout() },
        async { while client.execute(&confirmation).await.is_err() {} },
    );
    let holds = run_line(&cluster, "scan-table holds").await.into_stdout();
    let hold = holds.lines().find(|line| line.contains("is_paid")).unwrap();
    assert!(!hold.contains("ttl_ms"), "{hold}");
}
