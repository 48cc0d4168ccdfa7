//! Reads the partitions of a backup file.

use std::collections::BTreeSet;
use std::fs::File;
use std::sync::Arc;

use futures_util::{Stream, StreamExt, stream};
use stampede_partition::snapshot::{CommittedIntent, Snapshot};
use stampede_protocol::frame::encode;
use stampede_protocol::id::{LogPosition, PartitionId};
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::time::CommitTimestamp;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::file::{BackupInfo, Index, PartitionImage, read_index, read_range, verify_checksum};
use crate::{BackupError, ReportProgress};

/// The total memory of the partitions that are loaded at once, unless one is larger.
const MEMORY_BUDGET_KIB: u32 = 1 << 20;
/// An upper bound of what a store and the expiry index add to one record, besides a copy of its key.
const RECORD_OVERHEAD_BYTES: usize = 128;

/// What one pass over the records of a partition has found.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct ImageSummary {
    /// The hash of all bytes.
    hash: u64,
    /// An upper bound of the memory of its [`Snapshot`].
    memory_bytes: usize,
}

/// A verified backup file.
pub struct Backup {
    file: File,
    index: Index,
    committed_intents: BTreeSet<CommittedIntent>,
    /// The summary of each partition's verified bytes, which each later read must match.
    summaries: Vec<ImageSummary>,
}

/// The result of processing one partition, which keeps its share of the memory budget.
pub(crate) struct Loaded<T> {
    pub partition: PartitionId,
    pub value: T,
    _memory_permit: OwnedSemaphorePermit,
}

impl Backup {
    /// Verifies the checksum of `file`, decodes every record, and collects the commit decisions.
    pub fn open(file: File, report: ReportProgress) -> Result<Arc<Self>, BackupError> {
        let index = read_index(&file, report)?;
        let mut backup =
            Self { file, index, committed_intents: BTreeSet::new(), summaries: Vec::new() };
        for partition in backup.iterate_partitions() {
            report("reading", partition.0.into(), backup.index.images.len() as u64);
            // A cut at a timestamp needs no decisions.
            let spaces = backup.index.cut.is_none().then_some(Space::Decisions);
            let (decisions, summary) = backup.load_spaces(partition, spaces.as_slice())?;
            let intents = (decisions.list_committed_intents())
                .map_err(|cause| BackupError::from_bad_record(partition, cause))?;
            backup.committed_intents.extend(intents);
            backup.summaries.push(summary);
        }
        // The file may have changed between the first verification and the hashing.
        verify_checksum(&backup.file, report)?;
        Ok(Arc::new(backup))
    }

    /// Returns the origin of the backup.
    pub fn get_info(&self) -> BackupInfo {
        self.index.info
    }

    /// Returns the timestamp up to which the backup holds the commits. Formats 1 to 3 have none.
    pub fn get_timestamp(&self) -> Option<CommitTimestamp> {
        self.index.cut
    }

    /// Loads every partition as a restore would, and returns the total number of rows.
    pub async fn count_rows(
        self: &Arc<Self>,
        report: ReportProgress<'_>,
    ) -> Result<u64, BackupError> {
        let mut counts = self.map_snapshots(&[], |_, snapshot| Ok(snapshot.get_row_count()));
        let mut row_count = 0;
        while let Some(loaded) = counts.next().await.transpose()? {
            report("checking", loaded.partition.0.into(), self.index.images.len() as u64);
            row_count += loaded.value;
        }
        Ok(row_count)
    }

    /// Returns a hash that identifies this backup. Two chains of a continuous backup yield different files
    /// for one timestamp, which are the same backup.
    pub(crate) fn compute_fingerprint(&self) -> u32 {
        let mut bytes = Vec::new();
        match self.index.cut {
            Some(cut) => encode(&mut bytes, &(self.index.info.cluster, cut)),
            None => encode(&mut bytes, &self.index),
        }
        xxh3_64(&bytes) as u32
    }

