//! Follows the committed changes of all partitions while they serve, and names consistent cuts of them.
//!
//! Each partition is copied once, from any of its replicas. Its primary is then polled for the next
//! entries and its resolved timestamp. A cut is at or below all of those (R32, R79). [`Capture`] is the
//! protocol, without I/O, and [`CaptureStream`] runs it against a cluster.

pub(crate) mod connection;
mod history;
mod images;
mod machine;
mod source;
mod stream;

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stampede_protocol::client::RequestBody;
use stampede_protocol::error::Error;
use stampede_protocol::id::{LogIndex, PartitionId, ServerId};
pub use stampede_protocol::log_read::{Cut, PartitionPosition};
use stampede_protocol::time::CommitTimestamp;

pub use self::machine::Capture;
pub use self::stream::{CaptureBatch, CaptureStream};

/// What a capture reads.
#[derive(Clone, Debug)]
pub struct CaptureOptions {
    /// How often each partition is polled. A cut is about this old when it is emitted.
    pub poll_interval: Duration,
    /// The only tables to copy, unless it is empty.
    pub tables: Vec<String>,
    /// Whether the servers keep the log until [`Capture::confirm_position`], and not only until it is read.
    pub is_resumable: bool,
    /// Whether the capture fills a standby, and so also reads a cluster whose fence is claimed.
    pub is_standby: bool,
}

/// The output of a capture. Records are concatenated
/// [`VersionedMutation`](stampede_protocol::mutation::VersionedMutation)s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CaptureEvent {
    /// A new image replaces all earlier records of the partition, in every later cut.
    ImageStarted(PartitionId),
    /// The next records of the partition's image.
    Image(PartitionId, #[serde(with = "serde_bytes")] Vec<u8>),
    /// The records of the partition's next committed entries. They may be above the next cut.
    Log(PartitionId, #[serde(with = "serde_bytes")] Vec<u8>),
    /// The events so far hold this cut.
    Cut(Cut),
    /// The events so far hold these entries of the partition, also those without records. The range of an
    /// image starts at 0.
    Entries(PartitionId, RangeInclusive<LogIndex>),
}

/// Where a new capture continues the events of an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumePosition {
    /// A random number that names the lease for which the servers keep their logs.
    pub reader_id: u64,
    /// The lowest [`Cut::min_timestamp`] of a later cut.
    pub min_timestamp: CommitTimestamp,
    /// The position of each partition, or `None` if it needs an image.
    pub partitions: Vec<Option<PartitionPosition>>,
}

impl ResumePosition {
    /// Returns the position of a capture that has nothing yet.
    pub fn new(reader_id: u64, partition_count: u16) -> Self {
        let partitions = vec![None; partition_count.into()];
        Self { reader_id, min_timestamp: CommitTimestamp::ZERO, partitions }
    }
}

/// A request that the driver of a [`Capture`] must send.
#[derive(Debug)]
pub enum CaptureAction {
    /// A [`ReadLog`](stampede_protocol::transaction::TransactionRequest::ReadLog) with this content, for the
    /// primary. [`Capture::handle_log_reply`] must follow.
    ReadLog(PartitionId, Vec<u8>),
    /// A request of an image stream, for one server's replica of the partition.
    SendToReplica(ServerId, PartitionId, RequestBody<'static>),
    /// A request for the routing table, for [`Capture::handle_routing`].
    FetchRouting,
}

/// A failed step of one partition. The capture repeats it.
#[derive(Clone, Debug)]
pub struct CaptureFailure {
    /// The partition.
    pub partition: PartitionId,
    /// Whether a copy failed to deliver its image. Otherwise the primary failed to answer.
    pub is_image: bool,
    /// The cause.
    pub error: Error,
}
