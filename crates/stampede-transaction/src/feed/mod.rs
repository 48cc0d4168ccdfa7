//! The change feeds of one partition.
//!
//! The entry that changes a row of a feed's table also appends the change to a queue in the replicated
//! state. So whatever undoes, copies or saves the row does the same to its change (R1). Each table has
//! one queue, and a feed has a cursor into the queues of its tables. See `journal/change-feed.md`.

mod change;
mod cursor;
mod item;
mod queue;
mod slot;

use std::ops::Bound;

use smallvec::SmallVec;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::feed::{
    CHANGE_GROUP_PREFIX, ChangeKind, FeedDefinition, FeedRequest, MAX_FEED_COUNT, Receipt,
};
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::TransactionId;
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::operation::split_group;
use stampede_protocol::quote_bytes;
use stampede_protocol::time::Timestamp;
use stampede_replication::PrimaryHandle;
use stampede_state::{PartitionState, iterate_before_images};
use stampede_store::{Key, Record};

use self::change::ChangeReader;
use self::cursor::{CURSOR_GROUP, FeedCursor};
pub(crate) use self::item::ChangeRecord;
use self::item::{QueuePoint, RowLocation};
use self::queue::Queue;
pub(crate) use self::slot::FeedSlot;
use crate::records::{decode_record, delete_record};

/// The feeds of one primary, which are at least one.
#[derive(Default)]
pub(crate) struct Feeds {
    cursors: SmallVec<[FeedCursor; 1]>,
    /// One for each table of some feed.
    queues: SmallVec<[Queue; 1]>,
    /// A buffer.
    record: ChangeRecord,
}

impl Feeds {
    /// Reads the feeds from `state`. Returns `None` if there are none.
    pub fn load(state: &PartitionState) -> Option<Box<Self>> {
        let range = (Bound::Unbounded, Bound::Unbounded);
        let records = state.get_store(Space::Metadata).scan(CURSOR_GROUP, range, false);
        let mut feeds: Option<Box<Self>> = None;
        for record in records {
            feeds.get_or_insert_default().load_cursor(state, decode_record(record.value));
        }
        feeds
    }

    /// Returns whether the rows of `group` are in the table of a feed.
    #[inline]
    pub fn has_group(&self, group: &[u8]) -> bool {
        self.find_group_queue(group).is_some()
    }

