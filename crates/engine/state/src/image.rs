//! The records of an image: the intents and decisions at its start, and then one pass over the stores,
//! interleaved with the records of the entries that commit meanwhile.
//!
//! An entry may commit any of those intents, and the pass may have copied any row before or after an
//! entry changed it. So the intents come first, and applying an entry to a newer row has no effect.
//!
//! The pass skips the rows that were put after its start, because the entries hold them. Otherwise
//! inserts could outpace it without end. An addition also raises a version, but its entry lacks the
//! row, so it marks a row from before the start. An undo marks every row that it restores.

use std::collections::VecDeque;

use stampede_mutation::is_mutated;
use stampede_protocol::frame::encode;
use stampede_protocol::id::LogIndex;
use stampede_protocol::image::CLOCK_GROUP;
use stampede_protocol::log_read::ReaderRecord;
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::operation::{iterate_operations, split_group};
use stampede_protocol::time::CommitTimestamp;

use crate::change_buffers::encode_change_group;
use crate::cursor::StateCursor;
use crate::import::decode_import;
use crate::log_record::LogRecord;
use crate::{
    AccessRecord, BindingTable, Decision, Intent, IntentBody, PartitionState, to_versioned_mutation,
};

/// A chunk ends once it has skipped this many rows, even if it is empty.
const MAX_SKIPPED_ROW_COUNT: usize = 8 << 10;
/// What a skipped row takes from the budget of a turn. It is far below the size of a logged put.
const WORK_BYTES_PER_SKIPPED_ROW: usize = 4;

/// Reads the state of a live replica in chunks.
#[derive(Default)]
pub struct ImageReader {
    cursor: StateCursor,
    /// The highest version of any row when the first chunk was read.
    start_version: Option<LogIndex>,
    skip_work_bytes: usize,
}

impl ImageReader {
    /// Returns a reader that skips most of what [`select_table_records`] drops. Its chunks are valid
    /// only after that function.
    pub fn from_tables(tables: &[String]) -> Self {
        Self { cursor: StateCursor::from_tables(tables), ..Self::default() }
    }

    /// Returns the chunks that start an image at `commit_index`.
    pub fn read_start(
        state: &PartitionState,
        commit_index: LogIndex,
        chunk_bytes: usize,
    ) -> VecDeque<Vec<u8>> {
        let intents = state
            .intents
            .iterate_at(commit_index)
            .map(|(index, payload)| (index, LogRecord::Intent(payload)));
        let decisions = state
            .decisions
            .iterate_at(commit_index)
            .map(|(index, payload)| (index, LogRecord::Decision(payload)));
        let (mut chunks, mut bytes) = (VecDeque::new(), Vec::new());
        let timestamp = (state.get_max_timestamp() > CommitTimestamp::ZERO)
            .then(|| (commit_index, LogRecord::Timestamp(state.get_max_timestamp())));
        let intents = intents.filter(|_| !is_mutated("image-without-intents"));
        for (index, record) in intents.chain(decisions).chain(timestamp) {
            bytes.clear();
            record.write(&mut bytes);
            write_image_changes(index, &bytes, get_open_chunk(&mut chunks, chunk_bytes));
        }
        chunks
    }

    /// Appends records to `chunk` until it has `chunk_bytes`, or many rows were skipped. Returns whether
    /// the pass is complete.
    pub fn read_chunk(
        &mut self,
        state: &PartitionState,
        chunk: &mut Vec<u8>,
        chunk_bytes: usize,
    ) -> bool {
        // The interleaved entries hold those records.
        self.cursor.skip_later_appends(&state.stores.stores);
        let start_version = *self.start_version.get_or_insert_with(|| {
            state.stores.pass_start_version.set(state.stores.max_version);
            state.stores.max_version
        });
        let mut skipped_count = 0;
        self.cursor.visit_records(&state.stores, |space, record| {
            if space == Space::Rows
                && record.version > start_version
                && !state.get_store(space).has_mark(record.key)
            {
                self.skip_work_bytes += WORK_BYTES_PER_SKIPPED_ROW;
                skipped_count += 1;
                return skipped_count < MAX_SKIPPED_ROW_COUNT;
            }
            to_versioned_mutation(space, record).write(chunk);
            chunk.len() < chunk_bytes
        })
    }

    /// Returns and resets the work of skipping rows, which the size of the chunks does not show.
    pub fn take_skip_work_bytes(&mut self) -> usize {
        std::mem::take(&mut self.skip_work_bytes)
    }

    /// Returns the chunks that end the image. They revert the writes after `commit_index`, which
    /// the pass may have read.
    pub fn read_reverts(
        &self,
        state: &PartitionState,
        commit_index: LogIndex,
        chunk_bytes: usize,
    ) -> VecDeque<Vec<u8>> {
        let mut chunks = VecDeque::new();
        for revert in state.undo.iterate_reverts(commit_index) {
            revert.write(get_open_chunk(&mut chunks, chunk_bytes));
        }
        chunks
    }
}

