//! Finds the rows with the most requests, by sampling into a Space-Saving summary.

use std::cmp::Reverse;
use std::time::Duration;

use rand::Rng;
use smallvec::SmallVec;
use stampede_partition::execution::{Access, to_row_name};
use stampede_protocol::admin::status::HotRow;
use stampede_protocol::id::PartitionId;
use stampede_store::Key;

/// The mean number of executions per sample at high load. At lower load it is what gives
/// [`TARGET_SAMPLE_COUNT`] samples per report.
const MAX_SAMPLE_INTERVAL: u64 = 64;
const TARGET_SAMPLE_COUNT: u64 = 1024;
/// Fewer samples of a row can be chance.
const MIN_SAMPLE_COUNT: u64 = 6;
const CANDIDATE_COUNT: usize = 32;
const REPORTED_ROW_COUNT: usize = 10;

struct Candidate {
    partition: PartitionId,
    group: SmallVec<[u8; 32]>,
    sort_key: SmallVec<[u8; 16]>,
    /// The samples since the row became a candidate.
    sample_count: u64,
    /// `sample_count` plus the weight of the candidate that the row replaced.
    weight: u64,
}

impl Candidate {
    fn get_key(&self) -> Key<'_> {
        Key { group: &self.group, sort_key: &self.sort_key }
    }
}

pub(crate) struct HotRowSampler {
    sample_interval: u64,
    skip_count: u64,
    /// The sampled executions since the last report.
    sample_count: u64,
    candidates: Vec<Candidate>,
}

impl Default for HotRowSampler {
    fn default() -> Self {
        Self {
            sample_interval: MAX_SAMPLE_INTERVAL,
            skip_count: 0,
            sample_count: 0,
            candidates: Vec::new(),
        }
    }
}

impl HotRowSampler {
    /// Counts one completed execution.
    #[inline]
    pub fn sample_accesses(
        &mut self,
        partition: PartitionId,
        accesses: &[Access],
        rng: &mut impl Rng,
    ) {
        if let Some(skip_count) = self.skip_count.checked_sub(1) {
            self.skip_count = skip_count;
            return;
        }
        self.skip_count = rng.random_range(0..2 * self.sample_interval - 1);
        self.sample_count += 1;
        for access in accesses.iter().take(CANDIDATE_COUNT) {
            self.add_sample(partition, access.key);
        }
    }

    fn add_sample(&mut self, partition: PartitionId, row: Key) {
        let candidates = &mut self.candidates;
        let create_candidate = |weight| Candidate {
            partition,
            group: SmallVec::from_slice(row.group),
            sort_key: SmallVec::from_slice(row.sort_key),
            sample_count: 1,
            weight,
        };
        if let Some(candidate) = candidates
            .iter_mut()
            .find(|candidate| candidate.partition == partition && candidate.get_key() == row)
        {
            candidate.sample_count += 1;
            candidate.weight += 1;
        } else if candidates.len() < CANDIDATE_COUNT {
            candidates.push(create_candidate(1));
        } else if let Some(lightest) = candidates.iter_mut().min_by_key(|other| other.weight) {
            *lightest = create_candidate(lightest.weight + 1);
        }
    }

    pub fn take_hot_rows(&mut self, elapsed: Duration) -> Vec<HotRow> {
        self.candidates.sort_by_key(|candidate| Reverse(candidate.sample_count));
        let elapsed_ms = elapsed.as_millis().max(1) as u64;
        let sample_interval = self.sample_interval;
        let execution_count = std::mem::take(&mut self.sample_count) * sample_interval;
        self.sample_interval =
            (execution_count / TARGET_SAMPLE_COUNT).clamp(1, MAX_SAMPLE_INTERVAL);
        self.skip_count = self.skip_count * self.sample_interval / sample_interval;
        self.candidates
            .drain(..)
            .take(REPORTED_ROW_COUNT)
            .filter(|candidate| candidate.sample_count >= MIN_SAMPLE_COUNT)
            .map(|candidate| HotRow {
                partition: candidate.partition,
                row: to_row_name(candidate.get_key()),
                requests_per_s: candidate.sample_count * sample_interval * 1000 / elapsed_ms,
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use stampede_protocol::operation::write_group;

    use super::*;

    /// Returns the second report of a worker that executes `rate` requests a second for the keys of `get_key`.
    fn sample_keys(rate: u32, get_key: impl Fn(u32) -> u32) -> Vec<HotRow> {
        let (mut sampler, mut rng) = (HotRowSampler::default(), StdRng::seed_from_u64(5));
        let [_, rows] = [(); 2].map(|()| {
            for index in 0..rate {
                let mut group = Vec::new();
                write_group(&mut group, b"stock", get_key(index).to_string().as_bytes());
                let key = Key { group: &group, sort_key: &[] };
                let access = Access::new(key, Default::default(), Default::default());
                sampler.sample_accesses(PartitionId(3), &[access], &mut rng);
            }
            sampler.take_hot_rows(Duration::from_secs(1))
        });
        rows
    }

    #[test]
    fn hot_row_stands_out_among_many_cold_ones() {
        let rows = sample_keys(100_000, |index| if index % 10 == 0 { 0 } else { index });
        assert_eq!(rows.iter().map(|row| &row.row.key).collect::<Vec<_>>(), ["0"]);
        assert!((8000..12_000).contains(&rows[0].requests_per_s), "{rows:?}");
    }

    #[test]
    fn low_rates_are_not_overestimated() {
        let rows = sample_keys(960, |index| index % 20);
        assert_eq!(
            Vec::from_iter(rows.iter().map(|row| row.requests_per_s)),
            [48; REPORTED_ROW_COUNT]
        );
    }
}
