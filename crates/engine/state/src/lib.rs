//! The replicated state of a partition, and what the entries of its log and its images mean (R1).
//!
//! Replication treats the payload of an entry and the records of an image as opaque bytes. Undo,
//! promotion, images, checkpoints and backups all go through [`PartitionState`], so each of them carries
//! the intents, decisions and outcomes along with the rows.

mod access;
mod apply;
mod change_buffers;
mod compaction;
mod cursor;
mod digest;
mod expiry_index;
mod format_3;
mod image;
mod import;
mod intent;
mod key_table;
mod log_record;
mod outcome;
mod overdue_ranges;
mod pending;
mod spaces;
mod stores;
mod tag;
mod undo;
mod watched_rows;
mod writer;

use std::cell::RefCell;
use std::ops::Range;

use stampede_protocol::comparison::Digest;
use stampede_protocol::frame::FrameError;
use stampede_protocol::id::{LogIndex, TransactionId};
use stampede_protocol::idempotency::is_key_group;
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::time::CommitTimestamp;
use stampede_store::prefetch::{prefetch_prefix, prefetch_value};
use stampede_store::{Key, Record, Store};

pub use self::access::{AccessKind, AccessRecord, Term};
use self::apply::{Batch, apply_batch};
pub use self::change_buffers::{QUEUE_ID_SHIFT, encode_change_group};
pub use self::compaction::CompactionCursor;
use self::digest::DigestPass;
pub use self::expiry_index::{decode_expiry_key, encode_expiry_key};
pub use self::image::{ImageReader, select_table_records, write_image_changes};
use self::import::{apply_import, decode_import};
pub use self::intent::{BindingTable, Decision, Intent, IntentBody, IntentHeader, IntentList};
pub use self::key_table::{FailureTemplate, Fingerprint, KeyTable, PackedKey, PackedKeyRef};
pub use self::log_record::LogRecord;
pub use self::outcome::{
    Outcome, OutcomeRecord, OwnerMark, count_committed_ids, encode_block_group,
    encode_client_group, is_valid_block,
};
pub use self::overdue_ranges::OverdueRanges;
pub use self::pending::PendingTable;
use self::spaces::{STORE_SPACES, get_store_index};
use self::stores::{NoUndo, Stores};
use self::undo::UndoLog;
pub use self::watched_rows::{RecentAddition, ResolvedRow, WatchedRow, WatchedRows};
pub use self::writer::{EntryWriter, WriteObserver};

/// Everything that the log of a partition changes. On a primary it includes the uncommitted entries.
#[repr(C)]
pub struct PartitionState {
    undo: UndoLog,
    intents: PendingTable,
    decisions: PendingTable,
    stores: Stores,
}

impl PartitionState {
    /// Creates an empty state. `hash_seed` must be unpredictable.
    pub fn new(hash_seed: u64) -> Self {
        Self {
            undo: UndoLog::default(),
            intents: PendingTable::default(),
            decisions: PendingTable::default(),
            stores: Stores::new(hash_seed),
        }
    }

    /// Returns the records of `space`, which is neither that of intents nor that of decisions.
    #[inline(always)]
    pub fn get_store(&self, space: Space) -> &Store {
        self.stores.get_store(space)
    }

    /// Returns the rows of committed idempotency keys, which the store of rows lacks.
    #[inline]
    pub fn get_keys(&self) -> &KeyTable {
        &self.stores.keys
    }

