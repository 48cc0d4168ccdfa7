//! The writes of a primary: each is logged, applied and made undoable.

use std::ops::Range;

use stampede_protocol::id::{LogIndex, TransactionId};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::time::CommitTimestamp;
use stampede_store::{GroupHash, Key, Record};

use crate::PartitionState;
use crate::access::AccessRecord;
use crate::format_3::apply_keyed_item;
use crate::import::apply_import;
use crate::intent::{Decision, Intent};
use crate::key_table::PackedKey;
use crate::log_record::{LogRecord, write_payload};
use crate::outcome::{Outcome, OutcomeRecord, OwnerMark, encode_block_group};
use crate::stores::{Stores, UndoSink};
use crate::undo::UndoLog;

/// Receives each write to a row before it is applied, with the hash of its group and the record that it
/// replaces. The row of an idempotency key may be reported in both of its forms.
pub trait WriteObserver: FnMut(&AccessRecord, GroupHash, Option<Record>) {}

impl<F: FnMut(&AccessRecord, GroupHash, Option<Record>)> WriteObserver for F {}

/// Passes each before-image to a function too.
struct ObservedUndo<'a, F>(&'a mut UndoLog, F);

impl<F: FnMut(Option<Record>)> UndoSink for ObservedUndo<'_, F> {
    #[inline(always)]
    fn save_record(&mut self, index: LogIndex, space: Space, key: Key, previous: Option<Record>) {
        self.0.save_record(index, space, key, previous);
        self.1(previous);
    }
}
use crate::tag::{DECISION_CODE, IMPORT_CODE, INTENT_CODE, to_tag};

/// Adds records to the open entry of a primary's log, and applies them.
pub struct EntryWriter<'a> {
    state: &'a mut PartitionState,
    payload: &'a mut Vec<u8>,
    index: LogIndex,
    commit_index: LogIndex,
}

impl<'a> EntryWriter<'a> {
    /// Continues the entry `index`, whose payload is at the end of `payload`.
    #[inline(always)]
    pub fn new(
        state: &'a mut PartitionState,
        payload: &'a mut Vec<u8>,
        index: LogIndex,
        commit_index: LogIndex,
    ) -> Self {
        state.undo.reclaim_buffers(commit_index);
        Self { state, payload, index, commit_index }
    }

    /// Writes the commit timestamp of the changes that follow, or a reading of the clock.
    #[inline]
    pub fn write_timestamp(&mut self, timestamp: CommitTimestamp) {
        LogRecord::Timestamp(timestamp).write(self.payload);
        self.state.stores.apply_timestamp(timestamp);
    }

    /// Writes an after-image or a deletion to a store.
    pub fn write_mutation(&mut self, mutation: Mutation<'_>) {
        mutation.write(self.payload);
        self.state.stores.apply_mutation(mutation, self.index, &mut self.state.undo);
    }

    /// Writes valid image `records` that change stores, each with its own version. They are the whole entry.
    pub fn write_import(&mut self, records: &[u8]) {
        self.payload.push(to_tag(IMPORT_CODE));
        self.payload.extend_from_slice(records);
        apply_import(self.state, records, self.index);
    }

    /// Puts the queued change `sequence`.
    #[inline]
    pub fn write_change(&mut self, sequence: u64, value: &[u8]) {
        LogRecord::Change(sequence, value).write(self.payload);
        self.state.stores.apply_change(sequence, value, self.index, &mut self.state.undo);
    }

    /// Deletes the queued changes `sequences`.
    pub fn trim_changes(&mut self, sequences: Range<u64>) {
        for first_sequence in sequences.clone().step_by(u16::MAX.into()) {
            let count = (sequences.end - first_sequence).try_into().unwrap_or(u16::MAX);
            LogRecord::Trim(first_sequence, count).write(self.payload);
            self.state.stores.apply_trim(first_sequence, count, self.index, &mut self.state.undo);
        }
    }

    /// Writes an idempotency key that has no unpacked row.
    #[inline]
    pub fn write_packed_key(&mut self, key: PackedKey) {
        let Record { key: Key { group, sort_key }, value, .. } = key.to_ref().to_record();
        self.write_mutation(Mutation { space: Space::Rows, group, sort_key, value: Some(value) });
    }

    /// Writes the [`AccessRecord`]s that `write` appends.
    #[inline(always)]
    pub fn write_accesses(
        &mut self,
        write: impl FnOnce(&mut Vec<u8>),
        observer: impl WriteObserver,
    ) {
        let start = self.payload.len();
        write(self.payload);
        let PartitionState { stores, undo, .. } = self.state;
        apply_accesses(stores, &self.payload[start..], self.index, undo, observer);
    }

    /// Adds the entry's only intent, whose encoding `write` appends.
    #[inline(always)]
    pub fn write_intent(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let payload = write_payload(self.payload, INTENT_CODE, write);
        self.state.intents.reclaim_items(self.commit_index);
        self.state.intents.insert_item(self.index, payload);
    }

