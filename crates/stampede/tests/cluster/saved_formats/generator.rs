//! Writes the fixture of a release with that release's program. `tests/fixtures/README.md` has the command.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{env, fs};

use futures_util::future::join_all;
use serde_json::Value;
use stampede_client::{
    Client, Error, ErrorCode, Failure, FeedDefinition, IdempotencyKey, Row, Segment, StatusQuery,
    Transaction, TransactionOptions,
};
use tokio::process::Command;
use tokio::task::JoinHandle;

use super::FIXTURE_DIRECTORY;
use super::crashed_cluster::{CART_COUNT, FIRST_FEED_ORDER, INITIAL_STOCK, create_checkout};
use super::format_5::{create_payment, resend_payment};
use super::future_uuids::format_uuid;
use super::holds::{create_hold, create_seats};
use crate::feeds::drain_feed;
use crate::harness::{TestCluster, wait_until};

/// Exceeds the time from a row's creation to the backup or the crash that must contain it.
const SHORT_TTL: Duration = Duration::from_secs(3);

async fn start_cluster(program: &Path) -> TestCluster {
    TestCluster::start_with(|options| {
        (options.executable, options.partition_count) = (program.to_owned(), 8);
    })
    .await
}

fn create_command(program: &Path, cluster: &TestCluster, arguments: &[&str]) -> Command {
    let mut command = Command::new(program);
    command.args(arguments).args(["--cluster", &cluster.get_addresses().join(",")]);
    command.kill_on_drop(true);
    command
}

async fn load_rows(client: &Client) {
    let mut rows = create_seats();
    for index in 0..3 {
        rows.put(("stock", &format!("item-{index}")), &Row::new().with("available", INITIAL_STOCK));
    }
    for index in 0..5 {
        rows.put(("counters", &format!("total-{index}")), &Row::new().with("count", 0));
    }
    rows.put(("catalog", "prices"), &Row::new());
    client.execute(&rows).await.unwrap();
    for number in 0..CART_COUNT {
        let mut cart = Transaction::new();
        cart.put(("carts", &number.to_string()), &Row::new());
        client.execute(&cart).await.unwrap();
    }
}

/// Stores a key of each kind with each outcome, and returns their lines of `keys.txt`.
async fn store_keys(client: &Client, phase: &str) -> String {
    let mut lines = String::new();
    for outcome in ["committed", "failed", "cancelled", "interactive", "function_failed"] {
        let uuid_kind = format!("uuid/{}", format_uuid(SystemTime::now()));
        for (kind, scope, retention_s) in [
            ("plain", "-", "-"),
            (uuid_kind.as_str(), "-", "-"),
            ("scoped", "ann", "-"),
            ("short", "-", "1800"),
            ("long", "-", "604800"),
        ] {
            let name = format!("{phase}-{outcome}-{kind}");
            writeln!(lines, "{name} {scope} {retention_s} {outcome}").unwrap();
            let key = IdempotencyKey::new(name.as_str())
                .with_retention(retention_s.parse().ok().map(Duration::from_secs))
                .with_scope(scope.trim_matches('-'));
            store_outcome(client, key, &name, outcome).await;
        }
    }
    lines
}

async fn store_outcome(client: &Client, key: IdempotencyKey, name: &str, outcome: &str) {
    let options = TransactionOptions::default().with_idempotency_key(key.clone());
    match outcome {
        "cancelled" => drop(client.get_status(StatusQuery::Key { key, age: None }).await.unwrap()),
        "failed" => {
            let (mut block, mut unblock) = (Transaction::new(), Transaction::new());
            block.put(("blocks", "ann"), &Row::new());
            unblock.delete(("blocks", "ann"));
            client.execute(&block).await.unwrap();
            client.execute_with(&create_payment(name), &options).await.unwrap_err();
            client.execute(&unblock).await.unwrap();
        }
        "function_failed" => {
            let error = Failure::from(Error::new(ErrorCode::FunctionFailed, "declined"));
            let fail = |_| std::future::ready(Err::<(), _>(error.clone()));
            client.transact_with(options, fail).await.unwrap_err();
        }
        _ => assert_eq!(resend_payment(client, key, outcome == "interactive").await, Ok(false)),
    }
}

/// Sends checkout `number`, and returns its key or id, and the task that awaits its result.
async fn start_checkout(client: &Client, number: usize) -> (String, JoinHandle<bool>) {
    let (client, checkout) = (client.clone(), create_checkout(number));
    if number % 2 == 1 {
        let prepared = client.prepare(&checkout).await.unwrap();
        let id = prepared.get_id().to_string();
        return (id, tokio::spawn(async { prepared.execute(None).await.is_ok() }));
    }
    let key = format!("checkout-{number}");
    let options = TransactionOptions::default().with_idempotency_key(key.clone());
    (key, tokio::spawn(async move { client.execute_with(&checkout, &options).await.is_ok() }))
}

