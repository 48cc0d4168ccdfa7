//! Keeps a second group of one lineage, which old disks can elect, from replacing a copy's commits (R36).
//!
//! Its epoch may be the higher one, so the order of positions does not show that its log lacks them.

use stampede_protocol::id::{Epoch, LogIndex, LogPosition, ServerId};

use crate::{Context, LocalCopy, Replica};

impl LocalCopy {
    /// Returns whether a log whose committed `position` is not before this copy's lacks one of its commits.
    /// `configuration_index` is at least the index of that log's last configuration.
    ///
    /// Each epoch begins with a configuration, which follows all earlier commits.
    fn has_commit_outside(&self, position: LogPosition, configuration_index: LogIndex) -> bool {
        let Some(&(own_configuration_index, _)) = self.log.get_configurations().first() else {
            return false;
        };
        let committed = self.log.get_commit_position();
        let min_index = if position.epoch > committed.epoch {
            committed.index + 1
        } else {
            own_configuration_index
        };
        // A restored image, and the barrier that supersedes one in an empty partition, are revocable (R19).
        let is_revocable = || {
            committed.index == own_configuration_index
                && (committed.index == self.get_recovery_index() || !self.state.has_user_rows())
        };
        position >= committed
            && position.epoch.get_lineage() == committed.epoch.get_lineage()
            && configuration_index < min_index
            && !is_revocable()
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
        context: &mut Context<'_>,
    ) -> bool {
        let is_rival = self.copy.has_commit_outside(position, configuration_index);
        if is_rival {
            self.stop_rival_groups(server, context);
        }
        !is_rival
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
