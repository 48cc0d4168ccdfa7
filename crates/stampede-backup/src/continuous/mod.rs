//! A backup that keeps running, in a directory or an object store, and restores to any time.
//!
//! A [`Location`] holds numbered *chains*. A chain is the events of one [capture](crate::capture): a base,
//! and then the changes. They are stored in objects, which a sequence of manifests lists. A manifest is
//! written once its objects are durable, and never replaced, so a crash leaves a valid chain.

mod chain;
mod extract;
mod follow;
mod location;
mod manifest;
mod metrics;

use chrono::{DateTime, SecondsFormat};
use stampede_protocol::time::CommitTimestamp;

pub use self::extract::extract_backup;
pub use self::follow::{FollowOptions, follow_cluster};
pub use self::location::Location;
pub use self::metrics::BackupMetrics;

/// Formats `timestamp` in RFC 3339, without loss.
pub fn format_time(timestamp: CommitTimestamp) -> String {
    DateTime::from_timestamp_nanos(timestamp.0 as i64).to_rfc3339_opts(SecondsFormat::AutoSi, true)
}

/// Parses a time in RFC 3339.
pub fn parse_time(text: &str) -> Result<CommitTimestamp, String> {
    let time = DateTime::parse_from_rfc3339(text).map_err(|error| {
        format!("{error}; expected RFC 3339 with a time zone, such as 2027-03-01T14:05:00Z")
    })?;
    let unix_ns = time.timestamp_nanos_opt().and_then(|unix_ns| unix_ns.try_into().ok());
    unix_ns.map(CommitTimestamp).ok_or_else(|| "the year must be from 1970 to 2261".to_owned())
}
