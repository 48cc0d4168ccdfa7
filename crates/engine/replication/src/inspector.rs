//! What a replica tells the planner, clients and operators about itself.

use std::time::Duration;

use stampede_mutation::is_mutated;
use stampede_protocol::id::ServerId;
use stampede_protocol::membership::Member;
use stampede_protocol::mutation::Space;
use stampede_protocol::recovery::ReplicaStatus;
use stampede_protocol::routing::Route;

use crate::primary::Primary;
use crate::restart_history::read_restart_history;
use crate::restore::{get_restore_stream_id, get_version_clock_offset};
use crate::{PrimaryReport, Replica, View};

/// The entries of an older round are probably committed.
const MAX_UNCOMMITTED_AGE: Duration = Duration::from_millis(20);

/// The queries about a replica whose answers depend on the time and on which peers are responsive.
#[derive(Clone, Copy)]
pub struct ReplicaInspector<'a> {
    replica: &'a Replica,
    view: View<'a>,
}

impl<'a> ReplicaInspector<'a> {
    /// Creates the inspector of `replica`, whose worker `view` describes.
    #[inline]
    pub fn new(replica: &'a Replica, view: View<'a>) -> Self {
        Self { replica, view }
    }

    /// Returns the primary that the replica is or follows, unless that primary is unresponsive.
    pub fn get_live_primary(self) -> Option<Member> {
        self.replica.consensus.get_live_primary(self.view)
    }

    /// Returns whether this replica, or a member that answers it, knows a responsive primary.
    pub fn has_available_primary(self) -> bool {
        self.get_live_primary().is_some() || self.replica.consensus.timer.is_primary_reported()
    }

    /// Returns whether the replica is a member that follows a live primary, and lacks no commit that it knows of.
    /// A follower learns of a commit with the next round, which an idle primary is slow to send.
    pub fn is_recent_follower(self) -> bool {
        let (log, turn) = (&self.replica.copy.log, self.view.turn);
        let silence = turn.now - self.replica.consensus.timer.last_primary_contact;
        self.get_live_primary().is_some()
            && self
                .replica
                .get_configuration()
                .is_some_and(|known| known.voters.contains(&turn.member))
            && log.get_applied_index() == log.get_commit_index()
            && (log.get_commit_index() == log.get_last_index() || silence < MAX_UNCOMMITTED_AGE)
    }

    /// Returns whether the state reflects a committed configuration that names this process (R5), and no
    /// recovery or comparison has refuted it since. Any other copy may be from an arbitrarily old disk.
    pub fn has_caught_up(self) -> bool {
        let copy = &self.replica.copy;
        let is_joined = copy.log.get_configurations().first().is_some_and(|(index, committed)| {
            *index <= copy.log.get_applied_index() && committed.has_member(self.view.turn.member)
        });
        is_joined && copy.has_current_lineage() && !copy.comparator.is_diverged()
            || is_mutated("old-disk-answers-stale-reads")
    }

    /// Returns the follower's estimate of the clock against which rows expire.
    pub fn estimate_clock_ms(self) -> Option<u64> {
        let estimates = self
            .replica
            .copy
            .clock
            .estimates
            .iterate_estimates(self.view.turn.lifetime_clock.get_time());
        estimates.map(|reading| reading.clock_ms).max()
    }

    /// Returns where the replica believes the partition to be.
    pub fn get_route(self) -> Route {
        let primary = self.get_live_primary().map(|primary| primary.server);
        self.replica.copy.create_route(primary, self.view)
    }

    /// Returns where to send a client whose request this replica has given up.
    pub fn get_redirect_route(self) -> Route {
        match self.get_primary().and_then(Primary::get_handover) {
            Some(handover) => Route::from_successor(handover.successor.server),
            None => self.get_route(),
        }
    }

    /// Returns the successor that this replica has announced as the primary, until that one appends. It keeps the
    /// requests that reach it during its election, so they need not wait here for the result.
    pub fn get_successor(self) -> Option<ServerId> {
        let Some(primary) = self.get_primary() else {
            let copy = &self.replica.copy;
            let has_handed_over = copy.handover_epoch == Some(copy.get_epoch());
            return self.get_elected_candidate().filter(|_| has_handed_over);
        };
        let handover = primary.get_handover()?;
        handover.is_announced().then_some(handover.successor.server)
    }

    /// Returns the responsive candidate that the replica has voted for, until that one appends.
    pub fn get_elected_candidate(self) -> Option<ServerId> {
        let Replica { consensus, copy } = self.replica;
        let candidate = copy.hard_state.vote?;
        let is_awaited = consensus.get_followed_primary().is_none()
            && copy.log.has_copy()
            && copy.log.get_last_position().epoch < copy.get_epoch()
            && candidate.server != self.view.turn.member.server;
        (is_awaited && self.view.peers.is_live(candidate)).then_some(candidate.server)
    }

