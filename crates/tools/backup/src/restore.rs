//! Loads a backup into an empty cluster, partition by partition.
//!
//! A partition is restored atomically, and keeps the id of its stream. That id starts with a
//! [`RestoreId`], so a repeated command recognizes the partitions that are complete.

mod capacity;
mod contents;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use stampede_client::{Client, Target};
use stampede_mutation::is_mutated;
use stampede_partition::snapshot::Snapshot;
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{ClientGeneration, LogPosition, PartitionId};
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::recovery::{
    ReplicaStatus, RestoreMetadata, RestorePart, RestoreRequest, SEEN_GENERATION_GROUP,
    encode_record,
};
use stampede_protocol::standby::OpeningCause;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::TransactionRequest;

use self::capacity::check_capacity;
use self::contents::BackupContents;
use crate::backup::Loaded;
use crate::cluster::{
    REQUEST_CONCURRENCY, call_replica, fetch_incomplete_opening, finish_new_lineage,
    inspect_replica, query_primary, skip_lost_generations,
};
use crate::versions::{RestoreSource, fetch_median_time, wait_for_next_era};
use crate::{Backup, BackupError, BackupInfo, ReportProgress};

/// A longer part holds one record. The longest, a stored reply, only fits a frame by itself.
const PART_BYTES: usize = 128 << 10;
const PARTITION_CONCURRENCY: usize = 64;
const MAX_ATTEMPT_COUNT: u32 = 5;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(600);

/// Identifies one restore, which may take several commands.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RestoreId {
    fingerprint: u32,
    /// Separates it from an earlier restore of the same backup, whose rows have all been deleted.
    number: u8,
}

impl RestoreId {
    fn from_stream_id(stream_id: u64) -> Self {
        let bits = stream_id >> RestoreRequest::RANDOM_BIT_COUNT;
        Self { fingerprint: (bits >> u8::BITS) as u32, number: bits as u8 }
    }

    fn to_bits(self) -> u64 {
        u64::from(self.fingerprint) << u8::BITS | u64::from(self.number)
    }

    fn draw_stream_id(self) -> u64 {
        let bit_count = RestoreRequest::RANDOM_BIT_COUNT;
        self.to_bits() << bit_count | rand::random_range(0..1 << bit_count)
    }
}

/// What one partition holds before a restore.
struct Inspection {
    partition: PartitionId,
    row_count: u64,
    /// The stream that has last given a quorum its image.
    stream_id: Option<u64>,
    is_awaiting_restore: bool,
    /// Whether the command that has restored the partition has not taken its last steps.
    is_unfinished: bool,
}

impl Inspection {
    fn get_restore_id(&self) -> Option<RestoreId> {
        self.stream_id.map(RestoreId::from_stream_id)
    }
}

/// The settled records of one partition.
struct Image {
    /// The position at which the restored log starts.
    position: LogPosition,
    parts: Vec<Vec<u8>>,
    row_count: u64,
}

/// Restores `backup` into the cluster of `client`, which is empty or holds an interrupted restore of
/// it, and returns the number of rows. Each partition is complete when two of its copies hold it.
pub async fn restore_backup(
    client: &Client,
    backup: &Arc<Backup>,
    report: ReportProgress<'_>,
) -> Result<u64, BackupError> {
    let info = backup.get_info();
    let (backup_count, cluster_count) =
        (info.cluster.partition_count, client.get_partition_count().await?);
    if backup_count != cluster_count {
        return Err(BackupError::PartitionCountMismatch { backup_count, cluster_count });
    }
    // Only this settles the intents, and a backup that does not load must change nothing.
    let contents = BackupContents::scan_backup(backup, report).await?;
    contents.check_cluster_version(client).await?;
    let (restore_id, ref restored_partitions) =
        close_remaining_partitions(client, backup, &contents, report).await?;

    let source_time =
        Duration::from_micros(backup.get_timestamp().map_or(0, CommitTimestamp::to_unix_us));
    let (mut generation, mut unix_time) = Default::default();
    if restored_partitions.len() < backup_count.into() {
        generation = skip_lost_generations(client, info.client_generation).await?;
        unix_time = fetch_median_time(client, source_time).await?;
        wait_for_next_era().await;
    }
    let source = Arc::clone(backup);
    let restorations = backup.map_snapshots(&[], move |partition, snapshot| {
        Ok(encode_image(&snapshot, source.get_position(partition), info, unix_time, generation))
    });
    let mut row_counts = restorations
        .map_ok(|loaded| async move {
            // The whole of `loaded` moves here, and with it the memory permit.
            let &Loaded { partition, value: ref image, .. } = &loaded;
            if !restored_partitions.contains(&partition) {
                (restore_partition(client, partition, image, restore_id).await)
                    .map_err(|source| BackupError::Partition { partition, source })?;
            }
            Ok(image.row_count)
        })
        .try_buffer_unordered(PARTITION_CONCURRENCY);
    let (mut restored_count, mut total_row_count) = (0, 0);
    let create_partial_error = |cause| BackupError::PartialRestore(Box::new(cause));
    while let Some(row_count) = row_counts.try_next().await.map_err(create_partial_error)? {
        (restored_count, total_row_count) = (restored_count + 1, total_row_count + row_count);
        report("restoring", restored_count, backup_count.into());
    }
    let partitions = Vec::from_iter(backup.iterate_partitions());
    finish_new_lineage(client, &partitions, source_time).await.map_err(create_partial_error)?;
    Ok(total_row_count)
}

