//! Encodes the operations of a transaction.

use std::sync::Mutex;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use stampede_client::{Error, ErrorCode};
use stampede_protocol::operation::OperationBuilder;
use stampede_protocol::{Comparison, Consistency, Row, Scan, Transaction, Value, quote_bytes};

use crate::outcome::create_exception;
use crate::request::lock_mutex;
use crate::value::{
    Key, convert_integer, convert_seconds, convert_value, create_type_error, list_entries,
};

type Object<'py> = Bound<'py, PyAny>;

/// A list of encoded operations, which threads can share. A call that raises adds nothing.
#[pyclass(module = "stampede._native", frozen)]
pub struct Operations {
    /// `None` once the attempt that owns the list has ended. No Python code runs under this lock.
    transaction: Mutex<Option<Transaction>>,
}

#[pymethods]
#[expect(
    clippy::too_many_arguments,
    reason = "they are the keyword arguments of the Python methods"
)]
impl Operations {
    #[new]
    pub fn new() -> Self {
        Self { transaction: Mutex::new(Some(Transaction::new())) }
    }

    fn __len__(&self) -> PyResult<usize> {
        self.access_transaction(|transaction| transaction.get_operation_count())
    }

    fn __repr__(&self) -> PyResult<String> {
        self.access_transaction(|transaction| format!("{transaction:?}"))
    }

    fn set_consistency(&self, consistency: &str) -> PyResult<()> {
        let consistency = match consistency {
            "strict" => Consistency::Strict,
            "snapshot" => Consistency::Snapshot,
            _ => {
                let name = quote_bytes(consistency.as_bytes());
                let message = format!("consistency is {name}: expected \"strict\" or \"snapshot\"");
                return Err(PyValueError::new_err(message));
            }
        };
        self.access_transaction(|transaction| transaction.set_consistency(consistency))
    }

    fn get(&self, table: &str, key: Key, sort_key: Key) -> PyResult<()> {
        self.access_transaction(|transaction| transaction.get((table, &key.0, &sort_key.0)))
    }

    fn scan(
        &self,
        table: &str,
        key: Key,
        prefix: Option<Key>,
        start: Option<Key>,
        end: Option<Key>,
        cursor: Option<Key>,
        limit: Option<u32>,
        reverse: bool,
    ) -> PyResult<()> {
        let mut scan = Scan::new().with_reverse(reverse);
        scan.limit = limit.unwrap_or(scan.limit);
        scan = prefix.into_iter().fold(scan, |scan, prefix| scan.with_prefix(prefix.0));
        scan = start.into_iter().fold(scan, |scan, start| scan.with_start(start.0));
        scan = end.into_iter().fold(scan, |scan, end| scan.with_end(end.0));
        scan = cursor.into_iter().fold(scan, |scan, cursor| scan.with_cursor(cursor.0));
        self.access_transaction(|transaction| transaction.scan(table, key.0, &scan))
    }

    fn check(
        &self,
        table: &str,
        key: Key,
        sort_key: Key,
        conditions: &Object,
        label: Option<&str>,
    ) -> PyResult<()> {
        let options = WriteOptions { conditions: Some(conditions), ttl: None, label };
        self.append(|output| options.add_to(&mut output.check((table, &key.0, &sort_key.0))))
    }

    fn put(
        &self,
        table: &str,
        key: Key,
        sort_key: Key,
        row: &Object,
        conditions: &Object,
        ttl: Option<f64>,
        label: Option<&str>,
    ) -> PyResult<()> {
        let (row, options) =
            (convert_row(row)?, WriteOptions { conditions: Some(conditions), ttl, label });
        self.append(|output| options.add_to(&mut output.put((table, &key.0, &sort_key.0), &row)))
    }

    fn insert(
        &self,
        table: &str,
        key: Key,
        sort_key: Key,
        row: &Object,
        ttl: Option<f64>,
        label: Option<&str>,
    ) -> PyResult<()> {
        let (row, options) = (convert_row(row)?, WriteOptions { conditions: None, ttl, label });
        self.append(|output| options.add_to(&mut output.insert((table, &key.0, &sort_key.0), &row)))
    }

