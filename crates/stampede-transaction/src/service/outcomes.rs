//! Which outcomes a partition knows, and the progress of deleting old ones.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use stampede_protocol::id::{Lineage, LogIndex, TransactionId};
use stampede_protocol::mutation::Space;
use stampede_protocol::time::Timestamp;
use stampede_replication::{PrimaryHandle, get_restore_index};
use stampede_store::Cursor;

use crate::records::{read_metadata, to_key};

pub(crate) const HORIZON_GROUP: &[u8] = b"outcomes";
/// The group of the metadata record that holds the [`OutcomeAges`].
pub(crate) const OUTCOME_AGES_GROUP: &[u8] = b"outcome_ages";
/// A sweep visits every record, so the floor advances only this often within the retention.
const SAMPLES_PER_RETENTION: u32 = 8;
/// A larger advance of the generation is the skip of a restore or recovery, which takes no time.
const MAX_ELAPSED_GENERATION_COUNT: u32 = 1 << 14;

/// The replies that this primary has stored, by the time of their deletion.
pub(crate) type ReplyDeadlines = BTreeSet<(Timestamp, TransactionId)>;

/// The replicated limits of what the partition knows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Horizon {
    /// Ids of lower generations are refused, and their outcomes may have been deleted.
    pub floor: u32,
    /// The lineage in which `lost_below` was set.
    pub lineage: Lineage,
    /// An id of a lower generation may have had an outcome that a restore or lossy recovery lost.
    pub lost_below: u32,
}

/// The end of the log at one client generation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct GenerationSample {
    generation: u32,
    index: LogIndex,
    /// The number of generations that have elapsed until the newest sample.
    age: u32,
}

/// Dates the outcome records by their versions. The generation of an id does not, because the id may
/// be used long after it was issued, and generations may be skipped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OutcomeAges {
    /// The oldest comes first.
    samples: VecDeque<GenerationSample>,
    /// A record with a lower version is older than the retention.
    pub expired_index: LogIndex,
}

impl OutcomeAges {
    /// Records that the log ends before `index` at `generation`, unless the newest sample is recent.
    /// Returns `None` in that case, and otherwise a lower bound for the floor.
    pub fn add_sample(
        &mut self,
        generation: u32,
        index: LogIndex,
        retained_count: u32,
    ) -> Option<u32> {
        if let Some(newest) = self.samples.back() {
            let advance = generation.saturating_sub(newest.generation);
            if advance <= retained_count / SAMPLES_PER_RETENTION {
                return None;
            }
            if advance <= MAX_ELAPSED_GENERATION_COUNT {
                self.samples
                    .iter_mut()
                    .for_each(|sample| sample.age = sample.age.saturating_add(advance));
            }
        }
        self.samples.push_back(GenerationSample { generation, index, age: 0 });
        let mut floor = 0;
        while let Some(sample) = self.samples.pop_front_if(|sample| sample.age > retained_count) {
            (floor, self.expired_index) = (sample.generation.saturating_add(1), sample.index);
        }
        Some(floor)
    }

    pub fn get_newest_generation(&self) -> u32 {
        self.samples.back().map_or(0, |sample| sample.generation)
    }
}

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
