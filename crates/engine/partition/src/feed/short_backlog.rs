//! Reads a backlog of about one page without a [`ChangeIndex`](super::index::ChangeIndex).
//!
//! A consumer that keeps up reads its whole backlog at once, so an index would serve one request. This
//! path decodes each record once, and borrows its keys and rows. Debug builds compare its pages with
//! those of the index.

use std::borrow::Cow;
use std::ops::Range;

use crate::history::{add_to_field, decode_stored_row};
use smallvec::SmallVec;
use stampede_base::prefetch::Lookups;
use stampede_mutation::is_mutated;
use stampede_protocol::feed::{ChangeKind, ChangePosition};
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_state::{PartitionState, Term};
use stampede_store::{GroupHash, PrefetchPath, Store};

use crate::feed::page::PageChange;
use crate::feed::queue::{PREFETCHED_COUNT, prefetch_records};
use crate::feed::record::{QueuePoint, QueueRecord, StoredChange, split_body};

/// The number of changes that need no allocation.
const INLINE_CHANGE_COUNT: usize = 32;

/// Indexes into [`ShortBacklog::changes`].
type ChangeOrder = SmallVec<[usize; INLINE_CHANGE_COUNT]>;

/// The row after a change, in timestamp order.
#[derive(Clone)]
enum AfterImage<'a> {
    Stored(&'a [u8]),
    /// Within [`ShortBacklog::row_bytes`].
    Computed(Range<usize>),
}

struct DecodedChange<'a> {
    position: ChangePosition,
    hash: GroupHash,
    stored: StoredChange<'a>,
    version: LogIndex,
    transaction_id: &'a [u8],
    row: AfterImage<'a>,
}

/// All changes after a feed's cursor.
#[derive(Default)]
pub(super) struct ShortBacklog<'a> {
    /// Those of each table are in the order of their application.
    changes: SmallVec<[DecodedChange<'a>; INLINE_CHANGE_COUNT]>,
    /// In the order of the positions.
    sorted: ChangeOrder,
    row_bytes: Vec<u8>,
}

impl<'a> ShortBacklog<'a> {
    /// Reads the records between `points` and `queue_ends`. Returns `None` if one has an earlier format, or
    /// if a position repeats, as in an edited backup.
    pub fn read_records(
        &mut self,
        state: &'a PartitionState,
        points: &[QueuePoint],
        queue_ends: &[QueuePoint],
    ) -> Option<()> {
        let rows = state.get_store(Space::Rows);
        for (&start, &end) in points.iter().zip(queue_ends) {
            prefetch_records(state, start, end);
            for record in QueueRecord::iterate_between(state, start, end) {
                self.decode_record(rows, &record)?;
            }
        }
        let get_position = |&index: &usize| self.changes[index].position;
        self.sorted.extend(0..self.changes.len());
        self.sorted.sort_by_key(get_position);
        self.sorted
            .iter()
            .map(get_position)
            .is_sorted_by(|left, right| left < right)
            .then_some(())?;
        self.compute_rows(rows);
        Some(())
    }

    pub fn get_change_count(&self) -> usize {
        self.changes.len()
    }

    /// Iterates over the changes in the order of their positions.
    pub fn iterate_changes(&self) -> impl Iterator<Item = (ChangePosition, PageChange<'_>)> {
        self.sorted.iter().map(|&index| {
            let DecodedChange { position, ref stored, version, transaction_id, ref row, .. } =
                self.changes[index];
            let row = (stored.kind == ChangeKind::Write).then(|| match row {
                AfterImage::Stored(bytes) => *bytes,
                AfterImage::Computed(range) => &self.row_bytes[range.clone()],
            });
            let version = row.map_or(0, |_| version);
            (
                position,
                PageChange { key: stored.key, kind: stored.kind, version, transaction_id, row },
            )
        })
    }

    pub fn has_change_above(&self, position: ChangePosition) -> bool {
        self.sorted.last().is_some_and(|&index| self.changes[index].position > position)
    }

