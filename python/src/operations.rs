//! Encodes the operations of a transaction.

use std::sync::Mutex;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use stampede_client::{Error, ErrorCode};
use stampede_protocol::operation::{OnExpire, OperationBuilder};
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
            "stale" => Consistency::Stale,
            _ => {
                let name = quote_bytes(consistency.as_bytes());
                let message = format!(
                    "consistency is {name}: expected \"strict\", \"snapshot\" or \"stale\""
                );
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
        return_on_failure: bool,
    ) -> PyResult<()> {
        let options = WriteOptions {
            conditions: Some(conditions),
            ttl: None,
            on_expire: None,
            label,
            return_on_failure,
        };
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
        on_expire: Option<&Object>,
        label: Option<&str>,
        return_on_failure: bool,
    ) -> PyResult<()> {
        let (row, options) = (
            convert_row(row)?,
            WriteOptions {
                conditions: Some(conditions),
                ttl,
                on_expire: convert_on_expire(on_expire, &key)?,
                label,
                return_on_failure,
            },
        );
        self.append(|output| options.add_to(&mut output.put((table, &key.0, &sort_key.0), &row)))
    }

    fn insert(
        &self,
        table: &str,
        key: Key,
        sort_key: Key,
        row: &Object,
        ttl: Option<f64>,
        on_expire: Option<&Object>,
        label: Option<&str>,
        return_on_failure: bool,
    ) -> PyResult<()> {
        let (row, options) = (
            convert_row(row)?,
            WriteOptions {
                conditions: None,
                ttl,
                on_expire: convert_on_expire(on_expire, &key)?,
                label,
                return_on_failure,
            },
        );
        self.append(|output| options.add_to(&mut output.insert((table, &key.0, &sort_key.0), &row)))
    }

    fn update<'py>(
        &self,
        table: &str,
        key: Key,
        sort_key: Key,
        first_of: Option<Vec<Key>>,
        set: Option<Object<'py>>,
        add: Option<Object<'py>>,
        remove: Vec<String>,
        append: Option<Object<'py>>,
        conditions: &Object,
        ttl: Option<f64>,
        on_expire: Option<&Object>,
        label: Option<&str>,
        return_on_failure: bool,
    ) -> PyResult<()> {
        let list_changes = |name, changes: Option<_>| {
            changes.map_or(Ok(Vec::new()), |changes| list_entries(name, &changes))
        };
        self.append(|output| {
            let mut builder = match first_of {
                None => output.update((table, &key.0, &sort_key.0)),
                Some(_) if !sort_key.0.is_empty() => {
                    return Err(PyValueError::new_err("first_of excludes sort_key"));
                }
                Some(sort_keys) => output.update_first_of(
                    table,
                    &key.0,
                    sort_keys.iter().map(|sort_key| &sort_key.0),
                ),
            };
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
            WriteOptions {
                conditions: Some(conditions),
                ttl,
                on_expire: convert_on_expire(on_expire, &key)?,
                label,
                return_on_failure,
            }
            .add_to(&mut builder)
        })
    }

    fn delete(
        &self,
        table: &str,
        key: Key,
        sort_key: Key,
        conditions: &Object,
        label: Option<&str>,
        return_on_failure: bool,
    ) -> PyResult<()> {
        let options = WriteOptions {
            conditions: Some(conditions),
            ttl: None,
            on_expire: None,
            label,
            return_on_failure,
        };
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

/// Converts the `stampede.ExpiryUpdate`s of a row with the partition key `key`.
fn convert_on_expire(updates: Option<&Object>, key: &Key) -> PyResult<Option<OnExpire>> {
    let Some(updates) = updates else { return Ok(None) };
    let mut on_expire = OnExpire::new();
    for update in updates.try_iter()? {
        let update = update?;
        if !update.hasattr("add")? {
            return Err(create_type_error("each item of on_expire", "an ExpiryUpdate", &update));
        }
        let update_key: Key = update.getattr("key")?.extract()?;
        if update_key.0 != key.0 {
            let (actual, expected) = (quote_bytes(&update_key.0), quote_bytes(&key.0));
            return Err(PyValueError::new_err(format!(
                "key in on_expire is {actual}: expected {expected}, the key of the expiring row"
            )));
        }
        let entries = list_entries("add", &update.getattr("add")?)?;
        let adds =
            entries.iter().map(|(field, delta)| Ok((&**field, convert_integer(field, delta)?)));
        on_expire = on_expire.with_update(
            update.getattr("table")?.extract()?,
            convert_value("sort_key", &update.getattr("sort_key")?, 0)?,
            adds.collect::<PyResult<Vec<_>>>()?,
        );
    }
    Ok(Some(on_expire))
}

/// The arguments that writes and checks share.
struct WriteOptions<'a, 'py> {
    conditions: Option<&'a Object<'py>>,
    ttl: Option<f64>,
    on_expire: Option<OnExpire>,
    label: Option<&'a str>,
    return_on_failure: bool,
}

impl WriteOptions<'_, '_> {
    fn add_to<const IS_UPDATE: bool>(
        &self,
        builder: &mut OperationBuilder<IS_UPDATE>,
    ) -> PyResult<()> {
        if let Some(ttl) = convert_seconds("ttl", self.ttl)? {
            builder.set_ttl(ttl);
        }
        if let Some(on_expire) = &self.on_expire {
            builder.set_on_expire(on_expire);
        }
        if self.return_on_failure {
            builder.return_on_failure();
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
        entries.sort_by_key(|(name, _)| (name != "field", name == "default"));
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
            [(first, field), (name, operand), (last, default)]
                if first == "field"
                    && last == "default"
                    && let Some(comparison) = find_comparison(name.as_str()) =>
            {
                let field: &str = field.extract()?;
                builder.if_field_or(
                    field,
                    comparison,
                    convert_value(field, operand, 0)?,
                    convert_value(field, default, 0)?,
                )
            }
            _ => {
                let expected = "exists, version, or field with one of eq, ne, lt, lte, gt, gte and optionally default";
                return Err(PyValueError::new_err(format!(
                    "condition {condition} must have {expected}"
                )));
            }
        };
    }
    Ok(())
}
