//! Change feeds: the committed changes of chosen tables, queued in each partition.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::error::{Error, ErrorCode};
use crate::frame::read_trailing_field;
use crate::id::{LogIndex, PartitionId, TransactionId};
use crate::limits::{MAX_ROW_BYTES, MAX_TABLE_NAME_BYTES};
use crate::operation::is_reserved_table;
use crate::time::CommitTimestamp;

/// The most feeds of one cluster, and the most tables of one feed.
pub const MAX_FEED_COUNT: usize = 16;
/// Starts the group of each metadata record that holds queued changes.
pub const CHANGE_GROUP_PREFIX: &[u8; 8] = b"changes/";
/// The highest effective [`ReadOptions::max_bytes`], which every change fits. The first change of such a page
/// may be longer, because release 0.2.0 could store rows above [`MAX_ROW_BYTES`].
pub const MAX_CHANGE_PAGE_BYTES: u32 = MAX_ROW_BYTES as u32 + (64 << 10);

/// A restore or a lossy recovery skips at least this many log indexes, so that each [`ChangePosition`]
/// after it is above those before.
pub const MIN_DATA_LOSS_INDEX_GAP: u64 = 1 << ChangePosition::DATA_LOSS_INDEX_SHIFT;

/// A random number that distinguishes a feed from others that have had its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedId(pub u64);

/// Orders the creations and deletions of feeds. Each takes a token from partition 0, and is applied there
/// before any other partition. A partition answers `conflict` to a request that a later one has superseded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FencingToken(pub LogIndex);

/// A request to one partition. Each may be repeated, and is answered by
/// [`TransactionResponse::Committed`](crate::transaction::TransactionResponse::Committed).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedRequest {
    /// Starts a feed at the end of its tables' queues. The result is its [`FeedId`], or `None` after one
    /// bounded step of deleting its predecessor.
    Create(FeedDefinition, #[serde(deserialize_with = "read_trailing_field")] CreateOptions),
    /// Takes one bounded step of deleting the named feed. The result is whether it is gone.
    Delete(String, FencingToken),
    /// The result is the [`FeedStatus`] of each feed.
    List,
    /// Advances the feed's cursor. The result is the next [`ChangePage`], if `needs_page`. A suspended
    /// feed answers `condition_failed`.
    Advance {
        /// The feed.
        name: String,
        /// The receipt of a page that the consumer has processed.
        receipt: Option<Receipt>,
        /// Whether to read on.
        needs_page: bool,
        /// The message may end before this field.
        #[serde(deserialize_with = "read_trailing_field")]
        options: ReadOptions,
    },
    /// The result is a [`FencingToken`] above all that the partition has issued.
    IssueToken,
    /// Ends the suspension of the named feed, which follows a restore or a lossy recovery. With an index, it
    /// answers `condition_failed` unless that is [`SuspensionState::data_loss_index`].
    Resume(String, #[serde(deserialize_with = "read_trailing_field")] Option<LogIndex>),
    /// The result is the [`SuspensionState`] of the named feed.
    InspectSuspension(String),
}

/// What the resumption of a feed in one partition depends on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SuspensionState {
    /// Whether reads fail.
    pub is_suspended: bool,
    /// The partition's last restore or lossy recovery, or 0.
    pub data_loss_index: LogIndex,
}

/// The incarnation that [`FeedRequest::Create`] starts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CreateOptions {
    /// The position of the request among all creations and deletions.
    pub token: FencingToken,
    /// The id of the feed, if it is new.
    pub id: FeedId,
    /// Whether partition 0 has confirmed `id`, so that a feed with another one was deleted there.
    pub replaces_other_id: bool,
}

/// Restricts a [`FeedRequest::Advance`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReadOptions {
    /// The request fails if the feed has another id.
    pub feed_id: Option<FeedId>,
    /// Bounds [`ChangePage::changes`]. By default they have up to 64 KiB, or are one larger change.
    pub max_bytes: Option<u32>,
}

