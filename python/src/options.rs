//! The options of one request.

use pyo3::prelude::*;
use pyo3::types::PyString;
use stampede_client::{Call, Client, IdempotencyKey, TransactionOptions};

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

/// The options of a call of `execute` or `transact`.
#[pyclass(module = "stampede._native", frozen)]
pub struct Options {
    options: TransactionOptions,
    until_settled: bool,
}

#[pymethods]
impl Options {
    #[new]
    fn new(
        key: Option<KeyArgument>,
        timeout: Option<f64>,
        until_settled: &Bound<PyAny>,
    ) -> PyResult<Self> {
        let timeout = convert_seconds("timeout", timeout)?;
        let options = TransactionOptions { timeout, idempotency_key: key.map(|key| key.0) };
        Ok(Self { options, until_settled: until_settled.is_truthy()? })
    }
}

impl Options {
    pub fn start_call(&self, client: &Client) -> Call {
        client.start_call(self.options.clone(), self.until_settled)
    }
}
