//! Holds stock, and holds it again once that hold has expired.
//!
//! `cargo run -p stampede-client --example stock_holds -- NAME@HOST:PORT`

mod holds;

use std::time::Duration;

use stampede_client::{Client, ClientOptions, IdempotencyKey, Row, Transaction};

use self::holds::{hold_units, pay_hold};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let address = std::env::args().nth(1).ok_or("usage: stock_holds NAME@HOST:PORT")?;
    let client = Client::connect(ClientOptions::new([address])).await?;
    // Each run has its own sku, because the id of a hold is never reused.
    let sku = &*format!("example-sku-{}", IdempotencyKey::generate_name());
    let duration = Duration::from_secs(1);
    let mut restock = Transaction::new();
    restock.put(("stock", sku), &Row::new().with("available", 3));
    client.execute(&restock).await?;

    println!("ada holds 2: {}", hold_units(&client, (sku, "ada"), 2, duration).await?);
    println!("bob holds 2: {}", hold_units(&client, (sku, "bob"), 2, duration).await?);
    tokio::time::sleep(duration).await;
    println!("ada pays late: {}", pay_hold(&client, (sku, "ada")).await?);
    println!("bob holds 2: {}", hold_units(&client, (sku, "bob-2"), 2, duration).await?);
    println!("bob pays: {}", pay_hold(&client, (sku, "bob-2")).await?);
    Ok(())
}
