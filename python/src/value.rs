//! Converts values, rows and keys between Python and Rust.

use std::collections::BTreeMap;
use std::time::Duration;

use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{
    PyBool, PyByteArray, PyBytes, PyDict, PyFloat, PyInt, PyList, PyMapping, PyString, PyTuple,
};
use stampede_client::{Error, ErrorCode};
use stampede_protocol::limits::MAX_NESTING_DEPTH;
use stampede_protocol::{Placeholder, RowRef, Value, ValueRef};

use crate::outcome::create_exception;

/// A key, given as `bytes` or as a `str` that is encoded in UTF-8.
#[derive(Default)]
pub struct Key(pub Vec<u8>);

impl FromPyObject<'_, '_> for Key {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        if let Ok(text) = object.cast::<PyString>() {
            return Ok(Self(text.to_str()?.into()));
        }
        match object.cast::<PyBytes>() {
            Ok(bytes) => Ok(Self(bytes.as_bytes().into())),
            Err(_) => Err(create_type_error("a key", "str or bytes", &object)),
        }
    }
}

/// A value that the commit supplies.
#[pyclass(name = "Placeholder", module = "stampede._native", frozen, subclass)]
pub struct PlaceholderObject(Placeholder);

#[pymethods]
impl PlaceholderObject {
    /// Stands for the choice of the `first_of` at `operation_index`, or else for the commit time.
    #[new]
    fn new(operation_index: Option<u32>) -> Self {
        Self(operation_index.map_or(Placeholder::CommitTime, Placeholder::Chosen))
    }

    fn __repr__(&self) -> String {
        format!("<{}>", self.0)
    }
}

/// Converts the parameter `name`, a number of seconds.
pub fn convert_seconds(name: &str, seconds: Option<f64>) -> PyResult<Option<Duration>> {
    let convert = |seconds| {
        Duration::try_from_secs_f64(seconds).map_err(|_| {
            PyValueError::new_err(format!(
                "{name} must be a finite number of seconds >= 0, not {seconds}"
            ))
        })
    };
    seconds.map(convert).transpose()
}

pub fn create_type_error(subject: &str, expected: &str, actual: &Bound<PyAny>) -> PyErr {
    let actual = actual.get_type().name().map(|name| name.to_string()).unwrap_or_default();
    PyTypeError::new_err(format!("{subject} must be {expected}, not {actual}"))
}

/// Returns the entries of a mapping whose keys are field names.
pub fn list_entries<'py>(
    subject: &str,
    object: &Bound<'py, PyAny>,
) -> PyResult<Vec<(String, Bound<'py, PyAny>)>> {
    let mapping =
        object.cast::<PyMapping>().map_err(|_| create_type_error(subject, "a mapping", object))?;
    let convert_entry = |entry: Bound<'py, PyAny>| {
        let (name, value): (Bound<PyAny>, _) = entry.extract()?;
        let text =
            name.cast::<PyString>().map_err(|_| create_type_error("a field name", "str", &name))?;
        Ok((text.to_str()?.to_owned(), value))
    };
    mapping.items()?.iter().map(convert_entry).collect()
}

/// Converts an integer. Python's `bool` is an `int`, but is not accepted.
pub fn convert_integer(field: &str, object: &Bound<PyAny>) -> PyResult<i64> {
    if !object.is_instance_of::<PyInt>() || object.is_instance_of::<PyBool>() {
        return Err(create_type_error(&format!("the value of {field:?}"), "int", object));
    }
    object.extract().map_err(|_| {
        let message = format!("the value of {field:?} does not fit a signed 64-bit integer");
        create_exception(Error::new(ErrorCode::InvalidRequest, message))
    })
}

/// Converts the value of `field`, which `depth` lists and maps enclose.
pub fn convert_value(field: &str, object: &Bound<PyAny>, depth: usize) -> PyResult<Value> {
    // Also ends the recursion into a list that contains itself.
    if depth > MAX_NESTING_DEPTH {
        let message =
            format!("nesting in field {field:?} exceeds the limit of {MAX_NESTING_DEPTH} levels");
        return Err(create_exception(Error::new(ErrorCode::LimitExceeded, message)));
    }
    Ok(if object.is_none() {
        Value::Null
    } else if let Ok(boolean) = object.cast::<PyBool>() {
        Value::Boolean(boolean.is_true())
    } else if object.is_instance_of::<PyInt>() {
        Value::Integer(convert_integer(field, object)?)
    } else if let Ok(float) = object.cast::<PyFloat>() {
        Value::Float(float.value())
    } else if let Ok(text) = object.cast::<PyString>() {
        Value::String(text.to_str()?.into())
    } else if let Ok(bytes) = object.cast::<PyBytes>() {
        Value::Bytes(bytes.as_bytes().into())
    } else if let Ok(bytes) = object.cast::<PyByteArray>() {
        Value::Bytes(bytes.to_vec())
    } else if object.is_instance_of::<PyList>() || object.is_instance_of::<PyTuple>() {
        let items = object.try_iter()?.map(|item| convert_value(field, &item?, depth + 1));
        Value::List(items.collect::<PyResult<_>>()?)
    } else if object.cast::<PyMapping>().is_ok() {
        let mut map = BTreeMap::new();
        for (name, value) in list_entries(field, object)? {
            map.insert(name, convert_value(field, &value, depth + 1)?);
        }
        Value::Map(map)
    } else if let Ok(placeholder) = object.cast::<PlaceholderObject>() {
        Value::Placeholder(placeholder.get().0)
    } else {
        let expected = "None, bool, int, float, str, bytes, a list or a mapping";
        return Err(create_type_error(&format!("the value of {field:?}"), expected, object));
    })
}

pub fn export_row<'py>(py: Python<'py>, row: RowRef) -> PyResult<Bound<'py, PyAny>> {
    let fields = PyDict::new(py);
    for (name, value) in row.iterate() {
        fields.set_item(name, export_value(py, value)?)?;
    }
    Ok(fields.into_any())
}

fn export_value<'py>(py: Python<'py>, value: ValueRef) -> PyResult<Bound<'py, PyAny>> {
    match value {
        ValueRef::Null | ValueRef::Placeholder(_) => Ok(py.None().into_bound(py)),
        ValueRef::Boolean(boolean) => boolean.into_bound_py_any(py),
        ValueRef::Integer(integer) => integer.into_bound_py_any(py),
        ValueRef::Float(float) => float.into_bound_py_any(py),
        ValueRef::String(text) => text.into_bound_py_any(py),
        ValueRef::Bytes(bytes) => bytes.into_bound_py_any(py),
        ValueRef::List(list) => {
            let items = list.iterate().map(|item| export_value(py, item));
            items.collect::<PyResult<Vec<_>>>()?.into_bound_py_any(py)
        }
        ValueRef::Map(map) => export_row(py, map),
    }
}
