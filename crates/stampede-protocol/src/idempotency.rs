//! What clients and servers agree on about idempotency keys.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The reserved table that holds one row per key.
pub const KEY_TABLE: &str = "$keys";
/// How long a key is kept unless its request says otherwise.
pub const DEFAULT_KEY_RETENTION: Duration = Duration::from_secs(24 * 3600);

/// Returns whether `group` belongs to [`KEY_TABLE`].
#[inline]
pub fn is_key_group(group: &[u8]) -> bool {
    group.starts_with(b"\x05$keys")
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
        let unexpired_period = retention.unwrap_or(self.unexpired_period);
        [self.time_since_recovery, self.time_since_key_loss]
            .into_iter()
            .flatten()
            .fold(unexpired_period, Duration::min)
    }
}
