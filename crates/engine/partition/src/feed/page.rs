//! Reads the next changes of a feed, up to the partition's resolved timestamp (R27).

use stampede_mutation::is_mutated;
use stampede_protocol::encoding::{append_bytes, write_slice, write_varint};
use stampede_protocol::feed::{
    ChangeKind, ChangePage, ChangePosition, MAX_CHANGE_PAGE_BYTES, Receipt,
};
use stampede_protocol::frame::encode;
use stampede_protocol::id::LogIndex;
use stampede_protocol::operation::split_group;
use stampede_protocol::time::CommitTimestamp;
use stampede_state::{Intent, PartitionState};
use stampede_store::Key;

use crate::feed::context::FeedContext;
use crate::feed::cursor::{FeedCursor, compute_receipt_offset};
use crate::feed::index::{ChangeIndex, WORK_BYTES_PER_CHANGE, compute_window_bytes};
use crate::feed::queue::{StepLimit, count_change_bytes};
use crate::feed::record::QueuePoint;
use crate::feed::select_data_loss_index;
use crate::feed::short_backlog::ShortBacklog;

const PAGE_BYTES: usize = 64 << 10;
/// Bounds the work for a page of tiny changes. It is that of two of the largest transactions.
const MAX_PAGE_CHANGE_COUNT: usize = 8192;
/// The rows of intents that one page inspects. It assumes that the next one is in a table of the feed.
const MAX_INSPECTED_KEY_COUNT: usize = 1024;

/// A [`QueuedChange`](stampede_protocol::feed::QueuedChange) whose `transaction_id` is already encoded.
pub(super) struct PageChange<'a> {
    pub key: Key<'a>,
    pub kind: ChangeKind,
    pub version: LogIndex,
    pub transaction_id: &'a [u8],
    pub row: Option<&'a [u8]>,
}

impl PageChange<'_> {
    /// Appends an item of [`ChangePage::changes`] to `output`.
    #[inline]
    fn write(&self, position: ChangePosition, output: &mut Vec<u8>) {
        write_varint(output, position.index);
        write_varint(output, position.sequence);
        write_slice(output, self.key.group);
        write_slice(output, self.key.sort_key);
        output.push(self.kind as u8);
        write_varint(output, self.version);
        append_bytes(output, self.transaction_id);
        output.push(self.row.is_some().into());
        self.row.inspect(|row| write_slice(output, row));
    }
}

/// The changes of one page.
#[derive(Debug, Default, PartialEq)]
struct PageChanges {
    bytes: Vec<u8>,
    count: usize,
    last_position: ChangePosition,
    /// The position and the size of the first resolved change that does not fit.
    next_change: Option<(ChangePosition, usize)>,
    has_unresolved_change: bool,
}

impl PageChanges {
    /// Returns whether `change` fits. See [`ReadOptions`](stampede_protocol::feed::ReadOptions) for `max_bytes`.
    fn add_change(
        &mut self,
        position: ChangePosition,
        change: PageChange,
        max_bytes: Option<u32>,
    ) -> bool {
        let byte_count = count_change_bytes(change.key, change.row.map_or(0, <[u8]>::len));
        let max_length = match max_bytes {
            None | Some(MAX_CHANGE_PAGE_BYTES..) if self.count == 0 => usize::MAX,
            Some(bytes) => bytes.min(MAX_CHANGE_PAGE_BYTES) as usize,
            None => PAGE_BYTES,
        };
        if self.bytes.len() + byte_count > max_length || self.count == MAX_PAGE_CHANGE_COUNT {
            self.next_change = Some((position, byte_count));
            return false;
        }
        change.write(position, &mut self.bytes);
        (self.last_position, self.count) = (position, self.count + 1);
        true
    }
}

fn compute_page_bytes(max_bytes: Option<u32>) -> usize {
    max_bytes.map_or(PAGE_BYTES, |bytes| bytes.min(MAX_CHANGE_PAGE_BYTES) as usize)
}

/// A page that may leave once the partition admits no more writes at or below its resolved timestamp.
pub struct ResolvedPage {
    /// The page without `changes` and `next_index`.
    header: ChangePage<'static>,
    changes: Vec<u8>,
}

impl ResolvedPage {
    /// Returns the timestamp that the caller must close before [`Self::encode_page`].
    pub fn get_resolved_timestamp(&self) -> CommitTimestamp {
        self.header.resolved_timestamp
    }

