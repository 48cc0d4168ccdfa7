//! Closes an empty cluster while its restore still reads the backup. A client would take the absent rows for the
//! truth, and the restore would undo its writes.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use stampede_client::{Client, Target};
use stampede_protocol::id::PartitionId;
use stampede_protocol::recovery::{RESTORE_COMMAND_BIT, RestoreReadiness, RestoreRequest};
use stampede_protocol::transaction::TransactionRequest;

use crate::BackupError;
use crate::cluster::{REQUEST_CONCURRENCY, inspect_replica, query_primary};

struct TargetPartition {
    id: PartitionId,
    row_count: u64,
    stream_id: Option<u64>,
    readiness: RestoreReadiness,
}

/// The cluster of one `restore` command.
///
/// The command takes each closed partition over from the previous one, and returns it if it fails. So a partition
/// reopens only if it was open before, and every command that has closed it since has failed.
pub struct RestoreTarget<'a> {
    client: &'a Client,
    command_id: u64,
    /// The id that each partition awaited before `command_id`, and its last stream.
    previous_states: BTreeMap<PartitionId, (Option<u64>, Option<u64>)>,
}

impl<'a> RestoreTarget<'a> {
    /// Changes nothing in the cluster of `client`.
    pub fn new(client: &'a Client) -> Self {
        let command_id = client.get_runtime().draw_random() | RESTORE_COMMAND_BIT;
        Self { client, command_id, previous_states: BTreeMap::new() }
    }

    /// Precedes the reading of a backup. Makes the cluster refuse all work if it is empty, and fails if it has
    /// acknowledged writes, unless `discards_commits`. If this or the restore fails, call [`Self::undo_closing`].
    pub async fn close_partitions(&mut self, discards_commits: bool) -> Result<(), BackupError> {
        let mut result = Ok(());
        loop {
            // A client may have written since the last inspection, and another command may have been faster.
            let partitions = inspect_partitions(self.client).await?;
            if has_earlier_restore(&partitions) {
                return Ok(());
            }
            check_unused(&partitions, discards_commits).and(result)?;
            let mut changes = Vec::new();
            for &TargetPartition { id, stream_id, readiness, .. } in &partitions {
                let is_closable =
                    readiness.awaited_id.is_none_or(|id| id & RESTORE_COMMAND_BIT != 0);
                if is_closable && !self.previous_states.contains_key(&id) {
                    self.previous_states.insert(id, (readiness.awaited_id, stream_id));
                    let request = TransactionRequest::SetAwaitingRestore {
                        restore_id: Some(self.command_id),
                        last_stream_id: stream_id,
                        expected_id: Some(readiness.awaited_id),
                    };
                    changes.push((id, request));
                }
            }
            if changes.is_empty() {
                return Ok(());
            }
            result = Ok(());
            for (id, is_applied) in send_changes(self.client, changes).await {
                match is_applied {
                    Ok(true) => {}
                    Ok(false) => drop(self.previous_states.remove(&id)),
                    Err(error) => result = Err(error),
                }
            }
        }
    }

    /// Undoes [`Self::close_partitions`] where no restore or other command has taken over since. Returns whether
    /// those partitions are known to be open again.
    pub async fn undo_closing(self) -> bool {
        let expected_id = Some(Some(self.command_id));
        let changes = self.previous_states.iter().map(|(&id, &(restore_id, last_stream_id))| {
            (id, TransactionRequest::SetAwaitingRestore { restore_id, last_stream_id, expected_id })
        });
        let results = send_changes(self.client, changes.collect()).await;
        results
            .iter()
            .all(|(id, result)| matches!(result, Ok(true)) && self.previous_states[id].0.is_none())
    }
}

/// Only the backup tells whether such a restore may be continued. It has closed the partitions that it lacks.
fn has_earlier_restore(partitions: &[TargetPartition]) -> bool {
    let get_restore_id = |partition: &TargetPartition| {
        partition.stream_id.map(|id| id >> RestoreRequest::RANDOM_BIT_COUNT)
    };
    partitions.iter().any(|partition| {
        get_restore_id(partition) != get_restore_id(&partitions[0])
            || partition.stream_id.is_some() && partition.row_count > 0
    })
}

fn check_unused(partitions: &[TargetPartition], discards_commits: bool) -> Result<(), BackupError> {
    if let Some(partition) = partitions.iter().find(|partition| partition.row_count > 0) {
        let TargetPartition { id: partition, row_count, .. } = *partition;
        return Err(BackupError::NotEmpty { partition, row_count });
    }
    let has_commits = |partition: &&TargetPartition| partition.readiness.has_commits == Some(true);
    (partitions.iter().find(has_commits).filter(|_| !discards_commits))
        .map_or(Ok(()), |partition| Err(BackupError::HasCommits(partition.id)))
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

/// Returns whether each partition has applied its request. Every call ends, also after an error.
async fn send_changes(
    client: &Client,
    changes: Vec<(PartitionId, TransactionRequest<'static>)>,
) -> Vec<(PartitionId, Result<bool, BackupError>)> {
    let calls = changes
        .into_iter()
        .map(|(id, request)| async move { (id, query_primary(client, id, request).await) });
    stream::iter(Vec::from_iter(calls)).buffer_unordered(REQUEST_CONCURRENCY).collect().await
}
