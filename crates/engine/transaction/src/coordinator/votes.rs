//! The first phase of an attempt: the `Prepare`s that a home has sent, and the votes that it holds.

use std::time::Duration;

use smallvec::SmallVec;
use stampede_protocol::commit::{AttemptId, DecidedIntent, Prepare};
use stampede_protocol::id::{LogIndex, PartitionId, TransactionId};
use stampede_protocol::limits::MAX_TRANSACTION_BYTES;
use stampede_protocol::time::Timestamp;
use stampede_state::{Decision, IntentList};
use stampede_store::prefetch::prefetch;

use super::plan::{Plan, Share};
use super::voter::{Vote, Voter};
use crate::context::Context;
use crate::coverage_marks::Mark;
use crate::messenger::{GatedMessage, ImmediateMessage};
use crate::{Messenger, PartitionService};

/// A search among more voters reads few of them.
const MAX_PREFETCHED_VOTER_COUNT: usize = 32;
/// The participants share this much room for results. One that needs more announces its size first, so
/// that the home can test the limit and its [budget](super::result_budget) before they are sent.
const SHARED_RESULT_BYTES: u32 = 64 << 10;
const MIN_RESULT_SHARE_BYTES: u32 = 2 << 10;

/// Returns the room for the results of each of `participant_count` participants.
#[inline]
pub(super) fn compute_result_share(participant_count: usize) -> u32 {
    MIN_RESULT_SHARE_BYTES.max(SHARED_RESULT_BYTES / participant_count as u32)
}

pub(super) struct Votes {
    /// The current attempt.
    pub attempt: AttemptId,
    /// What each `Prepare` repeats.
    pub order: u64,
    pub reservation: Option<u64>,
    /// Only a cluster with a feed needs it.
    pub transaction_id: Option<TransactionId>,
    /// Sorted by partition.
    voters: SmallVec<[Voter; 3]>,
    /// The number of voters with each kind of vote.
    counts: [u16; 4],
    /// Whether a voter may [be wounded](Voter::is_wounded).
    has_wounds: bool,
    result_bytes: u32,
    /// The sum of [`Voter::announced_bytes`].
    announced_bytes: u32,
    /// The room for results that the attempt had to wait for, or 0.
    pub expected_bytes: u32,
    /// The lowest index of an ordered operation that has failed. It is set whenever a vote holds an error (R44).
    pub failure_index: Option<u32>,
}

impl Votes {
    #[inline(always)]
    pub fn new(attempt: AttemptId, order: u64, reservation: Option<u64>) -> Self {
        let voters = SmallVec::new();
        Self {
            attempt,
            order,
            reservation,
            transaction_id: None,
            voters,
            counts: [0; _],
            has_wounds: false,
            result_bytes: 0,
            announced_bytes: 0,
            expected_bytes: 0,
            failure_index: None,
        }
    }

    #[inline(always)]
    pub fn add_voter(&mut self, share: Share) {
        self.voters.push(Voter::new(share));
        self.counts[Vote::Unsent as usize] += 1;
    }

    #[inline]
    pub fn get_voters(&self) -> &[Voter] {
        &self.voters
    }

    /// Starts to load the first voters, unless they are inline.
    #[inline]
    pub fn prefetch_voters(&self) {
        if self.voters.spilled() {
            self.voters
                .iter()
                .take(MAX_PREFETCHED_VOTER_COUNT)
                .for_each(|voter| prefetch(&voter.share.partition));
        }
    }

    #[inline]
    pub fn find_voter(&self, partition: PartitionId) -> Option<usize> {
        self.voters.binary_search_by_key(&partition, |voter| voter.share.partition).ok()
    }

    #[inline]
    pub fn count_voters(&self, vote: Vote) -> usize {
        self.counts[vote as usize].into()
    }

    #[inline]
    pub fn has_vote(&self, vote: Vote) -> bool {
        self.count_voters(vote) > 0
    }

    #[inline]
    pub fn get_result_bytes(&self) -> usize {
        self.result_bytes as usize
    }

    pub fn get_announced_bytes(&self) -> usize {
        self.announced_bytes as usize
    }

    /// Returns the room that the attempt has for results above their shares.
    #[inline]
    pub fn get_granted_bytes(&self) -> usize {
        self.announced_bytes.max(self.expected_bytes) as usize
    }