/// Like [`find_restore`], but also makes the partitions that are not restored refuse work. A client
/// must not take their absent rows for the truth, or add any.
async fn close_remaining_partitions(
    client: &Client,
    backup: &Backup,
    contents: &BackupContents,
    report: ReportProgress<'_>,
) -> Result<(RestoreId, BTreeSet<PartitionId>), BackupError> {
    let (mut attempt_count, mut own_id) = (1, None);
    loop {
        let inspections = stream::iter(backup.iterate_partitions())
            .map(|partition| inspect_partition(client, partition));
        let inspections: Vec<_> = inspections.buffered(REQUEST_CONCURRENCY).try_collect().await?;
        let restore_id = match find_restore(&inspections, backup.compute_fingerprint(), own_id) {
            Err(error) if !has_partial_restore(&inspections) => {
                // A command may have closed some partitions before another got its rows.
                let closed = inspections.iter().filter(|state| state.is_awaiting_restore);
                set_awaiting_restore(client, closed.collect(), None).await?;
                return Err(error);
            }
            result => *own_id.insert(result?),
        };
        // Each partition repeats this check with its image, but by then the cluster is closed.
        contents.check_feeds(client.list_feeds().await?)?;
        report("preparing", 0, 1);
        let (restored, remaining): (Vec<_>, _) =
            inspections.iter().partition(|state| state.get_restore_id() == Some(restore_id));
        let remaining_ids = Vec::from_iter(remaining.iter().map(|state| state.partition));
        check_capacity(client, &remaining_ids, &contents.partition_sizes).await?;
        match set_awaiting_restore(client, remaining, Some(restore_id)).await {
            // A partition has changed since its inspection, through a client or another command.
            Err(BackupError::Partition { source, .. })
                if source.code == ErrorCode::InvalidRequest
                    && attempt_count < MAX_ATTEMPT_COUNT =>
            {
                attempt_count += 1;
                continue;
            }
            result => result?,
        }
        // The restore of another backup may have closed complete partitions.
        let closed = restored.iter().copied().filter(|state| state.is_awaiting_restore);
        set_awaiting_restore(client, closed.collect(), None).await?;
        return Ok((restore_id, restored.iter().map(|state| state.partition).collect()));
    }
}

async fn set_awaiting_restore(
    client: &Client,
    inspections: Vec<&Inspection>,
    restore_id: Option<RestoreId>,
) -> Result<(), BackupError> {
    let restore_id = restore_id.map(RestoreId::to_bits);
    let calls = Vec::from_iter(inspections.iter().map(|state| {
        let request = TransactionRequest::SetAwaitingRestore {
            restore_id,
            last_stream_id: state.stream_id,
            expected_id: None,
        };
        query_primary(client, state.partition, request)
    }));
    // Every call ends before the next inspection, also after an error.
    let results: Vec<Result<(), _>> =
        stream::iter(calls).buffer_unordered(REQUEST_CONCURRENCY).collect().await;
    results.into_iter().collect()
}

/// Returns whether a restore has loaded some partitions but not all.
fn has_partial_restore(inspections: &[Inspection]) -> bool {
    inspections.iter().any(|state| state.get_restore_id() != inspections[0].get_restore_id())
}

/// Returns the restore of the backup with `fingerprint` to start or continue. Fails if a partition holds
/// other rows. `own_id` is what this command has chosen before, which another may have completed since.
fn find_restore(
    inspections: &[Inspection],
    fingerprint: u32,
    own_id: Option<RestoreId>,
) -> Result<RestoreId, BackupError> {
    // A later restore closes every partition before it loads any.
    let open = inspections.iter().filter(|state| !state.is_awaiting_restore);
    let mut last_id = open
        .filter_map(Inspection::get_restore_id)
        .filter(|id| id.fingerprint == fingerprint)
        .max();
    let mut filled = inspections.iter().filter(|state| state.row_count > 0).peekable();
    if !has_partial_restore(inspections)
        && !inspections.iter().any(|state| state.is_unfinished)
        && let Some(complete_id) = last_id.take()
        && (filled.peek().is_some() || own_id == Some(complete_id))
    {
        return Err(BackupError::AlreadyRestored);
    }
    let is_foreign = |state: &&Inspection| last_id.is_none() || state.get_restore_id() != last_id;
    if let Some(&Inspection { partition, row_count, .. }) = filled.find(is_foreign) {
        return Err(BackupError::NotEmpty { partition, row_count });
    }
    // The rows of an earlier restore may have been deleted to make room for this one.
    let mut new_ids = (0..=u8::MAX).map(|number| RestoreId { fingerprint, number });
    let is_unused =
        |&id: &RestoreId| inspections.iter().all(|state| state.get_restore_id() != Some(id));
    last_id.or_else(|| new_ids.find(is_unused)).ok_or(BackupError::AlreadyRestored)
}

