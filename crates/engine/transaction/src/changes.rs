//! Logs writes to rows, with their timestamps and expiry times, and records them for reads and feeds.

use stampede_mutation::is_mutated;
use stampede_partition::execution::{Access, Execution};
use stampede_partition::feed::{RecordBuilder, locate_commit, select_data_loss_index};
use stampede_partition::history::{CommitStamp, Effect, RowChange, RowHistory};
use stampede_protocol::id::{LogIndex, TransactionId};
use stampede_protocol::idempotency::is_key_group;
use stampede_protocol::transaction::StoredRow;
use stampede_state::{AccessKind, AccessRecord, EntryWriter, Fingerprint, Intent, PackedKey};
use stampede_store::Key;

use crate::admission::charge_key_reserve;
use crate::context::Context;
use crate::keys::PackedFailure;
use crate::{PartitionService, expiry, feeds};

/// Adds the timestamp of `stamp` and the writes of `execution` to the open entry. An intent passes its
/// index as `intent_index`.
#[inline]
pub(crate) fn write_changes(
    context: &mut Context,
    execution: &Execution,
    intent_index: Option<LogIndex>,
    id: Option<TransactionId>,
    stamp: CommitStamp,
) {
    let failure = PackedFailure::from_execution(context, execution);
    let (mut entry, mut recorder) = open_changes(context, stamp, id, intent_index);
    match failure {
        Some(failure) => failure.write_records(&mut entry),
        None => write_execution(&mut entry, &mut recorder, execution, intent_index),
    }
    feeds::write_records(context);
    watch_expiring_rows(context, execution);
    charge_key_reserve(context, execution);
}

#[inline(always)]
fn write_execution(
    entry: &mut EntryWriter,
    recorder: &mut ChangeRecorder,
    execution: &Execution,
    intent_index: Option<LogIndex>,
) {
    let iterate_writes = || execution.get_accesses().iter().filter(|access| access.is_write());
    let mut packed_key = None;
    let write_accesses = |output: &mut _| {
        for access in iterate_writes() {
            // The packed record spares each follower the key's fingerprint and a lookup among the rows.
            match pack_new_key(access) {
                Some(key) if packed_key.is_none() => packed_key = Some(key),
                _ => access.write_record(output, intent_index),
            }
        }
    };
    let mut large_additions = iterate_writes().filter(|access| access.is_addition_logged_as_put());
    let mut large_addition =
        if execution.has_large_update() { large_additions.next() } else { None };
    entry.write_accesses(write_accesses, |record, hash, previous| {
        let (mut change, terms) = (RowChange::new(record, hash, previous), &mut Vec::new());
        if let Some(access) = large_addition.filter(|access| access.key == record.key) {
            access.get_escrow_fields().iter().for_each(|claim| claim.term.write(terms));
            (change.effect, large_addition) = (Effect::Add(terms), large_additions.next());
        }
        recorder.record_change(&change);
    });
    packed_key.inspect(|&key| entry.write_packed_key(key));
}

/// Returns the packed form of the idempotency key that `access` inserts.
#[inline]
fn pack_new_key(access: &Access) -> Option<PackedKey> {
    if access.stored_length > 0 {
        return None;
    }
    let (expiry_ms, row) = (access.get_expiry_ms(), access.get_staged_row().as_bytes());
    PackedKey::from_row(
        Fingerprint::from_key(access.key)?,
        StoredRow { expiry_ms, row, ..StoredRow::default() },
    )
}

/// Adds the timestamp of `stamp` and the records that `write_records` appends to the open entry. They are the
/// writes of the intent `intent_index`.
#[inline]
pub(crate) fn write_staged_changes(
    context: &mut Context,
    intent_index: LogIndex,
    stamp: CommitStamp,
    write_records: impl FnOnce(&mut Vec<u8>),
) {
    let id = find_transaction_id(context, intent_index);
    let (mut entry, mut recorder) = open_changes(context, stamp, id, Some(intent_index));
    entry.write_accesses(write_records, |record, hash, previous| {
        recorder.record_change(&RowChange::new(record, hash, previous));
    });
    feeds::write_records(context);
}

