//! The state of one partition at a backup's cut, outside any server.
//!
//! A cut is a timestamp, and the partition's own log settles each intent (R32). In backups of formats 1
//! to 3 it is a marker, and the decisions of all partitions do (R9). Restore and export use the settled state.

mod cut;
mod excerpt;
mod tail;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::execution::{Access, Execution, Source};
use crate::feed::{
    Feeds, RecordBuilder, is_valid_feed_record, locate_commit, select_data_loss_index,
};
use crate::history::{CommitStamp, RowChange};
use crate::metadata::{
    AWAITED_RESTORE_GROUP, AWAITING_RESTORE_GROUP, CLOCK_GROUP, KEY_FLOOR_GROUP, KeyFloor,
    LOG_READERS_GROUP, ROLE_GROUP, ReaderName, SKIP_CLOCK_GROUP, is_valid_outcome_record, to_key,
};
use crate::scan::{ScanOrders, compute_ttl_ms};
use stampede_mutation::is_mutated;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::commit::AttemptId;
use stampede_protocol::error::Error;
use stampede_protocol::feed::FeedStatus;
use stampede_protocol::frame::{FrameError, decode};
use stampede_protocol::id::{LogIndex, PartitionId, TransactionId};
use stampede_protocol::idempotency::{
    DEFAULT_KEY_RETENTION, MAX_SERVER_KEY_RETENTION, is_key_group,
};
use stampede_protocol::limits::{MAX_KEY_BYTES, MAX_TABLE_NAME_BYTES};
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::operation::{
    iterate_operations, split_group, validate_logged_operations, validate_row,
    validate_stored_on_expire,
};
use stampede_protocol::placeholder::Bindings;
use stampede_protocol::standby::{Role, SOURCE_ADDRESSES_GROUP};
use stampede_protocol::table_scan::SCAN_ORDERS_GROUP;
use stampede_protocol::time::CommitTimestamp;
use stampede_protocol::transaction::StoredRow;
use stampede_replication::get_data_loss_index;
use stampede_state::{
    AccessKind, AccessRecord, Decision, Intent, IntentBody, IntentHeader, LogRecord, PackedKey,
    PartitionState, decode_expiry_key, write_image_changes,
};
use stampede_store::{Key, Record};

use self::cut::LateCommit;
pub use self::cut::find_cut_offset;
use self::tail::Tail;

/// Leaves the clock room to advance without overflow.
const MAX_CLOCK_MS: u64 = 1 << 52;

/// An intent that a decision lists.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommittedIntent {
    participant: PartitionId,
    index: LogIndex,
    home: PartitionId,
    attempt: AttemptId,
    timestamp: CommitTimestamp,
    bindings: Vec<u8>,
}

/// The records of a snapshot are not those of a partition.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    /// A record does not decode.
    #[error(transparent)]
    Malformed(#[from] FrameError),
    /// A record in this key space does not have the form of its space.
    #[error("a record in the key space {0:?} is invalid")]
    Invalid(Space),
    /// The operations of a committed intent fail.
    #[error("a committed intent does not apply: {0}")]
    Intent(#[from] Error),
}

/// A row that has not expired.
#[derive(Clone, Copy, Debug)]
pub struct SnapshotRow<'a> {
    /// The table and partition key as the group, and the sort key.
    pub key: Key<'a>,
    /// The encoded row.
    pub row: &'a [u8],
    /// The remaining lifetime, if the row expires.
    pub ttl_ms: Option<u64>,
    /// The encoded updates that the expiry applies.
    pub on_expire: &'a [u8],
}

