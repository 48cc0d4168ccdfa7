//! The upgrade from each release, whose servers were killed with transactions in flight.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::SystemTime;

use serde_json::Value;
use stampede_backup::recovery::{Remedy, plan_recovery};
use stampede_backup::{Backup, BackupInfo};
use stampede_client::{
    Client, ClientOptions, Comparison, Row, Segment, Status, StatusQuery, Transaction,
    TransactionOptions,
};
use stampede_protocol::frame::encode;
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

use super::FIXTURE_DIRECTORY;
use super::format_5::{
    FORMAT_5_FIXTURE, audit_inventory_feed, audit_keys, audit_keys_from_before_the_upgrade,
    audit_ledger_feed,
};
use super::format_6::{FORMAT_6_FIXTURE, VERSION_2_FIXTURE};
use super::holds::audit_holds;
use crate::backup::export_lines;
use crate::feeds::drain_feed;
use crate::harness::{TEST_TIMEOUT, TestCluster, resume_feed, run_on_cluster, wait_until};

const FORMAT_3_FIXTURE: &str = "release-0.1.0";
const FORMAT_4_FIXTURE: &str = "format-4";
/// The feed of [`FORMAT_4_FIXTURE`] has acknowledged the orders below this number.
pub const FIRST_FEED_ORDER: usize = 20;
const SEGMENT_BYTES: u64 = 32 << 20;
pub const INITIAL_STOCK: i64 = 1000;
pub const CART_COUNT: usize = 400;
const ORDER_TTL_MS: u64 = 3_600_000;

/// Returns the transaction that the fixture's clients sent as checkout `number`.
pub fn create_checkout(number: usize) -> Transaction {
    let mut checkout = Transaction::new();
    checkout.update(("stock", &format!("item-{}", number % 3))).add("available", -1).if_field(
        "available",
        Comparison::Gte,
        1,
    );
    checkout.update(("counters", &format!("total-{}", number % 5))).add("count", 1);
    checkout.check(("catalog", "prices")).if_exists(true);
    let order = Row::new().with("number", number as i64);
    checkout.insert(("orders", &number.to_string()), &order).set_ttl_ms(ORDER_TTL_MS);
    checkout.delete(("carts", &number.to_string()));
    checkout
}

/// A line of `checkouts.txt`.
struct SentCheckout {
    number: usize,
    /// An idempotency key or a transaction id.
    identifier: String,
    state: String,
}

fn read_checkouts(fixture: &str) -> Vec<SentCheckout> {
    let text = fs::read_to_string(format!("{FIXTURE_DIRECTORY}/{fixture}/checkouts.txt")).unwrap();
    let parse_line = |line: &str| {
        let fields: Vec<_> = line.split(' ').collect();
        SentCheckout {
            number: fields[0].parse().unwrap(),
            identifier: fields[1].into(),
            state: fields[2].into(),
        }
    };
    text.lines().map(parse_line).collect()
}

pub fn select_numbers(fixture: &str, states: &[&str]) -> BTreeSet<usize> {
    let checkouts = read_checkouts(fixture).into_iter();
    checkouts.filter(|sent| states.contains(&&*sent.state)).map(|sent| sent.number).collect()
}

pub async fn start_empty_cluster() -> TestCluster {
    TestCluster::start_with(|options| options.partition_count = 8).await
}

/// Returns a stopped cluster with the data directories of the fixture.
pub async fn install_fixture(fixture: &str) -> TestCluster {
    replace_directories(fixture, start_empty_cluster().await)
}

fn replace_directories(fixture: &str, mut cluster: TestCluster) -> TestCluster {
    cluster.kill_all();
    for server in cluster.get_servers() {
        fs::remove_dir_all(&server.data_dir).unwrap();
        fs::create_dir(&server.data_dir).unwrap();
        let entries =
            fs::read_dir(format!("{FIXTURE_DIRECTORY}/{fixture}/server-{}", server.id)).unwrap();
        for entry in entries.map(Result::unwrap) {
            let path = server.data_dir.join(entry.file_name());
            copy_file(&entry.path(), &path);
            if path.file_stem().is_some_and(|stem| stem == "cluster") {
                replace_addresses(fixture, &path, &cluster);
            }
        }
    }
    cluster
}

