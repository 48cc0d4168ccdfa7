//! Table scans and `archive`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde_json::Value;
use stampede_backup::archive::{ArchiveDirectory, Archiver, VersionLimits};
use stampede_backup::{Backup, capture_backup, export_rows};
use stampede_client::{
    Client, Comparison, Condition, ErrorCode, Loader, PartitionId, Row, ScanPace, Segment,
    TableQuery, Transaction, ValueRef,
};
use stampede_protocol::handshake::AccessLevel;
use tokio::process::Command;

use crate::harness::{
    EXECUTABLE, TEST_TIMEOUT, TestCluster, assert_command_fails, create_increment, run_on_cluster,
    wait_until,
};

const TABLE: &str = "orders";

/// Writes the order `number`, which shares its partition key with every 50th.
fn create_order(number: i64, status: &str) -> Transaction {
    let padding = "x".repeat(500);
    let row = Row::new().with("number", number).with("status", status).with("padding", &*padding);
    let mut transaction = Transaction::new();
    transaction.put((TABLE, &(number % 50).to_string(), &number.to_string()), &row);
    transaction
}

async fn load_orders(client: &Client, count: i64) {
    let mut loader = Loader::new(client.clone()).await.unwrap();
    for number in 0..count {
        loader.add(&create_order(number, "paid")).await.unwrap();
        loader.add(&create_increment(&number.to_string())).await.unwrap();
    }
    loader.finish().await.unwrap();
}

/// Returns the sorted numbers of the orders that satisfy `conditions`.
async fn scan_numbers(client: &Client, conditions: &[Condition<'_>]) -> Vec<i64> {
    let mut scan =
        client.scan_table(TableQuery::new(TABLE, conditions).unwrap(), ScanPace::default());
    let mut numbers = Vec::new();
    while let Some(rows) = scan.read_rows().await.unwrap() {
        numbers.extend(rows.iter().map(|row| row.row.get_integer("number").unwrap()));
    }
    numbers.sort_unstable();
    numbers
}

fn list_archive_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "jsonl"));
    paths.sort();
    paths
}

/// Returns the last archived status of each order.
fn read_archive(directory: &Path) -> BTreeMap<i64, String> {
    let paths = list_archive_files(directory);
    let text: String = paths.iter().map(|path| std::fs::read_to_string(path).unwrap()).collect();
    let rows = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["row"].take());
    rows.map(|row| (row["number"].as_i64().unwrap(), row["status"].as_str().unwrap().into()))
        .collect()
}

#[tokio::test]
async fn scan_returns_each_row_once_although_the_primary_moves_after_each_page() {
    let cluster = TestCluster::start_with(|options| options.partition_count = 1).await;
    let client = cluster.connect().await;
    load_orders(&client, 4000).await;
    let (query, mut cursor, mut numbers) = (TableQuery::new(TABLE, &[]).unwrap(), None, Vec::new());
    for (page_index, server) in cluster.get_servers().iter().cycle().enumerate() {
        let page = client.read_table_page(&query, Segment::ALL, cursor.as_deref()).await.unwrap();
        numbers.extend(page.rows.iter().map(|row| row.row.get_integer("number").unwrap()));
        cursor = page.cursor;
        if cursor.is_none() {
            assert!(page_index > 6, "the scan took only {page_index} pages");
            break;
        }
        client.migrate_partition(PartitionId(0), server.id, TEST_TIMEOUT).await.unwrap();
    }
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq(0..4000));
    for cursor in [&[0][..], &[0, 1], &[0, 0, 0xff]] {
        let error = client.read_table_page(&query, Segment::ALL, Some(cursor)).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidRequest, "{cursor:?}");
    }
}

#[tokio::test]
async fn pages_return_each_row_once_from_empty_small_and_large_partitions() {
    let cluster = TestCluster::start_with(|options| options.partition_count = 100).await;
    let (client, query) = (cluster.connect().await, TableQuery::new(TABLE, &[]).unwrap());
    load_orders(&client, 200).await;
    // The orders of three partition keys take several requests each.
    let large_numbers = (200..60_000).filter(|number| number % 50 < 3);
    let mut loader = Loader::new(client.clone()).await.unwrap();
    for number in large_numbers.clone() {
        loader.add(&create_order(number, "paid")).await.unwrap();
    }
    loader.finish().await.unwrap();
    let (mut cursor, mut numbers) = (None, Vec::new());
    loop {
        let page = client.read_table_page(&query, Segment::ALL, cursor.as_deref()).await.unwrap();
        numbers.extend(page.rows.iter().map(|row| row.row.get_integer("number").unwrap()));
        cursor = page.cursor;
        if cursor.is_none() {
            break;
        }
    }
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq((0..200).chain(large_numbers)));
}

