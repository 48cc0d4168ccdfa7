//! What clients and servers agree on about idempotency keys.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::error::{Error, ErrorCode};
use crate::frame::{decode, read_trailing_field};
use crate::id::LogIndex;
use crate::{RowRef, ValueRef};

/// The reserved table that holds one row per key.
pub const KEY_TABLE: &str = "$keys";
/// The field of a key's row with the start of the period of its first `aborted` answer, in Unix ms.
pub const PERIOD_START_FIELD: &str = "period_start_ms";
/// The field with the same time on the clock of the key's partition. It can be negative.
pub const PERIOD_START_CLOCK_FIELD: &str = "period_start_clock_ms";
/// In a condition of a key's `insert`, this field denotes the clock of the key's partition, in ms.
pub const CLOCK_FIELD: &str = "clock_ms";
/// How long a key is kept unless its request says otherwise.
pub const DEFAULT_KEY_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// How long an expired key stays known, for a request or status query that was sent in time but delayed.
pub const KEY_GRACE_PERIOD: Duration = Duration::from_secs(60);

/// Returns whether `group` belongs to [`KEY_TABLE`].
#[inline]
pub fn is_key_group(group: &[u8]) -> bool {
    group.starts_with(b"\x05$keys")
}

/// Returns the error with which a status query closes an unused key.
pub fn create_cancellation() -> Error {
    Error::new(ErrorCode::Cancelled, "a status query settled the key first")
}

/// Returns the refusal of a request whose key may have been used and forgotten within `max_delay`.
pub fn create_delay_error(max_delay: Duration) -> Error {
    let message = format!(
        "the request may have been delayed by {} ms, too long for the retention of its key; send it again",
        max_delay.as_millis()
    );
    Error::new(ErrorCode::OutcomeUnknown, message)
}

/// Returns whether `row`, of [`KEY_TABLE`], records a failure or a cancellation instead of a commit.
pub fn is_failure(row: RowRef) -> bool {
    row.get_field("error").is_some()
}

/// Returns whether `row`, of [`KEY_TABLE`], records that a status query has cancelled its key.
pub fn is_cancellation(row: RowRef) -> bool {
    let error = row.get_field("error").and_then(ValueRef::as_bytes).map(decode::<Error>);
    matches!(error, Some(Ok(Error { code: ErrorCode::Cancelled, .. })))
}

/// How far back the absence of a key proves that no transaction committed under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHorizon {
    /// No key that was written within this period has expired.
    pub unexpired_period: Duration,
    /// The time since the last restore or forced recovery, which may have lost keys.
    pub time_since_recovery: Option<Duration>,
    /// The time since the last import of an export, or lossy recovery of another partition.
    pub time_since_key_loss: Option<Duration>,
}

impl KeyHorizon {
    /// Returns the period for which the partition has every key that was written with `retention`,
    /// or with any retention.
    pub fn get_covered_period(self, retention: Option<Duration>) -> Duration {
        let unexpired_period = retention.unwrap_or_default().max(self.unexpired_period);
        [self.time_since_recovery, self.time_since_key_loss]
            .into_iter()
            .flatten()
            .fold(unexpired_period, Duration::min)
    }
}

/// What a partition knows about one key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyReport<'a> {
    /// The key's row, unless it is absent or has been deleted.
    #[serde(borrow)]
    pub row: Option<KeyRow<'a>>,
    /// Whether a request has deleted the expired row of a commit within about the last minute.
    pub has_expired_commit: bool,
    /// How far back the partition has every key.
    pub horizon: KeyHorizon,
    /// The time since `init` or an import into the unused cluster, if it is recorded. An older request may
    /// have gone to another cluster.
    pub cluster_age: Option<Duration>,
    /// A lower bound of the partition's clock under this and every later primary. It is recent unless
    /// `row` is unexpired. The message may end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub logged_clock_ms: Option<u64>,
    /// The partition's clock, at which the periods end. The message may end before this field.
    #[serde(deserialize_with = "read_trailing_field")]
    pub clock_ms: Option<u64>,
}

/// The stored row of a key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyRow<'a> {
    /// The version of the row.
    pub version: LogIndex,
    /// The remaining lifetime, or 0 if the row is overdue.
    pub ttl_ms: u64,
    /// The encoded row.
    #[serde(with = "serde_bytes")]
    pub fields: &'a [u8],
}