    #[inline]
    fn decode_record(&mut self, rows: &Store, record: &QueueRecord<'a>) -> Option<()> {
        let Cow::Borrowed(body) = record.body else { return None };
        let (transaction_id, mut input) = split_body(body);
        let mut group = &[][..];
        for number in 0..record.change_count {
            let stored = StoredChange::read_with_group(&mut input, &mut group)?;
            self.changes.push(DecodedChange {
                position: record.get_position(number),
                hash: rows.hash_group(group),
                stored,
                version: stored.version.unwrap_or(record.index),
                transaction_id,
                row: AfterImage::Stored(&[]),
            });
        }
        Some(())
    }

    /// Sets the row and the version of each change (R26).
    fn compute_rows(&mut self, rows: &'a Store) {
        let mut order = self.sorted.clone();
        let changes = &mut self.changes[..];
        let get_row_id = |change: &DecodedChange<'a>| {
            (change.hash.to_bits(), change.stored.key.sort_key, change.stored.key.group)
        };
        order.sort_by_key(|&index| get_row_id(&changes[index]));
        let (mut start, mut prefetched_end) = (0, 0);
        while start < order.len() {
            if start >= prefetched_end {
                prefetched_end = order.len().min(start + PREFETCHED_COUNT);
                prefetch_rows(
                    rows,
                    order[start..prefetched_end].iter().map(|&index| &changes[index]),
                );
            }
            let row_id = get_row_id(&changes[order[start]]);
            let is_same_row = |&index: &usize| get_row_id(&changes[index]) == row_id;
            let end = match order.get(start + 1) {
                Some(next) if is_same_row(next) => {
                    start + order[start..].partition_point(is_same_row)
                }
                _ => start + 1,
            };
            compute_row(rows, changes, &order[start..end], &mut self.row_bytes);
            start = end;
        }
    }
}

/// Completes the changes of one row. `sorted` has their indexes in the order of their positions.
#[inline]
fn compute_row<'a>(
    rows: &'a Store,
    changes: &mut [DecodedChange<'a>],
    sorted: &[usize],
    row_bytes: &mut Vec<u8>,
) {
    let mut applied = Cow::Borrowed(sorted);
    if !sorted.is_sorted() {
        // Versions follow the order of application, so that they ascend and the last one is current.
        if !is_mutated("feed-versions-in-timestamp-order") {
            applied.to_mut().sort();
        }
        let versions = Vec::from_iter(applied.iter().map(|&index| changes[index].version));
        sorted.iter().zip(versions).for_each(|(&index, version)| changes[index].version = version);
    }
    for (rank, &index) in sorted.iter().enumerate().rev() {
        let (change, next) = (&changes[index], sorted.get(rank + 1).map(|&index| &changes[index]));
        if change.stored.kind != ChangeKind::Write {
            continue;
        }
        changes[index].row = if let Some(next) = next
            && let Some(terms) = next.stored.terms
        {
            undo_addition(next.row.clone(), terms, row_bytes)
        } else {
            // At the end of a run of additions, both orders have the same row.
            let copy = next
                .and_then(|next| next.stored.previous_row)
                .or(changes[applied[rank]].stored.row);
            AfterImage::Stored(copy.unwrap_or_else(|| {
                let record = rows.get_with_hash(change.stored.key, change.hash);
                record.map_or(&[], |record| decode_stored_row(record.value).row)
            }))
        };
    }
}

/// Appends `row` without the encoded `terms` to `row_bytes`.
#[inline]
fn undo_addition<'a>(row: AfterImage, terms: &[u8], row_bytes: &mut Vec<u8>) -> AfterImage<'a> {
    let start = row_bytes.len();
    match row {
        AfterImage::Stored(bytes) => row_bytes.extend_from_slice(bytes),
        AfterImage::Computed(range) => row_bytes.extend_from_within(range),
    }
    for Term { field, delta, .. } in Term::iterate(terms) {
        add_to_field(row_bytes, start, field, delta.wrapping_neg());
    }
    AfterImage::Computed(start..row_bytes.len())
}

fn prefetch_rows<'a>(rows: &'a Store, changes: impl Iterator<Item = &'a DecodedChange<'a>>) {
    let (mut lookups, mut previous_hash) = (Lookups::new(), None);
    for change in changes.filter(|change| previous_hash.replace(change.hash) != Some(change.hash)) {
        lookups.add_hash(rows, change.hash, PrefetchPath::new(change.stored.key.sort_key, false));
    }
    while lookups.advance_lookups() {}
}
