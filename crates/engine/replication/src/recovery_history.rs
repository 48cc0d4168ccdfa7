//! Keeps a copy from being replaced by a lineage whose recovery did not know of it (R22).
//!
//! Before a recovered copy obeys a higher lineage, it sends the id of its last recovery to a replica of
//! that lineage. That replica confirms that the recovery is superseded, or else stops the partition. So
//! it does if the copy was left out, and has committed since the recovery.

use std::time::Duration;

use stampede_base::Turn;
use stampede_mutation::is_mutated;
use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::{Epoch, Lineage, LogIndex, LogPosition, ServerId};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::recovery::{ForcedElection, ForcedQuorum, RecoveryHistory, RecoveryId};
use stampede_protocol::replication::ReplicationMessage;
use stampede_protocol::routing::Route;
use stampede_protocol::time::{CommitTimestamp, Timestamp};
use stampede_state::PartitionState;
use stampede_store::Key;

use crate::coverage_marks::Mark;
use crate::follower::send_rejection;
use crate::local_copy::RECOVERY_GROUP;
use crate::{Context, LocalCopy, Replica};

/// The first byte of the record's value. The planner decodes every metadata value of the system
/// partition, and none of its records starts with this byte.
pub(crate) const RECORD_TAG: u8 = 127;

/// Returns the time that the command of the last forced recovery in `state` has stated.
pub fn get_recovery_time(state: &PartitionState) -> Option<Duration> {
    let key = Key { group: RECOVERY_GROUP, sort_key: &[] };
    let (tag, history): (u8, RecoveryHistory) =
        decode(state.get_store(Space::Metadata).get(key)?.value).ok()?;
    (tag == RECORD_TAG).then_some(history.unix_time)
}

/// A pause of a replica that was long enough for a recovery to leave it out (R19).
#[derive(Clone, Copy)]
pub(crate) struct Pause {
    pub epoch: Epoch,
    /// A message from this time on shows that its primary still runs.
    pub end_time: Timestamp,
    has_later_contact: bool,
    /// When it began, if the replica was the primary. That one may have applied writes in the rest of its turn,
    /// which it could not commit.
    primary_start_timestamp: Option<CommitTimestamp>,
}

impl Pause {
    /// Records a message of the primary. The first ones after the pause prove nothing, because a primary that
    /// was paused too finishes its turn before it resigns.
    pub fn record_primary_contact(&mut self, turn: &Turn) {
        if !self.has_later_contact && self.end_time <= turn.now {
            (self.end_time, self.has_later_contact) =
                (turn.now + turn.settings.failure_timeout, true);
        }
    }
}

impl LocalCopy {
    /// Returns the history up to the end of the log, because a quorum may hold an uncommitted barrier.
    pub(crate) fn read_recovery_history(&self) -> RecoveryHistory {
        let key = Key { group: RECOVERY_GROUP, sort_key: &[] };
        let value = match self.log.find_unapplied_recovery_barrier() {
            Some(mut barrier) => Mutation::read(&mut barrier.data).and_then(|record| record.value),
            None => self.state.get_store(Space::Metadata).get(key).map(|record| record.value),
        };
        let lineage = self.log.get_last_position().epoch.get_lineage();
        // Earlier releases wrote an empty value, and a restored record has the lineage of its source.
        match value.map(decode::<(u8, RecoveryHistory)>) {
            Some(Ok((RECORD_TAG, history))) if history.last_recovery.lineage == lineage => history,
            _ => RecoveryHistory {
                last_recovery: RecoveryId::from_lineage(lineage),
                ..RecoveryHistory::default()
            },
        }
    }

