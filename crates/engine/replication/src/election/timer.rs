//! When a replica that is not the primary campaigns, or asks whether it is still a member.

use std::time::Duration;

use stampede_base::Turn;
use stampede_mutation::is_mutated;
use stampede_protocol::replication::ReplicationMessage;
use stampede_protocol::time::Timestamp;

use super::order::compute_rank;
use crate::log::ReplicatedLog;
use crate::recovery_history::Pause;
use crate::{Context, LocalCopy, View};

/// Slow timers expire on multiples of this period, so that they share wake-ups.
pub const TIMER_PERIOD: Duration = Duration::from_millis(25);
/// The number of campaigns after which the interval between them doubles.
const CAMPAIGNS_PER_DOUBLING: u16 = 4;
/// The number of times that the interval doubles.
const MAX_DOUBLING_COUNT: u16 = 5;
/// The number of campaigns that may pass before a slow voter's answer arrives: about 300 ms.
const SLOW_CAMPAIGN_COUNT: u16 = 10;
/// How many campaign intervals a candidate waits for real votes, or a voter for that candidate.
const VOTE_TIMEOUT_FACTOR: u32 = 8;
/// The number of times that the vote timeout doubles.
const MAX_VOTE_DOUBLING_COUNT: u8 = 5;
/// The number of failed campaigns after which a replica suspects that it was removed.
const CAMPAIGNS_BEFORE_QUERY: u16 = 8;

/// The timer of a follower or a candidate.
pub struct ElectionTimer {
    pub deadline: Timestamp,
    /// When the replica last was a primary or heard from one.
    pub last_primary_contact: Timestamp,
    /// The number of campaigns since the replica last had a primary.
    campaign_count: u16,
    /// The number of consecutive epochs in which the replica has seen no commit.
    failed_epoch_count: u8,
    /// The number of votes that were refused in those campaigns.
    refusal_count: u8,
    /// Bit `n` is set if a voter had a primary `n` campaigns ago.
    primary_reports: u8,
    /// Whether the replica's vote in the current epoch waits for the disk. The replica then joins no
    /// other election, whose vote would wait as long and would void this one.
    pub is_vote_unsynced: bool,
    /// Whether the prompt members were a quorum at the last change of a peer or of the primary. Otherwise
    /// a lagging primary is better than none (R51).
    pub can_replace_lagging_primary: bool,
}

impl ElectionTimer {
    /// Creates the timer of a replica of a starting server. A tombstone needs none.
    pub fn new(copy: &LocalCopy, view: View<'_>) -> Self {
        let Turn { now, ref settings, .. } = *view.turn;
        let deadline = if copy.log.has_copy() {
            now + settings.retransmit_interval
                + settings.campaign_interval * compute_rank(&copy.log, view)
        } else if copy.is_unloaded() {
            now + settings.retransmit_interval
        } else {
            Timestamp::NEVER
        };
        Self {
            deadline,
            last_primary_contact: now,
            campaign_count: 0,
            failed_epoch_count: 0,
            refusal_count: 0,
            primary_reports: 0,
            is_vote_unsynced: false,
            can_replace_lagging_primary: false,
        }
    }

    /// Returns whether the replica has had no primary since a pause in which a recovery may have left it out.
    pub fn may_be_left_out(&self, copy: &LocalCopy) -> bool {
        copy.last_pause.is_some_and(|Pause { epoch, end_time, .. }| {
            copy.log.get_last_position().epoch <= epoch && self.last_primary_contact < end_time
        })
    }

    pub fn has_campaigned(&self) -> bool {
        self.campaign_count > 0
    }

    /// Records that the partition has a primary.
    pub fn end_campaigns(&mut self) {
        (self.campaign_count, self.refusal_count, self.primary_reports) = (0, 0, 0);
    }

    /// Records that the current epoch of `copy` ends.
    pub fn record_epoch_end(&mut self, copy: &LocalCopy) {
        let has_commit = copy.log.get_commit_position().epoch == copy.get_epoch();
        self.failed_epoch_count =
            if has_commit { 0 } else { self.failed_epoch_count.saturating_add(1) };
    }