    fn update<'py>(
        &self,
        table: &str,
        key: Key,
        sort_key: Key,
        set: Option<Object<'py>>,
        add: Option<Object<'py>>,
        remove: Vec<String>,
        append: Option<Object<'py>>,
        conditions: &Object,
        ttl: Option<f64>,
        label: Option<&str>,
    ) -> PyResult<()> {
        let list_changes = |name, changes: Option<_>| {
            changes.map_or(Ok(Vec::new()), |changes| list_entries(name, &changes))
        };
        self.append(|output| {
            let mut builder = output.update((table, &key.0, &sort_key.0));
            for (field, value) in list_changes("set", set)? {
                builder.set(&field, convert_value(&field, &value, 0)?);
            }
            for (field, delta) in list_changes("add", add)? {
                builder.add(&field, convert_integer(&field, &delta)?);
            }
            for field in remove {
                builder.remove(&field);
            }
            for (field, items) in list_changes("append", append)? {
                match convert_value(&field, &items, 0)? {
                    Value::List(items) => builder.append(&field, &items),
                    _ => {
                        return Err(create_type_error(
                            &format!("append[{field:?}]"),
                            "a list",
                            &items,
                        ));
                    }
                };
            }
            WriteOptions { conditions: Some(conditions), ttl, label }.add_to(&mut builder)
        })
    }

    fn delete(
        &self,
        table: &str,
        key: Key,
        sort_key: Key,
        conditions: &Object,
        label: Option<&str>,
    ) -> PyResult<()> {
        let options = WriteOptions { conditions: Some(conditions), ttl: None, label };
        self.append(|output| options.add_to(&mut output.delete((table, &key.0, &sort_key.0))))
    }
}

impl Operations {
    fn append(&self, build: impl FnOnce(&mut Transaction) -> PyResult<()>) -> PyResult<()> {
        let mut output = Transaction::new();
        build(&mut output)?;
        self.access_transaction(|transaction| transaction.append(&output))
    }

    fn access_transaction<R>(&self, access: impl FnOnce(&mut Transaction) -> R) -> PyResult<R> {
        let result = lock_mutex(&self.transaction).as_mut().map(access);
        result.ok_or_else(|| create_exception(create_ended_error()))
    }

    pub fn copy_transaction(&self) -> PyResult<Transaction> {
        self.access_transaction(|transaction| transaction.clone())
    }

    /// Removes and returns the operations.
    pub fn take_transaction(&self) -> Transaction {
        lock_mutex(&self.transaction).as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Returns the operations, and rejects further ones.
    pub fn close_transaction(&self) -> Transaction {
        lock_mutex(&self.transaction).take().unwrap_or_default()
    }
}

pub fn create_ended_error() -> Error {
    let message = "the attempt has ended: it can read and write only while its function runs";
    Error::new(ErrorCode::InvalidRequest, message)
}

fn convert_row(row: &Object) -> PyResult<Row> {
    let fields = list_entries("row", row)?.into_iter();
    fields.map(|(name, value)| convert_value(&name, &value, 0).map(|value| (name, value))).collect()
}

/// The arguments that writes and checks share.
struct WriteOptions<'a, 'py> {
    conditions: Option<&'a Object<'py>>,
    ttl: Option<f64>,
    label: Option<&'a str>,
}

impl WriteOptions<'_, '_> {
    fn add_to<const IS_UPDATE: bool>(
        &self,
        builder: &mut OperationBuilder<IS_UPDATE>,
    ) -> PyResult<()> {
        if let Some(ttl) = convert_seconds("ttl", self.ttl)? {
            builder.set_ttl(ttl);
        }
        if let Some(label) = self.label {
            builder.set_label(label);
        }
        self.conditions.map_or(Ok(()), |conditions| add_conditions(builder, conditions))
    }
}

fn add_conditions<const IS_UPDATE: bool>(
    builder: &mut OperationBuilder<IS_UPDATE>,
    conditions: &Object,
) -> PyResult<()> {
    for condition in conditions.try_iter()? {
        let condition = condition?;
        let mut entries = list_entries("each of the conditions", &condition)?;
        entries.sort_by_key(|(name, _)| name != "field");
        let find_comparison =
            |name| Comparison::ALL.into_iter().find(|item| item.get_name() == name);
        match &entries[..] {
            [(name, exists)] if name == "exists" => builder.if_exists(exists.extract()?),
            [(name, version)] if name == "version" => builder.if_version(version.extract()?),
            [(first, field), (name, operand)]
                if first == "field"
                    && let Some(comparison) = find_comparison(name.as_str()) =>
            {
                let field: &str = field.extract()?;
                builder.if_field(field, comparison, convert_value(field, operand, 0)?)
            }
            _ => {
                let expected = "exists, version, or field with one of eq, ne, lt, lte, gt, gte";
                return Err(PyValueError::new_err(format!(
                    "condition {condition} must have {expected}"
                )));
            }
        };
    }
    Ok(())
}
