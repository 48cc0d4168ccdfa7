//! The cluster version, which selects the peer messages and disk records that servers may write (R37).

use std::fmt;

use serde::{Deserialize, Serialize};

/// A set of peer messages and disk records. Versions 0 and 1 are those of the releases before 0.3.0.
///
/// A release that adds a message or a record adds a version, and writes the addition only while that
/// version is active.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// The version of release 0.3.0.
    pub const SECOND: Self = Self(2);
    /// The version that adds the messages and records of release 0.4.0.
    pub const THIRD: Self = Self(3);
    /// The version in which every timestamp is one that the sequencer has issued (R81).
    pub const FOURTH: Self = Self(4);
    /// The version to which tests upgrade. No release supports it.
    pub const TEST: Self = Self(9999);
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The cluster versions at which a release can run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct VersionRange {
    /// The lowest version.
    pub min: ClusterVersion,
    /// The highest version.
    pub max: ClusterVersion,
}

impl VersionRange {
    /// The range of this release.
    pub const SUPPORTED: Self = Self { min: ClusterVersion::SECOND, max: ClusterVersion::FOURTH };
    /// The range of the release to which tests upgrade.
    pub const TEST: Self = Self { min: Self::SUPPORTED.max, max: ClusterVersion::TEST };

    /// Fails unless the range contains `version`.
    pub fn check_version(self, version: ClusterVersion) -> Result<(), UnsupportedVersion> {
        let is_supported = (self.min..=self.max).contains(&version);
        if is_supported { Ok(()) } else { Err(UnsupportedVersion { version, supported: self }) }
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { min, max } = self;
        if min == max { min.fmt(formatter) } else { write!(formatter, "{min} to {max}") }
    }
}

/// The cluster versions of one server process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ServerVersions {
    /// The range of its release.
    pub supported: VersionRange,
    /// The version that it writes. A server without a cluster has the lowest one that it supports.
    pub active: ClusterVersion,
}

/// A server's release cannot run at the version of its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "cluster version {version} is active, but this release supports {supported}; {}",
    if version > &supported.max {
        "a finalized upgrade cannot be rolled back, so start the later release"
    } else {
        "upgrade to the release in between first, and run `stampede upgrade finalize`, as the changelog describes"
    }
)]
pub struct UnsupportedVersion {
    /// The version of the cluster.
    pub version: ClusterVersion,
    /// The range of the release.
    pub supported: VersionRange,
}
