//! The route table, from which the OpenAPI description is generated too.

use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::{Method, Request, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use hyper::body::Incoming;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use stampede_protocol::quote_bytes;
use utoipa::OpenApi;
use utoipa::openapi::path::Operation;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::access::Caller;
use crate::body::JsonBody;
use crate::budget::Account;
use crate::response::{ApiError, create_response, encode_json};
use crate::transactions::TRANSACTIONS_PATH;
use crate::{
    Gateway, bulk_reads, cluster, dashboard, keys, latency, monitoring, transactions, upgrade,
};

/// The errors of every endpoint that takes a token.
const COMMON_ERRORS: [(&str, &str); 4] = [
    ("400", "`invalid_request`"),
    ("401", "`unauthenticated`: the token is missing or wrong"),
    (
        "403",
        "`permission_denied`: the token's principal lacks a permission, or the origin is foreign",
    ),
    ("503", "Safe to retry: `conflict`, `unavailable`, `overloaded`, `out_of_memory` or `timeout`"),
];
/// The further errors of an endpoint that takes a body.
const BODY_ERRORS: [(&str, &str); 2] =
    [("413", "`limit_exceeded`"), ("415", "The content type is not `application/json`")];

#[derive(OpenApi)]
#[openapi(info(
    title = "Stampede",
    description = "Strictly serializable transactions and cluster operations. Every server has this \
                   API. A token is required only if the cluster runs with credentials."
))]
struct ApiDescription;

/// Passes each request to its endpoint.
#[derive(Clone)]
pub(crate) struct Dispatcher {
    gateway: Arc<Gateway>,
    router: TowerToHyperService<Router>,
}

impl Dispatcher {
    pub fn new(gateway: Gateway) -> Self {
        let gateway = Arc::new(gateway);
        Self { router: TowerToHyperService::new(create_router(Arc::clone(&gateway))), gateway }
    }

    pub async fn handle_request(
        &self,
        mut request: Request<Incoming>,
        account: &Account,
    ) -> Response {
        // The router allocates for each of its layers, so the busiest endpoint is called directly.
        if request.method() == Method::POST && request.uri().path() == TRANSACTIONS_PATH {
            return self.call_transaction_endpoint(request, account).await.into_response();
        }
        request.extensions_mut().insert(account.clone());
        Box::pin(self.router.call(request)).await.into_response()
    }

    async fn call_transaction_endpoint(
        &self,
        request: Request<Incoming>,
        account: &Account,
    ) -> Result<Response, ApiError> {
        let (parts, body) = request.into_parts();
        self.gateway.policy.authenticate_caller(&parts.headers)?;
        let body = JsonBody::read_request(&parts.headers, body, account).await?;
        // The token may have been revoked while the body arrived.
        let caller = Caller(self.gateway.policy.authenticate_caller(&parts.headers)?);
        // The headers share the connection's read buffer, which is reallocated while they exist.
        drop(parts);
        let state = State(Arc::clone(&self.gateway));
        transactions::execute_transaction(state, caller, account.clone(), body).await
    }
}

fn create_router(gateway: Arc<Gateway>) -> Router {
    let (router, mut description) = OpenApiRouter::with_openapi(ApiDescription::openapi())
        .routes(routes!(transactions::execute_transaction))
        .routes(routes!(transactions::query_status))
        .routes(routes!(keys::generate_key))
        .routes(routes!(bulk_reads::scan_table))
        .routes(routes!(bulk_reads::read_feed))
        .routes(routes!(bulk_reads::resume_feed))
        .routes(routes!(cluster::get_cluster))
        .routes(routes!(cluster::locate_key))
        .routes(routes!(cluster::migrate_partition))
        .routes(routes!(upgrade::get_upgrade_status))
        .routes(routes!(upgrade::finalize_upgrade))
        .routes(routes!(latency::measure_latency))
        .routes(routes!(monitoring::get_metrics))
        .routes(routes!(monitoring::check_health))
        .routes(routes!(monitoring::check_serving))
        .routes(routes!(monitoring::check_readiness))
        .routes(routes!(monitoring::check_startup))
        .split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", scheme);
    for path in description.paths.paths.values_mut() {
        path.get.iter_mut().chain(&mut path.post).for_each(describe_errors);
    }
    let description = Bytes::from(encode_json(&description));
    let get_description = async move || create_response(StatusCode::OK, description);
    dashboard::add_routes(router)
        .route("/openapi.json", get(get_description))
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
        .with_state(gateway)
}

fn describe_errors(operation: &mut Operation) {
    operation.tags = None;
    let common_errors = operation.security.iter().flat_map(|_| COMMON_ERRORS);
    let body_errors = operation.request_body.iter().flat_map(|_| BODY_ERRORS);
    for (status, description) in common_errors.chain(body_errors) {
        let content = Content::new(Some(Ref::from_schema_name("TransactionResponse")));
        let response = ResponseBuilder::new().description(description);
        let response = response.content("application/json", content).build();
        operation.responses.responses.insert(status.to_owned(), response.into());
    }
}

async fn reject_path(uri: Uri) -> ApiError {
    let path = quote_bytes(uri.path().as_bytes());
    ApiError::from_status(StatusCode::NOT_FOUND, format!("no endpoint {path}; see /openapi.json"))
        .with_path(uri.path())
}

async fn reject_method(method: Method, uri: Uri) -> ApiError {
    let message = format!("{} does not take {method}", quote_bytes(uri.path().as_bytes()));
    ApiError::from_status(StatusCode::METHOD_NOT_ALLOWED, message).with_path(uri.path())
}
