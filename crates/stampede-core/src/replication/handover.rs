//! The planned handover of the primary role, which is also the cutover of a migration.

use stampede_protocol::id::{Epoch, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::replication::{ElectionKind, ReplicationMessage};
use stampede_protocol::time::Timestamp;

use super::{MembershipError, Replica, Role};
use crate::Environment;

/// A handover in progress. The primary takes no new work meanwhile.
pub struct Handover {
    target: Member,
    deadline: Timestamp,
    is_target_notified: bool,
}

impl Replica {
    /// Starts passing the primary role to the caught-up member on `target`. If the target does not
    /// take over in time, this replica resumes. A repeated call succeeds.
    pub fn start_handover(
        &mut self,
        target: ServerId,
        environment: &mut Environment,
    ) -> Result<(), MembershipError> {
        let Role::Primary(primary) = &self.role else { return Err(MembershipError::NotPrimary) };
        match &primary.handover {
            Some(running) if running.target.server == target => return Ok(()),
            Some(_) => return Err(MembershipError::Busy),
            None if target == environment.member.server => return Ok(()),
            None => {}
        }
        if !self.get_configuration().is_some_and(|configuration| configuration.has_server(target)) {
            return Err(MembershipError::NotMember(target));
        }
        let member =
            self.iterate_current_members(environment).find(|member| member.server == target);
        let target = member
            .filter(|_| !environment.peers.is_stopping(target))
            .ok_or(MembershipError::NotCaughtUp(target))?;
        // If the primary resumed just before the target's election, its new entries would make the
        // target lose. The log's tail and the take-over each need a round trip.
        let Environment { now, settings, peers, .. } = environment;
        let round_trip = peers.compute_round_trip(target.server).min(settings.failure_timeout);
        let deadline = *now + settings.handover_timeout + 2 * round_trip;
        let primary = self.role.expect_primary();
        primary.handover = Some(Handover { target, deadline, is_target_notified: false });
        primary.is_round_due = true;
        Ok(())
    }

    /// Returns the server that this primary has told to take over. It keeps the requests that reach
    /// it during its election, so they need not wait here for the result.
    pub(crate) fn get_successor(&self) -> Option<ServerId> {
        let Role::Primary(primary) = &self.role else { return None };
        let notified = primary.handover.as_ref().filter(|handover| handover.is_target_notified);
        notified.map(|handover| handover.target.server)
    }

    /// Starts a handover to the first member that can take the role, if there is one.
    pub(crate) fn hand_over_to_any_member(&mut self, environment: &mut Environment) {
        let mut members: Vec<_> = self.iterate_current_members(environment).collect();
        members.retain(|&member| member != environment.member);
        members.into_iter().any(|member| self.start_handover(member.server, environment).is_ok());
    }

    /// Tells the target to take over once it holds the whole log and every output has left.
    pub(super) fn advance_handover(&mut self, is_drained: bool, environment: &mut Environment) {
        let primary = self.role.expect_primary();
        let Some(Handover { target, is_target_notified: false, .. }) = primary.handover else {
            return;
        };
        let match_index = primary.find_follower(target).map(|follower| follower.match_index);
        if is_drained && match_index == Some(self.log.get_last_index()) {
            primary.handover.iter_mut().for_each(|handover| handover.is_target_notified = true);
            self.send_message(
                target.server,
                ReplicationMessage::TakeOver { epoch: self.epoch },
                environment,
            );
        }
    }

    /// Resumes work if the target has failed or is late. A migration then rolls back.
    pub(super) fn check_handover_deadline(&mut self, environment: &mut Environment) {
        let primary = self.role.expect_primary();
        let is_failed = |handover: &mut Handover| {
            environment.now >= handover.deadline || !environment.peers.is_live(handover.target)
        };
        let Some(Handover { target, .. }) = primary.handover.take_if(is_failed) else { return };
        environment.probes.mark("handover abandoned");
        if let Some(replacement) = &mut primary.replacement
            && replacement.added == target.server
        {
            replacement.is_cancelled = true;
            primary.failure = Some(format!("server {} did not take over in time", target.server));
        }
    }

    pub(super) fn handle_take_over(&mut self, epoch: Epoch, environment: &mut Environment) {
        let is_follower = matches!(self.role, Role::Follower(_));
        if epoch == self.epoch && is_follower && self.has_copy() && !environment.is_stopping {
            self.start_election(ElectionKind::Ordinary, environment);
        }
    }
}
