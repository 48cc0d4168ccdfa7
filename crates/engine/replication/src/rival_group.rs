//! Keeps a second group of one lineage, which old disks can elect, from replacing a copy's commits (R36).
//!
//! Its epoch may be the higher one, so the order of positions does not show that its log lacks them.

use stampede_protocol::id::{Epoch, LogIndex, LogPosition, ServerId};
use stampede_protocol::membership::Member;
use stampede_protocol::mutation::VersionedMutation;
use stampede_protocol::recovery::{RestartDivergence, RestartHistory};
use stampede_protocol::replication::ReplicationMessage;
use stampede_state::{LogRecord, write_image_changes};

use crate::restart_history::read_restart_history;
use crate::{Context, LocalCopy, Replica};

impl LocalCopy {
    /// Returns whether a log whose committed `position` is not before this copy's must hold all of its commits.
    fn must_be_prefix_of(&self, position: LogPosition) -> bool {
        let Some(&(own_configuration_index, _)) = self.log.get_configurations().first() else {
            return false;
        };
        let committed = self.log.get_commit_position();
        // A restored image, and the barrier that supersedes one in an empty partition, are revocable (R19).
        let is_revocable = || {
            committed.index == own_configuration_index
                && (committed.index == self.get_recovery_index() || !self.state.has_user_rows())
        };
        // A fenced copy fetches only for the primary of a recovery, whose image may end before its barrier.
        self.has_current_lineage()
            && position >= committed
            && position.epoch.get_lineage() == committed.epoch.get_lineage()
            && !is_revocable()
    }

    /// Returns whether such a log lacks one of this copy's commits. `configuration_index` is at least the index
    /// of that log's last configuration.
    ///
    /// Each epoch begins with a configuration, which follows all earlier commits.
    fn has_commit_outside(&self, position: LogPosition, configuration_index: LogIndex) -> bool {
        let committed = self.log.get_commit_position();
        let min_index = if position.epoch > committed.epoch {
            committed.index + 1
        } else {
            self.log.get_configurations()[0].0
        };
        configuration_index < min_index
    }

    /// Returns the first difference between the copy's restart elections and a `history` up to `position`.
    fn find_restart_divergence(
        &self,
        position: LogPosition,
        history: &RestartHistory,
        context: &Context<'_>,
    ) -> Option<RestartDivergence> {
        let max_index = self.log.get_stable_index().min(position.index);
        read_restart_history(&self.state, context.get_view()).find_divergence(history, max_index)
    }

    /// Returns whether an entry that the state does not reflect has a timestamp, as every transaction does.
    fn has_unapplied_timestamp(&self) -> bool {
        let (mut index, mut records) = (self.log.get_applied_index(), Vec::new());
        while index < self.log.get_last_index() {
            let run = self.log.get_run(index, self.log.get_last_index());
            run.iterate_data()
                .for_each(|(index, data)| write_image_changes(index, data, &mut records));
            index = run.last_index;
        }
        VersionedMutation::iterate(&records).map_while(Result::ok).any(|record| {
            matches!(LogRecord::from_image(record.mutation), Some(LogRecord::Timestamp(_)))
        })
    }
}

impl Replica {
    /// Returns whether the log of `server`, which is committed up to `position`, may replace this copy. Otherwise
    /// it stops the partition.
    #[cold]
    pub(crate) fn admit_log(
        &mut self,
        server: ServerId,
        position: LogPosition,
        configuration_index: LogIndex,
        restart_history: &RestartHistory,
        context: &mut Context<'_>,
    ) -> bool {
        if !self.copy.must_be_prefix_of(position) {
            return true;
        }
        let is_rival = self.copy.has_commit_outside(position, configuration_index)
            || !self.admit_restart_history(position, restart_history, context);
        if is_rival {
            self.stop_rival_groups(server, context);
        }
        !is_rival
    }

    /// Returns whether a log with `history` up to `position` holds every transaction that this copy has committed.
    fn admit_restart_history(
        &self,
        position: LogPosition,
        history: &RestartHistory,
        context: &Context<'_>,
    ) -> bool {
        let copy = &self.copy;
        match copy.find_restart_divergence(position, history, context) {
            None => true,
            // Unapplied entries may hold commits that the copy's primary has acknowledged.
            Some(RestartDivergence::Own(election))
                if copy.state.get_max_timestamp() <= election.max_timestamp
                    && !copy.has_unapplied_timestamp() =>
            {
                tracing::error!(
                    partition = %copy.get_partition(),
                    restart_index = election.index,
                    "discarding the copy of a second group that has started from old disks; it has \
                     committed no transaction, but changes of the cluster's settings in that group are lost"
                );
                true
            }
            Some(_) => false,
        }
    }

