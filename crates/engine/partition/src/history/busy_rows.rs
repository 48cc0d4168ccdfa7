//! An index of the rows with many recent changes, in which a read is one binary search.
//!
//! Undoing the changes one by one would take a time that grows with the product of a row's read rate and write
//! rate. So the first read that meets many changes creates an index of the row. Each later read adds the changes
//! since the previous one, so writes cost nothing extra and each change is visited once.
//!
//! Additions are applied out of timestamp order. But a read at a timestamp proves that the changes up to it are
//! final (R26), so those are appended to a sorted list with running sums. Later ones wait in a heap.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use smallvec::SmallVec;
use stampede_protocol::encoding::is_same_name;
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::time::CommitTimestamp;
use stampede_state::Term;
use stampede_store::{GroupHash, Key};

use super::ring::{ChangeNumber, RetainedChange, RowHistory, Undo};
use super::{Exclusion, RowAt};

/// The rows of one worker that have an index.
const MAX_ROW_COUNT: usize = 64;
/// A row whose additions change more fields has no index.
const MAX_FIELD_COUNT: usize = 4;

/// One wrapping sum for each of [`BusyRow::fields`].
type Sums = [i64; MAX_FIELD_COUNT];

/// Identifies a row among those of one worker.
#[derive(Clone, Copy)]
pub(super) struct RowId<'a> {
    pub partition: PartitionId,
    pub key: Key<'a>,
    /// The hash of the key's group.
    pub hash: GroupHash,
}

/// A write that is no addition. It has the same position in timestamp order and in the order of application.
struct Replacement {
    timestamp: CommitTimestamp,
    number: ChangeNumber,
    /// The sums of the additions before it.
    sums: Sums,
}

/// The changes of one row that are above `start_timestamp`.
struct BusyRow {
    partition: PartitionId,
    hash: GroupHash,
    group: Box<[u8]>,
    sort_key: Box<[u8]>,
    start_timestamp: CommitTimestamp,
    /// The highest timestamp that was read.
    final_timestamp: CommitTimestamp,
    /// The newest change of the worker at the last read.
    last_number: ChangeNumber,
    fields: SmallVec<[Box<[u8]>; MAX_FIELD_COUNT]>,
    /// The running sums at `start_timestamp`.
    start_sums: Sums,
    /// The changes up to `final_timestamp` in timestamp order, each with the running sums that include it.
    final_changes: VecDeque<(CommitTimestamp, Sums)>,
    /// The other changes, each with its own deltas.
    later_changes: BinaryHeap<Reverse<(CommitTimestamp, Sums)>>,
    /// The running sums that include all changes.
    total_sums: Sums,
    replacements: VecDeque<Replacement>,
    /// The version before each applied change, the newest last. It also has changes below `start_timestamp`.
    previous_versions: VecDeque<(ChangeNumber, LogIndex)>,
}

/// The indexes of one worker.
#[derive(Default)]
pub(super) struct BusyRows(Vec<BusyRow>);

impl BusyRows {
    /// Returns the row `id` at `timestamp`, at which it must be final, unless it cannot have an index.
    /// `build_row` applies the result of the search.
    pub fn read_row(
        &mut self,
        history: &RowHistory,
        id: RowId,
        timestamp: CommitTimestamp,
        build_row: impl FnOnce(Option<Exclusion>) -> RowAt,
    ) -> Option<RowAt> {
        let position = self.0.iter().position(|row| row.has_id(id));
        let position = position.unwrap_or_else(|| self.insert_row(id, timestamp));
        let row = &mut self.0[position];
        if timestamp < row.start_timestamp || row.add_new_changes(history, id).is_none() {
            *row = BusyRow::new(id, timestamp);
            if row.add_new_changes(history, id).is_none() {
                self.0.swap_remove(position);
                return None;
            }
        }
        row.finalize_changes(timestamp);
        Some(build_row(row.find_exclusion(history, timestamp)))
    }

    /// Forgets the changes before `first_number`, which are all at or below `floor`.
    pub fn trim_changes(&mut self, first_number: ChangeNumber, floor: CommitTimestamp) {
        self.0.retain_mut(|row| {
            // The changes since the last read of any other row are incomplete.
            let is_complete = row.last_number >= first_number;
            if is_complete {
                row.trim_changes(first_number, floor);
            }
            is_complete
        });
    }

    /// Adds an empty index, and returns its position. It may replace the least recently read one.
    fn insert_row(&mut self, id: RowId, timestamp: CommitTimestamp) -> usize {
        if self.0.len() == MAX_ROW_COUNT
            && let Some(position) = (0..MAX_ROW_COUNT).min_by_key(|&at| self.0[at].last_number)
        {
            self.0.swap_remove(position);
        }
        self.0.push(BusyRow::new(id, timestamp));
        self.0.len() - 1
    }
}