/// Returns whether `mutation`, from an untrusted source, can be a record of a settled snapshot.
/// A primary relies on the form of its records, so a restore admits no others.
pub fn is_settled_record(mutation: Mutation) -> bool {
    let Mutation { space, group, sort_key, value } = mutation;
    let Some(value) = value else { return true };
    let is_valid_row = |stored: StoredRow| {
        validate_row(stored.row).and(validate_stored_on_expire(stored.on_expire)).is_ok()
    };
    let is_valid_key = |group, sort_key: &[u8]| {
        split_group(group).is_some_and(|(table, key)| {
            table.len() <= MAX_TABLE_NAME_BYTES && key.len().max(sort_key.len()) <= MAX_KEY_BYTES
        })
    };
    match space {
        Space::Rows if PackedKey::decode(Key { group, sort_key }, value).is_some() => true,
        Space::Rows => {
            is_valid_key(group, sort_key) && StoredRow::decode(value).is_ok_and(is_valid_row)
        }
        Space::Intents => false,
        Space::Decisions => matches!(
            LogRecord::from_image(mutation),
            Some(LogRecord::Timestamp(timestamp)) if timestamp <= CommitTimestamp::MAX
        ),
        // Each copy derives the expiry index, and ignores these records.
        Space::Expiry => decode_expiry_key(sort_key).is_some(),
        Space::Metadata if group == AWAITING_RESTORE_GROUP => decode::<bool>(value).is_ok(),
        Space::Metadata if group == AWAITED_RESTORE_GROUP => decode::<Option<u64>>(value).is_ok(),
        Space::Metadata if group == LOG_READERS_GROUP => decode::<Vec<ReaderName>>(value).is_ok(),
        Space::Metadata if group == ROLE_GROUP => decode::<Role>(value).is_ok(),
        Space::Metadata if group == SCAN_ORDERS_GROUP => decode::<ScanOrders>(value).is_ok(),
        Space::Metadata if group == SKIP_CLOCK_GROUP => decode::<u64>(value).is_ok(),
        Space::Metadata if group == CLOCK_GROUP => {
            decode(value).is_ok_and(|clock_ms: u64| clock_ms <= MAX_CLOCK_MS)
        }
        Space::Metadata if !is_valid_feed_record(Key { group, sort_key }, value) => false,
        _ => is_valid_outcome_record(space, group, value),
    }
}

/// Returns the lowest cluster version at which a server may store the image record `mutation` (R37).
pub fn get_min_cluster_version(mutation: Mutation) -> ClusterVersion {
    let Mutation { group, sort_key, value, .. } = mutation;
    match value.and_then(|value| PackedKey::decode(Key { group, sort_key }, value)) {
        Some(key) if key.to_ref().get_template_id().is_some() => ClusterVersion::THIRD,
        _ => ClusterVersion::SECOND,
    }
}

/// The replicated state of one partition.
pub struct Snapshot {
    partition: PartitionId,
    /// The index of the first entry that the state lacks, or of the marker.
    settled_version: LogIndex,
    state: PartitionState,
    tail: Tail,
    /// The commits at or below the cut that follow an entry above it, by the index of their intent. It is
    /// `None` before that entry.
    late_commits: Option<BTreeMap<LogIndex, LateCommit>>,
    /// The group and sort key of each row that an intent without a decision writes.
    prepared_keys: BTreeSet<[Vec<u8>; 2]>,
    /// The image record of a timestamp that no commit in the snapshot exceeds, once it is settled.
    timestamp_record: Vec<u8>,
}

impl Snapshot {
    /// Creates an empty snapshot of a log whose entries are below `cut_index`. In formats 1 to 3 that is
    /// the index of the marker, which writes no row, so settled intents can use it as their version.
    pub fn new(partition: PartitionId, cut_index: LogIndex, hash_seed: u64) -> Self {
        Self {
            partition,
            settled_version: cut_index,
            state: PartitionState::new(hash_seed),
            tail: Tail::new(cut_index),
            late_commits: None,
            prepared_keys: BTreeSet::new(),
            timestamp_record: Vec::new(),
        }
    }

    /// Applies the next record of the partition's image stream.
    pub fn apply_record(&mut self, record: VersionedMutation) -> Result<(), SnapshotError> {
        decode_log_record(record.mutation)?;
        Ok(self.state.apply_records([Ok(record)])?)
    }

    /// Takes the next record after the marker of a backup of format 3.
    pub fn apply_tail_record(&mut self, record: VersionedMutation) {
        self.tail.apply_record(record);
    }

    /// Returns the intents that the partition has committed as a home.
    pub fn list_committed_intents(&self) -> Result<Vec<CommittedIntent>, SnapshotError> {
        let (home, mut committed) = (self.partition, Vec::new());
        for (_, payload) in self.state.get_decisions().iterate() {
            let Decision { attempt, timestamp, intents, bindings, .. } =
                Decision::decode(payload).ok_or(SnapshotError::Invalid(Space::Decisions))?;
            for (participant, index) in intents {
                let bindings = bindings.get_bindings(participant).to_vec();
                committed.push(CommittedIntent {
                    participant,
                    index,
                    home,
                    attempt,
                    timestamp,
                    bindings,
                });
            }
        }
        Ok(committed)
    }

