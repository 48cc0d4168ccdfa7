//! A data directory and a backup that an earlier release wrote.

mod crashed_cluster;
mod false_conditions;
mod format_5;
mod format_6;
mod future_uuids;
mod generator;
mod holds;

use std::fs;

use stampede_json::{RowLine, RowView};
use stampede_protocol::RowRef;
use stampede_protocol::id::{Incarnation, ServerId};
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::{is_reserved_table, split_group};
use stampede_protocol::routing::ServerInfo;
use stampede_protocol::time::Timestamp;
use stampede_protocol::transaction::StoredRow;
use stampede_wal::{LogOptions, OsFileSystem, Recovery};
use stampede_worker::{Settings, Worker, WorkerOptions};

pub use self::crashed_cluster::install_fixture;
use crate::backup::export_lines;
use crate::harness::{TestCluster, run_on_cluster};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

fn assert_saved_rows(mut lines: Vec<String>) {
    lines.sort();
    let expiring_lines: Vec<_> = lines.extract_if(.., |line| line.contains("ttl_ms")).collect();
    assert!(
        matches!(&expiring_lines[..], [line] if line.contains("sessions")),
        "{expiring_lines:?}"
    );
    let expected = fs::read_to_string(format!("{FIXTURE_DIRECTORY}/format-1/rows.jsonl")).unwrap();
    assert_eq!(lines, expected.lines().collect::<Vec<_>>());
}

#[test]
fn saved_data_directories_are_replayed() {
    check_data_directory("format-3");
}

/// Replays the directory as a server does, but without its network: the directory names peers.
fn check_data_directory(format_name: &str) {
    let directory = tempfile::tempdir().unwrap();
    for entry in
        fs::read_dir(format!("{FIXTURE_DIRECTORY}/{format_name}/data")).unwrap().map(Result::unwrap)
    {
        fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    let file_system = OsFileSystem::open(directory.path()).unwrap();
    let options = LogOptions::new(true, 0);
    assert!(stampede_migration::directory::convert_directory(&file_system, &options).unwrap());
    let mut recovery = Recovery::open(file_system, options).unwrap();
    let (address, http_address, zone) = Default::default();
    let options = WorkerOptions {
        cuts: Default::default(),
        reserved_fetch_bytes: Default::default(),
        output_bytes: Default::default(),
        settings: Settings::default(),
        info: ServerInfo { id: ServerId(1), address, http_address, zone, worker_count: 1 },
        incarnation: Incarnation(1),
        worker_index: 0,
        seed: 0,
        cluster_record: recovery.get_cluster_record().map(<[u8]>::to_vec),
    };
    let mut worker = Worker::new(options, Timestamp(0)).unwrap();
    recovery.replay(|segment| worker.replay(segment.iterate_records()).unwrap()).unwrap();

    assert_eq!(worker.iterate_replicas().filter(|replica| replica.has_copy()).count(), 5);
    let records =
        worker.iterate_replicas().flat_map(|replica| replica.get_store(Space::Rows).iterate());
    let lines = records.filter_map(|record| {
        let (table, key) = split_group(record.key.group).unwrap();
        let StoredRow { expiry_ms, row, .. } = StoredRow::decode(record.value).unwrap();
        let line = RowLine {
            on_expire: None::<()>,
            table: String::from_utf8_lossy(table),
            key: key.into(),
            sort_key: record.key.sort_key.into(),
            row: RowView(RowRef::from_trusted_bytes(row)),
            ttl_ms: expiry_ms,
            version: None,
        };
        (!is_reserved_table(table)).then(|| serde_json::to_string(&line).unwrap())
    });
    assert_saved_rows(lines.collect());
}

#[tokio::test]
async fn saved_backup_is_restored_while_a_server_fails() {
    let mut cluster = TestCluster::start_with(|options| options.partition_count = 4).await;
    let path = format!("{FIXTURE_DIRECTORY}/format-1/backup");
    cluster.kill_server(0);
    run_on_cluster(&cluster, &["restore", "--input", &path]).await;
    cluster.restart_and_wait(0).await;
    cluster.kill_server(1);
    assert_saved_rows(export_lines(&cluster, &[]).await);
}
