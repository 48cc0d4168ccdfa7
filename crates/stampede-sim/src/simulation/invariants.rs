//! The invariants that are asserted after each turn, so that a violation fails next to its cause.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};

use rustc_hash::FxHashMap;
use stampede_core::Worker;
use stampede_protocol::id::{Epoch, Incarnation, LogIndex, LogPosition, PartitionId};
use stampede_protocol::membership::Member;
use stampede_protocol::recovery::ReplicaStatus;

/// A turn is followed by the checks of this many partitions, in rotation. Most clusters have fewer.
const PARTITIONS_PER_TURN: usize = 8;
/// A larger cluster may hold thousands of locks, so they are checked only once in this many turns.
const LARGE_LOCK_CHECK_INTERVAL: u64 = 256;

/// Compares the state of each replica with what all replicas of its partition have ever shown.
#[derive(Default)]
pub(super) struct InvariantChecker {
    partitions: FxHashMap<PartitionId, PartitionHistory>,
    next_partition_index: usize,
    turn_count: u64,
}

impl InvariantChecker {
    /// Checks the replicas of `worker`, in a cluster of `partition_count` data partitions.
    pub fn check_worker(&mut self, worker: &Worker, partition_count: u16) {
        let total_count = usize::from(partition_count) + 1;
        self.turn_count += 1;
        if total_count <= PARTITIONS_PER_TURN
            || self.turn_count.is_multiple_of(LARGE_LOCK_CHECK_INTERVAL)
        {
            worker.check_invariants();
        }
        for _ in 0..total_count.min(PARTITIONS_PER_TURN) {
            self.next_partition_index = (self.next_partition_index + 1) % total_count;
            let partition = PartitionId::from_index(self.next_partition_index);
            let Some(replica) = worker.get_replica(partition) else { continue };
            replica.check_invariants(worker.get_environment().turn.member);
            let status = worker.get_environment().inspect(replica).get_status();
            let history = self.partitions.entry(partition).or_default();
            if let Err(violation) = history.record_status(&status, replica.is_primary()) {
                panic!("partition {partition}: {violation}\n{status:?}");
            }
        }
    }
}

#[derive(Default)]
struct PartitionHistory {
    /// The highest epoch of each process.
    epochs: FxHashMap<Incarnation, Epoch>,
    primaries: BTreeMap<Epoch, Member>,
    /// The indexes at which entries of each epoch are known to be committed.
    committed_indexes: BTreeMap<Epoch, RangeInclusive<LogIndex>>,
    /// The last position that a replica in each epoch knew to be committed.
    known_commits: BTreeMap<Epoch, LogPosition>,
    /// The commit index of a restored partition may cover an image that no quorum holds.
    is_restored: bool,
}

impl PartitionHistory {
    fn record_status(&mut self, status: &ReplicaStatus, is_primary: bool) -> Result<(), String> {
        let &ReplicaStatus { member, epoch, last, committed, .. } = status;
        let previous_epoch = self.epochs.insert(member.incarnation, epoch).unwrap_or(epoch);
        if epoch < previous_epoch {
            return Err(format!("the epoch fell from {previous_epoch} to {epoch}"));
        } else if status.configuration.is_none() {
            return Ok(());
        } else if committed.index > last.index {
            return Err(format!("commit index {} is beyond the log", committed.index));
        } else if is_primary {
            self.record_primary(status)?;
        }
        self.is_restored |= status.restore_stream_id.is_some();
        // A new lineage commits the survivor's last entries, which the old one may have replaced.
        if self.is_restored || !is_same_lineage(committed.epoch, epoch) {
            return Ok(());
        }
        let known_commit = self.known_commits.entry(epoch).or_insert(committed);
        *known_commit = committed.max(*known_commit);
        self.record_commit(committed)
    }

    /// An epoch has one primary, whose log holds every entry that was committed before it.
    fn record_primary(&mut self, status: &ReplicaStatus) -> Result<(), String> {
        let epoch = status.epoch;
        let first_primary = *self.primaries.entry(epoch).or_insert(status.member);
        if first_primary != status.member {
            return Err(format!("epoch {epoch} already had the primary {first_primary:?}"));
        }
        let earlier_commits = self.known_commits.range(..epoch).map(|(_, position)| position);
        let mut required = earlier_commits.filter(|commit| is_same_lineage(commit.epoch, epoch));
        match required.find(|commit| **commit > status.last || commit.index > status.last.index) {
            Some(lost) => Err(format!("the primary lacks the committed entry {lost:?}")),
            None => Ok(()),
        }
    }

    /// All committed entries lie in one log, in which the epoch never falls.
    fn record_commit(&mut self, position: LogPosition) -> Result<(), String> {
        let LogPosition { epoch, index } = position;
        let indexes = self.committed_indexes.entry(epoch).or_insert(index..=index);
        *indexes = index.min(*indexes.start())..=index.max(*indexes.end());
        let earlier = self.committed_indexes.range(..epoch).next_back();
        let later = self.committed_indexes.range((Bound::Excluded(epoch), Bound::Unbounded)).next();
        let conflicts = [
            earlier.filter(|(_, indexes)| *indexes.end() >= index),
            later.filter(|(_, indexes)| *indexes.start() <= index),
        ];
        match conflicts.into_iter().flatten().find(|(other, _)| is_same_lineage(**other, epoch)) {
            Some((other_epoch, indexes)) => Err(format!(
                "{position:?} is committed, and so are the entries {indexes:?} of epoch {other_epoch}"
            )),
            None => Ok(()),
        }
    }
}

/// A recovery that accepts data loss starts a lineage that may lack earlier commits.
fn is_same_lineage(first: Epoch, second: Epoch) -> bool {
    first.get_lineage() == second.get_lineage()
}