    /// Applies and removes the intent of the entry `intent_index`. The open entry writes no other
    /// row. Returns the earliest expiry time of the intent's rows.
    #[inline]
    pub fn commit_intent(
        &mut self,
        intent_index: LogIndex,
        observer: impl WriteObserver,
    ) -> Option<u64> {
        LogRecord::Commit(self.index - intent_index).write(self.payload);
        let PartitionState { stores, undo, intents, .. } = self.state;
        let intent = intents.resolve_item(intent_index, self.index).expect("the intent is pending");
        apply_accesses(stores, Intent::decode_accesses(intent), self.index, undo, observer)
    }

    /// Removes the intent of the entry `intent_index`.
    #[inline]
    pub fn abort_intent(&mut self, intent_index: LogIndex) {
        LogRecord::Abort(self.index - intent_index).write(self.payload);
        self.state.intents.resolve_item(intent_index, self.index).expect("the intent is pending");
    }

    /// Adds the entry's only decision.
    #[inline]
    pub fn write_decision(&mut self, decision: &Decision) {
        let payload = write_payload(self.payload, DECISION_CODE, |output| decision.write(output));
        self.state.decisions.reclaim_items(self.commit_index);
        self.state.decisions.insert_item(self.index, payload);
    }

    /// Removes the decision of the entry `decision_index`.
    #[inline]
    pub fn complete_decision(&mut self, decision_index: LogIndex) {
        LogRecord::Completion(self.index - decision_index).write(self.payload);
        self.state
            .decisions
            .resolve_item(decision_index, self.index)
            .expect("the decision is pending");
    }

    /// Records the outcome of `id`, unless it has one (R11). Returns whether it did.
    #[inline]
    pub fn write_outcome(&mut self, id: TransactionId, outcome: Outcome) -> bool {
        self.write_block_value(&encode_block_group(id), id, outcome)
    }

    /// Gives `id` the `mark`.
    pub fn write_owner_mark(&mut self, id: TransactionId, mark: OwnerMark) {
        self.write_block_value(&mark.encode_group(id), id, Outcome::Committed);
    }

    #[inline]
    fn write_block_value(&mut self, group: &[u8], id: TransactionId, outcome: Outcome) -> bool {
        let record = OutcomeRecord::new(group, id, outcome);
        let PartitionState { stores, undo, .. } = self.state;
        let is_new = stores.apply_outcome(&record, stores.hash_group(group), self.index, undo);
        if is_new {
            LogRecord::Outcome(record).write(self.payload);
        }
        is_new
    }
}

/// Applies `record` of the entry `index`, which a new primary has inherited and may have to undo.
pub(crate) fn apply_inherited_record(
    state: &mut PartitionState,
    record: LogRecord,
    index: LogIndex,
) {
    let PartitionState { stores, undo, intents, decisions } = state;
    match record {
        LogRecord::Mutation(mutation) => match mutation.space {
            Space::Intents => _ = apply_keyed_item(intents, mutation, index),
            Space::Decisions => _ = apply_keyed_item(decisions, mutation, index),
            _ => stores.apply_mutation(mutation, index, undo),
        },
        LogRecord::Access(access) => {
            stores.apply_access(&access, stores.hash_group(access.key.group), index, undo);
        }
        LogRecord::Outcome(outcome) => {
            stores.apply_outcome(&outcome, stores.hash_group(outcome.group), index, undo);
        }
        LogRecord::Change(sequence, value) => stores.apply_change(sequence, value, index, undo),
        LogRecord::Trim(sequence, count) => stores.apply_trim(sequence, count, index, undo),
        LogRecord::Timestamp(timestamp) => stores.apply_timestamp(timestamp),
        LogRecord::Intent(payload) => intents.insert_item(index, payload),
        LogRecord::Decision(payload) => decisions.insert_item(index, payload),
        LogRecord::Commit(distance) => {
            let intent = intents.resolve_item(index - distance, index).unwrap_or_default();
            apply_accesses(stores, Intent::decode_accesses(intent), index, undo, |_, _, _| ());
        }
        LogRecord::Abort(distance) => _ = intents.resolve_item(index - distance, index),
        LogRecord::Completion(distance) => _ = decisions.resolve_item(index - distance, index),
    }
}

/// Applies the encoded `accesses` for the entry `index`. Returns the earliest expiry time of the rows
/// that they put.
fn apply_accesses(
    stores: &mut Stores,
    accesses: &[u8],
    index: LogIndex,
    undo: &mut UndoLog,
    mut observer: impl WriteObserver,
) -> Option<u64> {
    let mut earliest_expiry_ms = None::<u64>;
    for access in AccessRecord::iterate(accesses) {
        if access.kind.is_write() {
            let hash = stores.hash_group(access.key.group);
            let observe = |previous: Option<Record>| observer(&access, hash, previous);
            stores.apply_access(&access, hash, index, &mut ObservedUndo(undo, observe));
        }
        if let Some(expiry_ms) = access.get_expiry_ms() {
            earliest_expiry_ms =
                Some(earliest_expiry_ms.map_or(expiry_ms, |other| other.min(expiry_ms)));
        }
    }
    earliest_expiry_ms
}
