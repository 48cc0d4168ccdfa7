//! The messages of a read that takes no locks (R29, R30), between its home and the partitions of its rows.

use serde::{Deserialize, Serialize};

use crate::cut::Cut;
use crate::error::Error;
use crate::id::Epoch;
use crate::time::CommitTimestamp;

/// A request of the home, or the answer to it. Each pass over the partitions has an attempt id of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReadMessage<'a> {
    /// Asks the receiver to take `step` for its share of the read.
    Request {
        /// What to do.
        step: ReadStep,
        /// The largest results that the answer may carry.
        max_result_bytes: u32,
        /// The encoded operations, which the home has validated.
        #[serde(with = "serde_bytes")]
        operations: &'a [u8],
    },
    /// Answers [`ReadStep::Probe`]. The message's timestamp is the sender's clock. It promises nothing.
    Probed {
        /// The epoch of the sender.
        epoch: Epoch,
        /// Whether no intent may write the rows, and their values count as exposed.
        is_quiet: bool,
    },
    /// The results of the share. They leave under R2.
    Results {
        /// Whether a row had a pending write, or a change above the timestamp of the read.
        was_busy: bool,
        /// The encoded results.
        #[serde(with = "serde_bytes")]
        results: &'a [u8],
    },
    /// A condition is false. Its `operation_index` counts the share's operations. It leaves under R2.
    Failed(Error),
    /// The rows cannot be read at this point, but perhaps at a later one.
    Outdated,
    /// Only an execution under locks can handle the share.
    NeedsLocks,
    /// To the home of an intent, under that intent's attempt id: a read waits for it (R82). Needs cluster version 3.
    Push,
    /// Answers a push: the attempt can commit only above the message's timestamp.
    Pushed,
}

/// What a partition does with its share of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadStep {
    /// Waits for the intents that may write the rows now.
    Probe,
    /// Reads the rows, if nothing may have written them since the probe with this epoch and timestamp.
    ReadUnchanged(Epoch, CommitTimestamp),
    /// Reads the rows at this timestamp, if the probe was answered in this epoch.
    ReadSnapshot(Epoch, CommitTimestamp),
    /// Reads the rows at this certified cut.
    ReadCut(Cut),
    /// Reads the rows at this timestamp.
    ReadStale(CommitTimestamp),
}
