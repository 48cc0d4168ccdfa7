//! The timer that drops changes beyond a feed's retention, and deletes those that no feed needs.
//!
//! It has its own log entries, so the size of a transaction's entry does not depend on the backlogs.

use std::time::Duration;

use stampede_protocol::feed::{FeedBacklog, FeedId};
use stampede_protocol::time::Timestamp;
use stampede_replication::PrimaryHandle;

use crate::feed::cursor::FeedCursor;
use crate::feed::queue::StepLimit;
use crate::feed::{FeedContext, FeedSlot, Feeds};

/// The time between two steps while work is left.
const STEP_INTERVAL: Duration = Duration::from_millis(1);

impl FeedSlot {
    /// Adds the backlog of each feed to `totals`.
    pub fn add_backlogs(&self, totals: &mut Vec<FeedBacklog>) {
        let cursors = self.get_feeds().into_iter().flat_map(|feeds| &feeds.cursors);
        for cursor in cursors.filter(|cursor| cursor.backlog_bytes > 0) {
            let (id, max_bytes) = (cursor.incarnation.id, cursor.definition.max_bytes);
            FeedBacklog { id, byte_count: cursor.backlog_bytes, max_bytes }.add_to_totals(totals);
        }
    }

    /// Notes that the backlogs of all partitions exceed the `max_bytes` of the feeds `ids`.
    pub fn record_full_feeds(&mut self, ids: &[FeedId]) {
        let Some(mut feeds) = self.take_feeds() else { return };
        let cursors = feeds.cursors.iter_mut();
        cursors
            .filter(|cursor| ids.contains(&cursor.incarnation.id))
            .for_each(FeedCursor::record_full_feed);
        self.set_feeds(Some(feeds));
    }

    /// Adds one bounded step to the open entry, and sets the deadline of the next. `is_server_full` means that the server
    /// is at its memory or disk limit.
    pub fn enforce_retention(
        &mut self,
        context: &mut FeedContext,
        is_budget_exhausted: bool,
        is_server_full: bool,
    ) {
        let Some(mut feeds) = self.take_feeds() else { return };
        let mut deadline = context.now + STEP_INTERVAL;
        // A step that new changes have enlarged is not deferred, or they could outpace the steps.
        if feeds.retention_limit != StepLimit::default()
            || !is_budget_exhausted && !context.primary.is_congested()
        {
            let previous_lost_count = feeds.count_lost_changes();
            deadline = deadline.max(feeds.drop_changes(
                context.primary,
                context.partition_count,
                is_server_full,
                context.now,
            ));
            context.effects.dropped_change_count +=
                feeds.count_lost_changes().saturating_sub(previous_lost_count);
            context.effects.work_bytes += std::mem::take(&mut feeds.work_bytes);
        }
        self.set_feeds(Some(feeds));
        context.effects.retention_deadline = deadline;
    }
}

impl Feeds {
    fn count_lost_changes(&self) -> u64 {
        let cursors = self.cursors.iter().filter(|cursor| !cursor.incarnation.is_deleted);
        cursors.map(|cursor| cursor.lost_count).fold(0, u64::saturating_add)
    }

    /// Returns when further changes are to be dropped or deleted.
    fn drop_changes(
        &mut self,
        primary: &mut PrimaryHandle,
        partition_count: u16,
        is_server_full: bool,
        now: Timestamp,
    ) -> Timestamp {
        let (limit, mut deadline) = (std::mem::take(&mut self.retention_limit), Timestamp::NEVER);
        for index in (0..self.cursors.len()).rev() {
            let queue_ends = self.list_queue_ends(index);
            let cursor = &mut self.cursors[index];
            let is_trimmed = if cursor.incarnation.is_deleted {
                self.continue_deletion(primary, index, limit)
            } else {
                let is_current = cursor.skip_acknowledged_records(primary.get_state(), &queue_ends);
                deadline = deadline.min(if is_current {
                    cursor.enforce_retention(
                        primary,
                        &queue_ends,
                        partition_count,
                        limit,
                        is_server_full,
                        now,
                    )
                } else {
                    now
                });
                cursor.log_if_changed(primary);
                self.trim_queues(primary, index, limit)
            };
            if !is_trimmed {
                deadline = now;
            }
        }
        deadline
    }
}
