//! Gives each history of a cluster its own range of client generations.
//!
//! A cluster starts at a random generation, and a restore or a lossy recovery skips a random number of
//! them. So a partition recognizes the ids of another history, whose outcomes it cannot know.

use xxhash_rust::xxh3::xxh3_64;

use crate::id::{ClientGeneration, ClusterId};

/// Clusters that started at generation 1 stay below this for 30 years.
const MIN_FIRST_GENERATION: u32 = 1 << 24;
/// A lower generation takes four bytes as a varint.
const MAX_FIRST_GENERATION: u32 = 1 << 28;
/// A skip takes one to four of this many parts of the remaining generations, so they never run out.
const SKIP_DIVISOR: u32 = 4096;
/// The smallest skip that does not count as elapsed time. That of a lossy recovery exceeds about 60 of these.
const UNFENCE_SKIPPED_COUNT: u32 = ClientGeneration::MAX_ELAPSED_COUNT + 1;

impl ClientGeneration {
    /// A larger advance of the generation is a skip, which takes no time.
    pub const MAX_ELAPSED_COUNT: u32 = 1 << 14;

    /// Returns the generation at which `cluster` starts.
    pub fn from_cluster(cluster: ClusterId) -> Self {
        let range_length = u64::from(MAX_FIRST_GENERATION - MIN_FIRST_GENERATION);
        Self(MIN_FIRST_GENERATION + (xxh3_64(&cluster.0.to_le_bytes()) % range_length) as u32)
    }

    /// Returns a generation that a lost history, continuing from this one, takes years to reach.
    /// Different `seed`s give unrelated results.
    #[must_use]
    pub fn skip_lost_generations(self, seed: u64) -> Self {
        let min_count = (u32::MAX - self.0) / SKIP_DIVISOR;
        let random_count = xxh3_64(&seed.to_le_bytes()) % u64::from(3 * min_count + 1);
        Self(self.0 + min_count + random_count as u32)
    }

    /// Returns the generation after a forced unfence. It stays far below that of a successor, and that of a lossy
    /// recovery from a copy that precedes the unfence.
    #[must_use]
    pub fn skip_fenced_generations(self) -> Self {
        Self(self.0.saturating_add(UNFENCE_SKIPPED_COUNT))
    }

    /// Returns whether generations have been skipped since `earlier`, which is under a year old.
    pub fn has_skipped_since(self, earlier: Self) -> bool {
        self.0.saturating_sub(earlier.0) > (u32::MAX - self.0) / SKIP_DIVISOR / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thousands_of_skips_leave_generations_for_a_century() {
        let first = ClientGeneration(MAX_FIRST_GENERATION);
        let last = (0..5000).fold(first, ClientGeneration::skip_lost_generations);
        assert!(u32::MAX - last.0 > 100 * 366 * 24 * 60, "{last}");
    }

    /// No fix is possible. See `journal/bugs/release-0.3.0/recovery-from-before-a-fence.md`.
    #[test]
    #[should_panic(expected = "below the lost generation")]
    fn recovery_from_a_copy_before_a_restore_exceeds_the_lost_generation() {
        let lost = ClientGeneration(MAX_FIRST_GENERATION).skip_lost_generations(1);
        let recovered = ClientGeneration(MIN_FIRST_GENERATION).skip_lost_generations(2);
        assert!(recovered > lost, "the recovery is below the lost generation");
    }
}
