//! The endpoints of a rolling upgrade.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use serde::Deserialize;
use stampede_json::{TransactionResponse, parse_json};
use stampede_protocol::admin::upgrade::UpgradeStatus;
use stampede_protocol::principal::Capability;
use utoipa::ToSchema;

use crate::Gateway;
use crate::access::Caller;
use crate::body::JsonBody;
use crate::response::{ApiError, create_json_response};

/// Get the active cluster version, and the versions of each server
#[utoipa::path(
    get,
    path = "/v1/upgrade",
    security(("token" = [])),
    responses((status = 200, body = UpgradeStatus, description = "The status of the upgrade")),
)]
pub(crate) async fn get_upgrade_status(
    State(gateway): State<Arc<Gateway>>,
    Caller(principal): Caller,
) -> Result<Response, ApiError> {
    principal.require_capability(Capability::Status)?;
    Ok(create_json_response(StatusCode::OK, &gateway.client.get_upgrade_status().await?))
}

/// An empty object.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an empty object")]
struct FinalizeRequest {}

/// Activate the cluster version of the new release
///
/// No server can be rolled back afterward. Requires the `admin` capability.
#[utoipa::path(
    post,
    path = "/v1/upgrade/finalize",
    request_body = FinalizeRequest,
    security(("token" = [])),
    responses(
        (status = 200, body = UpgradeStatus, description = "Every running server writes the version"),
        (status = 504, body = TransactionResponse, description = "The version may be active: repeat the request"),
    ),
)]
pub(crate) async fn finalize_upgrade(
    State(gateway): State<Arc<Gateway>>,
    Caller(principal): Caller,
    body: JsonBody,
) -> Result<Response, ApiError> {
    principal.authorize_command(Capability::Admin, "upgrade finalize")?;
    let (FinalizeRequest {}, _) = body.parse_with(|body| parse_json(body)).await?;
    Ok(create_json_response(StatusCode::OK, &gateway.client.finalize_upgrade().await?))
}
