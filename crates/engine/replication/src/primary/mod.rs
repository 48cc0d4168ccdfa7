//! The primary's side of replication: it appends entries, sends rounds and commits (R2, R3).

mod attachments;
mod gate;
mod handle;
mod handover;
mod handover_check;
mod image_requests;
mod membership;
mod progress;
mod report;
mod schedule;
mod stall;
mod throttle;
mod tracker;

use std::cmp::Reverse;

use stampede_base::Turn;
use stampede_mutation::is_mutated;
use stampede_protocol::client::{NOTIFICATION_ID, ResponseBody};
use stampede_protocol::frame::FrameBody;
use stampede_protocol::id::{LogIndex, LogPosition, PartitionId, ServerId};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::membership::{Configuration, Member};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::recovery::{ForcedElection, ForcedQuorum};
use stampede_protocol::replication::{Acknowledgement, Rejection, ReplicationMessage};
use stampede_protocol::time::Timestamp;
use stampede_state::EntryWriter;
use stampede_store::prefetch::prefetch_prefix;
use stampede_transport::Destination;

pub use self::gate::Delivery;
use self::gate::{HeldOutput, OutputGate};
pub use self::handle::PrimaryHandle;
use self::handover::Handover;
use self::handover_check::HandoverCheck;
pub use self::membership::MembershipError;
use self::membership::{MembershipChange, MembershipStep};
use self::progress::Progress;
pub use self::report::{PrimaryReport, ReplacementReport, ReplacementStage};
use self::schedule::RoundSchedule;
use self::stall::StallDetector;
use self::tracker::{ProgressTracker, Quorum};
use crate::coverage_marks::Mark;
use crate::local_copy::RECOVERY_GROUP;
use crate::log::{RecoveryBarrier, ReplicatedLog};
use crate::restart_history::{RESTART_GROUP, encode_restart_record, read_restart_history};
use crate::restore::{DATA_LOSS_GROUP, EARLIER_DATA_LOSS_GROUP, get_data_loss_index};
use crate::{Context, LocalCopy, View};

/// The state that a replica has only while it is the primary.
///
/// The fields up to `tracker` are those that a steady primary reads.
#[repr(C, align(64))]
pub struct Primary {
    schedule: RoundSchedule,
    /// Whether nothing but rounds and their acknowledgements is in progress: see
    /// [`Self::check_steadiness`]. Any other event clears it, and the end of the turn then checks
    /// everything.
    is_steady: bool,
    is_congested: bool,
    /// Whether the held outputs have long made no progress, although a quorum answers pings.
    is_stalled: bool,
    /// Whether this turn sends the partition's clock to the followers.
    is_clock_due: bool,
    /// The last entry that was handed to the disk and the followers. Later ones await a round.
    submitted_index: LogIndex,
    /// The round of the last notice of removal. An acknowledgement up to it may be that of a deleted copy (R4).
    removal_round: u64,
    /// What a quorum has acknowledged, once that includes the barrier.
    completed: Quorum,
    gate: OutputGate,
    tracker: ProgressTracker,
    /// The first entry of this epoch. Earlier entries commit only through it.
    barrier_index: LogIndex,
    handover: Option<Handover>,
    handover_check: Option<HandoverCheck>,
    membership: MembershipChange,
    stall_detector: StallDetector,
}

impl Primary {
    /// Takes the role. The caller appends the barrier (R3).
    pub fn new(copy: &mut LocalCopy, context: &mut Context<'_>) -> Self {
        tracing::debug!(partition = %copy.get_partition(), epoch = %copy.get_epoch(), "elected primary");
        context.record_mark(Mark::PrimaryElected);
        copy.apply_all();
        copy.cancel_fetch(context);
        Self {
            schedule: RoundSchedule::new(context.turn),
            is_steady: false,
            is_congested: false,
            is_stalled: false,
            is_clock_due: false,
            barrier_index: LogIndex::MAX,
            submitted_index: copy.log.get_last_index(),
            removal_round: 0,
            completed: Quorum::default(),
            gate: OutputGate::default(),
            tracker: ProgressTracker::default(),
            handover: None,
            handover_check: None,
            membership: MembershipChange::default(),
            stall_detector: StallDetector::default(),
        }
    }

