//! Limits the covered period of idempotency keys before an import writes rows of another cluster.
//!
//! Such rows are the effects of commits whose keys the importing cluster does not have. No file proves
//! its origin, so the evidence is its form, whether it changes a row, and whether the cluster is in use.

use futures_util::{StreamExt, stream};
use stampede_client::Client;
use stampede_protocol::id::PartitionId;
use stampede_protocol::result::read_get_result;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Operation, Transaction};

use crate::BackupError;
use crate::cluster::{REQUEST_CONCURRENCY, call_primaries, query_primary, record_key_loss};

/// The most rows and bytes that one request compares, and the number of such requests in flight.
const COMPARISON_ROW_COUNT: usize = 128;
const COMPARISON_BYTES: usize = 1 << 20;
const COMPARISON_CONCURRENCY: usize = 128;

/// What one import has recorded in the cluster.
#[derive(Debug, Default)]
pub struct ImportRecorder {
    has_checked_keys: bool,
    has_recorded_loss: bool,
    /// Whether the cluster had no committed key.
    is_unused: bool,
    /// Whether an earlier call found a changed row.
    has_found_change: bool,
}

impl ImportRecorder {
    /// Must precede the writing of `puts`. `is_export` says that the file has the form of an export.
    /// `is_stream` says that `puts` may hold commits from after the previous call, as those of a pipe can.
    pub async fn record_rows(
        &mut self,
        client: &Client,
        puts: &Transaction,
        is_export: bool,
        is_stream: bool,
    ) -> Result<(), BackupError> {
        if is_stream && self.has_found_change {
            (self.has_recorded_loss, self.has_checked_keys) = (false, !self.is_unused);
        }
        if self.has_recorded_loss || self.has_checked_keys && !is_export {
            return Ok(());
        }
        let partition_count = client.get_partition_count().await?;
        let partitions = (0..partition_count).map(PartitionId);
        if !is_export && !self.is_unused {
            self.has_checked_keys = has_committed_keys(client, partitions.clone()).await?;
            self.is_unused = !self.has_checked_keys;
        }
        if self.has_checked_keys && !is_export
            || !(self.has_found_change || has_changed_rows(client, puts, partition_count).await)
        {
            return Ok(());
        }
        if is_export {
            record_key_loss(client, partitions).await?;
        } else {
            // An application that has committed no key here may have sent its requests elsewhere.
            call_primaries(client, partitions, TransactionRequest::RecordImport).await?;
        }
        *self = Self {
            has_checked_keys: true,
            has_recorded_loss: is_export,
            has_found_change: true,
            ..*self
        };
        Ok(())
    }
}

/// Returns whether one of `puts` may differ from its stored row.
async fn has_changed_rows(client: &Client, puts: &Transaction, partition_count: u16) -> bool {
    let mut partitions = vec![Vec::new(); partition_count.into()];
    for put in puts.iterate() {
        partitions[usize::from(PartitionId::from_key(put.key, partition_count).0)].push(put);
    }
    let batches = partitions.iter().flat_map(|puts| {
        let row_sizes = puts.iter().filter_map(|put| Some(put.get_row()?.as_bytes().len()));
        let row_count = COMPARISON_BYTES / row_sizes.fold(1, usize::max);
        puts.chunks(row_count.clamp(1, COMPARISON_ROW_COUNT))
    });
    let comparisons = Vec::from_iter(batches.map(|puts| are_rows_stored(client, puts)));
    let results = stream::iter(comparisons).buffer_unordered(COMPARISON_CONCURRENCY);
    results.any(async |is_stored| !is_stored).await
}

async fn are_rows_stored(client: &Client, puts: &[Operation<'_>]) -> bool {
    let mut gets = Transaction::new();
    for put in puts {
        gets.get((&*String::from_utf8_lossy(put.table), put.key, put.sort_key));
    }
    let Ok(commit) = client.execute(&gets).await else { return false };
    let mut results = commit.results.as_slice();
    puts.iter().all(|put| {
        let rows = read_get_result(&mut results).ok().flatten().zip(put.get_row());
        put.ttl_ms.is_none()
            && rows.is_some_and(|(stored, row)| stored.row.as_bytes() == row.as_bytes())
    })
}

async fn has_committed_keys(
    client: &Client,
    partitions: impl Iterator<Item = PartitionId>,
) -> Result<bool, BackupError> {
    let mut answers = stream::iter(partitions)
        .map(|partition| query_primary(client, partition, TransactionRequest::HasCommittedKeys))
        .buffer_unordered(REQUEST_CONCURRENCY);
    let mut result = Ok(false);
    while let Some(answer) = answers.next().await {
        if let Ok(true) = answer {
            return answer;
        }
        result = result.and(answer);
    }
    result
}
