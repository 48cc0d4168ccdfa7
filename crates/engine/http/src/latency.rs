//! Measures latency with probes on request, so that the commit path needs no timer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use serde::Serialize;
use stampede_client::{Client, Target};
use stampede_protocol::client::{RequestBody, ResponseBody};
use stampede_protocol::id::PartitionId;
use stampede_protocol::principal::Capability;
use stampede_protocol::transaction::{TransactionRequest, TransactionResponse};
use tokio::task::JoinSet;
use utoipa::ToSchema;

use crate::Gateway;
use crate::access::Caller;
use crate::response::{ApiError, create_json_response};

const PROBE_COUNT: usize = 16;
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// The latency of concurrent reads from this server to random partitions.
#[derive(Serialize, ToSchema)]
struct Latency {
    median_ms: f64,
    max_ms: f64,
    probe_count: usize,
    /// The probes that failed or timed out. Their time counts too.
    failed_count: usize,
}

/// Measure the latency of reads
///
/// A read waits in the same queues as any transaction, and for a quorum of its partition.
#[utoipa::path(
    get,
    path = "/v1/latency",
    security(("token" = [])),
    responses((status = 200, body = Latency, description = "The latency of the probes")),
)]
pub(crate) async fn measure_latency(
    State(gateway): State<Arc<Gateway>>,
    Caller(principal): Caller,
) -> Result<Response, ApiError> {
    principal.require_capability(Capability::Status)?;
    gateway.client.wait_until_ready(Some(PROBE_TIMEOUT)).await?;
    let partition_count = gateway.client.get_partition_count().await?;
    let probes = JoinSet::from_iter((0..PROBE_COUNT).map(|_| {
        run_probe(gateway.client.clone(), PartitionId(rand::random_range(0..partition_count)))
    }));
    let mut results = probes.join_all().await;
    results.sort_unstable();
    let get_milliseconds = |index: usize| results[index].0.as_micros() as f64 / 1e3;
    let latency = Latency {
        median_ms: get_milliseconds(PROBE_COUNT / 2),
        max_ms: get_milliseconds(PROBE_COUNT - 1),
        probe_count: PROBE_COUNT,
        failed_count: results.iter().filter(|(_, is_failed)| *is_failed).count(),
    };
    Ok(create_json_response(StatusCode::OK, &latency))
}

/// Queries the primary of `partition`, which answers as it does a read, but counts no transaction. Returns the
/// latency and whether the query failed.
async fn run_probe(client: Client, partition: PartitionId) -> (Duration, bool) {
    let body = RequestBody::Transaction(TransactionRequest::ConfirmPrimary);
    let start = Instant::now();
    let response = client.call_with(Target::Primary(partition), &body, Some(PROBE_TIMEOUT)).await;
    let is_answered = response.is_ok_and(|response| {
        matches!(
            response.decode(),
            ResponseBody::Transaction(TransactionResponse::Committed { .. })
        )
    });
    (start.elapsed(), !is_answered)
}
