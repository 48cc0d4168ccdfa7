//! The row history (R26): the row at a timestamp is the stored row without the changes above it.
//!
//! A worker keeps the recent changes of all its primaries in memory. An addition is undone by its deltas,
//! and any other write by its before-image. The queues of the feeds hold the same
//! [`RowChange`]s in the replicated state.

mod busy_rows;
mod change;
mod ring;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::encoding::is_same_name;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::{LogIndex, PartitionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::StoredRow;
use stampede_state::{PartitionState, Term};
use stampede_store::{GroupHash, Key, Record, Store};

use self::busy_rows::RowId;
pub use self::change::{CommitStamp, Effect, RowChange, add_to_field, decode_stored_row};
pub use self::ring::RowHistory;
use self::ring::{RetainedChange, Undo};

/// A read that meets more changes of its row's group uses an [index](busy_rows).
const MAX_UNINDEXED_CHANGE_COUNT: usize = 8;

/// A row at a timestamp.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowAt {
    /// No change is above the timestamp.
    Current,
    /// The row did not exist.
    Absent,
    /// An encoded [`StoredRow`] with a `version` below that of the stored row. After its first `n` changes
    /// in timestamp order, a row has the version of its `n`-th applied change, as in a feed.
    Past(Vec<u8>),
}

/// The history may lack a change above the timestamp of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooOld {
    /// The lowest timestamp that can be read now.
    pub floor: CommitTimestamp,
}

impl From<TooOld> for Error {
    fn from(TooOld { floor }: TooOld) -> Self {
        let message = format!(
            "the read's timestamp precedes the partition's row history, which starts at {} us since \
             1970; repeat the read",
            floor.to_unix_us()
        );
        Self::new(ErrorCode::Conflict, message)
    }
}

/// The rows of one primary at one timestamp. It is final for the rows that have no writing intent with a
/// vote below that timestamp (R27). The rows of idempotency keys have no history.
#[derive(Clone, Copy)]
pub struct HistoryView<'a> {
    /// `None` if the partition has no change above `timestamp`.
    history: Option<&'a RowHistory>,
    rows: &'a Store,
    partition: PartitionId,
    timestamp: CommitTimestamp,
}

/// The part of a worker's [`RowHistory`] that belongs to one primary.
#[derive(Clone, Copy)]
pub struct PartitionHistory<'a> {
    /// The history of the worker.
    pub history: &'a RowHistory,
    /// The partition of the primary.
    pub partition: PartitionId,
    /// The history lacks the changes up to this timestamp, which earlier primaries have applied.
    pub attach_timestamp: CommitTimestamp,
}

impl<'a> PartitionHistory<'a> {
    /// Returns the rows of the primary's `state` at `timestamp`.
    #[inline]
    pub fn open_view(
        self,
        state: &'a PartitionState,
        timestamp: CommitTimestamp,
    ) -> Result<HistoryView<'a>, TooOld> {
        let Self { history, partition, attach_timestamp } = self;
        let history = (state.get_max_timestamp() > timestamp).then_some(history);
        let floor = history.map(|history| history.get_floor().max(attach_timestamp));
        match floor {
            Some(floor) if timestamp < floor => Err(TooOld { floor }),
            _ => Ok(HistoryView {
                history,
                rows: state.get_store(Space::Rows),
                partition,
                timestamp,
            }),
        }
    }
}

impl<'a> HistoryView<'a> {
    /// Returns a view in which all of `rows` are current.
    pub fn from_rows(rows: &'a Store) -> Self {
        Self { history: None, rows, partition: PartitionId::NONE, timestamp: CommitTimestamp::MAX }
    }

    /// Returns the row `key`, whose group has `hash`.
    #[inline]
    pub fn read_row(self, key: Key, hash: GroupHash) -> RowAt {
        let Self { history: Some(history), partition, timestamp, .. } = self else {
            return RowAt::Current;
        };
        let read_current = || self.rows.get_with_hash(key, hash);
        let mut rollback = Rollback::default();
        for (change, index) in self.iterate_changes(key.group, hash).zip(0..) {
            if index == MAX_UNINDEXED_CHANGE_COUNT
                && let Some(row) = history.busy_rows.borrow_mut().read_row(
                    history,
                    RowId { partition, key, hash },
                    timestamp,
                    |exclusion| build_row(exclusion, read_current),
                )
            {
                return row;
            }
            if change.key.sort_key == key.sort_key {
                rollback.add_change(&change, timestamp);
            }
        }
        build_row(rollback.into_exclusion(), read_current)
    }