/// Returns the last of `chunks`, or a new one if that has `chunk_bytes`.
fn get_open_chunk(chunks: &mut VecDeque<Vec<u8>>, chunk_bytes: usize) -> &mut Vec<u8> {
    if chunks.back().is_none_or(|chunk| chunk.len() >= chunk_bytes) {
        chunks.push_back(Vec::new());
    }
    chunks.back_mut().expect("a chunk is open")
}

/// Appends the image records for the committed entry `index`, whose payload is `payload`. See
/// [`LogRecord::from_image`].
pub fn write_image_changes(index: LogIndex, mut payload: &[u8], output: &mut Vec<u8>) {
    if let Some(records) = decode_import(payload) {
        return output.extend_from_slice(records);
    }
    while let start @ [_, ..] = payload {
        let group;
        let mutation = match LogRecord::read(&mut payload).expect("a primary logs valid records") {
            LogRecord::Mutation(mutation) => mutation,
            LogRecord::Change(sequence, value) => {
                group = encode_change_group(sequence);
                Mutation {
                    space: Space::Metadata,
                    group: &group,
                    sort_key: &[],
                    value: Some(value),
                }
            }
            record => {
                let value = Some(&start[..start.len() - payload.len()]);
                Mutation { space: record.get_space(), group: &[], sort_key: &[], value }
            }
        };
        VersionedMutation { version: index, mutation }.write(output);
    }
}

/// Returns what a snapshot of `tables` needs of the image `records`: their rows, the parts of intents that
/// concern them, the bare decisions, the timestamps, the clock and the ids of the primaries. A reader of only
/// those tables may receive the result.
pub fn select_table_records(records: &[u8], tables: &[String]) -> Vec<u8> {
    let is_selected = |group: &[u8]| {
        split_group(group)
            .is_some_and(|(table, _)| tables.iter().any(|name| name.as_bytes() == table))
    };
    let mut selected = Vec::new();
    for record in VersionedMutation::iterate(records).map_while(Result::ok) {
        let is_needed = match LogRecord::from_image(record.mutation) {
            Some(LogRecord::Mutation(Mutation { space: Space::Rows, group, .. })) => {
                is_selected(group)
            }
            Some(LogRecord::Mutation(mutation @ Mutation { space: Space::Metadata, .. })) => {
                if let Some(ReaderRecord { history, .. }) = ReaderRecord::from_mutation(mutation) {
                    // The id of another reader would allow the release of its lease.
                    let mut value = Vec::new();
                    encode(&mut value, &ReaderRecord { history, ..ReaderRecord::default() });
                    let mutation = Mutation { value: Some(&value), ..mutation };
                    VersionedMutation { mutation, ..record }.write(&mut selected);
                }
                mutation.group == CLOCK_GROUP
            }
            Some(LogRecord::Access(access)) => is_selected(access.key.group),
            Some(LogRecord::Intent(payload)) => {
                if let Some(intent) = Intent::decode(payload) {
                    let part = encode_intent_part(intent, is_selected);
                    write_image_changes(record.version, &part, &mut selected);
                }
                false
            }
            // A server of 0.2.0 may serve the log after this image, and sends each completion.
            Some(LogRecord::Decision(payload)) => {
                if let Some(decision) = Decision::decode(payload) {
                    let part = encode_decision_part(decision);
                    write_image_changes(record.version, &part, &mut selected);
                }
                false
            }
            Some(
                LogRecord::Commit(_)
                | LogRecord::Abort(_)
                | LogRecord::Completion(_)
                | LogRecord::Timestamp(_),
            ) => true,
            _ => false,
        };
        if is_needed {
            record.write(&mut selected);
        }
    }
    selected
}

/// Returns the log record of `intent` without its transaction id, and with only the groups that `is_selected`.
fn encode_intent_part(intent: Intent, is_selected: impl Fn(&[u8]) -> bool) -> Vec<u8> {
    let (mut bytes, mut payload, mut record) = (Vec::new(), Vec::new(), Vec::new());
    let body = match intent.body {
        IntentBody::Accesses(accesses) => {
            let accesses = AccessRecord::iterate(accesses);
            accesses
                .filter(|item| is_selected(item.key.group))
                .for_each(|item| item.write(&mut bytes));
            IntentBody::Accesses(&bytes)
        }
        IntentBody::Operations(operations) => {
            let operations = iterate_operations(operations).filter(|item| is_selected(item.group));
            bytes.extend(operations.flat_map(|operation| operation.bytes));
            IntentBody::Operations(&bytes)
        }
    };
    Intent { body, ..intent }.write(&mut payload);
    LogRecord::Intent(&payload).write(&mut record);
    record
}

/// Returns the log record of `decision` without the values of its placeholders.
fn encode_decision_part(decision: Decision) -> Vec<u8> {
    let (mut payload, mut record) = (Vec::new(), Vec::new());
    Decision { bindings: BindingTable::default(), ..decision }.write(&mut payload);
    LogRecord::Decision(&payload).write(&mut record);
    record
}
