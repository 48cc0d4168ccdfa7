//! Shared rounds (R18): the appends of all partitions of a worker travel in one batch per server and
//! turn, and one acknowledgement answers them.
//!
//! An acknowledgement holds no partition, epoch or index. It selects parts of one batch, and the
//! sender has recorded what each part was. So it cannot count for anything that the batch did not
//! name, and a batch that a reset connection has lost is never counted.

use std::time::Duration;

use arrayvec::ArrayVec;
use stampede_base::Turn;
use stampede_mutation::is_mutated;
use stampede_protocol::commit::CommitClock;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::replication::{Acknowledgement, Append};
use stampede_protocol::round::{AppendBatch, BatchAcknowledgement, BatchId, MAX_PART_COUNT, Part};
use stampede_protocol::time::Timestamp;
use stampede_transport::{Destination, Outbox};

/// A batch takes no part that would make it larger, unless it is empty.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// A batch that is unanswered after one or two of these periods was lost, and is forgotten.
const RETENTION_PERIOD: Duration = Duration::from_secs(30);

/// What the acceptance of one append will acknowledge.
#[derive(Clone, Copy)]
pub struct SentPart {
    /// The partition of the append.
    pub partition: PartitionId,
    /// Its epoch, its round and its last entry.
    pub acknowledgement: Acknowledgement,
    /// The disk batch with which the primary itself holds that entry durably.
    pub disk_batch: u64,
    /// Whether the primary is told of the second follower's answer, after the first made a quorum.
    pub needs_every_answer: bool,
}

/// The receivers of a batch: both followers of steady primaries, or one server.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Receivers([ServerId; 2]);

impl Receivers {
    #[inline]
    pub fn from_pair(first: ServerId, second: ServerId) -> Self {
        Self([first.min(second), first.max(second)])
    }

    #[inline]
    pub fn from_server(server: ServerId) -> Self {
        Self([server; 2])
    }

    fn get_servers(&self) -> &[ServerId] {
        &self.0[usize::from(self.0[0] == self.0[1])..]
    }

    fn has_all(self, other: Self) -> bool {
        other.0.iter().all(|server| self.0.contains(server))
    }
}

/// A batch that is being filled.
#[derive(Default)]
struct OpenBatch {
    bytes: Vec<u8>,
    parts: Vec<SentPart>,
}

/// A batch that awaits answers, or a free slot.
#[derive(Default)]
struct SentBatch {
    sequence: u64,
    /// Each receiver, and the parts for which its answer still matters.
    pending_masks: ArrayVec<(ServerId, u64), 2>,
    parts: Vec<SentPart>,
}

impl SentBatch {
    fn is_pending(&self) -> bool {
        self.pending_masks.iter().any(|&(_, mask)| mask != 0)
    }
}

/// The batches of one worker, from their first append to their last answer.
#[derive(Default)]
pub struct BatchSender {
    worker_index: u16,
    /// The worker's clock at the latest append.
    pub(crate) clock: CommitClock,
    /// Whether this turn has an append that is not of a steady round: a barrier, a keepalive or a repetition.
    pub(crate) has_unsteady_append: bool,
    /// The receivers of the open batches. The batch of each has the same index in `open`.
    receivers: Vec<Receivers>,
    open: Vec<OpenBatch>,
    slots: Vec<SentBatch>,
    free_slots: Vec<u32>,
    last_sequence: u64,
    /// At `expiry_time`, the batches up to `expiring_sequence` are forgotten.
    expiring_sequence: u64,
    expiry_time: Timestamp,
}

impl BatchSender {
    pub(crate) fn new(worker_index: u16) -> Self {
        Self { worker_index, ..Self::default() }
    }

    /// Sends the batches of the turn that ends at `now`.
    pub fn finish_turn(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.send_batches(|_| true, outbox);
        self.has_unsteady_append = false;
        if now >= self.expiry_time {
            self.forget_lost_batches(now);
        }
    }

    /// Appends the parts that `server` has accepted by `acknowledgement` to `accepted`, except those
    /// that need no further answer. This worker's disk batches up to `synced_batch` are durable.
    #[inline]
    pub fn handle_acknowledgement(
        &mut self,
        server: ServerId,
        acknowledgement: &BatchAcknowledgement,
        synced_batch: u64,
        turn: &Turn,
        accepted: &mut Vec<SentPart>,
    ) {
        let BatchAcknowledgement { id, incarnation, accepted_mask, rejected_mask } =
            *acknowledgement;
        if is_mutated("acknowledgement-covers-lost-batch") {
            let is_missing = |&(receiver, mask): &(ServerId, u64)| receiver == server && mask != 0;
            (self.slots.iter())
                .filter(|batch| {
                    batch.sequence < id.sequence && batch.pending_masks.iter().any(is_missing)
                })
                .for_each(|batch| accepted.extend(&batch.parts));
        }
        let Some(batch) = self.slots.get_mut(id.slot as usize) else { return };
        // An earlier process of this server has used the same slots and sequence numbers.
        let is_named = (incarnation == turn.member.incarnation
            || is_mutated("acknowledgement-without-incarnation"))
            && (batch.sequence == id.sequence || is_mutated("acknowledgement-trusts-slot"));
        if !is_named || !batch.is_pending() {
            return;
        }
        let mut masks = batch.pending_masks.iter_mut();
        let Some((_, pending_mask)) = masks.find(|(receiver, _)| *receiver == server) else {
            return;
        };
        let mut mask = accepted_mask & *pending_mask;
        if is_mutated("rejected-part-counts") {
            mask |= rejected_mask & *pending_mask;
        }
        *pending_mask &= !(accepted_mask | rejected_mask);
        let mut completed_mask = 0;
        while mask != 0 {
            let part = &batch.parts[mask.trailing_zeros() as usize];
            let is_completed = !part.needs_every_answer & (part.disk_batch <= synced_batch);
            completed_mask |= u64::from(is_completed) << mask.trailing_zeros();
            accepted.push(*part);
            mask &= mask - 1;
        }
        batch.pending_masks.iter_mut().for_each(|(_, mask)| *mask &= !completed_mask);
        if !batch.is_pending() {
            self.free_slots.push(id.slot);
        }
    }

