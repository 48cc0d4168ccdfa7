//! Replacing a member, or a restarted server's former process, through a joint configuration (R4, R5).

use stampede_base::Turn;
use stampede_mutation::is_mutated;
use stampede_protocol::comparison::{ComparisonId, ComparisonOutcome, ComparisonStatus};
use stampede_protocol::id::ServerId;
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::membership::{Configuration, Member};
use stampede_protocol::time::Timestamp;

use super::progress::Progress;
use super::throttle::WriteThrottle;
use super::tracker::ProgressTracker;
use crate::coverage_marks::Mark;
use crate::log::ReplicatedLog;
use crate::{Context, LocalCopy, View};

/// The number of images, one from each member, after which a learner counts as slower than the writes.
/// It gets as many again once those are throttled.
const MAX_IMAGE_COUNT: u32 = 3;

pub const NO_MAJORITY_FAILURE: &str = "the copies differ; see `stampede verify`";

/// Why a primary cannot start a replacement or a handover now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    /// The replica is not the primary.
    #[error("the server is not the primary")]
    NotPrimary,
    /// Another replacement or a handover is in progress.
    #[error("another replacement or handover is in progress")]
    Busy,
    /// The server is not a member.
    #[error("server {0} is not a member")]
    NotMember(ServerId),
    /// The server is a member already.
    #[error("server {0} is already a member")]
    AlreadyMember(ServerId),
    /// The server is unresponsive, stopping or too far behind.
    #[error("server {0} is not caught up")]
    NotCaughtUp(ServerId),
}

/// A requested replacement of the member on `removed` by the learner on `added`.
#[derive(Clone, Copy)]
pub struct Replacement {
    pub removed: ServerId,
    pub added: ServerId,
    start_time: Timestamp,
    /// Whether to return to the old members if the joint configuration is already in the log.
    pub is_cancelled: bool,
    /// The oldest comparison whose result may start the learner's copy, or `None` once that has started.
    pub awaited_comparison: Option<ComparisonId>,
    /// The oldest comparison that ends after the learner's copy has started.
    first_comparison: ComparisonId,
    /// The oldest comparison that follows the learner's last image, and the number of its images.
    verification: Option<(ComparisonId, u32)>,
    /// Whether the learner may have copied a diverged member, and so needs a new image.
    was_learner_discarded: bool,
    may_throttle: bool,
    /// Whether a cutover has timed out, and the next one follows throttled writes.
    is_cutover_repeated: bool,
    throttle: Option<WriteThrottle>,
}

/// What the primary does next to change the members.
pub enum MembershipStep {
    /// Start a comparison of the members' copies.
    Compare,
    /// Start to replicate to the learner.
    AddLearner,
    /// Start a comparison for the learner, which has caught up after this many images.
    VerifyImage(u32),
    /// Remove the learner, and start its copy again once the members are equal.
    DiscardLearner,
    /// Append this configuration.
    Append(Configuration),
    /// Hand the role over to the member on this server, or else to any.
    HandOver(Option<ServerId>),
    /// Append `configuration`, if any, and end the requested replacement, perhaps with a `failure`.
    EndReplacement { configuration: Option<Configuration>, failure: Option<String> },
}

/// Decides the changes of the members of one primary.
#[derive(Default)]
pub struct MembershipChange {
    pub replacement: Option<Replacement>,
    /// Why the last replacement was given up.
    pub failure: Option<String>,
}

impl MembershipChange {
    /// Records the request to replace the member on `removed`. Returns false if it is a repetition.
    pub fn request_replacement(
        &mut self,
        removed: ServerId,
        added: ServerId,
        may_throttle: bool,
        copy: &LocalCopy,
        view: View<'_>,
    ) -> Result<bool, MembershipError> {
        let configuration = copy.log.expect_configuration();
        match self.replacement {
            Some(running) if running.removed == removed && running.added == added => {
                return Ok(false);
            }
            None if configuration.next_voters.is_none() => {}
            _ => return Err(MembershipError::Busy),
        }
        if !configuration.has_server(removed) {
            return Err(MembershipError::NotMember(removed));
        }
        if configuration.has_server(added) || added == view.turn.member.server {
            return Err(MembershipError::AlreadyMember(added));
        }
        self.replacement = Some(Replacement {
            removed,
            added,
            start_time: view.turn.now,
            is_cancelled: false,
            awaited_comparison: Some(copy.comparator.get_next_id(copy.get_epoch())),
            first_comparison: ComparisonId::default(),
            verification: None,
            was_learner_discarded: false,
            may_throttle,
            is_cutover_repeated: false,
            throttle: None,
        });
        self.failure = None;
        Ok(true)
    }

