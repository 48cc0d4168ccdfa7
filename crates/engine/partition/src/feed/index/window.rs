//! Limits a [`ChangeIndex`] to the changes with the lowest positions, so that its memory and the work of
//! growing it do not depend on the backlog.
//!
//! The rest of the backlog is scanned twice, in bounded steps. The first scan adds the late changes that sort into
//! the window. The second sums up what the other changes have done to the rows of the window.

use smallvec::SmallVec;
use stampede_protocol::feed::ChangePosition;
use stampede_state::PartitionState;

use super::{ChangeIndex, Deltas, Location, RowChanges, add_terms};
use crate::feed::record::{QueuePoint, QueueRecord};

/// A window holds this fraction of the backlog, so each change is scanned a constant number of times.
const BACKLOG_DIVISOR: u64 = 16;
/// It holds at least this many pages, up to [`MAX_PAGED_WINDOW_BYTES`].
const MIN_PAGE_COUNT: u64 = 16;
const MAX_PAGED_WINDOW_BYTES: u64 = 1 << 20;
/// Bounds the largest allocation of an index, which one turn may copy.
const MAX_WINDOW_BYTES: u64 = 32 << 20;
/// The changes outside the window that one request scans.
pub(super) const MAX_SCANNED_COUNT: usize = 64 << 10;
/// What scanning one of them adds to the work of a turn.
pub(super) const WORK_BYTES_PER_SCANNED_CHANGE: usize = 16;

/// Returns the part of `backlog_bytes` that the index of a consumer with pages of `page_bytes` holds.
pub(crate) fn compute_window_bytes(backlog_bytes: u64, page_bytes: usize) -> u64 {
    let min_bytes = (MIN_PAGE_COUNT * page_bytes as u64).min(MAX_PAGED_WINDOW_BYTES);
    (backlog_bytes / BACKLOG_DIVISOR).clamp(min_bytes, MAX_WINDOW_BYTES)
}

/// The state of an index that omits changes.
pub(super) struct Window {
    /// The result of [`compute_window_bytes`] at which the index began to omit them.
    pub byte_count: u64,
    /// The index holds every scanned change up to this position.
    pub max_position: ChangePosition,
    /// The lowest and the highest position of the omitted changes.
    pub omitted_positions: [ChangePosition; 2],
    /// For each table, the last record before the omitted ones, and the last one that the [`RowTail`]s include.
    pub tail_ranges: SmallVec<[[QueuePoint; 2]; 1]>,
    /// A [`RowTail`] of another generation is void.
    pub tail_generation: u32,
}

impl Window {
    /// Voids all tails. A late change may belong to a row whose omitted changes the second scan has passed.
    pub fn reset_tails(&mut self) {
        self.tail_generation += 1;
        self.tail_ranges.iter_mut().for_each(|[start, end]| *end = *start);
    }
}

/// The omitted changes of one row, up to the first that is no addition.
#[derive(Default)]
pub(super) struct RowTail {
    pub generation: u32,
    pub deltas: Deltas,
    pub last_addition: Option<Location>,
    /// That first change, which has copied the row.
    pub replacement: Option<Location>,
}

impl RowChanges {
    fn add_to_tail(&mut self, generation: u32, location: Location, terms: Option<&[u8]>) {
        self.tail.take_if(|tail| tail.generation != generation);
        let tail =
            self.tail.get_or_insert_with(|| RowTail { generation, ..RowTail::default() }.into());
        match terms {
            _ if tail.replacement.is_some() => {}
            None => tail.replacement = Some(location),
            Some(terms) => {
                add_terms(&mut tail.deltas, terms);
                tail.last_addition = Some(location);
                // The versions of the window are those of the first applied changes, of which this may be one.
                if let Err(rank) = self.applied.binary_search(&location)
                    && rank < self.sorted.len()
                {
                    self.applied.insert_item(rank, location);
                }
            }
        }
    }
}

