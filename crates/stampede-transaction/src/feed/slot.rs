//! What each write of a primary needs to know of its feeds.

use stampede_protocol::error::Error;
use stampede_protocol::feed::FeedRequest;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::split_group;
use stampede_state::PartitionState;
use stampede_store::prefetch::prefetch_value;

use super::Feeds;
use super::deletions::MAX_RUN_LENGTH;
use crate::context::Context;
use crate::execution::Access;
use crate::service::Timer;

/// By how much the record of a queued deletion exceeds that of an empty row with the same key.
const QUEUED_DELETION_BYTES: usize = 64;
/// By how much an empty row exceeds a deletion that shares the record of another.
const PACKED_DELETION_SAVED_BYTES: usize = 16;

/// The feeds of one primary, behind a filter that spares most writes to other tables a cache miss.
pub(crate) struct FeedSlot {
    feeds: Option<Box<Feeds>>,
    /// The union of [`hash_table`] over their tables.
    table_filter: u64,
}

impl FeedSlot {
    pub fn new(feeds: Option<Box<Feeds>>) -> Self {
        let feeds = feeds.filter(|feeds| !feeds.cursors.is_empty());
        let queues = feeds.iter().flat_map(|feeds| &feeds.queues);
        let table_filter = queues.fold(0, |filter, queue| filter | hash_table(&queue.table));
        Self { feeds, table_filter }
    }

    #[inline]
    pub fn is_some(&self) -> bool {
        self.feeds.is_some()
    }

    #[inline]
    pub fn is_none(&self) -> bool {
        self.feeds.is_none()
    }

    pub fn get_feeds(&self) -> Option<&Feeds> {
        self.feeds.as_deref()
    }

    #[inline]
    pub fn get_feeds_mut(&mut self) -> Option<&mut Feeds> {
        self.feeds.as_deref_mut()
    }

    /// Returns whether the rows of `group` are in the table of a feed.
    pub fn has_group(&self, group: &[u8]) -> bool {
        self.feeds.as_ref().is_some_and(|feeds| feeds.has_group(group))
    }

    /// Returns false if no feed has one of `groups`. Otherwise starts to load what queuing a change in
    /// `state` reads.
    #[inline]
    pub fn prefetch_if_affected<'a>(
        &self,
        state: &PartitionState,
        groups: impl Iterator<Item = &'a [u8]>,
    ) -> bool {
        let Some(feeds) = self.feeds.as_deref() else { return false };
        let mut tables = groups.filter_map(split_group);
        let is_affected = tables.any(|(table, _)| self.table_filter & hash_table(table) != 0);
        if is_affected {
            prefetch_value(feeds);
            prefetch_value(state.get_store(Space::Metadata));
        }
        is_affected
    }

    /// Returns the name of a feed that has a backlog above `max_backlog_bytes` and a row of `accesses`, if
    /// their deletions would queue more than they free.
    pub fn find_growing_feed(
        &self,
        state: &PartitionState,
        accesses: &[Access],
        max_backlog_bytes: u64,
    ) -> Option<&str> {
        let feeds = self.feeds.as_deref()?;
        let (mut name, mut queued_bytes, mut freed_bytes) = (None, 0, 0);
        let (mut run_queue_index, mut run_length) = (None, 0);
        let deletions = accesses.iter().filter(|access| access.count_deleted_bytes() > 0);
        for record in deletions.filter_map(|access| state.get_store(Space::Rows).get(access.key)) {
            let queue_index = feeds.find_group_queue(record.key.group);
            if let Some(index) = queue_index {
                let is_same_queue = run_queue_index.replace(index) == queue_index;
                run_length = if is_same_queue { run_length % MAX_RUN_LENGTH + 1 } else { 1 };
            }
            let cursor = queue_index.and_then(|index| {
                feeds.cursors.iter().find(|cursor| {
                    cursor.backlog_bytes > max_backlog_bytes
                        && cursor.find_point(&feeds.queues[index]).is_some()
                })
            });
            if let Some(cursor) = cursor {
                name = Some(cursor.definition.name.as_str());
                if run_length == 1 {
                    queued_bytes += QUEUED_DELETION_BYTES;
                } else {
                    freed_bytes += PACKED_DELETION_SAVED_BYTES;
                }
            }
            if cursor.is_none() || feeds.move_row(state, record).is_none() {
                freed_bytes += record.value.len();
            }
        }
        name.filter(|_| queued_bytes > freed_bytes)
    }

    /// Carries out `request`, and returns its results.
    pub fn handle_request(context: &mut Context, request: FeedRequest) -> Result<Vec<u8>, Error> {
        if !matches!(request, FeedRequest::List | FeedRequest::Advance { receipt: None, .. }) {
            // The timer deletes the changes that the request releases.
            context.service.advance_timer(Timer::FeedRetention, context.now);
        }
        let mut feeds = context.service.feeds.take_feeds().unwrap_or_default();
        let partition_count = context.get_partition_count();
        let results =
            feeds.apply_request(&mut context.primary, request, partition_count, context.now);
        context.policies.budget.charge_work(std::mem::take(&mut feeds.work_bytes));
        context.service.feeds = Self::new(Some(feeds));
        context.primary.finish_entry();
        results
    }

    /// The caller replaces the slot afterward, which updates its filter.
    pub(super) fn take_feeds(&mut self) -> Option<Box<Feeds>> {
        self.feeds.take()
    }
}

/// Returns one bit.
#[inline]
fn hash_table(name: &[u8]) -> u64 {
    let middle = name.get(name.len() / 2).map_or(0, |&byte| usize::from(byte));
    1 << ((7 * name.len() + middle) % u64::BITS as usize)
}