    /// Applies the late commits, and the intents that are in `committed`, which holds those of all homes at a
    /// marker. Then drops every intent and decision.
    /// Unless `tables` is empty, only their rows are complete afterward.
    pub fn settle_intents(
        &mut self,
        committed: &BTreeSet<CommittedIntent>,
        tables: &[String],
    ) -> Result<(), SnapshotError> {
        self.settle_with_feeds(committed, tables, Feeds::load(&self.state, 0), None)
    }

    /// An excerpt passes the `whole_state` that it stems from.
    fn settle_with_feeds(
        &mut self,
        committed: &BTreeSet<CommittedIntent>,
        tables: &[String],
        mut feeds: Option<Box<Feeds>>,
        whole_state: Option<&PartitionState>,
    ) -> Result<(), SnapshotError> {
        let (clock_ms, intents) = (self.read_clock_ms()?, self.state.take_intents());
        let (mut max_timestamp, mut discarded) = (self.state.get_max_timestamp(), Vec::new());
        for (index, payload) in intents.iterate() {
            let Intent { header: IntentHeader { home, attempt, vote, .. }, body } =
                Intent::decode(payload).ok_or(SnapshotError::Invalid(Space::Intents))?;
            let [first, last] =
                [0, u64::MAX].map(CommitTimestamp).map(|timestamp| CommittedIntent {
                    participant: self.partition,
                    index,
                    home,
                    attempt,
                    timestamp,
                    bindings: Vec::new(),
                });
            let id = Intent::decode_transaction_id(payload);
            if let Some(commit) =
                self.late_commits.as_mut().and_then(|commits| commits.remove(&index))
            {
                max_timestamp = max_timestamp.max(commit.timestamp);
                let stamp = CommitStamp { timestamp: commit.timestamp, home, vote };
                let accesses =
                    self.compute_late_accesses(body, index, tables, commit, whole_state)?;
                self.apply_intent(&accesses, index, stamp, id, feeds.as_deref_mut(), whole_state);
            } else if let Some(&CommittedIntent { timestamp, ref bindings, .. }) =
                committed.range(first..=last).next()
            {
                max_timestamp = max_timestamp.max(timestamp);
                let accesses = match body {
                    IntentBody::Accesses(accesses) => accesses,
                    IntentBody::Operations(operations) => {
                        validate_logged_operations(operations)?;
                        &execute_intent(
                            &self.state,
                            &select_operations(operations, tables),
                            index,
                            clock_ms,
                            Some(&Bindings::decode(bindings, timestamp)),
                            |_| true,
                        )?
                    }
                };
                let stamp = CommitStamp { timestamp, home, vote };
                self.apply_intent(accesses, index, stamp, id, feeds.as_deref_mut(), whole_state);
            } else {
                discarded.push((index, payload));
            }
        }
        // This changes versions, on which the choice of a committed `first_of` may depend.
        discarded.into_iter().for_each(|(index, payload)| self.discard_intent(payload, index));
        if self.late_commits.as_ref().is_some_and(|commits| !commits.is_empty()) {
            return Err(SnapshotError::Invalid(Space::Intents));
        }
        for group in [LOG_READERS_GROUP, ROLE_GROUP, SOURCE_ADDRESSES_GROUP] {
            let mutation = Mutation { space: Space::Metadata, group, sort_key: &[], value: None };
            self.state.apply_record(VersionedMutation { version: self.settled_version, mutation });
        }
        let mut payload = Vec::new();
        LogRecord::Timestamp(max_timestamp).write(&mut payload);
        write_image_changes(self.settled_version, &payload, &mut self.timestamp_record);
        Ok(())
    }

    /// Returns the number of rows, including those that are overdue, without idempotency keys.
    pub fn get_row_count(&self) -> u64 {
        let records = self.state.get_store(Space::Rows).iterate();
        records.filter(|record| !is_key_group(record.key.group)).count() as u64
    }

    /// Returns the status of each feed.
    pub fn list_feeds(&self) -> Vec<FeedStatus> {
        Feeds::load(&self.state, 0).map(|feeds| feeds.list_statuses()).unwrap_or_default()
    }

