//! The memory that loading and exporting a partition takes.

use std::io::{self, Write};

use stampede_protocol::id::ClusterId;
use stampede_protocol::operation::iterate_operations;
use stampede_protocol::routing::ClusterInfo;
use stampede_protocol::transaction::StoredRow;
use stampede_protocol::{Row, Transaction};

use super::*;
use crate::export_rows;
use crate::file::BackupWriter;

/// Returns a backup whose only partition has `row_count` expiring copies of `row`.
fn create_backup(row_count: usize, row: &Row) -> Arc<Backup> {
    let (mut chunk, mut value) = (Vec::new(), Vec::new());
    StoredRow {
        expiry_ms: Some(1000),
        version: None,
        on_expire: &[],
        row: row.to_ref().as_bytes(),
    }
    .encode(&mut value);
    for index in 0..row_count {
        let mut read = Transaction::new();
        read.get(("holds", &format!("{index:064}")));
        let group = iterate_operations(read.as_bytes()).next().unwrap().group;
        let mutation = Mutation { space: Space::Rows, group, sort_key: &[], value: Some(&value) };
        VersionedMutation { version: 1, mutation }.write(&mut chunk);
    }
    let file = tempfile::tempfile().unwrap();
    let mut writer = BackupWriter::new(file.try_clone().unwrap()).unwrap();
    let chunks = vec![writer.write_chunk(chunk).unwrap()];
    let cluster = ClusterInfo { id: ClusterId(9), partition_count: 1 };
    let info = BackupInfo { cluster, created_unix_ms: 0, client_generation: Default::default() };
    let images = vec![PartitionImage { position: LogPosition::default(), chunks }];
    writer.finish(&Index { info, images, tails: Default::default(), cut: None }).unwrap();
    Backup::open(file, &|_, _, _| ()).unwrap()
}

fn measure_snapshot_bytes(backup: &Backup) -> usize {
    backup.load_spaces(PartitionId(0), &Space::ALL).unwrap().0.get_byte_count() as usize
}

#[tokio::test]
async fn memory_budget_covers_the_snapshot_of_small_expiring_rows() {
    let backup = create_backup(5000, &Row::new());
    let loaded = backup.map_snapshots(&[], |_, _| Ok(())).next().await.unwrap().unwrap();
    assert!(loaded._memory_permit.num_permits() << 10 >= measure_snapshot_bytes(&backup));
}

/// Keeps the buffer of each write.
struct RecordingOutput(Vec<Vec<u8>>);

impl Write for RecordingOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.push(bytes.to_vec());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[tokio::test]
async fn export_buffers_no_more_lines_than_the_size_of_their_partition() {
    // JSON escapes each of these characters in six bytes.
    let backup = create_backup(2000, &Row::new().with("text", &*"\x01".repeat(1000)));
    let mut output = RecordingOutput(Vec::new());
    assert_eq!(export_rows(&backup, &[], &mut output, &|_, _, _| ()).await.unwrap(), 2000);
    let max_bytes = measure_snapshot_bytes(&backup) + (8 << 10);
    assert!(output.0.iter().all(|buffer| buffer.len() <= max_bytes));
    let text = String::from_utf8(output.0.concat()).unwrap();
    assert_eq!((text.lines().count(), BTreeSet::from_iter(text.lines()).len()), (2000, 2000));
}
