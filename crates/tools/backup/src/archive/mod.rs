//! Moves rows from a table to files.
//!
//! A row is deleted only after a durable file holds it, and only on the condition that it still has the
//! version in that file. So an archiver that is killed at any point loses nothing, and at worst the next
//! run writes some rows again.

mod files;

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use stampede_client::{Client, ScanPace, TableQuery, TableRow, TableScan, Target, Transaction};
use stampede_json::write_row_lines;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{LogIndex, PartitionId};
use tokio::time::{Instant, sleep};

pub use self::files::ArchiveDirectory;
use crate::BackupError;
use crate::cluster::{REQUEST_CONCURRENCY, inspect_replica};

const FILE_BYTES: usize = 32 << 20;
/// The limits of one deleting transaction.
const MAX_DELETION_COUNT: usize = 128;
const MAX_DELETION_BYTES: usize = 1 << 20;
const DELETION_CONCURRENCY: usize = 64;
/// How long a deletion is repeated while its partition is unavailable or overloaded.
const DELETION_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The commit index of each partition at one time. A row with a higher version has changed since.
#[derive(Clone, Debug)]
pub struct VersionLimits(Vec<Result<LogIndex, Error>>);

impl VersionLimits {
    /// Asks the primary of each partition.
    pub async fn fetch(client: &Client) -> Result<Self, Error> {
        Self::fetch_indexes(client, |_| false).await
    }

    /// Like [`Self::fetch`], but succeeds if any partition is available. The rows of the others count as changed.
    pub async fn fetch_available(client: &Client) -> Result<Self, Error> {
        let limits = Self::fetch_indexes(client, is_transient_error).await?;
        match limits.0.first() {
            Some(Err(error)) if limits.0.iter().all(Result::is_err) => Err(error.clone()),
            _ => Ok(limits),
        }
    }

    async fn fetch_indexes(client: &Client, is_skipped: fn(&Error) -> bool) -> Result<Self, Error> {
        let fetch_index = |partition| async move {
            match inspect_replica(client, Target::Primary(PartitionId(partition))).await {
                Err(error) if !is_skipped(&error) => Err(error),
                result => Ok((partition, result.map(|status| status.committed.index))),
            }
        };
        let requests = stream::iter(0..client.get_partition_count().await?).map(fetch_index);
        let indexes: BTreeMap<_, _> =
            requests.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
        Ok(Self(indexes.into_values().collect()))
    }

    fn has_limit(&self, partition: PartitionId) -> bool {
        self.0[usize::from(partition.0)].is_ok()
    }

    fn is_unchanged(&self, row: &TableRow) -> bool {
        let partition = PartitionId::from_key(&row.key, self.0.len() as u16);
        self.0[usize::from(partition.0)].as_ref().is_ok_and(|&limit| row.version <= limit)
    }
}

/// Returns whether a later pass may succeed after `error`.
pub fn is_transient_error(error: &Error) -> bool {
    error.code.is_retryable() || error.code == ErrorCode::OutcomeUnknown
}

/// What one pass over a table did.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ArchiveSummary {
    /// The number of new files.
    pub file_count: u64,
    /// The number of rows in them.
    pub archived_count: u64,
    /// The number of those rows whose deletion was acknowledged. The others had changed or were gone.
    pub deleted_count: u64,
    /// The number of partitions that an outage has left to a later pass.
    pub skipped_partition_count: u16,
}

/// Moves rows of one table to one directory.
#[derive(Debug)]
pub struct Archiver {
    /// Needs a read-write token.
    pub client: Client,
    /// The table.
    pub table: String,
    /// Where the rows go.
    pub directory: ArchiveDirectory,
}

impl Archiver {
    /// Moves the rows of `scan`, except those that have changed since `limits`.
    pub async fn archive_rows(
        &mut self,
        mut scan: TableScan,
        limits: Option<&VersionLimits>,
    ) -> Result<ArchiveSummary, BackupError> {
        let mut summary = ArchiveSummary::default();
        let (mut lines, mut rows) = (Vec::new(), Vec::new());
        while let Some(mut page) = scan.read_rows().await? {
            page.retain(|row| limits.is_none_or(|limits| limits.is_unchanged(row)));
            for row in page {
                let line_offset = lines.len();
                write_row_lines(&mut lines, &self.table, std::slice::from_ref(&row));
                if lines.len() > FILE_BYTES {
                    self.move_rows(&rows, &lines[..line_offset], &mut summary).await?;
                    lines.drain(..line_offset);
                    rows.clear();
                }
                rows.push(row);
            }
        }
        self.move_rows(&rows, &lines, &mut summary).await?;
        Ok(ArchiveSummary { skipped_partition_count: scan.get_skipped_count(), ..summary })
    }

