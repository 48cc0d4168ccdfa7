//! The ids of attempts.

use stampede_protocol::commit::AttemptId;

use crate::PartitionService;
use crate::slots::Slot;

/// The low bits of an attempt's number name its slot, so most messages need no lookup.
pub(super) const SLOT_BITS: u32 = 20;

/// Returns the id of a new attempt of the home `service`, in `slot`.
#[inline]
pub(super) fn issue_attempt_id(service: &mut PartitionService, slot: Slot) -> AttemptId {
    service.attempt_count += 1;
    AttemptId {
        issuer: service.epoch.0,
        number: service.attempt_count << SLOT_BITS | u64::from(slot.0),
    }
}

/// Returns the slot that `attempt` had on the worker that issued its id.
#[inline]
pub(super) fn get_slot(attempt: AttemptId) -> Slot {
    Slot(attempt.number as u32 % (1 << SLOT_BITS))
}
