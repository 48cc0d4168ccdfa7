//! The Rust client against real servers.

mod attempts;
mod pauses;

use std::time::Duration;

use stampede_client::{
    Client, ClientOptions, Comparison, ErrorCode, Failure, Loader, PollClient, Row, Scan, Status,
    StatusQuery, Transaction, TransactionOptions, machine::Reply,
};
use stampede_protocol::limits::{MAX_OPERATION_COUNT, MAX_ROW_BYTES};
use tokio::task::JoinSet;

use crate::harness::{TEST_TIMEOUT, TestCluster, create_increment, read_counter, wait_until};

/// Moves one unit between two accounts by reading and then writing both.
async fn transfer_unit(client: &Client, accounts: [&str; 2]) -> Result<u32, Failure> {
    let committed = client.transact_with(TransactionOptions::default(), async |transaction| {
        for (account, delta) in accounts.into_iter().zip([-1, 1]) {
            let row = transaction.get(("counters", account)).await?.unwrap_or_default();
            let row = Row::new().with("count", row.get_integer("count").unwrap_or(0) + delta);
            transaction.write(|writes| {
                writes.put(("counters", account), &row);
            })?;
        }
        Ok::<_, Failure>(())
    });
    Ok(committed.await?.commit.attempt_count)
}

#[tokio::test]
async fn contended_interactive_transactions_all_commit_across_a_failover() {
    const TASK_COUNT: usize = 12;
    const TRANSFER_COUNT: usize = 25;
    let mut cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut tasks = JoinSet::new();
    for task_index in 0..TASK_COUNT {
        let client = client.clone();
        tasks.spawn(async move {
            for _ in 0..TRANSFER_COUNT {
                let source = format!("account-{}", task_index % 3);
                transfer_unit(&client, [&source, "sink"]).await.unwrap();
            }
        });
    }
    while read_counter(&client, "sink").await.unwrap() < 20 {}
    let primary = cluster.find_primary(&client, "sink").await;
    cluster.kill_server(primary);
    tasks.join_all().await;
    let total = (TASK_COUNT * TRANSFER_COUNT) as i64;
    assert_eq!(read_counter(&client, "sink").await, Ok(total));
    assert_eq!(read_counter(&client, "account-0").await, Ok(-total / 3));
}

#[tokio::test]
async fn interactive_scan_admits_no_phantom() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut tasks = JoinSet::new();
    for index in 0..20 {
        let (client, seat) = (client.clone(), format!("seat-{index}"));
        tasks.spawn(async move {
            let booking = client.transact(async |transaction| {
                let is_free = transaction.scan("seats", "show", &Scan::new()).await?.rows.len() < 5;
                if is_free {
                    transaction.write(|writes| {
                        writes.insert(("seats", "show", &seat), &Row::new());
                    })?;
                }
                Ok::<_, Failure>(is_free)
            });
            booking.await.unwrap()
        });
    }
    assert_eq!(tasks.join_all().await.into_iter().filter(|is_booked| *is_booked).count(), 5);
}

/// The lock row exists exactly if the owner row does, so no serial order fails the insert.
async fn acquire_and_release_lock(client: &Client) -> Result<(), Failure> {
    let (lock, owner) = (("locks", "a"), ("owners", "c"));
    let acquisition = client.transact(async |transaction| {
        let is_free = transaction.get(lock).await?.is_none();
        if is_free {
            transaction.write(|writes| {
                writes.insert(owner, &Row::new().with("name", "a longer row"));
                writes.put(lock, &Row::new());
            })?;
        }
        Ok::<_, Failure>(is_free)
    });
    if acquisition.await? {
        let mut release = Transaction::new();
        release.delete(lock);
        release.delete(owner);
        client.execute(&release).await?;
    }
    Ok(())
}

#[tokio::test]
async fn rows_that_come_and_go_cause_no_impossible_failure() {
    let cluster = TestCluster::start().await;
    let run_client = async || {
        let client = cluster.connect().await;
        for _ in 0..150 {
            acquire_and_release_lock(&client).await.unwrap();
        }
    };
    tokio::join!(run_client(), run_client(), run_client(), run_client());
}

#[tokio::test]
async fn racing_resends_and_status_queries_agree_on_each_key() {
    let cluster = TestCluster::start().await;
    let clients = [cluster.connect().await, cluster.connect().await, cluster.connect().await];
    for index in 0..100 {
        let key = format!("key-{index}");
        let increment = create_increment(&key);
        let options = TransactionOptions::default().with_idempotency_key(key.clone());
        let query = async {
            tokio::time::sleep(Duration::from_millis(index % 3)).await;
            clients[2]
                .get_status(StatusQuery::Key {
                    key: stampede_client::IdempotencyKey::new(key.clone()).with_scope(""),
                    age: None,
                })
                .await
        };
        let (first, second, status) = tokio::join!(
            clients[0].execute_with(&increment, &options),
            clients[1].execute_with(&increment, &options),
            query
        );
        let is_committed = status.unwrap() == Status::Committed;
        match (first, second) {
            (Ok(first), Ok(second)) => assert!(is_committed && first.is_replay != second.is_replay),
            (Err(first), Err(second)) => {
                assert_eq!([first.error.code, second.error.code], [ErrorCode::Cancelled; 2]);
                assert!(!is_committed);
            }
            other => panic!("the outcomes of {key} disagree: {other:?}"),
        }
        assert_eq!(read_counter(&clients[0], &key).await, Ok(is_committed.into()));
    }
}

