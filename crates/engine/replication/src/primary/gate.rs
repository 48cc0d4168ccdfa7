//! Output commit (R2): the outputs of a primary wait here until they are safe to send.

use std::collections::{BTreeSet, VecDeque};

use stampede_base::{ByteQueue, Trace};
use stampede_mutation::is_mutated;
use stampede_protocol::admin::latency::TransactionKind;
use stampede_protocol::frame::{Frame, FrameBody};
use stampede_protocol::id::PartitionId;
use stampede_transport::{ClientHandle, Destination};

use super::attachments::{AttachedRounds, add_output, select_forwarder};
use super::tracker::{ProgressTracker, Quorum};
use crate::{Context, LocalCopy};

/// The size of a typical output.
const OUTPUT_BYTES: usize = 128;
/// Keeps an attachment far below the size limit of a frame.
const MAX_ATTACHED_OUTPUT_COUNT: usize = 4096;

/// An output that waits until a quorum has reached `condition`.
#[derive(Clone, Copy)]
pub struct HeldOutput {
    pub condition: Quorum,
    pub destination: Destination,
    pub partition: PartitionId,
    pub delivery: Delivery,
    /// Whether a follower sends it. The primary then does so only if the follower fails to.
    pub is_attached: bool,
}

/// How an output leaves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    /// The primary sends it.
    Direct,
    /// A follower may send it (R17). It counts as sent once it is held, and may arrive twice or out of
    /// order. A retry must be direct, because the follower's link to the receiver may have failed.
    Forwardable,
    /// Nobody waits for it, so it starts no round. Like a write that no output waits for, it shares the
    /// next round, or gets its own within 20 ms.
    Deferred,
}

/// The trace of a sampled transaction whose response waits for `condition`.
pub struct HeldTrace {
    pub condition: Quorum,
    pub trace: Trace,
    pub kind: TransactionKind,
    pub partition: PartitionId,
}

/// The capacity that an empty gate keeps between rounds, and for good. A server holds thousands of gates.
const MAX_BUSY_CAPACITY_BYTES: usize = 128 << 10;
pub(super) const MAX_IDLE_CAPACITY_BYTES: usize = 8 << 10;

/// The held outputs of one primary, oldest first. Dropping the gate drops them.
#[derive(Default)]
pub struct OutputGate {
    outputs: ByteQueue<HeldOutput>,
    /// The number of outputs whose round has not started.
    next_round_output_count: usize,
    /// The number of outputs for clients.
    response_count: usize,
    traces: VecDeque<HeldTrace>,
    pub attached: AttachedRounds,
}

impl OutputGate {
    /// Holds `message` as `output`, whose condition names the next round.
    #[inline(always)]
    pub fn hold_output(&mut self, output: HeldOutput, message: &impl FrameBody) {
        self.outputs.push(output, |buffer| message.write_frame(buffer, output.partition));
        self.next_round_output_count += 1;
        self.response_count += usize::from(matches!(output.destination, Destination::Client(_)));
    }

    pub fn hold_trace(&mut self, trace: HeldTrace) {
        self.traces.push_back(trace);
    }

    /// Sends the outputs whose entry is committed and whose round a quorum has acknowledged.
    #[inline]
    pub fn release_outputs(&mut self, quorum: Quorum, context: &mut Context<'_>) {
        self.outputs.drain_while(
            |output| {
                quorum.has_reached(output.condition)
                    || is_mutated("output-before-commit") && quorum.round >= output.condition.round
            },
            |HeldOutput { destination, partition, delivery, is_attached, .. }, bytes| {
                let frame = Frame { partition, bytes };
                self.response_count -= usize::from(matches!(destination, Destination::Client(_)));
                if delivery == Delivery::Deferred {
                    context.outbox.send_deferred_frame(destination, frame, context.turn);
                } else if is_attached && let Some(attachment) = self.attached.release_output() {
                    context.shared.attachments.await_receipt(
                        attachment,
                        destination,
                        frame,
                        context.turn,
                        context.outbox,
                    );
                } else {
                    context.outbox.send_frame(destination, frame);
                }
            },
        );
        self.release_memory(MAX_BUSY_CAPACITY_BYTES);
        while let Some(held) = self.traces.pop_front_if(|held| quorum.has_reached(held.condition)) {
            context.turn.metrics.finish_trace(
                held.trace,
                held.kind,
                held.partition,
                context.turn.now,
            );
        }
    }