async fn inspect_partition(
    client: &Client,
    partition: PartitionId,
) -> Result<Inspection, BackupError> {
    let result = inspect_image(client, partition).await;
    let (row_count, stream_id) =
        result.map_err(|source| BackupError::Partition { partition, source })?;
    let is_awaiting_restore =
        query_primary(client, partition, TransactionRequest::IsAwaitingRestore).await?;
    let is_unfinished = stream_id.is_some()
        && fetch_incomplete_opening(client, partition).await? == Some(OpeningCause::Restore);
    Ok(Inspection { partition, row_count, stream_id, is_awaiting_restore, is_unfinished })
}

/// Returns the number of rows of `partition`, and the stream that has given a quorum its image.
async fn inspect_image(
    client: &Client,
    partition: PartitionId,
) -> Result<(u64, Option<u64>), Error> {
    let ReplicaStatus { row_count, restore_stream_id, .. } =
        inspect_replica(client, Target::Primary(partition)).await?;
    let Some(stream_id) = restore_stream_id else {
        return Ok((row_count, None));
    };
    // The status is that of one replica. No staged stream accepts this sequence number, so only a
    // partition that is restored answers, once a quorum has the image.
    let request = RestoreRequest { stream_id, sequence: u64::MAX, part: RestorePart::Records(&[]) };
    match send_part(client, partition, request, REPLICATION_TIMEOUT).await {
        Ok(()) => Ok((row_count, Some(stream_id))),
        Err(error) if error.code == ErrorCode::Cancelled => Ok((0, None)),
        Err(error) => Err(error),
    }
}

fn encode_image(
    snapshot: &Snapshot,
    cut: LogPosition,
    info: BackupInfo,
    unix_time: Duration,
    generation: ClientGeneration,
) -> Image {
    let source = RestoreSource {
        cluster: info.cluster.id,
        last_index: cut.index,
        unix_time: Duration::from_millis(info.created_unix_ms),
        metadata: RestoreMetadata::from_records(|group| snapshot.get_metadata(group)),
    };
    let (index, metadata) = source.plan_continuation(unix_time, &mut rand::rng());
    let (mut parts, mut part) = (Vec::new(), Vec::new());
    let mut add_record = |record: VersionedMutation| {
        let record_offset = part.len();
        record.write(&mut part);
        if part.len() > PART_BYTES && record_offset > 0 {
            parts.push(part.drain(..record_offset).collect());
        }
    };
    let (space, mut metadata_records) =
        (Space::Metadata, metadata.encode_records(is_mutated("restore-assumes-a-fenced-source")));
    metadata_records.push(encode_record(SEEN_GENERATION_GROUP, &generation));
    let groups = Vec::from_iter(metadata_records.iter().map(|(group, _)| *group));
    (snapshot.iterate_records())
        .filter(|record| record.mutation.space != space || !groups.contains(&record.mutation.group))
        .for_each(&mut add_record);
    for (group, value) in &metadata_records {
        let mutation = Mutation { space, group, sort_key: &[], value: Some(value) };
        add_record(VersionedMutation { version: index, mutation });
    }
    parts.push(part);
    Image { position: LogPosition { index, ..cut }, parts, row_count: snapshot.get_row_count() }
}

/// Starts over if a failover discards the image before it is replicated.
async fn restore_partition(
    client: &Client,
    partition: PartitionId,
    image: &Image,
    restore_id: RestoreId,
) -> Result<(), Error> {
    let mut attempt_count = 1;
    loop {
        match send_image(client, partition, image, restore_id.draw_stream_id()).await {
            Err(error)
                if error.code == ErrorCode::Cancelled && attempt_count < MAX_ATTEMPT_COUNT =>
            {
                attempt_count += 1;
            }
            result => return result,
        }
    }
}

async fn send_image(
    client: &Client,
    partition: PartitionId,
    image: &Image,
    stream_id: u64,
) -> Result<(), Error> {
    let records = image.parts.iter().map(|part| (RestorePart::Records(part), REQUEST_TIMEOUT));
    let parts = records.chain([(RestorePart::End(image.position), REPLICATION_TIMEOUT)]);
    for (sequence, (part, timeout)) in (0..).zip(parts) {
        send_part(client, partition, RestoreRequest { stream_id, sequence, part }, timeout).await?;
    }
    Ok(())
}

async fn send_part(
    client: &Client,
    partition: PartitionId,
    request: RestoreRequest<'_>,
    timeout: Duration,
) -> Result<(), Error> {
    let body = RequestBody::Restore(request);
    call_replica(client, Target::Primary(partition), &body, Some(timeout)).await.map(drop)
}
