//! The image stream, which copies a replica to a learner, a checkpoint or a backup.
//!
//! The stream is one pass over the records, interleaved with the changes of every entry that commits
//! meanwhile. Applying its parts in order gives the exact, committed state at the position of each
//! [`ImagePart::End`]. Before the first one, a stream from a primary may hold uncommitted writes.

use serde::{Deserialize, Serialize};

use crate::error::{Error, ErrorCode};
use crate::id::{LogIndex, LogPosition};
use crate::limits::MAX_TABLE_NAME_BYTES;
use crate::membership::Configuration;
use crate::principal::Principal;

/// The metadata record of the partition's clock in ms, a `u64`. An image of some tables holds no other.
pub const CLOCK_GROUP: &[u8] = b"clock";
/// The most tables that an image can be limited to.
pub const MAX_IMAGE_TABLE_COUNT: usize = 64;

/// Fails unless `principal` may copy `tables`, or all records if that is empty.
pub fn check_table_selection(tables: &[String], principal: Principal) -> Result<(), Error> {
    if tables.len() > MAX_IMAGE_TABLE_COUNT
        || tables.iter().any(|name| name.len() > MAX_TABLE_NAME_BYTES)
    {
        let message = format!(
            "a snapshot takes at most {MAX_IMAGE_TABLE_COUNT} tables, whose \
             names have at most {MAX_TABLE_NAME_BYTES} bytes"
        );
        return Err(Error::new(ErrorCode::LimitExceeded, message));
    }
    principal.authorize_copy(tables)
}

/// Starts, acknowledges or cancels a stream. The receiver pulls, and so paces the source.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ImageRequest {
    /// A random number that the receiver draws for each stream.
    pub stream_id: u64,
    /// What the receiver asks for.
    pub action: ImageAction,
}

/// The steps of a receiver. A source drops a stream whose receiver is silent for several seconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ImageAction {
    /// Starts the stream.
    Start {
        /// Whether to go on after the pass, with the changes of further entries and an `End` after each run.
        is_following: bool,
    },
    /// Opens the window: the receiver has applied every part before this offset.
    Acknowledge(u64),
    /// Ends the stream.
    Cancel,
    /// Starts a stream without a pass, which follows the log after this index.
    Resume(LogIndex),
}

/// One part of a stream.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ImageMessage<'a> {
    /// The id from the [`ImageRequest`].
    pub stream_id: u64,
    /// The sum of [`ImagePart::get_size`] over all earlier parts. A gap invalidates the stream.
    pub offset: u64,
    /// The content.
    #[serde(borrow)]
    pub part: ImagePart<'a>,
}

/// The content of an [`ImageMessage`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ImagePart<'a> {
    /// The first part.
    Begin {
        /// The approximate size of the pass, for progress reports.
        estimated_bytes: u64,
    },
    /// Records from the pass, or the changes of committed entries.
    Records {
        /// The stream has covered the log up to this index.
        index: LogIndex,
        /// Concatenated [`VersionedMutation`](crate::mutation::VersionedMutation)s.
        #[serde(with = "serde_bytes")]
        mutations: &'a [u8],
    },
    /// The image is complete.
    End(ImageEnd),
    /// The source has no complete replica, or can no longer continue the stream.
    Aborted,
}

/// The log state that belongs to a complete image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageEnd {
    /// The last entry that the image includes. It is committed.
    pub position: LogPosition,
    /// The index of the entry that holds `configuration`.
    pub configuration_index: LogIndex,
    /// The configuration in force at `position`.
    pub configuration: Configuration,
}

impl ImagePart<'_> {
    /// Returns the share of the stream's window that the part takes. It is never zero.
    pub fn get_size(&self) -> u64 {
        const OVERHEAD_BYTES: u64 = 32;
        match self {
            Self::Records { mutations, .. } => OVERHEAD_BYTES + mutations.len() as u64,
            _ => OVERHEAD_BYTES,
        }
    }
}
