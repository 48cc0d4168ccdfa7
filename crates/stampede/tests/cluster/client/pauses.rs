//! A client whose process pauses between a call and its first request.

use std::time::{Duration, Instant};

use stampede_client::{IdempotencyKey, Status, StatusQuery, TransactionOptions};

use crate::harness::{TestCluster, create_increment, read_counter, wait_until};

#[tokio::test]
async fn resend_that_is_queued_until_its_key_has_expired_does_not_commit_again() {
    let (cluster, retention) = (TestCluster::start().await, Duration::from_secs(1));
    let client = cluster.connect().await;
    let [one_shot_options, interactive_options] = ["one-shot", "interactive"].map(|name| {
        let key = IdempotencyKey::new(name).with_retention(retention);
        TransactionOptions::default().with_idempotency_key(key)
    });
    let increment = create_increment("charged");
    let send_requests = async || {
        let transact = client.transact_with(interactive_options.clone(), async |handle| {
            handle.write(|writes| writes.append(&increment))
        });
        let (one_shot, interactive) =
            tokio::join!(client.execute_with(&increment, &one_shot_options), transact);
        [one_shot.map(drop), interactive.map(drop)]
    };
    wait_until("both keys commit", async || send_requests().await.iter().all(Result::is_ok)).await;
    let expected_count = read_counter(&client, "charged").await.unwrap();

    // The client's task runs on this thread. An expiry time is rounded up to a second.
    let pause_runtime = async { std::thread::sleep(retention + Duration::from_millis(1200)) };
    let (results, ()) = tokio::join!(biased; send_requests(), pause_runtime);
    assert_eq!(read_counter(&client, "charged").await.unwrap(), expected_count, "{results:?}");
}

#[tokio::test]
async fn status_query_adds_its_queue_delay_to_the_stated_age() {
    let started_at = Instant::now();
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let get_status = async || {
        let key = IdempotencyKey::new(IdempotencyKey::generate_name()).with_scope("");
        client.get_status(StatusQuery::Key { key, age: Some(Duration::ZERO) }).await
    };
    let is_aborted = async || matches!(get_status().await, Ok(Status::Aborted { .. }));
    wait_until("an unused key is aborted", is_aborted).await;

    // The call began before the cluster existed, so no period that a partition covers includes it.
    let query = StatusQuery::Key {
        key: IdempotencyKey::new("queued").with_scope(""),
        age: Some(Duration::ZERO),
    };
    let status = client.get_status_since(query, None, started_at).await.unwrap();
    assert!(matches!(status, Status::Expired { .. }), "{status:?}");
}
