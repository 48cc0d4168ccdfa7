//! Decides, from the replicas that answer, how a partition without a primary can continue (R7).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use serde::Serialize;
use stampede_mutation::is_mutated;
use stampede_protocol::id::{Lineage, LogIndex, LogPosition, PartitionId, ServerId};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::membership::{Configuration, Member};
use stampede_protocol::recovery::{ForcedElection, ForcedQuorum, RecoveryId, ReplicaStatus};
use stampede_protocol::routing::ServerInfo;

use crate::versions::{choose_recovery_index, is_plausible_time};

/// What a partition without a primary needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Remedy {
    /// Its replicas can elect a primary themselves.
    Wait,
    /// A majority of the copies has state. No acknowledged commit is lost, unless one of their
    /// disks was rolled back.
    TrustDisks,
    /// The newest copy may lack acknowledged commits.
    AcceptDataLoss,
    /// A copy exists, but fewer than two servers answer, so it could not be replicated.
    StartServer,
    /// No server that answers holds a copy.
    RestoreBackup,
}

/// A copy from another recovery or group, or one that has served since a recovery left it out, whose commits the continuation would discard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ConflictingCopy {
    /// The server of the copy.
    pub server: ServerId,
    /// The last log entry of the copy.
    pub last: LogPosition,
    /// The number of rows in the copy.
    pub row_count: u64,
}

/// The copy from which a partition would continue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Continuation {
    /// The server of the newest copy.
    pub server: ServerId,
    /// The last log entry of that copy. Later commits, if there are any, are lost.
    pub last: LogPosition,
    /// The last entry that this copy knows to be committed. A loss of data commits the later ones too,
    /// although a lost primary may have reported their transactions as aborted.
    pub committed: LogPosition,
    /// The number of rows in that copy.
    pub row_count: u64,
    /// The processes that would vote. After a loss of data they are the new members.
    pub voters: Vec<Member>,
    /// The highest lineage that a replica reports.
    pub max_lineage: Lineage,
    /// The highest log index that a replica reports.
    pub max_index: LogIndex,
    /// The highest [`ReplicaStatus::version_clock_offset`], or that of another partition if every copy
    /// precedes a restore or a forced unfence.
    #[serde(skip)]
    pub version_clock_offset: Option<u64>,
    /// The highest [`ReplicaStatus::max_timestamp`], as a Unix time.
    #[serde(skip)]
    pub last_commit_time: Duration,
    /// The recoveries that a replica knows of.
    pub known_recoveries: BTreeSet<RecoveryId>,
    /// The copies from recoveries that the newest copy does not know of.
    pub conflicting_copies: Vec<ConflictingCopy>,
    /// The recoveries that a replica has observed, and that no answering replica holds or supersedes.
    pub unreachable_recoveries: BTreeSet<RecoveryId>,
}

/// The diagnosis of one partition without a primary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PartitionPlan {
    /// The partition.
    pub partition: PartitionId,
    /// What it needs.
    pub remedy: Remedy,
    /// Present if the remedy is a forced recovery.
    pub continuation: Option<Continuation>,
    /// The servers of its newest known configuration that do not answer.
    pub unreachable_servers: Vec<ServerId>,
    /// The servers of that configuration that answer, but may have lost their copy.
    pub stateless_servers: Vec<ServerId>,
}

impl PartitionPlan {
    /// Returns the request for the server of the continuation, or `None` if there is no continuation
    /// or no lineage is left.
    pub fn create_election(
        &self,
        unix_time: Duration,
        rng: &mut impl Rng,
    ) -> Option<ForcedElection> {
        let Continuation {
            voters,
            max_lineage,
            max_index,
            version_clock_offset,
            last_commit_time,
            known_recoveries,
            unreachable_recoveries,
            ..
        } = self.continuation.as_ref()?;
        let quorum = match self.remedy {
            Remedy::AcceptDataLoss => ForcedQuorum::NewLineage {
                lineage: max_lineage.to_next(rng.random())?,
                voters: *voters.first_chunk()?,
                superseded_recoveries: (known_recoveries.union(unreachable_recoveries).copied())
                    .chain([RecoveryId::from_lineage(*max_lineage)])
                    .collect(),
            },
            _ => ForcedQuorum::TrustedDisks(voters[..].into()),
        };
        // At a time before the surviving commits, the version clock may point into the lost ones.
        let version_clock_offset =
            version_clock_offset.filter(|_| is_plausible_time(unix_time, *last_commit_time));
        Some(ForcedElection {
            first_index: choose_recovery_index(
                *max_index,
                version_clock_offset.filter(|_| !is_mutated("recovery-passes-version-clock")),
                &quorum,
                unix_time,
                rng,
            ),
            quorum,
            unix_time,
        })
    }
}

