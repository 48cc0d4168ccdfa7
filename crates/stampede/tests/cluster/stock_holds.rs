//! The example of stock holds returns the units of each expired hold exactly once.

#[path = "../../../stampede-client/examples/stock_holds/holds.rs"]
mod holds;

use std::time::Duration;

use stampede_client::{Row, Transaction};

use self::holds::{hold_units, pay_hold};
use crate::harness::TestCluster;

#[tokio::test]
async fn expired_hold_returns_its_units_once() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut restock = Transaction::new();
    restock.put(("stock", "sku"), &Row::new().with("available", 6));
    client.execute(&restock).await.unwrap();
    let (short, long) = (Duration::from_millis(50), Duration::from_secs(3600));
    for (hold_id, quantity, duration) in [("paid", 1, long), ("open", 2, long), ("late", 3, short)]
    {
        assert!(hold_units(&client, ("sku", hold_id), quantity, duration).await.unwrap());
    }
    assert!(!hold_units(&client, ("sku", "next"), 1, long).await.unwrap());
    assert!(pay_hold(&client, ("sku", "paid")).await.unwrap());

    crate::harness::wait_until("the short hold expires", async || {
        client.get(("stock", "sku")).await == Ok(Some(Row::new().with("available", 3)))
    })
    .await;
    assert!(!pay_hold(&client, ("sku", "late")).await.unwrap());
    assert!(!hold_units(&client, ("sku", "next-2"), 4, long).await.unwrap());
    assert!(hold_units(&client, ("sku", "next-3"), 3, long).await.unwrap());
}

#[tokio::test]
async fn repeats_and_negative_quantities_change_no_stock() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut restock = Transaction::new();
    restock.put(("stock", "sku"), &Row::new().with("available", 6));
    client.execute(&restock).await.unwrap();
    let duration = Duration::from_secs(3600);
    for _ in 0..2 {
        assert_eq!(hold_units(&client, ("sku", "ada"), 1, duration).await, Ok(true));
        assert_eq!(hold_units(&client, ("sku", "ada"), 1, duration).await, Ok(true));
        assert_eq!(pay_hold(&client, ("sku", "ada")).await, Ok(true));
    }
    assert!(hold_units(&client, ("sku", "bob"), -1, duration).await.is_err());
    assert_eq!(client.get(("stock", "sku")).await, Ok(Some(Row::new().with("available", 5))));
}

#[tokio::test]
async fn delayed_request_holds_nothing_after_its_resend_was_refused() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    for available_count in [0, 1] {
        let mut restock = Transaction::new();
        restock.put(("stock", "sku"), &Row::new().with("available", available_count));
        client.execute(&restock).await.unwrap();
        let result = hold_units(&client, ("sku", "ada"), 1, Duration::from_secs(3600)).await;
        assert_eq!(result, Ok(false));
    }
}
