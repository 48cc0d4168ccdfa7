//! Applies committed records in batches: the entries of a follower, and the parts of an image.
//!
//! The cache misses of a batch overlap, and an intent or a decision that ends within it is never copied.

use arrayvec::ArrayVec;
use smallvec::SmallVec;
use stampede_protocol::feed::CHANGE_GROUP_PREFIX;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::time::CommitTimestamp;
use stampede_store::{GroupHash, Key, PrefetchPath};

use crate::PartitionState;
use crate::access::{AccessKind, AccessRecord};
use crate::format_3::apply_keyed_item;
use crate::intent::Intent;
use crate::key_table::{Fingerprint, KeyTable};
use crate::log_record::LogRecord;
use crate::pending::PendingTable;
use crate::spaces::get_store_index;
use crate::stores::{NoUndo, Stores};

/// The number of writes whose cache misses overlap.
const GROUP_LENGTH: usize = 64;
/// How much a typical batch removes from the start of the expiry index, and adds to its end.
const EXPIRY_INDEX_BYTES: usize = 256;

/// A record that changes a store.
struct Write<'a> {
    record: LogRecord<'a>,
    index: LogIndex,
    hash: GroupHash,
    store_index: u8,
    /// Whether the record has a sort key.
    is_ordered: bool,
}

/// The index of an intent or a decision, and its payload unless the batch has removed it again.
type AddedItem<'a> = (LogIndex, Option<&'a [u8]>);

/// What a batch does to the intents or to the decisions. The table stays unchanged until the batch
/// ends, so that queued writes can borrow from it.
#[derive(Default)]
struct TableChanges<'a> {
    /// The items that the batch has added, by index.
    added: SmallVec<[AddedItem<'a>; 32]>,
    /// The indexes of the earlier items that it has removed.
    removed: SmallVec<[LogIndex; 32]>,
    /// The changes of format 3.
    keyed: Vec<(LogIndex, Mutation<'a>)>,
}

impl<'a> TableChanges<'a> {
    /// Removes the item `index`. Returns its payload if the batch has added it.
    #[inline(always)]
    fn remove_item(&mut self, index: LogIndex) -> Option<&'a [u8]> {
        let position = self.added.binary_search_by_key(&index, |&(other, _)| other);
        let payload = position.ok().and_then(|position| self.added[position].1.take());
        if payload.is_none() {
            self.removed.push(index);
        }
        payload
    }

    #[inline]
    fn update_table(&self, table: &mut PendingTable) -> Option<()> {
        for &(index, mutation) in &self.keyed {
            apply_keyed_item(table, mutation, index)?;
        }
        for &index in &self.removed {
            table.resolve_item(index, index)?;
        }
        table.reclaim_items(LogIndex::MAX - 1);
        for &(index, payload) in &self.added {
            payload.inspect(|payload| table.insert_item(index, payload));
        }
        Some(())
    }
}

/// Applies the records that `add_records` passes to a [`Batch`]. Returns `None` if that function
/// does, or if a record refers to an intent or a decision that `state` lacks.
#[inline(always)]
pub(crate) fn apply_batch<'a>(
    state: &mut PartitionState,
    add_records: impl FnOnce(&mut Batch<'_, 'a>) -> Option<()>,
) -> Option<()> {
    state.intents.prefetch_items();
    state.decisions.prefetch_items();
    state.stores.changes.prefetch_ends();
    state.prefetch_expiry_start(EXPIRY_INDEX_BYTES);
    state.prefetch_expiry_end(EXPIRY_INDEX_BYTES);
    let (mut intents, mut decisions) = (TableChanges::default(), TableChanges::default());
    let mut batch = Batch {
        stores: &mut state.stores,
        earlier_intents: &state.intents,
        writes: ArrayVec::new(),
        has_change_mutation: false,
        timestamp: CommitTimestamp::ZERO,
        intents: &mut intents,
        decisions: &mut decisions,
    };
    add_records(&mut batch)?;
    batch.apply_writes();
    drop(batch);
    intents.update_table(&mut state.intents)?;
    let watched_rows = state.stores.watched_rows.get_mut();
    if !watched_rows.is_empty() {
        watched_rows.trim_additions(
            state.intents.iterate().next().map_or(LogIndex::MAX, |(index, _)| index),
        );
    }
    decisions.update_table(&mut state.decisions)
}

/// Records that are applied together, in their order.
pub(crate) struct Batch<'a, 'input> {
    stores: &'a mut Stores,
    earlier_intents: &'a PendingTable,
    writes: ArrayVec<Write<'a>, GROUP_LENGTH>,
    /// Whether one of `writes` may put or delete a queued change.
    has_change_mutation: bool,
    /// That of the changes that follow.
    timestamp: CommitTimestamp,
    intents: &'a mut TableChanges<'input>,
    decisions: &'a mut TableChanges<'input>,
}

