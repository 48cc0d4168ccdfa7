//! The ages of the complete chains, in monotonic time.
//!
//! A time server that is briefly ahead moves all later commit timestamps, and may be that of this machine too.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stampede_protocol::time::CommitTimestamp;

use super::location::Chain;

/// A lower bound of the time since the first timestamp of each chain.
#[derive(Default)]
pub(super) struct ChainAges(BTreeMap<Chain, (Duration, Instant)>);

impl ChainAges {
    /// Estimates the ages of the stored `chains`, each with its first and its last timestamp, at `now`.
    ///
    /// A chain usually lasts for `base_interval`. One that lasts over twice as long holds an outage or a step of the
    /// clocks, so it adds nothing to the ages.
    pub fn from_stored_chains(
        chains: &BTreeMap<Chain, Option<[CommitTimestamp; 2]>>,
        wall_clock: CommitTimestamp,
        base_interval: Duration,
        now: Instant,
    ) -> Self {
        let last = chains.values().flatten().map(|&[_, last]| last).max().unwrap_or_default();
        let (mut end, mut age) = (last.min(wall_clock), Duration::ZERO);
        let compute_age = |(&chain, timestamps): (&Chain, &Option<[CommitTimestamp; 2]>)| {
            let start = end.min((*timestamps)?[0]);
            let duration = Duration::from_nanos(std::mem::replace(&mut end, start).0 - start.0);
            if duration <= base_interval.saturating_mul(2) {
                age += duration;
            }
            Some((chain, (age, now)))
        };
        Self(chains.iter().rev().filter_map(compute_age).collect())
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

    const BASE_INTERVAL: Duration = Duration::from_secs(30);

    #[test]
    fn step_of_all_clocks_makes_no_chain_older() {
        let to_timestamp = |unix_s| CommitTimestamp::from_unix_time(Duration::from_secs(unix_s));
        let (now, step_s) = (Instant::now(), 3_000_000);
        let chains = [[100, 130], [130, step_s + 140], [step_s + 140, step_s + 150]];
        let chains =
            (1..).map(Chain).zip(chains.map(|times| Some(times.map(to_timestamp)))).collect();
        let ages =
            ChainAges::from_stored_chains(&chains, to_timestamp(step_s + 150), BASE_INTERVAL, now);
        assert_eq!(
            [1, 2, 3].map(|number| ages.get_age(Chain(number), now).as_secs()),
            [40, 10, 10]
        );
    }

    #[test]
    fn no_single_clock_makes_a_chain_older_and_a_future_chain_ages() {
        let to_timestamp = |unix_s| CommitTimestamp::from_unix_time(Duration::from_secs(unix_s));
        let (start, future_s) = (Instant::now(), 3_000_000);
        // The cluster's clock was ahead, or that of this machine is.
        for (second_first_s, wall_clock_s) in [(future_s, 130), (130, future_s)] {
            let chains = [(1, [100, 130]), (2, [second_first_s; 2])];
            let chains =
                chains.map(|(number, times)| (Chain(number), Some(times.map(to_timestamp))));
            let mut ages = ChainAges::from_stored_chains(
                &chains.into(),
                to_timestamp(wall_clock_s),
                BASE_INTERVAL,
                start,
            );
            for number in [2, 3] {
                ages.record_completion(Chain(number), start + Duration::from_secs(4));
            }
            let get_age_s =
                |number| ages.get_age(Chain(number), start + Duration::from_secs(5)).as_secs();
            assert_eq!([1, 2, 3].map(get_age_s), [35, 5, 1]);
        }
    }
}
