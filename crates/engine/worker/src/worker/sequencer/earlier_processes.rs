//! Ignores the processes that have died before they confirmed cluster version 3 (R81).
//!
//! Such a process has reported no clock, so a late frame of it could hold a timestamp that no fetch covers. Every
//! other process names version 3 or a later one ahead of its frames (R37).

use std::collections::BTreeSet;

use stampede_base::TimestampSource;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::control::AgentMessage;
use stampede_protocol::frame::Frame;
use stampede_protocol::membership::Member;
use stampede_protocol::peer::PeerMessage;

use crate::Environment;

#[derive(Default)]
pub(crate) struct EarlierProcesses {
    /// The peers whose handshake has named a version below 3, and that have named no other since.
    unconfirmed: BTreeSet<Member>,
    /// Whether the worker has reported its highest timestamp.
    pub has_reported: bool,
}

impl EarlierProcesses {
    /// Records that `peer` writes `version`.
    pub fn record_version(&mut self, peer: Member, version: ClusterVersion) {
        if version < ClusterVersion::THIRD {
            self.unconfirmed.insert(peer);
        } else {
            self.unconfirmed.remove(&peer);
        }
    }
}

impl Environment {
    /// Returns whether to [filter](Self::is_frame_ignored) the frames of `sender`.
    #[inline]
    pub(crate) fn is_earlier_process(&self, sender: Member) -> bool {
        let EarlierProcesses { unconfirmed, has_reported } = &self.sequencer.earlier_processes;
        unconfirmed.contains(&sender)
            && (*has_reported || self.turn.timestamp_source == TimestampSource::Sequencer)
    }

    /// Returns whether to drop `frame`, because `sender` has not confirmed the version and does not do so in it.
    #[cold]
    pub(crate) fn is_frame_ignored(&self, sender: Member, frame: &Frame<'_>) -> bool {
        self.is_earlier_process(sender)
            && !matches!(frame.decode(), Ok(PeerMessage::Agent(AgentMessage::ClusterVersion(_))))
            && !stampede_mutation::is_mutated("earlier-process-raises-clock")
    }
}