    /// Gives up the role: undoes the uncommitted writes, and drops the held outputs (R2).
    pub fn resign(mut self, copy: &mut LocalCopy, context: &mut Context<'_>) {
        let partition = copy.get_partition();
        tracing::debug!(%partition, epoch = %copy.get_epoch(), "stepped down");
        copy.log.finish_entry();
        self.submit_entries(copy, context);
        copy.undo_uncommitted(context);
        let mut route = copy.create_route(None, context.get_view());
        for client in self.gate.into_clients() {
            let body = ResponseBody::PrimaryChanged(route.clone());
            context.outbox.respond(client, partition, NOTIFICATION_ID, body);
        }
        // This route supersedes all others of the epoch. It names this server last, because the
        // server may be cut off.
        route.version.index = LogIndex::MAX;
        route.replicas.sort_by_key(|&server| server == context.turn.member.server);
        context.cluster.publish_route(partition, &route, context.turn.now);
    }

    /// Returns whether the primary has not paused for a handover.
    #[inline]
    pub fn is_serving(&self) -> bool {
        self.is_steady || !self.get_handover().is_some_and(Handover::is_paused)
    }

    #[inline]
    pub fn get_handover(&self) -> Option<&Handover> {
        self.handover.as_ref()
    }

    /// Returns the members if the primary serves, all of them are caught up, and none is changing.
    pub fn get_complete_membership(
        &self,
        log: &ReplicatedLog,
        view: View<'_>,
    ) -> Option<[Member; REPLICA_COUNT]> {
        let is_current = self.tracker.iterate_current_members(log, view).count() == REPLICA_COUNT;
        let configuration = log.get_settled_configuration()?;
        (is_current && self.is_serving()).then_some(configuration.voters)
    }

    /// Returns whether the caught-up members other than `excluded` form a quorum.
    pub fn can_commit_without(
        &self,
        excluded: Member,
        log: &ReplicatedLog,
        view: View<'_>,
    ) -> bool {
        self.tracker.has_current_quorum(log, view, |member| member != excluded)
    }

    /// Returns the members that a comparison may start with. One that a move awaits includes a member
    /// that lags, which hashes its copy once it reaches the compared entry.
    fn get_comparable_membership(
        &self,
        log: &ReplicatedLog,
        view: View<'_>,
    ) -> Option<[Member; REPLICA_COUNT]> {
        if self.membership.replacement.is_none() && self.handover_check.is_none() {
            return self.get_complete_membership(log, view);
        }
        let voters = log.get_settled_configuration()?.voters;
        let is_following = |member| {
            member == view.turn.member
                || (self.tracker.find_member(member))
                    .is_some_and(|follower| follower.is_following_log(log, view))
        };
        (voters.into_iter().all(is_following) && self.is_serving()).then_some(voters)
    }

    /// Starts a comparison, if there are three comparable copies, and no comparison or handover is running.
    pub fn start_comparison(&mut self, copy: &mut LocalCopy, context: &mut Context<'_>) {
        let LocalCopy { comparator, hard_state, log, state, .. } = copy;
        if let Some(members) = self.get_comparable_membership(log, context.get_view())
            && !comparator.is_active()
            && self.handover.is_none()
        {
            comparator.start_comparison(
                hard_state.epoch,
                log.finish_entry(),
                members,
                state,
                context,
            );
            // The followers apply the entry once a round tells them that it is committed.
            self.schedule.request_round();
        }
    }

    /// The outputs of a stalled primary do not count, or they would block its worker's other partitions.
    #[inline]
    pub fn count_outputs_in_flight(&self) -> usize {
        if self.is_stalled { 0 } else { self.gate.get_response_count() }
    }

    /// Returns the size of the held outputs, unless the primary is stalled and so takes no new work.
    pub fn count_bytes_in_flight(&self) -> usize {
        if self.is_stalled { 0 } else { self.gate.get_byte_count() }
    }

    /// Returns whether the primary is stalled, and has no room for more held outputs.
    #[inline]
    pub fn is_gate_full(&self) -> bool {
        self.is_stalled && self.is_congested
    }

    #[inline]
    pub fn get_last_round_time(&self) -> Timestamp {
        self.schedule.get_last_round_time()
    }

    /// Returns when [`Self::handle_timeout`] is due.
    #[inline]
    pub fn get_check_deadline(&self) -> Timestamp {
        self.schedule.get_check_deadline()
    }