    /// Adds `append`, which `part` describes, to the batch for `receivers`.
    #[inline(always)]
    pub(crate) fn add_append(
        &mut self,
        receivers: Receivers,
        append: &Append<'_>,
        part: SentPart,
        outbox: &mut Outbox,
    ) {
        let has_room = |batch: &OpenBatch| {
            batch.parts.len() < MAX_PART_COUNT
                && batch.bytes.len() + append.entries.len() <= MAX_BATCH_BYTES
        };
        let index = (self.receivers.iter().position(|&other| other == receivers))
            .filter(|&index| has_room(&self.open[index]))
            .unwrap_or_else(|| self.open_batch(receivers, outbox));
        let batch = &mut self.open[index];
        Part::write_append(&mut batch.bytes, part.partition, append);
        batch.parts.push(part);
    }

    /// Sends the appends for `server` now, so that a later message cannot overtake them.
    pub(crate) fn flush_appends(&mut self, server: ServerId, outbox: &mut Outbox) {
        self.send_batches(|receivers| receivers.0.contains(&server), outbox);
    }

    /// Returns the index of an empty batch for `receivers`.
    #[cold]
    fn open_batch(&mut self, receivers: Receivers, outbox: &mut Outbox) -> usize {
        // A primary may alternate between a pair and its servers, and its appends must stay in order.
        let is_earlier = |other: Receivers| other.has_all(receivers) || receivers.has_all(other);
        self.send_batches(is_earlier, outbox);
        self.receivers.push(receivers);
        if self.open.len() < self.receivers.len() {
            self.open.push(OpenBatch::default());
        }
        self.receivers.len() - 1
    }

    /// Sends and closes the batches whose receivers satisfy `predicate`.
    fn send_batches(&mut self, predicate: impl Fn(Receivers) -> bool, outbox: &mut Outbox) {
        for index in (0..self.receivers.len()).rev() {
            if predicate(self.receivers[index]) {
                self.send_batch(index, outbox);
                self.receivers.swap_remove(index);
                self.open.swap(index, self.receivers.len());
            }
        }
    }

    #[inline(never)]
    fn send_batch(&mut self, index: usize, outbox: &mut Outbox) {
        let OpenBatch { bytes, parts } = &mut self.open[index];
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(SentBatch::default());
            self.slots.len() as u32 - 1
        });
        self.last_sequence += 1;
        let id = BatchId { worker_index: self.worker_index, slot, sequence: self.last_sequence };
        let part_mask = u64::MAX >> (MAX_PART_COUNT - parts.len());
        let sent = &mut self.slots[slot as usize];
        sent.sequence = id.sequence;
        sent.parts.clear();
        std::mem::swap(&mut sent.parts, parts);
        sent.pending_masks.clear();
        let clock = (self.has_unsteady_append || self.clock.has_closed()).then_some(self.clock);
        for &server in self.receivers[index].get_servers() {
            sent.pending_masks.push((server, part_mask));
            let batch = AppendBatch { id, part_mask, clock, parts: bytes };
            outbox.send(Destination::Server(server), PartitionId::NONE, &batch);
        }
        bytes.clear();
        bytes.shrink_to(2 * MAX_BATCH_BYTES);
    }

    /// Frees the slots of the batches that were already unanswered a period ago. Their primaries have
    /// long repeated the rounds.
    #[cold]
    fn forget_lost_batches(&mut self, now: Timestamp) {
        for (batch, slot) in self.slots.iter_mut().zip(0..) {
            if batch.is_pending() && batch.sequence <= self.expiring_sequence {
                *batch = SentBatch::default();
                self.free_slots.push(slot);
            }
        }
        self.expiring_sequence = self.last_sequence;
        self.expiry_time = now + RETENTION_PERIOD;
    }
}

#[cfg(test)]
mod tests {
    use stampede_base::Settings;
    use stampede_protocol::id::{Epoch, Incarnation, LogPosition};
    use stampede_protocol::membership::Member;

    use super::*;

