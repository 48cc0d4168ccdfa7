//! The steps of `recover`.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use stampede_backup::recovery::{PartitionPlan, Remedy, plan_partition};
use stampede_client::Target;
use stampede_protocol::client::RequestBody;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::recovery::{ForcedElection, ReplicaRequest};

use super::{get_unix_time, start_call};
use crate::{LIVENESS_TIMEOUT, Simulation, Ticket};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The forced election that `recover` has planned for one partition.
#[derive(Clone, Debug)]
pub struct Recovery {
    /// The partition.
    pub partition: PartitionId,
    /// The flag that the operator must give.
    pub remedy: Remedy,
    /// The server that campaigns.
    pub candidate: ServerId,
    /// The request to that server.
    pub election: ForcedElection,
}

impl Recovery {
    /// Plans from the replicas on those of `servers` that run. Returns `None` if the partition needs
    /// no forced election or cannot hold one.
    pub fn plan(
        simulation: &Simulation,
        partition: PartitionId,
        servers: &[ServerId],
    ) -> Option<Self> {
        let plan = inspect_partition(simulation, partition, servers)?;
        // Operators that plan in the same instant draw different lineages, as separate processes do.
        let mix_server = |seed: u64, server: &ServerId| seed.rotate_left(8) ^ u64::from(server.0);
        let rng =
            &mut SmallRng::seed_from_u64(servers.iter().fold(simulation.get_digest(), mix_server));
        let election = plan.create_election(get_unix_time(simulation), rng)?;
        Some(Self {
            partition,
            remedy: plan.remedy,
            candidate: plan.continuation?.server,
            election,
        })
    }

    /// Sends the request once.
    pub fn start_request(&self, simulation: &mut Simulation) -> Ticket {
        tracing::info!(time_us = simulation.get_time().0, "{self:?}");
        simulation.record_forced_quorum(self.partition, &self.election.quorum);
        let body = RequestBody::Replica(ReplicaRequest::ForceElection(self.election.clone()));
        start_call(simulation, Target::Replica(self.candidate, self.partition), &body)
    }

    /// Returns whether the candidate has committed an entry of its current epoch.
    pub fn is_complete(&self, simulation: &Simulation) -> bool {
        let status = simulation.get_replica_status(self.candidate, self.partition);
        status.is_some_and(|status| {
            status.primary.is_some() && status.committed.epoch == status.epoch
        })
    }
}

impl Simulation {
    /// Sends `--trust-disks` once for each partition that has no primary although all of its servers run,
    /// because `damaged_server` alone has no state (R6).
    ///
    /// The copy that a joint configuration adds may still be no-state too (R5). That looks like a second lost
    /// disk, so the remedy may be `--accept-data-loss`. The check of the history still permits no lost commit.
    pub fn trust_remaining_disks(&mut self, damaged_server: ServerId) {
        let servers = self.list_servers();
        for partition in PartitionId::iterate_all(self.get_options().partition_count) {
            let is_blocked = inspect_partition(self, partition, &servers).is_some_and(|plan| {
                let other_servers =
                    plan.stateless_servers.iter().filter(|&&id| id != damaged_server);
                let is_expected_remedy = match Vec::from_iter(other_servers)[..] {
                    [] => plan.remedy == Remedy::TrustDisks,
                    [&server] => {
                        matches!(plan.remedy, Remedy::TrustDisks | Remedy::AcceptDataLoss)
                            && is_joining_server(self, &plan, server)
                    }
                    _ => false,
                };
                is_expected_remedy
                    && plan.unreachable_servers.is_empty()
                    && plan.stateless_servers.contains(&damaged_server)
            });
            if is_blocked && let Some(recovery) = Recovery::plan(self, partition, &servers) {
                recovery.start_request(self);
            }
        }
    }

    /// Repairs every fault, repeats [`Self::trust_remaining_disks`] while a partition may need it, and recovers the sequencer.
    #[track_caller]
    pub fn recover_from_lost_disk(&mut self, damaged_server: ServerId) {
        self.repair_all_faults();
        let is_complete = |simulation: &Self| {
            let mut partitions = PartitionId::iterate_all(simulation.get_options().partition_count);
            !simulation.list_servers().into_iter().any(|server| simulation.is_stopping(server))
                && partitions.all(|partition| has_running_quorum(simulation, partition))
        };
        let deadline = self.get_time() + LIVENESS_TIMEOUT;
        while !is_complete(self) {
            let is_in_time = self.get_time() < deadline;
            assert!(is_in_time, "a partition has no quorum\n{}", self.describe_cluster());
            self.trust_remaining_disks(damaged_server);
            self.run_for(RETRY_INTERVAL);
        }
        self.recover_sequencer();
    }
}

/// Returns whether `partition` has a primary, and a quorum of its member processes runs.
fn has_running_quorum(simulation: &Simulation, partition: PartitionId) -> bool {
    let get_status = |server| simulation.get_replica_status(server, partition);
    let primary = simulation.find_primary(partition).and_then(get_status);
    primary.and_then(|primary| primary.configuration).is_some_and(|configuration| {
        configuration
            .has_quorum(|member| get_status(member.server).is_some_and(|own| own.member == member))
    })
}

fn inspect_partition(
    simulation: &Simulation,
    partition: PartitionId,
    servers: &[ServerId],
) -> Option<PartitionPlan> {
    let inspect = |&server| Some((server, simulation.get_replica_status(server, partition)?));
    plan_partition(partition, &servers.iter().filter_map(inspect).collect(), &BTreeMap::new())
}

/// Recovers `partition` from `servers` without interruption, and asserts that it needs `remedy`.
#[track_caller]
pub fn recover_partition(
    simulation: &mut Simulation,
    partition: PartitionId,
    servers: &[ServerId],
    remedy: Remedy,
) {
    let recovery = Recovery::plan(simulation, partition, servers).expect("a recovery is needed");
    assert_eq!(recovery.remedy, remedy, "partition {partition}");
    simulation.force_sequencer(servers);
    let deadline = simulation.get_time() + LIVENESS_TIMEOUT;
    while !recovery.is_complete(simulation) {
        assert!(
            simulation.get_time() < deadline,
            "{recovery:?}\n{}",
            simulation.describe_cluster()
        );
        recovery.start_request(simulation);
        simulation.run_until(RETRY_INTERVAL, |simulation| recovery.is_complete(simulation));
    }
}

/// Returns whether the configuration that `plan` continues is joint, and adds `server`.
fn is_joining_server(simulation: &Simulation, plan: &PartitionPlan, server: ServerId) -> bool {
    let configuration = plan.continuation.as_ref().and_then(|continuation| {
        simulation.get_replica_status(continuation.server, plan.partition)?.configuration
    });
    configuration.is_some_and(|configuration| {
        configuration.has_server(server)
            && configuration.voters.iter().all(|member| member.server != server)
    })
}
