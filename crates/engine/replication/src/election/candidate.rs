//! Counting the votes of one election (R3, R6, R19, R36).

use std::time::Duration;

use smallvec::SmallVec;
use stampede_base::Turn;
use stampede_mutation::is_mutated;
use stampede_protocol::id::{Epoch, LogIndex, LogPosition, PartitionId, ServerId};
use stampede_protocol::membership::{Configuration, Member};
use stampede_protocol::recovery::ForcedElection;
use stampede_protocol::replication::{ElectionKind, ReplicationMessage, Vote, VoteRequest};
use stampede_protocol::time::Timestamp;

use crate::{Context, LocalCopy};

/// Why an election is held, which decides who wins it and how the winner's epoch begins.
#[derive(Clone, PartialEq, Eq)]
pub enum Purpose {
    /// A failover, a restart or a handover.
    Succession,
    /// The winner installs the image that it has staged, at this index.
    Restore(LogIndex),
    /// The barrier of the winner has at least this index, and writes these encoded mutations (R62).
    Promotion(LogIndex, Vec<u8>),
    /// An operator has forced the election.
    Recovery(Box<ForcedElection>),
}

/// The state that a replica has only while it is a candidate.
pub struct Candidate {
    pub epoch: Epoch,
    pub kind: ElectionKind,
    pub purpose: Purpose,
    /// Whose votes count.
    pub configuration: Configuration,
    /// The position that the voters compare their logs with.
    pub last: LogPosition,
    /// What the requests say of this worker's speed. Repetitions of a pre-vote keep it: two candidates
    /// that disagree about their order would each vote for the other, or each for itself.
    pub is_slow: bool,
    /// In a handover, the old primary until it has voted. A request for votes could depose it while
    /// it still holds outputs, so the candidate sends none before then.
    pub predecessor: Option<Member>,
    /// The processes that granted their vote, each with whether it is no-state.
    pub grants: SmallVec<[(Member, bool); 4]>,
    /// The servers outside the configuration whose logs do not pass `last` (R36).
    pub witnesses: SmallVec<[ServerId; 4]>,
    /// During a pre-vote, when the wall clock has passed the ceilings of the voters so far (R69).
    pub ceiling_expiry: Timestamp,
    /// During a pre-vote, the election of the current epoch that has timed out. A voter may take any
    /// time to sync its vote, so that election can still be won.
    pub overdue_election: Option<Box<Self>>,
    /// Whether it counts only the overdue votes until its timer expires, in favor of another candidate.
    pub has_yielded: bool,
    /// Whether a grant has come from a process that cannot have missed a recovery in a pause (R19).
    pub has_unpaused_voter: bool,
    /// Whether every other server of the configuration has granted it. Its own grant may be withheld (R19).
    pub has_all_other_grants: bool,
}

impl Candidate {
    /// Creates a candidate for the next epoch, among the configuration of `copy`.
    pub fn new(kind: ElectionKind, copy: &LocalCopy) -> Self {
        Self {
            epoch: copy.get_epoch().to_next(),
            kind,
            purpose: Purpose::Succession,
            configuration: *copy.log.expect_configuration(),
            last: copy.log.get_last_position(),
            is_slow: false,
            predecessor: None,
            grants: SmallVec::new(),
            witnesses: SmallVec::new(),
            ceiling_expiry: Timestamp::default(),
            overdue_election: None,
            has_yielded: false,
            has_unpaused_voter: false,
            has_all_other_grants: false,
        }
    }

    /// The candidate asks itself too, so that its own vote counts only once it is durable.
    pub fn send_vote_requests(&self, partition: PartitionId, context: &mut Context<'_>) {
        // After a long pause it needs both other members, one of which may know of a recovery (R19).
        let is_abstaining = self.kind == ElectionKind::PreVote
            && context.turn.now < context.cluster.voting_resumes_at;
        let skipped_server = is_abstaining.then_some(context.turn.member.server);
        for server in self.configuration.iterate_servers().filter(|&id| Some(id) != skipped_server)
        {
            context.send_message(server, partition, self.create_request());
        }
    }

    /// Sends the pre-vote to each witness that is responsive and has not confirmed the log. Returns whether
    /// there is one.
    ///
    /// The witnesses are the servers of the cached route outside the configuration. They may hold a later
    /// configuration, which two old disks would hide (R36).
    pub fn query_witnesses(&self, partition: PartitionId, context: &mut Context<'_>) -> bool {
        let route = context.cluster.routing.get_route(partition);
        let mut witnesses = route.map(|route| route.replicas.clone()).unwrap_or_default();
        witnesses.retain(|server| {
            !self.configuration.has_server(*server) && !self.witnesses.contains(server)
        });
        context.watch_peers(witnesses.iter().copied());
        witnesses.retain(|server| !context.peers.is_suspected(*server));
        for &server in &witnesses {
            context.send_message(server, partition, self.create_request());
        }
        !witnesses.is_empty() && !is_mutated("restart-election-without-witnesses")
    }

    fn create_request(&self) -> ReplicationMessage {
        let Self { epoch, last, is_slow, .. } = *self;
        ReplicationMessage::RequestVote(VoteRequest {
            epoch,
            last,
            kind: self.kind.clone(),
            is_slow,
        })
    }