    /// Takes [`MembershipStep::AddLearner`].
    pub fn add_learner(&mut self, copy: &LocalCopy, now: Timestamp) {
        if let Some(replacement) = &mut self.replacement {
            (replacement.awaited_comparison, replacement.start_time) = (None, now);
            replacement.first_comparison = copy.comparator.get_unfinished_id(copy.get_epoch());
        }
    }

    /// Takes [`MembershipStep::VerifyImage`].
    pub fn start_verification(&mut self, image_count: u32, copy: &LocalCopy) {
        if let Some(replacement) = &mut self.replacement {
            replacement.verification =
                Some((copy.comparator.get_next_id(copy.get_epoch()), image_count));
        }
    }

    /// Takes [`MembershipStep::DiscardLearner`].
    pub fn discard_learner(&mut self, copy: &LocalCopy) {
        if let Some(replacement) = &mut self.replacement {
            replacement.awaited_comparison = Some(copy.comparator.get_next_id(copy.get_epoch()));
            (replacement.verification, replacement.was_learner_discarded) = (None, true);
        }
    }

    /// Returns the server that receives the log for the requested replacement, once it does.
    pub fn get_learner(&self) -> Option<ServerId> {
        let replacement = self.replacement?;
        replacement.awaited_comparison.is_none().then_some(replacement.added)
    }

    /// Returns whether to refuse new work, so that a learner that is slower than the writes catches up (R56).
    #[inline]
    pub fn update_throttle(
        &mut self,
        tracker: &ProgressTracker,
        log: &ReplicatedLog,
        turn: &Turn,
    ) -> bool {
        let Some(Replacement { added, may_throttle: true, is_cutover_repeated, throttle, .. }) =
            &mut self.replacement
        else {
            return false;
        };
        tracker.find_server(*added).is_some_and(|learner| {
            // A stalled learner earns no credit, and must not stop the partition.
            let is_throttled = if *is_cutover_repeated {
                learner.is_advancing(turn)
            } else {
                learner.get_image_count() > MAX_IMAGE_COUNT && !learner.has_stalled_copy(turn)
            };
            *throttle = is_throttled.then(|| throttle.unwrap_or(WriteThrottle::new(log)));
            throttle.as_mut().is_some_and(|throttle| throttle.update_credit(learner, log))
        })
    }

    /// Handles a failed handover to `successor`. If that was a cutover, the replacement rolls back, unless
    /// `can_throttle_help` the successor to keep up in a second one (R56).
    pub fn handle_failed_handover(&mut self, successor: ServerId, can_throttle_help: bool) {
        let Some(replacement) =
            self.replacement.as_mut().filter(|running| running.added == successor)
        else {
            return;
        };
        if can_throttle_help && replacement.may_throttle && !replacement.is_cutover_repeated {
            // The credit from an image says nothing about the link from the primary.
            (replacement.is_cutover_repeated, replacement.throttle) = (true, None);
        } else {
            replacement.is_cancelled = true;
            self.failure = Some(format!("server {successor} did not take over in time"));
        }
    }

    /// Returns whether `configuration` names exactly the processes that hold a copy, and no change is
    /// requested.
    #[inline]
    pub fn is_stable(
        &self,
        configuration: &Configuration,
        tracker: &ProgressTracker,
        own_member: Member,
    ) -> bool {
        let is_member = |member| configuration.voters.contains(&member);
        configuration.next_voters.is_none()
            && self.replacement.is_none()
            && is_member(own_member)
            && tracker.followers.iter().filter_map(Progress::get_member).all(is_member)
    }

