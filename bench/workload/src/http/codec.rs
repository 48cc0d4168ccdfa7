//! Converts transactions to JSON requests, and JSON responses to outcomes.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use stampede_client::Commit;
use stampede_json::{JsonBytes, JsonRow, RowView, ValueView};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::operation::Change;
use stampede_protocol::result::write_get_result;
use stampede_protocol::{Condition, Operation, Transaction, VersionedRow};

/// Appends the items of the `operations` array. Only the operations of a one-shot sale have an encoding.
pub(super) fn write_operations(output: &mut Vec<u8>, transaction: &Transaction) -> io::Result<()> {
    for (index, operation) in transaction.iterate().enumerate() {
        output.extend((index > 0).then_some(b','));
        write_operation(output, &operation)?;
    }
    Ok(())
}

fn write_operation(output: &mut Vec<u8>, operation: &Operation) -> io::Result<()> {
    let create_error = || io::Error::other(format!("--http cannot send {operation}"));
    if operation.kind.is_range() || operation.ttl_ms.is_some() {
        return Err(create_error());
    }
    write_value(output, r#"{"op":"#, operation.kind.get_name())?;
    write_value(output, r#","table":"#, JsonBytes::from(operation.table))?;
    write_value(output, r#","key":"#, JsonBytes::from(operation.key))?;
    if !operation.sort_key.is_empty() {
        write_value(output, r#","sort_key":"#, JsonBytes::from(operation.sort_key))?;
    }
    if let Some(row) = operation.get_row() {
        write_value(output, r#","row":"#, RowView(row))?;
    }
    for (index, condition) in operation.iterate_conditions().enumerate() {
        let (0, Condition::Field { field, comparison, operand }) = (index, condition) else {
            return Err(create_error());
        };
        write_value(output, r#","if":[{"field":"#, JsonBytes::from(field))?;
        write_value(output, ",", comparison.get_name())?;
        write_value(output, ":", ValueView(operand))?;
        output.write_all(b"}]")?;
    }
    for (index, (field, change)) in operation.iterate_changes().enumerate() {
        let (0, Change::Add(delta)) = (index, change) else { return Err(create_error()) };
        write_value(output, r#","add":{"#, JsonBytes::from(field))?;
        write_value(output, ":", delta)?;
        output.write_all(b"}")?;
    }
    output.write_all(b"}")
}

fn write_value(output: &mut Vec<u8>, prefix: &str, value: impl Serialize) -> io::Result<()> {
    output.write_all(prefix.as_bytes())?;
    Ok(serde_json::to_writer(output, &value)?)
}

#[derive(Deserialize)]
struct Response {
    #[serde(default)]
    results: Vec<OperationResult>,
    #[serde(default)]
    replayed: bool,
    error: Option<ResponseError>,
}

#[derive(Deserialize)]
struct OperationResult {
    row: Option<JsonRow>,
    /// Present only for a `get`.
    version: Option<u64>,
}

#[derive(Deserialize)]
struct ResponseError {
    code: ErrorCode,
    operation_index: Option<u32>,
    message: String,
}

/// Returns the outcome in the response `body`. The outer error means that it is malformed.
pub(super) fn parse_outcome(body: &[u8]) -> io::Result<Result<Commit, Error>> {
    let response: Response = serde_json::from_slice(body)?;
    if let Some(ResponseError { code, operation_index, message }) = response.error {
        return Ok(Err(Error { operation_index, ..Error::new(code, message) }));
    }
    let mut commit = Commit { is_replay: response.replayed, ..Commit::default() };
    for OperationResult { row, version } in &response.results {
        if let Some(version) = *version {
            let current = row.as_ref().map(|row| VersionedRow { row: row.0.to_ref(), version });
            write_get_result(&mut commit.results, current);
        }
    }
    Ok(Ok(commit))
}
