//! The progress of an upgrade. Its JSON form is the body of `GET /v1/upgrade`.

use serde::{Deserialize, Serialize};

use crate::cluster_version::{ClusterVersion, ServerVersions};
use crate::id::ServerId;

/// The cluster version, and the versions of each server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UpgradeStatus {
    /// The version in the system partition.
    pub active_version: ClusterVersion,
    /// The highest version that a server supports. If it is above `active_version`, an upgrade is in
    /// progress, and can be rolled back.
    pub target_version: ClusterVersion,
    /// The servers that are down or do not support `target_version`, if that is not active yet.
    pub blocking_servers: Vec<ServerId>,
    /// The servers, by id.
    pub servers: Vec<ServerUpgradeStatus>,
}

/// The release of one server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ServerUpgradeStatus {
    /// The id of the server.
    pub id: ServerId,
    /// The advertised address of its binary protocol.
    pub address: String,
    /// Whether it has stopped reporting. The other fields are then from its last report, if any.
    pub is_down: bool,
    /// The version of its program, such as `0.2.0`.
    pub release: Option<String>,
    /// Its cluster versions.
    pub versions: Option<ServerVersions>,
}
