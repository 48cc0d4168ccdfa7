//! Limits on memory, disk space and connections.

mod compaction;

use std::time::Duration;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use stampede_client::{Connection, ErrorCode, Row, Target, Transaction, TransactionOptions};
use stampede_protocol::admin::{ServerRequest, ServerResponse};
use stampede_protocol::client::{Request, RequestBody, ResponseBody};
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::{PartitionId, ServerId};
use tokio::io::AsyncWriteExt;

use crate::bad_input::{encode_frame, open_socket};
use crate::harness::{TestCluster, wait_until};
use crate::load::CounterLoad;
use crate::slots::acquire_all_slots;

#[tokio::test]
async fn client_that_never_reads_is_not_read_either() {
    let cluster = TestCluster::start().await;
    let load = CounterLoad::start(cluster.connect().await);
    let request = Request { request_id: 1, body: RequestBody::GetRouting };
    // The responses are 40 times larger than these 256 MiB of requests.
    let requests = encode_frame(PartitionId::NONE, &request).repeat(1 << 17);
    let mut socket = open_socket(&cluster.get_servers()[0].address).await;
    let send_requests = async {
        for _ in 0..256 {
            socket.write_all(&requests).await.unwrap();
        }
    };
    tokio::select! {
        () = send_requests => panic!("the server has read every request"),
        () = tokio::time::sleep(Duration::from_secs(1)) => {}
    }
    load.stop_and_audit().await;
    assert!(cluster.read_metric(0, "sent_bytes_total").await < 64e6);
}

#[tokio::test]
async fn clients_are_spread_over_the_workers_up_to_the_limit() {
    let add_limit = |options: &mut stampede_local::LocalOptions| {
        options.server_arguments.push("--max-clients=200".to_owned());
    };
    let cluster = TestCluster::start_with(add_limit).await;
    let (address, options) =
        (&cluster.get_servers()[0].address, cluster.create_client_options(AccessLevel::Admin));
    let mut connections = Vec::new();
    let error = loop {
        match Connection::connect(address, &options).await {
            Ok(connection) => connections.push(connection),
            Err(error) => break error,
        }
        assert!(connections.len() <= 200);
    };
    assert_eq!(error.code, ErrorCode::Overloaded, "{error}");
    let (_, metrics) = cluster.fetch_path(0, "/metrics").await.unwrap();
    assert!(metrics.contains("stampede_clients{worker=\"1\"} 100\n"), "{metrics}");
    connections.clear();
    wait_until("a client fits", async || Connection::connect(address, &options).await.is_ok())
        .await;
}

#[tokio::test]
async fn memory_limit_refuses_growth_but_serves_reads_and_deletes() {
    check_growth_limit("--memory-limit=160MiB", "memory limit").await;
}

#[tokio::test]
async fn disk_limit_refuses_growth_but_serves_reads_and_deletes() {
    check_growth_limit("--disk-limit=160MiB", "disk limit").await;
}

#[tokio::test]
async fn log_stays_within_the_disk_limit_while_large_rows_are_overwritten() {
    const LIMIT_BYTES: f64 = 320e6;
    const ROW_COUNT: usize = 80;
    const TASK_COUNT: usize = 8;
    acquire_all_slots().await;
    let flag = format!("--disk-limit={LIMIT_BYTES}");
    let cluster = TestCluster::start_with(|options| options.server_arguments.push(flag)).await;
    let client = cluster.connect().await;
    // The log would compress a repetitive row, and never come near its limit.
    let payload = Alphanumeric.sample_string(&mut SmallRng::seed_from_u64(1), 500_000);
    let row = Row::new().with("payload", payload.as_str());
    let mut tasks = tokio::task::JoinSet::new();
    for task_index in 0..TASK_COUNT {
        let (client, row) = (client.clone(), row.clone());
        tasks.spawn(async move {
            for index in (task_index..ROW_COUNT).step_by(TASK_COUNT).cycle().take(100) {
                let mut transaction = Transaction::new();
                transaction.put(("rows", &index.to_string()), &row);
                client.execute(&transaction).await.unwrap();
            }
        });
    }
    while !tasks.is_empty() {
        let used_bytes = cluster.read_metric(0, "disk_used_bytes").await;
        assert!(used_bytes <= LIMIT_BYTES, "the log has {used_bytes} bytes");
        tasks.try_join_next().transpose().unwrap();
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(cluster.read_metric(0, "checkpoints_total").await >= 2.0);
}

/// Fills servers that run with `flag` until one refuses with `expected_cause`, then empties them.
async fn check_growth_limit(flag: &str, expected_cause: &str) {
    acquire_all_slots().await;
    let cluster =
        TestCluster::start_with(|options| options.server_arguments.push(flag.to_owned())).await;
    let client = cluster.connect().await;
    let row = Row::new().with("payload", "x".repeat(64 << 10).as_str());
    let options = TransactionOptions::default().with_timeout(Duration::from_secs(2));
    let put_row = async |index: usize| {
        let mut transaction = Transaction::new();
        transaction.put(("rows", &index.to_string()), &row);
        client.execute_with(&transaction, &options).await
    };
    let (mut row_count, mut timeout_count) = (0, 0);
    let failure = loop {
        match put_row(row_count).await {
            Ok(_) => row_count += 1,
            // The short timeout is for the refusal, which the client retries until then.
            Err(failure) if failure.error.code != ErrorCode::OutOfMemory => {
                assert!(failure.is_retryable() || failure.is_outcome_unknown(), "{failure}");
                timeout_count += 1;
                assert!(timeout_count < 15, "{failure}");
            }
            Err(failure) => break failure,
        }
        assert!(row_count < 3200, "200 MiB of rows were accepted");
    };
    assert!(failure.error.message.contains(expected_cause), "{failure}");
    wait_until("a server reports that it has no room for another copy", async || {
        let body = RequestBody::Server(ServerRequest::GetReport);
        for id in 1..=3 {
            if let Ok(response) = client.call(Target::Server(ServerId(id)), &body).await
                && let ResponseBody::Server(ServerResponse::Report(report)) = response.decode()
            {
                let data_bytes: u64 = report.workers.iter().map(|w| w.load.byte_count).sum();
                let (max_bytes, limit) = report.capacity;
                if max_bytes * 85 / 100 <= data_bytes && limit.to_string() == expected_cause {
                    return true;
                }
            }
        }
        false
    })
    .await;

    for index in 0..row_count {
        let mut transaction = Transaction::new();
        transaction.get(("rows", &index.to_string()));
        transaction.delete(("rows", &index.to_string())).if_exists(true);
        client.execute(&transaction).await.unwrap();
    }
    wait_until("growth is accepted again", async || put_row(0).await.is_ok()).await;
}

/// A thread with less priority can hold a lock of the address space for which a worker waits.
#[tokio::test]
async fn all_threads_of_a_server_have_one_scheduling_policy() {
    /// The index of the policy in a `stat` file, among the fields after the name.
    const POLICY_INDEX: usize = 38;
    let cluster = TestCluster::start().await;
    let tasks = std::fs::read_dir(format!("/proc/{}/task", cluster.get_servers()[0].pid)).unwrap();
    let read_policy = |task: std::io::Result<std::fs::DirEntry>| {
        let stat = std::fs::read_to_string(task.ok()?.path().join("stat")).ok()?;
        stat.rsplit_once(") ")?.1.split(' ').nth(POLICY_INDEX).map(str::to_owned)
    };
    let policies: std::collections::BTreeSet<_> = tasks.filter_map(read_policy).collect();
    assert_eq!(policies.len(), 1, "{policies:?}");
}