    /// Returns the memory that the records occupy.
    pub fn get_byte_count(&self) -> u64 {
        self.state.get_byte_count()
    }

    /// Iterates over the records of all key spaces but the expiry index.
    pub fn iterate_records(&self) -> impl Iterator<Item = VersionedMutation<'_>> {
        let timestamp = VersionedMutation::iterate(&self.timestamp_record).flatten();
        let records = timestamp.chain(self.state.iterate_records());
        records.filter(|record| record.mutation.space != Space::Expiry)
    }

    /// Returns the value of the metadata record of `group`, which is empty if there is none.
    pub fn get_metadata(&self, group: &[u8]) -> &[u8] {
        let record = self.state.get_store(Space::Metadata).get(Key { group, sort_key: &[] });
        record.map(|record| record.value).unwrap_or_default()
    }

    /// Iterates over the rows, including overdue ones that no scan can have skipped (R43). The rows of one group are in order.
    pub fn iterate_rows(&self) -> impl Iterator<Item = Result<SnapshotRow<'_>, SnapshotError>> {
        let clock_ms = self.read_clock_ms();
        let records = self.state.get_store(Space::Rows).iterate();
        records.filter(|record| !self.is_skipped_row(record)).map(move |record| {
            let (StoredRow { expiry_ms, row, on_expire, .. }, clock_ms) =
                (StoredRow::decode(record.value)?, clock_ms.clone()?);
            let ttl_ms = expiry_ms.map(|expiry_ms| compute_ttl_ms(expiry_ms, clock_ms));
            Ok(SnapshotRow { key: record.key, row, ttl_ms, on_expire })
        })
    }

    fn is_skipped_row(&self, row: &Record) -> bool {
        let Some(expiry_ms) = StoredRow::decode_expiry(row.value) else { return false };
        let key = Key { group: SKIP_CLOCK_GROUP, sort_key: row.key.group };
        let skip = self.state.get_store(Space::Metadata).get(key);
        skip.is_some_and(|skip| decode(skip.value).is_ok_and(|clock_ms: u64| expiry_ms <= clock_ms))
            && !StoredRow::has_on_expire(row.value)
            && !self.prepared_keys.contains(&copy_key(row.key))
    }

    /// Applies the encoded `accesses` of the intent `index`, and queues their changes in `feeds`.
    fn apply_intent(
        &mut self,
        accesses: &[u8],
        index: LogIndex,
        stamp: CommitStamp,
        id: Option<TransactionId>,
        mut feeds: Option<&mut Feeds>,
        whole_state: Option<&PartitionState>,
    ) {
        let Self { state, tail, settled_version, .. } = self;
        let (diverged_version, mut builder) =
            (tail.issue_diverged_version(), RecordBuilder::default());
        let data_loss_index = select_data_loss_index(
            whole_state.unwrap_or(state),
            get_data_loss_index(state),
            Some(index),
        );
        builder.start_transaction(locate_commit(data_loss_index, stamp, diverged_version), id);
        for access in AccessRecord::iterate(accesses).filter(|access| access.kind.is_write()) {
            let version = match access.kind {
                // The source may first have applied an addition that the cut lacks (R13).
                AccessKind::Add => diverged_version,
                _ => tail.get_resolution_index(index).unwrap_or(*settled_version),
            };
            let (rows, mut bytes) = (state.get_store(Space::Rows), Vec::new());
            let change =
                RowChange::new(&access, rows.hash_group(access.key.group), rows.get(access.key));
            if let Some(feeds) = &mut feeds {
                feeds.queue_change(&mut builder, &change, *settled_version, Some(version));
            }
            access.write(&mut bytes);
            state.settle_accesses(&bytes, version);
        }
        builder.drain_records(|sequence, value, _| {
            let group = &stampede_state::encode_change_group(sequence);
            let mutation =
                Mutation { space: Space::Metadata, group, sort_key: &[], value: Some(value) };
            state.apply_record(VersionedMutation { version: *settled_version, mutation })
        });
    }

    /// Drops the intent `index`, which the source may have committed after the cut.
    fn discard_intent(&mut self, payload: &[u8], index: LogIndex) {
        for key in Intent::iterate_written_keys(payload) {
            self.prepared_keys.insert(copy_key(key));
            // If an addition has passed the intent, the source can have shown its version with the row of
            // the other order (R26).
            let row = self.state.get_store(Space::Rows).get(key);
            if row.is_some_and(|row| (index..self.settled_version).contains(&row.version)) {
                let mut bytes = Vec::new();
                AccessRecord { kind: AccessKind::Add, key, body: &[] }.write(&mut bytes);
                self.state.settle_accesses(&bytes, self.tail.issue_diverged_version());
            }
        }
    }

    fn read_clock_ms(&self) -> Result<u64, FrameError> {
        let record = self.state.get_store(Space::Metadata).get(to_key(CLOCK_GROUP));
        record.map_or(Ok(0), |record| decode(record.value))
    }
}

