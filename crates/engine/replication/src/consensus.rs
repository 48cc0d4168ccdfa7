//! The role of a replica, and the epochs and votes that change it (R3, R6, R19).

use stampede_base::TimestampSource;
use stampede_mutation::is_mutated;
use stampede_protocol::id::{Epoch, LogIndex, LogPosition};
use stampede_protocol::image::ImageEnd;
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::membership::{Configuration, Member};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::replication::{ElectionKind, ReplicationMessage, Vote, VoteRequest};
use stampede_protocol::time::Timestamp;

use crate::coverage_marks::Mark;
use crate::election::{Candidate, CandidateOrder, ElectionTimer, Purpose};
use crate::follower::Follower;
use crate::hard_state::HardState;
use crate::primary::Primary;
use crate::restart_history::log_restart_election;
use crate::restore::append_promotion_barrier;
use crate::{Context, LocalCopy, PrimaryHandle, View};

/// What a replica is in its current epoch.
pub enum Role {
    Follower(Follower),
    Candidate(Box<Candidate>),
    Primary(Box<Primary>),
}

/// A voter's answer to a pre-vote.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PreVoteDecision {
    Refuse,
    /// The voter grants it, but campaigns too.
    Grant,
    /// The voter grants it, and leaves the election to that candidate.
    Yield,
}

/// The role of a replica. No other type changes it.
pub struct Consensus {
    role: Role,
    pub timer: ElectionTimer,
}

impl Consensus {
    /// Creates a follower without a primary, on a starting server.
    pub fn new(copy: &LocalCopy, view: View<'_>) -> Self {
        let timer = ElectionTimer::new(copy, view);
        Self { role: Role::Follower(Follower::default()), timer }
    }

    #[inline]
    pub fn get_primary(&self) -> Option<&Primary> {
        if let Role::Primary(primary) = &self.role { Some(primary) } else { None }
    }

    #[inline]
    pub fn get_primary_mut(&mut self) -> Option<&mut Primary> {
        if let Role::Primary(primary) = &mut self.role { Some(primary) } else { None }
    }

    #[inline]
    pub fn get_follower_mut(&mut self) -> Option<&mut Follower> {
        if let Role::Follower(follower) = &mut self.role { Some(follower) } else { None }
    }

    /// Returns the primary that the replica follows.
    #[inline]
    pub fn get_followed_primary(&self) -> Option<Member> {
        if let Role::Follower(follower) = &self.role { follower.primary } else { None }
    }

    /// Returns the primary that the replica is or follows, unless that primary is unresponsive.
    pub fn get_live_primary(&self, view: View<'_>) -> Option<Member> {
        if self.get_primary().is_some() {
            return Some(view.turn.member);
        }
        self.get_followed_primary().filter(|&primary| {
            view.peers.is_live(primary)
                && !(self.timer.can_replace_lagging_primary
                    && view.peers.is_lagging(primary.server))
                && view.turn.now - self.timer.last_primary_contact
                    < view.turn.settings.primary_timeout
        })
    }