    /// Returns the step that follows the newest configuration of `copy`, which is committed.
    #[cold]
    pub fn find_step(
        &self,
        copy: &LocalCopy,
        tracker: &ProgressTracker,
        context: &mut Context<'_>,
    ) -> Option<MembershipStep> {
        let Configuration { voters, next_voters } = *copy.log.expect_configuration();
        match next_voters {
            Some(next_voters) => Some(self.leave_joint(voters, next_voters, tracker, context)),
            None => {
                let verification_step = (self.replacement)
                    .and_then(|running| running.verify_learner(copy, tracker, context.get_view()));
                self.enter_joint(verification_step.is_none(), &copy.log, tracker, context)
                    .or(verification_step)
                    .or_else(|| self.replacement?.verify_copies(copy, tracker, context.get_view()))
            }
        }
    }

    /// Starts the joint configuration for a restarted server or a learner that has caught up.
    fn enter_joint(
        &self,
        is_learner_verified: bool,
        log: &ReplicatedLog,
        tracker: &ProgressTracker,
        context: &mut Context<'_>,
    ) -> Option<MembershipStep> {
        let configuration = *log.expect_configuration();
        let view = context.get_view();
        // A no-state copy acknowledges no log whose newest configuration leaves it out (R5).
        let configuration_index = log.get_configurations().last()?.0;
        let caught_up = tracker.followers.iter().filter(|follower| {
            follower.is_caught_up(log, view) && follower.get_match_index() >= configuration_index
        });
        let requested =
            self.replacement.filter(|replacement| is_learner_verified && !replacement.is_cancelled);
        let find_change = |added: Member| match requested {
            _ if configuration.has_member(added) => None,
            _ if configuration.has_server(added.server) => Some((added.server, added)),
            Some(request) if request.added == added.server => Some((request.removed, added)),
            _ => None,
        };
        let candidates = caught_up.filter_map(Progress::get_member);
        if let Some((removed, added)) =
            [view.turn.member].into_iter().chain(candidates).find_map(find_change)
        {
            context.record_mark(Mark::JointConfigurationEntered);
            let replace = |voter: Member| if voter.server == removed { added } else { voter };
            let next_voters = Some(configuration.voters.map(replace));
            return Some(MembershipStep::Append(Configuration { next_voters, ..configuration }));
        }
        if !configuration.has_server(view.turn.member.server) {
            return Some(MembershipStep::HandOver(None));
        }
        let replacement = self.replacement?;
        let failure = replacement.find_failure(tracker, view);
        (replacement.is_cancelled || failure.is_some())
            .then_some(MembershipStep::EndReplacement { configuration: None, failure })
    }

    /// Ends the committed joint configuration: forward, by a cutover, or back to `voters`.
    fn leave_joint(
        &self,
        voters: [Member; REPLICA_COUNT],
        next_voters: [Member; REPLICA_COUNT],
        tracker: &ProgressTracker,
        context: &mut Context<'_>,
    ) -> MembershipStep {
        let view = context.get_view();
        let change = voters.into_iter().zip(next_voters).find(|(voter, next)| voter != next);
        let mut configuration = Configuration::new(next_voters);
        let mut failure = None;
        if let Some((removed, added)) = change.filter(|(old, new)| old.server != new.server) {
            let is_cancelled = self.replacement.is_some_and(|running| running.is_cancelled);
            let is_added_responsive = added == view.turn.member
                || view.peers.is_live(added)
                    && tracker
                        .find_server(added.server)
                        .is_some_and(|follower| follower.is_responsive(view));
            if is_cancelled || !is_added_responsive && view.peers.is_live(removed) {
                context.record_mark(Mark::JointConfigurationRolledBack);
                configuration = Configuration::new(voters);
                failure =
                    (!is_cancelled).then(|| format!("server {} is unresponsive", added.server));
            } else if removed == view.turn.member && self.replacement.is_some() {
                // A primary that inherits the configuration may be back from a failed cutover, so it
                // leaves first instead.
                return MembershipStep::HandOver(Some(added.server));
            }
        }
        let is_added =
            |running: Replacement| next_voters.iter().any(|voter| voter.server == running.added);
        if self.replacement.is_some_and(is_added) {
            MembershipStep::EndReplacement { configuration: Some(configuration), failure }
        } else {
            MembershipStep::Append(configuration)
        }
    }
}

