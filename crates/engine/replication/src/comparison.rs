//! Compares the copies of a partition by their digests at one log index.
//!
//! The primary names its last entry. Each copy starts its digest at the moment when its state
//! reflects exactly that entry, and completes it in paced steps. The primary then sends all three
//! digests to each member. Nothing is logged, and any change of epoch or members cancels the
//! comparison.
//!
//! An image repeats the errors of its source. So a copy that came as one is a duplicate until a comparison
//! finds all three equal, and outvotes no other copy meanwhile (R55).
//!
//! A result is kept only in memory. The members forward one that shows a difference to each later primary,
//! which may have restarted or joined since.

use std::time::Duration;

use stampede_mutation::is_mutated;
use stampede_protocol::comparison::{
    ComparisonId, ComparisonMessage, ComparisonOutcome, ComparisonResult, ComparisonStatus, Digest,
};
use stampede_protocol::id::{Epoch, LogIndex, PartitionId};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::membership::Member;
use stampede_protocol::replication::ReplicationMessage;
use stampede_protocol::time::Timestamp;
use stampede_state::PartitionState;

use crate::Context;
use crate::coverage_marks::Mark;
use crate::log::ReplicatedLog;
use crate::shared::disk::DiskRecord;

/// How often a request for a digest, or a digest, is repeated.
const RESEND_INTERVAL: Duration = Duration::from_millis(250);

/// One replica's share of the comparisons of its partition.
pub struct Comparator {
    partition: PartitionId,
    /// The newest comparison that the replica has started or joined.
    last_id: ComparisonId,
    /// The newest comparison that has found a difference.
    last_unequal_id: Option<ComparisonId>,
    running: Option<Box<Comparison>>,
    last_result: Option<Box<ComparisonResult>>,
    /// Whether the replica's state differs from those of the other two members.
    is_diverged: bool,
    /// Whether the replica's state is a duplicate. It is durable.
    pub is_duplicate: bool,
    /// Whether a comparison has finished since the state was loaded or replaced.
    was_compared: bool,
    /// Whether the replica has started a handover for load, and no comparison has finished since.
    is_postponed: bool,
    /// Whether a move or an operator awaits the running or next comparison, which is then not paced.
    is_awaited: bool,
}

/// A comparison in progress.
struct Comparison {
    index: LogIndex,
    primary: Member,
    /// Whether the state has reached `index`.
    is_started: bool,
    /// The digests that are complete. A follower lists only itself.
    digests: Vec<(Member, Option<Digest>)>,
    /// The members whose digests are those of duplicates.
    duplicates: Vec<Member>,
    resend_time: Timestamp,
}

impl Comparison {
    fn record_digest(&mut self, member: Member, digest: Digest, is_duplicate: bool) {
        if is_duplicate && !self.duplicates.contains(&member) {
            self.duplicates.push(member);
        }
        for (_, slot) in self.digests.iter_mut().filter(|(other, _)| *other == member) {
            *slot = Some(digest);
        }
    }
}

impl Comparator {
    pub fn new(partition: PartitionId) -> Self {
        let last_id = ComparisonId::default();
        Self {
            partition,
            last_id,
            last_unequal_id: None,
            running: None,
            last_result: None,
            is_diverged: false,
            is_duplicate: false,
            was_compared: false,
            is_postponed: false,
            is_awaited: false,
        }
    }

    /// Makes all members run the current comparison, or else the next one, at the rate of an image.
    pub fn expedite_comparison(&mut self, context: &mut Context<'_>) {
        if !std::mem::replace(&mut self.is_awaited, true) {
            self.send_progress(context);
        }
    }

    /// Returns whether [`Self::advance_comparison`] has work, or the copy must be discarded.
    pub fn is_active(&self) -> bool {
        self.running.is_some() || self.is_diverged
    }

    pub fn is_diverged(&self) -> bool {
        self.is_diverged
    }

    /// Returns the outcome of the last comparison that the replica took part in.
    fn get_last_outcome(&self) -> Option<ComparisonOutcome> {
        self.last_result.as_ref().map(|result| result.get_outcome())
    }

    /// Returns whether the last comparison found different copies.
    pub fn has_difference(&self) -> bool {
        self.get_last_outcome().is_some_and(|outcome| outcome != ComparisonOutcome::Equal)
    }

