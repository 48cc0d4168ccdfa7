//! What a restore must know of the whole backup before it changes the cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::TryStreamExt;
use stampede_client::Client;
use stampede_partition::snapshot::get_min_cluster_version;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::feed::FeedStatus;

use crate::{Backup, BackupError, ReportProgress};

/// The sizes and the feeds of a backup.
#[derive(Default)]
pub(super) struct BackupContents {
    /// The memory that a copy of each partition takes.
    pub partition_sizes: Vec<u64>,
    /// Each pair of a feed's name and one of its tables.
    feed_tables: BTreeSet<(String, String)>,
    /// The lowest cluster version that can store all records.
    min_version: ClusterVersion,
}

impl BackupContents {
    /// Loads every partition of `backup`.
    pub async fn scan_backup(
        backup: &Arc<Backup>,
        report: ReportProgress<'_>,
    ) -> Result<Self, BackupError> {
        let partition_count = backup.get_info().cluster.partition_count;
        let partitions = backup.map_snapshots(&[], |_, snapshot| {
            let records = snapshot.iterate_records();
            let min_version = records.map(|record| get_min_cluster_version(record.mutation)).max();
            Ok((snapshot.get_byte_count(), snapshot.list_feeds(), min_version))
        });
        let contents = partitions.try_fold(Self::default(), |mut contents, loaded| {
            report("checking", loaded.partition.0.into(), partition_count.into());
            let (byte_count, feeds, min_version) = loaded.value;
            contents.min_version = contents.min_version.max(min_version.unwrap_or_default());
            contents.partition_sizes.push(byte_count);
            contents.feed_tables.extend(feeds.into_iter().flat_map(FeedStatus::into_tables));
            std::future::ready(Ok(contents))
        });
        contents.await
    }

    /// Fails if the backup has records that the active version of the cluster lacks (R37).
    pub async fn check_cluster_version(&self, client: &Client) -> Result<(), BackupError> {
        let (required, active) =
            (self.min_version, client.get_upgrade_status().await?.active_version);
        if active < required {
            Err(BackupError::ClusterVersion { required, active })
        } else {
            Ok(())
        }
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