/// Plans for `partition`, given the status of its replica on each server that answers. Returns
/// `None` if it has a primary.
pub fn plan_partition(
    partition: PartitionId,
    replicas: &BTreeMap<ServerId, ReplicaStatus>,
    servers: &BTreeMap<ServerId, ServerInfo>,
) -> Option<PartitionPlan> {
    if replicas.values().any(|replica| replica.primary.is_some()) {
        return None;
    }
    let mut plan = PartitionPlan {
        partition,
        remedy: Remedy::RestoreBackup,
        continuation: None,
        unreachable_servers: Vec::new(),
        stateless_servers: Vec::new(),
    };
    let Some((newest, configuration)) = find_newest_copy(replicas) else { return Some(plan) };
    for server in configuration.iterate_servers() {
        match replicas.get(&server) {
            None => plan.unreachable_servers.push(server),
            Some(replica) if replica.is_no_state => plan.stateless_servers.push(server),
            Some(_) => {}
        }
    }

    // These are the rules of the two elections (R3, R6), and then the first without incarnations.
    let lineage = newest.last.epoch.get_lineage();
    let find_voter = |member: Member| {
        replicas.get(&member.server).filter(|voter| {
            voter.last <= newest.last && !voter.last.epoch.get_lineage().is_concurrent_with(lineage)
        })
    };
    let is_current = |member| find_voter(member).is_some_and(|voter| voter.member == member);
    let has_state = |member| find_voter(member).is_some_and(|voter| !voter.is_no_state);
    let is_unpaused = |member| find_voter(member).is_some_and(|voter| !voter.may_be_left_out);
    let is_confirmed =
        configuration.iterate_members().any(is_unpaused) || plan.unreachable_servers.is_empty();
    let can_elect = configuration.has_quorum(is_current) && is_confirmed
        || configuration.iterate_members().all(has_state);
    let max_lineage = replicas.values().map(|replica| replica.epoch.get_lineage()).max()?;
    let conflicting_copies = list_conflicting_copies(newest, replicas);
    let is_fenced = lineage < max_lineage || !conflicting_copies.is_empty();
    if can_elect && !is_fenced {
        return Some(PartitionPlan { remedy: Remedy::Wait, ..plan });
    }
    // A tombstone after the newest copy proves that the partition went on without that copy.
    let is_superseded = is_fenced || replicas.values().any(|replica| replica.last > newest.last);
    let (remedy, voters) = if configuration.has_quorum(has_state) && !is_superseded {
        let others = iterate_other_processes(newest.member, &configuration, replicas);
        (Remedy::TrustDisks, std::iter::once(newest.member).chain(others).collect())
    } else {
        match choose_voters(partition, newest.member, &configuration, replicas, servers) {
            Some(voters) => (Remedy::AcceptDataLoss, voters.to_vec()),
            None => return Some(PartitionPlan { remedy: Remedy::StartServer, ..plan }),
        }
    };
    let known_recoveries = replicas.values().flat_map(|replica| {
        let observed = RecoveryId::from_lineage(replica.epoch.get_lineage());
        replica.recovery_history.iterate_recoveries().chain([observed])
    });
    let continuation = Continuation {
        server: newest.member.server,
        last: newest.last,
        committed: newest.committed,
        row_count: newest.row_count,
        voters,
        max_lineage,
        max_index: replicas.values().map(|replica| replica.last.index).max()?,
        version_clock_offset: replicas
            .values()
            .filter_map(|replica| replica.version_clock_offset)
            .max(),
        last_commit_time: Duration::from_micros(
            replicas.values().map(|replica| replica.max_timestamp).max()?.to_unix_us(),
        ),
        known_recoveries: known_recoveries.collect(),
        conflicting_copies,
        unreachable_recoveries: find_unreachable_recoveries(replicas),
    };
    Some(PartitionPlan { remedy, continuation: Some(continuation), ..plan })
}