    /// Returns whether the entries of `primary` may continue the log. If that is unconfirmed, asks it for its
    /// restart elections: two groups can have different entries at one position.
    #[cold]
    pub(crate) fn admit_entries(
        &mut self,
        primary: Member,
        epoch: Epoch,
        context: &mut Context<'_>,
    ) -> bool {
        let copy = &self.copy;
        let positions = [copy.log.get_last_position(), copy.log.get_commit_position()];
        let Some(configuration) = copy.log.get_configuration() else { return true };
        // A process changes its group only by a restart, so an ordinary failover needs no query.
        let is_same_group = configuration.has_member(primary)
            && configuration.has_member(context.turn.member)
            && positions[0].epoch.get_lineage() == epoch.get_lineage();
        let is_admitted =
            is_same_group || epoch < copy.get_epoch() || epoch == copy.restart_comparison_epoch;
        if !is_admitted {
            self.observe_epoch(epoch, context);
            let query = ReplicationMessage::QueryRestartHistory { positions };
            context.send_message(primary.server, self.get_partition(), query);
        }
        is_admitted
    }

    /// Answers a [`ReplicationMessage::QueryRestartHistory`] of `server`, if this replica is the primary.
    pub(crate) fn send_restart_history(
        &self,
        server: ServerId,
        positions: [LogPosition; 2],
        context: &mut Context<'_>,
    ) {
        if self.is_primary() {
            let LocalCopy { log, state, .. } = &self.copy;
            let answer = ReplicationMessage::RestartHistory {
                position: LogPosition { epoch: self.get_epoch(), index: log.get_applied_index() },
                history: read_restart_history(state, context.get_view()),
                has_common_position: positions.into_iter().any(|own| log.has_position(own)),
            };
            context.send_message(server, self.get_partition(), answer);
        }
    }

    /// Compares the copy with the `history` of the primary on `server`, whose log holds every commit of its group.
    pub(crate) fn handle_restart_history(
        &mut self,
        server: ServerId,
        position: LogPosition,
        history: &RestartHistory,
        has_common_position: bool,
        context: &mut Context<'_>,
    ) {
        if position.epoch != self.get_epoch()
            || position.epoch == self.copy.restart_comparison_epoch
            || self.is_primary()
            || !self.has_copy()
        {
            return;
        }
        self.copy.apply_committed(usize::MAX);
        // The primary of a recovery may replace a fenced copy (R22).
        if self.copy.has_current_lineage()
            && !self.admit_restart_history(position, history, context)
        {
            return self.stop_rival_groups(server, context);
        }
        let copy = &mut self.copy;
        copy.restart_comparison_epoch = position.epoch;
        if has_common_position && copy.find_restart_divergence(position, history, context).is_some()
        {
            // The primary sends an image to a tombstone, which still votes by the whole log (R4).
            copy.report_left_out_copy(position.epoch);
            copy.cancel_fetch(context);
            self.consensus.step_down(copy, context);
            copy.write_tombstone(copy.log.get_last_position(), context);
        }
    }

    /// Returns whether `server` can be the primary of `epoch`. If another server is, it stops the partition.
    pub(crate) fn admit_primary(
        &mut self,
        server: ServerId,
        epoch: Epoch,
        context: &mut Context<'_>,
    ) -> bool {
        let own_role = self.is_primary().then_some(context.turn.member);
        let primary = own_role.or(self.consensus.get_followed_primary());
        let is_rival =
            epoch == self.get_epoch() && primary.is_some_and(|primary| primary.server != server);
        if is_rival {
            self.stop_rival_groups(server, context);
        }
        !is_rival
    }

    fn stop_rival_groups(&mut self, server: ServerId, context: &mut Context<'_>) {
        let reason = "the server belongs to a second group with other commits; one of the two has \
                      started from old disks";
        self.stop_partition(server, reason, context);
    }
}
