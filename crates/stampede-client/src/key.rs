//! The idempotency key of a request.

use std::time::Duration;

use stampede_protocol::RowKey;
use stampede_protocol::error::Error;
use stampede_protocol::idempotency::{DEFAULT_KEY_RETENTION, GeneratedKey, KEY_TABLE, KeyDate};
use uuid::Uuid;

/// At most one transaction commits under a key, and any process can query its outcome. Create one with
/// [`Client::generate_key`](crate::Client::generate_key). Strings and bytes convert into a key, and the name
/// of a generated key is all that another process needs.
#[derive(Clone, Debug, Eq)]
pub struct IdempotencyKey {
    pub(crate) name: Vec<u8>,
    pub(crate) scope: Option<Vec<u8>>,
    /// Whether `scope` is known to be that of the request: the caller has set it, or a request has used the key.
    pub(crate) is_scope_stated: bool,
    pub(crate) retention: Option<Duration>,
    pub(crate) refusal: Option<Box<Error>>,
}

/// The key of a [`Failure`](crate::Failure) equals the key that was sent.
impl PartialEq for IdempotencyKey {
    fn eq(&self, other: &Self) -> bool {
        (&self.name, &self.scope, self.retention) == (&other.name, &other.scope, other.retention)
    }
}

impl IdempotencyKey {
    /// Returns the address of the key's row in the reserved table.
    pub fn get_row_key(&self) -> RowKey<'_> {
        // The stored rows of extended names have the address of a generated one too.
        if let Some(GeneratedKey { scope, .. }) = GeneratedKey::parse_layout(&self.name) {
            return match scope {
                Some(scope) => (KEY_TABLE, scope, &self.name[..=GeneratedKey::LENGTH]).into(),
                None => (KEY_TABLE, &self.name).into(),
            };
        }
        match self.scope.as_deref() {
            None | Some([]) => (KEY_TABLE, &self.name).into(),
            Some(scope) => (KEY_TABLE, scope, &self.name).into(),
        }
    }

    /// Creates the key `name`, of 1 to 1,024 bytes.
    pub fn new(name: impl Into<Vec<u8>>) -> Self {
        Self {
            name: name.into(),
            scope: None,
            is_scope_stated: false,
            retention: None,
            refusal: None,
        }
    }

    /// Returns a UUID of version 7, which this machine's clock dates. Prefer
    /// [`Client::generate_key`](crate::Client::generate_key), whose keys depend on no clock.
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
    /// query must repeat it. An empty scope states that there is none, as a query must unless the key has
    /// committed or failed. A generated key and the key of a [`Failure`](crate::Failure) state their own.
    #[must_use]
    pub fn with_scope(self, scope: impl Into<Vec<u8>>) -> Self {
        Self { scope: Some(scope.into()), is_scope_stated: true, ..self }
    }

    /// Overrides [`Settings::key_retention`](crate::Settings::key_retention). A dated key lasts at least
    /// as long as the servers keep keys.
    #[must_use]
    pub fn with_retention(self, retention: impl Into<Option<Duration>>) -> Self {
        Self { retention: retention.into(), ..self }
    }

    /// Keeps a one-shot transaction under the key from executing. It repeats the key's outcome, or fails with
    /// the retryable `error` if there is none.
    #[must_use]
    pub fn with_refusal(self, error: Error) -> Self {
        Self { refusal: Some(Box::new(error)), ..self }
    }

    /// Returns whether the key has a [refusal](Self::with_refusal).
    pub fn has_refusal(&self) -> bool {
        self.refusal.is_some()
    }

    /// Returns for how long requests under the key may run. A resend of an undated key starts in the first
    /// half of its retention, and must end while a commit would still be known.
    pub(crate) fn get_max_timeout(&self, default_retention: Duration) -> Duration {
        let retention = self.retention.unwrap_or(default_retention);
        let is_short = retention < DEFAULT_KEY_RETENTION;
        if is_short && KeyDate::parse_name(&self.name).is_some() {
            DEFAULT_KEY_RETENTION / 2
        } else {
            retention / 2
        }
    }

    /// Returns whether the name is that of a [generated key](crate::Client::generate_key).
    pub fn is_generated(&self) -> bool {
        GeneratedKey::parse_name(&self.name).is_some()
    }
}

/// Writes the name, with replacement characters for bytes that are not UTF-8.
impl std::fmt::Display for IdempotencyKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&String::from_utf8_lossy(&self.name))
    }
}

impl<T: Into<Vec<u8>>> From<T> for IdempotencyKey {
    fn from(name: T) -> Self {
        Self::new(name)
    }
}
