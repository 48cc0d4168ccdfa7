//! Which idempotency keys a partition may have forgotten.
//!
//! All times are on the partition's clock. It never runs fast, so no period is overstated.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use stampede_protocol::id::LogIndex;
use stampede_protocol::idempotency::{DEFAULT_KEY_RETENTION, KeyHorizon};
use stampede_store::Key;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The group of the metadata record that holds the [`KeyHistory`].
pub(crate) const KEY_HISTORY_GROUP: &[u8] = b"keys";
const DEFAULT_RETENTION_MS: u64 = DEFAULT_KEY_RETENTION.as_millis() as u64;
/// A use of a retention is recorded this far ahead, so that few keys change the history.
const USE_PERIOD_MS: u64 = 60_000;
/// Each change logs the whole history, so it lists only this many keys.
const MAX_LISTED_KEY_COUNT: usize = 64;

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
    /// The hashes of all keys that `classes` still limit the period for, or `None` if they are too many.
    #[serde(deserialize_with = "deserialize_trailing_field")]
    short_key_hashes: Option<Vec<u32>>,
}

/// The records of earlier versions end before this field.
fn deserialize_trailing_field<'a, D: Deserializer<'a>, T: Deserialize<'a> + Default>(
    input: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(input).unwrap_or_default())
}

fn hash_key(key: Key) -> u32 {
    xxh3_64_with_seed(key.sort_key, xxh3_64(key.group)) as u32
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

    /// Records that keys from before `clock_ms` may be missing.
    pub fn record_loss(&mut self, clock_ms: u64) {
        self.lost_at_ms = Some(clock_ms);
    }

    /// Records that `key` is written with `retention_ms`. Returns whether the history changed.
    #[inline]
    pub fn record_key(&mut self, key: Key, retention_ms: u64, clock_ms: u64) -> bool {
        if retention_ms >= DEFAULT_RETENTION_MS {
            return false;
        }
        if self.get_horizon(clock_ms).unexpired_period == DEFAULT_KEY_RETENTION {
            self.short_key_hashes = Some(Vec::new());
        }
        self.list_key(key) | self.record_retention(retention_ms, clock_ms)
    }

    /// Returns whether the history changed.
    fn list_key(&mut self, key: Key) -> bool {
        if !self.is_unlisted(key) {
            return false;
        }
        self.short_key_hashes.get_or_insert_default().push(hash_key(key));
        self.short_key_hashes.take_if(|hashes| hashes.len() > MAX_LISTED_KEY_COUNT);
        true
    }

    /// Returns whether the list shows that `key` has had no short retention.
    fn is_unlisted(&self, key: Key) -> bool {
        self.short_key_hashes.as_ref().is_some_and(|hashes| !hashes.contains(&hash_key(key)))
    }

    /// Returns whether the history changed.
    fn record_retention(&mut self, retention_ms: u64, clock_ms: u64) -> bool {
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

    /// Like [`Self::get_horizon`], but without the short retentions of other keys if possible.
    pub fn get_key_horizon(&self, key: Key, clock_ms: u64) -> KeyHorizon {
        let mut horizon = self.get_horizon(clock_ms);
        if self.is_unlisted(key) {
            horizon.unexpired_period = DEFAULT_KEY_RETENTION;
        }
        horizon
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
    use stampede_protocol::frame::decode;

    use super::*;

    const KEY: Key = Key { group: b"cart", sort_key: &[] };

    fn get_covered_ms(history: &KeyHistory, clock_ms: u64) -> u128 {
        history.get_horizon(clock_ms).get_covered_period(None).as_millis()
    }

    #[test]
    fn short_retention_limits_the_period_until_its_last_key_is_old() {
        let mut history = KeyHistory::default();
        assert!(!history.record_key(KEY, DEFAULT_RETENTION_MS, 0));
        assert_eq!(get_covered_ms(&history, 0), DEFAULT_RETENTION_MS.into());
        assert!(history.record_key(KEY, 2000, 0));
        assert!(!history.record_key(KEY, 2001, 1000));
        assert!(history.record_key(KEY, 1999, 1000));
        assert_eq!(get_covered_ms(&history, 5000), 1999);
        assert_eq!(get_covered_ms(&history, 1000 + USE_PERIOD_MS + 7000), 7000);
    }

    #[test]
    fn incomplete_list_of_short_keys_limits_the_period_of_every_key() {
        let mut history = KeyHistory::default();
        for index in 0..=MAX_LISTED_KEY_COUNT as u8 {
            assert_eq!(history.get_key_horizon(KEY, 0).unexpired_period, DEFAULT_KEY_RETENTION);
            history.record_key(Key { sort_key: &[index], ..KEY }, 100, 0);
        }
        // One class with a retention of 100 ms, in a record without the list.
        let earlier_history: KeyHistory = decode(&[0, 0, 0, 1, 100, 100]).unwrap();
        for mut history in [history, earlier_history] {
            history.record_key(Key { sort_key: b"later", ..KEY }, 100, 0);
            assert_eq!(history.get_key_horizon(KEY, 0).unexpired_period.as_millis(), 100);
        }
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
