//! Reads request bodies within limits of size, time and total memory.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Bytes, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::{CONTENT_TYPE, EXPECT};
use axum::http::{HeaderMap, StatusCode};
use http_body_util::BodyExt;
use stampede_client::{Error, ErrorCode};
use stampede_protocol::limits::MAX_TRANSACTION_BYTES;

use crate::Gateway;
use crate::budget::{Account, Charge, MAX_SMALL_BYTES, run_blocking};
use crate::response::ApiError;

/// JSON is longer than the binary encoding, to which the transaction limit applies.
const MAX_BODY_BYTES: usize = 4 * MAX_TRANSACTION_BYTES;
/// The copies of the encoded operations while the cluster client runs them.
const OPERATION_COPY_COUNT: usize = 4;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// The complete body of a request whose content type is JSON.
#[derive(Default)]
pub(crate) struct JsonBody {
    bytes: Vec<u8>,
    /// Present for a large body. It also covers what the body is parsed into.
    charge: Option<Charge>,
}

impl JsonBody {
    /// Reads `body`, unless `headers` declare another content type.
    pub async fn read_request(
        headers: &HeaderMap,
        body: impl HttpBody<Data = Bytes, Error: Display> + Unpin,
        account: &Account,
    ) -> Result<Self, ApiError> {
        // A browser sends this type to another origin only after a preflight, which is refused.
        let content_type = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
        let media_type = content_type.and_then(|value| value.split(';').next()).unwrap_or_default();
        if !media_type.trim().eq_ignore_ascii_case("application/json") {
            let message = format!("Content-Type is {media_type:?}: application/json is required");
            return Err(ApiError::from_status(StatusCode::UNSUPPORTED_MEDIA_TYPE, message));
        }
        let declared_length = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        // Such a caller reads the response before it sends the body.
        if headers.contains_key(EXPECT) {
            check_body_length(declared_length)?;
        }
        account.connection.begin_wait();
        let reading = Self::read_body(body, declared_length, account);
        let body = tokio::time::timeout(BODY_TIMEOUT, reading).await.map_err(|_| {
            check_body_length(declared_length).err().unwrap_or_else(|| {
                Error::new(
                    ErrorCode::Timeout,
                    format!("the body took longer than {BODY_TIMEOUT:?}"),
                )
            })
        })?;
        account.connection.end_wait();
        Ok(body?)
    }

    /// Runs `parse` on the body. The caller keeps the charge as long as the parsed value.
    pub async fn parse_with<T: Send + 'static>(
        self,
        parse: fn(&[u8]) -> Result<T, Error>,
    ) -> Result<(T, Option<Charge>), Error> {
        let is_large = self.charge.is_some();
        let parse_body = move || Ok((parse(&self.bytes)?, self.charge));
        if is_large { run_blocking(parse_body).await } else { parse_body() }
    }

    /// Checks that the body may grow to `length`, and charges for that.
    fn reserve_length(mut self, length: usize, account: &Account) -> Result<Self, Error> {
        check_body_length(length)?;
        if length > MAX_SMALL_BYTES {
            let charge = self.charge.get_or_insert_with(|| account.create_charge());
            charge.try_resize(length + OPERATION_COPY_COUNT * length.min(MAX_TRANSACTION_BYTES))?;
        }
        self.bytes.reserve(length - self.bytes.len());
        Ok(self)
    }

    /// Reads a refused body to its end too, since many clients read no response until they have
    /// sent it. Only the bytes that have arrived are charged, because a declaration costs its caller nothing.
    async fn read_body(
        mut body: impl HttpBody<Data = Bytes, Error: Display> + Unpin,
        declared_length: usize,
        account: &Account,
    ) -> Result<Self, Error> {
        let mut buffered = check_body_length(declared_length).map(|()| Self::default());
        let mut length = 0;
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|cause| {
                Error::new(ErrorCode::InvalidRequest, format!("cannot read the body: {cause}"))
            })?;
            let data = frame.into_data().unwrap_or_default();
            length += data.len();
            buffered = buffered.and_then(|buffered| buffered.reserve_length(length, account));
            if let Ok(buffered) = &mut buffered {
                buffered.bytes.extend_from_slice(&data);
            }
        }
        check_body_length(length).and(buffered)
    }
}

fn check_body_length(length: usize) -> Result<(), Error> {
    if length <= MAX_BODY_BYTES {
        return Ok(());
    }
    let message = format!("body of {length} bytes exceeds the limit of {MAX_BODY_BYTES} bytes");
    Err(Error::new(ErrorCode::LimitExceeded, message))
}

impl FromRequest<Arc<Gateway>> for JsonBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Result<Self, ApiError> {
        let (mut parts, body) = request.into_parts();
        let Ok(account) = Account::from_request_parts(&mut parts, gateway).await;
        let principal = gateway.policy.authenticate_caller(&parts.headers)?;
        let body = Self::read_request(&parts.headers, body, &account).await?;
        // The token may have been revoked while the body arrived.
        if gateway.policy.authenticate_caller(&parts.headers)? != principal {
            let message = "the token's permissions changed during the request";
            return Err(Error::new(ErrorCode::Unavailable, message).into());
        }
        Ok(body)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::pin::Pin;
    use std::task::{Context, Poll, Waker};

    use axum::http::HeaderValue;
    use hyper::body::{Frame, SizeHint};

    use super::*;
    use crate::budget::MemoryBudget;
    use crate::connections::ConnectionTable;

    /// A body of this declared length, of which no byte arrives.
    struct DeclaredBody(usize);

    impl HttpBody for DeclaredBody {
        type Data = Bytes;
        type Error = Infallible;

        fn poll_frame(
            self: Pin<&mut Self>,
            _: &mut Context,
        ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
            Poll::Pending
        }

        fn size_hint(&self) -> SizeHint {
            SizeHint::with_exact(self.0 as u64)
        }
    }

    #[tokio::test]
    async fn declared_body_takes_no_budget_and_is_refused_at_once_above_the_limit() {
        let registration = Arc::new(ConnectionTable::default()).register_connection();
        let (budget, connection) =
            (Arc::new(MemoryBudget::new(100)), registration.connection.clone());
        let account = Account { budget, connection };
        let headers = [(CONTENT_TYPE, "application/json"), (EXPECT, "100-continue")];
        let headers = HeaderMap::from_iter(
            headers.map(|(name, value)| (name, HeaderValue::from_static(value))),
        );
        let start_request =
            |length| Box::pin(JsonBody::read_request(&headers, DeclaredBody(length), &account));
        let mut context = Context::from_waker(Waker::noop());
        let mut request = start_request(MAX_BODY_BYTES);
        assert!(request.as_mut().poll(&mut context).is_pending());
        account.create_charge().try_resize(100).unwrap();
        let refusal = start_request(MAX_BODY_BYTES + 1).as_mut().poll(&mut context);
        assert!(matches!(refusal, Poll::Ready(Err(_))));
    }
}