    /// Returns the encoded [`ChangePage`] of a log that ends before `next_index`.
    pub fn encode_page(self, next_index: LogIndex) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.changes.len() + size_of::<ChangePage>());
        encode(&mut bytes, &ChangePage { changes: &self.changes, next_index, ..self.header });
        bytes
    }
}

impl FeedCursor {
    /// Returns the next changes. `queue_ends` are those of the feed's tables.
    pub fn read_page(
        &mut self,
        context: &mut FeedContext,
        queue_ends: &[QueuePoint],
        max_bytes: Option<u32>,
    ) -> ResolvedPage {
        let first_intent = self.find_first_intent(context.primary.get_state());
        let clock = context.latest_timestamp;
        let mut resolved_timestamp = first_intent
            .filter(|_| !is_mutated("feed-passes-pending-addition"))
            .map_or(clock, |(_, vote)| vote);
        let data_loss_index = select_data_loss_index(
            context.primary.get_state(),
            context.data_loss_index,
            first_intent.map(|(index, _)| index),
        );
        let end = ChangePosition::find_last(data_loss_index, resolved_timestamp);
        let changes = if self.points[..] == *queue_ends {
            PageChanges::default()
        } else {
            let (start, window_bytes) =
                (self.acknowledged_position, self.compute_window_bytes(max_bytes));
            self.index.take_if(|index| index.is_exhausted(start, end, window_bytes));
            self.read_short_backlog(context, queue_ends, end, max_bytes)
                .unwrap_or_else(|| self.read_indexed_backlog(context, queue_ends, end, max_bytes))
        };
        if let Some((position, _)) = changes.next_change {
            let timestamp = position.get_timestamp().unwrap_or_default();
            resolved_timestamp =
                resolved_timestamp.min(CommitTimestamp(timestamp.0.saturating_sub(1)));
        }
        let total_lost_count =
            compute_receipt_offset(context.recovery_index).wrapping_add(self.lost_count);
        let header = ChangePage {
            lost_count: self.lost_count.saturating_sub(self.acknowledged_lost_count),
            changes: &[],
            receipt: Receipt { position: changes.last_position, total_lost_count },
            has_more: changes.next_change.is_some(),
            feed_id: self.incarnation.id,
            next_change_bytes: changes.next_change.map_or(0, |(_, byte_count)| byte_count as u32),
            backlog_bytes: self.backlog_bytes,
            first_intent_index: (changes.has_unresolved_change)
                .then_some(0)
                .or(first_intent.map(|(index, _)| index)),
            next_index: 0,
            resolved_timestamp,
            data_loss_index: context.data_loss_index,
        };
        ResolvedPage { header, changes: changes.bytes }
    }

    fn compute_window_bytes(&self, max_bytes: Option<u32>) -> u64 {
        compute_window_bytes(self.backlog_bytes, compute_page_bytes(max_bytes))
    }

    /// Returns the changes up to `end`, unless the backlog is longer than about one page or has losses.
    fn read_short_backlog(
        &self,
        context: &mut FeedContext,
        queue_ends: &[QueuePoint],
        end: ChangePosition,
        max_bytes: Option<u32>,
    ) -> Option<PageChanges> {
        let page_bytes = compute_page_bytes(max_bytes);
        let (state, start) = (context.primary.get_state(), self.acknowledged_position);
        if self.index.is_some()
            || self.backlog_bytes > 2 * page_bytes as u64
            || self.dropped_position > start
        {
            return None;
        }
        let mut backlog = ShortBacklog::default();
        backlog.read_records(state, &self.points, queue_ends)?;
        let mut changes = PageChanges {
            bytes: Vec::with_capacity(page_bytes.min(self.backlog_bytes as usize)),
            has_unresolved_change: backlog.has_change_above(end),
            ..PageChanges::default()
        };
        (backlog.iterate_changes()).skip_while(|&(position, _)| position <= start).all(
            |(position, change)| position <= end && changes.add_change(position, change, max_bytes),
        );
        if cfg!(debug_assertions) {
            let mut index = ChangeIndex::new(self.points.clone());
            while !index.extend_index(state, &self.points, queue_ends, u64::MAX, StepLimit::REQUEST)
            {
            }
            assert_eq!(changes, self.read_index(state, &mut index, end, max_bytes));
        }
        let work_bytes = backlog.get_change_count() * WORK_BYTES_PER_CHANGE;
        drop(backlog);
        context.effects.work_bytes += work_bytes;
        Some(changes)
    }