impl ChangeIndex {
    /// Adds some omitted changes to the tails of their rows. Returns whether none is left. The index must be
    /// complete.
    pub(super) fn extend_tails(&mut self, state: &PartitionState) -> bool {
        let Some(mut window) = self.window.take() else { return true };
        let mut is_complete = true;
        for (table_index, [_, tail_end]) in window.tail_ranges.iter_mut().enumerate() {
            let end = self.tables[table_index].end;
            for record in QueueRecord::iterate_between(state, *tail_end, end) {
                if self.scanned_count >= MAX_SCANNED_COUNT {
                    is_complete = false;
                    break;
                }
                let keys = record.iterate_keys().filter(|_| record.position > window.max_position);
                for (_, offset, key) in keys {
                    if let Ok(row_key) = self.find_row(state, table_index, key) {
                        let location = Location { sequence: record.point.sequence, offset };
                        let terms = record.read_change(offset).terms;
                        self.rows[row_key as usize].add_to_tail(
                            window.tail_generation,
                            location,
                            terms,
                        );
                    }
                }
                *tail_end = record.point;
                self.scanned_count += usize::from(record.change_count);
                self.work_bytes += usize::from(record.change_count) * WORK_BYTES_PER_SCANNED_CHANGE;
            }
        }
        self.window = Some(window);
        is_complete
    }

    /// Returns the lowest position of the changes that the index omits, if it is at or below `end`.
    pub fn find_omitted_position(&self, end: ChangePosition) -> Option<ChangePosition> {
        Some(self.window.as_ref()?.omitted_positions[0]).filter(|&position| position <= end)
    }

    /// Returns whether a scanned change is above `position`.
    pub fn has_change_above(&self, position: ChangePosition) -> bool {
        self.window.as_ref().is_some_and(|window| window.omitted_positions[1] > position)
            || self.iterate_positions(position).next().is_some()
    }

    /// Returns whether a page above `start` and up to `end` needs a new index, with a window of `window_bytes`.
    pub fn is_exhausted(
        &self,
        start: ChangePosition,
        end: ChangePosition,
        window_bytes: u64,
    ) -> bool {
        // A poll leaves a window that is too small for the fetch after it.
        self.window.as_ref().is_some_and(|window| 2 * window.byte_count < window_bytes)
            || self.find_omitted_position(end).is_some()
                && self.iterate_positions(start).next().is_none()
    }
}

#[cfg(test)]
mod tests {
    use crate::history::{Effect, RowChange};
    use stampede_protocol::id::PartitionId;
    use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
    use stampede_protocol::time::CommitTimestamp;
    use stampede_state::encode_change_group;
    use stampede_store::Key;

    use super::*;
    use crate::feed::RecordBuilder;
    use crate::feed::queue::{Queue, StepLimit};

    #[test]
    fn index_of_a_long_backlog_holds_a_fraction_of_its_rows() {
        const ROW_COUNT: usize = 200_000;
        let (mut state, mut builder) = (PartitionState::new(0), RecordBuilder::default());
        let start = QueuePoint::from_queue_id(0);
        let mut queue = Queue::load(&state, "t", start);
        for number in 1..=ROW_COUNT as u64 {
            let key = Key { group: b"group", sort_key: &number.to_be_bytes() };
            let hash = state.get_store(Space::Rows).hash_group(key.group);
            let position = ChangePosition::from_commit(0, CommitTimestamp(number), PartitionId(0));
            builder.start_transaction(position, None);
            let change = RowChange { key, hash, effect: Effect::Delete, previous: None };
            builder.add_change(&mut queue, &change, None);
            builder.drain_records(|sequence, value, _| {
                let (space, group) = (Space::Metadata, &encode_change_group(sequence));
                let mutation = Mutation { space, group, sort_key: &[], value: Some(value) };
                state.apply_record(VersionedMutation { version: number, mutation });
            });
        }
        let window_bytes = compute_window_bytes(queue.end.offset, 64 << 10);
        let (mut index, mut request_count) = (ChangeIndex::new([start].into()), 1);
        while !(index.extend_index(
            &state,
            &[start],
            &[queue.end],
            window_bytes,
            StepLimit::REQUEST,
        ) && index.extend_tails(&state))
        {
            request_count += 1;
        }
        assert_eq!(index.rows.len(), ROW_COUNT / BACKLOG_DIVISOR as usize + 1);
        assert!(request_count >= ROW_COUNT / MAX_SCANNED_COUNT, "{request_count} requests");
    }
}
