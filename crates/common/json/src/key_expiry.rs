//! The expiry of a key whose request is not executed, because `deadline_unix_ms` has passed.

use stampede_client::{Client, Error, ErrorCode, Target, Transaction, TransactionOptions};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::{KeyDate, KeyReport};
use stampede_protocol::quote_bytes;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};

/// Fails if `options` are those of a write after its deadline, and the absence of an outcome under its dated key
/// does not prove that no earlier request has committed.
pub async fn check_key_expiry(client: &Client, options: &TransactionOptions) -> Result<(), Error> {
    let key = options.idempotency_key.as_ref();
    let Some(key) =
        key.filter(|key| key.has_refusal() && KeyDate::parse_name(key.get_name()).is_some())
    else {
        return Ok(());
    };
    let (mut get, name) = (Transaction::new(), quote_bytes(key.get_name()));
    get.get(key.get_row_key());
    let create_unknown_error = |cause: String| {
        let message = format!(
            "the request was not executed, and idempotency_key {name} could not be read: {cause}"
        );
        Error::new(ErrorCode::OutcomeUnknown, message)
    };
    let inspect_key = async {
        let partition =
            PartitionId::from_key(key.get_row_key().key, client.get_partition_count().await?);
        let body = RequestBody::Transaction(TransactionRequest::InspectKey(get.as_bytes()));
        client.call_with(Target::Primary(partition), &body, options.timeout).await
    };
    let response = inspect_key.await.map_err(|error| create_unknown_error(error.to_string()))?;
    match response.decode() {
        ResponseBody::Transaction(TransactionResponse::Committed { results })
            if let Ok(KeyReport { has_expired_commit, .. }) = decode(results) =>
        {
            let message = format!(
                "idempotency_key {name} has expired; this request was not executed, but an earlier one may have committed"
            );
            if has_expired_commit {
                Err(Error::new(ErrorCode::KeyExpired, message))
            } else {
                Ok(())
            }
        }
        body => Err(create_unknown_error(format!("unexpected response {body:?}"))),
    }
}
