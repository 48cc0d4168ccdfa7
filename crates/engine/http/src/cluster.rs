//! The endpoints that inspect and operate the cluster.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use stampede_client::{Error, ErrorCode};
use stampede_json::{TransactionResponse, parse_json};
use stampede_protocol::admin::status::ClusterStatus;
use stampede_protocol::id::{PartitionId, ServerId};
use stampede_protocol::principal::Capability;
use utoipa::ToSchema;

use crate::Gateway;
use crate::access::Caller;
use crate::body::JsonBody;
use crate::budget::{Account, run_blocking};
use crate::response::{ApiError, create_charged_response, create_json_response};

const MIGRATION_TIMEOUT: Duration = Duration::from_secs(600);
/// The status of a cluster of the default size, decoded and as JSON.
const ESTIMATED_STATUS_BYTES: usize = 1 << 20;

/// Get the servers, partitions and migrations
#[utoipa::path(
    get,
    path = "/v1/cluster",
    security(("token" = [])),
    responses((status = 200, body = ClusterStatus, description = "The status of the cluster")),
)]
pub(crate) async fn get_cluster(
    State(gateway): State<Arc<Gateway>>,
    Caller(principal): Caller,
    account: Account,
) -> Result<Response, ApiError> {
    principal.require_capability(Capability::Status)?;
    let mut charge = account.create_charge();
    charge.try_resize(ESTIMATED_STATUS_BYTES)?;
    let mut status = gateway.client.get_cluster_status().await?;
    principal.redact_status(&mut status);
    Ok(run_blocking(move || create_charged_response(&status, charge)).await)
}

/// The partition of a key.
#[derive(Serialize, ToSchema)]
struct Location {
    partition: PartitionId,
}

/// Get the partition of a key
#[utoipa::path(
    get,
    path = "/v1/locate",
    params(("key" = String, Query, description = "The partition key; any byte may be percent-encoded")),
    security(("token" = [])),
    responses((status = 200, body = Location, description = "The partition of the key")),
)]
pub(crate) async fn locate_key(
    State(gateway): State<Arc<Gateway>>,
    _: Caller,
    RawQuery(query): RawQuery,
) -> Result<Response, ApiError> {
    let encoded_key = query.as_deref().and_then(|query| query.strip_prefix("key="));
    let encoded_key = encoded_key.filter(|key| !key.contains('&')).ok_or_else(|| {
        Error::new(ErrorCode::InvalidRequest, "the query must have exactly one parameter, `key`")
    })?;
    let key = Vec::from_iter(percent_encoding::percent_decode_str(&encoded_key.replace('+', " ")));
    let partition = PartitionId::from_key(&key, gateway.client.get_partition_count().await?);
    Ok(create_json_response(StatusCode::OK, &Location { partition }))
}

/// Where to move a partition.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with `to`")]
struct MigrateRequest {
    /// The server that is to become the primary.
    to: ServerId,
}

/// A finished migration.
#[derive(Serialize, ToSchema)]
struct MigrateResponse {
    partition: PartitionId,
    primary: ServerId,
}

/// Make a server the primary of a partition
///
/// Answers when the move has finished. Requires the `admin` capability.
#[utoipa::path(
    post,
    path = "/v1/partitions/{partition}/migrate",
    params(("partition" = u16, Path, description = "The id of the partition")),
    request_body = MigrateRequest,
    security(("token" = [])),
    responses(
        (status = 200, body = MigrateResponse, description = "The server is the primary"),
        (status = 504, body = TransactionResponse, description = "The move may still finish"),
    ),
)]
pub(crate) async fn migrate_partition(
    State(gateway): State<Arc<Gateway>>,
    Caller(principal): Caller,
    partition: Result<Path<PartitionId>, PathRejection>,
    body: JsonBody,
) -> Result<Response, ApiError> {
    principal.require_capability(Capability::Admin)?;
    let Path(partition) = partition.map_err(|rejection| {
        Error::new(ErrorCode::InvalidRequest, format!("partition: {}", rejection.body_text()))
    })?;
    let (MigrateRequest { to }, _) = body.parse_with(|body| parse_json(body)).await?;
    principal.log_command(format_args!("migrate partition {partition} to server {to}"));
    gateway.client.migrate_partition(partition, to, MIGRATION_TIMEOUT).await?;
    Ok(create_json_response(StatusCode::OK, &MigrateResponse { partition, primary: to }))
}
