//! Decides who may call the API.
//!
//! With credentials, a bearer token does. Without them, anything that reaches the socket may, except
//! a web page from another origin, whose browser reaches loopback too.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue};
use stampede_client::{Error, ErrorCode};
use stampede_credentials::Credentials;
use stampede_protocol::principal::Principal;
use stampede_protocol::quote_bytes;

use crate::Gateway;
use crate::response::ApiError;

pub(crate) struct AccessPolicy {
    credentials: Option<Arc<Credentials>>,
    /// After DNS rebinding, a foreign page has the API's origin, but its `Host` is not loopback.
    is_loopback_host_required: bool,
}

impl AccessPolicy {
    pub fn new(credentials: Option<Arc<Credentials>>, address: IpAddr) -> Self {
        let is_loopback_host_required = credentials.is_none() && address.is_loopback();
        Self { credentials, is_loopback_host_required }
    }

    pub fn authenticate_caller(&self, headers: &HeaderMap) -> Result<Principal, Error> {
        self.check_origin(headers)?;
        let Some(credentials) = &self.credentials else { return Ok(Principal::ADMIN) };
        let header = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let message = match header.and_then(|header| header.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("Bearer") => {
                match credentials.authenticate_token(token.trim()) {
                    Some(grant) => return Ok(grant.principal),
                    None => "the bearer token is not valid",
                }
            }
            _ => "the header `Authorization: Bearer TOKEN` is required",
        };
        Err(Error::new(ErrorCode::Unauthenticated, message))
    }

    fn check_origin(&self, headers: &HeaderMap) -> Result<(), Error> {
        let host = headers.get(HOST);
        let (name, value, requirement) = match (host, headers.get(ORIGIN)) {
            (Some(host), _) if self.is_loopback_host_required && !is_loopback_host(host) => {
                ("Host", host, "localhost or a loopback address")
            }
            (_, Some(origin)) if !host.is_some_and(|host| is_same_origin(origin, host)) => {
                ("Origin", origin, "this server")
            }
            _ => return Ok(()),
        };
        let message = format!("{name} {} is not {requirement}", quote_bytes(value.as_bytes()));
        Err(Error::new(ErrorCode::PermissionDenied, message))
    }
}

fn is_loopback_host(host: &HeaderValue) -> bool {
    let Ok(authority) = Authority::try_from(host.as_bytes()) else { return false };
    let name = authority.host().trim_matches(['[', ']']);
    name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

fn is_same_origin(origin: &HeaderValue, host: &HeaderValue) -> bool {
    let authority = origin.to_str().ok().and_then(|origin| origin.split_once("://"));
    authority
        .is_some_and(|(_, authority)| authority.as_bytes().eq_ignore_ascii_case(host.as_bytes()))
}

/// An authenticated caller. A handler without this argument is public.
pub(crate) struct Caller(pub Principal);

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(
        parts: &mut Parts,
        gateway: &Arc<Gateway>,
    ) -> Result<Self, ApiError> {
        Ok(Self(gateway.policy.authenticate_caller(&parts.headers)?))
    }
}
