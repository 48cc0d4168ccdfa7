//! The state of the sequencer in a status.

use serde::{Deserialize, Serialize};

use crate::id::ServerId;
use crate::sequencer::SequencerConfiguration;

/// The servers that date all transactions. Writes and strict reads need a majority of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SequencerSnapshot {
    /// The members. During a change, they include those that join and those that leave.
    pub members: Vec<ServerId>,
    /// The members that are down, or that have restarted and cannot answer yet.
    pub missing_members: Vec<ServerId>,
    /// Whether the other members are a majority.
    pub has_quorum: bool,
}

impl SequencerSnapshot {
    /// Describes `configuration`, of whose members those answer that satisfy `is_active`.
    pub fn new(
        configuration: &SequencerConfiguration,
        is_active: impl Fn(ServerId) -> bool,
    ) -> Self {
        Self {
            members: configuration.iterate_voters().collect(),
            missing_members: configuration.iterate_voters().filter(|&id| !is_active(id)).collect(),
            has_quorum: configuration.has_quorum(is_active),
        }
    }
}
