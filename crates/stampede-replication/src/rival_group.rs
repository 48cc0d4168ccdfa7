//! Keeps a second group of one lineage, which old disks can elect, from replacing a copy's commits (R36).
//!
//! Its epoch may be the higher one, so the order of positions does not show that its log lacks them.

use stampede_protocol::id::{Epoch, LogIndex, LogPosition, ServerId};
use stampede_protocol::mutation::VersionedMutation;
use stampede_protocol::recovery::{RestartDivergence, RestartHistory};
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
        position >= committed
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
        let max_index = copy.log.get_stable_index().min(position.index);
        match read_restart_history(&copy.state, context.get_view())
            .find_divergence(history, max_index)
        {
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