impl BusyRow {
    fn new(RowId { partition, key, hash }: RowId, start_timestamp: CommitTimestamp) -> Self {
        Self {
            partition,
            hash,
            group: key.group.into(),
            sort_key: key.sort_key.into(),
            start_timestamp,
            final_timestamp: start_timestamp,
            last_number: 0,
            fields: SmallVec::new(),
            start_sums: Sums::default(),
            final_changes: VecDeque::new(),
            later_changes: BinaryHeap::new(),
            total_sums: Sums::default(),
            replacements: VecDeque::new(),
            previous_versions: VecDeque::new(),
        }
    }

    #[inline]
    fn has_id(&self, RowId { partition, key, hash }: RowId) -> bool {
        (self.hash, self.partition) == (hash, partition)
            && key == Key { group: &self.group, sort_key: &self.sort_key }
    }

    /// Adds the changes since the last read. Returns `None` if the index cannot hold one of them.
    fn add_new_changes(&mut self, history: &RowHistory, id: RowId) -> Option<()> {
        let changes = history
            .iterate_changes(id.partition, id.key.group, id.hash, self.start_timestamp)
            .take_while(|change| change.number > self.last_number)
            .filter(|change| change.key.sort_key == id.key.sort_key);
        for change in SmallVec::<[_; 8]>::from_iter(changes).iter().rev() {
            self.add_change(change)?;
        }
        self.last_number = history.get_last_number();
        Some(())
    }

    fn add_change(&mut self, change: &RetainedChange) -> Option<()> {
        let RetainedChange { timestamp, number, previous_version, .. } = *change;
        self.previous_versions.push_back((number, previous_version));
        if timestamp <= self.start_timestamp {
            return Some(());
        }
        // A later primary on this worker can apply a change that an earlier one had applied and undone.
        (timestamp > self.final_timestamp).then_some(())?;
        let mut deltas = Sums::default();
        match change.undo {
            Undo::Restore(_) => self.replacements.push_back(Replacement {
                timestamp,
                number,
                sums: self.total_sums,
            }),
            Undo::Subtract(terms) => {
                for term in Term::iterate(terms).filter(|term| term.delta != 0) {
                    let delta = &mut deltas[self.intern_field(term.field)?];
                    *delta = delta.wrapping_add(term.delta);
                }
            }
        }
        self.total_sums = add_sums(self.total_sums, deltas);
        self.later_changes.push(Reverse((timestamp, deltas)));
        Some(())
    }

    /// Returns the index of `field` in the sums, unless they have no room for it.
    fn intern_field(&mut self, field: &[u8]) -> Option<usize> {
        self.fields.iter().position(|other| is_same_name(other, field)).or_else(|| {
            (self.fields.len() < MAX_FIELD_COUNT).then(|| {
                self.fields.push(field.into());
                self.fields.len() - 1
            })
        })
    }

    /// Moves the changes up to `timestamp` to the sorted list.
    fn finalize_changes(&mut self, timestamp: CommitTimestamp) {
        self.final_timestamp = self.final_timestamp.max(timestamp);
        while let Some(&Reverse((next, deltas))) = self.later_changes.peek()
            && next <= timestamp
        {
            self.later_changes.pop();
            let sums = self.get_sums_before(self.final_changes.len());
            self.final_changes.push_back((next, add_sums(sums, deltas)));
        }
    }

    /// Returns the running sums of the first `count` final changes.
    fn get_sums_before(&self, count: usize) -> Sums {
        count.checked_sub(1).map_or(self.start_sums, |index| self.final_changes[index].1)
    }

    /// Returns what undoes the changes above `timestamp`, if there are any.
    fn find_exclusion<'a>(
        &'a self,
        history: &'a RowHistory,
        timestamp: CommitTimestamp,
    ) -> Option<Exclusion<'a>> {
        let included_count = self.final_changes.partition_point(|&(other, _)| other <= timestamp);
        let excluded_count = self.final_changes.len() - included_count + self.later_changes.len();
        let &(_, version) =
            self.previous_versions.iter().nth_back(excluded_count.checked_sub(1)?)?;
        let position = self.replacements.partition_point(|write| write.timestamp <= timestamp);
        let replacement = self.replacements.get(position);
        let end_sums = replacement.map_or(self.total_sums, |write| write.sums);
        let sums = end_sums.into_iter().zip(self.get_sums_before(included_count));
        let deltas = sums.map(|(end, start)| end.wrapping_sub(start));
        let fields = self.fields.iter().map(|field| &field[..]);
        Some(Exclusion {
            replaced_value: replacement.map(|write| history.get_undo_bytes(write.number)),
            deltas: fields.zip(deltas).filter(|&(_, delta)| delta != 0).collect(),
            version,
        })
    }

    fn trim_changes(&mut self, first_number: ChangeNumber, floor: CommitTimestamp) {
        self.finalize_changes(floor);
        self.start_timestamp = self.start_timestamp.max(floor);
        while let Some((_, sums)) = self.final_changes.pop_front_if(|change| change.0 <= floor) {
            self.start_sums = sums;
        }
        while self.replacements.pop_front_if(|write| write.timestamp <= floor).is_some() {}
        while self.previous_versions.pop_front_if(|change| change.0 < first_number).is_some() {}
    }
}

fn add_sums(sums: Sums, deltas: Sums) -> Sums {
    std::array::from_fn(|index| sums[index].wrapping_add(deltas[index]))
}
