//! The endpoint that generates idempotency keys, and the expiry of a key whose request is not executed.

use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use stampede_client::{Client, Error, ErrorCode, Target, Transaction, TransactionOptions};
use stampede_json::parse_json;
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::frame::decode;
use stampede_protocol::id::PartitionId;
use stampede_protocol::idempotency::{KeyDate, KeyReport};
use stampede_protocol::quote_bytes;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use utoipa::ToSchema;

use crate::Gateway;
use crate::access::Caller;
use crate::body::JsonBody;
use crate::response::{ApiError, create_json_response};

/// What a new idempotency key is for.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with an optional `scope`")]
struct KeyRequest {
    /// A partition key of the transaction, such as the shopper. The key is stored with its rows, and so
    /// adds no partition.
    scope: Option<String>,
}

/// A new idempotency key.
#[derive(Serialize, ToSchema)]
struct KeyResponse {
    /// It holds its cluster, time and scope, so a resend or a status query needs nothing else.
    idempotency_key: String,
    /// The server's Unix time in ms, from which a caller can compute `deadline_unix_ms`.
    unix_ms: u64,
}

/// Generate an idempotency key
///
/// It stores nothing. The key is valid at every server of the cluster, by default for 24 hours.
#[utoipa::path(
    post,
    path = "/v1/keys",
    request_body = KeyRequest,
    security(("token" = [])),
    responses((status = 200, body = KeyResponse, description = "The key")),
)]
pub(crate) async fn generate_key(
    State(gateway): State<Arc<Gateway>>,
    _: Caller,
    body: JsonBody,
) -> Result<Response, ApiError> {
    let (request, _charge) = body.parse_with(|body| parse_json::<KeyRequest>(body)).await?;
    let idempotency_key =
        gateway.client.generate_key(request.scope.unwrap_or_default()).await?.to_string();
    let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    Ok(create_json_response(StatusCode::OK, &KeyResponse { idempotency_key, unix_ms }))
}

/// Fails if `options` are those of a write after its deadline, and the absence of an outcome under its dated key
/// does not prove that no earlier request has committed.
pub(crate) async fn check_key_expiry(
    client: &Client,
    options: &TransactionOptions,
) -> Result<(), Error> {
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
