//! Sorts a feed's backlog by position, and computes the row after each change (R26).
//!
//! The queues are in the order of application, in which an addition can pass one with a lower timestamp.
//! The index is derived state, which a primary builds when the feed is read. It holds only the start of a long
//! backlog: see [`window`].

mod window;

use crate::history::{add_to_field, decode_stored_row};
use itertools::Itertools;
use slab::Slab;
use smallvec::SmallVec;
use stampede_base::prefetch::Lookups;
use stampede_base::{HashIndex, KeyHash};
use stampede_mutation::is_mutated;
use stampede_protocol::feed::{ChangeKind, ChangePosition};
use stampede_protocol::mutation::Space;
use stampede_state::{PartitionState, Term};
use stampede_store::{Key, PrefetchPath};

pub(super) use self::window::compute_window_bytes;
use self::window::{MAX_SCANNED_COUNT, RowTail, WORK_BYTES_PER_SCANNED_CHANGE, Window};
use crate::feed::page::PageChange;
use crate::feed::queue::{PREFETCHED_COUNT, StepLimit, prefetch_records};
use crate::feed::record::{QueuePoint, QueueRecord, StoredChange};
use crate::feed::small_queue::SmallQueue;

/// What indexing or undoing one change adds to the work of a turn.
pub(super) const WORK_BYTES_PER_CHANGE: usize = 128;
/// The additions that one request undoes. It exceeds the changes of a short backlog.
const MAX_UNDONE_COUNT: usize = 64 << 10;

/// Where a [`StoredChange`] is. Those of one queue sort in the order of application.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Location {
    sequence: u64,
    offset: u32,
}

impl Location {
    fn read_record(self, state: &PartitionState) -> QueueRecord<'_> {
        QueueRecord::find(state, self.sequence).expect("the records after a cursor are retained")
    }

    fn inspect_change<T>(
        self,
        state: &PartitionState,
        inspect: impl FnOnce(StoredChange) -> T,
    ) -> T {
        inspect(self.read_record(state).read_change(self.offset))
    }
}

/// Returns the number of the sorted `changes` below `position`. Most calls concern one of the ends.
#[inline]
fn find_rank<T>(changes: &[(ChangePosition, T)], position: ChangePosition) -> usize {
    match changes {
        [.., (last, _)] if *last < position => changes.len(),
        [(first, _), ..] if *first >= position => 0,
        _ => changes.partition_point(|&(other, _)| other < position),
    }
}

/// The sum of the additions to each field.
type Deltas = SmallVec<[(SmallVec<[u8; 16]>, i64); 2]>;

fn add_delta(deltas: &mut Deltas, field: &[u8], delta: i64) {
    match deltas.iter_mut().find(|(other, _)| **other == *field) {
        Some((_, sum)) => *sum = sum.wrapping_add(delta),
        None => deltas.push((field.into(), delta)),
    }
}

fn add_terms(deltas: &mut Deltas, terms: &[u8]) {
    Term::iterate(terms).for_each(|term| add_delta(deltas, term.field, term.delta));
}

/// The additions to one row above `start`, and up to `end`.
struct PartialSum {
    start: ChangePosition,
    end: ChangePosition,
    deltas: Deltas,
}

/// The indexed changes of one row. The two orders differ only within runs of additions.
struct RowChanges {
    table_index: usize,
    /// The group and the sort key.
    key_bytes: SmallVec<[u8; 48]>,
    group_length: usize,
    hash: KeyHash,
    sorted: SmallQueue<(ChangePosition, Location)>,
    /// The first applied changes, at least as many as `sorted` has, and all of those.
    applied: SmallQueue<Location>,
    tail: Option<Box<RowTail>>,
    /// The row after the change at this position. No removed change has a higher one.
    cached_row: Option<(ChangePosition, Vec<u8>)>,
    /// How far [`Self::undo_additions`] got, if it is unfinished.
    partial_sum: Option<Box<PartialSum>>,
}

