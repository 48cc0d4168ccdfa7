//! The memory of deleted rows serves rows of other sizes.

use super::*;

const BATCH_ROW_COUNT: usize = 500;
/// One in this many rows is not deleted, so no page of the store becomes empty.
const KEPT_ROW_INTERVAL: usize = 10;

fn create_row(batch_index: usize, row_index: usize, padding_length: usize) -> Row {
    Row::new().with("text", format!("{batch_index:04}{row_index:04}") + &"x".repeat(padding_length))
}

fn create_batch(table: &str, batch_index: usize, padding_length: usize) -> Transaction {
    let mut transaction = Transaction::new();
    for index in 0..BATCH_ROW_COUNT {
        let row = create_row(batch_index, index, padding_length);
        transaction.put((table, &batch_index.to_string(), &index.to_string()), &row);
    }
    transaction
}

#[tokio::test]
async fn scattered_deletes_at_the_memory_limit_make_room_for_rows_of_another_size() {
    acquire_all_slots().await;
    let cluster = TestCluster::start_with(|options| {
        options.server_arguments.push("--memory-limit=256MiB".to_owned());
    })
    .await;
    let client = cluster.connect().await;
    let options = TransactionOptions::default().with_timeout(Duration::from_secs(2));
    let mut batch_count = 0;
    loop {
        match client.execute_with(&create_batch("old", batch_count, 900), &options).await {
            Ok(_) => batch_count += 1,
            Err(failure) if failure.error.code == ErrorCode::OutOfMemory => break,
            Err(failure) => assert!(failure.is_retryable() || failure.is_outcome_unknown()),
        }
    }
    for batch_index in 0..batch_count {
        let mut transaction = Transaction::new();
        for index in (0..BATCH_ROW_COUNT).filter(|index| index % KEPT_ROW_INTERVAL > 0) {
            transaction.delete(("old", &batch_index.to_string(), &index.to_string()));
        }
        wait_until("the deletes commit", async || client.execute(&transaction).await.is_ok()).await;
    }
    for batch_index in 0..batch_count / 2 {
        let batch = create_batch("new", batch_index, 950);
        wait_until("a longer row fits", async || client.execute(&batch).await.is_ok()).await;
    }
    for batch_index in 0..batch_count {
        let index = batch_index * KEPT_ROW_INTERVAL % BATCH_ROW_COUNT;
        let row = client.get(("old", &batch_index.to_string(), &index.to_string())).await.unwrap();
        assert_eq!(row.unwrap(), create_row(batch_index, index, 900));
    }
}
