//! The ages of the complete chains, in monotonic time.
//!
//! One wall clock that is briefly ahead moves all later commit timestamps, and may be that of this machine too.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stampede_protocol::time::CommitTimestamp;

use super::location::Chain;

/// A lower bound of the time since the first timestamp of each chain.
#[derive(Default)]
pub(super) struct ChainAges(BTreeMap<Chain, (Duration, Instant)>);

impl ChainAges {
    /// Estimates the ages of the stored `chains`, each with its first and its last timestamp, at `now`.
    pub fn from_stored_chains(
        chains: &BTreeMap<Chain, Option<[CommitTimestamp; 2]>>,
        wall_clock: CommitTimestamp,
        now: Instant,
    ) -> Self {
        let last = chains.values().flatten().map(|&[_, last]| last).max().unwrap_or_default();
        let compute_age = |(&chain, timestamps): (&Chain, &Option<[CommitTimestamp; 2]>)| {
            let age_ns = last.min(wall_clock).0.saturating_sub((*timestamps)?[0].0);
            Some((chain, (Duration::from_nanos(age_ns), now)))
        };
        Self(chains.iter().filter_map(compute_age).collect())
    }

    /// Records that `chain` is complete at `now`, unless it was so before.
    pub fn record_completion(&mut self, chain: Chain, now: Instant) {
        self.0.entry(chain).or_insert((Duration::ZERO, now));
    }

    pub fn remove_chain(&mut self, chain: Chain) {
        self.0.remove(&chain);
    }

    pub fn get_age(&self, chain: Chain, now: Instant) -> Duration {
        self.0.get(&chain).map_or(Duration::ZERO, |&(age, known_at)| age + (now - known_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_single_clock_makes_a_chain_older_and_a_future_chain_ages() {
        let to_timestamp = |unix_s| CommitTimestamp::from_unix_time(Duration::from_secs(unix_s));
        let (start, future_s) = (Instant::now(), 3_000_000);
        // The cluster's clock was ahead, or that of this machine is.
        for (second_first_s, wall_clock_s) in [(future_s, 130), (130, future_s)] {
            let chains = [(1, [100, 130]), (2, [second_first_s; 2])];
            let chains =
                chains.map(|(number, times)| (Chain(number), Some(times.map(to_timestamp))));
            let mut ages =
                ChainAges::from_stored_chains(&chains.into(), to_timestamp(wall_clock_s), start);
            for number in [2, 3] {
                ages.record_completion(Chain(number), start + Duration::from_secs(4));
            }
            let get_age_s =
                |number| ages.get_age(Chain(number), start + Duration::from_secs(5)).as_secs();
            assert_eq!([1, 2, 3].map(get_age_s), [35, 5, 1]);
        }
    }
}