    #[inline]
    pub fn record_round_start(&mut self) {
        self.next_round_output_count = 0;
    }

    /// Passes the forwardable outputs of the round that has just been sent to a follower.
    #[inline(never)]
    pub fn attach_outputs(
        &mut self,
        tracker: &ProgressTracker,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) {
        let Some(forwarder) = select_forwarder(&copy.log, tracker, context) else { return };
        let count = self.next_round_output_count.min(MAX_ATTACHED_OUTPUT_COUNT);
        let mut attached_count = 0;
        self.outputs.update_newest(count, |output, bytes| {
            let frame = Frame { partition: output.partition, bytes };
            if output.delivery == Delivery::Forwardable
                && add_output(output.destination, frame, context)
            {
                output.is_attached = true;
                attached_count += 1;
            }
        });
        if attached_count > 0 {
            self.attached.send_attachment(attached_count, forwarder, copy, context);
        }
    }

    #[inline]
    pub fn is_awaiting_round(&self) -> bool {
        self.next_round_output_count > 0
    }

    /// Returns the number of held responses to clients.
    #[inline]
    pub fn get_response_count(&self) -> usize {
        self.response_count
    }

    pub fn get_oldest_condition(&self) -> Option<Quorum> {
        self.outputs.iterate().next().map(|(output, _)| output.condition)
    }

    pub fn is_empty(&self) -> bool {
        self.outputs.is_empty()
    }

    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.outputs.get_byte_count()
    }

    /// Frees the buffers if they are empty and larger than `max_bytes`.
    #[inline]
    pub fn release_memory(&mut self, max_bytes: usize) {
        if self.outputs.get_capacity_bytes() > max_bytes && self.is_empty() {
            self.outputs = ByteQueue::default();
        }
    }

    /// Drops the outputs, and returns the clients that wait for any of them.
    pub fn into_clients(self) -> BTreeSet<ClientHandle> {
        let get_client = |destination| match destination {
            Destination::Client(client) => Some(client),
            Destination::Server(_) => None,
        };
        self.outputs
            .iterate()
            .map(|(output, _)| output.destination)
            .filter_map(get_client)
            .collect()
    }

    /// Panics unless the oldest and the newest output are in order, and reaching `limit` releases both.
    /// An empty gate must also have freed its large buffers.
    pub fn check_invariants(&self, limit: Quorum) {
        let capacity_bytes = self.outputs.get_capacity_bytes();
        assert!(
            !self.is_empty() || capacity_bytes <= MAX_BUSY_CAPACITY_BYTES,
            "an empty gate keeps {capacity_bytes} bytes"
        );
        let mut conditions = self.outputs.iterate().map(|(output, _)| output.condition);
        let oldest = conditions.next().unwrap_or(limit);
        let conditions = [oldest, conditions.next_back().unwrap_or(limit), limit];
        assert!(
            conditions.is_sorted_by_key(|condition| condition.index)
                && conditions.is_sorted_by_key(|condition| condition.round),
            "the oldest output, the newest output and the next round have the conditions {conditions:?}"
        );
    }

    /// Starts to load what [`Self::release_outputs`] reads.
    #[inline]
    pub fn prefetch_front(&self) {
        self.outputs.prefetch_front();
    }

    /// Starts to load what [`Self::hold_output`] writes.
    #[inline]
    pub fn prefetch_back(&self) {
        self.outputs.prefetch_back(OUTPUT_BYTES);
    }
}