    /// Queues the changes that the open entry has applied to the rows `keys`. An absent row has the change
    /// `removal_kind`.
    #[inline(never)]
    pub fn queue_changes<'a>(
        &mut self,
        primary: &mut PrimaryHandle,
        keys: impl IntoIterator<Item = Key<'a>>,
        removal_kind: ChangeKind,
        transaction_id: Option<TransactionId>,
        partition_count: u16,
        now: Timestamp,
    ) {
        let mut reader = ChangeReader::new(removal_kind, transaction_id);
        let (entry_index, mut change_count) = (primary.get_next_index(), 0);
        for key in keys {
            let Some(queue_index) = self.find_group_queue(key.group) else { continue };
            let queue = &mut self.queues[queue_index];
            queue.prefetch_end(primary.get_state());
            self.record.prefetch_buffer();
            let change = reader.read_change(primary.get_state(), key);
            let (location, byte_count) =
                (queue.choose_location(&change, entry_index), queue.append_change(&change));
            self.record.set_change(queue.end, location, &change);
            change_count += 1;
            for index in 0..self.cursors.len() {
                if self.cursors[index].find_point(&self.queues[queue_index]).is_some() {
                    self.enforce_retention(primary, index, partition_count, now);
                    let backlog_bytes = &mut self.cursors[index].backlog_bytes;
                    *backlog_bytes = backlog_bytes.saturating_add(byte_count);
                }
            }
            primary.open_entry().write_mutation(self.record.to_mutation());
            self.record.clear_value();
        }
        if change_count > 0 {
            self.move_replaced_rows(primary, change_count);
        }
    }

    /// Returns the new record of the change that refers to the row `replaced`, if one does. It must be
    /// stored with the write that replaces the row.
    pub fn move_row(&self, state: &PartitionState, replaced: Record) -> Option<ChangeRecord> {
        self.queues[self.find_group_queue(replaced.key.group)?].move_row(state, replaced)
    }

    /// Returns the records that queue the changes of a transaction which a backup has applied to the
    /// rows `keys` of `state`, outside the log.
    pub fn create_settled_records<'a>(
        &mut self,
        state: &PartitionState,
        keys: impl Iterator<Item = Key<'a>>,
        transaction_id: Option<TransactionId>,
    ) -> Vec<ChangeRecord> {
        let mut reader = ChangeReader::new(ChangeKind::Delete, transaction_id);
        let create_record = |key: Key| {
            let (index, mut record) = (self.find_group_queue(key.group)?, ChangeRecord::default());
            let (queue, change) = (&mut self.queues[index], reader.read_change(state, key));
            queue.append_change(&change);
            record.set_change(queue.end, RowLocation::Change, &change);
            Some(record)
        };
        keys.filter_map(create_record).collect()
    }

    /// Applies [`Self::move_row`] to what the last `change_count` changes of the open entry have replaced.
    fn move_replaced_rows(&self, primary: &mut PrimaryHandle, change_count: usize) {
        let state = primary.get_state();
        let is_change = |image: &VersionedMutation| {
            image.mutation.space == Space::Rows && self.has_group(image.mutation.group)
        };
        let move_row = |VersionedMutation { version, mutation }| {
            let Mutation { group, sort_key, value, .. } = mutation;
            self.move_row(state, Record { key: Key { group, sort_key }, version, value: value? })
        };
        let images = iterate_before_images(state, primary.get_next_index()).filter(is_change);
        for record in Vec::from_iter(images.take(change_count).filter_map(move_row)) {
            primary.open_entry().write_mutation(record.to_mutation());
        }
    }

    /// Adds `cursor`, and the queues of its tables that no other feed has.
    fn load_cursor(&mut self, state: &PartitionState, mut cursor: FeedCursor) {
        let mut backlog_bytes = 0u64;
        for (table, point) in cursor.iterate_points() {
            let end = self.open_queue(state, table, point);
            backlog_bytes = backlog_bytes.saturating_add(end.offset.saturating_sub(point.offset));
        }
        cursor.backlog_bytes = backlog_bytes;
        self.cursors.push(cursor);
    }

    /// Returns the end of the queue of `table`. If it has none, it gets the one around `point`.
    fn open_queue(&mut self, state: &PartitionState, table: &str, point: QueuePoint) -> QueuePoint {
        let index = self.find_queue(table.as_bytes()).unwrap_or_else(|| {
            self.queues.push(Queue::load(state, table, point));
            self.queues.len() - 1
        });
        self.queues[index].end
    }

    fn apply_request(
        &mut self,
        primary: &mut PrimaryHandle,
        request: FeedRequest,
    ) -> Result<Vec<u8>, Error> {
        let mut results = Vec::new();
        match request {
            FeedRequest::Create(definition) => self.create_feed(primary, definition)?,
            FeedRequest::Delete(name) => encode(&mut results, &self.delete_feed(primary, &name)),
            FeedRequest::List => {
                let statuses = self.cursors.iter().map(FeedCursor::get_status);
                encode(&mut results, &statuses.collect::<Vec<_>>());
            }
            FeedRequest::Advance { name, receipt, needs_page } => {
                results = self.advance_cursor(primary, &name, receipt, needs_page)?;
            }
        }
        Ok(results)
    }

    fn create_feed(
        &mut self,
        primary: &mut PrimaryHandle,
        definition: FeedDefinition,
    ) -> Result<(), Error> {
        definition.validate()?;
        match self.find_cursor(&definition.name).map(|index| &self.cursors[index].definition) {
            Some(existing) if *existing == definition => Ok(()),
            Some(FeedDefinition { name, tables, max_bytes }) => {
                let message = format!(
                    "feed {name:?} exists with tables {tables:?} and max_bytes {max_bytes}"
                );
                Err(Error::new(ErrorCode::InvalidRequest, message))
            }
            None if self.cursors.len() >= MAX_FEED_COUNT => Err(Error::new(
                ErrorCode::LimitExceeded,
                format!("the cluster already has {MAX_FEED_COUNT} feeds"),
            )),
            None => {
                let open_queue = |table: &String| {
                    let start = QueuePoint::from_queue_id(self.find_free_queue_id());
                    self.open_queue(primary.get_state(), table, start)
                };
                let points = definition.tables.iter().map(open_queue).collect();
                let cursor = FeedCursor::new(definition, points);
                cursor.log_state(primary);
                self.cursors.push(cursor);
                Ok(())
            }
        }
    }

    /// Returns whether the feed is gone. It stays until the changes that only it needed are deleted.
    fn delete_feed(&mut self, primary: &mut PrimaryHandle, name: &str) -> bool {
        let Some(index) = self.find_cursor(name) else { return true };
        self.queues.iter().for_each(|queue| self.cursors[index].advance_to(queue.end));
        let is_trimmed = self.trim_queues(primary, index);
        if is_trimmed {
            delete_record(primary, Space::Metadata, self.cursors.remove(index).get_key());
            let Self { cursors, queues, .. } = self;
            queues.retain(|queue| cursors.iter().any(|cursor| cursor.find_point(queue).is_some()));
        } else {
            self.cursors[index].log_state(primary);
        }
        is_trimmed
    }

    fn advance_cursor(
        &mut self,
        primary: &mut PrimaryHandle,
        name: &str,
        receipt: Option<Receipt>,
        needs_page: bool,
    ) -> Result<Vec<u8>, Error> {
        let index = self.find_cursor(name).ok_or_else(|| {
            let (partition, name) = (primary.get_partition(), quote_bytes(name.as_bytes()));
            Error::new(
                ErrorCode::InvalidRequest,
                format!("feed {name} does not exist in partition {partition}"),
            )
        })?;
        let cursor = &mut self.cursors[index];
        for queue in &self.queues {
            cursor
                .find_point(queue)
                .inspect(|&point| queue.prefetch_changes(primary.get_state(), point));
        }
        if let Some(receipt) = receipt {
            cursor.apply_receipt(primary.get_state(), receipt);
            cursor.log_state(primary);
        }
        let page = needs_page.then(|| cursor.read_page(primary.get_state()));
        self.trim_queues(primary, index);
        Ok(page.unwrap_or_default())
    }

    #[inline]
    fn enforce_retention(
        &mut self,
        primary: &mut PrimaryHandle,
        cursor_index: usize,
        partition_count: u16,
        now: Timestamp,
    ) {
        let cursor = &mut self.cursors[cursor_index];
        let share_bytes = cursor.definition.max_bytes / u64::from(partition_count);
        if cursor.enforce_retention(primary.get_state(), share_bytes, now) {
            cursor.log_state(primary);
            self.trim_queues(primary, cursor_index);
        }
    }

    /// Deletes some changes that every cursor has passed, in the tables of the feed `cursor_index`.
    /// Returns whether none is left.
    fn trim_queues(&mut self, primary: &mut PrimaryHandle, cursor_index: usize) -> bool {
        let mut is_trimmed = true;
        for queue in &mut self.queues {
            if self.cursors[cursor_index].find_point(queue).is_some() {
                let points = self.cursors.iter().filter_map(|cursor| cursor.find_point(queue));
                let oldest = points.fold(queue.end, Ord::min);
                is_trimmed &= queue.delete_up_to(primary, oldest);
            }
        }
        is_trimmed
    }

    #[inline]
    fn find_group_queue(&self, group: &[u8]) -> Option<usize> {
        self.find_queue(split_group(group)?.0)
    }

    #[inline]
    fn find_queue(&self, table: &[u8]) -> Option<usize> {
        self.queues.iter().position(|queue| *queue.table == *table)
    }

    fn find_free_queue_id(&self) -> u8 {
        const { assert!(MAX_FEED_COUNT * MAX_FEED_COUNT <= 1 << u8::BITS) };
        let is_free = |&id: &u8| self.queues.iter().all(|queue| queue.end.get_queue_id() != id);
        (0..=u8::MAX).find(is_free).expect("there is an id for each table of each feed")
    }

    fn find_cursor(&self, name: &str) -> Option<usize> {
        self.cursors.iter().position(|cursor| cursor.definition.name == name)
    }
}

/// Returns whether a metadata record of a restored image has the form that this module reads, if it does.
pub(crate) fn is_valid_feed_record(key: Key, value: &[u8]) -> bool {
    match key.group {
        CURSOR_GROUP => decode(value).is_ok_and(|cursor: FeedCursor| cursor.is_valid_record(key)),
        group if group.starts_with(CHANGE_GROUP_PREFIX) => item::is_valid_value(value),
        _ => true,
    }
}