    pub(crate) fn iterate_partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.index.info.cluster.partition_count).map(PartitionId)
    }

    pub(crate) fn get_position(&self, partition: PartitionId) -> LogPosition {
        self.get_image(partition).position
    }

    /// Applies `convert` to the settled state of each partition, on several threads and within the
    /// memory budget. The results are in partition order. Unless `tables` is empty, only their rows are settled.
    pub(crate) fn map_snapshots<T: Send + 'static>(
        self: &Arc<Self>,
        tables: &[String],
        convert: impl Fn(PartitionId, Snapshot) -> Result<T, BackupError> + Clone + Send + 'static,
    ) -> impl Stream<Item = Result<Loaded<T>, BackupError>> + Unpin {
        let memory = Arc::new(Semaphore::new(MEMORY_BUDGET_KIB as usize));
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        // Permits are taken in partition order, so a later partition never starves an earlier one.
        let reservations = stream::iter(self.iterate_partitions()).then(move |partition| {
            let size_kib = self.summaries[usize::from(partition.0)].memory_bytes as u64 >> 10;
            let permit = Arc::clone(&memory)
                .acquire_many_owned(size_kib.min(MEMORY_BUDGET_KIB.into()) as u32);
            async move { (partition, permit.await.expect("the semaphore is never closed")) }
        });
        let tasks = reservations.map(move |(partition, _memory_permit)| {
            let (backup, convert, tables) = (Arc::clone(self), convert.clone(), tables.to_vec());
            tokio::task::spawn_blocking(move || {
                let (mut snapshot, summary) = backup.load_spaces(partition, &Space::ALL)?;
                if summary != backup.summaries[usize::from(partition.0)] {
                    let cause = "its bytes have changed since they were verified";
                    return Err(BackupError::from_bad_record(partition, cause));
                }
                (snapshot.settle_intents(&backup.committed_intents, &tables))
                    .map_err(|cause| BackupError::from_bad_record(partition, cause))?;
                Ok(Loaded { partition, value: convert(partition, snapshot)?, _memory_permit })
            })
        });
        Box::pin(
            tasks.buffered(thread_count).map(|result| result.expect("a panic aborts the process")),
        )
    }

    fn get_image(&self, partition: PartitionId) -> &PartitionImage {
        &self.index.images[usize::from(partition.0)]
    }

    fn load_spaces(
        &self,
        partition: PartitionId,
        spaces: &[Space],
    ) -> Result<(Snapshot, ImageSummary), BackupError> {
        let image = self.get_image(partition);
        let mut snapshot = Snapshot::new(partition, image.position.index, rand::random());
        let (mut buffer, mut summary) = (Vec::new(), ImageSummary::default());
        let tail_chunks = self.index.tails.get(&partition).into_iter().flatten();
        for (chunk_index, chunk) in image.chunks.iter().chain(tail_chunks).enumerate() {
            read_range(&self.file, chunk.clone(), &mut buffer)?;
            summary.hash = xxh3_64_with_seed(&buffer, summary.hash);
            summary.memory_bytes += buffer.len();
            for record in VersionedMutation::iterate(&buffer) {
                let record =
                    record.map_err(|cause| BackupError::from_bad_record(partition, cause))?;
                let Mutation { group, sort_key, .. } = record.mutation;
                summary.memory_bytes += RECORD_OVERHEAD_BYTES + group.len() + sort_key.len();
            }
            let records = VersionedMutation::iterate(&buffer).flatten();
            let result = match (self.index.cut, chunk_index < image.chunks.len()) {
                _ if spaces.is_empty() => Ok(()),
                (Some(_), true) => snapshot.apply_records(&buffer),
                (Some(cut), false) => snapshot.apply_log(&buffer, cut),
                (None, true) => (records.filter(|record| spaces.contains(&record.mutation.space)))
                    .try_for_each(|record| snapshot.apply_record(record)),
                (None, false) => {
                    records.for_each(|record| snapshot.apply_tail_record(record));
                    Ok(())
                }
            };
            result.map_err(|cause| BackupError::from_bad_record(partition, cause))?;
        }
        Ok((snapshot, summary))
    }
}

#[cfg(test)]
mod tests;
