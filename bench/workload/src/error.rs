//! Why a benchmark could not run to its end.

use std::io;
use std::path::{Path, PathBuf};

/// A benchmark has no result. A failed audit is a result, not an error.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    /// The options contradict each other or the cluster.
    #[error("{0}")]
    InvalidOptions(String),
    /// The scenario did not reach the state that it is meant to measure.
    #[error("{0}")]
    Scenario(String),
    /// A request that the benchmark depends on failed.
    #[error(transparent)]
    Request(#[from] stampede_protocol::error::Error),
    /// The local server processes could not be managed.
    #[error(transparent)]
    Local(#[from] stampede_local::LocalError),
    /// A file could not be read or written.
    #[error("cannot access {}", .0.display())]
    File(PathBuf, #[source] io::Error),
    /// A socket or another resource of the operating system failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The runtime shut down before a generator thread ended.
    #[error(transparent)]
    Interrupted(#[from] tokio::task::JoinError),
}

impl From<stampede_client::Failure> for BenchError {
    fn from(failure: stampede_client::Failure) -> Self {
        Self::Request(failure.error)
    }
}

/// Returns a function that names `path` in an I/O error.
pub(crate) fn attribute_to(path: &Path) -> impl FnOnce(io::Error) -> BenchError {
    move |error| BenchError::File(path.to_owned(), error)
}