/// Returns the id in the intent `intent_index`, if the partition has a feed.
#[inline(always)]
fn find_transaction_id(context: &Context, intent_index: LogIndex) -> Option<TransactionId> {
    let intents =
        context.service.feeds.is_some().then(|| context.primary.get_state().get_intents())?;
    Intent::decode_transaction_id(intents.get_payload(intent_index)?)
}

/// Adds the timestamp of `stamp` and the commit of the intent `intent_index` to the open entry. Returns the
/// earliest expiry time of its rows.
#[inline]
pub(crate) fn write_intent_changes(
    context: &mut Context,
    intent_index: LogIndex,
    stamp: CommitStamp,
) -> Option<u64> {
    let id = find_transaction_id(context, intent_index);
    let (mut entry, mut recorder) = open_changes(context, stamp, id, Some(intent_index));
    let expiry_ms = entry.commit_intent(intent_index, |record, hash, previous| {
        recorder.record_change(&RowChange::new(record, hash, previous));
    });
    feeds::write_records(context);
    expiry_ms
}

/// Adds the deletion of the overdue row `key` to the open entry, with a timestamp of its own. The `updates`
/// of its `on_expire` share that timestamp.
pub(crate) fn write_expiry(context: &mut Context, key: Key, updates: Option<&Execution>) {
    let (mut stamp, deletion) =
        (context.issue_stamp(), AccessRecord { kind: AccessKind::Delete, key, body: &[] });
    if is_mutated("expiry-without-timestamp") {
        stamp.timestamp = Default::default();
    }
    let (mut entry, mut recorder) = open_changes(context, stamp, None, None);
    entry.write_accesses(
        |output| deletion.write(output),
        |_, hash, previous| {
            recorder.record_change(&RowChange { key, hash, effect: Effect::Expire, previous });
        },
    );
    if let Some(updates) = updates {
        write_execution(&mut entry, &mut recorder, updates, None);
    }
    feeds::write_records(context);
}

/// Passes the writes of one transaction or expiry to the row history and the feeds (R26).
struct ChangeRecorder<'a> {
    history: &'a mut RowHistory,
    service: &'a mut PartitionService,
    builder: &'a mut RecordBuilder,
    stamp: CommitStamp,
    index: LogIndex,
}

impl ChangeRecorder<'_> {
    #[inline(never)]
    fn record_change(&mut self, change: &RowChange) {
        if !is_key_group(change.key.group) {
            self.history.record_change(self.service.partition, self.stamp, change);
            self.service.feeds.queue_change(self.builder, change, self.index);
        }
    }
}

/// Adds the timestamp of `stamp` to the open entry. [`feeds::write_records`] must follow the writes.
#[inline(always)]
fn open_changes<'a>(
    context: &'a mut Context,
    stamp: CommitStamp,
    id: Option<TransactionId>,
    intent_index: Option<LogIndex>,
) -> (EntryWriter<'a>, ChangeRecorder<'a>) {
    let Context { primary, service, history, record_builder: builder, .. } = context;
    let index = primary.get_next_index();
    if service.feeds.is_some() {
        let data_loss_index = select_data_loss_index(
            primary.get_state(),
            service.feeds.data_loss_index,
            intent_index,
        );
        builder.start_transaction(locate_commit(data_loss_index, stamp, index), id);
    }
    let mut entry = primary.open_entry();
    entry.write_timestamp(stamp.timestamp);
    (entry, ChangeRecorder { history, service, builder, stamp, index })
}

/// Notes the expiry times of the rows that `execution` stages, which the open entry logs.
#[inline]
pub(crate) fn watch_expiring_rows(context: &mut Context, execution: &Execution) {
    for access in execution.get_accesses() {
        if let Some(expiry_ms) = access.get_expiry_ms() {
            expiry::record_expiring_row(context, access.key, access.get_staged_row(), expiry_ms);
        }
    }
}