    /// Returns the changes up to `end`, or none until the index is complete.
    #[inline(never)]
    fn read_indexed_backlog(
        &mut self,
        context: &mut FeedContext,
        queue_ends: &[QueuePoint],
        end: ChangePosition,
        max_bytes: Option<u32>,
    ) -> PageChanges {
        let mut index =
            self.index.take().unwrap_or_else(|| ChangeIndex::new(self.points.clone()).into());
        let window_bytes = self.compute_window_bytes(max_bytes);
        let state = context.primary.get_state();
        let is_indexed =
            index.extend_index(state, &self.points, queue_ends, window_bytes, StepLimit::REQUEST)
                && self.skip_dropped_changes(context, &index, end);
        let changes = if is_indexed {
            self.read_index(context.primary.get_state(), &mut index, end, max_bytes)
        } else {
            PageChanges {
                next_change: Some(Default::default()),
                has_unresolved_change: index.has_change_above(end),
                ..PageChanges::default()
            }
        };
        context.effects.work_bytes += std::mem::take(&mut index.work_bytes);
        // Indexing the remaining changes again takes less than removing those of the page.
        self.index =
            (!is_indexed || !index.is_mostly_below(changes.last_position)).then_some(index);
        changes
    }

    /// Returns the changes of the complete `index` up to `end`.
    fn read_index(
        &self,
        state: &PartitionState,
        index: &mut ChangeIndex,
        end: ChangePosition,
        max_bytes: Option<u32>,
    ) -> PageChanges {
        let mut changes = PageChanges {
            bytes: Vec::with_capacity(self.backlog_bytes.min(PAGE_BYTES as u64) as usize),
            has_unresolved_change: index.has_change_above(end),
            ..PageChanges::default()
        };
        let unfinished_position =
            index.visit_changes(state, self.acknowledged_position, end, |position, change| {
                changes.add_change(position, change, max_bytes)
            });
        let next_position = unfinished_position.or(index.find_omitted_position(end));
        changes.next_change = changes.next_change.or(next_position.zip(Some(0)));
        changes
    }

    /// Counts the changes up to `end` that sort below a dropped one as lost, because their rows may depend
    /// on it. Returns whether none is left.
    fn skip_dropped_changes(
        &mut self,
        context: &mut FeedContext,
        index: &ChangeIndex,
        end: ChangePosition,
    ) -> bool {
        let positions = (index.iterate_positions(self.acknowledged_position))
            .take_while(|&position| position <= end.min(self.dropped_position));
        let Some((position, count)) = positions.zip(1..=MAX_PAGE_CHANGE_COUNT as u64).last() else {
            return true;
        };
        (self.acknowledged_position, self.lost_count) =
            (position, self.lost_count.saturating_add(count));
        context.effects.dropped_change_count += count;
        self.log_state(context.primary);
        count < MAX_PAGE_CHANGE_COUNT as u64
    }

    /// Returns the index and the vote of the oldest intent that may write a table of the feed.
    fn find_first_intent(&self, state: &PartitionState) -> Option<(LogIndex, CommitTimestamp)> {
        let mut inspected_count = 0;
        let mut may_be_queued = |key: Key| {
            inspected_count += 1;
            inspected_count > MAX_INSPECTED_KEY_COUNT
                || split_group(key.group).is_some_and(|(table, _)| {
                    self.definition.tables.iter().any(|name| name.as_bytes() == table)
                })
        };
        let (index, payload) = (state.get_intents().iterate())
            .find(|(_, payload)| Intent::iterate_written_keys(payload).any(&mut may_be_queued))?;
        Some((index, Intent::decode(payload)?.header.vote))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_page_takes_one_row_above_the_limit() {
        let row = vec![0; 2 * MAX_CHANGE_PAGE_BYTES as usize];
        let add_change = |page: &mut PageChanges, max_bytes| {
            let (key, kind) = (Key { group: b"group", sort_key: &[] }, ChangeKind::Write);
            let change =
                PageChange { key, kind, version: 1, transaction_id: &[0], row: Some(&row) };
            page.add_change(ChangePosition::default(), change, Some(max_bytes))
        };
        let mut page = PageChanges::default();
        let results = [MAX_CHANGE_PAGE_BYTES - 1, MAX_CHANGE_PAGE_BYTES, MAX_CHANGE_PAGE_BYTES]
            .map(|max_bytes| add_change(&mut page, max_bytes));
        assert_eq!(results, [false, true, false]);
    }
}
