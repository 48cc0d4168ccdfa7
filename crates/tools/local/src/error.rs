//! The errors of a local cluster.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use stampede_credentials::CredentialsError;
use stampede_protocol::id::ServerId;

/// A local cluster could not be started or controlled.
#[derive(Debug, thiserror::Error)]
pub enum LocalError {
    /// The options are invalid, or contradict the cluster in the directory.
    #[error("{0}")]
    InvalidOptions(String),
    /// A file could not be read, written or executed.
    #[error("cannot access {path}: {cause}")]
    File {
        /// The file.
        path: PathBuf,
        /// The error of the operating system.
        cause: io::Error,
    },
    /// Another process runs the cluster in the directory.
    #[error("the cluster in {0} is already running")]
    AlreadyRunning(PathBuf),
    /// Every loopback port that was tried is in use.
    #[error("no free loopback port")]
    NoFreePort,
    /// A server exited while it was expected to start.
    #[error("server {server} exited ({status}): {log_tail}")]
    Exited {
        /// The server.
        server: ServerId,
        /// Its exit status.
        status: ExitStatus,
        /// The last lines of its log.
        log_tail: String,
    },
    /// A server did not answer a probe with status 200 in time.
    #[error("server {server} is not ready after {timeout:?}: {reason}")]
    NotReady {
        /// The server.
        server: ServerId,
        /// The timeout.
        timeout: Duration,
        /// The result of the last probe.
        reason: String,
    },
    /// The servers run, but the cluster could not be created.
    #[error("cannot create the cluster: {0}")]
    Creation(stampede_protocol::error::Error),
    /// The TLS credentials could not be generated or loaded.
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
}

/// Returns a function that attributes an I/O error to `path`.
pub(crate) fn attribute_to(path: &Path) -> impl FnOnce(io::Error) -> LocalError {
    move |cause| LocalError::File { path: path.to_owned(), cause }
}
