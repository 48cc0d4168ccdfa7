//! The errors of this crate.

use std::io;

use stampede_protocol::client::ResponseBody;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{ClusterId, PartitionId, ServerId};
use stampede_protocol::peer::GrowthLimit;

/// Why a backup, a restore or an export failed.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// Reading or writing the backup file failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Writing the exported rows failed.
    #[error("cannot write the rows")]
    Output(#[source] io::Error),
    /// The file does not start like a backup.
    #[error("the file is not a Stampede backup")]
    NotABackup,
    /// The file is incomplete or has changed.
    #[error("the backup is damaged: {0}")]
    Damaged(String),
    /// A request to the store of a continuous backup failed.
    #[error("{0}")]
    Store(object_store::Error),
    /// A URL names no supported store.
    #[error("a location is a directory or s3://BUCKET/PREFIX")]
    InvalidLocation,
    /// A manifest exists that this command has not written.
    #[error("another command is writing this backup")]
    ConcurrentWriter,
    /// Two writers could replace each other's objects.
    #[error(
        "the file system of the output supports neither hard links nor RENAME_NOREPLACE; use another output"
    )]
    UnsupportedFileSystem(#[source] std::io::Error),
    /// The chains of a location are those of different clusters.
    #[error("it holds the backups of two clusters, {0} and {1}; move one of them elsewhere")]
    MixedClusters(String, String),
    /// A chain that release 0.2.0 has written fails the check for omitted log entries.
    #[error(
        "the backup may lack commits, because release 0.2.0 has stored {0}; choose an earlier time \
         or one in a later base, or pass --accept-data-loss"
    )]
    PossibleGap(String),
    /// No chain of a location has a cut.
    #[error("it holds no continuous backup, or its first base is not complete")]
    NoCut,
    /// No cut of a continuous backup includes the requested time.
    #[error("the backup lacks the time {time}; the nearest time that it holds is {}", nearest.join(" or "))]
    TimeNotCovered {
        /// The requested time.
        time: String,
        /// The last earlier and the first later time that can be restored, as far as they exist.
        nearest: Vec<String>,
    },
    /// The requested time is among commit times that were ahead of another clock. Either may have been wrong.
    #[error(
        "commit times there are {} s ahead of {time_source}; if the servers' clocks were correct, add \
         --commit-time; otherwise that time may omit commits that were acknowledged before it, so pass a commit \
         time with --commit-time, or no time for the end of the backup",
        lead.as_secs()
    )]
    CommitTimesAhead {
        /// The difference between the two.
        lead: std::time::Duration,
        /// The description of the other clock.
        time_source: &'static str,
    },
    /// Neither a manifest nor its modification time shows whether its cut was ahead of the wall clock.
    #[error(
        "cannot check whether commit times were ahead of the wall clock there, because version 0.2.0 wrote that \
         part of the backup and its modification times do not match its cuts; read the original or a copy with its \
         modification times, or add --commit-time if the clocks were correct or the time is a commit time"
    )]
    UnknownStorageTime,
    /// A later release wrote the file.
    #[error("the backup has format version {found}, but this release reads {supported}")]
    UnsupportedVersion {
        /// The version of the file.
        found: u32,
        /// The version that this release writes.
        supported: u32,
    },
    /// Keys would hash to other partitions in the target cluster.
    #[error("the backup has {backup_count} partitions, but the cluster has {cluster_count}")]
    PartitionCountMismatch {
        /// The partition count of the backup.
        backup_count: u16,
        /// The partition count of the target cluster.
        cluster_count: u16,
    },
    /// A capture would continue that of another cluster.
    #[error("the earlier changes are those of cluster {expected}, but this is cluster {found}")]
    ClusterMismatch {
        /// The cluster of the earlier capture.
        expected: ClusterId,
        /// The cluster that answers.
        found: ClusterId,
    },
    /// The backup has records that a server of the earlier release could not read.
    #[error(
        "the backup needs cluster version {required}, but {active} is active; upgrade all servers, and run \
         `stampede upgrade finalize`"
    )]
    ClusterVersion {
        /// The lowest version that has all records of the backup.
        required: ClusterVersion,
        /// The version of the cluster.
        active: ClusterVersion,
    },
    /// A restore would overwrite rows.
    #[error("the cluster is not empty: partition {partition} holds {row_count} rows")]
    NotEmpty {
        /// One partition that holds rows.
        partition: PartitionId,
        /// The number of its rows.
        row_count: u64,
    },
    /// A restore would delete a feed, or remove a table from it.
    #[error(
        "the cluster has the feed {name:?} of table {table:?}, which the backup lacks; delete the feed, \
         and create it again after the restore"
    )]
    FeedNotInBackup {
        /// The name of the feed.
        name: String,
        /// One table whose changes it would no longer hold.
        table: String,
    },
    /// A restore would undo writes that have left no rows, such as deletions.
    #[error(
        "the cluster is not new: partition {0} has acknowledged writes, which a restore would undo; pass \
         --discard-commits to restore anyway"
    )]
    HasCommits(PartitionId),
    /// Every partition was restored from this backup before, and may have changed since.
    #[error("the cluster is not empty: this backup has already been restored into it")]
    AlreadyRestored,
    /// A restore would take a server beyond its memory or disk limit.
    #[error(
        "server {server} would hold {required_bytes} bytes, but its {limit} allows {max_bytes}; give it \
         more room or add servers, and repeat the restore"
    )]
    InsufficientCapacity {
        /// One server without room.
        server: ServerId,
        /// The lower of its limits.
        limit: GrowthLimit,
        /// The size of its data after the restore.
        required_bytes: u64,
        /// The size of the data at which it refuses growth.
        max_bytes: u64,
    },
    /// A restore failed after it may have filled some partitions.
    #[error("the cluster may hold a part of the backup; repeat the restore to complete it")]
    PartialRestore(#[source] Box<BackupError>),
    /// Repeated attempts on one partition failed.
    #[error("partition {partition} failed")]
    Partition {
        /// The partition.
        partition: PartitionId,
        /// The error of the last attempt.
        source: Error,
    },
    /// A request to the cluster failed.
    #[error("a request to the cluster failed")]
    Cluster(#[from] Error),
}

// The message of a store's error includes those of its sources.
impl From<object_store::Error> for BackupError {
    fn from(error: object_store::Error) -> Self {
        Self::Store(error)
    }
}

impl BackupError {
    pub(crate) fn from_bad_record(partition: PartitionId, cause: impl std::fmt::Display) -> Self {
        Self::Damaged(format!("partition {partition}: {cause}"))
    }
}

pub(crate) fn create_unavailable_error(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::Unavailable, message)
}

pub(crate) fn create_response_error(body: &ResponseBody) -> Error {
    create_unavailable_error(format!("unexpected response {body:?}"))
}