/// Checks the length of the name of a feed.
pub fn validate_feed_name(name: &str) -> Result<(), Error> {
    if (1..=MAX_TABLE_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    let message = format!(
        "the name of a feed must have 1 to {MAX_TABLE_NAME_BYTES} bytes, not {}",
        name.len()
    );
    Err(Error::new(ErrorCode::InvalidRequest, message))
}

/// What a feed holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedDefinition {
    /// Identifies the feed and its cursor.
    pub name: String,
    /// The tables whose changes it holds.
    pub tables: Vec<String>,
    /// The unacknowledged changes that the cluster retains. Each partition has an equal share.
    pub max_bytes: u64,
}

impl FeedDefinition {
    /// The default of [`Self::max_bytes`].
    pub const DEFAULT_MAX_BYTES: u64 = 1 << 30;

    /// Checks the names and their number.
    pub fn validate(&self) -> Result<(), Error> {
        validate_feed_name(&self.name)?;
        let is_valid = |name: &String| (1..=MAX_TABLE_NAME_BYTES).contains(&name.len());
        let message = if !self.tables.iter().all(is_valid) {
            format!("the name of a table must have 1 to {MAX_TABLE_NAME_BYTES} bytes")
        } else if !(1..=MAX_FEED_COUNT).contains(&self.tables.len()) {
            format!("a feed must have 1 to {MAX_FEED_COUNT} tables, not {}", self.tables.len())
        } else if let Some(table) =
            self.tables.iter().find(|name| is_reserved_table(name.as_bytes()))
        {
            format!("table {table:?} is reserved")
        } else if BTreeSet::from_iter(&self.tables).len() < self.tables.len() {
            format!("tables {:?} has a duplicate", self.tables)
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorCode::InvalidRequest, message))
    }
}

/// The state of one feed, in one partition or summed over all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedStatus {
    /// What it holds.
    pub definition: FeedDefinition,
    /// The size of its unacknowledged changes.
    pub backlog_bytes: u64,
    /// The number of changes that were ever dropped before they were acknowledged.
    pub lost_count: u64,
}

impl FeedStatus {
    /// Iterates over the pairs of the feed's name and one of its tables.
    pub fn into_tables(self) -> impl Iterator<Item = (String, String)> {
        let FeedDefinition { name, tables, .. } = self.definition;
        tables.into_iter().map(move |table| (name.clone(), table))
    }
}

/// The unacknowledged changes of one feed in a set of primaries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FeedBacklog {
    /// The feed.
    pub id: FeedId,
    /// Their size.
    pub byte_count: u64,
    /// The feed's [`FeedDefinition::max_bytes`].
    pub max_bytes: u64,
}

impl FeedBacklog {
    /// Adds this to the item of its feed in `totals`.
    pub fn add_to_totals(self, totals: &mut Vec<Self>) {
        match totals.iter_mut().find(|total| total.id == self.id) {
            Some(total) => total.byte_count = total.byte_count.saturating_add(self.byte_count),
            None => totals.push(self),
        }
    }
}

/// Orders the changes of one partition. No two have the same, even after a restore.
///
/// From its highest bit on, it holds a 1, the high bits of the index of the partition's last data loss (31),
/// the commit timestamp (64), the home (16) and the number of the change in its transaction (16). A change
/// without a timestamp has the index of its entry and a sequence number instead, and sorts first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangePosition {
    /// The high 64 bits.
    pub index: u64,
    /// The low 64 bits.
    pub sequence: u64,
}

impl ChangePosition {
    const DATED_FLAG: u128 = 1 << 127;
    /// Log indexes have up to 53 bits.
    const DATA_LOSS_INDEX_SHIFT: u32 = 53 - 31;