    /// Like [`Self::archive_rows`], for the rows of `query` in the partitions that are available.
    pub async fn archive_available_rows(
        &mut self,
        query: TableQuery,
        pace: ScanPace,
        limits: Option<&VersionLimits>,
    ) -> Result<ArchiveSummary, BackupError> {
        // The scan would wait for each unavailable partition in turn. These requests wait together.
        let current_limits = VersionLimits::fetch_available(&self.client).await?;
        let partitions = (0..current_limits.0.len() as u16).map(PartitionId);
        let (available, skipped): (Vec<_>, _) = partitions.partition(|&partition| {
            current_limits.has_limit(partition)
                && limits.is_none_or(|limits| limits.has_limit(partition))
        });
        let scan = self.client.scan_partitions(query, pace, &available);
        let mut summary = self.archive_rows(scan, limits).await?;
        summary.skipped_partition_count += skipped.len() as u16;
        Ok(summary)
    }

    /// Saves the `lines` of `rows` as one file, and then deletes the rows.
    async fn move_rows(
        &mut self,
        rows: &[TableRow],
        lines: &[u8],
        summary: &mut ArchiveSummary,
    ) -> Result<(), BackupError> {
        if !rows.is_empty() {
            self.directory.write_file(lines).map_err(BackupError::Output)?;
            summary.file_count += 1;
            summary.archived_count += rows.len() as u64;
            summary.deleted_count += self.delete_rows(rows).await?;
        }
        Ok(())
    }

    /// Deletes those of `rows` that are unchanged, and returns their number.
    async fn delete_rows(&self, rows: &[TableRow]) -> Result<u64, Error> {
        let batches = group_deletions(rows, self.client.get_partition_count().await?);
        let counts = stream::iter(batches).map(|batch| self.delete_batch(batch));
        let add_count = async |total, count| Ok(total + count as u64);
        counts.buffer_unordered(DELETION_CONCURRENCY).try_fold(0, add_count).await
    }

    async fn delete_batch(&self, mut rows: Vec<&TableRow>) -> Result<usize, Error> {
        let deadline = Instant::now() + DELETION_TIMEOUT;
        while !rows.is_empty() {
            let mut transaction = Transaction::new();
            for row in &rows {
                transaction.delete((&*self.table, &row.key, &row.sort_key)).if_version(row.version);
            }
            let Err(failure) = self.client.execute(&transaction).await else { break };
            // The conditions make it safe to repeat a deletion whose outcome is unknown.
            let is_transient = is_transient_error(&failure.error);
            match failure.error {
                Error {
                    code: ErrorCode::ConditionFailed, operation_index: Some(index), ..
                } => {
                    rows.swap_remove(index as usize);
                }
                _ if is_transient && Instant::now() < deadline => sleep(RETRY_DELAY).await,
                error => return Err(error),
            }
        }
        Ok(rows.len())
    }
}

/// Divides `rows` into bounded batches of one partition each.
fn group_deletions(rows: &[TableRow], partition_count: u16) -> Vec<Vec<&TableRow>> {
    let (mut batches, mut open_batches) = (Vec::new(), BTreeMap::<_, (Vec<_>, usize)>::new());
    for row in rows {
        let partition = PartitionId::from_key(&row.key, partition_count);
        let (batch, byte_count) = open_batches.entry(partition).or_default();
        batch.push(row);
        *byte_count += row.row.to_ref().as_bytes().len();
        if batch.len() == MAX_DELETION_COUNT || *byte_count >= MAX_DELETION_BYTES {
            batches.push(std::mem::take(batch));
            *byte_count = 0;
        }
    }
    batches.extend(open_batches.into_values().map(|(batch, _)| batch));
    batches
}
