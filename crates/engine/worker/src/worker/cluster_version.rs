//! Spreads the active cluster version ahead of everything that is written in it (R37).

use stampede_mutation::is_mutated;
use stampede_protocol::cluster_version::{ClusterVersion, ServerVersions, UnsupportedVersion};
use stampede_protocol::control::AgentMessage;
use stampede_protocol::frame::FrameBody;
use stampede_protocol::id::PartitionId;
use stampede_protocol::peer::PeerMessage;

use super::agent::AgentEvent;
use super::{LocalEvent, Worker};
use crate::Environment;

impl Environment {
    /// Returns the cluster versions of this worker.
    pub fn get_versions(&self) -> ServerVersions {
        let supported = self.turn.settings.supported_versions;
        ServerVersions { supported, active: self.view.cluster_version }
    }

    /// Returns the active version, or the last one of this release while that stops as obsolete.
    #[inline]
    pub(crate) fn get_written_version(&self) -> ClusterVersion {
        self.view.cluster_version.min(self.turn.settings.supported_versions.max)
    }

    /// Returns whether the cluster has activated a version that this release cannot read.
    #[inline]
    pub(crate) fn is_release_obsolete(&self) -> bool {
        self.view.cluster_version > self.turn.settings.supported_versions.max
    }

    /// Activates `version`, which the system partition has committed, unless a later one is active.
    pub(crate) fn raise_cluster_version(&mut self, version: ClusterVersion) {
        if version <= self.view.cluster_version {
            return;
        }
        if self.turn.worker_index == 0 {
            tracing::info!(%version, "cluster version activated");
        }
        self.view.cluster_version = version;
        self.turn.timestamp_source = stampede_base::TimestampSource::from_version(version);
        // Each worker repeats the event, because only the batches of one sender arrive in order.
        if !is_mutated("version-not-sent-to-workers") {
            self.events.broadcast_event(|| LocalEvent::Agent(AgentEvent::ClusterVersion(version)));
        }
        self.version_frame.clear();
        PeerMessage::Agent(AgentMessage::ClusterVersion(version))
            .write_frame(&mut self.version_frame, PartitionId::NONE);
    }
}

impl Worker {
    /// Fails once the worker ignores its peers, because it does not support the cluster version. The
    /// driver must then stop the server gracefully.
    pub fn check_cluster_version(&self) -> Result<(), UnsupportedVersion> {
        let ServerVersions { supported, active } = self.environment.get_versions();
        supported.check_version(active)
    }
}
