//! The date of an idempotency key, and the lifetime that an execution gives to its row (R33).

use std::time::Duration;

use stampede_protocol::RowRef;
use stampede_protocol::idempotency::{
    DEFAULT_KEY_RETENTION, GeneratedKey, KEY_GRACE_PERIOD, KeyDate, MAX_KEY_CLOCK_SKEW, is_failure,
};
use stampede_protocol::operation::split_group;
use stampede_store::Key;

/// The default retention of idempotency keys.
pub const DEFAULT_RETENTION_MS: u64 = DEFAULT_KEY_RETENTION.as_millis() as u64;
/// How far the date of a key may be ahead of the servers' clocks.
pub const MAX_CLOCK_SKEW_MS: u64 = MAX_KEY_CLOCK_SKEW.as_millis() as u64;
/// The shortest duration of a client generation.
const GENERATION_MS: u64 = 60_000;
/// Generations pause without a planner, so generated keys last at least as long as transaction ids.
const MIN_GENERATED_RETENTION_MS: u64 = 64 * GENERATION_MS;
/// The floor rises this often within the retention. A key is kept for up to one step longer.
const STEPS_PER_RETENTION: u64 = 32;

/// The date of a key in the unit of its floor.
pub struct ScaledDate {
    /// A client generation, or a Unix time in ms.
    pub date: u64,
    /// The duration of one unit of `date`.
    pub unit_ms: u64,
    /// The time for which the key is known.
    pub retention_ms: u64,
}

impl ScaledDate {
    /// Scales `date` for a server that keeps keys for `retention`.
    #[inline]
    pub fn new(date: KeyDate, retention: Duration) -> Self {
        let retention_ms = retention.as_millis() as u64;
        match date {
            KeyDate::Generated(key) => Self {
                date: key.generation.0.into(),
                unit_ms: GENERATION_MS,
                retention_ms: retention_ms.max(MIN_GENERATED_RETENTION_MS),
            },
            KeyDate::Uuid(date) => Self { date, unit_ms: 1, retention_ms },
        }
    }

    /// Returns the date of a step that covers this key and those of the near future.
    pub fn get_step_date(&self) -> u64 {
        self.date + 1 + self.retention_ms / STEPS_PER_RETENTION / self.unit_ms
    }

    /// Returns the time after which every date that such a step covers is older than the retention.
    #[inline]
    pub fn get_lifetime_ms(&self) -> u64 {
        self.retention_ms
            + self.retention_ms / STEPS_PER_RETENTION
            + self.unit_ms
            + MAX_CLOCK_SKEW_MS
    }
}

/// Returns the name of the key whose row is `key`.
pub fn get_name(key: Key<'_>) -> Vec<u8> {
    // The name of a generated key with a scope continues in the partition key.
    let is_split = GeneratedKey::parse_layout(key.sort_key)
        .is_some_and(|generated| generated.scope == Some(&[]));
    let rest = split_group(key.group).filter(|_| is_split || key.sort_key.is_empty());
    [key.sort_key, rest.map_or(&[], |(_, partition_key)| partition_key)].concat()
}

/// Returns the date in the name of the key whose row is `key`, if it has one.
#[inline]
pub fn parse_date(key: Key<'_>) -> Option<KeyDate<'_>> {
    KeyDate::parse_row_key(split_group(key.group)?.1, key.sort_key)
}

/// Returns the lifetime of the key row `row`, for which a request asks for `ttl_ms`. The default
/// stands for the servers' `retention`, which is also the minimum of a dated key.
pub(crate) fn compute_key_ttl_ms(key: Key, row: RowRef, ttl_ms: u64, retention: Duration) -> u64 {
    let (retention_ms, grace_ms) =
        (retention.as_millis() as u64, KEY_GRACE_PERIOD.as_millis() as u64);
    match parse_date(key).map(|date| ScaledDate::new(date, retention).get_lifetime_ms()) {
        Some(lifetime_ms) if ttl_ms == DEFAULT_RETENTION_MS => lifetime_ms,
        Some(lifetime_ms) => lifetime_ms.max(ttl_ms),
        // A client resends an undated key for half of the default, whatever the servers' retention.
        None if ttl_ms == DEFAULT_RETENTION_MS => ttl_ms.max(retention_ms) + grace_ms,
        None if ttl_ms < retention_ms && !is_failure(row) => ttl_ms,
        None => ttl_ms + grace_ms,
    }
}