    /// Returns whether the last comparison found different copies, and could rebuild none.
    pub fn has_no_majority(&self) -> bool {
        self.get_last_outcome() == Some(ComparisonOutcome::NoMajority)
    }

    /// Asks `primary` for a postponed comparison, or for the first one of a duplicate, which cannot vote until then.
    pub fn request_due_comparison(
        &self,
        primary: Member,
        log: &ReplicatedLog,
        context: &mut Context<'_>,
    ) {
        let configuration = log.get_settled_configuration();
        if (self.is_postponed || self.is_duplicate && !self.was_compared)
            && self.running.is_none()
            && configuration.is_some_and(|known| known.has_member(context.turn.member))
        {
            self.send_message(primary, ComparisonMessage::Request, context);
        }
    }

    /// Sends the last result to the `primary` of `epoch`, if it shows a difference and is from an earlier epoch.
    pub fn forward_difference(&self, primary: Member, epoch: Epoch, context: &mut Context<'_>) {
        if let Some(result) = &self.last_result
            && result.id.epoch < epoch
            && self.has_difference()
            && primary != context.turn.member
            && !is_mutated("new-primary-forgets-difference")
        {
            self.send_message(primary, ComparisonMessage::Finish(result.clone()), context);
        }
    }

    /// Returns whether the comparison `minimum` or a later one has found a difference.
    pub fn has_difference_since(&self, minimum: ComparisonId) -> bool {
        self.last_unequal_id >= Some(minimum)
    }

    /// Returns the entry after which a follower must call [`Self::handle_applied_index`].
    #[inline]
    pub fn get_apply_limit(&self) -> Option<LogIndex> {
        self.running.as_ref().filter(|running| !running.is_started).map(|running| running.index)
    }

    /// Starts the digest if `state`, which reflects the log up to `applied_index`, is the requested one.
    #[inline]
    pub fn handle_applied_index(&mut self, applied_index: LogIndex, state: &mut PartitionState) {
        if let Some(running) = &mut self.running
            && !running.is_started
            && running.index == applied_index
        {
            running.is_started = true;
            state.start_digest();
        }
    }

    /// Answers an operator who waits for the comparison `minimum` or a later one, or else for a new one.
    pub fn get_status(&self, epoch: Epoch, minimum: Option<ComparisonId>) -> ComparisonStatus {
        let minimum = minimum.unwrap_or(self.get_next_id(epoch)).min(self.get_next_id(epoch));
        let result = self.last_result.clone().filter(|result| result.id >= minimum);
        result.map_or(ComparisonStatus::Pending(minimum), ComparisonStatus::Finished)
    }

    /// Starts a comparison on the primary of `epoch`, whose `state` reflects the log up to `index`.
    pub fn start_comparison(
        &mut self,
        epoch: Epoch,
        index: LogIndex,
        members: [Member; REPLICA_COUNT],
        state: &mut PartitionState,
        context: &mut Context<'_>,
    ) {
        self.last_id = self.get_next_id(epoch);
        self.join_comparison(index, context.turn.member, &members, context);
        self.handle_applied_index(index, state);
        self.send_progress(context);
    }