    /// Returns the state of the partition, or `None` if the replica is not the primary.
    pub fn get_report(self) -> Option<PrimaryReport> {
        Some(PrimaryReport::new(self.get_primary()?, &self.replica.copy, self.view))
    }

    /// Returns the state of this replica, whatever its role.
    pub fn get_status(self) -> ReplicaStatus {
        let copy = &self.replica.copy;
        let turn = self.view.turn;
        let clock_reading = turn.agreed_clock.create_reading(turn.now, &turn.settings);
        ReplicaStatus {
            member: self.view.turn.member,
            epoch: copy.get_epoch(),
            primary: self.get_live_primary().map(|primary| primary.server),
            configuration: copy.log.get_configuration().copied(),
            is_no_state: copy.hard_state.is_no_state,
            last: copy.log.get_last_position(),
            committed: copy.log.get_commit_position(),
            intent_count: copy.state.count_records(Space::Intents) as u64,
            row_count: if copy.state.has_user_rows() {
                copy.state.count_records(Space::Rows) as u64
            } else {
                0
            },
            byte_count: copy.state.get_byte_count(),
            restore_stream_id: get_restore_stream_id(&copy.state),
            version_clock_offset: get_version_clock_offset(&copy.state),
            max_timestamp: copy.get_max_commit_timestamp(),
            may_be_left_out: self.replica.consensus.timer.may_be_left_out(copy),
            recovery_history: copy.read_recovery_history(),
            observed_recoveries: copy.observed_recoveries.clone(),
            restart_history: Box::new(read_restart_history(&copy.state, self.view)),
            unix_time: Some(Duration::from_micros(clock_reading.host_us as u64)),
        }
    }

    /// Returns whether a handover, or an election that is recent or imminent, is about to name the
    /// server that takes the requests.
    pub fn is_primary_changing(self) -> bool {
        if let Some(primary) = self.get_primary() {
            return !primary.is_serving() && self.get_successor().is_none();
        }
        let View { turn, peers, .. } = self.view;
        let is_recent = turn.now - self.replica.consensus.timer.last_primary_contact
            < turn.settings.primary_timeout + turn.settings.park_timeout;
        let is_failing =
            |primary: Member| peers.is_nearly_suspected(primary.server, turn.now, &turn.settings);
        let is_reachable = |member: Member| !peers.is_unreachable(member.server);
        is_recent
            && self.get_live_primary().is_none_or(is_failing)
            && self.replica.get_configuration().is_some_and(|known| known.has_quorum(is_reachable))
    }

    /// Returns whether the replica has campaigned for longer than an election takes. The other
    /// members may then follow a primary that it cannot reach.
    pub fn is_campaign_failing(self) -> bool {
        self.replica.consensus.timer.is_campaign_failing(&self.replica.copy.log)
    }

    /// Returns whether the partition still counts on this server but this process has not joined.
    pub fn is_rejoining(self) -> bool {
        let copy = &self.replica.copy;
        let member = self.view.turn.member;
        let is_listed = self.get_route().replicas.contains(&member.server);
        let committed = copy.log.get_configurations().first();
        let is_joined = committed.is_some_and(|(_, known)| known.voters.contains(&member));
        is_listed && !is_joined && (copy.log.has_copy() || copy.hard_state.is_no_state)
    }

    /// Returns whether this server can stop without interrupting the partition, or waiting is
    /// useless because the whole cluster is being stopped.
    pub fn can_stop_safely(self) -> bool {
        let Self { replica, view: View { turn, peers, .. } } = self;
        let Some(configuration) = replica.get_configuration() else { return true };
        let others = configuration.iterate_members().filter(|&member| member != turn.member);
        // A server that has exited can rejoin only while the two others run.
        let has_live_member = others.clone().any(|member| peers.is_live(member));
        let is_stopping = |member: Member| {
            peers.is_stopping(member.server) && (peers.is_live(member) || !has_live_member)
        };
        if others.clone().any(is_stopping) {
            return true;
        }
        let is_covered = replica.copy.log.get_settled_configuration().is_some()
            && self.get_live_primary().is_some()
            && replica.consensus.is_stop_safe()
            && others.clone().all(|member| peers.is_live(member));
        !replica.is_primary() && (is_covered || !configuration.has_member(turn.member))
    }

    fn get_primary(self) -> Option<&'a Primary> {
        self.replica.consensus.get_primary()
    }
}