/// Returns the selected accesses of the `operations` of the intent `index`, encoded. `state` holds every
/// row that they read. Additions are deltas, because the source may have applied them in another order.
fn execute_intent(
    state: &PartitionState,
    operations: &[u8],
    index: LogIndex,
    clock_ms: u64,
    bindings: Option<&Bindings>,
    is_selected: fn(&&Access) -> bool,
) -> Result<Vec<u8>, Error> {
    let rows = state.get_store(Space::Rows);
    let source = Source {
        rows,
        keys: state.get_keys(),
        key_retention: read_key_retention(state),
        overdue_ranges: state.get_overdue_ranges(),
        write_version: index,
        clock_ms,
        is_intent: true,
        is_budget_exhausted: false,
    };
    let (mut results, mut accesses) = (Vec::new(), Vec::new());
    let mut execution = Execution::new(&mut results);
    execution.run_operations(&source, operations)?;
    if let Some(bindings) = bindings.filter(|_| execution.has_placeholders()) {
        execution.bind_placeholders(bindings);
    }
    if !is_mutated("late-addition-is-a-put") {
        execution.encode_additions_as_deltas();
    }
    execution
        .get_accesses()
        .iter()
        .filter(is_selected)
        .for_each(|access| access.write_record(&mut accesses, Some(index)));
    Ok(accesses)
}

/// Returns the retention of the source's servers if that exceeds the default.
fn read_key_retention(state: &PartitionState) -> Duration {
    let record = state.get_store(Space::Metadata).get(to_key(KEY_FLOOR_GROUP));
    let floor = record.and_then(|record| decode::<KeyFloor>(record.value).ok()).unwrap_or_default();
    Duration::from_millis(floor.retention_ms).clamp(DEFAULT_KEY_RETENTION, MAX_SERVER_KEY_RETENTION)
}

fn copy_key(key: Key) -> [Vec<u8>; 2] {
    [key.group.to_vec(), key.sort_key.to_vec()]
}

/// Returns those of `operations` that concern `tables`, or all if that is empty.
fn select_operations(operations: &[u8], tables: &[String]) -> Vec<u8> {
    let is_selected =
        |table| tables.is_empty() || tables.iter().any(|name| name.as_bytes() == table);
    let selected = iterate_operations(operations).filter(|operation| is_selected(operation.table));
    selected.flat_map(|operation| operation.bytes).copied().collect()
}

/// Returns the record that `mutation`, from an untrusted source, stands for in an image.
pub fn decode_log_record(mutation: Mutation) -> Result<LogRecord, SnapshotError> {
    let record = LogRecord::from_image(mutation).filter(|&record| is_valid_log_record(record));
    record.ok_or(SnapshotError::Invalid(mutation.space))
}

