//! The tail of a cut: the entries after its marker, until the intents at the cut are resolved.
//!
//! A restore applies none of them. They tell which positions and versions the source gave to the changes
//! of those intents, which a consumer of its feeds may have seen.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stampede_protocol::feed::ChangePosition;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::{Space, VersionedMutation};
use stampede_state::{Intent, LogRecord, PartitionState};
use stampede_store::Key;

use super::copy_key;
use crate::feed::{decode_new_changes, is_cursor_record};

/// The distance between the index of a commit in the source and the version of a row that it leaves with
/// another value in the snapshot. It exceeds what the source can have logged. A restore skips 2^43
/// indexes, which is this plus [`MAX_TAIL_ENTRY_COUNT`].
const DIVERGED_VERSION_OFFSET: u64 = (1 << 43) - MAX_TAIL_ENTRY_COUNT;
const MAX_TAIL_ENTRY_COUNT: u64 = 1 << 36;

/// Follows an image stream, and tells where the tail of each of its markers ends.
#[derive(Default)]
pub struct TailTracker {
    has_feeds: bool,
    /// The indexes of the unresolved intents that write.
    intent_indexes: BTreeSet<LogIndex>,
}

impl TailTracker {
    /// Takes the next record of the stream.
    pub fn apply_record(&mut self, record: VersionedMutation) {
        self.has_feeds |= is_cursor_record(record.mutation);
        if record.mutation.space != Space::Intents {
            return;
        }
        if let Some(index) = decode_resolved_index(record) {
            self.intent_indexes.remove(&index);
        } else if let Some(LogRecord::Intent(payload)) = LogRecord::from_image(record.mutation)
            && Intent::iterate_written_keys(payload).next().is_some()
        {
            self.intent_indexes.insert(record.version);
        }
    }

    /// Returns whether the records so far include the tail of the marker at `cut_index`.
    pub fn is_tail_complete(&self, cut_index: LogIndex) -> bool {
        !self.has_feeds || self.intent_indexes.first().is_none_or(|&index| index > cut_index)
    }
}

/// What a tail says about the intents at its cut.
pub(super) struct Tail {
    cut_index: LogIndex,
    /// The entry that has resolved each intent, by the index of the intent.
    resolution_indexes: BTreeMap<LogIndex, Option<LogIndex>>,
    /// The changes of each row that one of the intents writes, by its group and sort key.
    rows: BTreeMap<[Vec<u8>; 2], RowChanges>,
}

#[derive(Default)]
struct RowChanges {
    /// The changes in the source that the snapshot has not repeated.
    positions: VecDeque<ChangePosition>,
    is_changed: bool,
}

impl Tail {
    /// `state` is that at `cut_index`.
    pub fn new(state: &PartitionState, cut_index: LogIndex) -> Self {
        let iterate_intents = || state.get_intents().iterate();
        let keys = iterate_intents().flat_map(|(_, payload)| Intent::iterate_written_keys(payload));
        Self {
            cut_index,
            resolution_indexes: iterate_intents().map(|(index, _)| (index, None)).collect(),
            rows: keys.map(|key| (copy_key(key), RowChanges::default())).collect(),
        }
    }

    pub fn apply_record(&mut self, record: VersionedMutation) {
        if !(1..MAX_TAIL_ENTRY_COUNT).contains(&record.version.saturating_sub(self.cut_index)) {
            return;
        }
        if let Some(intent_index) = decode_resolved_index(record) {
            let entry = self.resolution_indexes.entry(intent_index);
            entry.and_modify(|index| *index = Some(record.version));
        }
        for (position, key) in decode_new_changes(record).into_iter().flatten() {
            if let Some(row) = self.rows.get_mut(&copy_key(key)) {
                row.positions.push_back(position);
                row.is_changed = true;
            }
        }
    }

    pub fn get_resolution_index(&self, intent_index: LogIndex) -> Option<LogIndex> {
        *self.resolution_indexes.get(&intent_index)?
    }

    /// Returns the version of the write of the committed intent `intent_index` to `key`, and its position
    /// if the source has queued the same change. Calls must be in the order of the resolutions.
    ///
    /// The change differs if the source has first applied an addition that the cut lacks (R13).
    pub fn settle_write(
        &mut self,
        intent_index: LogIndex,
        key: Key,
    ) -> (LogIndex, Option<ChangePosition>) {
        let resolution_index = self.get_resolution_index(intent_index);
        let row = self.rows.get_mut(&copy_key(key)).filter(|row| row.is_changed);
        let Some((index, row)) = resolution_index.zip(row) else { return (self.cut_index, None) };
        match row.positions.pop_front_if(|position| position.index == index) {
            None => (index.saturating_add(DIVERGED_VERSION_OFFSET), None),
            position => (index, position),
        }
    }
}

/// Returns the index of the intent that `record` commits or aborts, if it does.
fn decode_resolved_index(record: VersionedMutation) -> Option<LogIndex> {
    match LogRecord::from_image(record.mutation)? {
        LogRecord::Commit(distance) | LogRecord::Abort(distance) => {
            record.version.checked_sub(distance)
        }
        _ => None,
    }
}
