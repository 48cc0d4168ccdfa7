//! What the replicas of one worker share. Nothing here knows a replica.

mod batch_sender;
pub(crate) mod catch_up;
mod ceiling;
mod comparison_queue;
pub mod disk;
pub mod uptime;

use std::collections::VecDeque;

use stampede_base::Turn;
use stampede_mutation::is_mutated;
use stampede_protocol::handshake::Durability;
use stampede_protocol::id::PartitionId;
use stampede_protocol::time::Timestamp;
use stampede_store::Store;
use stampede_transport::{FailureDetector, Outbox};

pub use self::batch_sender::{BatchSender, Receivers, SentPart};
use self::catch_up::CatchUpBudgets;
use self::ceiling::ClockCeiling;
use self::comparison_queue::ComparisonQueue;
use self::disk::DiskWriter;
use crate::forwarding::{AttachmentSender, ClientDirectory, OutputForwarder};

/// The disk batch, the budgets and the queues that the replicas of one worker share.
pub struct SharedResources {
    /// The records of the current turn.
    pub disk: DiskWriter,
    /// The durable bound of the closed timestamps.
    pub ceiling: ClockCeiling,
    /// The appends of the current turn, and those that await their acknowledgement.
    pub batches: BatchSender,
    /// The outputs that this worker's primaries pass to their followers.
    pub attachments: AttachmentSender,
    /// The outputs that this worker's followers send for their primaries.
    pub forwarder: OutputForwarder,
    /// The clients that accept a response from any server.
    pub clients: ClientDirectory,
    /// The partitions whose primary was or is on this worker and has changed its role, route or
    /// replacement. The worker drains it.
    pub changed_routes: Vec<PartitionId>,
    /// The replicas that wait for their turn to fetch an image.
    pub queued_fetches: VecDeque<PartitionId>,
    /// The replicas whose image streams may have parts to send, in round-robin order.
    pub ready_image_sources: VecDeque<PartitionId>,
    /// Stores to free, a few records in each turn.
    pub discarded_stores: Vec<Store>,
    /// The pace of the entries that followers have missed.
    pub catch_up: CatchUpBudgets,
    /// The pace of the comparisons of copies.
    pub comparisons: ComparisonQueue,
    /// The total size of the logs of the server's other workers.
    pub other_log_bytes: u64,
    /// The total size of the logs of this worker's replicas.
    pub(crate) log_bytes: u64,
    /// The part of `log_bytes` that is uncommitted or unapplied, and so cannot be trimmed.
    pub(crate) unstable_bytes: u64,
}

impl SharedResources {
    /// Creates the resources of a worker without replicas. `seed` is random.
    pub fn new(worker_index: u16, durability: Durability, seed: u64) -> Self {
        Self {
            disk: DiskWriter::new(durability),
            ceiling: ClockCeiling::default(),
            batches: BatchSender::new(worker_index),
            attachments: AttachmentSender::new((seed >> u16::BITS) as u32),
            forwarder: OutputForwarder::default(),
            clients: ClientDirectory::default(),
            changed_routes: Vec::new(),
            queued_fetches: VecDeque::new(),
            ready_image_sources: VecDeque::new(),
            discarded_stores: Vec::new(),
            catch_up: CatchUpBudgets::default(),
            comparisons: ComparisonQueue::new(usize::from(seed as u16)),
            other_log_bytes: 0,
            log_bytes: 0,
            unstable_bytes: 0,
        }
    }

    /// Sends the appends of the turn, and then the attachments. Returns when the next turn is due.
    pub fn finish_turn(
        &mut self,
        turn: &mut Turn,
        peers: &FailureDetector,
        outbox: &mut Outbox,
    ) -> Timestamp {
        turn.durable_ceiling = self.ceiling.update_durable(&self.disk);
        self.batches.finish_turn(turn.now, outbox);
        let synced_batch = if is_mutated("forwarding-with-unsynced-follower") {
            self.disk.batch.sequence
        } else {
            self.disk.report.sequence
        };
        self.forwarder.send_outputs(synced_batch, &self.clients, outbox);
        self.forwarder.expire_attachments(turn.now);
        self.attachments.update_decision(turn, peers);
        self.attachments.finish_turn(turn, outbox)
    }

    /// Returns the size of the entries that the replicas retain for followers and image streams.
    pub fn get_log_bytes(&self) -> u64 {
        self.log_bytes
    }

    /// Returns the part of [`Self::get_log_bytes`] that is uncommitted or unapplied.
    pub fn get_unstable_bytes(&self) -> u64 {
        self.unstable_bytes
    }
}