#[tokio::test]
async fn scan_needs_only_a_read_token_and_sees_each_acknowledged_commit() {
    let cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    let writer = cluster.connect().await;
    let reader =
        Client::connect(cluster.create_client_options(AccessLevel::ReadOnly)).await.unwrap();
    for number in 0..30 {
        // The order is in a participant, which learns of the commit after the client.
        let mut checkout = create_increment("hot");
        checkout.append(&create_order(number, "paid"));
        writer.execute(&checkout).await.unwrap();
        let operand = ValueRef::Integer(number);
        let condition = Condition::Field { field: b"number", comparison: Comparison::Gte, operand };
        assert_eq!(scan_numbers(&reader, &[condition]).await, [number]);
    }
}

#[tokio::test]
async fn snapshot_of_a_table_needs_only_a_read_token_and_copies_no_other_table() {
    let cluster = TestCluster::start_with(|options| options.has_tls = true).await;
    load_orders(&cluster.connect().await, 1000).await;
    let (options, report) = (cluster.create_client_options(AccessLevel::ReadOnly), &|_, _, _| ());
    assert!(capture_backup(&options, &[], std::io::sink(), report).await.is_err());
    let (tables, file) = (["counters".to_owned()], tempfile::tempfile().unwrap());
    let (_, byte_count) =
        capture_backup(&options, &tables, file.try_clone().unwrap(), report).await.unwrap();
    assert!(byte_count < 50_000, "1,000 counters took {byte_count} bytes");
    let snapshot = Backup::open(file, report).unwrap();
    assert_eq!(export_rows(&snapshot, &tables, &mut std::io::sink(), report).await.unwrap(), 1000);
}

#[tokio::test]
async fn killed_archive_loses_no_row_and_its_files_can_be_imported() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let (client, addresses) = (cluster.connect().await, cluster.get_addresses().join(","));
    load_orders(&client, 6000).await;
    let (path, condition) =
        (directory.path().to_str().unwrap(), r#"{"field": "number", "lt": 5000}"#);
    let archive = ["archive", TABLE, "--output-directory", path, "--if", condition];
    assert_command_fails(&[&archive[..4], &["--cluster", &addresses]].concat(), "--unchanged-for")
        .await;

    let mut command = Command::new(EXECUTABLE);
    command.args(archive).args(["--interval", "1", "--cluster", &addresses]).stdout(Stdio::null());
    let mut child = command.kill_on_drop(true).spawn().unwrap();
    let has_file = || directory.path().read_dir().unwrap().next().is_some();
    wait_until("a file is being written", async || has_file()).await;
    assert!(ArchiveDirectory::open(directory.path()).is_err(), "the directory is not locked");
    child.kill().await.unwrap();
    run_on_cluster(&cluster, &archive).await;
    assert!(read_archive(directory.path()).into_keys().eq(0..5000));
    assert!(scan_numbers(&client, &[]).await.into_iter().eq(5000..6000));

    for path in list_archive_files(directory.path()) {
        run_on_cluster(&cluster, &["import", path.to_str().unwrap()]).await;
    }
    assert_eq!(run_on_cluster(&cluster, &["scan-table", TABLE]).await.lines().count(), 6000);
}

#[tokio::test]
async fn archive_keeps_the_rows_that_are_young_or_have_changed() {
    let cluster = TestCluster::start_with(|options| options.partition_count = 1).await;
    let (client, directory) = (cluster.connect().await, tempfile::tempdir().unwrap());
    load_orders(&client, 100).await;
    let limits = VersionLimits::fetch(&client).await.unwrap();
    client.execute(&create_order(1, "young")).await.unwrap();

    // The scan reads its only page at once, before this read and so before the next write.
    let scan = client.scan_table(TableQuery::new(TABLE, &[]).unwrap(), ScanPace::default());
    assert_eq!(scan_numbers(&client, &[]).await.len(), 100);
    client.execute(&create_order(2, "refunded")).await.unwrap();
    let archive_directory = ArchiveDirectory::open(directory.path()).unwrap();
    let mut archiver =
        Archiver { client: client.clone(), table: TABLE.into(), directory: archive_directory };
    let summary = archiver.archive_rows(scan, Some(&limits)).await.unwrap();
    assert_eq!((summary.archived_count, summary.deleted_count), (99, 98));
    assert_eq!(scan_numbers(&client, &[]).await, [1, 2]);
}