    /// Counts `vote`, unless it belongs to another election. Returns whether it belongs to this one.
    pub fn record_vote(&mut self, voter: Member, vote: &Vote) -> bool {
        let is_relevant = vote.requested_epoch == self.epoch
            && vote.is_pre_vote == (self.kind == ElectionKind::PreVote)
            && self.kind.is_addressed_to(voter);
        if !self.configuration.has_server(voter.server) {
            let is_confirmation = is_relevant && vote.is_pre_vote && vote.last <= self.last;
            self.witnesses.extend(is_confirmation.then_some(voter.server));
            return is_confirmation;
        }
        if is_relevant {
            self.grants.retain(|(other, _)| other.server != voter.server);
            // In a handover the voter has compared its log with the old primary's, not with this one.
            if vote.is_granted
                && (vote.last <= self.last || is_mutated("vote-counts-for-shorter-log"))
            {
                self.grants.push((voter, vote.is_no_state));
                self.has_unpaused_voter |= !vote.may_be_left_out;
                self.has_all_other_grants = self.configuration.iterate_servers().all(|server| {
                    server == vote.candidate.server
                        || self.grants.iter().any(|(voter, _)| voter.server == server)
                });
            }
        }
        is_relevant
    }

    /// Postpones a restart election by the delay in `vote` (R69). All candidates learn the same time, so they
    /// continue in the order of the configuration, or their votes would split.
    pub fn record_restart_delay(&mut self, vote: &Vote, turn: &Turn) {
        if vote.restart_delay_ms > 0 {
            let servers = self.configuration.iterate_servers();
            let rank = servers.take_while(|&server| server != turn.member.server).count() as u32;
            let delay = Duration::from_millis(vote.restart_delay_ms.into())
                + turn.settings.campaign_interval * rank;
            self.ceiling_expiry = self.ceiling_expiry.max(turn.now + delay);
        }
    }

    /// Counts `vote` for the overdue election, which a refusal ends. Returns that election if it
    /// has gained the vote.
    pub fn record_overdue_vote(&mut self, voter: Member, vote: &Vote) -> Option<&Self> {
        if !self.overdue_election.as_mut()?.record_vote(voter, vote) {
            return None;
        }
        self.overdue_election.take_if(|_| !vote.is_granted);
        self.overdue_election.as_deref()
    }

    /// Returns whether `voter` has granted this pre-vote, and refuses a repetition because its unasked
    /// vote has taken it to the requested epoch. Adopting that epoch would waste the vote.
    pub fn is_refusal_of_repeat(&self, voter: Member, vote: &Vote) -> bool {
        self.kind == ElectionKind::PreVote
            && vote.epoch == self.epoch
            && self.grants.iter().any(|&(other, _)| other == voter)
    }

    /// Returns the kind of election that the grants of a pre-vote would win, if any.
    pub fn find_winnable_kind(&self) -> Option<ElectionKind> {
        // If only paused members answer, an operator may have recovered the partition from a silent one.
        if self.has_member_quorum()
            && (self.has_unpaused_voter
                || self.has_all_other_grants
                || is_mutated("paused-members-elect-alone"))
        {
            return Some(ElectionKind::Ordinary);
        }
        let voters = self.grants.iter().map(|(voter, _)| *voter);
        self.has_all_servers().then(|| ElectionKind::Restart(voters.collect()))
    }

    /// Returns the configuration of the barrier, if `candidate` has won.
    pub fn find_result(&self, candidate: Member) -> Option<Configuration> {
        let is_won = match (&self.kind, &self.purpose) {
            (ElectionKind::PreVote, _) => false,
            (_, Purpose::Restore(_)) if is_mutated("restore-without-vote") => true,
            (ElectionKind::Ordinary, _) => {
                return self.has_member_quorum().then_some(self.configuration);
            }
            (ElectionKind::Restart(_), Purpose::Recovery(_)) => {
                self.has_disk_quorum() || is_mutated("recovery-without-vote")
            }
            (ElectionKind::Restart(_), _) => self.has_all_servers(),
        };
        is_won.then(|| self.rename_members(candidate))
    }

    /// Returns whether a quorum of the processes that the configuration names granted (R3).
    fn has_member_quorum(&self) -> bool {
        self.configuration.has_quorum(|member| {
            self.grants.iter().any(|(voter, _)| {
                *voter == member
                    || is_mutated("vote-without-incarnation") && voter.server == member.server
            })
        })
    }

    /// Returns whether every server granted, all with state (R6). Two of them then hold each commit
    /// and each later configuration, so one old disk hides neither.
    fn has_all_servers(&self) -> bool {
        self.configuration.iterate_servers().all(|server| self.has_grant_with_state(server))
            || is_mutated("restart-election-by-majority") && self.has_disk_quorum()
            || is_mutated("restart-election-with-no-state-voter")
                && self.configuration.iterate_servers().count() == self.grants.len()
    }

    /// Returns whether a quorum of the servers granted, all with state (R19).
    fn has_disk_quorum(&self) -> bool {
        let configuration = if is_mutated("recovery-with-one-half") {
            Configuration::new(self.configuration.voters)
        } else {
            self.configuration
        };
        configuration.has_quorum(|member| {
            self.has_grant_with_state(member.server)
                || is_mutated("recovery-with-no-state-voter")
                    && self.grants.iter().any(|(voter, _)| voter.server == member.server)
        })
    }

    fn has_grant_with_state(&self, server: ServerId) -> bool {
        self.grants.iter().any(|&(voter, is_no_state)| voter.server == server && !is_no_state)
    }

    /// Returns the configuration with the current process of each server that has state. The winner
    /// counts as having state, because its log is as complete as that of every voter.
    fn rename_members(&self, winner: Member) -> Configuration {
        let rename = |member: Member| {
            let mut grants = self.grants.iter();
            let grant = grants.find(|&&(voter, is_no_state)| {
                voter.server == member.server && (!is_no_state || voter == winner)
            });
            grant.map_or(member, |(voter, _)| *voter)
        };
        Configuration {
            voters: self.configuration.voters.map(rename),
            next_voters: self.configuration.next_voters.map(|voters| voters.map(rename)),
        }
    }
}
