//! The follower's side of a shared round (R18).

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::id::PartitionId;
use stampede_protocol::membership::Member;
use stampede_protocol::round::{BatchAcknowledgement, BatchId};

use crate::Context;

/// What a replica did with an append.
#[derive(Clone, Copy)]
pub enum AppendOutcome {
    /// It holds the entries.
    Accepted {
        /// The disk batch that must be durable before the append is acknowledged.
        disk_batch: u64,
        /// Whether the replica needs [`Replica::finish_turn`](crate::Replica). Usually it does not.
        has_work: bool,
    },
    /// It has told the primary why it cannot use the append.
    Rejected,
}

/// The outcomes of the parts of one batch that one worker has handled.
pub struct BatchReceipt {
    synced_batch: u64,
    durable_mask: u64,
    rejected_mask: u64,
    /// The accepted parts that are not yet durable, by the disk batch that they wait for.
    unsynced_masks: SmallVec<[(u64, u64); 4]>,
}

impl BatchReceipt {
    /// Creates a receipt without any part.
    #[inline]
    pub fn new(context: &Context<'_>) -> Self {
        let disk = &context.shared.disk;
        let synced_batch = if is_mutated("unsynced-part-counts") {
            disk.batch.sequence
        } else {
            disk.report.sequence
        };
        Self { synced_batch, durable_mask: 0, rejected_mask: 0, unsynced_masks: SmallVec::new() }
    }

    /// Records the `outcome` of the part with `bit`.
    #[inline]
    pub fn record_outcome(&mut self, bit: u64, outcome: AppendOutcome) {
        let AppendOutcome::Accepted { disk_batch, .. } = outcome else {
            self.rejected_mask |= bit;
            return;
        };
        if disk_batch <= self.synced_batch {
            self.durable_mask |= bit;
        } else if let Some((_, mask)) =
            self.unsynced_masks.iter_mut().find(|(batch, _)| *batch == disk_batch)
        {
            *mask |= bit;
        } else {
            self.unsynced_masks.push((disk_batch, bit));
        }
    }

    /// Acknowledges each part of the batch `id` of `primary` as soon as it is durable, so that a read
    /// does not wait for the writes of other partitions.
    #[inline]
    pub fn send_acknowledgements(
        mut self,
        primary: Member,
        id: BatchId,
        context: &mut Context<'_>,
    ) {
        let mut send = |disk_batch, accepted_mask, rejected_mask| {
            let message = BatchAcknowledgement {
                id,
                incarnation: primary.incarnation,
                accepted_mask,
                rejected_mask,
            };
            let disk = &mut context.shared.disk;
            disk.send_after_sync(
                disk_batch,
                primary.server,
                PartitionId::NONE,
                &message,
                context.outbox,
            );
        };
        if self.durable_mask | self.rejected_mask != 0 {
            let disk_batch = if is_mutated("unsynced-part-counts") { 0 } else { self.synced_batch };
            send(disk_batch, self.durable_mask, self.rejected_mask);
        }
        self.unsynced_masks.sort_unstable();
        for (disk_batch, mask) in self.unsynced_masks {
            send(disk_batch, mask, 0);
        }
    }
}