    /// Returns whether the followed primary has confirmed that it commits without this server.
    pub fn is_stop_safe(&self) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.is_stop_safe)
    }

    /// Returns whether the replica is a candidate that has passed the pre-vote.
    pub fn is_collecting_votes(&self) -> bool {
        matches!(&self.role, Role::Candidate(candidate) if candidate.kind != ElectionKind::PreVote)
    }

    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.get_primary().map_or(self.timer.deadline, Primary::get_deadline)
    }

    /// Does what is due, except for a deferred round, which the end of the turn sends.
    pub fn handle_timeout(&mut self, copy: &mut LocalCopy, context: &mut Context<'_>) {
        let deadline = self.get_primary().map_or(self.timer.deadline, Primary::get_check_deadline);
        if context.turn.now < deadline {
            return;
        }
        self.watch_peers(copy, context);
        copy.log.observe_members(context.peers);
        copy.log.release_spare_capacity();
        copy.state.release_memory(copy.log.get_stable_index());
        if let Some(primary) = self.get_live_primary(context.get_view()) {
            copy.comparator.request_due_comparison(primary, &copy.log, context);
            copy.comparator.forward_difference(primary, copy.get_epoch(), context);
        }
        if self.get_primary().is_some() {
            self.check_quorum(copy, context);
        } else if self.get_live_primary(context.get_view()).is_some() {
            self.timer.wait_for_primary(context.turn);
        } else if self.timer.is_vote_unsynced {
            self.timer.wait_for_votes(&copy.log, context);
        } else {
            self.start_pre_vote(copy, context);
        }
    }

    /// Reacts to a new suspicion, a recovered link or a restarted server.
    pub fn handle_peer_change(&mut self, copy: &mut LocalCopy, context: &mut Context<'_>) {
        copy.log.observe_members(context.peers);
        self.timer.can_replace_lagging_primary = has_prompt_quorum(copy, context.get_view());
        if self.get_primary().is_some() {
            self.check_quorum(copy, context);
        } else if copy.log.has_copy()
            && self.get_live_primary(context.get_view()).is_none()
            && !self.is_awaiting_winner(copy, context.get_view())
        {
            self.schedule_campaign(copy, context.get_view());
        }
    }

    /// Returns whether the replica has voted for another live process, and not heard the result.
    /// A campaign before its timer expires could depose that winner.
    fn is_awaiting_winner(&self, copy: &LocalCopy, view: View<'_>) -> bool {
        matches!(self.role, Role::Follower(Follower { primary: None, .. }))
            && (copy.hard_state.vote)
                .is_some_and(|vote| vote != view.turn.member && view.peers.is_live(vote))
    }

    pub fn watch_peers(&self, copy: &LocalCopy, context: &mut Context<'_>) {
        let primary = self.get_followed_primary().map(|primary| primary.server);
        context.watch_peers(copy.log.iterate_servers().chain(primary));
    }

    /// Adopts `epoch` if it is new, and gives up any role in the old one.
    #[inline]
    pub fn observe_epoch(&mut self, epoch: Epoch, copy: &mut LocalCopy, context: &mut Context<'_>) {
        if epoch > copy.get_epoch() {
            self.step_down(copy, context);
            if epoch.get_lineage() > copy.get_epoch().get_lineage() {
                copy.cancel_fetch(context);
            }
            self.start_epoch(epoch, None, copy, context);
        }
    }

    /// Becomes a follower without a primary.
    pub fn step_down(&mut self, copy: &mut LocalCopy, context: &mut Context<'_>) {
        let role = std::mem::replace(&mut self.role, Role::Follower(Follower::default()));
        if let Role::Primary(primary) = role {
            self.timer.deadline = primary.get_check_deadline();
            self.timer.last_primary_contact = context.turn.now;
            primary.resign(copy, context);
        }
    }

    /// Follows `sender` as the primary of `epoch`. Returns `None` if that epoch is over.
    #[inline]
    pub fn follow_primary(
        &mut self,
        sender: Member,
        epoch: Epoch,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) -> Option<&mut Follower> {
        let is_obeyed_anyway = is_mutated("obey-lower-lineage")
            && epoch.get_lineage() < copy.get_epoch().get_lineage();
        if epoch < copy.get_epoch() && !is_obeyed_anyway {
            return None;
        }
        self.timer.last_primary_contact = context.turn.now;
        if let Some(pause) = &mut copy.last_pause {
            pause.record_primary_contact(context.turn);
        }
        if epoch > copy.get_epoch() || self.get_followed_primary().is_none() {
            self.start_following(sender, epoch, copy, context);
        }
        self.get_follower_mut()
    }

    /// Starts the timer of a new partition. Its first voter is the intended primary, so the others
    /// give it time, even if a peer changes.
    pub fn await_first_primary(&mut self, primary: Member, context: &mut Context<'_>) {
        self.timer.last_primary_contact = context.turn.now;
        self.timer.deadline = context.turn.now;
        if primary != context.turn.member {
            self.role = Role::Follower(Follower::new(primary));
            self.timer.wait_for_primary(context.turn);
        }
    }

    /// Gives up the primary or the campaign, and campaigns anew when it is this replica's turn.
    pub fn restart_campaign(&mut self, copy: &mut LocalCopy, context: &mut Context<'_>) {
        self.step_down(copy, context);
        self.schedule_campaign(copy, context.get_view());
    }

    /// Enters the epoch of `candidate`, and asks for the votes. The repetition of an operator's request
    /// continues its overdue election instead.
    pub fn start_election(
        &mut self,
        candidate: Candidate,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        if let Role::Candidate(running) = &mut self.role
            && let Some(overdue) = running.overdue_election.take()
            && matches!(candidate.purpose, Purpose::Recovery(_))
            && (&overdue.purpose, &overdue.kind, overdue.configuration, overdue.last)
                == (&candidate.purpose, &candidate.kind, candidate.configuration, candidate.last)
        {
            self.timer.defer_campaign(&copy.log, context);
            return self.request_votes(*overdue, copy, context);
        }
        self.start_epoch(candidate.epoch, Some(context.turn.member), copy, context);
        self.request_votes(candidate, copy, context);
    }

    pub fn handle_vote_request(
        &mut self,
        candidate: Member,
        request: &VoteRequest,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        let is_pre_vote = request.kind == ElectionKind::PreVote;
        // The first candidate of a lineage has index 0, and no history to confirm until it has won.
        if request.last.index > 0
            && !copy.confirm_lineage(candidate.server, request.last.epoch.get_lineage(), context)
        {
            return;
        }
        // The order of concurrent lineages is random, so it must not decide whose commits are lost (R19).
        let own_lineage = copy.log.get_last_position().epoch.get_lineage();
        if request.last.epoch.get_lineage().is_concurrent_with(own_lineage) {
            return;
        }
        // Any other election counts only processes that have the clock of the last primary (R28).
        let needs_ceiling =
            matches!(request.kind, ElectionKind::Restart(_)) || request.last.index == 0;
        let restart_delay = context.shared.ceiling.compute_restart_delay(context.turn, is_pre_vote);
        // A forced election has no pre-vote that waits for the ceiling (R69). Its command repeats the request.
        if needs_ceiling
            && !restart_delay.is_zero()
            && !is_mutated("forced-vote-ignores-its-ceiling")
        {
            return;
        }
        let pre_vote = is_pre_vote.then(|| self.decide_pre_vote(candidate, request, copy, context));
        let is_granted = match pre_vote {
            Some(decision) => decision != PreVoteDecision::Refuse,
            None => self.decide_vote(candidate, request, copy, context),
        };
        let mut clock = context.turn.commit_clock;
        // During an upgrade, the winner of a restart election may fail before its fetch has covered the ceilings (R81).
        let sends_ceiling = match context.turn.timestamp_source {
            TimestampSource::WallClock => needs_ceiling,
            TimestampSource::Upgrading => true,
            TimestampSource::Sequencer => false,
        };
        if sends_ceiling && !is_mutated("restart-without-ceiling") {
            clock.close_through(context.shared.ceiling.replayed);
        }
        let vote = ReplicationMessage::Vote(Vote {
            candidate,
            requested_epoch: request.epoch,
            epoch: copy.get_epoch(),
            last: copy.log.get_last_position(),
            clock,
            restart_delay_ms: restart_delay.as_micros().div_ceil(1000) as u16,
            is_pre_vote,
            has_primary: self.get_live_primary(context.get_view()).is_some(),
            is_granted,
            is_no_state: copy.hard_state.is_no_state,
            may_be_left_out: self.timer.may_be_left_out(copy),
        });
        let message = PeerMessage::Replication(vote);
        if is_pre_vote {
            // It promises nothing, so it does not wait for unsynced entries.
            copy.send_after_hard_state_sync(candidate.server, &message, context);
        } else if is_mutated("vote-before-sync") {
            context.outbox.send(
                stampede_transport::Destination::Server(candidate.server),
                copy.get_partition(),
                &message,
            );
        } else {
            copy.records.send_after_sync(candidate.server, &message, context);
        }
        if is_granted && !is_pre_vote {
            // The replica learns of the sync by receiving its own vote, on whichever worker it then is.
            self.timer.is_vote_unsynced = true;
            // Only an operator can start a lineage, or a restart election without one of the members.
            if matches!(&request.kind, ElectionKind::Restart(voters) if voters.len() < REPLICA_COUNT)
                || request.last.index == 0
                    && request.epoch.get_lineage() != Epoch::default().get_lineage()
            {
                context.record_mark(Mark::ForcedVoteGranted);
            }
            if candidate.server != context.turn.member.server {
                copy.records.send_after_sync(context.turn.member.server, &message, context);
            }
        }
        // This grant wins the pre-vote, so the vote follows it unasked, as in a handover. That saves
        // the round trip of the request, but would depose a candidate that the previous vote has elected.
        let may_have_won =
            copy.hard_state.vote == Some(candidate) && request.last.epoch < copy.get_epoch();
        let is_voter = |member| member == candidate || member == context.turn.member;
        if pre_vote == Some(PreVoteDecision::Yield)
            && !may_have_won
            && !self.timer.may_be_left_out(copy)
            && copy.log.get_configuration().is_some_and(|known| known.has_quorum(is_voter))
        {
            let request = VoteRequest { kind: ElectionKind::Ordinary, ..*request };
            self.handle_vote_request(candidate, &request, copy, context);
        }
    }

    pub fn handle_vote(
        &mut self,
        voter: Member,
        vote: &Vote,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        if !is_mutated("election-without-clock") {
            match context.turn.timestamp_source {
                TimestampSource::WallClock => context.turn.commit_clock.merge_clock(vote.clock),
                // The vote may hold a ceiling, which was never issued (R81).
                _ => context.turn.fetches.carry_timestamp(vote.clock.get_latest()),
            }
        }
        if voter == context.turn.member && !vote.is_pre_vote && vote.epoch == copy.get_epoch() {
            self.timer.is_vote_unsynced = false;
            copy.vote_sync_time = context.turn.now;
        }
        // A vote of a handover has overtaken the primary's last entries, which this replica would
        // reject in the new epoch. It asks for the vote again if it needs it.
        if vote.is_granted && !vote.is_pre_vote && vote.epoch > copy.get_epoch() {
            return context.record_mark(Mark::VoteOvertookHandover);
        }
        if matches!(&self.role, Role::Candidate(candidate) if candidate.is_refusal_of_repeat(voter, vote))
        {
            return;
        }
        // A voter that refuses because it has a primary is in that primary's epoch, so adopting the
        // epoch disturbs nobody.
        self.observe_epoch(vote.epoch, copy, context);
        if vote.candidate != context.turn.member {
            return;
        }
        // An append of a lagging primary has ended the campaign. The voter has yielded, and awaits its result.
        if vote.is_pre_vote
            && vote.is_granted
            && voter != context.turn.member
            && vote.requested_epoch == copy.get_epoch().to_next()
            && self.get_followed_primary().is_some()
            && self.get_live_primary(context.get_view()).is_none()
        {
            self.start_pre_vote(copy, context);
        }
        let Role::Candidate(candidate) = &mut self.role else { return };
        if !vote.is_granted {
            self.timer.record_refusal(vote.has_primary);
        }
        // A forced election is won only while the operator still asks for it.
        if let Some(overdue) = candidate.record_overdue_vote(voter, vote)
            && overdue.purpose == Purpose::Succession
            && let Some(configuration) = overdue.find_result(context.turn.member)
        {
            let is_restart = matches!(overdue.kind, ElectionKind::Restart(_));
            return self.become_primary(
                Purpose::Succession,
                is_restart,
                configuration,
                copy,
                context,
            );
        }
        if candidate.has_yielded || !candidate.record_vote(voter, vote) {
            return;
        }
        if candidate.kind == ElectionKind::PreVote {
            if !is_mutated("candidate-ignores-the-ceilings") {
                candidate.record_restart_delay(vote, context.turn);
            }
            // A new process first gives its peers time to name the witnesses (R36).
            let witness_time =
                self.timer.last_primary_contact + context.turn.settings.failure_timeout;
            let restart_time = if is_mutated("restart-election-before-routes") {
                candidate.ceiling_expiry
            } else {
                witness_time.max(candidate.ceiling_expiry)
            };
            match candidate.find_winnable_kind() {
                Some(ElectionKind::Restart(_)) if context.turn.now < restart_time => {
                    self.timer.deadline = restart_time;
                }
                Some(ElectionKind::Restart(_))
                    if candidate.query_witnesses(copy.get_partition(), context) => {}
                Some(kind) => self.start_election(Candidate::new(kind, copy), copy, context),
                None => {}
            }
        } else if let Some(configuration) = candidate.find_result(context.turn.member) {
            let is_restart = matches!(candidate.kind, ElectionKind::Restart(_));
            if is_restart {
                context.record_mark(Mark::RestartElectionWon);
            }
            let purpose = candidate.purpose.clone();
            self.become_primary(purpose, is_restart, configuration, copy, context);
        } else if candidate.predecessor.take_if(|predecessor| *predecessor == voter).is_some() {
            candidate.send_vote_requests(copy.get_partition(), context);
        }
    }

    /// Handles the announcement of the current epoch's `primary`, whose log ends at `last`. Every
    /// member votes for `successor` without being asked.
    pub fn handle_take_over(
        &mut self,
        primary: Member,
        successor: Member,
        last: LogPosition,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        let epoch = copy.get_epoch().to_next();
        if primary == context.turn.member {
            copy.handover_epoch = Some(epoch);
        }
        if successor == context.turn.member {
            let has_log = copy.log.has_copy() && copy.log.get_last_position() == last;
            if !has_log || context.turn.is_stopping {
                return;
            }
            let candidate = Candidate {
                predecessor: Some(primary),
                ..Candidate::new(ElectionKind::Ordinary, copy)
            };
            self.start_epoch(epoch, Some(successor), copy, context);
            self.role = Role::Candidate(Box::new(candidate));
        } else if !context.peers.is_live(successor) {
            // A vote would depose the primary, which can otherwise resume. A live successor asks for it.
            return;
        }
        let request = VoteRequest { epoch, last, kind: ElectionKind::Ordinary, is_slow: false };
        self.handle_vote_request(successor, &request, copy, context);
    }

    /// Casts the vote of a primary that has announced a successor for `epoch`, which a member has
    /// entered. That member's rejection of a repeated round overtakes the acknowledgements that wait for
    /// its disk, and deposes the primary. The successor requests no vote before it has this one.
    pub fn vote_for_announced_successor(
        &mut self,
        epoch: Epoch,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        if let Some(handover) = self.get_primary().and_then(Primary::get_handover)
            && handover.is_announced()
            && epoch == copy.get_epoch().to_next()
        {
            let last = copy.log.get_last_position();
            self.handle_take_over(context.turn.member, handover.successor, last, copy, context);
        }
    }

    #[cold]
    fn start_following(
        &mut self,
        sender: Member,
        epoch: Epoch,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        self.observe_epoch(epoch, copy, context);
        let partition = copy.get_partition();
        assert!(self.get_primary().is_none(), "partition {partition} has two primaries in {epoch}");
        self.role = Role::Follower(Follower::new(sender));
        copy.comparator.forward_difference(sender, epoch, context);
        self.timer.can_replace_lagging_primary = has_prompt_quorum(copy, context.get_view());
        self.watch_peers(copy, context);
        copy.publish_route(sender.server, context);
        self.timer.end_campaigns();
        self.timer.wait_for_primary(context.turn);
        if self.get_live_primary(context.get_view()).is_none() {
            self.timer.deadline = context.turn.now + context.turn.settings.retransmit_interval;
        }
    }

    /// Takes the role, and appends the barrier, which holds `configuration` (R3).
    fn become_primary(
        &mut self,
        purpose: Purpose,
        is_restart: bool,
        configuration: Configuration,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        if let Purpose::Restore(index) = purpose {
            install_restored_image(index, configuration, copy, context);
        }
        // A handover needs no campaign, and before the first election there is only one entry.
        if self.timer.has_campaigned() && copy.log.get_last_index() > 1 {
            context.record_mark(Mark::Failover);
        }
        let mut primary = Box::new(Primary::new(copy, context));
        if let Purpose::Recovery(election) = purpose {
            let configuration = if is_mutated("recovery-replaces-configuration") {
                Configuration::new(configuration.voters)
            } else {
                configuration
            };
            primary.append_recovery_barrier(&election, configuration, copy, context);
        } else if let Purpose::Promotion(first_index, mutations) = purpose {
            append_promotion_barrier(
                &mut primary,
                first_index,
                &mutations,
                configuration,
                copy,
                context,
            );
        } else {
            primary.append_barrier(configuration, copy, context);
            if is_restart {
                log_restart_election(PrimaryHandle::new(&mut primary, copy), context);
            }
        }
        self.role = Role::Primary(primary);
        self.timer.end_campaigns();
    }

    /// Steps down if no quorum is responsive, and else runs the primary's timers.
    fn check_quorum(&mut self, copy: &mut LocalCopy, context: &mut Context<'_>) {
        if !copy.log.expect_configuration().has_quorum(|member| context.peers.is_live(member)) {
            context.record_mark(Mark::PrimaryLostItsQuorum);
            self.restart_campaign(copy, context);
            notify_leaving_servers(copy, context);
        } else if let Role::Primary(primary) = &mut self.role {
            primary.handle_timeout(copy, context);
        }
    }

    fn schedule_campaign(&mut self, copy: &LocalCopy, view: View<'_>) {
        if !self.is_collecting_votes() {
            self.timer.schedule_campaign(&copy.log, view);
        }
    }

    fn start_pre_vote(&mut self, copy: &mut LocalCopy, context: &mut Context<'_>) {
        if !copy.log.has_copy() && copy.unloaded_bytes.is_none() {
            // A new primary or a finished image starts the timer again.
            self.timer.deadline = Timestamp::NEVER;
            return self.step_down(copy, context);
        }
        self.timer.query_membership(copy, context);
        self.timer.record_campaign(context.turn);
        if !copy.log.has_copy() {
            // The unloaded copy may be from an old disk, so it must not stay unconfirmed (R5).
            self.step_down(copy, context);
        } else if copy.has_current_lineage() || is_mutated("campaign-in-higher-lineage") {
            self.request_votes(Candidate::new(ElectionKind::PreVote, copy), copy, context);
        } else {
            context.record_mark(Mark::ReplicaOfLowerLineageFenced);
            if matches!(self.role, Role::Candidate(_)) {
                // The first candidate of a lineage asks for no pre-vote, and only awaits overdue votes.
                self.become_candidate(Candidate::new(ElectionKind::PreVote, copy));
            } else {
                self.step_down(copy, context);
            }
        }
    }

    fn start_epoch(
        &mut self,
        epoch: Epoch,
        vote: Option<Member>,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        self.timer.record_epoch_end(copy);
        copy.set_hard_state(HardState { epoch, vote, ..copy.hard_state }, context);
        self.timer.is_vote_unsynced = false;
        self.timer.defer_campaign(&copy.log, context);
    }

    fn request_votes(
        &mut self,
        mut candidate: Candidate,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) {
        candidate.is_slow = self.is_slow_candidate(copy, context.get_view());
        candidate.send_vote_requests(copy.get_partition(), context);
        self.become_candidate(candidate);
    }

    /// Returns whether this replica counts as slow in the order of candidates. One that suspects a quorum
    /// does, or the others would yield to a campaign that cannot win.
    fn is_slow_candidate(&self, copy: &LocalCopy, view: View<'_>) -> bool {
        let is_responsive = |member: Member| !view.peers.is_suspected(member.server);
        match &self.role {
            Role::Candidate(running) if running.kind == ElectionKind::PreVote => running.is_slow,
            _ => {
                view.peers.is_worker_slow(view.turn.now)
                    || copy
                        .log
                        .get_configuration()
                        .is_some_and(|known| !known.has_quorum(is_responsive))
            }
        }
    }

    /// A repeated pre-vote keeps the grants of the earlier one, and the first keeps the election that
    /// has timed out.
    fn become_candidate(&mut self, mut candidate: Candidate) {
        if let Role::Candidate(running) = &mut self.role
            && running.epoch == candidate.epoch
            && running.kind == candidate.kind
        {
            running.has_yielded = false;
            return;
        }
        let previous_role = std::mem::replace(&mut self.role, Role::Follower(Follower::default()));
        if let Role::Candidate(previous) = previous_role
            && candidate.kind == ElectionKind::PreVote
            && !matches!(previous.purpose, Purpose::Restore(_))
        {
            candidate.overdue_election = Some(previous);
        }
        self.role = Role::Candidate(Box::new(candidate));
    }

    /// Leaves the next election to another candidate. That one may need the same slow voter as an
    /// overdue election, which therefore continues.
    fn yield_campaign(&mut self, copy: &mut LocalCopy, context: &mut Context<'_>) {
        match &mut self.role {
            Role::Candidate(candidate) if candidate.overdue_election.is_some() => {
                candidate.has_yielded = true;
                candidate.grants.clear();
            }
            _ => self.step_down(copy, context),
        }
    }

    fn is_campaigning(&self) -> bool {
        matches!(&self.role, Role::Candidate(candidate) if !candidate.has_yielded)
    }

    fn decide_pre_vote(
        &mut self,
        candidate: Member,
        request: &VoteRequest,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) -> PreVoteDecision {
        if candidate == context.turn.member {
            return PreVoteDecision::Grant;
        }
        if let Role::Primary(primary) = &mut self.role {
            primary.handle_membership_query(candidate, copy, context);
            return PreVoteDecision::Refuse;
        }
        let live_primary = self.get_live_primary(context.get_view());
        if let Some(primary) = live_primary.filter(|primary| primary.server != candidate.server) {
            // It may have resigned, and it campaigns only among its own configuration.
            let query = ReplicationMessage::QueryRole(copy.get_epoch());
            context.send_message(primary.server, copy.get_partition(), query);
            return PreVoteDecision::Refuse;
        }
        let own_last = copy.log.get_last_position();
        if request.last < own_last || request.epoch <= copy.get_epoch() {
            let is_better_candidate = request.epoch > copy.get_epoch() && !self.is_campaigning();
            if copy.log.has_copy() && (is_better_candidate || self.get_followed_primary().is_some())
            {
                self.step_down(copy, context);
                self.timer.deadline = context.turn.now;
            }
            return PreVoteDecision::Refuse;
        }
        // A primary that campaigns has lost its role.
        if live_primary.is_some() {
            self.step_down(copy, context);
            self.timer.wait_for_votes(&copy.log, context);
        }
        let view = context.get_view();
        if self.timer.is_vote_unsynced || is_vote_in_flight(copy, view) {
            return PreVoteDecision::Refuse;
        }
        // A learner or a former member needs the votes of both remaining members, either of which
        // can win with the same log. Its campaign would only split their votes.
        if request.last == own_last
            && copy.log.get_configuration().is_some_and(|known| {
                known.has_member(view.turn.member) && !known.has_server(candidate.server)
            })
        {
            if live_primary.is_some() {
                self.schedule_campaign(copy, view);
            }
            return PreVoteDecision::Refuse;
        }
        // The grant may not arrive, and waiting for this candidate would then block every election.
        if view.peers.is_unreachable(candidate.server) {
            if copy.log.has_copy() && !self.is_campaigning() {
                self.restart_campaign(copy, context);
            }
            return PreVoteDecision::Grant;
        }
        let is_preferred = request.last > own_last
            || CandidateOrder::new(candidate, request.is_slow, &copy.log, view)
                < CandidateOrder::new(
                    view.turn.member,
                    self.is_slow_candidate(copy, view),
                    &copy.log,
                    view,
                );
        if is_preferred && !self.is_collecting_votes() {
            self.yield_campaign(copy, context);
            self.timer.wait_for_votes(&copy.log, context);
            return PreVoteDecision::Yield;
        }
        PreVoteDecision::Grant
    }

    fn decide_vote(
        &mut self,
        candidate: Member,
        request: &VoteRequest,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) -> bool {
        self.observe_epoch(request.epoch, copy, context);
        let is_addressed = request.kind.is_addressed_to(context.turn.member);
        let is_granted = is_addressed
            && copy.hard_state.can_vote(candidate, request, copy.log.get_last_position());
        if is_granted && copy.hard_state.vote.is_none() {
            copy.set_hard_state(HardState { vote: Some(candidate), ..copy.hard_state }, context);
        }
        is_granted
    }
}

