//! The errors of the log.

use std::io;
use std::path::PathBuf;

use crate::format::envelope::{FORMAT_VERSION, MIN_FORMAT_VERSION};

/// Why an operation on the data directory failed.
#[derive(Debug, thiserror::Error)]
pub enum WalError {
    /// The file system refused an operation.
    #[error("cannot {operation} {file_name:?}: {cause}")]
    Io {
        /// The operation, as a verb.
        operation: &'static str,
        /// The file in the data directory, or the directory.
        file_name: String,
        /// The error of the file system.
        cause: io::Error,
    },
    /// Data that was durable is missing or has changed. See [`Recovery::replay`](crate::Recovery).
    #[error("file {file_name:?} in the data directory is damaged: {reason}")]
    Damaged {
        /// The file in the data directory.
        file_name: String,
        /// What is wrong with it.
        reason: String,
    },
    /// A later release wrote the directory.
    #[error(
        "file {file_name:?} has format version {version}, but this release reads versions \
         {MIN_FORMAT_VERSION} to {FORMAT_VERSION}"
    )]
    UnsupportedVersion {
        /// The file in the data directory.
        file_name: String,
        /// The version of the file.
        version: u32,
    },
    /// `stampede-migration` has not converted the directory.
    #[error("the manifest has format version {0}, and must be converted first")]
    UnconvertedManifest(u32),
    /// The manifest passes its checksum, but does not decode.
    #[error("the manifest of the data directory is malformed: {0}")]
    MalformedManifest(#[from] postcard::Error),
    /// Another process uses the directory.
    #[error("data directory {0:?} is locked by another process")]
    Locked(PathBuf),
    /// A log with memory durability was closed without a checkpoint of every partition.
    #[error("the final checkpoint lacks {missing_count} partitions, so it was not saved")]
    IncompleteCheckpoint {
        /// The number of partitions without a checkpoint.
        missing_count: usize,
    },
}

impl WalError {
    pub(crate) fn is_out_of_space(&self) -> bool {
        matches!(self, Self::Io { cause, .. }
            if matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
    }

    pub(crate) fn from_damage(file_name: &str, reason: impl Into<String>) -> Self {
        Self::Damaged { file_name: file_name.to_owned(), reason: reason.into() }
    }
}

/// Adds the operation and the file name to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, file_name: &str) -> Result<T, WalError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, file_name: &str) -> Result<T, WalError> {
        self.map_err(|cause| WalError::Io { operation, file_name: file_name.to_owned(), cause })
    }
}
