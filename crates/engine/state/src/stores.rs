//! The key spaces that are kept in stores. Every change to one of their records passes through here.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use stampede_mutation::is_mutated;
use stampede_protocol::RowRef;
use stampede_protocol::encoding::ShortBuffer;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::StoredRow;
use stampede_store::{GroupHash, Key, Record, Store};

use crate::access::{AccessKind, AccessRecord, Term};
use crate::change_buffers::{ChangeBuffers, decode_change_key, encode_change_group};
use crate::digest::DigestPass;
use crate::expiry_index::ExpiryIndex;
use crate::key_table::{Fingerprint, KeyTable, PackedKey};
use crate::outcome::OutcomeRecord;
use crate::overdue_ranges::OverdueRanges;
use crate::spaces::{STORE_SPACES, get_store_index};
use crate::undo::UndoLog;
use crate::watched_rows::WatchedRows;

/// Receives the before-images of writes.
pub(crate) trait UndoSink {
    /// `previous` is the record of `key` before the entry `index` changes it.
    fn save_record(&mut self, index: LogIndex, space: Space, key: Key, previous: Option<Record>);
}

/// For writes that are committed.
pub(crate) struct NoUndo;

impl UndoSink for NoUndo {
    #[inline(always)]
    fn save_record(&mut self, _: LogIndex, _: Space, _: Key, _: Option<Record>) {}
}

impl UndoSink for UndoLog {
    #[inline(always)]
    fn save_record(&mut self, index: LogIndex, space: Space, key: Key, previous: Option<Record>) {
        let value = previous.map(|record| record.value);
        let mutation = Mutation { space, group: key.group, sort_key: key.sort_key, value };
        let version = previous.map_or(0, |record| record.version);
        self.push_revert(index, VersionedMutation { version, mutation });
    }
}

#[repr(C)]
pub(crate) struct Stores {
    pub digest: Option<Box<DigestPass>>,
    /// A cache, which readers extend.
    pub overdue_ranges: RefCell<OverdueRanges>,
    /// Only a follower has any.
    pub watched_rows: RefCell<WatchedRows>,
    /// No row has had a higher version.
    pub max_version: LogIndex,
    /// No entry has had a higher timestamp. An undo does not lower it, so copies may differ in it.
    pub max_timestamp: CommitTimestamp,
    /// The value of `max_version` when the newest pass of an image began.
    pub pass_start_version: Cell<LogIndex>,
    pub expiry_index: ExpiryIndex,
    pub keys: KeyTable,
    pub stores: [Store; STORE_SPACES.len()],
    /// Whether the store has ever held a queued change.
    has_stored_changes: bool,
    pub changes: ChangeBuffers,
}

