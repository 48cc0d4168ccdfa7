//! The idempotency key of a request.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use stampede_protocol::RowKey;
use stampede_protocol::idempotency::KEY_TABLE;
use uuid::fmt::Hyphenated;
use uuid::{Uuid, Variant, Version};

/// How far the clock that dated a key may be ahead of the clock that computes its age.
pub(crate) const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

/// At most one transaction commits under a key, and any process can query its outcome. Strings and
/// bytes convert into a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdempotencyKey {
    pub(crate) name: Vec<u8>,
    pub(crate) scope: Option<Vec<u8>>,
    pub(crate) retention: Option<Duration>,
}

impl IdempotencyKey {
    /// Returns the address of the key's row in the reserved table.
    pub fn get_row_key(&self) -> RowKey<'_> {
        match &self.scope {
            Some(scope) => (KEY_TABLE, scope, &self.name).into(),
            None => (KEY_TABLE, &self.name).into(),
        }
    }

    /// Creates the key `name`, of 1 to 1,024 bytes.
    pub fn new(name: impl Into<Vec<u8>>) -> Self {
        Self { name: name.into(), scope: None, retention: None }
    }

    /// Returns a unique name that carries its time, a UUID of version 7. A status query for a key
    /// that ends with one needs no age.
    pub fn generate_name() -> String {
        Uuid::now_v7().to_string()
    }

    /// Returns the name.
    pub fn get_name(&self) -> &[u8] {
        &self.name
    }

    /// Returns the [scope](Self::with_scope).
    pub fn get_scope(&self) -> Option<&[u8]> {
        self.scope.as_deref()
    }

    /// Returns the key's own [retention](Self::with_retention).
    pub fn get_retention(&self) -> Option<Duration> {
        self.retention
    }

    /// Stores the key with the rows whose partition key is `scope`, such as a shopper, so that it adds
    /// no partition to their transactions. The scope is part of the key: every resend and every status
    /// query must repeat it.
    #[must_use]
    pub fn with_scope(self, scope: impl Into<Vec<u8>>) -> Self {
        Self { scope: Some(scope.into()), ..self }
    }

    /// Overrides [`Settings::key_retention`](crate::Settings::key_retention). In a status query it
    /// states the retention with which the transaction was sent.
    #[must_use]
    pub fn with_retention(self, retention: impl Into<Option<Duration>>) -> Self {
        Self { retention: retention.into(), ..self }
    }

    /// Returns an upper bound on the age of a key that carries its time.
    pub(crate) fn compute_max_age(&self, now: SystemTime) -> Option<Duration> {
        let uuid = Uuid::try_parse_ascii(self.name.last_chunk::<{ Hyphenated::LENGTH }>()?).ok()?;
        if (uuid.get_version(), uuid.get_variant()) != (Some(Version::SortRand), Variant::RFC4122) {
            return None;
        }
        let (seconds, nanoseconds) = uuid.get_timestamp()?.to_unix();
        (now + MAX_CLOCK_SKEW).duration_since(UNIX_EPOCH + Duration::new(seconds, nanoseconds)).ok()
    }
}

impl<T: Into<Vec<u8>>> From<T> for IdempotencyKey {
    fn from(name: T) -> Self {
        Self::new(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_version_7_uuid_from_the_past_dates_a_key() {
        let created_at = UNIX_EPOCH + Duration::from_millis(0x017f_22e2_79b0);
        let hour = Duration::from_secs(3600);
        let key = IdempotencyKey::new("pay/017f22e2-79b0-7cc3-98c4-dc0c0c07398f");
        assert_eq!(key.compute_max_age(created_at + hour), Some(hour + MAX_CLOCK_SKEW));
        assert_eq!(key.compute_max_age(created_at - hour), None);
        for name in ["017f22e2-79b0-4cc3-98c4-dc0c0c07398f", "order-17"] {
            assert_eq!(IdempotencyKey::new(name).compute_max_age(created_at), None);
        }
    }
}
