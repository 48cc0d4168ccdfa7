//! The invariants that are asserted after each turn, so that a violation fails next to its cause.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeInclusive};

use rustc_hash::FxHashMap;
use stampede_protocol::id::{Epoch, Incarnation, Lineage, LogIndex, LogPosition, PartitionId};
use stampede_protocol::membership::Member;
use stampede_protocol::recovery::{ForcedQuorum, RecoveryId, ReplicaStatus};
use stampede_worker::Worker;

use super::Simulation;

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
    allows_rival_groups: bool,
    pub fetches: super::sequencer::FetchChecker,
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
            if self.allows_rival_groups {
                continue;
            }
            let status = worker.get_environment().inspect(replica).get_status();
            let history = self.partitions.entry(partition).or_default();
            if let Err(violation) = history.record_status(&status, replica.is_primary()) {
                panic!("partition {partition}: {violation}\n{status:?}");
            }
        }
    }
}

impl Simulation {
    /// Records that all servers have returned to old disks, so that their logs continue no earlier state.
    pub fn record_cluster_rollback(&mut self) {
        self.invariants.partitions.clear();
        self.allow_lost_ticks();
    }

    /// Stops comparing the replicas with each other, for a test in which old disks elect a second group.
    pub fn allow_rival_groups(&mut self) {
        self.invariants.allows_rival_groups = true;
        self.allow_lost_ticks();
    }

    /// Records which copies of `partition` the operator gives up by requesting `quorum`.
    pub(crate) fn record_forced_quorum(&mut self, partition: PartitionId, quorum: &ForcedQuorum) {
        if let ForcedQuorum::NewLineage { superseded_recoveries, .. } = quorum {
            let history = self.invariants.partitions.entry(partition).or_default();
            history.superseded_recoveries.extend(superseded_recoveries);
        }
    }
}

/// The uncommitted entries that the first primary of `lineage` took over from a lower lineage.
struct InheritedEntries {
    lineage: Lineage,
    committed: LogPosition,
    last: LogPosition,
}

#[derive(Default)]
struct PartitionHistory {
    /// The last status of each process.
    statuses: FxHashMap<Incarnation, ReplicaStatus>,
    /// The recoveries that a later `--accept-data-loss` knew of.
    superseded_recoveries: BTreeSet<RecoveryId>,
    inherited_entries: Vec<InheritedEntries>,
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
        if let Some(previous) = self.statuses.insert(member.incarnation, status.clone()) {
            self.record_transition(&previous, status, is_primary)?;
        }
        if status.configuration.is_none() {
            return Ok(());
        } else if committed.index > last.index {
            return Err(format!("commit index {} is beyond the log", committed.index));
        } else if is_primary {
            self.record_primary(status)?;
        }
        self.is_restored |= status.restore_stream_id.is_some();
        // A new lineage commits the survivor's last entries, which the old one may have replaced.
        let is_inherited = self.inherited_entries.iter().any(|entries| {
            entries.lineage <= epoch.get_lineage()
                && entries.committed < committed
                && committed <= entries.last
        });
        if self.is_restored || is_inherited {
            return Ok(());
        }
        let known_commit = self.known_commits.entry(epoch).or_insert(committed);
        *known_commit = committed.max(*known_commit);
        self.record_commit(committed)
    }

    /// The epoch of a process never falls, and it gives up a recovered copy only if an operator has (R22).
    fn record_transition(
        &mut self,
        previous: &ReplicaStatus,
        status: &ReplicaStatus,
        is_primary: bool,
    ) -> Result<(), String> {
        if status.epoch < previous.epoch {
            return Err(format!("the epoch fell from {} to {}", previous.epoch, status.epoch));
        }
        let &ReplicaStatus { configuration, committed, last, .. } = previous;
        if configuration.is_none() || is_same_lineage(last.epoch, status.last.epoch) {
            return Ok(());
        }
        let recovery = previous.recovery_history.last_recovery;
        if is_primary {
            let lineage = status.epoch.get_lineage();
            self.inherited_entries.push(InheritedEntries { lineage, committed, last });
            // Its followers pass through this log, even if the plan was older than the log's recovery.
            self.superseded_recoveries.extend(previous.recovery_history.iterate_recoveries());
        } else if !recovery.is_initial() && !self.superseded_recoveries.contains(&recovery) {
            return Err(format!("no operator has given up the discarded copy {previous:?}"));
        }
        Ok(())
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
