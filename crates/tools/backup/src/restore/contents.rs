//! What a restore must know of the whole backup before it changes the cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::TryStreamExt;
use stampede_client::Client;
use stampede_partition::snapshot::has_oversized_row;
use stampede_protocol::feed::FeedStatus;

use crate::cluster::find_outdated_server;
use crate::{Backup, BackupError, ReportProgress};

/// The sizes and the feeds of a backup.
#[derive(Default)]
pub(super) struct BackupContents {
    /// The memory that a copy of each partition takes.
    pub partition_sizes: Vec<u64>,
    /// Each pair of a feed's name and one of its tables.
    feed_tables: BTreeSet<(String, String)>,
    has_oversized_rows: bool,
}

impl BackupContents {
    /// Loads every partition of `backup`.
    pub async fn scan_backup(
        backup: &Arc<Backup>,
        report: ReportProgress<'_>,
    ) -> Result<Self, BackupError> {
        let partition_count = backup.get_info().cluster.partition_count;
        let partitions = backup.map_snapshots(&[], |_, snapshot| {
            let has_oversized_rows =
                snapshot.iterate_records().any(|record| has_oversized_row(record.mutation));
            Ok((snapshot.get_byte_count(), snapshot.list_feeds(), has_oversized_rows))
        });
        let contents = partitions.try_fold(Self::default(), |mut contents, loaded| {
            report("checking", loaded.partition.0.into(), partition_count.into());
            let (byte_count, feeds, has_oversized_rows) = loaded.value;
            contents.has_oversized_rows |= has_oversized_rows;
            contents.partition_sizes.push(byte_count);
            contents.feed_tables.extend(feeds.into_iter().flat_map(FeedStatus::into_tables));
            std::future::ready(Ok(contents))
        });
        contents.await
    }

    /// Fails if the backup has a row above the limit, and a server of release 0.2.0 could get it as a primary.
    pub async fn check_row_lengths(&self, client: &Client) -> Result<(), BackupError> {
        if self.has_oversized_rows
            && let Some(server) = find_outdated_server(client).await?
        {
            return Err(BackupError::OversizedRow(server));
        }
        Ok(())
    }

    /// Fails unless the backup has each of `cluster_feeds` with all of its tables, because an image
    /// replaces the feeds of its partition.
    pub fn check_feeds(&self, cluster_feeds: Vec<FeedStatus>) -> Result<(), BackupError> {
        let mut pairs = cluster_feeds.into_iter().flat_map(FeedStatus::into_tables);
        match pairs.find(|pair| !self.feed_tables.contains(pair)) {
            Some((name, table)) => Err(BackupError::FeedNotInBackup { name, table }),
            None => Ok(()),
        }
    }
}
