//! Paces the entries that followers have missed.
//!
//! When a link returns or a server restarts, thousands of followers are behind at once. Their
//! backlogs share one budget for each peer, and a ping behind the last batch refills it. So only one
//! batch is ever ahead of new entries and pings. The backlogs that commits wait for have a second,
//! larger budget.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use stampede_base::Turn;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::time::Timestamp;
use stampede_transport::{FailureDetector, Outbox};

use crate::coverage_marks::Mark;

/// A batch grows by what this rate sends in the shortest round trip, so that a distant peer catches
/// up as quickly as a close one.
const MIN_BYTES_PER_S: f64 = 50e6;
/// The batch of the backlogs that commits wait for. Buffering all of them at once would stall the
/// worker, whose peers would then suspect it and need further backlogs.
const NEEDED_BATCH_BYTES: u64 = 2 << 20;

/// One of the two budgets for a peer.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct BudgetId {
    pub server: ServerId,
    /// Whether commits wait for the backlogs.
    pub is_needed: bool,
}

/// The current batch to one peer.
#[derive(Default)]
struct Batch {
    sent_bytes: u64,
    /// When the batch was full. A pong for a ping from this time on shows that it has arrived.
    full_at: Option<Timestamp>,
    waiting: BTreeSet<PartitionId>,
}

/// The budgets of one worker.
#[derive(Default)]
pub struct CatchUpBudgets {
    batches: FxHashMap<BudgetId, Batch>,
}

impl CatchUpBudgets {
    /// Starts a new batch to `server`, if the ping from `sent_at` followed the current one.
    pub fn record_pong(&mut self, server: ServerId, sent_at: Timestamp) {
        for is_needed in [true, false] {
            if let Some(batch) = self.batches.get_mut(&BudgetId { server, is_needed })
                && batch.full_at.is_none_or(|full_at| full_at <= sent_at)
            {
                (batch.sent_bytes, batch.full_at) = (0, None);
            }
        }
    }

    /// Removes and returns a partition that waits for `server`, unless the batch is full.
    pub fn pop_waiting(&mut self, server: ServerId) -> Option<PartitionId> {
        [true, false].into_iter().find_map(|is_needed| {
            let batch = self.batches.get_mut(&BudgetId { server, is_needed });
            batch.filter(|batch| batch.full_at.is_none())?.waiting.pop_first()
        })
    }

    /// Takes `byte_count` from the budget `id`. If it is exhausted, returns false and makes
    /// `partition` wait for the next batch.
    #[cold]
    pub(crate) fn admit_backlog(
        &mut self,
        id: BudgetId,
        partition: PartitionId,
        byte_count: usize,
        turn: &mut Turn,
        peers: &mut FailureDetector,
        outbox: &mut Outbox,
    ) -> bool {
        let BudgetId { server, is_needed } = id;
        let batch = self.batches.entry(id).or_default();
        let base_bytes =
            if is_needed { NEEDED_BATCH_BYTES } else { turn.settings.catch_up_batch_bytes };
        let transit_bytes = MIN_BYTES_PER_S * peers.get_min_round_trip(server).as_secs_f64();
        if batch.sent_bytes < base_bytes + transit_bytes as u64 {
            batch.sent_bytes += byte_count as u64;
            return true;
        }
        batch.waiting.insert(partition);
        if batch.full_at.is_none() {
            batch.full_at = Some(turn.now);
            peers.send_ping(server, turn.now, outbox);
            turn.record_mark(Mark::CatchUpBatchFull);
        }
        false
    }
}