/// Commits the checkouts `numbers` in groups of ten, and returns their keys and ids.
async fn commit_checkouts(client: &Client, numbers: std::ops::Range<usize>) -> Vec<String> {
    let mut identifiers = Vec::new();
    for group in Vec::from_iter(numbers).chunks(10) {
        let checkouts = group.iter().map(|&number| start_checkout(client, number));
        for (identifier, task) in join_all(checkouts).await {
            assert!(task.await.unwrap(), "checkout {identifier} failed");
            identifiers.push(identifier);
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    identifiers
}

async fn store_expiring_rows(client: &Client, phase: &str) {
    for index in 0..4 {
        for (kind, ttl) in [("short", SHORT_TTL), ("long", Duration::from_secs(3600))] {
            client.execute(&create_hold(index, &format!("{kind}-{phase}"), ttl)).await.unwrap();
        }
    }
    let mut lease = Transaction::new();
    lease.put(("leases", phase), &Row::new()).set_ttl(SHORT_TTL);
    client.execute(&lease).await.unwrap();
}

async fn list_saved_orders(program: &Path, backup_path: &str) -> Vec<usize> {
    let arguments = ["export", "--input", backup_path, "--table", "orders", "--output", "-"];
    let output = Command::new(program).args(arguments).output().await.unwrap();
    let rows = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    rows.map(|row| row.unwrap()["key"].as_str().unwrap().parse().unwrap()).collect()
}

/// Copies the data directories of the stopped `cluster`, without the zeros at the ends of its segments.
fn copy_directories(cluster: &TestCluster, output_directory: &Path) {
    let mut addresses = String::new();
    for server in cluster.get_servers() {
        writeln!(addresses, "{} {}", server.address, server.http_address).unwrap();
        let directory = output_directory.join(format!("server-{}", server.id));
        fs::create_dir_all(&directory).unwrap();
        for entry in fs::read_dir(&server.data_dir).unwrap().map(Result::unwrap) {
            let mut content = fs::read(entry.path()).unwrap();
            if entry.file_name().to_string_lossy().starts_with("wal-") {
                content.truncate(content.iter().rposition(|&byte| byte != 0).map_or(0, |i| i + 1));
            }
            if entry.path() != server.get_log_path() {
                fs::write(directory.join(entry.file_name()), content).unwrap();
            }
        }
    }
    fs::write(output_directory.join("addresses.txt"), addresses).unwrap();
}

#[tokio::test]
#[ignore = "adds the fixture of a release"]
async fn write_fixture() {
    let program = &PathBuf::from(env::var("STAMPEDE_BINARY").unwrap());
    let directory = Path::new(FIXTURE_DIRECTORY).join(env::var("STAMPEDE_FIXTURE").unwrap());
    fs::create_dir(&directory).unwrap();
    let [backup_path, location] =
        ["backup", "continuous"].map(|name| directory.join(name).display().to_string());
    let (mut source, mut standby) = (start_cluster(program).await, start_cluster(program).await);

    let client = source.connect().await;
    load_rows(&client).await;
    let (name, tables) = ("fulfilment".to_owned(), vec!["orders".into()]);
    client.create_feed(FeedDefinition { name, tables, max_bytes: 1 << 24 }).await.unwrap();
    let mut identifiers = commit_checkouts(&client, 0..FIRST_FEED_ORDER).await;
    assert_eq!(drain_feed(&client, "fulfilment", Segment::ALL).await.len(), FIRST_FEED_ORDER);
    let mut keys = store_keys(&client, "checkpoint").await;
    source.shut_down().await;
    source.restart_all_and_wait().await;

    let client = source.connect().await;
    let follow = ["backup", "--follow", "--output", &location];
    let source_addresses = source.get_addresses().join(",");
    let copies = [
        create_command(program, &source, &follow).spawn().unwrap(),
        create_command(program, &standby, &["standby", "--source", &source_addresses])
            .spawn()
            .unwrap(),
    ];
    keys += &store_keys(&client, "log").await;
    store_expiring_rows(&client, "backup").await;
    identifiers.extend(commit_checkouts(&client, FIRST_FEED_ORDER..100).await);
    let mut backup = create_command(program, &source, &["backup", "--output", &backup_path]);
    let (status, committed) = tokio::join!(backup.status(), commit_checkouts(&client, 100..320));
    assert!(status.unwrap().success());
    identifiers.extend(committed);
    let now_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos();
    wait_until("the continuous backup and the standby have the checkouts", async || {
        let mut status = create_command(program, &standby, &["standby", "status", "--json"]);
        let status: Value = serde_json::from_slice(&status.output().await.unwrap().stdout).unwrap();
        status["cut"].as_str().is_some_and(|cut| cut.parse::<u128>().unwrap() > now_ns)
            && list_saved_orders(program, &location).await.len() == identifiers.len()
    })
    .await;

    // The paused server's votes and acknowledgements are missing, which leaves intents and decisions.
    store_expiring_rows(&client, "crash").await;
    let acknowledged_count = identifiers.len();
    source.pause_server(2);
    for number in acknowledged_count..acknowledged_count + 40 {
        identifiers.push(start_checkout(&client, number).await.0);
    }
    tokio::time::sleep(Duration::from_millis(40)).await;
    source.kill_all();
    standby.kill_all();
    drop(copies);

    copy_directories(&source, &directory);
    copy_directories(&standby, &directory.join("standby"));
    let (saved_orders, mut lines) = (list_saved_orders(program, &backup_path).await, String::new());
    for (number, identifier) in identifiers.iter().enumerate() {
        let state = match (saved_orders.contains(&number), number < acknowledged_count) {
            (true, _) => "saved",
            (false, true) => "acknowledged",
            (false, false) => "unknown",
        };
        writeln!(lines, "{number} {identifier} {state}").unwrap();
    }
    fs::write(directory.join("checkouts.txt"), lines).unwrap();
    fs::write(directory.join("keys.txt"), keys).unwrap();
}
