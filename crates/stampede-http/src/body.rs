//! Reads request bodies within limits of size, time and total memory.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use http_body_util::BodyExt;
use stampede_client::{Error, ErrorCode};
use stampede_protocol::limits::MAX_TRANSACTION_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Gateway;
use crate::response::ApiError;

/// JSON is longer than the binary encoding, to which the transaction limit applies.
const MAX_BODY_BYTES: usize = 4 * MAX_TRANSACTION_BYTES;
/// A larger body counts against the [`BodyBudget`], and is parsed off the event loop.
const SMALL_BODY_BYTES: usize = 64 << 10;
const MAX_BUFFERED_BYTES: usize = 256 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// The bytes that large bodies may occupy in total.
pub(crate) struct BodyBudget(Arc<Semaphore>);

impl Default for BodyBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_BUFFERED_BYTES)))
    }
}

/// The complete body of a request whose content type is JSON.
#[derive(Default)]
pub(crate) struct JsonBody {
    bytes: Vec<u8>,
    permits: Vec<OwnedSemaphorePermit>,
}

impl JsonBody {
    /// Runs `parse` on the body. The budget stays in use until `self` is dropped.
    pub async fn parse_with<T: Send + 'static>(
        &mut self,
        parse: fn(&[u8]) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let bytes = std::mem::take(&mut self.bytes);
        if bytes.len() <= SMALL_BODY_BYTES {
            return parse(&bytes);
        }
        let parsed = tokio::task::spawn_blocking(move || parse(&bytes)).await;
        parsed.map_err(|_| Error::new(ErrorCode::Unavailable, "the server is stopping"))?
    }

    /// Reads a refused body to its end too, since many clients read no response until they have
    /// sent it.
    async fn read_body(mut body: Body, budget: &BodyBudget) -> Result<Self, Error> {
        let mut buffered = Some(Self::default());
        let mut length = 0;
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|cause| {
                Error::new(ErrorCode::InvalidRequest, format!("cannot read the body: {cause}"))
            })?;
            let data = frame.into_data().unwrap_or_default();
            length += data.len();
            buffered = buffered.filter(|_| length <= MAX_BODY_BYTES).and_then(|mut buffered| {
                if length > SMALL_BODY_BYTES {
                    let permit = Arc::clone(&budget.0).try_acquire_many_owned(data.len() as u32);
                    buffered.permits.push(permit.ok()?);
                }
                buffered.bytes.extend_from_slice(&data);
                Some(buffered)
            });
        }
        buffered.ok_or_else(|| match length {
            0..=MAX_BODY_BYTES => Error::new(
                ErrorCode::Overloaded,
                format!("request bodies occupy the limit of {MAX_BUFFERED_BYTES} bytes"),
            ),
            _ => Error::new(
                ErrorCode::LimitExceeded,
                format!("body of {length} bytes exceeds the limit of {MAX_BODY_BYTES} bytes"),
            ),
        })
    }
}

impl FromRequest<Arc<Gateway>> for JsonBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Result<Self, ApiError> {
        // A browser sends this type to another origin only after a preflight, which is refused.
        let content_type =
            request.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
        let media_type = content_type.and_then(|value| value.split(';').next()).unwrap_or_default();
        if !media_type.trim().eq_ignore_ascii_case("application/json") {
            let message = format!("Content-Type is {media_type:?}: application/json is required");
            return Err(ApiError::from_status(StatusCode::UNSUPPORTED_MEDIA_TYPE, message));
        }
        let reading = Self::read_body(request.into_body(), &gateway.body_budget);
        let body = tokio::time::timeout(BODY_TIMEOUT, reading).await.map_err(|_| {
            Error::new(ErrorCode::Timeout, format!("the body took longer than {BODY_TIMEOUT:?}"))
        })?;
        Ok(body?)
    }
}
