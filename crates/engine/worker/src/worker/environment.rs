//! The lower layers of one worker, from which it lends each state machine a narrow context.

use stampede_base::{MemoryShare, Turn};
use stampede_protocol::membership::Member;
use stampede_protocol::time::Timestamp;
use stampede_replication::{Context, ReplicaInspector, SharedResources, View};
use stampede_transaction::Messenger;
use stampede_transport::{ClusterView, FailureDetector, Outbox};

use super::EventOutbox;
use super::sequencer::SequencerLink;
use crate::{Replica, WorkerOptions};

/// The state of a worker that belongs to no partition.
pub struct Environment {
    /// The time, identity, settings and randomness.
    pub turn: Turn,
    /// What this worker knows of the cluster.
    pub view: ClusterView,
    /// The output of the current turn.
    pub outbox: Outbox,
    /// Which servers are responsive.
    pub peers: FailureDetector,
    pub(crate) events: EventOutbox,
    pub(crate) sequencer: SequencerLink,
    /// What the replicas share.
    pub(crate) replication: SharedResources,
    /// The total size of the frames that wait for an election or a handover.
    pub(crate) parked_bytes: usize,
    /// Starts every write to a peer. It is empty while the worker has the version of its start, which
    /// each of its handshakes has named.
    pub(crate) version_frame: Vec<u8>,
}

impl Environment {
    pub(crate) fn new(options: &WorkerOptions, now: Timestamp) -> Self {
        let WorkerOptions { settings, info, worker_index, .. } = options;
        let member = Member { server: info.id, incarnation: options.incarnation };
        let mut view = ClusterView::new(info.clone());
        view.cluster_version = settings.supported_versions.min;
        Self {
            turn: Turn {
                clock_gain_us: options.clock_gain_us.clone(),
                output_share: MemoryShare::new(options.output_bytes.clone()),
                ..Turn::new(member, *worker_index, settings.clone(), options.seed, now)
            },
            view,
            outbox: Outbox::new(member, *worker_index, info.worker_count),
            peers: FailureDetector::new(member, *worker_index, now),
            events: EventOutbox::new(*worker_index, info.worker_count),
            replication: SharedResources::new(*worker_index, settings.durability, options.seed),
            parked_bytes: 0,
            sequencer: SequencerLink::new(options.sequencer.clone()),
            version_frame: Vec::new(),
        }
    }

    /// Returns what a replica may use.
    #[inline]
    pub(crate) fn borrow_context(&mut self) -> Context<'_> {
        let Self { turn, peers, view, outbox, replication, .. } = self;
        Context { turn, peers, cluster: view, outbox, shared: replication }
    }

    /// Borrows what a primary needs to reach clients and other partitions.
    #[inline(always)]
    pub(crate) fn borrow_messenger(&mut self) -> Messenger<'_> {
        Messenger::new(&mut self.turn, &mut self.view, &mut self.peers, &mut self.outbox)
    }

    /// Returns the queries about `replica`, which belongs to this worker.
    #[inline]
    pub fn inspect<'a>(&'a self, replica: &'a Replica) -> ReplicaInspector<'a> {
        ReplicaInspector::new(
            replica,
            View { turn: &self.turn, peers: &self.peers, cluster: &self.view },
        )
    }
}