    /// Returns the value of the record that the barrier of `election` writes at `barrier_index`.
    pub(crate) fn encode_recovery_record(
        &self,
        election: &ForcedElection,
        barrier_index: LogIndex,
    ) -> Vec<u8> {
        let (trusted_index, superseded_recoveries) = match &election.quorum {
            ForcedQuorum::TrustedDisks(_) => {
                (barrier_index, self.read_recovery_history().iterate_recoveries().collect())
            }
            ForcedQuorum::NewLineage { superseded_recoveries, .. } => {
                (0, superseded_recoveries.clone())
            }
        };
        let history = RecoveryHistory {
            last_recovery: RecoveryId { lineage: self.get_epoch().get_lineage(), trusted_index },
            unix_time: election.unix_time,
            superseded_recoveries,
        };
        let mut value = Vec::new();
        encode(&mut value, &(RECORD_TAG, history));
        value
    }

    /// Returns whether the log of `lineage` may replace this copy. If that is unconfirmed, asks `server`.
    #[cold]
    pub(crate) fn confirm_lineage(
        &mut self,
        server: ServerId,
        lineage: Lineage,
        context: &mut Context<'_>,
    ) -> bool {
        if lineage <= self.log.get_last_position().epoch.get_lineage()
            || lineage == self.superseding_lineage
            || !self.log.has_copy()
        {
            return true;
        }
        let recovery = self.read_recovery_history().last_recovery;
        self.apply_committed(usize::MAX);
        let log_end = (self.get_left_out_timestamp(lineage))
            .map(|timestamp| (self.log.get_last_position(), timestamp));
        let is_confirmed = recovery.is_initial() && log_end.is_none();
        if !is_confirmed {
            self.observed_recoveries.insert(RecoveryId::from_lineage(lineage));
            let query = ReplicationMessage::QueryRecovery { recovery, lineage, log_end };
            context.send_message(server, self.get_partition(), query);
        }
        is_confirmed
    }

    /// Returns when the pause began in which the replica was the primary, unless its log has a later epoch.
    fn get_primary_pause_timestamp(&self) -> Option<CommitTimestamp> {
        let last_epoch = self.log.get_last_position().epoch;
        self.last_pause.filter(|pause| last_epoch <= pause.epoch)?.primary_start_timestamp
    }

    /// Returns an upper bound of the timestamps that the copy has committed.
    pub(crate) fn get_max_commit_timestamp(&self) -> CommitTimestamp {
        let applied = self.state.get_max_timestamp();
        self.get_primary_pause_timestamp().map_or(applied, |start| start.min(applied))
    }

    /// Returns the highest commit timestamp, if the copy has one and its log is from before `lineage`.
    fn get_left_out_timestamp(&self, lineage: Lineage) -> Option<CommitTimestamp> {
        let is_earlier = self.log.get_last_position().epoch.get_lineage() < lineage;
        Some(self.get_max_commit_timestamp())
            .filter(|&timestamp| is_earlier && timestamp > CommitTimestamp::ZERO)
    }

    /// Returns whether the log still shows that it continues a copy of an earlier lineage that ends at `last`.
    /// That holds for the voters of a recovery, whatever their clocks.
    fn is_continuation_of(&self, last: LogPosition) -> bool {
        let base = self.log.get_base();
        self.log.has_position(last)
            || last < base && last.epoch.get_lineage() == base.epoch.get_lineage()
    }

    /// Logs the loss if an image or a tombstone of `epoch` is about to replace a copy that was left out.
    pub(crate) fn report_left_out_copy(&self, epoch: Epoch) {
        if let Some(timestamp) = self.get_left_out_timestamp(epoch.get_lineage()) {
            tracing::error!(
                partition = %self.get_partition(),
                commit_index = self.log.get_commit_index(),
                last_commit_time_us = timestamp.to_unix_us(),
                "discarding a copy that `recover --accept-data-loss` left out; its commits after the \
                 log index in that command's plan are lost"
            );
        }
    }
}