    const MEMBER: Member = Member { server: ServerId(1), incarnation: Incarnation(7) };
    const FOLLOWER: ServerId = ServerId(2);
    const OTHER_FOLLOWER: ServerId = ServerId(4);
    const UNSYNCED_PARTITION: u16 = 20;
    const SAMPLED_PARTITION: u16 = 21;

    /// Sends a batch for `partitions` at `time_s`, and returns the acknowledgement of all its parts.
    fn send_batch(
        sender: &mut BatchSender,
        partitions: &[u16],
        time_s: u64,
    ) -> BatchAcknowledgement {
        let mut outbox = Outbox::new(MEMBER, 0, 1);
        let append = Append {
            epoch: Epoch(1),
            round: 1,
            previous: LogPosition::default(),
            commit_index: 0,
            trim_index: 0,
            entry_epoch: Epoch(1),
            entries: &[],
        };
        for &partition in partitions {
            let part = SentPart {
                partition: PartitionId(partition),
                acknowledgement: Acknowledgement { epoch: append.epoch, round: 1, index: 0 },
                disk_batch: u64::from(partition == UNSYNCED_PARTITION),
                needs_every_answer: partition == SAMPLED_PARTITION,
            };
            sender.add_append(
                Receivers::from_pair(FOLLOWER, OTHER_FOLLOWER),
                &append,
                part,
                &mut outbox,
            );
        }
        sender.finish_turn(Timestamp(time_s * 1_000_000), &mut outbox);
        let slot =
            sender.slots.iter().position(|batch| batch.sequence == sender.last_sequence).unwrap();
        let id = BatchId { worker_index: 0, slot: slot as u32, sequence: sender.last_sequence };
        BatchAcknowledgement {
            id,
            incarnation: MEMBER.incarnation,
            accepted_mask: u64::MAX,
            rejected_mask: 0,
        }
    }

    fn list_accepted(
        sender: &mut BatchSender,
        server: ServerId,
        acknowledgement: BatchAcknowledgement,
    ) -> Vec<u16> {
        let turn = Turn::new(MEMBER, 0, Settings::default(), 0, Timestamp(0));
        let mut accepted = Vec::new();
        sender.handle_acknowledgement(server, &acknowledgement, 0, &turn, &mut accepted);
        accepted.iter().map(|part| part.partition.0).collect()
    }

    #[test]
    fn acknowledgement_counts_only_for_the_accepted_parts() {
        let mut sender = BatchSender::new(0);
        let all = send_batch(&mut sender, &[10, 11, 12], 0);
        let first = BatchAcknowledgement { accepted_mask: 0b001, rejected_mask: 0b010, ..all };
        assert_eq!(list_accepted(&mut sender, FOLLOWER, first), [10]);
        assert_eq!(list_accepted(&mut sender, FOLLOWER, all), [12]);
        assert!(list_accepted(&mut sender, FOLLOWER, all).is_empty());
        assert_eq!(list_accepted(&mut sender, OTHER_FOLLOWER, all), [11]);
        assert_eq!(sender.free_slots, [0]);
    }

    #[test]
    fn acknowledgement_counts_only_for_its_own_batch_server_and_incarnation() {
        let mut sender = BatchSender::new(0);
        let earlier = send_batch(&mut sender, &[10], 0);
        assert_eq!(list_accepted(&mut sender, FOLLOWER, earlier), [10]);
        let later = send_batch(&mut sender, &[11], 0);
        assert_eq!(later.id.slot, earlier.id.slot);
        let for_other_process = BatchAcknowledgement { incarnation: Incarnation(6), ..later };
        assert!(list_accepted(&mut sender, FOLLOWER, earlier).is_empty());
        assert!(list_accepted(&mut sender, FOLLOWER, for_other_process).is_empty());
        assert!(list_accepted(&mut sender, ServerId(3), later).is_empty());
        assert_eq!(list_accepted(&mut sender, FOLLOWER, later), [11]);
    }

    #[test]
    fn second_answer_counts_only_for_a_sampled_part_or_one_without_a_quorum() {
        let mut sender = BatchSender::new(0);
        let partitions = [10, UNSYNCED_PARTITION, SAMPLED_PARTITION, 11];
        let all = send_batch(&mut sender, &partitions, 0);
        let first = BatchAcknowledgement { accepted_mask: 0b0111, rejected_mask: 0b1000, ..all };
        assert_eq!(list_accepted(&mut sender, FOLLOWER, first), partitions[..3]);
        assert!(sender.free_slots.is_empty());
        assert_eq!(list_accepted(&mut sender, OTHER_FOLLOWER, all), partitions[1..]);
        assert_eq!(sender.free_slots, [0]);
    }

    #[test]
    fn lost_batch_is_forgotten_but_a_slow_one_is_not() {
        let mut sender = BatchSender::new(0);
        let lost = send_batch(&mut sender, &[10], 0);
        let slow = send_batch(&mut sender, &[11], 1);
        send_batch(&mut sender, &[12], 30);
        assert!(list_accepted(&mut sender, FOLLOWER, lost).is_empty());
        assert_eq!(list_accepted(&mut sender, FOLLOWER, slow), [11]);
        assert_eq!(sender.free_slots.len(), 2);
    }
}
