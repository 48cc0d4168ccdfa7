//! The endpoints that read a whole table or a change feed.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use stampede_client::{Error, Segment, TableQuery};
use stampede_json::{
    FeedReadRequest, FeedReadResponse, FeedResumeRequest, FeedResumeResponse, TableScanRequest,
    TableScanResponse, TransactionResponse, parse_json,
};

use crate::Gateway;
use crate::access::Caller;
use crate::body::JsonBody;
use crate::budget::{Account, MAX_SMALL_BYTES, run_blocking};
use crate::response::{ApiError, create_charged_response, create_json_response};

/// What a page of ordinary rows occupies while its response is built.
const SCAN_CHARGE_BYTES: usize = 1 << 20;
/// What each byte of a page may occupy meanwhile. JSON takes six bytes for a boolean that is stored in one.
const PAGE_CHARGE_FACTOR: usize = 8;

/// Read the next rows of a table
///
/// Repeat the request with the returned `cursor` until there is none. Each row that exists throughout
/// the scan is returned once, in no particular order. The scan takes no locks and is no snapshot.
#[utoipa::path(
    post,
    path = "/v1/tables/scan",
    request_body = TableScanRequest,
    security(("token" = [])),
    responses((status = 200, body = TableScanResponse, description = "One page")),
)]
pub(crate) async fn scan_table(
    State(gateway): State<Arc<Gateway>>,
    Caller(principal): Caller,
    account: Account,
    body: JsonBody,
) -> Result<Response, ApiError> {
    let ((query, segment, cursor), _body_charge) = body.parse_with(parse_scan).await?;
    principal.authorize_operations(query.get_check().as_bytes())?;
    let mut charge = account.create_charge();
    charge.try_resize(SCAN_CHARGE_BYTES)?;
    let client = gateway.clients.get_client(principal, false)?;
    let page = client.read_table_page(&query, segment, cursor.as_deref()).await?;
    let page_bytes: usize = page.rows.iter().map(|row| row.row.to_ref().as_bytes().len()).sum();
    if PAGE_CHARGE_FACTOR * page_bytes > SCAN_CHARGE_BYTES {
        charge.try_resize(PAGE_CHARGE_FACTOR * page_bytes)?;
    }
    Ok(run_blocking(move || create_charged_response(&TableScanResponse::from(&page), charge)).await)
}

fn parse_scan(body: &[u8]) -> Result<(TableQuery, Segment, Option<Vec<u8>>), Error> {
    let request: TableScanRequest = parse_json(body)?;
    Ok((request.build_query()?, request.build_segment()?, request.decode_cursor()?))
}

/// Read the next changes of a feed
///
/// Sending the returned `cursor` acknowledges them. Until then they are returned again. Requires
/// access to the feed. After a restore or a lossy recovery it fails with `feed_suspended`.
#[utoipa::path(
    post,
    path = "/v1/feeds/read",
    request_body = FeedReadRequest,
    security(("token" = [])),
    responses(
        (status = 200, body = FeedReadResponse, description = "One page"),
        (status = 409, body = TransactionResponse, description = "The feed is suspended"),
    ),
)]
pub(crate) async fn read_feed(
    State(gateway): State<Arc<Gateway>>,
    Caller(principal): Caller,
    account: Account,
    body: JsonBody,
) -> Result<Response, ApiError> {
    let (request, _body_charge) =
        body.parse_with(|body| parse_json::<FeedReadRequest>(body)).await?;
    principal.require_feed(&request.feed)?;
    let mut charge = account.create_charge();
    let reserve_bytes = |page_bytes| {
        if page_bytes > MAX_SMALL_BYTES {
            return charge.try_resize(PAGE_CHARGE_FACTOR * page_bytes);
        }
        charge.resize(0);
        Ok(())
    };
    let page =
        request.read_page(&gateway.clients.get_client(principal, false)?, reserve_bytes).await?;
    Ok(run_blocking(move || create_charged_response(&FeedReadResponse::from(&page), charge)).await)
}

/// Resume a suspended feed
///
/// A restore or a lossy recovery suspends a feed, because its consumer may hold changes that the cluster
/// has lost. Correct the consumer's data from a scan of the tables first, and send the `history_id` of the
/// error that preceded that scan. Requires access to the feed.
#[utoipa::path(
    post,
    path = "/v1/feeds/resume",
    request_body = FeedResumeRequest,
    security(("token" = [])),
    responses(
        (status = 200, body = FeedResumeResponse, description = "The segment is readable"),
        (status = 409, body = TransactionResponse, description = "`history_id` is absent or outdated; scan again"),
    ),
)]
pub(crate) async fn resume_feed(
    State(gateway): State<Arc<Gateway>>,
    Caller(principal): Caller,
    body: JsonBody,
) -> Result<Response, ApiError> {
    let (request, _body_charge) =
        body.parse_with(|body| parse_json::<FeedResumeRequest>(body)).await?;
    principal.require_feed(&request.feed)?;
    Ok(create_json_response(StatusCode::OK, &request.resume_feed(&gateway.client).await?))
}
