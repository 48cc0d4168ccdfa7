//! Keeps a copy from being replaced by a lineage whose recovery did not know of it (R22).
//!
//! Before a recovered copy obeys a higher lineage, it sends the id of its last recovery to a replica of
//! that lineage. That replica confirms that the recovery is superseded, or else stops the partition.

use std::time::Duration;

use stampede_protocol::frame::{decode, encode};
use stampede_protocol::id::{Epoch, Lineage, LogIndex, ServerId};
use stampede_protocol::mutation::{Mutation, Space};
use stampede_protocol::recovery::{ForcedElection, ForcedQuorum, RecoveryHistory, RecoveryId};
use stampede_protocol::replication::ReplicationMessage;
use stampede_protocol::routing::Route;
use stampede_state::PartitionState;
use stampede_store::Key;

use crate::coverage_marks::Mark;
use crate::follower::send_rejection;
use crate::local_copy::RECOVERY_GROUP;
use crate::{Context, LocalCopy, Replica};

/// The first byte of the record's value. The planner decodes every metadata value of the system
/// partition, and none of its records starts with this byte.
const RECORD_TAG: u8 = 127;

/// Returns the time that the command of the last forced recovery in `state` has stated.
pub fn get_recovery_time(state: &PartitionState) -> Option<Duration> {
    let key = Key { group: RECOVERY_GROUP, sort_key: &[] };
    let (tag, history): (u8, RecoveryHistory) =
        decode(state.get_store(Space::Metadata).get(key)?.value).ok()?;
    (tag == RECORD_TAG).then_some(history.unix_time)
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
        &self,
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
        if !recovery.is_initial() {
            let query = ReplicationMessage::QueryRecovery { recovery, lineage };
            context.send_message(server, self.get_partition(), query);
        }
        recovery.is_initial()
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
    pub fn resign_after_pause(&mut self, context: &mut Context<'_>) {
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
        let is_confirmed = self.copy.confirm_lineage(server, epoch.get_lineage(), context);
        if !is_confirmed {
            self.observe_epoch(epoch, context);
        }
        is_confirmed
    }

    /// Answers whether `lineage` supersedes `recovery`, the last one in the log of `server`.
    ///
    /// If it does not, each log may hold commits that the other lacks. The replica then enters a lineage
    /// that has no log, which fences both until an operator's recovery chooses one.
    pub(crate) fn handle_recovery_query(
        &mut self,
        server: ServerId,
        recovery: RecoveryId,
        lineage: Lineage,
        context: &mut Context<'_>,
    ) {
        let (history, partition) = (self.copy.read_recovery_history(), self.get_partition());
        if !self.has_copy() || history.last_recovery.lineage != lineage {
            return;
        }
        if history.can_replace(recovery) {
            let answer = ReplicationMessage::RecoverySuperseded { recovery, lineage };
            return context.send_message(server, partition, answer);
        }
        if self.copy.has_current_lineage()
            && let Some(fence) = lineage.to_next(0)
        {
            tracing::error!(
                %partition,
                %server,
                "stopping the partition: the server holds a copy from a conflicting recovery; see \
                 `stampede recover`"
            );
            context.record_mark(Mark::RecoveriesConflicted);
            self.observe_epoch(fence.get_first_epoch(), context);
            for receiver in self.iterate_servers().chain([server]) {
                send_rejection(receiver, 0, &self.copy, context);
            }
        }
    }
}