/// Returns the newest copy with its configuration. Of lineages that no other supersedes, it takes the
/// one whose last recovery has the latest time.
fn find_newest_copy(
    replicas: &BTreeMap<ServerId, ReplicaStatus>,
) -> Option<(&ReplicaStatus, Configuration)> {
    let copies = replicas.values().filter_map(|replica| Some((replica, replica.configuration?)));
    let get_lineage = |copy: &ReplicaStatus| copy.last.epoch.get_lineage();
    let is_superseded = |copy: &ReplicaStatus| {
        let recovery = copy.recovery_history.last_recovery;
        copies.clone().any(|(other, _)| other.recovery_history.can_replace(recovery))
    };
    // A group from old disks can have the higher epoch (R36).
    let is_shorter_rival = |copy: &ReplicaStatus| {
        let mut rivals = copies.clone().filter(|(other, _)| is_rival_copy(other, copy));
        rivals.any(|(other, _)| other.committed.index > copy.last.index)
    };
    // A recovery by an earlier release has no time, but a later one has skipped to higher indexes.
    let (latest, _) =
        copies.clone().filter(|(copy, _)| !is_superseded(copy)).max_by_key(|(copy, _)| {
            (copy.recovery_history.unix_time, get_lineage(copy).get_generation(), copy.last.index)
        })?;
    copies
        .clone()
        .filter(|(copy, _)| get_lineage(copy) == get_lineage(latest) && !is_shorter_rival(copy))
        .max_by_key(|(copy, _)| (copy.last, !copy.is_no_state))
}

/// Returns whether `copy` is fenced, and belongs to another group of the lineage of `other` (R36).
fn is_rival_copy(copy: &ReplicaStatus, other: &ReplicaStatus) -> bool {
    let lineage = copy.last.epoch.get_lineage();
    // Within one group, a later epoch continues every committed entry.
    let lacks_commit = |first: &ReplicaStatus, second: &ReplicaStatus| {
        first.last.epoch > second.committed.epoch && first.last.index <= second.committed.index
    };
    let common_index = copy.committed.index.min(other.committed.index);
    lineage == other.last.epoch.get_lineage()
        && lineage < copy.epoch.get_lineage()
        && copy.configuration.zip(other.configuration).is_some_and(|(own, others)| {
            own.iterate_servers().all(|server| !others.has_server(server))
                || lacks_commit(copy, other)
                || lacks_commit(other, copy)
                || copy
                    .restart_history
                    .find_divergence(&other.restart_history, common_index)
                    .is_some()
        })
}

/// Returns the copies that may hold commits from after a recovery of which `newest` does not know (R22), or those
/// of a second group.
fn list_conflicting_copies(
    newest: &ReplicaStatus,
    replicas: &BTreeMap<ServerId, ReplicaStatus>,
) -> Vec<ConflictingCopy> {
    let conflicting = replicas.values().filter(|copy| {
        is_rival_copy(copy, newest)
            || copy.configuration.is_some()
                && copy.last.epoch.get_lineage() != newest.last.epoch.get_lineage()
                && (!newest.recovery_history.can_replace(copy.recovery_history.last_recovery)
                    || newest.recovery_history.is_outlived_by(copy.max_timestamp))
    });
    let describe_copy = |copy: &ReplicaStatus| ConflictingCopy {
        server: copy.member.server,
        last: copy.last,
        row_count: copy.row_count,
    };
    conflicting.map(describe_copy).collect()
}

/// Returns [`Continuation::unreachable_recoveries`].
fn find_unreachable_recoveries(
    replicas: &BTreeMap<ServerId, ReplicaStatus>,
) -> BTreeSet<RecoveryId> {
    let logged = BTreeSet::from_iter(
        replicas.values().flat_map(|replica| replica.recovery_history.iterate_recoveries()),
    );
    let observed =
        replicas.values().flat_map(|replica| replica.observed_recoveries.iter().copied());
    observed.filter(|recovery| !recovery.is_initial() && !logged.contains(recovery)).collect()
}

/// Iterates over the processes that answer for the servers of `configuration`, except `primary`.
fn iterate_other_processes(
    primary: Member,
    configuration: &Configuration,
    replicas: &BTreeMap<ServerId, ReplicaStatus>,
) -> impl Iterator<Item = Member> {
    let servers = configuration.iterate_servers().filter(move |&server| server != primary.server);
    servers.filter_map(|server| Some(replicas.get(&server)?.member))
}

/// Returns `primary`, the other servers of `configuration` that answer, one more server if that is
/// needed for a quorum, and otherwise an unreachable member, which the planner will replace.
fn choose_voters(
    partition: PartitionId,
    primary: Member,
    configuration: &Configuration,
    replicas: &BTreeMap<ServerId, ReplicaStatus>,
    servers: &BTreeMap<ServerId, ServerInfo>,
) -> Option<[Member; REPLICA_COUNT]> {
    let mut voters = vec![primary];
    voters.extend(iterate_other_processes(primary, configuration, replicas));
    if voters.len() == 1 {
        let get_zone = |server| servers.get(&server).map(|info| &info.zone);
        let get_cost = |member: &Member| {
            let key = member.server.0.to_le_bytes();
            let tie_breaker = xxhash_rust::xxh3::xxh3_64_with_seed(&key, partition.0.into());
            (get_zone(member.server) == get_zone(primary.server), tie_breaker)
        };
        let members = replicas.values().map(|replica| replica.member);
        voters.push(members.filter(|&member| member != primary).min_by_key(get_cost)?);
    }
    voters.extend(configuration.voters.iter().filter(|old| !replicas.contains_key(&old.server)));
    voters.first_chunk().copied()
}

