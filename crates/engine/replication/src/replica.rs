//! One replica as its worker sees it: the entry points for messages, commands and timers.

use stampede_base::prefetch::Depth;
use stampede_mutation::is_mutated;
use stampede_protocol::comparison::{ComparisonId, ComparisonStatus};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::forwarding::Attachment;
use stampede_protocol::id::{Epoch, LogIndex, LogPosition, PartitionId, ServerId};
use stampede_protocol::image::{ImageEnd, ImageMessage, ImagePart};
use stampede_protocol::membership::{Configuration, Member};
use stampede_protocol::mutation::Space;
use stampede_protocol::peer::PeerMessage;
use stampede_protocol::recovery::ForcedElection;
use stampede_protocol::replication::{Acknowledgement, Append, ReplicationMessage};
use stampede_protocol::time::Timestamp;
use stampede_state::PartitionState;
use stampede_store::Store;
use stampede_transport::Destination;

use crate::consensus::Consensus;
use crate::coverage_marks::Mark;
use crate::election::create_forced_candidate;
use crate::follower::{APPLY_BYTES_PER_TURN, send_rejection};
use crate::hard_state::HardState;
use crate::primary::Primary;
use crate::restart_history::read_restart_history;
use crate::shared::disk::DiskRecord;
use crate::{
    AcceptedAttachment, AppendOutcome, Context, LocalCopy, MembershipError, PrimaryHandle,
};

/// What one server holds of one partition.
///
/// Every server has a replica of every partition. One without a copy is a tombstone, whose log base is
/// the position of its removal, if any. It is no-state unless this process has received that notice (R5).
#[repr(C)]
pub struct Replica {
    pub(crate) consensus: Consensus,
    pub(crate) copy: LocalCopy,
}

const _: () = assert!(Replica::HOT_BYTES <= 5 * 64, "every message loads these cache lines");

impl Replica {
    /// The size of the fields that every message reads. They come first.
    pub const HOT_BYTES: usize = std::mem::offset_of!(Self, copy) + LocalCopy::HOT_BYTES;

    /// Creates a replica that holds nothing and is no-state.
    pub fn new(partition: PartitionId, context: &mut Context<'_>) -> Self {
        let copy = LocalCopy::new(partition, context);
        Self { consensus: Consensus::new(&copy, context.get_view()), copy }
    }

    /// Returns the partition that this is a replica of.
    #[inline]
    pub fn get_partition(&self) -> PartitionId {
        self.copy.get_partition()
    }

    /// Returns the highest epoch that the replica has seen.
    #[inline]
    pub fn get_epoch(&self) -> Epoch {
        self.copy.get_epoch()
    }

    /// Returns the replicated state. On a primary it includes the uncommitted writes.
    #[inline]
    pub fn get_state(&self) -> &PartitionState {
        &self.copy.state
    }

    /// Returns the records of `space`. On a primary they include the uncommitted writes.
    #[inline]
    pub fn get_store(&self, space: Space) -> &Store {
        self.copy.state.get_store(space)
    }

    /// Returns the index of the last entry that the replica knows to be committed.
    #[inline]
    pub fn get_commit_index(&self) -> LogIndex {
        self.copy.log.get_commit_index()
    }

    /// Returns the index of the last entry that the state reflects.
    pub fn get_applied_index(&self) -> LogIndex {
        self.copy.log.get_applied_index()
    }

    /// Returns the index of the last restore or forced recovery that the state reflects, or 0.
    /// Commits from before that index may be lost.
    pub fn get_recovery_index(&self) -> LogIndex {
        self.copy.get_recovery_index()
    }

    /// Returns the newest configuration in the log, or `None` if the replica holds no copy.
    #[inline]
    pub fn get_configuration(&self) -> Option<&Configuration> {
        self.copy.log.get_configuration()
    }

    /// Iterates over the servers of the newest configuration, if there is one.
    pub fn iterate_servers(&self) -> impl Iterator<Item = ServerId> {
        self.copy.log.iterate_servers()
    }

