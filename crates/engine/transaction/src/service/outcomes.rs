//! Which outcomes a partition knows, and the progress of deleting old ones.

use std::collections::BTreeSet;

use stampede_partition::metadata::{
    HORIZON_GROUP, Horizon, OUTCOME_AGES_GROUP, OutcomeAges, read_metadata, to_key,
};
use stampede_protocol::id::TransactionId;
use stampede_protocol::mutation::Space;
use stampede_protocol::time::Timestamp;
use stampede_replication::{PrimaryHandle, get_restore_index};
use stampede_store::Cursor;

/// The replies that this primary has stored, by the time of their deletion.
pub(crate) type ReplyDeadlines = BTreeSet<(Timestamp, TransactionId)>;

/// A pass that deletes the records below the floor.
#[derive(Default)]
pub(crate) struct Sweep {
    pub is_in_replies: bool,
    pub cursor: Cursor,
}

pub(crate) struct Outcomes {
    pub horizon: Horizon,
    /// No id of a lower generation may commit: it is below the floor, or belongs to another history.
    pub min_generation: u32,
    pub ages: Box<OutcomeAges>,
    pub sweep: Option<Box<Sweep>>,
    pub reply_deadlines: Option<Box<ReplyDeadlines>>,
}

impl Outcomes {
    pub fn new(primary: &PrimaryHandle) -> Self {
        let mut horizon: Horizon =
            read_metadata(primary.get_state(), HORIZON_GROUP).unwrap_or_default();
        let record = primary.get_state().get_store(Space::Metadata).get(to_key(HORIZON_GROUP));
        // A recovery from trusted disks keeps the lineage, and every commit.
        if record.map_or(0, |record| record.version) < get_restore_index(primary.get_state())
            || horizon.lineage != primary.get_epoch().get_lineage()
        {
            horizon.lost_below = u32::MAX;
        }
        Self {
            horizon,
            min_generation: horizon.floor,
            ages: read_metadata(primary.get_state(), OUTCOME_AGES_GROUP).unwrap_or_default(),
            // The previous primary may not have finished its sweep.
            sweep: (horizon.floor > 0).then(Box::default),
            reply_deadlines: None,
        }
    }

    /// Returns whether the partition has been restored or has lost commits since its horizon was set.
    pub fn has_unrecorded_loss(&self) -> bool {
        self.horizon.lost_below == u32::MAX
    }
}
