//! Cuts the log of one partition at a commit timestamp (R32).
//!
//! A primary's clock is at least every timestamp in its log. So after the first entry above the cut, the
//! partition neither decides nor votes at or below it. It may still apply *late commits*: those of intents
//! that were pending at that entry. They conflict with no later change, so they can be moved before it.

use std::collections::BTreeMap;

use crate::execution::Mode;
use stampede_mutation::is_mutated;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::operation::validate_logged_operations;
use stampede_protocol::time::CommitTimestamp;
use stampede_state::{AccessRecord, IntentBody, LogRecord, PartitionState};

use crate::snapshot::{
    Snapshot, SnapshotError, copy_key, decode_log_record, execute_intent, select_operations,
};

/// What an entry after the cut has logged for a commit at or below it.
#[derive(Default)]
pub(super) struct LateCommit {
    pub timestamp: CommitTimestamp,
    /// The encoded writes of an intent that holds operations.
    accesses: Vec<u8>,
    /// The image records of its idempotency keys.
    key_records: Vec<u8>,
}

/// Returns the offset in `records` of the first entry with a timestamp above `cut`, if there is one.
/// `records` are those of whole entries.
pub fn find_cut_offset(records: &[u8], cut: CommitTimestamp) -> Option<usize> {
    let (mut remainder, mut entry_offset, mut entry_index) = (records, 0, 0);
    loop {
        let offset = records.len() - remainder.len();
        let VersionedMutation { version, mutation } =
            VersionedMutation::read(&mut remainder).ok()?;
        if version != entry_index {
            (entry_offset, entry_index) = (offset, version);
        }
        if mutation.space == Space::Decisions
            && let Some(LogRecord::Timestamp(timestamp)) = LogRecord::from_image(mutation)
            && timestamp > cut
        {
            return Some(entry_offset);
        }
    }
}

impl Snapshot {
    /// Applies the next `records` of the partition's image.
    pub fn apply_records(&mut self, records: &[u8]) -> Result<(), SnapshotError> {
        for record in VersionedMutation::iterate(records) {
            decode_log_record(record?.mutation)?;
        }
        Ok(self.state.apply_image_records(records)?)
    }

    /// Takes the `records` of the next whole entries after the image, and applies those that precede the
    /// cut. No timestamp in the image exceeds `cut`, and the entries must go on until it is resolved.
    pub fn apply_log(&mut self, records: &[u8], cut: CommitTimestamp) -> Result<(), SnapshotError> {
        self.tail.cut_timestamp = cut;
        let cut_offset = match self.late_commits {
            None => find_cut_offset(records, cut).unwrap_or(records.len()),
            Some(_) => 0,
        };
        self.apply_records(&records[..cut_offset])?;
        // The timestamp of an entry precedes its writes and the resolution of its intent.
        let mut commit = None;
        for record in VersionedMutation::iterate(&records[cut_offset..]) {
            let record = record?;
            let late_commits = self.late_commits.get_or_insert_with(|| {
                self.settled_version = record.version;
                Default::default()
            });
            match (decode_log_record(record.mutation)?, &mut commit) {
                (LogRecord::Timestamp(timestamp), _) => {
                    commit = (timestamp <= cut && !is_mutated("cut-omits-late-commits"))
                        .then(|| LateCommit { timestamp, ..LateCommit::default() });
                }
                (LogRecord::Access(access), Some(commit)) => access.write(&mut commit.accesses),
                (LogRecord::Mutation(Mutation { space: Space::Rows, .. }), Some(commit)) => {
                    record.write(&mut commit.key_records);
                }
                // A real abort logs the clock, which is above the cut (R25).
                (LogRecord::Commit(distance) | LogRecord::Abort(distance), Some(_)) => {
                    let intent_index = record.version.wrapping_sub(distance);
                    late_commits.extend(commit.take().map(|commit| (intent_index, commit)));
                    self.tail.set_resolution_index(intent_index, record.version);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Stores the keys of `commit`, and returns its encoded accesses. Its intent has `index` and `body`.
    /// An excerpt passes the `whole_state` that it stems from.
    pub(super) fn compute_late_accesses(
        &mut self,
        body: IntentBody,
        index: LogIndex,
        tables: &[String],
        commit: LateCommit,
        whole_state: Option<&PartitionState>,
    ) -> Result<Vec<u8>, SnapshotError> {
        let operations = match body {
            IntentBody::Accesses(accesses) => return Ok(accesses.to_vec()),
            IntentBody::Operations(operations) => operations,
        };
        validate_logged_operations(operations)?;
        // An addition to a large row is logged as an after-image, which may include additions above the cut.
        let additions = execute_intent(
            whole_state.unwrap_or(&self.state),
            &select_operations(operations, tables),
            index,
            self.read_clock_ms()?,
            None,
            |access| access.mode == Mode::Add && !is_mutated("late-addition-keeps-its-after-image"),
        )?;
        let additions = BTreeMap::from_iter(
            AccessRecord::iterate(&additions).map(|access| (copy_key(access.key), access)),
        );
        let mut accesses = Vec::new();
        for access in AccessRecord::iterate(&commit.accesses) {
            additions.get(&copy_key(access.key)).unwrap_or(&access).write(&mut accesses);
        }
        self.state.apply_image_records(&commit.key_records)?;
        Ok(accesses)
    }
}