impl RowChanges {
    fn get_key(&self) -> Key<'_> {
        let (group, sort_key) = self.key_bytes.split_at(self.group_length);
        Key { group, sort_key }
    }

    /// Writes the row after the change `rank` to `row`, by undoing the additions that follow it. Returns false
    /// if they outnumber `remaining_count`, which it reduces. The next call then continues with them.
    fn undo_additions(
        &mut self,
        state: &PartitionState,
        rank: usize,
        row: &mut Vec<u8>,
        remaining_count: &mut usize,
    ) -> bool {
        let position = self.sorted[rank].0;
        let (mut deltas, mut last_rank) = match self.partial_sum.take() {
            Some(sum) if sum.start == position => (sum.deltas, find_rank(&self.sorted, sum.end)),
            _ => (Deltas::new(), rank),
        };
        let mut copy_row =
            |bytes: Option<&[u8]>| bytes.map(|bytes| bytes.clone_into(row)).is_some();
        let mut has_row = false;
        while let Some(&(_, location)) = self.sorted.get(last_rank + 1) {
            if *remaining_count == 0 {
                let (start, end) = (position, self.sorted[last_rank].0);
                self.partial_sum = Some(Box::new(PartialSum { start, end, deltas }));
                return false;
            }
            let is_addition = location.inspect_change(state, |change| {
                add_terms(&mut deltas, change.terms.unwrap_or_default());
                has_row = copy_row(change.previous_row);
                change.terms.is_some()
            });
            if !is_addition {
                break;
            }
            last_rank += 1;
            *remaining_count -= 1;
        }
        // At the end of the run, both orders have the same row.
        let mut last_applied = self.applied[last_rank];
        if let Some(tail) = self.tail.as_ref().filter(|_| last_rank + 1 == self.sorted.len()) {
            tail.deltas.iter().for_each(|(field, delta)| add_delta(&mut deltas, field, *delta));
            let locations = self.applied.last().into_iter().chain(&tail.last_addition);
            last_applied = locations.copied().fold(last_applied, Location::max);
            has_row = (tail.replacement).is_some_and(|location| {
                location.inspect_change(state, |change| copy_row(change.previous_row))
            });
        }
        if !has_row && !last_applied.inspect_change(state, |change| copy_row(change.row)) {
            let record = state.get_store(Space::Rows).get(self.get_key());
            copy_row(Some(record.map_or(&[], |record| decode_stored_row(record.value).row)));
        }
        deltas.iter().for_each(|(field, delta)| add_to_field(row, 0, field, delta.wrapping_neg()));
        true
    }
}

/// The indexed changes of one table.
struct TableChanges {
    /// The last record that is indexed, or omitted from the window.
    end: QueuePoint,
    /// The position of each change, and the key of its row in [`ChangeIndex::rows`]. A queue is almost in this
    /// order, so changes enter near the end and leave near the start.
    sorted: SmallQueue<(ChangePosition, u32)>,
}

impl TableChanges {
    fn get_changes_above(&self, start: ChangePosition) -> &[(ChangePosition, u32)] {
        &self.sorted[self.sorted.partition_point(|&(position, _)| position <= start)..]
    }
}

/// Iterates over the changes of `tables` above `start`, in the order of their positions.
fn merge_changes(
    tables: &[TableChanges],
    start: ChangePosition,
) -> impl Iterator<Item = &(ChangePosition, u32)> + Clone {
    tables.iter().map(move |table| table.get_changes_above(start)).kmerge()
}

/// The changes after a feed's cursor.
pub(super) struct ChangeIndex {
    tables: SmallVec<[TableChanges; 1]>,
    rows: Slab<RowChanges>,
    row_keys: HashIndex<u32>,
    /// It is `None` while the index omits no change.
    window: Option<Window>,
    /// The omitted changes that have been scanned since [`Self::extend_index`] was last called.
    scanned_count: usize,
    /// The work that the budget of the turn has yet to be charged.
    pub work_bytes: usize,
}