/// Copies a file of a fixture, and restores the zeros at the end of a segment.
pub fn copy_file(source: &Path, target: &Path) {
    fs::copy(source, target).unwrap();
    if target.extension().is_some_and(|extension| extension == "log") {
        fs::File::options().write(true).open(target).unwrap().set_len(SEGMENT_BYTES).unwrap();
    }
}

/// Makes the cluster file at `path` name the servers of `cluster`. All addresses have one length.
fn replace_addresses(fixture: &str, path: &Path, cluster: &TestCluster) {
    let original = fs::read(path).unwrap();
    let mut content = original.clone();
    let old_addresses =
        fs::read_to_string(format!("{FIXTURE_DIRECTORY}/{fixture}/addresses.txt")).unwrap();
    let new_addresses =
        cluster.get_servers().iter().flat_map(|server| [&server.address, &server.http_address]);
    for (old, new) in old_addresses.split_whitespace().zip(new_addresses) {
        for offset in
            (0..original.len()).filter(|&offset| original[offset..].starts_with(old.as_bytes()))
        {
            content[offset..][..old.len()].copy_from_slice(new.as_bytes());
        }
    }
    let payload_bytes = u32::from_le_bytes(content[20..24].try_into().unwrap()) as usize;
    let checksum = xxh3_64(&content[16..24 + payload_bytes]);
    content[8..16].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, content).unwrap();
}

/// Asserts that the rows reflect whole checkouts only, and returns the numbers of those.
pub async fn audit_rows(cluster: &TestCluster) -> BTreeSet<usize> {
    let lines = export_lines(cluster, &[]).await;
    let rows: Vec<Value> = lines.iter().map(|line| serde_json::from_str(line).unwrap()).collect();
    let select_rows = |table: &'static str| rows.iter().filter(move |row| row["table"] == table);
    let parse_number = |row: &Value| -> usize {
        row["key"].as_str().unwrap().rsplit('-').next().unwrap().parse().unwrap()
    };
    let orders: BTreeSet<_> = select_rows("orders").map(parse_number).collect();
    let carts: BTreeSet<_> = select_rows("carts").map(parse_number).collect();
    assert_eq!(carts, &BTreeSet::from_iter(0..CART_COUNT) - &orders);
    for row in select_rows("orders") {
        assert_eq!(row["row"]["number"], parse_number(row));
        let ttl_ms = row["ttl_ms"].as_u64().unwrap();
        assert!(ttl_ms.abs_diff(ORDER_TTL_MS) < ORDER_TTL_MS / 10, "{row}");
    }
    let count_orders = |row, modulus: usize| {
        orders.iter().filter(|&number| number % modulus == parse_number(row)).count() as i64
    };
    for row in select_rows("stock") {
        assert_eq!(row["row"]["available"], INITIAL_STOCK - count_orders(row, 3));
    }
    for row in select_rows("counters") {
        assert_eq!(row["row"]["count"], count_orders(row, 5));
    }
    assert_eq!(["stock", "counters", "catalog"].map(|table| select_rows(table).count()), [3, 5, 1]);
    orders
}

/// Asserts that the outcome of every transaction id and key agrees with `orders`. Resends the keyed
/// checkouts, and returns the orders after that.
async fn settle_checkouts(
    fixture: &str,
    client: &Client,
    mut orders: BTreeSet<usize>,
) -> BTreeSet<usize> {
    for SentCheckout { number, identifier, .. } in read_checkouts(fixture) {
        if let Ok(id) = identifier.parse() {
            let status = client.get_status(StatusQuery::Id(id)).await.unwrap();
            assert_eq!(status == Status::Committed, orders.contains(&number), "{id}: {status:?}");
        } else {
            let options = TransactionOptions {
                idempotency_key: Some(identifier.into()),
                ..Default::default()
            };
            let commit = client.execute_with(&create_checkout(number), &options).await.unwrap();
            assert_eq!(commit.is_replay, !orders.insert(number), "checkout {number}");
        }
    }
    orders
}