#[cfg(test)]
mod tests {
    use stampede_protocol::id::{Epoch, Incarnation};

    use super::*;

    /// The replica of a server whose process has incarnation 0 unless it has restarted.
    #[derive(Clone, Copy)]
    enum Replica {
        Down,
        Running(u64),
        Restarted(u64),
        Empty,
        Tombstone(u64),
    }
    use Replica::*;

    fn create_member(server: u32, incarnation: u64) -> Member {
        Member { server: ServerId(server), incarnation: Incarnation(incarnation) }
    }

    /// Servers 0 to 2 are the members. Returns the remedy and the servers of the voters.
    fn plan_replicas(replicas: &[Replica]) -> (Remedy, Option<Vec<u32>>) {
        let configuration = Configuration::new([0, 1, 2].map(|server| create_member(server, 0)));
        let statuses = replicas.iter().zip(0..).filter_map(|(&replica, server)| {
            let index = match replica {
                Down => return None,
                Empty => 0,
                Running(index) | Restarted(index) | Tombstone(index) => index,
            };
            let last = LogPosition { epoch: Epoch(1), index };
            let status = ReplicaStatus {
                member: create_member(server, u64::from(!matches!(replica, Running(_)))),
                epoch: Epoch(1),
                primary: None,
                configuration: matches!(replica, Running(_) | Restarted(_))
                    .then_some(configuration),
                is_no_state: matches!(replica, Empty),
                last,
                committed: last,
                row_count: 0,
                intent_count: 0,
                byte_count: 0,
                restore_stream_id: None,
                version_clock_offset: None,
                recovery_history: Default::default(),
                unix_time: None,
                max_timestamp: Default::default(),
                may_be_left_out: false,
                observed_recoveries: BTreeSet::new(),
                restart_history: Default::default(),
            };
            Some((ServerId(server), status))
        });
        let plan = plan_partition(PartitionId(0), &statuses.collect(), &BTreeMap::new()).unwrap();
        let list_servers =
            |next: Continuation| next.voters.iter().map(|voter| voter.server.0).collect();
        (plan.remedy, plan.continuation.map(list_servers))
    }

    #[test]
    fn partition_that_can_elect_needs_no_recovery() {
        assert_eq!(plan_replicas(&[Running(5), Running(4), Down]), (Remedy::Wait, None));
        assert_eq!(
            plan_replicas(&[Restarted(5), Restarted(4), Restarted(1)]),
            (Remedy::Wait, None)
        );
    }

    #[test]
    fn two_disks_are_trusted_and_the_longer_log_wins() {
        assert_eq!(
            plan_replicas(&[Restarted(5), Restarted(4), Empty]),
            (Remedy::TrustDisks, Some(vec![0, 1, 2]))
        );
        assert_eq!(
            plan_replicas(&[Restarted(4), Down, Restarted(5)]),
            (Remedy::TrustDisks, Some(vec![2, 0]))
        );
        assert_eq!(
            plan_replicas(&[Running(6), Down, Restarted(5)]),
            (Remedy::TrustDisks, Some(vec![0, 2]))
        );
    }

    #[test]
    fn a_single_or_superseded_copy_may_lose_data() {
        let loss = Remedy::AcceptDataLoss;
        assert_eq!(plan_replicas(&[Empty, Running(5), Empty]), (loss, Some(vec![1, 0, 2])));
        assert_eq!(plan_replicas(&[Down, Restarted(5), Empty]), (loss, Some(vec![1, 2, 0])));
        assert_eq!(
            plan_replicas(&[Down, Running(5), Down, Tombstone(0)]),
            (loss, Some(vec![1, 3, 0]))
        );
        assert_eq!(
            plan_replicas(&[Restarted(5), Restarted(4), Down, Tombstone(9)]),
            (loss, Some(vec![0, 1, 2]))
        );
    }

    #[test]
    fn nothing_is_forced_without_a_copy_or_a_second_server() {
        assert_eq!(plan_replicas(&[Down, Running(5), Down]), (Remedy::StartServer, None));
        assert_eq!(plan_replicas(&[Empty, Empty, Down]), (Remedy::RestoreBackup, None));
    }
}