    /// Returns the room that another attempt needs if each silent voter announces `result_bytes`. It
    /// doubles an estimate that was too low, so that a task waits only a few times.
    pub fn estimate_result_bytes(&self, result_bytes: usize) -> usize {
        let is_silent = |voter: &&Voter| voter.vote != Vote::Prepared && voter.announced_bytes == 0;
        let silent_count = self.voters.iter().filter(is_silent).count().max(1);
        (self.get_announced_bytes() + silent_count * result_bytes)
            .max(2 * self.expected_bytes as usize)
            .min(MAX_TRANSACTION_BYTES)
    }

    /// Makes the voters for which `is_suspect` is true the suspect ones. Returns whether there are any.
    pub fn select_suspects(&mut self, is_suspect: impl Fn(PartitionId) -> bool) -> bool {
        self.voters
            .iter_mut()
            .for_each(|voter| voter.is_suspect = is_suspect(voter.share.partition));
        self.has_suspects()
    }

    /// Returns whether a suspect participant is yet to vote.
    #[inline]
    pub fn has_suspects(&self) -> bool {
        self.voters.iter().any(|voter| voter.is_suspect && voter.vote != Vote::Prepared)
    }

    /// Returns the number of participants that the attempt has sent a `Prepare`.
    #[inline]
    pub fn count_prepares(&self) -> usize {
        self.voters.len() - usize::from(self.counts[Vote::Unsent as usize])
    }

    /// Prepares the suspect participants if there are any, and else all that remain. While a suspect
    /// one delays the attempt, it holds no other intents.
    #[inline]
    pub fn send_prepares(&mut self, context: &mut Context, plan: &Plan) {
        let has_suspects = self.has_suspects();
        for index in 0..self.voters.len() {
            let voter = &self.voters[index];
            if voter.vote == Vote::Unsent && voter.is_suspect == has_suspects {
                self.send_prepare(context, plan, index);
            }
        }
    }

    /// Awaits the votes on the `Prepare`s that the client has sent.
    #[inline]
    pub fn await_direct_votes(&mut self, now: Timestamp) {
        for voter in &mut self.voters {
            voter.vote = Vote::Awaited;
            voter.last_contact = now;
        }
        self.counts.swap(Vote::Unsent as usize, Vote::Awaited as usize);
    }

    /// Assumes that the client has sent each unanswered `Prepare` where the home would now.
    pub fn locate_voters(&mut self, messenger: &Messenger) {
        for voter in self.voters.iter_mut().filter(|voter| voter.server.is_none()) {
            if self.attempt.is_direct() {
                voter.server = messenger.locate_primary(voter.share.partition, self.attempt).server;
            }
        }
    }

    pub fn send_prepare(&mut self, context: &mut Context, plan: &Plan, index: usize) {
        self.set_vote(index, Vote::Awaited);
        let share_bytes = compute_result_share(self.voters.len());
        let voter = &mut self.voters[index];
        let address = context.messenger.locate_primary(voter.share.partition, self.attempt);
        voter.server = address.server;
        voter.last_contact = context.now;
        voter.is_replicating = false;
        let prepare = Prepare {
            order: self.order,
            reservation: self.reservation,
            transaction_id: self.transaction_id,
            revoked_index: voter.revoked_index,
            // The results may grow until this arrives.
            max_result_bytes: share_bytes + 2 * voter.announced_bytes,
            needs_validation: plan.needs_validation,
            operations: plan.get_operations(&voter.share),
        };
        context.send_message(address, ImmediateMessage::Prepare(prepare));
        if context.messenger.turn.is_fault_injected(Mark::DuplicatePrepare) {
            context.send_message(address, ImmediateMessage::Prepare(prepare));
        }
    }

    /// Records the yes vote of the awaited voter `index`.
    #[inline]
    pub fn record_prepared(
        &mut self,
        index: usize,
        intent_index: LogIndex,
        results: &[u8],
    ) -> &mut Voter {
        self.set_vote(index, Vote::Prepared);
        let voter = &mut self.voters[index];
        voter.intent_index = intent_index;
        if !results.is_empty() {
            voter.results = results.into();
            self.result_bytes += results.len() as u32;
        }
        voter
    }

    pub fn record_queued(&mut self, context: &Context, index: usize) {
        self.set_vote(index, Vote::Queued);
        self.voters[index].last_contact = context.now;
        self.voters[index].silence_ms = 0;
    }