/// Asserts that the feeds of `fixture` hold each unacknowledged one of `orders` once, and that its
/// other idempotency keys have their outcomes.
async fn audit_feeds_and_keys(fixture: &str, cluster: &TestCluster, orders: &BTreeSet<usize>) {
    if fixture == FORMAT_3_FIXTURE {
        return;
    }
    let client = cluster.connect().await;
    let changes = drain_feed(&client, "fulfilment", Segment::ALL).await;
    let rows = changes.iter().map(|change| change.row.as_ref().unwrap());
    let mut numbers: Vec<_> = rows.map(|row| row.get_integer("number").unwrap() as usize).collect();
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(orders.range(FIRST_FEED_ORDER..).copied()));
    if fixture == FORMAT_5_FIXTURE {
        audit_inventory_feed(&client, &numbers).await;
        audit_ledger_feed(&client).await;
        audit_keys(fixture, cluster).await;
    } else if fixture == VERSION_2_FIXTURE {
        audit_keys(fixture, cluster).await;
        audit_holds(cluster).await;
    }
}

async fn check_upgrade(fixture: &str, mut cluster: TestCluster) {
    cluster.restart_all_and_wait().await;
    if fixture == FORMAT_5_FIXTURE {
        audit_keys_from_before_the_upgrade(&cluster).await;
    }
    check_upgraded_cluster(fixture, cluster).await;
}

async fn check_upgraded_cluster(fixture: &str, mut cluster: TestCluster) {
    cluster.wait_until_ready(TEST_TIMEOUT).await.unwrap();
    let orders = audit_rows(&cluster).await;
    assert!(orders.is_superset(&select_numbers(fixture, &["saved", "acknowledged"])));
    let client = cluster.connect().await;
    let orders = settle_checkouts(fixture, &client, orders).await;

    // This conflicts with the guard of every checkout whose intent is left.
    let mut write = Transaction::new();
    write.put(("catalog", "prices"), &Row::new());
    client.execute(&write).await.unwrap();
    let has_expired = async || export_lines(&cluster, &["--table", "leases"]).await.is_empty();
    wait_until("the short leases have expired", has_expired).await;

    // The logs now have segments of both formats.
    cluster.kill_all();
    cluster.restart_all_and_wait().await;
    assert_eq!(audit_rows(&cluster).await, orders);
    assert_eq!(settle_checkouts(fixture, &cluster.connect().await, orders.clone()).await, orders);
    audit_feeds_and_keys(fixture, &cluster, &orders).await;
}

#[tokio::test]
async fn crashed_cluster_opens_whole() {
    check_upgrade(FORMAT_3_FIXTURE, install_fixture(FORMAT_3_FIXTURE).await).await;
}

#[tokio::test]
async fn crashed_cluster_of_format_4_opens_whole() {
    check_upgrade(FORMAT_4_FIXTURE, install_fixture(FORMAT_4_FIXTURE).await).await;
}

#[tokio::test]
async fn crashed_cluster_of_format_5_opens_whole() {
    check_upgrade(FORMAT_5_FIXTURE, install_fixture(FORMAT_5_FIXTURE).await).await;
}

#[tokio::test]
async fn crashed_cluster_of_format_6_opens_whole() {
    check_upgrade(FORMAT_6_FIXTURE, install_fixture(FORMAT_6_FIXTURE).await).await;
}

#[tokio::test]
async fn crashed_cluster_of_cluster_version_2_opens_whole() {
    check_upgrade(VERSION_2_FIXTURE, install_fixture(VERSION_2_FIXTURE).await).await;
}

/// Kills all servers during the first checkpoint cycle, and again once images have replaced the old segments.
async fn check_interrupted_conversion(fixture: &str) {
    let cluster = TestCluster::start_with(|options| {
        options.partition_count = 8;
        options.server_arguments.push("--disk-limit=160MiB".to_owned());
    });
    let mut cluster = replace_directories(fixture, cluster.await);
    let mut filler = Transaction::new();
    let content = Vec::from_iter((0..500_000).map(|_| rand::random::<u8>()));
    filler.put(("filler", "key"), &Row::new().with("content", &content[..]));
    for metric in ["disk_image_bytes", "checkpoints_total"] {
        cluster.restart_all_and_wait().await;
        let client = cluster.connect().await;
        while cluster.read_metric(0, metric).await == 0.0 {
            for _ in 0..4 {
                client.execute(&filler).await.unwrap();
            }
        }
        cluster.kill_all();
    }
    cluster.restart_all_and_wait().await;
    check_upgraded_cluster(fixture, cluster).await;
}

