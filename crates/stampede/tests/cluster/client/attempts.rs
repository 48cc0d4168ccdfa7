//! The order of the reads and writes of an attempt in the Rust client, and the end of an attempt.

use std::pin::pin;
use std::sync::Mutex;
use std::task::{Context, Waker};

use stampede_client::{
    AttemptEnd, Client, ClientOptions, ErrorCode, Failure, TransactionHandle, TransactionOptions,
};

use crate::harness::{TestCluster, create_increment, read_counter};

type BoxedError = Box<dyn std::error::Error + Send + Sync>;

/// Starts a read and drops its future, as `try_join!` and `timeout` do.
fn abandon_read(transaction: &TransactionHandle) {
    let read = pin!(transaction.get(("carts", "ada")));
    assert!(read.poll(&mut Context::from_waker(Waker::noop())).is_pending());
}

fn buffer_increment(transaction: &TransactionHandle) -> Result<(), Failure> {
    transaction.write(|writes| *writes = create_increment("account"))
}

#[tokio::test]
async fn dropped_read_loses_no_write_and_hides_no_commit() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    for is_resend in [false, true] {
        let options = TransactionOptions::default().with_idempotency_key("checkout");
        let checkout = client.transact_with(options, async |transaction| {
            buffer_increment(&transaction)?;
            abandon_read(&transaction);
            buffer_increment(&transaction)?;
            if is_resend { Err(BoxedError::from("sold out")) } else { Ok(()) }
        });
        assert_eq!(checkout.await.unwrap().commit.is_replay, is_resend);
    }
    assert_eq!(read_counter(&client, "account").await, Ok(2));
}

#[tokio::test]
async fn handle_of_an_ended_attempt_can_neither_read_nor_write() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let assert_has_ended = async |handle: &TransactionHandle| {
        assert_eq!(buffer_increment(handle).unwrap_err().error.code, ErrorCode::InvalidRequest);
        let failure = handle.get(("carts", "ada")).await.unwrap_err();
        assert_eq!(failure.error.code, ErrorCode::InvalidRequest);
    };
    let last_handle = Mutex::new(None);
    let checkout = client.transact_with(TransactionOptions::default(), async |transaction| {
        transaction.get(("counters", "coupon")).await?;
        let previous_handle = last_handle.lock().unwrap().replace(transaction.clone());
        match previous_handle {
            Some(handle) => assert_has_ended(&handle).await,
            None => drop(client.execute(&create_increment("coupon")).await?),
        }
        buffer_increment(&transaction)
    });
    assert_eq!(checkout.await.unwrap().commit.attempt_count, 2);
    assert_has_ended(&last_handle.into_inner().unwrap().unwrap()).await;
    assert_eq!(read_counter(&client, "account").await, Ok(1));

    // The handle that ends an attempt runs the next one, and its earlier clones do not.
    let handle = client.begin(TransactionOptions::default());
    let first_clone = handle.clone();
    first_clone.get(("counters", "stock")).await.unwrap();
    client.execute(&create_increment("stock")).await.unwrap();
    buffer_increment(&first_clone).unwrap();
    assert_eq!(handle.commit().await, Ok(AttemptEnd::Restart));
    assert_has_ended(&first_clone).await;
    buffer_increment(&handle).unwrap();
    assert!(matches!(handle.commit().await, Ok(AttemptEnd::Committed(_))));
    assert_eq!(read_counter(&client, "account").await, Ok(2));
}

#[derive(Debug)]
enum ShopError {
    Database(#[expect(dead_code, reason = "only the variant is tested")] Failure),
    SoldOut,
}

impl From<Failure> for ShopError {
    fn from(failure: Failure) -> Self {
        Self::Database(failure)
    }
}

/// Returns whether `key` is open after a function under it has met a retryable failure of another
/// request, and has returned `convert_failure` of it.
async fn is_key_open_after<E: From<Failure> + 'static>(
    client: &Client,
    key: &str,
    convert_failure: fn(Failure) -> E,
) -> bool {
    let silent_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut other_options = ClientOptions::new([silent_server.local_addr().unwrap().to_string()]);
    other_options.settings.timeout = std::time::Duration::from_millis(10);
    let other_client = Client::new(other_options).unwrap();
    let options = TransactionOptions::default().with_idempotency_key(key);
    let first_request = client.transact_with(options.clone(), async |_| {
        other_client.get(("stock", "lamp")).await.map_err(convert_failure)
    });
    assert!(first_request.await.is_err());
    client.transact_with(options, async |_| Ok::<_, Failure>(())).await.is_ok()
}

#[tokio::test]
async fn wrapped_transient_failure_leaves_the_key_open() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    assert!(is_key_open_after(&client, "boxed", BoxedError::from).await);
    assert!(is_key_open_after(&client, "enum", ShopError::from).await);
    assert!(!is_key_open_after(&client, "other boxed", |_| BoxedError::from("sold out")).await);
    assert!(!is_key_open_after(&client, "other enum", |_| ShopError::SoldOut).await);
}