    /// Returns the position of the first change of the commit of `home` at `timestamp`.
    #[inline]
    pub fn from_commit(
        data_loss_index: LogIndex,
        timestamp: CommitTimestamp,
        home: PartitionId,
    ) -> Self {
        let era = (data_loss_index >> Self::DATA_LOSS_INDEX_SHIFT).min(i32::MAX as u64);
        let [era, timestamp, home] = [era, timestamp.0, home.0.into()].map(u128::from);
        Self::from_number(Self::DATED_FLAG | era << 96 | timestamp << 32 | home << 16)
    }

    /// Returns the highest position at `timestamp`.
    pub fn find_last(data_loss_index: LogIndex, timestamp: CommitTimestamp) -> Self {
        let first = Self::from_commit(data_loss_index, timestamp, PartitionId(0));
        Self::from_number(first.to_number() | u128::from(u32::MAX))
    }

    /// Returns the commit timestamp, unless a format without timestamps has committed the change.
    #[inline]
    pub fn get_timestamp(self) -> Option<CommitTimestamp> {
        let number = self.to_number();
        (number >= Self::DATED_FLAG).then_some(CommitTimestamp((number >> 32) as u64))
    }

    /// Returns a number that sorts like the position.
    pub fn to_number(self) -> u128 {
        u128::from(self.index) << 64 | u128::from(self.sequence)
    }

    /// Inverts [`Self::to_number`].
    pub fn from_number(number: u128) -> Self {
        Self { index: (number >> 64) as u64, sequence: number as u64 }
    }
}

/// What a consumer returns to acknowledge a [`ChangePage`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The end of the page.
    pub position: ChangePosition,
    /// The partition's [`FeedStatus::lost_count`] at the time of the page, plus a hash of the index of its
    /// last restore or forced recovery. That index identifies the log that has issued the receipt (R68).
    pub total_lost_count: u64,
}

/// The first changes after a feed's cursor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangePage<'a> {
    /// The number of earlier changes that were dropped since the last acknowledged page.
    pub lost_count: u64,
    /// Concatenated pairs of a [`ChangePosition`] and a [`QueuedChange`].
    #[serde(with = "serde_bytes")]
    pub changes: &'a [u8],
    /// Acknowledges the page.
    pub receipt: Receipt,
    /// Whether the feed has more to read at once.
    pub has_more: bool,
    /// The id of the feed.
    pub feed_id: FeedId,
    /// The [`ReadOptions::max_bytes`] that suffice for the first change after the page.
    pub next_change_bytes: u32,
    /// The partition's [`FeedStatus::backlog_bytes`], which include the page.
    pub backlog_bytes: u64,
    /// The oldest intent that may write a table of the feed, or 0 if an applied change waits for it. Either
    /// commit may have been acknowledged, so the consumer has not caught up until it is resolved.
    pub first_intent_index: Option<LogIndex>,
    /// The index of the partition's next entry.
    pub next_index: LogIndex,
    /// Every change after the page has a higher timestamp (R27).
    #[serde(deserialize_with = "read_trailing_field")]
    pub resolved_timestamp: CommitTimestamp,
    /// The partition's last restore or lossy recovery, which voids the earlier resolved timestamps.
    #[serde(deserialize_with = "read_trailing_field")]
    pub data_loss_index: LogIndex,
}

/// What happened to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    /// A transaction created or changed it.
    Write,
    /// A transaction deleted it.
    Delete,
    /// Its lifetime ended.
    Expire,
}

/// One change in a page. Directory formats 4 and 5 store the same encoding.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct QueuedChange<'a> {
    /// The table and the partition key: see [`split_group`](crate::operation::split_group).
    #[serde(with = "serde_bytes")]
    pub group: &'a [u8],
    /// The sort key.
    #[serde(with = "serde_bytes")]
    pub sort_key: &'a [u8],
    /// What happened.
    pub kind: ChangeKind,
    /// The new version of the row, or 0 if it is gone.
    pub version: LogIndex,
    /// `None` for an expiry, and for a transaction that began before the feed existed.
    pub transaction_id: Option<TransactionId>,
    /// The encoded row after a write.
    #[serde(with = "serde_bytes", borrow)]
    pub row: Option<&'a [u8]>,
}