impl ChangeIndex {
    pub fn new(points: SmallVec<[QueuePoint; 1]>) -> Self {
        let (rows, row_keys) = Default::default();
        let tables =
            points.into_iter().map(|end| TableChanges { end, sorted: SmallQueue::default() });
        Self {
            tables: tables.collect(),
            rows,
            row_keys,
            window: None,
            scanned_count: 0,
            work_bytes: 0,
        }
    }

    /// Indexes records up to `queue_ends`, within `limit`. Returns whether none is left. Once it holds
    /// `window_bytes` after the cursor's `points`, it omits all changes with higher positions.
    pub fn extend_index(
        &mut self,
        state: &PartitionState,
        points: &[QueuePoint],
        queue_ends: &[QueuePoint],
        window_bytes: u64,
        mut limit: StepLimit,
    ) -> bool {
        let starts = SmallVec::<[_; 1]>::from_iter(self.tables.iter().map(|table| table.end));
        let iterate_records = |(table_index, (&start, &end))| {
            prefetch_records(state, start, end);
            QueueRecord::iterate_between(state, start, end).map(move |record| (table_index, record))
        };
        let records = (starts.iter().zip(queue_ends).enumerate().map(iterate_records))
            .kmerge_by(|(_, first), (_, second)| first.position < second.position);
        let mut has_budget = true;
        self.scanned_count = 0;
        for (table_index, record) in records {
            if !has_budget {
                return false;
            }
            if self.window.is_none() {
                self.window = self.close_window(points, window_bytes, &record);
            }
            if let Some(window) = &mut self.window
                && record.position > window.max_position
            {
                let [lowest, highest] = window.omitted_positions;
                window.omitted_positions =
                    [lowest.min(record.position), highest.max(record.get_last_position())];
                self.work_bytes += WORK_BYTES_PER_SCANNED_CHANGE;
                self.scanned_count += 1;
                has_budget = self.scanned_count < MAX_SCANNED_COUNT;
            } else {
                self.window.iter_mut().for_each(Window::reset_tails);
                let previous_work_bytes = self.work_bytes;
                for (position, offset, key) in record.iterate_keys() {
                    let location = Location { sequence: record.point.sequence, offset };
                    self.insert_change(state, table_index, key, position, location);
                }
                has_budget = limit.charge_record((self.work_bytes - previous_work_bytes) as u64);
            }
            self.tables[table_index].end = record.point;
            if (record.point.sequence - starts[table_index].sequence)
                .is_multiple_of(PREFETCHED_COUNT as u64)
            {
                prefetch_records(state, record.point, queue_ends[table_index]);
            }
        }
        true
    }

    /// Returns a window that omits `record`, if the index holds over `window_bytes` after `points`, and no change
    /// above that record.
    fn close_window(
        &self,
        points: &[QueuePoint],
        window_bytes: u64,
        record: &QueueRecord,
    ) -> Option<Window> {
        let tables = self.tables.iter().zip(points);
        let sizes = tables.map(|(table, point)| table.end.offset.saturating_sub(point.offset));
        (sizes.sum::<u64>() > window_bytes).then_some(())?;
        let max_position = self.tables.iter().filter_map(|table| table.sorted.last()).max()?.0;
        (record.position > max_position).then(|| Window {
            byte_count: window_bytes,
            max_position,
            omitted_positions: [record.position; 2],
            tail_ranges: self.tables.iter().map(|table| [table.end; 2]).collect(),
            tail_generation: 0,
        })
    }