    /// Records the refusal of a voter, and whether it `has_primary`.
    pub fn record_refusal(&mut self, has_primary: bool) {
        self.refusal_count = self.refusal_count.saturating_add(1);
        self.primary_reports |= u8::from(has_primary);
    }

    /// Returns whether a voter had a primary in this campaign or the previous one.
    pub fn is_primary_reported(&self) -> bool {
        self.primary_reports & 0b11 != 0
    }

    /// Expires when the primary counts as lost if it sends nothing more.
    pub fn wait_for_primary(&mut self, turn: &Turn) {
        self.deadline =
            (self.last_primary_contact + turn.settings.primary_timeout).round_up(TIMER_PERIOD);
    }

    /// Expires after the campaigns of the live members that precede this one, or earlier.
    pub fn schedule_campaign(&mut self, log: &ReplicatedLog, view: View<'_>) {
        let start = view.turn.now + view.turn.settings.campaign_interval * compute_rank(log, view);
        self.deadline = self.deadline.min(start);
    }

    /// Counts a campaign, and expires when the next is due.
    pub fn record_campaign(&mut self, turn: &mut Turn) {
        // The count keeps changing, because it selects the receiver of a membership query.
        self.campaign_count = self.campaign_count.checked_add(1).unwrap_or(u16::MAX / 2);
        self.primary_reports <<= 1;
        self.deadline = turn.now + self.draw_campaign_interval(turn);
    }

    /// Gives a candidate time to collect its votes. A timeout below the round trip to a slow voter
    /// would discard each of its votes, and its voter would depose each winner. The measured round trip
    /// may be too short, so the timeout doubles with each failed epoch after the first.
    pub fn wait_for_votes(&mut self, log: &ReplicatedLog, context: &mut Context<'_>) {
        let Context { turn, peers, .. } = context;
        let responsive = log.iterate_servers().filter(|&server| !peers.is_unreachable(server));
        let round_trip = responsive.map(|server| peers.estimate_round_trip(server)).max();
        let timeout =
            turn.settings.campaign_interval * VOTE_TIMEOUT_FACTOR + round_trip.unwrap_or_default();
        let doubling_count = self.failed_epoch_count.saturating_sub(1).min(MAX_VOTE_DOUBLING_COUNT);
        let timeout = match is_mutated("vote-timeout-is-fixed") {
            false => timeout * (1 << doubling_count),
            true => turn.settings.failure_timeout,
        };
        self.deadline = turn.now + turn.add_jitter(timeout);
    }

    /// Gives the election of a new epoch time to finish.
    pub fn defer_campaign(&mut self, log: &ReplicatedLog, context: &mut Context<'_>) {
        self.wait_for_votes(log, context);
        self.deadline = self.deadline + self.draw_campaign_interval(context.turn);
    }

    /// Returns whether the voters keep refusing, or even a slow one would have answered.
    pub fn is_campaign_failing(&self, log: &ReplicatedLog) -> bool {
        log.has_copy()
            && (u16::from(self.refusal_count) >= CAMPAIGNS_PER_DOUBLING
                || self.campaign_count >= SLOW_CAMPAIGN_COUNT)
    }

    /// Asks the primary whether this server is still a member, once several campaigns have failed.
    pub fn query_membership(&self, copy: &LocalCopy, context: &mut Context<'_>) {
        if self.campaign_count < CAMPAIGNS_BEFORE_QUERY {
            return;
        }
        let partition = copy.get_partition();
        let now = context.turn.now;
        let route = context.cluster.routing.get_route(partition).cloned().unwrap_or_default();
        let other = route.replicas.get(self.campaign_count as usize % route.replicas.len().max(1));
        let primary = context.cluster.locate_primary(partition, context.peers, now);
        for server in primary.into_iter().chain(other.copied()) {
            context.send_message(server, partition, ReplicationMessage::QueryMembership);
        }
    }

    fn draw_campaign_interval(&self, turn: &mut Turn) -> Duration {
        let doubling_count = (self.campaign_count / CAMPAIGNS_PER_DOUBLING).min(MAX_DOUBLING_COUNT);
        turn.add_jitter(turn.settings.campaign_interval * (1 << doubling_count))
    }
}
