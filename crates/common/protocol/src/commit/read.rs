//! The messages of a read that takes no locks (R77, R82, R83), between its home and the partitions of its rows.

use crate::error::Error;
use crate::time::CommitTimestamp;

/// A request of the home, or the answer to it. Each pass over the partitions has an attempt id of its own.
#[derive(Clone, Debug)]
pub enum ReadMessage<'a> {
    /// Asks the receiver for its share of the read. Needs cluster version 4.
    Request(ReadRequest<'a>),
    /// The results of the share. They leave under R2.
    Results {
        /// The timestamp at which the rows were read.
        timestamp: CommitTimestamp,
        /// The encoded results.
        results: &'a [u8],
    },
    /// A condition is false, or the share is refused. Its `operation_index` counts the share's operations. It
    /// leaves under R2.
    Failed(Error),
    /// The timestamp is below the receiver's floor, or its primary is changing.
    Outdated,
    /// A row has outlived its lifetime, but its deletion does not precede the timestamp.
    Overdue,
    /// Only an execution under locks can handle the share.
    NeedsLocks,
    /// To the home of an intent, under that intent's attempt id: a read waits for it (R82). Needs cluster version 3.
    Push,
    /// Answers a push: the attempt can commit only above the message's timestamp.
    Pushed,
    /// A message of the reads of release 0.3.0. A server relays it unchanged.
    Retired(RetiredRead<'a>),
}

/// A partition's share of a read.
#[derive(Clone, Copy, Debug)]
pub struct ReadRequest<'a> {
    /// The timestamp at which to read.
    pub timestamp: CommitTimestamp,
    /// Whether the receiver reads at the lowest vote on its rows, instead of awaiting that intent (R83).
    pub is_stale: bool,
    /// The largest results that the answer may carry.
    pub max_result_bytes: u32,
    /// The encoded operations, which the home has validated.
    pub operations: &'a [u8],
}

/// The undecoded fields of a [`ReadMessage::Retired`].
#[derive(Clone, Copy, Debug)]
pub struct RetiredRead<'a> {
    /// Whether it is a request, which gets [`ReadMessage::NeedsLocks`].
    pub is_request: bool,
    pub(super) kind: u8,
    pub(super) argument: u64,
    pub(super) bytes: &'a [u8],
}
