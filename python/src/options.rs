//! The options of one request.

use std::time::Instant;

use pyo3::prelude::*;
use pyo3::types::PyString;
use stampede_client::{Error, ErrorCode, Failure, IdempotencyKey, TransactionOptions};

use crate::outcome::create_exception;
use crate::value::{Key, convert_seconds};

/// An idempotency key, given as `str`, `bytes` or `stampede.IdempotencyKey`.
pub struct KeyArgument(pub IdempotencyKey);

impl FromPyObject<'_, '_> for KeyArgument {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        #[derive(FromPyObject)]
        struct Attributes {
            name: Key,
            scope: Option<Key>,
            retention: Option<f64>,
        }
        if object.is_exact_instance_of::<PyString>() || !object.hasattr("scope")? {
            return Ok(Self(object.extract::<Key>()?.0.into()));
        }
        let Attributes { name, scope, retention } = object.extract()?;
        let key =
            IdempotencyKey::new(name.0).with_retention(convert_seconds("retention", retention)?);
        Ok(Self(scope.into_iter().fold(key, |key, scope| key.with_scope(scope.0))))
    }
}

/// An idempotency key and a timeout, and the start of the call, from which the timeout counts.
#[pyclass(module = "stampede._native", frozen)]
pub struct Options(pub TransactionOptions, pub Instant);

#[pymethods]
impl Options {
    #[new]
    fn new(key: Option<KeyArgument>, timeout: Option<f64>) -> PyResult<Self> {
        let timeout = convert_seconds("timeout", timeout)?;
        Ok(Self(
            TransactionOptions { timeout, idempotency_key: key.map(|key| key.0) },
            Instant::now(),
        ))
    }
}

/// Paces the resends of one request. The loop is in Python, so that an interrupt or a cancellation ends it.
#[pyclass(module = "stampede._native")]
pub struct ResendPolicy(pub stampede_client::ResendPolicy);

#[pymethods]
impl ResendPolicy {
    fn get_options(&self) -> Options {
        let started_at = Instant::now();
        Options(self.0.get_options(), started_at)
    }

    fn needs_key(&self) -> bool {
        self.0.needs_key()
    }

    fn set_key(&mut self, key: KeyArgument) {
        self.0.set_key(key.0);
    }

    fn is_in_doubt(&self) -> bool {
        self.0.is_in_doubt()
    }

    fn clear_doubt(&mut self) {
        self.0.clear_doubt();
    }

    fn get_request_timeout(&self) -> Option<f64> {
        self.0.get_options().timeout.map(|timeout| timeout.as_secs_f64())
    }

    /// Returns the seconds before the next request, or `None` if the caller is to raise its error.
    fn handle_error(
        &mut self,
        code: &str,
        message: &Bound<PyString>,
        transaction_id: Option<&str>,
        is_key_closed: bool,
    ) -> PyResult<Option<f64>> {
        let code = code.parse().unwrap_or(ErrorCode::FunctionFailed);
        let failure = Failure {
            transaction_id: transaction_id.and_then(|id| id.parse().ok()),
            idempotency_key: self.0.get_options().idempotency_key.map(Box::new),
            is_key_closed,
            ..Error::new(code, message.to_string_lossy()).into()
        };
        match self.0.handle_error(failure.clone()) {
            Ok(delay) => Ok(Some(delay.as_secs_f64())),
            Err(reported) if reported == failure => Ok(None),
            Err(reported) => Err(create_exception(reported)),
        }
    }
}
