//! Whether a server can take requests, and whether the next one may be stopped.

use std::ops::Range;

use stampede_protocol::control::Redundancy;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_transaction::is_awaiting_restore;

use super::Worker;
use super::isolation::is_isolated;

/// Why a server fails a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    /// Its workers have not started.
    #[error("the server is loading its log")]
    Loading,
    /// It has not heard from its cluster yet.
    #[error("the server has not joined a cluster")]
    Starting,
    /// It has begun a graceful stop.
    #[error("the server is stopping")]
    Stopping,
    /// A worker or the control thread does not answer.
    #[error("a thread of the server is stalled")]
    Stalled,
    /// It suspects all of its peers.
    #[error("the server reaches none of its peers")]
    Isolated,
    /// Its peers cannot dial it, or have not tried yet.
    #[error("no peer connects to the advertised address; check --advertise-host and firewalls")]
    Unreachable,
    /// It has not tried to connect to every other server yet.
    #[error("the server is connecting to its peers")]
    Connecting,
    /// Its log cannot be written.
    #[error("the disk refuses writes")]
    DiskFailing,
    /// This process does not count toward the quorum of a partition that it holds.
    #[error("the server has not rejoined partition {0}")]
    Rejoining(PartitionId),
    /// A partition has no responsive primary.
    #[error("partition {0} has no primary")]
    NoPrimary(PartitionId),
    /// A partition that it holds refuses requests until it is restored.
    #[error("partition {0} awaits its restore; if that was interrupted, repeat it")]
    AwaitingRestore(PartitionId),
    /// Its routing table names no primary for a partition.
    #[error("the server does not know the primary of partition {0}")]
    NoRoute(PartitionId),
    /// A server that holds copies is down, stopping, or cut off from one that holds other copies of them.
    #[error("server {0} holds copies, and is down, stopping or cut off from a peer")]
    MissingServer(ServerId),
    /// A partition could not lose another server.
    #[error("partition {0} lacks a current copy, or is changing its members")]
    MissingCopy(PartitionId),
    /// It is a member of the sequencer, and lacks the reports of the others (R84) or a saved ceiling (R71).
    #[error("the server has not rejoined the sequencer")]
    RejoiningSequencer,
    /// It has no recent verdict of the planner.
    #[error(
        "the planner has not confirmed that the partitions and the sequencer can lose a server"
    )]
    Unconfirmed,
}

/// The first failed checks among the partitions that were visited so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct PartitionReadiness {
    replica_failure: Option<NotReady>,
    route_failure: Option<NotReady>,
}

impl Worker {
    /// Succeeds if the worker can route requests. The state of single partitions does not matter,
    /// because every other server would fail their requests too.
    pub fn check_serving(&self) -> Result<(), NotReady> {
        let environment = &self.environment;
        if environment.turn.is_stopping {
            return Err(NotReady::Stopping);
        }
        if environment.view.client_generation.is_none() {
            return Err(NotReady::Starting);
        }
        if is_isolated(environment) { Err(NotReady::Isolated) } else { Ok(()) }
    }

    /// If this succeeds on all workers of a server, any one server of the cluster may be stopped.
    pub fn check_readiness(&self) -> Result<(), NotReady> {
        let mut readiness = PartitionReadiness::default();
        self.check_partitions(0..self.partitions.count_slots(), &mut readiness);
        self.conclude_readiness(readiness)
    }

    /// Adds the replicas and the routes with `indexes` to `readiness`.
    pub(crate) fn check_partitions(
        &self,
        indexes: Range<usize>,
        readiness: &mut PartitionReadiness,
    ) {
        let PartitionReadiness { replica_failure, route_failure } = readiness;
        *replica_failure = replica_failure.or_else(|| self.check_replicas(indexes.clone()).err());
        *route_failure = route_failure.or_else(|| self.check_routes(indexes).err());
    }

    fn check_replicas(&self, indexes: Range<usize>) -> Result<(), NotReady> {
        let environment = &self.environment;
        for replica in self.partitions.iterate_range(indexes).map(|partition| &partition.replica) {
            if environment.inspect(replica).is_rejoining() {
                return Err(NotReady::Rejoining(replica.get_partition()));
            }
            if replica.has_copy() && environment.inspect(replica).get_live_primary().is_none() {
                return Err(NotReady::NoPrimary(replica.get_partition()));
            }
            if is_awaiting_restore(replica.get_state()) {
                return Err(NotReady::AwaitingRestore(replica.get_partition()));
            }
        }
        Ok(())
    }

    /// The worker learns of a peer's failure sooner than the planner does.
    fn check_routes(&self, indexes: Range<usize>) -> Result<(), NotReady> {
        let peers = &self.environment.peers;
        let is_missing = |id: &&ServerId| peers.is_suspected(**id) || peers.is_stopping(**id);
        let routes = self.environment.view.routing.routes.iter().enumerate();
        for (index, route) in routes.skip(indexes.start).take(indexes.len()) {
            if route.primary.is_none() {
                return Err(NotReady::NoRoute(PartitionId::from_index(index)));
            }
            if let Some(&server) = route.replicas.iter().find(is_missing) {
                return Err(NotReady::MissingServer(server));
            }
        }
        Ok(())
    }

    /// Returns the worker's readiness, given that of all `partitions`.
    pub(crate) fn conclude_readiness(
        &self,
        partitions: PartitionReadiness,
    ) -> Result<(), NotReady> {
        self.check_serving()?;
        if let Some(failure) = partitions.replica_failure.or(partitions.route_failure) {
            return Err(failure);
        }
        if self.environment.sequencer.is_member_active(self.environment.turn.member.server)
            == Some(false)
        {
            return Err(NotReady::RejoiningSequencer);
        }
        match self.agent.get_redundancy(&self.environment) {
            None | Some(Redundancy::Full) => Ok(()),
            Some(Redundancy::Unconfirmed) => Err(NotReady::Unconfirmed),
            Some(Redundancy::MissingServer(server)) => Err(NotReady::MissingServer(server)),
            Some(Redundancy::MissingCopy(partition)) => Err(NotReady::MissingCopy(partition)),
            Some(Redundancy::NoPrimary(partition)) => Err(NotReady::NoPrimary(partition)),
        }
    }
}