    /// Removes the changes of `record`, the first of its table, if they are indexed. Returns false if the window
    /// omits it, which voids the index.
    pub fn remove_record(&mut self, record: &QueueRecord) -> bool {
        let queue_id = record.point.get_queue_id();
        let index = self.tables.iter().position(|table| table.end.get_queue_id() == queue_id);
        let Some(table_index) = index else { return true };
        if let Some(window) = &mut self.window {
            if record.position > window.max_position {
                return false;
            }
            let range = &mut window.tail_ranges[table_index];
            *range = range.map(|point| point.max(record.point));
        }
        let table = &mut self.tables[table_index];
        table.end = table.end.max(record.point);
        for number in record.position.to_number()..=record.get_last_position().to_number() {
            let position = ChangePosition::from_number(number);
            let table_rank = find_rank(&table.sorted, position);
            let change = table.sorted.get(table_rank).filter(|(other, _)| *other == position);
            let Some(&(_, row_key)) = change else { continue };
            let row = &mut self.rows[row_key as usize];
            let rank = find_rank(&row.sorted, position);
            if row.sorted[rank].1.sequence != record.point.sequence {
                continue;
            }
            table.sorted.remove_item(table_rank);
            row.sorted.remove_item(rank);
            row.applied.remove_item(0);
            row.partial_sum.take_if(|sum| sum.start <= position);
            row.cached_row.take_if(|(cached_position, _)| *cached_position < position);
            if row.sorted.is_empty() {
                self.row_keys.remove_value(self.rows.remove(row_key as usize).hash, row_key);
            }
        }
        true
    }

    /// Returns whether the index omits no change, and at least half of them are at or below `position`.
    pub fn is_mostly_below(&self, position: ChangePosition) -> bool {
        let above_counts = self.tables.iter().map(|table| table.get_changes_above(position).len());
        self.window.is_none()
            && 2 * above_counts.sum::<usize>()
                <= self.tables.iter().map(|table| table.sorted.len()).sum()
    }

    /// Iterates over the positions above `start`.
    pub fn iterate_positions(&self, start: ChangePosition) -> impl Iterator<Item = ChangePosition> {
        merge_changes(&self.tables, start).map(|&(position, _)| position)
    }

    /// Passes the changes above `start` and at or below `end` to `visitor`, until it returns false. The index
    /// must be complete, and no later change may be at or below `end`. Returns the position of a change whose row
    /// needs a further call.
    pub fn visit_changes(
        &mut self,
        state: &PartitionState,
        start: ChangePosition,
        end: ChangePosition,
        mut visitor: impl FnMut(ChangePosition, PageChange) -> bool,
    ) -> Option<ChangePosition> {
        let first_position = self.iterate_positions(start).next().filter(|&first| first <= end)?;
        if !self.extend_tails(state) {
            return Some(first_position);
        }
        let mut changes =
            merge_changes(&self.tables, start).take_while(|(position, _)| *position <= end);
        let (mut spare_buffer, mut previous_change) = (Vec::new(), None);
        let mut remaining_count = MAX_UNDONE_COUNT;
        for count in 0.. {
            if count % PREFETCHED_COUNT == 0 {
                let row_keys =
                    changes.clone().take(PREFETCHED_COUNT).map(|&(_, row_key)| row_key).dedup();
                prefetch_rows(state, row_keys.map(|row_key| self.rows[row_key as usize].get_key()));
            }
            let &(position, row_key) = changes.next()?;
            let row = &mut self.rows[row_key as usize];
            let rank = match previous_change {
                Some((previous_key, previous_rank)) if previous_key == row_key => previous_rank + 1,
                _ => find_rank(&row.sorted, position),
            };
            previous_change = Some((row_key, rank));
            let location = row.sorted[rank].1;
            let applied_location = if is_mutated("feed-versions-in-timestamp-order") {
                location
            } else {
                row.applied[rank]
            };
            let record = location.read_record(state);
            let StoredChange { kind, version, terms, .. } = record.read_change(location.offset);
            let (cached_position, mut bytes) = match row.cached_row.take() {
                Some((position, bytes)) => (Some(position), bytes),
                None => (None, std::mem::take(&mut spare_buffer)),
            };
            let previous_position = rank.checked_sub(1).map(|rank| row.sorted[rank].0);
            match (cached_position, terms) {
                _ if kind != ChangeKind::Write || cached_position == Some(position) => {}
                (Some(cached), Some(terms))
                    if previous_position <= cached_position && cached < position =>
                {
                    Term::iterate(terms)
                        .for_each(|term| add_to_field(&mut bytes, 0, term.field, term.delta));
                }
                _ => {
                    let previous_count = remaining_count;
                    let has_row = row.undo_additions(state, rank, &mut bytes, &mut remaining_count);
                    self.work_bytes += (previous_count - remaining_count) * WORK_BYTES_PER_CHANGE;
                    if !has_row {
                        return Some(position);
                    }
                }
            }
            // Versions follow the order of application, so that they ascend and the last one is current.
            let version = if applied_location == location {
                version.unwrap_or(record.index)
            } else {
                let record = applied_location.read_record(state);
                record.read_change(applied_location.offset).version.unwrap_or(record.index)
            };
            let is_write = kind == ChangeKind::Write;
            let change = PageChange {
                key: row.get_key(),
                kind,
                version: if is_write { version } else { 0 },
                transaction_id: record.split_body().0,
                row: is_write.then_some(&bytes),
            };
            let may_continue = visitor(position, change);
            if is_write && rank + 1 < row.sorted.len() {
                row.cached_row = Some((position, bytes));
            } else {
                spare_buffer = bytes;
            }
            if !may_continue {
                break;
            }
        }
        None
    }

