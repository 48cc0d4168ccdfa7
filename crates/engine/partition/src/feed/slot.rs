//! What each write of a primary needs to know of its feeds.

use crate::execution::Access;
use crate::history::RowChange;
use stampede_protocol::error::Error;
use stampede_protocol::feed::FeedRequest;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::split_group;
use stampede_replication::PrimaryHandle;
use stampede_state::PartitionState;

use crate::feed::builder::{MAX_RECORD_CHANGE_COUNT, RecordBuilder};
use crate::feed::queue::StepLimit;
use crate::feed::record::QueuePoint;
use crate::feed::{FeedContext, FeedReply, Feeds};

/// By how much the record of a queued deletion exceeds that of an empty row with the same key.
const QUEUED_DELETION_BYTES: usize = 64;
/// By how much an empty row exceeds a deletion that shares the record of another.
const PACKED_DELETION_SAVED_BYTES: usize = 16;

/// The feeds of one primary, behind a filter that spares most writes to other tables a cache miss.
#[derive(Default)]
pub struct FeedSlot {
    feeds: Option<Box<Feeds>>,
    /// The union of [`hash_table`] over their tables.
    table_filter: u64,
    /// The partition's last restore or lossy recovery, or 0.
    pub data_loss_index: LogIndex,
    /// Its last restore or forced recovery, or 0.
    pub recovery_index: LogIndex,
}

impl FeedSlot {
    /// Reads the feeds from the state of `primary`.
    pub fn load(primary: &PrimaryHandle) -> Self {
        let data_loss_index = stampede_replication::get_data_loss_index(primary.get_state());
        let recovery_index = primary.get_recovery_index();
        let mut slot = Self { data_loss_index, recovery_index, ..Self::default() };
        slot.set_feeds(Feeds::load(primary.get_state(), data_loss_index));
        slot
    }

    pub(super) fn set_feeds(&mut self, feeds: Option<Box<Feeds>>) {
        self.feeds = feeds.filter(|feeds| !feeds.cursors.is_empty());
        let queues = self.feeds.iter().flat_map(|feeds| &feeds.queues);
        self.table_filter = queues.fold(0, |filter, queue| filter | hash_table(&queue.table));
    }

    /// Suspends every feed, in the open entry.
    pub fn suspend_feeds(&mut self, primary: &mut PrimaryHandle) {
        for cursor in self.feeds.iter_mut().flat_map(|feeds| &mut feeds.cursors) {
            cursor.is_suspended = true;
            cursor.log_state(primary);
        }
    }

    /// Returns whether the partition has a feed.
    #[inline]
    pub fn is_some(&self) -> bool {
        self.feeds.is_some()
    }

    /// Returns whether the partition has no feed.
    #[inline]
    pub fn is_none(&self) -> bool {
        self.feeds.is_none()
    }

    #[inline]
    pub(super) fn get_feeds(&self) -> Option<&Feeds> {
        self.feeds.as_deref()
    }

    /// Returns whether the rows of `group` are in the table of a feed.
    pub fn has_group(&self, group: &[u8]) -> bool {
        self.feeds.as_ref().is_some_and(|feeds| feeds.has_group(group))
    }

    /// Adds `change`, of the entry `index`, to `builder` if a feed has its table.
    #[inline(always)]
    pub fn queue_change(
        &mut self,
        builder: &mut RecordBuilder,
        change: &RowChange,
        index: LogIndex,
    ) {
        if let Some(feeds) = &mut self.feeds
            && let Some((table, _)) = split_group(change.key.group)
            && self.table_filter & hash_table(table) != 0
        {
            feeds.queue_change(builder, change, index, None);
        }
    }

    /// Moves the records of `builder`, which is not empty, to the open entry. Returns whether
    /// [`Self::enforce_retention`] is due.
    #[inline]
    pub fn write_records(
        &mut self,
        primary: &mut PrimaryHandle,
        builder: &mut RecordBuilder,
        partition_count: u16,
    ) -> bool {
        let feeds = self.feeds.as_deref_mut().expect("a feed has queued a change");
        let mut entry = primary.open_entry();
        builder.drain_records(|sequence, value, byte_count| {
            entry.write_change(sequence, value);
            let queue_id = QueuePoint { sequence, offset: 0 }.get_queue_id();
            let mut has_excess = false;
            for cursor in
                feeds.cursors.iter_mut().filter(|cursor| cursor.find_point(queue_id).is_some())
            {
                has_excess |= cursor.record_change(byte_count, partition_count);
            }
            if has_excess {
                feeds.retention_limit.extend_for_record(byte_count);
            }
        });
        feeds.retention_limit != StepLimit::default()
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
                run_length =
                    if is_same_queue { run_length % MAX_RECORD_CHANGE_COUNT + 1 } else { 1 };
            }
            let cursor = queue_index.and_then(|index| {
                feeds.cursors.iter().find(|cursor| {
                    cursor.backlog_bytes > max_backlog_bytes
                        && cursor.find_point(feeds.queues[index].end.get_queue_id()).is_some()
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
            let copied_row =
                queue_index.and_then(|index| feeds.queues[index].find_referenced_row(record));
            if cursor.is_none() || copied_row.is_none() {
                freed_bytes += record.value.len();
            }
        }
        name.filter(|_| queued_bytes > freed_bytes)
    }

    /// Carries out `request`. The caller finishes the open entry.
    pub fn handle_request(
        &mut self,
        context: &mut FeedContext,
        request: FeedRequest,
    ) -> Result<FeedReply, Error> {
        if matches!(request, FeedRequest::Create(..) | FeedRequest::Delete(..)) {
            // The timer deletes the changes that the request releases.
            context.effects.retention_deadline = context.now;
        }
        let mut feeds = self.take_feeds().unwrap_or_default();
        let reply = feeds.apply_request(context, request);
        context.effects.work_bytes += std::mem::take(&mut feeds.work_bytes);
        self.set_feeds(Some(feeds));
        reply
    }

    /// The caller returns them with [`Self::set_feeds`].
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
