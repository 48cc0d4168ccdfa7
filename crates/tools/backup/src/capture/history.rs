//! Names the history to which the captured entries of one partition belong (R59).
//!
//! A page names its own entries. A stream names none, but it holds the [`ReaderRecord`] that each primary logs
//! before its first write. One stream comes from one process, and so from one history.

use stampede_protocol::id::LogIndex;
use stampede_protocol::log_read::ReaderRecord;
use stampede_protocol::mutation::VersionedMutation;

#[derive(Default)]
pub(super) struct HistoryTracker {
    /// The id of the primary that has logged the last captured entry, or 0 if that is unknown.
    pub history_id: u64,
    /// The index and the `history_id` at which the current stream has resumed the log. It is `None` for the
    /// stream of an image.
    pub resume_point: Option<(LogIndex, u64)>,
}

impl HistoryTracker {
    /// Takes the next `records` of the stream. Returns whether its history includes `resume_point`.
    pub fn add_stream_records(&mut self, records: &[u8]) -> bool {
        let mutations = VersionedMutation::iterate(records).flatten();
        mutations.filter_map(|record| ReaderRecord::from_mutation(record.mutation)).all(|record| {
            self.history_id = record.find_history_id(LogIndex::MAX);
            (self.resume_point)
                .is_none_or(|(index, id)| id == 0 || record.find_history_id(index) == id)
        })
    }
}