    /// Handles `message` on a replica that is in `epoch`.
    pub fn handle_message(
        &mut self,
        sender: Member,
        message: &ComparisonMessage,
        epoch: Epoch,
        log: &ReplicatedLog,
        state: &mut PartitionState,
        context: &mut Context<'_>,
    ) {
        let running_id = self.running.as_ref().map(|_| self.last_id);
        let applied_index = log.get_applied_index();
        // Only in the primary's epoch does an index name the same entry in both logs.
        let has_current_log = log.has_copy() && log.get_last_position().epoch == epoch;
        match *message {
            ComparisonMessage::Start(id, ..) if id.epoch != epoch || !has_current_log => {}
            ComparisonMessage::Start(id, index, is_awaited)
                if id > self.last_id && applied_index <= index =>
            {
                state.cancel_digest();
                (self.last_id, self.is_awaited) = (id, is_awaited);
                self.join_comparison(index, sender, &[context.turn.member], context);
                self.handle_applied_index(applied_index, state);
            }
            ComparisonMessage::Start(id, ..)
            | ComparisonMessage::Digest(id, _)
            | ComparisonMessage::DuplicateDigest(id, _)
                if running_id != Some(id) =>
            {
                let result = self.last_result.clone().filter(|result| result.id == id);
                let answer =
                    result.map_or(ComparisonMessage::Cancel(id), ComparisonMessage::Finish);
                self.send_message(sender, answer, context);
            }
            ComparisonMessage::Start(.., is_awaited) => self.is_awaited = is_awaited,
            ComparisonMessage::Digest(_, digest) => {
                self.record_digest(sender, digest, false, context)
            }
            ComparisonMessage::DuplicateDigest(_, digest) => {
                self.record_digest(sender, digest, true, context)
            }
            ComparisonMessage::Request if running_id.is_none() => {
                context.shared.comparisons.request_comparison(self.partition);
            }
            ComparisonMessage::Cancel(id) if running_id == Some(id) => {
                self.cancel_comparison(state)
            }
            ComparisonMessage::Finish(ref result) if running_id == Some(result.id) => {
                self.finish_comparison(**result, context);
            }
            ComparisonMessage::Finish(ref result)
                if result.id.epoch < epoch
                    && result.get_outcome() != ComparisonOutcome::Equal
                    && self.last_result.as_ref().is_none_or(|last| last.id < result.id) =>
            {
                // The copies may have been rebuilt since, so only a new comparison discards one.
                self.set_last_result(**result, context);
                context.shared.comparisons.request_comparison(self.partition);
            }
            _ => {}
        }
    }

    /// Hashes records for up to `byte_budget`, and repeats the messages that are unanswered.
    pub fn advance_comparison(
        &mut self,
        byte_budget: &mut usize,
        epoch: Epoch,
        log: &ReplicatedLog,
        state: &mut PartitionState,
        context: &mut Context<'_>,
    ) {
        let is_available = |&(member, _): &(Member, _)| {
            context.peers.is_live(member)
                && log.get_configuration().is_some_and(|known| known.has_member(member))
        };
        let mut members = self.running.iter().flat_map(|running| &running.digests);
        if self.last_id.epoch != epoch || !members.all(is_available) {
            self.cancel_comparison(state);
        }
        if *byte_budget > 0
            && let Some(digest) = state.advance_digest(byte_budget)
        {
            self.record_digest(context.turn.member, digest, self.is_duplicate, context);
        }
        let is_hashing = |running: &Comparison| {
            running.is_started && running.digests.contains(&(context.turn.member, None))
        };
        if self.is_awaited && self.running.as_deref().is_some_and(is_hashing) {
            context.shared.comparisons.request_step(self.partition, context.turn.now);
        }
        if self.running.as_ref().is_some_and(|running| running.resend_time <= context.turn.now) {
            self.send_progress(context);
        }
    }

    /// Gives up the running comparison. The other members learn of it when they next ask.
    pub fn cancel_comparison(&mut self, state: &mut PartitionState) {
        (self.running, self.is_awaited) = (None, false);
        state.cancel_digest();
    }

    /// Cancels the running comparison, if any, and asks the primary for another until one has finished.
    pub fn postpone_comparison(&mut self, state: &mut PartitionState) {
        self.cancel_comparison(state);
        self.is_postponed = !is_mutated("no-comparison-after-handover");
    }

    /// Forgets what concerns the replica's previous state.
    pub fn handle_replaced_state(&mut self) {
        self.running = None;
        (self.is_diverged, self.is_duplicate, self.was_compared) = (false, false, false);
    }

    /// Returns the id of the running comparison, or else of the next one.
    pub fn get_unfinished_id(&self, epoch: Epoch) -> ComparisonId {
        if self.running.is_some() { self.last_id } else { self.get_next_id(epoch) }
    }

    pub fn get_next_id(&self, epoch: Epoch) -> ComparisonId {
        ComparisonId { epoch, sequence: self.last_id.sequence + 1 }
    }

