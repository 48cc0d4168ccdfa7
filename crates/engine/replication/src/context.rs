//! What a replica may use of its worker.

use rand::Rng;
use stampede_base::Turn;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::{Append, ReplicationMessage};
use stampede_state::PartitionState;
use stampede_transport::{ClusterView, Destination, FailureDetector, Outbox};

use crate::coverage_marks::Mark;
use crate::shared::{Receivers, SentPart, SharedResources};

/// The logs of a server may take its free memory, between these parts of the memory limit.
const MIN_LOG_BUDGET_DIVISOR: u64 = 64;
const MAX_LOG_BUDGET_DIVISOR: u64 = 8;
/// Three of the largest entries, so that a full server can still be copied under writes.
const MIN_LOG_BUDGET_BYTES: u64 = 48 << 20;

/// The inputs and outputs of a replica, for one call.
pub struct Context<'a> {
    /// The time, identity, settings and randomness.
    pub turn: &'a mut Turn,
    /// Which servers are responsive.
    pub peers: &'a mut FailureDetector,
    /// The cache of routes.
    pub cluster: &'a mut ClusterView,
    /// The output of the current turn.
    pub outbox: &'a mut Outbox,
    /// What the replicas of the worker share.
    pub shared: &'a mut SharedResources,
}

/// The part of a [`Context`] that a query reads.
#[derive(Clone, Copy)]
pub struct View<'a> {
    /// The time, identity and settings.
    pub turn: &'a Turn,
    /// Which servers are responsive.
    pub peers: &'a FailureDetector,
    /// The cache of routes.
    pub cluster: &'a ClusterView,
}

impl Context<'_> {
    /// Returns the part that a query reads.
    #[inline]
    pub fn get_view(&self) -> View<'_> {
        View { turn: self.turn, peers: self.peers, cluster: self.cluster }
    }

    /// Returns the memory that this worker's logs may take for followers and image streams, if the
    /// server uses `1 / divisor` of its budget: an equal share, or all that the other workers leave.
    #[inline]
    pub fn compute_log_budget(&self, divisor: u64) -> u64 {
        let limit_bytes = self.turn.settings.memory_limit_bytes;
        let free_bytes = limit_bytes.saturating_sub(self.turn.resources.resident_bytes);
        let min_bytes = MIN_LOG_BUDGET_BYTES.max(limit_bytes / MIN_LOG_BUDGET_DIVISOR);
        let server_bytes =
            free_bytes.max(min_bytes).min(limit_bytes / MAX_LOG_BUDGET_DIVISOR) / divisor;
        (server_bytes / u64::from(self.cluster.info.worker_count))
            .max(server_bytes.saturating_sub(self.shared.other_log_bytes))
    }

    pub(crate) fn record_mark(&mut self, mark: Mark) {
        self.turn.record_mark(mark);
    }

    pub(crate) fn send_message(
        &mut self,
        server: ServerId,
        partition: PartitionId,
        message: ReplicationMessage,
    ) {
        self.shared.batches.flush_appends(server, self.outbox);
        self.outbox.send(
            Destination::Server(server),
            partition,
            &PeerMessage::Replication(message),
        );
    }

    /// Adds `append`, which `part` describes, to the batch for `receivers`.
    #[inline(always)]
    pub(crate) fn send_append(
        &mut self,
        receivers: Receivers,
        append: &Append<'_>,
        part: SentPart,
    ) {
        self.renew_ceiling(part.partition);
        self.shared.batches.clock = self.turn.commit_clock;
        self.shared.batches.add_append(receivers, append, part, self.outbox);
    }

    /// Keeps the ceiling above the closed timestamps, by a record of this worker's `partition` (R28). Returns
    /// the disk batch with which it is durably so.
    #[inline]
    pub(crate) fn renew_ceiling(&mut self, partition: PartitionId) -> u64 {
        let SharedResources { ceiling, disk, .. } = self.shared;
        ceiling.cover_timestamp(self.turn.commit_clock.get_closed(), partition, disk)
    }

    /// Repeats the ceiling at the end of an image of `partition`, which lets the log drop earlier records.
    pub(crate) fn repeat_ceiling(&mut self, partition: PartitionId) {
        let SharedResources { ceiling, disk, .. } = self.shared;
        ceiling.write_ceiling(self.turn.commit_clock.get_closed(), partition, disk);
    }

    /// Makes the failure detector monitor `servers`.
    pub(crate) fn watch_peers(&mut self, servers: impl IntoIterator<Item = ServerId>) {
        for server in servers {
            self.peers.watch_peer(server, self.turn.now);
        }
    }

    /// Creates the state of an empty partition.
    pub(crate) fn create_state(&mut self) -> PartitionState {
        PartitionState::new(self.turn.rng.random())
    }

    /// Frees the records of `state` over many turns.
    pub(crate) fn discard_state(&mut self, state: PartitionState) {
        self.shared.discarded_stores.extend(state.into_stores());
    }
}