impl Stores {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            digest: None,
            overdue_ranges: RefCell::default(),
            watched_rows: RefCell::default(),
            max_version: 0,
            max_timestamp: CommitTimestamp::ZERO,
            pass_start_version: Cell::new(0),
            stores: STORE_SPACES.map(|_| Store::new(hash_seed)),
            expiry_index: ExpiryIndex::default(),
            keys: KeyTable::default(),
            has_stored_changes: false,
            changes: ChangeBuffers::default(),
        }
    }

    #[inline(always)]
    pub fn get_store(&self, space: Space) -> &Store {
        &self.stores[get_store_index(space)]
    }

    #[inline(always)]
    pub fn apply_timestamp(&mut self, timestamp: CommitTimestamp) {
        self.max_timestamp = self.max_timestamp.max(timestamp);
    }

    /// Returns the hash of `group` in any of the stores.
    #[inline(always)]
    pub fn hash_group(&self, group: &[u8]) -> GroupHash {
        self.stores[0].hash_group(group)
    }

    /// Applies an after-image or a deletion. The expiry index follows the rows, and takes no other writes.
    pub fn apply_mutation(
        &mut self,
        mutation: Mutation,
        version: LogIndex,
        undo: &mut impl UndoSink,
    ) {
        let Mutation { space, group, sort_key, value } = mutation;
        if space == Space::Metadata
            && let Some(sequence) = decode_change_key(Key { group, sort_key })
        {
            self.has_stored_changes |= value.is_some();
            self.delete_buffered_changes(sequence..sequence.saturating_add(1), version, undo);
        }
        if space != Space::Expiry {
            self.write_record(
                space,
                Key { group, sort_key },
                self.hash_group(group),
                value,
                version,
                undo,
            );
        }
    }

    /// Puts the queued change `sequence` for the entry `index`.
    #[inline]
    pub fn apply_change(
        &mut self,
        sequence: u64,
        value: &[u8],
        index: LogIndex,
        undo: &mut impl UndoSink,
    ) {
        let key @ Key { group, sort_key } =
            Key { group: &encode_change_group(sequence), sort_key: &[] };
        let space = Space::Metadata;
        let is_stored = self.has_stored_changes && self.get_store(space).get(key).is_some();
        if is_stored || !self.changes.try_append(sequence, index, value) {
            return self.apply_mutation(
                Mutation { space, group, sort_key, value: Some(value) },
                index,
                undo,
            );
        }
        undo.save_record(index, space, key, None);
        if let Some(digest) = &mut self.digest {
            digest.add_unvisited_change(sequence, Record { key, version: index, value }, -1);
        }
    }

    /// Deletes `count` queued changes from `first_sequence` on, for the entry `index`.
    pub fn apply_trim(
        &mut self,
        first_sequence: u64,
        count: u16,
        index: LogIndex,
        undo: &mut impl UndoSink,
    ) {
        let sequences = first_sequence..first_sequence.saturating_add(count.into());
        if self.delete_buffered_changes(sequences.clone(), index, undo) < count.into() {
            for group in sequences.map(encode_change_group) {
                let key = Key { group: &group, sort_key: &[] };
                self.write_record(Space::Metadata, key, self.hash_group(&group), None, index, undo);
            }
        }
    }

    #[inline]
    fn delete_buffered_changes(
        &mut self,
        sequences: Range<u64>,
        index: LogIndex,
        undo: &mut impl UndoSink,
    ) -> u64 {
        self.changes.delete_records(sequences, |sequence, record| {
            undo.save_record(index, Space::Metadata, record.key, Some(record));
            if let Some(digest) = &mut self.digest {
                digest.add_unvisited_change(sequence, record, 1);
            }
        })
    }

    /// Applies `record` outside the log. No entry holds it, so it is marked for the passes of images.
    pub fn apply_unlogged_record(&mut self, record: VersionedMutation) {
        self.apply_mutation(record.mutation, record.version, &mut NoUndo);
        let Mutation { space, group, sort_key, .. } = record.mutation;
        let (key, hash) = (Key { group, sort_key }, self.hash_group(group));
        if let Some(mut record) = self.stores[get_store_index(space)].get_mut(key, hash) {
            record.set_mark();
        }
    }

    /// Applies `access`, whose group has `hash`, for the entry `index`.
    #[inline]
    pub fn apply_access(
        &mut self,
        access: &AccessRecord,
        hash: GroupHash,
        index: LogIndex,
        undo: &mut impl UndoSink,
    ) {
        let value = match access.kind {
            AccessKind::Put => Some(access.body),
            AccessKind::Delete => None,
            AccessKind::Add => return self.apply_additions(access, hash, index, undo),
            _ => return,
        };
        self.write_record(Space::Rows, access.key, hash, value, index, undo);
    }

    /// Records `outcome`, whose group has `hash`, unless its id has one. Returns whether it did.
    #[inline]
    pub fn apply_outcome(
        &mut self,
        outcome: &OutcomeRecord,
        hash: GroupHash,
        index: LogIndex,
        undo: &mut impl UndoSink,
    ) -> bool {
        let key = Key { group: outcome.group, sort_key: &[] };
        self.change_store(Space::Outcomes, key, |store| {
            let mut replacement = ShortBuffer::default();
            let Some(mut block) = store.get_mut(key, hash) else {
                outcome.compute_splice(&[], &mut replacement);
                undo.save_record(index, Space::Outcomes, key, None);
                store.put(Record { key, version: index, value: &replacement }, |_| {});
                return true;
            };
            let Some(range) = outcome.compute_splice(block.get_record().value, &mut replacement)
            else {
                return false;
            };
            undo.save_record(index, Space::Outcomes, key, Some(block.get_record()));
            block.splice_value(index, range, &replacement);
            true
        })
    }

    /// The pass of an image may have copied the row after the entry `index`, or not have reached it.
    /// So additions apply only to a row that is present and older.
    #[inline(always)]
    fn apply_additions(
        &mut self,
        access: &AccessRecord,
        hash: GroupHash,
        index: LogIndex,
        undo: &mut impl UndoSink,
    ) {
        self.max_version = self.max_version.max(index);
        let pass_start_version = self.pass_start_version.get();
        self.change_store(Space::Rows, access.key, |store| {
            let mut row = store.get_mut(access.key, hash)?;
            if row.get_record().version <= pass_start_version {
                row.set_mark();
            }
            let record = Some(row.get_record())
                .filter(|record| record.version < index || is_mutated("addition-applied-twice"))?;
            undo.save_record(index, Space::Rows, access.key, Some(record));
            let stored = StoredRow::decode(record.value).ok()?;
            let mut header_length = record.value.len() - stored.row.len();
            if stored.version.is_some() {
                let mut header = Vec::new();
                StoredRow { version: None, row: &[], ..stored }.encode(&mut header);
                row.splice_value(index, 0..header_length, &header);
                header_length = header.len();
            }
            // The terms of one update ascend, so each search continues at the previous field.
            let (mut previous_field, mut offset) = (None, header_length);
            for term in Term::iterate(access.body) {
                if term.delta == 0 {
                    continue;
                }
                if previous_field.replace(term.field) > Some(term.field) {
                    offset = header_length;
                }
                let value = row.get_record().value;
                let fields =
                    RowRef::from_trusted_bytes(&value[offset..]).skip_fields_before(term.field);
                offset = value.len() - fields.as_bytes().len();
                let mut sum = ShortBuffer::default();
                let range = fields.compute_addition(term.field, term.delta, &mut sum)?;
                row.splice_value(index, offset + range.start..offset + range.end, &sum);
            }
            if previous_field.is_none() {
                row.splice_value(index, 0..0, &[]);
            }
            Some(())
        });
    }

    #[inline(always)]
    fn write_record(
        &mut self,
        space: Space,
        key: Key,
        hash: GroupHash,
        mut value: Option<&[u8]>,
        version: LogIndex,
        undo: &mut impl UndoSink,
    ) {
        self.max_version = self.max_version.max(version);
        if space == Space::Rows
            && let Some(fingerprint) = Fingerprint::from_key(key)
        {
            // The write replaces the key's row in either form.
            let packed = value.and_then(|value| PackedKey::from_record(fingerprint, key, value));
            self.write_packed_key(fingerprint, packed, version, undo);
            if PackedKey::is_packed_key(key) {
                return;
            }
            value = value.filter(|_| packed.is_none());
        }
        if space == Space::Rows && value.is_some() {
            self.overdue_ranges.get_mut().exclude_key(&self.stores[get_store_index(space)], key);
        }
        let get_expiry_ms =
            |value| StoredRow::decode_expiry(value).filter(|_| space == Space::Rows);
        let mut old_expiry_ms = None;
        self.change_store(
            space,
            key,
            #[inline(always)]
            |store| {
                let on_change = |previous: Option<Record>| {
                    old_expiry_ms =
                        previous.and_then(|record| StoredRow::decode_expiry(record.value));
                    undo.save_record(version, space, key, previous);
                };
                match value {
                    Some(value) => {
                        store.put_with_hash(Record { key, version, value }, hash, on_change)
                    }
                    None => store.delete_with_hash(key, hash, on_change),
                }
            },
        );
        let new_expiry_ms = value.and_then(get_expiry_ms);
        if space == Space::Rows && old_expiry_ms != new_expiry_ms {
            let runs = &mut self.stores[get_store_index(Space::Expiry)];
            self.expiry_index.update_row(runs, key, old_expiry_ms, new_expiry_ms);
        }
    }

    #[inline(never)]
    fn write_packed_key(
        &mut self,
        fingerprint: Fingerprint,
        packed: Option<PackedKey>,
        index: LogIndex,
        undo: &mut impl UndoSink,
    ) {
        let previous = match packed {
            Some(packed) => self.keys.insert_key(packed),
            None => self.keys.remove_key(fingerprint),
        };
        let Some(changed) = packed.or(previous) else { return };
        undo.save_record(
            index,
            Space::Rows,
            changed.to_ref().to_record().key,
            previous.as_ref().map(|key| key.to_ref().to_record()),
        );
        if let Some(digest) = &mut self.digest {
            previous.inspect(|key| digest.add_unvisited_key(key.to_ref(), 1));
            packed.inspect(|key| digest.add_unvisited_key(key.to_ref(), -1));
        }
    }

    /// Lets `change` alter the record of `key`, without altering a digest in progress.
    #[inline(always)]
    fn change_store<T>(
        &mut self,
        space: Space,
        key: Key,
        change: impl FnOnce(&mut Store) -> T,
    ) -> T {
        let store = &mut self.stores[get_store_index(space)];
        if let Some(digest) = &mut self.digest {
            digest.add_unvisited_record(space, store, key, 1);
        }
        let result = change(store);
        if let Some(digest) = &mut self.digest {
            digest.add_unvisited_record(space, store, key, -1);
        }
        result
    }
}
