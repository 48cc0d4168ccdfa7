//! The request with which a backup or an export reads the committed log of a partition (R32).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::frame::{decode, read_trailing_field};
use crate::handshake::AccessLevel;
use crate::id::{ClientGeneration, ClusterId, Incarnation, LogIndex, LogPosition};
use crate::mutation::{Mutation, Space};
use crate::time::CommitTimestamp;

/// The group of the metadata record that a partition has while any reader has a lease.
pub const LOG_READERS_GROUP: &[u8] = b"log_readers";
/// How long after a reader's last request a partition may keep its log for that reader.
pub const LOG_LEASE_DURATION: Duration = Duration::from_secs(60);
/// The highest [`LogRead::max_bytes`] that has an effect.
pub const MAX_LOG_PAGE_BYTES: u32 = 4 << 20;

/// The precedence of a reader's principal, and its id. So no token affects the lease of a higher one.
pub type ReaderName = (AccessLevel, u64);

/// The value of [`LOG_READERS_GROUP`].
#[derive(Default, Serialize, Deserialize)]
pub struct ReaderRecord {
    /// The readers that have a lease.
    pub readers: Vec<ReaderName>,
    /// The first index and the id of each of the latest primaries, in ascending order. It is empty below
    /// cluster version 2.
    #[serde(deserialize_with = "read_trailing_field")]
    pub history: Vec<(LogIndex, u64)>,
    /// The processes of those primaries, each with a timestamp that it has issued above all earlier entries. Only
    /// servers of release 0.3.0 read it, so it is empty from cluster version 3 on.
    #[serde(deserialize_with = "read_trailing_field")]
    pub processes: Vec<(Incarnation, CommitTimestamp)>,
}

impl ReaderRecord {
    /// Returns the record after `mutation`, if that writes or deletes it.
    pub fn from_mutation(mutation: Mutation) -> Option<Self> {
        (mutation.space == Space::Metadata && mutation.group == LOG_READERS_GROUP)
            .then(|| mutation.value.and_then(|value| decode(value).ok()).unwrap_or_default())
    }

    /// Returns the id of the primary that has logged the entry `index`, or 0.
    pub fn find_history_id(&self, index: LogIndex) -> u64 {
        self.history
            .iter()
            .rfind(|&&(first_index, _)| first_index <= index)
            .map_or(0, |&(_, id)| id)
    }
}

/// Asks a primary for its next entries, and renews the reader's lease.
///
/// Release 0.3.0 appends three fields, which are ignored. A new field must follow their positions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRead {
    /// A random number that names the lease.
    pub reader_id: u64,
    /// The reader has the log up to this index.
    pub after_index: LogIndex,
    /// All copies should keep the entries after this index, because the reader may restart from there.
    pub retained_index: LogIndex,
    /// The page ends with the entry that reaches this size.
    pub max_bytes: u32,
    /// Below cluster version 3, the primary raises its clock to this timestamp, so that a slow clock delays no cut (R27).
    pub min_timestamp: CommitTimestamp,
    /// The only tables whose rows are returned. If it is empty, all records are, which needs the admin token.
    pub tables: Vec<String>,
    /// Whether the reader fills a standby. A partition whose fence is claimed refuses every other reader (R63).
    #[serde(deserialize_with = "read_trailing_field")]
    pub is_standby: bool,
    /// Whether the reader keeps running and resumes after an interruption. No other reader takes its lease.
    #[serde(deserialize_with = "read_trailing_field")]
    pub is_resumable: bool,
}

/// The answer to a [`LogRead`]. It leaves under R2, so its entries are committed.
///
/// Release 0.3.0 appends an optional list, which is ignored. A new field must follow its position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogPage<'a> {
    /// The cluster of the primary.
    pub cluster_id: ClusterId,
    /// The client generation that the primary knows.
    pub client_generation: ClientGeneration,
    /// The index of the partition's last restore or forced recovery, or 0.
    pub recovery_index: LogIndex,
    /// The primary's clock, which no timestamp in its log exceeds.
    pub clock: CommitTimestamp,
    /// The log up to `position` holds every commit at or below this timestamp. It is `None` if more entries follow.
    pub resolved_timestamp: Option<CommitTimestamp>,
    /// The last entry of the page, or `None` if the primary lacks the entries after [`LogRead::after_index`].
    pub position: Option<LogPosition>,
    /// The changes of whole entries, as concatenated [`VersionedMutation`](crate::mutation::VersionedMutation)s.
    #[serde(with = "serde_bytes")]
    pub records: &'a [u8],
    /// Name the primaries that have logged [`LogRead::after_index`] and `position`, or are 0 if that is unknown.
    /// Servers that return to old disks repeat indexes and epochs, but not these. It is `None` below cluster version 2.
    #[serde(deserialize_with = "read_trailing_field")]
    pub history_ids: Option<[u64; 2]>,
}

/// A range of timestamps, at each of which the captured records yield the state of the whole cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// No image holds a commit above this timestamp. Nor is any commit above it that was acknowledged before
    /// the first image began.
    pub min_timestamp: CommitTimestamp,
    /// The records hold every commit at or below this timestamp.
    pub timestamp: CommitTimestamp,
    /// The highest client generation that a primary has reported.
    pub client_generation: ClientGeneration,
}

/// How far a capture has read one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionPosition {
    /// The last entry.
    pub index: LogIndex,
    /// The index of the last restore or forced recovery. After another one, the log may lack that entry.
    /// It is XORed with the entry's [`LogPage::history_ids`], if that is known, so only equality has a meaning.
    pub recovery_index: LogIndex,
}