impl Replica {
    /// Fences the copy if `route` has a higher lineage (R19). If the two configurations share no server,
    /// no replication message does that.
    pub fn observe_route(&mut self, route: &Route, context: &mut Context<'_>) {
        for &server in &route.replicas {
            self.copy.confirm_lineage(server, route.version.epoch.get_lineage(), context);
        }
        self.observe_epoch(route.version.epoch, context);
    }

    /// Gives up the primary role or a candidacy. The pre-votes that follow ask every member for its epoch.
    pub fn resign_after_pause(&mut self, duration: Duration, context: &mut Context<'_>) {
        let (epoch, clock) = (self.get_epoch(), context.turn.estimate_commit_time());
        let start_timestamp = CommitTimestamp(clock.0.saturating_sub(duration.as_nanos() as u64));
        let primary_start_timestamp = (self.consensus.get_primary().map(|_| start_timestamp))
            .or(self.copy.get_primary_pause_timestamp());
        let end_time = context.cluster.voting_resumes_at;
        self.copy.last_pause =
            Some(Pause { epoch, end_time, has_later_contact: false, primary_start_timestamp });
        if self.consensus.get_follower_mut().is_none() {
            self.consensus.restart_campaign(&mut self.copy, context);
        }
    }

    /// Returns whether a message of `server` in `epoch` may change the log. Otherwise it only fences it.
    #[cold]
    pub(crate) fn admit_epoch(
        &mut self,
        server: ServerId,
        epoch: Epoch,
        context: &mut Context<'_>,
    ) -> bool {
        if !self.admit_primary(server, epoch, context) {
            return false;
        }
        let is_confirmed = self.copy.confirm_lineage(server, epoch.get_lineage(), context);
        if !is_confirmed {
            self.observe_epoch(epoch, context);
        }
        is_confirmed
    }

    /// Answers whether `lineage` supersedes `recovery`, the last one in the log of `server`, and that log's
    /// commits up to `log_end`.
    ///
    /// If it does not, each log may hold commits that the other lacks, and the partition stops.
    pub(crate) fn handle_recovery_query(
        &mut self,
        server: ServerId,
        recovery: RecoveryId,
        lineage: Lineage,
        log_end: Option<(LogPosition, CommitTimestamp)>,
        context: &mut Context<'_>,
    ) {
        let (history, partition) = (self.copy.read_recovery_history(), self.get_partition());
        if !self.has_copy() || history.last_recovery.lineage != lineage {
            return;
        }
        let has_later_commits = log_end.is_some_and(|(last, timestamp)| {
            history.is_outlived_by(timestamp) && !self.copy.is_continuation_of(last)
        });
        let can_replace = history.can_replace(recovery)
            || is_mutated("higher-lineage-replaces-any-copy") && recovery.lineage < lineage;
        if can_replace && (!has_later_commits || is_mutated("left-out-commits-are-discarded")) {
            let answer = ReplicationMessage::RecoverySuperseded { recovery, lineage };
            return context.send_message(server, partition, answer);
        }
        self.copy.observed_recoveries.insert(recovery);
        let reason = "the server holds a copy from a conflicting recovery, or one that has committed \
                      since a recovery left it out";
        self.stop_partition(server, reason, context);
    }

    /// Enters a lineage that has no log, and announces it to the members and to `server`. That fences the
    /// groups of both until an operator's recovery chooses one.
    pub(crate) fn stop_partition(
        &mut self,
        server: ServerId,
        reason: &str,
        context: &mut Context<'_>,
    ) {
        if self.copy.has_current_lineage()
            && let Some(fence) = self.get_epoch().get_lineage().to_next(0)
        {
            let partition = self.get_partition();
            tracing::error!(
                %partition,
                %server,
                "stopping the partition: {reason}; see `stampede recover`"
            );
            context.record_mark(Mark::RecoveriesConflicted);
            self.observe_epoch(fence.get_first_epoch(), context);
            for receiver in self.iterate_servers().chain([server]) {
                send_rejection(receiver, 0, &self.copy, context);
            }
        }
    }
}
