//! Closes an empty cluster while its restore still reads the backup. A client would take the absent rows for the
//! truth, and the restore would undo its writes.

use futures_util::{StreamExt, TryStreamExt, stream};
use stampede_client::{Client, Target};
use stampede_protocol::id::PartitionId;
use stampede_protocol::recovery::{RestoreReadiness, RestoreRequest};
use stampede_protocol::transaction::TransactionRequest;

use crate::BackupError;
use crate::cluster::{REQUEST_CONCURRENCY, inspect_replica, query_primary};

/// No restore has this bit in its id. Until the backup is known, the partitions await the id of a command with it.
const COMMAND_BIT: u64 = 1 << 63;

struct TargetPartition {
    id: PartitionId,
    row_count: u64,
    stream_id: Option<u64>,
    readiness: RestoreReadiness,
}

/// Precedes the reading of a backup. Makes the cluster of `client` refuse all work if it is empty, and fails if it
/// has acknowledged writes, unless `discards_commits`. If this or the restore fails, call [`reopen_restore_target`]
/// with the same random `command_id`.
///
/// Another command may have closed the cluster, and reopens it if it fails. So repeat the call once
/// `has_read_backup`, which takes the partitions over from that command.
pub async fn close_restore_target(
    client: &Client,
    command_id: u64,
    has_read_backup: bool,
    discards_commits: bool,
) -> Result<(), BackupError> {
    client.check_server_release("a restore").await?;
    let partitions = inspect_partitions(client).await?;
    let get_restore_id = |partition: &TargetPartition| {
        partition.stream_id.map(|id| id >> RestoreRequest::RANDOM_BIT_COUNT)
    };
    // Only the backup tells whether an earlier restore may be continued. That has closed the cluster.
    if partitions.iter().any(|partition| {
        get_restore_id(partition) != get_restore_id(&partitions[0])
            || partition.stream_id.is_some() && partition.row_count > 0
    }) {
        return Ok(());
    }
    let check_unused = |partitions: &[TargetPartition]| {
        if let Some(partition) = partitions.iter().find(|partition| partition.row_count > 0) {
            let TargetPartition { id: partition, row_count, .. } = *partition;
            return Err(BackupError::NotEmpty { partition, row_count });
        }
        let has_commits =
            |partition: &&TargetPartition| partition.readiness.has_commits == Some(true);
        (partitions.iter().find(has_commits).filter(|_| !discards_commits))
            .map_or(Ok(()), |partition| Err(BackupError::HasCommits(partition.id)))
    };
    check_unused(&partitions)?;
    // Servers of release 0.2.0 do not say which restore they await, so nothing could reopen them safely.
    let is_closable = |readiness: RestoreReadiness| {
        let is_taken_over =
            has_read_backup && readiness.awaited_id.is_some_and(|id| id & COMMAND_BIT != 0);
        (is_taken_over || !readiness.is_awaiting_restore) && readiness.has_commits.is_some()
    };
    let result =
        set_awaited_id(client, &partitions, is_closable, Some(command_id | COMMAND_BIT)).await;
    // A client may have written since the inspection.
    check_unused(&inspect_partitions(client).await?).and(result)
}

/// Undoes [`close_restore_target`] in the partitions that no restore or other command has claimed since.
pub async fn reopen_restore_target(client: &Client, command_id: u64) -> Result<(), BackupError> {
    let is_unclaimed =
        |readiness: RestoreReadiness| readiness.awaited_id == Some(command_id | COMMAND_BIT);
    set_awaited_id(client, &inspect_partitions(client).await?, is_unclaimed, None).await
}

async fn inspect_partitions(client: &Client) -> Result<Vec<TargetPartition>, BackupError> {
    let inspect_partition = |id| async move {
        let readiness = query_primary(client, id, TransactionRequest::IsAwaitingRestore).await?;
        let status = (inspect_replica(client, Target::Primary(id)).await)
            .map_err(|source| BackupError::Partition { partition: id, source })?;
        let (row_count, stream_id) = (status.row_count, status.restore_stream_id);
        Ok(TargetPartition { id, row_count, stream_id, readiness })
    };
    let ids = (0..client.get_partition_count().await?).map(PartitionId);
    stream::iter(ids).map(inspect_partition).buffered(REQUEST_CONCURRENCY).try_collect().await
}

/// Makes those of `partitions` that `is_selected` await `restore_id`. Every call ends, also after an error.
async fn set_awaited_id(
    client: &Client,
    partitions: &[TargetPartition],
    is_selected: impl Fn(RestoreReadiness) -> bool,
    restore_id: Option<u64>,
) -> Result<(), BackupError> {
    let selected = partitions.iter().filter(|partition| is_selected(partition.readiness));
    let calls = Vec::from_iter(selected.map(|partition| {
        let last_stream_id = partition.stream_id;
        let request = TransactionRequest::SetAwaitingRestore { restore_id, last_stream_id };
        query_primary(client, partition.id, request)
    }));
    let results: Vec<Result<(), _>> =
        stream::iter(calls).buffer_unordered(REQUEST_CONCURRENCY).collect().await;
    results.into_iter().collect()
}
