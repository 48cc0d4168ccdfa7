//! The bodies of requests.

use std::str::FromStr;
use std::time::{Duration, SystemTime};

use serde::Deserialize;
use stampede_client::{Client, IdempotencyKey, Settings, Status, StatusQuery, TransactionOptions};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::TransactionId;
use stampede_protocol::{Consistency, Transaction};
use utoipa::ToSchema;

use crate::operation::{EncodedOperations, JsonOperation};
use crate::{create_invalid_error, shorten_message};

/// Operations that apply in order, atomically.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with `operations`")]
pub struct TransactionRequest {
    /// Identifies the transaction for a resend or a status query. Required if it could write. Use a key from
    /// `/v1/keys`, or a new UUID of version 7.
    pub idempotency_key: Option<String>,
    /// Stores a key that is not from `/v1/keys` with the rows of this partition key, which makes their
    /// transactions cheaper. Every resend and status query must repeat it.
    pub key_scope: Option<String>,
    /// The Unix time in ms from which the request is refused, however long a proxy has held it.
    pub deadline_unix_ms: Option<u64>,
    /// How long the key is kept. The default is the servers' retention, which is also the minimum of a dated key.
    #[schema(minimum = 1000)]
    pub key_retention_ms: Option<u64>,
    /// Stores the results, of at most 64 KiB, with the idempotency key, so that a replay returns them too.
    pub retain_results: Option<bool>,
    /// The time after which the request is answered, whatever is known of its outcome.
    #[schema(minimum = 1)]
    pub timeout_ms: Option<u32>,
    /// The read level of a transaction that cannot write. The default is `strict`.
    #[schema(value_type = Option<ConsistencySchema>)]
    pub consistency: Option<Consistency>,
    /// A later operation sees the writes of an earlier one.
    #[schema(value_type = Vec<JsonOperation>, min_items = 1, max_items = 4096)]
    operations: EncodedOperations,
}

/// `strict` is one serial order with all writes, which respects real time. `snapshot` is a prefix of
/// timestamp order, with every write of its rows that was acknowledged before it began. `stale` is such a
/// prefix from any copy, which may lack recent writes.
#[derive(ToSchema)]
#[schema(as = Consistency, rename_all = "snake_case")]
#[expect(dead_code, reason = "it only describes `Consistency`, whose crate has no schemas")]
enum ConsistencySchema {
    Strict,
    Snapshot,
    Stale,
}

impl TransactionRequest {
    /// Returns the operations, or the reason why they are invalid.
    pub fn into_transaction(self) -> Result<Transaction, Error> {
        let mut transaction = self.operations.0?;
        transaction.set_consistency(self.consistency.unwrap_or_default());
        transaction.set_retain_results(self.retain_results == Some(true));
        transaction.get_consistency().validate(transaction.can_write())?;
        Ok(transaction)
    }

    /// Returns the timeout from now, which ends by the deadline, and the idempotency key. After the deadline, a
    /// write only repeats the outcome of its key.
    pub fn build_options(&self) -> Result<TransactionOptions, Error> {
        let mut timeout = convert_timeout(self.timeout_ms)?;
        let mut idempotency_key = self.idempotency_key.as_deref().map(|name| self.build_key(name));
        if let Some(deadline_ms) = self.deadline_unix_ms {
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            if let Some(remaining) = Duration::from_millis(deadline_ms).checked_sub(now) {
                timeout = Some(timeout.unwrap_or(Settings::default().timeout).min(remaining));
            } else {
                let message = format!(
                    "the request was not executed: deadline_unix_ms is {deadline_ms}, and the time is {}",
                    now.as_millis()
                );
                let error = Error::new(ErrorCode::Timeout, message);
                let can_write = self.operations.0.as_ref().is_ok_and(Transaction::can_write);
                let Some(key) = idempotency_key.filter(|_| can_write) else { return Err(error) };
                idempotency_key = Some(key.with_refusal(error));
            }
        }
        Ok(TransactionOptions { timeout, idempotency_key })
    }

    /// Returns the key `name` with the key options of the request.
    fn build_key(&self, name: &str) -> IdempotencyKey {
        create_key(name, self.key_scope.as_deref(), self.key_retention_ms)
    }
}

/// Settles a transaction: unless it has committed, it never will. Takes a key or an id.
#[derive(Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with `idempotency_key` or `transaction_id`")]
pub struct StatusRequest {
    /// The key with which the transaction was sent.
    pub idempotency_key: Option<String>,
    /// The id that a native client gave the transaction.
    pub transaction_id: Option<String>,
    /// With an undated key: at least the time since the first send. Without it, such a key is `expired` unless
    /// it has committed.
    pub age_ms: Option<u64>,
    /// With a key that is not from `/v1/keys`: the `key_scope` of the transaction, or `""` if it had none.
    pub key_scope: Option<String>,
    /// With an undated key: the `key_retention_ms` of the transaction, if it exceeds 24 hours.
    #[schema(minimum = 1000)]
    pub key_retention_ms: Option<u64>,
    /// The time after which the request is answered, whatever is known of the outcome.
    #[schema(minimum = 1)]
    pub timeout_ms: Option<u32>,
}

impl StatusRequest {
    /// Validates the request and settles its transaction.
    pub async fn query_status(self, client: &Client) -> Result<Status, Error> {
        let has_key_options =
            self.age_ms.or(self.key_retention_ms).is_some() || self.key_scope.is_some();
        let query = match (self.idempotency_key, self.transaction_id) {
            (Some(key), None) => {
                let key = create_key(&key, self.key_scope.as_deref(), self.key_retention_ms);
                StatusQuery::Key { key, age: self.age_ms.map(Duration::from_millis) }
            }
            (None, Some(id)) if !has_key_options => StatusQuery::Id(
                TransactionId::from_str(&id)
                    .map_err(|error| create_invalid_error(shorten_message(error.to_string())))?,
            ),
            (None, Some(_)) => {
                return Err(create_invalid_error(
                    "`age_ms`, `key_scope` and `key_retention_ms` apply to an `idempotency_key` only",
                ));
            }
            _ => {
                let message = "exactly one of `idempotency_key` and `transaction_id` is required";
                return Err(create_invalid_error(message));
            }
        };
        client.get_status_with(query, convert_timeout(self.timeout_ms)?).await.map_err(
            |mut error| {
                // "aborted" would be read as the outcome of the transaction instead of that of the query.
                if error.code.is_retryable() {
                    error.code = ErrorCode::OutcomeUnknown;
                }
                error
            },
        )
    }
}

fn create_key(name: &str, scope: Option<&str>, retention_ms: Option<u64>) -> IdempotencyKey {
    let key = IdempotencyKey::new(name).with_retention(retention_ms.map(Duration::from_millis));
    scope.into_iter().fold(key, IdempotencyKey::with_scope)
}

fn convert_timeout(timeout_ms: Option<u32>) -> Result<Option<Duration>, Error> {
    if timeout_ms == Some(0) {
        return Err(create_invalid_error("timeout_ms is 0: at least 1 is required"));
    }
    Ok(timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms.into())))
}