/// Returns whether `record`, from an untrusted source, can only yield valid rows.
fn is_valid_log_record(record: LogRecord) -> bool {
    let is_valid_access = |AccessRecord { kind, key: Key { group, sort_key }, body }| {
        kind != AccessKind::Put
            || is_settled_record(Mutation {
                space: Space::Rows,
                group,
                sort_key,
                value: Some(body),
            })
    };
    match record {
        LogRecord::Mutation(Mutation { space: Space::Intents | Space::Decisions, .. }) => true,
        LogRecord::Mutation(mutation) => is_settled_record(mutation),
        LogRecord::Access(access) => is_valid_access(access),
        LogRecord::Intent(payload) => {
            AccessRecord::iterate(Intent::decode_accesses(payload)).all(is_valid_access)
        }
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use stampede_protocol::limits::{MAX_ROW_BYTES, MAX_TTL_MS};
    use stampede_protocol::{Comparison, Row, Transaction};

    use super::*;

    /// Returns a snapshot with the one row `stored`, and a clock of 0.
    fn load_row(stored: StoredRow) -> Result<Snapshot, SnapshotError> {
        let (mut check, mut value) = (Transaction::new(), Vec::new());
        check.check(("coupons", "ada"));
        stored.encode(&mut value);
        let (space, group) = (Space::Rows, check.iterate().next().unwrap().group);
        let mutation = Mutation { space, group, sort_key: &[], value: Some(&value) };
        let mut snapshot = Snapshot::new(PartitionId(0), 2, 0);
        snapshot.apply_record(VersionedMutation { version: 1, mutation }).map(|()| snapshot)
    }

    #[test]
    fn stored_row_above_the_limit_is_kept() {
        let row = Row::new().with("note", &*"x".repeat(MAX_ROW_BYTES));
        let snapshot = load_row(StoredRow { row: row.to_ref().as_bytes(), ..Default::default() });
        assert_eq!(snapshot.unwrap().get_row_count(), 1);
    }

    #[test]
    fn lifetime_stays_within_the_limit_although_the_logged_clock_precedes_the_write() {
        let stored = StoredRow { expiry_ms: Some(MAX_TTL_MS + 4000), ..StoredRow::default() };
        let ttl_ms = load_row(stored).unwrap().iterate_rows().next().unwrap().unwrap().ttl_ms;
        assert_eq!(ttl_ms, Some(MAX_TTL_MS));
    }

    #[test]
    fn key_of_an_intent_lasts_for_the_retention_of_its_source() {
        let (mut floor, mut insert) = (Vec::new(), Transaction::new());
        let retention_ms = MAX_SERVER_KEY_RETENTION.as_millis() as u64;
        stampede_protocol::frame::encode(
            &mut floor,
            &KeyFloor { retention_ms, ..KeyFloor::default() },
        );
        let (space, group) = (Space::Metadata, KEY_FLOOR_GROUP);
        let mutation = Mutation { space, group, sort_key: &[], value: Some(&floor) };
        let mut snapshot = Snapshot::new(PartitionId(0), 2, 0);
        snapshot.apply_record(VersionedMutation { version: 1, mutation }).unwrap();
        let row = Row::new().with("digest", vec![0_u8; 16]);
        insert.insert(("$keys", "payment"), &row).set_ttl(DEFAULT_KEY_RETENTION);
        let accesses =
            execute_intent(&snapshot.state, insert.as_bytes(), 2, 0, None, |_| true).unwrap();
        let body = AccessRecord::iterate(&accesses).next().unwrap().body;
        assert!(StoredRow::decode_expiry(body) >= Some(retention_ms));
    }

    #[test]
    fn committed_intent_applies_although_its_conditions_are_now_false() {
        let (mut transaction, row_key) = (Transaction::new(), ("accounts", "ada"));
        transaction.check(("$keys", "expired")).if_exists(true);
        transaction.put(row_key, &Row::new()).if_version(7);
        transaction.insert(row_key, &Row::new().with("refunds", 1));
        transaction.update(row_key).add("refunds", 1).if_field("refunds", Comparison::Gt, 5);
        let (participant, home, index) = (PartitionId(0), PartitionId(1), 5);
        let attempt = AttemptId { issuer: 1, number: 1 };
        let (mut group, mut value) = (Vec::new(), Vec::new());
        stampede_protocol::frame::encode(&mut group, &(home, attempt.issuer, attempt.number));
        stampede_protocol::frame::encode(
            &mut value,
            &([0_u8; 8], None::<u64>, transaction.as_bytes()),
        );
        let mutation =
            Mutation { space: Space::Intents, group: &group, sort_key: &[], value: Some(&value) };
        let mut snapshot = Snapshot::new(participant, index + 1, 0);
        snapshot.apply_record(VersionedMutation { version: index, mutation }).unwrap();

        let committed = [CommittedIntent {
            participant,
            index,
            home,
            attempt,
            timestamp: CommitTimestamp::UNDATED,
            bindings: Vec::new(),
        }]
        .into();
        snapshot.settle_intents(&committed, &[]).unwrap();
        let rows: Vec<_> = snapshot.iterate_rows().map(|row| row.unwrap().row).collect();
        assert_eq!(rows, [Row::new().with("refunds", 2).to_ref().as_bytes()]);
    }
}
