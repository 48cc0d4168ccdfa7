//! The endpoints that run and settle transactions.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{FromRequest, Request, State};
use axum::http::StatusCode;
use axum::response::Response;
use stampede_client::{Commit, Error, ErrorCode, Status, Transaction, TransactionOptions};
use stampede_json::{
    Outcome, StatusRequest, TransactionRequest, TransactionResponse, check_key_expiry, parse_json,
};

use crate::Gateway;
use crate::access::Caller;
use crate::body::JsonBody;
use crate::budget::{Account, MAX_SMALL_BYTES, join_task, run_blocking};
use crate::response::{ApiError, create_charged_response, create_json_response};

pub(crate) const TRANSACTIONS_PATH: &str = "/v1/transactions";
pub(crate) const STATUS_PATH: &str = "/v1/transactions/status";
/// The copies of the results while a response is built: encoded, decoded and as JSON.
const RESULT_COPY_COUNT: usize = 3;

/// Run a transaction
///
/// A transaction that could write requires an `idempotency_key` and the actions for its operations.
#[utoipa::path(
    post,
    path = TRANSACTIONS_PATH,
    request_body = TransactionRequest,
    security(("token" = [])),
    responses(
        (status = 200, body = TransactionResponse, description = "Committed"),
        (status = 409, body = TransactionResponse, description = "`condition_failed` or `cancelled`"),
        (status = 410, body = TransactionResponse, description = "`key_expired`: not executed, but an earlier request under the key may have committed"),
        (status = 422, body = TransactionResponse, description = "`already_committed`: other operations committed under the key"),
        (status = 504, body = TransactionResponse, description = "`outcome_unknown`: query the status"),
    ),
)]
pub(crate) async fn execute_transaction(
    State(gateway): State<Arc<Gateway>>,
    Caller(principal): Caller,
    account: Account,
    body: JsonBody,
) -> Result<Response, ApiError> {
    let ((transaction, options, started_at), charge) = body.parse_with(parse_transaction).await?;

    principal.authorize_operations(transaction.as_bytes())?;
    let retention = options.idempotency_key.as_ref().and_then(|key| key.get_retention());
    principal.check_key_retention(retention.unwrap_or_default().as_millis() as u64)?;
    if transaction.can_write() && options.idempotency_key.is_none() {
        let message = "a transaction that could write requires an `idempotency_key`, with which \
                           its outcome can be queried if the response is lost";
        return Err(Error::new(ErrorCode::InvalidRequest, message).into());
    }
    gateway.event_loop.count_transaction();
    let is_large = charge.is_some();
    let execution = async move {
        let _charge = charge;
        // A request after its deadline writes no row.
        if options.idempotency_key.as_ref().is_some_and(|key| !key.has_refusal()) {
            gateway.clients.assign_writing_client(principal, options.timeout).await?;
        }
        let client = &gateway.clients.get_client(principal, transaction.can_write())?;
        let result = client.execute_since(&transaction, &options, started_at).await;
        if result.as_ref().is_err_and(|failure| failure.is_retryable()) {
            Box::pin(check_key_expiry(client, &options)).await?;
        }
        Ok(create_commit_response(result?, transaction, &account).await?)
    };
    // A task keeps the charge after the caller has disconnected, as long as the request runs.
    if is_large { join_task(tokio::spawn(execution)).await } else { execution.await }
}

async fn create_commit_response(
    commit: Commit,
    transaction: Transaction,
    account: &Account,
) -> Result<Response, Error> {
    if commit.results.len() <= MAX_SMALL_BYTES {
        let outcome = Outcome::decode(&commit, &transaction)?;
        return Ok(create_json_response(
            StatusCode::OK,
            &TransactionResponse::from_outcome(&outcome),
        ));
    }
    let mut charge = account.create_charge();
    charge.try_resize(RESULT_COPY_COUNT * commit.results.len()).map_err(|error| {
        if !transaction.can_write() {
            return error;
        }
        // Any other code would report the transaction as aborted.
        let message =
            format!("the results of the committed transaction were dropped: {}", error.message);
        Error::new(ErrorCode::OutcomeUnknown, message)
    })?;
    run_blocking(move || {
        let outcome = Outcome::decode(&commit, &transaction)?;
        drop(commit);
        Ok(create_charged_response(&TransactionResponse::from_outcome(&outcome), charge))
    })
    .await
}

fn parse_transaction(body: &[u8]) -> Result<(Transaction, TransactionOptions, Instant), Error> {
    let request: TransactionRequest = parse_json(body)?;
    let started_at = Instant::now();
    let mut options = request.build_options()?;
    let transaction = request.into_transaction()?;
    // A read has no outcome to record, and its resend must return rows instead of a replay.
    options.idempotency_key.take_if(|_| !transaction.can_write());
    Ok((transaction, options, started_at))
}

/// Settle the outcome of a transaction
///
/// A transaction that has not committed is cancelled, so the answer stays true. Requires a
/// principal that may write. The `status` of a failed query is `unknown`.
#[utoipa::path(
    post,
    path = STATUS_PATH,
    request_body = StatusRequest,
    security(("token" = [])),
    responses(
        (status = 200, body = TransactionResponse, description = "`committed`, `aborted` or `expired`"),
        (status = 504, body = TransactionResponse, description = "The partition is unavailable"),
    ),
)]
pub(crate) async fn query_status(
    State(gateway): State<Arc<Gateway>>,
    caller: Result<Caller, ApiError>,
    request: Request,
) -> Result<Response, ApiError> {
    let run_query = async {
        let Caller(principal) = caller?;
        principal.require_writer()?;
        let body = JsonBody::from_request(request, &gateway).await?;
        let (query, _charge) = body.parse_with(|body| parse_json::<StatusRequest>(body)).await?;
        principal.check_key_retention(query.key_retention_ms.unwrap_or_default())?;
        let is_by_id = query.transaction_id.is_some();
        let mut status = query.query_status(&gateway.clients.get_client(principal, true)?).await?;
        if let Status::Aborted { error, .. } = &mut status {
            principal.redact_error(error);
            if is_by_id {
                principal.redact_message(error);
            }
        }
        Ok(create_json_response(StatusCode::OK, &TransactionResponse::from_status(&status)))
    };
    run_query.await.map_err(|error: ApiError| error.with_path(STATUS_PATH))
}
