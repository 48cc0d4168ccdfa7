//! Limits the covered period of idempotency keys before an import writes rows of another cluster.
//!
//! Such rows are the effects of commits whose keys the importing cluster does not have. No file proves
//! its origin, so the evidence is its form, whether it changes a row, and whether the cluster is in use.

use futures_util::{StreamExt, stream};
use stampede_client::Client;
use stampede_protocol::id::PartitionId;
use stampede_protocol::transaction::TransactionRequest;
use stampede_protocol::{Operation, Transaction};

use crate::BackupError;
use crate::cluster::{REQUEST_CONCURRENCY, call_primaries, query_primary, record_key_loss};

/// What one import has recorded in the cluster.
#[derive(Debug, Default)]
pub struct ImportRecorder {
    has_checked_keys: bool,
    has_recorded_loss: bool,
    /// Whether the cluster had no committed key.
    is_unused: bool,
}

impl ImportRecorder {
    /// Must precede the writing of `puts`. `is_export` says that the file has the form of an export.
    pub async fn record_rows(
        &mut self,
        client: &Client,
        puts: &Transaction,
        is_export: bool,
    ) -> Result<(), BackupError> {
        if self.has_recorded_loss || self.has_checked_keys && !is_export {
            return Ok(());
        }
        let partitions = (0..client.get_partition_count().await?).map(PartitionId);
        if !is_export && !self.is_unused {
            self.has_checked_keys = has_committed_keys(client, partitions.clone()).await?;
            self.is_unused = !self.has_checked_keys;
        }
        if self.has_checked_keys && !is_export || !has_changed_rows(client, puts).await {
            return Ok(());
        }
        if is_export {
            record_key_loss(client, partitions).await?;
        } else {
            // An application that has committed no key here may have sent its requests elsewhere.
            call_primaries(client, partitions, TransactionRequest::RecordImport).await?;
        }
        *self = Self { has_checked_keys: true, has_recorded_loss: is_export, ..*self };
        Ok(())
    }
}

/// Returns whether one of `puts` may differ from its stored row.
async fn has_changed_rows(client: &Client, puts: &Transaction) -> bool {
    let comparisons = Vec::from_iter(puts.iterate().map(|put| is_stored(client, put)));
    let results = stream::iter(comparisons).buffer_unordered(REQUEST_CONCURRENCY);
    results.any(async |is_stored| !is_stored).await
}

async fn is_stored(client: &Client, put: Operation<'_>) -> bool {
    let table = String::from_utf8_lossy(put.table);
    let stored = client.get((&*table, put.key, put.sort_key)).await.ok().flatten();
    let rows = stored.as_ref().zip(put.get_row());
    put.ttl_ms.is_none()
        && rows.is_some_and(|(stored, row)| stored.to_ref().as_bytes() == row.as_bytes())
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
