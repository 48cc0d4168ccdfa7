//! Bounds the rows that one turn examines, however many partitions and transactions share it.
//!
//! One execution stays well below the failure timeout, but several in a row would not. Once a turn
//! has spent its budget, large executions wait for a later turn, and small ones go on. See
//! `journal/limits.md`.

use std::time::Duration;

use stampede_protocol::limits::MAX_EXAMINED_BYTES;
use stampede_protocol::time::Timestamp;

use super::context::Shared;

/// An execution that examines more than this is large.
pub(super) const MAX_SMALL_BYTES: usize = 16 << 10;
/// A turn starts no large execution once the earlier ones have examined this much.
const TURN_BYTES: usize = 8 << 20;
/// A small transaction needs several turns. So if the budget made a turn this long, the turns of
/// the same time after it have none.
const LONG_TURN: Duration = Duration::from_millis(50);

/// The large executions of the current turn.
#[derive(Default)]
pub(crate) struct WorkBudget {
    examined_bytes: usize,
    turn_start: Timestamp,
    paused_until: Timestamp,
}

impl WorkBudget {
    pub fn begin_turn(&mut self, now: Timestamp) {
        let previous_start = std::mem::replace(&mut self.turn_start, now);
        if self.is_spent()
            && previous_start >= self.paused_until
            && now - previous_start >= LONG_TURN
        {
            self.paused_until = now + LONG_TURN;
        }
        self.examined_bytes = if now < self.paused_until { TURN_BYTES } else { 0 };
    }

    /// Returns whether large executions must wait for a later turn.
    #[inline]
    pub fn is_spent(&self) -> bool {
        self.examined_bytes >= TURN_BYTES
    }

    /// Returns how much an execution may examine now.
    #[inline]
    pub(super) fn get_execution_limit(&self) -> usize {
        if self.is_spent() { MAX_SMALL_BYTES } else { MAX_EXAMINED_BYTES }
    }
}

impl Shared {
    /// Counts the last execution against the budget.
    #[inline]
    pub(super) fn charge_execution(&mut self) {
        if self.execution.is_large() {
            self.budget.examined_bytes += self.execution.examined_bytes;
            self.counters.examined_bytes += self.execution.examined_bytes as u64;
        }
    }
}