    /// Records that the voter `index` is late. Returns for how long it has not answered.
    pub fn record_timeout(&mut self, context: &Context, index: usize) -> Duration {
        let voter = &mut self.voters[index];
        let silence =
            Duration::from_millis(voter.silence_ms.into()) + (context.now - voter.last_contact);
        voter.silence_ms = silence.as_millis().try_into().unwrap_or(u16::MAX);
        silence
    }

    pub fn record_replicating(&mut self, index: usize) {
        self.voters[index].is_replicating = true;
    }

    /// Records that the voter `index` needs room for `result_bytes`. Returns the total of all voters.
    pub fn record_oversized(&mut self, index: usize, result_bytes: u32) -> usize {
        self.announced_bytes -=
            std::mem::replace(&mut self.voters[index].announced_bytes, result_bytes);
        self.announced_bytes += result_bytes;
        self.announced_bytes as usize
    }

    pub fn record_wound(&mut self, index: usize, intent_index: LogIndex) {
        let voter = &mut self.voters[index];
        voter.wounded_index = intent_index;
        self.has_wounds |= voter.is_wounded();
    }

    /// Gives up the wounded intents, and prepares their participants again.
    /// The attempt keeps its other intents. Returns whether it gave any up.
    pub fn revoke_wounded_intents(&mut self, context: &mut Context, plan: &Plan) -> bool {
        let mut has_revoked = false;
        if std::mem::take(&mut self.has_wounds) {
            for index in 0..self.voters.len() {
                let voter = &mut self.voters[index];
                if voter.is_wounded() {
                    context.record_mark(Mark::AttemptWounded);
                    context.statistics.counters.revocation_count += 1;
                    voter.revoked_index = voter.wounded_index;
                    self.result_bytes -= std::mem::take(&mut voter.results).len() as u32;
                    self.send_prepare(context, plan, index);
                    has_revoked = true;
                }
            }
        }
        has_revoked
    }

    /// Returns the intents that a decision lists. Every participant has voted.
    #[inline]
    pub fn list_intents(&self) -> IntentList {
        assert_eq!(usize::from(self.counts[Vote::Prepared as usize]), self.voters.len());
        let mut intents = IntentList::new();
        for voter in self.voters.iter().filter(|voter| voter.share.has_writes) {
            intents.push((voter.share.partition, voter.intent_index));
        }
        intents
    }

    /// Sends the decision to commit, which is logged, to all participants.
    #[inline]
    pub fn send_commits(
        &self,
        context: &mut Context,
        &Decision { timestamp, ref bindings, .. }: &Decision,
    ) {
        for voter in &self.voters {
            let address = voter.get_address(self.attempt);
            if voter.share.has_writes {
                let intent = DecidedIntent {
                    index: voter.intent_index,
                    bindings: bindings.get_bindings(voter.share.partition),
                };
                context.hold_message(address, GatedMessage::Commit(intent, timestamp));
            } else {
                // Locks that only read have done their work at the serialization point. The message carries
                // the clock, so the next writer of their rows sorts after `timestamp` (R25).
                context.send_message(address, ImmediateMessage::Abort);
            }
        }
    }

    /// Tells the participants that the current attempt has ended without a decision.
    pub fn send_aborts(&self, messenger: &mut Messenger, home: &PartitionService) {
        for voter in self.voters.iter().filter(|voter| voter.vote != Vote::Unsent) {
            let mut address = messenger.locate_primary(voter.share.partition, self.attempt);
            address.server = voter.server.or(address.server);
            messenger.send_message(home, address, ImmediateMessage::Abort);
        }
    }

    /// Makes `attempt` the current one, and forgets all votes.
    pub fn replace_attempt(&mut self, attempt: AttemptId) {
        for voter in &mut self.voters {
            *voter = Voter { is_suspect: voter.is_suspect, ..Voter::new(voter.share.clone()) };
        }
        self.attempt = attempt;
        self.counts = [0; _];
        self.counts[Vote::Unsent as usize] = self.voters.len() as u16;
        self.result_bytes = 0;
        self.announced_bytes = 0;
        self.expected_bytes = 0;
    }

    #[inline]
    fn set_vote(&mut self, index: usize, vote: Vote) {
        self.counts[std::mem::replace(&mut self.voters[index].vote, vote) as usize] -= 1;
        self.counts[vote as usize] += 1;
    }
}
