//! Queues the changes of the intents that a snapshot settles, outside the log.

use stampede_protocol::feed::{ChangeKind, ChangePosition, QueuedChange};
use stampede_protocol::frame::encode;
use stampede_protocol::id::{LogIndex, TransactionId};
use stampede_state::PartitionState;
use stampede_store::Key;

use super::change::ChangeReader;
use super::item::RowLocation;
use super::{ChangeRecord, Feeds};
use crate::records::decode_record;

/// One write of a settled intent to the table of a feed.
pub(crate) struct SettledChange {
    /// The position of the same change in the source cluster.
    source_position: Option<ChangePosition>,
    /// The encoded [`QueuedChange`].
    bytes: Vec<u8>,
}

impl SettledChange {
    /// Reads the change that the transaction `id` has just applied to the row `key` of `state`.
    pub fn new(
        state: &PartitionState,
        key: Key,
        id: Option<TransactionId>,
        source_position: Option<ChangePosition>,
    ) -> Self {
        let mut bytes = Vec::new();
        encode(&mut bytes, &ChangeReader::new(ChangeKind::Delete, id).read_change(state, key));
        Self { source_position, bytes }
    }
}

impl Feeds {
    /// Returns the records that queue `changes`, each with the index of its `source_position`. The changes
    /// without one come last, in their order.
    pub fn create_settled_records(
        &mut self,
        mut changes: Vec<SettledChange>,
    ) -> Vec<(Option<LogIndex>, ChangeRecord)> {
        changes.sort_by_key(|change| (change.source_position.is_none(), change.source_position));
        let create_record = |SettledChange { source_position, bytes }| {
            let (change, mut record) =
                (decode_record::<QueuedChange>(&bytes), ChangeRecord::default());
            let queue_index = self.find_group_queue(change.group)?;
            let queue = &mut self.queues[queue_index];
            queue.append_change(&change);
            let location = source_position
                .map_or(RowLocation::Change, |position| RowLocation::Restored(position.sequence));
            record.set_change(queue.end, location, &change);
            Some((source_position.map(|position| position.index), record))
        };
        changes.into_iter().filter_map(create_record).collect()
    }
}
