//! Passes the parts of shared rounds (R18) to their replicas as they arrive, without the inbox.

use arrayvec::ArrayVec;
use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::frame::{Frame, FrameBody};
use stampede_protocol::id::PartitionId;
use stampede_protocol::membership::Member;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::ReplicationMessage;
use stampede_protocol::round::{AppendBatch, BatchAcknowledgement, MAX_PART_COUNT};
use stampede_replication::{AppendOutcome, BatchReceipt, Replica, SentPart};
use stampede_store::prefetch::{prefetch_prefix, prefetch_value};
use stampede_transport::Outbox;

use super::{Partition, PartitionTable};
use crate::{Environment, Origin};

/// Delivers appends and acknowledgements. The cache misses of one batch overlap.
#[derive(Default)]
pub(super) struct RoundDispatcher {
    accepted: Vec<SentPart>,
    forwarded_parts: Vec<u8>,
    forwarded_frame: Vec<u8>,
}

impl RoundDispatcher {
    /// Passes each part of `batch` to its replica, or to the worker that owns it.
    #[inline(never)]
    pub fn handle_append_batch(
        &mut self,
        primary: Member,
        batch: &AppendBatch<'_>,
        partitions: &mut PartitionTable,
        environment: &mut Environment,
    ) {
        let context = &mut environment.borrow_context();
        if !is_mutated("batch-without-clock") {
            context.turn.commit_clock.merge_clock(batch.clock.unwrap_or_default());
        }
        let mut receipt = BatchReceipt::new(context);
        let mut own_parts = ArrayVec::<_, MAX_PART_COUNT>::new();
        let mut other_masks = SmallVec::<[(u16, u64); 8]>::new();
        for (bit, part) in batch.iterate_parts() {
            if let Some(partition) = partitions.get(part.get_partition()) {
                prefetch_replica(partition);
                own_parts.push((bit, part));
            } else if let Some(owner) = context.outbox.owners.get_owner(part.get_partition()) {
                if is_mutated("queued-part-counts") {
                    receipt.record_outcome(
                        bit,
                        AppendOutcome::Accepted { disk_batch: 0, has_work: false },
                    );
                }
                match other_masks.iter_mut().find(|(other, _)| *other == owner) {
                    Some((_, mask)) => *mask |= bit,
                    None => other_masks.push((owner, bit)),
                }
            } else {
                // The server has not joined the cluster yet. The primary repeats the round.
                receipt.record_outcome(bit, AppendOutcome::Rejected);
            }
        }
        for (_, part) in own_parts.iter().filter(|(_, part)| part.get_content_bytes() > 0) {
            if let Some(partition) = partitions.get(part.get_partition()) {
                partition.replica.prefetch_append(part.get_content_bytes());
            }
        }
        for &(bit, part) in &own_parts {
            let Some(append) = part.read_append() else { continue };
            partitions.update_partition(part.get_partition(), |partition| {
                let outcome = partition.replica.handle_append(primary, &append, context);
                receipt.record_outcome(bit, outcome);
                !matches!(outcome, AppendOutcome::Accepted { has_work: false, .. })
            });
        }
        receipt.send_acknowledgements(primary, batch.id, context);
        for (owner, mask) in other_masks {
            let selection = batch.select_parts(mask, &mut self.forwarded_parts);
            let frame = encode_frame(&mut self.forwarded_frame, PartitionId::NONE, &selection);
            context.outbox.forward_frame(owner, Origin::Peer(primary), frame);
        }
    }

    /// Tells the primaries which of their appends `follower` has accepted.
    pub fn handle_acknowledgement(
        &mut self,
        follower: Member,
        acknowledgement: &BatchAcknowledgement,
        frame: Frame<'_>,
        partitions: &mut PartitionTable,
        environment: &mut Environment,
    ) {
        let Environment { turn, view, outbox, replication, peers, .. } = environment;
        let worker_index = acknowledgement.id.worker_index;
        if worker_index == turn.worker_index {
            peers.record_acknowledgement(follower.server, turn.now);
            replication.batches.handle_acknowledgement(
                follower.server,
                acknowledgement,
                replication.disk.report.sequence,
                turn,
                &mut self.accepted,
            );
            self.deliver_acknowledgements(follower, partitions, environment);
        } else if worker_index < view.info.worker_count {
            outbox.forward_frame(worker_index, Origin::Peer(follower), frame);
        }
    }

    /// Tells the primaries which of their entries are durable on this server.
    pub fn handle_synced(
        &mut self,
        partitions: &mut PartitionTable,
        environment: &mut Environment,
    ) {
        environment.replication.disk.take_durable_parts(&mut self.accepted);
        self.deliver_acknowledgements(environment.turn.member, partitions, environment);
    }

    #[inline(never)]
    fn deliver_acknowledgements(
        &mut self,
        sender: Member,
        partitions: &mut PartitionTable,
        environment: &mut Environment,
    ) {
        let context = &mut environment.borrow_context();
        for parts in self.accepted.chunks(MAX_PART_COUNT) {
            let mut replicas = ArrayVec::<_, MAX_PART_COUNT>::new();
            for partition in parts.iter().filter_map(|part| partitions.get(part.partition)) {
                prefetch_replica(partition);
                replicas.push(&partition.replica);
            }
            replicas.iter().copied().for_each(Replica::prefetch_role);
            replicas.into_iter().for_each(Replica::prefetch_held_outputs);
            for part in parts {
                let is_durable = context.shared.disk.check_durability(part);
                let is_owned = partitions.update_partition(part.partition, |partition| {
                    partition.replica.handle_acknowledgement(
                        sender,
                        part.acknowledgement,
                        is_durable,
                        context,
                    )
                });
                if !is_owned {
                    for member in
                        std::iter::once(sender).chain(is_durable.then_some(context.turn.member))
                    {
                        forward_acknowledgement(
                            member,
                            part,
                            &mut self.forwarded_frame,
                            context.outbox,
                        );
                    }
                }
            }
        }
        self.accepted.clear();
    }
}

/// Starts to load the header of `partition` without its service, which a round does not concern.
#[inline]
fn prefetch_replica(partition: &Partition) {
    prefetch_value(&partition.in_flight_count);
    prefetch_prefix(&partition.replica, Replica::HOT_BYTES);
}

/// Passes the acknowledgement of `part` to the worker that its partition has moved to.
#[cold]
fn forward_acknowledgement(
    sender: Member,
    part: &SentPart,
    buffer: &mut Vec<u8>,
    outbox: &mut Outbox,
) {
    if let Some(owner) = outbox.owners.get_owner(part.partition) {
        let message =
            PeerMessage::Replication(ReplicationMessage::Acknowledge(part.acknowledgement));
        outbox.forward_frame(
            owner,
            Origin::Peer(sender),
            encode_frame(buffer, part.partition, &message),
        );
    }
}

fn encode_frame<'a>(
    buffer: &'a mut Vec<u8>,
    partition: PartitionId,
    message: &impl FrameBody,
) -> Frame<'a> {
    buffer.clear();
    message.write_frame(buffer, partition);
    Frame { partition, bytes: buffer }
}
