//! Why a server did not start, or did not stop cleanly.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use stampede_credentials::CredentialsError;
use stampede_protocol::cluster_version::UnsupportedVersion;
use stampede_protocol::connection_string::ClusterName;
use stampede_protocol::id::{ClusterId, ServerId};
use stampede_wal::{FinishError, OsFileSystem, WalError};
use stampede_worker::{Durability, ReplayError};

/// A failure that ends the server process.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// An option has an invalid value.
    #[error("{0}")]
    InvalidOptions(String),
    /// The server would be reachable from other machines without authentication.
    #[error(
        "refusing to listen on {0} without credentials; generate them with `stampede credentials` \
         and pass --credentials, or pass --insecure on a trusted network"
    )]
    Unprotected(SocketAddr),
    /// A listen address is unavailable.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The credentials directory is unusable.
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    /// The data directory is locked, unreadable or unwritable.
    #[error(transparent)]
    Log(#[from] WalError),
    /// The log was replayed, but cannot be made writable.
    #[error("{}", .0.cause)]
    LogOpening(FinishError<OsFileSystem>),
    /// The cluster record has a valid checksum but does not decode.
    #[error("cannot load the cluster record: {0}")]
    ClusterRecord(ReplayError),
    /// A record of the log has a valid checksum but cannot be replayed.
    #[error("cannot replay the log, which is left unchanged: {0}")]
    LogRecord(ReplayError),
    /// The file with the server id cannot be read or written.
    #[error("cannot access {0}: {1}")]
    IdFile(PathBuf, io::Error),
    /// The data directory holds data but no readable server id.
    #[error("{0} is missing or damaged; pass the id of this server with --id")]
    UnknownId(PathBuf),
    /// The data directory was written by a different server.
    #[error("the data directory belongs to server {saved}, but --id is {requested}")]
    ForeignServer {
        /// The id in the data directory.
        saved: ServerId,
        /// The id in the options.
        requested: ServerId,
    },
    /// The data directory was written in a different cluster.
    #[error(
        "the data directory belongs to cluster {local}, but the seeds belong to cluster {remote}"
    )]
    ForeignCluster {
        /// The cluster in the data directory.
        local: ClusterId,
        /// The cluster of the seeds.
        remote: ClusterId,
    },
    /// The data directory was written in another cluster than the options name.
    #[error("the data directory belongs to cluster {saved}, but --seeds names cluster {expected}")]
    UnexpectedCluster {
        /// The name of the cluster in the data directory.
        saved: ClusterName,
        /// The name in the options.
        expected: ClusterName,
    },
    /// A server with an empty data directory cannot tell which cluster it must join.
    #[error(
        "the seeds {0} and {1} belong to different clusters; remove the wrong one from --seeds"
    )]
    MixedSeeds(String, String),
    /// The other servers have a different durability.
    #[error(
        "--durability is {local}, but the seeds have --durability {remote}; to change it, stop all \
         servers gracefully before starting any with the new value"
    )]
    MixedDurability {
        /// The durability in the options.
        local: Durability,
        /// The durability of the seeds.
        remote: Durability,
    },
    /// The cluster runs at a version that this release does not support.
    #[error(transparent)]
    UnsupportedVersion(#[from] UnsupportedVersion),
    /// A running server of the cluster has the same id.
    #[error("{0}; stop that one first, or start this one with an empty data directory and no --id")]
    DuplicateId(String),
    /// The HTTP API has ended by itself.
    #[error("the HTTP API failed: {0}")]
    Http(io::Error),
    /// The disk has failed, is full or is too slow, so the server's copies are not durable.
    #[error("the disk of the data directory is unusable: {0}")]
    Disk(String),
    /// The operating system refused a thread, a descriptor or a signal handler.
    #[error(transparent)]
    System(#[from] io::Error),
}
