//! `backup`, `restore` and `export`.

mod continuous;
mod feed_positions;
mod other_releases;
mod repeated_restores;
mod restore_targets;
mod slow_readers;
mod table_streams;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use stampede_backup::{Backup, capture_backup, restore_backup};
use stampede_client::{
    Client, Connection, ErrorCode, Loader, OperationResult, Row, Status, StatusQuery, Target,
    Transaction, TransactionOptions,
};
use stampede_protocol::client::RequestBody;
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::id::{LogPosition, PartitionId};
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::recovery::{RestorePart, RestoreRequest};
use stampede_protocol::transaction::TransactionRequest;
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::{JoinSet, block_in_place};

use crate::harness::{
    EXECUTABLE, PARTITION_COUNT, TEST_TIMEOUT, TestCluster, assert_command_fails, create_increment,
    read_counter, run_on_cluster, wait_until,
};

const SHOPPER_COUNT: usize = 64;
const HOUR_MS: u64 = 3_600_000;

/// Returns the sorted output of `export`.
pub async fn export_lines(cluster: &TestCluster, arguments: &[&str]) -> Vec<String> {
    let text = run_on_cluster(cluster, &[&["export"], arguments].concat()).await;
    let mut lines: Vec<_> = text.lines().map(str::to_owned).collect();
    lines.sort();
    lines
}

fn get_path(directory: &Path, name: &str) -> String {
    directory.join(name).to_str().unwrap().to_owned()
}

/// Shoppers that check out without pause, so that every cut meets transactions in flight. A checkout
/// counts itself in a shared row and in the shopper's row, and inserts an order under a third key.
struct CheckoutLoad {
    acknowledged_counts: Arc<[AtomicI64]>,
    _tasks: JoinSet<()>,
}

impl CheckoutLoad {
    async fn start(client: Client) -> Self {
        let counts: Arc<[_]> = (0..SHOPPER_COUNT).map(|_| AtomicI64::new(0)).collect();
        let create_task = |shopper: usize| {
            let (client, counts) = (client.clone(), Arc::clone(&counts));
            async move {
                loop {
                    let order_number = counts[shopper].load(Relaxed).to_string();
                    let mut checkout = create_increment(&format!("shopper-{shopper}"));
                    checkout
                        .update(("counters", &format!("total-{}", shopper % 4)))
                        .add("count", 1);
                    let key = ("orders", &format!("orders-{shopper}"), &order_number);
                    checkout
                        .insert(key, &Row::new().with("shopper", shopper as i64))
                        .set_ttl_ms(HOUR_MS);
                    client.execute(&checkout).await.unwrap();
                    counts[shopper].fetch_add(1, Relaxed);
                }
            }
        };
        let tasks = (0..SHOPPER_COUNT).map(create_task).collect();
        let load = Self { acknowledged_counts: counts, _tasks: tasks };
        load.wait_for_progress().await;
        load
    }

    fn get_counts(&self) -> Vec<i64> {
        self.acknowledged_counts.iter().map(|count| count.load(Relaxed)).collect()
    }

    /// Returns the acknowledged counts once each has grown.
    async fn wait_for_progress(&self) -> Vec<i64> {
        let initial_counts = self.get_counts();
        let has_grown =
            || self.get_counts().iter().zip(&initial_counts).all(|(new, old)| new > old);
        wait_until("every shopper has checked out", async || has_grown()).await;
        self.get_counts()
    }
}