impl Replacement {
    /// Returns whether the members can be compared. Without three copies there is no majority to find.
    fn can_compare(self, copy: &LocalCopy, tracker: &ProgressTracker, view: View<'_>) -> bool {
        let mut current_members = tracker.iterate_current_members(&copy.log, view);
        current_members.any(|member| member.server == self.removed)
            && tracker.are_members_responsive(&copy.log, view)
    }

    /// Returns the step that must precede the learner's membership, or `None` if its copy is verified.
    ///
    /// That copy repeats the errors of one member's, may take the primary role, and cannot outvote another at
    /// first. So a current copy is removed only after a comparison that follows the image (R55). A move of
    /// the replaced member's own copy does not wait for a third member that copies an image.
    fn verify_learner(
        self,
        copy: &LocalCopy,
        tracker: &ProgressTracker,
        view: View<'_>,
    ) -> Option<MembershipStep> {
        let learner = tracker.find_server(self.added)?;
        let image_count = learner.get_image_count();
        if !learner.is_caught_up(&copy.log, view) {
            return None;
        } else if copy.comparator.has_difference_since(self.first_comparison)
            || self.was_learner_discarded && image_count == 0
        {
            return Some(MembershipStep::DiscardLearner);
        }
        // A member that copies an image has no state to compare, and the move then only relocates one copy.
        let is_only_relocated = learner.get_copy_source() == Some(self.removed)
            && tracker.followers.iter().any(|follower| follower.get_image().is_some());
        if is_only_relocated
            || !self.can_compare(copy, tracker, view)
            || is_mutated("move-skips-its-comparison") && learner.get_copy_source().is_some()
        {
            return None;
        }
        let Some((id, _)) = self.verification.filter(|&(_, count)| count == image_count) else {
            return Some(MembershipStep::VerifyImage(image_count));
        };
        let status = copy.comparator.get_status(copy.get_epoch(), Some(id));
        (!matches!(status, ComparisonStatus::Finished(_))).then_some(MembershipStep::Compare)
    }

    /// Returns the next step toward the learner's copy. After a difference, it waits for equal members.
    fn verify_copies(
        self,
        copy: &LocalCopy,
        tracker: &ProgressTracker,
        view: View<'_>,
    ) -> Option<MembershipStep> {
        let status = copy.comparator.get_status(copy.get_epoch(), Some(self.awaited_comparison?));
        if !self.was_learner_discarded && !copy.comparator.has_no_majority()
            || !self.can_compare(copy, tracker, view)
        {
            return Some(MembershipStep::AddLearner);
        }
        let ComparisonStatus::Finished(result) = status else {
            return Some(MembershipStep::Compare);
        };
        Some(match result.get_outcome() {
            ComparisonOutcome::Equal => MembershipStep::AddLearner,
            ComparisonOutcome::Diverged(_) => MembershipStep::Compare,
            ComparisonOutcome::NoMajority => MembershipStep::EndReplacement {
                configuration: None,
                failure: Some(NO_MAJORITY_FAILURE.to_owned()),
            },
        })
    }

    /// Returns why the learner will not catch up, if that is clear.
    fn find_failure(self, tracker: &ProgressTracker, view: View<'_>) -> Option<String> {
        let added = self.added;
        let learner = tracker.find_server(added)?;
        let max_image_count = MAX_IMAGE_COUNT * (1 + u32::from(self.may_throttle));
        if !learner.is_responsive(view)
            && view.turn.now - self.start_time > view.turn.settings.primary_timeout
        {
            Some(format!("server {added} is unresponsive"))
        } else if learner.get_image_count() > max_image_count {
            Some(format!(
                "server {added} did not catch up in {max_image_count} copies: its link or disk is \
                 slower than the partition's write rate"
            ))
        } else {
            None
        }
    }
}
