//! Compares the copies before a handover that the planner requests, so that no diverged copy takes the role (R55).
//!
//! The comparison counts a member that is unresponsive or stays behind as missing, and is then skipped.
//!
//! A handover for load cannot wait for a pass over the partition, so it relies on the last comparison, and the
//! next one follows it. A copy that was never compared is eligible, as it is in a failover. That includes a
//! duplicate, whose errors are those of a source that was eligible too.

use stampede_mutation::is_mutated;
use stampede_protocol::comparison::{ComparisonId, ComparisonStatus};
use stampede_protocol::id::ServerId;
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::time::Timestamp;

use super::membership::{MembershipStep, NO_MAJORITY_FAILURE};
use super::stall::is_overdue;
use super::{MembershipError, Primary};
use crate::{Context, LocalCopy};

/// A requested handover that awaits equal copies.
#[derive(Clone, Copy)]
pub struct HandoverCheck {
    pub target: ServerId,
    /// The first comparison that has started after the request.
    minimum: ComparisonId,
    /// When all members were last caught up, or else the time of the request.
    complete_at: Timestamp,
}

impl Primary {
    /// Starts the handover to `target` once a new comparison has found equal copies.
    pub fn request_handover(
        &mut self,
        target: ServerId,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) -> Result<(), MembershipError> {
        if self.find_successor(target, &copy.log, context.get_view())?.is_some()
            && self.handover_check.is_none_or(|check| check.target != target)
        {
            let minimum = copy.comparator.get_next_id(copy.get_epoch());
            let complete_at = context.turn.now;
            self.handover_check = Some(HandoverCheck { target, minimum, complete_at });
            (self.membership.failure, self.is_steady) = (None, false);
        }
        Ok(())
    }

    /// Starts the handover to `target` at once, unless the last comparison found a difference.
    pub fn request_handover_for_load(
        &mut self,
        target: ServerId,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) -> Result<(), MembershipError> {
        if copy.comparator.has_difference() && !is_mutated("handover-ignores-known-difference") {
            return self.request_handover(target, copy, context);
        }
        if self.find_successor(target, &copy.log, context.get_view())?.is_some() {
            // No comparison starts during a handover, so none finds a difference before the role has passed.
            copy.comparator.postpone_comparison(&mut copy.state);
            self.membership.failure = None;
        }
        self.start_handover(target, &copy.log, context.get_view())
    }

    /// Takes the next step of the requested handover, if there is one.
    pub(super) fn advance_handover_check(
        &mut self,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        let Some(check) = &mut self.handover_check else { return };
        let view = context.get_view();
        if self.tracker.iterate_current_members(&copy.log, view).count() == REPLICA_COUNT {
            check.complete_at = view.turn.now;
        }
        let HandoverCheck { target, minimum, complete_at } = *check;
        let status = copy.comparator.get_status(copy.get_epoch(), Some(minimum));
        let is_equal = !copy.comparator.has_difference();
        // A member that stays behind may never reach the compared entry, so it counts as missing.
        let is_wait_over =
            matches!(status, ComparisonStatus::Finished(_)) || is_overdue(complete_at, view.turn);
        if copy.comparator.has_no_majority() {
            self.membership.failure = Some(NO_MAJORITY_FAILURE.to_owned());
        } else if self.tracker.are_members_responsive(&copy.log, view)
            && !(is_equal && is_wait_over)
        {
            return self.take_membership_step(MembershipStep::Compare, copy, context);
        } else if is_equal {
            // If the target lags by now, the planner repeats its request.
            self.start_handover(target, &copy.log, context.get_view()).ok();
        }
        self.handover_check = None;
        context.shared.changed_routes.push(copy.get_partition());
    }
}