#[tokio::test]
async fn interrupted_conversion_of_each_format_to_images_loses_nothing() {
    for fixture in [FORMAT_3_FIXTURE, FORMAT_4_FIXTURE, FORMAT_5_FIXTURE] {
        check_interrupted_conversion(fixture).await;
    }
}

#[tokio::test]
async fn crashed_cluster_opens_whole_with_one_damaged_log() {
    let mut cluster = install_fixture(FORMAT_3_FIXTURE).await;
    let path = cluster.get_servers()[0].data_dir.join("wal-000002.log");
    let mut content = fs::read(&path).unwrap();
    content[40] ^= 1;
    fs::write(&path, content).unwrap();
    (0..cluster.get_servers().len()).for_each(|index| cluster.restart_server(index).unwrap());
    let options = ClientOptions::new(cluster.get_addresses());
    wait_until("every server answers, and a damaged copy blocks an election", async || {
        plan_recovery(&options, &|_, _, _| ()).await.is_ok_and(|plan| {
            plan.unreachable_servers.is_empty()
                && plan.partitions.iter().any(|partition| partition.remedy == Remedy::TrustDisks)
        })
    })
    .await;
    run_on_cluster(&cluster, &["recover", "--trust-disks", "--yes"]).await;
    check_upgraded_cluster(FORMAT_3_FIXTURE, cluster).await;
}

/// Returns the saved backup with the present as its time. A restore keeps the outcomes of transaction
/// ids only while the backup is younger than their retention.
fn copy_backup_with_current_time(fixture: &str) -> NamedTempFile {
    let path = format!("{FIXTURE_DIRECTORY}/{fixture}/backup");
    let info = Backup::open(fs::File::open(&path).unwrap(), &|_, _, _| ()).unwrap().get_info();
    let created_unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let [old_info, new_info] = [info, BackupInfo { created_unix_ms, ..info }].map(|info| {
        let mut bytes = Vec::new();
        encode(&mut bytes, &info);
        bytes
    });
    let mut bytes = fs::read(path).unwrap();
    let start = bytes.windows(old_info.len()).rposition(|window| window == old_info).unwrap();
    bytes.splice(start..start + old_info.len(), new_info);
    let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
    *checksum = xxh3_64(content).to_le_bytes();
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    file
}

async fn check_restore(fixture: &str) {
    let cluster = start_empty_cluster().await;
    let backup = copy_backup_with_current_time(fixture);
    run_on_cluster(&cluster, &["restore", "--input", backup.path().to_str().unwrap()]).await;
    for feed in cluster.connect().await.list_feeds().await.unwrap() {
        resume_feed(&cluster, &feed.definition.name).await;
    }
    let orders = audit_rows(&cluster).await;
    assert_eq!(orders, select_numbers(fixture, &["saved"]));
    let orders = settle_checkouts(fixture, &cluster.connect().await, orders).await;
    assert_eq!(audit_rows(&cluster).await, orders);
    audit_feeds_and_keys(fixture, &cluster, &orders).await;
}

#[tokio::test]
async fn backup_with_transactions_in_flight_is_restored_whole() {
    check_restore(FORMAT_3_FIXTURE).await;
}

#[tokio::test]
async fn backup_of_format_2_is_restored_whole() {
    check_restore(FORMAT_4_FIXTURE).await;
}

#[tokio::test]
async fn backup_of_format_3_is_restored_whole() {
    check_restore(FORMAT_5_FIXTURE).await;
}

#[tokio::test]
async fn backup_of_format_4_is_restored_whole() {
    check_restore(FORMAT_6_FIXTURE).await;
}

#[tokio::test]
async fn backup_of_cluster_version_2_is_restored_whole() {
    check_restore(VERSION_2_FIXTURE).await;
}