impl<'a, 'input> Batch<'a, 'input> {
    /// Adds `record` of the entry `index`. Returns `None` if it refers to no pending item.
    #[inline(always)]
    pub fn add_record(&mut self, record: LogRecord<'input>, index: LogIndex) -> Option<()> {
        match record {
            LogRecord::Mutation(mutation) => match mutation.space {
                Space::Intents => self.intents.keyed.push((index, mutation)),
                Space::Decisions => self.decisions.keyed.push((index, mutation)),
                space => {
                    self.has_change_mutation |= mutation.group.starts_with(CHANGE_GROUP_PREFIX);
                    self.add_write(record, index, space, mutation.group, mutation.sort_key)
                }
            },
            LogRecord::Access(access) => self.add_access(access, index),
            LogRecord::Timestamp(timestamp) => {
                self.timestamp = timestamp;
                self.stores.apply_timestamp(timestamp);
            }
            LogRecord::Outcome(outcome) => {
                self.add_write(record, index, Space::Outcomes, outcome.group, &[])
            }
            LogRecord::Change(..) | LogRecord::Trim(..) => self.add_queue_record(record, index),
            LogRecord::Intent(payload) => self.intents.added.push((index, Some(payload))),
            LogRecord::Decision(payload) => self.decisions.added.push((index, Some(payload))),
            LogRecord::Commit(distance) => {
                let intent_index = index.checked_sub(distance)?;
                let intent = self.intents.remove_item(intent_index);
                let intent = intent.or_else(|| self.earlier_intents.get_payload(intent_index))?;
                for access in AccessRecord::iterate(Intent::decode_accesses(intent)) {
                    self.add_access(access, index);
                }
            }
            LogRecord::Abort(distance) => {
                _ = self.intents.remove_item(index.checked_sub(distance)?)
            }
            LogRecord::Completion(distance) => {
                _ = self.decisions.remove_item(index.checked_sub(distance)?)
            }
        }
        Some(())
    }

    /// A queued write may concern the same changes, so it goes first.
    #[inline]
    fn add_queue_record(&mut self, record: LogRecord, index: LogIndex) {
        if std::mem::take(&mut self.has_change_mutation) {
            self.apply_writes();
        }
        match record {
            LogRecord::Change(sequence, value) => {
                self.stores.apply_change(sequence, value, index, &mut NoUndo)
            }
            LogRecord::Trim(sequence, count) => {
                self.stores.apply_trim(sequence, count, index, &mut NoUndo)
            }
            _ => unreachable!("{record:?} is no record of a queue"),
        }
    }

    #[inline(always)]
    fn add_access(&mut self, access: AccessRecord<'a>, index: LogIndex) {
        if access.kind.is_write() {
            let watched_rows = self.stores.watched_rows.get_mut();
            if !watched_rows.is_empty() {
                watched_rows.record_write(&access, index, self.timestamp);
            }
            self.add_write(
                LogRecord::Access(access),
                index,
                Space::Rows,
                access.key.group,
                access.key.sort_key,
            );
        }
    }

    #[inline(always)]
    fn add_write(
        &mut self,
        record: LogRecord<'a>,
        index: LogIndex,
        space: Space,
        group: &[u8],
        sort_key: &[u8],
    ) {
        if self.writes.is_full() {
            self.apply_writes();
        }
        let hash = self.stores.hash_group(group);
        self.stores.get_store(space).prefetch_directory(hash);
        let store_index = get_store_index(space) as u8;
        self.writes.push(Write {
            record,
            index,
            hash,
            store_index,
            is_ordered: !sort_key.is_empty(),
        });
    }

    #[inline(never)]
    fn apply_writes(&mut self) {
        self.prefetch_writes();
        let stores = &mut *self.stores;
        for &Write { ref record, index, hash, .. } in &self.writes {
            match record {
                LogRecord::Access(access) => stores.apply_access(access, hash, index, &mut NoUndo),
                LogRecord::Outcome(outcome) => {
                    _ = stores.apply_outcome(outcome, hash, index, &mut NoUndo)
                }
                LogRecord::Mutation(mutation) => {
                    stores.apply_mutation(*mutation, index, &mut NoUndo)
                }
                _ => unreachable!("only records that change a store are queued"),
            }
        }
        self.writes.clear();
    }

    /// Makes one pass over the writes for each level of pointers.
    #[inline(always)]
    fn prefetch_writes(&mut self) {
        let get_store = |write: &Write| &self.stores.stores[usize::from(write.store_index)];
        self.writes.iter().for_each(|write| get_store(write).prefetch_bucket(write.hash));
        let mut ordered = ArrayVec::<_, GROUP_LENGTH>::new();
        let mut fingerprints = ArrayVec::<_, GROUP_LENGTH>::new();
        for write in &self.writes {
            match write.record {
                LogRecord::Access(AccessRecord { key: Key { group, sort_key }, .. })
                | LogRecord::Mutation(Mutation { space: Space::Rows, group, sort_key, .. })
                    if let Some(fingerprint) = Fingerprint::from_key(Key { group, sort_key }) =>
                {
                    fingerprints.push(fingerprint);
                    continue;
                }
                LogRecord::Access(access)
                    if access.kind != AccessKind::Put && !write.is_ordered =>
                {
                    get_store(write).prefetch_record_start(write.hash);
                }
                _ => get_store(write).prefetch_record(write.hash),
            }
            if write.is_ordered {
                let path = match write.record {
                    LogRecord::Access(AccessRecord { kind, key, .. }) => {
                        PrefetchPath::new(key.sort_key, kind == AccessKind::Put)
                    }
                    _ => PrefetchPath::End,
                };
                ordered.push((get_store(write), write.hash, path));
            }
        }
        for step in 0..KeyTable::PREFETCH_STEP_COUNT {
            for &fingerprint in &fingerprints {
                self.stores.keys.prefetch_insert(fingerprint, step);
            }
        }
        let mut step = 0;
        while !ordered.is_empty() {
            ordered.retain(|(store, hash, path)| store.prefetch_path(*hash, *path, step));
            step += 1;
        }
    }
}