fn has_prompt_quorum(copy: &LocalCopy, View { peers, .. }: View<'_>) -> bool {
    let is_prompt = |member: Member| peers.is_live(member) && !peers.is_lagging(member.server);
    copy.log.get_configuration().is_some_and(|known| known.has_quorum(is_prompt))
}

/// Returns whether the replica's vote has left too recently for the barrier of its candidate to have
/// arrived. A pre-vote that it grants meanwhile could depose that winner.
fn is_vote_in_flight(copy: &LocalCopy, view: View<'_>) -> bool {
    let Some(candidate) = copy.hard_state.vote else { return false };
    let settings = &view.turn.settings;
    let round_trip = match is_mutated("vote-timeout-is-fixed") {
        false => view.peers.estimate_round_trip(candidate.server),
        true => settings.failure_timeout,
    };
    candidate != view.turn.member
        && view.peers.is_live(candidate)
        && copy.log.get_last_position().epoch < copy.get_epoch()
        && view.turn.now < copy.vote_sync_time + round_trip + settings.campaign_interval
}

/// Tells the servers that an uncommitted configuration removes that the primary has resigned. They get
/// none of its pre-votes, but an election may need their votes or their logs.
fn notify_leaving_servers(copy: &LocalCopy, context: &mut Context<'_>) {
    let Some((_, committed)) = copy.log.get_configurations().first() else { return };
    let newest = copy.log.expect_configuration();
    for server in committed.iterate_servers().filter(|&server| !newest.has_server(server)) {
        let notice = ReplicationMessage::Resigned(copy.get_epoch());
        context.send_message(server, copy.get_partition(), notice);
    }
}

/// Installs the staged image of a backup at `index`, unless its stream has timed out.
fn install_restored_image(
    index: LogIndex,
    configuration: Configuration,
    copy: &mut LocalCopy,
    context: &mut Context<'_>,
) {
    context.record_mark(Mark::BackupRestored);
    let position = LogPosition { epoch: copy.get_epoch(), index };
    copy.install_received_image(
        &ImageEnd { position, configuration_index: index, configuration },
        context,
    );
}