#[tokio::test]
async fn archive_files_stay_within_their_size_limit() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let client = cluster.connect().await;
    // JSON takes six bytes for each of these characters.
    let padding = "\u{1}".repeat(500_000);
    for number in 0..12 {
        let mut order = create_order(number, "paid");
        order.update((TABLE, &number.to_string(), &number.to_string())).set("padding", &*padding);
        client.execute(&order).await.unwrap();
    }
    let (path, condition) = (directory.path().to_str().unwrap(), r#"{"exists": true}"#);
    run_on_cluster(&cluster, &["archive", TABLE, "--output-directory", path, "--if", condition])
        .await;
    assert!(read_archive(directory.path()).into_keys().eq(0..12));
    for path in list_archive_files(directory.path()) {
        assert!(path.metadata().unwrap().len() <= 32 << 20, "{path:?}");
    }
}

#[tokio::test]
async fn loader_replaces_more_rows_than_one_transaction_may_examine() {
    let cluster = TestCluster::start_with(|options| options.partition_count = 1).await;
    let client = cluster.connect().await;
    for (padding_length, offset) in [(1_000_000, 0), (0, 100)] {
        let mut loader = Loader::new(client.clone()).await.unwrap();
        for number in 0..36 {
            let row = Row::new().with("number", offset + number);
            let mut put = Transaction::new();
            put.put((TABLE, &number.to_string()), &row.with("padding", vec![0_u8; padding_length]));
            loader.add(&put).await.unwrap();
        }
        loader.finish().await.unwrap();
    }
    assert!(scan_numbers(&client, &[]).await.into_iter().eq(100..136));
}

#[tokio::test]
async fn archive_continues_after_its_output_is_closed() {
    let (cluster, directory) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let (client, addresses) = (cluster.connect().await, cluster.get_addresses().join(","));
    let mut command = Command::new(EXECUTABLE);
    command.args(["archive", TABLE, "--if", r#"{"exists": true}"#, "--interval", "1"]);
    command.args(["--cluster", &addresses, "--output-directory"]).arg(directory.path());
    let _child = command.stdout(std::io::pipe().unwrap().1).kill_on_drop(true).spawn().unwrap();
    for number in 0..2 {
        client.execute(&create_order(number, "paid")).await.unwrap();
        wait_until("the row is archived", async || scan_numbers(&client, &[]).await.is_empty())
            .await;
    }
}

#[tokio::test]
async fn periodic_archive_moves_the_rows_of_the_available_partitions() {
    let mut cluster = TestCluster::start_with(|options| options.server_count = 6).await;
    let (client, directory) = (cluster.connect().await, tempfile::tempdir().unwrap());
    load_orders(&client, 100).await;
    let routing = client.get_routing().await.unwrap();
    let get_replicas = |partition| &routing.get_route(partition).unwrap().replicas;
    let killed_ids = Vec::from_iter(get_replicas(PartitionId(0)).iter().take(2));
    let is_available = |number: &i64| {
        let key = (number % 50).to_string();
        let partition =
            PartitionId::from_key(key.as_bytes(), cluster.get_options().partition_count);
        !killed_ids.iter().all(|id| get_replicas(partition).contains(id))
    };
    let expected = Vec::from_iter((0..100).filter(is_available));
    assert!((1..100).contains(&expected.len()));
    let is_killed = |index: &usize| killed_ids.contains(&&cluster.get_servers()[*index].id);
    let killed_indexes = Vec::from_iter((0..6).filter(is_killed));
    killed_indexes.iter().for_each(|&index| cluster.kill_server(index));

    let mut command = Command::new(EXECUTABLE);
    command.args(["archive", TABLE, "--interval=1", "--unchanged-for=0", "--output-directory"]);
    command.arg(directory.path()).args(["--cluster", &cluster.get_addresses().join(",")]);
    let _child = command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let list_numbers = || Vec::from_iter(read_archive(directory.path()).into_keys());
    wait_until("the available rows are archived", async || list_numbers() == expected).await;
    killed_indexes.iter().for_each(|&index| cluster.restart_server(index).unwrap());
    wait_until("all rows are archived", async || list_numbers().len() == 100).await;
}
