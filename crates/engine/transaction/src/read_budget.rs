//! The bound on the reads without locks that wait on one worker.
//!
//! A waiting read holds no lock and takes no CPU time, only memory. So it counts in no limit that a write needs, and
//! a slow intent cannot make a worker refuse checkouts. Nor does a read ever take locks because this bound is
//! reached: those locks would delay the intents that the other reads await.

use stampede_protocol::error::Error;

use crate::admission::create_overload_error;
use crate::context::Context;

/// The memory of the waiting reads of one role, home or participant.
const MAX_BYTES: usize = 8 << 20;
/// The same while the server is at its memory limit.
const MAX_BYTES_OUT_OF_MEMORY: usize = 1 << 20;
/// What each partition of a read is charged, apart from its operations.
const PART_BYTES: usize = 512;
/// What a caller is charged that shares the read of another.
pub(crate) const CALLER_BYTES: usize = 64;

/// Returns the charge of a read of `part_count` partitions, whose operations have `operation_bytes`.
#[inline]
pub(crate) fn compute_read_bytes(part_count: usize, operation_bytes: usize) -> usize {
    part_count * PART_BYTES + operation_bytes
}

#[derive(Default)]
pub(crate) struct ReadBudget {
    used_bytes: usize,
}

impl ReadBudget {
    /// Charges `byte_count`, or refuses the read. Reads that wait for an unavailable partition, as `is_stalled`
    /// says, may fill only half of the budget.
    #[inline]
    pub fn charge_bytes(
        &mut self,
        context: &mut Context,
        byte_count: usize,
        is_stalled: bool,
    ) -> Result<(), Error> {
        let is_out_of_memory = context.messenger.turn.pressure.is_out_of_memory;
        let max_bytes = if is_out_of_memory { MAX_BYTES_OUT_OF_MEMORY } else { MAX_BYTES };
        if is_stalled && self.used_bytes >= max_bytes / 2 {
            let message = "too many reads already wait for an unavailable partition";
            return Err(create_overload_error(context, message));
        }
        if self.used_bytes >= max_bytes {
            return Err(create_overload_error(context, "too many reads are waiting"));
        }
        self.used_bytes += byte_count;
        Ok(())
    }

    #[inline]
    pub fn release_bytes(&mut self, byte_count: usize) {
        self.used_bytes -= byte_count;
    }
}
