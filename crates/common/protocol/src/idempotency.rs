//! What clients and servers agree on about idempotency keys.

mod date;
mod digest;
mod row;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::date::{GeneratedKey, KeyDate};
pub use self::digest::{Digest, compute_digests};
pub(crate) use self::row::validate_key_row;
pub use self::row::{is_failure, read_digest, read_recorded_error, read_retained_results};
use crate::error::{Error, ErrorCode};

use crate::Operation;
use crate::id::LogIndex;

/// The reserved table that holds one row per key.
pub const KEY_TABLE: &str = "$keys";
/// The field of a key's row with the start of the period of its first `aborted` answer, in Unix ms.
pub const PERIOD_START_FIELD: &str = "period_start_ms";
/// The field of a key's row with the digest of the request's operations. A cancellation has none.
pub const DIGEST_FIELD: &str = "digest";
/// The field with the encoded results of a commit under `retain_results`.
pub const RESULTS_FIELD: &str = "results";
/// The field that lists the tables of the retained results or returned rows. A reader needs `read` on each.
pub const TABLES_FIELD: &str = "tables";
/// The field with the encoded [`Error`] of a failure or a cancellation.
pub const ERROR_FIELD: &str = "error";
/// The field with the label of the operation that failed.
pub const LABEL_FIELD: &str = "label";
/// How far the time of a UUID may be ahead of the server that executes its key.
pub const MAX_KEY_CLOCK_SKEW: Duration = Duration::from_millis(500);
/// The same limit in release 0.1.
pub const OLD_MAX_KEY_CLOCK_SKEW: Duration = Duration::from_secs(60);
/// How long a key is kept unless its request says otherwise.
pub const DEFAULT_KEY_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// The longest retention that a server can be set to.
pub const MAX_SERVER_KEY_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
/// How long an expired key stays known, for a request or status query that was sent in time but delayed.
pub const KEY_GRACE_PERIOD: Duration = Duration::from_secs(60);

/// Returns whether `group` belongs to [`KEY_TABLE`].
#[inline]
pub fn is_key_group(group: &[u8]) -> bool {
    group.starts_with(b"\x05$keys")
}

/// Returns whether `operations` only read the row of an idempotency key.
#[inline]
pub fn is_key_read(mut operations: &[u8]) -> bool {
    Operation::read(&mut operations)
        .is_some_and(|first| is_key_group(first.group) && first.kind.is_read())
        && operations.is_empty()
}

/// Returns the error with which a status query closes an unused key.
pub fn create_cancellation() -> Error {
    Error::new(ErrorCode::Cancelled, "a status query settled the key first")
}

/// Returns the `ttl_ms` that asks for `retention_ms`. Exactly [`DEFAULT_KEY_RETENTION`] leaves the choice to the
/// servers.
pub fn to_stated_ttl_ms(retention_ms: u64) -> u64 {
    retention_ms + u64::from(Duration::from_millis(retention_ms) == DEFAULT_KEY_RETENTION)
}

/// One instant on the wall clock and on a partition's clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClockPair {
    /// The time on the wall clock.
    pub unix_ms: u64,
    /// The time on the partition's clock.
    pub clock_ms: u64,
}

/// A status query by idempotency key. It closes a key that has no outcome (R34).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SettleKey<'a> {
    /// The partition key of the key's row.
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    /// The sort key of that row.
    #[serde(with = "serde_bytes")]
    pub sort_key: &'a [u8],
    /// For an undated key, at least the time since it was first sent.
    pub age_ms: Option<u64>,
    /// The result of [`to_stated_ttl_ms`], or the default. An undated key stays closed for at least half of this time.
    pub retention_ms: u64,
    /// Whether the caller or a generated name states the key's scope, or that it has none. Otherwise the
    /// request may have used another row, so the query fails unless a request wrote this one.
    pub is_scope_stated: bool,
}

/// The answer to a [`SettleKey`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyStatus {
    /// A transaction committed under the key.
    Committed,
    /// None did, and none can.
    Aborted {
        /// The recorded failure.
        error: Error,
        /// For an undated key, the answer covers the requests that were sent within this period.
        covered_period: Option<Duration>,
    },
    /// None can, but one may have.
    Expired {
        /// For an undated key, no request that was sent within this period has committed.
        covered_period: Option<Duration>,
    },
}

/// The answer to [`InspectKey`](crate::transaction::TransactionRequest::InspectKey).
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct KeyReport<'a> {
    /// Release 0.3.0 sends the key's row here, and no client reads it.
    #[serde(borrow)]
    unused_row: Option<(LogIndex, u64, &'a serde_bytes::Bytes)>,
    /// Whether the key may have committed although it has no row.
    pub has_expired_commit: bool,
    /// The clients of release 0.3.0 decode these, and do not read them.
    unused_periods: (Duration, [Option<Duration>; 3]),
}

impl KeyReport<'_> {
    /// Creates a report.
    pub fn new(has_expired_commit: bool) -> Self {
        Self { has_expired_commit, ..Self::default() }
    }
}
