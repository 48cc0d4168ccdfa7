//! What one request or timer step of the feeds works with.

use stampede_protocol::id::LogIndex;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_replication::PrimaryHandle;

/// The primary of the feeds during one call.
pub struct FeedContext<'a, 'primary> {
    /// Its state and its log.
    pub primary: &'a mut PrimaryHandle<'primary>,
    /// The start of the turn.
    pub now: Timestamp,
    /// The highest timestamp that the worker has issued or seen.
    pub latest_timestamp: CommitTimestamp,
    /// The number of partitions that share the retention of a feed.
    pub partition_count: u16,
    /// See [`FeedSlot::data_loss_index`](crate::feed::FeedSlot::data_loss_index).
    pub data_loss_index: LogIndex,
    /// See [`FeedSlot::recovery_index`](crate::feed::FeedSlot::recovery_index).
    pub recovery_index: LogIndex,
    /// What the caller must apply after the call.
    pub effects: FeedEffects,
}

/// The effects of a call outside the partition's state.
pub struct FeedEffects {
    /// The work to charge to the budget of the turn.
    pub work_bytes: usize,
    /// The number of changes that a feed has lost to its retention.
    pub dropped_change_count: u64,
    /// When [`FeedSlot::enforce_retention`](crate::feed::FeedSlot::enforce_retention) is due at the latest.
    pub retention_deadline: Timestamp,
}

impl Default for FeedEffects {
    fn default() -> Self {
        Self { work_bytes: 0, dropped_change_count: 0, retention_deadline: Timestamp::NEVER }
    }
}
