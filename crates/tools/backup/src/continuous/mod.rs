//! A backup that keeps running, in a directory or an object store, and restores to any time.
//!
//! A [`Location`] holds numbered *chains*. A chain is the events of one [capture](crate::capture): a base,
//! and then the changes. They are stored in objects, which a sequence of manifests lists. A manifest is
//! written once its objects are durable, and never replaced, so a crash leaves a valid chain.

mod ages;
mod chain;
mod contiguity;
mod extract;
mod follow;
mod head;
mod local_file;
mod location;
mod manifest;
mod metrics;
#[cfg(test)]
mod reader_tests;
mod upload_limit;
mod verify;

use std::time::Duration;

use chrono::{DateTime, SecondsFormat};
use stampede_protocol::time::CommitTimestamp;

pub use self::chain::MAX_MANIFEST_BYTES;
pub use self::extract::{ExtractOptions, extract_backup};
pub use self::follow::{FollowOptions, follow_cluster};
pub use self::location::Location;
pub use self::metrics::BackupMetrics;

/// Formats `timestamp` in RFC 3339, without loss.
pub fn format_time(timestamp: CommitTimestamp) -> String {
    DateTime::from_timestamp_nanos(timestamp.0 as i64).to_rfc3339_opts(SecondsFormat::Nanos, true)
}

/// Parses a time in RFC 3339. One with up to six decimals includes its whole microsecond, because feeds and
/// `$commit_time` truncate timestamps to that.
pub fn parse_time(text: &str) -> Result<CommitTimestamp, String> {
    let time = DateTime::parse_from_rfc3339(text).map_err(|error| {
        format!("{error}; expected RFC 3339 with a time zone, such as 2027-03-01T14:05:00Z")
    })?;
    let unix_ns = time.timestamp_nanos_opt().and_then(|unix_ns| unix_ns.try_into().ok());
    let timestamp = CommitTimestamp(unix_ns.ok_or("the year must be from 1970 to 2261")?);
    let decimals =
        text.split_once('.').unwrap_or_default().1.bytes().take_while(u8::is_ascii_digit);
    let remainder = Duration::from_nanos(if decimals.count() <= 6 { 999 } else { 0 });
    Ok(CommitTimestamp::MAX.min(timestamp + remainder))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parsed_time_includes_its_microsecond_unless_it_has_nanoseconds() {
        assert_eq!(parse_time("1970-01-01T01:00:01+01:00"), Ok(CommitTimestamp(1_000_000_999)));
        assert_eq!(parse_time("1970-01-01T00:00:00.000002Z"), Ok(CommitTimestamp(2999)));
        for timestamp in [2000, 2001].map(CommitTimestamp) {
            assert_eq!(parse_time(&format_time(timestamp)), Ok(timestamp));
        }
        for text in ["2027-03-01T14:05:00", "1969-12-31T00:00:00Z", "9999-01-01T00:00:00Z"] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
