//! The records that say which outcomes of transaction ids a partition knows (R11).

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use stampede_protocol::id::{ClientGeneration, Lineage, LogIndex};

/// The group of the metadata record that holds the [`Horizon`].
pub const HORIZON_GROUP: &[u8] = b"outcomes";
/// The group of the metadata record that holds the [`OutcomeAges`].
pub const OUTCOME_AGES_GROUP: &[u8] = b"outcome_ages";
/// A sweep visits every record, so the floor advances only this often within the retention.
const SAMPLES_PER_RETENTION: u32 = 8;

/// The replicated limits of what the partition knows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Horizon {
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
pub struct OutcomeAges {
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
            if advance <= ClientGeneration::MAX_ELAPSED_COUNT {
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

    /// Returns the generation of the newest sample, or 0.
    pub fn get_newest_generation(&self) -> u32 {
        self.samples.back().map_or(0, |sample| sample.generation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skips_of_generations_expire_no_outcome() {
        let first = ClientGeneration(1 << 24);
        for skipped in [first.skip_fenced_generations(), first.skip_lost_generations(1)] {
            let mut ages = OutcomeAges::default();
            ages.add_sample(first.0, 1, 64);
            assert_eq!(ages.add_sample(skipped.0, 2, 64), Some(0), "generation {skipped}");
        }
    }
}