    /// Returns the metadata record of the queued change `sequence`, which the store may lack.
    #[inline(always)]
    pub fn find_change(&self, sequence: u64) -> Option<Record<'_>> {
        self.stores.changes.find_record(sequence).or_else(|| self.find_stored_change(sequence))
    }

    #[inline(never)]
    fn find_stored_change(&self, sequence: u64) -> Option<Record<'_>> {
        self.get_store(Space::Metadata)
            .get(Key { group: &encode_change_group(sequence), sort_key: &[] })
    }

    /// Starts to load the queued changes `sequences`. Returns false if some may be in the store.
    pub fn prefetch_changes(&self, sequences: Range<u64>) -> bool {
        self.stores.changes.prefetch_records(sequences)
    }

    /// Starts to load what queuing a change writes: the headers, and with `has_headers` the room.
    #[inline]
    pub fn prefetch_change_buffers(&self, has_headers: bool) {
        if has_headers {
            self.stores.changes.prefetch_ends()
        } else {
            prefetch_value(&self.stores.changes)
        }
    }

    /// Starts to load the start of each queue of changes. It reads their headers.
    #[inline]
    pub fn prefetch_first_changes(&self) {
        self.stores.changes.prefetch_starts();
    }

    /// Returns the encoded [`Intent`]s.
    #[inline]
    pub fn get_intents(&self) -> &PendingTable {
        &self.intents
    }

    /// Returns the encoded [`Decision`]s.
    #[inline]
    pub fn get_decisions(&self) -> &PendingTable {
        &self.decisions
    }

    /// Returns at least the timestamp of every entry that the state includes.
    #[inline]
    pub fn get_max_timestamp(&self) -> CommitTimestamp {
        self.stores.max_timestamp
    }

    /// Returns the lowest vote of the intents that write. Each of them commits above its vote.
    pub fn find_lowest_vote(&self) -> Option<CommitTimestamp> {
        let payloads = self.intents.iterate().map(|(_, payload)| payload);
        let is_writing = |payload: &&[u8]| Intent::iterate_written_keys(payload).next().is_some();
        // Votes ascend with the log.
        Some(Intent::decode({ payloads }.find(is_writing)?)?.header.vote)
    }

    /// Returns the recorded outcome of `id`.
    pub fn get_outcome(&self, id: TransactionId) -> Outcome {
        outcome::find_outcome(self.get_block_runs(&encode_block_group(id)), id)
    }

    /// Returns whether `id` has `mark`.
    pub fn has_owner_mark(&self, id: TransactionId, mark: OwnerMark) -> bool {
        outcome::find_outcome(self.get_block_runs(&mark.encode_group(id)), id)
            != Outcome::Unrecorded
    }

    /// Returns whether an earlier id of the block of `id` has `mark`.
    pub fn has_earlier_owner_mark(&self, id: TransactionId, mark: OwnerMark) -> bool {
        outcome::has_earlier_outcome(self.get_block_runs(&mark.encode_group(id)), id)
    }

    fn get_block_runs(&self, group: &[u8]) -> &[u8] {
        let block = self.get_store(Space::Outcomes).get(Key { group, sort_key: &[] });
        block.map_or(&[], |block| block.value)
    }

    /// Iterates over the expiry times and the keys of the rows that expire, the earliest first.
    pub fn iterate_expiring_rows(&self) -> impl Iterator<Item = (u64, Key<'_>)> {
        self.iterate_expiring_rows_from(&[])
    }

    /// Like [`Self::iterate_expiring_rows`], from `start` on, which [`encode_expiry_key`] has returned.
    pub fn iterate_expiring_rows_from<'a>(
        &'a self,
        start: &'a [u8],
    ) -> impl Iterator<Item = (u64, Key<'a>)> {
        self.stores.expiry_index.iterate_rows(self.get_store(Space::Expiry), start)
    }

    /// Iterates over the first of [`Self::iterate_expiring_rows`], as far as they are in one buffer. It is
    /// empty only if no row expires.
    #[inline]
    pub fn iterate_first_expiring_rows(&self) -> impl Iterator<Item = (u64, Key<'_>)> {
        self.stores.expiry_index.iterate_first_rows()
    }

    /// Starts to load the first `byte_count` bytes of the expiry index.
    #[inline]
    pub fn prefetch_expiry_start(&self, byte_count: usize) {
        self.stores.expiry_index.prefetch_start(byte_count);
    }

    /// Starts to load the room for `byte_count` further bytes of the expiry index.
    #[inline]
    pub fn prefetch_expiry_end(&self, byte_count: usize) {
        self.stores.expiry_index.prefetch_end(byte_count);
    }

    /// Returns the ranges of rows that count as deleted, without the rows that were written since.
    #[inline]
    pub fn get_overdue_ranges(&self) -> &RefCell<OverdueRanges> {
        &self.stores.overdue_ranges
    }

    /// Returns the rows whose additions [`Self::apply_entries`] records.
    pub fn get_watched_rows(&self) -> &RefCell<WatchedRows> {
        &self.stores.watched_rows
    }

    /// Returns whether a row or a pending write has an expiry time.
    pub fn has_expiry_times(&self) -> bool {
        let intents = self.intents.iterate();
        let mut accesses =
            intents.flat_map(|(_, intent)| AccessRecord::iterate(Intent::decode_accesses(intent)));
        !self.stores.expiry_index.is_empty()
            || self.get_keys().get_key_count() > 0
            || accesses.any(|access| access.get_expiry_ms().is_some())
    }

    /// Returns the row of the idempotency key `key` in either form. A packed one overwrites `buffer`.
    pub fn find_key_row<'a>(&'a self, key: Key<'a>, buffer: &'a mut Vec<u8>) -> Option<Record<'a>> {
        let rows = self.get_store(Space::Rows);
        rows.get(key).or_else(|| self.get_keys().find_row(key, rows, buffer))
    }

    /// Returns whether any row is not an idempotency key. A status query alone adds such a key.
    pub fn has_user_rows(&self) -> bool {
        self.get_store(Space::Rows).iterate().any(|record| !is_key_group(record.key.group))
    }

    /// Returns the number of records in `space`.
    pub fn count_records(&self, space: Space) -> usize {
        match space {
            Space::Intents => self.intents.get_item_count(),
            Space::Decisions => self.decisions.get_item_count(),
            Space::Expiry => self.iterate_expiring_rows().count(),
            Space::Metadata => {
                self.get_store(space).get_record_count()
                    + self.stores.changes.iterate_records().count()
            }
            _ => self.get_store(space).get_record_count(),
        }
    }

    /// Iterates over the records of all spaces but the derived expiry index. An intent or a decision has no key.
    pub fn iterate_records(&self) -> impl Iterator<Item = VersionedMutation<'_>> {
        let items = [(Space::Intents, &self.intents), (Space::Decisions, &self.decisions)];
        let items = items.into_iter().flat_map(|(space, table)| {
            table.iterate().map(move |(version, value)| {
                (space, Record { key: Key::default(), version, value })
            })
        });
        let records = STORE_SPACES
            .into_iter()
            .filter(|&space| space != Space::Expiry)
            .flat_map(|space| self.get_store(space).iterate().map(move |record| (space, record)));
        let keys = self.get_keys().iterate_after(None).map(|key| (Space::Rows, key.to_record()));
        let changes = self.stores.changes.iterate_records().map(|record| (Space::Metadata, record));
        items
            .chain(keys)
            .chain(records)
            .chain(changes)
            .map(|(space, record)| to_versioned_mutation(space, record))
    }

    /// Returns the memory that the state occupies.
    pub fn get_byte_count(&self) -> u64 {
        let store_bytes: usize = self.stores.stores.iter().map(Store::get_byte_count).sum();
        (store_bytes
            + self.get_keys().get_byte_count()
            + self.stores.expiry_index.get_byte_count()
            + self.intents.get_byte_count()
            + self.stores.changes.get_byte_count()
            + self.decisions.get_byte_count()) as u64
    }

    /// Applies consecutive committed entries, each given by its index and its payload.
    pub fn apply_entries<'a>(&mut self, entries: impl Iterator<Item = (LogIndex, &'a [u8])>) {
        let result = apply_batch(self, |batch| {
            for (index, mut payload) in entries {
                if let Some(records) = decode_import(payload) {
                    add_image_records(batch, VersionedMutation::iterate(records))?;
                    continue;
                }
                while !payload.is_empty() {
                    batch.add_record(LogRecord::read(&mut payload)?, index)?;
                }
            }
            Some(())
        });
        result.expect("a primary logs valid records, which refer only to pending items");
    }

    /// Applies the next records of an image.
    pub fn apply_image_records(&mut self, records: &[u8]) -> Result<(), FrameError> {
        self.apply_records(VersionedMutation::iterate(records))
    }

    /// Applies `records` of an image, up to the first error.
    pub fn apply_records<'a>(
        &mut self,
        records: impl IntoIterator<Item = Result<VersionedMutation<'a>, FrameError>>,
    ) -> Result<(), FrameError> {
        let result = apply_batch(self, |batch| add_image_records(batch, records));
        result.ok_or(FrameError::Malformed(postcard::Error::DeserializeBadEncoding))
    }

    /// Writes one record of a store, outside the log.
    pub fn apply_record(&mut self, record: VersionedMutation<'_>) {
        self.stores.apply_unlogged_record(record);
    }

    /// Applies the encoded `accesses` of a committed intent outside the log, also to rows that already
    /// have `version`.
    pub fn settle_accesses(&mut self, accesses: &[u8], version: LogIndex) {
        for access in AccessRecord::iterate(accesses) {
            let hash = self.stores.hash_group(access.key.group);
            let rows = &mut self.stores.stores[get_store_index(Space::Rows)];
            if let Some(mut row) =
                rows.get_mut(access.key, hash).filter(|_| access.kind == AccessKind::Add)
            {
                row.splice_value(0, 0..0, &[]);
            }
            self.stores.apply_access(&access, hash, version, &mut NoUndo);
        }
    }

    /// Removes all intents and decisions. Returns the intents.
    pub fn take_intents(&mut self) -> PendingTable {
        self.decisions = PendingTable::default();
        std::mem::take(&mut self.intents)
    }

    /// Applies the entry `index`, which a new primary has inherited and may have to undo.
    pub fn apply_uncommitted(&mut self, index: LogIndex, mut payload: &[u8]) {
        if let Some(records) = decode_import(payload) {
            return apply_import(self, records, index);
        }
        while !payload.is_empty() {
            let record = LogRecord::read(&mut payload).expect("a primary logs valid records");
            writer::apply_inherited_record(self, record, index);
        }
    }

    /// Frees what only served to undo the entries up to `commit_index`. Later writes reuse that memory
    /// anyway, so this is for a partition that has become idle.
    pub fn release_memory(&mut self, commit_index: LogIndex) {
        self.undo.release_memory(commit_index);
        self.intents.release_memory(commit_index);
        self.decisions.release_memory(commit_index);
    }

    /// Undoes the entries after `commit_index`. Returns whether any of them changed the state.
    pub fn undo_entries(&mut self, commit_index: LogIndex) -> bool {
        self.stores.overdue_ranges.take();
        // The writes of a primary are not recorded.
        self.stores.watched_rows.take();
        let undo = std::mem::take(&mut self.undo);
        undo.iterate_reverts(commit_index).for_each(|revert| self.apply_record(revert));
        (undo.get_last_index() > commit_index)
            | self.intents.undo_entries(commit_index)
            | self.decisions.undo_entries(commit_index)
    }

    /// Returns the last applied entry after `commit_index` that wrote to a store.
    pub fn find_last_write(&self, commit_index: LogIndex) -> Option<LogIndex> {
        Some(self.undo.get_last_index()).filter(|&index| index > commit_index)
    }

    /// Returns the stores that hold records, so that the caller can free them over many turns.
    pub fn into_stores(self) -> impl Iterator<Item = Store> {
        self.stores.stores.into_iter().filter(|store| !store.is_empty())
    }

    /// Starts to load the headers of all that ordinary transactions write.
    #[inline]
    pub fn prefetch_stores(&self) {
        let store_bytes = (get_store_index(Space::Replies) + 1) * size_of::<Store>();
        prefetch_prefix(self, std::mem::offset_of!(Self, stores.stores) + store_bytes);
    }

    /// Starts to load the header of the rows, which is all that a read needs.
    #[inline]
    pub fn prefetch_rows(&self) {
        prefetch_value(self.get_store(Space::Rows));
    }

    /// Starts to load the room for before-images of `byte_count` bytes.
    #[inline]
    pub fn prefetch_undo(&self, byte_count: usize) {
        self.undo.prefetch_start(byte_count);
    }

    /// Starts the digest of the present state, in place of any that is in progress.
    pub fn start_digest(&mut self) {
        self.stores.digest = Some(Box::new(DigestPass::new(&self.intents, &self.decisions)));
    }

    /// Gives up the digest in progress, if any.
    pub fn cancel_digest(&mut self) {
        self.stores.digest = None;
    }

    /// Hashes records and subtracts their size from `byte_budget`, until it is zero. Returns the
    /// digest once it is complete.
    pub fn advance_digest(&mut self, byte_budget: &mut usize) -> Option<Digest> {
        let mut pass = self.stores.digest.take()?;
        let digest = pass.hash_records(&self.stores, byte_budget);
        self.stores.digest = digest.is_none().then_some(pass);
        digest
    }
}

#[inline(never)]
fn add_image_records<'a>(
    batch: &mut Batch<'_, 'a>,
    records: impl IntoIterator<Item = Result<VersionedMutation<'a>, FrameError>>,
) -> Option<()> {
    for record in records {
        let VersionedMutation { version, mutation } = record.ok()?;
        batch.add_record(LogRecord::from_image(mutation)?, version)?;
    }
    Some(())
}

fn to_versioned_mutation(space: Space, record: Record<'_>) -> VersionedMutation<'_> {
    let Record { key: Key { group, sort_key }, version, value } = record;
    VersionedMutation { version, mutation: Mutation { space, group, sort_key, value: Some(value) } }
}
