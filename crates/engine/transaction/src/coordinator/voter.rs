//! The home's view of one participant.

use std::time::Duration;

use stampede_protocol::commit::AttemptId;
use stampede_protocol::id::{LogIndex, ServerId};
use stampede_protocol::time::Timestamp;

use super::plan::Share;
use crate::context::Context;
use crate::messenger::Address;
use crate::retry::MIN_VOTE_TIMEOUT;

/// The extra time that a participant gets for each byte of its `Prepare`.
const VOTE_TIMEOUT_PER_BYTE: Duration = Duration::from_nanos(100);
/// The extra time that a participant gets if its vote waits for a slow follower. Another attempt would
/// wait for that follower too.
const REPLICATION_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Vote {
    Unsent,
    Awaited,
    /// The `Prepare` waits for a conflicting transaction.
    Queued,
    Prepared,
}

#[derive(Debug)]
pub(super) struct Voter {
    pub share: Share,
    pub vote: Vote,
    /// The participant is likely to be slow, so the others are prepared only after its vote.
    pub is_suspect: bool,
    /// The participant has answered this `Prepare` with `Replicating`.
    pub is_replicating: bool,
    /// How long the participant had left earlier `Prepare`s unanswered when they were repeated.
    pub silence_ms: u16,
    /// The size of the results that the participant has announced as oversized, or 0.
    pub announced_bytes: u32,
    /// Where the `Prepare` went, and then where the vote came from.
    pub server: Option<ServerId>,
    /// When the `Prepare` was sent or the participant last answered.
    pub last_contact: Timestamp,
    /// The intent that the vote names.
    pub intent_index: LogIndex,
    /// The newest intent for which an older transaction waits, or 0.
    pub wounded_index: LogIndex,
    /// The newest intent that the home has given up, or 0. No vote up to this index counts.
    pub revoked_index: LogIndex,
    /// The encoded results in the vote.
    pub results: Box<[u8]>,
}

impl Voter {
    #[inline(always)]
    pub fn new(share: Share) -> Self {
        Self {
            share,
            vote: Vote::Unsent,
            is_suspect: false,
            is_replicating: false,
            silence_ms: 0,
            announced_bytes: 0,
            server: None,
            last_contact: Timestamp::default(),
            intent_index: 0,
            wounded_index: 0,
            revoked_index: 0,
            results: Box::default(),
        }
    }

    #[inline]
    pub fn get_address(&self, attempt: AttemptId) -> Address {
        Address { partition: self.share.partition, server: self.server, attempt }
    }

    #[inline]
    pub fn is_awaited(&self) -> bool {
        matches!(self.vote, Vote::Awaited | Vote::Queued)
    }

    /// Returns whether the participant has wounded the intent that the vote names or will name.
    pub fn is_wounded(&self) -> bool {
        self.wounded_index > self.revoked_index
            && (self.is_awaited()
                || self.vote == Vote::Prepared && self.intent_index == self.wounded_index)
    }

    /// Returns whether the participant has not answered in time, or its server no longer leads it.
    /// Has the server of a late one probed. `timeout_count` attempts have ended for this reason.
    pub fn check_timeout(
        &self,
        context: &mut Context,
        timeout_count: u32,
        byte_count: usize,
    ) -> bool {
        let messenger = &mut context.messenger;
        let silence = context.now - self.last_contact;
        if !self.is_awaited() || silence < crate::MIN_CHECKED_AGE {
            return false;
        }
        // A relay may drop the message, so there a slow cluster is no reason to wait longer.
        let route = messenger.view.routing.get_route(self.share.partition);
        let is_relayed = route.is_some_and(|route| route.primary != self.server);
        let timeouts = &context.policies.timeouts;
        let base = if is_relayed || silence < MIN_VOTE_TIMEOUT {
            MIN_VOTE_TIMEOUT
        } else if messenger.check_path(self.share.partition, self.last_contact) {
            timeouts.get_vote_timeout().max(timeouts.get_fallback_interval(Duration::ZERO))
        } else {
            timeouts.get_vote_timeout()
        };
        if let Some(relay) = self.server.filter(|_| is_relayed && silence >= MIN_VOTE_TIMEOUT) {
            messenger.peers.probe_peer(relay, context.now);
        }
        // Waiting for the only prepared participant costs a resend, not the attempt.
        let doubling_count = if self.is_suspect { 0 } else { timeout_count };
        silence
            >= base * (1 << doubling_count)
                + REPLICATION_TIMEOUT * u32::from(self.is_replicating)
                + VOTE_TIMEOUT_PER_BYTE * byte_count as u32
            || messenger.view.locate_primary(self.share.partition, messenger.peers, context.now)
                != self.server
    }
}
