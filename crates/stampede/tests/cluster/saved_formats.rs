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
use stampede_wal::{LoadedChunk, LogOptions, OsFileSystem, Recovery};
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

/// Replays the directory `name` as a server does, but without its network: the directory names peers.
fn replay_directory(name: &str) -> Worker {
    let directory = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(format!("{FIXTURE_DIRECTORY}/{name}")).unwrap().map(Result::unwrap) {
        crashed_cluster::copy_file(&entry.path(), &directory.path().join(entry.file_name()));
    }
    let file_system = OsFileSystem::open(directory.path()).unwrap();
    let options = LogOptions::new(true, 0);
    stampede_migration::directory::convert_directory(&file_system, &options).unwrap();
    let mut recovery = Recovery::open(file_system, options).unwrap();
    let (address, http_address, zone) = Default::default();
    let options = WorkerOptions {
        sequencer: Default::default(),
        sequencer_record: None,
        clock_gain_us: Default::default(),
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
    for partition in recovery.list_images() {
        let load_chunk =
            |chunk: LoadedChunk| worker.load_image_records(chunk.iterate_records()).unwrap();
        recovery.read_image(partition, load_chunk).unwrap();
    }
    recovery.replay(|segment| worker.replay(segment.iterate_records()).unwrap()).unwrap();
    worker
}

/// The other tests would pass without them.
#[test]
fn crashed_clusters_have_intents_and_decisions() {
    for fixture in ["release-0.1.0", "format-4", "format-5", "release-0.2.0", "release-0.3.0"] {
        let worker = replay_directory(&format!("{fixture}/server-1"));
        let counts = [Space::Intents, Space::Decisions].map(|space| {
            worker
                .iterate_replicas()
                .map(|replica| replica.get_state().count_records(space))
                .sum::<usize>()
        });
        assert!(counts.iter().all(|&count| count > 0), "{fixture}: {counts:?}");
    }
}

#[test]
fn saved_data_directory_is_replayed() {
    let worker = replay_directory("format-3/data");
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