    /// Returns whether the replica holds a complete copy of the partition.
    #[inline]
    pub fn has_copy(&self) -> bool {
        self.copy.log.has_copy()
    }

    /// Returns whether the replica is the primary of its epoch.
    #[inline]
    pub fn is_primary(&self) -> bool {
        self.consensus.get_primary().is_some()
    }

    /// Returns whether the replica is a primary that has not paused for a handover.
    #[inline]
    pub fn is_serving(&self) -> bool {
        self.consensus.get_primary().is_some_and(Primary::is_serving)
    }

    /// Returns the number of responses to clients that wait for replication.
    #[inline]
    pub fn count_held_outputs(&self) -> usize {
        self.consensus.get_primary().map_or(0, Primary::count_outputs_in_flight)
    }

    /// Returns the size of the outputs that wait for replication.
    pub fn count_held_bytes(&self) -> usize {
        self.consensus.get_primary().map_or(0, Primary::count_bytes_in_flight)
    }

    /// Returns whether the replica is a stalled primary that has no room for more held outputs.
    #[inline]
    pub fn is_gate_full(&self) -> bool {
        self.consensus.get_primary().is_some_and(Primary::is_gate_full)
    }

    /// Returns when [`Self::handle_timeout`] and [`Self::finish_turn`] are due.
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.consensus.get_deadline()
    }

    /// Returns what the service on a primary may use.
    ///
    /// # Panics
    ///
    /// If the replica is not the primary.
    #[inline]
    pub fn get_primary_handle(&mut self) -> PrimaryHandle<'_> {
        let primary = self.consensus.get_primary_mut().expect("a service runs only on a primary");
        PrimaryHandle::new(primary, &mut self.copy)
    }

    /// Returns the part of the replica that images and checkpoints concern.
    #[inline]
    pub fn get_local_copy(&self) -> &LocalCopy {
        &self.copy
    }

    /// Like [`Self::get_local_copy`], for the worker's bulk work. That changes no role and no timer.
    #[inline]
    pub fn get_local_copy_mut(&mut self) -> &mut LocalCopy {
        &mut self.copy
    }

    /// Adopts `epoch` if it is new, and gives up any role in the old one.
    pub fn observe_epoch(&mut self, epoch: Epoch, context: &mut Context<'_>) {
        self.consensus.observe_epoch(epoch, &mut self.copy, context);
    }

    /// Handles a message from another replica of the partition.
    pub fn handle_message(
        &mut self,
        sender: Member,
        message: &ReplicationMessage,
        context: &mut Context<'_>,
    ) {
        use ReplicationMessage as Message;
        let Self { consensus, copy } = self;
        match *message {
            Message::Acknowledge(acknowledgement) => {
                self.handle_acknowledgement(sender, acknowledgement, false, context);
            }
            Message::Reject(ref rejection) => {
                consensus.vote_for_announced_successor(rejection.epoch, copy, context);
                consensus.observe_epoch(rejection.epoch, copy, context);
                if let Some(primary) = consensus.get_primary_mut()
                    && rejection.epoch == copy.get_epoch()
                {
                    primary.handle_rejection(sender, rejection, copy, context);
                }
            }
            Message::FetchImage { epoch, round, source, minimum, demand } => {
                let is_admitted = self.admit_epoch(sender.server, epoch, context);
                let Self { consensus, copy } = self;
                if is_admitted && consensus.follow_primary(sender, epoch, copy, context).is_some() {
                    // The primary knows only its own links. The probe keeps a suspicion from expiring.
                    context.peers.probe_peer(source, context.turn.now);
                    let is_unreachable = context.peers.is_unreachable(source);
                    let source = if is_unreachable { sender.server } else { source };
                    copy.request_image(source, minimum, round, demand, context);
                }
                send_rejection(sender.server, round, copy, context);
            }
            Message::RequestVote(ref request) => {
                copy.clock.send_estimates(copy.get_partition(), sender.server, context);
                consensus.handle_vote_request(sender, request, copy, context);
            }
            Message::Vote(ref vote) => consensus.handle_vote(sender, vote, copy, context),
            Message::TakeOver { epoch, successor, last } if epoch == copy.get_epoch() => {
                consensus.handle_take_over(sender, successor, last, copy, context);
            }
            Message::Comparison(ref message) => {
                let LocalCopy { comparator, hard_state, log, state, .. } = copy;
                comparator.handle_message(sender, message, hard_state.epoch, log, state, context);
            }
            Message::Clock(reading) => {
                let is_from_primary = reading.epoch == copy.get_epoch()
                    && consensus.get_followed_primary() == Some(sender);
                let partition = copy.get_partition();
                copy.clock.handle_reading(partition, reading, is_from_primary, context);
            }
            Message::QueryMembership => self.handle_membership_query(sender, context),
            Message::QueryRole(epoch) => {
                if consensus.get_primary().is_none() && epoch <= copy.get_epoch() {
                    let answer = Message::Resigned(epoch);
                    context.send_message(sender.server, copy.get_partition(), answer);
                }
            }
            Message::Resigned(epoch) => {
                if epoch == copy.get_epoch() && consensus.get_followed_primary() == Some(sender) {
                    consensus.restart_campaign(copy, context);
                }
            }
            Message::QueryStop => {
                if let Some(primary) = consensus.get_primary() {
                    let is_safe = primary.can_commit_without(sender, &copy.log, context.get_view());
                    let verdict = Message::StopVerdict { epoch: copy.get_epoch(), is_safe };
                    context.send_message(sender.server, copy.get_partition(), verdict);
                }
            }
            Message::StopVerdict { epoch, is_safe } => {
                if let Some(follower) = consensus.get_follower_mut() {
                    follower.is_stop_safe = is_safe && epoch == copy.get_epoch();
                }
            }
            Message::Removed { .. } => self.handle_removal_notice(sender.server, message, context),
            Message::QueryRecovery { recovery, lineage, log_end } => {
                self.handle_recovery_query(sender.server, recovery, lineage, log_end, context);
            }
            Message::RecoverySuperseded { recovery, lineage } => {
                if recovery == copy.read_recovery_history().last_recovery {
                    copy.superseding_lineage = lineage;
                    // The fence keeps the log from gaining a recovery that the answer does not cover.
                    consensus.observe_epoch(lineage.get_first_epoch(), copy, context);
                }
            }
            Message::QueryRestartHistory { positions } => {
                self.send_restart_history(sender.server, positions, context);
            }
            Message::RestartHistory { position, ref history, has_common_position } => {
                let server = sender.server;
                self.handle_restart_history(
                    server,
                    position,
                    history,
                    has_common_position,
                    context,
                );
            }
            Message::TakeOver { .. } => {}
        }
    }

    /// Handles one part of a batch from `sender`.
    #[inline]
    pub fn handle_append(
        &mut self,
        sender: Member,
        append: &Append<'_>,
        context: &mut Context<'_>,
    ) -> AppendOutcome {
        let was_following = self.consensus.get_followed_primary() == Some(sender)
            && self.get_epoch() == append.epoch;
        let is_admitted = was_following
            || self.admit_epoch(sender.server, append.epoch, context)
                && self.admit_entries(sender, append.epoch, context);
        let Self { consensus, copy } = self;
        if is_admitted
            && let Some(follower) = consensus.follow_primary(sender, append.epoch, copy, context)
            && follower.accept_append(sender.server, append, copy, context)
        {
            // Before it may join again, a no-state copy must learn from the primary that it is no member (R5).
            if copy.hard_state.is_no_state
                && !copy.log.expect_configuration().has_server(context.turn.member.server)
            {
                send_rejection(sender.server, append.round, copy, context);
                return AppendOutcome::Rejected;
            }
            let is_apply_due = follower.is_apply_due(copy, context.turn);
            if is_apply_due {
                copy.log.prefetch_entries();
            }
            let has_work = !was_following
                || is_apply_due
                || copy.log.is_trim_due()
                || copy.sender.has_streams();
            let disk_batch =
                copy.records.get_last_batch().max(context.renew_ceiling(copy.get_partition()));
            return AppendOutcome::Accepted { disk_batch, has_work };
        }
        // The primary would resend the entries at once. Without an answer it repeats the round later.
        if context.can_log_entries(append.entries) || append.epoch != copy.get_epoch() {
            send_rejection(sender.server, append.round, copy, context);
        }
        AppendOutcome::Rejected
    }

    /// Accepts `attachment` if it names this process, and the replica would accept an empty
    /// append at its position (R17).
    pub fn accept_attachment(
        &self,
        sender: Member,
        attachment: &Attachment<'_>,
        context: &mut Context<'_>,
    ) -> Option<AcceptedAttachment> {
        let LocalCopy { log, records, .. } = &self.copy;
        let is_accepted = (attachment.forwarder == context.turn.member.incarnation
            || is_mutated("forwarding-by-other-incarnation"))
            && (attachment.position.epoch == self.get_epoch()
                || is_mutated("forwarding-after-rejection"))
            && log.has_copy()
            && (log.has_position(attachment.position)
                || is_mutated("forwarding-before-barrier")
                    && log.get_last_position().epoch < self.get_epoch()
                    && log.get_last_index() + 1 == attachment.position.index);
        is_accepted.then(|| {
            // Only a primary of release 0.3.0 attaches an output that reveals a closed timestamp (R28).
            context.turn.commit_clock.merge_clock(attachment.clock.unwrap_or_default());
            let disk_batch =
                records.get_last_batch().max(context.renew_ceiling(records.get_partition()));
            AcceptedAttachment::new(sender, attachment, disk_batch)
        })
    }

    /// Handles the acknowledgement of a follower, or of this server's disk. With `is_durable_here` it
    /// counts for both. Returns whether the replica needs [`Self::finish_turn`]. Usually it does not.
    #[inline]
    pub fn handle_acknowledgement(
        &mut self,
        sender: Member,
        acknowledgement: Acknowledgement,
        is_durable_here: bool,
        context: &mut Context<'_>,
    ) -> bool {
        let Some(primary) = self.consensus.get_primary_mut() else { return false };
        if acknowledgement.epoch != self.copy.get_epoch()
            && !is_mutated("acknowledgement-without-epoch")
        {
            return false;
        }
        if is_durable_here {
            primary.record_durable_index(acknowledgement.index, self.copy.get_partition(), context);
        }
        primary.handle_acknowledgement(sender, acknowledgement, &mut self.copy, context)
    }

    /// Handles a part of the image that the replica is fetching.
    pub fn handle_image_message(&mut self, message: &ImageMessage<'_>, context: &mut Context<'_>) {
        let Self { consensus, copy } = self;
        let Some(image) = copy.receiver.handle_part(message, &copy.records, context) else {
            return;
        };
        // No primary has asked for an image of a lineage that the source has entered since (R22).
        if image.end.position.epoch.get_lineage() > copy.get_epoch().get_lineage() {
            return consensus.observe_epoch(image.end.position.epoch, copy, context);
        }
        if copy.is_image_stale(image.end.position, image.start_epoch) {
            return copy.cancel_fetch(context);
        }
        let ImageEnd { position, configuration_index, .. } = image.end;
        let staged_state = copy.get_staged_state().expect("the fetch holds its complete image");
        let restart_history = read_restart_history(staged_state, context.get_view());
        if !self.admit_log(image.source, position, configuration_index, &restart_history, context) {
            return self.copy.cancel_fetch(context);
        }
        let Self { consensus, copy } = self;
        consensus.observe_epoch(image.end.position.epoch, copy, context);
        copy.report_left_out_copy(image.end.position.epoch);
        copy.install_received_image(&image.end, context);
        copy.receiver.copy_source = Some(image.source);
        match consensus.get_followed_primary() {
            Some(primary) => send_rejection(primary.server, image.round, copy, context),
            // A campaign counts votes by the old log and configuration, so it starts over.
            None => consensus.restart_campaign(copy, context),
        }
    }

    /// Does what is due. [`Self::finish_turn`] must follow.
    pub fn handle_timeout(&mut self, context: &mut Context<'_>) {
        self.consensus.handle_timeout(&mut self.copy, context);
    }

    /// Reacts to a new suspicion, a recovered link or a restarted server.
    pub fn handle_peer_change(&mut self, context: &mut Context<'_>) {
        self.consensus.handle_peer_change(&mut self.copy, context);
    }

    /// Applies a bounded amount of the committed entries that a follower has deferred.
    pub fn apply_deferred_entries(&mut self) {
        if self.get_applied_index() < self.get_commit_index() {
            self.copy.apply_committed(APPLY_BYTES_PER_TURN);
        }
    }

    /// Sends and applies what this turn produced. Returns whether work is left for the next turn.
    #[inline]
    pub fn finish_turn(&mut self, context: &mut Context<'_>) -> bool {
        let Self { consensus, copy } = self;
        let mut has_work = false;
        if let Some(primary) = consensus.get_primary_mut() {
            if let Some(successor) = primary.finish_turn(copy, context) {
                let last = copy.log.get_last_position();
                consensus.handle_take_over(context.turn.member, successor, last, copy, context);
            }
        } else if let Some(follower) = consensus.get_follower_mut() {
            has_work = follower.apply_if_due(copy, context.turn);
        } else {
            has_work = copy.apply_committed(APPLY_BYTES_PER_TURN);
        }
        copy.finish_turn(context);
        has_work
    }

    /// Returns whether the replica is a primary whose last round began at `time` or later.
    #[inline]
    pub fn has_sent_round_since(&self, time: Timestamp) -> bool {
        self.consensus.get_primary().is_some_and(|primary| primary.get_last_round_time() >= time)
    }

    /// Sends more of the backlog that has waited for a catch-up budget.
    pub fn resume_catch_up(&mut self, context: &mut Context<'_>) {
        if let Some(primary) = self.consensus.get_primary_mut() {
            primary.send_entries(false, &self.copy, context);
        }
    }

    /// Creates the partition with the image `records`, for `init`. A server that `configuration` does not name
    /// records a tombstone. A replica that has any history is left as it is (R7).
    pub fn initialize(
        &mut self,
        configuration: Configuration,
        records: &[u8],
        context: &mut Context<'_>,
    ) {
        if !self.copy.hard_state.is_no_state || self.has_copy() {
            return;
        }
        if !configuration.has_server(context.turn.member.server) {
            return self.handle_removal(LogPosition::default(), context);
        }
        let Self { consensus, copy } = self;
        let position = LogPosition { epoch: Epoch(1), index: 1 };
        let end = ImageEnd { position, configuration_index: position.index, configuration };
        copy.cancel_fetch(context);
        let parts = [
            Some(ImagePart::Begin { estimated_bytes: 0 }),
            (!records.is_empty())
                .then_some(ImagePart::Records { index: position.index, mutations: records }),
            Some(ImagePart::End(end)),
        ];
        for part in parts.into_iter().flatten() {
            copy.records.write_record(&DiskRecord::Image(part), &mut context.shared.disk);
        }
        let mut state = context.create_state();
        state.apply_image_records(records).expect("this server has encoded the records");
        copy.install_image(state, &end, context);
        consensus.observe_epoch(position.epoch, copy, context);
        consensus.await_first_primary(configuration.voters[0], context);
        // If `init` comes after an election, the first voter need not be the primary of the current epoch.
        if copy.get_epoch() > position.epoch {
            consensus.step_down(copy, context);
        }
    }

    /// Starts replacing the member on `removed` by a learner on `added`. If `removed` is this server,
    /// the replacement ends in a cutover that makes `added` the primary. A repeated call succeeds.
    pub fn start_replacement(
        &mut self,
        removed: ServerId,
        added: ServerId,
        may_throttle: bool,
        context: &mut Context<'_>,
    ) -> Result<(), MembershipError> {
        let primary = self.consensus.get_primary_mut().ok_or(MembershipError::NotPrimary)?;
        primary.start_replacement(removed, added, may_throttle, &self.copy, context)
    }

    /// Gives up the running replacement, unless its final configuration is already in the log.
    pub fn cancel_replacement(&mut self) {
        if let Some(primary) = self.consensus.get_primary_mut() {
            primary.cancel_replacement();
        }
    }

    /// Starts passing the primary role to the caught-up member on `target`, once the copies are equal (R55). If
    /// the target does not take over in time, this replica resumes or the members elect another. A repeated call
    /// succeeds.
    pub fn start_handover(
        &mut self,
        target: ServerId,
        context: &mut Context<'_>,
    ) -> Result<(), MembershipError> {
        let primary = self.consensus.get_primary_mut().ok_or(MembershipError::NotPrimary)?;
        primary.request_handover(target, &self.copy, context)
    }

    /// Like [`Self::start_handover`], but compares the copies afterward unless they are known to differ (R55).
    pub fn start_handover_for_load(
        &mut self,
        target: ServerId,
        context: &mut Context<'_>,
    ) -> Result<(), MembershipError> {
        let primary = self.consensus.get_primary_mut().ok_or(MembershipError::NotPrimary)?;
        primary.request_handover_for_load(target, &mut self.copy, context)
    }

    /// Starts a handover to the member with the least lag that can take the role, if there is one.
    pub fn hand_over_to_any_member(&mut self, context: &mut Context<'_>) {
        if let Some(primary) = self.consensus.get_primary_mut() {
            primary.hand_over_to_any_member(&self.copy.log, context.get_view());
        }
    }

    /// Like [`Self::hand_over_to_any_member`], if both other members can commit without this one.
    #[cold]
    pub fn hand_over_for_slow_disk(&mut self, context: &mut Context<'_>) {
        if let Some(primary) = self.consensus.get_primary_mut() {
            primary.hand_over_for_slow_disk(&self.copy.log, context.get_view());
        }
    }

    /// Asks the primary whether this server may stop. Only the primary knows which members lag.
    pub fn send_stop_query(&self, context: &mut Context<'_>) {
        if let Some(Member { server, .. }) = self.consensus.get_followed_primary() {
            context.send_message(server, self.get_partition(), ReplicationMessage::QueryStop);
        }
    }

    /// Starts `request`, unless the partition has a primary or this replica is collecting votes (R19).
    pub fn force_election(
        &mut self,
        request: ForcedElection,
        context: &mut Context<'_>,
    ) -> Result<(), Error> {
        let Self { consensus, copy } = self;
        if consensus.get_live_primary(context.get_view()).is_some()
            || consensus.is_collecting_votes()
        {
            return Ok(());
        }
        let candidate =
            create_forced_candidate(request, context.turn.member, copy).map_err(|problem| {
                let message =
                    format!("cannot recover partition {}: {problem}", copy.get_partition());
                Error::new(ErrorCode::InvalidRequest, message)
            })?;
        copy.cancel_fetch(context);
        context.watch_peers(candidate.configuration.iterate_servers());
        consensus.start_election(candidate, copy, context);
        Ok(())
    }

    /// Starts a comparison, if this is the primary of three current copies and none is running.
    pub fn start_comparison(&mut self, context: &mut Context<'_>) {
        if let Some(primary) = self.consensus.get_primary_mut() {
            primary.start_comparison(&mut self.copy, context);
        }
    }

    /// Answers an operator's request on the primary, and queues a comparison if it needs one.
    pub fn poll_comparison(
        &mut self,
        minimum: Option<ComparisonId>,
        context: &mut Context<'_>,
    ) -> ComparisonStatus {
        let LocalCopy { comparator, log, .. } = &self.copy;
        let status = comparator.get_status(self.get_epoch(), minimum);
        if matches!(status, ComparisonStatus::Pending(_)) && !comparator.is_active() {
            let primary = self.consensus.get_primary();
            if primary
                .and_then(|primary| primary.get_complete_membership(log, context.get_view()))
                .is_none()
            {
                return ComparisonStatus::Degraded;
            }
            context.shared.comparisons.request_comparison(self.get_partition());
        }
        if matches!(status, ComparisonStatus::Pending(_)) {
            self.copy.comparator.expedite_comparison(context);
        }
        status
    }

    /// Takes one step of the comparison. Returns whether more follow.
    pub fn advance_comparison(
        &mut self,
        byte_budget: &mut usize,
        context: &mut Context<'_>,
    ) -> bool {
        let LocalCopy { comparator, hard_state, log, state, .. } = &mut self.copy;
        comparator.advance_comparison(byte_budget, hard_state.epoch, log, state, context);
        if let Some(follower) = self.consensus.get_follower_mut()
            && comparator.get_apply_limit().is_some()
        {
            follower.request_apply();
        }
        if comparator.is_diverged() {
            self.discard_diverged_copy(context);
        }
        self.copy.comparator.is_active()
    }

    /// Gives up every role and stream, so that a final checkpoint never blocks.
    pub fn stop_activity(&mut self, context: &mut Context<'_>) {
        self.consensus.step_down(&mut self.copy, context);
        self.copy.cancel_fetch(context);
        self.copy.apply_committed(usize::MAX);
    }

    /// Removes the replica from the accounts of its worker, before it moves to another.
    pub fn detach_from_worker(&mut self, context: &mut Context<'_>) {
        self.copy.log.detach_from_worker(context);
    }

    /// Adopts the batch numbers of the replica's new worker. The log syncs batches in the order of
    /// their arrival, so a new record is durable only after those that the old worker wrote.
    pub fn attach_to_worker(&mut self, context: &mut Context<'_>) {
        self.copy.set_hard_state(self.copy.hard_state, context);
        self.handle_peer_change(context);
        if self.copy.comparator.is_active() {
            context.shared.comparisons.add_active(self.get_partition());
        }
        self.consensus.watch_peers(&self.copy, context);
    }

    /// Panics if an invariant of the log or of the role does not hold. It holds between turns.
    pub fn check_invariants(&self, own_member: Member) {
        let log = &self.copy.log;
        log.check_invariants();
        match self.consensus.get_primary() {
            Some(primary) => primary.check_invariants(&self.copy, own_member),
            None => assert!(
                log.get_applied_index() <= log.get_commit_index(),
                "a follower has applied the uncommitted entry {}",
                log.get_applied_index()
            ),
        }
    }

    /// Starts to load the room for entries of `byte_count` bytes. It reads the replica's fields.
    #[inline]
    pub fn prefetch_append(&self, byte_count: usize) {
        self.copy.log.prefetch_tail(byte_count);
    }

    /// Starts to load the state of a primary. It reads the replica's fields.
    #[inline]
    pub fn prefetch_role(&self) {
        if let Some(primary) = self.consensus.get_primary() {
            primary.prefetch_fields();
        }
    }

    /// Starts to load the outputs that an acknowledgement may release. It reads what
    /// [`Self::prefetch_role`] loads.
    #[inline]
    pub fn prefetch_held_outputs(&self) {
        if let Some(primary) = self.consensus.get_primary() {
            primary.prefetch_held_outputs();
        }
    }

    /// Makes the pass `depth`, 1 or 2, for a message to the primary. It holds an output and logs
    /// `logged_bytes`, unless that is `None`.
    #[inline(always)]
    pub fn prefetch_primary(&self, depth: Depth, logged_bytes: Option<usize>) {
        let Some(primary) = self.consensus.get_primary() else { return };
        if depth == 1 {
            primary.prefetch_fields();
            if let Some(logged_bytes @ 1..) = logged_bytes {
                self.copy.log.prefetch_tail(logged_bytes);
                self.copy.clock.prefetch_share_time();
            }
        } else if logged_bytes.is_some() {
            primary.prefetch_round(&self.copy.log);
        }
    }

    /// Answers a server that may hold an obsolete copy, or none.
    fn handle_membership_query(&mut self, sender: Member, context: &mut Context<'_>) {
        let partition = self.get_partition();
        if let Some(primary) = self.consensus.get_primary_mut() {
            primary.handle_membership_query(sender, &self.copy, context);
        } else if let Some(route) = context.cluster.routing.get_route(partition) {
            let hint = PeerMessage::RouteHint(partition, route.clone());
            context.outbox.send(Destination::Server(sender.server), partition, &hint);
        }
    }

    /// Obeys a [`ReplicationMessage::Removed`] from `server`, unless it is obsolete or from a rival group.
    fn handle_removal_notice(
        &mut self,
        server: ServerId,
        notice: &ReplicationMessage,
        context: &mut Context<'_>,
    ) {
        let ReplicationMessage::Removed {
            member,
            position,
            round,
            configuration_index,
            ref restart_history,
        } = *notice
        else {
            return;
        };
        let Self { consensus, copy } = self;
        // The rejection fences the sender, whose configuration is obsolete (R19).
        if position.epoch.get_lineage() < copy.get_epoch().get_lineage() {
            return send_rejection(server, 0, copy, context);
        }
        // A learner can acknowledge a new copy while the notice waits for its round. The primary
        // may then add a member without a copy, which would block a restart election (R6).
        let is_overtaken = position.epoch == copy.get_epoch()
            && !copy.hard_state.is_no_state
            && consensus.get_follower_mut().is_some_and(|follower| follower.round > round as u32)
            && !is_mutated("overtaken-notice-deletes-copy");
        let configuration_index = configuration_index.unwrap_or(position.index);
        if member == context.turn.member
            && !is_overtaken
            && self.admit_epoch(server, position.epoch, context)
            && self.admit_log(server, position, configuration_index, restart_history, context)
        {
            self.handle_removal(position, context);
        }
    }

    /// Deletes the copy and leaves a tombstone, unless the log has moved past the notice (R4).
    fn handle_removal(&mut self, position: LogPosition, context: &mut Context<'_>) {
        let Self { consensus, copy } = self;
        if position < copy.log.get_last_position() {
            return;
        }
        if copy.log.has_copy() {
            context.record_mark(Mark::ReplicaRemoved);
            copy.report_left_out_copy(position.epoch);
        }
        consensus.observe_epoch(position.epoch, copy, context);
        consensus.step_down(copy, context);
        consensus.timer.deadline = Timestamp::NEVER;
        copy.cancel_fetch(context);
        copy.write_tombstone(
            if is_mutated("tombstone-without-position") {
                LogPosition::default()
            } else {
                position
            },
            context,
        );
        copy.set_hard_state(HardState { is_no_state: false, ..copy.hard_state }, context);
    }

    /// Replaces the copy by a tombstone, which still votes by the whole log (R4). The primary then
    /// sends an image. A primary first hands its role over.
    fn discard_diverged_copy(&mut self, context: &mut Context<'_>) {
        if self.is_primary() {
            return self.hand_over_to_any_member(context);
        }
        // During an election this may be the only log that holds the last entries.
        if self.consensus.get_live_primary(context.get_view()).is_some() {
            tracing::error!(partition = %self.get_partition(), "discarding this server's diverged copy");
            context.record_mark(Mark::DivergedCopyDiscarded);
            self.copy.write_tombstone(self.copy.log.get_last_position(), context);
        }
    }
}