    #[inline]
    fn insert_change(
        &mut self,
        state: &PartitionState,
        table_index: usize,
        key: Key,
        position: ChangePosition,
        location: Location,
    ) {
        let changes = &self.tables[table_index].sorted;
        let table_rank = find_rank(changes, position);
        // Only an edited backup repeats a position.
        if changes.get(table_rank).is_some_and(|&(other, _)| other == position) {
            return;
        }
        let row_key = (changes.last().map(|&(_, row_key)| row_key))
            .filter(|&row_key| self.rows[row_key as usize].get_key() == key)
            .unwrap_or_else(|| self.find_or_insert_row(state, table_index, key));
        let (changes, row) =
            (&mut self.tables[table_index].sorted, &mut self.rows[row_key as usize]);
        // The insertion shifts the later changes.
        self.work_bytes += WORK_BYTES_PER_CHANGE + (changes.len() - table_rank);
        changes.insert_item(table_rank, (position, row_key));
        row.sorted.insert_item(find_rank(&row.sorted, position), (position, location));
        row.applied.insert_item(row.applied.len(), location);
        row.partial_sum.take_if(|sum| position < sum.end);
    }

    /// Returns the key in `rows` of the row `key` of the queue `table_index`, or else its hash.
    #[inline]
    fn find_row(
        &self,
        state: &PartitionState,
        table_index: usize,
        key: Key,
    ) -> Result<u32, KeyHash> {
        let hash_bytes = |bytes| state.get_store(Space::Rows).hash_group(bytes).to_bits();
        let hash = KeyHash::from_key((hash_bytes(key.group), hash_bytes(key.sort_key)));
        let is_match = |row: &RowChanges| row.table_index == table_index && row.get_key() == key;
        self.row_keys.find_value(hash, |other| is_match(&self.rows[other as usize])).ok_or(hash)
    }

    /// Returns the key in `rows` of the row `key` of the queue `table_index`.
    #[inline]
    fn find_or_insert_row(&mut self, state: &PartitionState, table_index: usize, key: Key) -> u32 {
        self.find_row(state, table_index, key).unwrap_or_else(|hash| {
            let (mut key_bytes, group_length) = (SmallVec::from_slice(key.group), key.group.len());
            key_bytes.extend_from_slice(key.sort_key);
            let (sorted, applied, tail, cached_row, partial_sum) = Default::default();
            let row = RowChanges {
                table_index,
                key_bytes,
                group_length,
                hash,
                sorted,
                applied,
                tail,
                cached_row,
                partial_sum,
            };
            let row_key = self.rows.insert(row) as u32;
            self.row_keys.insert_value(hash, row_key);
            row_key
        })
    }
}

fn prefetch_rows<'a>(state: &'a PartitionState, keys: impl Iterator<Item = Key<'a>>) {
    let (rows, mut lookups) = (state.get_store(Space::Rows), Lookups::new());
    for Key { group, sort_key } in keys {
        lookups.add_hash(rows, rows.hash_group(group), PrefetchPath::new(sort_key, false));
    }
    while lookups.advance_lookups() {}
}
