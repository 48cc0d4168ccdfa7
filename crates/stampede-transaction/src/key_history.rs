//! Which idempotency keys a partition may have forgotten.
//!
//! All times are on the partition's clock. It never runs fast, so no period is overstated.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stampede_protocol::id::LogIndex;
use stampede_protocol::idempotency::{DEFAULT_KEY_RETENTION, KeyHorizon};

/// The group of the metadata record that holds the [`KeyHistory`].
pub(crate) const KEY_HISTORY_GROUP: &[u8] = b"keys";
const DEFAULT_RETENTION_MS: u64 = DEFAULT_KEY_RETENTION.as_millis() as u64;
/// A use of a retention is recorded this far ahead, so that few keys change the history.
const USE_PERIOD_MS: u64 = 60_000;

/// The retentions with one binary logarithm. Grouping them bounds the size of the history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct RetentionClass {
    min_retention_ms: u64,
    /// No key of the class was written after this time.
    used_until_ms: u64,
}

/// Replicated state: each change must join the entry that causes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct KeyHistory {
    /// The index of the last restore or forced recovery, or 0.
    recovery_index: LogIndex,
    recovered_at_ms: u64,
    /// When a command last reported that earlier keys may be missing.
    lost_at_ms: Option<u64>,
    /// The retentions below the default, which is always taken to be in use.
    classes: Vec<RetentionClass>,
}

impl KeyHistory {
    /// Dates the recovery at `recovery_index`, unless it is known. Returns whether the history changed.
    pub fn record_recovery(&mut self, recovery_index: LogIndex, clock_ms: u64) -> bool {
        let is_new = recovery_index != self.recovery_index;
        if is_new {
            (self.recovery_index, self.recovered_at_ms) = (recovery_index, clock_ms);
        }
        is_new
    }

    pub fn record_loss(&mut self, clock_ms: u64) {
        self.lost_at_ms = Some(clock_ms);
    }

    /// Records that a key is written with `retention_ms`. Returns whether the history changed.
    #[inline]
    pub fn record_key(&mut self, retention_ms: u64, clock_ms: u64) -> bool {
        if retention_ms >= DEFAULT_RETENTION_MS {
            return false;
        }
        let used_until_ms = clock_ms + USE_PERIOD_MS;
        let is_same_class = |class: &&mut RetentionClass| {
            class.min_retention_ms.checked_ilog2() == retention_ms.checked_ilog2()
        };
        let Some(class) = self.classes.iter_mut().find(is_same_class) else {
            self.classes.push(RetentionClass { min_retention_ms: retention_ms, used_until_ms });
            return true;
        };
        if class.min_retention_ms <= retention_ms && clock_ms < class.used_until_ms {
            return false;
        }
        class.min_retention_ms = class.min_retention_ms.min(retention_ms);
        class.used_until_ms = class.used_until_ms.max(used_until_ms);
        true
    }

    pub fn get_horizon(&self, clock_ms: u64) -> KeyHorizon {
        // An expired key was written at least its retention ago, and while its class was in use.
        let get_period_ms = |class: &RetentionClass| {
            class.min_retention_ms.max(clock_ms.saturating_sub(class.used_until_ms))
        };
        let period_ms = self.classes.iter().map(get_period_ms).fold(DEFAULT_RETENTION_MS, u64::min);
        let get_time_since = |time_ms| Duration::from_millis(clock_ms.saturating_sub(time_ms));
        KeyHorizon {
            unexpired_period: Duration::from_millis(period_ms),
            time_since_recovery: (self.recovery_index > 0)
                .then(|| get_time_since(self.recovered_at_ms)),
            time_since_key_loss: self.lost_at_ms.map(get_time_since),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_covered_ms(history: &KeyHistory, clock_ms: u64) -> u128 {
        history.get_horizon(clock_ms).get_covered_period(None).as_millis()
    }

    #[test]
    fn short_retention_limits_the_period_until_its_last_key_is_old() {
        let mut history = KeyHistory::default();
        assert!(!history.record_key(DEFAULT_RETENTION_MS, 0));
        assert_eq!(get_covered_ms(&history, 0), DEFAULT_RETENTION_MS.into());
        assert!(history.record_key(2000, 0));
        assert!(!history.record_key(2001, 1000));
        assert!(history.record_key(1999, 1000));
        assert_eq!(get_covered_ms(&history, 5000), 1999);
        assert_eq!(get_covered_ms(&history, 1000 + USE_PERIOD_MS + 7000), 7000);
    }

    #[test]
    fn period_starts_at_the_last_recovery() {
        let mut history = KeyHistory::default();
        assert!(!history.record_recovery(0, 100));
        assert!(history.record_recovery(9, 100));
        assert!(!history.record_recovery(9, 300));
        assert_eq!(get_covered_ms(&history, 600), 500);
    }
}
