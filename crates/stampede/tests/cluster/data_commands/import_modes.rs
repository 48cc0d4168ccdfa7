//! What `import` does to existing rows: by default, with `--merge` and with `--replace`.

use std::cell::Cell;

use serde_json::json;
use stampede_client::{Comparison, Row, Transaction};

use super::{run_line, run_with_input};
use crate::harness::TestCluster;

fn create_price_list(row_count: usize) -> String {
    let records = (0..row_count).map(|index| format!("sku-{index},9.5\n"));
    format!("key,price\n{}", String::from_iter(records))
}

#[tokio::test]
async fn csv_that_would_remove_a_field_is_refused_before_any_write() {
    let cluster = TestCluster::start().await;
    let stock = "key,available,price\nboots,12.0,2.5\n";
    for _ in 0..2 {
        run_with_input(&cluster, "import - --table stock", stock).await.into_stdout();
    }
    let price_list = create_price_list(20_000);
    for csv in [
        format!("{price_list}boots,3.5\n"),
        price_list.replacen("sku-1,", "boots,", 1),
        "key,available,price\nsku-0,1,1.5\nboots,,3.5\n".to_owned(),
    ] {
        for line in ["import - --table stock", "import - --table stock --dry-run"] {
            let result = run_with_input(&cluster, line, &csv).await;
            result.assert_failure(2, r#"key "boots" has "available", for which"#);
            result.assert_failure(2, "--merge");
        }
    }
    assert_eq!(run_line(&cluster, "get stock sku-0").await.into_json(), json!(null));
    let row = run_line(&cluster, "get stock boots").await.into_json();
    assert_eq!(row, json!({"available": 12, "price": 2.5}));
}

#[tokio::test]
async fn stored_rows_that_exceed_one_response_are_checked() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let (mut csv, mut row) =
        ("key,page,text\n".to_owned(), Row::new().with("text", "x".repeat(1_000_000)));
    for index in 0..12 {
        if index == 11 {
            row.set("author", "Ann");
        }
        let mut put = Transaction::new();
        put.put(("books", "a", &index.to_string()), &row);
        client.execute(&put).await.unwrap();
        csv += &format!("a,{index},short\n");
    }
    let result =
        run_with_input(&cluster, "import - --table books --sort-key-column page", &csv).await;
    result.assert_failure(2, r#"key "a" and sort key "11" has "author""#);
}

#[tokio::test]
async fn merge_keeps_other_fields_and_replace_removes_them() {
    let cluster = TestCluster::start().await;
    let csv = "key,name,price\nboots,,3.5\n";
    let json_line = r#"{"table": "stock", "key": "boots", "row": {"price": 3.5}}"#;
    let merged = json!({"available": 12, "name": "Boots", "price": 3.5});
    let replaced = json!({"price": 3.5});
    for (line, input, expected) in [
        ("import - --table stock --merge", csv, &merged),
        ("import - --table stock --replace", csv, &replaced),
        ("import - --merge", json_line, &merged),
        ("import -", json_line, &replaced),
    ] {
        let put = r#"put stock boots {"available":12,"name":"Boots","price":2.5}"#;
        run_line(&cluster, put).await.into_stdout();
        run_with_input(&cluster, line, input).await.into_stdout();
        assert_eq!(&run_line(&cluster, "get stock boots").await.into_json(), expected, "{line}");
    }
    run_line(&cluster, "import - --merge --replace").await.assert_failure(2, "--replace");
}

#[tokio::test]
async fn merge_loses_no_concurrent_checkout() {
    const INITIAL_STOCK: i64 = 1_000_000;
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let keys = ["sku-0", "sku-1", "sku-10000", "sku-19999"];
    let (mut stock, mut checkout) = (Transaction::new(), Transaction::new());
    for key in keys {
        stock.put(("stock", key), &Row::new().with("available", INITIAL_STOCK));
        checkout.update(("stock", key)).add("available", -1).if_field(
            "available",
            Comparison::Gte,
            1,
        );
    }
    client.execute(&stock).await.unwrap();
    let (is_imported, checkout_count) = (Cell::new(false), Cell::new(0));
    let shoppers = futures_util::future::join_all((0..8).map(|_| async {
        while !is_imported.get() {
            client.execute(&checkout).await.unwrap();
            checkout_count.update(|count| count + 1);
        }
    }));
    tokio::join!(shoppers, async {
        let csv = create_price_list(20_000);
        run_with_input(&cluster, "import - --table stock --merge", &csv).await.into_stdout();
        is_imported.set(true);
    });
    for key in keys {
        let row = run_line(&cluster, &format!("get stock {key}")).await.into_json();
        assert_eq!(row, json!({"available": INITIAL_STOCK - checkout_count.get(), "price": 9.5}));
    }
    assert_eq!(run_line(&cluster, "get stock sku-2").await.into_json(), json!({"price": 9.5}));
}

#[tokio::test]
async fn field_that_is_added_after_the_check_is_kept() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let csv = create_price_list(100_000);
    // Commits once the first record is written, which is after the check and long before the last record.
    let mut addition = Transaction::new();
    addition.check(("stock", "sku-0")).if_exists(true);
    addition.update(("stock", "sku-99999")).set("available", 5);
    tokio::join!(
        async { run_with_input(&cluster, "import - --table stock", &csv).await.into_stdout() },
        async { while client.execute(&addition).await.is_err() {} },
    );
    let row = run_line(&cluster, "get stock sku-99999").await.into_json();
    assert_eq!(row, json!({"available": 5, "price": 9.5}));
}

#[tokio::test]
async fn record_without_fields_creates_an_empty_row() {
    let cluster = TestCluster::start().await;
    run_with_input(&cluster, "import - --table coupons", "key\na\n").await.into_stdout();
    assert_eq!(run_line(&cluster, "get coupons a").await.into_json(), json!({}));
}
