//! Entries whose records keep the versions that another cluster gave them (R61).
//!
//! Such an entry is a tag, and then records as in an image. It holds no intent and no decision, because
//! those are identified by indexes of the partition's own log.

use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::{Space, VersionedMutation};
use stampede_store::{Key, Record};

use crate::PartitionState;
use crate::log_record::LogRecord;
use crate::stores::UndoSink;
use crate::tag::{IMPORT_CODE, to_tag};
use crate::undo::UndoLog;

/// Saves before-images under the index of an entry, whatever the versions of its records are.
struct EntryUndo<'a>(&'a mut UndoLog, LogIndex);

impl UndoSink for EntryUndo<'_> {
    fn save_record(&mut self, _: LogIndex, space: Space, key: Key, previous: Option<Record>) {
        self.0.save_record(self.1, space, key, previous);
    }
}

/// Returns the records of the entry with `payload`, if it is an import.
#[inline(always)]
pub(crate) fn decode_import(payload: &[u8]) -> Option<&[u8]> {
    payload
        .split_first()
        .filter(|(tag, _)| **tag == to_tag(IMPORT_CODE))
        .map(|(_, records)| records)
}

/// Applies the `records` of the uncommitted import at `index`.
pub(crate) fn apply_import(state: &mut PartitionState, records: &[u8], index: LogIndex) {
    let (stores, undo) = (&mut state.stores, &mut EntryUndo(&mut state.undo, index));
    for record in VersionedMutation::iterate(records) {
        let VersionedMutation { version, mutation } = record.expect("a primary logs valid records");
        match LogRecord::from_image(mutation) {
            Some(LogRecord::Mutation(mutation)) => stores.apply_mutation(mutation, version, undo),
            Some(LogRecord::Access(access)) => {
                stores.apply_access(&access, stores.hash_group(access.key.group), version, undo);
            }
            Some(LogRecord::Outcome(outcome)) => {
                stores.apply_outcome(&outcome, stores.hash_group(outcome.group), version, undo);
            }
            Some(LogRecord::Trim(sequence, count)) => {
                stores.apply_trim(sequence, count, version, undo)
            }
            Some(LogRecord::Timestamp(timestamp)) => stores.apply_timestamp(timestamp),
            record => unreachable!("an import holds no record like {record:?}"),
        }
    }
}