    /// Returns when [`Self::handle_timeout`] or [`Self::finish_turn`] is due.
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.schedule.get_deadline()
    }

    /// Appends an entry through which alone the earlier ones commit. It holds `configuration`.
    pub fn append_barrier(
        &mut self,
        configuration: Configuration,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        self.append_configuration(configuration, copy, context);
        self.barrier_index = copy.log.get_last_index();
    }

    /// Appends the barrier after the forced `election`, at its `first_index` or above.
    pub fn append_recovery_barrier(
        &mut self,
        election: &ForcedElection,
        configuration: Configuration,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        let epoch = copy.get_epoch();
        tracing::warn!(partition = %copy.get_partition(), %epoch, "forced recovery");
        context.record_mark(Mark::ForcedElectionWon);
        let next_index = copy.log.finish_entry() + 1;
        let index = election.first_index.max(next_index);
        let restart_record = encode_restart_record(&copy.state, next_index, context.get_view());
        let record = copy.encode_recovery_record(election, index);
        let mutation = Mutation {
            space: Space::Metadata,
            group: RECOVERY_GROUP,
            sort_key: &[],
            value: Some(&record),
        };
        let (sort_key, value) =
            (&index.to_be_bytes(), get_data_loss_index(&copy.state).to_le_bytes());
        let mut mutations = vec![mutation];
        if matches!(election.quorum, ForcedQuorum::NewLineage { .. }) {
            mutations.push(Mutation { group: DATA_LOSS_GROUP, ..mutation });
            if !copy.state.get_intents().is_empty() {
                let (group, value) = (EARLIER_DATA_LOSS_GROUP, Some(&value[..]));
                mutations.push(Mutation { group, sort_key, value, ..mutation });
            }
        } else {
            mutations.push(Mutation {
                group: RESTART_GROUP,
                value: Some(&restart_record),
                ..mutation
            });
        }
        self.append_skipping_barrier(index, &mutations, configuration, copy, context);
    }

    /// Appends a barrier at `first_index` or above, which writes `mutations`.
    pub fn append_skipping_barrier(
        &mut self,
        first_index: LogIndex,
        mutations: &[Mutation],
        configuration: Configuration,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        let previous_index = copy.log.finish_entry();
        let (index, mut data) = (first_index.max(previous_index + 1), Vec::new());
        let mut writer =
            EntryWriter::new(&mut copy.state, &mut data, index, copy.log.get_commit_index());
        mutations.iter().for_each(|&mutation| writer.write_mutation(mutation));
        let barrier = RecoveryBarrier { index, configuration, data: &data };
        copy.log.append_recovery_barrier(copy.get_epoch(), &barrier);
        self.barrier_index = index;
        self.handle_new_configuration(previous_index, copy, context);
    }

    /// Records that this server holds the log durably up to `index`. An acknowledgement must follow.
    #[inline]
    pub fn record_durable_index(
        &mut self,
        index: LogIndex,
        partition: PartitionId,
        context: &mut Context<'_>,
    ) {
        self.tracker.durable_index = self.tracker.durable_index.max(index);
        if !self.gate.attached.is_empty() {
            self.gate.attached.report_durability(partition, index, context);
        }
    }

    /// Records an acknowledgement of the current epoch, and commits what it allows. Returns whether
    /// that is left to [`Self::finish_turn`].
    #[inline]
    pub fn handle_acknowledgement(
        &mut self,
        sender: Member,
        Acknowledgement { round, index, .. }: Acknowledgement,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) -> bool {
        let now = context.turn.now;
        if sender == context.turn.member {
            self.record_durable_index(index, copy.get_partition(), context);
        } else if let Some(follower) = self.tracker.find_member_mut(sender) {
            follower.record_acknowledgement(round, index, now);
        } else if round > self.removal_round
            && let Some(follower) = self.tracker.record_response(sender, now)
        {
            follower.record_acknowledgement(round, index, now);
            self.is_steady = false;
        }
        if !self.is_steady {
            return true;
        }
        let (quorum, min_match_index) = self.tracker.compute_steady_quorum();
        if !self.completed.has_reached(quorum) {
            self.commit_entries(quorum, copy, context);
        }
        copy.log.set_trim_index(min_match_index);
        // The check must also time a lag of this server's disk.
        if self.tracker.durable_index >= quorum.index {
            self.cancel_needless_retransmission(now);
        }
        copy.finish_turn(context);
        false
    }

    /// Handles a rejection of the current epoch.
    pub fn handle_rejection(
        &mut self,
        sender: Member,
        rejection: &Rejection,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        let now = context.turn.now;
        let next_round = self.schedule.get_round() + 1;
        self.is_steady = false;
        // A no-state member blocks a restart election (R6), so a new server first learns that it was none.
        let mut configurations = copy.log.get_configurations().iter();
        if rejection.is_no_state
            && !configurations.any(|(_, known)| known.has_server(sender.server))
        {
            return self.send_removal(sender, copy, context);
        }
        if rejection.round < next_round
            && let Some(follower) = self.tracker.record_response(sender, now)
            && follower.record_rejection(rejection, &copy.log, next_round, now)
        {
            if follower.get_image().is_some() {
                context.record_mark(Mark::FollowerNeedsImage);
                self.schedule.request_check(now);
            }
            self.schedule.request_round();
        }
        if let Some((_, committed)) = rejection.log {
            self.supersede_abandoned_image(committed, copy, context);
        }
    }

    /// Answers a server that may hold an obsolete copy, or none.
    pub fn handle_membership_query(
        &mut self,
        sender: Member,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) {
        if self.tracker.find_server(sender.server).is_some() {
            self.schedule.request_round();
        } else if sender.server != context.turn.member.server {
            self.send_removal(sender, copy, context);
        }
    }

    /// Tells `member` that no configuration names its server.
    fn send_removal(&mut self, member: Member, copy: &LocalCopy, context: &Context<'_>) {
        // The notice is held, so the position is committed and the primary current when it leaves.
        let (position, round) = (copy.log.get_last_position(), self.schedule.get_round());
        self.removal_round = round;
        let configuration_index = copy.log.get_configurations().last().map(|(index, _)| *index);
        let restart_history = configuration_index
            .map(|_| read_restart_history(&copy.state, context.get_view()))
            .unwrap_or_default();
        let notice = ReplicationMessage::Removed {
            member,
            position,
            round,
            configuration_index,
            restart_history,
        };
        let notice = PeerMessage::Replication(notice);
        let destination = Destination::Server(member.server);
        self.hold_output(destination, copy.get_partition(), &notice, Delivery::Direct, &copy.log);
    }

    /// Repeats unacknowledged rounds and requests for images, and keeps idle followers informed.
    pub fn handle_timeout(&mut self, copy: &LocalCopy, context: &mut Context<'_>) {
        self.gate.release_memory(gate::MAX_IDLE_CAPACITY_BYTES);
        self.abandon_failed_handover(copy.get_partition(), context);
        let round = self.schedule.get_round();
        image_requests::request_images(
            &self.tracker,
            round,
            self.membership.replacement,
            copy,
            context,
        );
        self.is_clock_due |= copy.clock.is_share_due(context.turn.now);
        context.watch_peers(self.tracker.iterate_servers());
        let is_settled = self.handover.is_none()
            && self.tracker.followers.iter().all(|follower| {
                follower.get_acknowledged_round() == round
                    || context.peers.is_suspected(follower.server)
            });
        self.schedule.handle_timeout(is_settled, context.turn);
        self.is_steady = false;
    }

    /// Commits and sends what this turn allows. Returns the successor of a handover once the primary
    /// is to vote for it.
    #[inline]
    pub fn finish_turn(
        &mut self,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) -> Option<Member> {
        let last_index = copy.log.finish_entry();
        let has_deferred_work = self.gate.is_awaiting_round() || self.submitted_index < last_index;
        let is_small = (!copy.log.has_sealed_segments() || self.is_tail_sufficient(&copy.log))
            && self.gate.get_byte_count() as u64 <= context.turn.settings.congestion_bytes;
        if !self.is_steady || !is_small || self.is_clock_due {
            return self.finish_unsteady_turn(has_deferred_work, copy, context);
        }
        if self.schedule.poll_round(has_deferred_work, context.turn) {
            let previous_index = self.submitted_index;
            self.submit_entries(copy, context);
            self.tracker.send_steady_round(previous_index, &self.schedule, copy, context);
            self.finish_round(copy, context);
        }
        None
    }

    /// Returns whether a steady primary keeps its sealed segments only for a suspected follower.
    #[inline]
    fn is_tail_sufficient(&self, log: &ReplicatedLog) -> bool {
        log.is_tail_after(log.get_commit_index())
            && self.tracker.followers.iter().any(Progress::has_backlog)
    }

    #[inline(never)]
    fn finish_unsteady_turn(
        &mut self,
        has_deferred_work: bool,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) -> Option<Member> {
        self.handle_responses(copy, context);
        if std::mem::take(&mut self.is_clock_due) && copy.state.has_expiry_times() {
            let followers = self.tracker.iterate_servers();
            copy.clock.share_reading(
                copy.records.get_partition(),
                copy.hard_state.epoch,
                followers,
                context,
            );
        }
        if has_deferred_work && self.handover.is_some() {
            self.schedule.request_round();
        }
        let is_round_due = self.schedule.poll_round(has_deferred_work, context.turn);
        if is_round_due {
            self.submit_entries(copy, context);
        }
        self.send_entries(is_round_due, copy, context);
        if is_round_due {
            self.finish_round(copy, context);
        }
        self.update_congestion(&copy.log, context.turn);
        self.handle_stalls(copy, context);
        self.is_steady = self.check_steadiness(&copy.log, context.turn.member)
            && (self.tracker.followers.iter()).all(|follower| {
                context.peers.is_suspected(follower.server) == follower.has_backlog()
            });
        let handover = self.handover.as_mut()?;
        handover.advance_stage(&self.tracker, copy, context);
        (handover.is_announced() && self.gate.is_empty()).then_some(handover.successor)
    }

    /// Sends each follower the entries that its window allows, or an empty append if `is_round_due`.
    pub fn send_entries(
        &mut self,
        is_round_due: bool,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) {
        if self.tracker.followers.iter().any(Progress::has_backlog) {
            self.tracker
                .prioritize_needed_backlogs(copy.log.expect_configuration(), context.get_view());
        }
        let round = self.schedule.get_round();
        for follower in &mut self.tracker.followers {
            follower.send_entries(self.submitted_index, round, is_round_due, copy, context);
        }
    }

    pub fn start_replacement(
        &mut self,
        removed: ServerId,
        added: ServerId,
        may_throttle: bool,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) -> Result<(), MembershipError> {
        if self.membership.request_replacement(
            removed,
            added,
            may_throttle,
            copy,
            context.get_view(),
        )? {
            self.update_followers(copy.log.get_last_index(), copy, context);
        }
        Ok(())
    }

    pub fn cancel_replacement(&mut self) {
        self.handover_check = None;
        if let Some(replacement) = &mut self.membership.replacement {
            replacement.is_cancelled = true;
            self.handover.take_if(|handover| !handover.is_paused());
            self.schedule.request_round();
        }
    }

    pub fn start_handover(
        &mut self,
        target: ServerId,
        log: &ReplicatedLog,
        view: View<'_>,
    ) -> Result<(), MembershipError> {
        if let Some(successor) = self.find_successor(target, log, view)? {
            self.handover = Some(Handover::new(successor, log.get_commit_index(), view.turn));
            (self.handover_check, self.is_steady) = (None, false);
            self.schedule.request_round();
        }
        Ok(())
    }

    /// Returns the member on `target` if a handover to it can start, or `None` if it needs none.
    fn find_successor(
        &self,
        target: ServerId,
        log: &ReplicatedLog,
        view: View<'_>,
    ) -> Result<Option<Member>, MembershipError> {
        match &self.handover {
            Some(running) if running.successor.server == target => return Ok(None),
            Some(_) => return Err(MembershipError::Busy),
            None if target == view.turn.member.server => return Ok(None),
            None => {}
        }
        if !log.expect_configuration().has_server(target) {
            return Err(MembershipError::NotMember(target));
        }
        let successor = (self.tracker.iterate_current_members(log, view))
            .find(|member| member.server == target && !view.peers.is_stopping(target))
            .ok_or(MembershipError::NotCaughtUp(target))?;
        Ok(Some(successor))
    }

    pub fn hand_over_to_any_member(&mut self, log: &ReplicatedLog, view: View<'_>) {
        let mut members: Vec<_> = self.tracker.iterate_current_members(log, view).collect();
        members.retain(|&member| member != view.turn.member);
        members.sort_by_key(|&member| Reverse(self.tracker.get_match_index(member)));
        for member in members {
            if self.start_handover(member.server, log, view).is_ok() {
                return;
            }
        }
    }

    /// Starts a handover, unless one runs or the quorum needs the disk of this server anyway.
    pub fn hand_over_for_slow_disk(&mut self, log: &ReplicatedLog, view: View<'_>) {
        if self.handover.is_none() && self.get_complete_membership(log, view).is_some() {
            self.hand_over_to_any_member(log, view);
        }
    }

    /// Panics unless the indexes and the rounds of the log, the followers and the outputs are in order.
    pub fn check_invariants(&self, copy: &LocalCopy, own_member: Member) {
        let log = &copy.log;
        let last = log.get_last_position();
        assert_eq!(last.epoch, copy.get_epoch(), "the last entry is not the primary's");
        assert_eq!(log.get_applied_index(), last.index, "the primary has not applied its log");
        let indexes = [self.tracker.durable_index, self.submitted_index, last.index];
        assert!(indexes.is_sorted(), "the durable, submitted and last index are {indexes:?}");
        for follower in &self.tracker.followers {
            follower.check_invariants(self.submitted_index, self.schedule.get_round());
        }
        assert!(
            !self.is_steady || self.check_steadiness(log, own_member),
            "the primary is not steady"
        );
        self.gate.check_invariants(self.get_output_condition(log));
    }

    #[inline]
    pub fn prefetch_fields(&self) {
        prefetch_prefix(self, std::mem::offset_of!(Self, barrier_index));
    }

    #[inline]
    pub fn prefetch_held_outputs(&self) {
        self.gate.prefetch_front();
    }

    /// Starts to load the room for one output, and the entries that await its round. It reads what
    /// [`Self::prefetch_fields`] loads.
    #[inline]
    pub fn prefetch_round(&self, log: &ReplicatedLog) {
        self.gate.prefetch_back();
        if self.submitted_index < log.get_last_index() {
            log.prefetch_last_entries();
        }
    }

    /// Returns whether the barrier is committed, the followers are exactly the other two members, each
    /// was sent every submitted entry or has a backlog, and neither the members nor the role are changing.
    fn check_steadiness(&self, log: &ReplicatedLog, own_member: Member) -> bool {
        let is_stable =
            |configuration| self.membership.is_stable(configuration, &self.tracker, own_member);
        log.get_settled_configuration().is_some_and(is_stable)
            && !self.is_awaiting_barrier()
            && self.tracker.followers.len() == REPLICA_COUNT - 1
            && self
                .tracker
                .followers
                .iter()
                .all(|follower| follower.is_steady(self.submitted_index) || follower.has_backlog())
            && self.handover.is_none()
            && self.handover_check.is_none()
            && !self.is_congested
            && !self.is_stalled
    }

    /// Returns what a quorum must acknowledge before an output that depends on the present state
    /// leaves: every write so far, and a round that starts afterward (R2).
    #[inline]
    fn get_output_condition(&self, log: &ReplicatedLog) -> Quorum {
        let index = log.get_last_index() + u64::from(log.is_entry_open());
        let round =
            if is_mutated("read-without-quorum-round") { 0 } else { self.schedule.get_round() + 1 };
        Quorum { index, round }
    }

    #[inline(always)]
    fn hold_output(
        &mut self,
        destination: Destination,
        partition: PartitionId,
        message: &impl FrameBody,
        delivery: Delivery,
        log: &ReplicatedLog,
    ) {
        let condition = self.get_output_condition(log);
        self.gate.hold_output(
            HeldOutput { condition, destination, partition, delivery, is_attached: false },
            message,
        );
        if delivery != Delivery::Deferred {
            self.is_steady &= !is_mutated("read-without-quorum-round");
            self.schedule.request_round();
        }
    }

    /// Lets a follower send the outputs of the round that has just been sent, if that gains time.
    #[inline]
    fn finish_round(&mut self, copy: &LocalCopy, context: &mut Context<'_>) {
        if context.shared.attachments.is_enabled() || !self.is_steady && self.is_awaiting_barrier()
        {
            self.gate.attach_outputs(&self.tracker, copy, context);
        }
        self.gate.record_round_start();
    }

    fn is_awaiting_barrier(&self) -> bool {
        self.completed.index < self.barrier_index
    }

    /// Hands the entries since the last round to the disk.
    #[inline]
    fn submit_entries(&mut self, copy: &mut LocalCopy, context: &mut Context<'_>) {
        let index = copy.log.get_last_index();
        let previous_index = std::mem::replace(&mut self.submitted_index, index);
        copy.records.write_entries(&copy.log, previous_index, index, &mut context.shared.disk);
    }

    fn handle_responses(&mut self, copy: &mut LocalCopy, context: &mut Context<'_>) {
        let quorum =
            self.tracker.compute_quorum(copy.log.expect_configuration(), context.turn.member);
        if quorum.index >= self.barrier_index
            || is_mutated("commit-without-barrier") && quorum.index > 0
        {
            self.commit_entries(quorum, copy, context);
        }
        // One configuration is uncommitted at most (R4).
        if let [(_, configuration)] = copy.log.get_configurations()
            && !self.membership.is_stable(configuration, &self.tracker, context.turn.member)
            && self.handover.is_none()
            && copy.log.get_commit_index() >= self.barrier_index
            && let Some(step) = self.membership.find_step(copy, &self.tracker, context)
        {
            self.take_membership_step(step, copy, context);
        }
        self.advance_handover_check(copy, context);
        copy.log
            .set_trim_index(self.tracker.compute_trim_index(copy.log.get_commit_index(), context));
        if self.handover.is_none() {
            self.cancel_needless_retransmission(context.turn.now);
        }
    }

    /// Cancels the retransmission if every follower has acknowledged the last round.
    #[inline]
    fn cancel_needless_retransmission(&mut self, now: Timestamp) {
        let is_current = |follower: &Progress| {
            follower.get_acknowledged_round() == self.schedule.get_round()
                && follower.get_image().is_none()
        };
        if self.tracker.followers.iter().all(is_current) {
            self.schedule.cancel_retransmission(now);
        }
    }

    /// Advances the commit index, and releases the outputs that `quorum` allows.
    #[inline]
    fn commit_entries(&mut self, quorum: Quorum, copy: &mut LocalCopy, context: &mut Context<'_>) {
        self.completed = quorum;
        self.gate.release_outputs(quorum, context);
        if copy.advance_commit_index(quorum.index, context) {
            self.update_followers(copy.log.get_last_index(), copy, context);
            context.shared.changed_routes.push(copy.get_partition());
        }
    }

    fn update_congestion(&mut self, log: &ReplicatedLog, turn: &Turn) {
        let limit = turn.settings.congestion_bytes;
        self.is_congested = self.membership.update_throttle(&self.tracker, log, turn)
            || self.gate.get_byte_count() as u64 > limit;
        if log.get_sealed_bytes() > 0 {
            self.is_congested |= log.count_bytes_after(log.get_commit_index()) > limit;
            for follower in &mut self.tracker.followers {
                self.is_congested |= follower.update_back_pressure(log, turn);
            }
        }
    }

    fn handle_stalls(&mut self, copy: &LocalCopy, context: &mut Context<'_>) {
        let (detector, log) = (&mut self.stall_detector, &copy.log);
        let condition = self.gate.get_oldest_condition();
        let is_stalled = detector.check_quorum_stall(condition, self.completed, context.turn);
        if std::mem::replace(&mut self.is_stalled, is_stalled) != is_stalled {
            context.shared.changed_routes.push(copy.get_partition());
        }
        // Writes would soon wait for the backlog of this disk, although the followers' disks keep up.
        if detector.check_disk_lag(self.tracker.durable_index, self.completed.index, context.turn)
            && context.turn.pressure.log.is_congested
        {
            self.hand_over_for_slow_disk(log, context.get_view());
        }
    }

    #[cold]
    fn take_membership_step(
        &mut self,
        step: MembershipStep,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        match step {
            MembershipStep::Compare => {
                copy.comparator.expedite_comparison(context);
                self.start_comparison(copy, context);
            }
            MembershipStep::AddLearner => {
                self.membership.add_learner(copy, context.turn.now);
                self.update_followers(self.submitted_index, copy, context);
            }
            MembershipStep::VerifyImage(image_count) => {
                // A running comparison precedes the image, so it would only delay the one that counts.
                copy.comparator.cancel_comparison(&mut copy.state);
                self.membership.start_verification(image_count, copy);
                self.take_membership_step(MembershipStep::Compare, copy, context);
            }
            MembershipStep::DiscardLearner => {
                self.membership.discard_learner(copy);
                self.update_followers(self.submitted_index, copy, context);
            }
            MembershipStep::Append(configuration) => {
                self.append_configuration(configuration, copy, context)
            }
            MembershipStep::HandOver(Some(target)) => {
                // If the target lags, the next acknowledgement tries again.
                self.start_handover(target, &copy.log, context.get_view()).ok();
            }
            MembershipStep::HandOver(None) => {
                self.hand_over_to_any_member(&copy.log, context.get_view())
            }
            MembershipStep::EndReplacement { configuration, failure } => {
                if let Some(configuration) = configuration {
                    self.append_configuration(configuration, copy, context);
                }
                if let Some(reason) = failure {
                    tracing::warn!(partition = %copy.get_partition(), reason, "replacement failed");
                    self.membership.failure = Some(reason);
                }
                self.membership.replacement = None;
                self.update_followers(copy.log.get_last_index(), copy, context);
                context.shared.changed_routes.push(copy.get_partition());
            }
        }
    }

    fn append_configuration(
        &mut self,
        configuration: Configuration,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        let previous_index = copy.log.finish_entry();
        copy.log.append_configuration(copy.hard_state.epoch, configuration);
        self.handle_new_configuration(previous_index, copy, context);
    }

    fn handle_new_configuration(
        &mut self,
        previous_index: LogIndex,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) {
        self.update_followers(previous_index, copy, context);
        self.is_clock_due = true;
        copy.publish_route(context.turn.member.server, context);
        context.shared.changed_routes.push(copy.get_partition());
    }

    /// Replicates to the learner and to the servers of all uncommitted configurations, and to no
    /// other. A new follower is assumed to hold the log up to `sent_index`.
    #[cold]
    fn update_followers(
        &mut self,
        sent_index: LogIndex,
        copy: &LocalCopy,
        context: &mut Context<'_>,
    ) {
        let configurations = copy.log.get_configurations().iter();
        let members = configurations.flat_map(|(_, configuration)| configuration.iterate_servers());
        let learner = self.membership.get_learner();
        for member in self.tracker.set_followers(members.chain(learner), sent_index, context) {
            self.handle_membership_query(member, copy, context);
        }
        self.is_steady = false;
        // The followers learn of the change at once, because its commit can end a no-state mark.
        self.schedule.request_round();
    }

    /// Resumes work if the successor has failed or is late.
    fn abandon_failed_handover(&mut self, partition: PartitionId, context: &mut Context<'_>) {
        let Some(handover) =
            self.handover.take_if(|handover| handover.is_failed(context.get_view()))
        else {
            return;
        };
        context.record_mark(Mark::HandoverAbandoned);
        context.shared.changed_routes.push(partition);
        let can_throttle_help = context.peers.is_live(handover.successor)
            && handover.is_limited_by_throughput(context.turn);
        self.membership.handle_failed_handover(handover.successor.server, can_throttle_help);
    }

    /// Lets this primary replace the state of a follower that has applied the log up to `applied`, if
    /// that is an abandoned image.
    ///
    /// The follower accepts only a later image, because an earlier one may lack entries that it has
    /// acknowledged. So the log up to the barrier counts as committed and becomes that image. It is
    /// in turn as uncommitted as a restored one, and a second barrier holds every output.
    fn supersede_abandoned_image(
        &mut self,
        applied: LogPosition,
        copy: &mut LocalCopy,
        context: &mut Context<'_>,
    ) {
        let is_abandoned = applied > copy.log.get_commit_position()
            && applied.epoch.get_lineage() == copy.get_epoch().get_lineage()
            && !copy.log.has_position(applied);
        if is_abandoned {
            context.record_mark(Mark::AbandonedImageSuperseded);
            copy.advance_commit_index(self.barrier_index, context);
            self.append_barrier(*copy.log.expect_configuration(), copy, context);
        }
    }
}