    /// Returns the rows of `group` that are not [`RowAt::Current`], by sort key, among those that satisfy
    /// `is_selected`.
    pub fn read_changed_rows(
        self,
        group: &[u8],
        hash: GroupHash,
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> BTreeMap<&'a [u8], RowAt> {
        let mut rollbacks = BTreeMap::<_, Rollback>::new();
        for change in self.iterate_changes(group, hash) {
            if is_selected(change.key.sort_key) {
                rollbacks
                    .entry(change.key.sort_key)
                    .or_default()
                    .add_change(&change, self.timestamp);
            }
        }
        let rows = rollbacks.into_iter().map(|(sort_key, rollback)| {
            let read_current = || self.rows.get_with_hash(Key { group, sort_key }, hash);
            (sort_key, build_row(rollback.into_exclusion(), read_current))
        });
        rows.filter(|(_, row)| *row != RowAt::Current).collect()
    }

    #[inline(always)]
    fn iterate_changes(
        self,
        group: &[u8],
        hash: GroupHash,
    ) -> impl Iterator<Item = RetainedChange<'a>> {
        let Self { history, partition, timestamp, .. } = self;
        (history.into_iter())
            .flat_map(move |history| history.iterate_changes(partition, group, hash, timestamp))
    }
}

/// What undoes the changes of one row above a timestamp.
#[derive(Default)]
struct Exclusion<'a> {
    /// The value before the oldest excluded write that is no addition. It is empty for an absent row.
    replaced_value: Option<&'a [u8]>,
    /// For each field, the sum of the excluded additions before that write.
    deltas: SmallVec<[(&'a [u8], i64); 2]>,
    /// The version of the row without those changes.
    version: LogIndex,
}

/// Computes an [`Exclusion`] from the changes of a row.
#[derive(Default)]
struct Rollback<'a> {
    exclusion: Exclusion<'a>,
    excluded_count: usize,
    /// The version before each change, the newest first.
    previous_versions: SmallVec<[LogIndex; 16]>,
}

impl<'a> Rollback<'a> {
    /// Takes the change that was applied before those so far.
    #[inline(always)]
    fn add_change(&mut self, change: &RetainedChange<'a>, timestamp: CommitTimestamp) {
        self.previous_versions.push(change.previous_version);
        if change.timestamp <= timestamp {
            return;
        }
        self.excluded_count += 1;
        let Exclusion { replaced_value, deltas, .. } = &mut self.exclusion;
        match change.undo {
            Undo::Restore(value) => {
                *replaced_value = Some(value);
                deltas.clear();
            }
            Undo::Subtract(terms) => {
                for Term { field, delta, .. } in Term::iterate(terms).filter(|term| term.delta != 0)
                {
                    match deltas.iter_mut().find(|(other, _)| is_same_name(other, field)) {
                        Some((_, sum)) => *sum = sum.wrapping_add(delta),
                        None => deltas.push((field, delta)),
                    }
                }
            }
        }
    }

    #[inline]
    fn into_exclusion(self) -> Option<Exclusion<'a>> {
        let version = self.previous_versions[self.excluded_count.checked_sub(1)?];
        Some(Exclusion { version, ..self.exclusion })
    }
}

/// Returns the row that `read_current` finds, without the changes of `exclusion`.
#[inline]
fn build_row<'a>(
    exclusion: Option<Exclusion>,
    read_current: impl Fn() -> Option<Record<'a>>,
) -> RowAt {
    let Some(Exclusion { replaced_value, deltas, version }) = exclusion else {
        return RowAt::Current;
    };
    let base = replaced_value.or_else(|| Some(read_current()?.value));
    let Some(base @ [_, ..]) = base else { return RowAt::Absent };
    let version = match is_mutated("past-row-has-current-version") {
        true => read_current().map_or(version, |record| record.version),
        false => version,
    };
    let stored = StoredRow { version: Some(version), ..decode_stored_row(base) };
    let mut value = Vec::with_capacity(stored.get_encoded_length());
    stored.encode(&mut value);
    let row_offset = value.len() - stored.row.len();
    for (field, delta) in deltas {
        add_to_field(&mut value, row_offset, field, delta.wrapping_neg());
    }
    RowAt::Past(value)
}