#[tokio::test]
async fn keyed_transaction_can_use_the_whole_limits() {
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let large_row = Row::new().with("blob", vec![7_u8; MAX_ROW_BYTES - 16]);
    let mut transaction = Transaction::new();
    for index in 0..MAX_OPERATION_COUNT {
        let row = if index < 7 { &large_row } else { &Row::new() };
        transaction.put(("rows", &index.to_string()), row);
    }
    let options = TransactionOptions::default().with_idempotency_key([1; 1024]);
    client.execute_with(&transaction, &options).await.unwrap();
    transaction.get(("rows", "0"));
    let failure = client.execute_with(&transaction, &options).await.unwrap_err();
    assert_eq!(failure.error.code, ErrorCode::LimitExceeded);

    let mut reads = Transaction::new();
    (0..7).for_each(|index| reads.get(("rows", &index.to_string())));
    let results = client.execute(&reads).await.unwrap().decode_results(&reads).unwrap();
    assert!(results.iter().all(|result| result.get_row() == Some(&large_row)));
}

#[tokio::test]
async fn client_connects_through_a_host_name_behind_dead_and_silent_seeds() {
    let mut cluster = TestCluster::start().await;
    let mut options = ClientOptions::new(cluster.get_addresses());
    options.addresses[2] = options.addresses[2].replace("127.0.0.1", "localhost");
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    options.addresses[1] = silent_listener.local_addr().unwrap().to_string();
    options.settings.timeout = TEST_TIMEOUT;
    cluster.kill_server(0);
    let client = Client::connect(options).await.unwrap();
    for index in 0..32 {
        client.execute(&create_increment(&index.to_string())).await.unwrap();
    }
}

#[tokio::test]
async fn poll_client_applies_each_pipelined_write_once_while_its_only_seed_is_paused() {
    const WRITE_COUNT: usize = 4000;
    let mut cluster = TestCluster::start().await;
    let mut options = ClientOptions::new(&cluster.get_addresses()[..1]);
    options.settings.timeout = TEST_TIMEOUT;
    let mut client = PollClient::new(options).unwrap();
    let (mut submitted_count, mut finished_count) = (0, 0);
    while finished_count < WRITE_COUNT {
        while submitted_count < WRITE_COUNT.min(finished_count + 200) {
            let mut transaction = create_increment(&(submitted_count % 40).to_string());
            transaction.update(("counters", "total")).add("count", 1);
            client.get_machine().execute(&transaction, &TransactionOptions::default(), ());
            submitted_count += 1;
        }
        client.poll(None).unwrap();
        while let Some(((), reply)) = client.poll_completion() {
            match reply {
                Reply::Transaction(Ok(_)) => finished_count += 1,
                // A stalled server sheds more requests than the retry budget covers.
                Reply::Transaction(Err(failure)) if failure.error.code == ErrorCode::Overloaded => {
                    submitted_count -= 1;
                    continue;
                }
                reply => panic!("{reply:?}"),
            }
            if finished_count == WRITE_COUNT / 4 {
                cluster.pause_server(0);
            }
        }
    }
    cluster.resume_server(0);
    assert_eq!(read_counter(&cluster.connect().await, "total").await, Ok(WRITE_COUNT as i64));
}

#[tokio::test]
async fn partition_without_a_quorum_refuses_within_the_timeout() {
    let mut cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    (0..2).for_each(|index| cluster.kill_server(index));
    let options = TransactionOptions::default().with_timeout(Duration::from_millis(500));
    // The survivor may accept a write before it notices that it has no quorum.
    let increment = create_increment("key");
    wait_until("a write is refused", async || {
        let failure = client.execute_with(&increment, &options).await.unwrap_err();
        assert!(failure.is_retryable() || failure.is_outcome_unknown(), "{failure}");
        failure.error.code == ErrorCode::Unavailable
    })
    .await;
}

#[tokio::test]
async fn loader_overlaps_the_batches_of_a_partition_and_keeps_the_order_of_each_row() {
    const ROW_COUNT: i64 = 600;
    const UPDATE_COUNT: i64 = 5;
    let cluster = TestCluster::start().await;
    let client = cluster.connect().await;
    let mut loader = Loader::new(client.clone()).await.unwrap();
    // A pass over the rows fills several batches. Each write requires the previous pass's.
    for count in 0..=UPDATE_COUNT {
        for index in 0..ROW_COUNT {
            let (sort_key, mut write) = (index.to_be_bytes(), Transaction::new());
            let row = Row::new().with("count", count).with("padding", "x".repeat(500));
            let mut put = write.put(("counters", "one-partition", &sort_key), &row);
            if count > 0 {
                put.if_field("count", Comparison::Eq, count - 1);
            }
            loader.add(&write).await.unwrap();
        }
    }
    assert_eq!(loader.finish().await, Ok((ROW_COUNT * (UPDATE_COUNT + 1)) as u64));
}
