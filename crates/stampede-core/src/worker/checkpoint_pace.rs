//! Decides how many bytes of checkpoints a turn writes. See `journal/disk-path-cost.md`.

use std::time::Duration;

use stampede_base::Turn;
use stampede_protocol::time::Timestamp;

/// This many logged bytes pay for one byte of checkpoint. So a cycle adds a quarter to the writes, and
/// logs five times the size of the data.
const PACE_DIVISOR: usize = 4;
/// While disk space is low, checkpoints are not paced, and a turn writes at least this multiple of
/// what else it logs.
const LOW_SPACE_FACTOR: usize = 2;
const CHUNKS_PER_TURN: usize = 2;
/// The number of turns over which the credit may be spread.
const MAX_CREDIT_TURN_COUNT: usize = 8;
/// A turn writes at most this much of the credit beyond that, so that its batch fits a segment.
const MAX_TURN_BYTES: i64 = 4 << 20;
/// The unsynced batches at which only logged bytes advance checkpoints, so that they do not queue
/// ahead of commits.
const MAX_UNSYNCED_BATCH_COUNT: u64 = 64;
/// The same holds while requests wait this long for admission, which keeps the batches few.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);

pub(super) struct CheckpointPace {
    /// The checkpoint bytes that the pace allows now.
    credit: i64,
    last_credit_time: Timestamp,
}

impl CheckpointPace {
    pub fn new(now: Timestamp) -> Self {
        Self { credit: 0, last_credit_time: now }
    }

    /// Returns the checkpoint bytes for a turn that has logged `logged_bytes` of other records.
    pub fn compute_budget(
        &mut self,
        logged_bytes: usize,
        unsynced_count: u64,
        turn: &Turn,
    ) -> usize {
        let elapsed = turn.now - std::mem::replace(&mut self.last_credit_time, turn.now);
        let is_urgent = turn.pressure.log.is_space_low;
        let is_disk_behind =
            unsynced_count > MAX_UNSYNCED_BATCH_COUNT || turn.pressure.log.has_backlog;
        let turn_bytes = compute_turn_bytes(turn);
        let max_credit = (MAX_CREDIT_TURN_COUNT * turn_bytes) as i64;
        let paid_bytes =
            if is_urgent { LOW_SPACE_FACTOR * logged_bytes } else { logged_bytes / PACE_DIVISOR };
        let free_bytes = if is_disk_behind {
            0
        } else if is_urgent {
            max_credit - self.credit
        } else if turn.pressure.queue_delay > MAX_QUEUE_DELAY {
            0
        } else {
            (elapsed.as_secs_f64() * turn.settings.checkpoint_bytes_per_s as f64) as i64
        };
        // What the logged bytes have paid for is written at any load, which bounds the log.
        self.credit =
            (self.credit + paid_bytes as i64).max(max_credit.min(self.credit + free_bytes));
        let due_bytes = (self.credit - max_credit).clamp(0, MAX_TURN_BYTES) + turn_bytes as i64;
        due_bytes.min(self.credit).max(0) as usize
    }

    /// Charges `image_bytes`. Returns whether the turn's budget, and not the pace, has limited them.
    ///
    /// The checkpoint of a busy replica would never end if the entries that it repeats used up its
    /// credit, so `repeated_bytes` count as logged bytes.
    pub fn record_bytes(&mut self, image_bytes: usize, repeated_bytes: usize, turn: &Turn) -> bool {
        if image_bytes == 0 {
            // A blocked checkpoint must not save up for a burst.
            self.credit = self.credit.min(MAX_TURN_BYTES);
        }
        self.credit += (repeated_bytes / PACE_DIVISOR) as i64 - image_bytes as i64;
        image_bytes >= compute_turn_bytes(turn) && self.credit > 0
    }
}

fn compute_turn_bytes(turn: &Turn) -> usize {
    CHUNKS_PER_TURN * turn.settings.image_chunk_bytes
}
