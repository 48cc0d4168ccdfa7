//! The endpoint that generates idempotency keys.

use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use stampede_json::parse_json;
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
