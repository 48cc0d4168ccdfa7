//! The tail of a cut: the entries after it, until the intents at the cut are resolved.
//!
//! They tell which versions the source gave to the rows of those intents,
//! which a consumer of its feeds may have seen.

use std::collections::BTreeMap;

use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::VersionedMutation;
use stampede_protocol::time::CommitTimestamp;
use stampede_state::LogRecord;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The distance from the cut to the versions of rows that may differ from the source's. It exceeds what the
/// source can have logged. A restore skips 2^43 indexes, which is this plus [`MAX_TAIL_ENTRY_COUNT`].
const DIVERGED_VERSION_OFFSET: u64 = (1 << 43) - MAX_TAIL_ENTRY_COUNT;
const MAX_TAIL_ENTRY_COUNT: u64 = 1 << 36;
/// Each cut starts its diverged versions at one of this many offsets.
const CUT_OFFSET_COUNT: u64 = MAX_TAIL_ENTRY_COUNT / 2;

/// What a tail says about the intents at its cut.
pub(super) struct Tail {
    cut_index: LogIndex,
    /// Zero for a marker.
    pub cut_timestamp: CommitTimestamp,
    /// The entry that has resolved each intent, by the index of the intent.
    resolution_indexes: BTreeMap<LogIndex, LogIndex>,
    diverged_count: u64,
}

impl Tail {
    pub fn new(cut_index: LogIndex) -> Self {
        Self {
            cut_index,
            cut_timestamp: CommitTimestamp::ZERO,
            resolution_indexes: BTreeMap::new(),
            diverged_count: 0,
        }
    }

    pub fn apply_record(&mut self, record: VersionedMutation) {
        if (1..MAX_TAIL_ENTRY_COUNT).contains(&record.version.saturating_sub(self.cut_index))
            && let Some(intent_index) = decode_resolved_index(record)
            && intent_index < self.cut_index
        {
            self.resolution_indexes.insert(intent_index, record.version);
        }
    }

    pub fn set_resolution_index(&mut self, intent_index: LogIndex, index: LogIndex) {
        self.resolution_indexes.insert(intent_index, index);
    }

    pub fn get_resolution_index(&self, intent_index: LogIndex) -> Option<LogIndex> {
        self.resolution_indexes.get(&intent_index).copied()
    }

    /// Returns a version above all of the source and all earlier results.
    ///
    /// Another cut of the same log has other rows, and may have the same or a close `cut_index`. The hash of
    /// the cut separates their versions, and is the same in each repetition of a promotion (R62).
    pub fn issue_diverged_version(&mut self) -> LogIndex {
        self.diverged_count += 1;
        let cut_offset = xxh3_64_with_seed(&self.cut_timestamp.0.to_le_bytes(), self.cut_index)
            % CUT_OFFSET_COUNT;
        self.cut_index.saturating_add(DIVERGED_VERSION_OFFSET + cut_offset + self.diverged_count)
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
