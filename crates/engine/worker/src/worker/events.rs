//! The messages between the workers of one server.

use std::collections::BTreeSet;

use stampede_base::MemoryShare;
use stampede_protocol::commit::CommitClock;
use stampede_protocol::forwarding::ResponseKey;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::peer::GrowthLimit;
use stampede_protocol::routing::{ClusterInfo, Route, ServerInfo};
use stampede_transport::{ClientHandle, LocalFrames};

use super::Partition;
use super::agent::AgentEvent;

/// A message between the workers of one server that is not a frame.
pub(crate) enum LocalEvent {
    /// The server has joined this cluster.
    Cluster(ClusterInfo),
    /// A handshake has named a new server, or a new address.
    Server(ServerInfo),
    /// The worker with this index has lost its connection to this peer.
    Disconnected(ServerId, u16),
    /// A replica has learned a new route.
    Route(PartitionId, Route),
    /// The receiver owns this partition from now on, after this many moves. It adopts the clock too (R28).
    Adopt(Box<Partition>, u32, CommitClock),
    /// The worker with this index owns the partition, after this many moves.
    Owner(PartitionId, u16, u32),
    /// Whether the output to this client is congested.
    Congestion(ClientHandle, bool),
    /// These clients read their output, but their requests are not read meanwhile.
    SlowReaders(BTreeSet<ClientHandle>),
    /// The client has registered this key, or takes no forwarded responses any more.
    ResponseKey(ClientHandle, Option<ResponseKey>),
    /// For the worker of this client's socket: a result of this size, from the worker with this index.
    LargeResult(ClientHandle, usize, u16),
    /// The answer to [`Self::LargeResult`].
    ResultAcknowledged(ClientHandle, usize),
    /// The peer with this id has sent [`PeerMessage::Silence`](stampede_protocol::peer::PeerMessage).
    Silence(ServerId),
    /// The sender watches and suspects the peer with this id.
    Suspected(ServerId),
    /// The peer with this id is at this limit, or no longer at any.
    Limit(ServerId, Option<GrowthLimit>),
    /// For the receiver's link to the sequencer.
    Sequencer(super::sequencer::SequencerEvent),
    /// For the receiver's agent.
    Agent(AgentEvent),
}

/// What one worker passes to another worker of its server in one turn.
pub struct LocalBatch {
    /// The receiver handles these before the frames.
    pub(super) events: Vec<LocalEvent>,
    pub(super) frames: Option<LocalFrames>,
    /// Counts large `frames` as output of the server until the receiver takes them.
    pub(super) output_share: Option<MemoryShare>,
}

/// The events that this turn has sent.
pub(crate) struct EventOutbox {
    worker_index: u16,
    /// Indexed by receiver.
    queues: Vec<Vec<LocalEvent>>,
}

impl EventOutbox {
    pub fn new(worker_index: u16, worker_count: u16) -> Self {
        Self { worker_index, queues: (0..worker_count).map(|_| Vec::new()).collect() }
    }

    /// Sends `event` to a worker of this server, possibly this one.
    pub fn send_event(&mut self, worker_index: u16, event: LocalEvent) {
        self.queues[usize::from(worker_index)].push(event);
    }

    /// Sends an event from `create_event` to every other worker of this server.
    pub fn broadcast_event(&mut self, create_event: impl Fn() -> LocalEvent) {
        for (index, queue) in self.queues.iter_mut().enumerate() {
            if index != usize::from(self.worker_index) {
                queue.push(create_event());
            }
        }
    }

    #[inline]
    pub fn has_events(&self, worker_index: u16) -> bool {
        !self.queues[usize::from(worker_index)].is_empty()
    }

    /// Returns the events for the worker `worker_index` with `frames`, unless there are neither.
    pub fn take_batch(
        &mut self,
        worker_index: u16,
        frames: Option<LocalFrames>,
    ) -> Option<LocalBatch> {
        let events = std::mem::take(&mut self.queues[usize::from(worker_index)]);
        (frames.is_some() || !events.is_empty()).then_some(LocalBatch {
            events,
            frames,
            output_share: None,
        })
    }
}
