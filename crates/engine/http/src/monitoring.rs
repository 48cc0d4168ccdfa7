//! The probes and the metrics of this server.

use std::pin::Pin;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use stampede_protocol::principal::Capability;

use crate::Gateway;
use crate::access::Caller;
use crate::response::ApiError;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The result of a query to a [`Monitor`].
pub type MonitorFuture<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// What the API reports about the server that embeds it. The error of a check is its reason.
pub trait Monitor: Send + Sync {
    /// Returns the metrics in the OpenMetrics text format.
    fn render_metrics(&self) -> MonitorFuture<'_, String>;
    /// Succeeds if the server can route requests.
    fn check_serving(&self) -> MonitorFuture<'_, Result<(), String>>;
    /// Returns whether a graceful stop has begun.
    fn is_stopping(&self) -> bool;
    /// Succeeds if any one server of the cluster may be stopped.
    fn check_readiness(&self) -> MonitorFuture<'_, Result<(), String>>;
    /// Like [`Self::check_readiness`], but after a forced recovery it does not wait for a missing server.
    fn check_startup(&self) -> MonitorFuture<'_, Result<(), String>>;
}

/// Probe whether the process runs
#[utoipa::path(
    get,
    path = "/healthz",
    responses((status = 200, body = String, description = "The process runs")),
)]
pub(crate) async fn check_health() -> &'static str {
    "ok\n"
}

/// Probe whether a load balancer may send requests to this server
#[utoipa::path(
    get,
    path = "/servingz",
    responses(
        (status = 200, body = String, description = "The server can route requests"),
        (status = 503, body = String, description = "The reason why it cannot"),
    ),
)]
pub(crate) async fn check_serving(State(gateway): State<Arc<Gateway>>) -> impl IntoResponse {
    create_probe_response("serving", gateway.monitor.check_serving().await)
}

/// Probe whether the next server may be stopped
#[utoipa::path(
    get,
    path = "/readyz",
    responses(
        (status = 200, body = String, description = "Every partition has three current copies"),
        (status = 503, body = String, description = "The reason why no server may be stopped"),
    ),
)]
pub(crate) async fn check_readiness(State(gateway): State<Arc<Gateway>>) -> impl IntoResponse {
    create_probe_response("ready", gateway.monitor.check_readiness().await)
}

/// Probe whether the start of this server is complete
#[utoipa::path(
    get,
    path = "/startupz",
    responses(
        (
            status = 200,
            body = String,
            description = "The server is ready, or serves after a forced recovery beside a missing server",
        ),
        (status = 503, body = String, description = "The reason why the start is incomplete"),
    ),
)]
pub(crate) async fn check_startup(State(gateway): State<Arc<Gateway>>) -> impl IntoResponse {
    create_probe_response("started", gateway.monitor.check_startup().await)
}

fn create_probe_response(state_name: &str, result: Result<(), String>) -> (StatusCode, String) {
    match result {
        Ok(()) => (StatusCode::OK, format!("{state_name}\n")),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not {state_name}: {reason}\n")),
    }
}

/// Get this server's metrics for Prometheus
#[utoipa::path(
    get,
    path = "/metrics",
    security(("token" = [])),
    responses((
        status = 200,
        body = String,
        content_type = "application/openmetrics-text",
        description = "The metrics",
    )),
)]
pub(crate) async fn get_metrics(
    State(gateway): State<Arc<Gateway>>,
    Caller(principal): Caller,
) -> Result<impl IntoResponse, ApiError> {
    principal.require_capability(Capability::Metrics)?;
    Ok(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], gateway.monitor.render_metrics().await))
}
