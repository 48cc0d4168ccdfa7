//! The primary's side: when to attach outputs, and sending them itself if their receipt is late.

use rustc_hash::FxHashMap;
use stampede_base::{ByteQueue, Turn};
use stampede_pacing::thresholds::forwarding::{
    AVOIDANCE_DURATION, DECISION_INTERVAL, MAX_RECEIPT_TIMEOUT, MIN_RECEIPT_TIMEOUT,
};
use stampede_protocol::forwarding::{Attachment, ForwardingMessage, Recipient, write_output};
use stampede_protocol::frame::{Frame, FrameBody};
use stampede_protocol::id::{LogPosition, PartitionId, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::time::Timestamp;
use stampede_transport::{Destination, FailureDetector, Outbox};

use crate::coverage_marks::Mark;

/// The number of receipts that are remembered. Forgetting one only duplicates its outputs.
const RECEIPT_SLOT_COUNT: usize = 1 << 14;

/// An attachment that awaits its receipt.
#[derive(Clone, Copy)]
pub struct SentAttachment {
    id: u32,
    pub forwarder: ServerId,
}

/// An attached output that R2 has released before its receipt arrived.
#[derive(Clone, Copy)]
struct UnconfirmedOutput {
    attachment: SentAttachment,
    destination: Destination,
    partition: PartitionId,
    deadline: Timestamp,
}

/// The latest receipts, each in the slot of its id.
struct Receipts(Vec<Option<u32>>);

impl Receipts {
    fn has_receipt(&self, attachment: SentAttachment) -> bool {
        self.0[attachment.id as usize % RECEIPT_SLOT_COUNT] == Some(attachment.id)
    }
}

/// The attachments of the primaries of one worker.
pub struct AttachmentSender {
    is_enabled: bool,
    decision_time: Timestamp,
    last_id: u32,
    /// The outputs of the next attachment.
    outputs: Vec<u8>,
    /// The messages of this turn, which must not overtake its appends.
    messages: ByteQueue<(ServerId, PartitionId)>,
    receipts: Receipts,
    unconfirmed: ByteQueue<UnconfirmedOutput>,
    avoided_until: FxHashMap<ServerId, Timestamp>,
}

impl AttachmentSender {
    /// `first_id` is random, so that a receipt for an earlier process confirms nothing.
    pub(crate) fn new(first_id: u32) -> Self {
        Self {
            is_enabled: false,
            decision_time: Timestamp::default(),
            last_id: first_id,
            outputs: Vec::new(),
            messages: ByteQueue::default(),
            receipts: Receipts(vec![None; RECEIPT_SLOT_COUNT]),
            unconfirmed: ByteQueue::default(),
            avoided_until: FxHashMap::default(),
        }
    }

    /// Returns whether the primaries attach their outputs.
    #[inline]
    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Records that the attachments `ids` were forwarded.
    pub fn handle_receipt(&mut self, ids: &[u8]) {
        for id in ids.as_chunks().0.iter().copied().map(u32::from_le_bytes) {
            self.receipts.0[id as usize % RECEIPT_SLOT_COUNT] = Some(id);
        }
    }

    /// Returns until when `server` is avoided, if a recent receipt from it was late.
    pub(crate) fn get_avoidance_end(&self, server: ServerId) -> Option<Timestamp> {
        self.avoided_until.get(&server).copied()
    }

    /// Adds the whole `frame` to the next attachment.
    pub(crate) fn add_output(&mut self, recipient: Recipient, frame: &[u8]) {
        write_output(&mut self.outputs, recipient, frame);
    }

    /// Sends the added outputs, which depend on the log up to `position`.
    pub(crate) fn send_attachment(
        &mut self,
        forwarder: Member,
        partition: PartitionId,
        position: LogPosition,
        is_durable: bool,
        turn: &Turn,
    ) -> SentAttachment {
        self.last_id = self.last_id.wrapping_add(1);
        let message = ForwardingMessage::Attach(Attachment {
            worker_index: turn.worker_index,
            id: self.last_id,
            forwarder: forwarder.incarnation,
            position,
            is_durable,
            clock: turn.commit_clock.has_closed().then_some(turn.commit_clock),
            outputs: &self.outputs,
        });
        self.messages
            .push((forwarder.server, partition), |buffer| message.write_frame(buffer, partition));
        self.outputs.clear();
        SentAttachment { id: self.last_id, forwarder: forwarder.server }
    }

    /// Tells `forwarder` that the primary of `partition` holds `position` durably.
    pub(crate) fn send_report(
        &mut self,
        forwarder: ServerId,
        partition: PartitionId,
        position: LogPosition,
    ) {
        let message = ForwardingMessage::Durable(position);
        self.messages.push((forwarder, partition), |buffer| message.write_frame(buffer, partition));
    }

    /// Takes `frame`, an output of `attachment` that R2 has released, and sends it unless the receipt
    /// arrives in time.
    pub(crate) fn await_receipt(
        &mut self,
        attachment: SentAttachment,
        destination: Destination,
        Frame { partition, bytes }: Frame<'_>,
        turn: &Turn,
        outbox: &Outbox,
    ) {
        if !self.receipts.has_receipt(attachment) {
            // The forwarder holds its receipt for about as long as this worker would.
            let timeout =
                MIN_RECEIPT_TIMEOUT + 2 * turn.load.network_delay + outbox.policy.get_max_hold();
            let deadline = turn.now + timeout.min(MAX_RECEIPT_TIMEOUT);
            let output = UnconfirmedOutput { attachment, destination, partition, deadline };
            self.unconfirmed.push(output, |buffer| buffer.extend_from_slice(bytes));
        }
    }

    /// Sends the messages of the turn and the overdue outputs. Returns when the next one is due.
    pub(crate) fn finish_turn(&mut self, turn: &mut Turn, outbox: &mut Outbox) -> Timestamp {
        for ((server, partition), bytes) in self.messages.iterate() {
            outbox.send_frame(Destination::Server(server), Frame { partition, bytes });
        }
        self.messages.clear();
        let now = turn.now;
        self.unconfirmed.drain_while(
            |output| output.deadline <= now || self.receipts.has_receipt(output.attachment),
            |UnconfirmedOutput { attachment, destination, partition, .. }, bytes| {
                if !self.receipts.has_receipt(attachment) {
                    turn.record_mark(Mark::ReceiptOverdue);
                    self.avoided_until.insert(attachment.forwarder, now + AVOIDANCE_DURATION);
                    outbox.send_frame(destination, Frame { partition, bytes });
                }
            },
        );
        self.unconfirmed.iterate().next().map_or(Timestamp::NEVER, |(output, _)| output.deadline)
    }

    /// Enables attachments while a hop takes long and the worker has CPU time to spare.
    pub(crate) fn update_decision(&mut self, turn: &Turn, peers: &FailureDetector) {
        if turn.now < self.decision_time {
            return;
        }
        self.decision_time = turn.now + DECISION_INTERVAL;
        self.avoided_until.retain(|_, end| turn.now < *end);
        let watched = peers.iterate_responsive(turn.now);
        let round_trip = watched.map(|server| peers.get_min_round_trip(server)).min();
        let round_trip = round_trip.unwrap_or_default() + turn.load.network_delay;
        self.is_enabled =
            round_trip >= turn.settings.min_forwarding_round_trip && !turn.load.is_busy();
    }
}