/// Asserts that `lines` hold whole checkouts only, and at least `min_counts` of them.
fn audit_checkouts(lines: &[String], min_counts: &[i64]) {
    let (mut counters, mut order_counts) = (BTreeMap::new(), [0; SHOPPER_COUNT]);
    for line in lines.iter().map(|line| serde_json::from_str::<Value>(line).unwrap()) {
        if line["table"] == "orders" {
            assert!((1..=HOUR_MS + 60_000).contains(&line["ttl_ms"].as_u64().unwrap()), "{line}");
            order_counts[line["row"]["shopper"].as_u64().unwrap() as usize] += 1;
        } else {
            counters.insert(line["key"].as_str().unwrap().to_owned(), line["row"]["count"].clone());
        }
    }
    for (shopper, &order_count) in order_counts.iter().enumerate() {
        assert!(order_count >= min_counts[shopper], "shopper {shopper} lost an order");
        assert_eq!(counters[&format!("shopper-{shopper}")], order_count, "shopper {shopper}");
    }
    for index in 0..4 {
        let expected: i64 = order_counts.iter().skip(index).step_by(4).sum();
        assert_eq!(counters[&format!("total-{index}")], expected, "total {index}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_under_load_restores_whole_transactions_on_other_servers() {
    let (mut source, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = get_path(directory.path(), "backup");
    let load = CheckoutLoad::start(source.connect().await).await;
    for _ in 0..3 {
        let min_counts = load.wait_for_progress().await;
        let (first, second) = tokio::join!(export_lines(&source, &[]), export_lines(&source, &[]));
        let tables = ["--table", "orders", "--table", "counters"];
        audit_checkouts(&export_lines(&source, &tables).await, &min_counts);
        audit_checkouts(&first, &min_counts);
        audit_checkouts(&second, &min_counts);
    }
    // The routes still name the killed server, so some streams must move to another copy.
    let min_counts = load.wait_for_progress().await;
    source.kill_server(1);
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    load.wait_for_progress().await;
    drop((load, source));

    let mut target = TestCluster::start_with(|options| options.server_count = 4).await;
    run_on_cluster(&target, &["restore", "--input", &path]).await;
    target.kill_all();
    target.restart_all_and_wait().await;
    target.kill_server(0);
    audit_checkouts(&export_lines(&target, &[]).await, &min_counts);
    let client = target.connect().await;
    for key in (0..SHOPPER_COUNT).map(|shopper| format!("shopper-{shopper}")) {
        let count = read_counter(&client, &key).await.unwrap();
        client.execute(&create_increment(&key)).await.unwrap();
        assert_eq!(read_counter(&client, &key).await.unwrap(), count + 1);
    }
}

#[tokio::test]
async fn restore_keeps_versions_and_outcomes_and_never_guesses_a_later_outcome() {
    let (source, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let (path, client) = (get_path(directory.path(), "backup"), source.connect().await);
    let mut write = Transaction::new();
    write.put(("large", &[0xff, 0][..]), &Row::new().with("text", "x".repeat(900_000).as_str()));
    let saved_id = client.execute(&write).await.unwrap().transaction_id.unwrap();
    let keyed = TransactionOptions::default().with_idempotency_key("checkout-1");
    client.execute_with(&create_increment("keyed"), &keyed).await.unwrap();
    let mut read = Transaction::new();
    read.get(("large", &[0xff, 0][..]));
    let expected_results = client.execute(&read).await.unwrap().results;
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    let expected_lines = export_lines(&source, &[]).await;
    let later_id =
        client.execute(&create_increment("later")).await.unwrap().transaction_id.unwrap();
    assert_eq!(expected_lines.len(), 2, "idempotency keys are not exported");
    assert_eq!(export_lines(&source, &["--input", &path]).await, expected_lines);
    assert_eq!(export_lines(&source, &["--table", "large"]).await.len(), 1);

    let target = TestCluster::start().await;
    let summary = run_on_cluster(&target, &["restore", "--input", &path, "--json"]).await;
    assert_eq!(serde_json::from_str::<Value>(&summary).unwrap()["row_count"], json!(2));
    let client = target.connect().await;
    assert_eq!(export_lines(&target, &[]).await, expected_lines);
    assert!(client.execute(&read).await.unwrap().results == expected_results);
    assert_eq!(client.get_status(StatusQuery::Id(saved_id)).await, Ok(Status::Committed));
    assert_eq!(
        client.get_status(StatusQuery::Id(later_id)).await,
        Ok(Status::Expired { covered_period: None })
    );
    assert!(client.execute_with(&create_increment("keyed"), &keyed).await.unwrap().is_replay);
    let unsent = client.prepare(&create_increment("new")).await.unwrap();
    let status = client.get_status(StatusQuery::Id(unsent.get_id())).await.unwrap();
    assert!(matches!(status, Status::Aborted { .. }), "{status:?}");
}

/// Starts `stampede` against `cluster`, with pipes for its output and errors.
fn spawn_command(cluster: &TestCluster, arguments: &[&str], input: Stdio) -> Child {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments).args(["--cluster", &cluster.get_addresses().join(",")]);
    command.stdin(input).stdout(Stdio::piped()).stderr(Stdio::piped());
    command.kill_on_drop(true).spawn().unwrap()
}

pub async fn increment_and_read_version(client: &Client, key: &str) -> u64 {
    let mut transaction = create_increment(key);
    transaction.get(("counters", key));
    let commit = client.execute(&transaction).await.unwrap();
    let results = commit.decode_results(&transaction).unwrap();
    let OperationResult::Get { version, .. } = results[1] else { panic!("{results:?}") };
    version
}

#[tokio::test]
async fn backup_is_restored_through_a_pipe_and_no_version_is_reused() {
    let (source, target) = (TestCluster::start().await, TestCluster::start().await);
    let client = source.connect().await;
    let large_row = Row::new().with("text", "x".repeat(900_000).as_str());
    for key in 0..4 {
        let mut write = Transaction::new();
        write.put(("large", &key.to_string()), &large_row);
        client.execute(&write).await.unwrap();
    }
    let mut backup = spawn_command(&source, &["backup", "--output", "-"], Stdio::null());
    let pipe = backup.stdout.take().unwrap().try_into().unwrap();
    let restore = spawn_command(&target, &["restore", "--input", "-"], pipe);
    for child in [restore, backup] {
        let output = child.wait_with_output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    let lines = export_lines(&target, &[]).await;
    assert!(lines.len() == 4 && lines == export_lines(&source, &[]).await);

    let mut lost_version = 0;
    for _ in 0..20 {
        lost_version = increment_and_read_version(&client, "key").await;
    }
    assert!(increment_and_read_version(&target.connect().await, "key").await > lost_version);

    // Success would let a script keep a truncated backup.
    let mut backup = spawn_command(&source, &["backup", "--output", "-"], Stdio::null());
    drop(backup.stdout.take());
    assert!(!backup.wait().await.unwrap().success());
}

/// Cancels a restore of `backup` as soon as one partition is complete.
async fn interrupt_restore(client: &Client, backup: &Arc<Backup>) {
    let first_partition = Notify::new();
    let report = |stage, _, _| {
        if stage == "restoring" {
            first_partition.notify_one();
        }
    };
    tokio::select! {
        biased;
        () = first_partition.notified() => {}
        result = restore_backup(client, backup, &report) => panic!("{result:?}"),
    }
}

/// Starts a cluster with more partitions than a restore loads at once.
async fn start_wide_cluster() -> TestCluster {
    TestCluster::start_with(|options| options.partition_count = 160).await
}

/// Like [`start_wide_cluster`], with 2,000 counters.
async fn start_wide_source() -> TestCluster {
    let source = start_wide_cluster().await;
    let mut loader = Loader::new(source.connect().await).await.unwrap();
    for number in 0..2000 {
        loader.add(&create_increment(&number.to_string())).await.unwrap();
    }
    loader.finish().await.unwrap();
    source
}

/// A partition without its image must refuse a read, which would report its row as absent.
async fn assert_unrestored_partitions_are_closed(client: &Client) {
    let options =
        TransactionOptions { timeout: Some(Duration::from_secs(2)), ..Default::default() };
    let reads = (0..160).map(async |number: u32| {
        let mut read = Transaction::new();
        read.check(("counters", &number.to_string())).if_exists(true);
        client.execute_with(&read, &options).await.err().map(|failure| failure.error)
    });
    let errors: Vec<_> =
        futures_util::future::join_all(reads).await.into_iter().flatten().collect();
    assert!(errors.iter().all(|error| error.code.is_retryable()), "{errors:?}");
    assert!(errors.iter().any(|error| error.message.contains("restore")), "{errors:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn image_that_arrives_after_the_inspection_of_a_repeated_restore_opens_no_partition() {
    let (source, directory) = (start_wide_source().await, tempfile::tempdir().unwrap());
    let path = get_path(directory.path(), "backup");
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    drop(source);
    let target = start_wide_cluster().await;
    let client = target.connect().await;
    let backup = Backup::open(File::open(&path).unwrap(), &|_, _, _| ()).unwrap();
    let preparation_count = AtomicI64::new(0);
    let interleave = |stage, _, _| {
        let step = async {
            match (stage == "preparing").then(|| preparation_count.fetch_add(1, Relaxed)) {
                // The command has found the cluster empty.
                Some(0) => interrupt_restore(&client, &backup).await,
                Some(1) => assert_unrestored_partitions_are_closed(&client).await,
                _ => {}
            }
        };
        block_in_place(|| Handle::current().block_on(step));
    };
    assert_eq!(restore_backup(&client, &backup, &interleave).await.unwrap(), 2000);
    assert!(preparation_count.into_inner() > 1);
    assert_eq!(export_lines(&target, &[]).await.len(), 2000);
}

#[tokio::test]
async fn interrupted_restore_is_completed_by_the_same_backup_only() {
    let (source, directory) = (start_wide_source().await, tempfile::tempdir().unwrap());
    let [path, other_path] = ["backup", "other"].map(|name| get_path(directory.path(), name));
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    run_on_cluster(&source, &["backup", "--output", &other_path]).await;
    let expected_lines = export_lines(&source, &["--input", &path]).await;
    drop(source);

    let target = start_wide_cluster().await;
    let (client, addresses) = (target.connect().await, target.get_addresses().join(","));
    let backup = Backup::open(File::open(&path).unwrap(), &|_, _, _| ()).unwrap();
    interrupt_restore(&client, &backup).await;
    assert_command_fails(
        &["restore", "--input", &other_path, "--cluster", &addresses],
        "not empty",
    )
    .await;
    let summary = run_on_cluster(&target, &["restore", "--input", &path]).await;
    assert!(summary.starts_with("restored 2000 rows"), "{summary}");
    assert_eq!(export_lines(&target, &[]).await, expected_lines);

    // Success would claim that the restore has undone this write.
    let client = target.connect().await;
    client.execute(&create_increment("0")).await.unwrap();
    let restore = ["restore", "--input", &path, "--cluster", &addresses];
    assert_command_fails(&restore, "already been restored").await;
    assert_eq!(read_counter(&client, "0").await, Ok(2));

    // The partitions that only the first restore has filled are not complete for the second.
    let mut loader = Loader::new(client.clone()).await.unwrap();
    for number in 0..2000 {
        let mut deletion = Transaction::new();
        deletion.delete(("counters", &number.to_string()));
        loader.add(&deletion).await.unwrap();
    }
    loader.finish().await.unwrap();
    interrupt_restore(&client, &backup).await;
    assert_unrestored_partitions_are_closed(&client).await;
    run_on_cluster(&target, &["restore", "--input", &path]).await;
    assert_eq!(export_lines(&target, &[]).await, expected_lines);
}

#[tokio::test]
async fn restore_refuses_only_feeds_that_the_backup_lacks() {
    let (source, directory) = (start_wide_cluster().await, tempfile::tempdir().unwrap());
    let path = get_path(directory.path(), "backup");
    let creation = ["feed", "create", "sales", "--table", "orders"];
    run_on_cluster(&source, &creation).await;
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    drop(source);

    let target = start_wide_cluster().await;
    let (client, addresses) = (target.connect().await, target.get_addresses().join(","));
    for (name, table) in [("audit", "orders"), ("sales", "stock")] {
        run_on_cluster(&target, &["feed", "create", name, "--table", table]).await;
        let restore = ["restore", "--input", &path, "--cluster", &addresses];
        assert_command_fails(&restore, &format!("feed {name:?} of table {table:?}")).await;
        assert_eq!(client.list_feeds().await.unwrap()[0].definition.tables, [table]);
        client.delete_feed(name).await.unwrap();
    }
    run_on_cluster(&target, &creation).await;
    let backup = Backup::open(File::open(&path).unwrap(), &|_, _, _| ()).unwrap();
    interrupt_restore(&client, &backup).await;
    let count_unavailable = async || {
        let name = r#"partitions{state="unavailable"}"#;
        let counts = (0..3).map(|index| target.read_metric(index, name));
        futures_util::future::join_all(counts).await.into_iter().sum::<f64>()
    };
    wait_until("the metrics show closed partitions", async || count_unavailable().await > 0.0)
        .await;
    run_on_cluster(&target, &["restore", "--input", &path]).await;
    wait_until("the metrics show no closed partition", async || count_unavailable().await == 0.0)
        .await;
    assert_eq!(client.list_feeds().await.unwrap()[0].definition.name, "sales");
}

#[tokio::test]
async fn restore_keeps_or_refuses_a_feed_that_is_created_after_its_check() {
    let (source, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = get_path(directory.path(), "backup");
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    drop(source);

    let target = TestCluster::start().await;
    let (client, feed_check) = (target.connect().await, Notify::new());
    let backup = Backup::open(File::open(&path).unwrap(), &|_, _, _| ()).unwrap();
    let report = |stage, _, _| {
        if stage == "preparing" {
            feed_check.notify_one();
        }
    };
    let mut restore = std::pin::pin!(restore_backup(&client, &backup, &report));
    tokio::select! {
        biased;
        () = feed_check.notified() => {}
        result = &mut restore => panic!("{result:?}"),
    }
    run_on_cluster(&target, &["feed", "create", "audit", "--table", "orders"]).await;
    let result = restore.await;
    let feeds = client.list_feeds().await.unwrap();
    assert!(!feeds.is_empty(), "the restore deleted the feed, and returned {result:?}");
    assert!(format!("{:#}", anyhow::Error::from(result.unwrap_err())).contains("\"audit\""));
    client.delete_feed("audit").await.unwrap();
    restore_backup(&client, &backup, &|_, _, _| ()).await.unwrap();
}

#[tokio::test]
async fn restore_keeps_or_refuses_a_feed_after_an_interrupted_restore_of_another_backup() {
    let (source, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let path = get_path(directory.path(), "backup");
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    drop(source);

    let target = TestCluster::start().await;
    let client = target.connect().await;
    run_on_cluster(&target, &["feed", "create", "sales", "--table", "orders"]).await;
    // The interrupted restore has closed one partition, and loaded none.
    let request = RequestBody::Transaction(TransactionRequest::SetAwaitingRestore {
        restore_id: Some(1),
        last_stream_id: None,
        expected_id: None,
    });
    let is_closed = async || client.call(Target::Primary(PartitionId(0)), &request).await.is_ok();
    wait_until("the partition awaits its restore", is_closed).await;
    let backup = Backup::open(File::open(&path).unwrap(), &|_, _, _| ()).unwrap();
    match restore_backup(&client, &backup, &|_, _, _| ()).await {
        Ok(_) => {
            assert!(!client.list_feeds().await.unwrap().is_empty(), "the restore deleted the feed");
        }
        Err(error) => assert!(error.to_string().contains("sales"), "{error}"),
    }
}

#[tokio::test]
async fn nothing_is_overwritten_and_no_damaged_file_is_restored() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let (path, client) = (get_path(directory.path(), "backup"), cluster.connect().await);
    let addresses = cluster.get_addresses().join(",");
    client.execute(&create_increment("key")).await.unwrap();
    run_on_cluster(&cluster, &["backup", "--output", &path]).await;
    assert_command_fails(&["backup", "--output", &path, "--cluster", &addresses], "--overwrite")
        .await;
    run_on_cluster(&cluster, &["backup", "--output", &path, "--overwrite"]).await;
    run_on_cluster(&cluster, &["restore", "--input", &path, "--verify-only"]).await;
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);

    client.execute(&create_increment("key")).await.unwrap();
    assert_command_fails(&["restore", "--input", &path, "--cluster", &addresses], "not empty")
        .await;
    assert_eq!(read_counter(&client, "key").await.unwrap(), 2);

    let other = TestCluster::start_with(|options| options.partition_count = 4).await;
    let restore = ["restore", "--input", &path, "--cluster", &other.get_addresses()[0]];
    assert_command_fails(&restore, "the backup has 16 partitions, but the cluster has 4").await;
    let mut content = std::fs::read(&path).unwrap();
    content[40] ^= 1;
    std::fs::write(&path, content).unwrap();
    assert_command_fails(&restore, "damaged").await;
    std::fs::write(&path, "table,key\n").unwrap();
    assert_command_fails(&restore, "not a Stampede backup").await;
}

#[tokio::test]
async fn terminated_backup_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let silent_server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = Command::new(EXECUTABLE);
    command.args(["backup", "--output", &get_path(directory.path(), "shop.backup"), "--cluster"]);
    command.arg(silent_server.local_addr().unwrap().to_string());
    let mut child = command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let _connection = silent_server.accept().await.unwrap();
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(!child.wait().await.unwrap().success());
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn server_refuses_restore_requests_that_would_break_a_partition() {
    let cluster = TestCluster::start().await;
    let (client, partition) =
        (cluster.connect().await, PartitionId::from_key(b"key", PARTITION_COUNT));
    let send_part = async |sequence, part: RestorePart<'_>| {
        let body = RequestBody::Restore(RestoreRequest { stream_id: 1, sequence, part });
        client.call(Target::Primary(partition), &body).await.map(drop).map_err(|error| error.code)
    };
    let end = RestorePart::End(LogPosition::default());
    for space in Space::ALL {
        let mutation =
            Mutation { space, group: b"clock", sort_key: b"", value: Some(&[0xfd, 0xff, 0x7f]) };
        let mutation = match space {
            Space::Metadata => Mutation { value: Some(&[0xff]), ..mutation },
            _ => mutation,
        };
        let mut records = Vec::new();
        VersionedMutation { version: 1, mutation }.write(&mut records);
        assert_eq!(
            send_part(0, RestorePart::Records(&records)).await,
            Err(ErrorCode::InvalidRequest),
            "{space:?}"
        );
        assert_eq!(send_part(1, end).await, Err(ErrorCode::Cancelled));
    }
    let last_position = LogPosition { index: u64::MAX, ..LogPosition::default() };
    assert_eq!(send_part(0, RestorePart::End(last_position)).await, Err(ErrorCode::InvalidRequest));

    // A write during the restore wins over the image.
    assert_eq!(send_part(0, RestorePart::Records(&[])).await, Ok(()));
    client.execute(&create_increment("key")).await.unwrap();
    assert_eq!(send_part(1, end).await, Err(ErrorCode::InvalidRequest));
    assert_eq!(read_counter(&client, "key").await.unwrap(), 1);
}

#[tokio::test]
async fn backup_with_the_largest_stored_reply_is_restored() {
    let start_cluster = || TestCluster::start_with(|options| options.partition_count = 1);
    let (source, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    let (client, path) = (source.connect().await, get_path(directory.path(), "backup"));
    let mut load = Transaction::new();
    load.put(("files", "large"), &Row::new().with("content", vec![1_u8; (1 << 20) - 100]));
    load.put(("files", "small"), &Row::new().with("content", vec![1_u8; 100 << 10]));
    client.execute(&load).await.unwrap();
    let mut reads = Transaction::new();
    (0..8).for_each(|_| reads.get(("files", "large")));
    reads.delete(("files", "large"));
    client.execute(&reads).await.unwrap();
    run_on_cluster(&source, &["backup", "--output", &path]).await;
    let expected = export_lines(&source, &[]).await;
    drop((client, source));
    let target = start_cluster().await;
    run_on_cluster(&target, &["restore", "--input", &path]).await;
    assert!(export_lines(&target, &[]).await == expected);
}

#[tokio::test]
async fn damage_after_the_verification_of_a_backup_is_reported() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let (path, mut put) = (get_path(directory.path(), "backup"), Transaction::new());
    put.put(("accounts", "ada"), &Row::new().with("note", "1000 units"));
    cluster.connect().await.execute(&put).await.unwrap();
    run_on_cluster(&cluster, &["backup", "--output", &path]).await;
    let backup = Backup::open(File::open(&path).unwrap(), &|_, _, _| ()).unwrap();
    let mut content = std::fs::read(&path).unwrap();
    let offset = content.windows(10).position(|window| window == b"1000 units").unwrap();
    content[offset] = b'9';
    std::fs::write(&path, content).unwrap();
    let error = backup.count_rows(&|_, _, _| ()).await.unwrap_err();
    assert!(error.to_string().contains("damaged"), "{error}");
}

/// Until the planner answers, a restarted server knows the routes of its own partitions only.
#[tokio::test]
async fn capture_waits_for_routes_that_its_seed_does_not_know_yet() {
    let mut cluster = TestCluster::start_with(|options| options.server_count = 5).await;
    let mut options = cluster.create_client_options(AccessLevel::Admin);
    options.addresses.truncate(1);
    options.settings.timeout = TEST_TIMEOUT;
    cluster.kill_server(0);
    (1..5).for_each(|index| cluster.pause_server(index));
    cluster.restart_server(0).unwrap();
    let resume_servers = async {
        let is_started =
            async || Connection::connect(&options.addresses[0], &options).await.is_ok();
        wait_until("the seed accepts clients", is_started).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        (1..5).for_each(|index| cluster.resume_server(index));
    };
    let capture = capture_backup(&options, &[], std::io::sink(), &|_, _, _| ());
    tokio::join!(capture, resume_servers).0.unwrap();
}
