//! Writes the rows of a backup as JSON Lines.

use std::io::Write;
use std::sync::Arc;

use futures_util::StreamExt;
use stampede_json::{OnExpireView, RowLine, RowView};
use stampede_partition::snapshot::{Snapshot, SnapshotError, SnapshotRow};
use stampede_protocol::RowRef;
use stampede_protocol::id::PartitionId;
use stampede_protocol::operation::{is_reserved_table, split_group};

use crate::{Backup, BackupError, ReportProgress};

/// A buffer of lines ends with the line that reaches this size.
const BUFFER_BYTES: usize = 256 << 10;

/// The first lines of one partition, which a thread has formatted ahead of the output.
struct FormattedPartition {
    buffers: Vec<LineBuffer>,
    /// Present if it has further rows. JSON can be many times as large as the rows.
    snapshot: Option<Snapshot>,
}

#[derive(Default)]
struct LineBuffer {
    lines: Vec<u8>,
    line_count: u64,
    /// Includes the rows of other tables.
    visited_row_count: usize,
}

/// Writes one line to `output` for each row of `tables`, or of all user tables if that is empty, and
/// returns their number.
pub async fn export_rows(
    backup: &Arc<Backup>,
    tables: &[String],
    output: &mut impl Write,
    report: ReportProgress<'_>,
) -> Result<u64, BackupError> {
    let partition_count = backup.get_info().cluster.partition_count;
    let names: Arc<[String]> = tables.into();
    let mut partitions = backup.map_snapshots(tables, move |partition, snapshot| {
        format_partition(partition, snapshot, &names)
    });
    let mut total_row_count = 0;
    while let Some(loaded) = partitions.next().await.transpose()? {
        report("exporting", loaded.partition.0.into(), partition_count.into());
        let FormattedPartition { buffers, snapshot } = loaded.value;
        let visited_row_count = buffers.iter().map(|buffer| buffer.visited_row_count).sum();
        let remaining_rows =
            snapshot.iter().flat_map(Snapshot::iterate_rows).skip(visited_row_count);
        let remaining_buffers = iterate_buffers(loaded.partition, remaining_rows, tables);
        for buffer in buffers.into_iter().map(Ok).chain(remaining_buffers) {
            let LineBuffer { lines, line_count, .. } = buffer?;
            output.write_all(&lines).map_err(BackupError::Output)?;
            total_row_count += line_count;
        }
    }
    output.flush().map_err(BackupError::Output)?;
    Ok(total_row_count)
}

/// Formats rows until their lines are as large as `snapshot`.
fn format_partition(
    partition: PartitionId,
    snapshot: Snapshot,
    tables: &[String],
) -> Result<FormattedPartition, BackupError> {
    let max_count = snapshot.get_byte_count() as usize / BUFFER_BYTES + 2;
    let buffers = iterate_buffers(partition, snapshot.iterate_rows(), tables).take(max_count);
    let buffers = buffers.collect::<Result<Vec<_>, _>>()?;
    Ok(FormattedPartition { snapshot: (buffers.len() == max_count).then_some(snapshot), buffers })
}

fn iterate_buffers<'a>(
    partition: PartitionId,
    rows: impl Iterator<Item = Result<SnapshotRow<'a>, SnapshotError>>,
    tables: &[String],
) -> impl Iterator<Item = Result<LineBuffer, BackupError>> {
    let mut rows = rows.fuse().peekable();
    std::iter::from_fn(move || {
        rows.peek().is_some().then(|| format_rows(partition, &mut rows, tables))
    })
}

/// Returns the lines of the next `rows`.
fn format_rows<'a>(
    partition: PartitionId,
    rows: &mut impl Iterator<Item = Result<SnapshotRow<'a>, SnapshotError>>,
    tables: &[String],
) -> Result<LineBuffer, BackupError> {
    let mut buffer = LineBuffer::default();
    while buffer.lines.len() < BUFFER_BYTES
        && let Some(row) = rows.next()
    {
        buffer.visited_row_count += 1;
        let SnapshotRow { key, row, ttl_ms, on_expire } =
            row.map_err(|cause| BackupError::from_bad_record(partition, cause))?;
        let (table, partition_key) = split_group(key.group)
            .ok_or_else(|| BackupError::from_bad_record(partition, "a row has no table"))?;
        let is_selected = tables.is_empty() || tables.iter().any(|name| name.as_bytes() == table);
        if !is_selected || is_reserved_table(table) {
            continue;
        }
        let line = RowLine {
            table: String::from_utf8_lossy(table),
            key: partition_key.into(),
            sort_key: key.sort_key.into(),
            row: RowView(RowRef::from_trusted_bytes(row)),
            ttl_ms,
            on_expire: OnExpireView::new(partition_key, on_expire)
                .and_then(|view| view.omit_own_row(table, key.sort_key)),
            version: None,
        };
        serde_json::to_writer(&mut buffer.lines, &line)
            .map_err(|cause| BackupError::from_bad_record(partition, cause))?;
        buffer.lines.push(b'\n');
        buffer.line_count += 1;
    }
    buffer.lines.shrink_to_fit();
    Ok(buffer)
}