    fn join_comparison(
        &mut self,
        index: LogIndex,
        primary: Member,
        members: &[Member],
        context: &mut Context<'_>,
    ) {
        let digests = members.iter().map(|&member| (member, None)).collect();
        let resend_time = context.turn.now + RESEND_INTERVAL;
        self.running = Some(Box::new(Comparison {
            index,
            primary,
            is_started: false,
            digests,
            duplicates: Vec::new(),
            resend_time,
        }));
        context.shared.comparisons.add_active(self.partition);
    }

    fn record_digest(
        &mut self,
        member: Member,
        digest: Digest,
        is_duplicate: bool,
        context: &mut Context<'_>,
    ) {
        let Some(running) = &mut self.running else { return };
        running.record_digest(member, digest, is_duplicate);
        let digests =
            running.digests.iter().filter_map(|&(member, digest)| Some((member, digest?)));
        if let Ok(digests) = digests.collect::<Vec<_>>().try_into() {
            let mut result = ComparisonResult {
                id: self.last_id,
                index: running.index,
                digests,
                has_duplicate_in_majority: false,
            };
            if let ComparisonOutcome::Diverged(outlier) = result.get_outcome() {
                result.has_duplicate_in_majority =
                    running.duplicates.iter().any(|&duplicate| duplicate != outlier);
            }
            self.report_result(&result, context);
            self.finish_comparison(result, context);
        } else if running.primary != context.turn.member {
            self.send_progress(context);
        }
    }

    /// Asks for the missing digests on the primary, and sends the complete one on a follower.
    fn send_progress(&mut self, context: &mut Context<'_>) {
        let Some(running) = &mut self.running else { return };
        running.resend_time = context.turn.now + RESEND_INTERVAL;
        let Comparison { index, primary, .. } = **running;
        for (member, digest) in running.digests.clone() {
            match digest {
                None if member != context.turn.member => {
                    let message = ComparisonMessage::Start(self.last_id, index, self.is_awaited);
                    self.send_message(member, message, context);
                }
                Some(digest) if primary != context.turn.member => {
                    let message = if self.is_duplicate {
                        ComparisonMessage::DuplicateDigest(self.last_id, digest)
                    } else {
                        ComparisonMessage::Digest(self.last_id, digest)
                    };
                    self.send_message(primary, message, context);
                }
                _ => {}
            }
        }
    }

    fn report_result(&self, result: &ComparisonResult, context: &mut Context<'_>) {
        let Self { partition, .. } = *self;
        let index = result.index;
        context.record_mark(Mark::CopiesCompared);
        match result.get_outcome() {
            ComparisonOutcome::Equal => {}
            ComparisonOutcome::Diverged(Member { server, .. }) => {
                context.record_mark(Mark::CopiesDiverged);
                tracing::error!(%partition, %server, index, "a copy differs from the other two and is rebuilt from them");
            }
            ComparisonOutcome::NoMajority => {
                context.record_mark(Mark::CopiesDiverged);
                tracing::error!(%partition, index, "the copies differ without a majority, so none is rebuilt");
            }
        }
        for (member, _) in result.digests {
            if member != context.turn.member {
                self.send_message(member, ComparisonMessage::Finish(Box::new(*result)), context);
            }
        }
    }

    fn finish_comparison(&mut self, result: ComparisonResult, context: &mut Context<'_>) {
        (self.running, self.is_awaited) = (None, false);
        (self.was_compared, self.is_postponed) = (true, false);
        self.is_diverged |=
            result.get_outcome() == ComparisonOutcome::Diverged(context.turn.member);
        if result.get_outcome() != ComparisonOutcome::Equal {
            self.last_unequal_id = Some(result.id);
        } else if std::mem::take(&mut self.is_duplicate) {
            context.shared.disk.write_record(self.partition, &DiskRecord::Duplicate(false));
        }
        self.set_last_result(result, context);
    }

    fn set_last_result(&mut self, result: ComparisonResult, context: &mut Context<'_>) {
        let had_no_majority = self.has_no_majority();
        self.last_result = Some(Box::new(result));
        if self.has_no_majority() != had_no_majority {
            context.shared.changed_routes.push(self.partition);
        }
    }

    fn send_message(&self, member: Member, message: ComparisonMessage, context: &mut Context<'_>) {
        context.send_message(
            member.server,
            self.partition,
            ReplicationMessage::Comparison(message),
        );
    }
}
