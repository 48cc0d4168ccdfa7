//! The read levels, and the timestamp that keeps the transactions of one client in order (R29).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::error::{Error, ErrorCode};
use crate::time::CommitTimestamp;

/// A client's timestamp that is further above the wall clock and the commit clock is refused.
pub const MAX_CLIENT_LEAD: Duration = Duration::from_secs(5);
/// How far a client's timestamp may raise the commit clock above the wall clock. Its request waits for a higher one.
pub const MAX_RESTRICTED_LEAD: Duration = Duration::from_millis(100);
const FUTURE_TIMESTAMP_PREFIX: &str = "min_timestamp is ";

/// What a transaction that cannot write is promised to see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
#[serde(rename_all = "snake_case")]
pub enum Consistency {
    /// One serial order with all writes and strict reads, which respects real time
    #[default]
    Strict,
    /// A prefix of timestamp order, with every acknowledged write of its rows and of its client
    Snapshot,
    /// A prefix of timestamp order that may lack recent writes, from any copy
    Stale,
}

impl Consistency {
    /// Rejects any level but [`Self::Strict`] for a transaction that `can_write`.
    #[inline]
    pub fn validate(self, can_write: bool) -> Result<(), Error> {
        let name = match self {
            Self::Snapshot if can_write => "snapshot",
            Self::Stale if can_write => "stale",
            _ => return Ok(()),
        };
        let message = format!(
            "consistency {name:?} applies only to a read-only transaction, but this one can write"
        );
        Err(Error::new(ErrorCode::InvalidRequest, message))
    }
}

/// Refuses a client's `min_timestamp` if it is far ahead of `wall_clock` and of the worker's `commit_clock`.
///
/// The limit follows `commit_clock` only if that leads by more than clients can cause, so repeated requests
/// cannot raise it step by step.
#[inline]
pub fn check_min_timestamp(
    min_timestamp: CommitTimestamp,
    commit_clock: CommitTimestamp,
    wall_clock: CommitTimestamp,
) -> Result<(), Error> {
    let limit = if commit_clock > wall_clock + 2 * MAX_CLIENT_LEAD {
        commit_clock + MAX_CLIENT_LEAD
    } else {
        commit_clock.max(wall_clock + MAX_CLIENT_LEAD)
    };
    if min_timestamp <= limit.min(CommitTimestamp::MAX) {
        return Ok(());
    }
    let lead_ms = Duration::from_nanos(min_timestamp.0.saturating_sub(commit_clock.0)).as_millis();
    let message = format!(
        "{FUTURE_TIMESTAMP_PREFIX}{lead_ms} ms ahead of this server's clock: synchronize the servers' clocks"
    );
    Err(Error::new(ErrorCode::Unavailable, message))
}

/// Returns whether `error` is a refusal by [`check_min_timestamp`].
pub fn is_future_timestamp_error(error: &Error) -> bool {
    error.code == ErrorCode::Unavailable && error.message.starts_with(FUTURE_TIMESTAMP_PREFIX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WALL_CLOCK: CommitTimestamp = CommitTimestamp(1 << 60);

    fn is_accepted(client_lead_s: u64, clock_lead_s: u64) -> bool {
        let [timestamp, clock] =
            [client_lead_s, clock_lead_s].map(|lead_s| WALL_CLOCK + Duration::from_secs(lead_s));
        let result = check_min_timestamp(timestamp, clock, WALL_CLOCK);
        assert!(result.as_ref().err().is_none_or(is_future_timestamp_error));
        result.is_ok()
    }

    #[test]
    fn clients_cannot_raise_the_clock_step_by_step() {
        assert!(is_accepted(5, 0));
        assert!(!is_accepted(6, 0));
        assert!(!is_accepted(6, 5));
    }

    #[test]
    fn limit_follows_a_clock_that_another_server_has_raised() {
        assert!(is_accepted(3605, 3600));
        assert!(!is_accepted(3606, 3600));
        let clock = CommitTimestamp::MAX;
        assert!(check_min_timestamp(CommitTimestamp(clock.0 + 1), clock, WALL_CLOCK).is_err());
    }
}
