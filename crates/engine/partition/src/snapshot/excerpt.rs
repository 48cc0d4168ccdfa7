//! Settles a cut of a partition that is too large to copy: that of a standby (R62).
//!
//! An *excerpt* is a snapshot with only the pending intents and the rows that they may write. Their
//! operations also depend on other rows, such as those of a scan, and so run again on the whole state.

use crate::feed::Feeds;
use crate::metadata::{CLOCK_GROUP, to_key};
use stampede_mutation::is_mutated;
use stampede_protocol::feed::CHANGE_GROUP_PREFIX;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::{Mutation, Space, VersionedMutation};
use stampede_protocol::operation::validate_logged_operations;
use stampede_protocol::time::CommitTimestamp;
use stampede_replication::DATA_LOSS_GROUP;
use stampede_state::{
    Fingerprint, Intent, IntentBody, LogRecord, PackedKeyRef, PartitionState, write_image_changes,
};
use stampede_store::{Key, Record};

use crate::snapshot::{Snapshot, SnapshotError};

impl Snapshot {
    /// Adds `intents`, whose versions are their indexes, and the records of `state` that they may change.
    pub fn load_excerpt(
        &mut self,
        state: &PartitionState,
        intents: &[Record],
        data_loss_index: LogIndex,
    ) -> Result<(), SnapshotError> {
        let data_loss =
            Record { key: to_key(DATA_LOSS_GROUP), version: data_loss_index, value: &[] };
        self.copy_record(Space::Metadata, Some(data_loss));
        self.copy_record(
            Space::Metadata,
            state.get_store(Space::Metadata).get(to_key(CLOCK_GROUP)),
        );
        for intent in intents {
            if let Some(Intent { body: IntentBody::Operations(bytes), .. }) =
                Intent::decode(intent.value)
            {
                validate_logged_operations(bytes)?;
            }
            for key in Intent::iterate_written_keys(intent.value) {
                let packed =
                    Fingerprint::from_key(key).and_then(|key| state.get_keys().find_key(key));
                self.copy_record(Space::Rows, packed.map(PackedKeyRef::to_record));
                self.copy_record(Space::Rows, state.get_store(Space::Rows).get(key));
            }
            self.apply_log_record(intent.version, LogRecord::Intent(intent.value))?;
        }
        Ok(())
    }

    /// Settles this excerpt of `state` at `cut`, by the entries in `suffix`, of which the first is above `cut`.
    /// Appends the records that make the same changes in `state` to `output`.
    pub fn settle_excerpt(
        &mut self,
        state: &PartitionState,
        suffix: &[u8],
        cut: CommitTimestamp,
        output: &mut Vec<u8>,
    ) -> Result<(), SnapshotError> {
        // Those rows that the settlement leaves are put again below.
        for record in self.iterate_records().filter(|record| record.mutation.space == Space::Rows) {
            VersionedMutation { mutation: Mutation { value: None, ..record.mutation }, ..record }
                .write(output);
        }
        self.apply_log_record(0, LogRecord::Timestamp(cut))?;
        if !is_mutated("promotion-omits-late-commits") {
            self.apply_log(suffix, cut)?;
        }
        let whole_state =
            Some(state).filter(|_| !is_mutated("promotion-reruns-scans-on-its-excerpt"));
        self.settle_with_feeds(&Default::default(), &[], Feeds::load(state, 0), whole_state)?;
        let is_result = |&VersionedMutation { mutation, .. }: &VersionedMutation| {
            mutation.space != Space::Metadata || mutation.group.starts_with(CHANGE_GROUP_PREFIX)
        };
        self.iterate_records().filter(is_result).for_each(|record| record.write(output));
        Ok(())
    }

    fn copy_record(&mut self, space: Space, record: Option<Record>) {
        if let Some(Record { key: Key { group, sort_key }, version, value }) = record {
            let mutation = Mutation { space, group, sort_key, value: Some(value) };
            self.state.apply_record(VersionedMutation { version, mutation });
        }
    }

    fn apply_log_record(
        &mut self,
        index: LogIndex,
        record: LogRecord,
    ) -> Result<(), SnapshotError> {
        let (mut payload, mut records) = (Vec::new(), Vec::new());
        record.write(&mut payload);
        write_image_changes(index, &payload, &mut records);
        self.apply_records(&records)
    }
}
