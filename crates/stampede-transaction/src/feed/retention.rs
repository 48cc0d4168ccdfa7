//! The timer that drops changes beyond a feed's retention, and deletes those that no feed needs.
//!
//! It has its own log entries, so the size of a transaction's entry does not depend on the backlogs.

use std::time::Duration;

use stampede_protocol::time::Timestamp;
use stampede_replication::PrimaryHandle;

use super::Feeds;
use super::queue::StepLimit;
use crate::context::Context;
use crate::service::Timer;

/// The time between two steps while work is left.
const STEP_INTERVAL: Duration = Duration::from_millis(1);

/// Takes one bounded step, and sets [`Timer::FeedRetention`] for the next.
pub(crate) fn enforce_retention(context: &mut Context) {
    let Some(mut feeds) = context.service.feeds.take_feeds() else { return };
    let (partition_count, mut deadline) =
        (context.get_partition_count(), context.now + STEP_INTERVAL);
    // A step that new changes have enlarged is not deferred, or they could outpace the steps.
    if feeds.retention_limit != StepLimit::default()
        || !context.policies.budget.is_exhausted() && !context.primary.is_congested()
    {
        let pressure = &context.messenger.turn.pressure;
        let is_server_full = pressure.is_out_of_memory || pressure.is_out_of_disk_space;
        let previous_lost_count = feeds.count_lost_changes();
        deadline = deadline.max(feeds.drop_changes(
            &mut context.primary,
            partition_count,
            is_server_full,
            context.now,
        ));
        context.statistics.counters.dropped_change_count +=
            feeds.count_lost_changes().saturating_sub(previous_lost_count);
        context.policies.budget.charge_work(std::mem::take(&mut feeds.work_bytes));
        context.primary.finish_entry();
    }
    context.service.feeds.set_feeds(Some(feeds));
    context.service.advance_timer(Timer::FeedRetention, deadline);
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
