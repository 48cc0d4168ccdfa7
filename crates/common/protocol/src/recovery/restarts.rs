//! Which restart elections a log includes (R36).
//!
//! A group from old disks begins with a restart election, so its log and the current one differ in that record.

use serde::{Deserialize, Serialize};

use crate::id::{Incarnation, LogIndex};
use crate::time::CommitTimestamp;

/// The number of elections that a history retains.
const MAX_ELECTION_COUNT: usize = 16;

/// One restart election (R6), which `recover --trust-disks` may have forced (R19).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartElection {
    /// The index of the entry that records it, or the first index that this entry has skipped.
    pub index: LogIndex,
    /// The process that won it.
    pub winner: Incarnation,
    /// At least the timestamp of every earlier commit, and less than that of every later one.
    pub max_timestamp: CommitTimestamp,
}

/// The last restart elections of a log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartHistory {
    /// The elections up to this index are unknown.
    pub floor_index: LogIndex,
    /// The elections, in the order of their indexes.
    pub elections: Vec<RestartElection>,
}

/// How two logs differ in their restart elections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestartDivergence {
    /// This log has left the other one with that election.
    Own(RestartElection),
    /// The other log has an election that this one lacks, and none of this log's own precedes it.
    Other,
}

impl RestartHistory {
    /// Returns whether the log has had no restart election and no restore.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Appends `election`, and drops the oldest one if the history is full.
    pub fn record_election(&mut self, election: RestartElection) {
        self.elections.retain(|earlier| earlier.index > self.floor_index);
        if self.elections.len() >= MAX_ELECTION_COUNT {
            self.floor_index = self.elections.remove(0).index;
        }
        self.elections.push(election);
    }

    /// Returns the first difference up to `max_index`, which both logs have committed and applied.
    pub fn find_divergence(&self, other: &Self, max_index: LogIndex) -> Option<RestartDivergence> {
        let range = self.floor_index.max(other.floor_index).saturating_add(1)..=max_index;
        let find_exclusive = |first: &Self, second: &Self| {
            (first.elections.iter().copied()).find(|election| {
                range.contains(&election.index) && !second.elections.contains(election)
            })
        };
        match (find_exclusive(self, other), find_exclusive(other, self)) {
            (Some(own), Some(others)) if own.index < others.index => {
                Some(RestartDivergence::Own(own))
            }
            (_, Some(_)) => Some(RestartDivergence::Other),
            (own, None) => own.map(RestartDivergence::Own),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_history(indexes: impl IntoIterator<Item = LogIndex>, winner: u64) -> RestartHistory {
        let (mut history, winner) = (RestartHistory::default(), Incarnation(winner));
        for index in indexes {
            history.record_election(RestartElection {
                index,
                winner,
                max_timestamp: CommitTimestamp::ZERO,
            });
        }
        history
    }

    #[test]
    fn prefix_does_not_diverge_from_a_log_that_has_dropped_its_elections() {
        for election_count in 0..3 * MAX_ELECTION_COUNT as u64 {
            let longer = create_history(1..=election_count, 1);
            assert!(longer.elections.len() <= MAX_ELECTION_COUNT);
            for last_index in 0..=election_count {
                let prefix = create_history(1..=last_index, 1);
                assert_eq!(prefix.find_divergence(&longer, last_index), None);
                assert_eq!(longer.find_divergence(&prefix, last_index), None);
            }
        }
    }

    #[test]
    fn first_exclusive_election_names_the_log_that_has_diverged() {
        let (early, late) = (create_history([3, 5], 1), create_history([3, 7], 1));
        assert_eq!(early.find_divergence(&late, 4), None);
        for max_index in [5, 7] {
            let expected = RestartDivergence::Own(early.elections[1]);
            assert_eq!(early.find_divergence(&late, max_index), Some(expected));
            assert_eq!(late.find_divergence(&early, max_index), Some(RestartDivergence::Other));
        }
        let other_winner = create_history([3], 2);
        assert_eq!(early.find_divergence(&other_winner, 4), Some(RestartDivergence::Other));
    }
}
